//! Gives the readings of [sources that have left a price](crate::past::graph::former_prices) to that price's readers.

use super::OldEngine;
use crate::{Change, Value};
use std::collections::BTreeMap;

#[derive(Default)]
pub(super) struct FormerPricePlaces {
    /// By a source's slot, the places of its former readers.
    readers: BTreeMap<u32, Vec<usize>>,
    /// Those of the open wave, by the reader's place.
    pub waiting: BTreeMap<usize, Vec<Change<Value>>>,
}

impl OldEngine {
    pub(super) fn watch_former_prices(&mut self) {
        for (place, owned) in self.reactors.iter().enumerate() {
            for source in self.graph.former_prices(owned.id) {
                let slot = self.ids.get_index_of(&source).expect("a former price is held");
                (self.inlets[slot].is_watched, self.inlets[slot].is_logged) = (true, true);
                self.former_prices.readers.entry(slot as u32).or_default().push(place);
            }
        }
    }

    /// Once the sources are settled.
    #[inline]
    pub(super) fn relay_former_prices(&mut self) {
        let FormerPricePlaces { readers, waiting } = &mut self.former_prices;
        for &slot in self.touched.iter().take_while(|_| !readers.is_empty()) {
            let Some(places) = readers.get(&slot) else { continue };
            let (source, signal) = (self.ids[slot as usize], &self.board.signals[slot as usize]);
            let changes = Vec::from_iter(self.board.changes(signal).filter(|change| change.at_ms.is_some()));
            for &place in places.iter().filter(|_| !changes.is_empty()) {
                let marked = self.graph.as_former_price(self.reactors[place].id, source, changes.iter().copied());
                waiting.entry(place).or_default().extend(marked);
                self.marked.insert(self.reactors[place].wake_edge);
                self.amends.made.insert((self.reactors[place].id, source));
            }
        }
    }
}
