//! Readings are shuffled, repeated and revised. After every wave, each kind must show what a plain evaluation of the
//! readings so far gives.

use crate::rig::{Rig, reactor, source};
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus as Random;
use serde_json::{Value as Json, json};
use std::collections::BTreeMap;
use std::ops::Range;

const QUARTER: u64 = 15 * 60_000;
const HOUR: u64 = 4 * QUARTER;
/// A midnight in UTC. Readings are of the five and a half hours after it.
const START: u64 = 1_799_193_600_000;
const QUARTERS: u64 = 22;
const WINDOW_MS: u64 = 2 * HOUR;

#[derive(Clone)]
struct Sent {
    source: &'static str,
    at_ms: u64,
    key: u64,
    value: i64,
    revision: u64,
}

/// The revision and the value that stand, by source, time and key.
#[derive(Default)]
struct Plain(BTreeMap<(&'static str, u64, u64), (u64, i64)>);

impl Plain {
    fn take(&mut self, Sent { source, at_ms, key, value, revision }: Sent) {
        let standing = self.0.entry((source, at_ms, key)).or_default();
        if revision >= standing.0 {
            *standing = (revision, value);
        }
    }

    /// Times, keys and values, in order.
    fn of(&self, name: &str) -> Vec<(u64, u64, i64)> {
        let own = self.0.iter().filter(|((source, ..), _)| *source == name);
        own.map(|(&(_, at_ms, key), &(_, value))| (at_ms, key, value)).collect()
    }

    fn price(&self, at_ms: u64) -> i64 {
        let spot = self.of("spot").into_iter().rfind(|it| it.0 <= at_ms).map_or(7, |it| it.2);
        2 * spot + if (START + HOUR..START + 3 * HOUR).contains(&at_ms) { 4 } else { 10 }
    }

    /// Each with its span. The dials rise, but for codes, none of which is a meter's first reading.
    fn increments(&self) -> Vec<(Range<u64>, i64)> {
        let (mut last, good) = (BTreeMap::new(), self.of("dial").into_iter().filter(|it| !CODES.contains(&it.2)));
        let rise = |(at_ms, key, shows)| {
            last.insert(key, (at_ms, shows)).map(|(from_ms, showed)| (from_ms..at_ms, shows - showed))
        };
        good.filter_map(rise).collect()
    }

    fn values(&self, now_ms: u64) -> Vec<(&'static str, i64)> {
        let (all, increments) = (self.of("m"), self.increments());
        let since = |from_ms| all.iter().filter(move |it| it.0 >= from_ms).map(|it| it.2);
        let recent = || since(now_ms - WINDOW_MS + 1);
        let newest = BTreeMap::from_iter(all.iter().map(|it| (it.1, it.2)));
        vec![
            ("m", newest.values().sum()),
            ("spot", self.of("spot").last().map_or(7, |it| it.2)),
            ("total", since(0).sum()),
            ("count", all.len() as i64),
            ("window", recent().sum()),
            ("peak", since(0).max().unwrap_or(0)),
            ("recent_peak", recent().max().unwrap_or(0)),
            ("energy", since(0).sum::<i64>() * 2),
            ("bill", all.iter().map(|it| it.2 * self.price(it.0)).sum()),
            ("register", increments.iter().map(|it| it.1).sum()),
            ("steps", increments.len() as i64),
            ("largest_step", increments.iter().map(|it| it.1).max().unwrap_or(0)),
            ("so_far", self.owed_by_hour().get(&(now_ms / HOUR * HOUR)).copied().unwrap_or(0)),
        ]
    }

    fn owed_by_hour(&self) -> BTreeMap<u64, i64> {
        let mut owed = BTreeMap::new();
        let by_quarter = self.increments().into_iter().flat_map(|(Range { start, end }, rise)| {
            let before = move |at_ms: u64| rise * (at_ms - start) as i64 / (end - start) as i64;
            (start..end).step_by(QUARTER as usize).map(move |at_ms| (at_ms, before(at_ms + QUARTER) - before(at_ms)))
        });
        for (at_ms, amount) in self.of("m").into_iter().map(|it| (it.0, it.2)).chain(by_quarter) {
            *owed.entry(at_ms / HOUR * HOUR).or_default() += amount * self.price(at_ms);
        }
        owed
    }
}

/// What a meter shows when it has no value.
const CODES: [i64; 2] = [0, 4_294_967_295];

fn rig(value_type: &str) -> Rig {
    let typed = |name, merge| json!({"name": name, "merge": merge, "type": value_type});
    let (none, hourly) = (json!({}), json!({"zone": "UTC", "period": "hour"}));
    let tariff = json!({"zone": "UTC", "price": 10, "rates": [{"from": "01:00", "to": "03:00", "price": 4}]});
    Rig::new(&[
        typed("m", "sum_by_key"),
        source("dial", "last"),
        json!({"name": "spot", "initial": 7}),
        source("unused", "last"),
        reactor("total", "total", &["m"], none.clone()),
        reactor("count", "count", &["m"], none.clone()),
        reactor("window", "window", &["m"], json!({"ms": WINDOW_MS})),
        reactor("peak", "peak", &["m"], none.clone()),
        reactor("recent_peak", "peak", &["m"], json!({"ms": WINDOW_MS})),
        reactor("energy", "energy", &["m"], json!({"interval_ms": 2 * HOUR})),
        reactor("tariff", "tariff", &[], tariff),
        reactor("price", "linear", &["spot", "tariff", "unused"], json!({"weights": [2, 1, 1]})),
        reactor("bill", "bill", &["price", "m"], none.clone()),
        reactor("register", "register", &["dial"], none.clone()),
        reactor("steps", "count", &["register"], none.clone()),
        reactor("largest_step", "peak", &["register"], none.clone()),
        reactor("dial_bill", "bill", &["price", "register"], none.clone()),
        reactor("owed", "sum", &["bill", "dial_bill"], none),
        reactor("so_far", "so_far", &["owed"], hourly.clone()),
        reactor("close", "close", &["owed"], hourly),
    ])
}

fn draw(random: &mut Random) -> Vec<Sent> {
    let dial = |quarter: u64, noise: i64| 40_000 + 10 * quarter as i64 + noise;
    let mut sent = Vec::new();
    for _ in 0..random.random_range(1..200) {
        let (quarter, key) = (random.random_range(1..QUARTERS), [0, 1, 99][random.random_range(0..3)]);
        let (source, key, value) = match random.random_range(0..10) {
            0 => ("spot", 0, random.random_range(-5..50)),
            1 => ("dial", key, CODES[random.random_range(0..2)]),
            2..5 => ("dial", key, dial(quarter, random.random_range(0..6))),
            _ => ("m", key, random.random_range(-100..1000)),
        };
        let reading =
            Sent { source, at_ms: START + quarter * QUARTER, key, value, revision: random.random_range(0..3) };
        sent.extend(vec![reading; random.random_range(1..4)]);
    }
    sent.shuffle(random);
    let first = |key| Sent { source: "dial", at_ms: START, key, value: dial(0, 0), revision: 0 };
    [0, 1, 99].map(first).into_iter().chain(sent).collect()
}

#[test]
fn every_kind_shows_what_a_plain_evaluation_gives() {
    for seed in 0..100 {
        let random = &mut Random::seed_from_u64(seed);
        let (mut rig, mut plain) = (rig(["int", "float"][seed as usize % 2]), Plain::default());
        let (mut now_ms, mut closed) = (START + QUARTERS * QUARTER, BTreeMap::<u64, Json>::new());
        // The empty waves at the end let every period close.
        let sent = draw(random);
        for wave in sent.chunks(random.random_range(1..30)).chain([&[][..]; 20]) {
            for reading in wave {
                rig.reading(reading.source, reading.key, reading.value, Some(reading.at_ms)).revision(reading.revision);
                plain.take(reading.clone());
            }
            now_ms += if wave.is_empty() { 0 } else { random.random_range(0..60_000) };
            rig.wave(now_ms);
            for (name, expected) in plain.values(now_ms) {
                assert_eq!(rig.get(name).as_f64(), Some(expected as f64), "seed {seed}: {name}");
            }
            if rig.changed.iter().any(|name| name == "close") {
                let statement = rig.get("close");
                let before = closed.insert(statement["end_ms"].as_u64().unwrap(), statement.clone());
                let revision = before.map_or(0, |before| before["revision"].as_u64().unwrap() + 1);
                assert_eq!(statement["revision"], revision, "seed {seed}");
            }
        }
        let owed = plain.owed_by_hour();
        for start_ms in (START..now_ms / HOUR * HOUR).step_by(HOUR as usize) {
            let amount = closed.get(&(start_ms + HOUR)).map_or(0.0, |statement| statement["amount"].as_f64().unwrap());
            assert_eq!(amount, owed.get(&start_ms).copied().unwrap_or(0) as f64, "seed {seed}: from {start_ms}");
        }
    }
}

/// Here there is no plain answer, as dials jump, dip and are exchanged at random, and floats are not whole.
#[test]
fn any_order_ends_as_the_right_order_does() {
    let none = || json!({});
    let signals = [
        json!({"name": "m", "type": "float", "merge": "sum_by_key"}),
        json!({"name": "price", "type": "float", "merge": "sum_by_key"}),
        reactor("register", "register", &["m"], none()),
        reactor("dial", "register", &["m"], json!({"rollover": 100_000})),
        reactor("energy", "energy", &["m"], none()),
        reactor("bill", "bill", &["price", "register", "energy", "m"], none()),
        reactor("peak", "peak", &["register", "dial", "energy"], none()),
        reactor("so_far", "so_far", &["bill"], json!({"zone": "UTC", "period": "hour"})),
    ];
    for seed in 0..100 {
        let (random, now_ms) = (&mut Random::seed_from_u64(seed), START + QUARTERS * QUARTER);
        let mut shows = 90_000.0;
        let mut reading = |quarter| {
            shows = if random.random_ratio(1, 4) { random.random_range(0.0..99_000.0) } else { shows + 0.1 };
            (
                ["m", "m", "price"][random.random_range(0..3)],
                random.random_range(0..2),
                shows,
                START + quarter * QUARTER,
            )
        };
        let mut readings: Vec<_> = (0..QUARTERS).map(&mut reading).collect();
        let end = |readings: &[(&str, u64, f64, u64)], wave_len| {
            let mut rig = Rig::new(&signals);
            for wave in readings.chunks(wave_len) {
                wave.iter().for_each(|&(name, key, value, at_ms)| _ = rig.reading(name, key, value, Some(at_ms)));
                rig.wave(now_ms);
            }
            signals.iter().map(|signal| rig.get(signal["name"].as_str().unwrap())).collect::<Vec<_>>()
        };
        let in_order = end(&readings, 1);
        let mut estimates: Vec<_> = readings.iter().step_by(3).map(|&it| (it.0, it.1, it.2 / 3.0, it.3)).collect();
        readings.shuffle(random);
        estimates.extend(readings);
        assert_eq!(end(&estimates, random.random_range(1..8)), in_order, "seed {seed}");
    }
}
