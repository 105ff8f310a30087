//! The measurements of `journal/one-series-store.md`:
//! `cargo test --release -p wavefront-graph --lib store::measure -- --ignored --nocapture`

#![expect(clippy::disallowed_methods, reason = "it only makes up loads")]

use super::tests::{QUARTER_MS, START_MS, reading};
use super::{Direction, KeyedStore};
use crate::past::memory::{DatedUpdate, Memory, OldRules};
use crate::storage::table::tests::save;
use crate::{Provenance, Value};
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus as Random;
use serde::Serialize;
use std::collections::BTreeSet;
use std::time::{Duration, Instant};

const REMEMBER: u32 = 4000;

trait MeasuredLayout: Default + Serialize {
    fn add(&mut self, key: u64, at_ms: u64, int: i64);
    fn count(&self) -> usize;
}

impl<const DAYS: u64> MeasuredLayout for KeyedStore<DAYS> {
    fn add(&mut self, key: u64, at_ms: u64, int: i64) {
        let reading = reading(key, at_ms, int);
        if self.get(reading.place()).is_some() {
            self.replace(reading)
        } else {
            self.insert(reading)
        }
        self.expire(REMEMBER.into(), u64::MAX);
    }

    fn count(&self) -> usize {
        self.heads().map(|head| self.range(head, 0..=u64::MAX, Direction::Rising).count()).sum()
    }
}

impl MeasuredLayout for Memory {
    fn add(&mut self, key: u64, at_ms: u64, int: i64) {
        let rules = OldRules { remember: REMEMBER, has_identity: true, ..OldRules::default() };
        if !self.take_newest(key, at_ms, int, rules, at_ms) {
            self.take(
                DatedUpdate { key, at_ms, value: Value::Int(int), revision: 0 },
                Provenance::default(),
                rules,
                1,
                at_ms,
            );
        }
    }

    fn count(&self) -> usize {
        self.recall().count()
    }
}

/// Scattered ids, each with its dial: rises of about 400, with log-normal noise and sizes.
fn meters(count: usize, quarters: usize) -> Vec<(u64, Vec<i64>)> {
    let random = &mut Random::seed_from_u64(1);
    let log_normal = |random: &mut Random, sigma: f64| {
        let normal = (0..12).map(|_| random.random::<f64>()).sum::<f64>() - 6.0;
        (sigma * normal - sigma * sigma / 2.0).exp()
    };
    let meter = |number| {
        let key = if count > 8 { random.random() } else { number as u64 };
        let (size, mut dial) = (400.0 * log_normal(random, 0.8), random.random_range(0..100_000_000));
        let read = |quarter| {
            let shape = 1.0 + 0.5 * (quarter as f64 * std::f64::consts::TAU / 96.0).sin();
            dial += (size * shape * log_normal(random, 0.5)) as i64;
            dial
        };
        (key, (0..quarters).map(read).collect())
    };
    (0..count).map(meter).collect()
}

/// `order` gives the meter and the quarter hour of each step.
fn measure<L: MeasuredLayout>(
    meters: &[(u64, Vec<i64>)],
    saved_every: usize,
    order: &dyn Fn(usize) -> (usize, usize),
) -> String {
    let (mut layout, len) = (L::default(), meters.len() * meters[0].1.len());
    let (mut known, mut written, mut spent, mut longest) = (BTreeSet::new(), 0, Duration::ZERO, Duration::ZERO);
    let wave_len = saved_every.min(1600);
    for first in (0..len).step_by(wave_len) {
        let start = Instant::now();
        for (meter, quarter) in (first..first + wave_len).map(order) {
            layout.add(meters[meter].0, START_MS + quarter as u64 * QUARTER_MS, meters[meter].1[quarter]);
        }
        (spent, longest) = (spent + start.elapsed(), longest.max(start.elapsed()));
        if (first + wave_len).is_multiple_of(saved_every) {
            let saved = save(&layout);
            let new = saved.chunks.iter().filter(|chunk| !known.contains(&chunk.hash()));
            written += saved.root.len() + new.map(|chunk| chunk.len()).sum::<usize>();
            known = saved.chunks.iter().map(|chunk| chunk.hash()).collect();
        }
    }
    let (saved, start) = (save(&layout), Instant::now());
    let kept = layout.count();
    let (stored, written) = (saved.bytes() as f64 / kept as f64, written as f64 / len as f64);
    let (write_ns, read_ns) = (spent.as_nanos() / len as u128, start.elapsed().as_nanos() / kept as u128);
    format!("{stored:.2} | {written:.1} | {write_ns} | {read_ns} | {longest:.0?} | {}", saved.chunks.len())
}

#[test]
#[ignore = "a measurement"]
fn layouts() {
    println!("load | layout | stored bytes | written bytes | ns to write | ns to read | longest wave | chunks");
    let compare = |name: &str, meters: &[_], saved_every, order: &dyn Fn(usize) -> (usize, usize)| {
        println!("{name} | format 3 | {}", measure::<Memory>(meters, saved_every, order));
        println!("{name} | day | {}", measure::<KeyedStore<1>>(meters, saved_every, order));
        println!("{name} | week | {}", measure::<KeyedStore<7>>(meters, saved_every, order));
    };
    for keys in [1, 5] {
        compare(&format!("{keys} keys"), &meters(keys, 96_000), 96 * keys, &|step| (step % keys, step / keys));
    }
    let (keys, quarters) = (16_000, 14 * 96);
    let part = meters(keys, quarters);
    compare("quarter by quarter", &part, keys / 10, &|step| (step % keys, step / keys));
    compare("series of 24", &part, 24 * keys, &|step| (step / 24 % keys, step / 24 / keys * 24 + step % 24));
    compare("meter by meter", &part, 24 * keys, &|step| (step / quarters, step % quarters));
    compare("newest day first", &part, 24 * keys, &|step| (step / 96 % keys, (13 - step / 96 / keys) * 96 + step % 96));
}
