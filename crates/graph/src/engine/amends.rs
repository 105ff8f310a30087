//! Sends a correction to the reactors that [counted](crate::counted) its reading, and takes it back from the others.

use super::{Engine, Owned};
use crate::formula::name_hash;
use crate::limits::DUE_LEAD_MS;
use crate::{Amend, Change, Graph, SignalId, Value};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub(super) struct Amends {
    /// By a signal's slot, the places of the reactors that have a tenure of it.
    holders: BTreeMap<u32, Vec<u32>>,
    /// Whether the reactors have been told how the graph lists their inputs.
    is_in_step: bool,
    /// Those of the open wave, by the reactor's place and the signal's slot.
    waiting: BTreeMap<(u32, u32), Vec<Amend>>,
    /// The reactors that got any in the last wave, each with the signal that made them.
    pub made: BTreeSet<(SignalId, SignalId)>,
}

impl Amends {
    pub fn new(graph: &Graph, reactors: &[Owned], slot_of: impl Fn(SignalId) -> usize) -> Self {
        let mut amends = Self::default();
        for (owned, place) in reactors.iter().zip(0..) {
            graph.tenured(owned.id).for_each(|it| amends.holders.entry(slot_of(it) as u32).or_default().push(place));
        }
        amends
    }

    #[inline]
    pub fn follows(&self, slot: u32) -> bool {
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

impl Engine {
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
        for owned in &mut self.reactors {
            let (tenures, counted) = (self.graph.tenures_of(owned.id), &mut owned.runner.counted);
            if tenures.is_empty() {
                self.unsaved.insert_all(counted.take().map(|_| owned.slot).as_slice());
                continue;
            }
            let (counted, listed) = (counted.get_or_insert_default(), self.graph.times_listed(owned.id));
            let (mut inputs, mut has_changed) = (BTreeSet::new(), false);
            for tenure in tenures {
                let (input, times) = (name_hash(self.graph.name(tenure.input)), listed.get(&tenure.input));
                let newest_ms = || match self.graph.is_source(tenure.input) {
                    true => self.memories.get(self.ids.get_index_of(&tenure.input)?)?.memory.newest_ms(),
                    false => Some(self.time.time_ms.max(self.time.clock_ms()) + DUE_LEAD_MS),
                };
                has_changed |= counted.follow(input, tenure.times_before, times.copied().unwrap_or(0), newest_ms);
                inputs.insert(input);
            }
            if counted.keep_only(&inputs) || has_changed {
                self.unsaved.insert(owned.slot);
            }
        }
    }

    /// For changes that a signal which is [followed](Amends::follows) has made together.
    #[inline(never)]
    pub(super) fn amend(&mut self, slot: u32, changes: &[&Change<Value>]) {
        let input = self.graph.name(self.ids[slot as usize]);
        for &place in self.amends.holders[&slot].iter().filter(|_| !changes.is_empty()) {
            let owned = &mut self.reactors[place as usize];
            let counted = owned.runner.counted.as_mut().expect("it follows its tenures");
            let amends = counted.take(input, changes, self.time.clock_ms());
            if !amends.is_empty() {
                self.amends.waiting.entry((place, slot)).or_default().extend(amends);
                self.marked.insert(owned.wake_edge);
                self.amends.made.insert((owned.id, self.ids[slot as usize]));
            }
            self.unsaved.insert(owned.slot);
        }
    }

    /// Once a reactor has passed on all of this wave's.
    pub(super) fn amend_increments(&mut self, slot: u32) {
        if self.amends.follows(slot) {
            let changes = Vec::from_iter(self.board.changes(&self.board.signals[slot as usize]).cloned());
            self.amend(slot, &Vec::from_iter(&changes));
        }
    }

    /// Before the sources are settled, when only imports have been touched.
    pub(super) fn amend_imports(&mut self) {
        if !self.amends.holders.is_empty() {
            BTreeSet::from_iter(self.touched.clone()).into_iter().for_each(|slot| self.amend_increments(slot));
        }
    }
}
