//! The amounts of a running total of ints that divides. Its growth in [s, t) is F(t) − F(s), where F divides all that
//! lies before a time. So an amount can change the rounding of every later one, and the numerator must be kept.

use super::piece::{Divided, Original, Phase, Piece};
use super::pile::{Pile, quarter_hour_of};
use super::step_at;
use crate::store::Lost;
use crate::{Dated, ExactSum, Graph, IntSum, SignalId};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

/// For a bill it keeps this many amounts with their own dates, and the older ones by quarter hour.
const EXACT_MAX: usize = 500_000;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Quotient {
    numerator: IntSum,
    terms: Pile<i64>,
    /// `None` before the first amount.
    kept: Option<Kept>,
    /// The dates of the edits that have cut its amounts. No lump crosses one.
    cuts: BTreeSet<u64>,
    /// The furthest that an undated amount has lain before its wave's time.
    behind_ms: u64,
}

/// From when the terms are kept by quarter hour, which periods need, and from when as they came, which prices need.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Kept {
    coarse_from_ms: u64,
    exact_from_ms: u64,
}

#[derive(Clone, Copy, PartialEq, Deserialize)]
#[serde(default)]
struct Division {
    offset: i64,
    divisor: i64,
}

impl Default for Division {
    fn default() -> Self {
        Self { offset: 0, divisor: 1 }
    }
}

/// Each from its time on.
pub(crate) struct Divisions {
    dated: Vec<(u64, Division)>,
    undated: Vec<(u64, Division)>,
}

impl Divisions {
    pub fn of(graph: &Graph, dated: Dated, id: SignalId) -> Self {
        let read = |(from_ms, json): (u64, Arc<str>)| (from_ms, graph.read_params(&json).unwrap_or_default());
        let [dated, undated] = [dated, dated.for_undated()].map(|it| it.params(id).into_iter().map(read).collect());
        Self { dated, undated }
    }
}

impl Kept {
    const NOTHING: Self = Self { coarse_from_ms: u64::MAX, exact_from_ms: u64::MAX };

    /// Keeps what the readers need, of amounts that are all yet to come.
    fn widen(mut self, from_ms: u64, graph: &Graph, id: SignalId) -> Self {
        if graph.wants_pieces(id) {
            self.coarse_from_ms = self.coarse_from_ms.min(from_ms);
        }
        if graph.is_priced(id) {
            self.exact_from_ms = self.exact_from_ms.min(from_ms);
        }
        self
    }
}

impl Quotient {
    /// Turns a wave's growth of the numerator into that of the quotient. Call it in every edit's first wave too.
    pub fn take(
        &mut self,
        mut numerator: Vec<Piece>,
        graph: &Graph,
        id: SignalId,
        is_edit: bool,
        out: &mut Vec<Piece>,
    ) {
        out.extend(numerator.extract_if(.., |piece| piece.is_unknown()));
        if is_edit && self.kept.is_none() && graph.begins_to_divide(id) {
            // Its readers cut its earlier amounts at the dates of earlier edits.
            self.cuts.extend(graph.cuts());
            // These were passed on as they were.
            out.extend(numerator.extract_if(.., |piece| piece.phase == Phase::Former));
        }
        if numerator.is_empty() && !is_edit {
            return;
        }
        let after = Divisions::of(graph, graph.dated(), id);
        let before = is_edit.then(|| Divisions::of(graph, graph.dated_before(), id));
        let before = before.as_ref().unwrap_or(&after);
        let restated_ms = graph.restates_from(id).filter(|_| is_edit);
        let cuts = [restated_ms, before.differs_from(&after)].into_iter().flatten();
        if numerator.is_empty() && self.kept.is_none() {
            return self.cuts.extend(cuts);
        }
        let Some(first_ms) = numerator
            .iter()
            .map(|piece| piece.from_ms)
            .chain(cuts.clone().map(|it| it.saturating_sub(self.behind_ms)))
            .min()
        else {
            return;
        };

        let mut kept = *self.kept.get_or_insert_with(|| Kept::NOTHING.widen(0, graph, id));
        // What is kept exactly may begin earlier after this wave.
        let first_ms = self.start_for(first_ms);
        let old = self.since(first_ms, before);
        // No lump may join the edit's own wave to what lies before its date.
        let is_restated = |it: &Piece| it.phase == Phase::Restated || it.arrival.map(|it| it.wave) >= graph.edit_wave();
        let (restated, others): (Vec<_>, Vec<_>) = numerator.into_iter().partition(|it| is_edit && is_restated(it));
        others.iter().for_each(|piece| self.add(piece, kept));
        for cut_ms in cuts {
            self.cuts.insert(cut_ms);
            self.terms.end_lump_at(cut_ms);
            kept = kept.widen(cut_ms, graph, id);
        }
        restated.iter().for_each(|piece| self.add(piece, kept));
        self.kept = Some(kept);

        let (new, restated_ms) = (self.since(first_ms, &after), restated_ms.unwrap_or(u64::MAX));
        replace(old, new.iter().filter_map(|piece| piece.wired_in(0..restated_ms)), out);
        out.extend(
            new.iter().filter_map(|it| it.wired_in(restated_ms..u64::MAX)).map(|it| it.in_phase(Phase::Restated)),
        );
        self.make_room();
    }

