//! Lets go of history by a decision in the log. `crates/model` checks the rule.
//!
//! A leader that has been replaced may not know of a sink's first commit. But it can save no wave either, and a later
//! leader finds every decision that was saved.

use super::Checkpoints;
use crate::protocol::block::{Block, LogCommand};
use crate::types::Wave;
use std::collections::VecDeque;

#[derive(Default)]
pub struct Expiry {
    /// The checkpoint with which the next wave is to have the history begin.
    pub wanted: Wave,
    /// The decisions that are not saved yet, each after its wave.
    logged: VecDeque<(Wave, Wave)>,
}

impl Expiry {
    /// Takes the blocks after a checkpoint. That lists no history which earlier blocks let go of.
    pub fn new(blocks: &[Block]) -> Self {
        let commands = blocks.iter().flat_map(|block| block.log_commands.iter().map(|it| (block.wave, it)));
        let decision =
            |(wave, it): (_, &LogCommand)| if let LogCommand::Expire(to) = it { Some((wave, *to)) } else { None };
        Self { wanted: 0, logged: commands.filter_map(decision).collect() }
    }

    fn decided(&self) -> Wave {
        self.logged.back().map_or(0, |&(_, oldest)| oldest)
    }
}

impl Checkpoints {
    /// What this wave is to log, after its commits.
    pub fn decide_expiry(&mut self, wave: Wave) -> Option<LogCommand> {
        let wanted = Some(std::mem::take(&mut self.expiry.wanted)).filter(|&wanted| wanted > self.history())?;
        let oldest = self.locate(wanted.min(self.pinned))?.wave;
        if oldest <= self.history().max(self.expiry.decided()) {
            return None;
        }
        self.expiry.logged.push_back((wave, oldest));
        Some(LogCommand::Expire(oldest))
    }

    /// Acts on the decisions up to this wave.
    pub fn on_expiry_saved(&mut self, saved: Wave) {
        while let Some((_, oldest)) = self.expiry.logged.pop_front_if(|(wave, _)| *wave <= saved) {
            self.bookmarks.drain(..self.count_before(oldest));
        }
    }

    /// How many bookmarks are to go once all decisions are saved.
    pub(super) fn count_expiring(&self) -> usize {
        self.count_before(self.expiry.decided())
    }

    fn count_before(&self, oldest: Wave) -> usize {
        self.bookmarks.partition_point(|bookmark| bookmark.wave <= oldest).saturating_sub(1)
    }

    /// Lets go of the history that is gone already. What no named sink needs is to follow, if it is older than
    /// `time_ms` or crowds the disks.
    pub fn expire(&mut self, time_ms: u64, crowded_through: Wave, dropped_through: Wave, expired_through: Wave) {
        while self.bookmarks.len() > 1 && (self.kept() < dropped_through || self.history() < expired_through) {
            self.bookmarks.pop_front();
        }
        let stretches = self.bookmarks.iter().zip(self.bookmarks.range(1..));
        let unwanted = stretches.take_while(|(first, next)| next.time_ms <= time_ms || first.floor < crowded_through);
        self.expiry.wanted = unwanted.last().map_or(0, |(_, next)| next.wave);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::context::Context;
    use crate::protocol::block::samples::block;
    use crate::protocol::checkpoint::Checkpoint;

    /// With checkpoints of the waves 10, 20 and 30.
    fn leader(cx: &Context, blocks: &[Block]) -> Checkpoints {
        let bookmark = |wave| Checkpoint::for_tests(wave, vec![]).bookmark(wave + 1);
        Checkpoints::new(cx, Checkpoint::for_tests(30, vec![bookmark(10), bookmark(20)]), bookmark(30), 30, blocks)
    }

    #[test]
    fn history_goes_only_once_the_decision_is_saved_and_the_next_leader_finds_that() {
        let mut cx = Context::for_tests();
        let mut first = leader(&cx, &[]);
        first.expire(99, 0, 0, 0);
        first.hold(25);
        let log_commands = Vec::from_iter(first.decide_expiry(40));
        for mut checkpoints in [first, leader(&cx, &[Block { log_commands, ..block(40, 1, 1) }])] {
            for (saved, history) in [(39, 10), (40, 20)] {
                checkpoints.on_saved(&mut cx, saved);
                assert_eq!(checkpoints.history(), history);
            }
        }
    }
}
