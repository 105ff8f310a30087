//! Runs another graph beside the real one, from the same states and on the same updates.

use super::evaluator::{Bench, Evaluator};
use super::playback::PlaybackState;
use crate::protocol::block::Block;
use crate::protocol::quarantine::Quarantine;
use crate::types::{Wave, json};
use serde::Serialize;
use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use wavefront_graph::{ChangePlan, Edited, Graph, KeyedParts, SignalId, Value};

/// A difference of a keyed signal shows so many of the keys that differ.
const KEYS_SHOWN_MAX: usize = 20;

pub struct WhatIf<'a> {
    pub graph: Arc<Graph>,
    /// Those of its signals that are compared with their namesakes.
    pub signals: Vec<SignalId>,
    /// Hears of each wave in which a signal changed on either side, if the sides differed before it or after.
    pub on_difference: &'a mut dyn FnMut(&str, &Difference),
}

/// One signal after one wave. Of a keyed one it has the first keys that differ.
#[derive(Clone, Debug, Serialize)]
pub struct Difference {
    pub wave: Wave,
    pub time_ms: u64,
    /// `None` where the real graph had no such signal.
    #[serde(serialize_with = "json::serialize_option")]
    pub was: Option<Value>,
    #[serde(with = "json")]
    pub would_be: Value,
}

/// A signal that would have differed.
#[derive(Debug, Serialize)]
pub struct Divergence {
    pub signal: String,
    /// After how many waves it differed.
    pub waves: u64,
    pub first: Difference,
    /// How it stood at the end, since that wave.
    pub last: Difference,
}

impl Difference {
    pub fn differs(&self) -> bool {
        self.was.as_ref() != Some(&self.would_be)
    }
}

pub struct Rival<'a> {
    what_if: WhatIf<'a>,
    plan: ChangePlan,
    evaluator: Evaluator,
    /// The real graph's epoch, its signals' namesakes here, and the reverse. Only compared signals have an entry.
    epoch: Option<u64>,
    own: Vec<Option<SignalId>>,
    real: Vec<Option<Option<SignalId>>>,
    divergences: BTreeMap<SignalId, Divergence>,
    /// For each keyed signal whose sides both have keys, those that differ.
    differing_keys: BTreeMap<SignalId, BTreeSet<u64>>,
    /// The cluster's, but for reactors that are set up otherwise here.
    quarantines: Vec<Quarantine>,
    wave: Wave,
}

impl<'a> Rival<'a> {
    pub fn new(mut what_if: WhatIf<'a>, state: &PlaybackState) -> Result<Self, String> {
        // It is what an edit just after this wave would have made of the real graph.
        let (real, states) = (state.program.graph(), state.evaluator.states());
        let edit = real.edit_to(&what_if.graph);
        let time = state.time.then(state.time.time_ms + 1, state.time.clock_ms() + 1);
        let edited = |from_ms| {
            let Edited { graph, .. } = real.edited_from(&edit, from_ms)?;
            graph.settle_by(state.wave + 1, time, real, |signal| states.get(real, signal).cloned()).map(|()| graph)
        };
        // An invoice changes its inputs only between two periods. Before the first wave, there is no past to keep.
        let dates = if state.wave == 0 { [0].into() } else { real.period_bounds_around(time.clock_ms()) };
        let dated = || dates.into_iter().find_map(|from_ms| edited(Some(from_ms)).ok());
        let graph = edited(None).or_else(|error| dated().ok_or_else(|| error.to_string()))?;
        let renumbered = |&signal: &SignalId| graph.find(what_if.graph.name(signal));
        what_if.signals = what_if.signals.iter().filter_map(renumbered).collect();
        what_if.graph = Arc::new(graph);
        let evaluator = start(&what_if.graph, &state.evaluator, state)?;
        let dates = what_if.graph.edited_from_ms().map(|_| what_if.graph.edit_dates(None)).unwrap_or_default();
        let plan = ChangePlan { dates, ..state.program.graph().plan_change(&what_if.graph) };
        let (own, real, divergences, differing_keys, quarantines) = Default::default();
        Ok(Self {
            what_if,
            plan,
            evaluator,
            epoch: None,
            own,
            real,
            divergences,
            differing_keys,
            quarantines,
            wave: state.wave,
        })
    }

    /// The state has run this block already, and `changed` in it.
    pub fn step(
        &mut self,
        block: &Block,
        bench: &Bench,
        state: &PlaybackState,
        changed: &[SignalId],
    ) -> Result<(), String> {
        let mut stirred = vec![];
        if self.epoch.replace(state.program.epoch()) != Some(state.program.epoch()) {
            self.follow(state, bench.quarantines)?;
            stirred.clone_from(&self.what_if.signals);
        }
        stirred.extend(changed.iter().filter_map(|signal| self.own[signal.index()]));
        self.evaluator
            .step(block, &mut Bench::unlimited(&self.quarantines, bench.progress), |signal| stirred.push(signal));
        stirred.sort_unstable();
        stirred.dedup();
        stirred.into_iter().for_each(|signal| self.compare(signal, state));
        self.wave = block.wave;
        Ok(())
    }

