//! Decides what shares a segment, since nothing in one can be deleted before all of it can.
//!
//! Old history is gathered and kept apart from new waves. A bulk of state is kept apart from the blobs of batches, which
//! are dated far ahead.

use super::{QUEUE_BYTES_MAX, Store, Stored};
use crate::context::Context;
use crate::protocol::blob::BlobFragment;
use crate::protocol::fragment::Fragment;
use crate::types::timeout::BEHIND;
use crate::types::{Micros, Wave};
use std::mem::take;

/// So much is written at a time, while new waves wait. Less than a quarter of it is not worth a segment.
const GATHERED_BYTES_MAX: u64 = 4 << 20;

#[derive(Default)]
pub(super) struct Refills {
    fragments: Vec<Fragment>,
    blob_fragments: Vec<BlobFragment>,
    pub bytes: usize,
    /// The last wave that any of it is kept for.
    until: Wave,
    /// When no more is waited for.
    due_us: Micros,
}

/// What a record holds.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum RecordTurn {
    #[default]
    Live,
    /// Nothing. It opens a segment for a bulk, since each start reads a segment's first record.
    Opening(Bulk),
    Bulk(Bulk),
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Bulk {
    Old,
    State,
    /// What stays of a segment that is swept.
    Swept,
}

/// Their bytes, and the last wave that any is kept for.
fn measure(fragments: &[Fragment], blob_fragments: &[BlobFragment]) -> (usize, Wave) {
    let all = fragments
        .iter()
        .map(|it| (&it.bytes, it.wave))
        .chain(blob_fragments.iter().map(|it| (&it.bytes, it.key.until)));
    all.fold((0, 0), |(sum, until), (bytes, wave)| (sum + bytes.len(), until.max(wave)))
}

impl Refills {
    /// It all goes into one record, so a node that has a block has its blobs too.
    fn gather(&mut self, fragments: Vec<Fragment>, blob_fragments: Vec<BlobFragment>) {
        let (bytes, until) = measure(&fragments, &blob_fragments);
        (self.bytes, self.until) = (self.bytes + bytes, self.until.max(until));
        self.fragments.extend(fragments);
        self.blob_fragments.extend(blob_fragments);
    }

    pub fn wait(&mut self, cx: &Context, awaits_more: bool) {
        self.due_us = if awaits_more { cx.mono_us() + BEHIND.base_us } else { 0 };
    }

    pub fn fragments(&self) -> &[Fragment] {
        &self.fragments
    }

    pub fn is_backed_up(&self) -> bool {
        self.bytes as u64 > GATHERED_BYTES_MAX
    }

    pub fn take(&mut self) -> (Vec<Fragment>, Vec<BlobFragment>) {
        (self.bytes, self.until) = (0, 0);
        (take(&mut self.fragments), take(&mut self.blob_fragments))
    }
}

impl Store {
    /// Gathers old waves for the disk, if it has room for them. They stay a gap until the record is synced.
    pub(super) fn accept_refill(&mut self, cx: &Context, fragments: Vec<Fragment>, blob_fragments: Vec<BlobFragment>) {
        if !fragments.is_empty() && self.admits_refill(cx, &fragments, &blob_fragments) {
            self.refills.gather(fragments, blob_fragments);
        }
    }

    fn admits_refill(&mut self, cx: &Context, fragments: &[Fragment], blob_fragments: &[BlobFragment]) -> bool {
        let ((bytes, until), queued) = (measure(fragments, blob_fragments), self.queue_bytes + self.refills.bytes);
        let unsynced = queued + self.appending.as_ref().map_or(0, |append| append.at.len as usize);
        self.budget.awaits_sinks = !self.has_room_for_refill(cx, unsynced + bytes);
        // What is gathered shares a segment, so the floor holds all of it or none.
        let pinned = if until.max(self.refills.until) > self.state.floor { self.refills.bytes + bytes } else { 0 };
        queued <= QUEUE_BYTES_MAX && !self.budget.awaits_sinks && self.claim_for_refill(pinned as u64)
    }

    /// Decides what the next record holds, and gives it the segment for that.
    pub(super) fn next_turn(&mut self, cx: &mut Context) -> RecordTurn {
        let (bytes, bytes_max) = (self.refills.bytes as u64, self.budget.segment_bytes(cx).min(GATHERED_BYTES_MAX));
        let is_due = !self.refills.fragments.is_empty() && (bytes >= bytes_max || cx.mono_us() >= self.refills.due_us);
        let last = self.turn;
        match last {
            RecordTurn::Opening(bulk) if self.offset > 0 => return RecordTurn::Bulk(bulk),
            RecordTurn::Bulk(_) if self.offset > 0 => self.start_segment(),
            RecordTurn::Live if self.sweep.is_ready() => {
                self.start_segment();
                return RecordTurn::Opening(Bulk::Swept);
            }
            RecordTurn::Live if self.has_bulk_of_state(cx) => {
                self.start_segment();
                return RecordTurn::Opening(Bulk::State);
            }
            // It stays a gap.
            RecordTurn::Live if is_due && !self.make_room_for(cx, bytes) => _ = self.refills.take(),
            // Beside new waves it could not be deleted before them, which only a disk with ample room can afford.
            RecordTurn::Live if is_due && (bytes >= bytes_max / 4 || self.budget.wants_renewal) => {
                self.start_segment();
                return RecordTurn::Opening(Bulk::Old);
            }
            RecordTurn::Live if is_due => {
                self.queue_bytes += self.refills.bytes;
                let (fragments, blob_fragments) = self.refills.take();
                self.queue.extend(fragments);
                self.state.blob_index.accept_old(blob_fragments);
            }
            _ => {}
        }
        RecordTurn::Live
    }

    fn has_bulk_of_state(&mut self, cx: &mut Context) -> bool {
        let (Stored { blob_index, index, .. }, half) = (&self.state, self.budget.segment_bytes(cx) / 2);
        let is_bulk = self.queue_bytes as u64 >= half && blob_index.queued_state_bytes() as u64 >= half;
        is_bulk && index.last_wave() > self.state.newest_wave() && self.make_room_for(cx, self.queue_bytes as u64)
    }
}
