//! What a primary has given each region and that has not finished, as the leader counts it for its own lane. Without it,
//! all that waits at the shards would come to a slow region in one wave.

use super::admission::{BySize, Size};
use super::gauge::{Gauge, GaugeProgress, Turn};
use super::valve::Scale;
use crate::context::Context;
use crate::program::Program;
use crate::program::regions::Regions;
use crate::types::{Micros, Wave};

/// For one program.
#[derive(Default)]
pub struct RegionLoads(Vec<Gauge>);

impl RegionLoads {
    pub fn review(
        &mut self,
        cx: &Context,
        program: &Program,
        scale: Scale,
        progress: impl Fn(Regions) -> GaugeProgress,
    ) {
        self.0.resize_with(program.regions().len(), Gauge::default);
        for (region, gauge) in self.0.iter_mut().enumerate() {
            gauge.review(cx, scale, progress(Regions::one(region)));
        }
    }

    /// A region that keeps the common pace takes any small batches, or a storm would have to wait for its gauge to learn.
    fn limiting(&self, cx: &Context, reach: Regions, size: Size) -> impl Iterator<Item = &Gauge> {
        let limiting = if size == Size::Small { reach & cx.tempo.apart } else { reach };
        limiting.iter().map_while(|region| self.0.get(region))
    }

    pub fn have_room_for(&self, cx: &Context, all: BySize<(Regions, usize)>) -> bool {
        all.into_iter().all(|(size, (reach, bytes))| self.limiting(cx, reach, size).all(|it| bytes <= it.room(size)))
    }

    pub fn admit(&self, cx: &Context, (reach, size): (Regions, Size), is_passed_over: bool) -> bool {
        self.limiting(cx, reach, size).all(|gauge| gauge.admits(size, 1, is_passed_over))
    }

    pub fn have_passed_over(&self, cx: &Context, (reach, size): (Regions, Size), turn: Turn) -> bool {
        self.limiting(cx, reach, size).any(|gauge| gauge.has_passed_over(size, 1, turn))
    }

    pub fn feed(&mut self, cx: &Context, (reach, size): (Regions, Size), bytes: usize, place: u64) {
        for region in reach.iter() {
            let Some(gauge) = self.0.get_mut(region) else { break };
            gauge.feed(cx, size, (bytes, 1), place);
        }
    }

    pub fn close(&mut self, cx: &Context) {
        self.0.iter_mut().for_each(|gauge| gauge.close(cx, None));
    }

    /// As [`Gauge::place`].
    pub fn place(&mut self, closed_us: Micros, wave: Wave) {
        self.0.iter_mut().for_each(|gauge| gauge.place(closed_us, wave));
    }

    /// As [`Gauge::forget_unplaced`].
    pub fn forget_unplaced(&mut self, before_us: Micros) {
        self.0.iter_mut().for_each(|gauge| gauge.forget_unplaced(before_us));
    }
}