    fn follow(&mut self, state: &PlaybackState, quarantines: &[Quarantine]) -> Result<(), String> {
        let (own, real) = (&self.what_if.graph, state.program.graph());
        if self.evaluator.graph().rule_set() != real.rule_set() {
            self.evaluator = start(own, &self.evaluator, state)?;
        }
        let ChangePlan { replaced, migrated, rewired, retuned, .. } = real.plan_change(own);
        let mended = BTreeSet::from_iter([replaced, migrated, rewired, retuned].into_iter().flatten());
        let holds_here = |it: &&Quarantine| !mended.contains(&it.reactor) || it.faulty_price().is_some();
        self.quarantines = quarantines.iter().filter(holds_here).cloned().collect();
        self.differing_keys.clear();
        (self.own, self.real) = (vec![None; real.len()], vec![None; own.len()]);
        for &signal in &self.what_if.signals {
            let namesake = real.find(own.name(signal));
            self.real[signal.index()] = Some(namesake);
            namesake.into_iter().for_each(|namesake| self.own[namesake.index()] = Some(signal));
        }
        self.evaluator.listen_to(&state.program)
    }

    fn compare(&mut self, signal: SignalId, state: &PlaybackState) {
        let Some(namesake) = self.real[signal.index()] else { return };
        let keys = self.compare_keys(signal, namesake, &state.evaluator);
        let Some(would_be) = self.evaluator.snapshot(signal, Some(&keys)) else { return };
        let was = namesake.and_then(|namesake| state.evaluator.snapshot(namesake, Some(&keys)));
        let now = Difference { wave: state.wave, time_ms: state.time.time_ms, was, would_be };
        let name = self.what_if.graph.name(signal);
        let known = self.divergences.get_mut(&signal);
        if now.differs() || known.as_ref().is_some_and(|known| known.last.differs()) {
            (self.what_if.on_difference)(name, &now);
        }
        match known {
            Some(known) => {
                known.count_before(now.wave);
                known.last = now;
            }
            None if now.differs() => {
                self.divergences
                    .insert(signal, Divergence { signal: name.into(), waves: 0, first: now.clone(), last: now });
            }
            None => {}
        }
    }

    /// The first keys in which the sides differ. A keyed signal's value is only its last change.
    fn compare_keys(&mut self, signal: SignalId, namesake: Option<SignalId>, real: &Evaluator) -> Vec<u64> {
        let sides = [(&self.evaluator, Some(signal)), (real, namesake)];
        if sides.iter().any(|(side, signal)| signal.is_some_and(|signal| side.graph().space(signal).is_some())) {
            return Self::compare_parts(self.differing_keys.entry(signal), sides);
        }
        let tables = sides.map(|(side, signal)| side.keys(signal?));
        let all_keys = tables.into_iter().flatten().flat_map(|table| table.iter().map(|(key, _)| key));
        let [Some(own), Some(theirs)] = tables else {
            self.differing_keys.remove(&signal);
            return all_keys.take(KEYS_SHOWN_MAX).collect();
        };
        let differing = self
            .differing_keys
            .entry(signal)
            .or_insert_with(|| all_keys.filter(|&key| own.get(key) != theirs.get(key)).collect());
        let values = sides.into_iter().filter_map(|(side, signal)| side.value(signal?));
        for key in values.flat_map(|value| KeyedParts::of(value).changed_keys()) {
            _ = if own.get(key) == theirs.get(key) { differing.remove(&key) } else { differing.insert(key) };
        }
        differing.iter().copied().take(KEYS_SHOWN_MAX).collect()
    }

    /// The same where a side has `per`.
    fn compare_parts(
        differing: Entry<SignalId, BTreeSet<u64>>,
        sides: [(&Evaluator, Option<SignalId>); 2],
    ) -> Vec<u64> {
        let present = sides.into_iter().filter_map(|(side, signal)| Some((side, signal?)));
        let all_keys = present.clone().flat_map(|(side, signal)| side.key_values(signal).map(|(key, _)| key));
        let differs = |&key: &u64| {
            let [own, theirs] = sides.map(|(side, signal)| side.key_value(signal?, key));
            own != theirs
        };
        let differing = differing.or_insert_with(|| all_keys.filter(differs).collect());
        for value in present.filter_map(|(side, signal)| side.value(signal)) {
            let Value::Keys(delta) = value else { continue };
            for (key, _) in delta.iter() {
                _ = if differs(&key) { differing.insert(key) } else { differing.remove(&key) };
            }
        }
        differing.iter().copied().take(KEYS_SHOWN_MAX).collect()
    }

    /// The divergences come in the order in which they began.
    pub fn finish(self) -> (ChangePlan, Vec<Divergence>) {
        let mut divergences: Vec<_> = self.divergences.into_values().collect();
        divergences.iter_mut().for_each(|divergence| divergence.count_before(self.wave + 1));
        divergences.sort_by_key(|divergence| divergence.first.wave);
        (self.plan, divergences)
    }
}

/// Goes on from that evaluator's states, by the rules that the state's waves have.
fn start(graph: &Arc<Graph>, from: &Evaluator, state: &PlaybackState) -> Result<Evaluator, String> {
    let copy = graph.fold().open(graph.kinds()).map_err(|error| error.to_string())?;
    let states = from.states();
    let graph = Arc::new(copy.continuing(from.graph(), state.program.graph(), |id| states.get(graph, id).cloned()));
    Evaluator::new(&graph, &Vec::from_iter(graph.units()), &states, &state.program)
}

impl Divergence {
    fn count_before(&mut self, wave: Wave) {
        self.waves += if self.last.differs() { wave - self.last.wave } else { 0 };
    }
}
