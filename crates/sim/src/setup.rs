//! The graph and the traffic of one run.

use crate::editions::{Editions, Editor};
use crate::random::{Random, stream};
use crate::scenario::{Action, GraphPlan, Scenario, Shape, Target, TrafficPlan, Weather};
use crate::time::{Micros, from_seconds, unix_ms};
use crate::{Error, Simulation, hostile};
use rand::Rng;
use rand::seq::IndexedRandom;
use std::collections::BTreeSet;
use std::sync::Arc;
use wavefront_graph::{Graph, GraphSpec, Kinds, Quality, ReactorSpec, SignalId, Update, Value};
use wavefront_workload::formulas::Prices;
use wavefront_workload::{
    Accounts, Dater, Draw, KeyedAccounts, KeyedTraffic, Schedule, Size, Traffic, Workload, billing, formulas,
};

/// The first sink of generated traffic follows at most this many signals.
const SINK_SIGNALS_MAX: usize = 1_000;
const HALVARD_REACTORS: f64 = 6_000.0;

/// Makes a source's value from its name and a drawn number.
pub(crate) type Reader = dyn Fn(&str, i64) -> Option<Value> + Send + Sync;

pub(crate) struct Setup<'a> {
    pub kinds: Kinds,
    pub graph: Arc<Graph>,
    pub editions: Editions,
    pub sink_signals: Arc<[SignalId]>,
    pub writers: usize,
    seed: u64,
    load: Load<'a>,
}

enum Load<'a> {
    File(Schedule),
    /// Every writer writes to every source, so that the order of batches within a wave matters.
    Even {
        scenario: &'a Scenario,
        sources: Vec<SignalId>,
        reader: Option<&'a Reader>,
    },
}

pub(crate) struct Batch {
    /// From the traffic's start.
    pub at: Micros,
    pub writer: usize,
    pub updates: Vec<Update>,
}

pub(crate) type Batches<'a> = Box<dyn Iterator<Item = Batch> + 'a>;

fn generate(plan: &GraphPlan, seed: u64, seconds: f64) -> Workload {
    let size = Size { seed, seconds: seconds.ceil() as u32, ..Size::default() };
    match plan.shape {
        Shape::Mesh => wavefront_workload::mesh(plan.reactors.div_ceil(3), plan.reactors, size),
        Shape::Metering => wavefront_workload::metering(plan.reactors, size),
        Shape::Accounts => accounts(plan, seed).workload(plan.reactors, size),
        Shape::Keyed => keyed_accounts(plan, seed).workload(plan.reactors, size),
        Shape::Chain => wavefront_workload::chain(plan.reactors, size),
        Shape::Halvard => wavefront_workload::halvard(Size { scale: plan.reactors as f64 / HALVARD_REACTORS, ..size }),
    }
}

/// A change with a date could be refused if anything were forgotten, or if a price went by the waves.
fn accounts(plan: &GraphPlan, seed: u64) -> Accounts {
    let [floats, divisors, missing_prices, by_waves, forgets] = stream(seed, "accounts", 1).random::<[bool; 5]>();
    let may_forget = plan.changes.iter().all(|change| change.from.is_none());
    let (prices_by_waves, short_memories) = (by_waves && may_forget, forgets && may_forget);
    Accounts { floats, divisors, missing_prices, prices_by_waves, short_memories, removals: false }
}

fn keyed_accounts(plan: &GraphPlan, seed: u64) -> KeyedAccounts {
    KeyedAccounts { accounts: accounts(plan, seed), retain_days: plan.retain_days }
}

/// What the clocks show, if faults have set all of them ahead for good.
fn clock_ms(scenario: &Scenario, at_s: f64) -> u64 {
    let jumps = scenario.faults.iter().filter(|it| it.action == Action::ClockJump && it.nodes == Target::All);
    let by_s = jumps.filter(|it| it.at <= at_s && it.lasts.is_none()).filter_map(|it| it.by).sum::<f64>();
    unix_ms(from_seconds(at_s.min(1e9))).saturating_add_signed((by_s * 1e3) as i64)
}

