//! Writes a state that has nothing in blobs yet, for a change of the graph.

use super::Deposits;
use super::packing::{Limits, PackState, Packed};
use crate::context::Context;
use crate::context::job::Task;
use crate::protocol::blob::{BlobRef, Key};
use crate::protocol::state::{CellState, ChunkEntry, Found};
use crate::types::{Progress, Wave};
use rand::Rng;
use wavefront_graph::SavedState;

/// Waves wait for these states, so up to this part of a blob they go in messages, which spares a sync and a read.
const INLINE_PART: usize = 16;

/// What a job needs to cut states into blobs.
#[derive(Clone)]
pub struct StatePacker {
    limits: Limits,
    key: Key,
    cold: Vec<ChunkEntry>,
}

/// A state, and the blobs that must be saved before anything may rest on it.
pub struct StateWrite {
    pub state: CellState,
    pub blob_refs: Vec<BlobRef>,
    pub deposits: Deposits,
}

impl StatePacker {
    /// For the checkpoint of this wave.
    pub fn new(cx: &mut Context, wave: Wave) -> Self {
        let limits = Limits::new(&cx.settings, 0, 0);
        let limits = Limits { inline_bytes: limits.blob_bytes / INLINE_PART, ..limits };
        Self { limits, key: Key::for_state(wave, cx.rng.random()), cold: vec![] }
    }

    /// The pages that this state has in stripes are to stay there. If its head was not found, they are written again.
    pub fn keep_cold_pages(&mut self, state: &CellState, found: &Found) {
        let entries = state.head(found).unwrap_or_default().chunks;
        self.cold.extend(entries.into_iter().filter(|entry| entry.cold().is_some()));
    }

    pub fn pack(&mut self, saved: SavedState, progress: &Progress, work_ns: &mut u64) -> StateWrite {
        let Self { limits, key, .. } = *self;
        let Packed { state, blobs, .. } = match limits.inlines(&saved) {
            true => Packed { state: CellState::inline(&saved), entries: vec![], blobs: vec![] },
            false => PackState { saved, stored: self.cold.clone(), renewal: Default::default(), limits, key }
                .run(progress, work_ns),
        };
        self.key.id += blobs.len() as u64;
        let blob_refs = blobs.iter().map(|(blob_ref, _)| blob_ref.clone()).collect();
        StateWrite { state, blob_refs, deposits: Deposits::new(blobs) }
    }
}
