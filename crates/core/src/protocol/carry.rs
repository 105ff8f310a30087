//! How a new program's first checkpoint leads to the old cells' states, which stay as they were stored.

use super::state::{CellState, Entry, Found};
use crate::program::cell_state::{self, Opened};
use crate::program::change::Renumbering;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use wavefront_graph::SavedState;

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
    pub entries: Vec<Entry>,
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
        let Some((_, transfers)) = self.inherited.split_first() else { return opened.taken_over() };
        let Opened { states, saver, .. } = opened;
        let renumber = |(was, state)| Some((self.renumbering.heir(was)?, state));
        let mut later = BTreeMap::new();
        for transfer in transfers {
            later.extend(cell_state::open(&transfer.open(found)?)?.states.into_iter().filter_map(renumber));
        }
        let patch = cell_state::open(&self.own.open(found)?)?;
        later.extend(patch.states);
        let mut states: Vec<_> = states.into_iter().filter_map(renumber).collect();
        states.retain(|(signal, _)| !later.contains_key(signal));
        states.extend(later);
        states.sort_by_key(|&(signal, _)| signal);
        Opened { states, fresh: patch.fresh, saver: saver.renumbered(), handed: patch.handed }.taken_over()
    }
}
