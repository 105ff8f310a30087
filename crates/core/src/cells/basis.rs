//! Each frame carries the hashes of the outputs that it rests on, so a reader can tell when it is given two copies'.

use crate::plan::CellId;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// The running hash of one compared cell's outputs, before and after a wave.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Basis {
    pub cell: CellId,
    #[serde(with = "postcard::fixint::le")]
    pub before: u32,
    #[serde(with = "postcard::fixint::le")]
    pub after: u32,
}

/// What one reader's last wave rested on.
#[derive(Default)]
pub struct Footing(BTreeMap<CellId, u32>);

impl Footing {
    /// All that one wave's frames rest on. `None` if they mix copies, among themselves or with the wave before.
    pub fn step<'a>(&mut self, frames: impl IntoIterator<Item = &'a Vec<Basis>>) -> Option<Vec<Basis>> {
        let mut all: Vec<Basis> = frames.into_iter().flatten().copied().collect();
        all.sort_unstable();
        all.dedup();
        let is_one_copy = all.windows(2).all(|pair| pair[0].cell != pair[1].cell);
        let goes_on = |basis: &Basis| self.0.insert(basis.cell, basis.after).is_none_or(|last| last == basis.before);
        (is_one_copy && all.iter().all(goes_on)).then_some(all)
    }
}
