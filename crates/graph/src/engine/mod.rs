//! Evaluates a part of a graph, wave by wave, at a cost that follows what changed.
//!
//! Every input of every owned reactor is an *edge*, numbered in topological order. A signal with news marks the edges
//! that read it. A wave takes the marks in rising order, which gives both the next reactor to run and its changed
//! inputs. Each reactor has one more edge, before its inputs, that is marked to run it without news.
//!
//! Sources that the same `Tally` lists read are counted together as they are written. Such a list has one edge for
//! each of these *tallies*, and none for the sources.

mod build;
mod marks;
mod save;
mod source;

use crate::author::reactor::Moment;
use crate::graph::tables::Lists;
use crate::live::{Board, SlotNames, Tallied, Wires, as_int};
use crate::runner::{Call, Outcome, Runner};
use crate::{Graph, Reading, SignalId, Value, WaveTime, limits};
use indexmap::IndexSet;
use marks::Marks;
use rustc_hash::FxBuildHasher;
pub use save::{SignalState, Unsaved};
use source::{DateTable, Source};
use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

/// Where one engine holds a signal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Slot(u32);

/// Holds the signals that it owns and those that its reactors read.
///
/// For each wave, call [`write`](Self::write) and [`import`](Self::import) any number of times, and then
/// [`run`](Self::run). Call [`save`](Self::save) only between waves.
pub struct Engine {
    graph: Arc<Graph>,
    /// Rising, so sources come first. An id's index is its slot.
    ids: IndexSet<SignalId, FxBuildHasher>,
    board: Board,
    /// All three by source.
    inlets: Vec<Inlet>,
    sources: Vec<Source>,
    dates: DateTable,
    /// The owned ones, rising.
    reactors: Vec<Owned>,
    /// For each slot, the edges that read it.
    readers: Lists<u32>,
    /// For each edge, the slot that it reads and its place in `reactors`.
    edge_slots: Vec<u32>,
    edge_reactors: Vec<u32>,
    /// Times, each with a place in `reactors`.
    wakes: BTreeSet<(u64, u32)>,
    /// Dates up to this one were believed in the last wave, and so will be in the next.
    believed_ms: u64,

    // The rest is empty between waves, but for marks that a restore or a quarantine left.
    written: Marks,
    tallied: Vec<u32>,
    marked: Marks,
    /// Updates dated after `believed_ms`, and all later ones of their sources. The wave's time decides on their dates.
    waiting: Vec<(u32, Reading<Value>)>,
    /// The slots to clear when the wave ends.
    touched: Vec<u32>,
    changed_edges: Vec<u32>,
}

/// What is done with a source's updates.
#[derive(Clone, Copy)]
struct Inlet {
    /// Past the end of the tallies if it is in none.
    tally: u32,
    is_owned: bool,
    /// It is owned, or read other than through its tally.
    is_watched: bool,
    /// Some reader wants each update.
    is_logged: bool,
}

struct Owned {
    runner: Runner,
    id: SignalId,
    slot: u32,
    /// Its inputs' edges follow this one, up to `end_edge`.
    wake_edge: u32,
    end_edge: u32,
    /// How many of its inputs are errors.
    errors: u32,
    trail: u32,
}

impl Engine {
    pub fn graph(&self) -> &Arc<Graph> {
        &self.graph
    }

    #[inline]
    pub fn slot(&self, id: SignalId) -> Option<Slot> {
        self.ids.get_index_of(&id).map(|slot| Slot(slot as u32))
    }

    /// Adds an update to the next wave. The slot is a source's, and the value has passed [`Graph::admit`].
    #[inline(always)]
    pub fn write(&mut self, slot: Slot, key: u64, value: Value, at_ms: Option<u64>) {
        match value {
            Value::Int(int) => self.write_int(slot, key, int, at_ms),
            value if self.count(slot.0, as_int(&value)).is_watched => {
                self.write_reading(slot.0, Reading { value, key, at_ms })
            }
            _ => {}
        }
    }

