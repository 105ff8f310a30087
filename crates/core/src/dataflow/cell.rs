//! One cell's reactors: a wave's share and frames go in, and a record of what changed comes out.

mod surge;

use super::record::WaveRecord;
use crate::program::cell_state::{ChangedStates, Freezer, Opened, Sizes};
use crate::program::codec::{self, News};
use crate::program::plan::CellId;
use crate::program::starts::ReactorStart;
use crate::program::{LayoutContents, Program, batch};
use crate::protocol::quarantine::strike;
use crate::protocol::stream::Slice;
use crate::types::{Progress, Wave};
use bytes::Bytes;
use rustc_hash::FxHashMap;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use surge::Surge;
use wavefront_graph::{
    Blueprint, Engine, Extract, Forerunner, FrozenKeys, KeyMap, SeriesQuery, SetAside, SignalId, SignalState, Slot,
    Unsaved, Value,
};
use xxhash_rust::xxh3::xxh3_64;

const WORK_NS_PER_BYTE: u64 = 6;

pub struct Cell {
    program: Arc<Program>,
    id: CellId,
    engine: Engine,
    freezer: Freezer,
    /// As of its start.
    pub sizes: Arc<Sizes>,
    upstream: usize,
    /// For each route that ends here, the slots of its sources.
    routes: FxHashMap<u64, Box<[Slot]>>,
    /// For each reactor that other cells read, their parts of a record.
    exports: FxHashMap<SignalId, Box<[usize]>>,
    /// One for each cell downstream, then hashes of the dated changes for a twin, all changed reactors, and all changed sources.
    parts: Vec<Vec<u8>>,
    /// Signals that a change of the graph brought. The next wave reports them, changed or not.
    fresh: Vec<SignalId>,
    /// The next wave repeats them, unless it quarantines their reactors.
    starts: Vec<ReactorStart>,
    surge: Surge,
    /// Whether it runs any code that did not come with Wavefront.
    pub has_own_kinds: bool,
    /// Whether nothing in its graph needs a watchdog.
    pub is_harmless: bool,
    /// As of its start, or the last wave that asked for a checkpoint.
    pub readings_set_aside: u64,
}

/// All of a cell that needs no state.
pub struct CellBlueprint {
    program: Arc<Program>,
    id: CellId,
    engine: Blueprint,
    routes: Vec<u32>,
    exports: FxHashMap<SignalId, Box<[usize]>>,
    has_own_kinds: bool,
}

impl CellBlueprint {
    pub fn new(program: &Arc<Program>, id: CellId) -> Self {
        let (graph, part) = (program.graph(), &program.cells[id as usize]);
        let LayoutContents { owned, routes, readers } = part.contents.read();
        let owned = owned.to_vec();
        routes.iter().for_each(|&route| _ = program.routes[route as usize].sources());
        let part_for = |cell| part.downstream.binary_search(cell).expect("a reader's cell is downstream");
        let reactors = owned.iter().map(|&id| graph.visible(id)).filter(|&id| !graph.is_source(id));
        let has_own_kinds = program.own_cells.contains(&id);
        let mut exports = FxHashMap::<_, BTreeSet<_>>::default();
        for (reactor, cells) in reactors.zip(&readers).filter(|(_, cells)| !cells.is_empty()) {
            exports.entry(reactor).or_default().extend(cells.iter().map(part_for));
        }
        let exports = exports.into_iter().map(|(reactor, parts)| (reactor, parts.into_iter().collect())).collect();
        let engine = Blueprint::new(graph.clone(), &owned).expect("a cell's signals are in its graph");
        Self { program: program.clone(), id, engine, routes, exports, has_own_kinds }
    }

    pub fn restore(self, Opened { states, fresh, starts, .. }: Opened) -> Result<Cell, String> {
        let (sizes, mut states) = (Sizes::of_states(self.program.graph(), &states), FxHashMap::from_iter(states));
        self.start(&mut |signal| states.remove(&signal), None, (fresh, starts), sizes)
    }

    pub fn start(
        self,
        saved: &mut dyn FnMut(SignalId) -> Option<SignalState>,
        forerunner: Option<Forerunner>,
        (fresh, starts): (Vec<SignalId>, Vec<ReactorStart>),
        sizes: Sizes,
    ) -> Result<Cell, String> {
        let Self { program, id, engine, routes, exports, has_own_kinds } = self;
        let engine = engine.start(saved, forerunner).map_err(|error| error.to_string())?;
        let slots = |route: u32| {
            let sources = program.routes[route as usize].sources().iter();
            sources.map(|&source| engine.slot(source).expect("a cell holds the sources routed to it")).collect()
        };
        let part = &program.cells[id as usize];
        Ok(Cell {
            id,
            upstream: part.upstream.len(),
            readings_set_aside: engine.set_aside_count(),
            routes: routes.into_iter().map(|route| (route.into(), slots(route))).collect(),
            engine,
            freezer: Freezer::default(),
            sizes: sizes.into(),
            exports,
            parts: vec![vec![]; part.downstream.len() + 3],
            fresh,
            starts,
            surge: Surge::default(),
            has_own_kinds,
            is_harmless: !has_own_kinds && !program.graph().has_authors_code(),
            program,
        })
    }
}

