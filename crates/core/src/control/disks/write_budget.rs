//! Admits writes only while the disks keep their room, counting what the nodes have yet to report.
//!
//! A node cannot tell the blobs of a checkpoint that is under way from other bytes. So until that is reported as saved,
//! the leader goes by the room at its start, less the log since.

use super::space::Space;
use crate::context::Context;
use crate::control::Leader;
use crate::protocol::message::DiskReport;
use crate::types::timeout::BEHIND;

/// All is in bytes of one disk.
#[derive(Default)]
pub struct WriteBudget {
    /// What this leader has put into the log, and up to where it takes writes.
    logged: usize,
    logged_max: Option<usize>,
    start: Option<Start>,
    /// Writes are refused for the disks, or for this sink.
    pub is_full: bool,
    pub blocking_sink: Option<String>,
    /// What a whole checkpoint would add.
    pub state_bytes: Option<u64>,
}

/// How things were as the last checkpoint began.
struct Start {
    logged: usize,
    free: usize,
    spare: Option<usize>,
}

impl WriteBudget {
    pub fn count(&mut self, bytes: usize) {
        self.logged += bytes;
    }

    /// Whether a wave that has so many bytes may take more.
    pub fn admits(&self, bytes: usize) -> bool {
        self.logged_max.is_none_or(|max| self.logged + bytes < max)
    }

    pub fn on_checkpoint(&mut self, Space { k, free, spare, .. }: Space) {
        self.start = Some(Start { logged: self.logged, free: free / k, spare: spare.map(|spare| spare / k) });
    }

    /// Without what the checkpoint has written. Both the reports and the count may only fall short of that.
    fn correct(&self, mut space: Space) -> Space {
        if let Some(start) = &self.start {
            let k = space.k;
            let left = |bytes: usize| bytes.saturating_sub(self.logged - start.logged).saturating_mul(k);
            space.free = space.free.max(left(start.free));
            space.spare = space.spare.map(|spare| spare.max(left(start.spare.unwrap_or(start.free))));
        }
        space
    }
}

impl Leader {
    pub(in crate::control) fn review_write_budget(&mut self, cx: &mut Context) {
        let is_reported = || {
            cx.is_past(self.checkpoints.saved_us, BEHIND)
                || self.disks().all(|disk| disk.checkpoint >= self.checkpoints.saved())
        };
        if self.checkpoints.is_idle() && !self.changes.is_holding() && is_reported() {
            self.write_budget.start = None;
        }
        let space = self.write_budget.correct(self.space());
        let drawn = if self.write_budget.start.is_some() { self.checkpoints.allowance.drawn } else { 0 };
        // Members have gone, so that each of the rest gets more of it.
        if self.checkpoints.is_collecting() && !self.changes.is_holding() && drawn > space.for_checkpoint() {
            self.checkpoints.give_up(cx);
            self.heartbeats.hasten();
        }
        let renewer = &self.checkpoints.renewer;
        let for_log = |space: Space| match renewer.wants_whole && renewer.is_stuck(space) {
            true => 0,
            false => space.for_log(drawn, renewer.is_whole),
        };
        let (mut left, mut is_full) = (for_log(space) / space.k, for_log(space.without_sinks()) == 0);
        if self.reserves.are_in_use() {
            let holds_history = |disk: DiskReport| disk.is_full && disk.is_tight;
            left = 0;
            is_full |= self.sink_behind_floor().is_none() || !self.disks().any(holds_history);
        }
        let unreported = self.replicator.bytes() + self.sequencer.assembly.bytes;
        self.write_budget.logged_max = Some(self.write_budget.logged.saturating_add(left).saturating_sub(unreported));
        self.write_budget.blocking_sink =
            self.retention.sink_backlog.furthest.clone().filter(|_| left == 0 && !is_full);
        self.write_budget.is_full = is_full;
        self.write_budget.state_bytes = (self.disks().count() > 0).then_some((space.state / space.k) as u64);
    }
}
