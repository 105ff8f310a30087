//! The oracle and the engine were written apart. They must agree on every value, errors and their causes included.

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use serde_json::json;
use std::sync::Arc;
use wavefront_graph::{Engine, Graph, GraphSpec, Kinds, Quality, SignalId, Update, Value, WaveTime};
use wavefront_workload::{Draw, Oracle, Schedule, Shape, Size, edited_engine, whole_engine};

struct Pair {
    graph: Arc<Graph>,
    oracle: Oracle,
    engine: Engine,
    /// The wave that comes next.
    next: (u64, WaveTime),
}

impl Pair {
    fn new(spec: &GraphSpec) -> Self {
        let graph = Arc::new(Graph::new(spec, &Kinds::standard()).unwrap());
        Self { oracle: Oracle::new(graph.clone()), engine: whole_engine(&graph), graph, next: Default::default() }
    }

    /// Unless it is refused.
    fn change(&mut self, new: Graph) {
        let (edit, (wave, time)) = (self.graph.edit_to(&new), self.next);
        if self.graph.edited(&edit).is_ok_and(|edited| !edited.plan.is_empty()) {
            self.engine = edited_engine(&self.engine, &edit, None, wave, time).unwrap();
            self.oracle.edit(&edit, None, wave, time).unwrap();
            self.graph = self.engine.graph().clone();
        }
    }

    /// Gives how many signals changed.
    fn step(&mut self, case: &str, wave: u64, time: impl Into<WaveTime>, updates: &[Update]) -> usize {
        let time = time.into();
        self.engine.begin(wave, time);
        for update in updates {
            let slot = self.engine.slot(update.source).unwrap();
            self.engine.write_update(slot, update.clone());
        }
        let mut changed = Vec::new();
        self.engine.run(&mut |id, _| changed.push(id));
        changed.sort();
        let expected = self.oracle.step(wave, time, updates).to_vec();
        for id in self.graph.ids() {
            let (name, kind) = (self.graph.name(id), self.graph.kind(id));
            assert_eq!(self.engine.value(id), Some(self.oracle.value(id)), "{case}, wave {wave}: {kind} {name}");
        }
        for source in self.graph.ids().take(self.graph.source_count()) {
            let count = self.engine.set_aside(source).map_or(0, |aside| aside.count);
            assert_eq!(Some(count), self.oracle.set_aside(source), "{case}, wave {wave}: set aside by {source:?}");
        }
        assert_eq!(changed, expected, "{case}, wave {wave}");
        changed.len()
    }
}

#[test]
fn they_agree_on_every_shape_under_its_own_traffic() {
    for shape in Shape::ALL {
        let workload = shape.generate(Size { scale: 0.05, ..Size::default() });
        let mut pair = Pair::new(&workload.graph);
        let schedule = Schedule::new(&workload.day, &pair.graph).unwrap();
        let mut fixed = [false, true].map(|has_dates| Oracle::of_fixed_graph(pair.graph.clone(), has_dates));
        for wave in 1..50 {
            let updates: Vec<_> = schedule.streams.iter().flat_map(|stream| stream.updates(wave)).collect();
            assert!(pair.step(shape.name(), wave, wave * 400, &updates) > 0);
            for oracle in &mut fixed {
                oracle.step(wave, wave * 400, &updates);
                assert!(pair.graph.ids().all(|id| oracle.value(id) == pair.oracle.value(id)), "{shape:?}, wave {wave}");
            }
        }
        assert!(pair.graph.ids().all(|id| !pair.oracle.value(id).is_error()), "{shape:?}");
    }
}

#[test]
fn they_agree_on_waves_that_the_oracle_spreads_over_cores() {
    let workload = Shape::named("halvard").unwrap().generate(Size { scale: 0.5, ..Size::default() });
    let mut pair = Pair::new(&workload.graph);
    let (mut many, schedule) =
        (Oracle::of_fixed_graph(pair.graph.clone(), false), Schedule::new(&workload.day, &pair.graph).unwrap());
    let meters = &schedule.streams[0];
    for (wave, count) in [(1, 3000), (2, 10), (3, 3000), (4, 0), (5, 3000)] {
        let (batches, time_ms): (Vec<u64>, _) = ((wave * 3000..wave * 3000 + count).rev().collect(), wave * 4000);
        let tallied = many
            .step_batches(wave, WaveTime::from(time_ms), &batches, |&it| meters.reach(it), |&it| meters.updates(it))
            .len();
        let updates: Vec<_> = batches.iter().flat_map(|&batch| meters.updates(batch)).collect();
        let changed = pair.step("wide", wave, time_ms, &updates);
        assert!(tallied == changed && (count < 3000 || changed > 15_000));
        assert!(pair.graph.ids().all(|id| many.value(id) == pair.oracle.value(id)));
    }
}

