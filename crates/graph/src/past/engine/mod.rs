//! Evaluates a part of a graph, wave by wave, at a cost that follows what changed.
//!
//! Every input of every owned reactor is an *edge*, numbered in topological order. A signal with news marks the edges
//! that read it. A wave takes the marks in rising order, which gives both the next reactor to run and its changed
//! inputs. Each reactor has one more edge, before its inputs, that is marked to run it without news.
//!
//! Sources that the same `Tally` lists read are counted together as they are written. Such a list has one edge for
//! each of these *tallies*, and none for the sources.

mod amends;
mod build;
mod former_prices;
mod formers;
mod joining;
mod save;
pub(super) mod source;
mod write;

use crate::engine::author::reactor::Moment;
use crate::engine::live::{Board, Tallied, Wires};
use crate::engine::plain::{Alarm, AlarmRun, Marks, Outputs, Passed, SignalState, Slot, on_reactor};
use crate::engine::runner::{Call, Outcome, Runner};
use crate::model::graph::tables::Lists;
use crate::model::source::dates::{self, DateTable};
use crate::past::graph::Passing;
use crate::past::graph::uses::Wants;
use crate::types::guard::{Watch, on_signal};
use crate::{Change, Graph, SetAside, SignalId, Value, WaveTime};
use amends::OldAmends;
use indexmap::IndexSet;
pub(crate) use joining::ANY_KEY;
use rustc_hash::FxBuildHasher;
use source::OldSource;
pub(crate) use source::convert_readings;
use std::collections::BTreeSet;
use std::sync::Arc;
use write::Remembered;

/// Holds the signals that it owns and those that its reactors read.
///
/// For each wave, call [`begin`](Self::begin), then [`write`](Self::write) and [`import`](Self::import) any number of
/// times, and then [`run`](Self::run). Call [`save`](Self::save) only between waves.
pub struct OldEngine {
    graph: Arc<Graph>,
    /// Rising, so sources come first. An id's index is its slot.
    ids: IndexSet<SignalId, FxBuildHasher>,
    board: Board,
    /// All five by source.
    inlets: Vec<OldInlet>,
    sources: Vec<OldSource>,
    /// The last wave in which its value changed, if that is read here.
    source_changes: Vec<u64>,
    dates: DateTable,
    memories: Vec<Remembered>,
    /// The times from which sources have held readings due, each with the source's slot.
    held: BTreeSet<(u64, u32)>,
    amends: OldAmends,
    redefined: formers::Redefined,
    former_prices: former_prices::FormerPricePlaces,
    /// The slots of the reactors whose updates are increments.
    incrementing: Vec<u32>,
    /// The owned ones, rising.
    reactors: Vec<OldOwned>,
    /// For each slot, the edges that read it.
    readers: Lists<u32>,
    /// For each edge, the slot that it reads, its place in `reactors`, and the news that marks it.
    edge_slots: Vec<u32>,
    edge_reactors: Vec<u32>,
    edge_wants: Vec<Wants>,
    /// Times, each with a place in `reactors`.
    wakes: BTreeSet<(u64, u32)>,
    /// Of the open wave, or else the last.
    wave: u64,
    time: WaveTime,
    /// That of an undated update, or 0 in a wave of format 1.
    stamp: u64,
    /// Until the first wave of format 2, the time of the last of format 1, if there was one.
    last_old_wave_ms: Option<u64>,
    /// Of the updates that are being written.
    provenance: crate::Provenance,
    passed_on: Vec<(SignalId, Passed)>,
    /// The slots whose states may have changed since they were last saved.
    unsaved: Marks,

    // The rest is empty between waves, but for marks that a restore or a quarantine left.
    written: Marks,
    /// The sources, rising, whose value a change of the graph has changed.
    retuned: Vec<u32>,
    tallied: Vec<u32>,
    marked: Marks,
    /// The slots to clear when the wave ends.
    touched: Vec<u32>,
    changed_edges: Vec<u32>,
    /// What the reactor that has just run passes on.
    passed: Vec<Change<Value>>,
}

/// What is done with a source's updates.
#[derive(Clone, Copy)]
struct OldInlet {
    /// Past the end of the tallies if it is in none.
    tally: u32,
    is_owned: bool,
    /// It is owned, or read other than through its tally.
    is_watched: bool,
    /// Some reader wants each update.
    is_logged: bool,
    /// So an undated update may not be the newest.
    has_readings: bool,
}

