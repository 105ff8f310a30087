//! One reader's price in one wave.

use super::barred::is_barred;
use super::formula::{Barred, FAILED, Occasion, Operand, PriceFormula, Unworked, barred, is_failed};
use super::keyed::{KeyedFacts, is_unmapped};
use super::remains::RemainsLeaf;
use super::schedule::{Basis, Schedule};
use super::source::{KeyTerms, LastKeyTerms, SourceTerm, Undone, with_next};
use super::{BarMark, Quote, Record, Stamp, When};
use crate::engine::plain::Facts;
use crate::past::seam::InheritedPrice;
use crate::storage::store::Series;
use crate::types::calendar::MINUTE_MS;
use crate::types::piece::{Arrival, Scalar};
use crate::{Data, RuleSet, SignalId, Value};
use std::cell::RefMut;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

/// In place of a schedule's number, for the results that the reader which runs shares with no other.
const OWN: usize = usize::MAX;

/// The number of a schedule or a basis, and how it is asked.
type PriceQuestion = (usize, Way);

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Way {
    pub reruns: Reruns,
    /// A lookup keeps its plan's error, and a barred time does not count as one that may take a later price.
    pub is_literal: bool,
}

/// Where a price runs in spite of its bar.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Reruns {
    Nowhere,
    #[default]
    WhereShown,
    Everywhere,
}

/// A wave takes a price through these in turn.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Version {
    /// As it was before the wave.
    Former,
    /// The same, but with an edit's new definitions from its date on.
    Edited,
    /// With the wave's updates too.
    Present,
}

/// What a unit of some time costs.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum UnitCost {
    Known(Scalar),
    /// The price has been an error ever since, or a mapping names none.
    Awaited,
    Forgotten,
    /// A formula fails, and may do so only at that hour. The bill is unknown while it has amounts of this cost.
    Failed,
    /// The amount is [held](super::held).
    Barred,
}

impl UnitCost {
    /// Whether the amount costs nothing until a price for it comes, or is mended.
    pub fn is_lacking(self) -> bool {
        matches!(self, Self::Awaited | Self::Failed)
    }
}

/// From each time on, a value and until when it holds.
type PriceSteps = BTreeMap<u64, (Value, u64)>;

/// Each result is the same for every reader, so only the first works it out.
#[derive(Default)]
pub(super) struct Worked {
    /// Readers that have given up other kinds than these get other results.
    barred: Option<Barred>,
    /// By source and part.
    undone: BTreeMap<(SignalId, u32), Arc<Undone>>,
    /// By plain or by keyed source, and by whether it is before the wave.
    terms: BTreeMap<(SignalId, bool), KeyTerms>,
    key_terms: BTreeMap<(SignalId, bool), LastKeyTerms>,
    /// By basis, by whether it is before the wave, by whether it is for one moment only, and by the time asked.
    quotes: BTreeMap<(PriceQuestion, bool, bool, u64), Quote>,
    /// By schedule: the last run of errors that was gone through, and what follows it.
    errors: BTreeMap<(PriceQuestion, Version, bool), (Range<Stamp>, UnitCost)>,
    /// By keyed basis and the values of its sources: what it is within spans.
    spans: BTreeMap<(usize, Vec<u8>), PriceSteps>,
    span_count: usize,
    shifts: BTreeMap<PriceQuestion, Arc<[Range<Stamp>]>>,
    moves: BTreeMap<PriceQuestion, Arc<[Range<u64>]>>,
}

#[derive(Clone, Copy)]
pub(crate) struct Price<'a> {
    pub facts: Facts<'a>,
    pub(super) schedule: &'a Schedule,
    /// Only of a price that differs from key to key. Nothing that is worked out for it is shared.
    pub(super) key: Option<(&'a dyn KeyedFacts, u64)>,
    pub arrival: Arrival,
    pub(super) way: Way,
    inherited: Option<&'a InheritedPrice<'a>>,
}

