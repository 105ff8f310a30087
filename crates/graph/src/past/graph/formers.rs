//! What the signals that can be part of a price were before edits changed them. A reader that is added later needs that.
//!
//! An edit's time is that of its first wave, so it is in the [state](crate::Outputs::redefined) of each signal that it changed.

use crate::limits::{FORMER_BYTES_MAX, FORMERS_MAX, FORMULA_SIGNALS_MAX};
use crate::past::formula::{Definition, Leaf, SavedTerm};
use crate::{ChangePlan, Graph, Merge, RuleSet, SignalId};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// Writes wait while new readers take their earlier formulas, so each formula counts as this many values of their room.
const FORMER_SIZE: usize = 256;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Former {
    pub signal: SignalId,
    /// The number of the edit that ended it.
    pub edit: u64,
    /// Its inputs are signals of this graph. `None` if it was no part of a formula, or is forgotten.
    pub(super) term: Option<SavedTerm>,
}

/// A formula as it was until an edit changed this signal.
pub(crate) struct FormerFormula {
    pub signal: SignalId,
    pub edit: u64,
    pub definition: Definition,
    pub sources: Vec<SignalId>,
}

/// The terms of a formula as they were before an edit.
struct FormerWalk<'a> {
    graph: &'a Graph,
    edit: u64,
    terms: Vec<SavedTerm>,
    places: BTreeMap<SignalId, Option<u32>>,
}

impl Graph {
    /// Oldest first.
    pub(in crate::past) fn formers_of(&self, id: SignalId) -> &[Former] {
        let rest = &self.past.formers[self.past.formers.partition_point(|former| former.signal < id)..];
        &rest[..rest.partition_point(|former| former.signal == id)]
    }

    /// The earlier formulas of a signal that is one now, oldest first.
    pub(in crate::past) fn former_formulas(&self, id: SignalId) -> Vec<FormerFormula> {
        let (mut formulas, mut walk) = (Vec::new(), FormerWalk::before(self, id, u64::MAX));
        while let Some(later) = walk.take() {
            let formers = later.places.keys().flat_map(|&member| self.formers_of(member));
            let last = formers.filter(|former| former.edit < later.edit).max_by_key(|former| former.edit);
            let Some(&Former { signal, edit, .. }) = last else { break };
            walk = FormerWalk::before(self, id, edit)
                .filter(|_| formulas.len() < FORMERS_MAX.min(self.dated_room() / FORMER_SIZE));
            let definition = walk.as_ref().map_or(Definition::UNKNOWN, |walk| Definition(walk.terms.clone()));
            let sources = walk.iter().flat_map(|walk| walk.places.keys().copied()).filter(|&it| self.is_source(it));
            formulas.push(FormerFormula { signal, edit, definition, sources: sources.collect() });
        }
        formulas.reverse();
        formulas
    }

    /// What is known of a formula before the last [untraced](super::untraced) edit, with the time of that.
    /// A `last` source has its updates, whatever else it was. Any other old signal leaves nothing known.
    pub(in crate::past) fn untraced_formula(&self, id: SignalId) -> Option<(u64, Definition)> {
        let FormerWalk { mut terms, places, .. } = FormerWalk::before(self, id, 0)?;
        let mut until_ms = None;
        for (member, place) in places {
            let Some(time_ms) = self.untraced_until_ms(member) else { continue };
            match &mut terms[place? as usize] {
                SavedTerm::Source(leaf) if leaf.merge == Merge::Last => leaf.unwritten = crate::Value::forgotten(),
                _ => return Some((time_ms, Definition::UNKNOWN)),
            }
            until_ms = Some(time_ms);
        }
        Some((until_ms?, Definition(terms)))
    }

    /// With the ids of its inputs in place of their places.
    fn term(&self, id: SignalId) -> Option<SavedTerm> {
        if self.is_source(id) {
            let leaf = || SavedTerm::Source(Leaf::new(self.name(id), self.source_setup(id)));
            return (self.merge(id) != Merge::Sum).then(leaf);
        }
        self.setup(id).is_stateless(self.rule_set()).then_some(())?;
        let is_small = BTreeSet::from_iter(self.inputs(id)).len() < FORMULA_SIGNALS_MAX;
        is_small.then(|| SavedTerm::of_reactor(self.setup(id), self.inputs(id).iter().map(|input| input.0).collect()))
    }