    /// [`write`](Self::write) without a [`Value`], whose trip through memory would stall each cache miss on the last.
    #[inline(always)]
    pub fn write_int(&mut self, Slot(slot): Slot, key: u64, int: i64, at_ms: Option<u64>) {
        let inlet = self.count(slot, int);
        if !inlet.is_watched {
            return;
        }
        let source = &mut self.sources[slot as usize];
        if inlet.is_logged || !source.can_merge_now(at_ms, self.believed_ms) {
            self.write_reading(slot, Reading { value: Value::Int(int), key, at_ms });
        } else if at_ms.is_none_or(|at_ms| source.takes(key, at_ms, self.dates.of(slot as usize))) {
            source.merge_int(key, int);
        }
    }

    /// Fetches what writing to these sources will touch. So short a loop keeps many cache misses under way at once.
    #[inline]
    pub fn warm(&self, slots: impl Iterator<Item = Slot>) {
        let watched = slots.filter(|&Slot(slot)| self.inlets[slot as usize].is_watched);
        std::hint::black_box(watched.fold(0, |any, Slot(slot)| any | self.sources[slot as usize].update_count));
    }

    #[inline(always)]
    fn count(&mut self, slot: u32, int: i64) -> Inlet {
        let inlet = self.inlets[slot as usize];
        if let Some(tally) = self.board.tallies.get_mut(inlet.tally as usize) {
            if tally.count == 0 {
                self.tallied.push(inlet.tally);
            }
            tally.add(int);
        }
        if inlet.is_watched {
            self.written.insert(slot);
            self.sources[slot as usize].update_count += 1;
        }
        inlet
    }

    #[inline(never)]
    fn write_reading(&mut self, slot: u32, reading: Reading<Value>) {
        let source = &mut self.sources[slot as usize];
        if source.can_merge_now(reading.at_ms, self.believed_ms) {
            self.merge(slot as usize, &reading, reading.at_ms);
        } else if source.is_read() {
            source.is_waiting = true;
            self.waiting.push((slot, reading.clone()));
        }
        if self.inlets[slot as usize].is_logged {
            self.board.log(slot, reading);
        }
    }

    fn merge(&mut self, slot: usize, reading: &Reading<Value>, believed_at_ms: Option<u64>) {
        let source = &mut self.sources[slot];
        if believed_at_ms.is_none_or(|at_ms| source.takes(reading.key, at_ms, self.dates.of(slot))) {
            source.merge(reading.key, &reading.value);
        }
    }

    /// Gives the value to which another engine's reactor changed in the next wave.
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

    /// Runs one wave, and reports each owned signal that changed, in rising order.
    /// `running` holds the id of the reactor at work, and `u32::MAX` afterwards.
    pub fn run(
        &mut self,
        wave: u64,
        time: impl Into<WaveTime>,
        running: &AtomicU32,
        changed: &mut dyn FnMut(SignalId, &Value),
    ) {
        let time = time.into();
        self.settle_sources(time.time_ms, changed);
        for due in time.due() {
            for &(_, reactor) in self.wakes.range((*due.start(), 0)..=(*due.end(), u32::MAX)) {
                self.marked.insert(self.reactors[reactor as usize].wake_edge);
            }
        }
        let mut floor = 0;
        while let Some(edge) = self.marked.first(floor) {
            let place = self.edge_reactors[edge as usize] as usize;
            let Owned { id, slot, end_edge, .. } = self.reactors[place];
            self.changed_edges.clear();
            self.marked.drain_below(edge, end_edge, |edge| self.changed_edges.push(edge));
            running.store(id.0, Ordering::Relaxed);
            if self.evaluate(place, Moment::wave(wave, time)) {
                self.announce(slot);
                let (value, trail) = (&self.board.signals[slot as usize].value, &mut self.reactors[place].trail);
                *trail = extend_trail(*trail, wave, value);
                changed(id, value);
            }
            floor = end_edge;
        }
        running.store(u32::MAX, Ordering::Relaxed);
        self.touched.drain(..).for_each(|slot| self.board.signals[slot as usize].end_wave());
        self.tallied.drain(..).for_each(|tally| self.board.tallies[tally as usize] = Tallied::default());
        self.board.log.clear();
    }

