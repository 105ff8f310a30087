//! Gathers old history for segments of its own. Beside new waves, it could be deleted no sooner than they are.

use super::{QUEUE_BYTES_MAX, Store};
use crate::context::Context;
use crate::protocol::blob::BlobFragment;
use crate::protocol::fragment::Fragment;
use crate::types::timeout::BEHIND;
use crate::types::{Micros, Term};
use bytes::Bytes;
use std::mem::take;

/// So much is written at a time, while new waves wait. Less than a quarter of it is not worth a segment.
const GATHERED_BYTES_MAX: u64 = 4 << 20;

#[derive(Default)]
pub(super) struct Refills {
    fragments: Vec<Fragment>,
    blob_fragments: Vec<BlobFragment>,
    pub bytes: usize,
    /// When no more is waited for.
    due_us: Micros,
    pub last: Turn,
}

/// What a record holds.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum Turn {
    #[default]
    Live,
    /// Nothing. It opens a segment for old history, since each start reads a segment's first record.
    Opening,
    Old,
}

impl Refills {
    pub fn take(&mut self) -> (Vec<Fragment>, Vec<BlobFragment>) {
        self.bytes = 0;
        (take(&mut self.fragments), take(&mut self.blob_fragments))
    }
}

impl Store {
    /// It all goes into one record, so a node that has a block has its blobs too. The acknowledgement only sets the
    /// leader's pace: the gap lasts until that record is synced.
    pub fn accept_refill(
        &mut self,
        cx: &Context,
        fragments: Vec<Fragment>,
        blob_fragments: Vec<BlobFragment>,
        ack: (Term, u64),
    ) {
        let Some((first, last)) = fragments.first().zip(fragments.last()).map(|(a, b)| (a.wave, b.wave)) else {
            return;
        };
        if self.queue_bytes + self.refills.bytes > QUEUE_BYTES_MAX || !self.admits_refill(cx) {
            return;
        }
        self.queued_acks.push(ack);
        // The leader has begun again, by a report that knew nothing of what is gathered.
        let is_repeated = self.refills.fragments.last().is_some_and(|gathered| gathered.wave >= first);
        let awaits_more = !is_repeated && self.gap(last).is_some_and(|(next, _)| next == last + 1);
        self.refills.due_us = if awaits_more { cx.mono_us() + BEHIND.base_us } else { 0 };
        if !is_repeated {
            let payloads = fragments.iter().map(|it| &it.bytes).chain(blob_fragments.iter().map(|it| &it.bytes));
            self.refills.bytes += payloads.map(Bytes::len).sum::<usize>();
            self.refills.fragments.extend(fragments);
            self.refills.blob_fragments.extend(blob_fragments);
        }
    }

    /// Decides what the next record holds, and gives it the segment for that.
    pub(super) fn next_turn(&mut self, cx: &Context) -> Turn {
        let (bytes, bytes_max) = (self.refills.bytes as u64, self.budget.segment_bytes(cx).min(GATHERED_BYTES_MAX));
        let is_due = !self.refills.fragments.is_empty() && (bytes >= bytes_max || cx.mono_us() >= self.refills.due_us);
        match self.refills.last {
            Turn::Opening if self.offset > 0 => return Turn::Old,
            Turn::Old if self.offset > 0 => self.start_segment(),
            Turn::Live if is_due && bytes >= bytes_max / 4 && self.has_room_for(bytes) => {
                self.start_segment();
                return Turn::Opening;
            }
            Turn::Live if is_due => {
                self.queue_bytes += self.refills.bytes;
                let (fragments, blob_fragments) = self.refills.take();
                self.queue.extend(fragments);
                self.state.blob_index.accept_old(blob_fragments);
            }
            _ => {}
        }
        Turn::Live
    }
}