impl Cell {
    #[cfg(test)]
    pub fn restore(program: &Arc<Program>, id: CellId, opened: Opened) -> Result<Self, String> {
        CellBlueprint::new(program, id).restore(opened)
    }

    pub fn as_forerunner<'a>(&'a mut self, was: &'a dyn Fn(SignalId) -> Option<SignalId>) -> Forerunner<'a> {
        Forerunner { engine: &mut self.engine, was }
    }

    pub fn snapshot(&self, signal: SignalId, keys: Option<&[u64]>) -> Option<Value> {
        self.engine.snapshot(signal, keys)
    }

    pub fn value_near(&self, signal: SignalId, next: &mut usize) -> Option<&Value> {
        self.engine.value_near(signal, next)
    }

    pub fn frozen_keys(&self, signal: SignalId) -> Option<FrozenKeys> {
        self.engine.frozen_keys(signal)
    }

    /// Those of each part that it owns.
    pub fn key_values(&self, signal: SignalId) -> impl Iterator<Item = &KeyMap<Value>> {
        self.engine.key_values(signal).map(|(_, values)| values)
    }

    pub fn invariant(&self) -> crate::types::Invariant {
        self.engine.invariant()
    }

    pub fn extract(&self, query: &SeriesQuery) -> Extract {
        self.engine.extract(query)
    }

    pub fn set_aside(&self, signals: &[SignalId]) -> Vec<(SignalId, SetAside)> {
        let lists = |signal| self.engine.all_set_aside(signal);
        signals.iter().map(|&it| (it, SetAside::merged(lists(it)))).filter(|(_, aside)| aside.count > 0).collect()
    }

    pub fn has_per(&self, signal: SignalId) -> bool {
        self.program.graph().space(signal).is_some()
    }

    pub fn is_keyed(&self, signal: SignalId) -> bool {
        self.program.graph().is_keyed(signal) && self.engine.slot(signal).is_some()
    }

    pub fn freeze(&mut self, work_ns: &mut u64) -> Result<ChangedStates, Unsaved> {
        self.freezer.freeze(&mut self.engine, work_ns)
    }

    /// Follows waves while a checkpoint is announced. An author's code is called only where its twin's is.
    pub fn plan_slices(&mut self) {
        if !self.has_own_kinds {
            self.freezer.review(&self.engine);
        }
    }

    pub fn has_slice(&self) -> bool {
        self.freezer.has_slice()
    }

    pub fn encode_slice(&mut self, work_ns: &mut u64) {
        self.freezer.encode_slice(&mut self.engine, work_ns);
    }

    /// Runs one wave. `frames` has one from each cell upstream, and then a share from each ingest shard that feeds it.
    pub fn step(
        &mut self,
        wave: Wave,
        share: &Slice,
        frames: &[Bytes],
        progress: &Progress,
        work_ns: &mut u64,
    ) -> WaveRecord {
        let (upstream, shares) = frames.split_at(self.upstream.min(frames.len()));
        self.engine.begin(wave, share.time);
        [&share.bytes].into_iter().chain(shares).for_each(|share| self.take_share(share));
        upstream.iter().for_each(|frame| import(&mut self.engine, frame));
        *work_ns += WORK_NS_PER_BYTE * frames.iter().chain([&share.bytes]).map(Bytes::len).sum::<usize>() as u64;

        let (graph, exports) = (self.program.graph(), &self.exports);
        let [downstream @ .., dated, reactors, sources] = &mut self.parts[..] else {
            unreachable!("there are three at least")
        };
        progress.begin(wave, self.surge.timeouts());
        let disputed = std::mem::take(&mut self.starts).iter().find(|it| it.differs_here(graph)).map(|it| it.reactor);
        self.engine.run(&mut |signal, value| {
            if graph.is_source(signal) {
                return codec::put_change(sources, signal, value);
            }
            *work_ns += graph.cost_hint_ns(signal);
            if let Value::Keys(delta) = value {
                progress.key_bytes.fetch_add(delta.as_bytes().len() as u64, Relaxed);
            }
            codec::put_change(reactors, signal, value);
            for &part in exports.get(&signal).into_iter().flatten() {
                codec::put_change(&mut downstream[part], signal, value);
            }
        });
        self.surge.on_ran(progress.was_quick());
        for (signal, change) in self.engine.passed_on() {
            if self.has_own_kinds {
                let start = dated.len();
                codec::put_dated(dated, *signal, change);
                let hash = xxh3_64(&dated[start..]);
                dated.truncate(start);
                codec::put_change(dated, *signal, &Value::Int(hash as i64));
            }
            let readers = exports.get(signal).map_or(&[][..], |parts| parts);
            let cells = &self.program.cells[self.id as usize].downstream;
            let part_of = |key| cells.binary_search(&self.program.cell_of_key(*signal, key)).ok();
            let dealt = (readers.len() > 1).then(|| change.deal((graph, *signal), cells.len(), &part_of)).flatten();
            for &part in readers {
                codec::put_dated(&mut downstream[part], *signal, dealt.as_ref().map_or(change, |dealt| &dealt[part]));
            }
        }
        while let Some(signal) = self.fresh.pop() {
            let value = &self.engine.snapshot(signal, None).expect("a cell's fresh signals are its own");
            codec::put_change(if graph.is_source(signal) { sources } else { reactors }, signal, value);
        }
        if share.checkpoint {
            self.readings_set_aside = self.engine.set_aside_count();
        }
        WaveRecord { disputed, ..WaveRecord::of_parts(share.time, &mut self.parts) }
    }

