//! What a reactor tells its readers beside its value, in its own engine and in others.

use super::circuit::{Circuit, Owned};
use super::faults::Move;
use super::quarters::Quarters;
use super::{Facts, Slot, pieces};
use crate::engine::keyed::{KeyStarts, Told, deal_report};
use crate::engine::live::Role;
use crate::types::piece::{Phase, Piece};
use crate::{Change, Data, Graph, IntSum, SignalId, Sort, Value};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// Up to this many pieces are passed on as they were made.
const LOOSE_MAX: usize = 8;

/// News of a reactor, which its engine gives to the engines that read it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Passed(pub(crate) Tidings);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Tidings {
    /// With its `until_ms`, which serde leaves out.
    Change(Change<Value>, Option<u64>),
    Piece(Piece),
    Quarters(Quarters),
    /// What a dividing reactor is about to divide, for the engines that keep its quotient too.
    Numerator(Piece),
    /// A dated reading has reached it.
    Moved,
    /// What its value of the wave before would have been by its new definition.
    Rebased(Value),
    /// The dated news of one of its parts.
    Keyed(Box<Told>),
    /// What the parts that gather for it in one engine tell its final side.
    Gathered(Bytes),
    /// One of those parts is quarantined.
    Stopped,
    /// More that lies before all that a reactor divides, such as what it had passed on before it began to.
    Undivided(IntSum),
    /// What one of its parts begins with. From version 5 on.
    Starts(u32, KeyStarts),
    /// It has [jumped](super::jumps), or these keys of a part have. Likewise.
    Jumped,
    JumpedKeys(u32, Vec<u64>),
    /// What earlier releases have [misplaced](super::misplaced) of its amounts. Likewise.
    Misplaced(Vec<Piece>),
    /// In place of `Moved`, if there is more to tell. Likewise.
    MovedSo(Move),
}

impl Passed {
    /// The change, if a user's kind has [passed it on](crate::Wave::pass_on).
    pub fn change(&self) -> Option<Change<Value>> {
        let Tidings::Change(change, until_ms) = &self.0 else { return None };
        Some(Change { until_ms: *until_ms, ..change.clone() })
    }

    /// If it is for the keys of `reactor`, what each of so many engines needs of it. `hand_of` says which owns a key.
    #[doc(hidden)]
    pub fn deal(
        &self,
        (graph, reactor): (&Graph, SignalId),
        hands: usize,
        hand_of: &dyn Fn(u64) -> Option<usize>,
    ) -> Option<Vec<Self>> {
        let Tidings::Gathered(report) = &self.0 else { return None };
        let reports = match graph.space(reactor).map(|_| graph.value_type(reactor).name())? {
            "int" => deal_report::<i64>(report, hands, hand_of),
            "float" => deal_report::<f64>(report, hands, hand_of),
            _ => return None,
        };
        Some(reports.into_iter().map(|report| Self(Tidings::Gathered(report))).collect())
    }

    fn is_dated(&self, wave: u64) -> bool {
        match &self.0 {
            Tidings::Change(change, _) => change.at_ms.is_some(),
            Tidings::Piece(piece) => piece.arrival.is_none_or(|arrival| arrival.wave < wave),
            other => matches!(other, Tidings::Quarters(_)),
        }
    }
}

impl From<Change<Value>> for Passed {
    fn from(change: Change<Value>) -> Self {
        let until_ms = change.until_ms;
        Self(Tidings::Change(change, until_ms))
    }
}

impl Circuit {
    pub fn passed_on(&self) -> &[(SignalId, Passed)] {
        &self.passed_on
    }

    pub fn backdated(&self) -> BTreeSet<(SignalId, SignalId)> {
        let dated = self.passed_on.iter().filter(|(_, passed)| passed.is_dated(self.held.wave));
        let readers_of = |id: SignalId| {
            let edges = self.held.slot(id).into_iter().flat_map(|slot| self.followers.get(slot as usize));
            let hearing = edges.filter(|&&edge| self.edge_hears[edge as usize].amounts);
            hearing.map(move |&edge| (id, self.reactors[self.edge_reactors[edge as usize] as usize].id))
        };
        BTreeSet::from_iter(dated.map(|&(id, _)| id)).into_iter().flat_map(readers_of).collect()
    }

