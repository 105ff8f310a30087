//! Earlier releases left no trace of their edits. A signal that is that old may once have had other params or inputs.

use crate::{Graph, RuleSet, SignalId};
use serde::{Deserialize, Serialize};

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Untraced {
    /// The last of those edits was in force by this time.
    pub(super) until_ms: u64,
    /// The numbers at which runs of signals end, rising. The first run is of old ones, the next of new ones, and so on.
    ends: Vec<u32>,
}

impl Graph {
    /// Comes before its rules are [raised](Self::raised). Without a time, it has never been edited.
    #[doc(hidden)]
    pub fn last_edited_by(mut self, time_ms: Option<u64>) -> Self {
        let untraced = time_ms.map(|until_ms| Untraced { until_ms, ends: vec![self.len() as u32] });
        match self.rule_set() {
            RuleSet::Two => self.past.untraced = untraced,
            _ => self.past.changed_ms = time_ms,
        }
        self
    }

    /// The time before which the signal may have been another.
    pub(in crate::past) fn untraced_until_ms(&self, id: SignalId) -> Option<u64> {
        let Untraced { until_ms, ends } = self.past.untraced.as_ref()?;
        ends.partition_point(|&end| end <= id.0).is_multiple_of(2).then_some(*until_ms)
    }

    pub(in crate::past) fn with_untraced_after(mut self, old: &Graph, namesakes: &[Option<SignalId>]) -> Self {
        let untraced = old.past.untraced.as_ref().map(|&Untraced { until_ms, .. }| {
            let mut ends = Vec::new();
            for (was, number) in namesakes.iter().zip(0..) {
                let is_old = was.is_some_and(|was| old.untraced_until_ms(was).is_some());
                ends.extend((is_old != ends.len().is_multiple_of(2)).then_some(number));
            }
            Untraced { until_ms, ends }
        });
        self.past.untraced = untraced;
        self
    }

    /// The meters of a bill from before the upgrade, if they are sources and it has never had others.
    pub(in crate::past) fn only_meters(&self, id: SignalId) -> Option<&[SignalId]> {
        let is_as_founded = self.lineage.stopped_ms.is_some() && self.past.untraced.is_none() && self.edits() == 0;
        let meters = (is_as_founded && self.is_mended(self.kind(id), &["bill"])).then(|| &self.inputs(id)[1..]);
        meters.filter(|meters| meters.iter().all(|&meter| self.is_source(meter)))
    }

    /// Those, if only the step from the `old` graph's rules makes its price a formula. The first engine that takes its
    /// state must be given theirs.
    pub(in crate::past) fn meters_to_ask(&self, id: SignalId, old: &Graph) -> &[SignalId] {
        let was_by_waves = |price| !old.is_source(price) && !old.passing(price).sources;
        let is_raised = self.rule_set() > old.rule_set() && self.read_over_time(id).any(was_by_waves);
        is_raised.then(|| self.only_meters(id)).flatten().unwrap_or_default()
    }
}
