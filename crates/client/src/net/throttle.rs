//! How many batches all writers of a pool may have unsettled while the cluster is overloaded.
//!
//! Without it, new batches compete with refused ones, and an unlucky writer is refused again and again.

use crate::logic::{BATCHES_IN_FLIGHT_MAX, Micros};

/// So many saved batches make up for a refused one. Until all are made up for, the limit grows by an eighth in each
/// round trip. Then it doubles, or a backlog would wait behind a limit that some stall has left.
const SAVED_PER_STEP: usize = 8;
/// This long after a cut, the overload is over. A limit that has held nothing back since then ends.
const CALM_US: Micros = 1_000_000;

pub struct Throttle {
    /// In steps of one saved batch.
    limit: usize,
    /// Refusals until then are of batches that were sent before the last cut began. It goes no lower than `floor`.
    cut_until: Micros,
    floor: usize,
    reached_at: Micros,
    /// The saved batches that it takes to make up for the refusals. A round trip's do so for any number.
    owed: usize,
}

impl Throttle {
    pub fn new() -> Self {
        Self { limit: usize::MAX, cut_until: 0, floor: 0, reached_at: 0, owed: 0 }
    }

    pub fn allows_more(&self, unsettled: usize) -> bool {
        unsettled < self.limit / SAVED_PER_STEP
    }

    pub fn review(&mut self, now: Micros, unsettled: usize) {
        if !self.allows_more(unsettled) {
            self.reached_at = now;
        } else if now > self.reached_at.max(self.cut_until) + CALM_US {
            self.limit = usize::MAX;
        }
    }

    pub fn handle_saved(&mut self) {
        self.limit = self.limit.saturating_add(if self.owed == 0 { SAVED_PER_STEP } else { 1 });
        self.owed = self.owed.saturating_sub(1);
    }

    /// Each refusal takes one off the limit, and those of a round trip at most half. So a few writers whose shard is slow
    /// do not hold back all others.
    pub fn handle_overloaded(&mut self, now: Micros, unsettled: usize, round_trip_us_max: Micros) {
        if now >= self.cut_until {
            self.floor = (unsettled / 2).max(BATCHES_IN_FLIGHT_MAX) * SAVED_PER_STEP;
            (self.limit, self.cut_until) = (self.limit.min(2 * self.floor), now + round_trip_us_max);
        }
        self.limit = self.limit.saturating_sub(SAVED_PER_STEP).max(self.floor);
        self.owed = (self.owed + SAVED_PER_STEP).min(self.limit / SAVED_PER_STEP);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn refuse(throttle: &mut Throttle, count: usize, (now, unsettled, round_trip_us): (Micros, usize, Micros)) {
        (0..count).for_each(|_| throttle.handle_overloaded(now, unsettled, round_trip_us));
    }

    #[test]
    fn a_few_refusals_in_each_round_trip_do_not_keep_the_limit_from_growing() {
        let (mut throttle, mut unsettled) = (Throttle::new(), 1000);
        for now in (0..20).map(|round_trip| round_trip * 600_000) {
            refuse(&mut throttle, unsettled / 20, (now, unsettled, 600_000));
            (0..unsettled).for_each(|_| throttle.handle_saved());
            unsettled = (0..).take_while(|&unsettled| throttle.allows_more(unsettled)).count();
        }
        assert!(unsettled > 3000, "{unsettled}");
    }

    #[test]
    fn a_stall_in_every_few_seconds_does_not_wear_the_limit_down() {
        let (mut throttle, mut unsettled) = (Throttle::new(), 1000);
        for round_trip in 0..20 {
            match round_trip % 4 {
                0 => refuse(&mut throttle, 3 * unsettled, (round_trip * 500_000, unsettled, 1_000_000)),
                _ => (0..unsettled).for_each(|_| throttle.handle_saved()),
            }
            unsettled = (0..1000).take_while(|&unsettled| throttle.allows_more(unsettled)).count();
        }
        assert_eq!(unsettled, 1000);
    }

    #[test]
    fn a_limit_lasts_only_while_it_is_reached() {
        let mut throttle = Throttle::new();
        refuse(&mut throttle, 1000, (0, 1000, 50));
        throttle.review(5 * CALM_US, 500);
        throttle.review(6 * CALM_US, 100);
        assert!(!throttle.allows_more(500));
        throttle.review(6 * CALM_US + 1, 100);
        assert!(throttle.allows_more(1_000_000));
    }

    #[test]
    fn a_backlog_has_its_whole_window_again_a_few_round_trips_after_the_last_refusal() {
        let (mut throttle, round_trip_us) = (Throttle::new(), 400_000);
        refuse(&mut throttle, 1000, (0, 0, 2 * round_trip_us));
        let round_trip = |number: &Micros| {
            let sent = (0..).take_while(|&unsettled| throttle.allows_more(unsettled)).count();
            throttle.review(number * round_trip_us, sent);
            (0..sent).for_each(|_| throttle.handle_saved());
            sent < 400 * BATCHES_IN_FLIGHT_MAX
        };
        assert_eq!((1..).take_while(round_trip).count(), 10);
    }

    #[test]
    fn a_burst_of_refusals_halves_the_limit_once_and_saves_restore_it() {
        let mut throttle = Throttle::new();
        assert!(throttle.allows_more(1_000_000));
        refuse(&mut throttle, 1000, (0, 1000, 50));
        throttle.handle_overloaded(49, 600, 50);
        assert!(throttle.allows_more(499) && !throttle.allows_more(500));
        (0..500).for_each(|_| throttle.handle_saved());
        assert!(throttle.allows_more(561) && !throttle.allows_more(562));
        (0..438).for_each(|_| throttle.handle_saved());
        assert!(throttle.allows_more(999));
        refuse(&mut throttle, 1000, (50, 2, 50));
        assert!(!throttle.allows_more(BATCHES_IN_FLIGHT_MAX));
        assert!(throttle.allows_more(BATCHES_IN_FLIGHT_MAX - 1));
    }
}
