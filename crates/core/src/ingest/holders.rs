//! Whose writes fill a queue, so that one holder of tokens cannot shut the others out.

use crate::program::batch;
use rustc_hash::FxHashMap;
use std::num::NonZeroU64;
use xxhash_rust::xxh3::xxh3_64;

/// Admins have none.
pub type Holder = Option<NonZeroU64>;

/// A server puts the holder and a colon before a writer's name.
pub fn holder_of(entries: &[u8]) -> Holder {
    let writer = batch::entries(entries).next()?.writer;
    NonZeroU64::new(xxh3_64(&writer[..writer.iter().position(|&byte| byte == b':')?]))
}

#[derive(Default)]
pub struct BytesByHolder {
    pub all: usize,
    each: FxHashMap<Holder, usize>,
    largest: Holder,
}

impl BytesByHolder {
    pub fn add(&mut self, holder: Holder, bytes: usize) {
        self.all += bytes;
        *self.each.entry(holder).or_default() += bytes;
        if self.of(holder) > self.of(self.largest) {
            self.largest = holder;
        }
    }

    pub fn remove(&mut self, holder: Holder, bytes: usize) {
        self.all -= bytes;
        match self.of(holder) - bytes {
            0 => self.each.remove(&holder),
            left => self.each.insert(holder, left),
        };
    }

    /// What counts against a holder: all but the bytes of another that has the most.
    pub fn against(&self, holder: Holder) -> usize {
        self.all - if self.of(self.largest) > self.of(holder) { self.of(self.largest) } else { 0 }
    }

    fn of(&self, holder: Holder) -> usize {
        self.each.get(&holder).copied().unwrap_or(0)
    }
}
