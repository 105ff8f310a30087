//! How the leader's reading of the clocks reaches the next leader: each node keeps it from the heartbeats.

use crate::context::Context;
use crate::protocol::message::ClockReading;
use crate::types::Micros;

/// Clocks that are this close agree, and a correction up to this size is no jump.
pub const STEP_MS_MAX: u64 = 1000;
/// A first heartbeat whose time is further than this behind the wall clock may have been held up.
pub const HELD_UP_MS: u64 = 700;
/// Steady clocks drift apart by less than a millisecond in this time.
const DRIFT_US: Micros = 200_000;

#[derive(Default)]
pub struct Timekeeper {
    kept: Option<ClockReading>,
    sunk_us: Micros,
    /// Wave time less the clocks, as the leader last told.
    pub ahead_ms: i64,
}

impl Timekeeper {
    /// The estimate begins with a heartbeat that the wall clock bears out, and sinks only slowly.
    pub fn on_heartbeat(&mut self, cx: &Context, reading: ClockReading, ahead_ms: i64) {
        self.ahead_ms = ahead_ms;
        self.kept.take_if(|kept| kept.set_back < reading.set_back);
        if let Some(kept) = self.kept.as_mut().filter(|_| cx.since(self.sunk_us) > DRIFT_US) {
            (kept.ms, self.sunk_us) = (kept.ms - 1, cx.mono_us());
        }
        if self.kept.is_some() || (reading.ms as u64).abs_diff(cx.now.wall_ms) < HELD_UP_MS {
            self.kept = self.kept.max(Some(reading.kept(cx.now)));
        }
    }

    pub fn read(&self, cx: &Context) -> Option<ClockReading> {
        self.kept.map(|kept| kept.shown(cx.now))
    }
}
