//! How many cells and stages a graph gets on a cluster of some size, and how large a cell may be.

use super::reliance::classes;
use super::{Topology, hint_ns, reactors};
use crate::program::plan::CROWD_REACTORS;
use std::{iter::Sum, ops::Add};
use wavefront_graph::Graph;

/// A reactor is costly from here on: it is worth spreading for its own work.
const COSTLY_REACTOR_NS: u64 = 5_000;
/// Many inputs do not make a reactor costly, since a wave touches few of them. This much of a hint is put down to each.
const INPUT_NS: u64 = 4;
/// Costly work that pays for one more cell: about what a message costs.
const COSTLY_CELL_NS: u64 = 50_000;
/// Costly work that pays for one more hop.
const COSTLY_STAGE_NS: u64 = 100_000;
/// Enough that rebalancing can move a part of a node's work.
const COSTLY_CELLS_PER_NODE: u64 = 4;
/// Stages of a cheap graph: 300 ms if every link takes 50 ms.
const CHEAP_STAGES_MAX: u64 = 6;
/// Stages of any graph: 1.2 s if every link takes 50 ms, within the 2 s that outputs may take.
const STAGES_MAX: u64 = 24;
/// Stages that one cell may be split into.
const SPLIT_STAGES_MAX: u32 = 2;
/// Cheap cells smaller than this add links to a large cluster and take no work off anyone.
const CHEAP_CELL_REACTORS_MIN: u64 = 50;
/// Up to this many nodes, each node's share of the updates decides the throughput.
const SMALL_CLUSTER_NODES: u64 = 16;

/// An amount of work.
#[derive(Clone, Copy, Default)]
pub(super) struct WorkSize {
    pub reactors: u64,
    pub cost_ns: u64,
}

impl WorkSize {
    pub fn fits(self, limit: Self) -> bool {
        self.reactors <= limit.reactors && self.cost_ns <= limit.cost_ns
    }

    pub fn scaled(self, times: u64, over: u64) -> Self {
        let scale = |amount: u64| amount.saturating_mul(times).div_ceil(over);
        Self { reactors: scale(self.reactors), cost_ns: scale(self.cost_ns) }
    }

    fn zip(self, other: Self, pick: fn(u64, u64) -> u64) -> Self {
        Self { reactors: pick(self.reactors, other.reactors), cost_ns: pick(self.cost_ns, other.cost_ns) }
    }

    pub fn at_most(self, other: Self) -> Self {
        self.zip(other, u64::min)
    }

    pub fn at_least(self, other: Self) -> Self {
        self.zip(other, u64::max)
    }
}

impl Add for WorkSize {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        self.zip(other, u64::saturating_add)
    }
}

impl Sum for WorkSize {
    fn sum<I: Iterator<Item = Self>>(sizes: I) -> Self {
        sizes.fold(Self::default(), Self::add)
    }
}

pub(super) struct CellBudget {
    pub nodes: u64,
    pub total: WorkSize,
    /// How many cells to aim for.
    pub cells: u64,
    /// How few will do, if more would need too many links.
    pub cells_min: u64,
    /// An even share of the graph for one cell.
    pub share: WorkSize,
    /// How large a cell may get to save a hop. Only `stages_max` overrides it.
    pub limit: WorkSize,
    pub stages_max: u32,
    /// Whether the reactors' own work, rather than the spread over nodes, sets the number of cells.
    pub costly: bool,
}

impl CellBudget {
    pub fn new(graph: &Graph, topology: &Topology, nodes: usize) -> Self {
        let nodes = nodes.max(1) as u64;
        let count = u64::from(topology.len()).max(1);
        let total = WorkSize { reactors: count, cost_ns: topology.cost_ns.iter().sum::<u64>().max(1) };
        let own_ns = |reactor| hint_ns(graph, reactor).saturating_sub(graph.input_count(reactor) as u64 * INPUT_NS);
        let costly_ns: u64 = reactors(graph).map(own_ns).filter(|&own_ns| own_ns >= COSTLY_REACTOR_NS).sum();

        let cheap_cells = cheap_cells(nodes, count);
        let costly_cells = (costly_ns / COSTLY_CELL_NS).min(COSTLY_CELLS_PER_NODE * nodes.max(2));
        let costly = costly_cells > cheap_cells;
        let cells = cheap_cells.max(costly_cells);
        let share = total.scaled(1, cells);

        // Even a small graph spreads over a few cells.
        let crowd = total.scaled(CROWD_REACTORS.min(count.div_ceil(3)), count);
        let roomy = share.scaled(3, 2);
        let mut limit = crowd.at_least(roomy);
        if costly {
            limit.cost_ns = roomy.cost_ns;
        }
        let stages_max = (costly_ns / COSTLY_STAGE_NS).clamp(CHEAP_STAGES_MAX, STAGES_MAX) as u32;
        // Each step to another reliance takes a stage.
        let stages_max = stages_max + classes(&topology.reliance).saturating_sub(1) as u32;
        Self { nodes, total, cells, cells_min: costly_cells.clamp(1, nodes), share, limit, stages_max, costly }
    }

    /// For splitting one cell into parts of about this cost.
    pub fn of_parts(topology: &Topology, part_ns: u64) -> Self {
        let total = WorkSize {
            reactors: u64::from(topology.len()).max(1),
            cost_ns: topology.cost_ns.iter().sum::<u64>().max(1),
        };
        let (cells, share) = ((total.cost_ns / part_ns).max(1), WorkSize { cost_ns: part_ns, ..total });
        let limit = share.scaled(3, 2);
        Self { nodes: 1, total, cells, cells_min: cells, share, limit, stages_max: SPLIT_STAGES_MAX, costly: false }
    }

    /// What a reactor adds to its group. One that is too large for any cell still leaves room for cheap neighbours.
    pub fn size_of(&self, topology: &Topology, reactor: u32) -> WorkSize {
        WorkSize { reactors: 1, cost_ns: topology.cost_ns[reactor as usize].min(self.share.cost_ns) }
    }
}

/// Two cells a node in a small cluster. In a large one, where links are the cost, just enough that two runners reach
/// every node and one runner two thirds of them.
pub(super) fn cheap_cells(nodes: u64, reactors: u64) -> u64 {
    let small = 2 * nodes.clamp(2, SMALL_CLUSTER_NODES);
    let large = (nodes * 7 / 10).max(nodes.min(100));
    small.max(large.min(reactors / CHEAP_CELL_REACTORS_MIN))
}
