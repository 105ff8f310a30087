//! A reactor with `per` shows what one reactor for each key shows, for any number of parts and through edits.

use super::kinds::kinds;
use super::rig::{KeyedRig, Write};
use crate::rig::reactor;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus as Random;
use serde_json::{Value as Json, json};
use std::collections::BTreeSet;
use wavefront_graph::{Graph, GraphSpec, Shape, Update, Value, WaveTime};

/// A minute before a midnight.
const START: u64 = 1_799_193_540_000;
const STEP_MS: u64 = 1000;
const KEYS: [u64; 3] = [0, 7, u64::MAX];
const PLAIN: [&str; 4] = ["limit", "spot", "common", "all"];

fn sources() -> Vec<Json> {
    vec![
        json!({"name": "a", "starts_empty": true}),
        json!({"name": "b", "starts_empty": true}),
        json!({"name": "dial", "starts_empty": true}),
        json!({"name": "rate", "initial": 3}),
        json!({"name": "volts", "type": "float", "starts_empty": true}),
        json!({"name": "event", "merge": "sum"}),
        json!({"name": "limit", "initial": 40}),
        json!({"name": "spot", "initial": 5}),
        json!({"name": "common", "initial": 0}),
    ]
}

/// An input that lacks a key must show what its plain twin does then, so only totals and simple levels are read again.
fn reactors() -> Vec<Json> {
    let (none, ms) = (Json::Null, |ms: u64| json!({"ms": ms}));
    let alarm = json!({"on_above": 50, "off_below": 30, "on_delay_ms": 700, "off_delay_ms": 300});
    vec![
        reactor("all", "total", &["common"], none.clone()),
        reactor("used", "register", &["dial"], none.clone()),
        reactor("total", "total", &["a"], none.clone()),
        reactor("cost", "bill", &["spot", "a"], none.clone()),
        reactor("alarm", "threshold", &["a"], alarm.clone()),
        reactor("high", "threshold", &["used"], alarm),
        reactor("alarms", "count", &["alarm"], none.clone()),
        reactor("min", "min", &["a", "b", "limit"], none.clone()),
        reactor("max", "max", &["volts", "total"], none.clone()),
        reactor("known", "sum_known", &["a", "b", "rate"], none.clone()),
        reactor("knowns", "count_known", &["a", "volts"], none.clone()),
        reactor("digest", "digest", &["used", "rate", "limit"], none.clone()),
        reactor("window", "window", &["a", "event", "common"], ms(8000)),
        reactor("rises", "window", &["used"], json!({"ms": 9000, "step_ms": 500})),
        reactor("floats", "window", &["volts"], ms(4000)),
        reactor("peak", "peak", &["a", "used"], none.clone()),
        reactor("recent", "peak", &["b", "common"], ms(6000)),
        reactor("count", "count", &["a", "event", "used", "total"], none.clone()),
        reactor("fresh", "fresh", &["a", "used", "alarm", "common"], ms(3000)),
        reactor("fresh_sum", "fresh_sum", &["b", "used"], ms(5000)),
        reactor("fresh_keys", "fresh_keys", &["a", "b"], ms(2000)),
        reactor("drawn", "drawn", &["a", "common"], none.clone()),
        reactor("own", "drawn", &["used", "event"], none.clone()),
        reactor("today", "so_far", &["own"], json!({"zone": "UTC", "period": "day"})),
        reactor("doubled", "doubled", &["b"], none.clone()),
        reactor("twice", "window", &["doubled"], ms(7000)),
        reactor("witness", "witness", &["a", "event", "rate", "common", "all", "alarm"], none.clone()),
        reactor("quiet", "quiet", &["b"], none.clone()),
        reactor("tallied", "tallied", &["a", "common", "event"], none.clone()),
        reactor("grown", "grown", &["total"], none.clone()),
        reactor("regrown", "grown", &["own"], none.clone()),
        reactor("at_spot", "priced", &["spot", "a"], none.clone()),
        reactor("own_price", "linear", &["a", "spot"], json!({"weights": [2, 1]})),
        reactor("at_own", "priced", &["own_price", "b"], none.clone()),
        reactor("at_rate", "priced", &["rate", "used"], none.clone()),
        reactor("latest", "latest", &["a", "b"], none),
    ]
}

