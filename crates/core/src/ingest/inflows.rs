//! Limits what each [inflow](crate::program::inflows) has under way, in each [manner](MannerClass), by what the same has
//! lately got through. One that is unknown starts low.
//!
//! The leader keeps these limits, or with shards each primary. `journal/admission-by-work.md` has the reasons.

use super::admission::Size;
use super::gauge::{Gauge, GaugeProgress, Turn};
use super::valve::{Pipeline, Scale};
use crate::context::Context;
use crate::program::Program;
use crate::program::batch::{self, Entry, MannerClass};
use crate::program::inflows::{Demand, Inflow, InflowClaim, InflowMeasure};
use crate::program::regions::Regions;
use crate::protocol::block::Block;
use crate::types::timeout::{LAG, MEMORY_US};
use crate::types::{Micros, Wave};
use rustc_hash::{FxHashMap, FxHashSet};

/// An inflow's id, and a manner.
type FlowKey = (u64, MannerClass);

#[derive(Default)]
pub struct Inflows {
    /// Those that have lately been fed.
    flows: FxHashMap<FlowKey, GaugedFlow>,
    /// What is known of others.
    lessons: FxHashMap<FlowKey, Pipeline>,
    /// Those that the open wave feeds.
    fed: Vec<FlowKey>,
    /// As of the last review.
    setting: FlowSetting,
    /// Whether any has no room.
    is_any_full: bool,
    /// The regions of those whose batches may soon have to wait.
    pub pressed: Regions,
}

#[derive(Default)]
struct FlowSetting {
    /// Of the program that these are of.
    epoch: Option<u64>,
    inflows: Vec<Inflow>,
    places: u64,
    round_trip_us: Micros,
    way_us: Micros,
    now_ms: u64,
}

struct GaugedFlow {
    gauge: Gauge,
    inflow: Inflow,
    open_keys: FxHashSet<u64>,
    fed_us: Micros,
}

/// The claims of many batches together, so that they need not be looked at one by one while all fit.
#[derive(Default)]
pub struct ClaimTally(FxHashMap<(usize, MannerClass, Size), usize>);

impl ClaimTally {
    /// Says whether that has counted all of the batch.
    #[inline]
    pub fn add(&mut self, cx: &Context, program: &Program, entry: &Entry) -> bool {
        let size = Size::of(entry.whole.len());
        program.claims_at_a_glance(entry, |InflowClaim { inflow, manner, units, .. }| {
            *self.0.entry((inflow, manner.class(cx.now.wall_ms), size)).or_default() += units;
        })
    }

    pub fn clear(&mut self) {
        self.0.clear();
    }
}

impl FlowSetting {
    fn key(&self, claim: &InflowClaim) -> FlowKey {
        (self.inflows[claim.inflow].id, claim.manner.class(self.now_ms))
    }

    fn scale(&self, measure: InflowMeasure, class: MannerClass) -> Scale {
        let Self { places, round_trip_us, .. } = *self;
        match measure {
            InflowMeasure::Readings { crowd } if class.may_amend() => Scale::of_amendments(crowd * places),
            InflowMeasure::Readings { .. } => Scale::of_bytes(round_trip_us).with_way(self.way_us),
            InflowMeasure::Keys(price) if price.visiting_ns > 0 && (price.always_visits || class.is_dated_back()) => {
                Scale::of_visits(price.visiting_ns.saturating_mul(places), price.is_plain, round_trip_us)
            }
            InflowMeasure::Keys(price) => {
                Scale::of_keys(price.declared_ns.max(1).saturating_mul(places), round_trip_us)
            }
            InflowMeasure::Runs { wave_ns } => Scale::of_runs(wave_ns, round_trip_us),
        }
    }
}

/// Half of the keys must fit. Else a second batch would never be tried beside a cost that each wave has anyway.
fn needed(keys: usize) -> usize {
    keys.div_ceil(2)
}

impl GaugedFlow {
    fn admits(&self, size: Size, keys: &[u64], is_passed_over: bool) -> bool {
        let admits = |count| self.gauge.admits(size, needed(count), is_passed_over);
        let new = keys.iter().filter(|key| !self.open_keys.contains(key)).take(2 * self.gauge.room(size) + 1);
        admits(keys.len().max(1)) || (!self.open_keys.is_empty() && admits(new.count()))
    }

