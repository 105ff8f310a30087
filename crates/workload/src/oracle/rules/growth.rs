//! The growth of each running total, from the updates of the sources behind it.

use super::Facts;
use super::calendar::QUARTER_MS;
use super::definition::{Listing, Role};
use super::readings::{Entry, Updates};
use super::time::{Moment, NEVER};
use super::tracks::{Metering, Quantity};
use crate::oracle::number::Number;
use crate::oracle::revised::Scope;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering::Relaxed;
use wavefront_graph::SignalId;

/// What an amount has between two cuts.
#[derive(Clone, Copy, Debug)]
pub struct Part {
    pub key: u64,
    pub at: Moment,
    /// Of the whole amount.
    pub end_ms: u64,
    pub is_of_span: bool,
    pub value: Number,
    /// What it is cut from, which bounds how a float may be rounded.
    pub whole: Number,
}

impl Part {
    pub fn times(self, factor: Number) -> Self {
        let whole = self.whole * factor;
        Self { value: (self.value * factor).rounded_like(whole), whole, ..self }
    }
}

/// The facts of a scope, for the times from `from_ms` up to `until_ms`.
#[derive(Clone, Copy)]
pub struct Stretch {
    pub scope: Scope,
    pub from_ms: u64,
    pub until_ms: u64,
}

impl Stretch {
    pub const ALL: Self = Self { scope: Scope::All, from_ms: 0, until_ms: NEVER };

    fn has(self, at: Moment) -> bool {
        (self.from_ms..self.until_ms).contains(&at.time_ms)
    }
}

/// Gives the first cut after a time.
pub type Cuts<'a> = &'a dyn Fn(u64) -> u64;

/// An amount is spread evenly, and each part is the difference of what lies before its two ends.
#[inline]
pub fn spread(key: u64, amount: &Quantity, is_gone: bool, stretch: Stretch, cuts: Cuts, each: &mut dyn FnMut(Part)) {
    let (Quantity { at, length_ms, value, .. }, end_ms) = (*amount, amount.end_ms());
    let mut each = |part: Part| each(Part { value: if is_gone { -part.value } else { part.value }, ..part });
    if length_ms == 0 && stretch.has(at) && !value.is_none() {
        return each(Part { key, at, end_ms, is_of_span: false, value, whole: value });
    }
    let share = |whole: Number, ms: u64| whole * i128::from(ms - at.time_ms).into() / i128::from(length_ms).into();
    let before = |ms| increments(value).fold(Number::ZERO, |sum, whole| sum + share(whole, ms));
    let (mut from_ms, last_ms) = (at.time_ms.max(stretch.from_ms), end_ms.min(stretch.until_ms));
    while from_ms < last_ms {
        let until_ms = cuts(from_ms).min(last_ms);
        let (at, share) = (Moment::dated(from_ms), before(until_ms) - before(from_ms));
        each(Part { key, at, end_ms, is_of_span: length_ms > 1, value: share, whole: value });
        from_ms = until_ms;
    }
}

/// A rise that does not fit 64 bits is several that do.
fn increments(rise: Number) -> impl Iterator<Item = Number> {
    let mut rest = Some(rise);
    std::iter::from_fn(move || match rest.take()? {
        Number::Int(int) if i64::try_from(int).is_err() => {
            let most = Number::from(i128::from(if int > 0 { i64::MAX } else { i64::MIN }));
            rest = Some(Number::Int(int) - most);
            Some(most)
        }
        fitting => Some(fitting),
    })
}

impl Facts {
    /// What was written to a source, or the new values of a reactor.
    #[inline]
    pub fn updates(&self, id: SignalId) -> &Updates {
        if self.definitions[id.index()].is_source() { &self.written[id.index()] } else { &self.shown[id.index()] }
    }

    /// Those that can have anything in this scope.
    #[inline]
    fn listings(&self, id: SignalId, scope: Scope) -> impl Iterator<Item = &Listing> {
        let (all, with_news) = (&self.definitions[id.index()].listings, &self.news.listings[id.index()]);
        let count = if scope == Scope::News { with_news.len() } else { all.len() };
        (0..count).map(move |nth| &all[if scope == Scope::News { with_news[nth] as usize } else { nth }])
    }

    /// Gives the signal's updates, or the amounts that this metering makes of them, each with its key and whether it is gone.
    #[inline]
    fn amounts(
        &self,
        id: SignalId,
        metering: Option<&Metering>,
        stretch: Stretch,
        mut each: impl FnMut(u64, &Quantity, bool),
    ) {
        if stretch.scope == Scope::News && metering.is_none() {
            let news = self.news.runs[id.index()].clone().map(|place| &self.news.updates[place as usize]);
            return news.for_each(|(key, amount, is_gone)| each(*key, amount, *is_gone));
        }
        self.updates(id).each_meter(stretch.scope, |key, meter| match metering {
            Some(metering) => {
                let track = meter.track(metering).expect("it has been walked");
                track.amounts.each(stretch.scope, |_| false, |amount, is_gone| each(key, amount, is_gone));
            }
            None => {
                let is_early = |entry: &Entry| entry.at.time_ms + meter.longest_ms < stretch.from_ms;
                let give =
                    |entry: &Entry, is_gone| Quantity::of(entry).iter().for_each(|amount| each(key, amount, is_gone));
                meter.entries.each(stretch.scope, is_early, give);
            }
        });
    }

