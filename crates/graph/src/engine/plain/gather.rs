//! Collects what a reactor is to count in a wave: its inputs' amounts, each by the wiring of its own date.

use super::circuit::{Circuit, Owned};
use super::facts::Facts;
use super::taps::{Feeding, Supply, Tap, TapForm, taps_of};
use super::{Amends, Supplies};
use crate::engine::live::{Tallied, as_int};
use crate::storage::store::Sample;
use crate::types::piece::{Phase, Piece};
use crate::{Change, Error, SignalId, Value};
use std::ops::Range;

/// What the engine has collected for the reactor that runs.
#[derive(Default)]
pub(crate) struct Intake {
    pub tallied: Tallied,
    pub pieces: Vec<Piece>,
    /// Each input that has some of those, with the place at which they end.
    pub origins: Vec<(SignalId, usize)>,
    /// The samples that came after their tracks had forgotten their time.
    pub left_out: Vec<Change<Value>>,
    /// The dials' last readings that do not count.
    pub unconfirmed: Vec<Sample>,
    /// The slots of its hidden edges that have news.
    pub hidden: Vec<u32>,
    pub fault: Option<Error>,
    /// The times that a late reading has just spoiled.
    pub spoiled: Option<Range<u64>>,
}

impl Intake {
    #[inline]
    pub fn clear(&mut self) {
        (self.tallied, self.fault, self.spoiled) = (Tallied::default(), None, None);
        self.pieces.clear();
        self.origins.clear();
        self.left_out.clear();
        self.unconfirmed.clear();
        self.hidden.clear();
    }
}

pub(crate) struct Gatherer<'a, S> {
    pub supplies: S,
    pub counts: bool,
    /// The inputs that restate in this wave, with the dates from which they do.
    pub restated: &'a [(SignalId, u64)],
    pub intake: &'a mut Intake,
}

impl<'s, S: Supplies<'s>> Gatherer<'_, S> {
    fn take(&mut self, tap: &Tap, piece: &Piece, phase: Phase) {
        let taken = if self.counts { tap.whole(piece) } else { tap.part(piece) };
        self.intake.pieces.extend(taken.map(|piece| piece.in_phase(phase)));
    }

    fn note_origin(&mut self, slot: u32) {
        if self.intake.origins.last().map_or(0, |&(_, end)| end) < self.intake.pieces.len() {
            self.intake.origins.push((self.supplies.id(slot), self.intake.pieces.len()));
        }
    }

    fn is_of_this_wave(&self, piece: &Piece) -> bool {
        piece.arrival.is_some_and(|arrival| arrival.wave == self.supplies.facts().held.wave)
    }

    /// A level's change to an error is an update without a value.
    pub fn count_errors(&mut self, slot: u32, taps: &[Tap]) {
        let signal = self.supplies.board().signals.get(slot as usize);
        if signal.is_some_and(|it| it.has_changed() && it.value.is_error()) {
            let time_ms = self.supplies.facts().time().time_ms;
            let counts = |tap: &&Tap| tap.supply == Supply::Values && tap.undated.contains(&time_ms);
            self.intake.tallied.count += taps.iter().filter(counts).count() as u64;
        }
    }

    pub fn take_news(&mut self, slot: u32, taps: &[Tap], is_tallied: bool) {
        let (supplies, facts, id) = (self.supplies, self.supplies.facts(), self.supplies.id(slot));
        let restates = self.restated.binary_search_by_key(&id, |&(input, _)| input).is_ok();
        for (nth, tap) in taps.iter().enumerate() {
            supplies.each_change(slot, tap.supply, &mut |piece| {
                if if self.is_of_this_wave(piece) { !is_tallied } else { !restates } {
                    self.take(tap, piece, Phase::Now);
                }
            });
            if let Supply::Track(of) = tap.supply
                && let Some(tracks) = facts.tracks(id)
            {
                let holds = |tap: &Tap, it: &Change<Value>| it.at_ms.is_some_and(|at_ms| tap.dated.contains(&at_ms));
                let is_first = |it: &&Change<Value>| taps.iter().position(|tap| holds(tap, it)) == Some(nth);
                self.intake.left_out.extend(tracks.left_out(of).iter().filter(is_first).cloned());
                self.note_unconfirmed(id, tap, None);
            }
        }
        self.note_origin(slot);
    }

    /// Brings what the former wiring has let through up to date, takes that back from the edit's date on, and lets it
    /// through the new wiring.
    pub fn restate(&mut self, slot: u32, from_ms: u64, [former, present]: [&[Tap]; 2]) {
        let supplies = self.supplies;
        for tap in former {
            supplies.each_change(slot, tap.supply, &mut |piece| self.take_earlier(tap, piece, Phase::Former));
            supplies.each_restated(slot, tap.supply, from_ms, &mut |piece| {
                if !piece.is_unknown() {
                    self.take_earlier(tap, &piece.undone(), Phase::Former);
                }
            });
        }
        for tap in present {
            self.note_unconfirmed(supplies.id(slot), tap, Some(from_ms));
            supplies
                .each_restated(slot, tap.supply, from_ms, &mut |piece| self.take_earlier(tap, &piece, Phase::Restated));
        }
        self.note_origin(slot);
    }

    fn note_unconfirmed(&mut self, id: SignalId, tap: &Tap, recounted_ms: Option<u64>) {
        let facts = self.supplies.facts();
        if let (Supply::Track(of), Some(tracks)) = (tap.supply, facts.tracks(id))
            && let Some(series) = facts.held.series(facts.slot(id))
        {
            let all = tracks.unconfirmed(of, series, recounted_ms, facts.graph().rule_set());
            self.intake.unconfirmed.extend(all.into_iter().filter(|last| tap.holds(last)));
        }
    }

    fn take_earlier(&mut self, tap: &Tap, piece: &Piece, phase: Phase) {
        if !self.is_of_this_wave(piece) {
            self.take(tap, piece, phase);
        }
    }
}

