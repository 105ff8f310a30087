//! Keeps a node's history within the space that its disk really has.
//!
//! As the disk fills, the node first asks the leader to let go of what no named sink needs, and then to refuse writes.
//! Past its budget it deletes what the leader has just said that no named sink is owed, and nothing else. If that is
//! not enough, its disk is full. See `journal/owed-history.md`.

use super::outlook::RoomOutlook;
use super::{Store, Stored};
use crate::context::{Context, DiskError, DiskFault, DiskOp, Measure, Output};
use crate::protocol::message::DiskReport;
use crate::protocol::view::{DiskGrant, Marks};
use crate::types::timeout::{BEHIND, REVIEW_US};
use crate::types::{Micros, Term, Wave};
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;

/// History goes a segment at a time, so a small disk needs small ones.
const SEGMENTS_MIN: u64 = 32;
/// Renewal itself takes room, so it is asked for once this part of the disk cannot be deleted.
const PINNED_PART: u64 = 4;
/// Blocks leave this part of the reserve to promises and rosters.
const ELECTIONS_PART: u64 = 8;
/// A drain or an election writes the state again, so `history_disk_bytes` leaves out this many shares of it.
const STATE_SHARES: u64 = 3;
/// History is about to go once less than this part of the budget is free. A disk that gains as much has grown.
const MARGIN_PART: u64 = 8;
const ROOM_BITS: u32 = 6;
const SEGMENT_BYTES_MIN: u64 = 4 << 10;
/// The size of a wave on disk is a mean over about this many, and is guessed until the first is written.
const RECENT_WAVES: u64 = 64;
const WAVE_BYTES_GUESSED: u64 = 2 << 10;

/// What a node has no room for. It is stored, in a summary, so that the next run can tell deletions from rot.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Shortage {
    dropped_through: Wave,
    /// These go next, unless a named sink is owed them. A full disk must delete before it can write that it has.
    due_through: Wave,
    /// What history could take at most.
    capacity: u64,
}

#[derive(Default)]
pub(super) struct Budget {
    /// What the segments take and what is free beside them, with no more of the reserve than this room calls for.
    room: Option<u64>,
    /// The same with all of the reserve.
    end: u64,
    /// `Micros::MAX` while a measure is under way.
    measure_due_us: Micros,
    /// The newest segment with a record as that measure began.
    measured_segment: Option<u64>,
    /// What the recent waves took together.
    recent_bytes: Option<u64>,
    /// What is older than the latest checkpoint and kept for its blobs. That is state, and not history.
    state_bytes: u64,
    pub wants_renewal: bool,
    /// While renewal is put off, so much stays free for it, or holds only history.
    renewal_bytes: u64,
    /// Since it last found no room, it has synced no block that had any.
    pub is_full: bool,
    crowded_through: Wave,
    tight_through: Wave,
    full_through: Wave,
    /// The leader's latest, with the term and the time in which it was sent, and when it came.
    grant: DiskGrant,
    granted: (Term, Micros),
    grant_heard_us: Option<Micros>,
    /// How much of what named sinks are owed was no whole copy at the last measure.
    coded_bytes: u64,
    /// See [`HistoryRoom`](crate::protocol::repair::HistoryRoom).
    pub recut_bytes: Option<[u64; 2]>,
    /// The last wave that was deleted, and the budget at that time.
    dropped: (Wave, u64),
    /// The last that was deleted for `history_disk_bytes`.
    exceeded_through: Wave,
    /// That of the last summary.
    pub noted: Option<Shortage>,
    has_warned: bool,
    /// The fragments that last had no room, until some have.
    refused_bytes: u64,
    /// All that was ever refused. It is kept free, up to a quarter of the room, since each checkpoint may bring as much again.
    headroom: u64,
    /// The last refill was turned down, since it would fit only in place of what named sinks are owed.
    pub awaits_sinks: bool,
    /// A checkpoint of this wave or a later one may make room for a refill that was refused.
    wanted_checkpoint: Wave,
    outlook: RoomOutlook,
    /// What the fragments of stripes take of the same disk.
    cold_bytes: u64,
}

