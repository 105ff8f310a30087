//! Why a reactor has no right value, though its present inputs show no error.
//!
//! A level's changes have no dates, so their sum would depend on the order in which the readings came. A signal is
//! *moved* in a wave in which a dated reading reaches it. A reactor that adds up a moved level shows an error from then on.
//! So does one whose former input is unknown, since that may lack amounts of the time when it was wired.

use super::circuit::{Circuit, Owned};
use crate::{Error, Feed, Graph, SignalId, Sort};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Faults {
    /// The names of the levels among its inputs that have been moved.
    levels: Vec<String>,
    /// Its price reads a running total of its own meters, and those have had a dated reading.
    prices_itself: bool,
    /// The error of its first former input that is unknown.
    of_former: Option<Arc<str>>,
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
                "bill by a price that does not depend on them, or make the tiers lines of an `invoice`",
            ));
        }
        let Some(level) = self.levels.first() else { return self.of_former.clone().map(Error::passed_on) };
        let setup = graph.setup(id);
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

    fn unknown_former(&self, place: usize) -> Option<Arc<str>> {
        let Owned { hidden_edge, end_edge, .. } = self.reactors[place];
        let fed =
            (hidden_edge..end_edge).filter(|&edge| (self.edge_feedings[edge as usize] as usize) < self.feedings.len());
        let mut values = fed.map(|edge| &self.board.signals[self.edge_slots[edge as usize] as usize].value);
        values.find_map(Error::unknown_in).map(|error| error.to_string().into())
    }

    /// Notes the faults that the `changed_edges` bring, and gives the error that the reactor must show.
    pub(super) fn note_faults(&mut self, place: usize) -> Option<Error> {
        let Owned { id, slot, errors, hidden_edge, duties, .. } = self.reactors[place];
        let graph = &self.held.graph;
        let mut faults = if duties.has_fault { self.held.facts[&slot].faults.clone() } else { Faults::default() };
        faults.of_former = (errors > 0).then(|| self.unknown_former(place)).flatten();
        for &edge in &self.changed_edges {
            let (input, feeding) = (self.edge_slots[edge as usize], self.edge_feedings[edge as usize]);
            let Some(feeding) = self.feedings.get(feeding as usize).filter(|_| self.is_moved(input)) else { continue };
            let ask = || graph.prices_own_meters(id) && !graph.is_users(id);
            faults.prices_itself |= *self.reactors[place].duties.prices_itself.get_or_insert_with(ask);
            if feeding.is_fragile && edge < hidden_edge && !self.is_spoiled(place, input) {
                faults.levels.push(graph.name(self.held.ids[input as usize]).to_owned());
            }
        }
        let error = faults.error(graph, id);
        if duties.has_fault || error.is_some() {
            self.held.facts.entry(slot).or_default().faults = faults;
            self.reactors[place].duties.has_fault = error.is_some();
        }
        error
    }
}
