//! Cuts a graph into cells.
//!
//! A *stage* is one level of cells, and so one network hop. Within a stage, reactors that read each other form a
//! *group*, and groups are independent of each other. [`stages`] finds the fewest stages that bounded groups allow, and
//! [`pack`] deals each stage's groups into cells. Every edge between cells leads to a later stage, so they form a DAG.
//!
//! That is the *plain cut*, in which the cells of keyed signals mean nothing. [`keyed`] then adds their parts.

mod budget;
mod keep;
mod keyed;
mod pack;
mod reach;
mod reliance;
mod split;
mod stages;
mod tiers;
mod topology;

use super::{CROWD_REACTORS, CellId, CellShape};
use budget::CellBudget;
pub use keep::KeptCut;
pub use reach::CutReach;
use serde::{Deserialize, Serialize};
use topology::Topology;
use wavefront_graph::{Graph, SignalId};

/// What a cell pays in a wave to take in one source's updates.
const RECEIVE_NS: u64 = 8;

/// Which cell holds each signal.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cut {
    /// By signal, and then by part id. A source's cell is its home, which reports its value to sinks.
    pub cell_of: Vec<CellId>,
    pub cells: u32,
}

impl Cut {
    /// Whether each of the graph's signals has a cell. A change of the graph may leave some cells empty.
    pub fn fits(&self, graph: &Graph) -> bool {
        let is_whole = self.cell_of.len() == graph.id_count() && self.cell_of.iter().all(|&cell| cell < self.cells);
        is_whole && self.cells as usize <= graph.len().max(1 << 16)
    }

    /// The most cells that an update passes through.
    pub fn hops(&self, graph: &Graph) -> u32 {
        hops(self.shapes(graph).iter().map(|shape| &shape.upstream[..]))
    }

    /// Each cell's shape, with its estimated cost and its upstream cells in rising order.
    pub fn shapes(&self, graph: &Graph) -> Vec<CellShape> {
        let shape = |cost_ns| CellShape { cost_ns, ..CellShape::default() };
        let mut shapes: Vec<_> = estimate_ns(graph, self).into_iter().map(shape).collect();
        let reach = CutReach::new(graph, self);
        for reactor in graph.units().filter(|&id| !graph.is_source(graph.visible(id))) {
            let (cell, reading) = (self.cell_of[reactor.index()], reach.cells(reactor).into_iter());
            shapes[cell as usize].reactors += 1;
            reading.filter(|&other| other != cell).for_each(|other| shapes[other as usize].upstream.push(cell));
        }
        for shape in &mut shapes {
            shape.upstream.sort_unstable();
            shape.upstream.dedup();
        }
        shapes
    }
}

/// The longest path through cells, given those upstream of each.
pub fn hops<'a>(upstream: impl Iterator<Item = &'a [CellId]>) -> u32 {
    let mut depths = Vec::<u32>::new();
    for cells in upstream {
        depths.push(1 + cells.iter().map(|&cell| depths[cell as usize]).max().unwrap_or(0));
    }
    depths.into_iter().max().unwrap_or(0)
}

/// Cuts `graph` for a cluster of `nodes`: first for few hops, then for few links, then for balance.
///
/// There is at least one cell, and each holds a reactor if the graph has any. Names play no part.
pub fn cut(graph: &Graph, nodes: usize) -> Cut {
    let topology = Topology::new(graph);
    let budget = CellBudget::new(graph, &topology, nodes);
    // Beside keys, a few plain signals are no work worth spreading, and each of their cells may link to all keyed ones.
    let plain = match graph.has_keys() && graph.len() as u64 <= CROWD_REACTORS && !budget.costly {
        true => KeptCut::anew(Cut { cell_of: vec![], cells: 1 }).edited(graph, |_| None),
        false => KeptCut::anew(plain_cut(graph, &topology, &budget)),
    };
    plain.with_parts(graph, nodes, |_| None).0
}

fn plain_cut(graph: &Graph, topology: &Topology, budget: &CellBudget) -> Cut {
    let staging = stages::fewest(topology, budget);
    let mut wanted = budget.cells;
    let packing = loop {
        let packing = pack::pack(topology, &staging, budget, wanted);
        // Where every cell reads nearly everything, as in a mesh, only fewer cells make for less traffic.
        if wanted <= budget.cells_min || packing.is_quiet(topology) {
            break packing;
        }
        wanted = (wanted * 2 / 3).max(budget.cells_min);
    };
    let cells = packing.cells.max(1);
    let plain = packing.cell_of.iter().zip(&topology.reliance).filter(|(_, reliance)| **reliance == 0);
    let mut plain: Vec<CellId> = plain.map(|(&cell, _)| cell).collect();
    plain.sort_unstable();
    plain.dedup();
    let home = |source: SignalId| {
        let readers = graph.readers(source).iter();
        let readers = readers.map(|reader| reader.index() - graph.source_count());
        let best = readers.map(|reader| (topology.reliance[reader].count_ones(), packing.cell_of[reader])).min();
        best.map_or_else(|| plain.get(source.index() % plain.len().max(1)).copied().unwrap_or(0), |(_, cell)| cell)
    };
    Cut { cell_of: sources(graph).map(home).chain(packing.cell_of.iter().copied()).collect(), cells }
}

/// Each cell's work in a wave that updates every source once.
pub fn estimate_ns(graph: &Graph, cut: &Cut) -> Vec<u64> {
    let mut costs = vec![0u64; cut.cells as usize];
    for (id, &cell) in graph.part_ids().zip(&cut.cell_of[graph.len()..]) {
        costs[cell as usize] += keyed::part_ns(graph.space_of_part(graph.part(id).expect("it is a part id")));
    }
    for reactor in reactors(graph).filter(|&id| graph.space(id).is_none()) {
        let cost = &mut costs[cut.cell_of[reactor.index()] as usize];
        *cost = cost.saturating_add(hint_ns(graph, reactor));
    }
    let mut last_received = vec![None; cut.cells as usize];
    for source in sources(graph).filter(|&id| graph.space(id).is_none()) {
        for signal in graph.readers(source).iter().filter(|&&reader| !graph.has_parts(reader)).chain([&source]) {
            let cell = cut.cell_of[signal.index()] as usize;
            if last_received[cell].replace(source) != Some(source) {
                costs[cell] = costs[cell].saturating_add(RECEIVE_NS);
            }
        }
    }
    costs
}

/// Hints come from users' code, so they are bounded to keep sums in range.
fn hint_ns(graph: &Graph, reactor: SignalId) -> u64 {
    graph.cost_hint_ns(reactor).clamp(1, 1_000_000_000)
}

fn sources(graph: &Graph) -> impl Iterator<Item = SignalId> + use<> {
    (0..graph.source_count() as u32).map(SignalId)
}

fn reactors(graph: &Graph) -> impl DoubleEndedIterator<Item = SignalId> + use<> {
    (graph.source_count() as u32..graph.len() as u32).map(SignalId)
}
