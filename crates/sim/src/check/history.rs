//! Holds what the cluster tells of its past against the oracle.

use super::explained_keys::has_changed;
use crate::report::{Promise, Violation};
use crate::time::{Micros, seconds};
use serde_json::json;
use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use wavefront_core::Wave;
use wavefront_core::history::{Account, Archive, Explanation, Written};
use wavefront_graph::{Engine, KeyedParts, Kinds, SignalId, Value};
use wavefront_workload::Oracle;

pub(crate) struct Explained {
    pub at: Micros,
    pub node: usize,
    pub found: Arc<Explanation>,
    /// If it is of the last change: the signal has had no later one up to this wave.
    pub steady_through: Wave,
    /// The oracle's values before the wave. Only the wave decides which keys are explained.
    pub keys_before: OnceLock<super::explained_keys::Before>,
}

pub(crate) struct Exported {
    pub at: Micros,
    pub bytes: Vec<u8>,
    /// It must cover the waves in `after + 1..=to`.
    pub after: Option<Wave>,
    pub to: Wave,
}

impl Explained {
    /// The oracle is about to run this wave.
    pub fn check_before(&self, wave: Wave, oracle: &Oracle) -> Result<(), Violation> {
        if self.rests_on_keys(oracle) {
            return self.check_keys_before(wave, oracle);
        }
        let mut accounts = self.found.signals.iter().filter(|_| self.found.wave == wave);
        accounts.try_for_each(|Account { name, before, value, .. }| match keyed(oracle, name) {
            // It shows the earlier values of the keys that the wave has changed.
            Some(signal) => {
                let (keys, all) = (KeyedParts::of(value), json!(oracle.snapshot(signal, None).as_json()));
                let earlier = BTreeMap::from_iter(keys.changed_keys().map(|key| (key, &all["keys"][key.to_string()])));
                self.compare(name, Some(&Value::from_json(&json!({"changed": earlier}))), before)
            }
            None => self.check_value(oracle, name, before),
        })
    }

    /// The oracle has run this wave. `updates` gives all of the wave's, in order, each with its source.
    pub fn check_after(
        &self,
        wave: Wave,
        oracle: &Oracle,
        changed: &[SignalId],
        updates: impl FnOnce() -> Vec<(SignalId, Written)>,
    ) -> Result<(), Violation> {
        let Explanation { signal, signals, last_change, alarm, .. } = &*self.found;
        if let Some(crossed) = alarm.as_ref().and_then(|alarm| alarm.crossed.as_ref()).filter(|it| it.wave == wave) {
            match self.found.key.zip(oracle.graph().find(&crossed.input)) {
                Some((key, input)) => self.compare(&crossed.input, oracle.key_value(input, key), &crossed.value)?,
                None => self.check_value(oracle, &crossed.input, &crossed.value)?,
            }
        }
        if !(last_change.unwrap_or(self.found.wave)..=self.steady_through.max(self.found.wave)).contains(&wave) {
            return Ok(());
        }
        let graph = oracle.graph();
        let has_changed = graph.find(signal).is_some_and(|signal| has_changed(oracle, changed, signal, self.found.key));
        self.require(has_changed == (*last_change == Some(wave)), || {
            format!("puts the last change in {last_change:?}, but in wave {wave} a change is {has_changed}")
        })?;
        if wave != self.found.wave {
            return Ok(());
        }
        let is_about_it = signals.first().is_some_and(|first| first.name == *signal);
        self.require(is_about_it && has_changed == self.found.changed, || "is wrong about the signal itself".into())?;
        if self.rests_on_keys(oracle) {
            return self.check_keys_after(oracle, changed, &updates());
        }
        let (updates, backdated) = (updates(), oracle.witness().map(Engine::backdated).unwrap_or_default());
        let has_news = |id: &&SignalId| changed.contains(id) || updates.iter().any(|(source, _)| source == *id);
        for Account { name, value, causes, steady, updates: told, .. } in signals {
            match keyed(oracle, name).filter(|signal| !changed.contains(signal)) {
                Some(_) => self.compare(name, Some(&Value::from_json(&json!({"changed": {}}))), value)?,
                None => self.check_value(oracle, name, value)?,
            }
            steady.iter().try_for_each(|input| self.check_value(oracle, &input.name, &input.value))?;
            let id = graph.find(name).expect("its value was right");
            let former = Vec::from_iter(oracle.witness().into_iter().flat_map(|witness| witness.amended_by(id)));
            let is_backdated = |&&input: &&SignalId| {
                backdated.contains(&(input, id)) || (!graph.is_source(input) && former.contains(&input))
            };
            let inputs = graph.inputs(id).iter().chain(&former);
            let mut owed: Vec<&str> =
                inputs.filter(|it| has_news(it) || is_backdated(it)).map(|&input| graph.name(input)).collect();
            let mut named: Vec<&str> = causes.iter().map(String::as_str).collect();
            owed.sort_unstable();
            owed.dedup();
            named.sort_unstable();
            let is_followed = |cause: &String| signals.iter().any(|account| account.name == *cause);
            self.require(named == owed && causes.iter().all(is_followed), || {
                format!("has wrong causes; those of {name:?} are {owed:?}, not {named:?}")
            })?;
            let written: Vec<_> = updates.iter().filter(|(source, _)| *source == id).map(|(_, it)| it).collect();
            self.require(told.iter().eq(written.iter().copied()), || {
                format!("has wrong updates; those of {name:?} are {written:?}, not {told:?}")
            })?;
        }
        Ok(())
    }

