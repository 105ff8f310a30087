//! A cell's saves cost what changed, and are the same for twins that started from different ones.

use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus as Random;
use serde_json::json;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use wavefront_core::cell_state::{self, Freezer, Opened, StateSaver};
use wavefront_graph::{Chunk, Engine, Graph, GraphSpec, Kinds, Run, SavedState, Shape, SignalId, limits};
use wavefront_workload::Size;
use wavefront_workload::national::{self, Load, National, Step};

const START_MS: u64 = 1_800_000_000_000;
const QUARTER_HOUR_MS: u64 = 900_000;

struct Twin {
    engine: Engine,
    freezer: Freezer,
    saver: StateSaver,
    stored: BTreeSet<u128>,
}

/// A source's number, a key, a value and a date.
type Write = (usize, u64, i64, Option<u64>);

impl Twin {
    fn new(graph: &Arc<Graph>, saved: &SavedState) -> Self {
        let Opened { states, saver, .. } = cell_state::open(saved).unwrap();
        let (mut states, all) = (BTreeMap::from_iter(states), Vec::from_iter(graph.ids().chain(graph.part_ids())));
        let engine = Engine::new(graph.clone(), &all, &mut |id| states.remove(&id)).unwrap();
        Self { engine, freezer: Freezer::default(), saver, stored: saved.chunks.iter().map(Chunk::hash).collect() }
    }

    fn run(&mut self, time_ms: u64, writes: impl IntoIterator<Item = Write>) {
        self.engine.begin(time_ms, time_ms);
        for (source, key, int, at_ms) in writes {
            self.engine.write_int(self.engine.slot(SignalId(source as u32)).unwrap(), key, int, at_ms);
        }
        self.engine.run(&mut |_, _| {});
    }

    fn encode_ahead(&mut self, slices: usize) {
        // It is a job of its own, on a thread that may have done anything before.
        wavefront_graph::use_default_chunks();
        self.freezer.review(&self.engine);
        (0..slices).for_each(|_| self.freezer.encode_slice(&mut self.engine, &mut 0));
    }

    /// Also gives the bytes that the last save lacks.
    fn save(&mut self) -> (SavedState, usize) {
        let changes = self.freezer.freeze(&mut self.engine, &mut 0).unwrap();
        let saved = self.saver.save(self.engine.graph(), changes);
        let last = std::mem::replace(&mut self.stored, saved.chunks.iter().map(Chunk::hash).collect());
        let new: usize = saved.chunks.iter().filter(|chunk| !last.contains(&chunk.hash())).map(Chunk::len).sum();
        (saved.clone(), saved.root.len() + new)
    }
}

fn meters(count: usize, remember: u32) -> Twin {
    let sources: Vec<_> = (0..count).map(|n| json!({"name": format!("m/{n}"), "remember": remember})).collect();
    let spec = serde_json::from_value(json!({"sources": sources})).unwrap();
    Twin::new(&Arc::new(Graph::new(&spec, &Kinds::standard()).unwrap()), &cell_state::flat(&[], &[]))
}

#[test]
fn a_restored_twin_saves_the_same_chunks_and_they_hold_the_whole_state() {
    for seed in 0..30 {
        let random = &mut Random::seed_from_u64(seed);
        let kinds = Kinds::standard().with_chunk_bytes(1 << random.random_range(5..11));
        let spec = wavefront_workload::metering(random.random_range(1..40), Size { seed, ..Size::default() }).graph;
        let graph = Arc::new(Graph::new(&spec, &kinds).unwrap());
        let [mut steady, mut restored] = [(); 2].map(|()| Twin::new(&graph, &cell_state::flat(&[], &[])));
        for time_ms in (START_MS..).step_by(100).take(200) {
            let write = |random: &mut Random| {
                let at_ms = random.random_bool(0.7).then(|| time_ms + 62_000 - random.random_range(0..700) * 100);
                let key = random.random_range(0..40) >> random.random_range(0..5);
                (random.random_range(0..graph.source_count()), key, random.random_range(0..9), at_ms)
            };
            let writes: Vec<_> =
                (0..random.random_range(0..5) << random.random_range(0..3)).map(|_| write(random)).collect();
            steady.run(time_ms, writes.clone());
            restored.run(time_ms, writes);
            restored.encode_ahead((time_ms / 100 % 3) as usize);
            if random.random_bool(0.5) {
                continue;
            }
            let (saved, _) = restored.save();
            assert_eq!(saved, steady.save().0, "seed {seed}");
            assert_eq!(cell_state::open(&saved).unwrap().states, steady.engine.save(), "seed {seed}");
            if random.random_ratio(1, 5) {
                restored = Twin::new(&graph, &saved);
            }
        }
    }
}

#[test]
fn an_edit_that_keeps_the_numbers_writes_no_state_again() {
    let mut twin = meters(5000, 10);
    twin.run(START_MS, (0..5000).map(|meter| (meter, 0, meter as i64, Some(START_MS))));
    let (saved, whole) = twin.save();
    let mut heir = Twin::new(twin.engine.graph(), &saved);
    heir.saver = twin.saver.renumbered();
    let (again, written) = heir.save();
    assert_eq!(cell_state::open(&again).unwrap().states, twin.engine.save());
    assert!(written < whole / 10, "{written} of {whole}");
}

