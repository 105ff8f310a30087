//! What a runner has worked since the last wave that asked for a checkpoint, which a new one would have to do again.

use crate::types::{Micros, Wave};

/// The leader hears of it in steps of this much.
const STEP_US: Micros = 40_000;

pub struct Arrears {
    after: Wave,
    work_us: Micros,
    told_us: Micros,
}

impl Arrears {
    pub fn after(wave: Wave) -> Self {
        Self { after: wave, work_us: 0, told_us: 0 }
    }

    /// Counts a job that only ran waves. Gives the checkpoint's wave and the work since, if that is news.
    pub fn add(&mut self, work_us: Micros) -> Option<(Wave, Micros)> {
        self.work_us += work_us;
        (self.work_us >= self.told_us + STEP_US).then(|| {
            self.told_us = self.work_us;
            (self.after, self.work_us)
        })
    }
}
