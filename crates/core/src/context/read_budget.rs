//! The memory that one node may spend on its readers: replays, scans, snapshots, and answers that wait.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};

/// Even a node that has run out of memory serves reads and sinks of this size.
const LIMIT_MIN: usize = 32 << 20;

/// The node shares it with its driver, which tells it how much memory is free. Until then it has no limit.
#[derive(Clone, Debug)]
pub struct ReadBudget(Arc<BudgetCounts>);

#[derive(Debug)]
struct BudgetCounts {
    limit: AtomicUsize,
    /// What the limit would be on a node that holds nothing else.
    limit_max: AtomicUsize,
    reserved: AtomicUsize,
    /// The part of that which has been allocated, and so is no longer free.
    in_use: AtomicUsize,
    has_refused: AtomicBool,
}

/// It is given back when dropped.
#[derive(Debug)]
pub struct Reservation {
    budget: ReadBudget,
    bytes: usize,
    in_use: usize,
}

impl Default for ReadBudget {
    fn default() -> Self {
        let ([limit, limit_max], (reserved, in_use, has_refused)) =
            ([usize::MAX.into(), usize::MAX.into()], Default::default());
        Self(Arc::new(BudgetCounts { limit, limit_max, reserved, in_use, has_refused }))
    }
}

impl ReadBudget {
    /// What readers have allocated.
    pub fn in_use(&self) -> usize {
        self.0.in_use.load(Relaxed)
    }

    /// Takes the node's limit, and the sum of what was [in use](Self::in_use) and what it has then found to be free.
    pub fn gauge(&self, total: usize, room: usize) {
        let (limit_min, limit_max) = (LIMIT_MIN.max(total / 24), LIMIT_MIN.max(total / 4 * 3));
        self.0.limit.store(room.clamp(limit_min, limit_max), Relaxed);
        self.0.limit_max.store(limit_max, Relaxed);
    }

    pub fn limit(&self) -> usize {
        self.0.limit.load(Relaxed)
    }

    /// Whether anyone has found no room since the last call.
    pub fn take_shortage(&self) -> bool {
        self.0.has_refused.swap(false, Relaxed)
    }

    /// Whether the node is too small for so much, whatever else it holds.
    pub(crate) fn is_beyond(&self, bytes: usize) -> bool {
        bytes > for_work(self.0.limit_max.load(Relaxed))
    }

    pub fn reservation(&self) -> Reservation {
        Reservation { budget: self.clone(), bytes: 0, in_use: 0 }
    }
}

/// The rest is left for the frames of live sinks.
fn for_work(limit: usize) -> usize {
    limit / 8 * 7
}

impl Reservation {
    /// For memory that is yet to be taken. These two tell whether there was room.
    pub(crate) fn reserve(&mut self, bytes: usize) -> bool {
        self.resize(bytes, for_work(self.budget.limit()))
    }

    /// For memory that has been.
    pub fn hold(&mut self, bytes: usize) -> bool {
        self.resize(bytes, self.budget.limit()).then(|| self.note_in_use()).is_some()
    }

    /// For work whose size is only known to lie between two. Beside others it needs the greater, and alone the lesser.
    pub(crate) fn reserve_between(&mut self, [least, most]: [usize; 2]) -> bool {
        let free = for_work(self.budget.limit()).saturating_sub(self.of_others());
        // Small readers get the last quarter.
        self.reserve(if most > free && self.is_alone() { least.max(free / 4 * 3) } else { most })
    }

    pub(crate) fn note_in_use(&mut self) {
        self.set_in_use(self.bytes);
    }

    /// Whether nobody else holds much.
    pub(crate) fn is_alone(&self) -> bool {
        self.of_others() <= self.budget.limit() / 8
    }

    fn of_others(&self) -> usize {
        self.budget.0.reserved.load(Relaxed) - self.bytes
    }

    fn resize(&mut self, bytes: usize, limit: usize) -> bool {
        let (counts, own) = (&self.budget.0, self.bytes);
        let resized = |all: usize| (all - own).checked_add(bytes).filter(|&all| bytes <= own || all <= limit);
        if counts.reserved.fetch_update(Relaxed, Relaxed, resized).is_err() {
            counts.has_refused.store(true, Relaxed);
            return false;
        }
        self.bytes = bytes;
        self.set_in_use(self.in_use.min(bytes));
        true
    }

    fn set_in_use(&mut self, bytes: usize) {
        self.budget.0.in_use.fetch_add(bytes.wrapping_sub(std::mem::replace(&mut self.in_use, bytes)), Relaxed);
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.resize(0, 0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MB: usize = 1 << 20;

    #[test]
    fn what_is_reserved_counts_once_whether_or_not_the_measure_shows_it() {
        let budget = ReadBudget::default();
        let [mut first, mut second, mut frame] = [0, 1, 2].map(|_| budget.reservation());
        budget.gauge(2000 * MB, 800 * MB + budget.in_use());
        assert!(first.reserve(400 * MB) && !budget.take_shortage());
        budget.gauge(2000 * MB, 800 * MB + budget.in_use());
        assert!(!second.reserve(400 * MB) && budget.take_shortage());
        first.note_in_use();
        budget.gauge(2000 * MB, 400 * MB + budget.in_use());
        assert!(!second.reserve(400 * MB) && second.reserve(300 * MB) && !second.is_alone());
        assert!(!frame.hold(101 * MB) && frame.hold(100 * MB));
        drop((first, frame));
        assert!(second.reserve(700 * MB) && second.is_alone());
    }

    #[test]
    fn a_node_without_room_still_serves_small_readers() {
        let budget = ReadBudget::default();
        budget.gauge(100 * MB, budget.in_use());
        assert!(budget.reservation().hold(LIMIT_MIN) && budget.reservation().reserve_between([0, usize::MAX]));
        assert!(budget.is_beyond(70 * MB) && !budget.is_beyond(60 * MB));
    }
}