#[test]
fn meters_that_each_get_a_reading_are_saved_at_the_cost_of_those() {
    const METERS: usize = 2000;
    /// A source, a key, a time and a value.
    const READING_BYTES: usize = 28;
    assert!(limits::readings_remembered(200_000) >= 35 * 96);
    let (mut twin, random) = (meters(METERS, 500), &mut Random::seed_from_u64(1));
    let (mut written, mut changed) = (0, 0);
    for quarter in 0..800 {
        let at_ms = START_MS + quarter * QUARTER_HOUR_MS;
        // They trickle in, so each save finds a tenth of the meters changed, all over the cell.
        for part in 0..10 {
            let reading = |meter| (meter, 0, random.random_range(0..4000), Some(at_ms));
            twin.run(at_ms + part as u64, (part..METERS).step_by(10).map(reading));
            match quarter {
                ..700 => {}
                700 => _ = twin.save(),
                _ => (written, changed) = (written + twin.save().1, changed + METERS / 10 * READING_BYTES),
            }
        }
    }
    let (saved, idle) = twin.save();
    assert!(written < 10 * changed, "{written} bytes for {changed}");
    assert!(idle < 500 && saved.chunks.len() < 100, "{idle} bytes, {} chunks", saved.chunks.len());
    let sizes = cell_state::sizes(&saved.root);
    assert!(saved.bytes() < 3 * sizes.total as usize && (sizes.total as usize) < 4 * 500 * METERS, "{sizes:?}");
}

#[test]
fn a_marked_wave_encodes_little_of_what_changed_before_the_notice() {
    const METERS: usize = 20_000;
    let [mut announced, mut surprised] = [(); 2].map(|()| meters(METERS, 10));
    for wave in 0..1000 {
        let writes = || (0..20).map(move |n| ((wave * 20 + n) * 7919 % METERS, 0, wave as i64, None));
        announced.run(START_MS + wave as u64, writes());
        surprised.run(START_MS + wave as u64, writes());
        if wave >= 900 {
            announced.encode_ahead(2);
        }
    }
    let [(little_ns, one), (all_ns, other)] = [announced, surprised].map(|mut twin| {
        let mut work_ns = 0;
        let changes = twin.freezer.freeze(&mut twin.engine, &mut work_ns).unwrap();
        (work_ns, twin.saver.save(twin.engine.graph(), changes))
    });
    assert!(100 * little_ns < all_ns, "{little_ns} of {all_ns}");
    assert_eq!(one, other);
}

#[test]
fn a_renumbered_cell_writes_only_its_roots_again() {
    let mut twin = meters(200, 4000);
    for at_ms in (START_MS..).step_by(QUARTER_HOUR_MS as usize).take(4000) {
        twin.run(at_ms, (0..200).map(|meter| (meter, 0, (at_ms % 1009) as i64 + meter as i64, Some(at_ms))));
    }
    let (saved, whole) = twin.save();
    let mut next = Twin::new(&twin.engine.graph().clone(), &saved);
    next.saver = next.saver.renumbered();
    let (saved, written) = next.save();
    assert!(written < whole / 20, "{written} of {whole}");
    assert_eq!(cell_state::open(&saved).unwrap().states, twin.engine.save());
}

#[test]
fn scattered_corrections_of_keyed_bills_write_a_small_part_of_the_state() {
    let (national, mut spec) = (National::ending_at(START_MS, 8000, 1, 1), GraphSpec::default());
    national.add_to(&mut spec);
    spec.keys.get_mut("meter").unwrap().parts = Some(2);
    let (load, graph) = (Load::new(national), Arc::new(Graph::new(&spec, &Kinds::standard()).unwrap()));
    let mut time_ms = START_MS;
    let mut play = |twins: &mut [&mut Twin], step, meters: Range<u64>| {
        time_ms += 1;
        for Twin { engine, .. } in twins {
            engine.begin(time_ms, time_ms);
            let mut write =
                |key, national::Write { field, at_ms: start_ms, revision, values: ints }: national::Write| {
                    let run = Run {
                        key,
                        start_ms,
                        step_ms: QUARTER_HOUR_MS,
                        shape: Shape::Point,
                        is_taken_back: false,
                        ints,
                    };
                    engine.write_run(engine.slot(graph.find(field.name()).unwrap()).unwrap(), run, revision);
                };
            load.spot(step, |it| write(0, it));
            for (turn, meter) in (0..load.turns(step)).flat_map(|turn| meters.clone().map(move |it| (turn, it))) {
                load.writes(step, meter, turn, |it| write(national.key(meter), it));
            }
            engine.run(&mut |_, _| {});
        }
    };
    let mut steady = Twin::new(&graph, &cell_state::flat(&[], &[]));
    for step in [Step::Setup, Step::History, Step::Day, Step::Singles] {
        play(&mut [&mut steady], step, 0..national.meters);
    }
    let (mut saved, mut written) = (steady.save().0, 0);
    let hot_bytes = saved.bytes() - saved.pages().map(Chunk::len).sum::<usize>();
    for first in (0..1000).step_by(100) {
        let mut restored = Twin::new(&graph, &saved);
        play(&mut [&mut steady, &mut restored], Step::Corrections, first..first + 100);
        let new_bytes;
        (saved, new_bytes) = steady.save();
        assert!(restored.save().0 == saved);
        written += new_bytes;
    }
    println!("ten saves wrote {written} bytes, of {hot_bytes}");
    assert!(written < hot_bytes / 2, "ten saves wrote {written} bytes, of {hot_bytes}");
}