impl Budget {
    /// For history that no named sink needs.
    fn limit(&self, cx: &Context) -> u64 {
        self.disk_limit().min(cx.settings.history_bytes().saturating_add(self.state_bytes))
    }

    fn disk_limit(&self) -> u64 {
        let kept_free = |room: u64| self.refused_bytes.max(self.headroom.min(room / 4));
        self.room.map_or(u64::MAX, |room| DiskReport::budget_of(room).saturating_sub(kept_free(room)))
    }

    fn capacity(&self, cx: &Context) -> u64 {
        self.room.unwrap_or(u64::MAX).min(cx.settings.history_disk_bytes.unwrap_or(u64::MAX))
    }

    /// Whether the run that noted this shortage was to delete a segment with this last wave.
    pub fn explains(&self, cx: &Context, shortage: Shortage, last_wave: Wave) -> bool {
        last_wave <= shortage.due_through.min(self.fresh_grant(cx).unowed_through).max(shortage.dropped_through)
    }

    /// Goes on without the waves up to this one, if the shortage lasts. Returns whether it does.
    pub fn resume(&mut self, cx: &Context, Shortage { capacity, .. }: Shortage, last_wave: Wave) -> bool {
        let lasts = self.capacity(cx).saturating_sub(capacity) <= capacity / MARGIN_PART;
        if lasts {
            self.dropped = self.dropped.max((last_wave, self.disk_limit().min(self.set_limit(cx))));
        }
        lasts
    }

    fn set_limit(&self, cx: &Context) -> u64 {
        cx.settings.history_disk_bytes.unwrap_or(u64::MAX).saturating_add(self.state_bytes)
    }

    /// A node that is out of touch acts on none, since a sink may have made its first commit meanwhile.
    fn fresh_grant(&self, cx: &Context) -> DiskGrant {
        let is_fresh = self.grant_heard_us.is_some_and(|heard_us| !cx.is_past(heard_us, BEHIND));
        if is_fresh { self.grant } else { DiskGrant::default() }
    }

    pub fn segment_bytes(&self, cx: &Context) -> u64 {
        (self.limit(cx) / SEGMENTS_MIN).max(SEGMENT_BYTES_MIN).min(cx.settings.segment_bytes)
    }

    pub fn measure_soon(&mut self) {
        if self.measure_due_us < Micros::MAX {
            self.measure_due_us = 0;
        }
    }

    fn recent_bytes(&self) -> u64 {
        self.recent_bytes.unwrap_or(RECENT_WAVES * WAVE_BYTES_GUESSED)
    }

    pub fn on_synced(&mut self, bytes: u64, waves: usize) {
        let waves = waves as u64;
        self.recent_bytes = Some((self.recent_bytes() + bytes) * RECENT_WAVES / (RECENT_WAVES + waves));
    }

    /// The node has no room for the waves up to this one.
    pub fn dropped_through(&self) -> Wave {
        self.dropped.0
    }
}

impl Store {
    /// Other programs may fill the disk too, or delete from it.
    pub fn on_measured(&mut self, cx: &mut Context, measure: Result<Measure, DiskError>) {
        self.budget.measure_due_us = cx.mono_us() + REVIEW_US;
        match measure {
            Ok(Measure { room, reserve, segments }) => {
                if let Some(room) = room {
                    self.budget.end = room.saturating_add(reserve);
                    self.budget.room = Some(room.saturating_add(reserve.min(Measure::reserve_of(self.budget.end))));
                }
                self.review_outlook(cx);
                self.budget.measured_segment.into_iter().for_each(|newest| self.on_listed(cx, newest, &segments));
            }
            Err(DiskError { fault: DiskFault::Missing, text }) => cx.output(Output::Halt(Err(format!(
                "{text}: start the node again, and it gets its share back from the others"
            )))),
            Err(_) => {}
        }
    }

