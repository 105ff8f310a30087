//! Decides how much of the old state each checkpoint writes again.
//!
//! The disks keep everything since the oldest blob that is still needed, the *floor*. So state that does not change is
//! written again bit by bit, oldest first, in step with all else that is written. That frees the disks, and it is also
//! how a new roster gets its fragments where no refill will do.

use crate::context::Context;
use crate::control::disks::space::{Allowance, Space};
use crate::protocol::checkpoint::Checkpoint;
use crate::protocol::message::Renewal;
use crate::protocol::state::CellState;
use crate::types::timeout::BEHIND;
use crate::types::{Micros, Wave};

/// While something waits for the floor, each checkpoint renews so many blobs of each cell, or else this part of it.
const URGENT_BLOBS: usize = 16;
const URGENT_PART: usize = 4;
/// Otherwise this many at most are renewed in this time, on average, and the rest stays owed. In a load, checkpoints come
/// often, and most of the oldest bytes are about to be replaced anyway.
const ROUTINE_BLOBS: usize = 2;
const ROUTINE_US: Micros = 20_000_000;
/// While checkpoints are written this slowly, renewal adds only a part to them. It still ends within so many.
const SLOW_US_PER_BYTE: Micros = 2;
const SLOW_PART: usize = 8;
const SLOW_CHECKPOINTS_MAX: usize = 64;
/// In place of `garbage_percent`, on disks that are filling up.
const CROWDED_PERCENT: usize = 25;
/// So much costs little to renew at once. On such disks that is done in any case, as a small one cannot afford to wait.
const SMALL_BYTES: usize = 4 << 20;

#[derive(Default)]
pub struct Renewer {
    /// No checkpoint may have a lower floor. An earlier leader may have saved one with this, and nodes acted on it.
    floor_min: Wave,
    /// What has been written and not yet matched by any renewal.
    pub owed_bytes: usize,
    /// On slow links, how much of that they have had time for.
    affordable_bytes: Option<usize>,
    /// What the present checkpoint was to renew.
    renewed_bytes: usize,
    /// When the last began that renewed anything unasked.
    renewed_us: Micros,
    /// A roster or the history waits for this floor.
    pub wanted: Wave,
    pub is_crowded: bool,
    /// A change of the graph or the roster needs the links, so what is merely owed can wait.
    pub is_awaited: bool,
    /// The disks have no room for it now.
    pub is_put_off: bool,
    /// A named sink holds all that it would free, and the disks have no room for both.
    pub is_in_vain: bool,
    /// The same for any one disk. Then only what is merely owed waits.
    pub would_fill_a_disk: bool,
    /// The next checkpoint is to write all state again, if the disks keep room for that.
    pub wants_whole: bool,
    /// Whether the last that was begun does.
    pub is_whole: bool,
    /// What a whole checkpoint, and any other, had asked for when it was given up. The state has grown since the latest.
    pub least_whole: usize,
    least_other: usize,
    /// Before its first checkpoint, a leader knows neither what is owed nor how full the disks are.
    has_begun: bool,
}

/// For one checkpoint.
#[derive(Clone, Copy)]
pub struct Quota {
    floor_min: Wave,
    wanted: Wave,
    urgent_bytes: usize,
    /// Of each state, in millionths.
    share: usize,
    /// Whether it writes only what it must.
    is_awaited: bool,
    pub allowance: Allowance,
}

impl Renewer {
    pub fn new(floor_min: Wave) -> Self {
        Self { floor_min, ..Self::default() }
    }

    pub fn count(&mut self, bytes: usize) {
        self.owed_bytes += bytes;
    }

    /// Takes all that a checkpoint has written, the size of the state, and the time that it took.
    pub fn on_collected(&mut self, bytes: usize, state_bytes: usize, took_us: Micros) {
        let is_slow = took_us > BEHIND.base_us && took_us > bytes as Micros * SLOW_US_PER_BYTE;
        let earned = (bytes / SLOW_PART).max(state_bytes / SLOW_CHECKPOINTS_MAX);
        self.affordable_bytes = is_slow.then(|| (self.affordable_bytes.unwrap_or(0) + earned).min(state_bytes));
        self.count(bytes.saturating_sub(self.renewed_bytes));
        (self.least_whole, self.least_other) = (0, 0);
    }

    pub fn on_too_large(&mut self, asked_bytes: usize) {
        match self.least_other {
            _ if self.is_whole => self.least_whole = asked_bytes,
            // The next renews nothing.
            0 => self.least_other = asked_bytes.saturating_sub(self.renewed_bytes).max(1),
            _ => self.least_other = asked_bytes,
        }
    }

