//! An engine's state between two waves.
//!
//! A signal's [facts](SignalFacts), if it has any, come after a source's own bytes and before a reactor's.

use super::circuit::Circuit;
use super::facts::SignalFacts;
use super::{Borrowed, Outputs, SignalState, Unsaved, on_reactor, refusal};
use crate::engine::metering::lapsed::{put_lapsed, split_lapsed};
use crate::storage::chunk::{scoped, set_chunk_bytes};
use crate::types::append::append;
use crate::{Chunk, GraphError, Result, SavedState, SignalId, Value};
use std::collections::BTreeSet;

/// Begins a signal's facts. No reactor's state begins so, as the version in its header fits 32 bits.
const FACTS: [u8; 9] = [u8::MAX; 9];
/// In its place, if outages follow the facts.
const WITH_OUTAGES: [u8; 9] = [u8::MAX - 1; 9];

pub(crate) fn put_facts(out: &mut Vec<u8>, facts: &SignalFacts) {
    put_lapsed(out, &facts.lapsed);
    let appended = match facts.outages.is_empty() {
        true => append(out, &(FACTS, facts)),
        false => append(out, &(WITH_OUTAGES, facts, &facts.outages)),
    };
    appended.expect("numbers and values encode");
}

/// Takes off what [`put_facts`] wrote, if it did.
pub(crate) fn split_facts(bytes: &[u8]) -> Result<(Option<SignalFacts>, &[u8])> {
    let (lapsed, bytes) = split_lapsed(bytes)?;
    if let Some(bytes) = bytes.strip_prefix(&WITH_OUTAGES) {
        let ((facts, outages), rest) = postcard::take_from_bytes(bytes)?;
        return Ok((Some(SignalFacts { outages, lapsed, ..facts }), rest));
    }
    let Some(bytes) = bytes.strip_prefix(&FACTS) else { return Ok((None, bytes)) };
    Ok(postcard::take_from_bytes(bytes).map(|(facts, rest)| (Some(SignalFacts { lapsed, ..facts }), rest))?)
}

/// A state without a reactor's own bytes, from which one starts afresh and goes on with the record.
pub(crate) fn only_record(saved: &SignalState) -> Result<SignalState> {
    let (root, chunks) = scoped(&saved.chunks, || {
        let (record, mut root) = (split_facts(&saved.state)?.0.and_then(|facts| facts.record), Vec::new());
        put_facts(&mut root, &SignalFacts { record, record_begins: true, ..SignalFacts::default() });
        Result::<_>::Ok(root)
    });
    Ok(SignalState { state: root?, chunks, ..SignalState::of_value(saved.value.clone()) })
}

/// A signal's saved bytes, with each value among its facts converted to another `Custom` type.
pub(crate) fn convert_facts(
    root: &[u8],
    chunks: &[Chunk],
    convert: &dyn Fn(&Value) -> Result<Value>,
) -> Result<(Vec<u8>, Vec<Chunk>)> {
    // The reactor's own bytes name chunks by their places, so those stay.
    let (root, chunks) = scoped(chunks, || {
        let ((facts, own), mut root) = (split_facts(root)?, Vec::new());
        if let Some(mut facts) = facts {
            facts.series.iter_mut().try_for_each(|series| series.convert(convert))?;
            facts.record.iter_mut().try_for_each(|record| record.convert(convert))?;
            put_facts(&mut root, &SignalFacts { tracks: None, ..facts });
        }
        Result::<_>::Ok([&root, own].concat())
    });
    Ok((root?, chunks))
}

impl Circuit {
    pub fn save_each(&self, mut each: impl FnMut(SignalId, Borrowed)) -> Unsaved {
        let unsaved = self.save_slots(0..self.held.ids.len() as u32, &mut each);
        self.keyed.save_each(&self.held.graph, false, &mut each);
        unsaved
    }

    /// Shows the states of those of these signals and parts that it holds.
    pub fn save_some(&self, wanted: &BTreeSet<SignalId>, mut each: impl FnMut(SignalId, Borrowed)) {
        self.save_slots(wanted.iter().filter_map(|&id| self.held.slot(id)), &mut each);
        self.keyed.save_where(&self.held.graph, |id, _| wanted.contains(&id), &mut each);
    }

