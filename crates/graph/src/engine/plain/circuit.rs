//! The engine of the present rules. A wave costs what has changed in it.
//!
//! Every input of every owned reactor is an *edge*, numbered in topological order. A signal with news marks the edges
//! that read it. A wave takes the marks in rising order, which gives both the next reactor to run and its changed
//! inputs. Each reactor has one more edge, before its inputs, that is marked to run it without news. After its inputs
//! come *hidden* edges, for its former inputs and for the signals behind its prices.
//!
//! Sources that the same `Tally` lists read alike are counted together as they are written. Such a list has one edge for
//! each of these *tallies*, and none for the sources.

use super::facts::Holdings;
use super::taps::Feeding;
use super::{Alarm, AlarmRun, Marks, Outputs, Passed, Slot};
use crate::Stoppage;
use crate::engine::author::reactor::Moment;
use crate::engine::keyed::KeyedCircuit;
use crate::engine::live::{Board, Tallied, Wires};
use crate::engine::runner::{Call, Outcome, Runner};
use crate::model::graph::tables::Lists;
use crate::types::guard::{Watch, on_signal};
use crate::{Change, Graph, Sender, SetAside, SignalId, Value};
use std::collections::BTreeSet;
use std::sync::Arc;

/// So many changes keep their room from one wave to the next in any case.
const LOG_ROOM: usize = 8 << 10;

pub(crate) struct Circuit {
    pub(super) held: Holdings,
    pub(super) board: Board,
    pub(super) keyed: KeyedCircuit,
    /// The slots, rising, that only stand for parts. They have no state.
    pub(super) bare: Vec<u32>,
    /// Both by source.
    pub(super) inlets: Vec<Inlet>,
    /// The last wave in which its value changed, if that is read here.
    pub(super) source_changes: Vec<u64>,
    /// The owned ones, rising.
    pub(super) reactors: Vec<Owned>,
    /// For each slot, the edges that its updates and new values mark.
    pub(super) readers: Lists<u32>,
    /// For each slot, the edges that [hear](Hears) of its other news.
    pub(super) followers: Lists<u32>,
    /// For each edge, the slot that it reads and its place in `reactors`.
    pub(super) edge_slots: Vec<u32>,
    pub(super) edge_reactors: Vec<u32>,
    pub(super) edge_hears: Vec<Hears>,
    /// Past the end of `feedings` for an edge that carries no amounts.
    pub(super) edge_feedings: Vec<u32>,
    pub(super) feedings: Vec<Feeding>,
    /// Times, each with a place in `reactors`.
    pub(super) wakes: BTreeSet<(u64, u32)>,
    /// Of the updates that are being written.
    pub(super) sender: Sender,
    pub(super) passed_on: Vec<(SignalId, Passed)>,
    /// The reactors that ran for a hidden edge in the last wave, each with that edge's signal.
    pub(super) amended: BTreeSet<(SignalId, SignalId)>,
    /// The slots whose states may have changed since they were last saved.
    pub(super) unsaved: Marks,

    // The rest is empty between waves, but for marks that a restore or a quarantine left.
    pub(super) written: Marks,
    /// The sources, rising, whose value a change of the graph has changed.
    pub(super) retuned: Vec<u32>,
    /// The errors that a test gives to sources.
    pub(super) failures: Vec<(u32, Value)>,
    pub(super) tallied: Vec<u32>,
    /// By tally.
    pub(super) dated_parts: Vec<DatedPart>,
    pub(super) marked: Marks,
    /// The slots to clear when the wave ends.
    pub(super) touched: Vec<u32>,
    pub(super) changed_edges: Vec<u32>,
    /// What a source has made of a fact, or what the reactor that has just run passes on.
    pub(super) changes: Vec<Change<Value>>,
}

/// What is done with a source's updates.
#[derive(Clone, Copy)]
pub(super) struct Inlet {
    /// Past the end of the tallies if it is in none.
    pub tally: u32,
    pub is_owned: bool,
    /// It has its value here, or is read other than through its tally.
    pub is_watched: bool,
    /// Something needs each undated update. Dated changes are always logged.
    pub is_logged: bool,
    /// It has [more facts](super::facts::SignalFacts) than its series.
    pub has_facts: bool,
    /// Its updates go to its parts. It is also watched and logged, so that no other source need look at this.
    pub is_keyed: bool,
}