    /// The room changes with what the stripes take. `None` while their files are being changed.
    pub fn on_cold_bytes(&mut self, bytes: Option<u64>) {
        let budget = &mut self.budget;
        if let Some(bytes) = bytes.filter(|&it| it != budget.cold_bytes && budget.measure_due_us < Micros::MAX) {
            (budget.cold_bytes, budget.measure_due_us) = (bytes, 0);
        }
    }

    /// It leaves out what the next whole checkpoint would free.
    fn review_outlook(&mut self, cx: &Context) {
        let DiskGrant { unowed_through, state_bytes, .. } = self.budget.fresh_grant(cx);
        let Some((room, state)) = self.budget.room.zip(state_bytes) else { return };
        let Stored { index, floor, .. } = &self.state;
        let owed = index.bytes_after(unowed_through.min(*floor)) - index.bytes_after(*floor);
        self.budget.outlook.note(cx.mono_us(), DiskReport::left_of(room, owed + state, state));
    }

    /// Until more than a minority of the members' disks have no room for writes.
    pub fn minutes_left(&self, cx: &Context) -> Option<u32> {
        self.budget.fresh_grant(cx).minutes_left
    }

    /// Heartbeats may come twice or out of order. Of two from one instant, the lower has heard of a first commit.
    pub fn on_grant(&mut self, cx: &Context, sent: (Term, Micros), grant: DiskGrant) {
        let budget = &mut self.budget;
        let known = budget.grant_heard_us.map(|_| (budget.granted, Reverse(budget.grant.unowed_through)));
        if Some((sent, Reverse(grant.unowed_through))) > known {
            (budget.grant, budget.granted, budget.grant_heard_us) = (grant, sent, Some(cx.mono_us()));
        }
    }

    /// Deletes what the history on offer does not need, and what there is no room for unless a named sink is owed it.
    pub fn trim(&mut self, cx: &mut Context, Marks { history, kept, given_up, recut, .. }: Marks) {
        if cx.mono_us() >= self.budget.measure_due_us {
            (self.budget.measure_due_us, self.budget.measured_segment) =
                (Micros::MAX, self.state.index.newest_segment());
            cx.output(Output::Disk(DiskOp::Measure));
            let Stored { index, blob_index, floor, .. } = &self.state;
            let after = self.budget.grant.unowed_through;
            self.budget.coded_bytes =
                if after < *floor { index.coded_bytes_after(after, blob_index.coded_states()) } else { 0 };
            let is_draining = self.roster().is_some_and(|roster| roster.members.iter().any(|it| it.draining));
            self.budget.recut_bytes = is_draining.then(|| self.recut_bytes(cx));
        }
        let pinned = self.state.index.bytes_after(self.state.floor);
        self.budget.state_bytes = pinned - self.state.index.bytes_after(self.checkpoint());
        self.budget.wants_renewal = self.budget.room.is_some_and(|room| pinned > room / PINNED_PART);
        let (usual, limit) = (self.budget.limit(cx), self.budget.disk_limit());
        let set_limit = self.budget.set_limit(cx);
        // With much more room than it had, the node takes its share back.
        if self.has_room(cx) && limit.min(set_limit) / 2 > self.budget.dropped.1 {
            self.budget.dropped = (0, 0);
        }
        self.state.expired_through = self.state.expired_through.max(history);
        self.state.inventory.forget_through(kept);
        self.give_up_outdated(cx, usual / 2);
        self.drop_replaced(cx, kept, recut);
        while self.drop_segment(cx, kept, limit.min(set_limit)).is_some() {}
        let swept = self.sweep(cx, given_up);
        // No history is to go for segments that are about to be replaced.
        let passing = self.given_up_bytes() + swept;
        let is_planted = crate::types::planted!(cx, OwedHistoryDeleted);
        let unowed = if is_planted { Wave::MAX } else { self.budget.fresh_grant(cx).unowed_through };
        let own_limit = limit.min(set_limit.saturating_add(passing));
        while self.state.index.bytes() > own_limit && self.shed_segment(cx, unowed, limit.min(set_limit)).is_some() {}
        // Here alone a named sink's history goes, on the operator's word.
        let shares = self.budget.fresh_grant(cx).state_bytes.map_or(u64::MAX, |bytes| bytes * STATE_SHARES);
        let beside = shares.saturating_sub(self.budget.state_bytes).saturating_add(passing);
        while self.state.index.bytes() > set_limit.saturating_add(beside)
            && let Some(last_wave) = self.shed_segment(cx, Wave::MAX, set_limit)
        {
            self.budget.exceeded_through = self.budget.exceeded_through.max(last_wave);
        }
        let due_through = self.state.index.excess_through(own_limit - own_limit / MARGIN_PART);
        self.state.shortage = (due_through.max(self.budget.dropped.0) > kept).then(|| self.shortage(cx, due_through));
        let lacks_room = self.budget.dropped.0 > kept || self.budget.awaits_sinks;
        if lacks_room && !std::mem::replace(&mut self.budget.has_warned, true) {
            let limit = limit.min(set_limit);
            cx.warn(
                "disk_small",
                format!("this node has room for {limit} bytes, and leaves older history to the others"),
            );
        }
        cx.disk_waves = usual.saturating_mul(RECENT_WAVES) / self.budget.recent_bytes().max(1);
        let (index, full) = (&self.state.index, DiskReport::full_of(limit));
        let excess_through = |bytes: u64| index.excess_through(bytes.saturating_add(passing).min(limit));
        self.budget.crowded_through = index.excess_through(usual / 4 * 3 + passing);
        (self.budget.tight_through, self.budget.full_through) =
            (excess_through(full.saturating_sub(self.budget.grant.state_bytes.unwrap_or(0))), excess_through(full));
    }

