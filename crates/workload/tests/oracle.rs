//! The oracle and the engine were written apart. They must agree on every value, errors and their causes included.

use rand::seq::{IndexedMutRandom, IndexedRandom};
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use std::sync::Arc;
use wavefront_graph::{Engine, Graph, GraphSpec, Kinds, Merge, SignalId, Update, Value, WaveTime};
use wavefront_workload::{Dater, Draw, Oracle, Schedule, Shape, Size, edited_engine, mesh, metering, whole_engine};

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

#[test]
fn they_agree_on_overflows_dates_floats_and_quarantines() {
    let (mut errors, mut floats) = (0, 0);
    for seed in 0..300 {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
        let sources = random.random_range(1..6);
        let mut spec = mesh(sources, random.random_range(1..40), Size { seed, ..Size::default() }).graph;
        if seed % 4 == 0 {
            spec.sources[0].value_type = "float".into();
            for digest in spec.reactors.iter_mut().filter(|reactor| reactor.kind == "digest") {
                (digest.kind, digest.params) = ("max".into(), serde_json::Value::Null);
            }
        }
        let (mut pair, mut time_ms) = (Pair::new(&spec), 5000);
        for wave in 1..60 {
            time_ms += random.random_range(0..200);
            let count = random.random_range(0..5);
            let updates: Vec<_> = (0..count).map(|_| wild_update(&pair.graph, time_ms, &mut random)).collect();
            if random.random_bool(0.01) {
                let reactor = SignalId(random.random_range(sources..pair.graph.len()) as u32);
                pair.engine.quarantine(reactor, "stuck");
                pair.oracle.quarantine(reactor, "stuck");
            }
            pair.step(&format!("seed {seed}"), wave, time_ms, &updates);
        }
        errors += pair.graph.ids().filter(|&id| pair.oracle.value(id).is_error()).count();
        floats += pair.graph.ids().filter(|&id| matches!(pair.oracle.value(id), Value::Float(_))).count();
    }
    assert!(errors > 100 && floats > 100, "{errors} errors and {floats} floats");
}

#[test]
fn they_agree_on_late_early_repeated_and_revised_readings() {
    play_readings(|_, _| {}, |random| random.random_range(-50..100));
}

#[test]
fn they_agree_on_readings_whose_price_is_redefined() {
    let redefine = |pair: &mut Pair, random: &mut Xoshiro256PlusPlus| {
        if random.random_ratio(1, 10)
            && let Ok(new) = Graph::new(&with_other_prices(&pair.graph, random), pair.graph.kinds())
        {
            pair.change(new);
        }
    };
    play_readings(redefine, |random| random.random_range(-50..100));
}

fn set_back_and_mended(time: WaveTime, gap_ms: u64, random: &mut Xoshiro256PlusPlus) -> WaveTime {
    let clock_ms = match random.random_range(0..40) {
        0 => time.clock_ms() - [1, 200, 3_000, 21_600_000].choose(random).unwrap(),
        1 => time.time_ms + gap_ms,
        _ => time.clock_ms() + gap_ms,
    };
    time.then(clock_ms.max(time.time_ms + gap_ms / 2), clock_ms)
}

#[test]
fn they_agree_on_readings_while_the_clocks_are_set_back_and_mended() {
    play_readings_by(set_back_and_mended, WaveTime::clock_ms, |_, _| {}, |random| random.random_range(-50..100));
}

#[test]
fn they_agree_on_readings_when_clocks_that_were_ahead_of_the_meters_are_mended() {
    const AHEAD_MS: u64 = 21_600_000;
    let next = |time: WaveTime, gap_ms: u64, random: &mut Xoshiro256PlusPlus| {
        let clock_ms = time.clock_ms() + gap_ms;
        let is_mended = time.time_ms == time.clock_ms() && random.random_ratio(1, 50);
        let clock_ms = if is_mended { clock_ms - AHEAD_MS } else { clock_ms };
        time.then(clock_ms.max(time.time_ms + gap_ms / 2), clock_ms)
    };
    let meters_ms = |time: WaveTime| time.clock_ms() - AHEAD_MS * u64::from(time.time_ms == time.clock_ms());
    play_readings_by(next, meters_ms, |_, _| {}, |random| random.random_range(-50..100));
}

