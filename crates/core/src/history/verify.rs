//! Runs an archive again, and compares the outcome with what its cluster computed.

use super::archive::{Archive, reading};
use super::evaluator::Bench;
use super::examiner::{Examiner, Mismatch};
use super::format::ArchiveError;
use super::playback::Scope;
use super::what_if::{Divergence, Rival, WhatIf};
use crate::program::batch;
use crate::types::{Moment, Progress};
use serde::Serialize;
use std::io::Read;
use wavefront_graph::{ChangePlan, Kinds};

#[derive(Debug, Serialize)]
pub struct Verification {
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

impl<R: Read> Archive<R> {
    /// Replays it with the graph that the cluster had, and beside that with another if one is given.
    pub fn replay(self, kinds: &Kinds, what_if: Option<WhatIf>) -> Result<Verification, ArchiveError> {
        reading(|| self.run(kinds, what_if))
    }

    fn run(mut self, kinds: &Kinds, mut what_if: Option<WhatIf>) -> Result<Verification, ArchiveError> {
        let (first, last, quarantines, progress) =
            (self.first(), self.last(), self.contents.quarantines.clone(), Progress::default());
        let (mut playback, mut bench) = (self.playback(kinds, Scope::All), Bench::unlimited(&quarantines, &progress));
        playback.reads_checkpoints = true;
        let (mut examiner, mut rival) = (Examiner::after(first.wave), None);
        let (mut updates, mut outputs, mut changed) = (0, 0, vec![]);
        while let Some(blocks) = self.next_blocks(&mut playback.found)? {
            playback.feed(blocks)?;
            if let Some(state) = &playback.state
                && let Some(what_if) = what_if.take()
            {
                rival = Some(Rival::new(what_if, state)?);
            }
            while let Some((block, state)) = playback.advance()? {
                if block.wave <= last.wave {
                    changed.clear();
                    state.evaluator.step(&block, &mut bench, |signal| changed.push(signal));
                    let runs = batch::entries(&block.batches).flat_map(|entry| batch::runs(entry.runs));
                    updates += runs
                        .flat_map(|run| batch::updates(run.updates))
                        .map(|update| update.count() as u64)
                        .sum::<u64>();
                    outputs +=
                        changed.iter().filter(|&&signal| !state.program.graph().is_source(signal)).count() as u64;
                    rival.as_mut().map(|rival| rival.step(&block, &bench, state, &changed)).transpose()?;
                }
                examiner.on_block(block, state, |_| true)?;
            }
        }
        if examiner.compared != last.wave {
            return Err(ArchiveError::Damaged);
        }
        let (checkpoints, mismatches) = (examiner.checkpoints, examiner.mismatches.into_values().collect());
        let (plan, divergences) = rival.map(Rival::finish).unzip();
        let divergences = divergences.unwrap_or_default();
        Ok(Verification { first, last, updates, outputs, checkpoints, mismatches, plan, divergences })
    }
}
