//! A graph together with its cut into cells, and the tables that follow from the two.

pub mod batch;
pub mod change;
pub mod codec;
mod genesis;

pub use genesis::Genesis;

use crate::plan::{CellId, Cut};
use bytes::Bytes;
use indexmap::IndexMap;
use rustc_hash::FxBuildHasher;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::fmt;
use std::io::Read;
use std::sync::Arc;
use wavefront_graph::{Graph, Kinds, SignalId};

pub struct Program {
    epoch: u64,
    graph: Arc<Graph>,
    graph_id: u64,
    /// The size of cluster that it was cut for.
    pub(crate) nodes: usize,
    /// The names that the program before it had, and it has not.
    pub(crate) removed: Vec<String>,
    pub(crate) cut: Cut,
    pub(crate) cells: Vec<Part>,
    /// By source.
    sources: Vec<Routing>,
    pub(crate) routes: Vec<Route>,
}

/// One cell's part of the graph.
#[derive(Default)]
pub(crate) struct Part {
    pub owned: Vec<SignalId>,
    pub reactors: u32,
    /// What a wave may cost, before it is measured.
    pub estimate_ns: u64,
    /// Both in rising order.
    pub upstream: Vec<CellId>,
    pub downstream: Vec<CellId>,
    pub routes: Vec<u32>,
}

/// All sources that are read by the same cells.
pub(crate) struct Route {
    pub cells: Vec<CellId>,
    pub sources: Vec<SignalId>,
}

struct Routing {
    route: u32,
    place: u32,
    name_hash: u64,
}

/// A program as it is stored and sent.
#[derive(Clone, Serialize, Deserialize)]
pub struct PackedProgram {
    pub epoch: u64,
    code: Code,
    compressed: Bytes,
}

/// Kinds and value types, each with a hash of its code. Sorted.
pub type Code = Vec<(String, u64)>;

impl Program {
    fn new(epoch: u64, graph: Arc<Graph>, cut: Cut, nodes: usize, removed: Vec<String>) -> Self {
        let mut cells: Vec<Part> = crate::plan::estimate_ns(&graph, &cut)
            .into_iter()
            .map(|estimate_ns| Part { estimate_ns, ..Part::default() })
            .collect();
        let mut routes = IndexMap::<Vec<CellId>, Vec<SignalId>, FxBuildHasher>::default();
        let (mut sources, mut links) = (Vec::with_capacity(graph.source_count()), BTreeSet::new());
        // The class, home and route of the source before. The next usually has the same.
        let mut last = None;
        graph.each_name(|signal, name| {
            let (class, home) = (graph.class(signal), cut.cell_of[signal.index()]);
            cells[home as usize].owned.push(signal);
            if graph.is_source(signal) {
                let route = match last {
                    Some((alike, route)) if alike == (class, home) => route,
                    _ => {
                        let entry = routes.entry(cells_reached(&graph, &cut, signal));
                        (entry.index(), entry.or_default()).0
                    }
                };
                last = Some(((class, home), route));
                let (place, name_hash) = (routes[route].len() as u32, xxhash_rust::xxh3::xxh3_64(name.as_bytes()));
                sources.push(Routing { route: route as u32, place, name_hash });
                routes[route].push(signal);
            } else {
                cells[home as usize].reactors += 1;
                let reached = cells_reached(&graph, &cut, signal).into_iter();
                links.extend(reached.filter(|&cell| cell != home).map(|cell| (home, cell)));
            }
        });
        for (from, to) in links {
            cells[from as usize].downstream.push(to);
            cells[to as usize].upstream.push(from);
        }
        let routes: Vec<Route> = routes.into_iter().map(|(cells, sources)| Route { cells, sources }).collect();
        for (index, route) in routes.iter().enumerate() {
            route.cells.iter().for_each(|&cell| cells[cell as usize].routes.push(index as u32));
        }
        Self { epoch, graph_id: graph_id(&graph.encode()), graph, nodes, removed, cut, cells, sources, routes }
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
        self.graph_id
    }

    pub fn cell_of(&self, signal: SignalId) -> CellId {
        self.cut.cell_of[signal.index()]
    }

    /// The signal's own cell and those that read it, in rising order.
    pub(crate) fn cells_reached(&self, signal: SignalId) -> Vec<CellId> {
        cells_reached(&self.graph, &self.cut, signal)
    }

    pub(crate) fn pack(&self) -> PackedProgram {
        let plain = crate::encode(&(Bytes::from(self.graph.encode()), &self.cut, self.nodes, &self.removed));
        let compressed = zstd::bulk::compress(&plain, 0).expect("there is memory for it").into();
        PackedProgram { epoch: self.epoch, code: self.graph.code_ids(), compressed }
    }
}

impl PartialEq for Program {
    fn eq(&self, other: &Self) -> bool {
        (self.epoch, self.graph_id) == (other.epoch, other.graph_id)
    }
}

impl fmt::Debug for Program {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "Program(generation {}, {:?})", self.generation(), self.graph)
    }
}

/// Far more than the largest graph takes, so that damaged bytes cannot take all memory.
const UNPACKED_BYTES_MAX: u64 = 2 << 30;

impl PackedProgram {
    pub fn bytes(&self) -> usize {
        self.compressed.len()
    }

    pub fn unpack(&self, kinds: &Kinds) -> Result<Arc<Program>, String> {
        check_code(&self.code, &kinds.code_ids())?;
        self.unpack_for_any_code(kinds)
    }

    pub fn unpack_for_any_code(&self, kinds: &Kinds) -> Result<Arc<Program>, String> {
        let (damaged, mut plain) = (|| "the saved graph is damaged".to_owned(), vec![]);
        zstd::Decoder::new(&self.compressed[..])
            .and_then(|decoder| decoder.take(UNPACKED_BYTES_MAX).read_to_end(&mut plain))
            .map_err(|_| damaged())?;
        let (graph, cut, nodes, removed): (&[u8], Cut, _, _) =
            postcard::from_bytes(&plain).map_err(|error| error.to_string())?;
        let graph = Graph::decode(graph, kinds).map_err(|error| error.to_string())?;
        if !cut.fits(&graph) {
            return Err(damaged());
        }
        Ok(Arc::new(Program::new(self.epoch, Arc::new(graph), cut, nodes, removed)))
    }
}

pub(crate) fn generation(epoch: u64) -> u32 {
    (epoch >> 32) as u32
}

/// Short enough to be exact in any reader of JSON.
pub(crate) fn graph_id(encoded: &[u8]) -> u64 {
    xxhash_rust::xxh3::xxh3_64(encoded) >> 11
}

/// A node may have more code than the graph uses, which is how new code reaches a cluster.
pub(crate) fn check_code(needed: &Code, own: &Code) -> Result<(), String> {
    let Some((name, _)) = needed.iter().find(|&code| own.binary_search(code).is_err()) else { return Ok(()) };
    let fault = if own.iter().any(|(other, _)| other == name) { "has another version of" } else { "lacks" };
    Err(format!("the node's reactor code {fault} the graph's {name}: start it with a program that has the same"))
}

fn cells_reached(graph: &Graph, cut: &Cut, signal: SignalId) -> Vec<CellId> {
    let mut cells: Vec<CellId> =
        graph.readers(signal).iter().chain([&signal]).map(|id| cut.cell_of[id.index()]).collect();
    cells.sort_unstable();
    cells.dedup();
    cells
}
