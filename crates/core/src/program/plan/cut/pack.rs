//! Deals each stage's groups into cells of even cost, keeping together the groups that have neighbours in common.

use super::budget::{CellBudget, WorkSize};
use super::stages::Staging;
use super::topology::Topology;
use crate::program::plan::CellId;
use indexmap::IndexSet;
use rustc_hash::FxBuildHasher;
use std::cmp::Reverse;
use std::collections::BinaryHeap;
use wavefront_graph::Lists;
use xxhash_rust::xxh3::xxh3_64;

/// A cheap stage with less than this part of the work is a hub: splitting it would only multiply its links.
const THIN_PART: u64 = 8;
/// What so many groups share says nothing about which of them belong together.
const TIE_GROUPS_MAX: usize = 1024;
/// Links of the average cell, in and out. Two runners double them.
const MEAN_LINKS_MAX: u64 = 8;
/// Cells that the average source's updates are sent to.
const MEAN_COPIES_MAX: u64 = 3;
/// Sources that any cell may read beyond that, so that a few which everything reads do not prevent all spreading.
const FREE_SOURCES: u64 = 32;

pub(super) struct Packing {
    /// By reactor.
    pub cell_of: Vec<CellId>,
    pub cells: u32,
}

impl Packing {
    /// Whether the links between cells and the copies of sources' updates are both few enough.
    pub fn is_quiet(&self, topology: &Topology) -> bool {
        let members = Lists::from_rows(self.cell_of.iter().map(|&cell| [cell])).transposed(self.cells as usize);
        let inputs = |cell| members[cell].iter().flat_map(|&member| &topology.inputs[member]);
        let upstream = |cell| inputs(cell).map(|&input| self.cell_of[input as usize]).filter(move |&from| from != cell);
        let links = Lists::from_rows((0..self.cells).map(upstream)).items().len() as u64;

        let bundles = |cell| members[cell].iter().flat_map(|&member| &topology.bundles[member]).copied();
        let received = Lists::from_rows((0..self.cells).map(bundles));
        let copies: u64 = received.items().iter().map(|&bundle| topology.bundle_sources[bundle as usize]).sum();
        let (cells, sources) = (u64::from(self.cells), topology.bundle_sources.iter().sum::<u64>());
        2 * links <= MEAN_LINKS_MAX * cells && copies <= MEAN_COPIES_MAX * sources + FREE_SOURCES * cells
    }
}

/// Packs all stages into about `wanted` cells, numbered stage by stage.
pub(super) fn pack(topology: &Topology, staging: &Staging, budget: &CellBudget, wanted: u64) -> Packing {
    let mut cell_of = vec![CellId::MAX; topology.len() as usize];
    let mut cells = 0;
    let mut groups: Vec<(u32, &[u32])> = (0..staging.stages.len() as u32)
        .flat_map(|stage| staging.stages[stage].iter().map(move |&group| (stage, &staging.members[group])))
        .collect();
    let class = |&(stage, group): &(u32, &[u32])| (stage, topology.reliance[group[0] as usize]);
    groups.sort_by_key(class);
    for groups in groups.chunk_by(|one, other| class(one) == class(other)) {
        let groups: Vec<&[u32]> = groups.iter().map(|&(_, group)| group).collect();
        let size = |reactor: &u32| WorkSize { reactors: 1, cost_ns: topology.cost_ns[*reactor as usize] };
        let sizes: Vec<WorkSize> = groups.iter().map(|group| group.iter().map(size).sum()).collect();
        let count = cell_count(sizes.iter().copied().sum(), staging.limit, budget, wanted);
        let ties = Affinities::new(topology, &groups, &cell_of, budget.costly);
        for cell in fill(&sizes, ties, count, staging.limit.reactors) {
            for &reactor in cell.iter().flat_map(|&group| groups[group as usize]) {
                cell_of[reactor as usize] = cells;
            }
            cells += 1;
        }
    }
    Packing { cell_of, cells }
}

fn cell_count(stage: WorkSize, limit: WorkSize, budget: &CellBudget, wanted: u64) -> u64 {
    let needed = stage.reactors.div_ceil(limit.reactors).max(1);
    if !budget.costly && stage.cost_ns < budget.total.cost_ns / THIN_PART {
        return needed;
    }
    let fair = (u128::from(stage.cost_ns) * u128::from(wanted)).div_ceil(budget.total.cost_ns.into()) as u64;
    // With as many of a stage's cells on each node, the load is even however wrong the estimates are.
    let per_node = (fair + budget.nodes / 2) / budget.nodes;
    let even = if 4 * fair >= 3 * budget.nodes { per_node * budget.nodes } else { fair };
    even.max(needed)
}

