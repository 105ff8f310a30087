//! Two days of readings are shuffled, repeated and revised. Every kind must end as plain sums over the true ones do.

use crate::common::{Cluster, WAVEFRONT, eventually};
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use serde_json::{Value as Json, json};
use std::collections::BTreeMap;
use std::sync::Arc;
use wavefront_graph::{Engine, Graph, GraphSpec, Kinds, Value};

const HOUR_MS: u64 = 3_600_000;
const DAY_MS: u64 = 24 * HOUR_MS;
const HOURS: u64 = 48;
const FIRST_PRICE: f64 = 3.0;

/// The hours of two days that are over, and the true values. All are quarters, so that sums of floats are exact.
struct Truth {
    first_ms: u64,
    /// Of two meters each.
    power: [Vec<f64>; 2],
    dials: [Vec<f64>; 2],
    /// Each holds from half past its hour.
    prices: Vec<f64>,
}

fn graph() -> Json {
    let source = |name, merge| json!({"name": name, "type": "float", "merge": merge});
    let plain = |name, kind, inputs: &[&str]| json!({"name": name, "kind": kind, "inputs": inputs});
    let tuned = |name, kind, input, params| json!({"name": name, "kind": kind, "inputs": [input], "params": params});
    let by = |period| json!({"zone": "UTC", "period": period});
    let tariff = json!({"zone": "UTC", "price": 10.0, "rates": [{"from": "22:00", "to": "06:00", "price": 4.0}]});
    json!({
        "sources": [source("power", "sum_by_key"), source("dial", "last"),
                    {"name": "spot", "type": "float", "initial": FIRST_PRICE}],
        "reactors": [
            plain("total", "total", &["power"]),
            plain("count", "count", &["power"]),
            plain("peak", "peak", &["power"]),
            tuned("window", "window", "power", json!({"ms": 30 * DAY_MS})),
            tuned("expired", "window", "power", json!({"ms": HOUR_MS})),
            tuned("metered", "energy", "power", json!({"interval_ms": HOUR_MS / 4})),
            tuned("sampled", "energy", "power", json!({"gap_ms": 2 * HOUR_MS})),
            plain("used", "register", &["dial"]),
            plain("used/peak", "peak", &["used"]),
            {"name": "tariff", "kind": "tariff", "params": tariff},
            plain("gross", "sum", &["spot", "tariff"]),
            plain("bill/tariff", "bill", &["tariff", "metered"]),
            plain("bill/spot", "bill", &["spot", "power"]),
            plain("bill/gross", "bill", &["gross", "used"]),
            plain("bills", "sum", &["bill/tariff", "bill/spot", "bill/gross"]),
            tuned("today", "so_far", "bills", by("day")),
            tuned("daily", "close", "bills", by("day")),
        ],
    })
}

impl Truth {
    fn draw(now_ms: u64, random: &mut impl Rng) -> Self {
        let mut quarters = || (0..HOURS).map(|_| f64::from(random.random_range(4..200)) / 4.0).collect::<Vec<_>>();
        let mut dial =
            || quarters().into_iter().scan(9000.0, |sum, rise| Some(*sum + rise).inspect(|it| *sum = *it)).collect();
        let dials = [dial(), dial()];
        Self { first_ms: (now_ms / DAY_MS - 3) * DAY_MS, dials, power: [quarters(), quarters()], prices: quarters() }
    }

    /// Some readings come several times, and some with estimates that a higher revision replaces.
    fn scramble(&self, random: &mut impl Rng) -> Vec<Json> {
        let mut updates = vec![];
        let series = [
            ("power", 0, &self.power[0], 0),
            ("power", 1, &self.power[1], 0),
            ("dial", 0, &self.dials[0], 0),
            ("dial", 1, &self.dials[1], 0),
            ("spot", 0, &self.prices, HOUR_MS / 2),
        ];
        for (source, key, values, offset_ms) in series {
            for (hour, &value) in (0..).zip(values) {
                let at_ms = self.first_ms + hour * HOUR_MS + offset_ms;
                let update = |value: f64, revision: u64| json!({"source": source, "key": key, "at_ms": at_ms, "value": value, "revision": revision});
                let revision = random.random_range(0..3);
                updates.extend((0..revision).map(|lower| update(f64::from(random.random_range(0..99_999)), lower)));
                updates.extend(std::iter::repeat_n(update(value, revision), random.random_range(1..=3)));
            }
        }
        updates.shuffle(random);
        updates
    }

