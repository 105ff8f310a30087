//! Evaluates a part of a graph, wave by wave, at a cost that follows what changed.
//!
//! Every input of every owned reactor is an *edge*, numbered in topological order. A signal with news marks the edges
//! that read it. A wave takes the marks in rising order, which gives both the next reactor to run and its changed
//! inputs. Each reactor has one more edge, before its inputs, that is marked to run it without news.

mod build;
mod marks;
mod source;

use crate::author::reactor::Moment;
use crate::graph::tables::Lists;
use crate::live::{Live, SlotNames, UpdateLog, Wires};
use crate::runner::Runner;
use crate::{Graph, Reading, SignalId, Value};
use indexmap::IndexSet;
use marks::Marks;
use rustc_hash::FxBuildHasher;
use serde::{Deserialize, Serialize};
use source::Source;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

/// All that is saved of one signal between two waves.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignalState {
    pub value: Value,
    /// Empty for a reactor that another engine owns.
    #[serde(with = "state_bytes")]
    pub state: Vec<u8>,
    /// A running hash of a reactor's outputs and their waves.
    pub trail: u32,
}

/// Copies the bytes at once, where serde would visit each.
mod state_bytes {
    use serde::{Deserialize, Deserializer, Serializer};

    pub fn serialize<S: Serializer>(bytes: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(bytes)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<u8>, D::Error> {
        bytes::Bytes::deserialize(deserializer).map(Vec::from)
    }
}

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
    signals: Vec<Live>,
    sources: Vec<Source>,
    /// The owned ones, rising.
    reactors: Vec<Owned>,
    /// For each slot, the edges that read it.
    readers: Lists<u32>,
    /// For each edge, the slot that it reads and its place in `reactors`.
    edge_slots: Vec<u32>,
    edge_reactors: Vec<u32>,
    /// Times, each with a place in `reactors`.
    wakes: BTreeSet<(u64, u32)>,

    // The rest is empty between waves, but for marks that a restore or a quarantine left.
    written: Marks,
    marked: Marks,
    log: UpdateLog,
    /// The first dated update and all after it. They wait for the wave's time, which decides if a date is believed.
    waiting: Vec<(u32, Reading<Value>)>,
    /// The slots to clear when the wave ends.
    touched: Vec<u32>,
    changed_edges: Vec<u32>,
}

struct Owned {
    runner: Runner,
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
    #[inline]
    pub fn write(&mut self, Slot(slot): Slot, key: u64, value: Value, at_ms: Option<u64>) {
        let (source, signal) = (&mut self.sources[slot as usize], &mut self.signals[slot as usize]);
        self.written.insert(slot);
        signal.tally(&value);
        if at_ms.is_none() && self.waiting.is_empty() {
            source.merge(key, &value);
        } else if source.is_read() {
            self.waiting.push((slot, Reading { value: value.clone(), key, at_ms }));
        }
        if source.is_logged {
            signal.log(&mut self.log, Reading { value, key, at_ms });
        }
    }

    /// Gives the value to which another engine's reactor changed in the next wave.
    #[inline]
    pub fn import(&mut self, Slot(slot): Slot, value: Value) {
        debug_assert!(slot as usize >= self.sources.len(), "sources are written, not imported");
        self.publish(slot, value);
    }

    /// Runs one wave, and reports each owned signal that changed, in rising order.
    /// `running` holds the id of the reactor at work, and `u32::MAX` afterwards.
    pub fn run(&mut self, wave: u64, time_ms: u64, running: &AtomicU32, changed: &mut dyn FnMut(SignalId, &Value)) {
        self.settle_sources(time_ms, changed);
        for &(_, reactor) in self.wakes.iter().take_while(|(wake_ms, _)| *wake_ms <= time_ms) {
            self.marked.insert(self.reactors[reactor as usize].wake_edge);
        }
        let mut floor = 0;
        while let Some(edge) = self.marked.first(floor) {
            let place = self.edge_reactors[edge as usize] as usize;
            let Owned { slot, end_edge, .. } = self.reactors[place];
            let id = self.ids[slot as usize];
            self.changed_edges.clear();
            self.marked.drain_below(edge, end_edge, &mut self.changed_edges);
            running.store(id.0, Ordering::Relaxed);
            let value = self.evaluate(place, Moment::wave(wave, time_ms));
            if self.publish(slot, value) {
                let (value, trail) = (&self.signals[slot as usize].value, &mut self.reactors[place].trail);
                *trail = extend_trail(*trail, wave, value);
                changed(id, value);
            }
            floor = end_edge;
        }
        running.store(u32::MAX, Ordering::Relaxed);
        self.touched.drain(..).for_each(|slot| self.signals[slot as usize].end_wave());
        self.log.clear();
    }

