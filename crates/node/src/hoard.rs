//! Keeps freed memory while much data passes through, and gives it back afterwards.
//!
//! Left alone, the allocator returns its free pages every second, and a busy leader spends a fifth of its time on
//! getting them again. Huge pages are for those times too, since they would double the size of a quiet node.

#![allow(unsafe_code)]

use crate::process::named;
use std::ffi::{c_int, c_long};
use wavefront_core::{Input, Micros};

const PERIOD_US: Micros = 250_000;
/// Received within one period.
const BUSY_BYTES: usize = 256 << 10;
const CALM_US: Micros = 3_000_000;
/// mimalloc's `mi_option_purge_delay`, which its Rust bindings do not name, and values for it.
const PURGE_DELAY: libmimalloc_sys::mi_option_t = 15;
const USUAL_DELAY_MS: c_long = 1_000;
/// A node that is always busy must not keep what one burst has taken, or it seems short of memory for good.
const BUSY_DELAY_MS: c_long = 10_000;

/// The allocator puts its arenas side by side, far from all else. This much on either side of one takes them in.
const HEAP_REACH: usize = 16 << 30;

pub struct Hoard {
    huge_pages: bool,
    period_end_us: Micros,
    bytes: usize,
    /// While there is a hoard: when it is given back.
    release_us: Option<Micros>,
}

impl Hoard {
    /// Reading the graph and the log has left one already. It goes at once, since a page that is used again stays whole
    /// in memory, however little it holds.
    pub fn new(huge_pages: bool, now_us: Micros) -> Self {
        give_back();
        Self { huge_pages, period_end_us: 0, bytes: 0, release_us: Some(now_us + CALM_US) }
    }

    pub fn observe(&mut self, inputs: &[Input], now_us: Micros) {
        let size = |input: &Input| if let Input::Packet { bytes, .. } = input { bytes.len() } else { 0 };
        self.on_received(inputs.iter().map(size).sum(), now_us);
    }

    fn on_received(&mut self, bytes: usize, now_us: Micros) {
        if now_us >= self.period_end_us {
            (self.period_end_us, self.bytes) = (now_us + PERIOD_US, 0);
        }
        let was_busy = self.bytes >= BUSY_BYTES;
        self.bytes += bytes;
        if self.bytes >= BUSY_BYTES && !was_busy {
            self.release_us = Some(now_us + CALM_US);
            set_purge_delay(BUSY_DELAY_MS);
            self.advise_heap(libc::MADV_HUGEPAGE);
        } else if self.release_us.take_if(|release_us| *release_us <= now_us).is_some() {
            set_purge_delay(USUAL_DELAY_MS);
            self.advise_heap(libc::MADV_NOHUGEPAGE);
            let _ = named("give-back").spawn(give_back);
        }
    }

    fn advise_heap(&self, advice: c_int) {
        if !self.huge_pages {
            return;
        }
        let inside = std::hint::black_box(Box::new(0u8));
        let start = std::ptr::from_ref(&*inside).addr().saturating_sub(HEAP_REACH) / HEAP_REACH * HEAP_REACH;
        // SAFETY: this advice changes no contents. The kernel takes it for what is mapped, and then reports the gaps.
        unsafe { libc::madvise(std::ptr::without_provenance_mut(start), 3 * HEAP_REACH, advice) };
    }
}

/// The first arena is reserved before `main`.
#[used]
// SAFETY: the function takes no arguments, allocates nothing and does not unwind.
#[unsafe(link_section = ".init_array")]
static FIT_ARENAS: extern "C" fn() = fit_arenas;

/// An arena counts whole toward `ulimit -d`, so one of 1 GiB may leave no room for the threads' stacks.
extern "C" fn fit_arenas() {
    /// `mi_option_arena_reserve`, in KiB.
    const ARENA_RESERVE: libmimalloc_sys::mi_option_t = 23;
    if let Some(limit) = rustix::process::getrlimit(rustix::process::Resource::Data).current {
        // SAFETY: it stores one word, and no other thread runs yet.
        unsafe { libmimalloc_sys::mi_option_set_default(ARENA_RESERVE, ((limit / 16).min(1 << 30) >> 10) as c_long) }
    }
}

pub fn give_back() {
    // SAFETY: it takes no pointer, and any thread may call it.
    unsafe { libmimalloc_sys::mi_collect(true) }
}

fn set_purge_delay(delay_ms: c_long) {
    // SAFETY: it stores one word, and a thread that reads the old value purges a little sooner or later.
    unsafe { libmimalloc_sys::mi_option_set(PURGE_DELAY, delay_ms) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_delay_is_the_allocators_own_except_while_busy() {
        // SAFETY: it reads one word.
        let delay_ms = || unsafe { libmimalloc_sys::mi_option_get(PURGE_DELAY) };
        let mut hoard = Hoard::new(true, 0);
        hoard.on_received(BUSY_BYTES - 1, 1);
        hoard.on_received(BUSY_BYTES - 1, 1 + PERIOD_US);
        assert_eq!(delay_ms(), USUAL_DELAY_MS);
        hoard.on_received(1, 2 + PERIOD_US);
        hoard.on_received(1, CALM_US);
        assert_eq!(delay_ms(), BUSY_DELAY_MS);
        hoard.on_received(1, 2 * CALM_US);
        assert_eq!(delay_ms(), USUAL_DELAY_MS);
    }
}