impl<'a> Price<'a> {
    pub fn new(facts: Facts<'a>, schedule: &'a Schedule) -> Self {
        Self { facts, schedule, key: None, arrival: facts.arrival(), way: Way::default(), inherited: None }
    }

    /// With what only this reader knows of the times before an upgrade.
    pub fn inheriting(self, inherited: Option<&'a InheritedPrice<'a>>) -> Self {
        if inherited.is_some() {
            let mut worked = self.worked();
            worked.shifts.split_off(&(OWN, Way::default()));
            worked.moves.split_off(&(OWN, Way::default()));
            worked.errors.split_off(&((OWN, Way::default()), Version::Former, false));
        }
        Self { inherited, ..self }
    }

    fn number(&self) -> PriceQuestion {
        (if self.inherited.is_some() { OWN } else { self.schedule.number }, self.way)
    }

    fn worked(&self) -> RefMut<'a, Worked> {
        RefMut::map(self.facts.prices().worked.borrow_mut(), |worked| {
            let barred = barred();
            worked.take_if(|worked| worked.barred != barred);
            &mut **worked.get_or_insert_with(|| Box::new(Worked { barred, ..Worked::default() }))
        })
    }

    /// The key that it reads of this signal, if that is a keyed one.
    fn key_of(&self, id: SignalId) -> Option<(&'a dyn KeyedFacts, u64)> {
        self.key.filter(|_| self.facts.graph().space(id).is_some())
    }

    pub(super) fn series(&self, source: SignalId) -> &'a Series {
        let plain = || self.facts.series(source).unwrap_or(Series::empty());
        self.key_of(source).map_or_else(plain, |(keyed, key)| keyed.source(source, key).series)
    }

    pub(super) fn undone(&self, source: SignalId) -> Arc<Undone> {
        let (keyed, now) = (self.key_of(source).map(|(keyed, key)| keyed.source(source, key)), self.arrival.into());
        let new = || match &keyed {
            Some(keyed) => Arc::new(Undone::new(keyed.series, keyed.changes.iter(), now)),
            None => Arc::new(Undone::new(self.series(source), self.facts.changes(source), now)),
        };
        self.worked().undone.entry((source, keyed.as_ref().map_or(0, |it| it.part))).or_insert_with(new).clone()
    }

    pub(super) fn source_as_of(&self, source: &SourceTerm, stamp: Stamp, is_before: bool) -> Quote {
        let (series, undone) = (self.series(source.id), is_before.then(|| self.undone(source.id)));
        let undone = undone.as_deref().unwrap_or(Undone::NOTHING);
        let mut worked = self.worked();
        match self.key_of(source.id) {
            Some((_, key)) => {
                let terms = worked.key_terms.entry((source.id, is_before)).or_default();
                source.as_of(series, [key], |key| terms.at(series, undone, key, stamp))
            }
            None => {
                let terms = worked.terms.entry((source.id, is_before)).or_default();
                source.as_of(series, series.keys(), |key| terms.at(series, undone, key, stamp))
            }
        }
    }

    /// The times for which this wave's updates of one source hold.
    fn each_change(&self, source: SignalId, note: impl FnMut(Stamp, Option<Stamp>)) {
        match self.key_of(source) {
            Some((keyed, key)) if keyed.source(source, key).changes.is_empty() => {}
            Some((_, key)) => {
                with_next(self.series(source), self.undone(source).stamps_of(key).map(|it| (key, it)), note)
            }
            None if self.facts.changes(source).next().is_none() => {}
            None => with_next(self.series(source), self.undone(source).stamps(), note),
        }
    }

    /// From when this wave gives the signal another definition.
    pub fn edited_ms(&self, is_undated: bool) -> Option<u64> {
        self.facts.is_edit_wave().then(|| self.schedule.edited_ms(is_undated))?
    }

    /// The signal's value, which may be an error. A barred one counts as forgotten.
    pub fn quote(&self, when: When, version: Version) -> Quote {
        let mut quote = self.quote_or_bar(when, version);
        quote.value.take_if(|it| is_barred(it));
        quote
    }

    pub(super) fn quote_or_bar(&self, when: When, version: Version) -> Quote {
        let is_former = version == Version::Former && self.facts.is_edit_wave();
        if let Some(quote) = self.inherited.and_then(|it| it.quote(when, is_former, version != Version::Present)) {
            return quote;
        }
        let (basis, times) = self.schedule.at(when.stamp.time_ms, when.clock_ms.is_some(), is_former);
        let mut quote = self.remembered(basis, when, version);
        let start_ms = times.start.max(self.inherited.map_or(0, |inherited| inherited.until_ms));
        quote.narrow(Stamp::start_of(start_ms), Some(Stamp::start_of(times.end)).filter(|&end| end < Stamp::NEVER));
        quote
    }

    fn remembered(&self, basis: &Basis, when: When, version: Version) -> Quote {
        let (time_ms, is_before) = (when.stamp.time_ms, version != Version::Present);
        if basis.is_keyed || when.clock_ms.is_some_and(|clock_ms| clock_ms != time_ms) {
            return self.work_out(basis, when, version);
        }
        let is_momentary = when.is_point && basis.formula.as_ref().is_some_and(PriceFormula::has_authors);
        let place = |time_ms| ((basis.number, self.way), is_before, is_momentary, time_ms);
        let places = place(if is_momentary { time_ms } else { 0 })..=place(time_ms);
        if let Some((_, quote)) = self.worked().quotes.range(places).next_back()
            && (quote.since..quote.next.unwrap_or(Stamp::NEVER)).contains(&when.stamp)
            && time_ms < quote.wake_ms
        {
            return quote.clone();
        }
        let quote = self.work_out(basis, when, version);
        self.worked().quotes.insert(place(time_ms), quote.clone());
        quote
    }

    fn work_out(&self, basis: &Basis, when: When, version: Version) -> Quote {
        let is_before = version != Version::Present;
        let Some(formula) = &basis.formula else { return self.shown(basis, when.stamp, is_before) };
        let (mut quote, mut values, mut has_dates) = (Quote::FORGOTTEN, Vec::new(), false);
        for operand in formula.operands() {
            let own = match operand {
                Operand::Source(source) => self.source_as_of(source, when.stamp, is_before),
                Operand::Lookup(lookup) => self.looked_up(*lookup, when, version),
                Operand::Reactor(..) => continue,
            };
            quote.wake_ms = quote.wake_ms.min(own.wake_ms);
            has_dates |= own.since.wave == 0 && own.since.time_ms > 0;
            quote.narrow(own.since, own.next);
            values.push(own.value);
        }
        let Some(values) = values.into_iter().collect::<Option<Vec<_>>>() else { return quote };
        if let Some(lack) = values.iter().find(|it| is_barred(it)).or_else(|| values.iter().find(|it| is_failed(it))) {
            return Quote { value: Some(lack.clone()), ..quote };
        }
        let last = Stamp::from(self.arrival).before().filter(|_| is_before).unwrap_or(Stamp::NEVER);
        for mark in self.marks(formula).into_iter().filter(|&mark| mark <= last) {
            if mark <= when.stamp { quote.narrow(mark, None) } else { quote.narrow(Stamp::default(), Some(mark)) }
        }
        let occasion = Occasion {
            key: self.key.map(|(_, key)| key),
            stamp: when.stamp.min(last),
            rerun: (self.way.reruns == Reruns::Everywhere).then_some(BarMark::Final),
            timed_until_ms: u64::MAX,
        };
        // Undated inputs came with the waves, in which the price has run on them. No wave need have seen a reading.
        let seen = (!has_dates && self.way.reruns == Reruns::WhereShown && self.has_bars()).then(|| values.clone());
        let mut worked = self.shared_value_at(basis, formula, values, occasion, quote.since, when);
        if let (Ok((value, wake_ms)), Some(values)) = (&mut worked, seen)
            && is_barred(value)
        {
            // What it showed may be of another definition or time, so it counts only if a new run confirms it.
            let (shown, rerun) = (self.shown(basis, when.stamp, is_before), Some(BarMark::Unconfirmed));
            if let Some(shown) = shown.value.filter(|it| !it.is_error())
                && let Ok((again, until_ms)) =
                    value_at(formula, values, Occasion { rerun, ..occasion }, quote.since, when)
            {
                *wake_ms = until_ms;
                if again == shown {
                    *value = again;
                }
            }
            quote.narrow(shown.since, shown.next);
        }
        match worked {
            Ok((value, wake_ms)) => {
                let wake_ms = wake_ms.min(quote.wake_ms);
                let value = if formula.is_final_error(&value, wake_ms) { FAILED.clone() } else { value };
                Quote { value: Some(value), wake_ms, ..quote }
            }
            // Version 4 takes what it showed for its value, unless a reading may have come late.
            Err(Unworked::Barred) if has_dates => quote,
            Err(_) => {
                let mut shown = self.shown(basis, when.stamp, is_before);
                shown.narrow(quote.since, quote.next);
                shown
            }
        }
    }

    /// No kind sees its key, so keys with equal sources share the runs for whole minutes of their spans.
    fn shared_value_at(
        &self,
        basis: &Basis,
        formula: &PriceFormula,
        sources: Vec<Value>,
        occasion: Occasion,
        since: Stamp,
        when: When,
    ) -> Result<(Value, u64), Unworked> {
        const SPANS_MAX: usize = 1 << 17;
        let (time_ms, is_in_span) = (when.stamp.time_ms, !when.is_point && when.clock_ms.is_none());
        let is_alike = basis.is_keyed && is_in_span && since.time_ms <= time_ms - time_ms % MINUTE_MS;
        if !is_alike || !formula.has_authors() || formula.rule_set() < RuleSet::Five || formula.is_barred(occasion.key)
        {
            return value_at(formula, sources, occasion, since, when);
        }
        let Worked { spans, span_count, .. } = &mut *self.worked();
        if *span_count >= SPANS_MAX {
            (*spans, *span_count) = Default::default();
        }
        let own =
            spans.entry((basis.number, postcard::to_extend(&sources, Vec::new()).expect("values encode"))).or_default();
        let last = own.range_mut(..=time_ms).next_back().map(|(_, last)| last);
        if let Some(last) = last.as_deref().filter(|(_, until_ms)| time_ms < *until_ms) {
            return Ok(last.clone());
        }
        let new = value_at(formula, sources, occasion, since, when)?;
        match last.filter(|(value, until_ms)| *until_ms == time_ms && *value == new.0) {
            Some((_, until_ms)) => *until_ms = new.1,
            None => *span_count += usize::from(own.insert(time_ms, new.clone()).is_none()),
        }
        Ok(new)
    }

    fn shown(&self, basis: &Basis, stamp: Stamp, is_before: bool) -> Quote {
        if basis.is_unlisted || (basis.is_keyed && basis.remains.is_empty()) {
            return self.shown_for_key(basis, stamp, is_before);
        }
        let Some(record) = basis.recorded.and_then(|price| self.facts.record(price)) else {
            return Quote::forgotten_but_for(&basis.remains.spells, stamp);
        };
        let Some(last) = Stamp::from(self.arrival).before().filter(|_| is_before) else { return record.as_of(stamp) };
        let quote = record.as_of(stamp.min(last));
        Quote { next: quote.next.filter(|&next| next <= last), ..quote }
    }

    /// Whether the signal shows its value as of this wave. A reading or an edit that is dated ahead shows at once.
    pub fn is_as_shown(&self) -> bool {
        let now = Stamp::from(self.arrival);
        let (basis, times) = self.schedule.at(now.time_ms, true, false);
        let is_ahead = |source: &SourceTerm| {
            let series = self.series(source.id);
            let is_ahead = |key| series.newest(key).is_some_and(|newest| newest.time_ms > now.time_ms);
            self.key_of(source.id).map_or_else(|| series.keys().any(is_ahead), |(_, key)| is_ahead(key))
        };
        // A lookup shows an error where its plan has a later price.
        let differs = |formula: &PriceFormula| formula.lookups().next().is_some() || formula.sources().any(is_ahead);
        times.end == u64::MAX && !basis.formula.as_ref().is_some_and(differs)
    }

    /// The price then, or the next good one if that was an error. It holds until the time that comes with it.
    pub fn cost(&self, when: When, version: Version) -> (UnitCost, u64) {
        let (time_ms, is_undated) = (when.stamp.time_ms, when.clock_ms.is_some());
        let edited_ms = self.edited_ms(is_undated).filter(|&from_ms| version == Version::Edited && time_ms < from_ms);
        let version = if edited_ms.is_some() { Version::Former } else { version };
        let quote = self.quote_or_bar(when, version);
        let until_ms = quote.until_ms().min(edited_ms.unwrap_or(u64::MAX)).max(time_ms + 1);
        let cost = if quote.is_error() { self.next_good(when, quote, version) } else { cost_of(&quote.value) };
        (self.fitted(cost), until_ms)
    }

    /// A reader of ints may have had a price of floats before an edit, and cannot go by a fraction.
    fn fitted(&self, cost: UnitCost) -> UnitCost {
        let is_exact = || self.facts.graph().setup(self.facts.reactor()).kind.output == i64::TYPE;
        match cost {
            UnitCost::Known(Scalar::Float(price)) if is_exact() => match price as i64 {
                whole if whole as f64 == price && whole < i64::MAX => UnitCost::Known(Scalar::Int(whole)),
                _ => UnitCost::Forgotten,
            },
            cost => cost,
        }
    }

    /// The edited and the present cost in the waves of these times, from each time at which one of them may change.
    pub(super) fn costs_in_waves(self, times: Range<u64>) -> impl Iterator<Item = (u64, [UnitCost; 2])> {
        const VERSIONS: [Version; 2] = [Version::Edited, Version::Present];
        let in_wave = move |stamp: Stamp| {
            (stamp.time_ms < times.end).then_some(When { clock_ms: Some(stamp.time_ms), ..When::at(stamp) })
        };
        let next = move |&when: &When| {
            let ends = VERSIONS.map(|it| [self.quote(when, it).next, Some(Stamp::start_of(self.cost(when, it).1))]);
            ends.into_iter().flatten().flatten().min().and_then(in_wave)
        };
        let all = std::iter::successors(in_wave(Stamp::start_of(times.start)), next);
        all.map(move |when| (when.stamp.time_ms, VERSIONS.map(|version| self.cost(when, version).0)))
    }

    #[cold]
    fn next_good(&self, when: When, mut quote: Quote, version: Version) -> UnitCost {
        if quote.value.as_ref().is_some_and(is_unmapped) {
            return UnitCost::Awaited;
        }
        let place = (self.number(), version, when.clock_ms.is_some());
        let is_known = |run: &Range<Stamp>| self.key.is_none() && run.contains(&when.stamp);
        if let Some(&(_, cost)) = self.worked().errors.get(&place).filter(|(run, _)| is_known(run)) {
            return cost;
        }
        let (end, cost) = loop {
            let Some(next) = quote.next else { break (Stamp::NEVER, UnitCost::Awaited) };
            quote = self.quote_or_bar(when.moved_to(next), version);
            if !quote.is_error() {
                break (next, cost_of(&quote.value));
            }
        };
        self.worked().errors.insert(place, (when.stamp..end, cost));
        cost
    }

    /// The times for which this wave's updates may have changed the signal's value, in any order.
    pub fn changed(&self) -> Vec<Range<Stamp>> {
        let mut changed = Vec::from_iter(self.inherited.and_then(InheritedPrice::changed));
        let now = Stamp::from(self.arrival);
        for (basis, times) in self.schedule.stretches() {
            let mut note = |from: Stamp, until: Option<Stamp>| {
                let until = until.unwrap_or(Stamp::NEVER).min(Stamp::start_of(times.end));
                changed.extend(Some(from.max(Stamp::start_of(times.start))..until).filter(|it| !it.is_empty()));
            };
            let keyed = basis.recorded.filter(|_| basis.is_keyed);
            basis.sources.iter().chain(&keyed).for_each(|&source| self.each_change(source, &mut note));
            for &lookup in &basis.lookups {
                let note = |it: Range<u64>| note(Stamp::start_of(it.start), Some(Stamp::start_of(it.end)));
                self.each_time_behind(lookup, |mapping| mapping.remapped(), |plan| plan.moved(), note);
            }
            if basis.formula.as_ref().is_some_and(|formula| self.marks(formula).contains(&now)) {
                note(now, None);
            }
            // A price that replaces another has its first value already, and only its record shows the step.
            let has_changed = |(price, record): (SignalId, &Record)| {
                self.facts.value(price) != self.facts.previous(price)
                    || (self.facts.is_edit_wave() && record.as_of(now).since == now)
            };
            if basis.recorded.and_then(|price| Some((price, self.facts.record(price)?))).is_some_and(has_changed) {
                note(now, None);
            }
        }
        changed
    }

    /// Whether a later wave can change it for some time. Only then are the series behind its reader's meters held.
    pub fn can_shift(&self) -> bool {
        self.schedule.is_ever_by_waves() || self.facts.graph().is_repriceable(self.facts.reactor())
    }

    /// Whether every moment of a [step](Self::cost) has its cost. A user's kind may read the time without saying so.
    pub fn holds_between_changes(&self) -> bool {
        let has_authors = |basis: &Basis| basis.formula.as_ref().is_some_and(PriceFormula::has_authors);
        let is_plain = self.inherited.is_none() && self.key.is_none() && !self.facts.is_edit_wave();
        is_plain && !self.schedule.stretches().any(|(basis, _)| has_authors(basis))
    }

    /// Whether this wave has given the signal another definition.
    pub fn is_edited(&self) -> bool {
        self.edited_ms(false).is_some()
    }

    /// The times whose present cost may differ from the edited one, rising and apart. Each ends with a millisecond.
    pub fn shifted(&self) -> Arc<[Range<Stamp>]> {
        if let Some(shifted) = self.worked().shifts.get(&self.number()).filter(|_| self.key.is_none()) {
            return shifted.clone();
        }
        let edited = self.edited_ms(false).map(Stamp::start_of).map(|from| from..from);
        let matters = |times: &Range<Stamp>| self.key.is_some() || !self.stays_an_error(times);
        let changed = joined(self.changed()).into_iter().filter(matters).chain(edited);
        let doubted =
            self.own_doubts().into_iter().map(|times| Stamp::start_of(times.start)..Stamp::start_of(times.end));
        let widen = |Range { start, end }: Range<Stamp>| {
            self.may_borrow_from(start)..Stamp::start_of(end.time_ms + u64::from(end.wave > 0))
        };
        let shifted = Arc::<[_]>::from(joined(changed.map(widen).chain(doubted).collect()));
        self.worked().shifts.insert(self.number(), shifted.clone());
        shifted
    }

    /// Times that hold all whose present cost may differ from the former one, rising and far apart.
    pub fn moved(&self) -> Arc<[Range<u64>]> {
        /// Reading a key's amounts for this long takes less than finding its place again.
        const GAP_MS: u64 = 12 * 60 * MINUTE_MS;
        if let Some(moved) = self.worked().moves.get(&self.number()).filter(|_| self.key.is_none()) {
            return moved.clone();
        }
        let edited = [false, true].into_iter().filter_map(|is| self.edited_ms(is)).map(|from_ms| from_ms..u64::MAX);
        let mut moved = Vec::from_iter(self.shifted().iter().map(|it| it.start.time_ms..it.end.time_ms).chain(edited));
        moved.sort_unstable_by_key(|times| times.start);
        moved.dedup_by(|later, earlier| {
            let is_near = later.start <= earlier.end.saturating_add(if self.way.is_literal { 0 } else { GAP_MS });
            earlier.end = if is_near { earlier.end.max(later.end) } else { earlier.end };
            is_near
        });
        let moved = Arc::<[_]>::from(moved);
        self.worked().moves.insert(self.number(), moved.clone());
        moved
    }

    /// An error that only gives way to another leaves the amounts that wait as they are, however many.
    fn stays_an_error(&self, times: &Range<Stamp>) -> bool {
        [Version::Present, Version::Edited].into_iter().all(|version| {
            let quote = self.quote(When::at(times.start), version);
            quote.is_error() && quote.wake_ms == u64::MAX && quote.next.is_none_or(|next| next >= times.end)
        })
    }

    /// The times whose price is forgotten, and may have changed in this wave. Their amounts make a bill unknown.
    pub fn doubted(&self) -> Vec<Range<u64>> {
        let mut doubted = self.own_doubts();
        for (basis, times) in self.schedule.stretches() {
            for &lookup in &basis.lookups {
                let note = |it: Range<u64>| doubted.push(it.start.max(times.start)..it.end.min(times.end));
                self.each_time_behind(
                    lookup,
                    |mapping| self.between_forgotten(lookup, mapping),
                    |plan| plan.doubted(),
                    note,
                );
            }
        }
        doubted.retain(|times| !times.is_empty());
        doubted
    }

    /// A forgotten price changes with a part that is kept. If it may have ended in an error, it does so with the next too.
    fn own_doubts(&self) -> Vec<Range<u64>> {
        let mut doubted = Vec::new();
        let changed = if self.schedule.is_ever_forgotten() { joined(self.changed()) } else { Vec::new() };
        for changed in changed.into_iter().filter(|times| !self.stays_an_error(times)) {
            let end_ms = changed.end.time_ms + u64::from(changed.end.wave > 0);
            for (_, times) in self.schedule.stretches().filter(|(basis, _)| !basis.remains.is_empty()) {
                let start = changed.start.max(Stamp::start_of(times.start));
                if start.time_ms < end_ms.min(times.end) {
                    doubted.push(self.borrowing_from(start).time_ms..end_ms.min(times.end));
                }
            }
            // What has waited until this wave has taken nothing yet.
            let mut start =
                Some(changed.start).filter(|&it| it < self.arrival.into()).map(|it| self.borrowing_from(it));
            while let Some(last) = start.and_then(Stamp::before)
                && let (basis, times) = self.schedule.at(last.time_ms, false, false)
                && basis.remains.may_have_failed(|leaf| self.value_of(leaf, last))
            {
                let first = self.borrowing_from(Stamp::start_of(times.start));
                doubted.push(first.time_ms..times.end);
                start = Some(first);
            }
        }
        doubted
    }

    fn value_of(&self, leaf: &RemainsLeaf, stamp: Stamp) -> Option<Value> {
        match leaf {
            RemainsLeaf::Source(source) => self.source_as_of(source, stamp, false).value,
            RemainsLeaf::Lookup(lookup) => self.looked_up(*lookup, When::at(stamp), Version::Present).value,
        }
    }

    /// Its plans take later prices themselves.
    fn is_only_looked_up(&self) -> bool {
        self.key.is_some() && self.schedule.all_bases().all(|it| matches!(it.sole(), Some(Operand::Lookup(_))))
    }

    /// As [`Self::borrowing_from`], where a barred price may have been an error too. If nothing has followed that, its
    /// amounts have taken no price yet.
    fn may_borrow_from(&self, start: Stamp) -> Stamp {
        let mut stamp = self.borrowing_from(start);
        let is_followed = |last| self.quote(When::at(last), Version::Former).next.is_some();
        if self.has_bars()
            && !self.way.is_literal
            && !self.is_only_looked_up()
            && start.before().is_some_and(is_followed)
        {
            while let Some(quote) = stamp.before().map(|last| self.quote_or_bar(When::at(last), Version::Present))
                && quote.is_barred()
            {
                stamp = self.borrowing_from(quote.since);
            }
        }
        stamp
    }

    /// The start of the errors before this stamp, whose amounts have a later price.
    fn borrowing_from(&self, mut stamp: Stamp) -> Stamp {
        if self.is_only_looked_up() {
            return stamp;
        }
        while let Some(before) = stamp.before() {
            let quote = self.quote(When::at(before), Version::Present);
            let goes_by_time = quote.wake_ms < u64::MAX;
            if !quote.is_error() {
                break;
            }
            stamp = quote.since;
            if goes_by_time && !self.quote(When::at(stamp), Version::Present).is_error() {
                break;
            }
        }
        stamp
    }
}

