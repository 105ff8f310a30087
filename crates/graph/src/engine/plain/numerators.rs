//! The sum of all amounts of a total that has a divisor, or may get one. It decides how later amounts round.

use super::circuit::Circuit;
use crate::engine::live::Live;
use crate::engine::metering::quotient::Divisions;
use crate::model::graph::dates::starts::RelayLine;
use crate::types::piece::{Phase, Piece};
use crate::{Data, ExactSum, IntSum, Value};

impl Circuit {
    /// Of a reactor that has no saved state.
    pub(super) fn start_numerator(&mut self, slot: u32) {
        let (graph, id) = (&self.held.graph, self.held.ids[slot as usize]);
        let value = |input| i64::from_value(&self.board.signals[self.held.slot(input)? as usize].value).ok();
        let sum = graph.sum_of_forebear(id, value).filter(|_| !graph.relays_own_kind(id));
        if sum != Some(IntSum::default()) {
            let facts = self.held.facts.entry(slot).or_default();
            (facts.undivided, facts.lacks_start) = (sum.unwrap_or_default(), sum.is_none());
        }
    }

    pub(super) fn add_undivided(&mut self, slot: u32, pieces: &[Piece]) {
        let sum = &mut self.held.facts.entry(slot).or_default().undivided;
        pieces.iter().for_each(|piece| piece.add_to::<i64>(sum));
        self.unsaved.insert(slot);
    }

    /// Tells from the inputs' values what no amount has: the start of a user's kind, and what an earlier release forgot.
    /// The pieces are the open wave's, and have yet to be added.
    pub(super) fn find_start(&mut self, slot: u32, pieces: &[Piece]) {
        let (id, known) = (self.held.ids[slot as usize], || pieces.iter().filter(|it| !it.is_unknown()));
        let is_upgrade = self.held.is_edit_wave && self.held.graph.is_upgrade();
        let is_rewired = self.held.is_edit_wave && !self.held.graph.restated(id).is_empty();
        let may_have_another = is_rewired && self.held.graph.relays_own_kind(id);
        if is_upgrade {
            let kept = known().filter(|it| it.phase == Phase::Former).map(|it| it.clone().undone());
            self.add_undivided(slot, &Vec::from_iter(kept));
        } else if !may_have_another && !self.held.facts.get(&slot).is_some_and(|facts| facts.lacks_start) {
            return;
        }
        let by_previous = self.growth_of_inputs(slot, Live::previous).filter(|_| !self.held.is_edit_wave);
        let before = by_previous.or_else(|| {
            let mut sum = self.growth_of_inputs(slot, |input| &input.value)?;
            known().for_each(|piece| piece.clone().undone().add_to::<i64>(&mut sum));
            Some(sum)
        });
        let facts = self.held.facts.entry(slot).or_default();
        facts.lacks_start = before.is_none();
        // After an edit, the values may also have amounts of times in which it did not read them.
        if let Some(before) = before.filter(|_| is_upgrade || self.held.graph.has_always_relayed(id)) {
            facts.undivided = before;
            facts.quotient.iter().for_each(|quotient| facts.undivided.remove_sum(&quotient.numerator()));
        }
        self.unsaved.insert(slot);
    }

    /// By how much they have grown since they began, weighed. `None` while one of them is an error.
    fn growth_of_inputs(&self, slot: u32, value_of: fn(&Live) -> &Value) -> Option<IntSum> {
        let (graph, id) = (&self.held.graph, self.held.ids[slot as usize]);
        let live = |input| &self.board.signals[self.held.slot(input).expect("an input is held") as usize];
        let values = graph.inputs(id).iter().map(|&input| i64::from_value(value_of(live(input))).ok());
        let mut sum = RelayLine::of(graph, id).weighed(values.collect::<Option<Vec<_>>>()?.into_iter());
        sum.remove(graph.start_of_inputs(id));
        Some(sum)
    }

    /// Gives the amounts that round otherwise for that.
    pub(super) fn add_to_start(&mut self, slot: u32, more: IntSum) -> Vec<Piece> {
        let (held, mut amounts) = (&mut self.held, Vec::new());
        if let Some(quotient) = held.facts.get_mut(&slot).and_then(|facts| facts.quotient.as_mut()) {
            let dated = if held.is_edit_wave { held.graph.dated_before() } else { held.graph.dated() };
            quotient.add_to_start(more, &Divisions::of(&held.graph, dated, held.ids[slot as usize]), &mut amounts);
            self.unsaved.insert(slot);
        }
        amounts
    }

    /// Gives the amounts of a dividing reactor, if its quotient is kept here.
    pub(super) fn divide(&mut self, slot: u32, numerator: Vec<Piece>) -> Vec<Piece> {
        let (held, mut amounts) = (&mut self.held, Vec::new());
        if let Some(quotient) = held.facts.get_mut(&slot).and_then(|facts| facts.quotient.as_mut()) {
            quotient.take(numerator, &held.graph, held.ids[slot as usize], held.is_edit_wave, &mut amounts);
            self.unsaved.insert(slot);
        }
        amounts
    }
}
