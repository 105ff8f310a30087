//! Keeps a node's history within the space that its disk really has.
//!
//! As the disk fills, the node first asks the leader to let go of what no named sink needs, then to refuse writes, and
//! then to let go of whatever is oldest. Only after that does it delete unasked. What named sinks are owed may take all
//! usable room, and goes only once that has been short for long. See `journal/small-disks.md`.

use super::{Store, Stored};
use crate::context::{Context, DiskError, DiskFault, DiskOp, Measure, Output};
use crate::protocol::message::DiskReport;
use crate::protocol::view::{Marks, Owed};
use crate::types::timeout::{BEHIND, LASTING_US, REVIEW_US};
use crate::types::{Micros, Wave};
use bytes::Bytes;

/// History goes a segment at a time, so a small disk needs small ones.
const SEGMENTS_MIN: u64 = 32;
/// Renewal itself takes room, so it is asked for once this part of the disk cannot be deleted.
const PINNED_PART: u64 = 4;
/// What sinks are owed is *pressed* once less than this part of the room is left beside it.
const PRESSED_PART: u64 = 128;
/// If the room falls by this part at once, the leader cannot know in time whether it has done so on most disks.
const SHRUNK_PART: u64 = 32;
const ROOM_BITS: u32 = 6;
const SEGMENT_BYTES_MIN: u64 = 4 << 10;
/// The size of a wave on disk is a mean over about this many, and is guessed until the first is written.
const RECENT_WAVES: u64 = 64;
const WAVE_BYTES_GUESSED: u64 = 2 << 10;

#[derive(Default)]
pub(super) struct Budget {
    /// What the segments take and what is free beside them.
    room: Option<u64>,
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
    reserve_bytes: u64,
    /// Since it last found no room, it has synced no block.
    pub is_full: bool,
    crowded_through: Wave,
    tight_through: Wave,
    full_through: Wave,
    doomed_through: Wave,
    /// As the leader last told, and since when that has been pressed.
    owed: Option<Owed>,
    pressed_us: Option<Micros>,
    /// How much of that was no whole copy at the last measure.
    coded_bytes: u64,
    /// When other programs last took much of the room.
    shrunk_us: Option<Micros>,
    /// The last wave that was deleted, and the room at that time.
    dropped: (Wave, u64),
    /// While appends fail: when history is next given up.
    pub shed_due_us: Option<Micros>,
    shed_us: Option<Micros>,
    shedding_helps: bool,
    has_warned: bool,
    /// The fragments that last had no room, until some have.
    refused_bytes: u64,
    /// All that was ever refused. It is kept free, up to a quarter of the room, since each checkpoint may bring as much again.
    headroom: u64,
    /// A checkpoint of this wave or a later one may make room for a refill that was refused.
    wanted_checkpoint: Wave,
}

impl Budget {
    fn limit(&self, cx: &Context) -> u64 {
        self.limit_for_sinks(cx).min(cx.settings.history_bytes().saturating_add(self.state_bytes))
    }

    fn limit_for_sinks(&self, cx: &Context) -> u64 {
        self.room
            .map_or(u64::MAX, |room| {
                DiskReport::budget_of(room).saturating_sub(self.refused_bytes.max(self.headroom.min(room / 4)))
            })
            .min(cx.settings.history_disk_bytes.map_or(u64::MAX, |bytes| bytes.saturating_add(self.state_bytes)))
    }

    /// The waves that may go for lack of room. Such a lack may pass, and may strike all nodes at once.
    fn expendable_through(&self, cx: &Context, remembered: Option<Wave>) -> Wave {
        let is_recent = |since_us: Micros| cx.since(since_us) < LASTING_US;
        // A node that cannot write its promise may never hear what is owed, so it goes by what its disk says.
        let after = if self.is_full { remembered.unwrap_or(Wave::MAX) } else { 0 };
        let Owed { after, is_scarce } = self.owed.unwrap_or(Owed { after, is_scarce: true });
        let is_spared = cx.settings.history_disk_bytes.is_none()
            && (is_scarce || self.shrunk_us.is_some_and(is_recent))
            && self.dropped.0 <= after
            && self.pressed_us.is_none_or(is_recent);
        if is_spared { after } else { Wave::MAX }
    }

