//! The node's clocks, and its one timer.

use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};
use rustix::time::{Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec};
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::time::{Instant, SystemTime};
use wavefront_core::{Micros, Now};

/// A deadline that does not come.
pub const NEVER: Micros = Micros::MAX;

#[derive(Clone, Copy)]
pub struct Clock {
    start: Instant,
}

impl Clock {
    pub fn start() -> Self {
        Self { start: Instant::now() }
    }

    pub fn mono_us(&self) -> Micros {
        self.start.elapsed().as_micros() as Micros
    }

    pub fn now(&self) -> Now {
        let wall = SystemTime::now().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        Now { mono_us: self.mono_us(), wall_ms: wall.as_millis() as u64 }
    }
}

/// Ends a poll at a deadline. A poll's own time-out is rounded up to milliseconds, and waves are shorter than that.
pub struct Alarm {
    timer: OwnedFd,
    rings_at: Micros,
}

impl Alarm {
    pub fn new(registry: &Registry, token: Token) -> io::Result<Self> {
        let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
        let timer = rustix::time::timerfd_create(TimerfdClockId::Monotonic, flags)?;
        registry.register(&mut SourceFd(&timer.as_raw_fd()), token, Interest::READABLE)?;
        Ok(Self { timer, rings_at: 0 })
    }

    /// Rings at `deadline` or sooner. Most deadlines only move later, and one early ring costs less than setting the
    /// timer for each of them.
    pub fn ring_by(&mut self, deadline: Micros, now: Micros) -> io::Result<()> {
        debug_assert!(now < deadline);
        if deadline == NEVER || (now < self.rings_at && self.rings_at <= deadline) {
            return Ok(());
        }
        let wait_us = deadline - now;
        let it_value = Timespec { tv_sec: (wait_us / 1_000_000) as _, tv_nsec: (wait_us % 1_000_000 * 1_000) as _ };
        let once = Itimerspec { it_value, it_interval: Timespec { tv_sec: 0, tv_nsec: 0 } };
        rustix::time::timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &once)?;
        self.rings_at = deadline;
        Ok(())
    }
}
