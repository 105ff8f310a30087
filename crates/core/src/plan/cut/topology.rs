//! The graph as the cut sees it: reactors numbered from 0 in topological order, and sources in bundles.

use super::{hint_ns, reactors, sources};
use indexmap::IndexMap;
use rustc_hash::FxBuildHasher;
use std::ops::Index;
use wavefront_graph::{Graph, SignalId};

pub(super) struct Topology {
    /// The reactors that each reactor reads.
    pub inputs: Lists,
    pub readers: Lists,
    /// The bundles that each reactor reads. A bundle is all the sources that have the same readers.
    pub bundles: Lists,
    pub bundle_sources: Vec<u64>,
    pub cost_ns: Vec<u64>,
    /// The longest path from each reactor to one without readers.
    pub height: Vec<u32>,
}

impl Topology {
    pub fn new(graph: &Graph) -> Self {
        let count = graph.len() - graph.source_count();
        let number = |reactor: &SignalId| reactor.0 - graph.source_count() as u32;
        let readers = Lists::from_rows(reactors(graph).map(|reactor| graph.readers(reactor).iter().map(number)));

        let mut bundles: IndexMap<&[SignalId], u64, FxBuildHasher> = IndexMap::default();
        for source in sources(graph) {
            *bundles.entry(graph.readers(source)).or_default() += 1;
        }

        let mut height = vec![0; count];
        for reactor in (0..count as u32).rev() {
            let below = readers[reactor].iter().map(|&reader| height[reader as usize] + 1);
            height[reactor as usize] = below.max().unwrap_or(0);
        }
        Self {
            inputs: readers.transposed(count),
            readers,
            bundles: Lists::from_rows(bundles.keys().map(|readers| readers.iter().map(number))).transposed(count),
            bundle_sources: bundles.into_values().collect(),
            cost_ns: reactors(graph).map(|reactor| hint_ns(graph, reactor)).collect(),
            height,
        }
    }

    pub fn len(&self) -> u32 {
        self.cost_ns.len() as u32
    }
}

/// Many sets of numbers, each in rising order, in one allocation.
pub(super) struct Lists {
    starts: Vec<usize>,
    items: Vec<u32>,
}

impl Lists {
    pub fn from_rows(rows: impl Iterator<Item = impl IntoIterator<Item = u32>>) -> Self {
        let (mut starts, mut items, mut set) = (vec![0], Vec::new(), Vec::new());
        for row in rows {
            set.extend(row);
            set.sort_unstable();
            set.dedup();
            items.append(&mut set);
            starts.push(items.len());
        }
        Self { starts, items }
    }

    pub fn len(&self) -> u32 {
        self.starts.len() as u32 - 1
    }

    /// All sets, one after another.
    pub fn items(&self) -> &[u32] {
        &self.items
    }

    /// For each number below `bound`, the sets that hold it.
    pub fn transposed(&self, bound: usize) -> Self {
        let mut starts = vec![0; bound + 1];
        for &item in &self.items {
            starts[item as usize + 1] += 1;
        }
        for item in 0..bound {
            starts[item + 1] += starts[item];
        }
        let (mut next, mut items) = (starts.clone(), vec![0; self.items.len()]);
        for row in 0..self.len() {
            for &item in &self[row] {
                items[next[item as usize]] = row;
                next[item as usize] += 1;
            }
        }
        Self { starts, items }
    }
}

impl Index<u32> for Lists {
    type Output = [u32];

    fn index(&self, row: u32) -> &[u32] {
        &self.items[self.starts[row as usize]..self.starts[row as usize + 1]]
    }
}
