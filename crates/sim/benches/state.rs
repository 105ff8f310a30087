//! Fills one cell with state, and then times Halvard's calm rate and a save every two seconds, on one core:
//! `cargo bench -p wavefront-sim --bench state -- CASE COUNT [SOURCES]`.
//!
//! | case | state |
//! |---|---|
//! | `keys` | COUNT keys and values of 41 bits, in 2,000 sources unless given |
//! | `meters` | COUNT meters with 35 days of quarter hours, each a source unless given |
//! | `cdc-keys`, `cdc-meters` | the same in plain maps, which each save serializes and cuts by content: journal/tracked-tables.md |

use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus as Random;
use rustc_hash::FxHashSet;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};
use wavefront_core::cell_state::{self, Freezer, StateSaver};
use wavefront_graph::{Chunk, Engine, Graph, GraphSpec, Kinds, Merge, SavedState, SignalId, SourceSpec};
use xxhash_rust::xxh3::xxh3_64;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const READINGS: u64 = 35 * 96;
const QUARTER_HOUR_MS: u64 = 900_000;
const START_MS: u64 = 1_800_000_000_000;
const WAVE_MS: u64 = 5;
const UPDATES_PER_WAVE: u64 = 300;
const WAVES_PER_SAVE: u64 = 400;
const SAVES: u64 = 30;
/// A key, a time and a value.
const UPDATE_BYTES: u64 = 24;

/// A source's number, a key, a value and a date.
type Write = (u64, u64, i64, Option<u64>);

trait Store {
    fn run(&mut self, time_ms: u64, writes: &[Write]);
    fn save(&mut self) -> SavedState;
    fn restore(&mut self, saved: &SavedState);
}

struct Tables(Engine, StateSaver);

impl Tables {
    fn new(graph: Arc<Graph>, saved: &SavedState) -> Self {
        let opened = cell_state::open(saved).unwrap();
        let (mut states, all) = (BTreeMap::from_iter(opened.states), Vec::from_iter(graph.ids()));
        Self(Engine::new(graph, &all, &mut |id| states.remove(&id)).unwrap(), opened.saver)
    }
}

impl Store for Tables {
    fn run(&mut self, time_ms: u64, writes: &[Write]) {
        self.0.begin(time_ms, time_ms);
        for &(source, key, int, at_ms) in writes {
            self.0.write_int(self.0.slot(SignalId(source as u32)).unwrap(), key, int, at_ms);
        }
        self.0.run(&mut |_, _| {});
    }

    fn save(&mut self) -> SavedState {
        let changes = Freezer::default().freeze(&mut self.0, &mut 0).unwrap();
        self.1.save(self.0.graph(), changes)
    }

    fn restore(&mut self, saved: &SavedState) {
        *self = Self::new(self.0.graph().clone(), saved);
    }
}

/// By source: each key's time and value, or the value of each key and time.
struct Plain(Vec<BTreeMap<(u64, u64), (u64, i64)>>);

impl Store for Plain {
    fn run(&mut self, time_ms: u64, writes: &[Write]) {
        for &(source, key, int, at_ms) in writes {
            let rows = &mut self.0[source as usize];
            rows.insert((key, at_ms.unwrap_or(0)), (at_ms.map_or(time_ms, |_| 0), int));
            at_ms.map(|at_ms| rows.remove(&(key, at_ms - READINGS * QUARTER_HOUR_MS)));
        }
    }

    fn save(&mut self) -> SavedState {
        let bytes = bytes::Bytes::from(postcard::to_stdvec(&self.0).unwrap());
        let cuts = fastcdc::v2020::FastCDC::new(&bytes, 1024, 4096, 16_384);
        let chunks = cuts.map(|cut| Chunk::new(bytes.slice(cut.offset..cut.offset + cut.length))).collect();
        SavedState { chunks, ..SavedState::default() }
    }

    fn restore(&mut self, saved: &SavedState) {
        self.0 = postcard::from_bytes(&saved.chunks.iter().map(Chunk::bytes).collect::<Vec<_>>().concat()).unwrap();
    }
}

