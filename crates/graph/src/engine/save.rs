//! An engine's state between two waves.

use super::Engine;
use crate::append::append;
use crate::memory::Memory;
use crate::{SignalId, Value};
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

/// The reactors whose states cannot be saved, each with the cause.
pub type Unsaved = Vec<(SignalId, Arc<str>)>;

/// All that is saved of one signal between two waves. The parameters let it borrow.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(bound(serialize = "V: Serialize, B: AsRef<[u8]>", deserialize = "V: Deserialize<'de>, B: From<bytes::Bytes>"))]
pub struct SignalState<V = Value, B = Vec<u8>> {
    pub value: V,
    /// Empty for a reactor that another engine owns.
    #[serde(serialize_with = "crate::append::put_bytes", deserialize_with = "crate::append::take_bytes")]
    pub state: B,
    /// A running hash of a reactor's outputs and their waves.
    pub output_hash: u32,
}

impl Engine {
    /// Every signal that has a [`value`](Self::value) here or remembers readings, rising. Copies of a source that
    /// have its value save the same as its owner.
    /// A state that cannot be saved is given as a quarantine.
    pub fn save(&self) -> Vec<(SignalId, SignalState)> {
        self.save_watched(&AtomicU32::new(u32::MAX))
    }

    /// As [`save`](Self::save), with `running` as in [`run`](Self::run).
    pub fn save_watched(&self, running: &AtomicU32) -> Vec<(SignalId, SignalState)> {
        let mut saved = Vec::with_capacity(self.ids.len());
        self.each_saved(running, |id, SignalState { value, state, output_hash }| {
            saved.push((id, SignalState { value: value.clone(), state: state.to_vec(), output_hash }));
        });
        saved
    }

    /// What [`save`](Self::save) gives, in postcard's encoding, with no allocation for each signal.
    ///
    /// It fails if some state cannot be saved: an engine made from the bytes would not go on as this one does.
    pub fn pack(&self, running: &AtomicU32) -> Result<Vec<u8>, Unsaved> {
        let count = self.ids.len() - (0..self.sources.len()).filter(|&slot| !self.saves_source(slot)).count();
        let mut out = Vec::with_capacity(32 * count);
        append(&mut out, &count).expect("a number encodes");
        let unsaved =
            self.each_saved(running, |id, state| append(&mut out, &(id, state)).expect("values and bytes encode"));
        if unsaved.is_empty() { Ok(out) } else { Err(unsaved) }
    }

    /// The [`output_hash`](SignalState::output_hash) of each owned reactor, rising.
    pub fn output_hashes(&self) -> impl Iterator<Item = (SignalId, u32)> {
        self.reactors.iter().map(|owned| (owned.id, owned.output_hash))
    }

    fn memory(&self, slot: usize) -> Option<&Memory> {
        self.memories.get(slot).map(|it| &it.memory).filter(|memory| !memory.is_blank())
    }

    fn saves_source(&self, slot: usize) -> bool {
        self.sources[slot].is_read() || self.memory(slot).is_some() || self.last_old_wave_ms.is_some()
    }

    fn each_saved(&self, running: &AtomicU32, mut each: impl FnMut(SignalId, SignalState<&Value, &[u8]>)) -> Unsaved {
        let (mut reactors, mut state, mut unsaved) = (self.reactors.iter().peekable(), Vec::new(), Vec::new());
        let dates = self.dates.complete();
        for (slot, &id) in self.ids.iter().enumerate() {
            let owned = reactors.next_if(|owned| owned.id == id);
            state.clear();
            match (self.sources.get(slot), owned) {
                (Some(_), _) if !self.saves_source(slot) => continue,
                (Some(source), _) => source.save(
                    self.graph.source_setup(id),
                    dates.get(slot).copied().unwrap_or_default(),
                    self.memory(slot),
                    self.last_old_wave_ms,
                    &mut state,
                ),
                (None, Some(owned)) => {
                    running.store(id.0, Relaxed);
                    unsaved.extend(owned.runner.save(self.graph.setup(id), &mut state).err().map(|cause| (id, cause)));
                    running.store(u32::MAX, Relaxed);
                }
                (None, None) => {}
            }
            let (value, output_hash) = (&self.board.signals[slot].value, owned.map_or(0, |owned| owned.output_hash));
            each(id, SignalState { value, state: &state, output_hash });
        }
        unsaved
    }
}
