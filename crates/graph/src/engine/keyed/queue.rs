//! Readings that wait to be written part by part, so that the cache misses of a part's keys overlap.

use super::Run;
use crate::Sender;
use crate::types::amounts::empty_for_like_wave;
use std::ops::Range;

/// So many ints still fit the processor's cache.
const INTS_MAX: usize = 1 << 16;

#[derive(Default)]
pub(super) struct WriteQueue {
    writes: Vec<Write>,
    ints: Vec<i64>,
    /// For each write: the place of its signal, the number of its part, and its own place.
    order: Vec<(u32, u32, u32)>,
}

struct Write {
    /// Without its ints.
    run: Run<'static>,
    ints: Range<usize>,
    revision: u64,
    sender: Sender,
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

    /// Each with its revision.
    #[inline]
    pub fn iter(self) -> impl ExactSizeIterator<Item = (Run<'a>, u64, Sender)> + Clone {
        self.order.iter().map(move |&(.., place)| {
            let Write { run, ints, revision, sender } = &self.queue.writes[place as usize];
            (Run { ints: &self.queue.ints[ints.clone()], ..*run }, *revision, *sender)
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
        let Run { key, start_ms, step_ms, shape, is_taken_back, ints } = run;
        let (run, start) = (Run { key, start_ms, step_ms, shape, is_taken_back, ints: &[] }, self.ints.len());
        self.ints.extend_from_slice(ints);
        self.order.push((signal as u32, part, self.writes.len() as u32));
        self.writes.push(Write { run, ints: start..self.ints.len(), revision, sender });
    }

    pub fn by_part(&mut self) -> Vec<Writes<'_>> {
        // A source may judge a write by the same part of another source, so those stay in order too.
        self.order.sort_by_key(|&(_, part, _)| part);
        let alike = self.order.chunk_by(|one, next| (one.0, one.1) == (next.0, next.1));
        alike.map(|order| Writes { queue: self, order }).collect()
    }

    pub fn clear(&mut self) {
        empty_for_like_wave(&mut self.writes);
        empty_for_like_wave(&mut self.ints);
        empty_for_like_wave(&mut self.order);
    }
}