/// With the time until which it holds, if no source changes. The sources have had these values `since` then.
fn value_at(
    formula: &PriceFormula,
    sources: Vec<Value>,
    occasion: Occasion,
    since: Stamp,
    when: When,
) -> Result<(Value, u64), Unworked> {
    if let (Some(_), [value]) = (formula.sole(), &sources[..]) {
        return Ok((value.clone(), u64::MAX));
    }
    let time_ms = when.stamp.time_ms;
    if when.is_point || when.clock_ms.is_some() || !formula.has_authors() {
        let clock_ms = when.clock_ms.unwrap_or(time_ms);
        let (value, wake_ms) = formula.at(sources, occasion, clock_ms)?;
        return Ok((value, if wake_ms == u64::MAX { wake_ms } else { time_ms.saturating_add(wake_ms - clock_ms) }));
    }
    // A user's kind may read the time without saying when that matters. Over a span it runs at each whole minute too,
    // so that the parts do not depend on where the span was cut.
    let minute_ms = time_ms - time_ms % MINUTE_MS;
    let mut from_ms = since.time_ms.max(minute_ms);
    let occasion = Occasion { timed_until_ms: minute_ms + MINUTE_MS, ..occasion };
    // Version 4 does so even for a kind that has not read it.
    let until_ms = if formula.rule_set() >= RuleSet::Five { u64::MAX } else { occasion.timed_until_ms };
    loop {
        let (value, wake_ms) = formula.at(sources.clone(), occasion, from_ms)?;
        if wake_ms > time_ms {
            return Ok((value, wake_ms.min(until_ms)));
        }
        from_ms = wake_ms;
    }
}

fn cost_of(value: &Option<Value>) -> UnitCost {
    let unknown = || match value {
        Some(value) if is_barred(value) => UnitCost::Barred,
        Some(value) if is_failed(value) => UnitCost::Failed,
        _ => UnitCost::Forgotten,
    };
    value.as_ref().and_then(Scalar::of_value).map_or_else(unknown, UnitCost::Known)
}

/// The same times as few ranges, rising, of which no two share a millisecond.
pub(super) fn joined(mut ranges: Vec<Range<Stamp>>) -> Vec<Range<Stamp>> {
    ranges.retain(|range| !range.is_empty());
    ranges.sort_unstable_by_key(|range| range.start);
    ranges.dedup_by(|later, earlier| {
        let touches = later.start.time_ms <= earlier.end.time_ms;
        earlier.end = if touches { earlier.end.max(later.end) } else { earlier.end };
        touches
    });
    ranges
}
