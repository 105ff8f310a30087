//! Estimates the memory that the states of a replay take.

use crate::program::Program;
use crate::program::plan::CellId;
use std::collections::BTreeSet;
use wavefront_graph::SignalId;

/// So many times their saved size, states take as they are fetched, and once they are loaded. See `journal/read-budget.md`.
pub const FETCHED_FACTOR: usize = 2;
pub const LOADED_FACTORS: [usize; 2] = [6, 32];
/// What one key of one signal usually takes, however small it is when saved.
const KEY_BYTES: u64 = 350;

/// What a playback loads of the states that it fetches.
#[derive(Clone, Copy)]
pub struct LoadedShare {
    /// A question about one key needs one part of each signal, and a cell has many.
    percent: usize,
    /// Of all its signals together, as far as the graph expects them.
    keys: u64,
}

impl LoadedShare {
    pub const ALL: Self = Self { percent: 100, keys: 0 };

    pub fn of(program: &Program, owned: &[SignalId], cells: &[CellId]) -> Self {
        let graph = program.graph();
        let parts = || owned.iter().filter_map(|&id| graph.part(id)).filter(|part| !part.is_partial);
        let spaces = parts().filter_map(|part| graph.space(part.signal));
        let keys = spaces.fold(0, |keys, space| (space.expected / u64::from(space.parts)).saturating_add(keys));
        let held = graph.part_ids().filter(|&id| cells.binary_search(&program.cell_of(id)).is_ok());
        let held = BTreeSet::from_iter(held.filter_map(|id| Some(graph.part(id)?.index))).len();
        match BTreeSet::from_iter(parts().map(|part| part.index)).len() {
            0 => Self::ALL,
            loaded => Self { percent: (100 * loaded).div_ceil(held.max(loaded)), keys },
        }
    }

    /// What it likely takes, and the most that it may.
    pub fn memory_bytes(self, saved_bytes: usize) -> [usize; 2] {
        let [least, most] = LOADED_FACTORS.map(|factor| saved_bytes * factor * self.percent / 100);
        let likely = (self.keys.saturating_mul(KEY_BYTES) as usize).clamp(least, most);
        [likely, most].map(|loaded| loaded + saved_bytes * FETCHED_FACTOR)
    }
}