    fn owed_after(&self) -> Wave {
        self.owed.map_or(0, |owed| owed.after)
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

    pub fn on_synced(&mut self, cx: &Context, bytes: u64, waves: usize) {
        let waves = waves as u64;
        self.recent_bytes = Some((self.recent_bytes() + bytes) * RECENT_WAVES / (RECENT_WAVES + waves));
        self.shed_due_us = None;
        // A disk that works again soon afterwards was indeed full. Next time it sheds at once.
        self.shedding_helps |= self.shed_us.take().is_some_and(|shed_us| cx.since(shed_us) < REVIEW_US);
    }

    /// The node has no room for the waves up to this one.
    pub fn dropped_through(&self) -> Wave {
        self.dropped.0.max(self.doomed_through)
    }
}

impl Store {
    /// Other programs may fill the disk too, or delete from it.
    pub fn on_measured(&mut self, cx: &mut Context, measure: Result<Measure, DiskError>) {
        self.budget.measure_due_us = cx.mono_us() + REVIEW_US;
        match measure {
            Ok(Measure { room, segments }) => {
                if room.zip(self.budget.room).is_some_and(|(room, before)| room < before - before / SHRUNK_PART) {
                    self.budget.shrunk_us = Some(cx.mono_us());
                }
                self.budget.room = room.or(self.budget.room);
                self.budget.measured_segment.into_iter().for_each(|newest| self.on_listed(cx, newest, &segments));
            }
            Err(DiskError { fault: DiskFault::Missing, text }) => cx.output(Output::Halt(Err(format!(
                "{text}: start the node again, and it gets its share back from the others"
            )))),
            Err(_) => {}
        }
    }

    /// Deletes what the history on offer does not need, and what there is no room for.
    pub fn trim(&mut self, cx: &mut Context, Marks { history, kept, given_up, owed, recut, .. }: Marks) {
        if cx.mono_us() >= self.budget.measure_due_us {
            (self.budget.measure_due_us, self.budget.measured_segment) =
                (Micros::MAX, self.state.index.newest_segment());
            cx.output(Output::Disk(DiskOp::Measure));
            let Stored { index, blob_index, floor, .. } = &self.state;
            let after = owed.map_or(0, |owed| owed.after);
            self.budget.coded_bytes =
                if after < *floor { index.coded_bytes_after(after, blob_index.coded_states()) } else { 0 };
        }
        let pinned = self.state.index.bytes_after(self.state.floor);
        self.budget.state_bytes = pinned - self.state.index.bytes_after(self.checkpoint());
        self.budget.wants_renewal = self.budget.room.is_some_and(|room| pinned > room / PINNED_PART);
        let (usual, limit) = (self.budget.limit(cx), self.budget.limit_for_sinks(cx));
        // With much more room than it had, the node takes its share back.
        if self.has_room(cx) && limit / 2 > self.budget.dropped.1 {
            self.budget.dropped = (0, 0);
        }
        self.state.expired_through = self.state.expired_through.max(history);
        self.state.inventory.forget_through(kept);
        self.give_up_outdated(cx, usual / 2);
        self.drop_replaced(cx, kept, recut);
        while self.drop_segment(cx, kept, limit).is_some() {}
        let swept = self.sweep(cx, given_up);
        // No history is to go for segments that are about to be replaced.
        let passing = self.given_up_bytes() + swept;
        self.review_owed(cx, owed.map(|owed| Owed { after: owed.after.max(kept), ..owed }));
        self.recall_dropped(limit);
        let expendable = self.expendable_through(cx);
        while self.state.index.bytes() > limit && self.drop_segment(cx, expendable, limit).is_some() {}
        if self.budget.dropped.0 > kept && !std::mem::replace(&mut self.budget.has_warned, true) {
            cx.warn(
                "disk_small",
                format!("this node has room for {limit} bytes, and leaves older history to the others"),
            );
        }
        cx.disk_waves = usual.saturating_mul(RECENT_WAVES) / self.budget.recent_bytes().max(1);
        let (index, spares_sinks) = (&self.state.index, cx.settings.history_disk_bytes.is_none());
        let excess_through = |bytes: u64| index.excess_through(bytes.saturating_add(passing).min(limit));
        self.budget.crowded_through = index.excess_through(usual / 4 * 3 + passing);
        // Waves without writes go on for a long time in the room between the last two steps.
        let (full, doomed) =
            if spares_sinks { (DiskReport::full_of(limit), limit / 16 * 15) } else { (limit, limit / 8 * 7) };
        self.budget.doomed_through = excess_through(doomed).min(self.synced.floor).min(expendable);
        if spares_sinks {
            let is_near = index.bytes() + pinned > full;
            let state =
                if is_near { self.state.blob_index.state_bytes(self.state.floor, self.checkpoint()) } else { 0 };
            (self.budget.tight_through, self.budget.full_through) =
                (excess_through(full.saturating_sub(state)), excess_through(full));
        }
    }

