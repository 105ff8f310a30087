//! The amounts of a running total of ints that divides. Its growth in [s, t) is F(t) − F(s), where F divides all that
//! lies before a time. So an amount can change the rounding of every later one, and the numerator must be kept.

use super::pile::{Pile, quarter_hour_of};
use super::step_at;
use crate::storage::store::Lost;
use crate::types::piece::{Arrival, Divided, Original, Phase, Piece};
use crate::{Dated, ExactSum, Graph, IntSum, RuleSet, SignalId, Table};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

/// For a bill it keeps this many amounts with their own dates, and the older ones by quarter hour.
const EXACT_MAX: usize = 500_000;

/// A longer span, as from a meter whose clock was reset, is kept whole and not by quarter hour.
const SUMMED_MS_MAX: u64 = 400 * 86_400_000;

/// The order in which terms add to a numerator.
type TermPlace = (u64, u64);

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Quotient {
    numerator: IntSum,
    terms: Pile<i64>,
    /// The [strays](is_stray) among them, which are wired apart from the other terms of their time.
    strays: Table<TermPlace, (Arrival, IntSum)>,
    /// From when the terms are kept as they came, which prices need. `None` before the first amount.
    exact_from_ms: Option<u64>,
    /// The dates of the edits that have cut its amounts. No lump crosses one.
    cuts: BTreeSet<u64>,
    /// The furthest that a stray has lain before its wave's time.
    behind_ms: u64,
    /// Amounts before this time may have been forgotten when it began to divide.
    lost_ms: u64,
}

#[derive(Clone, Copy, PartialEq, Deserialize)]
#[serde(default)]
struct Division {
    offset: i64,
    /// Of the inputs.
    start: i64,
    divisor: i64,
}

