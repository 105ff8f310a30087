//! What the log keeps of the outputs of users' kinds. No client gets a wave of such a cell until that is saved, and no
//! runner then releases it otherwise. `journal/recorded-outputs.md` has the argument.

use super::stream::Course;
use crate::program::Program;
use crate::program::plan::CellId;
use crate::types::Wave;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::sync::Arc;
use wavefront_graph::RuleSet;
use xxhash_rust::xxh3::xxh3_64;

/// The hash of a wave that changes nothing, which is stored in one byte.
pub const UNCHANGED: u64 = 0;

/// The hashes of a cell's outputs in some waves in a row.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fingerprints {
    pub cell: CellId,
    pub after: Wave,
    pub hashes: Vec<u64>,
}

/// How far the saved log has the fingerprints of each of the [`recorded_cells`].
#[derive(Clone, Serialize, Deserialize)]
pub struct Recorded {
    pub course: Course,
    pub saved: Wave,
    /// In waves behind `saved`.
    pub lags: Arc<[Wave]>,
}

pub fn fingerprint(outputs: &[u8]) -> u64 {
    if outputs.is_empty() { UNCHANGED } else { xxh3_64(outputs) }
}

/// Rising.
pub fn recorded_cells(program: &Program) -> &[CellId] {
    if program.graph().rule_set() >= RuleSet::Five { &program.own_cells } else { &[] }
}

/// The recorded cells among these and all upstream of them.
pub fn recorded_upstream(program: &Program, cells: impl Iterator<Item = CellId>) -> Vec<CellId> {
    let recorded = recorded_cells(program);
    let all = closure(cells.take_while(|_| !recorded.is_empty()), |cell| &program.cells[cell as usize].upstream);
    all.into_iter().filter(|cell| recorded.binary_search(cell).is_ok()).collect()
}

/// These cells, and all that their links lead to.
pub fn closure<'a>(
    cells: impl IntoIterator<Item = CellId>,
    links: impl Fn(CellId) -> &'a [CellId],
) -> BTreeSet<CellId> {
    let (mut all, mut unvisited) = (BTreeSet::new(), Vec::from_iter(cells));
    while let Some(cell) = unvisited.pop() {
        if all.insert(cell) {
            unvisited.extend(links(cell));
        }
    }
    all
}

impl Fingerprints {
    pub fn new(cell: CellId, after: Wave) -> Self {
        Self { cell, after, hashes: vec![] }
    }

    pub fn last(&self) -> Wave {
        self.after.saturating_add(self.hashes.len() as Wave)
    }

    pub fn get(&self, wave: Wave) -> Option<u64> {
        self.between(wave.checked_sub(1)?, wave).first().copied()
    }

    /// Those that it has of the waves in `after + 1..=last`.
    pub fn between(&self, after: Wave, last: Wave) -> &[u64] {
        let end = self.count_through(last);
        &self.hashes[self.count_through(after).min(end)..end]
    }

    pub fn part(&self, after: Wave, last: Wave) -> Self {
        Self { cell: self.cell, after: after.max(self.after), hashes: self.between(after, last).into() }
    }

    fn count_through(&self, wave: Wave) -> usize {
        (wave.clamp(self.after, self.last()) - self.after) as usize
    }

    /// Refuses any that leave a gap, or that differ from its own.
    pub fn extend(&mut self, other: &Self) -> bool {
        let (after, last) = (self.after.max(other.after), self.last().min(other.last()));
        let fits = other.after <= self.last() && self.between(after, last) == other.between(after, last);
        if fits {
            self.hashes.extend(other.between(self.last(), Wave::MAX));
        }
        fits
    }

    pub fn forget_through(&mut self, wave: Wave) {
        self.after += self.hashes.drain(..self.count_through(wave)).len() as Wave;
    }

    pub fn forget_after(&mut self, wave: Wave) {
        self.hashes.truncate(self.count_through(wave));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_fingerprints_that_go_on_from_the_known_ones_are_taken() {
        let of = |after, hashes: &[u64]| Fingerprints { cell: 0, after, hashes: hashes.into() };
        let mut known = of(10, &[11, 12]);
        assert!(!known.extend(&of(13, &[14])) && !known.extend(&of(11, &[99, 13])));
        assert!(known.extend(&of(8, &[9, 10, 11])) && known.extend(&of(11, &[12, 13, 14])));
        assert!(!known.extend(&of(Wave::MAX, &[1, 2])));
        known.forget_through(11);
        known.forget_after(13);
        assert_eq!([11, 12, 13, 14].map(|wave| known.get(wave)), [None, Some(12), Some(13), None]);
    }
}