impl<'a> Setup<'a> {
    pub fn new(simulation: &'a Simulation, seed: u64, scenario: &'a Scenario) -> Result<Self, Error> {
        let mut random = stream(seed, "setup", 0);
        let (mut spec, weathers) = match (&simulation.graph, &scenario.graph.file) {
            (Some(spec), _) => (spec.clone(), None),
            (None, Some(file)) => (GraphSpec::load(file)?, None),
            (None, None) => {
                let Workload { mut graph, calm, storm, day } = generate(&scenario.graph, seed, scenario.seconds);
                add_billing(scenario, seed, &mut graph);
                if has_newest_version(scenario) {
                    let prices = match scenario.graph.failing_prices {
                        true => Prices::Any,
                        // An extreme value makes any formula fail.
                        false if scenario.traffic.odd > 0.0 => Prices::None,
                        false => Prices::Steady,
                    };
                    formulas::add(&mut graph, scenario.graph.formulas, prices, &mut stream(seed, "formulas", 1));
                }
                if scenario.graph.gas_days && has_newest_version(scenario) {
                    billing::shift_days(&mut graph, &mut stream(seed, "gas days", 1));
                }
                if scenario.graph.names && has_newest_version(scenario) {
                    crate::names::add(&mut graph);
                }
                (graph, Some([calm, storm, day]))
            }
        };
        // A generated graph means the standard kinds, whose names a program may have given to its own.
        let is_generated = weathers.is_some() && scenario.graph.changes.iter().all(|change| change.file.is_none());
        let kinds = if is_generated { Kinds::standard() } else { simulation.kinds.clone() };
        let traffic = match (&simulation.traffic, &scenario.traffic.file, scenario.traffic.weather.zip(weathers)) {
            (Some(traffic), ..) => Some(traffic.clone()),
            (None, Some(file), _) => Some(Traffic::load(file)?),
            (None, None, Some((Weather::Calm, [traffic, ..]) | (Weather::Storm, [_, traffic, _]))) => Some(traffic),
            (None, None, Some((Weather::Day, [.., traffic]))) => Some(traffic),
            (None, None, None) => None,
        };
        add_keyed(scenario.graph.keyed, &mut spec, &mut stream(seed, "keyed", 0));
        let kinds = hostile::add(&scenario.graph, &mut spec, kinds, &mut random);
        let kinds = scenario.graph.chunk_bytes.into_iter().fold(kinds, Kinds::with_chunk_bytes);
        let graph = Arc::new(Graph::new(&spec, &kinds)?);
        let (load, sink_signals, writers) = match traffic {
            Some(traffic) => {
                let schedule = Schedule::new(&traffic, &graph)?;
                let (sinks, writers) =
                    (schedule.sinks.clone(), schedule.streams.iter().map(|s| s.gateway_count()).sum());
                (Load::File(schedule), sinks, writers)
            }
            None => {
                let (plan, reader) = (&scenario.traffic, simulation.reader.as_deref());
                let sources = writable_sources(&graph, reader)?;
                (Load::Even { scenario, sources, reader }, draw_sink_signals(&graph, &mut random), plan.writers)
            }
        };
        let has_dates = scenario.traffic.odd + scenario.traffic.dated > 0.0;
        let editor = match scenario.graph.shape {
            Shape::Accounts if is_generated => Editor::Accounts(accounts(&scenario.graph, seed)),
            Shape::Keyed if is_generated => Editor::Keyed(keyed_accounts(&scenario.graph, seed)),
            _ => Editor::Any,
        };
        let mut editions = Editions::new(&graph, &scenario.graph.changes, (has_dates, editor), &mut random)?;
        if scenario.graph.refused_changes {
            editions.draw_misfit(editor, &mut stream(seed, "misfits", 0));
        }
        Ok(Self { kinds, graph, editions, sink_signals: sink_signals.into(), writers, seed, load })
    }

    /// A copy for the founder to own.
    pub fn fresh_graph(&self) -> Graph {
        Graph::decode(&self.graph.encode(), &self.kinds).expect("a graph decodes from its own encoding")
    }