struct OldOwned {
    runner: Runner,
    id: SignalId,
    slot: u32,
    /// Its inputs' edges follow this one, up to `end_edge`.
    wake_edge: u32,
    end_edge: u32,
    /// How many of its inputs are errors.
    errors: u32,
    outputs: Outputs,
    alarm: Alarm,
    passing: Passing,
}

impl OldOwned {
    fn set_aside(&self) -> Option<&SetAside> {
        on_signal(self.id, || self.runner.set_aside())
    }
}

impl OldEngine {
    pub fn graph(&self) -> &Arc<Graph> {
        &self.graph
    }

    #[inline]
    pub fn slot(&self, id: SignalId) -> Option<Slot> {
        self.ids.get_index_of(&id).map(|slot| Slot(slot as u32))
    }

    /// Gives the value to which another engine's reactor changed in the open wave.
    #[inline]
    pub fn import(&mut self, Slot(slot): Slot, value: Value) {
        debug_assert!(slot as usize >= self.sources.len(), "sources are written, not imported");
        let differs = match value {
            Value::Int(int) => self.set_int(slot as usize, int),
            value => self.set(slot as usize, value),
        };
        if differs {
            self.announce(slot);
        }
    }

    /// Runs the open wave, and reports each owned signal that changed, in rising order.
    pub fn run(&mut self, changed: &mut dyn FnMut(SignalId, &Value)) {
        let (wave, time, watch) = (self.wave, self.time, Watch::of_this_thread());
        self.amend_imports();
        self.settle_sources(changed);
        self.relay_sources();
        self.dates.end_wave(self.stamp);
        self.relay_former_prices();
        for due in time.due().into_iter().filter(|due| !due.is_empty()) {
            for &(_, reactor) in self.wakes.range((*due.start(), 0)..=(*due.end(), u32::MAX)) {
                self.marked.insert(self.reactors[reactor as usize].wake_edge);
            }
        }
        let mut floor = 0;
        while let Some(edge) = self.marked.first(floor) {
            let place = self.edge_reactors[edge as usize] as usize;
            let OldOwned { id, slot, end_edge, alarm, .. } = self.reactors[place];
            let wake_ms = self.reactors[place].runner.wake_ms();
            self.changed_edges.clear();
            self.marked.drain_below(edge, end_edge, |edge| self.changed_edges.push(edge));
            watch.set_signal(Some(id));
            if self.amends.are_waiting() {
                self.board.amends = self.amends.take(place);
            }
            if !self.former_prices.waiting.is_empty() {
                self.board.past.former_prices = self.former_prices.waiting.remove(&place).unwrap_or_default();
            }
            let has_changed = self.evaluate(place, Moment::wave(wave, time));
            self.board.past.former_prices.clear();
            self.board.amends.clear();
            if has_changed {
                self.announce(slot);
                let value = &self.board.signals[slot as usize].value;
                self.reactors[place].outputs.note(wave, value);
                changed(id, value);
            } else {
                self.unsaved.insert(slot);
            }
            if alarm != Alarm::None && (has_changed || self.reactors[place].runner.wake_ms() != wake_ms) {
                self.note_rise(place, wake_ms);
            }
            if !self.passed.is_empty() {
                self.pass_on(place);
            }
            floor = end_edge;
        }
        watch.set_signal(None);
        for slot in self.touched.drain(..) {
            self.board.signals[slot as usize].end_wave();
            self.unsaved.insert(slot);
        }
        if std::mem::take(&mut self.board.has_dates) {
            self.tallied.iter().for_each(|&tally| self.board.amounts[tally as usize].clear());
            self.board.revised.clear();
        }
        self.tallied.drain(..).for_each(|tally| self.board.tallies[tally as usize] = Tallied::default());
        self.board.log.clear();
        self.board.past.recalled.clear();
        self.board.past.recent.clear();
    }

    fn note_rise(&mut self, place: usize, old_wake_ms: Option<u64>) {
        let OldOwned { id, slot, wake_edge, alarm, ref runner, ref mut outputs, .. } = self.reactors[place];
        let value_of = |slot: u32| &self.board.signals[slot as usize].value;
        let level = (alarm == Alarm::OnALevel).then(|| value_of(self.edge_slots[wake_edge as usize + 1]));
        let (wave, time, wakes_ms) = (self.wave, self.time, [old_wake_ms, runner.wake_ms()]);
        outputs.note_rise(AlarmRun { graph: &self.graph, id, wave, time, level, value: value_of(slot), wakes_ms });
    }