#[test]
fn they_agree_on_readings_of_retuned_registers() {
    let retune = |pair: &mut Pair, random: &mut Xoshiro256PlusPlus| {
        if random.random_ratio(1, 20) {
            let mut spec = pair.graph.to_spec();
            for register in spec.reactors.iter_mut().filter(|reactor| reactor.kind == "register") {
                register.params = serde_json::json!({"rollover": random.random_range(6..10) * 10});
            }
            pair.change(Graph::new(&spec, pair.graph.kinds()).unwrap());
        }
    };
    play_readings(retune, |random| random.random_range(-50..100));
    play_readings_by(set_back_and_mended, WaveTime::clock_ms, retune, |random| random.random_range(-50..100));
}

#[test]
fn they_agree_on_readings_whose_cost_is_beyond_64_bits() {
    let extremes = [i64::MIN, i64::MAX, 1 << 53, -1 << 53, 1 << 61];
    play_readings(
        |_, _| {},
        |random| match random.random_ratio(1, 30) {
            true => *extremes.choose(random).unwrap(),
            false => random.random_range(-50..100),
        },
    );
}

#[test]
fn they_agree_on_extreme_readings_of_rewired_registers_and_peaks() {
    let rewire = |pair: &mut Pair, random: &mut Xoshiro256PlusPlus| {
        if random.random_ratio(1, 20)
            && let Ok(new) = Graph::new(&with_other_meters(&pair.graph, random), pair.graph.kinds())
        {
            pair.change(new);
        }
    };
    play_readings(rewire, |random| match random.random_ratio(1, 10) {
        true => *[i64::MIN, i64::MAX, 1 << 53].choose(random).unwrap(),
        false => random.random_range(-1000..1000),
    });
}

#[test]
fn they_agree_on_corrections_after_meters_have_moved() {
    let rewire = |pair: &mut Pair, random: &mut Xoshiro256PlusPlus| {
        if !random.random_ratio(1, 8) {
            return;
        }
        let graph = &pair.graph;
        let mut spec = if random.random_ratio(1, 3) { with_other_meters(graph, random) } else { graph.to_spec() };
        let is_meter = |id: &SignalId| graph.is_source(*id) || graph.kind(*id) == "register";
        let meters = Vec::from_iter(graph.ids().filter(is_meter).filter(|&id| graph.value_type(id).name() == "int"));
        let kinds = ["total", "total_by_key", "window", "bill", "peak"];
        for reactor in spec.reactors.iter_mut().filter(|it| kinds.contains(&it.kind.as_str())) {
            let (first, meter) = (usize::from(reactor.kind == "bill"), *meters.choose(random).unwrap());
            let is_alike = |input: &&mut String| meters.contains(&graph.find(input).unwrap());
            if let Some(input) = reactor.inputs[first..].choose_mut(random).filter(is_alike) {
                *input = graph.name(meter).into();
            }
        }
        if let Ok(new) = Graph::new(&spec, graph.kinds()) {
            pair.change(new);
        }
    };
    play_readings(rewire, |random| random.random_range(-50..100));
}

#[test]
fn they_agree_on_registers_whose_sources_are_moved_and_replaced() {
    let change = |pair: &mut Pair, random: &mut Xoshiro256PlusPlus| {
        if !random.random_ratio(1, 10) {
            return;
        }
        let mut spec = with_other_meters(&pair.graph, random);
        spec.sources.choose_mut(random).unwrap().merge =
            *[Merge::Last, Merge::Sum, Merge::SumByKey].choose(random).unwrap();
        spec.reactors.iter_mut().filter(|_| random.random_ratio(1, 5)).for_each(|it| it.name.push('+'));
        spec.reactors.retain(|it| {
            it.kind == "register" && it.inputs.iter().all(|it| spec.sources.iter().any(|source| source.name == *it))
        });
        if let Ok(new) = Graph::new(&spec, pair.graph.kinds()) {
            pair.change(new);
        }
    };
    play_readings(change, |random| random.random_range(-50..100));
}

/// A register gets any source, and a peak any register.
fn with_other_meters(graph: &Graph, random: &mut impl Rng) -> GraphSpec {
    let mut spec = graph.to_spec();
    let registers: Vec<_> = graph.ids().filter(|&id| graph.kind(id) == "register").map(|id| graph.name(id)).collect();
    for reactor in &mut spec.reactors {
        let input = match (reactor.kind.as_str(), random.random_range(0..3)) {
            ("register", 0) => spec.sources.choose(random).map(|source| source.name.as_str()),
            ("peak", 0) => registers.choose(random).copied(),
            _ => None,
        };
        if let Some(input) = input {
            *reactor.inputs.choose_mut(random).unwrap() = input.into();
        }
    }
    spec
}

