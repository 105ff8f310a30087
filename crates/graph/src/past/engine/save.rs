//! An engine's state between two waves.

use super::OldEngine;
use super::dates::KeyDates;
use crate::engine::plain::{Borrowed, on_reactor};
use crate::past::memory::Memory;
use crate::storage::chunk::scoped;
use crate::{Outputs, SignalId, SignalState, Unsaved};

impl OldEngine {
    /// Of a signal that is owned.
    pub fn outputs(&self, id: crate::SignalId) -> Option<Outputs> {
        let slot = self.ids.get_index_of(&id)?;
        match self.reactors.binary_search_by_key(&(slot as u32), |owned| owned.slot) {
            Ok(place) => Some(self.reactors[place].outputs.clone()),
            Err(_) => Some(self.source_outputs(slot)),
        }
    }

    pub(crate) fn source_outputs(&self, slot: usize) -> Outputs {
        Outputs { last_change: self.source_changes.get(slot).copied().unwrap_or(0), ..Outputs::default() }
    }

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
        dates: &[KeyDates],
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
