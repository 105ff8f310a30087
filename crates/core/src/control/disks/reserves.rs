//! Keeps a way out open when no wave can be saved without disks that are full.
//!
//! Each node holds a small *reserve* that no other program can take. Waves without writes may use the first half, so
//! that sinks can go on reading. The rest is for elections, and for the commits and drops that free history.

use crate::context::Context;
use crate::control::Leader;
use crate::protocol::Command;
use crate::protocol::message::{DiskReport, Question};
use crate::types::Wave;
use crate::types::roster::Member;

#[derive(Default)]
pub struct Reserves {
    stage: ReserveStage,
    /// The last wave that was made while they were needed. A disk may have room for a later block, and none for this.
    needed_through: Wave,
}

impl Reserves {
    pub fn are_in_use(&self) -> bool {
        self.stage != ReserveStage::Spared
    }

    pub fn are_low(&self) -> bool {
        self.stage == ReserveStage::Low
    }
}

#[derive(Clone, Copy, Default, PartialEq)]
enum ReserveStage {
    #[default]
    Spared,
    /// Writes are refused.
    InUse,
    /// Waves are held too.
    Low,
}

impl Leader {
    pub(in crate::control) fn review_reserves(&mut self, cx: &mut Context) {
        let saves_without = |is_unable: fn(&DiskReport) -> bool| {
            let is_able = |_, member: &Member| {
                self.peers.answers(member)
                    && self.retention.disk(member.id).is_none_or(|it| !it.is_stuck && !is_unable(&it))
            };
            !self.disks().any(|disk| is_unable(&disk)) || self.membership.roster.spare(is_able).is_some()
        };
        let (is_needed, is_low) = (!saves_without(|disk| disk.is_full), !saves_without(|disk| disk.is_reserve_low));
        if is_needed {
            self.reserves.needed_through = self.sequencer.last;
        }
        let is_in_use = is_needed || self.replicator.saved < self.reserves.needed_through;
        let stage = match (is_in_use, is_low) {
            (false, _) => ReserveStage::Spared,
            (true, false) => ReserveStage::InUse,
            (true, true) => ReserveStage::Low,
        };
        if std::mem::replace(&mut self.reserves.stage, stage) != stage {
            self.heartbeats.hasten();
            match stage {
                ReserveStage::Spared => {}
                ReserveStage::InUse => {
                    cx.warn("reserves_in_use", "too few disks have room, so writes are refused".into())
                }
                ReserveStage::Low => {
                    let text = "too few disks have room, so waves are made only to commit or drop a named sink";
                    cx.warn("reserves_low", text.into())
                }
            }
        }
    }

    /// Whether the last of the reserves is kept for a command that has yet to come.
    pub(in crate::control) fn spares_reserves(&self) -> bool {
        let frees_history = |question: &Question| {
            let (sink, wave) = match question {
                Question::Command(Command::CommitSink { sink, wave, .. }, _) => (sink, *wave),
                Question::Command(Command::DropSink { sink }, _) => (sink, Wave::MAX),
                _ => return false,
            };
            self.dedup_table.sinks.get(sink).is_some_and(|&position| position < wave.min(self.checkpoints.saved()))
        };
        self.reserves.are_low() && !self.questions.iter().any(frees_history)
    }
}
