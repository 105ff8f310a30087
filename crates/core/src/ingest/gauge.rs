//! What some cells have been given and have not finished, and how much more they may get. It counts bytes or keys.

use super::admission::{BySize, Size};
use super::valve::{Passage, Pipeline, Scale};
use crate::context::Context;
use crate::types::timeout::{BEHIND, LAG, PROMISE};
use crate::types::window::Window;
use crate::types::{Micros, Wave};
use std::collections::VecDeque;

/// A batch's place in line, where the lowest is first, and since when it has waited.
#[derive(Clone, Copy, Default)]
pub struct Turn {
    pub place: u64,
    pub since_us: Micros,
}

/// How far the cells have got.
#[derive(Clone, Copy)]
pub struct GaugeProgress {
    pub reached: Wave,
    /// When that last rose.
    pub moved_us: Micros,
    /// For how long a fault or one long wave has held them up.
    pub stalled_us: Micros,
}

#[derive(Default)]
pub struct Gauge {
    waves: VecDeque<Fed>,
    /// Of those and the open wave, and of the open wave alone.
    load: GaugeLoad,
    open: GaugeLoad,
    limit: BySize<usize>,
    pipeline: Pipeline,
    /// When they last finished a wave that was fed.
    passed_us: Micros,
    /// What they have finished in small batches.
    usual: Window,
    /// Whether the limit allows for a stall.
    is_lenient: bool,
    /// When small batches last nearly filled a limit that did not.
    pressed_us: Option<Micros>,
    /// The place of the last batch that went in, and when it did.
    last_turn: BySize<Turn>,
}

#[derive(Clone, Copy, Default)]
struct GaugeLoad {
    units: BySize<usize>,
    batches: usize,
    /// Those that went in though there was no room.
    overdrafts: usize,
}

struct Fed {
    /// A blob has none at first.
    wave: Option<Wave>,
    closed_us: Micros,
    own: GaugeLoad,
    /// All that was unfinished with it, and when work on that may have begun.
    load: GaugeLoad,
    began_us: Micros,
}

impl GaugeLoad {
    fn remove(&mut self, part: Self) {
        part.units.iter().for_each(|(size, units)| self.units[size] -= units);
        (self.batches, self.overdrafts) = (self.batches - part.batches, self.overdrafts - part.overdrafts);
    }
}

impl Gauge {
    /// It goes on from what another has learnt.
    pub fn after(pipeline: Pipeline) -> Self {
        Self { pipeline, ..Self::default() }
    }

    /// What is worth knowing long after the last batch.
    pub fn into_lesson(self) -> Option<Pipeline> {
        Some(self.pipeline).filter(Pipeline::was_ever_late)
    }

    pub fn review(
        &mut self,
        cx: &Context,
        scale: Scale,
        GaugeProgress { reached, moved_us, stalled_us }: GaugeProgress,
    ) {
        let mut last = None;
        while let Some(fed) = self.waves.pop_front_if(|fed| fed.wave.is_some_and(|wave| wave <= reached)) {
            self.load.remove(fed.own);
            self.usual.count(cx.mono_us(), fed.own.units[Size::Small], BEHIND.base_us);
            last = Some(fed);
        }
        if let Some(Fed { closed_us, load: GaugeLoad { units, batches, .. }, began_us, .. }) = last {
            let (load, took_us, worked_us) = (units.values().sum(), cx.since(closed_us), cx.since(began_us));
            self.pipeline.on_passed(cx, scale, Passage { load, batches, took_us, worked_us });
            self.passed_us = cx.mono_us();
        }
        self.limit = BySize::from_fn(|size| self.pipeline.limit(cx, scale, size));

        // Small batches go on at their usual rate through a stall, since they may reach other regions too. But if the
        // wait is of their own making, more of them would make the next one longer still.
        let oldest = self.waves.front();
        let began_us = oldest.map_or(cx.mono_us(), |fed| fed.closed_us);
        let is_own = self.pressed_us.is_some_and(|pressed_us| began_us < pressed_us + PROMISE.base_us)
            || oldest.is_some_and(|fed| 2 * fed.own.units[Size::Small] >= self.limit[Size::Small]);
        let usual = self.usual.bytes_in(moved_us, LAG.base_us + if is_own { 0 } else { 2 * stalled_us });
        self.limit[Size::Small] += usual + scale.trickle * stalled_us as usize / 1_000_000;
        self.is_lenient = !is_own && stalled_us > LAG.base_us;
        let hang_us = if is_own { 0 } else { stalled_us.saturating_sub(BEHIND.base_us) };
        self.limit[Size::Small] += scale.trickle_in_a_hang * hang_us as usize / 1_000_000;
        self.limit.values_mut().for_each(|limit| *limit = scale.most.min(*limit));
    }

    /// Until the next review.
    pub fn set_limit(&mut self, size: Size, units: usize) {
        self.limit[size] = units;
    }

    pub fn is_idle(&self) -> bool {
        self.load.batches == 0
    }

    /// Whether the open wave has fed it.
    pub fn is_open(&self) -> bool {
        self.open.batches > 0
    }

    pub fn forget_unfinished(&mut self) {
        (self.waves, self.load, self.open) = Default::default();
    }