    /// Whether no checkpoint can follow one that was too large. If no whole one ever fits, a smaller one is tried.
    pub fn is_stuck(&self, space: Space) -> bool {
        !space.fits_whole() && (space.keeps_room() || space.awaits_members() || !space.fits(self.least_other))
    }

    /// A checkpoint that waves wait for renews only what it must, or a small state on crowded disks.
    pub fn quota(&mut self, cx: &mut Context, latest: &Checkpoint, space: Space, holds_waves: bool) -> Quota {
        let in_blobs = || latest.states().filter(|state| state.has_blobs());
        let (bytes, blob_bytes) = (in_blobs().map(|state| state.bytes).sum::<usize>(), cx.settings.blob_bytes);
        let due_at = |percent: usize| self.owed_bytes.saturating_mul(100) / percent.max(1);
        let is_crowded = !std::mem::replace(&mut self.has_begun, true) || self.is_crowded;
        let least = if is_crowded { due_at(CROWDED_PERCENT).max(SMALL_BYTES) } else { 0 };
        let (one_each, routine) = (in_blobs().count().saturating_mul(blob_bytes), due_at(cx.settings.garbage_percent));
        let percent = (100 * cx.since(self.renewed_us) / ROUTINE_US).min(100) as usize;
        let most = (one_each.saturating_mul(ROUTINE_BLOBS * percent) / 100).max(SMALL_BYTES);
        let due = routine.min(most).min(self.affordable_bytes.unwrap_or(most)).max(least).min(bytes);
        // On tight disks what is owed adds up until it is all of the state.
        let is_owed =
            !self.is_in_vain && space.is_tight() && (due == bytes || self.wanted > latest.floor || space.slack() == 0);
        self.is_whole = (std::mem::take(&mut self.wants_whole) || is_owed) && !holds_waves && space.fits_whole();
        if self.is_whole {
            cx.debug("checkpoint_whole", String::new());
            (self.owed_bytes, self.renewed_bytes) = (0, usize::MAX);
            let allowance = Allowance::exact(space.for_checkpoint());
            return Quota { floor_min: Wave::MAX, wanted: 0, urgent_bytes: 0, share: 0, is_awaited: false, allowance };
        }
        let may_renew = !self.is_put_off
            && !self.is_in_vain
            && !self.would_fill_a_disk
            && !space.is_tight()
            && self.least_other == 0
            && (!self.is_awaited || is_crowded)
            && (!holds_waves || (is_crowded && bytes <= SMALL_BYTES));
        // Each cell renews one blob at least.
        let due = if may_renew && due >= bytes.min(one_each) { due } else { 0 };
        let unpaid = routine.min(bytes).saturating_sub(due);
        self.affordable_bytes = self.affordable_bytes.map(|bytes| bytes.saturating_sub(due));
        if due > 0 {
            self.renewed_us = cx.mono_us();
            self.owed_bytes = if is_crowded { 0 } else { unpaid.saturating_mul(cx.settings.garbage_percent) / 100 };
        }
        self.owed_bytes = if bytes == 0 { 0 } else { self.owed_bytes };
        let (wanted, urgent_bytes) =
            (if holds_waves || self.is_put_off { 0 } else { self.wanted }, blob_bytes.saturating_mul(URGENT_BLOBS));
        let share = (due * 1_000_000).div_ceil(bytes.max(1));
        // One that can free nothing leaves half of the room to the writes.
        let slack = space.slack() / if self.is_put_off { 2 } else { 1 };
        let allowed = if holds_waves { space.for_change() } else { slack.min(space.for_checkpoint()) };
        let allowance =
            Allowance::new(if self.is_in_vain { allowed.min(space.beside_sink_backlog()) } else { allowed });
        let is_awaited = (self.is_awaited || holds_waves) && !is_crowded && !space.is_tight();
        let quota = Quota { floor_min: self.floor_min, wanted, urgent_bytes, share, is_awaited, allowance };
        self.renewed_bytes = in_blobs().map(|it| quota.for_cell(std::slice::from_ref(it)).bytes.min(it.bytes)).sum();
        quota
    }
}

impl Quota {
    pub fn for_cell(self, previous: &[CellState]) -> Renewal {
        let all: usize = previous.iter().map(|state| state.bytes).sum();
        let (bytes, urgent_bytes) = ((all * self.share).div_ceil(1_000_000), self.urgent_bytes.max(all / URGENT_PART));
        match previous.iter().any(|state| state.floor < self.wanted) && bytes < urgent_bytes {
            true => Renewal { floor: self.floor_min, before: self.wanted, bytes: urgent_bytes },
            false => Renewal { floor: self.floor_min, before: if self.is_awaited { 0 } else { Wave::MAX }, bytes },
        }
    }
}
