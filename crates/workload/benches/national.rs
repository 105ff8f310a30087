//! The national load in one engine, step by step: `cargo bench -p wavefront-workload --bench national -- METERS DAYS`.
//!
//! `UNTIL=day` ends after that step, `WAVE=20000` puts that many meters in a wave, and `SHUFFLED=1` gives each meter
//! its days in an order of its own. The thread has the name of its step, for `perf report --comm`.
//! `SAVES=50` takes a checkpoint after every 50 waves, whose time is counted apart, and lists the signals' saved bytes.
//! `DECLINED=1` makes the slotted plan decline every key.
//! The last line is a hash of all that the engine has shown, which no tuning may change.
#![allow(clippy::disallowed_types, clippy::disallowed_methods, reason = "it measures time and memory")]

use rustc_hash::{FxBuildHasher, FxHashSet};
use std::collections::BTreeMap;
use std::hash::BuildHasher;
use wavefront_graph::{Chunk, Engine, Graph, GraphSpec, Kinds, Run, SeriesQuery, Shape, SignalId, SignalState, Value};
use wavefront_workload::national::{Field, Load, National, QUARTER_MS, Step, Write};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const END_MS: u64 = 1_800_000_000_000;
const METERS_IN_A_WAVE: usize = 2000;

struct Site {
    engine: Engine,
    wave: u64,
    hash: u64,
    /// The open wave's writes, each with its key, its time, its revision and where its values end.
    writes: Vec<(Field, u64, u64, u64, usize)>,
    values: Vec<i64>,
    readings: u64,
    spent_ns: u64,
    saves: Saves,
}

#[derive(Default)]
struct Saves {
    every: u64,
    states: BTreeMap<SignalId, SignalState>,
    /// Of roots, and of the other chunks and the pages that the save before lacked.
    new_bytes: [usize; 3],
    /// The same of all steps, by signal.
    written: BTreeMap<SignalId, [usize; 3]>,
    spent_ns: u64,
}

impl Saves {
    fn take(&mut self, engine: &mut Engine) {
        engine.save_changed(|id, state| {
            let old = FxHashSet::from_iter(self.states.remove(&id).iter().flat_map(|it| &it.chunks).map(Chunk::hash));
            let new = state.chunks.iter().filter(|chunk| !old.contains(&chunk.hash()));
            let new = new.map(|chunk| (1 + usize::from(chunk.is_pageable()), chunk.len()));
            let written = self.written.entry(id).or_default();
            for (sort, len) in new.chain([(0, state.state.len())]) {
                self.new_bytes[sort] += len;
                written[sort] += len;
            }
            self.states.insert(id, state.into());
        });
    }

    fn list(&self, graph: &Graph, meters: u64) {
        let mut sizes = BTreeMap::<_, [usize; 5]>::new();
        for (&id, state) in &self.states {
            let in_pages: usize = state.chunks.iter().filter(|it| it.is_pageable()).map(Chunk::len).sum();
            let own = [state.bytes() - in_pages, in_pages].into_iter().chain(self.written[&id]);
            sizes
                .entry(graph.name(graph.visible(id)))
                .or_default()
                .iter_mut()
                .zip(own)
                .for_each(|(sum, it)| *sum += it);
        }
        for (name, sizes) in sizes {
            let [hot, pages, written @ ..] = sizes.map(|it| it as u64 / meters);
            if hot > 0 {
                println!("{name:22}{hot:>7} B a meter, and {pages} in pages. All saves wrote {written:?}");
            }
        }
    }

    /// What a runner does that starts from the last save.
    fn time_restore(&self, engine: &Engine, all: &[SignalId], meters: u64) {
        std::fs::write("/proc/thread-self/comm", "restore").unwrap();
        let start_ns = processor_ns();
        let restored = Engine::new(engine.graph().clone(), all, &mut |id| self.states.get(&id).cloned()).unwrap();
        println!("a restore takes {} ns a meter", (processor_ns() - start_ns) / meters);
        drop(restored);
    }
}

fn number_in(file: &str, place: usize) -> u64 {
    std::fs::read_to_string(file).unwrap().split(' ').nth(place).unwrap().parse().unwrap()
}

fn processor_ns() -> u64 {
    // Only a yield brings the count up to date.
    std::thread::yield_now();
    number_in("/proc/thread-self/schedstat", 0)
}

impl Site {
    fn add(&mut self, key: u64, Write { field, at_ms, revision, values }: Write) {
        self.values.extend(values);
        self.writes.push((field, key, at_ms, revision, self.values.len()));
    }

