//! Carries a cut over to an edited graph, so that signals stay in their cells.

use super::keyed::Divisions;
use super::reliance::{Reliance, reliances};
use super::{Cut, reactors, sources};
use crate::program::plan::CellId;
use std::collections::BTreeSet;
use wavefront_graph::{Graph, SignalId};

/// A plain cut, for each of its cells the old one that it continues, and how the key spaces are divided.
pub struct KeptCut {
    pub cut: Cut,
    pub origins: Vec<Option<CellId>>,
    pub(super) divisions: Divisions,
}

impl KeptCut {
    pub(super) fn anew(cut: Cut) -> Self {
        Self { origins: vec![None; cut.cells as usize], cut, divisions: Divisions::default() }
    }

    /// That of a program with so many cells.
    pub fn present(graph: &Graph, cells: u32, cell_of: impl Fn(SignalId) -> CellId) -> Self {
        let keyed = BTreeSet::from_iter(graph.part_ids().map(&cell_of));
        let mut origins = Vec::from_iter((0..cells).filter(|cell| !keyed.contains(cell)).map(Some));
        origins.extend(origins.is_empty().then_some(None));
        let plain = |id| origins.binary_search(&Some(cell_of(id))).unwrap_or(0) as CellId;
        let cut = Cut { cell_of: graph.ids().map(plain).collect(), cells: origins.len() as u32 };
        Self { cut, origins, divisions: Divisions::of(graph, cell_of) }
    }

    /// For the graph that an edit has made. `was` gives a plain signal's plain namesake.
    #[must_use]
    pub fn edited(self, graph: &Graph, was: impl Fn(SignalId) -> Option<SignalId>) -> Self {
        let home = |id| was(id).filter(|_| graph.space(id).is_none()).map(|was| self.cut.cell_of[was.index()]);
        let (cut, origins) = keep(graph, graph.ids().map(home).collect(), self.cut.cells);
        Self { cut, origins: origins.into_iter().map(|cell| self.origins[cell as usize]).collect(), ..self }
    }
}

/// `homes` has the old cell of each signal that had one. Every edge must lead to the same cell or a later one, so a
/// reactor moves only if it now reads from a later cell.
fn keep(graph: &Graph, mut homes: Vec<Option<CellId>>, cells: u32) -> (Cut, Vec<CellId>) {
    let plain_reactors = || reactors(graph).filter(|&id| graph.space(id).is_none());
    let mut sizes = vec![0_u64; cells as usize];
    reactors(graph).filter_map(|id| homes[id.index()]).for_each(|cell| sizes[cell as usize] += 1);
    // A new reactor joins its first reader, which adds no link.
    for reactor in plain_reactors().rev() {
        let first_reader = || graph.readers(reactor).iter().filter_map(|reader| homes[reader.index()]).min();
        homes[reactor.index()] = homes[reactor.index()].or_else(first_reader);
    }
    let all_held = graph.all_held();
    for reactor in plain_reactors() {
        let held = all_held[all_held.partition_point(|it| it.0 < reactor)..].iter().take_while(|it| it.0 == reactor);
        let inputs = graph.inputs(reactor).iter().copied().chain(held.map(|&(_, held)| held));
        let floor = inputs.clone().filter(|&id| !graph.is_source(id)).filter_map(|id| homes[id.index()]).max();
        let home = homes[reactor.index()].max(floor).unwrap_or_else(|| {
            // It reads only sources and has no reader. The source that the fewest read says most about where it belongs.
            let nearest = inputs.min_by_key(|&source| graph.readers(source).len()).and_then(|id| homes[id.index()]);
            let home = nearest.or_else(|| (0..cells).min_by_key(|&cell| sizes[cell as usize])).unwrap_or(0);
            sizes[home as usize] += 1;
            home
        });
        homes[reactor.index()] = Some(home);
    }
    // An edit may bring reactors together that rest on different users' kinds. Their cell is then split.
    let reliances = reliances(graph);
    let place =
        |reactor: &SignalId| (homes[reactor.index()].unwrap_or(0), reliances[reactor.index() - graph.source_count()]);
    let source_place = |source: SignalId| {
        let own = homes[source.index()];
        let merit = |&(cell, reliance): &(CellId, Reliance)| (reliance.count_ones(), Some(cell) != own, cell);
        let readers = graph.readers(source).iter().filter(|&&reader| !graph.has_parts(reader));
        readers.map(place).min_by_key(merit).unwrap_or((own.unwrap_or(source.0 % cells), 0))
    };
    numbered(sources(graph).map(source_place).chain(reactors(graph).map(|reactor| place(&reactor))).collect())
}

/// A reliance only grows along an edge, so the order of the places is one of the cells.
fn numbered(places: Vec<(CellId, Reliance)>) -> (Cut, Vec<CellId>) {
    let mut used = BTreeSet::from_iter(places.is_empty().then_some((0, 0)));
    places.iter().for_each(|&place| _ = used.insert(place));
    let used = Vec::from_iter(used);
    let cell_of = places.iter().map(|place| used.partition_point(|other| other < place) as CellId).collect();
    (Cut { cell_of, cells: used.len() as u32 }, used.into_iter().map(|(cell, _)| cell).collect())
}
