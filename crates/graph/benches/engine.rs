//! Times the engine on one core: `cargo bench -p wavefront-graph [-- REGIONS]`. Halvard Grid has 10 regions.

use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use std::hint::black_box;
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::time::{Duration, Instant};
use wavefront_graph::standard::*;
use wavefront_graph::{Engine, Graph, GraphBuilder, GraphSpec, Kinds, Merge, SignalId, Slot, Value};

const RUN_TIME: Duration = Duration::from_secs(1);
const WAVE_MS: u64 = 4;

fn main() {
    let regions = std::env::args().find_map(|argument| argument.parse().ok()).unwrap_or(10);
    let graph = Arc::new(load(&grid(regions * 10)));
    for updates in [0, 1, 240, 1200, 24_000, 240_000] {
        play("whole grid", &graph, updates);
    }
    let substation = Arc::new(grid(1));
    for updates in [12, 240, 2400] {
        play("one substation", &substation, updates);
    }
    let mut wide = GraphBuilder::new(&Kinds::standard());
    let meters: Vec<_> = (0..50_000).map(|n| wide.source::<i64>(format!("tx/{n}"), Merge::Last)).collect();
    wide.reactor::<Sum>("sum", &meters, ());
    wide.reactor::<Max>("max", &meters, ());
    wide.reactor::<Linear>("linear", &meters, LinearParams::weights(vec![3; meters.len()]));
    play("50,000 inputs", &Arc::new(wide.build().unwrap()), 1);
}

/// Halvard Grid's substations, under one level of totals.
fn grid(substations: usize) -> Graph {
    let mut graph = GraphBuilder::new(&Kinds::standard());
    let (hot, mut loads, mut revenues) = (graph.source::<i64>("stress", Merge::Last), Vec::new(), Vec::new());
    let alarm = ThresholdParams { off_below: -10_000, ..Default::default() };
    for s in 0..substations {
        let source = |t: usize| graph.source::<i64>(format!("tx/{}/{}", s * 10 + t / 40, t % 40), Merge::SumByKey);
        let meters: Vec<_> = (0..400).map(source).collect();
        let rolling = graph.reactor::<Window>(format!("sub/{s}/rolling"), &meters, WindowParams { ms: 10_000 });
        graph.reactor::<Total>(format!("sub/{s}/energy"), &meters, ());
        graph.reactor::<Count>(format!("sub/{s}/readings"), &meters, ());
        let (mut feeders, mut bills) = (Vec::new(), Vec::new());
        for (own, f) in meters.chunks(40).zip(s * 10..) {
            let load = graph.reactor::<Sum>(format!("feeder/{f}/load"), own, ());
            let rating = LinearParams { offset: -230_000, ..LinearParams::weights([1, 100]) };
            let overload = graph.reactor::<Linear>(format!("feeder/{f}/overload"), [load, hot], rating);
            graph.reactor::<Threshold>(format!("feeder/{f}/alarm"), overload, alarm.clone());
            let pricing = LinearParams { divisor: 500_000, ..LinearParams::weights([1, 50_000]) };
            let tariff = graph.reactor::<Linear>(format!("feeder/{f}/tariff"), [rolling, hot], pricing);
            bills.push(graph.reactor::<Bill>(format!("feeder/{f}/bill"), (tariff, own), ()));
            feeders.push(load);
        }
        graph.reactor::<Max>(format!("sub/{s}/peak"), &feeders, ());
        loads.push(graph.reactor::<Sum>(format!("sub/{s}/load"), feeders, ()));
        revenues.push(graph.reactor::<Sum>(format!("sub/{s}/revenue"), bills, ()));
    }
    graph.reactor::<Sum>("grid/load", loads, ());
    graph.reactor::<Sum>("grid/revenue", revenues, ());
    graph.build().unwrap()
}

fn timed<T>(work: impl FnOnce() -> T) -> (T, Duration) {
    let start = Instant::now();
    (work(), start.elapsed())
}

fn load(graph: &Graph) -> Graph {
    let (json, kinds) = (serde_json::to_string(&graph.to_spec()).unwrap(), Kinds::standard());
    let (graph, loading) = timed(|| Graph::new(&GraphSpec::from_json(&json).unwrap(), &kinds).unwrap());
    let bytes = graph.encode();
    let (graph, decoding) = timed(|| Graph::decode(&bytes, &kinds).unwrap());
    let (json_kb, encoded_kb) = (json.len() / 1000, bytes.len() / 1000);
    println!("{graph:?}: {json_kb} kB of JSON load in {loading:.1?}; {encoded_kb} kB decode in {decoding:.1?}");
    graph
}

/// Batches of 50 from one gateway of 400 meters each, drawn by Zipf's law.
fn traffic(meters: &[Slot], updates: usize) -> Vec<(Slot, u8, u16)> {
    let mut random = Xoshiro256PlusPlus::seed_from_u64(1);
    let mut weights: Vec<_> = (1..=meters.len()).map(|rank| (rank as f64).powf(-0.8)).collect();
    weights.shuffle(&mut random);
    (1..weights.len()).for_each(|meter| weights[meter] += weights[meter - 1]);
    let mut traffic = Vec::new();
    while traffic.len() < updates {
        let draw = random.random_range(0.0..weights[weights.len() - 1]);
        let first = weights.partition_point(|&weight| weight < draw) / 400 * 400;
        let range = &weights[first..weights.len().min(first + 400)];
        for _ in 0..50 {
            let draw = random.random_range(range[0]..range[range.len() - 1]);
            let meter = meters[first + range.partition_point(|&weight| weight < draw)];
            traffic.push((meter, random.random_range(0..5), random.random_range(500..=2600)));
        }
    }
    traffic
}

fn play(title: &str, graph: &Arc<Graph>, updates_a_wave: usize) {
    let all: Vec<SignalId> = graph.ids().collect();
    let (mut engine, building) = timed(|| Engine::new(graph.clone(), &all, &mut |_| None).unwrap());
    let meters: Vec<_> = graph.select(&["tx/*"]).unwrap().iter().map(|&id| engine.slot(id).unwrap()).collect();
    let traffic = traffic(&meters, 2_400_000);
    let mut waves = traffic.chunks_exact(updates_a_wave.max(1)).cycle().map(|wave| &wave[..updates_a_wave]);
    let (start, mut wave, running) = (Instant::now(), 0, AtomicU32::new(0));
    while start.elapsed() < RUN_TIME {
        for updates in waves.by_ref().take(20) {
            updates
                .iter()
                .for_each(|&(slot, key, value)| engine.write(slot, key.into(), Value::Int(value.into()), None));
            wave += 1;
            engine.run(wave, wave * WAVE_MS, &running, &mut |id, value| _ = black_box((id, value)));
        }
    }
    let wave_us = start.elapsed().as_secs_f64() * 1e6 / wave as f64;
    let (saved, saving) = timed(|| engine.save());
    println!(
        "{title:>14}, {updates_a_wave:>6} updates a wave: {wave_us:>8.2} µs a wave, {:>5.1} M updates/s; \
         built in {building:.1?}; {} kB saved in {saving:.1?}",
        updates_a_wave as f64 / wave_us,
        postcard::to_stdvec(&saved).unwrap().len() / 1000,
    );
}