    fn wave(&mut self) {
        let (engine, start_ns, mut start) = (&mut self.engine, processor_ns(), 0);
        self.wave += 1;
        engine.begin(self.wave, END_MS + self.wave);
        let slots = Field::ALL.map(|field| engine.slot(engine.graph().find(field.name()).unwrap()).unwrap());
        for (field, key, start_ms, revision, end) in self.writes.drain(..) {
            let ints = &self.values[std::mem::replace(&mut start, end)..end];
            let run = Run { key, start_ms, step_ms: QUARTER_MS, shape: Shape::Point, is_taken_back: false, ints };
            engine.write_run(slots[field as usize], run, revision);
        }
        engine.run(&mut |id, value| {
            let hash = match value {
                Value::Keys(delta) => FxBuildHasher.hash_one((id, delta.as_bytes())),
                plain => FxBuildHasher.hash_one((id, plain.to_string())),
            };
            self.hash = self.hash.wrapping_add(hash);
        });
        self.spent_ns += processor_ns() - start_ns;
        self.readings += self.values.drain(..).len() as u64;
        if self.wave.is_multiple_of(self.saves.every) {
            let start_ns = processor_ns();
            self.saves.take(engine);
            self.saves.spent_ns += processor_ns() - start_ns;
        }
    }
}

/// One bill's series of up to 30 days: what a wave waits for, and the rest.
fn time_series(engine: &Engine, national: National) {
    const COUNT: u64 = 200;
    std::fs::write("/proc/thread-self/comm", "series").unwrap();
    let (graph, day_ms, mut spent_ns) = (engine.graph(), 96 * QUARTER_MS, [0; 2]);
    let (bill, times) = (graph.find("bill").unwrap(), END_MS - 30 * day_ms..END_MS);
    for key in (0..COUNT).map(|meter| national.key(meter % national.meters)) {
        let start_ns = processor_ns();
        let mut extract =
            engine.extract(&SeriesQuery::new(graph, bill, Some(key), times.clone(), Some(day_ms)).unwrap());
        let between_ns = processor_ns();
        extract.page(Default::default()).unwrap();
        spent_ns = [spent_ns[0] + between_ns - start_ns, spent_ns[1] + processor_ns() - between_ns];
    }
    let [aside, rows] = spent_ns.map(|ns| ns / COUNT / 1000);
    println!("a bill's series takes {aside} µs between two waves, and {rows} µs for its rows");
}

fn main() {
    let numbers = Vec::from_iter(std::env::args().filter_map(|arg| arg.parse::<u64>().ok()));
    let (meters, days) = (*numbers.first().unwrap_or(&200_000), *numbers.get(1).unwrap_or(&2));
    let (national, mut spec) = (National::ending_at(END_MS, meters, days as u32, 1), GraphSpec::default());
    national.add_to(&mut spec);
    let (load, graph) = (Load::new(national), Graph::new(&spec, &Kinds::standard()).unwrap());
    let all = Vec::from_iter(graph.ids().chain(graph.part_ids()));
    let mut engine = Engine::new(graph.into(), &all, &mut |_| None).unwrap();
    engine.decline_slots(std::env::var("DECLINED").is_ok());
    let saves = Saves { every: std::env::var("SAVES").map_or(0, |count| count.parse().unwrap()), ..Saves::default() };
    let mut site = Site { engine, wave: 0, hash: 0, writes: vec![], values: vec![], readings: 0, spent_ns: 0, saves };
    let (resident, is_shuffled) = (number_in("/proc/self/statm", 1), std::env::var("SHUFFLED").is_ok());
    println!(
        "{:18}{:>11}{:>12}{:>10}{:>12}  B saved each in roots, chunks and pages, and its ns",
        "step", "values", "ns each", "ms", "B a meter"
    );
    let meters_in_a_wave = std::env::var("WAVE").map_or(METERS_IN_A_WAVE, |count| count.parse().unwrap());
    for step in Step::ALL {
        std::fs::write("/proc/thread-self/comm", step.name()).unwrap();
        load.spot(step, |write| site.add(0, write));
        site.wave();
        for turn in 0..load.turns(step) {
            for some in Vec::from_iter(0..load.meters_of(step)).chunks(meters_in_a_wave) {
                for &meter in some {
                    let shift = if is_shuffled && step == Step::History { 6 * turn as u64 + meter } else { 0 };
                    let turn = ((u64::from(turn) + shift) % u64::from(load.turns(step))) as u32;
                    load.writes(step, meter, turn, |write| site.add(national.key(meter), write));
                }
                site.wave();
            }
        }
        let (count, spent_ns) = (std::mem::take(&mut site.readings), std::mem::take(&mut site.spent_ns));
        let (each, ms) = (spent_ns as f64 / count.max(1) as f64, spent_ns / 1_000_000);
        let bytes = number_in("/proc/self/statm", 1).saturating_sub(resident) * 4096 / meters;
        let saved = std::mem::take(&mut site.saves.new_bytes).map(|it| it as f64 / count.max(1) as f64);
        let saving = std::mem::take(&mut site.saves.spent_ns) as f64 / count.max(1) as f64;
        println!("{:18}{count:>11}{each:>12.1}{ms:>10}{bytes:>12}  {saved:.1?} {saving:.1}", step.name());
        if std::env::var("UNTIL").is_ok_and(|name| name == step.name()) {
            break;
        }
    }
    time_series(&site.engine, national);
    site.saves.list(site.engine.graph(), meters);
    site.saves.time_restore(&site.engine, &all, meters);
    println!("{:016x}", site.hash);
}