/// The part of a tally that has dates, and the sources that made it.
#[derive(Clone, Default)]
pub(super) struct DatedPart {
    pub tallied: Tallied,
    pub sources: Vec<u32>,
}

/// The news of a signal for which an edge is marked, beside its updates.
#[derive(Clone, Copy, Default)]
pub(crate) struct Hears {
    /// A source's value that changes without an update, as with a new `initial`.
    pub value: bool,
    /// A source's dated changes, and what a reactor passes on.
    pub amounts: bool,
    /// That dated readings or an edit have moved it.
    pub marks: bool,
}

pub(super) struct Owned {
    pub runner: Runner,
    pub id: SignalId,
    pub slot: u32,
    /// Its inputs' edges follow this one, up to `hidden_edge`.
    pub wake_edge: u32,
    pub hidden_edge: u32,
    pub end_edge: u32,
    /// How many of its inputs are errors.
    pub errors: u32,
    pub outputs: Outputs,
    pub alarm: Alarm,
    pub duties: Duties,
}

/// What the engine does for a reactor beside running it.
#[derive(Clone, Copy, Default)]
pub(super) struct Duties {
    /// Some of its edges carry amounts, or are hidden.
    pub gathers: bool,
    /// It takes whole updates, and never a part of one.
    pub counts: bool,
    /// What it gathers is what it passes on.
    pub relays: bool,
    pub passes_on: bool,
    /// Its readers must hear when dated readings move it.
    pub marks: bool,
    pub has_facts: bool,
    pub has_fault: bool,
    /// Whether its price rests on its own meters, once the graph has been asked.
    pub prices_itself: Option<bool>,
}

impl Owned {
    fn set_aside(&self) -> Option<&SetAside> {
        on_signal(self.id, || self.runner.set_aside())
    }
}

impl Circuit {
    pub fn graph(&self) -> &Arc<Graph> {
        &self.held.graph
    }

    #[inline]
    pub fn slot(&self, id: SignalId) -> Option<Slot> {
        self.held.slot(id).map(Slot)
    }

    /// Where in `reactors` an owned reactor is.
    pub(super) fn place(&self, id: SignalId) -> Option<usize> {
        self.reactors.binary_search_by_key(&id, |owned| owned.id).ok()
    }

    #[inline]
    pub fn import(&mut self, Slot(slot): Slot, value: Value) {
        debug_assert!(slot as usize >= self.inlets.len(), "sources are written, not imported");
        let differs = match value {
            Value::Int(int) => self.set_int(slot as usize, int),
            Value::Keys(delta) => return self.keyed.import(self.held.ids[slot as usize], &delta),
            value => self.set(slot as usize, value),
        };
        if differs {
            self.announce(slot);
        }
    }

    pub fn run(&mut self, changed: &mut dyn FnMut(SignalId, &Value)) {
        self.settle_imports();
        if self.keyed.is_empty() {
            self.settle_sources(changed)
        } else {
            self.settle_all_sources(changed)
        }
        if self.held.is_edit_wave {
            self.wake_for_edit();
        }
        for due in self.held.time.due().into_iter().filter(|due| !due.is_empty()) {
            for &(_, reactor) in self.wakes.range((*due.start(), 0)..=(*due.end(), u32::MAX)) {
                self.marked.insert(self.reactors[reactor as usize].wake_edge);
            }
        }
        let (watch, mut floor) = (Watch::of_this_thread(), 0);
        loop {
            let next = self.marked.first(floor).map(|edge| (edge, self.edge_reactors[edge as usize] as usize));
            if let Some(keyed) = self.keyed.next_id()
                && next.is_none_or(|(_, place)| keyed <= self.reactors[place].id)
            {
                watch.set_signal(Some(keyed));
                self.run_keyed(changed);
                continue;
            }
            let Some((edge, place)) = next else { break };
            let Owned { id, end_edge, duties, .. } = self.reactors[place];
            self.changed_edges.clear();
            self.marked.drain_below(edge, end_edge, |edge| self.changed_edges.push(edge));
            if self.held.is_edit_wave {
                self.skip_jumps(place);
            }
            if !duties.gathers || self.gather(place) {
                watch.set_signal(Some(id));
                self.run_reactor(place, changed);
            }
            floor = end_edge;
        }
        watch.set_signal(None);
        self.end_wave();
    }