/// Grows one cell after another, always by the group most tied to it, or else by the largest that is left.
fn fill(sizes: &[WorkSize], mut ties: Affinities, count: u64, reactors_max: u64) -> Vec<Vec<u32>> {
    let mut by_size: Vec<u32> = (0..sizes.len() as u32).collect();
    // Equal groups are scattered: neighbours in a file tend to be hot at the same time.
    by_size.sort_by_cached_key(|&group| (Reverse(sizes[group as usize].cost_ns), xxh3_64(&group.to_le_bytes())));
    let mut by_size = by_size.into_iter();
    let mut left_ns: u64 = sizes.iter().map(|size| size.cost_ns).sum();
    let mut cells: Vec<Vec<u32>> = Vec::new();
    let (mut open, mut quota_ns) = (WorkSize::default(), 0);
    while let Some(group) = ties.closest().or_else(|| by_size.find(|&group| !ties.taken[group as usize])) {
        let size = sizes[group as usize];
        let full = open.cost_ns + size.cost_ns / 2 > quota_ns || open.reactors + size.reactors > reactors_max;
        if full || cells.is_empty() {
            quota_ns = left_ns / count.saturating_sub(cells.len() as u64).max(1);
            open = WorkSize::default();
            cells.push(Vec::new());
            ties.open_cell();
        }
        cells.last_mut().expect("a cell was just opened").push(group);
        ties.take(group);
        open = open + size;
        left_ns -= size.cost_ns;
    }
    cells
}

/// Something that groups can have in common, and that costs once for each cell that touches it.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Affinity {
    Bundle(u32),
    UpstreamCell(CellId),
    Reader(u32),
}

/// Tracks how strongly each group is tied to the open cell.
struct Affinities {
    of_group: Lists,
    groups: Lists,
    /// In sources: a link is worth many.
    weights: Vec<u64>,
    taken: Vec<bool>,
    /// Counts the cells opened. `touched` and `pull` are stamped with it, so that a new cell need not clear them.
    cell: u32,
    touched: Vec<u32>,
    pull: Vec<(u32, u64)>,
    candidates: BinaryHeap<(u64, Reverse<u32>)>,
}

impl Affinities {
    fn new(topology: &Topology, groups: &[&[u32]], cell_of: &[CellId], costly: bool) -> Self {
        let ties_of = |&reactor: &u32| {
            let bundles = topology.bundles[reactor].iter().map(|&bundle| Affinity::Bundle(bundle));
            let cells = topology.inputs[reactor].iter().map(|&input| cell_of[input as usize]);
            // Costly reactors with one reader tend to be hot together, and are better apart.
            let readers =
                topology.readers[reactor].iter().filter(move |_| !costly).map(|&reader| Affinity::Reader(reader));
            bundles.chain(cells.filter(|&cell| cell != CellId::MAX).map(Affinity::UpstreamCell)).chain(readers)
        };
        let mut ties: IndexSet<Affinity, FxBuildHasher> = IndexSet::default();
        let mut number = |tie| ties.insert_full(tie).0 as u32;
        let rows = groups.iter().map(|group| group.iter().flat_map(ties_of).map(&mut number).collect::<Vec<_>>());
        let of_group = Lists::from_rows(rows);
        let weight = |tie: &Affinity| match *tie {
            Affinity::Bundle(bundle) => topology.bundle_sources[bundle as usize],
            Affinity::UpstreamCell(_) => 32,
            Affinity::Reader(_) => 4,
        };
        Self {
            groups: of_group.transposed(ties.len()),
            of_group,
            weights: ties.iter().map(weight).collect(),
            taken: vec![false; groups.len()],
            cell: 0,
            touched: vec![0; ties.len()],
            pull: vec![(0, 0); groups.len()],
            candidates: BinaryHeap::new(),
        }
    }

    fn open_cell(&mut self) {
        self.cell += 1;
        self.candidates.clear();
    }

    fn take(&mut self, group: u32) {
        self.taken[group as usize] = true;
        for &tie in &self.of_group[group] {
            let sharers = &self.groups[tie];
            if sharers.len() > TIE_GROUPS_MAX || self.touched[tie as usize] == self.cell {
                continue;
            }
            self.touched[tie as usize] = self.cell;
            // The fewer share a tie, the likelier that one cell can hold them all.
            let strength = self.weights[tie as usize] * (TIE_GROUPS_MAX / sharers.len()) as u64;
            for &other in sharers.iter().filter(|&&other| !self.taken[other as usize]) {
                let (cell, pull) = &mut self.pull[other as usize];
                *pull = strength + if *cell == self.cell { *pull } else { 0 };
                *cell = self.cell;
                self.candidates.push((*pull, Reverse(other)));
            }
        }
    }

    fn closest(&mut self) -> Option<u32> {
        let candidates = std::iter::from_fn(|| self.candidates.pop());
        candidates.map(|(_, Reverse(group))| group).find(|&group| !self.taken[group as usize])
    }
}
