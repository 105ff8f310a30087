//! A status for one who may know only some signals and sinks.

use super::problems;
use crate::types::{Health, QuarantineStatus, Refusal, Status};

const HIDDEN: &str = "(hidden)";

impl Status {
    /// Every entry stays, so that counts, health and alerts are the same for all.
    #[must_use]
    pub fn naming_only(mut self, signals: impl Fn(&str) -> bool, sinks: impl Fn(&str) -> bool) -> Self {
        for it in self.quarantined.iter_mut() {
            // A cause may quote the inputs and prices of a reactor that is itself shown.
            it.cause = HIDDEN.into();
            if !signals(&it.reactor) {
                *it = QuarantineStatus { reactor: HIDDEN.into(), key: None, parts: None, ..it.clone() };
            }
        }
        let states = self.largest_states.iter_mut().map(|it| &mut it.signal).filter(|name| !signals(name));
        let blocking = match &mut self.refusal_of_writes {
            Some(Refusal::SinkBehind(sink)) => Some(sink),
            _ => None,
        };
        let lagging = self.sinks.iter_mut().map(|it| &mut it.name);
        let named = lagging.chain(&mut self.sinks_at_risk).chain(&mut self.sinks_without_history).chain(blocking);
        states.chain(named.filter(|name| !sinks(name))).for_each(|name| *name = HIDDEN.into());
        let is_in_touch = self.health != Health::CutOff;
        problems::judge(self, is_in_touch)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::{SinkStatus, StateStatus};

    #[test]
    fn it_names_only_what_is_allowed_and_counts_all() {
        let both = || ["own", "secret"].map(String::from).into_iter();
        let quarantine = |(reactor, key)| QuarantineStatus {
            reactor,
            key: Some(key),
            parts: None,
            from_wave: 1,
            withheld_through_wave: None,
            cause: "its price secret hung".into(),
        };
        let whole = Status {
            ready: true,
            quarantined: both().zip([555, 777]).map(quarantine).collect(),
            largest_states: both().map(|signal| StateStatus { signal, bytes: 1 }).collect(),
            sinks: both().map(|name| SinkStatus { name, wave: 1, lag_ms: 1 }).collect(),
            sinks_at_risk: both().collect(),
            sinks_without_history: both().collect(),
            refusal_of_writes: Some(Refusal::SinkBehind("secret".into())),
            notices: vec!["The cluster is behind".into()],
            ..Status::default()
        };
        let whole = problems::judge(whole, true);
        let shown = whole.clone().naming_only(|name| name == "own", |name| name == "own");
        assert_eq!((shown.health, shown.problems.len(), shown.quarantined.len()), (whole.health, 5, 2));
        let [whole, shown] = [whole, shown].map(|it| serde_json::to_string(&it).unwrap());
        assert!(!shown.contains("secret") && !shown.contains("777") && shown.contains("555"), "{shown}");
        assert_eq!(shown.matches("own").count(), whole.matches("own").count());
    }
}
