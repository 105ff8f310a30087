//! Notices a day whose times go on past midnight under the same date, as those of a gas day do.

use anyhow::{Result, ensure};

const DAY_MS: u64 = 86_400_000;
/// So many even steps are no accident of a file's order.
const STEPS_MIN: u32 = 3;
const STEP_MS_MAX: u64 = DAY_MS / 4;

/// Follows the times of a file's first meter.
#[derive(Default)]
pub struct Days {
    meter: Option<(String, String)>,
    date: String,
    last_ms: u64,
    /// By the clock, so across midnight too. `None` once the steps of this date have differed.
    step_ms: Option<u64>,
    steps: u32,
    has_passed_midnight: bool,
}

impl Days {
    pub fn check(&mut self, (name, key): (&str, &str), date: &str, at_ms: u64) -> Result<()> {
        let followed = self.meter.get_or_insert_with(|| (name.into(), key.into()));
        if followed.0 != name || followed.1 != key || at_ms == self.last_ms {
            return Ok(());
        }
        let last_ms = std::mem::replace(&mut self.last_ms, at_ms);
        if self.date != date {
            (self.date, self.steps, self.has_passed_midnight) = (date.into(), 0, false);
            return Ok(());
        }
        let step_ms = (at_ms + DAY_MS).wrapping_sub(last_ms) % DAY_MS;
        self.step_ms = Some(step_ms).filter(|&it| it <= STEP_MS_MAX && (self.steps == 0 || self.step_ms == Some(it)));
        self.steps += 1;
        self.has_passed_midnight |= at_ms < last_ms;
        ensure!(
            !self.has_passed_midnight || self.steps < STEPS_MIN || self.step_ms.take().is_none(),
            "the times go on past midnight under one date, so some are of another day: \
             write the midnight that ends a day as 24:00, or give each time its own date"
        );
        Ok(())
    }
}