impl Circuit {
    /// Leaves only its inputs among the `changed_edges`, and tells whether the reactor has any reason to run.
    #[inline]
    pub(super) fn gather(&mut self, place: usize) -> bool {
        let Owned { hidden_edge, duties, .. } = self.reactors[place];
        let has_hidden = self.changed_edges.last().is_some_and(|&edge| edge >= hidden_edge);
        let is_plain = !(self.board.has_dates | self.held.is_edit_wave | has_hidden | duties.has_fault);
        if is_plain && let Some(tallied) = self.only_tallied() {
            self.board.intake.tallied = tallied;
            return true;
        }
        self.gather_pieces(place)
    }

    /// The usual case: all that the changed edges carry is undated ints.
    #[inline]
    fn only_tallied(&self) -> Option<Tallied> {
        let mut all = Tallied::default();
        for &edge in &self.changed_edges {
            if let Some(feeding) = self.feedings.get(self.edge_feedings[edge as usize] as usize) {
                all.join(self.undated_tally(self.edge_slots[edge as usize], feeding)?);
            }
        }
        Some(all)
    }

    /// This wave's undated updates, if the edge carries those as a sum.
    #[inline]
    fn undated_tally(&self, slot: u32, feeding: &Feeding) -> Option<Tallied> {
        let once = match (slot as usize).checked_sub(self.board.signals.len()) {
            Some(tally) if !self.board.has_dates => self.board.tallies[tally],
            Some(tally) => self.board.tallies[tally].less(self.dated_parts[tally].tallied),
            None if feeding.form == TapForm::Tallied && feeding.taps.iter().all(|tap| tap.supply == Supply::Values) => {
                let signal = &self.board.signals[slot as usize];
                let count = u64::from(signal.has_changed());
                Tallied { sum: i128::from(as_int(&signal.value)) * i128::from(count), count }
            }
            None => return None,
        };
        let mut all = Tallied::default();
        feeding.taps.iter().filter(|tap| tap.undated.contains(&self.held.time.time_ms)).for_each(|_| all.join(once));
        Some(all)
    }

