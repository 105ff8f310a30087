//! Times one engine that owns a whole graph, on one core: `cargo bench -p wavefront-workload --bench engine [-- SHAPE…]`.
//!
//! With the word `dated` among the shapes, every update has a reading time.

use std::hint::black_box;
use std::sync::Arc;
use std::time::{Duration, Instant};
use wavefront_graph::{Engine, Graph, Kinds, Slot};
use wavefront_workload::{Draw, Schedule, Shape, Size};

const RUN_TIME: Duration = Duration::from_millis(2000);
/// The traffic is drawn beforehand, and played again and again.
const UPDATES_DRAWN: usize = 2_000_000;
const WAVES_DRAWN: usize = 1000;
const BATCH_LEN: usize = 50;
const START_MS: u64 = 1_800_000_000_000;

fn main() {
    let chosen: Vec<_> = std::env::args().filter_map(|name| Shape::named(&name)).collect();
    println!("| graph | updates/s | wave ms | updates a wave | µs a wave | ns an update | build µs | save µs | kB |");
    for shape in if chosen.is_empty() { &Shape::ALL[..] } else { &chosen } {
        let cases = match shape {
            Shape::Halvard | Shape::Scrambled => &[(1.0, 1), (1.0, 5), (67.0, 1), (67.0, 10)][..],
            _ => &[(1.0, 1)],
        };
        cases.iter().for_each(|&(load, wave_ms)| play(*shape, load, wave_ms));
    }
}

fn play(shape: Shape, load: f64, wave_ms: u64) {
    let workload = shape.generate(Size { load, ..Size::default() });
    let graph = Arc::new(Graph::new(&workload.graph, &Kinds::standard()).unwrap());
    let all: Vec<_> = graph.ids().collect();
    let (mut engine, building) = timed(|| Engine::new(graph.clone(), &all, &mut |_| None).unwrap());
    let waves = draw_waves(&Schedule::new(&workload.storm, &graph).unwrap(), &engine, wave_ms);

    let is_dated = std::env::args().any(|word| word == "dated");
    let start = Instant::now();
    let (mut wave, mut updates) = (0, 0);
    for writes in waves.iter().cycle().take_while(|_| start.elapsed() < RUN_TIME) {
        (wave, updates) = (wave + 1, updates + writes.len() as u64);
        let time_ms = START_MS + wave * wave_ms;
        let at_ms = is_dated.then_some(time_ms - wave_ms);
        engine.begin(wave, time_ms);
        // As a cell takes them.
        for batch in writes.chunks(BATCH_LEN) {
            engine.warm(batch.iter().map(|&(slot, ..)| slot));
            if is_dated {
                engine.warm_readings(batch.iter().map(|&(slot, key, _)| (slot, key.into())));
            }
            batch.iter().for_each(|&(slot, key, value)| engine.write_int(slot, key.into(), value.into(), at_ms));
        }
        engine.run(&mut |id, value| _ = black_box((id, value)));
    }
    let ns = start.elapsed().as_nanos() as f64;
    let mut bytes = 0;
    let (_, saving) = timed(|| engine.save_each(|_, state| bytes += state.bytes()));
    println!(
        "| {} | {} | {wave_ms} | {} | {:.1} | {:.1} | {} | {} | {} |",
        shape.name(),
        updates * 1000 / (wave * wave_ms),
        updates / wave,
        ns / 1e3 / wave as f64,
        ns / updates as f64,
        building.as_micros(),
        saving.as_micros(),
        bytes / 1000,
    );
}

fn draw_waves(schedule: &Schedule, engine: &Engine, wave_ms: u64) -> Vec<Vec<(Slot, u8, i16)>> {
    let write = |draw: Draw| (engine.slot(draw.source).unwrap(), draw.key as u8, draw.value as i16);
    let mut next_batches = vec![0; schedule.streams.len()];
    let (mut waves, mut drawn) = (Vec::new(), 0);
    while drawn < UPDATES_DRAWN && waves.len() < WAVES_DRAWN {
        let (mut writes, end_us) = (Vec::new(), (waves.len() as u64 + 1) * wave_ms * 1000);
        for (stream, batch) in schedule.streams.iter().zip(&mut next_batches) {
            while stream.due_us(*batch) < end_us {
                writes.extend(stream.draws(*batch).map(write));
                *batch += 1;
            }
        }
        drawn += writes.len();
        waves.push(writes);
    }
    waves
}

fn timed<T>(work: impl FnOnce() -> T) -> (T, Duration) {
    let start = Instant::now();
    (work(), start.elapsed())
}
