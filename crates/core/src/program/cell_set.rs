//! A set of cells. Those that one kind of batch feeds have neighbouring numbers, so it is kept as ranges.

use super::Program;
use super::batch::{self, Entry};
use super::plan::CellId;
use fixedbitset::FixedBitSet;
use serde::{Deserialize, Serialize};
use std::ops::Range;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CellSet(Vec<Range<CellId>>);

impl CellSet {
    pub fn iter(&self) -> impl Iterator<Item = CellId> {
        self.0.iter().cloned().flatten()
    }

    pub fn contains(&self, cell: CellId) -> bool {
        self.0.get(self.0.partition_point(|range| range.end <= cell)).is_some_and(|range| range.contains(&cell))
    }
}

impl FromIterator<CellId> for CellSet {
    fn from_iter<T: IntoIterator<Item = CellId>>(cells: T) -> Self {
        let mut ranges: Vec<Range<CellId>> = vec![];
        for cell in FixedBitSet::from_iter(cells.into_iter().map(|cell| cell as usize)).ones() {
            match ranges.last_mut().filter(|last| last.end == cell as CellId) {
                Some(last) => last.end += 1,
                None => ranges.push(cell as CellId..cell as CellId + 1),
            }
        }
        Self(ranges)
    }
}

impl Program {
    /// The cells that have a share of these batches, which must be packed for this program.
    pub(crate) fn cells_fed<'a>(&self, entries: impl Iterator<Item = Entry<'a>>) -> CellSet {
        let runs = entries.flat_map(|entry| batch::runs(entry.runs));
        runs.filter_map(|run| self.routes.get(run.route as usize)).flat_map(|route| &route.cells).copied().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::BTreeSet;

    proptest::proptest! {
        #![proptest_config(crate::types::seeded_cases())]

        #[test]
        fn it_has_the_cells_that_it_was_made_of(cells in proptest::collection::vec(0..40 as CellId, 0..60)) {
            let (set, plain) = (CellSet::from_iter(cells.clone()), BTreeSet::from_iter(cells));
            assert!(set.iter().eq(plain.iter().copied()));
            assert!((0..41).all(|cell| set.contains(cell) == plain.contains(&cell)));
        }
    }
}