    #[inline(never)]
    fn gather_pieces(&mut self, place: usize) -> bool {
        let Owned { id, hidden_edge, duties, .. } = self.reactors[place];
        let (mut intake, mut amends) = (std::mem::take(&mut self.board.intake), Vec::new());
        (intake.fault, intake.spoiled) = self.note_faults(place);
        if self.held.graph.lapse(id).is_some() {
            self.set_lapsed_aside(place);
        }
        let (facts, graph) = (Facts::of(&self.held, &self.board), &self.held.graph);
        let restated = if self.held.is_edit_wave { graph.restated(id) } else { &[] };
        let mut gatherer = Gatherer { supplies: facts, counts: duties.counts, restated, intake: &mut intake };
        let mut must_run = duties.has_fault || gatherer.intake.fault.is_some() || gatherer.intake.spoiled.is_some();
        for &edge in &self.changed_edges {
            let (slot, feeding) = (self.edge_slots[edge as usize], self.edge_feedings[edge as usize]);
            let had = (gatherer.intake.pieces.len(), gatherer.intake.tallied.count, amends.len());
            let feeding = self.feedings.get(feeding as usize);
            match feeding {
                None | Some(Feeding { form: TapForm::Nothing, .. }) => {}
                Some(feeding) if feeding.is_fragile && self.is_spoiled(place, slot) => {}
                Some(&Feeding { form: TapForm::Amends { listed }, ref taps, .. }) => {
                    facts.amend(slot, taps, listed, &mut amends);
                }
                Some(feeding) => self.gather_edge(slot, feeding, &mut gatherer),
            }
            let has = (gatherer.intake.pieces.len(), gatherer.intake.tallied.count, amends.len());
            let has_news = feeding.is_none()
                || had != has
                || !gatherer.intake.left_out.is_empty()
                || !gatherer.intake.unconfirmed.is_empty();
            must_run |= edge < hidden_edge || has_news;
            gatherer.intake.hidden.extend((edge >= hidden_edge && has_news).then_some(slot));
        }
        if !restated.is_empty() {
            let wires = [graph.dated_before().wires(id), graph.dated().wires(id)];
            for &(input, from_ms) in restated {
                let slot = self.held.slot(input).expect("an input that restates is held");
                let [former, present] = wires.each_ref().map(|wires| taps_of(graph, id, wires, input));
                match graph.is_users(id) {
                    true => facts.amend_for_edit(slot, from_ms, [&former, &present], &mut amends),
                    false if self.takes_amounts(place, input) => gatherer.restate(slot, from_ms, [&former, &present]),
                    false => {}
                }
            }
        }
        self.amended.extend(intake.hidden.iter().map(|&slot| (id, self.held.ids[slot as usize])));
        self.changed_edges.retain(|&edge| edge < hidden_edge);
        self.board.has_dates |= !amends.is_empty();
        (self.board.intake, self.board.amends) = (intake, amends);
        must_run
    }

    /// A reactor that follows a level takes its values, and one that has a fault for an input takes nothing of it.
    fn takes_amounts(&self, place: usize, input: SignalId) -> bool {
        let (graph, id) = (&self.held.graph, self.reactors[place].id);
        let follows_a_level = graph.setup(id).kind.traits.sort == crate::Sort::Following && !graph.is_total(input);
        !follows_a_level && self.held.slot(input).is_some_and(|slot| !self.is_spoiled(place, slot))
    }

    fn gather_edge(&self, slot: u32, feeding: &Feeding, gatherer: &mut Gatherer<Facts>) {
        let tallied = self.undated_tally(slot, feeding);
        gatherer.intake.tallied.join(tallied.unwrap_or_default());
        let tally = (slot as usize).checked_sub(self.board.signals.len());
        if tallied.is_none() {
            gatherer.count_errors(slot, &feeding.taps);
        }
        for &slot in tally.map_or(std::slice::from_ref(&slot), |tally| &self.dated_parts[tally].sources) {
            gatherer.take_news(slot, &feeding.taps, tallied.is_some());
        }
    }

    /// Runs the reactors to which an edit may matter, though their own inputs and params are the same.
    #[cold]
    pub(super) fn wake_for_edit(&mut self) {
        let graph = self.held.graph.clone();
        for id in graph.restating() {
            let Some(place) = self.place(id) else { continue };
            self.reactors[place].duties.gathers = graph.gathered_space(id).is_none();
            self.marked.insert(self.reactors[place].wake_edge);
        }
        // A price that replaces another shows only in its record.
        let (may_reprice, has_new_records) = (graph.may_reprice(), self.held.has_new_facts);
        for &mut Owned { id, wake_edge, ref mut runner, ref mut duties, .. } in &mut self.reactors {
            // The edit may have removed the former input that was its cause.
            if duties.has_fault {
                duties.gathers = true;
                self.marked.insert(wake_edge);
            }
            if graph.may_have_missed_a_rewiring(id) {
                runner.outdate();
                self.marked.insert(wake_edge);
            }
            let looks_behind = ((has_new_records || may_reprice(id)) && graph.read_over_time(id).next().is_some())
                || graph.setup(id).recipe.tracking() == Some(crate::Tracking::Newest)
                || graph.setup(id).kind.traits.names_inputs
                || graph.divides(id);
            if looks_behind && !graph.is_users(id) {
                self.marked.insert(wake_edge);
            }
        }
    }
}
