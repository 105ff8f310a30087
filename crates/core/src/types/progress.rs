//! How a job tells a watchdog which wave it is in. The thread's own `Watch` tells the reactor.

#![expect(clippy::disallowed_types, reason = "a watchdog reads the outlook from its own thread")]

use super::Wave;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use wavefront_graph::{Graph, SignalId};

/// The graph in force and the next, while a change is on offer.
#[derive(Default)]
pub struct Outlook(Mutex<Option<[Arc<Graph>; 2]>>);

impl Outlook {
    pub fn graphs(&self) -> MutexGuard<'_, Option<[Arc<Graph>; 2]>> {
        self.0.lock().expect("nothing panics while it is held")
    }
}

/// Where a job is, for a watchdog on another thread.
#[derive(Default)]
pub struct Progress {
    wave: AtomicU64,
    extra_timeouts: AtomicU64,
    is_slow: AtomicBool,
    pub(crate) key_bytes: AtomicU64,
    outlook: Option<Arc<Outlook>>,
}

impl Progress {
    pub(crate) fn new(outlook: Option<Arc<Outlook>>) -> Self {
        Self { outlook, ..Self::default() }
    }

    pub(crate) fn begin(&self, wave: Wave, timeouts: u64) {
        self.wave.store(wave, Relaxed);
        self.extra_timeouts.store(timeouts - 1, Relaxed);
        self.is_slow.store(false, Relaxed);
    }

    /// How many time-outs a run in this wave may take, for the number of its batches.
    pub fn timeouts(&self) -> u64 {
        1 + self.extra_timeouts.load(Relaxed)
    }

    /// A run in this wave may take half of a time-out.
    pub fn on_slow_run(&self) {
        self.is_slow.store(true, Relaxed);
    }

    pub(crate) fn was_quick(&self) -> bool {
        !self.is_slow.load(Relaxed)
    }

    pub fn wave(&self) -> Wave {
        self.wave.load(Relaxed)
    }

    /// Whether an edit that waits for the job is to drop this reactor's state.
    pub fn is_unwanted(&self, reactor: SignalId) -> bool {
        self.outlook.as_ref().and_then(|outlook| outlook.graphs().clone()).is_some_and(|[old, new]| {
            let reactor = old.visible(reactor);
            new.find(old.name(reactor)).is_none_or(|namesake| !new.inherits(namesake, &old, reactor))
        })
    }

    /// The size of the changes of keys that it has worked out, by which the simulator can make keyed reactors slow.
    pub fn key_bytes(&self) -> u64 {
        self.key_bytes.load(Relaxed)
    }
}
