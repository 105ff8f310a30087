//! A graph together with its cut into cells, and the tables that follow from the two.

pub mod batch;
pub mod codec;
mod genesis;

pub use genesis::Genesis;

use crate::plan::{CellId, Cut};
use bytes::Bytes;
use indexmap::IndexMap;
use rustc_hash::FxBuildHasher;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::sync::Arc;
use wavefront_graph::{Graph, Kinds, SignalId};

pub struct Program {
    epoch: u64,
    graph: Arc<Graph>,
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
    /// Of the reactor code that it runs on.
    pub fingerprint: u64,
    compressed: Bytes,
}

impl Program {
    fn new(epoch: u64, graph: Graph, cut: Cut) -> Self {
        let mut cells: Vec<Part> = crate::plan::estimate_ns(&graph, &cut)
            .into_iter()
            .map(|estimate_ns| Part { estimate_ns, ..Part::default() })
            .collect();
        let mut routes = IndexMap::<Vec<CellId>, Vec<SignalId>, FxBuildHasher>::default();
        let (mut sources, mut links) = (Vec::with_capacity(graph.source_count()), BTreeSet::new());
        for (index, &home) in cut.cell_of.iter().enumerate() {
            let signal = SignalId(index as u32);
            cells[home as usize].owned.push(signal);
            let cells_reached = cells_reached(&graph, &cut, signal);
            if graph.is_source(signal) {
                let entry = routes.entry(cells_reached);
                let (route, members) = (entry.index() as u32, entry.or_default());
                let name_hash = xxhash_rust::xxh3::xxh3_64(graph.name(signal).as_bytes());
                sources.push(Routing { route, place: members.len() as u32, name_hash });
                members.push(signal);
            } else {
                cells[home as usize].reactors += 1;
                links.extend(cells_reached.into_iter().filter(|&cell| cell != home).map(|cell| (home, cell)));
            }
        }
        for (from, to) in links {
            cells[from as usize].downstream.push(to);
            cells[to as usize].upstream.push(from);
        }
        let routes: Vec<Route> = routes.into_iter().map(|(cells, sources)| Route { cells, sources }).collect();
        for (index, route) in routes.iter().enumerate() {
            route.cells.iter().for_each(|&cell| cells[cell as usize].routes.push(index as u32));
        }
        Self { epoch, graph: Arc::new(graph), cut, cells, sources, routes }
    }

    pub fn graph(&self) -> &Arc<Graph> {
        &self.graph
    }

    /// Rises with each change of the graph or its cut.
    pub fn epoch(&self) -> u64 {
        self.epoch
    }

    pub fn cell_of(&self, signal: SignalId) -> CellId {
        self.cut.cell_of[signal.index()]
    }

    /// The signal's own cell and those that read it, in rising order.
    pub(crate) fn cells_reached(&self, signal: SignalId) -> Vec<CellId> {
        cells_reached(&self.graph, &self.cut, signal)
    }

    pub(crate) fn pack(&self, kinds: &Kinds) -> PackedProgram {
        let plain = crate::encode(&(Bytes::from(self.graph.encode()), &self.cut));
        let compressed = lz4_flex::compress_prepend_size(&plain).into();
        PackedProgram { epoch: self.epoch, fingerprint: kinds.fingerprint(), compressed }
    }
}

impl PackedProgram {
    pub fn unpack(&self, kinds: &Kinds) -> Result<Arc<Program>, String> {
        check_code(self.fingerprint, kinds.fingerprint())?;
        let plain = lz4_flex::decompress_size_prepended(&self.compressed).map_err(|error| error.to_string())?;
        let (graph, cut): (&[u8], Cut) = postcard::from_bytes(&plain).map_err(|error| error.to_string())?;
        let graph = Graph::decode(graph, kinds).map_err(|error| error.to_string())?;
        Ok(Arc::new(Program::new(self.epoch, graph, cut)))
    }
}

pub(crate) fn check_code(cluster: u64, own: u64) -> Result<(), String> {
    if cluster == own {
        return Ok(());
    }
    Err(format!(
        "this node's reactor code ({own:016x}) is not the cluster's ({cluster:016x}): run the same program on every node"
    ))
}

fn cells_reached(graph: &Graph, cut: &Cut, signal: SignalId) -> Vec<CellId> {
    let mut cells: Vec<CellId> =
        graph.readers(signal).iter().chain([&signal]).map(|id| cut.cell_of[id.index()]).collect();
    cells.sort_unstable();
    cells.dedup();
    cells
}
