//! Which of the users' own kinds each signal rests on.
//!
//! A cell waits for its slowest reactor, and for its twin if it has a user's kind. So signals share a cell only if they
//! rest on the same kinds, and one kind that hangs holds up nothing that does not depend on that kind.

use super::reactors;
use std::collections::BTreeSet;
use wavefront_graph::Graph;

/// Each costs cells and may cost a hop. Past this many, all the users' kinds count as one.
const CLASSES_MAX: usize = 16;

/// A set of kinds. It only grows along an edge.
pub type Reliance = u64;

/// By reactor.
pub fn reliances(graph: &Graph) -> Vec<Reliance> {
    let (own_kinds, sources) = (Vec::from_iter(graph.own_kinds()), graph.source_count());
    let mut reliances = vec![0; graph.len() - sources];
    if own_kinds.is_empty() {
        return reliances;
    }
    for reactor in reactors(graph) {
        let own = own_kinds.binary_search(&graph.kind(reactor)).map_or(0, |kind| 1 << (kind % 64));
        reliances[reactor.index() - sources] |= own;
        let reliance = reliances[reactor.index() - sources];
        graph.readers(reactor).iter().for_each(|reader| reliances[reader.index() - sources] |= reliance);
    }
    if classes(&reliances) > CLASSES_MAX {
        reliances.iter_mut().for_each(|reliance| *reliance = Reliance::from(*reliance != 0));
    }
    reliances
}

pub fn classes(reliances: &[Reliance]) -> usize {
    BTreeSet::from_iter(reliances.chunk_by(Reliance::eq).map(|run| run[0])).len()
}
