//! Earlier releases priced and booked a dial's rise at its end. In the upgrade's wave, each total tells what that has
//! *misplaced*: the amounts that those rules made of the kept rises, less those that the present rules make of them.
//!
//! They travel beside its amounts and add to no value. Periods keep them for a mending edit.

use super::circuit::Circuit;
use super::passing::Tidings;
use super::taps::Supply;
use super::{Facts, Passed, Slot, Supplies, pieces};
use crate::types::piece::Piece;

impl Facts<'_> {
    /// Those of the running reactor's inputs.
    pub fn misplaced(self) -> Vec<Piece> {
        let (graph, mut all) = (self.graph(), Vec::new());
        if self.held.is_edit_wave && graph.is_upgrade() && graph.notes_misplaced() {
            self.through_wires(self.reactor(), 0..u64::MAX, &mut |it| all.push(it), &mut |input, supply, give| {
                match (self.held.slot(input), supply) {
                    (Some(slot), Supply::Track(_)) => self.each_restated(slot, supply, 0, &mut |piece| {
                        piece.unspread().into_iter().flat_map(|end| [end, piece.clone().undone()]).for_each(&mut *give);
                    }),
                    (Some(slot), Supply::Own) => {
                        self.held.misplaced.get(&slot).into_iter().flatten().cloned().for_each(give);
                    }
                    _ => {}
                }
                Default::default()
            });
        }
        all
    }
}

impl Circuit {
    /// For the reactor that has just run.
    pub(super) fn pass_on_misplaced(&mut self, place: usize) {
        let (reactor, graph) = (&self.reactors[place], &self.held.graph);
        let (id, slot) = (reactor.id, reactor.slot);
        let mut misplaced = match reactor.duties.relays {
            true => Facts::of(&self.held, &self.board).misplaced(),
            false => self.board.misplaced.take(),
        };
        if misplaced.is_empty() || graph.restates_from(id).is_none() {
            return;
        }
        let quarters = self.take_quarters(id, &mut misplaced).into_iter().flat_map(|it| it.into_pieces());
        let passed =
            Passed(Tidings::Misplaced(pieces::condense(misplaced, false).into_iter().chain(quarters).collect()));
        self.import_passed(Slot(slot), passed.clone());
        self.passed_on.push((id, passed));
    }
}