    /// Visits its amounts in these times, and tells which it has no more.
    pub fn amounts(&self, times: Range<u64>, graph: &Graph, id: SignalId, each: &mut dyn FnMut(Piece)) -> Lost {
        let pieces = self.since(times.start.saturating_sub(self.behind_ms), &Divisions::of(graph, graph.dated(), id));
        pieces.iter().filter_map(|piece| piece.wired_in(times.clone())).for_each(each);
        Lost { dated: self.kept.map(|kept| 0..kept.coarse_from_ms).filter(|lost| !lost.is_empty()), undated: None }
    }

    fn add(&mut self, piece: &Piece, kept: Kept) {
        piece.add_to::<i64>(&mut self.numerator);
        self.behind_ms = self.behind_ms.max(piece.arrival.map_or(0, |it| it.behind_ms.max(0) as u64));
        if let Some(part) = piece.clip(kept.coarse_from_ms..kept.exact_from_ms) {
            self.terms.add_coarsely(&part, |time_ms| stretch_of(&self.cuts, time_ms));
        }
        piece.clip(kept.exact_from_ms..u64::MAX).into_iter().for_each(|part| self.terms.add(part));
    }

    fn make_room(&mut self) {
        while self.terms.exact_count() > EXACT_MAX
            && let (Some(oldest), Some(kept)) = (self.terms.first_exact(), &mut self.kept)
        {
            kept.exact_from_ms = kept.exact_from_ms.max(quarter_hour_of(oldest.end).end);
            self.terms.coarsen(kept.exact_from_ms, |time_ms| stretch_of(&self.cuts, time_ms));
        }
    }

    /// The latest time up to this one that no lump crosses.
    fn start_for(&self, from_ms: u64) -> u64 {
        let is_exact = self.kept.is_some_and(|kept| kept.exact_from_ms <= from_ms);
        if is_exact { from_ms } else { quarter_hour_of(from_ms).start }
    }

    /// The quotient's amounts from this time's quarter hour on, in order.
    fn since(&self, from_ms: u64, divisions: &Divisions) -> Vec<Piece> {
        divisions.divide(self.terms.since(self.start_for(from_ms)), self.numerator)
    }
}

impl Divisions {
    pub fn differs_from(&self, other: &Self) -> Option<u64> {
        super::first_difference(&self.dated, &other.dated)
    }

    /// The amounts that the last terms of a numerator make. Both are in order. A span ends wherever a term begins or ends.
    pub fn divide(&self, terms: Vec<Piece>, numerator: IntSum) -> Vec<Piece> {
        let (mut now_ms, mut base, mut amounts) = (terms.first().map_or(0, |term| term.from_ms), numerator, Vec::new());
        terms.iter().for_each(|term| base.remove_sum(&term.sum::<i64>()));
        let (mut terms, mut open) = (terms.into_iter().peekable(), Vec::<Piece>::new());
        loop {
            while let Some(term) = terms.next_if(|term| term.from_ms == now_ms) {
                if !term.is_point() && !matches!(term.original, Original::Lump(_)) {
                    open.push(term);
                    continue;
                }
                let (division, _) = match term.arrival {
                    Some(arrival) => step_at(&self.undated, arrival.time_ms),
                    None => step_at(&self.dated, now_ms),
                };
                let before = division.with_offset(base).quotient(division.divisor);
                term.add_to::<i64>(&mut base);
                let mut growth = division.with_offset(base).quotient(division.divisor);
                growth.remove_sum(&before);
                Piece::of_sum::<i64>(&term, &growth, |piece| amounts.push(piece));
            }
            let next_ms = open.iter().map(|term| term.to_ms).chain(terms.peek().map(|term| term.from_ms)).min();
            let (division, times) = step_at(&self.dated, now_ms);
            let Some(next_ms) = next_ms.map(|next_ms| next_ms.min(times.end)) else { return amounts };
            let parts = Vec::from_iter(open.iter().filter_map(|term| term.clip(now_ms..next_ms)));
            if let Some(&Piece { is_rise, .. }) = parts.first() {
                let divided = Divided { base: division.with_offset(base), terms: parts, divisor: division.divisor };
                divided.terms.iter().for_each(|part| part.add_to::<i64>(&mut base));
                let original = Original::Divided(divided.into());
                amounts.push(Piece { original, is_rise, ..Piece::span(now_ms, next_ms, 0) });
            }
            open.retain(|term| term.to_ms > next_ms);
            now_ms = next_ms;
        }
    }
}

impl Division {
    fn with_offset(self, mut numerator: IntSum) -> IntSum {
        numerator.add(self.offset);
        numerator
    }
}

/// The part of this time's quarter hour that no cut crosses.
fn stretch_of(cuts: &BTreeSet<u64>, time_ms: u64) -> Range<u64> {
    let Range { start, end } = quarter_hour_of(time_ms);
    *cuts.range(start..=time_ms).next_back().unwrap_or(&start)..*cuts.range(time_ms + 1..end).next().unwrap_or(&end)
}

/// Takes back the old amounts and gives the new ones, but for those that stay. Both are in order.
pub(crate) fn replace(old: Vec<Piece>, new: impl Iterator<Item = Piece>, out: &mut Vec<Piece>) {
    let mut old = old.into_iter().peekable();
    for piece in new {
        while let Some(gone) = old.next_if(|it| it.from_ms <= piece.from_ms && *it != piece) {
            out.push(gone.undone());
        }
        if old.next_if_eq(&piece).is_none() {
            out.push(piece);
        }
    }
    out.extend(old.map(Piece::undone));
}
