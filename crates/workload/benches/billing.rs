//! What users bill with, on data like theirs, in one engine:
//! `cargo bench -p wavefront-workload --bench billing -- GRAPH DATA METERS DAYS`.
//!
//! `GRAPH` is `register`, `bill`, `close`, `invoice`, `itemised` or `groups`. The first two are the beginnings of the third
//! and the fourth, which is `examples/billing.toml` with a spot price. The fifth is that of `docs/invoices.md`. The last
//! closes the days of so many feeders that a wave has about one meter of each, as in a large cluster.
//!
//! `DATA` is `regular`, `floats` with three decimals, `jittered` by up to a minute, `numbered` with keys from 1 on,
//! or `skewed`, where one meter in a thousand reports every few seconds.
//!
//! The thread has the name of its step, for `perf report --comm`. The last line is a hash of all that the engine has
//! shown, which no tuning may change.
#![allow(clippy::disallowed_types, clippy::disallowed_methods, reason = "it measures time")]

use rustc_hash::FxBuildHasher;
use serde_json::{Value as Json, json};
use std::hash::BuildHasher;
use std::ops::Range;
use wavefront_graph::{Engine, Fact, Graph, Kinds, Run, Shape, Value};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const QUARTER_MS: u64 = 900_000;
/// Midnight in Oslo on 10 January 2027.
const START_MS: u64 = 1_799_535_600_000;
const METERS_IN_A_WAVE: usize = 2000;
const FEEDERS: u64 = 5000;
/// A busy meter has so many readings in a quarter hour.
const BUSY_READINGS: u64 = 180;

fn mix(number: u64) -> u64 {
    let number = (number ^ number >> 31).wrapping_add(1).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    (number ^ number >> 29).wrapping_mul(0x94d0_49bb_1331_11eb)
}

fn reactors(graph: &str, has_floats: bool) -> Vec<Json> {
    let price = |int: i64| if has_floats { json!(int as f64 + 0.25) } else { json!(int) };
    let keyed = |name, kind, inputs: &[&str], params| json!({"name": name, "kind": kind, "per": "meter", "inputs": inputs, "params": params});
    let monthly = |mut params: Json| {
        (params["zone"], params["period"]) = ("Europe/Oslo".into(), "month".into());
        params
    };
    let used = keyed("used", "register", &["dial"], json!({"no_meter": -1}));
    let nights = json!({"zone": "Europe/Oslo", "price": price(36), "rates": [{"from": "22:00", "to": "06:00", "price": price(12)}]});
    let billed = vec![
        used.clone(),
        json!({"name": "nights", "kind": "tariff", "params": nights}),
        json!({"name": "hedged", "kind": "linear", "inputs": ["spot"], "params": {"weights": [3], "offset": 5}}),
        keyed("price", "lookup", &["plan_of", "nights", "hedged"], json!({})),
        keyed("bill", "bill", &["price", "used"], json!({})),
    ];
    let (weekdays, weekend) = (["mon", "tue", "wed", "thu", "fri"], ["sat", "sun"]);
    let lines = json!([
        {"name": "day", "of": "used", "plans": [0], "price": 90, "when": [{"from": "06:00", "to": "22:00", "days": weekdays}]},
        {"name": "night", "of": "used", "plans": [0], "price": 60, "when": [{"from": "22:00", "to": "06:00"}, {"days": weekend}]},
        {"name": "first", "of": "used", "plans": [1], "up_to": 500_000, "price": 70},
        {"name": "above", "of": "used", "plans": [1], "above": 500_000, "price": 95},
        {"name": "standing", "each": "day", "price": 300},
        {"name": "demand", "of": "used", "highest": 3, "price": 20},
    ]);
    let energy = json!({"meter": "dial", "lines": [{"name": "energy", "of": "bill", "price": 1, "divisor": 1000}]});
    let itemised = json!({"meter": "dial", "plan": "plan_of", "lines": lines});
    match graph {
        "register" => vec![used],
        "bill" => billed,
        "close" => [billed, vec![keyed("invoice", "close", &["bill"], monthly(json!({})))]].concat(),
        "invoice" => [billed, vec![keyed("invoice", "invoice", &["bill", "dial"], monthly(energy))]].concat(),
        "groups" => vec![
            used,
            json!({"name": "fed", "kind": "group_sum", "per": "feeder", "inputs": ["feeder_of", "used"]}),
            json!({"name": "daily", "kind": "close", "per": "feeder", "inputs": ["fed"], "params": {"zone": "UTC", "period": "day"}}),
        ],
        "itemised" => vec![used, keyed("invoice", "invoice", &["used", "dial", "plan_of"], monthly(itemised))],
        _ => panic!("there is no graph {graph:?}"),
    }
}

