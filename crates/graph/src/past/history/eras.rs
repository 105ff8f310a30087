//! The definitions that an input has had, so that a change of the graph does not reach into the past.

use crate::past::formula::{Definition, Leaf, OldFormula, Tuner};
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;

/// In each, `None` stands for an input that is no formula.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Eras {
    pub present: Option<Definition>,
    /// Oldest first.
    earlier: VecDeque<DefinitionEra>,
    /// Those before this time are forgotten.
    first_ms: u64,
    /// Of the present one, once that has ended with the upgrade.
    #[serde(skip)]
    last_formula: std::cell::OnceCell<Option<OldFormula>>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct DefinitionEra {
    pub end_ms: u64,
    pub definition: Option<Definition>,
    #[serde(skip)]
    formula: std::cell::OnceCell<Option<OldFormula>>,
}

impl DefinitionEra {
    /// `None` if it had none, or the program no longer has one of its kinds.
    pub fn formula(&self, tuner: Option<&Tuner>) -> Option<&OldFormula> {
        self.formula.get_or_init(|| self.definition.as_ref()?.formula(tuner?)).as_ref()
    }
}

impl Eras {
    /// The present one ends at this time. It keeps `count` earlier ones.
    pub fn begin(&mut self, definition: Option<Definition>, time_ms: u64, count: usize) {
        let definition = std::mem::replace(&mut self.present, definition);
        self.earlier.push_back(DefinitionEra { end_ms: time_ms, definition, formula: Default::default() });
        for era in self.earlier.drain(..self.earlier.len().saturating_sub(count)) {
            self.first_ms = era.end_ms;
        }
    }

    /// Oldest first.
    pub fn earlier(&self) -> impl DoubleEndedIterator<Item = &DefinitionEra> {
        self.earlier.iter()
    }

    pub fn last(&self) -> Option<&DefinitionEra> {
        self.earlier.back()
    }

    /// Lets the present one begin earlier, but not before the last did.
    pub fn end_last_by(&mut self, time_ms: u64) {
        let start_ms = self.earlier.iter().nth_back(1).map_or(self.first_ms, |era| era.end_ms);
        self.earlier.back_mut().into_iter().for_each(|era| era.end_ms = era.end_ms.min(time_ms.max(start_ms)));
    }

    pub fn first_ms(&self) -> u64 {
        self.first_ms
    }

    /// `None` if it is not known, and `Some(None)` if the input was no formula then.
    pub fn formula_at(&self, at_ms: u64, tuner: impl FnOnce() -> Tuner) -> Option<Option<&OldFormula>> {
        let (definition, formula) =
            self.at(at_ms).map_or((&self.present, &self.last_formula), |era| (&era.definition, &era.formula));
        match definition {
            _ if self.has_forgotten(at_ms) => None,
            Some(definition) => formula.get_or_init(|| definition.formula(&tuner())).as_ref().map(Some),
            None => Some(None),
        }
    }

    pub fn has_forgotten(&self, at_ms: u64) -> bool {
        at_ms < self.first_ms
    }

    /// `None` for the present one.
    pub fn at(&self, at_ms: u64) -> Option<&DefinitionEra> {
        self.earlier.get(self.earlier.partition_point(|era| era.end_ms <= at_ms))
    }

    pub fn leaves(&self) -> impl Iterator<Item = &Leaf> {
        self.earlier.iter().flat_map(|era| &era.definition).chain(&self.present).flat_map(Definition::leaves)
    }

    pub fn definitions_mut(&mut self) -> impl Iterator<Item = &mut Definition> {
        self.earlier.iter_mut().flat_map(|era| &mut era.definition).chain(&mut self.present)
    }

    /// Gives a source another hash in the earlier definitions.
    pub fn rename(&mut self, name_hash: u64, new_hash: u64) {
        for era in &mut self.earlier {
            era.formula.take();
            let leaves = era.definition.iter_mut().flat_map(Definition::leaves_mut);
            leaves.filter(|leaf| leaf.name_hash == name_hash).for_each(|leaf| leaf.name_hash = new_hash);
        }
    }
}
