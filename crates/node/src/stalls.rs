//! Logs why the node's thread stood still. Meanwhile it answers no heartbeat, so the leader may call it down.

use crate::clock::Clock;
use rustix::time::{ClockId, clock_gettime};
use wavefront_core::Micros;

/// The leader suspects a node after this long.
const STALL_US: Micros = 200_000;
/// A starved node logs no more often than this.
const QUIET_US: Micros = 1_000_000;

/// The parts of a turn, in their order.
#[derive(Clone, Copy)]
pub enum Phase {
    Waking,
    Reading,
    Handling,
    Flushing,
    Writing,
}

/// Times one turn after another.
#[derive(Default)]
pub struct Stalls {
    phases_us: [Micros; 5],
    marked_us: Micros,
    processor_us: Micros,
    quiet_until_us: Micros,
}

pub fn thread_processor_us() -> Micros {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec as Micros * 1_000_000 + time.tv_nsec as Micros / 1_000
}

impl Stalls {
    /// The thread has woken, and was to do so by the deadline.
    pub fn begin(&mut self, clock: Clock, deadline_us: Micros) {
        (self.phases_us, self.marked_us) = (Default::default(), self.marked_us.max(deadline_us));
        self.processor_us = thread_processor_us();
        self.end(Phase::Waking, clock.mono_us());
    }

    pub fn end(&mut self, phase: Phase, now_us: Micros) {
        self.phases_us[phase as usize] = now_us.saturating_sub(self.marked_us);
        self.marked_us = now_us;
    }

    /// Describes the turn, if it was a stall that is to be logged.
    pub fn finish(&mut self, now_us: Micros) -> Option<String> {
        self.end(Phase::Writing, now_us);
        let total_us: Micros = self.phases_us.iter().sum();
        if total_us < STALL_US || now_us < self.quiet_until_us {
            return None;
        }
        self.quiet_until_us = now_us + QUIET_US;
        let [waking, reading, handling, flushing, writing] = self.phases_us.map(|us| us / 1000);
        Some(format!(
            "for {} ms, with {} ms on a processor: it woke {waking} ms late, read for {reading}, handled inputs for \
             {handling}, advanced for {flushing} and wrote for {writing}",
            total_us / 1000,
            thread_processor_us().saturating_sub(self.processor_us) / 1000,
        ))
    }
}
