//! Carries a cut over to an edited graph, so that signals stay in their cells.

use super::{Cut, reactors, sources};
use crate::program::plan::CellId;
use wavefront_graph::{Graph, SignalId};

/// A cut, and for each of its cells the old one that it continues.
pub struct Kept {
    pub cut: Cut,
    pub origins: Vec<CellId>,
}

/// `homes` has the old cell of each signal that had one. Every edge must lead to the same cell or a later one, so a
/// reactor moves only if it now reads from a later cell.
pub fn keep(graph: &Graph, mut homes: Vec<Option<CellId>>, cells: u32) -> Kept {
    let mut sizes = vec![0_u64; cells as usize];
    reactors(graph).filter_map(|id| homes[id.index()]).for_each(|cell| sizes[cell as usize] += 1);
    // A new reactor joins its first reader, which adds no link.
    for reactor in reactors(graph).rev() {
        let first_reader = || graph.readers(reactor).iter().filter_map(|reader| homes[reader.index()]).min();
        homes[reactor.index()] = homes[reactor.index()].or_else(first_reader);
    }
    for reactor in reactors(graph) {
        let inputs = graph.inputs(reactor).iter().copied();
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
    for source in sources(graph) {
        let readers = graph.readers(source).iter().filter_map(|reader: &SignalId| homes[reader.index()]);
        let own = homes[source.index()];
        let home = own.filter(|&own| readers.clone().any(|cell| cell == own)).or(readers.min()).or(own);
        homes[source.index()] = Some(home.unwrap_or(source.0 % cells));
    }
    without_empty_cells(homes.into_iter().flatten().collect(), cells)
}

fn without_empty_cells(mut cell_of: Vec<CellId>, cells: u32) -> Kept {
    let mut is_used = vec![false; cells as usize];
    cell_of.iter().for_each(|&cell| is_used[cell as usize] = true);
    is_used[0] |= cell_of.is_empty();
    let origins: Vec<CellId> = (0..cells).filter(|&cell| is_used[cell as usize]).collect();
    cell_of.iter_mut().for_each(|cell| *cell = origins.partition_point(|origin| origin < cell) as CellId);
    Kept { cut: Cut { cell_of, cells: origins.len() as u32 }, origins }
}