    pub fn save_changed(&mut self, mut each: impl FnMut(SignalId, Borrowed)) -> Unsaved {
        let mut slots = Vec::new();
        if let Some(first) = self.unsaved.first(0) {
            self.unsaved.drain_below(first, self.held.ids.len() as u32, |slot| slots.push(slot));
        }
        self.held.sources.enter_dates();
        let unsaved = self.save_slots(slots.iter().copied(), &mut each);
        self.keyed.prepare_checkpoint(&self.held.graph);
        self.keyed.save_each(&self.held.graph, true, &mut each);
        if unsaved.is_empty() {
            self.keyed.note_saved();
        } else {
            self.unsaved.insert_all(&slots);
        }
        unsaved
    }

    pub fn unsaved_count(&self) -> (usize, usize) {
        (self.unsaved.count(), self.held.ids.len())
    }

    pub fn save_ahead(&mut self, from: u32, count: usize, each: impl FnMut(SignalId, Borrowed)) -> Option<u32> {
        let mut next = from;
        let take = || self.unsaved.take_from(next).inspect(|slot| next = slot + 1);
        let slots = Vec::from_iter(std::iter::from_fn(take).take(count));
        self.held.sources.enter_dates();
        if !self.save_slots(slots.iter().copied(), each).is_empty() {
            self.unsaved.insert_all(&slots);
        }
        (slots.len() == count).then_some(next)
    }

    fn save_slots(&self, slots: impl Iterator<Item = u32>, mut each: impl FnMut(SignalId, Borrowed)) -> Unsaved {
        let (graph, sources) = (&self.held.graph, &self.held.sources);
        set_chunk_bytes(graph.kinds().chunk_bytes());
        let (saver, mut state, mut unsaved) = (sources.saver(), Vec::new(), Vec::new());
        let slots = slots.filter(|&slot| self.bare.binary_search(&slot).is_err());
        for slot in slots.filter(|&slot| slot as usize >= sources.len() || !sources.is_blank(slot)) {
            let (id, mut outputs) = (self.held.ids[slot as usize], self.source_outputs(slot));
            state.clear();
            let ((), chunks) = scoped(&[], || {
                let is_source = (slot as usize) < sources.len();
                if is_source {
                    saver.save(slot, graph.source_setup(id), &mut state);
                }
                self.held
                    .facts
                    .get(&slot)
                    .filter(|it| !it.is_blank())
                    .into_iter()
                    .for_each(|it| put_facts(&mut state, it));
                if !is_source && let Some(owned) = self.place(id).map(|place| &self.reactors[place]) {
                    let saved = on_reactor(graph, id, || owned.runner.save(graph.setup(id), &mut state));
                    unsaved.extend(saved.err().map(|cause| (id, cause)));
                    outputs = owned.outputs.clone();
                }
            });
            each(id, SignalState { value: &self.board.signals[slot as usize].value, state: &state, outputs, chunks });
        }
        unsaved
    }

    pub fn restore_reactor(&mut self, id: SignalId, state: &SavedState) -> Result<(), GraphError> {
        let (graph, place) = (&self.held.graph, self.place(id).expect("the reactor is owned"));
        set_chunk_bytes(graph.kinds().chunk_bytes());
        let restored = self.reactors[place].runner.restore(graph.setup(id), &state.root, &state.chunks);
        restored.map_err(|error| refusal(graph, id, &error))
    }

    pub fn outputs(&self, id: SignalId) -> Option<Outputs> {
        if let Some(part) = self.held.graph.part(id) {
            return self.keyed.outputs_of(part);
        }
        let slot = self.held.slot(id)?;
        Some(self.place(id).map_or_else(|| self.source_outputs(slot), |place| self.reactors[place].outputs.clone()))
    }

    fn source_outputs(&self, slot: u32) -> Outputs {
        Outputs { last_change: self.source_changes.get(slot as usize).copied().unwrap_or(0), ..Outputs::default() }
    }

    pub fn output_hashes(&self) -> impl Iterator<Item = (SignalId, u32)> {
        let parts = self.keyed.outputs(&self.held.graph).map(|(id, outputs)| (id, outputs.hash));
        self.reactors.iter().map(|owned| (owned.id, owned.outputs.hash)).chain(parts)
    }
}