    /// In order of time. They may go on for ever.
    pub fn batches(&self) -> Batches<'_> {
        match &self.load {
            Load::File(schedule) => Box::new(self.scheduled(schedule)),
            Load::Even { scenario, sources, reader } => Box::new(self.even(scenario, sources, *reader)),
        }
    }

    fn scheduled(&self, schedule: &Schedule) -> impl Iterator<Item = Batch> {
        schedule.start_at(unix_ms(0));
        let streams = &schedule.streams;
        let mut numbers = vec![0; streams.len()];
        std::iter::from_fn(move || {
            let open = (0..streams.len()).filter(|&index| numbers[index] < streams[index].batch_count());
            let (at, index) = open.map(|index| (streams[index].due_us(numbers[index]), index)).min()?;
            let (stream, number) = (&streams[index], numbers[index]);
            numbers[index] += 1;
            let writer = streams[..index].iter().map(|s| s.gateway_count()).sum::<usize>() + stream.gateway(number);
            Some(Batch { at, writer, updates: stream.updates(number).collect() })
        })
    }

    /// The gaps are uneven, so that some batches share a wave even when the load is light.
    fn even(&self, scenario: &Scenario, sources: &[SignalId], reader: Option<&Reader>) -> impl Iterator<Item = Batch> {
        let (mut random, mut at_s) = (stream(self.seed, "traffic", 0), 0.0);
        let plan @ TrafficPlan { keys, dated, intervals, .. } = &scenario.traffic;
        let (mut exchanges, mut poison) =
            (stream(self.seed, "exchanges", 1), hostile::poison(&scenario.graph, &self.graph));
        let (mut dater, mut estimates) = (Dater::new(*intervals), stream(self.seed, "estimates", 1));
        // A batch may arrive under any graph and version of the run, and a cluster refuses other estimates.
        let takes_estimates =
            |&id: &SignalId| has_newest_version(scenario) && self.editions.all_take_estimates(self.graph.name(id));
        let estimable = BTreeSet::from_iter(sources.iter().copied().filter(takes_estimates));
        let mut names = crate::names::Offers::new(&self.graph, scenario.seconds, stream(self.seed, "names", 1));
        let mut keyed = self
            .graph
            .has_keys()
            .then(|| KeyedTraffic::new(&self.graph, sources, *keys, *dated, *intervals, &mut random));
        std::iter::from_fn(move || {
            let storm = plan.storm.filter(|storm| (storm.at..storm.at + storm.lasts).contains(&at_s));
            let rate = Some(plan.updates_per_s * storm.map_or(1.0, |storm| storm.times)).filter(|&rate| rate > 0.0)?;
            let chance: f64 = random.random();
            at_s += 3.0 * chance * chance * plan.batch as f64 / rate;
            let update = |_| {
                if let Some(keyed) = &mut keyed {
                    let update = keyed.draw(&self.graph, clock_ms(scenario, at_s), &mut random);
                    let (source, number) = (update.source, random.random_range(-1_000..=1_000));
                    let own = reader.and_then(|read| read(self.graph.name(source), number));
                    let admit = |own| Some(self.graph.admit(source, own).unwrap_or_else(|e| panic!("{e}")));
                    return own.map_or(update.clone(), |own| Update { value: admit(own), steps: None, ..update });
                }
                let source = *sources.choose(&mut random).expect("there is a writable source");
                let draw =
                    Draw { source, key: random.random_range(0..plan.keys), value: random.random_range(-1_000..=1_000) };
                let mut update = draw.to_update(&self.graph);
                if plan.odd > 0.0 && random.random_bool(plan.odd) {
                    make_odd(&mut update, from_seconds(at_s.min(1e9)), &mut random);
                }
                if plan.dated > 0.0 {
                    let behind_days =
                        if plan.days_per_s > 0.0 { (100.0 - at_s * plan.days_per_s).max(0.0) } else { 0.0 };
                    let now_ms = unix_ms(from_seconds(at_s.min(1e9))) - (behind_days * 86_400_000.0) as u64;
                    dater.date(&self.graph, &mut update, plan.dated, now_ms, &mut random);
                }
                let own = reader.and_then(|read| read(self.graph.name(source), draw.value));
                update.value =
                    own.or(update.value).map(|it| self.graph.admit(source, it).unwrap_or_else(|e| panic!("{e}")));
                update
            };
            let mut updates = Vec::from_iter((0..plan.batch).map(update));
            for update in updates.iter_mut().filter(|_| exchanges.random_bool(plan.exchanges)) {
                retire(&self.graph, update);
            }
            let may_be_estimate = |it: &&mut Update| it.at_ms.is_some() && estimable.contains(&it.source);
            for update in updates.iter_mut().filter(may_be_estimate).filter(|_| estimates.random_bool(plan.estimates)) {
                *update = update.clone().with_quality(Quality::Estimated);
            }
            updates.extend(names.draw(at_s));
            updates.extend(poison.extract_if(.., |&mut (due_s, _)| due_s <= at_s).map(|(_, update)| update));
            Some(Batch { at: from_seconds(at_s.min(1e9)), writer: random.random_range(0..plan.writers), updates })
        })
    }
}

