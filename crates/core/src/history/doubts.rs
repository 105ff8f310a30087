//! A user's reactor may now give other values than it did. So what a replay finds with one waits until the next
//! checkpoint bears it out.

use super::examiner::Examiner;
use super::playback::PlaybackState;
use crate::protocol::block::Block;
use crate::protocol::bookmark::Bookmark;
use crate::protocol::view::ClusterState;
use crate::types::{Refusal, Wave};
use fixedbitset::FixedBitSet;
use std::collections::VecDeque;
use wavefront_graph::SignalId;

pub struct Doubts<T> {
    examiner: Box<Examiner>,
    may_doubt: bool,
    /// For the program of this epoch, the replay's reactors that run a user's code.
    doubted: (Option<u64>, FixedBitSet),
    /// Each with the wave up to which the replay must be borne out first.
    waiting: VecDeque<(Wave, T)>,
}

/// Whether a replay from this bookmark may meet a user's code.
pub fn may_doubt(cluster_state: &ClusterState, bookmark: Bookmark) -> bool {
    bookmark.since != cluster_state.view.since || !cluster_state.program.own_cells.is_empty()
}

impl<T> Doubts<T> {
    pub fn after(wave: Wave, may_doubt: bool) -> Self {
        Self { examiner: Examiner::after(wave).into(), may_doubt, doubted: Default::default(), waiting: [].into() }
    }

    /// Whether the playback must read the checkpoints that it passes.
    pub fn need_evidence(&self) -> bool {
        !self.doubted.1.is_empty() || !self.waiting.is_empty()
    }

    /// The state has run the block.
    pub fn on_block(&mut self, block: Block, state: &PlaybackState) -> Result<(), String> {
        let (epoch, doubted) = &mut self.doubted;
        if self.may_doubt && epoch.replace(state.program.epoch()) != Some(state.program.epoch()) {
            let graph = state.program.graph();
            let held = graph.ids().filter(|&signal| state.evaluator.value(signal).is_some());
            *doubted = held.filter(|&signal| graph.runs_own_code(signal)).map(SignalId::index).collect();
        }
        if self.need_evidence() {
            self.examiner.on_block(block, state, |signal| self.doubted.1.contains(signal.index()))?;
        }
        Ok(())
    }

    pub fn hold(&mut self, wave: Wave, found: T) {
        self.waiting.push_back((if self.doubted.1.is_empty() { 0 } else { wave }, found));
    }

    /// The next that may leave. It fails once the replay has gone otherwise than the cluster did.
    pub fn take(&mut self) -> Result<Option<T>, Refusal> {
        let Examiner { compared, ref mismatches, .. } = *self.examiner;
        if !mismatches.is_empty() {
            return Err(Refusal::HistoryGone { oldest: compared });
        }
        Ok(self.waiting.pop_front_if(|(wave, _)| *wave <= compared).map(|(_, found)| found))
    }

    /// The next that waits needs a checkpoint of this wave, or of a later one.
    pub fn awaited(&self) -> Option<Wave> {
        self.waiting.front().map(|&(wave, _)| wave)
    }
}