    fn is_one_key(&self) -> bool {
        matches!(self.inflow.measure, InflowMeasure::Keys(price) if price.is_plain)
    }

    fn is_full(&self) -> bool {
        self.gauge.room(Size::Small) == 0 || self.gauge.room(Size::Large) == 0
    }
}

impl Inflows {
    /// A new leader may at first have as much under way as the last let in within the time of a queue.
    pub fn inherited(cx: &Context, program: &Program, blocks: &[Block]) -> Self {
        let (last_ms, mut tally) = (blocks.last().map_or(0, |block| block.time_ms), ClaimTally::default());
        let latest = blocks.iter().rev().take_while(|block| block.time_ms + LAG.base_us / 1000 > last_ms);
        latest.flat_map(|block| batch::entries(&block.batches)).for_each(|entry| _ = tally.add(cx, program, &entry));
        let mut units = FxHashMap::<FlowKey, usize>::default();
        for ((inflow, class, _), own) in tally.0 {
            *units.entry((program.inflows().all[inflow].id, class)).or_default() += own;
        }
        let lessons = units.into_iter().map(|(key, units)| (key, Pipeline::having_passed(cx, units))).collect();
        Self { lessons, ..Self::default() }
    }

    /// For a new program. All that was under way is done, and the wait for that program was no work of theirs.
    pub fn restart(&mut self) {
        self.flows.values_mut().for_each(|flow| flow.gauge.forget_unfinished());
        self.setting.epoch = None;
    }

    /// A primary hears only of the last of all cells, which takes so long with no queue of its making.
    pub fn set_way(&mut self, way_us: Micros) {
        self.setting.way_us = way_us;
    }

    /// So many `places` take in writes.
    pub fn review(
        &mut self,
        cx: &Context,
        (program, places): (&Program, usize),
        round_trip_us: Micros,
        progress: impl Fn(Regions) -> GaugeProgress,
    ) {
        if self.setting.epoch.replace(program.epoch()) != Some(program.epoch()) {
            self.setting.inflows.clone_from(&program.inflows().all);
            let by_id = FxHashMap::from_iter(self.setting.inflows.iter().map(|inflow| (inflow.id, *inflow)));
            self.lessons.retain(|(id, _), _| by_id.contains_key(id));
            self.flows.retain(|(id, _), flow| by_id.get(id).map(|&inflow| flow.inflow = inflow).is_some());
        }
        let Self { flows, lessons, setting, pressed, .. } = self;
        (setting.places, setting.round_trip_us, setting.now_ms) = (places.max(1) as u64, round_trip_us, cx.now.wall_ms);
        let resting = flows.extract_if(|_, flow| flow.gauge.is_idle() && cx.since(flow.fed_us) > MEMORY_US);
        lessons.extend(resting.filter_map(|(key, flow)| Some((key, flow.gauge.into_lesson()?))));
        *pressed = Regions::NONE;
        for (&(_, class), GaugedFlow { gauge, inflow, .. }) in flows.iter_mut() {
            gauge.review(cx, setting.scale(inflow.measure, class), progress(inflow.regions));
            if [Size::Small, Size::Large].into_iter().any(|size| gauge.load(size) >= gauge.room(size)) {
                *pressed |= inflow.regions;
            }
        }
        self.is_any_full = self.flows.values().any(GaugedFlow::is_full);
    }