    fn settle_sources(&mut self, time_ms: u64, changed: &mut dyn FnMut(SignalId, &Value)) {
        for (slot, reading) in self.waiting.drain(..) {
            self.sources[slot as usize].merge_dated(&reading, time_ms);
        }
        let start = self.touched.len();
        self.written.drain_below(0, self.sources.len() as u32, &mut self.touched);
        for place in start..self.touched.len() {
            let slot = self.touched[place] as usize;
            self.readers.get(slot).iter().for_each(|&edge| self.marked.insert(edge));
            let differs = (self.sources[slot].int().and_then(|int| self.signals[slot].set_source_int(int)))
                .unwrap_or_else(|| self.sources[slot].is_read() && self.set(slot, self.source_value(slot)));
            if differs && self.sources[slot].is_owned {
                changed(self.ids[slot], &self.signals[slot].value);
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

    /// Runs a reactor on `changed_edges`.
    #[inline]
    fn evaluate(&mut self, place: usize, moment: Moment) -> Value {
        let reactor = &mut self.reactors[place];
        let wires = Wires {
            signals: &self.signals,
            log: &self.log,
            names: &(&*self.graph, &self.ids),
            slots: &self.edge_slots[reactor.wake_edge as usize + 1..reactor.end_edge as usize],
            changed: self.changed_edges.strip_prefix(&[reactor.wake_edge]).unwrap_or(&self.changed_edges),
            first_edge: reactor.wake_edge + 1,
            has_errors: reactor.errors > 0,
        };
        let old_wake_ms = reactor.runner.wake_ms();
        let outcome = reactor.runner.run(wires, moment);
        if reactor.runner.wake_ms() != old_wake_ms {
            old_wake_ms.map(|wake_ms| self.wakes.remove(&(wake_ms, place as u32)));
            self.wakes.extend(reactor.runner.wake_ms().map(|wake_ms| (wake_ms, place as u32)));
        }
        outcome.unwrap_or_else(|error| error.into_value(self.graph.name(self.ids[reactor.slot as usize])))
    }

    /// Sets a reactor's value, and marks its readers if it differs.
    #[inline]
    fn publish(&mut self, slot: u32, value: Value) -> bool {
        let differs = self.set(slot as usize, value);
        if differs {
            self.touched.push(slot);
            self.readers.get(slot as usize).iter().for_each(|&edge| self.marked.insert(edge));
        }
        differs
    }

    #[inline]
    fn set(&mut self, slot: usize, value: Value) -> bool {
        if self.signals[slot].value.is_error() != value.is_error() {
            self.count_error(slot, if value.is_error() { 1 } else { -1 });
        }
        self.signals[slot].set(value)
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
        self.sources.get(slot).is_none_or(Source::is_read).then(|| &self.signals[slot].value)
    }

    /// Every signal that has a [`value`](Self::value) here, rising. Copies of a source save the same as its owner.
    pub fn save(&self) -> Vec<(SignalId, SignalState)> {
        let mut reactors = self.reactors.iter().peekable();
        let mut saved = Vec::with_capacity(self.ids.len());
        for (slot, &id) in self.ids.iter().enumerate() {
            let (state, trail) = match (self.sources.get(slot), reactors.next_if(|owned| owned.slot as usize == slot)) {
                (Some(source), _) if !source.is_read() => continue,
                (Some(source), _) => (source.save(self.graph.source_setup(id)), 0),
                (None, Some(owned)) => (owned.runner.save(self.graph.setup(id)), owned.trail),
                (None, None) => (Vec::new(), 0),
            };
            saved.push((id, SignalState { value: self.signals[slot].value.clone(), state, trail }));
        }
        saved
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
