//! A request for a change of the graph.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use wavefront_graph::{Edit, Edited, Graph};

/// An edit that is to be made to the graph in force.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Apply {
    pub(crate) edit: Bytes,
    graph_id: u64,
    edition: u64,
    /// How many edits lead to the new graph. One that only gives another date leaves the id as it is.
    edits: u64,
    /// The [edition](super::Program::edition) that the change was planned on. Any other refuses it.
    pub base: u64,
    /// Patterns of the signals whose state may be lost.
    pub drop_state: Vec<String>,
}

impl Apply {
    /// `edited` is what the edit makes of the graph with the id `old_id`.
    pub fn new(old_id: u64, edit: &Edit, Edited { graph, plan, .. }: &Edited, drop_state: Vec<String>) -> Self {
        let graph_id = if plan.is_empty() { old_id } else { Self::id_of(graph) };
        let base = super::edition(old_id, graph.edits() - u64::from(!plan.is_empty()));
        let edition = super::edition(graph_id, graph.edits());
        Self { edit: graph.pack_edit(edit).into(), graph_id, edition, edits: graph.edits(), base, drop_state }
    }

    /// The id of the graph that it leads to.
    pub fn graph_id(&self) -> u64 {
        self.graph_id
    }

    /// Edits on one base can lead to the same id with other dates, so the id alone does not tell.
    pub(crate) fn is_in_force(&self, program: &super::Program) -> bool {
        let is_reached = self.graph_id == program.graph_id() && self.edits <= program.graph.edits();
        is_reached && (self.base == program.edition() || !program.graph.is_made_by_another(&self.edit))
    }

    /// The edition that it leads to.
    pub fn edition(&self) -> u64 {
        self.edition
    }

    pub fn id_of(graph: &Graph) -> u64 {
        super::graph_id(graph)
    }
}