/// A wave with one reading of the first source, at this second.
fn read(pair: &mut Pair, wave: u64, second: u64, value: i64) {
    let update = Draw { source: SignalId(0), key: 0, value }.to_update(&pair.graph);
    pair.step("one meter", wave, 100_000 + wave, &[Update { at_ms: Some(second * 1000), ..update }]);
}

fn metered(peak_of: &str) -> GraphSpec {
    let spec = json!({"sources": [{"name": "meter"}], "reactors": [
        {"name": "a", "kind": "register", "inputs": ["meter"]},
        {"name": "b", "kind": "register", "inputs": ["meter"]},
        {"name": "total", "kind": "total", "inputs": ["a"]},
        {"name": "peak", "kind": "peak", "inputs": [peak_of]}]});
    GraphSpec::from_json(&spec.to_string()).unwrap()
}

#[test]
fn a_rise_beyond_64_bits_counts_in_full_until_it_is_corrected() {
    let mut pair = Pair::new(&metered("a"));
    let values = |pair: &Pair| ["a", "total"].map(|name| pair.oracle.value(pair.graph.find(name).unwrap()).clone());
    for (second, value) in (1..).zip([i64::MIN, 5, 7]) {
        read(&mut pair, second, second, value);
    }
    assert!(values(&pair).iter().all(Value::is_error));
    read(&mut pair, 4, 1, 1);
    assert_eq!(values(&pair), [Value::Int(6), Value::Int(6)]);
}

#[test]
fn an_input_of_a_peak_takes_back_only_its_own_updates() {
    // If `a` stays, the peak gets its correction of the update that it saw.
    for (a_stays, peak) in [(false, 50), (true, 10)] {
        let mut pair = Pair::new(&metered("a"));
        read(&mut pair, 1, 1, 100);
        read(&mut pair, 2, 2, 150);
        let mut spec = metered("b");
        spec.reactors.retain(|it| a_stays || ["b", "peak"].contains(&it.name.as_str()));
        pair.next = (3, 100_003.into());
        pair.change(Graph::new(&spec, pair.graph.kinds()).unwrap());
        read(&mut pair, 3, 2, 110);
        assert_eq!(pair.oracle.value(pair.graph.find("peak").unwrap()), &Value::Int(peak));
    }
}

#[test]
fn a_bill_holds_updates_while_its_price_is_an_error() {
    let spec = r#"{"sources": [{"name": "price", "merge": "sum"}, {"name": "meter"}],
                   "reactors": [{"name": "bill", "kind": "bill", "inputs": ["price", "meter"]}]}"#;
    let mut oracle = Pair::new(&GraphSpec::from_json(spec).unwrap()).oracle;
    let mut bill_after = |wave, price, meter| {
        let update = |source, value| Update::new(SignalId(source), 0, Value::Int(value));
        oracle.step(wave, wave, &[update(0, price), update(1, meter)]);
        oracle.value(SignalId(2)).clone()
    };
    assert_eq!(bill_after(1, 2, 10), Value::Int(20));
    assert!(bill_after(2, i64::MAX, 5).is_error());
    assert_eq!(bill_after(3, 1 - i64::MAX, 1), Value::Int(20 + 6 * 3));
}

#[test]
fn they_agree_on_estimates_among_blanks_glitches_and_removals() {
    let faces = [json!({}), json!({"net": true}), json!({"rollover": 100_000})];
    for (count, seed) in (3..14).flat_map(|count| (0..200).map(move |seed| (count, seed))) {
        let random = &mut Xoshiro256PlusPlus::seed_from_u64(100_000 * count + seed);
        let mut face = faces.choose(random).unwrap().clone();
        face["no_meter"] = json!(-1);
        let spec = json!({"sources": [{"name": "meter"}], "reactors": [
            {"name": "use", "kind": "register", "inputs": ["meter"], "params": face}]});
        let (mut pair, mut case) = (Pair::new(&GraphSpec::from_json(&spec.to_string()).unwrap()), face.to_string());
        for wave in 1..=count {
            let (nth, glitch) = (random.random_range(0..12), random.random_range(0..100_000));
            let shown = 70_000 + 9 * nth as i64;
            let value = *[0, 0, -1, u32::MAX.into(), glitch, glitch, shown, shown, shown].choose(random).unwrap();
            let update = Update::new(SignalId(0), 0, random.random_ratio(11, 12).then_some(Value::Int(value)));
            let (at_ms, quality) = (nth * 1000, *[Quality::Actual, Quality::Estimated].choose(random).unwrap());
            let update = Update { at_ms: Some(at_ms), revision: wave, ..update }.with_quality(quality);
            case += &format!(", {quality:?} {:?} at {at_ms}", update.value);
            pair.step(&case, wave, 100_000 + wave, &[update]);
        }
    }
}