    fn expendable_through(&self, cx: &Context) -> Wave {
        self.budget.expendable_through(cx, self.state.owed_after)
    }

    /// A start forgets what was dropped. A full log that lacks the beginning of what is owed has left that to the others.
    fn recall_dropped(&mut self, limit: u64) {
        let Some(Owed { after, .. }) = self.budget.owed else { return };
        if self.budget.dropped.0 <= after && self.state.index.bytes() > limit / 16 * 15 {
            let through = self.state.index.first_stored_after(after).map_or(0, |first| first - 1);
            if after < through && through <= self.synced.floor {
                self.budget.dropped = (through, limit);
            }
        }
    }

    fn review_owed(&mut self, cx: &Context, owed: Option<Owed>) {
        self.budget.owed = owed;
        if let Some(Owed { after, .. }) = owed.filter(|owed| owed.after < self.state.owed_after.unwrap_or(Wave::MAX)) {
            (self.state.owed_after, self.owes_summary) = (Some(after), true);
        }
        let bytes = self.state.index.bytes_after(self.budget.owed_after());
        let is_near = |room: u64| bytes + room / PRESSED_PART > DiskReport::usable_of(room);
        let is_pressed = self.budget.refused_bytes > 0 || self.budget.room.is_some_and(is_near);
        self.budget.pressed_us = is_pressed.then(|| self.budget.pressed_us.unwrap_or(cx.mono_us()));
    }

    /// For the first record of a segment. A summary that names too early a wave only keeps more, so that wave rises
    /// only as a segment begins anyway. Else a sink that comes and goes would begin one each time.
    pub(super) fn next_summary(&mut self) -> Bytes {
        if let Some(owed) = self.budget.owed.filter(|_| !self.owes_summary) {
            self.state.owed_after = Some(owed.after);
        }
        self.owes_summary = false;
        self.state.summary()
    }

    /// Drops the queued fragments if they would take the disk's last room. That is kept for the record of a later
    /// checkpoint, without which nothing could be deleted.
    pub(super) fn keep_reserve(&mut self, cx: &mut Context) {
        if self.queue_bytes == 0 {
            return;
        }
        let bytes = self.queue_bytes as u64;
        // The leader counts history as free, and a burst may come between two ticks.
        let room = self.budget.room.unwrap_or(u64::MAX);
        let fits = |kept: u64| kept + bytes <= DiskReport::usable_of(room);
        while !fits(self.state.index.bytes())
            && fits(self.state.index.bytes_after(self.synced.floor))
            && self.drop_segment(cx, self.expendable_through(cx), self.budget.limit_for_sinks(cx)).is_some()
        {}
        self.budget.refused_bytes = if self.has_room_for(bytes) { 0 } else { bytes };
        if self.budget.refused_bytes > 0 {
            (self.budget.headroom, self.budget.is_full) = (self.budget.headroom + bytes, true);
            self.on_failure(cx, "it has no room");
            (self.queue, self.queued_acks, self.queue_bytes) = (vec![], vec![], 0);
            self.state.blob_index.drop_queue();
        }
    }

    pub(super) fn has_room_for(&self, bytes: u64) -> bool {
        let Some(room) = self.budget.room else { return true };
        let (index, reserve) = (&self.state.index, self.budget.reserve_bytes);
        let leaves_reserve = || index.bytes_after(self.state.floor) + bytes + reserve <= DiskReport::usable_of(room);
        index.bytes() + bytes <= DiskReport::usable_of(room) && (reserve == 0 || leaves_reserve())
    }

    /// What frees more than it takes may have half of the last room.
    pub(super) fn has_last_room_for(&self, bytes: u64) -> bool {
        self.budget
            .room
            .is_none_or(|room| self.state.index.bytes() + bytes <= room.midpoint(DiskReport::usable_of(room)))
    }

    fn nears_reserve(&self) -> bool {
        let Budget { room, reserve_bytes, .. } = self.budget;
        let is_near = |room| self.state.index.bytes_after(self.state.floor) + reserve_bytes > room / 16 * 13;
        reserve_bytes > 0 && room.is_some_and(is_near)
    }

    pub(super) fn set_reserve(&mut self, bytes: u64) {
        // While it counts as failing, the others get larger shares.
        if std::mem::replace(&mut self.budget.reserve_bytes, bytes) > 0 && bytes == 0 && self.budget.is_full {
            self.failed_us = None;
        }
    }

    pub(super) fn must_record_checkpoint(&self) -> bool {
        self.budget.refused_bytes > 0 && self.synced.floor < self.state.floor
    }