fn processor_ns() -> u64 {
    // Only a yield brings the count up to date.
    std::thread::yield_now();
    let text = std::fs::read_to_string("/proc/thread-self/schedstat").unwrap();
    text.split(' ').next().unwrap().parse().unwrap()
}

/// Readings of one key. Those of a source of floats are in thousandths.
struct Series {
    key: u64,
    start_ms: u64,
    step_ms: u64,
    ints: Vec<i64>,
}

struct Site {
    engine: Engine,
    data: String,
    meters: u64,
    wave: u64,
    clock_ms: u64,
    hash: u64,
    readings: usize,
    spent_ns: u64,
}

impl Site {
    fn key(&self, meter: u64) -> u64 {
        if self.data == "numbered" { meter + 1 } else { mix(meter) }
    }

    fn dials(&self, meter: u64, quarters: Range<u64>, revision: u64) -> Vec<Series> {
        let each = if self.data == "skewed" && meter.is_multiple_of(1000) { BUSY_READINGS } else { 1 };
        let (key, step_ms, steps) = (self.key(meter), QUARTER_MS / each, quarters.start * each..quarters.end * each);
        let dial = |step: u64| (1_000_000 + step * 400 + (mix(key ^ (step + revision)) >> 56)) as i64;
        let series = |steps: Range<u64>, late_ms: u64| {
            let start_ms = START_MS + steps.start * step_ms + late_ms;
            Series { key, start_ms, step_ms, ints: steps.map(dial).collect() }
        };
        match &self.data[..] {
            "jittered" => steps.map(|step| series(step..step + 1, mix(key ^ !step) % 60_000)).collect(),
            _ => vec![series(steps, 0)],
        }
    }

    fn wave(&mut self, source: &str, revision: u64, all: &[Series]) {
        let (engine, start_ns, has_floats) = (&mut self.engine, processor_ns(), self.data == "floats");
        self.wave += 1;
        engine.begin(self.wave, self.clock_ms + self.wave);
        let slot = engine.slot(engine.graph().find(source).unwrap()).unwrap();
        for &Series { key, start_ms, step_ms, ref ints } in all {
            let run = Run { key, start_ms, step_ms, shape: Shape::Point, is_taken_back: false, ints };
            if !has_floats || source.ends_with("_of") {
                engine.write_run(slot, run, revision);
                continue;
            }
            for (fact, &int) in run.facts(revision).zip(ints) {
                engine.write_fact(slot, Fact { value: Some(Value::Float(int as f64 / 1000.0)), ..fact });
            }
        }
        let mut shown = Vec::new();
        engine.run(&mut |id, value| shown.push((id, value.clone())));
        self.spent_ns += processor_ns() - start_ns;
        self.readings += all.iter().map(|series| series.ints.len()).sum::<usize>();
        for (id, value) in shown {
            let hash = |key, value: Option<Value>| match value {
                Some(Value::Int(int)) => FxBuildHasher.hash_one((self.wave, id, key, int)),
                value => FxBuildHasher.hash_one((self.wave, id, key, value.map(|it| it.to_string()))),
            };
            self.hash = match value {
                Value::Keys(delta) => delta.iter().map(|(key, it)| hash(key, it)).fold(self.hash, u64::wrapping_add),
                plain => self.hash.wrapping_add(hash(0, Some(plain))),
            };
        }
    }

