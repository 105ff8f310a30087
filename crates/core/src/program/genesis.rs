//! The state from which a new cluster starts.

use super::starts::ReactorStart;
use super::{Part, Program, cell_state, plan};
use crate::program::change_log::ChangeLog;
use crate::types::{Moment, Wave};
use bytes::Bytes;
use rustc_hash::FxHashMap;
use std::sync::Arc;
use wavefront_graph::{Engine, Graph, GraphError, SavedState, SignalId, SignalState};

/// A graph, cut for a cluster of `nodes` and evaluated once on its initial values.
pub struct Genesis {
    pub(crate) nodes: usize,
    pub(crate) program: Arc<Program>,
    /// The state of each cell.
    pub(crate) cells: Vec<SavedState>,
    /// If it is restored from a backup.
    pub(crate) past: Option<Past>,
}

impl Genesis {
    pub fn program(&self) -> &Arc<Program> {
        &self.program
    }

    pub fn new(graph: Graph, nodes: usize) -> Result<Self, GraphError> {
        Self::with_states(graph, nodes, 0, |_| None)
    }

    pub(crate) fn with_states(
        graph: Graph,
        nodes: usize,
        saved_at_ms: u64,
        saved: impl Fn(SignalId) -> Option<SignalState>,
    ) -> Result<Self, GraphError> {
        let cut = plan::cut(&graph, nodes);
        let program = Program::new(0, Arc::new(graph), &cut, nodes, vec![]);
        // Cells come in topological order, so each finds the first values of its imports here.
        let (graph, mut known) = (&program.graph, FxHashMap::default());
        let mut cells = Vec::with_capacity(program.cells.len());
        for owned in program.cells.iter().map(Part::owned) {
            let (mut imports, mut is_restored) = (vec![], false);
            let mut engine = Engine::new(graph.clone(), &owned, &mut |signal| {
                let import =
                    || known.get(&signal).cloned().inspect(|state: &SignalState| imports.push((signal, state.clone())));
                saved(signal).inspect(|_| is_restored = true).or_else(import)
            })?;
            engine.note_time_of_states(saved_at_ms);
            let reactors = owned.iter().filter(|&&id| !graph.is_source(id) && graph.part(id).is_none());
            cells.push(match is_restored {
                true => cell_state::flat(&engine.save(), &[]),
                false => fresh_state(&mut engine, imports, reactors.clone().copied()),
            });
            known.extend(reactors.map(|&reactor| {
                let value = engine.value(reactor).expect("a cell has its own reactors' values").clone();
                (reactor, SignalState::of_value(value))
            }));
        }
        // Cutting has opened all of it, and the founder is to hold no more than any other node.
        let program = program.pack().unpack(graph.kinds()).expect("it was packed with these kinds");
        Ok(Self { nodes, program, cells, past: None })
    }
}

/// Standard kinds start again on each runner, which keeps the first block of a large graph small.
fn fresh_state(
    engine: &mut Engine,
    mut states: Vec<(SignalId, SignalState)>,
    reactors: impl Iterator<Item = SignalId>,
) -> SavedState {
    let starts = Vec::from_iter(reactors.filter_map(|id| ReactorStart::of_founding(engine, id)));
    if !starts.is_empty() {
        let is_compared = |id: &SignalId| starts.binary_search_by_key(id, |it| it.reactor).is_ok();
        states.extend(engine.save().into_iter().filter(|(id, _)| is_compared(id)));
        states.sort_unstable_by_key(|&(id, _)| id);
    }
    cell_state::patch(&states, &[], starts)
}

/// No cluster makes more waves than this in a millisecond.
const WAVES_PER_MS: Wave = 1000;

/// What a restored cluster takes over, beside its signals' states.
pub struct Past {
    pub end: Moment,
    /// Encoded, with all shards' writers.
    pub(crate) dedup_table: Bytes,
    pub(crate) changes: ChangeLog,
}

impl Past {
    /// Whether only a [restart](Self::restart) can have led to this wave.
    pub(crate) fn is_after_one(wave: Wave) -> bool {
        wave >= wavefront_graph::limits::AT_MS_MIN * WAVES_PER_MS
    }

    /// The wave after which the new cluster begins: the time in microseconds. The old cluster went on after its backup,
    /// and so may have others that were restored before, but none can have counted that far.
    pub fn restart(&self, wall_ms: u64) -> Moment {
        let time_ms = wall_ms.max(self.end.time_ms);
        Moment { wave: (time_ms * WAVES_PER_MS).max(self.end.wave), time_ms }
    }
}