    pub fn load(&self, size: Size) -> usize {
        self.load.units[size]
    }

    pub fn room(&self, size: Size) -> usize {
        self.limit[size].saturating_sub(self.load(size))
    }

    /// Cells that have nothing to do take any batch.
    fn fits(&self, size: Size, units: usize) -> bool {
        units <= self.room(size) || (self.load(size) == 0 && self.limit[size] > 0)
    }

    /// Whether a batch may go in that needs this much room.
    ///
    /// One that needs room in several gauges, or much in one, might never find it all at once. So it needs none once it
    /// was passed over in any. Only one such overdraft is unfinished at a time.
    pub fn admits(&self, size: Size, units: usize, is_passed_over: bool) -> bool {
        self.fits(size, units) || (is_passed_over && self.load.overdrafts == 0 && self.limit[size] > 0)
    }

    /// Whether a later batch has taken room that this one was waiting for.
    pub fn has_passed_over(&self, size: Size, units: usize, turn: Turn) -> bool {
        let last = self.last_turn[size];
        last.place > turn.place && last.since_us >= turn.since_us && !self.fits(size, units)
    }

    /// Counts a batch of the open wave, which had `needed` so much room.
    pub fn feed(&mut self, cx: &Context, size: Size, (units, needed): (usize, usize), place: u64) {
        let is_overdraft = !self.fits(size, needed);
        for load in [&mut self.load, &mut self.open] {
            load.units[size] += units;
            (load.batches, load.overdrafts) = (load.batches + 1, load.overdrafts + usize::from(is_overdraft));
        }
        self.last_turn[size] = Turn { place, since_us: cx.mono_us() };
    }

    pub fn close(&mut self, cx: &Context, wave: Option<Wave>) {
        let own = std::mem::take(&mut self.open);
        if own.units[Size::Small] > 0 && !self.is_lenient && self.room(Size::Small) <= self.load(Size::Small) / 4 {
            self.pressed_us = Some(cx.mono_us());
        }
        let closed_us = cx.mono_us();
        let began_us = self.waves.front().map_or(closed_us, |oldest| oldest.closed_us.max(self.passed_us));
        self.waves.extend((own.batches > 0).then_some(Fed { wave, closed_us, own, load: self.load, began_us }));
    }

    /// The blobs that were closed by then are in this wave, or are lost.
    pub fn place(&mut self, closed_us: Micros, wave: Wave) {
        let earlier = self.waves.iter_mut().take_while(|fed| fed.closed_us <= closed_us);
        earlier.for_each(|fed| _ = fed.wave.get_or_insert(wave));
    }

    /// Those that were closed before then will get no wave, unless they have one.
    pub fn forget_unplaced(&mut self, before_us: Micros) {
        let is_lost = |fed: &Fed| fed.wave.is_none() && fed.closed_us < before_us;
        self.waves.iter().filter(|fed| is_lost(fed)).for_each(|fed| self.load.remove(fed.own));
        self.waves.retain(|fed| !is_lost(fed));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// It takes 300 keys at first.
    fn review(gauge: &mut Gauge, cx: &Context, reached: Wave, stalled_us: Micros) {
        let progress = GaugeProgress { reached, moved_us: cx.mono_us() - stalled_us, stalled_us };
        gauge.review(cx, Scale::of_keys(1_000_000, 0), progress);
    }

    /// The limit after a stall of 3 s, if so many keys were offered in each 100 ms before.
    fn limit_in_a_stall(offered: usize) -> usize {
        let (cx, mut gauge) = (&mut Context::for_tests(), Gauge::default());
        for wave in 1..=30 {
            review(&mut gauge, cx, wave - 1, 0);
            let keys = if wave == 30 { 1 } else { offered.min(gauge.room(Size::Small)) };
            (0..keys).for_each(|_| gauge.feed(cx, Size::Small, (1, 1), 0));
            gauge.close(cx, Some(wave));
            cx.now.mono_us += if wave == 30 { 3_000_000 } else { 1000 * keys.max(100) as Micros };
        }
        review(&mut gauge, cx, 29, 3_000_000);
        gauge.room(Size::Small)
    }

    #[test]
    fn a_light_load_goes_on_through_a_stall_and_an_overload_does_not() {
        let [light, heavy] = [30, 10_000].map(limit_in_a_stall);
        assert!(light > 30 * 30 && heavy < 1000, "{light} and {heavy}");
    }

    #[test]
    fn a_batch_that_was_passed_over_overdraws_once() {
        let (cx, mut gauge) = (&Context::for_tests(), Gauge::default());
        review(&mut gauge, cx, 0, 0);
        gauge.feed(cx, Size::Large, (300, 150), 5);
        let admits = |gauge: &Gauge, place| {
            let turn = Turn { place, since_us: cx.mono_us() };
            gauge.admits(Size::Large, 10, gauge.has_passed_over(Size::Large, 10, turn))
        };
        assert_eq!([3, 4, 6].map(|place| admits(&gauge, place)), [true, true, false]);
        gauge.feed(cx, Size::Large, (20, 10), 4);
        assert!(!admits(&gauge, 3));
    }
}
