//! Sends a correction to the reactors that [counted](crate::past::counted) its reading, and takes it back from the others.

use super::{OldEngine, OldOwned};
use crate::limits::DUE_LEAD_MS;
use crate::past::counted::{Counted, End};
use crate::types::hashes::name_hash;
use crate::{Amend, Amending, Change, Graph, SignalId, Tenure, Value};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub(super) struct OldAmends {
    /// By a signal's slot, the places of the reactors that have a tenure of it.
    holders: BTreeMap<u32, Vec<u32>>,
    /// By a source's slot, the places of the `register` and `energy` reactors that have lost it.
    relayed: BTreeMap<u32, Vec<u32>>,
    /// Whether the reactors have been told how the graph lists their inputs.
    is_in_step: bool,
    /// Those of the open wave, by the reactor's place and the signal's slot.
    waiting: BTreeMap<(u32, u32), Vec<Amend>>,
    /// The reactors that got any in the last wave, each with the signal that made them.
    pub made: BTreeSet<(SignalId, SignalId)>,
}

impl OldAmends {
    pub fn new(graph: &Graph, reactors: &[OldOwned], slot_of: impl Fn(SignalId) -> usize) -> Self {
        let mut amends = Self::default();
        for (owned, place) in reactors.iter().zip(0..) {
            let mut listed = None;
            for input in graph.tenured(owned.id) {
                let places = match graph.is_source(input) && graph.keeps_samples(owned.id) {
                    true if listed.get_or_insert_with(|| graph.times_listed(owned.id)).contains_key(&input) => continue,
                    true => &mut amends.relayed,
                    false => &mut amends.holders,
                };
                places.entry(slot_of(input) as u32).or_default().push(place);
            }
        }
        amends
    }

    /// The slots of the sources of which each change is needed.
    pub fn relayed(&self) -> impl Iterator<Item = u32> {
        self.relayed.keys().copied()
    }

    #[inline]
    fn follows(&self, slot: u32) -> bool {
        self.holders.contains_key(&slot)
    }

    #[inline]
    pub fn are_waiting(&self) -> bool {
        !self.waiting.is_empty()
    }

    /// Reactors run in the order of their places.
    #[inline(never)]
    pub fn take(&mut self, place: usize) -> Vec<Amend> {
        let mut next = || self.waiting.first_entry().filter(|it| it.key().0 as usize == place).map(|it| it.remove());
        std::iter::from_fn(&mut next).flatten().collect()
    }
}

impl OldEngine {
    /// The signals that made amends to an owned reactor in the last wave.
    #[doc(hidden)]
    pub fn amended_by(&self, reactor: SignalId) -> impl Iterator<Item = SignalId> {
        self.amends.made.range((reactor, SignalId(0))..=(reactor, SignalId(u32::MAX))).map(|&(_, input)| input)
    }

    /// Before the first wave's updates, so that all which came under earlier graphs is known.
    pub(super) fn follow_tenures(&mut self) {
        if std::mem::replace(&mut self.amends.is_in_step, true) {
            return;
        }
        self.follow_latecomers();
        let (wave, clock_ms) = (self.wave, self.time.clock_ms());
        let of_increments = End { wave, clock_ms, newest_ms: self.time.time_ms.max(clock_ms) + DUE_LEAD_MS };
        let mut readers = self.tenured_readers();
        for (owned, place) in self.reactors.iter_mut().zip(0..) {
            if owned.runner.is_outdated() && self.graph.keeps_samples(owned.id) {
                let names = self.graph.tenured(owned.id).map(|input| Amend::naming(self.graph.name(input)));
                self.amends.waiting.entry((place, 0)).or_default().extend(names);
            }
            let (tenures, counted) = (self.graph.tenures_of(owned.id), &mut owned.runner.counted);
            let readers = readers.remove(&owned.id).unwrap_or_default();
            if tenures.is_empty() && readers.is_empty() {
                self.unsaved.insert_all(counted.take().map(|_| owned.slot).as_slice());
                continue;
            }
            let (counted, listed) = (counted.get_or_insert_default(), self.graph.times_listed(owned.id));
            let (mut inputs, mut has_changed) = (BTreeSet::new(), counted.follow_readers(&readers, of_increments));
            for tenure in tenures {
                let (input, times) = (name_hash(self.graph.name(tenure.input)), listed.get(&tenure.input));
                let end = || {
                    if !self.graph.is_source(tenure.input) {
                        return Some(of_increments);
                    }
                    let newest_ms = self.memories.get(self.ids.get_index_of(&tenure.input)?)?.memory.newest_ms()?;
                    Some(End { wave, clock_ms, newest_ms })
                };
                has_changed |= counted.follow(input, tenure.times_before, times.copied().unwrap_or(0), end);
                inputs.insert(input);
            }
            if counted.keep_only(&inputs) || has_changed {
                self.unsaved.insert(owned.slot);
            }
        }
    }