    /// Gives all that a running total has grown by, in parts of which none lies across a cut. Of a `so_far` or a `close`,
    /// it gives what that takes from running totals.
    pub fn growth(&self, id: SignalId, stretch: Stretch, cuts: Cuts, each: &mut dyn FnMut(Part)) {
        let definition = &self.definitions[id.index()];
        if definition.is_source() {
            self.amounts(id, None, stretch, |key, amount, is_gone| spread(key, amount, is_gone, stretch, cuts, each));
        } else if definition.price.is_some() {
            let cuts = |ms| cuts(ms).min(self.next_price_change(id, ms, stretch.scope));
            let mut prices = self.good_prices(id, stretch.scope);
            self.weighted_inputs(id, stretch, &cuts, &mut |part| {
                each(part.times(prices.at(part.at).unwrap_or(Number::ZERO)));
            });
        } else if definition.divides() {
            self.quotient(id, stretch, cuts, each);
        } else {
            self.weighted_inputs(id, stretch, cuts, each);
        }
    }

    /// For each quarter hour in which a bill has amounts whose price has failed, their sum.
    pub fn failed_amounts(&self, bill: SignalId) -> Vec<Number> {
        let mut sums = BTreeMap::<u64, Number>::new();
        if self.definitions[bill.index()].has_met_a_failure.load(Relaxed) {
            let cuts = |ms| self.next_price_change(bill, ms, Scope::All).min((ms / QUARTER_MS + 1) * QUARTER_MS);
            let mut prices = self.good_prices(bill, Scope::All);
            self.weighted_inputs(bill, Stretch::ALL, &cuts, &mut |part| {
                if !part.value.is_zero() && prices.at(part.at).is_none() {
                    *sums.entry(part.at.date_ms / QUARTER_MS).or_default() += part.value;
                }
            });
        }
        sums.into_values().collect()
    }

    /// Each part counts by the wiring and the params of its own date.
    fn weighted_inputs(&self, id: SignalId, stretch: Stretch, cuts: Cuts, each: &mut dyn FnMut(Part)) {
        let reader = &self.definitions[id.index()];
        for listing in self.listings(id, stretch.scope) {
            let cuts = |ms| cuts(ms).min(listing.weights.next_step(ms)).min(reader.form.next_step(ms));
            let mut take = |metering: Option<&Metering>, part: Part| {
                let weights =
                    listing.weights.at(part.at).iter().filter(|_| reader.form.at(part.at).metering() == metering);
                weights.for_each(|&weight| each(part.times(weight.to_float_if(reader.is_float))));
            };
            if listing.takes_growth {
                self.growth(listing.input, stretch, &cuts, &mut |part| take(None, part));
            } else if reader.role == Role::Adds {
                for metering in reader.meterings() {
                    self.amounts(listing.input, metering, stretch, |key, amount, is_gone| {
                        spread(key, amount, is_gone, stretch, &cuts, &mut |part| take(metering, part));
                    });
                }
            }
        }
    }

    /// With a divisor, the growth between two times is the difference of the results for the totals before them.
    fn quotient(&self, id: SignalId, stretch: Stretch, cuts: Cuts, each: &mut dyn FnMut(Part)) {
        let bound = |ms| [stretch.from_ms, stretch.until_ms].into_iter().find(|&bound| bound > ms).unwrap_or(NEVER);
        let cut_at = |dates: &BTreeSet<u64>| {
            let (next, mut parts) = (|ms: u64| *dates.range(ms + 1..).next().unwrap_or(&NEVER), Vec::new());
            let cuts = |ms| cuts(ms).min(bound(ms)).min(next(ms));
            self.weighted_inputs(id, Stretch { scope: stretch.scope, ..Stretch::ALL }, &cuts, &mut |part| {
                parts.push(part)
            });
            parts
        };
        // An undated amount may have another price or divisor than the spans around it. It adds to what lies before it.
        // While the clocks are behind, that is what lies before their quarter hour.
        let place = |&Part { at, is_of_span, .. }: &Part| match at.date_ms == at.time_ms {
            true => (at.date_ms, 1 + u8::from(is_of_span), at),
            false => (at.date_ms - at.date_ms % 900_000, 0, at),
        };
        let (uncut, mut total) = (cut_at(&BTreeSet::new()), Number::ZERO);
        let dates = BTreeSet::from_iter(uncut.iter().filter(|it| !it.at.is_dated()).map(|it| place(it).0));
        let mut parts = if dates.is_empty() { uncut } else { cut_at(&dates) };
        parts.sort_by_key(place);
        for part in parts {
            let (offset, divisor) = self.definitions[id.index()].form.at(part.at).offset_and_divisor();
            let value = (offset + total + part.value) / divisor - (offset + total) / divisor;
            total += part.value;
            if stretch.has(part.at) {
                each(Part { value, ..part });
            }
        }
    }

    /// Gives what a `window`, `peak` or `count` takes: whole updates, each by the wiring of its last millisecond if it is a
    /// rise, and else of its start. It also tells whether each is gone.
    pub fn whole_updates(&self, id: SignalId, scope: Scope, each: &mut dyn FnMut(&Quantity, bool)) {
        let (reader, stretch) = (&self.definitions[id.index()], Stretch { scope, ..Stretch::ALL });
        for listing in self.listings(id, scope) {
            let mut take = |metering: Option<&Metering>, update: &Quantity, is_gone| {
                let at =
                    if update.is_rise && update.length_ms > 0 { Moment::dated(update.end_ms() - 1) } else { update.at };
                let (form, weights) = (reader.form.at(at), listing.weights.at(at));
                for &weight in weights.iter().filter(|_| form.metering() == metering) {
                    let factor = if reader.is_float { weight / form.offset_and_divisor().1 } else { weight };
                    each(&Quantity { value: update.value * factor, ..*update }, is_gone);
                }
            };
            if listing.takes_growth {
                self.whole_updates(listing.input, scope, &mut |update, is_gone| take(None, update, is_gone));
                continue;
            }
            for metering in reader.meterings() {
                self.amounts(listing.input, metering, stretch, |_, update, is_gone| take(metering, update, is_gone));
            }
        }
    }
}
