//! An engine's state between two waves.

use super::dates::Dates;
use super::{Engine, Outputs, on_reactor};
use crate::chunk::scoped;
use crate::memory::Memory;
use crate::{Chunk, SignalId, Value};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// The reactors whose states cannot be saved, each with the cause.
pub type Unsaved = Vec<(SignalId, Arc<str>)>;

/// All that is saved of one signal between two waves. The parameters let it borrow.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(bound(serialize = "V: Serialize, B: AsRef<[u8]>", deserialize = "V: Deserialize<'de>, B: From<bytes::Bytes>"))]
pub struct SignalState<V = Value, B = Vec<u8>> {
    pub value: V,
    /// The root. Empty for a reactor that another engine owns.
    #[serde(serialize_with = "crate::append::put_bytes", deserialize_with = "crate::append::take_bytes")]
    pub state: B,
    pub outputs: Outputs,
    /// Those that the root names. Serde leaves them out: whoever stores the rest stores them apart.
    #[serde(skip)]
    pub chunks: Vec<Chunk>,
}

type Borrowed<'a> = SignalState<&'a Value, &'a [u8]>;

impl SignalState {
    /// That of a reactor which another engine owns.
    pub fn of_value(value: Value) -> Self {
        Self { value, state: Vec::new(), outputs: Outputs::default(), chunks: Vec::new() }
    }
}

impl<V, B: AsRef<[u8]>> SignalState<V, B> {
    /// Of the root and the chunks.
    pub fn bytes(&self) -> usize {
        self.state.as_ref().len() + self.chunks.iter().map(Chunk::len).sum::<usize>()
    }
}

impl From<Borrowed<'_>> for SignalState {
    fn from(SignalState { value, state, outputs, chunks }: Borrowed) -> Self {
        Self { value: value.clone(), state: state.to_vec(), outputs, chunks }
    }
}

impl Engine {
    /// Every signal that has a [`value`](Self::value) here or remembers readings, rising. Copies of a source that
    /// have its value save the same as its owner.
    /// A state that cannot be saved is given as a quarantine.
    pub fn save(&self) -> Vec<(SignalId, SignalState)> {
        let mut saved = Vec::with_capacity(self.ids.len());
        self.save_each(|id, state| saved.push((id, state.into())));
        saved
    }

    /// Shows what [`save`](Self::save) gives, with no allocation for each signal.
    ///
    /// If some state cannot be saved, an engine made from these would not go on as this one does.
    pub fn save_each(&self, each: impl FnMut(SignalId, Borrowed)) -> Unsaved {
        self.save_slots(0..self.ids.len(), &self.dates.complete(), each)
    }

    /// As [`save_each`](Self::save_each), but it may skip those that are as they were at the last call that saved all.
    pub fn save_changed(&mut self, each: impl FnMut(SignalId, Borrowed)) -> Unsaved {
        let mut slots = Vec::new();
        if let Some(first) = self.unsaved.first(0) {
            self.unsaved.drain_below(first, self.ids.len() as u32, |slot| slots.push(slot));
        }
        self.dates.enter_notes(self.stamp);
        let unsaved = self.save_slots(slots.iter().map(|&slot| slot as usize), &self.dates.complete(), each);
        if !unsaved.is_empty() {
            self.unsaved.insert_all(&slots);
        }
        unsaved
    }

    pub(super) fn mark_all_unsaved(&mut self) {
        (0..self.ids.len() as u32).for_each(|slot| self.unsaved.insert(slot));
    }

    /// The [hash](Outputs::hash) of each owned reactor, rising.
    pub fn output_hashes(&self) -> impl Iterator<Item = (SignalId, u32)> {
        self.reactors.iter().map(|owned| (owned.id, owned.outputs.hash))
    }

    fn memory(&self, slot: usize) -> Option<&Memory> {
        self.memories.get(slot).map(|it| &it.memory).filter(|memory| !memory.is_blank())
    }

    fn saves_source(&self, slot: usize) -> bool {
        self.sources[slot].is_read() || self.memory(slot).is_some() || self.last_old_wave_ms.is_some()
    }

    fn save_slots(
        &self,
        slots: impl Iterator<Item = usize>,
        dates: &[Dates],
        mut each: impl FnMut(SignalId, Borrowed),
    ) -> Unsaved {
        let (mut state, mut unsaved) = (Vec::new(), Vec::new());
        for slot in slots.filter(|&slot| slot >= self.sources.len() || self.saves_source(slot)) {
            let (id, mut outputs) = (self.ids[slot], self.source_outputs(slot));
            state.clear();
            let ((), chunks) = scoped(&[], || {
                if let Some(source) = self.sources.get(slot) {
                    let (setup, dates) = (self.graph.source_setup(id), dates.get(slot).copied().unwrap_or_default());
                    source.save(setup, dates, self.memory(slot), self.last_old_wave_ms, &mut state);
                } else if let Some(owned) = self.place(slot as u32).map(|place| &self.reactors[place]) {
                    let saved = on_reactor(&self.graph, id, || owned.runner.save(self.graph.setup(id), &mut state));
                    unsaved.extend(saved.err().map(|cause| (id, cause)));
                    outputs = owned.outputs.clone();
                }
            });
            outputs.redefined = self.redefined.of(slot);
            each(id, SignalState { value: &self.board.signals[slot].value, state: &state, outputs, chunks });
        }
        unsaved
    }
}
