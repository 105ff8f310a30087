//! Compares a replay with what its cluster computed. Checkpoints are the evidence: each holds every signal's value, and
//! for every reactor a running hash of all its outputs and their waves.

use super::evaluator::States;
use super::playback::PlaybackState;
use crate::protocol::block::Block;
use crate::types::{Wave, json};
use indexmap::IndexMap;
use rustc_hash::FxBuildHasher;
use serde::Serialize;
use std::sync::Arc;
use wavefront_graph::{Graph, SignalId, Value};

/// A signal that went otherwise than in the cluster, in some wave in `after + 1..=wave`.
#[derive(Debug, Serialize)]
pub struct Mismatch {
    pub signal: String,
    pub after: Wave,
    pub wave: Wave,
    /// The values after `wave`. They may be the same again.
    #[serde(with = "json")]
    pub recorded: Value,
    #[serde(with = "json")]
    pub replayed: Value,
}

#[derive(Default)]
pub struct Examiner {
    /// The replay's states where the cluster began its latest checkpoint.
    pending: Option<(Wave, States)>,
    pub compared: Wave,
    pub checkpoints: u64,
    pub mismatches: IndexMap<String, Mismatch, FxBuildHasher>,
}

impl Examiner {
    pub fn after(wave: Wave) -> Self {
        Self { compared: wave, ..Self::default() }
    }

    /// The state has run the block, in a playback that reads checkpoints.
    pub fn on_block(
        &mut self,
        block: Block,
        state: &PlaybackState,
        is_wanted: impl Fn(SignalId) -> bool,
    ) -> Result<(), String> {
        self.on_units(block, state, |id| is_wanted(state.program.graph().visible(id)))
    }

    /// The same for some plain signals and parts.
    pub fn on_units(
        &mut self,
        block: Block,
        state: &PlaybackState,
        is_wanted: impl Fn(SignalId) -> bool,
    ) -> Result<(), String> {
        if block.checkpoint {
            self.pending = Some((block.wave, state.evaluator.own_states()));
        }
        let (Some((wave, replayed)), Some(chunk)) = (&self.pending, &block.chunk) else { return Ok(()) };
        // At a change of the graph, the checkpoint holds what the next program took over.
        let Some(recorded) = state.recorded.as_ref().filter(|_| chunk.checkpoint == *wave) else { return Ok(()) };
        let mut compare = |graph: &Arc<Graph>, signal, value: &Value, hash| {
            // A change of the graph may have brought it into the replay's scope.
            let Some(own) = replayed.get(graph, signal).filter(|own| (value, hash) != (&own.value, own.outputs.hash))
            else {
                return;
            };
            let name = graph.name(graph.visible(signal));
            self.mismatches.entry(name.into()).or_insert_with(|| Mismatch {
                signal: name.into(),
                after: self.compared,
                wave: *wave,
                recorded: value.clone(),
                replayed: own.value.clone(),
            });
        };
        recorded.parting.iter().for_each(|it| compare(&replayed.graph, it.reactor, &it.value, it.outputs_hash));
        let graph = state.program.graph();
        let is_compared = |id| is_wanted(id) && recorded.fresh.binary_search(&graph.visible(id)).is_err();
        // A part has no value, and a source's has no hash either.
        let has_evidence = |id| graph.part(id).is_none_or(|part| !graph.is_source(part.signal));
        // A change of the graph may also take a cell out of the replay's scope.
        let is_read = |id| recorded.cells.binary_search(&state.program.cell_of(id)).is_ok();
        for signal in graph.units().filter(|&id| has_evidence(id) && is_read(id) && is_compared(id)) {
            match (recorded.get(graph, signal), replayed.get(graph, signal)) {
                (Some(theirs), _) => compare(graph, signal, &theirs.value, theirs.outputs.hash),
                (None, Some(_)) => return Err(format!("the checkpoint of wave {wave} lacks a signal")),
                (None, None) => {}
            }
        }
        (self.compared, self.checkpoints) = (*wave, self.checkpoints + 1);
        Ok(())
    }
}
