//! What it costs `wavefront bench` to check Halvard's storm: `cargo bench --bench oracle -- [dated]`.

use std::sync::Arc;
use std::time::Instant;
use wavefront_graph::{Graph, Kinds, WaveTime};
use wavefront_workload::{Oracle, Schedule, Size, halvard};

const START_MS: u64 = 1_800_000_000_000;
const SECONDS: u64 = 20;
const WAVE_MS: u64 = 5;

fn main() {
    let (mut workload, is_dated) = (halvard(Size::default()), std::env::args().any(|word| word == "dated"));
    workload.storm.streams.iter_mut().for_each(|stream| stream.dated = is_dated);
    let graph = Arc::new(Graph::new(&workload.graph, &Kinds::standard()).unwrap());
    let schedule = Schedule::new(&workload.storm, &graph).unwrap();
    schedule.start_at(START_MS);
    let (mut oracle, streams) = (Oracle::of_fixed_graph(graph, is_dated), &schedule.streams);
    let (mut sent, mut updates, start) = (vec![0; streams.len()], 0, Instant::now());
    for wave in 1..=SECONDS * 1000 / WAVE_MS {
        let mut batches = Vec::new();
        for (stream, sent) in streams.iter().zip(&mut sent) {
            while *sent < stream.batch_count() && stream.due_us(*sent) < wave * WAVE_MS * 1000 {
                batches.push((stream, *sent));
                (*sent, updates) = (*sent + 1, updates + stream.updates(*sent).len());
            }
        }
        let time = WaveTime::from(START_MS + wave * WAVE_MS);
        oracle.step_batches(wave, time, &batches, |(stream, it)| stream.reach(*it), |(stream, it)| stream.updates(*it));
    }
    let took = start.elapsed().as_secs_f64();
    println!("{updates} updates of {SECONDS} s took {took:.1} s, or {:.0} ns each", took * 1e9 / updates as f64);
}
