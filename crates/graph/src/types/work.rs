//! Counts the steps of loops that a request can make long, so that tests can tell how work grows without a clock.

use std::cell::Cell;

thread_local! {
    static STEPS: Cell<u64> = const { Cell::new(0) };
    static SLOTTED_RUNS: Cell<u64> = const { Cell::new(0) };
}

#[inline(always)]
pub(crate) fn step() {
    if cfg!(debug_assertions) {
        STEPS.set(STEPS.get() + 1);
    }
}

/// How many this thread takes for some work. Always 0 without debug assertions.
pub fn steps_of(work: impl FnOnce()) -> u64 {
    let before = STEPS.get();
    work();
    STEPS.get() - before
}

pub(crate) fn note_slotted_runs(count: usize) {
    SLOTTED_RUNS.set(SLOTTED_RUNS.get() + count as u64);
}

/// How many runs of readings this thread has taken by slots, so that a check can tell that it has met that plan.
pub fn slotted_runs() -> u64 {
    SLOTTED_RUNS.get()
}
