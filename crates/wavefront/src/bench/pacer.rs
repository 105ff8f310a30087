//! A timer that is good to some microseconds. Tokio's own rounds up to a millisecond, which would count as latency.

use rustix::time::{Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec};
use std::io;
use std::os::fd::OwnedFd;
use std::time::Instant;
use tokio::io::unix::AsyncFd;

pub struct Pacer {
    timer: AsyncFd<OwnedFd>,
    armed_for: Option<Instant>,
}

impl Pacer {
    #[allow(deprecated, reason = "its successor is unsafe, against a hazard that an owned descriptor does not have")]
    pub fn new() -> io::Result<Self> {
        let timer =
            rustix::time::timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC)?;
        Ok(Self { timer: AsyncFd::new(timer)?, armed_for: None })
    }

    /// Always lets the thread's other tasks run first. Dropping this future is harmless.
    pub async fn sleep_until(&mut self, at: Instant) -> io::Result<()> {
        if Instant::now() >= at {
            tokio::task::yield_now().await;
        }
        while let Some(left) = at.checked_duration_since(Instant::now()).filter(|left| !left.is_zero()) {
            if self.armed_for.replace(at) != Some(at) {
                let it_value = Timespec::try_from(left).map_err(io::Error::other)?;
                let once = Itimerspec { it_interval: Timespec::default(), it_value };
                rustix::time::timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &once)?;
            }
            // Arming it again resets the count of expiries, so it never has to be read.
            self.timer.readable().await?.clear_ready();
        }
        Ok(())
    }
}