    /// The values, and each day's bills.
    fn evaluate(&self) -> (Json, BTreeMap<u64, f64>) {
        let hours = || 0..HOURS as usize;
        let power = |hour: usize| self.power[0][hour] + self.power[1][hour];
        let rises = |hour: usize| self.dials.iter().map(move |dial| dial[hour] - dial[hour.saturating_sub(1)]);
        let used = |hour| rises(hour).sum::<f64>();
        let tariff = |hour: usize| if (6..22).contains(&(hour % 24)) { 10.0 } else { 4.0 };
        let spot = |hour: usize| hour.checked_sub(1).map_or(FIRST_PRICE, |before| self.prices[before]);
        // The rise to the next reading spans this hour, half of it at each spot price.
        let gross = |hour: usize| match hour + 1 < HOURS as usize {
            true => used(hour + 1) * (spot(hour).midpoint(spot(hour + 1)) + tariff(hour)),
            false => 0.0,
        };
        let bills = |hour| [power(hour) / 4.0 * tariff(hour), power(hour) * spot(hour), gross(hour)];
        let mut days = BTreeMap::new();
        for hour in hours() {
            *days.entry(self.first_ms + hour as u64 / 24 * DAY_MS).or_default() += bills(hour).iter().sum::<f64>();
        }
        let (last, total) = (HOURS as usize - 1, hours().map(power).sum::<f64>());
        let bill = |which: usize| hours().map(|hour| bills(hour)[which]).sum::<f64>();
        let values = json!({
            "power": power(last), "dial": self.dials[1][last], "spot": self.prices[last],
            "total": total, "count": 2 * HOURS, "window": total, "expired": 0.0,
            "peak": self.power.concat().into_iter().fold(0.0, f64::max),
            "metered": total / 4.0, "sampled": total - power(last),
            "used": hours().map(used).sum::<f64>(), "used/peak": hours().flat_map(rises).fold(0.0, f64::max),
            "bill/tariff": bill(0), "bill/spot": bill(1), "bill/gross": bill(2), "today": 0.0,
        });
        (values, days)
    }

    /// `statements` are all that `daily` has shown. Each day's last must be right.
    fn check(&self, case: &str, value: impl Fn(&str) -> Json, statements: &[Json]) {
        let (values, days) = self.evaluate();
        for (name, right) in values.as_object().unwrap() {
            assert_eq!(value(name), *right, "{case}: {name}");
        }
        for (start_ms, amount) in days {
            let closings: Vec<_> = statements.iter().filter(|it| it["start_ms"] == start_ms).collect();
            assert!(closings.iter().zip(0..).all(|(it, revision)| it["revision"] == revision), "{case}: {closings:?}");
            assert_eq!(closings.last().unwrap()["amount"], amount, "{case}");
        }
    }
}

fn to_json(value: &Value) -> Json {
    match value {
        Value::Int(int) => json!(int),
        Value::Float(float) => json!(float),
        Value::Json(text) => serde_json::from_str(text).unwrap(),
        other => panic!("{other}"),
    }
}

#[test]
fn in_an_engine() {
    let graph = Arc::new(Graph::new(&GraphSpec::from_json(&graph().to_string()).unwrap(), &Kinds::standard()).unwrap());
    let (now_ms, daily) = (1_800_000_000_000, graph.find("daily").unwrap());
    for seed in 0..100 {
        let random = &mut Xoshiro256PlusPlus::seed_from_u64(seed);
        let (truth, mut statements) = (Truth::draw(now_ms, random), vec![]);
        let mut engine = Engine::new(graph.clone(), &graph.ids().collect::<Vec<_>>(), &mut |_| None).unwrap();
        let updates = truth.scramble(random);
        // Periods close one a wave.
        for (wave, batch) in (1..).zip(updates.chunks(1 << (seed % 8)).chain([&[][..]; 3])) {
            engine.begin(wave, now_ms + wave);
            for update in batch {
                let slot = engine.slot(graph.find(update["source"].as_str().unwrap()).unwrap()).unwrap();
                let [key, at_ms, revision] = ["key", "at_ms", "revision"].map(|field| update[field].as_u64().unwrap());
                engine.write(slot, key, Value::Float(update["value"].as_f64().unwrap()), Some(at_ms), revision);
            }
            engine.run(&mut |id, value| statements.extend((id == daily).then(|| to_json(value))));
        }
        let value = |name: &str| to_json(engine.value(graph.find(name).unwrap()).unwrap());
        truth.check(&format!("seed {seed}"), value, &statements);
    }
}

#[test]
fn over_http_on_a_cluster_whose_leader_is_killed() {
    let mut cluster = Cluster::of(WAVEFRONT.into(), 3, Some(&graph()), &[]);
    let (leader, random) = (cluster.leader(), &mut Xoshiro256PlusPlus::seed_from_u64(1));
    let node = cluster.node((leader + 1) % 3);
    let first = node.get("/v1/read?signals=daily");
    let truth = Truth::draw(first["time_ms"].as_u64().unwrap(), random);
    let updates = truth.scramble(random);
    let mut last_wave = 0;
    for (seq, batch) in (1..).zip(updates.chunks(updates.len() / 20)) {
        if seq == 10 {
            cluster.kill(leader);
        }
        last_wave = eventually("a receipt", || node.try_write(seq, json!(batch)).1["wave"].as_u64());
    }
    let mut sink = node.subscribe(&format!("signals=daily&empty=true&after={}", first["wave"]));
    let (mut statements, mut idle_waves) = (vec![], 0);
    while idle_waves < 3 {
        let frame = sink.frame();
        idle_waves += u64::from(frame["wave"].as_u64().unwrap() > last_wave);
        statements.extend(frame["values"].get("daily").cloned());
    }
    let values = node.values("*");
    truth.check("the cluster", |name| values[name].clone(), &statements);
    assert_eq!(node.get("/v1/set-aside")["signals"], json!([]));
}
