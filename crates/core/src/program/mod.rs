//! A graph together with its cut into cells.

mod apply;
pub mod batch;
pub mod cell_set;
pub mod cell_state;
pub mod change;
pub mod change_log;
pub mod codec;
mod genesis;
pub mod inflows;
mod layout;
pub mod moves;
mod packed;
pub mod plan;
pub mod prepare;
pub mod regions;
pub mod starts;
#[cfg(test)]
pub mod tests;
#[cfg(test)]
pub mod tests_of_keys;

pub use apply::Apply;
pub use genesis::{Genesis, Past};
pub(crate) use layout::{LayoutContents, Part, SourceRoute};
pub use packed::PackedProgram;
pub use wavefront_graph::Code;
pub(crate) use wavefront_graph::check_code;

use crate::types::{Invariant, holds};
use layout::SignalIndex;
use plan::{CellId, Cut};
use std::fmt;
use std::sync::{Arc, OnceLock};
use wavefront_graph::{Graph, Settlement, SignalId};

pub struct Program {
    epoch: u64,
    graph: Arc<Graph>,
    /// The size of cluster that it was cut for.
    pub(crate) nodes: usize,
    /// The names that the program before it had, and it has not.
    pub(crate) removed: Vec<String>,
    pub(crate) cells: Vec<Part>,
    pub(crate) routes: Vec<SourceRoute>,
    index: SignalIndex,
    /// The cells that run a user's kind, rising.
    pub(crate) own_cells: Vec<CellId>,
    regions: OnceLock<regions::RegionMap>,
}

impl Program {
    pub(crate) fn new(epoch: u64, graph: Arc<Graph>, cut: &Cut, nodes: usize, removed: Vec<String>) -> Self {
        let (cells, routes, index) = layout::lay_out(&graph, cut);
        let own_cells = layout::own_cells(&graph, &cells);
        Self { epoch, graph, nodes, removed, cells, routes, index, own_cells, regions: OnceLock::new() }
    }

    pub fn graph(&self) -> &Arc<Graph> {
        &self.graph
    }

    /// Tells this program from every other. The low half is random, since a change may be lost with its leader.
    pub fn epoch(&self) -> u64 {
        self.epoch
    }

    /// How often the graph or its cut has changed since the founding.
    pub fn generation(&self) -> u32 {
        generation(self.epoch)
    }

    /// A hash of the graph, without the cut. Where it is the same, so are the signals' numbers.
    pub fn graph_id(&self) -> u64 {
        self.index.graph_id
    }

    /// Like the [id](Self::graph_id), but an edit that is undone does not bring it back. Changes are planned on this.
    pub fn edition(&self) -> u64 {
        edition(self.graph_id(), self.graph.edits())
    }

    /// Gives its edit its dates, unless it has them.
    pub(crate) fn settle(&self, settlement: Option<&Settlement>) {
        settlement.filter(|_| self.graph.is_unsettled()).into_iter().for_each(|it| self.graph.settle(it.clone()));
    }

    /// Of a plain signal or a part. A keyed signal has [several](Self::cells_of), of which this is the first.
    pub fn cell_of(&self, signal: SignalId) -> CellId {
        self.index.home(signal)
    }

    /// Those that report the signal, rising. Each has other keys of a keyed one.
    pub fn cells_of(&self, signal: SignalId) -> Vec<CellId> {
        let mut cells = Vec::from_iter(self.graph.holders_of(signal).map(|id| self.cell_of(id)));
        cells.dedup();
        cells
    }

    /// The one that has this key, or else the plain signal.
    pub fn cell_of_key(&self, signal: SignalId, key: u64) -> CellId {
        self.cell_of(self.graph.id_of_key(signal, key))
    }

    /// Opens about what this node uses of the program in force, so that neither writers nor runners wait for that.
    pub(crate) fn open_like(&self, old: &Self) {
        self.graph.open_like(&old.graph);
        self.index.open_like(&self.graph, &old.index);
    }

    fn hops(&self) -> u32 {
        plan::hops(self.cells.iter().map(|part| &part.upstream[..]))
    }

    pub(crate) fn has_the_cut_of(&self, other: &Self) -> bool {
        self.index.cut_id == other.index.cut_id
    }

    /// The cells form a DAG in the order of their numbers, and both ends know each link.
    pub(crate) fn invariant(&self) -> Invariant {
        for (cell, part) in (0..).zip(&self.cells) {
            holds!(
                part.upstream.iter().chain([&cell]).chain(&part.downstream).is_sorted_by(|first, next| first < next)
            );
            holds!(part.upstream.iter().all(|&from| self.cells[from as usize].downstream.binary_search(&cell).is_ok()));
        }
        Ok(())
    }
}

impl PartialEq for Program {
    fn eq(&self, other: &Self) -> bool {
        (self.epoch, self.graph_id()) == (other.epoch, other.graph_id())
    }
}

impl fmt::Debug for Program {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "Program(generation {}, {:?})", self.generation(), self.graph)
    }
}

pub(crate) fn generation(epoch: u64) -> u32 {
    (epoch >> 32) as u32
}

fn edition(graph_id: u64, edits: u64) -> u64 {
    xxhash_rust::xxh3::xxh3_64_with_seed(&graph_id.to_le_bytes(), edits) >> 11
}

/// Short enough to be exact in any reader of JSON.
pub(crate) fn graph_id(graph: &Graph) -> u64 {
    graph.digest() >> 11
}
