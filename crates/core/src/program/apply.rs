//! A request for a change of the graph.

use super::graph_id;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use wavefront_graph::Graph;

/// A graph that is to take the place of the one in force.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Apply {
    pub(crate) graph: Bytes,
    graph_id: u64,
    /// The [id](super::Program::graph_id) of the graph that the change was planned on. Any other refuses it.
    pub base: Option<u64>,
    /// Patterns of the signals whose state may be lost.
    pub drop_state: Vec<String>,
}

impl Apply {
    pub fn new(graph: &Graph, base: Option<u64>, drop_state: Vec<String>) -> Self {
        Self { graph: graph.encode().into(), graph_id: graph_id(graph), base, drop_state }
    }

    pub fn graph_id(&self) -> u64 {
        self.graph_id
    }
}
