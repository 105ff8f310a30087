//! Stops a reactor before it exhausts the node's memory.
//!
//! A thread that is stopped keeps what it has taken. So one run may take only as much as it leaves free.

#![allow(unsafe_code)]

use super::guard;
use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::sync::atomic::{AtomicIsize, Ordering::Relaxed};
use wavefront_graph::guard::{Activity, Sighting};

/// A thread's account is looked at whenever it has moved by this much.
const STEP_BYTES: isize = 256 << 10;
/// A run that takes no more is not to blame, however little is free.
const MODEST_BYTES: isize = 16 << 20;
const UNKNOWN: isize = isize::MAX / 2;

/// At the last measurement, less what runs have taken since.
static FREE_BYTES: AtomicIsize = AtomicIsize::new(UNKNOWN);

thread_local! {
    static UNSETTLED_BYTES: Cell<isize> = const { Cell::new(0) };
    /// The run that was last seen, and what it holds.
    static RUN: Cell<(Option<Sighting>, isize)> = const { Cell::new((None, 0)) };
}

pub fn note_free_memory(bytes: Option<u64>) {
    FREE_BYTES.store(bytes.map_or(UNKNOWN, |bytes| bytes.min(UNKNOWN as u64) as isize), Relaxed);
}

/// A global allocator that counts what each run of an author's reactor takes.
pub struct Metered<A>(pub A);

// SAFETY: each call goes unchanged to `A`. Counting neither allocates nor unwinds.
unsafe impl<A: GlobalAlloc> GlobalAlloc for Metered<A> {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        count(layout.size() as isize);
        unsafe { self.0.alloc(layout) }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        count(layout.size() as isize);
        unsafe { self.0.alloc_zeroed(layout) }
    }

    #[inline]
    unsafe fn realloc(&self, pointer: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        count(size as isize - layout.size() as isize);
        unsafe { self.0.realloc(pointer, layout, size) }
    }

    #[inline]
    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        count(-(layout.size() as isize));
        unsafe { self.0.dealloc(pointer, layout) }
    }
}

#[inline]
fn count(bytes: isize) {
    let unsettled = UNSETTLED_BYTES.get().saturating_add(bytes);
    UNSETTLED_BYTES.set(unsettled);
    if !(-STEP_BYTES..STEP_BYTES).contains(&unsettled) {
        settle();
    }
}

#[cold]
fn settle() {
    let bytes = UNSETTLED_BYTES.replace(0);
    guard::stop_if_greedy(|call| call.activity == Some(Activity::Run) && !grant(call, bytes, &FREE_BYTES));
}

/// What is refused is not taken, and so does not count against other runs.
fn grant(call: Sighting, bytes: isize, free: &AtomicIsize) -> bool {
    let (seen, held) = RUN.get();
    let held = bytes.saturating_add(if seen == Some(call) { held } else { 0 });
    RUN.set((Some(call), held));
    let take = |free: isize| {
        let left = free.saturating_sub(bytes);
        (bytes <= 0 || held <= MODEST_BYTES.max(left)).then_some(left)
    };
    free.fetch_update(Relaxed, Relaxed, take).is_ok()
}