    #[inline(never)]
    fn pass_on(&mut self, place: usize) {
        let OldOwned { id, slot, ref runner, .. } = self.reactors[place];
        let mut passed = std::mem::take(&mut self.passed);
        passed.extend(runner.counted.as_ref().map(|counted| counted.handovers(&passed)).unwrap_or_default());
        for change in passed.drain(..) {
            self.import_change(Slot(slot), change.clone());
            self.passed_on.push((id, change.into()));
        }
        self.passed = passed;
        self.amend_increments(slot);
    }

    /// The dated changes that owned reactors passed on in the last wave, for the engines that read those reactors.
    pub fn passed_on(&self) -> &[(SignalId, Passed)] {
        &self.passed_on
    }

    /// Those of the last wave that have a date: each owned reactor that made some, with each that read them.
    pub fn backdated(&self) -> BTreeSet<(SignalId, SignalId)> {
        let changes = self.passed_on.iter().filter_map(|(id, passed)| Some((id, passed.change()?)));
        let dated = changes.filter(|(_, change)| change.at_ms.is_some());
        let sorts = BTreeSet::from_iter(dated.map(|(id, change)| (*id, Wants::sort_of(&change))));
        let readers_of = |(id, sort): (SignalId, Wants)| {
            let edges = self.slot(id).into_iter().flat_map(|Slot(slot)| self.readers.get(slot as usize));
            let wanting = edges.filter(move |&&edge| self.edge_wants[edge as usize].has(sort));
            wanting.map(move |&edge| (id, self.reactors[self.edge_reactors[edge as usize] as usize].id))
        };
        sorts.into_iter().flat_map(readers_of).collect()
    }

    /// What a source that is held, or a reactor that is owned, has set aside.
    pub fn set_aside(&self, id: SignalId) -> Option<&SetAside> {
        let Slot(slot) = self.slot(id)?;
        let aside = match self.place(slot) {
            Some(place) => self.reactors[place].set_aside(),
            None => self.memories.get(slot as usize)?.memory.aside(),
        };
        aside.filter(|aside| aside.count > 0)
    }

    /// The rows of files that a source which is held has kept from undoing corrections.
    pub fn kept_out(&self, id: SignalId) -> Option<&SetAside> {
        let corrections = self.memories.get(self.slot(id)?.0 as usize)?.memory.corrections.as_ref();
        corrections.map(|it| &it.kept_out).filter(|list| list.count > 0)
    }

    /// Where in `reactors` an owned reactor is.
    fn place(&self, slot: u32) -> Option<usize> {
        self.reactors.binary_search_by_key(&slot, |owned| owned.slot).ok()
    }

    /// How many readings the owned signals have set aside. It looks at each that may have some.
    pub fn set_aside_count(&self) -> u64 {
        let sources = self.memories.iter().zip(&self.inlets).filter(|(_, inlet)| inlet.is_owned);
        let reactors = self.reactors.iter().map(OldOwned::set_aside);
        sources.map(|(it, _)| it.memory.aside()).chain(reactors).flatten().map(|aside| aside.count).sum()
    }

    fn settle_sources(&mut self, changed: &mut dyn FnMut(SignalId, &Value)) {
        for &tally in &self.tallied {
            self.marked.insert_all(self.readers.get(self.ids.len() + tally as usize));
        }
        let (start, mut without_updates) = (self.touched.len(), std::mem::take(&mut self.retuned));
        without_updates.retain(|&slot| !self.written.contains(slot));
        self.written.insert_all(&without_updates);
        if let Some(first) = self.written.first(0) {
            self.written.drain_below(first, self.sources.len() as u32, |slot| self.touched.push(slot));
        }
        // As in `warm`: in the loop below, each of these cache misses would wait for the last.
        let touch = |&slot: &u32| {
            let edge = self.readers.get(slot as usize).first().map_or(0, |&edge| self.edge_reactors[edge as usize]);
            edge | self.board.signals[slot as usize].update_count
        };
        std::hint::black_box(self.touched[start..].iter().map(touch).fold(0, |any, bits| any | bits));
        for place in start..self.touched.len() {
            let slot = self.touched[place] as usize;
            match without_updates.binary_search(&(slot as u32)) {
                Ok(_) => self.mark_wanting(slot as u32, Wants::VALUE),
                Err(_) => self.marked.insert_all(self.readers.get(slot)),
            }
            self.board.signals[slot].update_count = std::mem::take(&mut self.sources[slot].update_count);
            self.dates.note(slot as u32, std::mem::take(&mut self.sources[slot].undated_keys));
            let differs = match self.sources[slot].int() {
                Some(int) => self.set_int(slot, int),
                None => self.sources[slot].is_read() && self.set(slot, self.source_value(slot)),
            };
            if differs {
                self.source_changes[slot] = self.wave;
            }
            if differs && self.inlets[slot].is_owned {
                changed(self.ids[slot], &self.board.signals[slot].value);
            }
        }
    }

