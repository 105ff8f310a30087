//! Long cases whose graphs, edits and clocks are drawn with no regard for whether a right answer exists.

use crate::case::{Case, START_MS, Step};
use crate::play::{Figures, play};
use crate::{Failed, sweep};
use rand::seq::{IndexedMutRandom, IndexedRandom};
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use wavefront_graph::{Graph, GraphSpec, Kinds, Merge, Settlement, SignalId, Update, WaveTime};
use wavefront_workload::{Accounts, Dater, Draw, Size, mesh, metering};

/// A case that is being written, with the graph of its last wave.
struct Script {
    case: Case,
    graph: Graph,
}

impl Script {
    fn new(spec: GraphSpec, seed: u64) -> Self {
        let graph = Graph::new(&spec, &Kinds::standard()).unwrap();
        Self { case: Case { graph: spec, waves: vec![], cut_len: 2 + seed as usize % 7, is_long: true }, graph }
    }

    fn begin(&mut self, time: WaveTime) {
        let (behind_ms, restores) = (time.time_ms - time.clock_ms(), self.case.waves.len() % 29 == 28);
        self.case.waves.push(Step { time_ms: time.time_ms, behind_ms, restores, ..Step::default() });
    }

    fn step(&mut self) -> &mut Step {
        self.case.waves.last_mut().unwrap()
    }

    fn write(&mut self, update: Update) {
        let source = self.graph.name(update.source).to_owned();
        self.step().updates.push((source, update));
    }

    /// Unless it is refused.
    fn change(&mut self, new: Graph) {
        let (edit, &mut Step { time_ms, behind_ms, .. }) = (self.graph.edit_to(&new), self.step());
        if let Some(edited) = self.graph.edited(&edit).ok().filter(|edited| !edited.plan.is_empty()) {
            let wave = self.case.waves.len() as u64;
            edited.graph.settle(Settlement {
                wave,
                clock_ms: time_ms - behind_ms,
                time_ms,
                judgement: Default::default(),
            });
            (self.graph, self.step().edit) = (edited.graph, Some((edit, None)));
        }
    }

    fn play(self, seed: u64) -> Result<Figures, Failed> {
        play(&self.case).map(|(figures, _)| figures).map_err(|failure| Box::new((seed, self.case, failure)))
    }
}

#[test]
fn they_agree_on_overflows_dates_floats_and_quarantines() {
    let figures = sweep(0..300, |seed| {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
        let sources = random.random_range(1..6);
        let mut spec = mesh(sources, random.random_range(1..40), Size { seed, ..Size::default() }).graph;
        if seed % 4 == 0 {
            spec.sources[0].value_type = "float".into();
            for digest in spec.reactors.iter_mut().filter(|reactor| reactor.kind == "digest") {
                (digest.kind, digest.params) = ("max".into(), serde_json::Value::Null);
            }
        }
        let (mut script, mut time_ms) = (Script::new(spec, seed), 5000);
        for _ in 1..60 {
            time_ms += random.random_range(0..200);
            script.begin(time_ms.into());
            for _ in 0..random.random_range(0..5) {
                script.write(wild_update(&script.graph, time_ms, &mut random));
            }
            if random.random_bool(0.01) {
                let reactor = SignalId(random.random_range(sources..script.graph.len()) as u32);
                script.step().quarantine = Some(script.graph.name(reactor).into());
            }
        }
        script.play(seed)
    });
    assert!(figures.errors > 6000 && figures.floats > 6000, "{figures:?}");
}

#[test]
fn they_agree_on_late_early_repeated_and_revised_readings() {
    play_readings(|_, _| {}, |random| random.random_range(-50..100));
}

#[test]
fn they_agree_on_readings_whose_price_is_redefined() {
    let redefine = |script: &mut Script, random: &mut Xoshiro256PlusPlus| {
        if random.random_ratio(1, 10)
            && let Ok(new) = Graph::new(&with_other_prices(&script.graph, random), script.graph.kinds())
        {
            script.change(new);
        }
    };
    play_readings(redefine, |random| random.random_range(-50..100));
}