    /// A small refill shares its segment with new waves, and so cannot be deleted before the next checkpoint.
    pub(super) fn admits_refill(&mut self, cx: &Context) -> bool {
        let pinned = self.state.index.bytes_after(self.synced.checkpoint) + self.queue_bytes as u64;
        let has_room = pinned < self.budget.limit(cx).saturating_sub(self.budget.state_bytes) / 2;
        if !has_room {
            self.budget.wanted_checkpoint = self.synced.checkpoint + 1;
        }
        has_room
    }

    /// Whether so much more old history fits the budget beside what must stay for named sinks.
    pub(super) fn fits_beside_owed(&self, cx: &Context, bytes: usize) -> bool {
        let expendable = self.expendable_through(cx);
        expendable >= self.state.floor
            || self.state.index.bytes_after(expendable) + bytes as u64 <= self.budget.limit_for_sinks(cx)
    }

    /// A lack of room may pass, and may strike all nodes at once. So history is the last thing to go.
    pub(super) fn shed(&mut self, cx: &mut Context, fault: DiskFault) {
        if fault != DiskFault::NoSpace {
            return self.budget.shed_due_us = Some(cx.mono_us() + LASTING_US);
        }
        self.budget.is_full = true;
        // It may be full in a way that no measure shows.
        let due_us = *self.budget.shed_due_us.get_or_insert(cx.mono_us() + LASTING_US);
        if std::mem::take(&mut self.budget.shedding_helps) || cx.mono_us() >= due_us {
            self.budget.shed_due_us = Some(cx.mono_us() + LASTING_US);
            if let Some(last_wave) = self.drop_segment(cx, Wave::MAX, 0) {
                cx.warn("history_shed", format!("this node deleted its history up to wave {last_wave} to make room"));
                self.budget.shed_us = Some(cx.mono_us());
            }
        }
    }

    fn drop_segment(&mut self, cx: &mut Context, through: Wave, room: u64) -> Option<Wave> {
        // The newest segment with a record holds the promise and the roster.
        let newest = self.state.index.newest_segment()?;
        let (segment, last_wave) = self.state.index.oldest_through(through.min(self.synced.floor), newest)?;
        self.delete(cx, segment);
        self.budget.dropped = self.budget.dropped.max((last_wave, room));
        Some(last_wave)
    }

    pub(super) fn delete(&mut self, cx: &mut Context, segment: u64) {
        cx.output(Output::Disk(DiskOp::Delete { segment }));
        self.state.index.forget(segment);
        self.state.blob_index.forget(segment);
        self.state.scrub.forget(segment);
        self.outdated.remove(&segment);
        cx.debug("segment_deleted", String::new());
    }

    pub fn disk_report(&self, cx: &Context) -> DiskReport {
        let is_frozen = self.appending.as_ref().is_some_and(|append| cx.since(append.since_us) > BEHIND.base_us);
        // Other programs change it a little all the time, and the leader counts again after each change.
        let rounded = |room: u64| room & (u64::MAX << (room | 1).ilog2().saturating_sub(ROOM_BITS));
        let room = rounded(self.budget.room.unwrap_or(u64::MAX));
        let part = (DiskReport::usable_of(room) / u64::from(u8::MAX)).max(1);
        // The leader reads this between two checkpoints, when what is not saved is given up.
        let parts_beside = |wave: Wave| {
            let parts = self.state.index.bytes_after(wave).saturating_sub(self.unsaved_bytes()).div_ceil(part);
            u8::MAX - u8::try_from(parts).unwrap_or(u8::MAX)
        };
        DiskReport {
            room,
            checkpoint: self.checkpoint(),
            free_part: parts_beside(self.state.floor),
            spare_part: parts_beside(self.state.floor.min(self.budget.owed_after())),
            coded_part: u8::try_from(self.budget.coded_bytes / part).unwrap_or(u8::MAX),
            unswept_part: u8::try_from(self.unsaved_bytes() / part).unwrap_or(u8::MAX),
            is_full: self.budget.is_full,
            crowded_through: self.budget.crowded_through,
            tight_through: self.budget.tight_through,
            full_through: self.budget.full_through,
            dropped_through: self.budget.dropped_through(),
            expired_through: self.state.expired_through,
            wanted_checkpoint: self.budget.wanted_checkpoint,
            wanted_floor: self.state.scrub.wanted_floor,
            wants_renewal: self.budget.wants_renewal,
            nears_reserve: self.nears_reserve(),
            is_failing: is_frozen || !self.has_room(cx),
        }
    }
}
