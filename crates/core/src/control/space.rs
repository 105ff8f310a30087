//! Keeps room on the disks for the checkpoint that frees them.
//!
//! Nothing after the floor can be deleted, and only a *whole* checkpoint, which writes all state again, is sure to raise
//! it. So any other checkpoint, and a change of the graph, may write only what leaves room for a whole one.

use super::Leader;
use crate::context::Context;
use crate::protocol::message::DiskReport;
use crate::protocol::view::GivenUp;
use crate::types::Wave;
use crate::types::roster::{Role, minority};
use crate::types::timeout::BEHIND;

/// A state of less than this part of a disk is renewed bit by bit long before room is short.
const SMALL_PART: usize = 16;
/// The log calls for a whole checkpoint only once that would free this part of the state's size.
const FREED_PART: usize = 64;
/// A writer need not ask for its share of this part of an allowance.
const UNASKED_PART: usize = 32;

/// What the disks have, counted in bytes of state.
#[derive(Clone, Copy)]
pub struct Space {
    state: usize,
    /// What the state takes of this room with all members there. While some are away or failing, each of the rest gets more.
    usual: usize,
    usable: usize,
    /// What is empty, or holds only history.
    free: usize,
}

impl Space {
    const AMPLE: Self = Self { state: 0, usual: 0, usable: usize::MAX, free: usize::MAX };

    /// Whether room is kept for a whole checkpoint. That is so for as long as one fits.
    pub fn keeps_room(self) -> bool {
        (self.usable / SMALL_PART..=self.free).contains(&self.state) && self.state > 0
    }

    /// Whether a whole checkpoint fits only once more members take their shares.
    pub fn awaits_members(self) -> bool {
        self.state > self.free && self.usual < self.state
    }

    /// What checkpoints and the log may take before a whole checkpoint is due. The disks keep a margin too, for a state
    /// that grows and for a checkpoint that is given up.
    pub fn slack(self) -> usize {
        if self.awaits_members() {
            return self.free.saturating_sub(self.usual / 4 * 5);
        } else if !self.keeps_room() {
            return usize::MAX;
        }
        let spare = self.usable.saturating_sub(2 * self.state);
        // A quarter of the state between whole checkpoints is the rate of renewal on any crowded disk.
        let margin = (spare - (spare / 2).min(self.state / 4)).min(self.state / 4 * 5);
        self.free.saturating_sub(self.state + margin)
    }

    /// Whether it is too little to renew the state bit by bit. That frees nothing before its end.
    pub fn is_tight(self) -> bool {
        self.slack() < self.state
    }

    /// What a change of the graph may write. A small one is possible on any disks.
    pub fn for_change(self) -> usize {
        self.free.saturating_sub(self.state / 8 * 9).max(self.free / SMALL_PART)
    }

    /// What a checkpoint may write while the disks are full of a named sink's history. A larger one waits for the sink.
    pub fn beside_arrears(self) -> usize {
        self.usable / (2 * SMALL_PART)
    }

    /// Whether a whole checkpoint fits, and would free more than a little.
    pub fn has_garbage(self) -> bool {
        self.keeps_room() && self.usable - self.free > self.state / 8 * 9
    }
}

/// What one checkpoint may yet write into blobs, with the change of the graph that it is for.
#[derive(Clone, Copy, Default)]
pub struct Allowance {
    bytes: usize,
    left: usize,
}

impl Allowance {
    pub fn new(bytes: usize) -> Self {
        // Both the cells and the transfers have a part that they do not ask for.
        Self { bytes, left: bytes - bytes / UNASKED_PART * 2 }
    }

    /// What each of so many writers may write without asking.
    pub fn unasked(self, writers: usize) -> usize {
        self.bytes / UNASKED_PART / writers.max(1)
    }

    pub fn covers(self, bytes: usize) -> bool {
        bytes <= self.left
    }

    /// Takes nothing if less is left.
    pub fn draw(&mut self, bytes: usize) -> bool {
        self.left.checked_sub(bytes).map(|left| self.left = left).is_some()
    }
}