    fn recut_bytes(&self, cx: &Context) -> [u64; 2] {
        let Stored { index, blob_index, floor, .. } = &self.state;
        let unowed = index.bytes() - index.bytes_after(self.budget.grant.unowed_through.min(*floor));
        let spare = super::replaced::crowded_by_narrowing(self.budget.limit(cx) / 2).saturating_sub(index.bytes());
        // What named sinks are owed never gives way, and the leader checks its room apart.
        let spare =
            if unowed < self.budget.segment_bytes(cx).min(index.bytes() / SEGMENTS_MIN) { u64::MAX } else { spare };
        [index.coded_bytes_after(0, blob_index.coded_states()), spare]
    }

    fn shortage(&self, cx: &Context, due_through: Wave) -> Shortage {
        Shortage { dropped_through: self.budget.dropped.0, due_through, capacity: self.budget.capacity(cx) }
    }

    /// Deletes a segment that the cluster still offers. If the last summary did not foresee that, the next comes at once.
    fn shed_segment(&mut self, cx: &mut Context, through: Wave, room: u64) -> Option<Wave> {
        let last_wave = self.drop_segment(cx, through, room)?;
        self.state.shortage = Some(self.shortage(cx, self.state.shortage.map_or(0, |it| it.due_through)));
        self.owes_summary |= !self.budget.noted.is_some_and(|it| self.budget.explains(cx, it, last_wave));
        Some(last_wave)
    }