    #[inline(always)]
    fn run_reactor(&mut self, place: usize, changed: &mut dyn FnMut(SignalId, &Value)) {
        let Owned { id, slot, alarm, duties, .. } = self.reactors[place];
        let (wake_ms, last_change) = (self.reactors[place].runner.wake_ms(), self.reactors[place].outputs.last_change);
        let has_changed = self.evaluate(place, Moment::wave(self.held.wave, self.held.time));
        if has_changed {
            self.announce(slot);
            let value = &self.board.signals[slot as usize].value;
            self.reactors[place].outputs.note(self.held.wave, value);
            changed(id, value);
        } else {
            self.unsaved.insert(slot);
        }
        if alarm != Alarm::None && (has_changed || self.reactors[place].runner.wake_ms() != wake_ms) {
            self.note_rise(place, wake_ms);
        }
        if duties.passes_on | duties.marks | duties.has_facts | self.held.is_edit_wave {
            self.pass_on(place, wake_ms, last_change);
        }
        if duties.gathers {
            self.board.intake.clear();
            self.board.amends.clear();
        }
    }

    fn end_wave(&mut self) {
        for slot in self.touched.drain(..) {
            self.board.signals[slot as usize].end_wave();
            self.unsaved.insert(slot);
        }
        if std::mem::take(&mut self.board.has_dates) {
            for &tally in &self.tallied {
                self.board.amounts[tally as usize].clear();
                let part = &mut self.dated_parts[tally as usize];
                part.tallied = Tallied::default();
                part.sources.clear();
            }
        }
        self.tallied.drain(..).for_each(|tally| self.board.tallies[tally as usize] = Tallied::default());
        // A year of prices in one wave must not keep megabytes in every engine that reads them.
        let room = LOG_ROOM.max(4 * self.board.log.len());
        self.board.log.clear();
        self.board.log.shrink_to(room);
        self.keyed.end_wave();
        self.held.end_wave();
    }

    fn note_rise(&mut self, place: usize, old_wake_ms: Option<u64>) {
        let Owned { id, slot, wake_edge, alarm, ref runner, ref mut outputs, .. } = self.reactors[place];
        let value_of = |slot: u32| &self.board.signals[slot as usize].value;
        let level = (alarm == Alarm::OnALevel).then(|| value_of(self.edge_slots[wake_edge as usize + 1]));
        let (&Holdings { ref graph, wave, time, .. }, wakes_ms) = (&self.held, [old_wake_ms, runner.wake_ms()]);
        outputs.note_rise(AlarmRun { graph, id, wave, time, level, value: value_of(slot), wakes_ms });
    }

    /// Runs a reactor on `changed_edges`, and tells whether its value changed.
    #[inline(always)]
    pub(super) fn evaluate(&mut self, place: usize, moment: Moment) -> bool {
        let reactor = &mut self.reactors[place];
        self.held.running = reactor.id;
        let wires = Wires {
            board: &self.board,
            names: &self.held,
            slots: &self.edge_slots[reactor.wake_edge as usize + 1..reactor.hidden_edge as usize],
            changed: self.changed_edges.strip_prefix(&[reactor.wake_edge]).unwrap_or(&self.changed_edges),
            first_edge: reactor.wake_edge + 1,
            has_errors: (reactor.errors > 0) | reactor.duties.has_fault,
        };
        let (slot, old_wake_ms) = (reactor.slot as usize, reactor.runner.wake_ms());
        let passed = (reactor.duties.passes_on && !moment.is_start).then_some(&mut self.changes);
        let mut call = Call { wires, moment, shown: &self.board.signals[slot].value, other: None, passed };
        let outcome = reactor.runner.run(&mut call);
        if reactor.runner.wake_ms() != old_wake_ms {
            old_wake_ms.map(|wake_ms| self.wakes.remove(&(wake_ms, place as u32)));
            self.wakes.extend(reactor.runner.wake_ms().map(|wake_ms| (wake_ms, place as u32)));
        }
        match outcome {
            Outcome::Same => false,
            Outcome::Int(int) => self.set_int(slot, int),
            Outcome::Other => {
                let value = call.into_value(self.held.graph.name(reactor.id));
                self.set(slot, value)
            }
        }
    }