/// A wave with one reading of the first source, at this second.
fn read(pair: &mut Pair, wave: u64, second: u64, value: i64) {
    let update = Draw { source: SignalId(0), key: 0, value }.to_update(&pair.graph);
    pair.step("one meter", wave, 100_000 + wave, &[Update { at_ms: Some(second * 1000), ..update }]);
}

fn metered(peak_of: &str) -> GraphSpec {
    let spec = serde_json::json!({"sources": [{"name": "meter"}], "reactors": [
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

fn with_other_prices(graph: &Graph, random: &mut impl Rng) -> GraphSpec {
    let mut spec = graph.to_spec();
    let names: Vec<_> = graph.ids().filter(|&id| graph.kind(id) != "close").map(|id| graph.name(id)).collect();
    for reactor in &mut spec.reactors {
        match (reactor.kind.as_str(), random.random_range(0..6)) {
            ("tariff", 0..3) => reactor.params["price"] = random.random_range(1..50).into(),
            ("linear", 0..3) => reactor.params["offset"] = random.random_range(-50..50).into(),
            ("bill" | "linear", 3) => reactor.inputs[0] = names.choose(random).unwrap().to_string(),
            _ => {}
        }
    }
    let source = spec.sources.choose_mut(random).unwrap();
    if !source.starts_empty {
        source.initial = random.random_range(-99..99).into();
    }
    spec
}

fn play_readings(
    between_waves: impl Fn(&mut Pair, &mut Xoshiro256PlusPlus),
    value: impl Fn(&mut Xoshiro256PlusPlus) -> i64,
) {
    play_readings_by(|time, gap_ms, _| (time.time_ms + gap_ms).into(), WaveTime::clock_ms, between_waves, value);
}

fn play_readings_by(
    next_time: impl Fn(WaveTime, u64, &mut Xoshiro256PlusPlus) -> WaveTime,
    meters_ms: impl Fn(WaveTime) -> u64,
    between_waves: impl Fn(&mut Pair, &mut Xoshiro256PlusPlus),
    value: impl Fn(&mut Xoshiro256PlusPlus) -> i64,
) {
    let (mut set_aside, mut changes) = (0, 0);
    for seed in 0..400 {
        let random = &mut Xoshiro256PlusPlus::seed_from_u64(seed);
        let mut pair = Pair::new(&metering(random.random_range(1..40), Size { seed, ..Size::default() }).graph);
        let (mut dater, sources) = (Dater::default(), pair.graph.source_count() as u32);
        let mut time = WaveTime::from(1_800_000_000_000);
        let (share, gap_ms_max) = ([1.0, 0.9, 0.3][seed as usize % 3], [3, 300, 3_000, 100_000][seed as usize % 4]);
        for wave in 1..150 {
            pair.next = (wave, next_time(time, random.random_range(0..gap_ms_max), random));
            // A leader gives an edit's wave a later time than the wave before.
            if std::mem::replace(&mut time, pair.next.1).time_ms < time.time_ms {
                between_waves(&mut pair, random);
            }
            let mut updates = vec![];
            for _ in 0..random.random_range(0..6) {
                let (source, key) = (SignalId(random.random_range(0..sources)), random.random_range(0..2));
                let mut update = Draw { source, key, value: value(random) }.to_update(&pair.graph);
                dater.date(&pair.graph, &mut update, share, meters_ms(time), random);
                updates.push(update);
            }
            changes += pair.step(&format!("seed {seed}"), wave, time, &updates);
        }
        set_aside += (0..sources).filter_map(|source| pair.oracle.set_aside(SignalId(source))).sum::<u64>();
    }
    assert!(set_aside > 1000 && changes > 100_000, "{set_aside} set aside and {changes} changes");
}

fn wild_update(graph: &Graph, time_ms: u64, random: &mut impl Rng) -> Update {
    let value = match random.random_range(0..30) {
        0 => i64::MAX,
        1 => i64::MIN,
        2 => random.random(),
        _ => random.random_range(-500..500),
    };
    let source = SignalId(random.random_range(0..graph.source_count() as u32));
    let key = [0, 1, 2, 15, 16, u64::MAX][random.random_range(0..6)];
    let at_ms = random.random_bool(0.3).then(|| time_ms - 1500 + random.random_range(0..3000));
    Update { at_ms, ..Draw { source, key, value }.to_update(graph) }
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
