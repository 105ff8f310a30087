//! What waves have lately cost a runner. One that brings its cell something is *fed*.

use crate::context::Context;
use crate::health::CRAWLING_RATIO;
use crate::types::Micros;
use crate::types::timeout::{BURST_US, LAG, MEMORY_US};

/// A job's first frame waits for its last, so a backlog is run in stretches of about this length.
const JOB_US_MAX: Micros = 4_000;
/// A job that is expected to take longer is worth a thread of a lower priority.
const BRIEF_US_MAX: Micros = 1_000;
const IN_PLACE_US_MAX: Micros = 250;
/// Standard kinds may spread the work that a wave brings over the next few, and fewer waves would not lessen it.
const EMPTY_RUN_WAVES: usize = 32;
/// About what it takes to encode a slice of a state.
const SLICE_US: Micros = 150;

/// Each is a running mean for one wave.
#[derive(Clone, Copy, Default)]
pub struct Costs {
    /// The time spent running any, and that with the wait for a thread.
    pub work_us: Micros,
    pub turnaround_us: Micros,
    /// Likewise, for one that is fed.
    fed_work_us: Micros,
    pub fed_us: Micros,
    /// The time spent running one that is not.
    pub empty_us: Micros,
    /// How many of those it has run since that last could rise, and what the quickest took.
    empty_run: Option<(usize, Micros)>,
    /// When it last finished one that was fed.
    fed_at_us: Micros,
    /// Until when a twin that does not crawl may still be at one that was long.
    long_until_us: Micros,
    /// What the last that was fed took, and how many such its job had.
    last_us: Micros,
    last_fed: usize,
    /// Whether it has an author's code, which may be slow whenever it runs.
    has_own_kinds: bool,
}

/// How many waves a job has, and how many of them are fed.
#[derive(Clone, Copy, Default)]
pub struct JobWaves {
    pub waves: usize,
    pub fed: usize,
}

fn blend(mean_us: &mut Micros, total_us: Micros, waves: usize) {
    // One pause must not slow the waves down for seconds.
    *mean_us = (3 * *mean_us + (total_us / waves as Micros).min(8 * *mean_us + BURST_US)) / 4;
}

impl Costs {
    /// For a cell with users' kinds, from what those declare. Many waves would be closed before the first was measured.
    pub fn declared(estimate_us: Micros) -> Self {
        let wave_us = if estimate_us > BURST_US { estimate_us } else { 0 };
        Self { fed_work_us: wave_us, fed_us: wave_us, has_own_kinds: true, ..Self::default() }
    }

    pub fn on_ran(&mut self, cx: &Context, JobWaves { waves, fed }: JobWaves, work_us: Micros, turnaround_us: Micros) {
        blend(&mut self.work_us, work_us, waves);
        blend(&mut self.turnaround_us, turnaround_us, waves);
        let empty_us = (self.empty_us * (waves - fed) as Micros).min(work_us / 2);
        if work_us > BURST_US * fed.max(1) as Micros {
            self.long_until_us = self.long_until_us.max(cx.mono_us() + MEMORY_US.max(CRAWLING_RATIO * work_us));
        }
        if fed == 0 {
            // A batch that might feed it is not to wait for what others once cost.
            if !self.has_own_kinds && cx.since(self.fed_at_us) > LAG.base_us + 4 * self.fed_us {
                (self.fed_work_us, self.fed_us) = (0, 0);
            }
            // Only a cost that comes again and again sets a pace, and not that of a month's close.
            if self.has_own_kinds {
                let usual_us = (8 * self.empty_us + BRIEF_US_MAX / 4) * waves as Micros;
                return blend(&mut self.empty_us, work_us.min(usual_us), waves);
            }
            let (count, least_us) = self.empty_run.unwrap_or((0, Micros::MAX));
            let (count, least_us) = (count + waves, least_us.min(work_us / waves as Micros));
            self.empty_run = (count < EMPTY_RUN_WAVES).then_some((count, least_us));
            self.empty_us = if self.empty_run.is_some() { self.empty_us.min(least_us) } else { least_us };
        } else {
            (self.fed_at_us, self.last_fed) = (cx.mono_us(), fed);
            blend(&mut self.fed_work_us, work_us - empty_us, fed);
            blend(&mut self.fed_us, turnaround_us.saturating_sub(empty_us), fed);
            // Two long waves in a row are no pause, and one that is far shorter ends a spell of long ones.
            let wave_us = (work_us - empty_us) / fed as Micros;
            let least_us = wave_us.min(std::mem::replace(&mut self.last_us, wave_us));
            let most_us = (self.fed_us / 2).max(8 * turnaround_us / fed as Micros);
            self.fed_us = self.fed_us.min(most_us).max(least_us);
        }
    }

