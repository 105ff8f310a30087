//! How a job tells a watchdog which wave it is in. The thread's own `Watch` tells the reactor.

use super::Wave;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// Where a job is, for a watchdog on another thread.
#[derive(Default)]
pub struct Progress {
    pub(crate) wave: AtomicU64,
    pub(crate) key_bytes: AtomicU64,
}

impl Progress {
    pub fn wave(&self) -> Wave {
        self.wave.load(Relaxed)
    }

    /// The size of the changes of keys that it has worked out, by which the simulator can make keyed reactors slow.
    pub fn key_bytes(&self) -> u64 {
        self.key_bytes.load(Relaxed)
    }
}