    pub fn import_passed(&mut self, Slot(slot): Slot, Passed(tidings): Passed) {
        let (id, signal) = (self.held.ids[slot as usize], &mut self.board.signals[slot as usize]);
        let is_amount = matches!(tidings, Tidings::Change(..) | Tidings::Piece(_) | Tidings::Quarters(_));
        let is_first = !is_amount || !std::mem::replace(&mut signal.has_passed, true);
        match tidings {
            Tidings::Change(change, until_ms) => self.board.log_passed(slot, Change { until_ms, ..change }),
            Tidings::Piece(piece) => self.held.pieces.entry(slot).or_default().push(piece),
            Tidings::Quarters(sums) => self.held.pieces.entry(slot).or_default().extend(sums.into_pieces()),
            Tidings::Numerator(piece) => return self.held.numerators.entry(slot).or_default().push(piece),
            Tidings::Misplaced(pieces) => return drop(self.held.misplaced.insert(slot, pieces)),
            Tidings::Undivided(sum) => return drop(self.add_to_start(slot, sum)),
            Tidings::Keyed(told) => return self.keyed.hear(id, *told),
            Tidings::Gathered(gathered) => return self.hear_gathered(id, gathered),
            Tidings::Starts(part, starts) => return self.keyed.hear_starts(id, part, starts),
            Tidings::Stopped => return self.stop_gathering(id),
            Tidings::JumpedKeys(part, keys) => return self.keyed.hear_jumps(id, part, keys),
            Tidings::Jumped => {
                signal.has_jumped = true;
                return self.touched.push(slot);
            }
            Tidings::Moved => signal.is_moved = true,
            Tidings::MovedSo(how) => {
                signal.is_moved = true;
                self.held.moves.insert(slot, how);
            }
            Tidings::Rebased(value) => _ = self.held.rebased.insert(slot, value),
        }
        if is_first {
            self.board.has_dates = true;
            self.touched.push(slot);
            self.mark_followers(slot, |hears| if is_amount { hears.amounts } else { hears.marks });
        }
    }

    /// Once all that other engines tell of the open wave is here.
    pub(super) fn settle_imports(&mut self) {
        for slot in Vec::from_iter(self.held.pieces.keys().copied()) {
            self.log_pieces(slot);
        }
        for nth in 0..self.held.imported_facts.len() {
            let slot = self.held.imported_facts[nth];
            let numerator = self.held.numerators.remove(&slot);
            if numerator.is_some() || self.held.is_edit_wave {
                self.divide(slot, numerator.unwrap_or_default());
            }
            let signal = &self.board.signals[slot as usize];
            if signal.has_changed() || signal.has_passed {
                self.keep_facts(slot);
            }
        }
    }

    /// For the reactor that has just run, with the wake-up and the last change that it had before.
    #[inline(never)]
    pub(super) fn pass_on(&mut self, place: usize, wake_ms: Option<u64>, last_change: u64) {
        let Owned { id, slot, duties, .. } = self.reactors[place];
        let mut pieces = match duties.relays {
            true => std::mem::take(&mut self.board.intake.pieces),
            false => self.board.emitted.take(),
        };
        if pieces.len() > 1 && duties.relays && self.held.graph.joins_paths(id) {
            pieces = pieces::join(pieces, self.held.graph.value_type(id)).concat();
        }
        if self.held.graph.keeps_numerator(id) {
            self.find_start(slot, &pieces);
        }
        if self.held.is_edit_wave {
            self.pass_on_misplaced(place);
        }
        if self.held.graph.divides(id) {
            let numerator = pieces.iter().take_while(|_| self.held.graph.is_priced(id));
            self.passed_on.extend(numerator.map(|piece| (id, Passed(Tidings::Numerator(piece.clone())))));
            let sum = self.held.facts.get_mut(&slot).map(|facts| std::mem::take(&mut facts.undivided));
            let mut rounded_anew = Vec::new();
            if let Some(sum) = sum.filter(|sum| *sum != IntSum::default()) {
                self.passed_on.push((id, Passed(Tidings::Undivided(sum))));
                rounded_anew = self.add_to_start(slot, sum);
            }
            pieces = self.divide(slot, pieces);
            pieces.splice(..0, rounded_anew);
        } else if self.held.graph.keeps_numerator(id) {
            self.add_undivided(slot, &pieces);
        } else if duties.passes_on && self.held.graph.is_users(id) && !self.held.graph.has_increments(id) {
            let (signal, arrival) = (&self.board.signals[slot as usize], self.held.arrival());
            let (known, values) =
                (&mut self.held.facts.entry(slot).or_default().known_growth, [signal.previous(), &signal.value]);
            pieces.extend(pieces::untold_growth(self.held.graph.value_type(id), known, values, &self.changes, arrival));
        }
        let moved = duties.marks.then(|| self.own_move(id, last_change)).flatten();
        let moved = moved.map(|how| if how == Move::default() { Tidings::Moved } else { Tidings::MovedSo(how) });
        let marks = moved.into_iter().chain(self.board.new_base.take().map(Tidings::Rebased));
        let jump = (self.held.is_edit_wave && self.has_jumped(place, wake_ms)).then_some(Tidings::Jumped);
        let tidings = self.shorten(id, pieces).chain(marks).chain(jump).map(Passed);
        for passed in std::mem::take(&mut self.changes).into_iter().map(Passed::from).chain(tidings) {
            self.import_passed(Slot(slot), passed.clone());
            self.passed_on.push((id, passed));
        }
        self.log_pieces(slot);
        if duties.has_facts {
            self.keep_facts(slot);
        }
    }