    /// The claims that may have to wait. A flow with nothing under way takes any batch.
    fn doubtful<'a>(&'a self, demand: &'a Demand) -> impl Iterator<Item = (&'a GaugedFlow, &'a [u64])> {
        let claims = demand.iter().filter(|it| self.setting.epoch.is_some() && (self.is_any_full || it.units == 0));
        claims.filter_map(|claim| Some((self.flows.get(&self.setting.key(claim))?, &claim.keys[..])))
    }

    /// None has room before the first review.
    pub fn admit(&self, size: Size, demand: &Demand, is_passed_over: bool) -> bool {
        // A plain source's batches all go in when one does, and one more wave of it may double the wait. So only a batch
        // that needs several such rooms overdraws them.
        let has_several = || demand.iter().filter(|claim| claim.units == 0).count() > 1;
        let may_overdraw = |flow: &GaugedFlow| is_passed_over && (!flow.is_one_key() || has_several());
        (demand.is_empty() || self.setting.epoch.is_some())
            && self.doubtful(demand).all(|(flow, keys)| flow.admits(size, keys, may_overdraw(flow)))
    }

    /// Whether a later batch has taken room that this one needs.
    pub fn have_passed_over(&self, size: Size, demand: &Demand, turn: Turn) -> bool {
        self.doubtful(demand).any(|(flow, keys)| flow.gauge.has_passed_over(size, needed(keys.len().max(1)), turn))
    }

    /// Counts a batch that was admitted to the open wave.
    pub fn feed(&mut self, cx: &Context, size: Size, demand: &Demand, place: u64) {
        for claim in demand {
            let flow = self.open(cx, claim.inflow, claim.manner.class(self.setting.now_ms));
            let new = claim.keys.iter().filter(|&&key| flow.open_keys.insert(key)).count();
            flow.gauge.feed(cx, size, if claim.units > 0 { (claim.units, 1) } else { (new, needed(new)) }, place);
            self.is_any_full |= flow.is_full();
        }
    }

    /// Counts them all if all fit, and else none.
    pub fn feed_all(&mut self, cx: &Context, ClaimTally(tally): &ClaimTally) -> bool {
        let fits = |(&(inflow, class, size), &units): (&(usize, MannerClass, Size), &usize)| {
            let flow = self.setting.epoch.and_then(|_| self.flows.get(&(self.setting.inflows[inflow].id, class)));
            flow.is_some_and(|flow| units <= flow.gauge.room(size))
        };
        let do_all_fit = tally.iter().all(fits);
        for (&(inflow, class, size), &units) in tally.iter().filter(|_| do_all_fit) {
            let flow = self.open(cx, inflow, class);
            flow.gauge.feed(cx, size, (units, 1), 0);
            self.is_any_full |= flow.is_full();
        }
        do_all_fit
    }

    /// One that the open wave feeds.
    fn open(&mut self, cx: &Context, inflow: usize, class: MannerClass) -> &mut GaugedFlow {
        let inflow = self.setting.inflows[inflow];
        let flow = self.flows.entry((inflow.id, class)).or_insert_with(|| {
            let mut gauge = Gauge::after(self.lessons.remove(&(inflow.id, class)).unwrap_or_default());
            let progress = GaugeProgress { reached: 0, moved_us: cx.mono_us(), stalled_us: 0 };
            gauge.review(cx, self.setting.scale(inflow.measure, class), progress);
            GaugedFlow { gauge, inflow, open_keys: FxHashSet::default(), fed_us: 0 }
        });
        self.fed.extend((!flow.gauge.is_open()).then_some((inflow.id, class)));
        flow.fed_us = cx.mono_us();
        flow
    }

    /// As [`Gauge::close`].
    pub fn close(&mut self, cx: &Context, wave: Option<Wave>) {
        for key in self.fed.drain(..) {
            let flow = self.flows.get_mut(&key).expect("no review comes while a wave is open");
            flow.open_keys = FxHashSet::default();
            flow.gauge.close(cx, wave);
        }
    }

    /// As [`Gauge::place`].
    pub fn place(&mut self, closed_us: Micros, wave: Wave) {
        self.flows.values_mut().for_each(|flow| flow.gauge.place(closed_us, wave));
    }

    /// As [`Gauge::forget_unplaced`].
    pub fn forget_unplaced(&mut self, before_us: Micros) {
        self.flows.values_mut().for_each(|flow| flow.gauge.forget_unplaced(before_us));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::program::Genesis;
    use crate::protocol::block::samples;
    use serde_json::json;
    use std::sync::Arc;
    use wavefront_graph::{Graph, Kinds, Update, Value};

    const NOW_MS: u64 = 1_800_000_000_000;
    const DAY_MS: u64 = 86_400_000;

    /// Every meter's `excess` reads the rating, with this weight. Its bill reads the price.
    fn program(weight: i64, spare: &str) -> Arc<Program> {
        let keyed = |name, kind, inputs| json!({"name": name, "kind": kind, "per": "meter", "inputs": inputs});
        let mut excess = keyed("excess", "linear", ["kw", "rating"]);
        excess["params"] = json!({"weights": [1, weight]});
        let spec = json!({
            "keys": {"meter": {"expected": 500_000, "retain_days": 40}},
            "sources": [
                {"name": spare}, {"name": "rating"}, {"name": "price", "initial": 1},
                {"name": "kw", "per": "meter"}, {"name": "wh", "per": "meter", "merge": "sum"},
            ],
            "reactors": [excess, keyed("bill", "bill", ["price", "wh"])],
        });
        let graph = Graph::new(&serde_json::from_value(spec).unwrap(), &Kinds::standard()).unwrap();
        Genesis::new(graph, 5).unwrap().program
    }

    struct GateRig {
        cx: Context,
        program: Arc<Program>,
        inflows: Inflows,
        wave: Wave,
    }

    impl GateRig {
        fn new() -> Self {
            let mut cx = Context::for_tests();
            cx.now.wall_ms = NOW_MS;
            Self { cx, program: program(-1, "a"), inflows: Inflows::default(), wave: 0 }
        }

        /// Ten updates of one key.
        fn entry(&self, source: &str, age_ms: u64, revision: u64) -> Vec<u8> {
            let like = Update::new(self.program.graph().find(source).unwrap(), 0, Value::Int(1));
            let update = |nth| Update { at_ms: Some(NOW_MS - age_ms - nth), revision, ..like.clone() };
            self.program.batch("writer", 1, &Vec::from_iter((0..10).map(update))).entry
        }

        /// How many such batches get in, each in a wave of its own, before the cells finish any. They take 10 ms for all.
        fn round(&mut self, entry: &[u8]) -> usize {
            let Self { cx, program, inflows, wave } = self;
            let progress = GaugeProgress { reached: *wave, moved_us: cx.mono_us(), stalled_us: 0 };
            inflows.review(cx, (program, 1), 0, |_| progress);
            let demand = program.demand(&batch::entries(entry).next().unwrap());
            while *wave < progress.reached + 5000 && inflows.admit(Size::Small, &demand, false) {
                *wave += 1;
                inflows.feed(cx, Size::Small, &demand, 0);
                inflows.close(cx, Some(*wave));
            }
            cx.now.mono_us += 10_000;
            (*wave - progress.reached) as usize
        }

        fn warm(&mut self, entry: &[u8]) -> usize {
            (0..8).map(|_| self.round(entry)).last().unwrap()
        }
    }

    #[test]
    fn a_price_earns_no_credit_for_a_rating_nor_for_a_late_price_and_a_rating_none_for_the_next() {
        let mut rig = GateRig::new();
        let [price, late, rating] =
            [("price", 0), ("price", DAY_MS), ("rating", 0)].map(|(source, age_ms)| rig.entry(source, age_ms, 0));
        assert!(rig.warm(&price) > 1000);
        assert_eq!([rig.round(&late), rig.round(&rating), rig.warm(&rating)], [1, 1, 1]);
    }

    #[test]
    fn a_rating_that_was_passed_over_gets_no_second_wave() {
        let mut rig = GateRig::new();
        let rating = rig.entry("rating", 0, 0);
        assert_eq!(rig.round(&rating), 1);
        let demand = rig.program.demand(&batch::entries(&rating).next().unwrap());
        assert!(!rig.inflows.admit(Size::Small, &demand, true));
    }

    #[test]
    fn readings_earn_no_credit_for_corrections() {
        let mut rig = GateRig::new();
        let [readings, corrections] = [0, 1].map(|revision| rig.entry("wh", 0, revision));
        assert_eq!(rig.warm(&readings), 5000);
        assert!(rig.round(&corrections) < 100);
        assert_eq!(rig.warm(&corrections), 5000);
    }

    #[test]
    fn what_was_learnt_outlasts_an_edit_unless_that_changes_what_the_source_runs() {
        let mut rig = GateRig::new();
        let at_first = rig.round(&rig.entry("kw", 0, 1));
        assert_eq!(rig.warm(&rig.entry("kw", 0, 1)), 5000);
        let after_edits = [program(-1, "z"), program(-2, "z")].map(|program| {
            rig.inflows.restart();
            rig.program = program;
            rig.round(&rig.entry("kw", 0, 1))
        });
        assert_eq!(after_edits, [5000, at_first]);
    }

    #[test]
    fn a_new_leader_begins_with_what_the_last_let_in() {
        let mut rig = GateRig::new();
        let entry = rig.entry("kw", 0, 1);
        let block =
            |wave| Block { time_ms: wave * 100, batches: entry.repeat(200).into(), ..samples::block(wave, 1, 1) };
        rig.inflows = Inflows::inherited(&rig.cx, &rig.program, &Vec::from_iter((1..=10).map(block)));
        assert_eq!(rig.round(&entry), 600);
    }
}