    /// This graph's count of edits must include the one from the `old` graph.
    pub(in crate::past) fn with_formers_after(self, old: &Graph, plan: &ChangePlan) -> Self {
        if self.rule_set() == RuleSet::Two {
            return self;
        }
        // Any other signal of the same name tells nothing of the old one's values.
        let heir = |was: SignalId| {
            let are_reactors = |id| !self.is_source(id) && !old.is_source(was);
            let goes_on = |id| are_reactors(id) && self.value_type(id) == old.value_type(was);
            self.find(old.name(was)).filter(|&id| self.inherits(id, old, was) || goes_on(id))
        };
        let renumbered = |mut term: SavedTerm| {
            for input in term.inputs_mut() {
                *input = heir(SignalId(*input))?.0;
            }
            Some(term)
        };
        let names = [&plan.retuned, &plan.rewired, &plan.replaced, &plan.migrated].into_iter().flatten();
        let changed = names.filter_map(|name| old.find(name));
        let mut formers = Vec::new();
        for was in BTreeSet::from_iter(changed.chain(old.past.formers.iter().map(|former| former.signal))) {
            let Some(signal) = self.find(old.name(was)) else { continue };
            let (kept, edit, now) = (old.formers_of(was), self.edits(), self.term(signal));
            let goes_on = heir(was).is_some() && self.value_type(signal) == old.value_type(was);
            // Without its state, the times of the earlier edits are lost.
            if !goes_on || (!self.inherits(signal, old, was) && (!kept.is_empty() || now.is_none())) {
                formers.push(Former { signal, edit, term: None });
                continue;
            }
            let Some(now) = now else {
                formers.extend(kept.last().map(|last| Former { signal, term: None, ..*last }));
                continue;
            };
            formers.extend(kept.iter().map(|it| Former { signal, term: it.term.clone().and_then(renumbered), ..*it }));
            let term = old.term(was).and_then(renumbered);
            formers.extend((term != Some(now)).then_some(Former { signal, edit, term }));
        }
        self.with_formers(formers)
    }

    /// Keeps the newest that fit, and of the others only that there were some.
    pub(in crate::past) fn with_formers(mut self, mut formers: Vec<Former>) -> Self {
        formers.retain(|former| former.signal.index() < self.len());
        formers.sort_by_key(|former| (std::cmp::Reverse(former.edit), former.signal));
        let (mut bytes, mut counts) = (0, BTreeMap::<SignalId, usize>::new());
        formers.retain_mut(|Former { signal, term, .. }| {
            let count = counts.entry(*signal).or_default();
            if *count > FORMERS_MAX {
                return false;
            }
            bytes += term.as_ref().map_or(0, |term| postcard::to_stdvec(term).expect("text and values encode").len());
            let fits = |term: &mut SavedTerm| {
                matches!(term, SavedTerm::Source(_)) == self.is_source(*signal)
                    && term.inputs_mut().iter().all(|&input| (input as usize) < self.len())
            };
            term.take_if(|term| bytes > FORMER_BYTES_MAX || *count == FORMERS_MAX || !fits(term));
            *count = if term.is_some() { *count + 1 } else { usize::MAX };
            true
        });
        formers.sort_by_key(|former| (former.signal, former.edit));
        self.past.formers = formers;
        self
    }
}

impl<'a> FormerWalk<'a> {
    /// `None` if the signal was no formula then, or that is forgotten.
    fn before(graph: &'a Graph, id: SignalId, edit: u64) -> Option<Self> {
        let mut walk = Self { graph, edit, terms: Vec::new(), places: BTreeMap::new() };
        walk.add(id).map(|_| walk)
    }

    fn add(&mut self, id: SignalId) -> Option<u32> {
        if let Some(&place) = self.places.get(&id) {
            return place;
        }
        self.places.insert(id, None);
        (self.places.len() <= FORMULA_SIGNALS_MAX).then_some(())?;
        let former = self.graph.formers_of(id).iter().find(|former| former.edit >= self.edit);
        let mut term = former.map_or_else(|| self.graph.term(id), |former| former.term.clone())?;
        for input in term.inputs_mut() {
            *input = self.add(SignalId(*input))?;
        }
        self.terms.push(term);
        let place = Some(self.terms.len() as u32 - 1);
        self.places.insert(id, place);
        place
    }
}
