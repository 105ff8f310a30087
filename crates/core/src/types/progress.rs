//! How a job tells a watchdog which reactor it is in.

use super::Wave;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};
use wavefront_graph::SignalId;

/// Where a job is, for a watchdog on another thread.
pub struct Progress {
    pub(crate) reactor: AtomicU32,
    pub(crate) wave: AtomicU64,
}

impl Default for Progress {
    fn default() -> Self {
        Self { reactor: AtomicU32::new(u32::MAX), wave: AtomicU64::new(0) }
    }
}

impl Progress {
    /// Runs an author's code for this signal where the watchdog sees it.
    pub(crate) fn watch<T>(&self, signal: SignalId, work: impl FnOnce() -> T) -> T {
        self.reactor.store(signal.0, Relaxed);
        let outcome = work();
        self.reactor.store(u32::MAX, Relaxed);
        outcome
    }

    /// The reactor whose code runs at this moment, and in which wave.
    pub fn running(&self) -> Option<(SignalId, Wave)> {
        let reactor = self.reactor.load(Relaxed);
        (reactor != u32::MAX).then(|| (SignalId(reactor), self.wave.load(Relaxed)))
    }
}