/// Each may follow those before it.
fn edits() -> Vec<Json> {
    let swap = |name: &str, old: &str, new: &str| json!({"name": name, "remove": [old], "add": [new]});
    let added = [
        reactor("later", "window", &["b", "used"], json!({"ms": 20_000})),
        reactor("new", "drawn", &["used", "a"], Json::Null),
    ];
    vec![
        json!({"rewire": [swap("window", "a", "b"), swap("drawn", "a", "b"), swap("peak", "used", "b")]}),
        json!({"retune": [{"name": "alarm", "params": {"on_above": 35}}, {"name": "recent", "params": {"ms": 2500}}]}),
        json!({"reactors": added, "rewire": [swap("tallied", "event", "b"), swap("latest", "a", "event")]}),
        json!({"rewire": [swap("count", "a", "b"), swap("min", "b", "rate"), swap("fresh_keys", "b", "used"), swap("own", "used", "a")]}),
    ]
}

fn is_plain(signal: &Json) -> bool {
    PLAIN.contains(&signal["name"].as_str().unwrap())
}

fn name_of(name: &str, key: u64) -> String {
    if PLAIN.contains(&name) { name.to_owned() } else { format!("{name}/{key}") }
}

/// A graph or an edit, with `per` and with a signal for each key.
fn both_forms(spec: &Json) -> [Json; 2] {
    let [mut keyed, mut plain] = [spec.clone(), spec.clone()];
    for (list, signals) in spec.as_object().unwrap() {
        let of_key = |signal: &Json, key| {
            let (mut signal, rename) =
                (signal.clone(), |name: &mut Json| *name = name_of(name.as_str().unwrap(), key).into());
            rename(&mut signal["name"]);
            for names in ["inputs", "remove", "add"] {
                signal.get_mut(names).and_then(Json::as_array_mut).into_iter().flatten().for_each(rename);
            }
            signal
        };
        let copies =
            |signal| KEYS[..if is_plain(signal) { 1 } else { KEYS.len() }].iter().map(move |&key| of_key(signal, key));
        plain[list] = signals.as_array().unwrap().iter().flat_map(copies).collect();
        for signal in
            keyed[list].as_array_mut().unwrap().iter_mut().filter(|_| ["sources", "reactors"].contains(&&**list))
        {
            if !is_plain(signal) {
                signal["per"] = "meter".into();
            }
        }
    }
    [keyed, plain]
}

struct Twins {
    keyed: KeyedRig,
    plain: KeyedRig,
    random: Random,
    time: WaveTime,
    /// The waves in which the clocks are set back.
    falls: std::ops::Range<u64>,
    /// The keys that each signal has had.
    had: BTreeSet<(String, u64)>,
}

impl Twins {
    fn new(seed: u64) -> Self {
        let [mut keyed, plain] = both_forms(&json!({"sources": sources(), "reactors": reactors()}));
        keyed["keys"] = json!({"meter": {"expected": 100, "retain_days": 60, "parts": 1 << (seed % 4)}});
        let rig =
            |spec| KeyedRig::of(Graph::new(&serde_json::from_value::<GraphSpec>(spec).unwrap(), &kinds()).unwrap());
        let (random, time) = (Random::seed_from_u64(seed), START.into());
        Self {
            keyed: rig(keyed),
            plain: rig(plain).uncut(),
            random,
            time,
            falls: 20..seed % 3 * 25,
            had: BTreeSet::new(),
        }
    }

