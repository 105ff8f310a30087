//! Sets aside what comes for the time before a plain total replaced another.

use super::circuit::{Circuit, Owned};
use super::taps::Tap;
use super::{Facts, Supplies};
use crate::engine::metering::lapsed::Lapsed;

impl Circuit {
    /// Of what the `changed_edges` bring.
    #[cold]
    pub(super) fn set_lapsed_aside(&mut self, place: usize) {
        let (Owned { id, slot, .. }, graph) = (&self.reactors[place], self.held.graph.clone());
        let Some(lapse) = graph.lapse(*id) else { return };
        let (facts, mut lapsed) = (Facts::of(&self.held, &self.board), Lapsed::new(lapse, &graph, self.held.wave));
        let mut slots = Vec::new();
        for slot in self.changed_edges.iter().map(|&edge| self.edge_slots[edge as usize]) {
            match (slot as usize).checked_sub(self.board.signals.len()) {
                Some(tally) => slots.extend(self.dated_parts.get(tally).into_iter().flat_map(|it| &it.sources)),
                None => slots.push(slot),
            }
        }
        slots.sort_unstable();
        slots.dedup();
        for (slot, input) in slots.into_iter().filter_map(|it| Some((it, *self.held.ids.get(it as usize)?))) {
            if let Ok(nth) = lapse.wires.binary_search_by_key(&input, |wire| wire.input) {
                let supply = Tap::of(&graph, *id, &lapse.wires[nth]).supply;
                facts.each_change(slot, supply, &mut |piece| lapsed.add_amount(input, piece));
            }
            if lapse.prices.contains(&input) {
                facts.changes(input).for_each(|change| lapsed.add_price(change));
            }
        }
        lapsed.list(*id, &mut self.held.facts.entry(*slot).or_default().lapsed);
        self.unsaved.insert(*slot);
    }
}
