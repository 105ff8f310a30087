//! Holds what the cluster tells of its past against the oracle.

use crate::report::{Promise, Violation};
use crate::time::{Micros, seconds};
use std::collections::BTreeSet;
use std::sync::Arc;
use wavefront_core::Wave;
use wavefront_core::history::{Account, Archive, Explanation, Written};
use wavefront_graph::limits::FORMULA_SIGNALS_MAX;
use wavefront_graph::{Change, Graph, Kinds, Merge, SignalId, Value};
use wavefront_workload::Oracle;

/// The standard kinds that can be worked out for a time in the past.
const STATELESS: [&str; 7] = ["sum", "min", "max", "linear", "sum_known", "count_known", "tariff"];

pub(crate) struct Explained {
    pub at: Micros,
    pub node: usize,
    pub found: Arc<Explanation>,
    /// If it is of the last change: the signal has had no later one up to this wave.
    pub steady_through: Wave,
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
        let mut accounts = self.found.signals.iter().filter(|_| self.found.wave == wave);
        accounts.try_for_each(|account| self.check_value(oracle, &account.name, &account.before))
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
            self.check_value(oracle, &crossed.input, &crossed.value)?;
        }
        if !(last_change.unwrap_or(self.found.wave)..=self.steady_through.max(self.found.wave)).contains(&wave) {
            return Ok(());
        }
        let graph = oracle.graph();
        let has_changed = graph.find(signal).is_some_and(|signal| changed.contains(&signal));
        self.require(has_changed == (*last_change == Some(wave)), || {
            format!("puts the last change in {last_change:?}, but in wave {wave} a change is {has_changed}")
        })?;
        if wave != self.found.wave {
            return Ok(());
        }
        let is_about_it = signals.first().is_some_and(|first| first.name == *signal);
        self.require(is_about_it && has_changed == self.found.changed, || "is wrong about the signal itself".into())?;
        let updates = updates();
        let has_news = |id: &&SignalId| changed.contains(id) || updates.iter().any(|(source, _)| source == *id);
        for Account { name, value, causes, steady, updates: told, .. } in signals {
            self.check_value(oracle, name, value)?;
            steady.iter().try_for_each(|input| self.check_value(oracle, &input.name, &input.value))?;
            let id = graph.find(name).expect("its value was right");
            let former = Vec::from_iter(
                oracle
                    .amends(id)
                    .iter()
                    .filter(|amend| amend.sort != wavefront_graph::Amending::Names)
                    .filter_map(|amend| graph.find(&amend.input)),
            );
            let has_a_reading = |&source: &SignalId| oracle.seen(source).changes.iter().any(|it| it.at_ms.is_some());
            let former = Vec::from_iter(former.into_iter().chain(graph.former_prices(id).filter(has_a_reading)));
            let is_backdated = |&&input: &&SignalId| {
                let is_named = causes.iter().any(|cause| cause == graph.name(input));
                let is_taken_back = |it: &Change<Value>| it.origin.is_none() && it.old.is_some() && it.at_ms.is_some();
                let is_owed = graph.kind(input) == "register" && oracle.seen(input).changes.iter().any(is_taken_back);
                let is_price = graph.kind(id) == "bill" && !graph.has_own_kind(id) && graph.inputs(id)[0] == input;
                is_owed
                    || (!graph.is_source(input)
                        && ((is_price && is_corrected(oracle, input, self.found.time_ms))
                            || (is_named && has_a_new_past(oracle, input))))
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
        let right = oracle.graph().find(name).map(|signal| oracle.value(signal));
        self.require(right == Some(value), || format!("has a wrong value; {name:?} is {right:?}, not {value:?}"))
    }

    fn require(&self, holds: bool, fault: impl FnOnce() -> String) -> Result<(), Violation> {
        let Self { at, node, found, .. } = self;
        let message = || format!("the explanation of wave {} from n{node} {}", found.wave, fault());
        if holds {
            Ok(())
        } else {
            Err(Violation { promise: Promise::GlitchFree, at_s: seconds(*at), message: message() })
        }
    }
}

impl Exported {
    /// It must replay to what the cluster computed, and be fit to restore.
    pub fn check(&self, kinds: &Kinds) -> Result<(), Violation> {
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

/// Whether the reactor itself made a dated change in this wave, or is a formula of a source that had a reading in it.
fn has_a_new_past(oracle: &Oracle, reactor: SignalId) -> bool {
    let is_dated = |id: SignalId| oracle.seen(id).changes.iter().any(|it| it.at_ms.is_some() && it.origin.is_none());
    let graph = oracle.graph();
    is_dated(reactor) || formula(graph, reactor).into_iter().flatten().any(|id| graph.is_source(id) && is_dated(id))
}

/// Whether it is a formula that a bill follows into the past, and one of its readings was corrected in this wave.
fn is_corrected(oracle: &Oracle, price: SignalId, time_ms: u64) -> bool {
    let graph = oracle.graph();
    let signals = formula(graph, price).filter(|signals| signals.len() < FORMULA_SIGNALS_MAX).unwrap_or_default();
    let sources = || signals.iter().copied().filter(|&id| graph.is_source(id));
    let corrects = |it: &Change<Value>| it.old.is_some() && it.at_ms.is_some_and(|at_ms| at_ms != time_ms);
    sources().all(|id| graph.merge(id) != Merge::Sum)
        && sources().any(|id| oracle.seen(id).changes.iter().any(corrects))
}

/// All upstream, or nothing if any reactor on the way has state. Such a one's past stays as it was, unless it tells otherwise.
fn formula(graph: &Graph, reactor: SignalId) -> Option<BTreeSet<SignalId>> {
    let (mut unvisited, mut seen) = (vec![reactor], BTreeSet::new());
    while let Some(id) = unvisited.pop() {
        let is_stateless =
            if graph.has_own_kind(id) { graph.is_stateless(id) } else { STATELESS.contains(&graph.kind(id)) };
        if !is_stateless {
            return None;
        }
        unvisited.extend(graph.inputs(id).iter().filter(|&&input| seen.insert(input) && !graph.is_source(input)));
    }
    Some(seen)
}

#[cfg(test)]
mod tests {
    use super::*;
    use wavefront_graph::{GraphSpec, Update};

    #[test]
    fn a_late_reading_changes_the_past_of_a_formula_and_of_nothing_behind_a_threshold() {
        let spec = r#"{"sources": [{"name": "a"}, {"name": "b"}], "reactors": [
            {"name": "formula", "kind": "sum", "inputs": ["a", "b"]},
            {"name": "other", "kind": "sum", "inputs": ["b"]},
            {"name": "alarm", "kind": "threshold", "inputs": ["formula"], "params": {"on_above": 9, "off_below": 5}},
            {"name": "count", "kind": "count", "inputs": ["alarm"]},
            {"name": "behind", "kind": "sum", "inputs": ["count"]}]}"#;
        let graph = Arc::new(Graph::new(&GraphSpec::from_json(spec).unwrap(), &Kinds::standard()).unwrap());
        let (mut oracle, source) = (Oracle::new(graph.clone()), graph.find("a").unwrap());
        oracle.step(1, 9000, [&Update { source, key: 0, value: Value::Int(1), at_ms: Some(1000), revision: 0 }]);
        let names = ["formula", "other", "alarm", "behind"];
        assert_eq!(names.map(|name| has_a_new_past(&oracle, graph.find(name).unwrap())), [true, false, false, false]);
    }
}
