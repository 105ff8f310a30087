//! Admits writes only against *credit*: the room that the disks have beside the reserve for a whole checkpoint.
//!
//! Nodes report what their disks really hold, without the blobs of unsaved checkpoints. The leader adds only what they
//! cannot know yet: the blocks on their way, what it has allowed a checkpoint, and how far the state has grown.

use super::space::Space;
use crate::context::Context;
use crate::control::Leader;
use crate::protocol::block::Block;
use crate::protocol::checkpoint::Checkpoint;
use crate::protocol::message::DiskReport;
use crate::types::Wave;

/// However little the state has lately grown, it may grow as fast as the log, by up to this part of its size.
const SUDDEN_PART: usize = 4;

#[derive(Default)]
pub struct Credit {
    /// The batches that are in the log since the term's first checkpoint, and up to where it takes more.
    logged: usize,
    logged_max: Option<usize>,
    /// The last checkpoint that was begun, and the latest.
    begun: Mark,
    latest: Option<Mark>,
    /// What the state has gained between the last two checkpoints, for a hundred bytes of batches.
    growth_percent: usize,
    /// The `k` and the number of disks with which the checkpoint that is being collected began.
    sharers: (usize, usize),
    /// Writes are refused for the disks, or for this sink.
    pub is_full: bool,
    pub blocking_sink: Option<String>,
    /// What a whole checkpoint would add to a disk.
    pub state_bytes: Option<u64>,
}

#[derive(Clone, Copy, Default)]
struct Mark {
    wave: Wave,
    logged: usize,
    state: usize,
}

impl Credit {
    /// Takes every block after the checkpoint that the term began with.
    pub fn count(&mut self, block: &Block, batch_bytes: usize) {
        self.logged += batch_bytes + block.blobs.batches.iter().map(|(_, blob_ref)| blob_ref.len).sum::<usize>();
        self.logged += block.interim_bytes();
        if block.checkpoint {
            self.begun = Mark { wave: block.wave, logged: self.logged, state: 0 };
        }
    }

    /// So many more bytes of batches may be taken. The batch that uses it up is taken whole.
    pub fn left(&self) -> usize {
        self.logged_max.map_or(usize::MAX, |max| max.saturating_sub(self.logged))
    }

    /// What the state may have gained since the latest checkpoint.
    pub(super) fn growth(&self) -> usize {
        let Mark { logged, state, .. } = self.latest.unwrap_or_default();
        let logged = self.logged - logged;
        (logged.saturating_mul(self.growth_percent) / 100).max(logged.min(state / SUDDEN_PART))
    }

    /// Pages take room too if they go straight into stripes.
    fn follow(&mut self, latest: &Checkpoint) {
        if self.latest.is_some_and(|mark| mark.wave == latest.wave) {
            return;
        }
        let named = latest.catalog.stripes.iter().filter(|it| it.retired.is_none()).map(|it| it.coding.len as usize);
        let (wave, state) = (latest.wave, latest.blob_bytes() + named.sum::<usize>());
        let before = *self.latest.get_or_insert(Mark { wave, logged: 0, state });
        if before.wave != wave {
            let logged = if self.begun.wave == wave { self.begun.logged } else { before.logged };
            // A state moves into blobs all at once, and tables merge in steps. So a short log says little.
            let span = (logged - before.logged).max(latest.blob_bytes() / SUDDEN_PART).max(1);
            self.growth_percent = state.saturating_sub(before.state).saturating_mul(100) / span;
            self.latest = Some(Mark { wave, logged, state });
        }
    }
}

impl Leader {
    pub(in crate::control) fn review_credit(&mut self, cx: &mut Context) {
        self.credit.follow(&self.checkpoints.latest);
        let space = self.space();
        let is_unreported = !self.checkpoints.is_idle() || self.changes.is_holding() || self.are_reports_outdated(cx);
        let drawn = if is_unreported { self.checkpoints.allowance.drawn } else { 0 };
        let (k, disks) = (space.k, self.disks().count());
        if !self.checkpoints.is_collecting() {
            self.credit.sharers = (k, disks);
        }
        // Members have gone, so that each of the rest gets more of it. Otherwise the reports only show what it has written.
        let is_at_risk = k < self.credit.sharers.0 || disks < self.credit.sharers.1 || space.spare.is_some();
        if self.checkpoints.is_collecting()
            && !self.changes.is_holding()
            && is_at_risk
            && drawn - self.stripes.covered_bytes(k).min(drawn) > space.for_checkpoint()
        {
            self.checkpoints.give_up(cx);
            self.heartbeats.hasten();
        }
        let renewer = &self.checkpoints.renewer;
        // A keeper's disk takes all of a batch, and each disk its share of what that adds to the state.
        let price = space.k + self.credit.growth_percent.div_ceil(100).max(1);
        // While renewal is put off, no checkpoint would free any room, so writes need not wait for one.
        let credit = |space: Space| match renewer.wants_whole && renewer.is_stuck(space) && !space.is_put_off {
            true => 0,
            false => space.for_log(drawn, renewer.is_whole).div_ceil(price),
        };
        let (mut left, mut is_full) = (credit(space), credit(space.without_sinks()) == 0);
        if self.reserves.are_in_use() {
            let holds_history = |disk: DiskReport| disk.is_full && disk.is_tight;
            left = 0;
            is_full |= self.sink_behind_floor().is_none() || !self.disks().any(holds_history);
        }
        let unreported = self.replicator.bytes() + self.sequencer.assembly.bytes;
        self.credit.logged_max = Some(self.credit.logged.saturating_add(left).saturating_sub(unreported));
        self.credit.blocking_sink = self.retention.sink_backlog.furthest.clone().filter(|_| left == 0 && !is_full);
        self.credit.is_full = is_full;
        self.credit.state_bytes = (self.disks().count() > 0).then_some((space.state / space.k) as u64);
    }
}