    /// Each meter writes once, when the clocks show this quarter hour.
    fn round(&mut self, source: &str, now: u64, revision: u64, series: impl Fn(&Self, u64) -> Vec<Series>) {
        self.clock_ms = START_MS + now * QUARTER_MS;
        for some in Vec::from_iter(0..self.meters).chunks(METERS_IN_A_WAVE) {
            let all = Vec::from_iter(some.iter().flat_map(|&meter| series(self, meter)));
            self.wave(source, revision, &all);
        }
    }

    fn send_dials(&mut self, quarters: Range<u64>, len: u64) {
        for first in quarters.step_by(len as usize) {
            self.round("dial", first + len, 0, |site, meter| site.dials(meter, first..first + len, 0));
        }
    }

    fn send_spot(&mut self, quarters: u64, revision: u64) {
        let ints = (0..quarters).map(|quarter| (mix(quarter << 8 | revision) % 240) as i64).collect();
        self.wave("spot", revision, &[Series { key: 0, start_ms: START_MS, step_ms: QUARTER_MS, ints }]);
    }

    fn step(&mut self, name: &str, play: impl FnOnce(&mut Self)) {
        std::fs::write("/proc/thread-self/comm", name).unwrap();
        (self.readings, self.spent_ns) = (0, 0);
        play(self);
        let (count, spent_ns) = (self.readings, self.spent_ns);
        println!("{name:14}{count:>11}{:>12.1}{:>10}", spent_ns as f64 / count as f64, spent_ns / 1_000_000);
    }
}

fn main() {
    let args = Vec::from_iter(std::env::args().skip(1).filter(|arg| !arg.starts_with('-')));
    let arg = |place: usize, default: &str| args.get(place).map_or(default.into(), String::clone);
    let (graph, data) = (arg(0, "invoice"), arg(1, "regular"));
    assert!(["regular", "floats", "jittered", "numbered", "skewed"].contains(&&data[..]), "there is no data {data:?}");
    let [meters, days] = [arg(2, "50000"), arg(3, "2")].map(|number| number.parse::<u64>().unwrap());
    let number = if data == "floats" { "float" } else { "int" };
    let spec = json!({
        "keys": {"meter": {"expected": meters, "retain_days": 440}, "feeder": {"expected": FEEDERS, "retain_days": 440}},
        "sources": [
            {"name": "dial", "per": "meter", "type": number},
            {"name": "plan_of", "per": "meter"},
            {"name": "feeder_of", "per": "meter"},
            {"name": "spot", "type": number, "initial": 1},
        ],
        "reactors": reactors(&graph, data == "floats"),
    });
    let built = Graph::new(&serde_json::from_value(spec).unwrap(), &Kinds::standard()).unwrap();
    let all = Vec::from_iter(built.ids().chain(built.part_ids()));
    let engine = Engine::new(built.into(), &all, &mut |_| None).unwrap();
    let mut site = Site { engine, data, meters, wave: 0, clock_ms: START_MS, hash: 0, readings: 0, spent_ns: 0 };
    let (today, tonight, end) = (days * 96, days * 96 + 96, days * 96 + 100);
    println!("{:14}{:>11}{:>12}{:>10}", "step", "readings", "ns each", "ms");
    site.step("setup", |site| {
        site.send_spot(end, 0);
        for (mapping, count) in [("plan_of", 2), ("feeder_of", FEEDERS)] {
            site.round(mapping, 0, 0, |site, meter| {
                vec![Series {
                    key: site.key(meter),
                    start_ms: START_MS,
                    step_ms: 1,
                    ints: vec![(meter % count) as i64],
                }]
            });
        }
    });
    site.step("series_of_96", |site| site.send_dials(0..today, 96));
    site.step("series_of_24", |site| site.send_dials(today..tonight, 24));
    site.step("singles", |site| site.send_dials(tonight..end, 1));
    site.step("corrections", |site| {
        site.round("dial", end, 1, |site, meter| {
            let quarter = mix(!meter) % end;
            site.dials(meter, quarter..quarter + 1, 1)
        });
    });
    if ["bill", "close", "invoice"].contains(&&graph[..]) {
        site.step("repriced", |site| {
            site.send_spot(end, 1);
            site.readings = (end * meters / 2) as usize;
        });
    }
    println!("{:016x}", site.hash);
}
