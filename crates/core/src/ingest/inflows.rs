//! Limits the keys that each costly source has under way. A wave runs a reactor once for each key, so bytes say little
//! of that work, and a limit that cheap updates have raised would let in far too much of it.
//!
//! The leader keeps these limits, or with shards each primary. `journal/admission-by-work.md` has the reasons.

use super::admission::Size;
use super::gauge::{Gauge, GaugeProgress, Turn};
use super::valve::Scale;
use crate::context::Context;
use crate::program::Program;
use crate::program::inflows::Demand;
use crate::program::regions::Regions;
use crate::types::{Micros, Wave};
use rustc_hash::FxHashSet;

/// For one program.
#[derive(Default)]
pub struct Inflows {
    flows: Vec<GaugedFlow>,
    /// Those that the open wave feeds.
    fed: Vec<usize>,
    /// The regions of those whose batches may soon have to wait.
    pub pressed: Regions,
}

#[derive(Default)]
struct GaugedFlow {
    gauge: Gauge,
    open_keys: FxHashSet<u64>,
}

impl GaugedFlow {
    /// Half must fit. Else a second batch would never be tried beside a cost that each wave has anyway.
    fn needed(keys: usize) -> usize {
        keys.div_ceil(2)
    }

    fn admits(&self, size: Size, keys: &[u64], is_passed_over: bool) -> bool {
        let admits = |count| self.gauge.admits(size, Self::needed(count), is_passed_over);
        let new = keys.iter().filter(|key| !self.open_keys.contains(key)).take(2 * self.gauge.room(size) + 1);
        admits(keys.len()) || (!self.open_keys.is_empty() && admits(new.count()))
    }
}

impl Inflows {
    /// So many `places` take in writes.
    pub fn review(
        &mut self,
        cx: &Context,
        (program, places): (&Program, usize),
        round_trip_us: Micros,
        progress: impl Fn(Regions) -> GaugeProgress,
    ) {
        let inflows = &program.inflows().all;
        self.flows.resize_with(inflows.len(), GaugedFlow::default);
        self.pressed = Regions::NONE;
        for (GaugedFlow { gauge, .. }, inflow) in self.flows.iter_mut().zip(inflows) {
            gauge.review(
                cx,
                Scale::of_keys(inflow.key_ns.saturating_mul(places as u64), round_trip_us),
                progress(inflow.regions),
            );
            if [Size::Small, Size::Large].into_iter().any(|size| gauge.load(size) >= gauge.room(size)) {
                self.pressed |= inflow.regions;
            }
        }
    }

    /// None has room before the first review.
    pub fn admit(&self, size: Size, demand: &Demand, is_passed_over: bool) -> bool {
        demand
            .iter()
            .all(|(inflow, keys)| self.flows.get(*inflow).is_some_and(|flow| flow.admits(size, keys, is_passed_over)))
    }

    /// Whether a later batch has taken room that this one needs.
    pub fn have_passed_over(&self, size: Size, demand: &Demand, turn: Turn) -> bool {
        let mut own = demand.iter().filter_map(|(inflow, keys)| Some((&self.flows.get(*inflow)?.gauge, keys.len())));
        own.any(|(gauge, keys)| gauge.has_passed_over(size, GaugedFlow::needed(keys), turn))
    }

    /// Counts a batch that was admitted to the open wave.
    pub fn feed(&mut self, cx: &Context, size: Size, demand: &Demand, place: u64) {
        for &(inflow, ref keys) in demand {
            let GaugedFlow { gauge, open_keys } = &mut self.flows[inflow];
            self.fed.extend(open_keys.is_empty().then_some(inflow));
            let new = keys.iter().filter(|&&key| open_keys.insert(key)).count();
            gauge.feed(cx, size, (new, GaugedFlow::needed(new)), place);
        }
    }

    /// As [`Gauge::close`].
    pub fn close(&mut self, cx: &Context, wave: Option<Wave>) {
        for inflow in self.fed.drain(..) {
            self.flows[inflow].open_keys = FxHashSet::default();
            self.flows[inflow].gauge.close(cx, wave);
        }
    }

    /// As [`Gauge::place`].
    pub fn place(&mut self, closed_us: Micros, wave: Wave) {
        self.flows.iter_mut().for_each(|flow| flow.gauge.place(closed_us, wave));
    }

    /// As [`Gauge::forget_unplaced`].
    pub fn forget_unplaced(&mut self, before_us: Micros) {
        self.flows.iter_mut().for_each(|flow| flow.gauge.forget_unplaced(before_us));
    }
}