fn main() {
    let words: Vec<_> = std::env::args().skip(1).filter(|word| !word.starts_with("--")).collect();
    let number = |place: usize| words.get(place).map(|word| word.parse::<u64>().expect("a count"));
    let case = words.first().map_or("keys", String::as_str);
    let (is_dated, count) = (case.ends_with("meters"), number(1).unwrap_or(20_000));
    let sources = number(2).unwrap_or(if is_dated { count } else { 2000 });
    let mut store: Box<dyn Store> = match case.starts_with("cdc") {
        true => Box::new(Plain(vec![BTreeMap::new(); sources as usize])),
        false => Box::new(Tables::new(graph(sources), &cell_state::flat(&[], &[]))),
    };

    let (filled, random) = (if is_dated { count * READINGS } else { count }, &mut Random::seed_from_u64(1));
    let (mut written, mut time_ms) = (0, START_MS);
    let mut wave = |store: &mut dyn Store| {
        let write = |number: u64| match is_dated {
            // Meters report in turn, in an order that has nothing to do with their numbers.
            true => {
                let (meter, at_ms) = (number * 7919 % count, START_MS + number / count * QUARTER_HOUR_MS);
                (meter % sources, meter / sources, random.random_range(0..4000), Some(at_ms))
            }
            false => {
                let number = if number < filled { number } else { random.random_range(0..filled) };
                (number % sources, xxh3_64(&number.to_le_bytes()) >> 23, random.random_range(1 << 40..1 << 41), None)
            }
        };
        let writes: Vec<_> = (written..written + UPDATES_PER_WAVE).map(write).collect();
        written += UPDATES_PER_WAVE;
        time_ms = writes.iter().filter_map(|write| write.3).fold(time_ms + WAVE_MS, u64::max);
        timed(|| store.run(time_ms, &writes)).1
    };
    let filling: Duration = (0..filled.div_ceil(UPDATES_PER_WAVE)).map(|_| wave(&mut *store)).sum();
    let (mut saved, first_save) = timed(|| store.save());
    let (mut waves, mut saves, mut new_bytes) = (Vec::new(), Vec::new(), 0);
    for _ in 0..SAVES {
        waves.extend((0..WAVES_PER_SAVE).map(|_| wave(&mut *store)));
        let stored: FxHashSet<_> = saved.chunks.iter().map(Chunk::hash).collect();
        let (next, saving) = timed(|| store.save());
        let new = next.chunks.iter().filter(|chunk| !stored.contains(&chunk.hash()));
        new_bytes += next.root.len() + new.map(Chunk::len).sum::<usize>();
        saved = next;
        saves.push(saving);
    }
    let resident = resident_bytes();
    let restoring = timed(|| store.restore(&saved)).1;

    let (per_row, ms) = (|bytes: usize| bytes as f64 / filled as f64, |time: Duration| time.as_secs_f64() * 1e3);
    waves.sort_unstable();
    saves.sort_unstable();
    println!("{case} {count} in {sources} sources: filled at {} ns a row", filling.as_nanos() / u128::from(filled));
    println!("  bytes a row: {:.1} saved, {:.1} resident", per_row(saved.bytes()), per_row(resident));
    let [median, p99, longest] = [500, 990, 1000].map(|rank| ms(waves[(waves.len() - 1) * rank / 1000]));
    println!("  ms a wave: median {median:.2}, p99 {p99:.2}, longest {longest:.1}");
    let [first, median, longest] = [first_save, saves[saves.len() / 2], saves[saves.len() - 1]].map(ms);
    println!("  ms a save: first {first:.0}, median {median:.1}, longest {longest:.1}; restore {:.0}", ms(restoring));
    let changed = SAVES * WAVES_PER_SAVE * UPDATES_PER_WAVE * UPDATE_BYTES;
    println!("  written: {:.1} times what changed; {} chunks", new_bytes as f64 / changed as f64, saved.chunks.len());
}

fn graph(sources: u64) -> Arc<Graph> {
    let source = |number| SourceSpec {
        remember: Some(READINGS as u32),
        ..SourceSpec::new(format!("in/{number}"), "int", Merge::SumByKey, 0.into())
    };
    let spec = GraphSpec { sources: (0..sources).map(source).collect(), ..GraphSpec::default() };
    Arc::new(Graph::new(&spec, &Kinds::standard()).unwrap())
}

/// 0 on other systems than Linux.
fn resident_bytes() -> usize {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let kb = status.lines().find_map(|line| line.strip_prefix("VmRSS:")?.split_whitespace().next()?.parse().ok());
    kb.map_or(0, |kb: usize| kb << 10)
}

fn timed<T>(work: impl FnOnce() -> T) -> (T, Duration) {
    let start = Instant::now();
    (work(), start.elapsed())
}