    /// By owned reactor, those that have a tenure of it: the hash of each one's name, and its times at first and now.
    fn tenured_readers(&self) -> BTreeMap<SignalId, Vec<(u64, u32, u32)>> {
        let mut readers = BTreeMap::<_, Vec<_>>::new();
        let is_owned = |id| self.reactors.binary_search_by_key(&id, |owned| owned.id).is_ok();
        for tenures in self.graph.tenures().chunk_by(|one, next| one.reactor == next.reactor) {
            let mut listed = None;
            for &Tenure { reactor, input, times_before } in tenures.iter().filter(|it| is_owned(it.input)) {
                let times = listed.get_or_insert_with(|| self.graph.times_listed(reactor)).get(&input).copied();
                let reader = (name_hash(self.graph.name(reactor)), times_before, times.unwrap_or(0));
                readers.entry(input).or_default().push(reader);
            }
        }
        readers
    }

    /// Every copy of a source notes them, whoever reads it here.
    fn follow_latecomers(&mut self) {
        let tenured = BTreeSet::from_iter(self.graph.tenures().iter().map(|tenure| tenure.input));
        for slot in 0..self.sources.len() {
            let edits = tenured.contains(&self.ids[slot]).then(|| self.graph.edits());
            if self.memories.get(slot).and_then(|it| it.memory.latecomers.as_ref()).map(|it| it.edits) != edits {
                let memory = &mut self.remembered(slot as u32).memory;
                let (newest_ms, known) = (memory.newest_ms().unwrap_or(0), memory.latecomers.take());
                memory.latecomers = edits.map(|edits| known.unwrap_or_default().under(edits, newest_ms));
                self.unsaved.insert(slot as u32);
            }
        }
    }

    /// For a source's new reading or correction.
    #[inline]
    pub(super) fn amend_reading(&mut self, slot: u32, change: &Change<Value>) {
        let latecomers = self.memories[slot as usize].memory.latecomers.as_mut();
        let came = latecomers.and_then(|latecomers| latecomers.take(change, self.wave));
        if change.old.is_some() && self.amends.follows(slot) {
            self.amend(slot, |counted, name| counted.correct(name, change, came));
        }
    }

    /// Once a reactor has passed on all of this wave's.
    pub(super) fn amend_increments(&mut self, slot: u32) {
        if self.amends.follows(slot) {
            let changes = Vec::from_iter(self.board.logged(&self.board.signals[slot as usize]).cloned());
            let clock_ms = self.time.clock_ms();
            self.amend(slot, |counted, name| counted.take(name, &changes, clock_ms));
        }
    }

    #[inline(never)]
    fn amend(&mut self, slot: u32, amends: impl Fn(&mut Counted, &str) -> Vec<Amend>) {
        let input = self.ids[slot as usize];
        for &place in &self.amends.holders[&slot] {
            let owned = &mut self.reactors[place as usize];
            let amends = amends(owned.runner.counted.as_mut().expect("it follows its tenures"), self.graph.name(input));
            if !amends.is_empty() {
                self.amends.waiting.entry((place, slot)).or_default().extend(amends);
                self.marked.insert(owned.wake_edge);
                self.amends.made.insert((owned.id, input));
            }
            self.unsaved.insert(owned.slot);
        }
    }

    /// Once the sources are settled.
    pub(super) fn relay_sources(&mut self) {
        for &slot in self.touched.iter().take_while(|_| !self.amends.relayed.is_empty()) {
            let (input, signal) = (self.ids[slot as usize], &self.board.signals[slot as usize]);
            for &place in self.amends.relayed.get(&slot).into_iter().flatten() {
                let owned = &self.reactors[place as usize];
                for change in self.board.changes(signal).cloned() {
                    let amend = Amend { input: self.graph.name(input).into(), change, sort: Amending::Relays };
                    self.amends.waiting.entry((place, slot)).or_default().push(amend);
                    self.marked.insert(owned.wake_edge);
                    self.amends.made.insert((owned.id, input));
                }
            }
        }
    }

    /// Before the sources are settled, when only imports have been touched.
    pub(super) fn amend_imports(&mut self) {
        if !self.amends.holders.is_empty() {
            BTreeSet::from_iter(self.touched.clone()).into_iter().for_each(|slot| self.amend_increments(slot));
        }
    }
}
