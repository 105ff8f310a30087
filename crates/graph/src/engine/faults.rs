//! Wirings that have no right value once dated readings reach them.
//!
//! A level's changes have no dates, so their sum would depend on the order in which the readings came. A signal is
//! *moved* in a wave in which a dated reading reaches it. A reactor that adds up a moved level shows an error from then on.

use super::circuit::{Circuit, Owned};
use crate::{Error, Feed, Graph, SignalId, Sort};
use serde::{Deserialize, Serialize};

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Faults {
    /// The names of the levels among its inputs that have been moved.
    levels: Vec<String>,
    /// Its price reads a running total of its own meters, and those have had a dated reading.
    prices_itself: bool,
}

impl Faults {
    /// Drops those that a change of the graph has mended.
    pub fn review(&mut self, graph: &Graph, id: SignalId) {
        let is_level = |input| graph.feed(id, input) == Feed::Values || !graph.is_total(input);
        self.levels
            .retain(|name| graph.find(name).is_some_and(|input| graph.inputs(id).contains(&input) && is_level(input)));
        self.prices_itself = self.prices_itself && graph.prices_own_meters(id);
    }

    pub fn error(&self, graph: &Graph, id: SignalId) -> Option<Error> {
        if self.prices_itself {
            return Some(Error::without_dates(
                "its price, which reads a running total of its own meters",
                "bill by a price that does not depend on them, or apply the tiers to each statement of a `close`",
            ));
        }
        let (level, setup) = (self.levels.first()?, graph.setup(id));
        let remedy = match (setup.kind.traits.sort, setup.recipe.tracking()) {
            (Sort::Following, _) => "give it a running total, such as a `total` or a `register` of the sources".into(),
            (_, Some(_)) => {
                format!("give the `{}` the sources themselves, and take any `sum` or `linear` of that", setup.kind.name)
            }
            _ => format!(
                "give the `{}` the sources themselves, a `register`, an `energy`, or a `sum` or `linear` of those two",
                setup.kind.name
            ),
        };
        Some(Error::without_dates(&format!("its input {level:?}"), &remedy))
    }
}

impl Circuit {
    pub(super) fn is_moved(&self, slot: u32) -> bool {
        match self.board.signals.get(slot as usize) {
            Some(signal) => signal.is_moved,
            None => {
                self.dated_parts.get(slot as usize - self.board.signals.len()).is_some_and(|it| !it.sources.is_empty())
            }
        }
    }

    /// Whether the reactor has a fault for this input.
    pub(super) fn is_spoiled(&self, place: usize, input: u32) -> bool {
        let Owned { slot, duties, .. } = self.reactors[place];
        let name = || self.held.graph.name(self.held.ids[input as usize]);
        duties.has_fault && self.held.facts[&slot].faults.levels.iter().any(|level| level == name())
    }

    /// Notes the faults that the `changed_edges` bring, and gives the error that the reactor must show.
    pub(super) fn note_faults(&mut self, place: usize) -> Option<Error> {
        let (Owned { id, slot, .. }, graph) = (&self.reactors[place], self.held.graph.clone());
        let (id, slot, mut new) = (*id, *slot, Faults::default());
        for &edge in self.changed_edges.iter().filter(|&&edge| self.is_moved(self.edge_slots[edge as usize])) {
            let Some(feeding) = self.feedings.get(self.edge_feedings[edge as usize] as usize) else { continue };
            let input = self.edge_slots[edge as usize];
            new.prices_itself |= graph.prices_own_meters(id) && !graph.is_users(id);
            if feeding.is_fragile && edge < self.reactors[place].hidden_edge && !self.is_spoiled(place, input) {
                new.levels.push(graph.name(self.held.ids[input as usize]).to_owned());
            }
        }
        if new != Faults::default() {
            let faults = &mut self.held.facts.entry(slot).or_default().faults;
            faults.levels.extend(new.levels);
            faults.prices_itself |= new.prices_itself;
            self.reactors[place].duties.has_fault = true;
        }
        self.reactors[place].duties.has_fault.then(|| self.held.facts[&slot].faults.error(&graph, id))?
    }
}
