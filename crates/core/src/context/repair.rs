//! The one budget from which a node pays for repair: history and stripes that it restores, states that others fetch,
//! and whatever it sends again.
//!
//! Repair adds to the load that may have caused the need for it. So the budget grows only while it is used up and live
//! work is on time, and it shrinks at once when that is late. What cannot wait is paid too, on credit.

use crate::types::Micros;
use crate::types::timeout::{BURST_US, TICK_US};

const TICKS_PER_S: usize = (1_000_000 / TICK_US) as usize;
/// The least is a fiftieth of what a small machine carries, so repair ends even in a lasting overload.
const BYTES_PER_TICK_MIN: usize = (1 << 20) / TICKS_PER_S;
const BYTES_PER_TICK_MAX: usize = (1 << 30) / TICKS_PER_S;
/// What a node earns that has had nothing to repair.
const BYTES_PER_TICK: usize = 4 * BYTES_PER_TICK_MIN;
/// The rate doubles in about half a second.
const GROWTH_PART: usize = 16;
/// No debt holds up repair for longer than about this, at the least rate.
const DEBT_BYTES_MAX: usize = 4 << 20;

pub struct RepairBudget {
    bytes_per_tick: usize,
    spent: usize,
}

impl Default for RepairBudget {
    fn default() -> Self {
        Self { bytes_per_tick: BYTES_PER_TICK, spent: 0 }
    }
}

impl RepairBudget {
    /// Whether repair that could wait may go on.
    pub fn is_open(&self) -> bool {
        self.spent < self.bytes_per_tick
    }

    pub fn spend(&mut self, bytes: usize) {
        self.spent = self.spent.saturating_add(bytes).min(DEBT_BYTES_MAX + self.bytes_per_tick);
    }

    pub fn tick(&mut self, overslept_us: Micros, is_cluster_loaded: bool) {
        let rate = self.bytes_per_tick;
        self.bytes_per_tick = match self.is_open() && rate >= BYTES_PER_TICK {
            _ if is_cluster_loaded || overslept_us >= BURST_US => (rate / 2).max(BYTES_PER_TICK_MIN),
            true => (rate - rate / (4 * GROWTH_PART)).max(BYTES_PER_TICK),
            false => (rate + rate / GROWTH_PART).min(BYTES_PER_TICK_MAX),
        };
        self.spent = self.spent.saturating_sub(self.bytes_per_tick);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What a greedy repair gets in a second.
    fn megabytes(budget: &mut RepairBudget, overslept_us: Micros, is_loaded: bool) -> usize {
        let mut bytes = 0;
        for _ in 0..TICKS_PER_S {
            budget.tick(overslept_us, is_loaded);
            while budget.is_open() {
                budget.spend(1 << 10);
                bytes += 1 << 10;
            }
        }
        (bytes + (1 << 19)) >> 20
    }

    #[test]
    fn repair_speeds_up_while_live_work_is_on_time_and_yields_at_once_when_it_is_late() {
        for (overslept_us, is_loaded) in [(BURST_US, false), (0, true)] {
            let mut budget = RepairBudget::default();
            let prompt = [(); 3].map(|()| megabytes(&mut budget, 0, false));
            assert!(prompt[0] < 10 && prompt[2] > 50, "{prompt:?}");
            let late = [(); 3].map(|()| megabytes(&mut budget, overslept_us, is_loaded));
            assert!(late[0] < 10 && late[1..] == [1, 1], "{late:?}");
        }
    }

    #[test]
    fn what_could_not_wait_holds_up_the_rest_only_for_a_while() {
        let mut budget = RepairBudget::default();
        budget.spend(usize::MAX);
        let is_closed = |_: &usize| {
            budget.tick(0, true);
            !budget.is_open()
        };
        assert!((TICKS_PER_S..5 * TICKS_PER_S).contains(&(0..1_000).take_while(is_closed).count()));
    }
}
