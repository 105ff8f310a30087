//! Which cells need each signal, or each part of a keyed one.

use super::Cut;
use crate::program::plan::CellId;
use rustc_hash::FxHashMap;
use wavefront_graph::{Graph, SignalId};

pub struct CutReach<'a> {
    graph: &'a Graph,
    cut: &'a Cut,
    /// What parts and gathering reactors use, each with their cells.
    by_parts: FxHashMap<SignalId, Vec<CellId>>,
}

impl<'a> CutReach<'a> {
    pub fn new(graph: &'a Graph, cut: &'a Cut) -> Self {
        let mut by_parts = FxHashMap::<_, Vec<_>>::default();
        for reader in graph.parted_ids().flat_map(|id| graph.units_of(id)) {
            for (used, _) in graph.uses(reader) {
                let (cells, cell) = (by_parts.entry(used).or_default(), cut.cell_of[reader.index()]);
                cells.extend((cells.last() != Some(&cell)).then_some(cell));
            }
        }
        Self { graph, cut, by_parts }
    }

    /// The own cell of a plain signal or of a part, and those that read it, rising.
    pub fn cells(&self, id: SignalId) -> Vec<CellId> {
        let readers = if id.index() < self.graph.len() { self.graph.readers(id) } else { &[] };
        let plain = readers.iter().filter(|&&reader| !self.graph.has_parts(reader)).chain([&id]);
        let mut cells = Vec::from_iter(plain.map(|id| self.cut.cell_of[id.index()]));
        cells.extend(self.by_parts.get(&id).into_iter().flatten());
        cells.sort_unstable();
        cells.dedup();
        cells
    }
}