    pub fn had_long_wave(&self, cx: &Context) -> bool {
        cx.mono_us() < self.long_until_us
    }

    fn of(&self, JobWaves { waves, fed }: JobWaves) -> Micros {
        (self.fed_work_us + 1) * fed as Micros + self.empty_us.min(self.fed_work_us) * (waves - fed) as Micros
    }

    /// How many of these waves are one job. Each says whether it is fed.
    ///
    /// A backlog may be there because its waves cost far more than the last did, so jobs grow only by doubling.
    pub fn stretch(&self, mut waves: impl Iterator<Item = bool>) -> JobWaves {
        let mut stretch = JobWaves::default();
        while self.of(stretch).max(self.empty_us * stretch.waves as Micros) <= JOB_US_MAX
            && stretch.fed < 2 * self.last_fed.max(1)
            && let Some(is_fed) = waves.next()
        {
            stretch = JobWaves { waves: stretch.waves + 1, fed: stretch.fed + usize::from(is_fed) };
        }
        stretch
    }

    pub fn is_long(&self, stretch: JobWaves) -> bool {
        self.of(stretch) > BRIEF_US_MAX
    }

    /// By its own work, and not by its waits, which a low priority would only lengthen.
    pub fn is_heavy(&self) -> bool {
        self.fed_work_us > BURST_US
    }

    /// What it should take, if that is too little to be worth waking a thread.
    pub fn brief_us(&self, stretch: JobWaves) -> Option<Micros> {
        let usual_us = if stretch.waves == 0 { SLICE_US } else { self.of(stretch) };
        (self.turnaround_us > 0 && usual_us <= IN_PLACE_US_MAX).then_some(usual_us)
    }

    /// A job that takes longer is far longer than usual.
    pub fn bound_us(&self, stretch: JobWaves) -> Micros {
        (4 * self.of(stretch)).min(BURST_US)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ONE: JobWaves = JobWaves { waves: 1, fed: 1 };

    #[test]
    fn cheap_waves_do_not_size_the_job_of_a_sudden_backlog() {
        let (cx, mut costs) = (&Context::for_tests(), Costs::default());
        (0..20).for_each(|_| costs.on_ran(cx, ONE, 10, 10));
        let sizes = [(); 4].map(|()| {
            let stretch = costs.stretch(std::iter::repeat_n(true, 500));
            costs.on_ran(cx, stretch, 10 * stretch.fed as Micros, 10 * stretch.fed as Micros);
            stretch.fed
        });
        assert_eq!(sizes, [2, 4, 8, 16]);
    }

    #[test]
    fn a_long_wave_is_remembered_until_only_a_twin_that_crawls_can_still_be_at_it() {
        let (cx, mut costs) = (&mut Context::for_tests(), Costs::default());
        costs.on_ran(cx, ONE, 8_000_000, 8_000_000);
        let remembered = [20, 200].map(|seconds| {
            cx.now.mono_us += seconds * 1_000_000;
            costs.on_ran(cx, ONE, 10, 10);
            costs.had_long_wave(cx)
        });
        assert_eq!(remembered, [true, false]);
    }
}
