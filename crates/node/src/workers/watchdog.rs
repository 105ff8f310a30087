//! Looks at one thread from outside, and stops it if an author's code has crashed or run out of time.

use super::guard::{self, Guard};
use std::thread::JoinHandle;
use wavefront_core::Micros;
use wavefront_graph::guard::{Activity, Sighting, Stop, Watch};

pub const WATCH_EVERY_US: Micros = 100_000;
/// A reactor that gets only a share of a processor has up to this many times as long.
const STARVED_FACTOR: Micros = 4;

/// How long one call of an author's code may take. Wavefront's own code has no limit.
#[derive(Clone, Copy)]
pub struct Limits {
    pub run_us: Micros,
    pub state_us: Option<Micros>,
    pub setup_us: Option<Micros>,
}

impl Limits {
    fn of(self, activity: Activity) -> Option<Micros> {
        match activity {
            Activity::Run => Some(self.run_us),
            Activity::State => self.state_us,
            Activity::Setup => self.setup_us,
        }
    }
}

pub struct Watchdog {
    pub thread: JoinHandle<()>,
    /// The call seen at the last look, and for how long it has been seen.
    seen: Option<Sighting>,
    pub seen_for_us: Micros,
    /// The thread's time on a processor at the last look.
    ran_us: Micros,
    waits: u64,
    /// Whether its present job may get only what other threads leave. Then only its time on a processor counts.
    pub has_low_priority: bool,
}

impl Watchdog {
    pub fn new(thread: JoinHandle<()>) -> Self {
        Self { thread, seen: None, seen_for_us: 0, ran_us: 0, waits: 0, has_low_priority: false }
    }

    /// Tells where and why the thread has been lost, if it has.
    ///
    /// Time is counted in looks rather than read from the clock, so a pause of the whole process counts as one look.
    pub fn look(
        &mut self,
        (guard, watch): (&Guard, &Watch),
        elapsed_us: Micros,
        limits: Limits,
    ) -> Option<(Sighting, Stop)> {
        // Read first: after a crash, the call no longer changes.
        let (crash, call) = (guard.crash(), watch.look());
        let before_us = std::mem::replace(&mut self.ran_us, guard::processor_time_us(&self.thread));
        let has_waited = std::mem::replace(&mut self.waits, guard.waits()) != self.waits || guard.is_waiting();
        let ran_us = self.ran_us.saturating_sub(before_us);
        let charged_us =
            if has_waited || self.has_low_priority { ran_us.min(elapsed_us) } else { charged_us(elapsed_us, ran_us) };
        self.seen_for_us = if call.is_some() && self.seen == call { self.seen_for_us + charged_us } else { 0 };
        self.seen = call;
        let call = call?;
        let stop = crash.or_else(|| {
            let limit_us = limits.of(call.activity?).filter(|&limit_us| self.seen_for_us >= limit_us)?;
            guard.put_to_sleep(&self.thread);
            Some(Stop::TimedOut { after_ms: limit_us / 1_000 })
        });
        Some((call, stop?))
    }
}

/// Waiting for a busy processor is not the reactor's fault. One that did not run at all waits for something else.
pub fn charged_us(elapsed_us: Micros, ran_us: Micros) -> Micros {
    if ran_us == 0 { elapsed_us } else { ran_us.clamp(elapsed_us / STARVED_FACTOR, elapsed_us) }
}
