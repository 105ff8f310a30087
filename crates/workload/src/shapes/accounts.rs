//! A random graph of meters, prices and statements in which every wiring has a right answer, and edits that keep it so.

use super::{Draft, Size, Workload, formulas, stream};
use crate::Stream;
use rand::seq::{IndexedMutRandom, IndexedRandom};
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use serde_json::{Value as Json, json};
use wavefront_graph::{GraphSpec, Merge, ReactorSpec, SourceSpec};

/// A signal's name begins with what it is good for. These are the inputs that suit a place.
pub(super) type Class = &'static [&'static str];
const DIALS: Class = &["in/dial/"];
const POWERS: Class = &["in/amount/"];
const INCREMENTS: Class = &["r/use/"];
const AMOUNTS: Class = &["in/amount/", "in/event/", "r/use/"];
const TOTALS: Class = &["in/event/", "r/use/", "r/total/"];
const PRICES: Class = &["in/price/", "r/price/"];

/// The kinds that cannot gain or lose an input alone.
const FIXED: [&str; 6] = ["linear", "so_far", "close", "tariff", "formula", "model"];

pub(super) const ZONES: [&str; 3] = ["UTC", "Europe/Oslo", "Asia/Kathmandu"];

/// What such a graph may have, beyond ints that are never forgotten and prices that are formulas.
#[derive(Clone, Copy, Debug, Default)]
pub struct Accounts {
    pub floats: bool,
    pub divisors: bool,
    pub prices_by_waves: bool,
    pub missing_prices: bool,
    pub short_memories: bool,
    /// Its edits may remove signals.
    pub removals: bool,
}

pub(super) fn pick<T: Clone>(choices: &[T], random: &mut impl Rng) -> T {
    choices.choose(random).expect("there are choices").clone()
}

pub(super) fn one_of(spec: &GraphSpec, class: Class, random: &mut impl Rng) -> Option<String> {
    let names = spec.sources.iter().map(|source| &source.name).chain(spec.reactors.iter().map(|reactor| &reactor.name));
    Vec::from_iter(names.filter(|name| class.iter().any(|start| name.starts_with(start))))
        .choose(random)
        .copied()
        .cloned()
}

fn class_of_input(reactor: &ReactorSpec, place: usize) -> Class {
    match (reactor.kind.as_str(), reactor.name.split('/').nth(1)) {
        ("register", _) => DIALS,
        ("energy", _) => POWERS,
        ("bill", _) if place == 0 => PRICES,
        ("sum" | "linear" | "min" | "max" | "sum_known" | "formula", Some("price")) => PRICES,
        ("sum" | "linear", Some("use")) => INCREMENTS,
        ("sum" | "linear" | "so_far" | "close", _) => TOTALS,
        _ => AMOUNTS,
    }
}

impl Accounts {
    pub fn workload(self, reactors: usize, size: Size) -> Workload {
        let graph = self.graph(reactors, &mut Xoshiro256PlusPlus::seed_from_u64(size.seed));
        Workload::new(Draft(graph), size, &["r/*"], |spells| {
            vec![Stream { keys: 3, ..stream("in/*", 5, 100.0 * size.load, spells) }]
        })
    }

    pub fn graph(self, reactors: usize, random: &mut impl Rng) -> GraphSpec {
        let mut spec = GraphSpec::default();
        for role in ["dial", "amount", "event", "price"] {
            for number in 0..=random.random_range(0..=reactors / 10 + usize::from(role != "event")) {
                spec.sources.push(self.source(format!("in/{role}/{number}"), random));
            }
        }
        while spec.reactors.len() < reactors.max(1) {
            let new = self.reactor(&spec, &spec.reactors.len().to_string(), random);
            spec.reactors.extend(new);
        }
        spec
    }

    fn number(self, range: std::ops::Range<i64>, random: &mut impl Rng) -> Json {
        let int = random.random_range(range);
        if self.floats && random.random_ratio(1, 4) { json!(int as f64 + 0.3) } else { json!(int) }
    }

    fn source(self, name: String, random: &mut impl Rng) -> SourceSpec {
        let merge = if name.contains("/event/") { Merge::Sum } else { pick(&[Merge::Last, Merge::SumByKey], random) };
        let value_type = if self.floats && random.random_ratio(1, 3) { "float" } else { "int" };
        let starts_empty = (self.missing_prices || !name.contains("/price/")) && random.random_ratio(1, 4);
        let initial = if starts_empty || merge == Merge::Sum { Json::Null } else { random.random_range(0..10).into() };
        SourceSpec {
            starts_empty,
            remember: pick(&[None, Some(1), Some(3), Some(8)], random).filter(|_| self.short_memories),
            ahead_ms: pick(&[0, 86_400_000], random),
            ..SourceSpec::new(name, value_type, merge, initial)
        }
    }