    fn settle_sources(&mut self, time_ms: u64, changed: &mut dyn FnMut(SignalId, &Value)) {
        for (slot, reading) in std::mem::take(&mut self.waiting) {
            self.sources[slot as usize].is_waiting = false;
            self.merge(slot as usize, &reading, reading.trusted_at_ms(time_ms));
        }
        self.believed_ms = time_ms.saturating_add(limits::CLOCK_LEAD_MS_MAX);
        for &tally in &self.tallied {
            self.marked.insert_all(self.readers.get(self.ids.len() + tally as usize));
        }
        let start = self.touched.len();
        if let Some(first) = self.written.first(0) {
            self.written.drain_below(first, self.sources.len() as u32, |slot| self.touched.push(slot));
        }
        for place in start..self.touched.len() {
            let slot = self.touched[place] as usize;
            self.marked.insert_all(self.readers.get(slot));
            self.board.signals[slot].update_count = std::mem::take(&mut self.sources[slot].update_count);
            let differs = match self.sources[slot].int() {
                Some(int) => self.set_int(slot, int),
                None => self.sources[slot].is_read() && self.set(slot, self.source_value(slot)),
            };
            if differs && self.inlets[slot].is_owned {
                changed(self.ids[slot], &self.board.signals[slot].value);
            }
        }
    }

    fn source_value(&self, slot: usize) -> Value {
        match self.sources[slot].value() {
            Some(Ok(value)) => value,
            Some(Err(error)) => error.into_value(self.graph.name(self.ids[slot])),
            None => self.graph.initial(self.ids[slot]).clone(),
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
        let mut call = Call { wires, moment, shown: &self.board.signals[slot].value, other: None };
        let outcome = reactor.runner.run(&mut call);
        if reactor.runner.wake_ms() != old_wake_ms {
            old_wake_ms.map(|wake_ms| self.wakes.remove(&(wake_ms, place as u32)));
            self.wakes.extend(reactor.runner.wake_ms().map(|wake_ms| (wake_ms, place as u32)));
        }
        match outcome {
            Outcome::Same => false,
            Outcome::Int(int) => self.set_int(slot, int),
            Outcome::Other => self.set(slot, call.into_value(self.graph.name(self.ids[slot]))),
        }
    }

    /// Marks the readers of a reactor that changed.
    #[inline]
    fn announce(&mut self, slot: u32) {
        self.touched.push(slot);
        self.marked.insert_all(self.readers.get(slot as usize));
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

    /// `None` for a signal that is not held, and for another engine's source of which only the updates are read.
    pub fn value(&self, id: SignalId) -> Option<&Value> {
        let slot = self.ids.get_index_of(&id)?;
        self.sources.get(slot).is_none_or(Source::is_read).then(|| &self.board.signals[slot].value)
    }

    /// From the next wave on, the reactor's value is this error and its code is never called again.
    /// Does nothing if it is not owned here, or is in quarantine already.
    pub fn quarantine(&mut self, reactor: SignalId, cause: &str) {
        let Some(Slot(slot)) = self.slot(reactor) else { return };
        if let Ok(place) = self.reactors.binary_search_by_key(&slot, |owned| owned.slot) {
            self.reactors[place].runner.quarantine(cause);
            self.marked.insert(self.reactors[place].wake_edge);
        }
    }
}

impl SlotNames for (&Graph, &IndexSet<SignalId, FxBuildHasher>) {
    fn name(&self, slot: u32) -> &str {
        self.0.name(self.1[slot as usize])
    }
}

#[inline]
fn extend_trail(trail: u32, wave: u64, value: &Value) -> u32 {
    const ODD: u64 = 0x9E37_79B9_7F4A_7C15;
    let mixed = (u64::from(trail) ^ wave.rotate_left(32)).wrapping_mul(ODD) ^ value.stable_hash();
    ((mixed ^ mixed >> 32).wrapping_mul(ODD) >> 32) as u32
}
