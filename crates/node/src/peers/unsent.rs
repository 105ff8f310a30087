//! How much a socket may hold unsent: what it has lately sent in 25 ms. A longer queue stays in the outbox, where a
//! heartbeat can pass it. TCP's own idea of the rate is no help, since it stays high while little is sent.

use std::time::{Duration, Instant};

pub const BYTES_MIN: u32 = 16 << 10;
const BYTES_MAX: u32 = 128 << 10;
const HELD_FOR: Duration = Duration::from_millis(25);
/// The rate is taken over this many such times, so that what a socket merely holds adds little to it.
const SPANS: u32 = 8;

pub struct Unsent {
    limit: u32,
    since: Instant,
    written: usize,
}

impl Unsent {
    pub fn new(now: Instant) -> Self {
        Self { limit: BYTES_MIN, since: now, written: 0 }
    }

    pub fn on_written(&mut self, bytes: usize) {
        self.written += bytes;
    }

    /// Gives the limit, if that has changed.
    pub fn review(&mut self, now: Instant) -> Option<u32> {
        let spans = (now - self.since).div_duration_f64(HELD_FOR);
        let rate = (self.written as f64 / spans.max(SPANS.into())) as u32;
        let mut limit = 1 << rate.clamp(BYTES_MIN, BYTES_MAX).ilog2();
        match spans < SPANS.into() {
            true => limit = self.limit.max(limit),
            false => (self.since, self.written) = (now, 0),
        }
        (std::mem::replace(&mut self.limit, limit) != limit).then_some(limit)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_socket_holds_much_only_while_it_sends_much() {
        let mut now = Instant::now();
        let mut unsent = Unsent::new(now);
        let mut changes_at = |bytes_per_ms| {
            let step = |_| {
                now += Duration::from_millis(1);
                unsent.on_written(bytes_per_ms);
                unsent.review(now)
            };
            (0..1000).filter_map(step).collect::<Vec<_>>()
        };
        assert_eq!(changes_at(1_000), [0u32; 0]);
        assert_eq!(changes_at(2 << 20), [BYTES_MAX]);
        assert_eq!(changes_at(1_000), [BYTES_MIN]);
    }
}
