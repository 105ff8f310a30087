//! How a new program's first checkpoint leads to the old cells' states, which stay as they were stored.

use super::state::{CellState, ChunkEntry, Found};
use crate::program::cell_state::{self, Opened};
use crate::program::change::Renumbering;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use wavefront_graph::{SavedState, SignalId};

/// With one, each of the checkpoint's cells is only a patch on what the cell inherits.
#[derive(Clone, Serialize, Deserialize)]
pub struct Carry {
    pub renumbering: Renumbering,
    /// Old cells and transfers.
    pub states: Vec<CellState>,
    /// For each new cell, the places in `states` of what it inherits.
    pub inherited: Vec<Vec<usize>>,
}

/// All that one cell starts from.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct StoredCell {
    /// The old cell that it continues, if any, and then transfers. They have the old program's numbers.
    pub inherited: Vec<CellState>,
    pub renumbering: Renumbering,
    pub own: CellState,
}

/// The state that most of a cell came from, and what that has in blobs.
pub struct Basis {
    pub saved: SavedState,
    pub state: CellState,
    pub entries: Vec<ChunkEntry>,
}

impl StoredCell {
    pub fn states(&self) -> impl Iterator<Item = &CellState> {
        self.inherited.iter().chain([&self.own])
    }

    pub fn basis(&self, found: &Found) -> Result<Basis, String> {
        let state = self.inherited.first().unwrap_or(&self.own);
        Ok(Basis { saved: state.open(found)?, entries: state.entries(found)?, state: state.clone() })
    }

    /// Where several states have a signal, the last counts. It may give signals that the cell no longer holds.
    pub fn open(&self, basis: &SavedState, found: &Found) -> Result<Opened, String> {
        let opened = cell_state::open(basis)?;
        if self.inherited.is_empty() {
            return opened.taken_over();
        }
        let (Opened { states: later, fresh, handed, starts, .. }, mut states) =
            (self.open_additions(found)?, Vec::new());
        let is_kept = |(signal, _): &(SignalId, _)| later.binary_search_by_key(signal, |&(other, _)| other).is_err();
        states.extend(self.renumbered(opened.states).filter(is_kept));
        states.extend(later);
        states.sort_by_key(|&(signal, _)| signal);
        Opened { states, fresh, saver: opened.saver.renumbered(), handed, starts }.taken_over()
    }

    /// What a cell that inherits has beside its basis: the transfers and the patch.
    pub fn open_additions(&self, found: &Found) -> Result<Opened, String> {
        let mut states = BTreeMap::new();
        for transfer in self.inherited.iter().skip(1) {
            states.extend(self.renumbered(cell_state::open(&transfer.open(found)?)?.states));
        }
        let patch = cell_state::open(&self.own.open(found)?)?;
        states.extend(patch.states);
        Ok(Opened { states: states.into_iter().collect(), ..patch })
    }

    /// Leaves out the signals without an heir.
    pub fn renumbered<T>(&self, by_old_id: Vec<(SignalId, T)>) -> impl Iterator<Item = (SignalId, T)> {
        by_old_id.into_iter().filter_map(|(was, it)| Some((self.renumbering.heir(was)?, it)))
    }
}