    fn write(&mut self, keys: &[u64]) {
        let random = &mut self.random;
        let name = *["a", "a", "b", "b", "dial", "dial", "rate", "volts", "event", "limit", "spot", "common"]
            .choose(random)
            .unwrap();
        let key = if PLAIN.contains(&name) { 0 } else { *keys.choose(random).unwrap() };
        let at_ms = (self.time.clock_ms() / STEP_MS + 3 - random.random_range(0..12)) * STEP_MS;
        let base = |at_ms: u64| if name == "dial" { (at_ms + 20_000 - START) as i64 / 50 } else { 0 };
        let spread = if name == "dial" { 20 } else { 100 };
        let ints = Vec::from_iter((0..3).map(|step| base(at_ms + step * STEP_MS) + random.random_range(0..spread)));
        let value = if name == "volts" { Value::Float(ints[0] as f64 / 4.0) } else { Value::Int(ints[0]) };
        let (sort, revision) = (random.random_range(0..10), self.keyed.wave);
        let has_spans = name == "b" && random.random();
        let times = [self.time.time_ms, at_ms].map(|time_ms| time_ms as i64 - START as i64);
        println!("wave {}: {name} of {key}, sort {sort}, {times:?}, {ints:?}, spans {has_spans}", revision + 1);
        for (rig, name) in [(&mut self.keyed, name.to_owned()), (&mut self.plain, name_of(name, key))] {
            let (source, is_event) = (rig.id(&name), name.starts_with("event"));
            let undated = Update::new(source, key, value.clone());
            let dated = Update {
                at_ms: Some(at_ms),
                until_ms: has_spans.then_some(at_ms + STEP_MS),
                revision,
                ..undated.clone()
            };
            let (shape, ints) = (if has_spans { Shape::Span } else { Shape::Point }, ints.clone());
            rig.writes.push(match sort {
                0 if key != 7 && !name.starts_with("dial") => Write::One(undated),
                1 if !is_event => Write::One(Update { value: None, ..dated }),
                2..5 if !is_event && !name.starts_with("volts") => {
                    Write::Run { source, key, start_ms: at_ms, step_ms: STEP_MS, shape, ints, revision }
                }
                _ => Write::One(dated),
            });
        }
    }

    fn wave(&mut self, edit: Option<&Json>) {
        let time_ms = self.time.time_ms + [0, 100, 400, 900, 900, 4000].choose(&mut self.random).unwrap();
        let clock_ms = time_ms - if self.falls.contains(&self.keyed.wave) { 2500 } else { 0 };
        self.time = self.time.then(time_ms, clock_ms);
        // Without a date, a key that has had no update would be wired for all times, but only in the plain graph.
        if let Some([keyed, plain]) = edit.map(both_forms) {
            self.keyed.edit(keyed, Some(time_ms), self.time).unwrap();
            self.plain.edit(plain, Some(time_ms), self.time).unwrap();
        }
        // Keys come one after the other.
        let keys = &KEYS[..KEYS.len().min(1 + self.keyed.wave as usize / 12)];
        (0..self.random.random_range(0..7)).for_each(|_| self.write(keys));
        self.keyed.wave(self.time);
        self.plain.wave(self.time);
    }

    fn compare(&mut self, seed: u64) {
        let graph = self.keyed.whole.graph().clone();
        for (id, key) in graph.ids().filter(|&id| graph.space(id).is_some()).flat_map(|id| KEYS.map(|key| (id, key))) {
            let (name, shown) = (graph.name(id), self.keyed.whole.key_value(id, key));
            let place = format!("seed {seed}, wave {}: {name} of {key}", self.keyed.wave);
            let Some(shown) = shown else {
                let has_it = |&input| self.keyed.whole.key_value(input, key).is_some();
                assert!(graph.is_source(id) || !graph.inputs(id).iter().any(has_it), "{place} is absent");
                continue;
            };
            self.had.insert((name.to_owned(), key));
            let cause = |value: &Value| match value {
                Value::Error(cause) => Err(cause.split_once(": ").unwrap().1.to_owned()),
                value => Ok(value.clone()),
            };
            assert_eq!(
                cause(&shown),
                cause(self.plain.whole.value(self.plain.id(&name_of(name, key))).unwrap()),
                "{place}"
            );
        }
    }
}

#[test]
#[expect(clippy::disallowed_methods, reason = "a sweep asks for more seeds")]
fn a_keyed_reactor_equals_one_for_each_key() {
    let seeds = std::env::var("SEEDS").map_or(4, |seeds| seeds.parse().unwrap());
    for seed in 0..seeds {
        let (mut twins, edits) = (Twins::new(seed), edits());
        for wave in 0..70 {
            twins.wave((wave % 14 == 13).then(|| edits.get(wave / 14)).flatten());
            twins.compare(seed);
        }
        assert!(twins.had.len() > 2 * reactors().len(), "most keys have come");
    }
}