    fn source_value(&self, slot: usize) -> Value {
        let id = self.ids[slot];
        match self.sources[slot].value() {
            Some(Ok(value)) => value,
            Some(Err(error)) => error.into_value(self.graph.name(id)),
            None if self.graph.source_setup(id).options.starts_empty => {
                self.graph.source_setup(id).unwritten(self.graph.name(id))
            }
            None => self.graph.initial(id).clone(),
        }
    }

    /// Runs a reactor on `changed_edges`, and tells whether its value changed.
    #[inline(always)]
    fn evaluate(&mut self, place: usize, moment: Moment) -> bool {
        let reactor = &mut self.reactors[place];
        let wires = Wires {
            board: &self.board,
            names: &(&*self.graph, &self.ids),
            slots: &self.edge_slots[reactor.wake_edge as usize + 1..reactor.end_edge as usize],
            changed: self.changed_edges.strip_prefix(&[reactor.wake_edge]).unwrap_or(&self.changed_edges),
            first_edge: reactor.wake_edge + 1,
            has_errors: reactor.errors > 0,
        };
        let (slot, old_wake_ms) = (reactor.slot as usize, reactor.runner.wake_ms());
        let mut call = Call { wires, moment, shown: &self.board.signals[slot].value, other: None, passed: None };
        if reactor.passing.own || reactor.passing.sources {
            reactor.passing.open(&mut call, &mut self.passed);
        }
        let outcome = reactor.runner.run(&mut call);
        if reactor.runner.wake_ms() != old_wake_ms {
            old_wake_ms.map(|wake_ms| self.wakes.remove(&(wake_ms, place as u32)));
            self.wakes.extend(reactor.runner.wake_ms().map(|wake_ms| (wake_ms, place as u32)));
        }
        match outcome {
            Outcome::Same => false,
            Outcome::Int(int) => self.set_int(slot, int),
            Outcome::Other => {
                let value = call.into_value(self.graph.name(self.ids[slot]));
                self.set(slot, value)
            }
        }
    }

    /// Marks the readers of a reactor that changed.
    #[inline(always)]
    fn announce(&mut self, slot: u32) {
        self.touched.push(slot);
        self.marked.insert_all(self.readers.get(slot as usize));
    }

    fn mark_wanting(&mut self, slot: u32, news: Wants) {
        let edges = self.readers.get(slot as usize).iter().filter(|&&edge| self.edge_wants[edge as usize].has(news));
        edges.for_each(|&edge| self.marked.insert(edge));
    }

    #[inline]
    fn set_int(&mut self, slot: usize, int: i64) -> bool {
        self.board.signals[slot].set_int(int).unwrap_or_else(|| self.set(slot, Value::Int(int)))
    }

    #[inline(never)]
    fn set(&mut self, slot: usize, value: Value) -> bool {
        if self.board.signals[slot].value.is_error() != value.is_error() {
            self.count_error(slot, if value.is_error() { 1 } else { -1 });
        }
        self.board.signals[slot].set(value)
    }

    #[cold]
    fn count_error(&mut self, slot: usize, step: i32) {
        for &edge in self.readers.get(slot) {
            let errors = &mut self.reactors[self.edge_reactors[edge as usize] as usize].errors;
            *errors = errors.wrapping_add_signed(step);
        }
    }

    /// For many signals in order, which then need no search. `next` is kept from one call to the next.
    #[doc(hidden)]
    pub fn value_near(&self, id: SignalId, next: &mut usize) -> Option<&Value> {
        let slot = if self.ids.get_index(*next) == Some(&id) { *next } else { self.ids.get_index_of(&id)? };
        *next = slot + 1;
        self.sources.get(slot).is_none_or(OldSource::is_read).then(|| &self.board.signals[slot].value)
    }

    pub fn runner(&self, id: SignalId) -> Option<&Runner> {
        Some(&self.reactors[self.place(self.slot(id)?.0)?].runner)
    }

    /// From the next wave on, the reactor's value is this error and its code is never called again.
    /// Does nothing if it is not owned here, or is in quarantine already.
    pub fn quarantine(&mut self, reactor: SignalId, cause: &crate::Stoppage) {
        let Some(Slot(slot)) = self.slot(reactor) else { return };
        if let Some(place) = self.place(slot) {
            self.unsaved.insert(slot);
            self.reactors[place].runner.quarantine(cause);
            self.marked.insert_all(cause.price().is_none().then_some(self.reactors[place].wake_edge).as_slice());
        }
    }
}
