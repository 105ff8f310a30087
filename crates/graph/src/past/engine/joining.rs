//! Tells the kinds that follow meters what the sources know which a change of the graph has given them.

use super::source::Restored;
use super::{OldEngine, OldSource, SignalState};
use crate::model::graph::SourceSetup;
use crate::past::memory::Memory;
use crate::past::series::{stamp, time_of};
use crate::storage::chunk::scoped;
use crate::{Change, Graph, GraphError, Merge, SignalId, Value};
use std::collections::{BTreeMap, VecDeque};

/// Of each key.
const RECENT_MAX: usize = 8;
/// Stands for the keys of undated updates that a source has not kept.
pub(crate) const ANY_KEY: u64 = u64::MAX;

impl OldEngine {
    /// By slot, the states of the sources that such kinds read.
    pub(super) fn metered_states(&self, states: &[Option<SignalState>]) -> BTreeMap<u32, SignalState> {
        let readers = self.reactors.iter().filter(|owned| self.graph.follows_meters(owned.id));
        let inputs = readers.flat_map(|owned| &self.edge_slots[owned.wake_edge as usize + 1..owned.end_edge as usize]);
        let sources = inputs.filter(|&&slot| (slot as usize) < self.sources.len());
        sources.filter_map(|&slot| Some((slot, states[slot as usize].clone()?))).collect()
    }

    /// Only a reactor knows which of its inputs are new to it, so a state is read when one asks.
    pub(super) fn offer_recent(&mut self, states: BTreeMap<u32, SignalState>) {
        if self.reactors.iter().any(|owned| owned.runner.is_outdated()) {
            states.into_iter().for_each(|(slot, state)| self.offer(slot, state));
        }
    }

    /// Before a new reactor starts.
    pub(super) fn offer_taken_over(&mut self, id: SignalId, states: &BTreeMap<u32, SignalState>) {
        for source in self.graph.taken_over_sources(id) {
            let slot = self.ids.get_index_of(&source).expect("an input is held") as u32;
            states.get(&slot).into_iter().for_each(|state| self.offer(slot, state.clone()));
        }
    }

    /// For a new engine that has all of a graph, beside the states that it had from the `old` one.
    #[doc(hidden)]
    pub fn take_over<'a>(
        &mut self,
        old: &Graph,
        saved: impl Fn(SignalId) -> Option<&'a SignalState>,
    ) -> Result<(), GraphError> {
        for (heir, handed) in old.hand_over(&self.graph.handovers(old), saved)? {
            let Ok(place) = self.reactors.binary_search_by_key(&heir, |owned| owned.id) else { continue };
            self.reactors[place].runner.take_over(&handed);
            self.marked.insert(self.reactors[place].wake_edge);
        }
        Ok(())
    }

    fn offer(&mut self, slot: u32, state: SignalState) {
        let (graph, id) = (self.graph.clone(), self.ids[slot as usize]);
        self.board
            .past
            .recent
            .insert(slot, Box::new(move || recent(graph.source_setup(id), &state).unwrap_or_default()));
    }
}

/// A key whose readings may be older than an undated update of it has only that update's time, with no value.
fn recent(setup: &SourceSetup, saved: &SignalState) -> Option<Vec<Change<Value>>> {
    let restore = || OldSource::restore(setup, true, &saved.value, &saved.state).ok();
    let Restored { source, dates, memory, .. } =
        (setup.merge != Merge::Sum).then(|| scoped(&saved.chunks, restore).0)??;
    let (dates, mut keys) = (dates.unwrap_or_default(), BTreeMap::<u64, VecDeque<Change<Value>>>::new());
    let mut undated = source.recall(dates);
    if undated.is_empty() && setup.merge == Merge::Last {
        // The reading that has outdone it may be of another key.
        undated.extend(memory.iter().flat_map(Memory::recall_outdone));
    }
    let keyed_ms = source.lost_key_stamp(dates).map(time_of);
    let any_ms = keyed_ms.and_then(|keyed_ms| undated.drain(..).map(|it| it.final_ms).chain([keyed_ms]).max());
    for change in memory.iter().flat_map(|memory| memory.recall_last(RECENT_MAX)).chain(undated) {
        let (kept, order) = (keys.entry(change.key).or_default(), |it: &Change<Value>| stamp(it.at_ms, it.final_ms));
        kept.insert(kept.partition_point(|other| order(other) < order(&change)), change);
        kept.drain(..kept.len().saturating_sub(RECENT_MAX));
    }
    if let Some(any_ms) = any_ms {
        let lost = |key, final_ms| Change {
            until_ms: None,
            key,
            at_ms: None,
            old: None,
            new: None,
            final_ms,
            origin: None,
            is_paired: false,
            grades: Default::default(),
            via: 0,
        };
        for (key, stamp) in memory.iter().flat_map(|memory| &memory.followed).flat_map(|followed| followed.iter()) {
            let is_older =
                |kept: &&mut VecDeque<Change<Value>>| kept.back().and_then(|it| it.at_ms) <= Some(time_of(stamp));
            keys.get_mut(&key).filter(is_older).into_iter().for_each(|kept| *kept = [lost(key, time_of(stamp))].into());
        }
        keys.entry(ANY_KEY).or_insert_with(|| [lost(ANY_KEY, any_ms)].into());
    }
    Some(keys.into_values().flatten().collect())
}
