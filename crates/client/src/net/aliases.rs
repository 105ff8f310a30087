//! Sources stay good when the graph changes: a node is told the names behind the numbers of an earlier graph.

use parking_lot::Mutex;
use prost::Message;
use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::{Arc, LazyLock};
use wavefront_graph::{FoldedGraph, Graph, SignalId};
use wavefront_proto::{Alias, Signals, Updates};
use xxhash_rust::xxh3::xxh3_64;

/// One for all clients, since a source may be resolved through one and written through another. A graph's id is a
/// hash of its content, so clusters cannot be confused.
pub static DIRECTORY: LazyLock<Mutex<Directory>> = LazyLock::new(Mutex::default);

/// The names of the sources that the program has resolved, by graph.
#[derive(Default)]
pub struct Directory {
    graphs: HashMap<u64, Known>,
    /// Each name is here once, since one graph is much like the last.
    names: Vec<Arc<str>>,
    places: HashMap<Arc<str>, u32>,
}

#[derive(Default)]
struct Known {
    /// From a source's number on, this many have the names from this place on.
    runs: BTreeMap<u32, (u32, u32)>,
    /// It stays compressed until a name is needed.
    graph: Option<FoldedGraph>,
}

impl Directory {
    pub fn add_signals(&mut self, found: &Signals) {
        let sources = found.signals.iter().filter(|signal| signal.is_source);
        self.add(found.graph, sources.map(|source| (source.number, source.name.as_str())));
    }

    fn add<'a>(&mut self, graph: u64, sources: impl Iterator<Item = (u32, &'a str)>) {
        let known = self.graphs.entry(graph).or_default();
        for (number, name) in sources {
            let place = self.places.get(name).copied().unwrap_or_else(|| {
                let (name, place) = (Arc::<str>::from(name), self.names.len() as u32);
                self.names.push(name.clone());
                self.places.insert(name, place);
                place
            });
            match known.runs.range_mut(..=number).next_back() {
                Some((first, (count, _))) if number - first < *count => {}
                Some((first, (count, from))) if (number - first, place) == (*count, *from + *count) => *count += 1,
                _ => _ = known.runs.insert(number, (1, place)),
            }
        }
    }

    pub fn add_graph(&mut self, id: u64, graph: &Graph) {
        self.graphs.entry(id).or_default().graph = Some(graph.fold());
    }

    /// Makes up a graph of these sources, whose numbers are their places. No node has it, so each is told the names.
    pub fn add_names(&mut self, names: &[&str]) -> u64 {
        let id = xxh3_64(format!("{names:?}").as_bytes());
        self.add(id, (0..).zip(names.iter().copied()));
        id
    }

    /// Those that this batch needs on a stream to a node with the graph `current`, less the ones `told` already.
    pub fn aliases(&mut self, batch: &[u8], current: u64, told: &mut HashSet<(u64, u32)>) -> Vec<Alias> {
        #[derive(Message)]
        struct Head {
            #[prost(uint64, tag = "1")]
            graph: u64,
        }
        if Head::decode(batch).is_ok_and(|head| head.graph == current) {
            return vec![];
        }
        let Updates { graph, sources, .. } = Updates::decode(batch).unwrap_or_default();
        let known = self.graphs.entry(graph).or_default();
        let untold = sources.into_iter().filter(|&number| told.insert((graph, number)));
        untold.map(|number| Alias { graph, number, name: known.name(number, &self.names) }).collect()
    }
}

impl Known {
    /// A number that was never resolved gets a name that no source can have, so that the node refuses it.
    fn name(&self, number: u32, names: &[Arc<str>]) -> String {
        let run = self.runs.range(..=number).next_back().filter(|(first, (count, _))| number - *first < *count);
        let name = run.map(|(first, (_, from))| &*names[(from + (number - first)) as usize]);
        let name = name.or_else(|| self.graph.as_ref()?.name(SignalId(number)));
        name.map_or_else(|| format!("number {number}, of another graph"), str::to_owned)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{Rng, SeedableRng};

    #[test]
    fn graphs_share_their_names_and_each_keeps_its_own_numbers() {
        let (mut directory, mut random) = (Directory::default(), rand_xoshiro::Xoshiro256PlusPlus::seed_from_u64(1));
        let mut graphs = vec![Vec::from_iter((0..1000).map(|meter| format!("meter/{meter}")))];
        for edit in 0..20 {
            let mut names = graphs[edit].clone();
            names.remove(random.random_range(0..1000));
            names.insert(random.random_range(0..1000), format!("new/{edit}"));
            graphs.push(names);
        }
        for (graph, names) in (0..).zip(&graphs) {
            let sources = || (0..).zip(names.iter().map(String::as_str));
            directory.add(graph, sources().skip(500).take(3));
            directory.add(graph, sources());
        }
        assert_eq!(directory.names.len(), 1020);
        for (graph, names) in (0..).zip(&graphs) {
            let known = directory.graphs.get_mut(&graph).unwrap();
            assert!(known.runs.len() < 70, "{}", known.runs.len());
            assert!((0..).zip(names).all(|(number, name)| known.name(number, &directory.names) == *name));
            assert!(known.name(1000, &directory.names).contains("another graph"));
        }
    }
}