    fn shorten(&self, id: SignalId, mut pieces: Vec<Piece>) -> impl Iterator<Item = Tidings> + use<> {
        let (graph, is_edit_wave) = (&self.held.graph, self.held.is_edit_wave);
        if is_edit_wave {
            let restates = graph.restates_from(id).is_some();
            pieces.retain(|piece| !piece.is_unknown() || (restates && piece.phase == Phase::Restated));
            pieces.iter_mut().filter(|it| !restates || it.phase == Phase::Former).for_each(|it| it.phase = Phase::Now);
        }
        let quarters = self.take_quarters(id, &mut pieces);
        if is_edit_wave || (pieces.len() > LOOSE_MAX && graph.setup(id).kind.traits.sort == Sort::Relaying) {
            pieces = pieces::condense(pieces, graph.has_increments(id) && graph.wants_pieces(id));
        }
        pieces.into_iter().map(Tidings::Piece).chain(quarters.into_iter().map(Tidings::Quarters))
    }

    /// Takes those out of the list that the reactor's readers need only by quarter hour.
    pub(super) fn take_quarters(&self, id: SignalId, pieces: &mut Vec<Piece>) -> Vec<Quarters> {
        let graph = &self.held.graph;
        let is_each = || graph.has_increments(id) || graph.wants_each_amount(id) || graph.feeds_a_join(id);
        match pieces.len() > LOOSE_MAX && !is_each() {
            true if graph.value_type(id) == f64::TYPE => Quarters::take::<f64>(pieces, graph.cuts()),
            true => Quarters::take::<i64>(pieces, graph.cuts()),
            false => Vec::new(),
        }
    }

    /// Shows a standard reactor's pieces to those that read changes.
    fn log_pieces(&mut self, slot: u32) {
        let (graph, id) = (&self.held.graph, self.held.ids[slot as usize]);
        let Some(all) = self.held.pieces.get(&slot).filter(|_| !graph.is_users(id)) else { return };
        let mut readers = self.readers.get(slot as usize).iter().map(|&edge| self.edge_reactors[edge as usize]);
        let has_increments = self.board.signals[slot as usize].role == Role::Increments;
        if !has_increments && !readers.any(|place| graph.is_users(self.reactors[place as usize].id)) {
            return;
        }
        let changes = pieces::as_changes(all, Facts::of(&self.held, &self.board), id);
        changes.into_iter().for_each(|change| self.board.log_passed(slot, change));
    }

    /// Lets a reactor pass on, though no reader needs that.
    pub fn listen_to(&mut self, reactor: SignalId) {
        self.place(reactor).into_iter().for_each(|place| self.reactors[place].duties.passes_on = true);
    }
}

impl super::Engine {
    /// What a reactor passed on in the last wave, as a user's kind would read it.
    pub(crate) fn passed_changes(&self, reactor: SignalId) -> Vec<Change<Value>> {
        let own = self.passed_on().iter().filter(|(id, _)| *id == reactor).map(|(_, passed)| passed);
        if self.graph().is_users(reactor) {
            return own.filter_map(Passed::change).collect();
        }
        let all =
            own.filter_map(|passed| if let Tidings::Piece(piece) = &passed.0 { Some(piece.clone()) } else { None });
        pieces::increments(&Vec::from_iter(all), self.graph().value_type(reactor))
    }
}
