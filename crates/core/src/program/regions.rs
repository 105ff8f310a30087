//! Which cells a batch gives work to, in a form that costs a few instructions for each batch.
//!
//! A *region* is one cell, or in a large program a few with neighbouring numbers.

use super::Program;
use super::batch::{self, Entry};
use super::inflows::InflowMap;
use super::plan::CellId;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::ops::{BitAnd, BitOr, BitOrAssign, Sub};
use std::sync::OnceLock;

/// The rest are for the places where keyed and plain cells meet, which share no region.
const EVEN_REGIONS_MAX: usize = 96;

/// A set of regions.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Regions(u128);

impl Regions {
    pub const NONE: Self = Self(0);
    pub const ALL: Self = Self(u128::MAX);

    pub fn one(region: usize) -> Self {
        Self(1 << region)
    }

    pub fn is_empty(self) -> bool {
        self == Self::NONE
    }

    pub fn meets(self, other: Self) -> bool {
        !(self & other).is_empty()
    }

    pub fn iter(self) -> impl Iterator<Item = usize> {
        let rests = std::iter::successors(Some(self.0), |&rest| Some(rest & rest.wrapping_sub(1)));
        rests.take_while(|&rest| rest != 0).map(|rest| rest.trailing_zeros() as usize)
    }
}

impl BitAnd for Regions {
    type Output = Self;

    fn bitand(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }
}

impl BitOr for Regions {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl BitOrAssign for Regions {
    fn bitor_assign(&mut self, other: Self) {
        self.0 |= other.0;
    }
}

impl Sub for Regions {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }
}

impl FromIterator<Regions> for Regions {
    fn from_iter<T: IntoIterator<Item = Self>>(sets: T) -> Self {
        sets.into_iter().fold(Self::NONE, Self::bitor)
    }
}

pub struct RegionMap {
    /// They rise with the cells.
    of_cell: Vec<usize>,
    /// With all that are downstream.
    pub(super) of_route: Vec<Regions>,
    pub keyed: Regions,
    /// The plain ones that are downstream of those.
    pub behind_keys: Regions,
    pub(super) inflows: OnceLock<InflowMap>,
}

impl RegionMap {
    fn new(program: &Program) -> Self {
        let keyed = BTreeSet::from_iter(program.graph().part_ids().map(|part| program.cell_of(part) as usize));
        let size = program.cells.len().div_ceil(EVEN_REGIONS_MAX);
        let (mut of_cell, mut region, mut first) = (vec![], 0, 0);
        for cell in 0..program.cells.len() {
            if cell == first + size || keyed.contains(&cell) != keyed.contains(&first) {
                (region, first) = (region + 1, cell);
            }
            of_cell.push(region.min(u128::BITS as usize - 1));
        }
        let mut reached = Vec::from_iter(of_cell.iter().map(|&region| Regions::one(region)));
        let all_of = |cells: &[CellId], reached: &[Regions]| cells.iter().map(|&it| reached[it as usize]).collect();
        for (cell, part) in program.cells.iter().enumerate().rev() {
            reached[cell] = reached[cell] | all_of(&part.downstream, &reached);
        }
        let from_keys: Regions = keyed.iter().map(|&cell| reached[cell]).collect();
        let keyed = keyed.into_iter().map(|cell| Regions::one(of_cell[cell])).collect();
        let of_route = program.routes.iter().map(|route| all_of(&route.cells, &reached)).collect();
        Self { keyed, behind_keys: from_keys - keyed, of_cell, of_route, inflows: OnceLock::new() }
    }

    pub fn len(&self) -> usize {
        self.of_cell.last().map_or(0, |last| last + 1)
    }

    pub fn of_cell(&self, cell: CellId) -> usize {
        self.of_cell[cell as usize]
    }
}

impl Program {
    pub(crate) fn regions(&self) -> &RegionMap {
        self.regions.get_or_init(|| RegionMap::new(self))
    }

    /// Whether the cell has keyed signals, or is downstream of one that has. A deduplicator does not.
    pub(crate) fn rests_on_keys(&self, cell: CellId) -> bool {
        let RegionMap { of_cell, keyed, behind_keys, .. } = self.regions();
        of_cell.get(cell as usize).is_some_and(|&region| Regions::one(region).meets(*keyed | *behind_keys))
    }

    /// One that was packed for another program may reach any.
    pub(crate) fn regions_reached(&self, epoch: u64, entry: &Entry) -> Regions {
        if epoch != self.epoch {
            return Regions::ALL;
        }
        let of_route = &self.regions().of_route;
        batch::runs(entry.runs).filter_map(|run| of_route.get(run.route as usize).copied()).collect()
    }
}
