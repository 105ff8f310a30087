//! Splits cells that have grown too heavy. Each part continues the cell that it came from, so no state moves.

use super::budget::{CellBudget, cheap_cells};
use super::topology::Topology;
use super::{KeptCut, RECEIVE_NS, estimate_ns, hint_ns, pack, stages};
use crate::program::plan::{CROWD_REACTORS, CellId};
use rustc_hash::FxHashMap;
use std::cmp::Reverse;
use std::collections::BTreeSet;
use wavefront_graph::{Graph, SignalId};

/// Each part keeps a copy of the sources that it reads. A split may add this much to the weight,
const COPIES_PERCENT_MAX: u64 = 25;
/// and its heaviest part may have this much of it.
const HEAVIEST_PERCENT_MAX: u64 = 75;
/// The weight of a part counts as this many sources, so that the readers of one heavy source stay together too.
const SOURCES_PER_PART: u64 = 256;

impl KeptCut {
    /// Splits each of these cells into about so many parts of even weight, if that helps.
    pub fn split(&mut self, graph: &Graph, mut cells: Vec<(CellId, u64)>, weigh: impl Fn(CellId, SignalId) -> u64) {
        // From the last, so that the numbers of the others hold.
        cells.sort_unstable();
        for (cell, count) in cells.into_iter().rev().filter(|&(_, count)| count > 1) {
            let weigh = |signal| weigh(cell, signal);
            let owned: Vec<SignalId> = graph.ids().filter(|id| self.cut.cell_of[id.index()] == cell).collect();
            let (parts, whole) = (deal(graph, &owned, count, weigh), held_weight(graph, &owned, weigh));
            let weights = parts.iter().map(|part| held_weight(graph, part, weigh));
            if weights.clone().sum::<u64>() * 100 > whole * (100 + COPIES_PERCENT_MAX)
                || weights.max().is_none_or(|heaviest| heaviest * 100 >= whole * HEAVIEST_PERCENT_MAX)
            {
                continue;
            }
            let (added, origin) = (parts.len() as CellId - 1, self.origins[cell as usize]);
            self.cut.cell_of.iter_mut().filter(|home| **home > cell).for_each(|home| *home += added);
            for (part, home) in parts.iter().zip(cell..) {
                part.iter().for_each(|signal| self.cut.cell_of[signal.index()] = home);
            }
            self.origins.splice(cell as usize..cell as usize, vec![origin; added as usize]);
            self.cut.cells += added;
        }
    }

    /// Splits those of these cells that cost more than twice their share of a cluster of `nodes`.
    pub fn split_by_cost(&mut self, graph: &Graph, nodes: usize, cells: impl IntoIterator<Item = CellId>) {
        let (costs, mut reactors) = (estimate_ns(graph, &self.cut), vec![0; self.cut.cells as usize]);
        self.cut.cell_of[graph.source_count()..].iter().for_each(|&cell| reactors[cell as usize] += 1);
        let share = (costs.iter().sum::<u64>() / cheap_cells(nodes as u64, reactors.iter().sum())).max(1);
        let crowded = cells.into_iter().filter(|&cell| reactors[cell as usize] > CROWD_REACTORS);
        let counts = crowded.map(|cell| (cell, costs[cell as usize] / share)).collect();
        let cost_ns = |_, signal| if graph.is_source(signal) { RECEIVE_NS } else { hint_ns(graph, signal) };
        self.split(graph, counts, cost_ns);
    }
}

/// Cuts a cell's signals as a whole graph is cut. A source's weight is shared among its readers.
fn deal(graph: &Graph, owned: &[SignalId], count: u64, weigh: impl Fn(SignalId) -> u64) -> Vec<Vec<SignalId>> {
    let (homed, reactors) = owned.split_at(owned.partition_point(|&id| graph.is_source(id)));
    let numbers: FxHashMap<SignalId, u32> = reactors.iter().copied().zip(0..).collect();
    let readers = |source| graph.readers(source).iter().filter_map(|reader| numbers.get(reader).copied());
    let (read, mut weights) = (sources_read(graph, reactors), Vec::from_iter(reactors.iter().map(|&id| weigh(id) + 1)));
    for &source in &read {
        let each = weigh(source) / readers(source).count() as u64;
        readers(source).for_each(|reader| weights[reader as usize] += each);
    }
    let share = (held_weight(graph, owned, &weigh) / count).max(1);
    let sources = read.iter().map(|&source| (source, 1 + weigh(source) * SOURCES_PER_PART / share));
    let topology = Topology::of(graph, reactors.iter().copied(), |id| numbers.get(id).copied(), sources, weights);
    let budget = CellBudget::of_parts(&topology, share);
    let packing = pack::pack(&topology, &stages::fewest(&topology, &budget), &budget, budget.cells);

    let mut parts = vec![vec![]; packing.cells as usize];
    reactors.iter().zip(&packing.cell_of).for_each(|(&reactor, &part)| parts[part as usize].push(reactor));
    let mut unread = vec![];
    for &source in homed {
        match readers(source).map(|reader| packing.cell_of[reader as usize]).min() {
            Some(part) => parts[part as usize].push(source),
            None => unread.push(source),
        }
    }
    let mut loads: Vec<u64> = parts.iter().map(|part| held_weight(graph, part, &weigh)).collect();
    unread.sort_by_key(|&source| Reverse(weigh(source)));
    for source in unread {
        let lightest = (0..parts.len()).min_by_key(|&part| loads[part]).filter(|&part| loads[part] < share);
        let part = lightest.unwrap_or_else(|| {
            parts.push(vec![]);
            loads.push(0);
            loads.len() - 1
        });
        parts[part].push(source);
        loads[part] += weigh(source);
    }
    parts
}

fn sources_read(graph: &Graph, readers: &[SignalId]) -> BTreeSet<SignalId> {
    readers.iter().flat_map(|&reader| graph.inputs(reader)).copied().filter(|&input| graph.is_source(input)).collect()
}

/// Of these signals and the sources that they read.
fn held_weight(graph: &Graph, owned: &[SignalId], weigh: impl Fn(SignalId) -> u64) -> u64 {
    let mut held = sources_read(graph, owned);
    held.extend(owned);
    held.into_iter().map(weigh).sum()
}
