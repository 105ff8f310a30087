//! Compares a replay with what its cluster computed. Checkpoints are the evidence: each holds every signal's value, and
//! for every reactor a running hash of all its outputs and their waves.

use super::evaluator::States;
use super::playback::Scene;
use crate::protocol::block::Block;
use crate::types::{Wave, json};
use indexmap::IndexMap;
use rustc_hash::FxBuildHasher;
use serde::Serialize;
use wavefront_graph::{SignalId, Value};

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

    /// The scene has run the block, in a playback that reads checkpoints.
    pub fn on_block(
        &mut self,
        block: Block,
        scene: &Scene,
        is_wanted: impl Fn(SignalId) -> bool,
    ) -> Result<(), String> {
        if block.checkpoint {
            self.pending = Some((block.wave, scene.evaluator.states()));
        }
        let (Some((wave, replayed)), Some(chunk)) = (&self.pending, &block.chunk) else { return Ok(()) };
        // At a change of the graph, the checkpoint holds what the next program took over.
        let Some(recorded) = scene.recorded.as_ref().filter(|_| chunk.checkpoint == *wave) else { return Ok(()) };
        let graph = scene.program.graph();
        for signal in graph.ids().filter(|signal| is_wanted(*signal) && recorded.fresh.binary_search(signal).is_err()) {
            // A change of the graph may have brought it into the replay's scope.
            let Some(own) = replayed.get(graph, signal) else { continue };
            let theirs =
                recorded.get(graph, signal).ok_or_else(|| format!("the checkpoint of wave {wave} lacks a signal"))?;
            if (&theirs.value, theirs.outputs.hash) != (&own.value, own.outputs.hash) {
                self.mismatches.entry(graph.name(signal).into()).or_insert_with(|| Mismatch {
                    signal: graph.name(signal).into(),
                    after: self.compared,
                    wave: *wave,
                    recorded: theirs.value.clone(),
                    replayed: own.value.clone(),
                });
            }
        }
        (self.compared, self.checkpoints) = (*wave, self.checkpoints + 1);
        Ok(())
    }
}