    /// Drops the queued fragments if they would take the disk's last room. That is kept for elections, for the record
    /// of a later checkpoint, and for blocks that no majority could save otherwise. Returns whether the next record may
    /// draw on the reserve.
    pub(super) fn admit_queue(&mut self, cx: &mut Context) -> bool {
        if self.queue_bytes == 0 {
            return true;
        }
        let (bytes, grant) = (self.queue_bytes as u64, self.budget.fresh_grant(cx));
        if self.make_room_for(cx, bytes) {
            self.budget.refused_bytes = 0;
            return grant.may_use_reserve && self.state.blob_index.is_idle();
        }
        (self.budget.refused_bytes, self.budget.is_full) = (bytes, true);
        self.on_failure(cx, "it has no room");
        self.state.blob_index.drop_queue();
        self.queue_bytes = self.queue.iter().map(|fragment| fragment.bytes.len()).sum();
        if !grant.may_use_reserve || !self.leaves_reserve(self.queue_bytes as u64, ELECTIONS_PART) {
            (self.queue, self.queued_acks, self.queue_bytes) = (vec![], vec![], 0);
        }
        self.budget.headroom += bytes - self.queue_bytes as u64;
        true
    }

    /// Returns whether so many more bytes fit. The leader counts history as free, and a burst may come between two ticks.
    pub fn make_room_for(&mut self, cx: &mut Context, bytes: u64) -> bool {
        let (room, unowed) = (self.budget.room.unwrap_or(u64::MAX), self.budget.fresh_grant(cx).unowed_through);
        let fits = |kept: u64| kept + bytes <= DiskReport::usable_of(room);
        while !fits(self.state.index.bytes())
            && fits(self.state.index.bytes_after(self.synced.floor))
            && self.shed_segment(cx, unowed, self.budget.disk_limit()).is_some()
        {}
        self.has_room_for(bytes)
    }

    /// Whether this part of the reserve is left after so many more bytes.
    fn leaves_reserve(&self, bytes: u64, part: u64) -> bool {
        let Budget { room, end, .. } = self.budget;
        room.is_none() || self.state.index.bytes() + bytes + Measure::reserve_of(end) / part <= end
    }

    pub fn has_room_for(&self, bytes: u64) -> bool {
        let Some(room) = self.budget.room else { return true };
        let (index, renewal) = (&self.state.index, self.budget.renewal_bytes);
        let allows_renewal = || index.bytes_after(self.state.floor) + bytes + renewal <= DiskReport::usable_of(room);
        index.bytes() + bytes <= DiskReport::usable_of(room) && (renewal == 0 || allows_renewal())
    }

    /// Call it once a block is synced.
    pub(super) fn on_block_synced(&mut self) {
        self.budget.is_full &= self.budget.refused_bytes > 0;
    }

    /// What frees more than it takes may have half of the last room.
    pub(super) fn has_last_room_for(&self, bytes: u64) -> bool {
        self.budget
            .room
            .is_none_or(|room| self.state.index.bytes() + bytes <= room.midpoint(DiskReport::usable_of(room)))
    }

    fn crowds_renewal(&self) -> bool {
        let Budget { room, renewal_bytes, .. } = self.budget;
        let is_near = |room| self.state.index.bytes_after(self.state.floor) + renewal_bytes > room / 16 * 13;
        renewal_bytes > 0 && room.is_some_and(is_near)
    }

    pub(super) fn keep_for_renewal(&mut self, bytes: u64) {
        // While it counts as failing, the others get larger shares.
        if std::mem::replace(&mut self.budget.renewal_bytes, bytes) > 0 && bytes == 0 && self.budget.is_full {
            self.failed_us = None;
        }
    }

    /// Whether a full disk could delete more once it has recorded the latest floor.
    pub(super) fn must_record_checkpoint(&self) -> bool {
        self.budget.refused_bytes > 0 && self.synced.floor < self.state.floor.min(self.budget.grant.unowed_through)
    }

    /// Whether so much more that cannot be deleted leaves the reserve for a whole checkpoint, which would free it.
    pub(super) fn claim_for_refill(&mut self, bytes: u64) -> bool {
        let pinned = self.state.index.bytes_after(self.state.floor).saturating_sub(self.unsaved_bytes());
        let Budget { renewal_bytes, grant, .. } = self.budget;
        let state = if renewal_bytes > 0 { renewal_bytes } else { grant.state_bytes.unwrap_or(0) };
        let has_room = self.budget.room.is_none_or(|room| bytes <= DiskReport::left_of(room, pinned, state));
        if !has_room {
            self.budget.wanted_checkpoint = self.synced.checkpoint + 1;
        }
        has_room
    }

