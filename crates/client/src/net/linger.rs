//! Holds batches for a small part of the time that saving takes, so that they share a packet. A small node spends more
//! on a packet than on a hundred batches in it.

use crate::logic::Micros;

/// Batches wait for this part of the usual time to a receipt.
const PART: Micros = 16;
/// Timers are no finer than the first.
const LINGER_US: (Micros, Micros) = (1_000, 8_000);

/// A batch, by its writer's number and its `seq`.
type BatchId = (u32, u64);

#[derive(Default)]
pub struct Linger {
    /// One batch at a time is timed.
    timed: Option<(BatchId, Micros)>,
    mean_us: Micros,
    sent_us: Micros,
    is_holding: bool,
}

impl Linger {
    pub fn handle_batch(&mut self, now: Micros, batch: BatchId) {
        self.timed.take_if(|(_, since)| now - *since > PART * PART * LINGER_US.1);
        self.timed.get_or_insert((batch, now));
        self.is_holding = true;
    }

    pub fn handle_saved(&mut self, now: Micros, batch: BatchId) {
        if let Some((_, since)) = self.timed.take_if(|(timed, _)| *timed == batch) {
            self.mean_us = (3 * self.mean_us + (now - since).min(PART * LINGER_US.1)) / 4;
        }
    }

    /// When the batches that are held must go.
    pub fn deadline(&self) -> Option<Micros> {
        let linger_us = Some(self.mean_us / PART).filter(|&us| us >= LINGER_US.0).unwrap_or(0);
        self.is_holding.then_some(self.sent_us + linger_us)
    }

    /// Whether they go now. The first after a pause always does.
    pub fn poll_send(&mut self, now: Micros) -> bool {
        let is_due = self.deadline().is_some_and(|deadline| deadline <= now);
        if is_due {
            (self.sent_us, self.is_holding) = (now, false);
        }
        is_due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many messages 100 batches take that come 100 µs apart, once receipts have taken this long.
    fn messages(receipt_us: Micros) -> usize {
        let mut linger = Linger::default();
        for seq in 0..50 {
            linger.handle_batch(seq * receipt_us, (0, seq));
            linger.handle_saved((seq + 1) * receipt_us, (0, seq));
        }
        let sends = |&step: &u64| {
            linger.handle_batch(50 * receipt_us + step * 100, (1, step));
            linger.poll_send(50 * receipt_us + step * 100)
        };
        (0..100).filter(sends).count()
    }

    #[test]
    fn only_a_slow_cluster_makes_batches_wait() {
        assert_eq!([2_000, 32_000].map(messages), [100, 5]);
    }
}
