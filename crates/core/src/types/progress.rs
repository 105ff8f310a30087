//! How a job tells a watchdog which wave it is in. The thread's own `Watch` tells the reactor.

use super::Wave;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// Where a job is, for a watchdog on another thread.
#[derive(Default)]
pub struct Progress {
    pub(crate) wave: AtomicU64,
}

impl Progress {
    pub fn wave(&self) -> Wave {
        self.wave.load(Relaxed)
    }
}