    /// `None` if the graph has no input for the kind that is drawn.
    fn reactor(self, spec: &GraphSpec, label: &str, random: &mut impl Rng) -> Option<ReactorSpec> {
        let (role, kinds): (_, &[_]) = match random.random_range(0..20) {
            0..3 => ("use", if self.floats { &["register", "energy"] } else { &["register"] }),
            3..5 => ("use", &["sum", "linear"]),
            5 => ("price", &["tariff"]),
            6 => ("price", &["linear", "linear", "sum", "min", "max", "sum_known"]),
            7 if self.prices_by_waves => ("price", &["window", "count"]),
            7..11 => ("total", &["bill"]),
            11..14 => ("total", &["total", "sum", "linear"]),
            14..17 => ("out", &["so_far", "close", "close"]),
            17..19 => ("out", &["window", "peak", "count", "total_by_key"]),
            _ => ("out", &["fresh", "fresh_sum", "fresh_keys", "stale_keys"]),
        };
        let (name, kind) = (format!("r/{role}/{label}"), pick(kinds, random));
        let mut reactor = ReactorSpec { name, kind: kind.into(), per: None, inputs: vec![], params: Json::Null };
        let count = match kind {
            "tariff" => 0,
            "so_far" | "close" => 1,
            _ => pick(&[1, 1, 2, 3], random) + usize::from(kind == "bill"),
        };
        reactor.inputs =
            (0..count).map(|place| one_of(spec, class_of_input(&reactor, place), random)).collect::<Option<_>>()?;
        reactor.params = self.params(&reactor, random);
        Some(reactor)
    }

    pub(super) fn params(self, reactor: &ReactorSpec, random: &mut impl Rng) -> Json {
        let (ms, zone) = (pick(&[3_000, 900_000, 3_600_000], random), pick(&ZONES, random));
        let period = pick(
            &[json!("quarter_hour"), json!("hour"), json!("hour"), json!("day"), json!({"month_from": 15})],
            random,
        );
        match reactor.kind.as_str() {
            "register" => pick(&[json!({}), json!({}), json!({"rollover": 100_000}), json!({"net": true})], random),
            "energy" => pick(&[json!({}), json!({"gap_ms": 600_000}), json!({"interval_ms": 900_000})], random),
            "linear" => {
                let weights = Vec::from_iter(reactor.inputs.iter().map(|_| self.number(-2..5, random)));
                let divisor = if self.divisors { pick(&[1, 3, 10, -7], random) } else { 1 };
                json!({"weights": weights, "offset": pick(&[0, 0, 5, -40], random), "divisor": divisor})
            }
            "tariff" => {
                let time = |minute: u32| format!("{:02}:{:02}", minute / 60 % 24, minute % 60);
                let (first, length) = pick(&[(0, 60), (15, 30), (1, 47)], random);
                let rate =
                    |from| json!({"from": time(from), "to": time(from + length), "price": random.random_range(1..50)});
                let rates = Vec::from_iter((first..1440).step_by(120).map(rate));
                json!({"zone": zone, "price": self.number(1..50, random), "rates": rates})
            }
            "formula" | "model" => formulas::params(reactor, random),
            "so_far" => json!({"zone": zone, "period": period}),
            "close" => json!({"zone": zone, "period": period, "settle_after_ms": pick(&[0, 0, 1_000_000], random)}),
            "peak" if random.random() => json!({}),
            "window" if random.random_ratio(1, 4) => json!({"ms": ms, "step_ms": ms / 3}),
            "window" | "peak" | "fresh" | "fresh_sum" | "fresh_keys" | "stale_keys" => json!({"ms": ms}),
            _ => json!({}),
        }
    }

    /// Makes one change, which may be one that is refused. A new signal's name ends in the label.
    pub fn change(self, spec: &mut GraphSpec, label: &str, random: &mut impl Rng) {
        let before = spec.clone();
        let Some(reactor) = spec.reactors.choose_mut(random) else { return };
        let place = random.random_range(0..reactor.inputs.len().max(1));
        let class = class_of_input(reactor, place);
        let is_list = !FIXED.contains(&reactor.kind.as_str()) && class != PRICES;
        match (random.random_range(0..12), one_of(&before, class, random), reactor.inputs.get_mut(place)) {
            (0..3, Some(other), Some(input)) => *input = other,
            (3, Some(other), _) if is_list => reactor.inputs.push(other),
            (4, _, Some(_)) if is_list => _ = reactor.inputs.remove(place),
            (5, _, Some(input)) if class[0].starts_with("in/") => {
                *input = format!("{}{label}", class[0]);
                spec.sources.push(self.source(input.clone(), random));
            }
            (6..8, ..) => spec.reactors.extend(self.reactor(&before, label, random)),
            (8, ..) => {
                let source = spec.sources.choose_mut(random).filter(|source| !source.initial.is_null());
                source.into_iter().for_each(|source| source.initial = random.random_range(0..10).into());
            }
            _ => reactor.params = self.retuned(reactor, random),
        }
        let is_read = |name: &String| spec.reactors.iter().any(|reactor| reactor.inputs.contains(name));
        let unread = one_of(&before, &[""], random).filter(|name| self.removals && !is_read(name));
        spec.sources.retain(|source| Some(&source.name) != unread.as_ref());
        spec.reactors.retain(|reactor| Some(&reactor.name) != unread.as_ref());
    }

    /// Some of its params are drawn again.
    fn retuned(self, reactor: &ReactorSpec, random: &mut impl Rng) -> Json {
        let mut params = self.params(reactor, random);
        for (name, value) in params.as_object_mut().into_iter().flatten() {
            reactor.params.get(name).filter(|_| random.random()).into_iter().for_each(|kept| value.clone_from(kept));
        }
        params
    }
}
