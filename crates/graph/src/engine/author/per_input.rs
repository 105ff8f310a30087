//! State that belongs to one input of a list.

use super::former_inputs::Trial;
use super::former_inputs::{FORGETS, PRESENT};
use super::ports::reads::EachInput;
use crate::types::hashes::name_hash;
use crate::{Data, InputView, InputsView, Wave};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// A field for a reactor that keeps something for each input. It follows inputs by name when the graph changes.
#[derive(Default, Serialize, Deserialize)]
pub struct PerInput<S> {
    name_hashes: Vec<[u8; 8]>,
    states: Vec<S>,
}

impl<S: Clone + Default> PerInput<S> {
    /// The states, by [`index`](crate::InputView::index). Call it in every run, before any early return.
    /// An input that was added starts from `Default`, and the state of one that was removed is dropped.
    pub fn of<T: Data, R: EachInput, P>(&mut self, inputs: &InputsView<T, R>, wave: &Wave<P>) -> &mut [S] {
        inputs.note(PRESENT | FORGETS);
        match inputs.trial() {
            Trial::None => {}
            Trial::Changes(_) => self.states.resize_with(self.states.len().max(1), S::default),
            Trial::Forgetting => *self = Self::default(),
        }
        if wave.inputs_are_new() {
            let mut old: BTreeMap<_, _> = self.name_hashes.drain(..).zip(self.states.drain(..)).collect();
            self.name_hashes.extend(inputs.listed().map(|input| name_hash(input.name()).to_le_bytes()));
            // A state may be large, so it is cloned only for an input that is listed again.
            let mut places = BTreeMap::new();
            for (place, hash) in self.name_hashes.iter().enumerate() {
                let first = *places.entry(hash).or_insert(place);
                let again = self.states.get(first).cloned();
                self.states.push(again.or_else(|| old.remove(hash)).unwrap_or_default());
            }
        }
        &mut self.states
    }

    /// The inputs that a change of the graph has added since the last call of [`of`](Self::of).
    pub(crate) fn joined<'a, T: Data, R: EachInput, P>(
        &self,
        inputs: &InputsView<'a, T, R>,
        wave: &Wave<P>,
    ) -> Vec<InputView<'a, T, R>> {
        if !wave.inputs_are_new() || wave.is_start() {
            return Vec::new();
        }
        let known: BTreeSet<_> = self.name_hashes.iter().collect();
        inputs.iter().filter(|input| !known.contains(&name_hash(input.name()).to_le_bytes())).collect()
    }

    /// In place of [`of`](Self::of), where each place in the list has a state of its own. Gives those that no longer
    /// have one, with the hashes of their inputs' names.
    pub(crate) fn relist<'a, T: Data, R: EachInput>(
        &mut self,
        inputs: &InputsView<'a, T, R>,
        mut join: impl FnMut(InputView<'a, T, R>) -> S,
    ) -> Vec<(u64, VecDeque<S>)> {
        let mut old = BTreeMap::<_, VecDeque<_>>::new();
        for (hash, state) in self.name_hashes.drain(..).zip(self.states.drain(..)) {
            old.entry(hash).or_default().push_back(state);
        }
        for input in inputs.iter() {
            let hash = name_hash(input.name()).to_le_bytes();
            self.name_hashes.push(hash);
            self.states.push(old.get_mut(&hash).and_then(VecDeque::pop_front).unwrap_or_else(|| join(input)));
        }
        old.into_iter().map(|(hash, states)| (u64::from_le_bytes(hash), states)).collect()
    }

    /// By the hash of its name, that of each input's first place.
    pub(crate) fn first_states(&self) -> BTreeMap<u64, &S> {
        self.name_hashes.iter().map(|&hash| u64::from_le_bytes(hash)).zip(&self.states).rev().collect()
    }

    pub(crate) fn states_mut(&mut self) -> &mut [S] {
        &mut self.states
    }

    pub(crate) fn map<U>(self, convert: impl FnMut(S) -> U) -> PerInput<U> {
        PerInput { name_hashes: self.name_hashes, states: self.states.into_iter().map(convert).collect() }
    }
}
