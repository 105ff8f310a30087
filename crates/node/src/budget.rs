//! Spreads costly work over time.

use std::time::Duration;
use tokio::time::Instant;

/// After a lull, this much may be spent without a wait.
const BURST: Duration = Duration::from_millis(10);

/// Those who ask get their turns in order. Each costs the time for which it uses up the budget.
#[derive(Clone, Copy, Default)]
pub struct Budget {
    spent_until: Option<Instant>,
}

impl Budget {
    /// How long the next to ask must wait.
    pub fn wait(&self, now: Instant) -> Duration {
        self.spent_until.map_or(Duration::ZERO, |until| until.saturating_duration_since(now + BURST))
    }

    pub fn spend(&mut self, now: Instant, cost: Duration) {
        self.spent_until = Some(self.spent_until.map_or(now, |until| until.max(now)) + cost);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_burst_is_free_and_a_lull_saves_up_no_more() {
        let (mut budget, start) = (Budget::default(), Instant::now());
        for now in [start, start + 100 * BURST] {
            let mut ask = || (budget.wait(now), budget.spend(now, BURST)).0;
            assert_eq!([ask(), ask(), ask(), ask()], [Duration::ZERO, Duration::ZERO, BURST, 2 * BURST]);
        }
    }
}
