//! Runs an archive again, and compares the outcome with what its cluster computed. Checkpoints are the evidence: each
//! holds every signal's value, and for every reactor a running hash of all its outputs and their waves.

use super::archive::{Archive, ArchiveError, Moment};
use super::evaluator::{Bench, States};
use super::json;
use super::playback::{Scene, Scope};
use super::what_if::{Divergence, Rival, WhatIf};
use crate::Wave;
use crate::checkpoint::Checkpoint;
use crate::job::Progress;
use crate::log::block::Block;
use crate::program::batch;
use indexmap::IndexMap;
use rustc_hash::FxBuildHasher;
use serde::Serialize;
use std::io::Read;
use wavefront_graph::{ChangePlan, Kinds, Value};

#[derive(Debug, Serialize)]
pub struct Verdict {
    pub first: Moment,
    pub last: Moment,
    pub updates: u64,
    /// How often a reactor's output changed.
    pub outputs: u64,
    /// How many of the cluster's checkpoints were compared with.
    pub checkpoints: u64,
    /// Empty if every output was the cluster's. Otherwise the earliest and furthest upstream comes first.
    pub mismatches: Vec<Mismatch>,
    /// With a [`WhatIf`]: how its graph differs from the one at the start, and what came of that.
    pub plan: Option<ChangePlan>,
    pub divergences: Vec<Divergence>,
}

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
struct Examiner {
    /// The replay's states where the cluster began its latest checkpoint, and the blocks with chunks since.
    pending: Option<(Wave, States)>,
    chunks: Vec<Block>,
    compared: Wave,
    checkpoints: u64,
    mismatches: IndexMap<String, Mismatch, FxBuildHasher>,
}

impl<R: Read> Archive<R> {
    /// Replays it with the graph that the cluster had, and beside that with another if one is given.
    pub fn replay(mut self, kinds: &Kinds, mut what_if: Option<WhatIf>) -> Result<Verdict, ArchiveError> {
        let (first, last, quarantines, progress) =
            (self.first(), self.last(), self.contents.quarantines.clone(), Progress::default());
        let (mut playback, mut bench) = (self.playback(kinds, Scope::All), Bench::unlimited(&quarantines, &progress));
        let (mut examiner, mut rival) = (Examiner { compared: first.wave, ..Examiner::default() }, None);
        let (mut updates, mut outputs, mut changed) = (0, 0, vec![]);
        while let Some(blocks) = self.next_blocks()? {
            playback.feed(blocks)?;
            if let Some(scene) = &playback.scene
                && let Some(what_if) = what_if.take()
            {
                rival = Some(Rival::new(what_if, scene)?);
            }
            while let Some((block, scene)) = playback.advance()? {
                if block.wave <= last.wave {
                    changed.clear();
                    scene.evaluator.step(&block, &mut bench, |signal| changed.push(signal));
                    let runs = batch::entries(&block.batches).flat_map(|entry| batch::runs(entry.runs));
                    updates += runs.map(|run| batch::updates(run.updates).count() as u64).sum::<u64>();
                    outputs +=
                        changed.iter().filter(|&&signal| !scene.program.graph().is_source(signal)).count() as u64;
                    rival.as_mut().map(|rival| rival.step(&block, &mut bench, scene, &changed)).transpose()?;
                }
                examiner.on_block(block, scene)?;
            }
        }
        if examiner.compared != last.wave {
            return Err(ArchiveError::Damaged);
        }
        let (checkpoints, mismatches) = (examiner.checkpoints, examiner.mismatches.into_values().collect());
        let (plan, divergences) = rival.map(Rival::finish).unzip();
        let divergences = divergences.unwrap_or_default();
        Ok(Verdict { first, last, updates, outputs, checkpoints, mismatches, plan, divergences })
    }
}

impl Examiner {
    fn on_block(&mut self, block: Block, scene: &Scene) -> Result<(), String> {
        if block.checkpoint {
            (self.pending, self.chunks) = (Some((block.wave, scene.evaluator.states())), vec![]);
        }
        let (Some((wave, replayed)), Some(chunk)) = (&self.pending, &block.chunk) else { return Ok(()) };
        let is_whole = chunk.is_last && chunk.checkpoint == *wave;
        self.chunks.push(block);
        if !is_whole {
            return Ok(());
        }
        // At a change of the graph, the checkpoint holds what the next program took over.
        let (checkpoint, graph) = (Checkpoint::require(*wave, &self.chunks)?, scene.program.graph());
        let recorded = States::of(&checkpoint, &scene.program)?;
        for signal in graph.ids().filter(|signal| recorded.fresh.binary_search(signal).is_err()) {
            let states = recorded.get(graph, signal).zip(replayed.get(graph, signal));
            let (theirs, own) = states.ok_or_else(|| format!("the checkpoint of wave {wave} lacks a signal"))?;
            if (&theirs.value, theirs.trail) != (&own.value, own.trail) {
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
