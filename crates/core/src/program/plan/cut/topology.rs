//! The graph as the cut sees it: reactors numbered from 0 in topological order, and sources in bundles.

use super::reliance::{Reliance, reliances};
use super::{hint_ns, reactors, sources};
use indexmap::IndexMap;
use rustc_hash::FxBuildHasher;
use wavefront_graph::{Graph, Lists, SignalId};

pub(super) struct Topology {
    /// The reactors that each reactor reads.
    pub inputs: Lists,
    pub readers: Lists,
    /// The bundles that each reactor reads. A bundle is all the sources that have the same readers.
    pub bundles: Lists,
    pub bundle_sources: Vec<u64>,
    pub cost_ns: Vec<u64>,
    pub reliance: Vec<Reliance>,
    /// The longest path from each reactor to one without readers.
    pub height: Vec<u32>,
}

impl Topology {
    pub fn new(graph: &Graph) -> Self {
        let number = |reactor: &SignalId| Some(reactor.0 - graph.source_count() as u32);
        let cost_ns = reactors(graph).map(|reactor| hint_ns(graph, reactor)).collect();
        let whole = Self::of(graph, reactors(graph), number, sources(graph).map(|source| (source, 1)), cost_ns);
        Self { reliance: reliances(graph), ..whole }
    }

    /// Of some reactors that may share a cell, rising, which `number` numbers. Each source comes with how many it counts as.
    pub fn of(
        graph: &Graph,
        reactors: impl Iterator<Item = SignalId>,
        number: impl Fn(&SignalId) -> Option<u32> + Copy,
        sources: impl Iterator<Item = (SignalId, u64)>,
        cost_ns: Vec<u64>,
    ) -> Self {
        let count = cost_ns.len();
        let readers = Lists::from_rows(reactors.map(|reactor| graph.readers(reactor).iter().filter_map(number)));

        let mut bundles: IndexMap<&[SignalId], u64, FxBuildHasher> = IndexMap::default();
        for (source, times) in sources {
            *bundles.entry(graph.readers(source)).or_default() += times;
        }

        let mut height = vec![0; count];
        for reactor in (0..count as u32).rev() {
            let below = readers[reactor].iter().map(|&reader| height[reader as usize] + 1);
            height[reactor as usize] = below.max().unwrap_or(0);
        }
        Self {
            inputs: readers.transposed(count),
            readers,
            bundles: Lists::from_rows(bundles.keys().map(|readers| readers.iter().filter_map(number)))
                .transposed(count),
            bundle_sources: bundles.into_values().collect(),
            reliance: vec![0; count],
            cost_ns,
            height,
        }
    }

    /// Whether two reactors may be in one cell.
    pub fn may_share(&self, one: u32, other: u32) -> bool {
        self.reliance[one as usize] == self.reliance[other as usize]
    }

    pub fn len(&self) -> u32 {
        self.cost_ns.len() as u32
    }
}
