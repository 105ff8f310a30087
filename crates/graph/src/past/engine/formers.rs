//! Dates the edits that have [changed a part of a price](crate::past::graph::formers), and tells new readers of them.

use super::build::{Saved, recall};
use super::{OldEngine, SignalState};
use crate::past::formula::Definition;
use crate::past::history::Earlier;
use crate::{GraphError, RuleSet, SignalId};
use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

#[derive(Default)]
pub(super) struct Redefined {
    /// By slot: see [`Outputs::redefined`](super::Outputs::redefined).
    times: BTreeMap<u32, Vec<(u64, u64)>>,
    /// The slots whose last edit has had no wave yet.
    undated: Vec<u32>,
}

impl Redefined {
    #[inline]
    pub fn of(&self, slot: usize) -> Option<Box<[(u64, u64)]>> {
        self.times.get(&(slot as u32)).map(|times| times[..].into())
    }
}

impl OldEngine {
    /// Takes the times out of the states, by slot.
    pub(super) fn take_redefinitions(&mut self, states: &mut [Option<SignalState>]) {
        for (slot, state) in (0..).zip(states) {
            let times = state.as_mut().and_then(|state| state.outputs.redefined.take());
            let Some(last) = self.graph.formers_of(self.ids[slot as usize]).last() else { continue };
            if self.sources.get(slot as usize).map_or_else(|| self.place(slot).is_some(), |source| source.is_read()) {
                let is_dated = times.iter().flatten().any(|&(edit, _)| edit >= last.edit);
                self.redefined.undated.extend((!is_dated).then_some(slot));
                self.redefined.times.extend(times.map(|times| (slot, times.into())));
            }
        }
    }

    #[inline]
    pub(super) fn date_redefinitions(&mut self) {
        for slot in std::mem::take(&mut self.redefined.undated) {
            let (formers, times) =
                (self.graph.formers_of(self.ids[slot as usize]), self.redefined.times.entry(slot).or_default());
            times.retain(|&(edit, _)| edit >= formers[0].edit);
            times.push((formers[formers.len() - 1].edit, self.time.time_ms));
            self.unsaved.insert(slot);
        }
    }

    /// Puts on the board the past of each input that a new reactor reads over time.
    pub(super) fn recall_earlier(&mut self, states: &[Option<SignalState>], saved: Saved) -> Result<(), GraphError> {
        let (graph, mut others) = (&self.graph, BTreeMap::new());
        let mut state_of = |id: SignalId| match self.ids.get_index_of(&id) {
            Some(slot) => states[slot].clone(),
            None => others.entry(id).or_insert_with(|| saved(id)).clone(),
        };
        let new = self.reactors.iter().filter(|it| states[it.slot as usize].is_none());
        let is_old = graph.rule_set() == RuleSet::Two;
        for input in new.flat_map(|owned| graph.read_over_time(owned.id)) {
            let slot = self.ids.get_index_of(&input).expect("an input is held");
            let Entry::Vacant(entry) = self.board.past.earlier.entry(slot as u32) else { continue };
            let has_changed = !is_old && states[slot].as_ref().is_some_and(|state| state.outputs.last_change > 0);
            let Some(formula) = self.board.past.formulas.get(&(slot as u32)) else {
                let has_a_past =
                    has_changed || !graph.formers_of(input).is_empty() || graph.untraced_until_ms(input).is_some();
                entry.insert(Earlier { undated: has_a_past.then_some(Definition::UNKNOWN), ..Earlier::default() });
                continue;
            };
            let earlier =
                entry.insert(Earlier { lacks_waves: has_changed && formula.may_need_waves(), ..Earlier::default() });
            let mut sources = Vec::new();
            for former in graph.former_formulas(input) {
                let state = state_of(former.signal);
                let mut times = state.iter().flat_map(|state| state.outputs.redefined.iter().flatten());
                sources.extend(former.sources);
                match times.find(|&&(edit, _)| edit >= former.edit) {
                    Some(&(_, end_ms)) => earlier.ended.push((end_ms, former.definition)),
                    None => {
                        let has_waited = state.is_some() || former.edit == graph.edits();
                        earlier.undated = Some(if has_waited { former.definition } else { Definition::UNKNOWN });
                        break;
                    }
                }
            }
            // A first definition that is forgotten ended after the upgrade, and so covers the times before.
            let first = earlier.ended.first().map(|(_, first)| first).or(earlier.undated.as_ref());
            if first != Some(&Definition::UNKNOWN) {
                earlier.ended.splice(..0, graph.untraced_formula(input));
            }
            for id in sources.into_iter().chain(formula.sources().map(|(id, _)| id)) {
                recall(&mut self.board.past.recalled, graph, id, &mut state_of)?;
            }
        }
        Ok(())
    }
}