    fn check_value(&self, oracle: &Oracle, name: &str, value: &Value) -> Result<(), Violation> {
        self.compare(name, oracle.graph().find(name).map(|signal| oracle.value(signal)), value)
    }

    pub(super) fn compare(&self, name: &str, right: Option<&Value>, value: &Value) -> Result<(), Violation> {
        self.require(right == Some(value), || format!("has a wrong value; {name:?} is {right:?}, not {value:?}"))
    }

    pub(super) fn require(&self, holds: bool, fault: impl FnOnce() -> String) -> Result<(), Violation> {
        let Self { at, node, found, .. } = self;
        let message = || format!("the explanation of wave {} from n{node} {}", found.wave, fault());
        if holds {
            Ok(())
        } else {
            Err(Violation { promise: Promise::GlitchFree, at_s: seconds(*at), message: message() })
        }
    }
}

/// The signal of this name, if it is keyed and shows no error.
fn keyed(oracle: &Oracle, name: &str) -> Option<SignalId> {
    oracle.graph().find(name).filter(|&id| oracle.graph().value_type(id).is_keyed() && !oracle.value(id).is_error())
}

impl Exported {
    /// It must replay to what the cluster computed, and be fit to restore.
    pub fn check(&self, kinds: &Kinds) -> Result<(), Violation> {
        #[cfg(feature = "rehearsal")]
        let kinds = &crate::world::upgrades::of_any_release(kinds.clone());
        let open = || Archive::open(&self.bytes[..]);
        let verdict = open().and_then(|archive| archive.restore(kinds, 3)).and_then(|_| open()?.replay(kinds, None));
        let fault = match verdict {
            Err(error) => format!("cannot be used; {error}"),
            Ok(it) if it.last.wave < self.to || self.after.is_some_and(|after| it.first.wave > after) => {
                format!("lacks waves; it has those after {} up to {}", it.first.wave, it.last.wave)
            }
            Ok(it) if it.mismatches.is_empty() => return Ok(()),
            Ok(it) => format!("does not replay to the cluster's outputs; {:?}", it.mismatches[0]),
        };
        Err(Violation { promise: Promise::GlitchFree, at_s: seconds(self.at), message: format!("an archive {fault}") })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use wavefront_graph::Graph;
    use wavefront_graph::{GraphSpec, Update, WaveTime};

    /// `a` is above `b`, so that a late reading of `b` changes no value.
    const SPEC: &str = r#"{"sources": [{"name": "a", "initial": 50}, {"name": "b"}, {"name": "used", "merge": "sum"}],
        "reactors": [
        {"name": "inner", "kind": "max", "inputs": ["a", "b"]},
        {"name": "price", "kind": "sum", "inputs": ["inner"]},
        {"name": "bill", "kind": "bill", "inputs": ["price", "used"]},
        {"name": "shown", "kind": "sum", "inputs": ["price"]},
        {"name": "alarm", "kind": "threshold", "inputs": ["inner"], "params": {"on_above": 99, "off_below": 55}},
        {"name": "count", "kind": "count", "inputs": ["alarm"]},
        {"name": "behind", "kind": "sum", "inputs": ["count"]},
        {"name": "other", "kind": "bill", "inputs": ["behind", "used"]}]}"#;

    /// Whether an explanation passes in which each of these signals has the next as its cause.
    fn passes(chain: &[&str]) -> bool {
        let graph = Arc::new(Graph::new(&GraphSpec::from_json(SPEC).unwrap(), &Kinds::standard()).unwrap());
        let (mut oracle, source) = (Oracle::new(graph.clone()), graph.find("b").unwrap());
        let time = WaveTime::from(9000);
        let update = Update { at_ms: Some(1000), ..Update::new(source, 0, Value::Int(1)) };
        let changed = oracle.step(1, time, [&update]).to_vec();
        let account = |(place, &name): (usize, &&str)| {
            let id = graph.find(name).unwrap();
            Account {
                key: None,
                name: name.into(),
                kind: graph.kind(id).into(),
                before: oracle.value(id).clone(),
                value: oracle.value(id).clone(),
                causes: chain.get(place + 1).map(|&cause| cause.into()).into_iter().collect(),
                steady: vec![],
                updates: vec![],
                left_out: 0,
            }
        };
        let found = Arc::new(Explanation {
            key: None,
            unsearched: None,
            signal: chain[0].into(),
            wave: 1,
            time_ms: time.time_ms,
            changed: false,
            last_change: None,
            alarm: None,
            signals: chain.iter().enumerate().map(account).collect(),
        });
        Explained { at: 0, node: 0, found, steady_through: 0, keys_before: OnceLock::new() }
            .check_after(1, &oracle, &changed, Vec::new)
            .is_ok()
    }

    #[test]
    fn a_late_reading_behind_its_price_is_a_cause_of_a_bill() {
        assert!(passes(&["bill", "b"]));
        assert!(!passes(&["bill", "a"]));
        assert!(!passes(&["bill", "price"]));
        assert!(!passes(&["bill"]));
    }

    #[test]
    fn a_late_reading_is_no_cause_for_who_reads_only_the_present_or_is_behind_a_threshold() {
        assert!(passes(&["shown"]) && passes(&["alarm"]) && passes(&["other"]));
        assert!(!passes(&["shown", "price", "inner", "b"]));
        assert!(!passes(&["alarm", "inner", "b"]));
        assert!(!passes(&["other", "behind"]));
    }
}
