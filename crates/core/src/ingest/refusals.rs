//! Remembers which writers were turned away. Room that comes free goes to whoever asks first, and a writer that has just
//! been answered asks first. So the longer one has been refused, the less of the load counts against it.

use crate::context::Context;
use crate::types::Micros;
use crate::types::timeout::{MEMORY_US, RETRY};
use rustc_hash::FxHashMap;
use xxhash_rust::xxh3::xxh3_64;

const WRITERS_MAX: usize = 1 << 16;
/// After so many steps, a writer has this many times the room of the others.
const STEPS_MAX: usize = 8;
const TIMES_MAX: usize = 3;
/// For each step, so that it helps where there is no room at all.
const STEP_BYTES: usize = 1 << 10;

#[derive(Default)]
pub struct Refusals {
    /// The first and the last refusal of each since it was last served.
    writers: FxHashMap<u64, (Micros, Micros)>,
    swept_us: Micros,
}

impl Refusals {
    /// For how long one of these has been refused.
    pub fn waited_us<'a>(&self, cx: &Context, writers: impl Iterator<Item = &'a [u8]>) -> Micros {
        let known = writers.take_while(|_| !self.writers.is_empty()).filter_map(|it| self.writers.get(&xxh3_64(it)));
        known.map(|&(first_us, _)| cx.since(first_us)).max().unwrap_or(0)
    }

    /// How much of a load counts against these writers.
    pub fn counted<'a>(&self, cx: &Context, writers: impl Iterator<Item = &'a [u8]>, load_bytes: usize) -> usize {
        let steps = ((self.waited_us(cx, writers) / RETRY.base_us) as usize).min(STEPS_MAX);
        (load_bytes * STEPS_MAX / (STEPS_MAX + (TIMES_MAX - 1) * steps)).saturating_sub(steps * STEP_BYTES)
    }

    pub fn on_refused(&mut self, cx: &Context, writer: &[u8]) {
        if self.writers.len() < WRITERS_MAX {
            self.writers.entry(xxh3_64(writer)).or_insert((cx.mono_us(), 0)).1 = cx.mono_us();
        }
    }

    pub fn on_served<'a>(&mut self, writers: impl Iterator<Item = &'a [u8]>) {
        if !self.writers.is_empty() {
            writers.for_each(|writer| _ = self.writers.remove(&xxh3_64(writer)));
        }
    }

    pub fn tick(&mut self, cx: &Context) {
        if cx.since(self.swept_us) > MEMORY_US / 2 {
            self.swept_us = cx.mono_us();
            self.writers.retain(|_, (_, last_us)| cx.since(*last_us) < MEMORY_US / 2);
        }
    }
}
