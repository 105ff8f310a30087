//! Sources stay good when the graph changes: a node is told the names behind the numbers of an earlier graph.

use parking_lot::Mutex;
use prost::Message;
use std::collections::{HashMap, HashSet};
use std::sync::LazyLock;
use wavefront_graph::{Graph, Kinds, SignalId};
use wavefront_proto::{Alias, Signals, Updates};
use xxhash_rust::xxh3::xxh3_64;

/// One for all clients, since a source may be resolved through one and written through another. A graph's id is a
/// hash of its content, so clusters cannot be confused.
pub static DIRECTORY: LazyLock<Mutex<Directory>> = LazyLock::new(Mutex::default);

/// The names of the sources that the program has resolved, by graph.
#[derive(Default)]
pub struct Directory(HashMap<u64, Known>);

#[derive(Default)]
struct Known {
    names: HashMap<u32, String>,
    /// A whole graph is decoded only if it is ever needed.
    encoded: Option<(Vec<u8>, Kinds)>,
    graph: Option<Graph>,
}

impl Directory {
    pub fn add_signals(&mut self, found: &Signals) {
        let sources = found.signals.iter().filter(|signal| signal.is_source);
        self.0.entry(found.graph).or_default().names.extend(sources.map(|source| (source.number, source.name.clone())));
    }

    pub fn add_graph(&mut self, id: u64, encoded: Vec<u8>, kinds: &Kinds) {
        self.0.entry(id).or_default().encoded = Some((encoded, kinds.clone()));
    }

    /// Makes up a graph of these sources, whose numbers are their places. No node has it, so each is told the names.
    pub fn add_names(&mut self, names: &[&str]) -> u64 {
        let id = xxh3_64(format!("{names:?}").as_bytes());
        self.0.entry(id).or_default().names.extend((0..).zip(names.iter().map(|&name| name.into())));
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
        let known = self.0.entry(graph).or_default();
        let untold = sources.into_iter().filter(|&number| told.insert((graph, number)));
        untold.map(|number| Alias { graph, number, name: known.name(number) }).collect()
    }
}

impl Known {
    /// A number that was never resolved gets a name that no source can have, so that the node refuses it.
    fn name(&mut self, number: u32) -> String {
        if let Some((encoded, kinds)) = self.encoded.take() {
            self.graph = Graph::decode(&encoded, &kinds).ok();
        }
        match (self.names.get(&number), self.graph.as_ref().filter(|graph| (number as usize) < graph.len())) {
            (Some(name), _) => name.clone(),
            (None, Some(graph)) => graph.name(SignalId(number)).to_string(),
            (None, None) => format!("number {number}, of another graph"),
        }
    }
}
