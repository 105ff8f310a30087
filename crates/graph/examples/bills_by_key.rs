//! The measurements of `journal/bills-by-key.md`: one engine bills a month for many meters.
//!
//! `cargo run --release -p wavefront-graph --example bills_by_key -- METERS KINDS`, where `KINDS` is how many of the
//! reactors below take part. What one of them costs is the difference between two runs.
//!
//! With a third argument it plays so many days instead, with the pages in a file, and tells what is left in memory.
//! That is for `journal/pages-on-disk.md`.
#![allow(clippy::disallowed_types, clippy::disallowed_methods, reason = "it measures time and memory")]

use bytes::Bytes;
use serde_json::json;
use std::collections::BTreeMap;
use std::fs::File;
use std::io::{Seek, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::{Arc, Mutex};
use std::time::Instant;
use wavefront_graph::{ChunkSource, Engine, Graph, Kinds, NewPage, Run, Shape, with_pages};

const QUARTER_MS: u64 = 900_000;
/// Midnight in Oslo on 1 January 2027.
const START_MS: u64 = 1_798_758_000_000;
const MONTH: u64 = 31 * 96;
const METERS_A_FEEDER: u64 = 400;

struct Site {
    engine: Engine,
    meters: u64,
    wave: u64,
}

/// One key's readings, from a quarter hour on.
struct Series(&'static str, u64, u64, Vec<i64>);

fn key_of(meter: u64) -> u64 {
    meter.wrapping_mul(0x9e37_79b9_7f4a_7c15)
}

fn dials(meter: u64, quarters: Range<u64>, revision: u64) -> Series {
    let dial = |quarter: u64| (quarter * 400 + (key_of(meter ^ (quarter + revision)) >> 56)) as i64;
    Series("dial", key_of(meter), quarters.start, quarters.map(dial).collect())
}

impl Site {
    fn new(meters: u64, kinds: usize) -> Self {
        let keyed = |name, kind, inputs: &[&str]| json!({"name": name, "kind": kind, "per": "meter", "inputs": inputs});
        let night =
            json!({"zone": "Europe/Oslo", "price": 30, "rates": [{"price": 11, "from": "22:00", "to": "06:00"}]});
        let mut invoice = keyed("invoice", "close", &["bill"]);
        invoice["params"] = json!({"zone": "Europe/Oslo", "period": "month"});
        let reactors = [
            keyed("used", "register", &["dial"]),
            json!({"name": "tariff", "kind": "tariff", "params": night}),
            json!({"name": "hedged", "kind": "linear", "inputs": ["spot"], "params": {"weights": [3], "offset": 5}}),
            keyed("price", "lookup", &["plan_of", "tariff", "hedged"]),
            keyed("bill", "bill", &["price", "used"]),
            invoice,
            json!({"name": "fed", "kind": "group_sum", "per": "feeder", "inputs": ["feeder_of", "used"]}),
            json!({"name": "daily", "kind": "close", "per": "feeder", "inputs": ["fed"], "params": {"zone": "Europe/Oslo", "period": "day"}}),
        ];
        let spec = json!({
            "keys": {
                "meter": {"expected": meters, "retain_days": 440, "parts": meters.div_ceil(4000)},
                "feeder": {"expected": meters.div_ceil(METERS_A_FEEDER), "retain_days": 440},
            },
            "sources": [
                {"name": "dial", "per": "meter"}, {"name": "plan_of", "per": "meter"},
                {"name": "feeder_of", "per": "meter"}, {"name": "spot", "initial": 1},
            ],
            "reactors": reactors[..kinds],
        });
        let graph = Graph::new(&serde_json::from_value(spec).unwrap(), &Kinds::standard()).unwrap();
        let all = Vec::from_iter(graph.ids().chain(graph.part_ids()));
        Self { engine: Engine::new(graph.into(), &all, &mut |_| None).unwrap(), meters, wave: 0 }
    }

    /// Gives the nanoseconds that the writes took, and those that the reactors took.
    fn wave(&mut self, quarter: u64, revision: u64, all: &[Series]) -> [f64; 2] {
        let (engine, start) = (&mut self.engine, Instant::now());
        self.wave += 1;
        engine.begin(self.wave, START_MS + quarter * QUARTER_MS);
        let slot = all.first().and_then(|series| engine.slot(engine.graph().find(series.0)?));
        for (&Series(_, key, first, ref ints), slot) in all.iter().zip(std::iter::from_fn(|| slot)) {
            let start_ms = START_MS + first * QUARTER_MS;
            let run = Run { key, start_ms, step_ms: QUARTER_MS, shape: Shape::Point, is_taken_back: false, ints };
            engine.write_run(slot, run, revision);
        }
        let written = start.elapsed();
        engine.run(&mut |_, _| {});
        [written, start.elapsed() - written].map(|time| time.as_nanos() as f64)
    }

    /// Each meter sends one series, in waves of 1,000.
    fn round(&mut self, quarter: u64, revision: u64, series: impl Fn(u64) -> Series) -> [f64; 2] {
        let all = Vec::from_iter((0..self.meters).map(series));
        all.chunks(1000).map(|some| self.wave(quarter, revision, some)).fold([0.0; 2], add)
    }
}

fn add(one: [f64; 2], other: [f64; 2]) -> [f64; 2] {
    [one[0] + other[0], one[1] + other[1]]
}

fn report(what: &str, [writing, running]: [f64; 2], count: u64) {
    println!("{what:<44}{:>10.1} ns to write {:>10.1} ns to run", writing / count as f64, running / count as f64);
}

fn resident_bytes() -> u64 {
    let pages = std::fs::read_to_string("/proc/self/statm").unwrap();
    pages.split(' ').nth(1).unwrap().parse::<u64>().unwrap() * 4096
}

/// Pages in a file, each with its offset, and the one that was read last.
type Shelved = (File, BTreeMap<u128, u64>, (u128, Bytes));

struct Shelf(Mutex<Shelved>);

impl ChunkSource for Shelf {
    fn read(self: Arc<Self>, hash: u128, len: usize) -> Result<Bytes, String> {
        let (file, offsets, last) = &mut *self.0.lock().unwrap();
        if last.0 != hash {
            let mut bytes = vec![0; len];
            file.read_exact_at(&mut bytes, offsets[&hash]).unwrap();
            *last = (hash, bytes.into());
        }
        Ok(last.1.clone())
    }
}

impl Shelf {
    fn take(self: &Arc<Self>, pages: &[NewPage]) {
        let (file, offsets, _) = &mut *self.0.lock().unwrap();
        for (hash, bytes) in pages.iter().filter_map(NewPage::resident) {
            offsets.insert(hash, file.stream_position().unwrap());
            file.write_all(&bytes).unwrap();
        }
        pages.iter().for_each(|page| page.evict(&(self.clone() as _)));
    }
}

/// Each day, one meter in four has a reading of any age corrected.
fn play_days(mut site: Site, days: u64, before: u64) {
    let shelf = Arc::new(Shelf((tempfile::tempfile().unwrap(), BTreeMap::new(), Default::default()).into()));
    site.round(0, 0, |meter| Series("plan_of", key_of(meter), 0, vec![meter as i64 % 2]));
    site.round(0, 0, |meter| Series("feeder_of", key_of(meter), 0, vec![(meter / METERS_A_FEEDER) as i64]));
    for day in 1..=days {
        let (first, now) = ((day - 1) * 96, day * 96);
        let old = |meter| (key_of(meter + day) >> 20) % now;
        let corrections = (day % 4..site.meters).step_by(4).map(|meter| dials(meter, old(meter)..old(meter) + 1, day));
        let ((), pages) = with_pages(|| {
            site.wave(now, 0, &[Series("spot", 0, first, (first..now).map(|it| (key_of(it) >> 57) as i64).collect())]);
            site.round(now, 0, |meter| dials(meter, first..now, 0));
            site.wave(now, day, &Vec::from_iter(corrections));
        })
        .unwrap();
        shelf.take(&pages);
        if day == days || (day % 25 == 0 && (day / 25).is_power_of_two()) {
            report_state(&site, day, resident_bytes() - before);
        }
    }
}

fn report_state(site: &Site, day: u64, resident: u64) {
    let (graph, mut hot, [mut roots, mut pages, mut paged]) = (site.engine.graph(), BTreeMap::<_, u64>::new(), [0; 3]);
    for (id, state) in site.engine.save() {
        let cold = Vec::from_iter(state.chunks.iter().filter(|chunk| chunk.is_pageable()).map(|it| it.len() as u64));
        *hot.entry(graph.name(graph.visible(id))).or_default() += state.bytes() as u64 - cold.iter().sum::<u64>();
        (roots, pages, paged) =
            (roots + state.state.len() as u64, pages + cold.len() as u64, paged + cold.iter().sum::<u64>());
    }
    let [resident, paged] = [resident, paged].map(|bytes| bytes / site.meters);
    println!(
        "day {day}: {pages} pages, {roots} bytes of roots; a meter has {resident} bytes resident, {paged} in pages"
    );
    let others = hot.iter().map(|(name, bytes)| format!(" {name} {}", bytes / site.meters));
    println!("  and saves besides:{}", String::from_iter(others));
}

fn main() {
    let arg = |nth, default: u64| std::env::args().nth(nth).map_or(default, |it| it.parse().unwrap());
    let (meters, before) = (arg(1, 20_000), resident_bytes());
    let mut site = Site::new(meters, arg(2, 6) as usize);
    if arg(3, 0) > 0 {
        return play_days(site, arg(3, 0), before);
    }
    let spot = |revision| [Series("spot", 0, 0, (0..MONTH).map(|it| (key_of(it + revision) >> 57) as i64).collect())];
    let plan = |meter, quarter, plan: u64| Series("plan_of", key_of(meter), quarter, vec![plan as i64 % 2]);
    let now = MONTH - 24;
    site.wave(MONTH - 1, 0, &spot(0));
    report("a first mapping, for each meter", site.round(MONTH - 1, 0, |meter| plan(meter, 0, meter)), meters);
    site.round(MONTH - 1, 0, |meter| dials(meter, 0..24, 0));
    println!("{} bytes for each meter, after one series", (resident_bytes() - before) / meters);
    let rounds =
        (24..now).step_by(24).map(|first| site.round(MONTH - 1, 0, |meter| dials(meter, first..first + 24, 0)));
    report("series of 24, for each reading", rounds.fold([0.0; 2], add), meters * (now - 24));
    let rounds = (now..MONTH).map(|first| site.round(MONTH - 1, 0, |meter| dials(meter, first..first + 1, 0)));
    report("single readings", rounds.fold([0.0; 2], add), meters * 24);
    report("the month closes, for each meter", site.wave(MONTH, 0, &[]), meters);
    let corrected = site.round(MONTH, 1, |meter| dials(meter, meter % 2000..meter % 2000 + 1, 1));
    report("corrections in the closed month", corrected, meters);
    report("spot prices anew, for each reading at those", site.wave(MONTH, 1, &spot(1)), meters / 2 * MONTH);
    report("other plans, back-dated, for each reading", site.round(MONTH, 0, |it| plan(it, 1, it + 1)), meters * MONTH);
}
