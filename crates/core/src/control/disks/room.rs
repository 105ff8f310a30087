//! Keeps the disks from filling while many members are away.
//!
//! What is written then must outlive a minority of the rest, so each gets more than its share of it, up to a whole
//! copy. Disks are sized for the usual share. If they lack room for the larger one, old state is not written again
//! until more members are back, and each disk keeps room for that.

use crate::context::Context;
use crate::control::Leader;
use crate::types::Micros;
use crate::types::roster::Role;
use crate::types::timeout::{BEHIND, LASTING_US};

/// What a disk is to have, in percent of its share.
const AMPLE_PERCENT: u64 = 300;
/// So much is mostly enough. It is relied on once absences last, since without a renewal no rebooted node counts again.
const LEAST_PERCENT: u64 = 150;

#[derive(Default)]
pub struct Room {
    /// What each disk keeps free for a renewal that is put off.
    pub renewal_bytes: u64,
    /// Waves that the disks refused would pile up, and take that room as soon as it is released.
    pub refuses_writes: bool,
    /// How many nodes are up, and since when.
    up: (usize, Micros),
    /// Whether nodes have come or gone since this leader heard a majority.
    has_seen_moves: bool,
}

impl Leader {
    pub(in crate::control) fn review_room(&mut self, cx: &mut Context) {
        let (Some(view), roster) = (&self.announced.view, &self.membership.roster) else { return };
        if self.room.up.0 != view.up.len() {
            self.room.has_seen_moves |= 2 * self.room.up.0 > roster.members.len();
            self.room.up = (view.up.len(), cx.mono_us());
        }
        let state = self.checkpoints.latest.states().filter(|it| it.has_blobs()).map(|it| it.bytes as u64).sum::<u64>();
        let members = || roster.members.iter().filter(|member| member.role != Role::Learner);
        // Absent nodes seldom return at the same moment.
        let is_settled = !self.room.has_seen_moves || cx.since(self.room.up.1) > LASTING_US;
        let percent = if is_settled { LEAST_PERCENT } else { AMPLE_PERCENT };
        let usual_k = roster.state_k(|_, _| true);
        // Failing disks lower `k` too. But they may be full, and then only a renewal frees them.
        let k = roster.state_k(|_, member| view.is_up(member.id));
        let present = || members().filter(|member| view.is_up(member.id)).map(|member| self.retention.disk(member.id));
        // With a lower `k` it takes every one of them to save a blob.
        let keeps_room = k < usual_k && present().flatten().any(|disk| disk.room < state * percent / 100 / k as u64);
        self.checkpoints.renewer.is_put_off = keeps_room || (k < usual_k && present().any(|disk| disk.is_none()));
        // Waves are written in whole copies until the nodes that return count again.
        let awaits_resync = keeps_room || self.membership.is_waiting || !cx.is_past(self.room.up.1, BEHIND);
        self.room.refuses_writes =
            present().flatten().any(|disk| disk.crowds_renewal) || (self.room.refuses_writes && awaits_resync);
        if keeps_room && self.room.renewal_bytes == 0 {
            let text = "the disks lack room for the share of the state that they would have without the absent nodes: \
                        until more are back, no node joins, leaves or becomes a replica, and the log only grows";
            cx.warn("renewal_put_off", text.into());
        }
        // Nothing old may be deletable until all is written anew.
        self.room.renewal_bytes = if keeps_room { state.div_ceil(usual_k as u64) } else { 0 };
    }
}
