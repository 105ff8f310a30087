//! Readings that wait to be written part by part, so that the cache misses of a part's keys overlap.

use super::{Run, Shape};
use crate::Sender;
use crate::types::amounts::{empty_for_like_wave, extend_ints};
use std::ops::Range;

/// So many ints still fit the processor's cache.
const INTS_MAX: usize = 1 << 16;
/// And so do the rows of twice as many writes.
pub(super) const WRITES_AHEAD: usize = 48;

#[derive(Default)]
pub(super) struct WriteQueue {
    writes: Vec<Write>,
    ints: Vec<i64>,
    senders: Vec<Sender>,
    /// For each write: the place of its signal, the number of its part, and its own place.
    order: Vec<(u32, u32, u32)>,
}

/// It fills one line of the processor's cache.
#[repr(align(64))]
struct Write {
    key: u64,
    start_ms: u64,
    step_ms: u64,
    shape: Shape,
    ints: Range<usize>,
    revision: u64,
    /// Its place among the `senders`.
    sender: usize,
}

/// Writes to one part, as they came.
#[derive(Clone, Copy)]
pub(super) struct Writes<'a> {
    queue: &'a WriteQueue,
    order: &'a [(u32, u32, u32)],
}

impl<'a> Writes<'a> {
    /// Its place among the signals.
    pub fn signal(self) -> usize {
        self.order[0].0 as usize
    }

    pub fn part(self) -> u32 {
        self.order[0].1
    }

    #[inline]
    pub fn keys(self) -> impl Iterator<Item = u64> + Clone {
        self.order.iter().map(move |&(.., place)| self.queue.writes[place as usize].key)
    }

    pub fn revised_keys(self) -> impl Iterator<Item = u64> + Clone {
        let writes = self.order.iter().map(move |&(.., place)| &self.queue.writes[place as usize]);
        writes.filter(|write| write.revision > 0).map(|write| write.key)
    }

    /// Each with its revision.
    #[inline]
    pub fn iter(self) -> impl ExactSizeIterator<Item = (Run<'a>, u64, &'a Sender)> + Clone {
        self.order.iter().map(move |&(.., place)| {
            let Write { key, start_ms, step_ms, shape, ref ints, revision, sender } = self.queue.writes[place as usize];
            let run = Run { key, start_ms, step_ms, shape, is_taken_back: false, ints: &self.queue.ints[ints.clone()] };
            (run, revision, &self.queue.senders[sender])
        })
    }
}

impl WriteQueue {
    pub fn is_empty(&self) -> bool {
        self.order.is_empty()
    }

    pub fn is_full(&self) -> bool {
        self.ints.len() >= INTS_MAX
    }

    #[inline]
    pub fn push(&mut self, signal: usize, part: u32, run: Run, revision: u64, sender: Sender) {
        let (Run { key, start_ms, step_ms, shape, ints, .. }, start) = (run, self.ints.len());
        extend_ints(&mut self.ints, ints);
        if self.senders.last() != Some(&sender) {
            self.senders.push(sender);
        }
        self.order.push((signal as u32, part, self.writes.len() as u32));
        let (ints, sender) = (start..self.ints.len(), self.senders.len() - 1);
        self.writes.push(Write { key, start_ms, step_ms, shape, ints, revision, sender });
    }

    /// A part's may come in several lots.
    pub fn by_part(&mut self) -> Vec<Writes<'_>> {
        // A source may judge a write by the same part of another source, so those stay in order too.
        sort_by_part(&mut self.order, |&(_, part, _)| part);
        let alike = self.order.chunk_by(|one, next| (one.0, one.1) == (next.0, next.1));
        alike.flat_map(|order| order.chunks(WRITES_AHEAD)).map(|order| Writes { queue: self, order }).collect()
    }

    pub fn clear(&mut self) {
        empty_for_like_wave(&mut self.writes);
        empty_for_like_wave(&mut self.ints);
        empty_for_like_wave(&mut self.senders);
        empty_for_like_wave(&mut self.order);
    }
}

/// A stable sort, by counting where that is quicker.
pub(super) fn sort_by_part<T: Copy>(items: &mut Vec<T>, part: impl Fn(&T) -> u32) {
    if items.is_sorted_by_key(&part) {
        return;
    }
    let part_count = items.iter().map(&part).max().map_or(0, |last| last as usize + 1);
    if part_count > 8 * items.len() {
        return items.sort_by_key(part);
    }
    let (mut places, mut sorted) = (vec![0; part_count], items.clone());
    items.iter().for_each(|item| places[part(item) as usize] += 1);
    places.iter_mut().fold(0, |start, count| start + std::mem::replace(count, start));
    for item in &*items {
        let place = &mut places[part(item) as usize];
        (sorted[*place], *place) = (*item, *place + 1);
    }
    *items = sorted;
}