/// From the run's start.
fn has_newest_version(_scenario: &Scenario) -> bool {
    #[cfg(feature = "rehearsal")]
    if _scenario.begins_at_oldest_version {
        return false;
    }
    true
}

fn add_billing(Scenario { graph: plan, traffic, .. }: &Scenario, seed: u64, spec: &mut GraphSpec) {
    let [mut invoices, mut latches] = ["invoices", "latches"].map(|name| stream(seed, name, 1));
    (0..plan.invoices).for_each(|number| billing::add_invoice(spec, &format!("sim/invoice/{number}"), &mut invoices));
    (0..plan.latches).for_each(|number| billing::add_latch(spec, &format!("sim/latch/{number}"), &mut latches));
    if traffic.exchanges > 0.0 {
        billing::allow_exchanges(spec);
    }
}

/// Makes a meter's reading say that it was taken out.
fn retire(graph: &Graph, update: &mut Update) {
    let is_metered = graph.readers(update.source).iter().any(|&it| ["register", "energy"].contains(&graph.kind(it)));
    if is_metered && update.value.is_some() {
        let code = Draw { source: update.source, key: update.key, value: billing::NO_METER }.to_update(graph);
        (update.value, update.steps) = (code.value, None);
    }
}

/// Each reads two sources, and a sum of the two, which may overflow and so be an error.
fn add_keyed(count: usize, spec: &mut GraphSpec, random: &mut Random) {
    let sources: Vec<_> =
        spec.sources.iter().filter(|source| source.value_type == "int" && source.per.is_none()).collect();
    for name in (0..count).filter(|_| !sources.is_empty()).map(|number| format!("sim/keyed/{number}")) {
        let mut inputs: Vec<_> = sources.choose_multiple(random, 2).map(|source| source.name.clone()).collect();
        let reactor =
            |name, kind: &str, inputs| ReactorSpec { name, kind: kind.into(), per: None, inputs, params: ().into() };
        spec.reactors.push(reactor(format!("{name}/sum"), "sum", inputs.clone()));
        inputs.push(format!("{name}/sum"));
        spec.reactors.push(reactor(name, "total_by_key", inputs));
    }
}

fn make_odd(update: &mut Update, at: Micros, random: &mut Random) {
    match (random.random_range(0..10), &mut update.value) {
        (0, Some(Value::Int(value))) => {
            *value = *[i64::MIN, i64::MAX, 1 << 53].choose(random).expect("there are three")
        }
        (1..4, _) => update.key = u64::MAX - update.key,
        _ => update.at_ms = Some(unix_ms(at) + random.random_range(0..4_000) - 3_000),
    }
}

fn writable_sources(graph: &Graph, reader: Option<&Reader>) -> Result<Vec<SignalId>, Error> {
    let mut sources = Vec::new();
    for source in graph.ids().take(graph.source_count()) {
        match reader.and_then(|read| read(graph.name(source), 0)) {
            Some(value) => sources.push(graph.admit(source, value).map(|_| source)?),
            None if matches!(graph.value_type(source).name(), "int" | "float" | "bool") => sources.push(source),
            None => {}
        }
    }
    let cause = "the graph has no source that takes numbers: make their values with `Simulation::readings`";
    if sources.is_empty() { Err(Error::Scenario(cause.into())) } else { Ok(sources) }
}

/// Every signal, or only the ends of the graph.
fn draw_sink_signals(graph: &Graph, random: &mut Random) -> Vec<SignalId> {
    let everything = graph.len() <= SINK_SIGNALS_MAX && random.random();
    let signals = graph.ids().rev().filter(|&id| everything || graph.readers(id).is_empty());
    let mut signals: Vec<SignalId> = signals.take(SINK_SIGNALS_MAX).collect();
    signals.reverse();
    signals
}
