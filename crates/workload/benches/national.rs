//! The national load in one engine, step by step: `cargo bench -p wavefront-workload --bench national -- METERS DAYS`.
//!
//! `UNTIL=day` ends after that step, and `SHUFFLED=1` gives each meter its days in an order of its own.
//! The last line is a hash of all that the engine has shown, which no tuning may change.
#![allow(clippy::disallowed_types, clippy::disallowed_methods, reason = "it measures time and memory")]

use rustc_hash::FxBuildHasher;
use std::hash::BuildHasher;
use wavefront_graph::{Engine, Graph, GraphSpec, Kinds, Run, Shape, Value};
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
    /// Processor time for writes, and for reactors.
    spent_ns: [u64; 2],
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
        let written_ns = processor_ns();
        engine.run(&mut |id, value| {
            let hash = match value {
                Value::Keys(delta) => FxBuildHasher.hash_one((id, delta.as_bytes())),
                plain => FxBuildHasher.hash_one((id, plain.to_string())),
            };
            self.hash = self.hash.wrapping_add(hash);
        });
        self.spent_ns[0] += written_ns - start_ns;
        self.spent_ns[1] += processor_ns() - written_ns;
        self.readings += self.values.drain(..).len() as u64;
    }
}

fn main() {
    let numbers = Vec::from_iter(std::env::args().filter_map(|arg| arg.parse::<u64>().ok()));
    let (meters, days) = (*numbers.first().unwrap_or(&200_000), *numbers.get(1).unwrap_or(&2));
    let (national, mut spec) = (National::ending_at(END_MS, meters, days as u32, 1), GraphSpec::default());
    national.add_to(&mut spec);
    let (load, graph) = (Load::new(national), Graph::new(&spec, &Kinds::standard()).unwrap());
    let all = Vec::from_iter(graph.ids().chain(graph.part_ids()));
    let engine = Engine::new(graph.into(), &all, &mut |_| None).unwrap();
    let mut site = Site { engine, wave: 0, hash: 0, writes: vec![], values: vec![], readings: 0, spent_ns: [0; 2] };
    let (resident, is_shuffled) = (number_in("/proc/self/statm", 1), std::env::var("SHUFFLED").is_ok());
    println!("{:18}{:>11}{:>12}{:>12}{:>10}{:>12}", "step", "values", "ns to write", "ns to run", "ms", "B a meter");
    for step in Step::ALL {
        load.spot(step, |write| site.add(0, write));
        site.wave();
        for turn in 0..load.turns(step) {
            for some in Vec::from_iter(0..load.meters_of(step)).chunks(METERS_IN_A_WAVE) {
                for &meter in some {
                    let shift = if is_shuffled && step == Step::History { 6 * turn as u64 + meter } else { 0 };
                    let turn = ((u64::from(turn) + shift) % u64::from(load.turns(step))) as u32;
                    load.writes(step, meter, turn, |write| site.add(national.key(meter), write));
                }
                site.wave();
            }
        }
        let (count, [writing, running]) = (std::mem::take(&mut site.readings), std::mem::take(&mut site.spent_ns));
        let [each_writing, each_running] = [writing, running].map(|ns| ns as f64 / count.max(1) as f64);
        let bytes = number_in("/proc/self/statm", 1).saturating_sub(resident) * 4096 / meters;
        let ms = (writing + running) / 1_000_000;
        println!("{:18}{count:>11}{each_writing:>12.1}{each_running:>12.1}{ms:>10}{bytes:>12}", step.name());
        if std::env::var("UNTIL").is_ok_and(|name| name == step.name()) {
            break;
        }
    }
    println!("{:016x}", site.hash);
}
