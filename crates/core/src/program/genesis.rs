//! The state from which a new cluster starts.

use super::Program;
use crate::cells::cell;
use crate::history::restore::Past;
use crate::plan;
use bytes::Bytes;
use std::sync::Arc;
use wavefront_graph::{Engine, Graph, GraphError, SignalId, SignalState};

/// A graph, cut for a cluster of `nodes` and evaluated once on its initial values.
pub struct Genesis {
    pub(crate) nodes: usize,
    pub(crate) program: Arc<Program>,
    /// The state of each cell.
    pub(crate) cells: Vec<Bytes>,
    /// If it is restored from a backup.
    pub(crate) past: Option<Past>,
}

impl Genesis {
    pub fn program(&self) -> &Arc<Program> {
        &self.program
    }

    pub fn new(graph: Graph, nodes: usize) -> Result<Self, GraphError> {
        Self::with_states(graph, nodes, |_| None)
    }

    pub(crate) fn with_states(
        graph: Graph,
        nodes: usize,
        saved: impl Fn(SignalId) -> Option<SignalState>,
    ) -> Result<Self, GraphError> {
        let cut = plan::cut(&graph, nodes);
        let program = Arc::new(Program::new(0, Arc::new(graph), cut, nodes, vec![]));
        // Cells come in topological order, so each finds the first values of its imports here.
        let mut known = vec![None; program.graph.len()];
        let mut cells = Vec::with_capacity(program.cells.len());
        for part in &program.cells {
            let engine = Engine::new(program.graph.clone(), &part.owned, &mut |signal: SignalId| {
                saved(signal).or_else(|| known[signal.index()].clone().filter(|_| !program.graph.is_source(signal)))
            })?;
            let states = engine.save();
            cells.push(cell::pack(&states));
            for (signal, state) in states {
                known[signal.index()].get_or_insert(state);
            }
        }
        Ok(Self { nodes, program, cells, past: None })
    }
}