impl Leader {
    fn disks(&self) -> impl Iterator<Item = DiskReport> {
        let members = self.membership.roster.members.iter();
        let present = members.filter(|member| member.role != Role::Learner && self.peers.is_up(member.id));
        present.filter_map(|member| self.retention.disk(member.id))
    }

    /// That of the fullest disk among those that it takes to save a blob.
    pub(super) fn space(&self) -> Space {
        let (Some(view), roster) = (&self.told.view, &self.membership.roster) else { return Space::AMPLE };
        let k = roster.state_k(|_, member| view.takes_states(member.id));
        let mut disks: Vec<_> = self.disks().map(|disk| (disk.free(), disk.usable())).collect();
        disks.sort_unstable();
        let unneeded = disks.len().saturating_sub(k + minority(roster.members.len()));
        let of_state = |bytes: u64| usize::try_from(bytes).unwrap_or(usize::MAX).saturating_mul(k);
        // A renewal that is put off has a reserve of its own.
        let state = if self.checkpoints.renewer.is_put_off { 0 } else { self.checkpoints.latest.blob_bytes() };
        let usual = state.saturating_mul(k) / roster.state_k(|_, _| true);
        let space = |&(free, usable)| Space { state, usual, usable: of_state(usable), free: of_state(free) };
        disks.get(unneeded).map_or(Space::AMPLE, space)
    }

    /// Whether the next checkpoint waits to hear what the last has taken and freed.
    pub(super) fn awaits_disks(&self, cx: &Context) -> bool {
        let space = self.space();
        let is_outdated = space.state > space.usable / SMALL_PART
            && !cx.is_past(self.checkpoints.saved_us, BEHIND)
            && self.disks().any(|disk| disk.checkpoint < self.checkpoints.saved());
        is_outdated || (!self.has_saved_a_wave() && self.checkpoints.latest.blob_bytes() > 0)
    }

    /// Whether the next checkpoint is a whole one, and has no room before a named sink commits or members return.
    pub(super) fn awaits_room(&self) -> bool {
        let renewer = &self.checkpoints.renewer;
        renewer.wants_whole && (renewer.is_in_vain || self.space().awaits_members())
    }

    /// Whether more writes would take the room that a whole checkpoint needs once all members are back.
    pub(super) fn is_out_of_room(&self) -> bool {
        let space = self.space();
        space.awaits_members()
            && (self.checkpoints.renewer.wants_whole || (self.checkpoints.is_idle() && space.slack() == 0))
    }

    /// Until then a later leader may find blocks that this one has not, and most disks have yet to report.
    fn has_saved_a_wave(&self) -> bool {
        self.sequencer.lineage.origin(self.saver.saved) == Some(self.term)
    }

    /// The checkpoints whose blobs the disks may free.
    pub(super) fn given_up(&self) -> GivenUp {
        if !self.has_saved_a_wave() {
            return GivenUp::default();
        }
        let is_under_way = !self.checkpoints.is_idle() || self.changes.is_holding();
        let before = if is_under_way { self.checkpoints.started() } else { Wave::MAX };
        GivenUp { after: self.checkpoints.completed(), before: before.min(self.saver.saved + 1) }
    }

    pub(super) fn review_space(&mut self, cx: &Context) {
        // On the smallest disks a whole checkpoint leaves no slack either, and the next at once would free nothing.
        let is_due = |space: Space| {
            space.keeps_room() && space.slack() == 0 && self.checkpoints.renewer.owed_bytes > space.state / FREED_PART
        };
        if self.checkpoints.is_idle() && is_due(self.space()) && !self.awaits_disks(cx) {
            self.checkpoints.seal(self.sequencer.last + 1);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn whatever_is_allowed_leaves_room_for_a_whole_checkpoint() {
        let state = 1 << 20;
        for usable in (state / 2 * 5..16 * state).step_by(state / 7) {
            for free in (state / 16 * 19..=usable - state).step_by(state / 11) {
                let space = Space { state, usual: state, usable, free };
                assert!(free - space.slack() >= state && free - space.for_change() >= state);
            }
            assert!(Space { state, usual: state, usable, free: usable - state }.slack() >= state / 4);
        }
    }
}
