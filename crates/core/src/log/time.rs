//! How the leader's reading of the clocks reaches the next leader: each node keeps it from the heartbeats.

use crate::context::Context;
use crate::protocol::message::ClockReading;
use crate::types::Micros;

/// Clocks that are this close agree, and a correction up to this size is no jump.
pub const STEP_MS_MAX: u64 = 1000;
/// A first heartbeat whose time is further than this behind the wall clock may have been held up.
pub const HELD_UP_MS: u64 = 700;
const SINK_EVERY_US: Micros = 200_000;

/// The most that a steady clock can be off after it has counted this span. Linux slews by up to a tenth.
pub fn slew_ms_max(span_ms: i64) -> i64 {
    span_ms.max(0) / 9
}

impl ClockReading {
    /// From a leader that does not know the time. No wall clock bears it out, so no release begins to keep it.
    pub fn voided(self) -> Self {
        Self { ms: 0, ..self }
    }
}

#[derive(Default)]
pub struct Timekeeper {
    kept: Option<ClockReading>,
    sunk_us: Micros,
    /// Wave time less the clocks, as the leader last told.
    pub ahead_ms: i64,
    /// The time from which the clocks were set back, less the steady clock. Version 4 logs no `SetBack`.
    pub former_ms: Option<i64>,
}

impl Timekeeper {
    /// The estimate begins with a heartbeat that the wall clock bears out, and sinks no faster than a clock slews.
    pub fn on_heartbeat(&mut self, cx: &Context, reading: ClockReading, ahead_ms: i64) {
        self.former_ms.take_if(|_| self.ahead_ms != 0 && ahead_ms == 0);
        if let Some(kept) = self.kept.filter(|kept| kept.set_back < reading.set_back) {
            self.former_ms = self.former_ms.filter(|_| self.ahead_ms > 0).max(Some(kept.ms));
        }
        self.ahead_ms = ahead_ms;
        self.kept.take_if(|kept| kept.set_back < reading.set_back || reading == reading.voided());
        // The heartbeats that end a long silence may be as old as that.
        let slew_ms = slew_ms_max((cx.since(self.sunk_us) / 1000).min(STEP_MS_MAX) as i64);
        if let Some(kept) = self.kept.as_mut().filter(|_| cx.since(self.sunk_us) > SINK_EVERY_US) {
            (kept.ms, self.sunk_us) = (kept.ms - slew_ms, cx.mono_us());
        }
        if self.kept.is_some() || (reading.ms as u64).abs_diff(cx.now.wall_ms) < HELD_UP_MS {
            self.kept = self.kept.max(Some(reading.kept(cx.now)));
        }
    }

    pub fn read(&self, cx: &Context) -> Option<ClockReading> {
        self.kept.map(|kept| kept.shown(cx.now))
    }
}