impl Default for Division {
    fn default() -> Self {
        Self { offset: 0, start: 0, divisor: 1 }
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

/// Whether it is undated, and came while the clocks were behind wave time. It then lands among amounts that may have
/// been summed by quarter hour. So it counts before all of that quarter hour, where the numerator is known.
fn is_stray(term: &Piece) -> bool {
    term.arrival.is_some_and(|arrival| arrival.behind_ms != 0)
}

/// A term at the time at which it adds to the numerator.
pub(crate) fn placed(term: Piece) -> Piece {
    let at_ms = quarter_hour_of(term.from_ms).start;
    if is_stray(&term) { Piece { at_ms, until_ms: at_ms + 1, from_ms: at_ms, to_ms: at_ms + 1, ..term } } else { term }
}

/// Of a term that has been [`placed`].
pub(crate) fn place_of(term: &Piece) -> TermPlace {
    (term.from_ms, term.arrival.filter(|_| is_stray(term)).map_or(u64::MAX, |arrival| arrival.wave))
}

impl Quotient {
    pub fn numerator(&self) -> IntSum {
        self.numerator
    }

    /// Adds to what lies before all its terms, and gives the amounts that round otherwise for that.
    pub fn add_to_start(&mut self, more: IntSum, divisions: &Divisions, out: &mut Vec<Piece>) {
        let old = self.since((0, 0), divisions);
        self.numerator.add_sum(&more);
        replace(old, self.since((0, 0), divisions).into_iter(), out);
    }

    /// Turns a wave's growth of the numerator into that of the quotient. Call it in every edit's first wave too.
    pub fn take(
        &mut self,
        mut numerator: Vec<Piece>,
        graph: &Graph,
        id: SignalId,
        is_edit: bool,
        out: &mut Vec<Piece>,
    ) {
        let begins = is_edit && self.exact_from_ms.is_none() && graph.begins_to_divide(id);
        let is_upgrade = is_edit && graph.is_upgrade();
        for unknown in numerator.extract_if(.., |piece| piece.is_unknown()) {
            self.lost_ms = self.lost_ms.max(if begins || is_upgrade { unknown.to_ms } else { 0 });
            out.push(unknown);
        }
        if begins && graph.rule_set() >= crate::RuleSet::Five {
            self.lost_ms = self.lost_ms.max(graph.untold_until_ms(id));
        }
        if begins {
            // These were passed on as they were.
            let former = numerator.extract_if(.., |piece| piece.phase == Phase::Former);
            out.extend(former.inspect(|piece| piece.add_to::<i64>(&mut self.numerator)));
        }
        if numerator.is_empty() && !is_edit {
            return;
        }
        let after = Divisions::of(graph, graph.dated(), id);
        let before = is_edit.then(|| Divisions::of(graph, graph.dated_before(), id));
        let before = before.as_ref().unwrap_or(&after);
        let restated_ms = graph.restates_from(id).filter(|_| is_edit);
        let cuts = [restated_ms, before.differs_from(&after)].into_iter().flatten();
        // What is given anew is also cut at the edit's other time, and where earlier edits have bounded its readers.
        let anew_ms = if begins { Some(0) } else { cuts.clone().min() };
        let bounds = anew_ms.into_iter().flat_map(|from_ms| graph.cuts().iter().filter(move |&&it| it > from_ms));
        if numerator.is_empty() && self.exact_from_ms.is_none() {
            return self.cuts.extend(cuts.chain(bounds.copied()));
        }
        let is_priced = graph.is_priced(id);
        self.exact_from_ms.get_or_insert(if is_priced { 0 } else { u64::MAX });
        if is_priced && !is_edit && self.exact_from_ms() == u64::MAX && graph.rule_set() >= RuleSet::Five {
            // Version 4 summed them for a reader that takes each as an update.
            let strays = self.strays.iter().map(|(_, (arrival, _))| quarter_hour_of(arrival.time_ms).end);
            self.exact_from_ms = Some(strays.fold(self.terms.lumps_until_ms(), u64::max));
        }
        let numerator = Vec::from_iter(numerator.into_iter().map(placed));
        if is_upgrade {
            // What the wave takes back was passed on divided, and is in the numerator already.
            let (sum, former) = (self.numerator, numerator.iter().filter(|it| it.phase == Phase::Former));
            former.for_each(|piece| self.add(&piece.clone().undone(), graph));
            self.numerator = sum;
        }
        let changed = numerator.iter().map(|term| self.first_changed_by(term));
        let Some((first_ms, wave)) = changed.chain(cuts.clone().map(|it| self.first_wired_from(it))).min() else {
            return;
        };

        // What is kept exactly may begin earlier after this wave.
        let first = (first_ms, wave).min((self.start_for(first_ms), u64::MAX));
        let old = self.since(first, before);
        // No lump may join the edit's own wave to what lies before its date.
        let is_restated = |it: &Piece| it.phase == Phase::Restated || it.arrival.map(|it| it.wave) >= graph.edit_wave();
        let (restated, others): (Vec<_>, Vec<_>) = numerator.into_iter().partition(|it| is_edit && is_restated(it));
        others.iter().for_each(|piece| self.add(piece, graph));
        for cut_ms in cuts {
            self.cuts.insert(cut_ms);
            self.terms.end_lump_at(cut_ms);
            self.exact_from_ms = Some(self.exact_from_ms().min(if is_priced { cut_ms } else { u64::MAX }));
        }
        self.cuts.extend(bounds);
        restated.iter().for_each(|piece| self.add(piece, graph));

        let (new, restated_ms) = (self.since(first, &after), restated_ms.unwrap_or(u64::MAX));
        replace(old, new.iter().filter_map(|piece| piece.wired_in(0..restated_ms)), out);
        out.extend(
            new.iter().filter_map(|it| it.wired_in(restated_ms..u64::MAX)).map(|it| it.in_phase(Phase::Restated)),
        );
        self.make_room();
    }

    /// Visits its amounts in these times, and tells which it has no more.
    pub fn amounts(&self, times: Range<u64>, graph: &Graph, id: SignalId, each: &mut dyn FnMut(Piece)) -> Lost {
        let pieces = self.since(self.first_wired_from(times.start), &Divisions::of(graph, graph.dated(), id));
        pieces.iter().filter_map(|piece| piece.wired_in(times.clone())).for_each(each);
        Lost { dated: Some(0..self.lost_ms).filter(|lost| !lost.is_empty()), undated: None }
    }

    fn exact_from_ms(&self) -> u64 {
        self.exact_from_ms.unwrap_or(u64::MAX)
    }

    /// No term before this place goes by the wiring of that time, or of a later one.
    fn first_wired_from(&self, time_ms: u64) -> TermPlace {
        (time_ms.saturating_sub(self.behind_ms), 0)
    }

    fn first_changed_by(&self, term: &Piece) -> TermPlace {
        let is_summed = is_stray(term) && term.wired_times().start < self.exact_from_ms();
        if is_summed { (term.from_ms, 0) } else { place_of(term) }
    }

    fn add(&mut self, term: &Piece, graph: &Graph) {
        term.add_to::<i64>(&mut self.numerator);
        if let Some(arrival) = term.arrival.filter(|_| is_stray(term)) {
            return self.add_stray(term.from_ms, arrival, term.sum::<i64>());
        }
        if term.to_ms - term.from_ms > SUMMED_MS_MAX && graph.rule_set() >= RuleSet::Five {
            return self.terms.add(term.clone());
        }
        if let Some(part) = term.clip(0..self.exact_from_ms()) {
            self.terms.add_coarsely(&part, |time_ms| stretch_of(&self.cuts, time_ms));
        }
        term.clip(self.exact_from_ms()..u64::MAX).into_iter().for_each(|part| self.terms.add(part));
    }

    /// Unless a price needs them apart, those that no cut parts by wave time are one, with the first's arrival.
    fn add_stray(&mut self, at_ms: u64, mut arrival: Arrival, mut sum: IntSum) {
        self.behind_ms = self.behind_ms.max(arrival.time_ms.saturating_sub(at_ms));
        let (is_exact, times) = (arrival.time_ms >= self.exact_from_ms(), stretch_of(&self.cuts, arrival.time_ms));
        let waves = if is_exact { (arrival.wave, arrival.wave) } else { (0, u64::MAX) };
        let is_alike = |(_, (other, _)): &(_, (Arrival, _))| times.contains(&other.time_ms);
        let found = self.strays.range((at_ms, waves.0)..=(at_ms, waves.1)).find(is_alike);
        if let Some((place, (other, earlier))) = found {
            self.strays.remove(place);
            arrival = if other.wave < arrival.wave { other } else { arrival };
            sum.add_sum(&earlier);
        }
        if sum != IntSum::default() {
            self.strays.insert((at_ms, arrival.wave), (arrival, sum));
        }
    }

    fn make_room(&mut self) {
        while self.terms.exact_count() > EXACT_MAX
            && let Some(oldest) = self.terms.first_exact()
        {
            let exact_from_ms = self.exact_from_ms().max(quarter_hour_of(oldest.end).end);
            self.terms.coarsen(exact_from_ms, |time_ms| stretch_of(&self.cuts, time_ms));
            self.exact_from_ms = Some(exact_from_ms);
        }
    }

    /// The latest time up to this one that no lump crosses.
    fn start_for(&self, from_ms: u64) -> u64 {
        if self.exact_from_ms() <= from_ms { from_ms } else { quarter_hour_of(from_ms).start }
    }

    /// The quotient's amounts from this place on, and those of a lump around it, in order.
    fn since(&self, first: TermPlace, divisions: &Divisions) -> Vec<Piece> {
        let mut terms = self.terms.since(self.start_for(first.0));
        for ((at_ms, _), (arrival, sum)) in self.strays.range(first..) {
            let place = Piece { arrival: Some(arrival), ..Piece::point(at_ms, 0) };
            Piece::of_sum::<i64>(&place, &sum, |piece| terms.push(piece));
        }
        terms.sort_by_key(place_of);
        divisions.divide(terms, self.numerator)
    }
}

impl Divisions {
    pub fn differs_from(&self, other: &Self) -> Option<u64> {
        super::first_difference(&self.dated, &other.dated)
    }

    /// The times around this one that have the same division, for dated and for undated amounts.
    pub fn stretches(&self, time_ms: u64) -> [Range<u64>; 2] {
        [&self.dated, &self.undated].map(|steps| step_at(steps, time_ms).1)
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
        numerator.add(self.start);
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