/// Many readings for each that is remembered, seconds apart, so that intervals begin among the expired and end ahead.
#[test]
fn they_agree_on_crowded_intervals_of_sources_with_short_memories() {
    let figures = sweep(0..600, |seed| {
        let random = &mut Xoshiro256PlusPlus::seed_from_u64(seed);
        let accounts = Accounts { short_memories: true, ..Accounts::default() };
        let mut script = Script::new(accounts.graph(random.random_range(1..8), random), seed);
        let (mut dater, mut time_ms) = (Dater::new([0.1, 0.5, 0.9][seed as usize % 3]), START_MS);
        for number in 0..60 {
            time_ms += random.random_range(1..5_000);
            script.begin(time_ms.into());
            if number > 0 && random.random_ratio(1, 8) {
                let mut spec = script.graph.to_spec();
                accounts.change(&mut spec, &format!("{number}a"), random);
                Graph::new(&spec, script.graph.kinds()).into_iter().for_each(|new| script.change(new));
            }
            for _ in 0..random.random_range(0..12) {
                let source = SignalId(random.random_range(0..script.graph.source_count() as u32));
                let mut update =
                    Draw { source, key: 0, value: random.random_range(-999..999) }.to_update(&script.graph);
                dater.date(&script.graph, &mut update, 1.0, time_ms, random);
                script.write(update);
            }
        }
        script.play(seed)
    });
    assert!(figures.edits > figures.cases, "{figures:?}");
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
    let retune = |script: &mut Script, random: &mut Xoshiro256PlusPlus| {
        if random.random_ratio(1, 20) {
            let mut spec = script.graph.to_spec();
            for register in spec.reactors.iter_mut().filter(|reactor| reactor.kind == "register") {
                register.params = serde_json::json!({"rollover": random.random_range(6..10) * 10});
            }
            script.change(Graph::new(&spec, script.graph.kinds()).unwrap());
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
    let rewire = |script: &mut Script, random: &mut Xoshiro256PlusPlus| {
        if random.random_ratio(1, 20)
            && let Ok(new) = Graph::new(&with_other_meters(&script.graph, random), script.graph.kinds())
        {
            script.change(new);
        }
    };
    play_readings(rewire, |random| match random.random_ratio(1, 10) {
        true => *[i64::MIN, i64::MAX, 1 << 53].choose(random).unwrap(),
        false => random.random_range(-1000..1000),
    });
}

#[test]
fn they_agree_on_corrections_after_meters_have_moved() {
    let rewire = |script: &mut Script, random: &mut Xoshiro256PlusPlus| {
        if !random.random_ratio(1, 8) {
            return;
        }
        let graph = &script.graph;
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
            script.change(new);
        }
    };
    play_readings(rewire, |random| random.random_range(-50..100));
}

#[test]
fn they_agree_on_registers_whose_sources_are_moved_and_replaced() {
    let change = |script: &mut Script, random: &mut Xoshiro256PlusPlus| {
        if !random.random_ratio(1, 10) {
            return;
        }
        let mut spec = with_other_meters(&script.graph, random);
        spec.sources.choose_mut(random).unwrap().merge =
            *[Merge::Last, Merge::Sum, Merge::SumByKey].choose(random).unwrap();
        spec.reactors.iter_mut().filter(|_| random.random_ratio(1, 5)).for_each(|it| it.name.push('+'));
        spec.reactors.retain(|it| {
            it.kind == "register" && it.inputs.iter().all(|it| spec.sources.iter().any(|source| source.name == *it))
        });
        if let Ok(new) = Graph::new(&spec, script.graph.kinds()) {
            script.change(new);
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
    between_waves: impl Fn(&mut Script, &mut Xoshiro256PlusPlus) + Sync,
    value: impl Fn(&mut Xoshiro256PlusPlus) -> i64 + Sync,
) {
    play_readings_by(|time, gap_ms, _| (time.time_ms + gap_ms).into(), WaveTime::clock_ms, between_waves, value);
}

fn play_readings_by(
    next_time: impl Fn(WaveTime, u64, &mut Xoshiro256PlusPlus) -> WaveTime + Sync,
    meters_ms: impl Fn(WaveTime) -> u64 + Sync,
    between_waves: impl Fn(&mut Script, &mut Xoshiro256PlusPlus) + Sync,
    value: impl Fn(&mut Xoshiro256PlusPlus) -> i64 + Sync,
) {
    let figures = sweep(0..400, |seed| {
        let random = &mut Xoshiro256PlusPlus::seed_from_u64(seed);
        let mut script =
            Script::new(metering(random.random_range(1..40), Size { seed, ..Size::default() }).graph, seed);
        let (mut dater, sources) = (Dater::default(), script.graph.source_count() as u32);
        let mut time = WaveTime::from(START_MS);
        let (share, gap_ms_max) = ([1.0, 0.9, 0.3][seed as usize % 3], [3, 300, 3_000, 100_000][seed as usize % 4]);
        for _ in 1..150 {
            let next = next_time(time, random.random_range(0..gap_ms_max), random);
            script.begin(next);
            // A leader gives an edit's wave a later time than the wave before.
            if std::mem::replace(&mut time, next).time_ms < time.time_ms {
                between_waves(&mut script, random);
            }
            for _ in 0..random.random_range(0..6) {
                let (source, key) = (SignalId(random.random_range(0..sources)), random.random_range(0..2));
                let mut update = Draw { source, key, value: value(random) }.to_update(&script.graph);
                dater.date(&script.graph, &mut update, share, meters_ms(time), random);
                script.write(update);
            }
        }
        script.play(seed)
    });
    assert!(figures.set_aside > 1000 && figures.changes > 100_000, "{figures:?}");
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