    fn take_share(&mut self, share: &[u8]) {
        let feed_route = super::shares::feed_route(&self.program);
        for run in batch::runs(share).skip_while(|run| run.route >= feed_route) {
            let Some(slots) = self.routes.get(&run.route) else {
                let (reactors, key, cause) = super::shares::read_quarantine(run.updates);
                let reactors = reactors.to_vec();
                self.starts.retain(|it| !reactors.contains(&it.reactor) || cause.price().is_some());
                reactors.into_iter().for_each(|reactor| strike(&mut self.engine, reactor, key, cause.clone()));
                continue;
            };
            write_run(&mut self.engine, run.updates, |place| Some(slots[place]));
            if !self.is_harmless {
                self.surge.on_batch(run.route);
            }
        }
    }
}

/// Takes the news of another cell.
#[inline]
pub fn import(engine: &mut Engine, frame: &[u8]) {
    for (signal, news) in codec::news(frame) {
        let slot = engine.slot(signal).expect("a frame holds only what its cell reads");
        match news {
            News::Value(value) => engine.import(slot, value),
            News::Dated(change) => engine.import_passed(slot, *change),
        }
    }
}

/// Writes a run's updates to those of its sources that have a slot. A first pass fetches them, so that the cache misses overlap.
#[inline]
pub fn write_run<'a>(engine: &mut Engine, run: &'a [u8], slot: impl Fn(usize) -> Option<Slot>) {
    let mut updates = batch::updates(run);
    engine.set_provenance(updates.provenance);
    engine.set_sender(updates.sender);
    if updates.provenance.is_replaced {
        let held = updates.filter_map(|update| Some((slot(update.source.index())?, update.value.clone()?, update)));
        return held.for_each(|(slot, value, it)| engine.note_replaced(slot, it.key, value, it.at_ms, it.revision));
    }
    while let Some(readings) = updates.next_int_readings() {
        slot(readings.source.index()).into_iter().for_each(|slot| engine.write_int_readings(slot, readings));
    }
    let ahead = |mut updates: batch::Updates<'a>| std::iter::from_fn(move || updates.next_int());
    engine.warm(ahead(updates.clone()).filter_map(|(place, ..)| slot(place)));
    let dated = ahead(updates.clone()).take_while(|(.., at_ms)| at_ms.is_some());
    engine.warm_readings(dated.filter_map(|(place, key, ..)| Some((slot(place)?, key))));
    while let Some((place, key, int, at_ms)) = updates.next_int() {
        if let Some(slot) = slot(place) {
            engine.write_int(slot, key, int, at_ms);
        }
    }
    for update in updates {
        if let Some(slot) = slot(update.source.index()) {
            engine.write_update(slot, update);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::program::tests::stored_graph;
    use crate::program::{Genesis, PackedProgram};
    use wavefront_graph::{Graph, Kinds};
    use wavefront_workload::{Shape, Size};

    #[test]
    fn a_runner_opens_only_the_sections_around_its_cell() {
        let spec = Shape::Halvard.generate(Size { scale: 10.0, ..Size::default() }).graph;
        let graph = Graph::new(&spec, &Kinds::standard()).unwrap();
        let Genesis { program, cells, .. } = Genesis::new(graph, 100).unwrap();
        assert_eq!(program.graph().open_len(), 0);
        let opened_for = |id: usize| {
            let program = program.pack().unpack(&Kinds::standard()).unwrap();
            Cell::restore(&program, id as u32, crate::program::cell_state::open(&cells[id]).unwrap()).unwrap();
            program.graph().open_len()
        };
        let mut opened: Vec<usize> = (0..cells.len()).map(opened_for).collect();
        opened.sort_unstable();
        assert!(opened[opened.len() / 2] < program.graph().len() / 4, "{opened:?}");
    }

    #[test]
    fn a_cell_of_a_stored_program_starts() {
        let (graph, stored) = (stored_graph(), include_bytes!("../../tests/data/folded-program"));
        let program = postcard::from_bytes::<PackedProgram>(stored).unwrap().unpack(graph.kinds()).unwrap();
        let made = Genesis::new(graph, 1).unwrap();
        let cell = Cell::restore(&program, 0, crate::program::cell_state::open(&made.cells[0]).unwrap()).unwrap();
        assert_eq!(cell.snapshot(program.graph().find("twice").unwrap(), None), Some(Value::Int(0)));
    }
}