    /// Marks the readers of a signal whose value changed.
    #[inline(always)]
    pub(super) fn announce(&mut self, slot: u32) {
        self.touched.push(slot);
        self.marked.insert_all(self.readers.get(slot as usize));
    }

    pub(super) fn mark_followers(&mut self, slot: u32, hears: impl Fn(Hears) -> bool) {
        let edges = self.followers.get(slot as usize).iter().filter(|&&edge| hears(self.edge_hears[edge as usize]));
        edges.for_each(|&edge| self.marked.insert(edge));
    }

    #[inline]
    pub(super) fn set_int(&mut self, slot: usize, int: i64) -> bool {
        self.board.signals[slot].set_int(int).unwrap_or_else(|| self.set(slot, Value::Int(int)))
    }

    #[inline(never)]
    pub(super) fn set(&mut self, slot: usize, value: Value) -> bool {
        if self.board.signals[slot].value.is_error() != value.is_error() {
            for &edge in self.readers.get(slot) {
                let errors = &mut self.reactors[self.edge_reactors[edge as usize] as usize].errors;
                *errors = errors.wrapping_add_signed(if value.is_error() { 1 } else { -1 });
            }
        }
        self.board.signals[slot].set(value)
    }

    pub fn value_near(&self, id: SignalId, next: &mut usize) -> Option<&Value> {
        let ids = &self.held.ids;
        let slot = if ids.get(*next) == Some(&id) { *next } else { ids.place(id)? };
        *next = slot + 1;
        (slot >= self.inlets.len() || self.held.sources.is_read(slot as u32)).then(|| &self.board.signals[slot].value)
    }

    pub fn runner(&self, id: SignalId) -> Option<&Runner> {
        Some(&self.reactors[self.place(id)?].runner)
    }

    pub fn amended_by(&self, reactor: SignalId) -> impl Iterator<Item = SignalId> {
        self.amended.range((reactor, SignalId(0))..=(reactor, SignalId(u32::MAX))).map(|&(_, signal)| signal)
    }

    pub fn set_aside(&self, id: SignalId) -> Option<&SetAside> {
        let aside = match self.place(id) {
            Some(place) => self.reactors[place].set_aside(),
            None => self.held.sources.aside(self.held.slot(id).filter(|_| self.held.graph.is_source(id))?),
        };
        aside.filter(|aside| aside.count > 0)
    }

    pub fn lapsed(&self, id: SignalId) -> Option<&SetAside> {
        Some(&self.held.facts.get(&self.held.slot(id)?)?.lapsed).filter(|aside| aside.count > 0)
    }

    pub fn set_aside_count(&self) -> u64 {
        let sources = (0..).zip(&self.inlets).filter(|(_, inlet)| inlet.is_owned);
        let reactors = self.reactors.iter().map(Owned::set_aside);
        let plain = sources.map(|(slot, _)| self.held.sources.aside(slot)).chain(reactors).flatten();
        let plain = plain.chain(self.held.graph.unwired().filter_map(|id| self.lapsed(id)));
        plain.chain(self.keyed.set_aside().map(|(_, aside)| aside)).map(|aside| aside.count).sum()
    }

    pub fn quarantine(&mut self, reactor: SignalId, cause: &Stoppage) {
        let graph = &self.held.graph;
        if let Some(part) = graph.part(reactor) {
            return self.keyed.quarantine(part, graph.name(part.signal), None, cause);
        }
        let Some(place) = self.place(reactor) else { return };
        let owned = &mut self.reactors[place];
        self.unsaved.insert(owned.slot);
        owned.runner.quarantine(cause);
        self.marked.insert_all(cause.price().is_none().then_some(owned.wake_edge).as_slice());
    }
}