    /// Whether so much more old history fits the budget, once all is deleted that may be.
    pub(super) fn has_room_for_refill(&self, cx: &Context, bytes: usize) -> bool {
        let unowed = self.budget.fresh_grant(cx).unowed_through;
        unowed >= self.state.floor || self.state.index.bytes_after(unowed) + bytes as u64 <= self.budget.disk_limit()
    }

    fn drop_segment(&mut self, cx: &mut Context, through: Wave, room: u64) -> Option<Wave> {
        // The newest segment with a record holds the promise and the roster.
        let newest = self.state.index.newest_segment()?;
        let (segment, last_wave) = self.state.index.oldest_through(through.min(self.synced.floor), newest)?;
        self.delete(cx, segment);
        cx.debug("history_deleted", format!("up to wave {last_wave}"));
        self.budget.dropped = self.budget.dropped.max((last_wave, room));
        Some(last_wave)
    }

    pub(super) fn delete(&mut self, cx: &mut Context, segment: u64) {
        cx.output(Output::Disk(DiskOp::Delete { segment }));
        self.state.index.forget(segment);
        self.state.blob_index.forget(segment);
        self.state.scrub.forget(segment);
        self.state.ledger.forget(segment);
        self.outdated.remove(&segment);
        self.surplus.remove(&segment);
        cx.debug("segment_deleted", String::new());
    }

    pub fn disk_report(&self, cx: &Context) -> DiskReport {
        let is_frozen = self.appending.as_ref().is_some_and(|append| cx.since(append.since_us) > BEHIND.base_us);
        // Other programs change it a little all the time, and the leader counts again after each change.
        let rounded = |room: u64| room & (u64::MAX << (room | 1).ilog2().saturating_sub(ROOM_BITS));
        let room = rounded(self.budget.room.unwrap_or(u64::MAX));
        let part = (DiskReport::usable_of(room) / u64::from(u8::MAX)).max(1);
        // The leader knows what it has allowed a checkpoint that is under way, and any other is swept.
        let unsaved = self.unsaved_bytes();
        let parts_beside = |wave: Wave| {
            let parts = self.state.index.bytes_after(wave).saturating_sub(unsaved).div_ceil(part);
            u8::MAX - u8::try_from(parts).unwrap_or(u8::MAX)
        };
        let unowed = self.budget.grant.unowed_through.min(self.state.floor);
        DiskReport {
            room,
            checkpoint: self.checkpoint(),
            free_part: parts_beside(self.state.floor),
            spare_part: parts_beside(unowed),
            coded_part: u8::try_from(self.budget.coded_bytes / part).unwrap_or(u8::MAX),
            unswept_part: u8::try_from(unsaved / part).unwrap_or(u8::MAX),
            minutes_left: self.budget.outlook.minutes_left.map(|minutes| rounded(minutes.into()) as u32),
            is_full: self.budget.is_full,
            is_reserve_low: self.budget.is_full && !self.leaves_reserve(0, 2),
            is_stuck: is_frozen || (self.has_failed && !self.has_room(cx)),
            is_tight: unowed < self.budget.tight_through.min(self.state.floor),
            crowded_through: self.budget.crowded_through,
            tight_through: self.budget.tight_through,
            full_through: self.budget.full_through,
            dropped_through: self.budget.dropped_through(),
            exceeded_through: self.budget.exceeded_through,
            expired_through: self.state.expired_through,
            wanted_checkpoint: self.budget.wanted_checkpoint,
            wanted_floor: self.state.scrub.wanted_floor,
            wants_renewal: self.budget.wants_renewal,
            crowds_renewal: self.crowds_renewal(),
            is_failing: is_frozen || !self.has_room(cx) || !self.leaves_reserve(0, 2),
        }
    }
}
