//! Amounts at the price of their own time.

mod legacy;
mod old_amounts;
mod pools;
mod rule_set_two;

use super::growing::Growing;
use crate::standard::Fallback;
use crate::types::calendar::{MINUTE_MS, QUARTER_HOUR_MS};
use crate::types::change::join_by_date as combine;
use crate::types::exact::parts;
use crate::{
    Amount, Error, ExactSum, Growth, History, Number, Reactor, Result, RuleSet, Shift, Table, Tally, Timeline, View,
    Wave,
};
pub(crate) use legacy::Legacy;
use pools::Pools;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::marker::PhantomData;
use std::ops::{Range, RangeInclusive};

/// `bill`: the running sum of each update of the other inputs × the first input's value at that update's time.
#[derive(Default, Serialize, Deserialize)]
#[serde(bound = "")]
pub struct OldBill<N: Number = i64, P = ()> {
    owed: N::Sum,
    /// The undated updates that wait for a price that is not an error.
    unpriced: N::Sum,
    prices: History,
    ledger: Option<Box<OldLedger<N>>>,
    pools: Pools<N>,
    /// Until it has run by later rules.
    by_rule_set_two: Option<rule_set_two::Charged>,
    #[serde(skip)]
    params: PhantomData<fn(P)>,
}

/// The amounts whose price can still change.
#[derive(Default, Serialize, Deserialize)]
#[serde(bound = "")]
struct OldLedger<N: Number> {
    /// By time, and then in order of arrival.
    entries: Table<(u64, u32), OldBillEntry<N>>,
    /// The times of the first and the last that were dropped for lack of room.
    forgotten: Option<(u64, u64)>,
    /// The time of the first that waits for a price that is not an error.
    held_ms: Option<u64>,
    /// A time for which it needed what it had forgotten. While there is one, the bill is unknown.
    unknown_ms: Option<u64>,
    /// The amounts whose price is forgotten, by their time. Beyond its room and by rule set two, by their quarter hour.
    priceless: BTreeMap<u64, N::Sum>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(bound = "")]
struct OldBillEntry<N: Number> {
    is_taken_back: bool,
    /// It has a date, or has had the price of a later date. So it does not keep a price by the order of the waves.
    is_dated: bool,
    /// How far the clocks were behind an undated amount's wave time.
    behind_ms: i64,
    price: Option<N>,
    value: N,
}

impl<N: Number> OldBillEntry<N> {
    /// Its time for calendars.
    fn date_ms(&self, at_ms: u64) -> u64 {
        at_ms.saturating_sub_signed(self.behind_ms)
    }
}

/// One run's work on a bill.
struct OldPricing<'a, N: Number> {
    owed: &'a mut N::Sum,
    prices: &'a mut History,
    price: &'a View<'a, Timeline<N>>,
    now_ms: u64,
    behind_ms: i64,
    rule_set: RuleSet,
    dated_room: usize,
    growth: &'a mut Growing<N>,
    /// The last run of errors that it has walked through, and the price at its end.
    errors: Option<(Range<u64>, Option<Result<N>>)>,
    /// The last price that it has worked out, which the next amounts are likely to have too.
    last: Option<OldQuote<N>>,
}

struct OldQuote<N> {
    at_ms: u64,
    date_ms: u64,
    /// It is looked up only when that may spare some work.
    until_ms: Option<u64>,
    price: N,
}

impl<N: Number, P: Fallback<N>> Reactor for OldBill<N, P> {
    type Inputs = (Timeline<N>, Tally<N>);
    type Output = N;
    type Params = P;
    const VERSION: u32 = 2;

    #[inline]
    fn react(&mut self, (price, meters): View<Self::Inputs>, wave: &mut Wave<P>) -> Result<N> {
        let (shift, mut growth) = (self.prices.follow(&price, wave), Growing::new(wave));
        if wave.rule_set() > RuleSet::Two && self.by_rule_set_two.is_some() {
            self.leave_rule_set_two(&price, wave);
        }
        let Self { owed, unpriced, prices, ledger, pools, .. } = self;
        let behind_ms = wave.time_ms().wrapping_sub(wave.clock_ms()) as i64;
        let mut pricing = OldPricing {
            owed,
            prices,
            price: &price,
            now_ms: wave.time_ms(),
            behind_ms,
            rule_set: wave.rule_set(),
            dated_room: wave.dated_room,
            growth: &mut growth,
            errors: None,
            last: None,
        };
        if let Some(ledger) = ledger {
            // An error that only gives way to another leaves the amounts that wait as they are, however many.
            let stays_an_error = wave.rule_set() > RuleSet::Two
                && shift == Shift { dated: None, is_from_now: true }
                && !wave.inputs_are_new()
                && (price.previous().is_err() && price.check().is_err())
                && pricing.is_error_at(wave.time_ms());
            let dated = shift.dated.clone();
            if stays_an_error {
                ledger.price_anew(wave.time_ms()..=u64::MAX, wave.time_ms(), |_| true, &mut pricing);
            } else {
                ledger.reprice(shift, &mut pricing);
            }
            dated.into_iter().for_each(|times| pools.check(times, ledger, &mut pricing));
        }
        let mut dated = Vec::new();
        unpriced.add_sum(&meters.split_sum(|amount| dated.push(amount)));
        if !dated.is_empty() {
            combine(dated, |amount| ledger.get_or_insert_default().add(amount, &mut pricing));
        }
        if *unpriced != N::Sum::default() {
            let can_change = price.open_from_ms(wave.time_ms()) < wave.time_ms() && !wave.has_old_rules();
            let has_room = ledger.as_ref().is_none_or(|ledger| ledger.entries.len() < pricing.prices.room(wave));
            match pricing.prices.now(&price, wave) {
                Ok(price_now) => {
                    let undated = std::mem::take(unpriced);
                    pricing.owed.add_scaled(&undated, price_now);
                    pricing.growth.add_undated(&undated, price_now);
                    if can_change {
                        ledger.get_or_insert_default().note_undated(&undated, price_now, &pricing);
                    }
                }
                // A late reading may yet give this time a price.
                Err(_) if can_change && has_room && (N::IS_EXACT || unpriced.get().is_ok()) => {
                    for part in parts(std::mem::take(unpriced)) {
                        ledger.get_or_insert_default().add(Amount::undated(part), &mut pricing);
                    }
                }
                Err(_) if can_change && !has_room && wave.rule_set() > RuleSet::Two => {
                    pools.add(unpriced, ledger.get_or_insert_default(), &mut pricing);
                }
                Err(_) => {}
            }
        }
        if let Some(ledger) = ledger {
            wave.params().price().into_iter().for_each(|fallback| ledger.estimate(fallback, &mut pricing));
            let (settled, room) = (pricing.settled(), pricing.prices.room(wave));
            ledger.forget(settled, wave.time_ms(), room);
            pools.forget(ledger);
        }
        growth.follows_error = price.previous().is_err();
        growth.pass_on(wave);
        if wave.rule_set() == RuleSet::Two {
            self.note_rule_set_two(wave.time_ms());
        }
        if let Some(at_ms) = self.ledger.as_ref().and_then(|ledger| ledger.unknown_ms) {
            return Err(Error::unknown(at_ms));
        }
        price.check()?;
        meters.check()?;
        self.owed.get()
    }

    fn history(&mut self) -> Option<&mut History> {
        Some(&mut self.prices)
    }

    fn note_no_amounts(&mut self) {
        self.by_rule_set_two.iter_mut().for_each(|charged| charged.has_any = false);
    }

    fn upgrade(version: u32, state: &[u8]) -> Option<Result<Self>> {
        let of_format_1 = |(owed, unpriced)| Self { owed, unpriced, ..Self::default() };
        let of_format_2 = |(owed, unpriced, prices, ledger)| Self { owed, unpriced, prices, ledger, ..Self::default() };
        super::saved_as(0, version, state, of_format_1).or_else(|| super::saved_as(1, version, state, of_format_2))
    }

    fn complete_upgrade(&mut self, _: &P) {
        self.note_rule_set_two(0);
    }
}

impl<N: Number> OldPricing<'_, N> {
    /// The price then, or the next good one if that was an error. `None` if it is forgotten.
    fn price_at(&mut self, at_ms: u64, date_ms: u64) -> Option<Result<N>> {
        if let Some(last) = &mut self.last
            && last.date_ms / MINUTE_MS == date_ms / MINUTE_MS
            && last.at_ms <= at_ms
            && last.date_ms.wrapping_sub(last.at_ms) == date_ms.wrapping_sub(at_ms)
            && (last.at_ms == at_ms
                || at_ms < *last.until_ms.get_or_insert_with(|| self.prices.steady_until(self.price, last.at_ms)))
        {
            return Some(Ok(last.price));
        }
        if let Ok(price) = self.prices.at_wave(self.price, at_ms, date_ms)? {
            self.last = Some(OldQuote { at_ms, date_ms, until_ms: None, price });
            return Some(Ok(price));
        }
        if !self.errors.as_ref().is_some_and(|(times, _)| times.contains(&at_ms)) {
            let (end_ms, price) = self.next_good_price(at_ms);
            self.errors = Some((at_ms..end_ms, price));
        }
        self.errors.as_ref()?.1.clone()
    }

    /// With its time.
    fn next_good_price(&mut self, mut failed_ms: u64) -> (u64, Option<Result<N>>) {
        while let Some(next_ms) = self.prices.own_next_change(failed_ms) {
            match self.prices.at(self.price, next_ms) {
                Some(Err(_)) => failed_ms = next_ms,
                price => return (next_ms, price),
            }
        }
        (u64::MAX, Some(self.price.value()))
    }

    /// The times whose price can no longer change.
    #[inline]
    fn settled(&self) -> Range<u64> {
        let open_from_ms = self.price.open_from_ms(self.now_ms);
        let has_former = open_from_ms > 0 && self.rule_set > RuleSet::Two;
        (if has_former { self.prices.former_end_ms() } else { 0 })..open_from_ms
    }

    /// Whether the price that this time has just been given is the next good one, and is dated ahead.
    fn has_borrowed_ahead(&self, at_ms: u64) -> bool {
        let is_ahead = |times: &Range<u64>| times.contains(&at_ms) && (self.now_ms + 1..u64::MAX).contains(&times.end);
        self.rule_set > RuleSet::Two && self.errors.as_ref().is_some_and(|(times, _)| is_ahead(times))
    }

    fn is_error_at(&mut self, at_ms: u64) -> bool {
        matches!(self.prices.at(self.price, at_ms), Some(Err(_)))
    }

    /// Charges the entry at this price in place of the one that it had.
    fn charge(&mut self, at_ms: u64, entry: &mut OldBillEntry<N>, price: Option<N>) {
        let old = std::mem::replace(&mut entry.price, price);
        if old == price {
            return;
        }
        for (price, is_taken_back) in [(old, !entry.is_taken_back), (price, entry.is_taken_back)] {
            let Some(price) = price else { continue };
            let cost = Growth::product(
                Amount { until_ms: None, at_ms: Some(entry.date_ms(at_ms)), value: entry.value, is_taken_back },
                price,
            );
            cost.add_to(self.owed);
            // A sum has the date of its earliest term, which must not be one that cost nothing.
            if (price != N::default() && entry.value != N::default()) || !self.growth.is_summed() {
                self.growth.add(cost);
            }
        }
    }
}

impl<N: Number> OldLedger<N> {
    #[inline(never)]
    fn add(&mut self, Amount { at_ms, value, is_taken_back, .. }: Amount<N>, pricing: &mut OldPricing<N>) {
        let (is_dated, at_ms) = (at_ms.is_some(), at_ms.unwrap_or(pricing.now_ms));
        let behind_ms = if is_dated { 0 } else { pricing.behind_ms };
        let mut entry = OldBillEntry { value, price: None, is_taken_back, is_dated, behind_ms };
        let Some(price) = pricing.price_at(at_ms, entry.date_ms(at_ms)) else {
            return self.keep_priceless(at_ms, &entry, pricing);
        };
        entry.is_dated |= pricing.has_borrowed_ahead(at_ms);
        self.enter(at_ms, entry, price.ok(), pricing);
    }

    fn enter(&mut self, at_ms: u64, mut entry: OldBillEntry<N>, price: Option<N>, pricing: &mut OldPricing<N>) {
        pricing.charge(at_ms, &mut entry, price);
        self.hold_if_unpriced(at_ms, &entry);
        if entry.price.is_none() || !pricing.settled().contains(&at_ms) {
            self.entries.push(at_ms, entry);
        }
    }

    #[inline(never)]
    fn note_undated(&mut self, sum: &N::Sum, price: N, &OldPricing { now_ms, behind_ms, .. }: &OldPricing<N>) {
        for value in parts(sum.clone()) {
            self.entries.push(
                now_ms,
                OldBillEntry { value, price: Some(price), is_taken_back: false, is_dated: false, behind_ms },
            );
        }
    }

    #[cold]
    fn keep_priceless(&mut self, at_ms: u64, entry: &OldBillEntry<N>, pricing: &OldPricing<N>) {
        let (at_ms, OldBillEntry { value, is_taken_back, .. }) = (entry.date_ms(at_ms), *entry);
        if value != N::default() {
            self.unknown_ms.get_or_insert(at_ms);
            let has_room = self.priceless.len() < pricing.dated_room || self.priceless.contains_key(&at_ms);
            let step_ms = if has_room && pricing.rule_set > RuleSet::Two { 1 } else { QUARTER_HOUR_MS };
            let sum = self.priceless.entry(at_ms - at_ms % step_ms).or_default();
            Amount { until_ms: None, at_ms: None, value, is_taken_back }.add_to(sum);
        }
    }

    /// Amounts whose price is forgotten get this one. Those that are forgotten themselves keep the one they had.
    fn estimate(&mut self, fallback: N, pricing: &mut OldPricing<N>) {
        self.unknown_ms = None;
        for (at_ms, sum) in std::mem::take(&mut self.priceless) {
            for value in parts(sum) {
                let mut entry = OldBillEntry { value, price: None, is_taken_back: false, is_dated: true, behind_ms: 0 };
                if pricing.rule_set == RuleSet::Two {
                    pricing.charge(at_ms, &mut entry, Some(fallback));
                    continue;
                }
                // The price may have come since. If not, a correction must cost what the amount did that it takes back.
                let same_time = self.entries.range((at_ms, 0)..=(at_ms, u32::MAX)).find_map(|(_, it)| it.price);
                let price = pricing.price_at(at_ms, at_ms).map_or(same_time.or(Some(fallback)), Result::ok);
                self.enter(at_ms, entry, price, pricing);
            }
        }
    }

    fn hold_if_unpriced(&mut self, at_ms: u64, entry: &OldBillEntry<N>) {
        if entry.price.is_none() {
            self.held_ms = Some(self.held_ms.unwrap_or(at_ms).min(at_ms));
        }
    }

    #[inline(never)]
    fn reprice(&mut self, shift: Shift, pricing: &mut OldPricing<N>) {
        let has_shifted = shift != Shift::default();
        let now_ms = pricing.now_ms;
        // What came while the price was an error has the next good one, which this wave's may now be.
        let follows_error = shift.is_from_now && pricing.is_error_at(now_ms.saturating_sub(1));
        if shift.is_from_now {
            // The history has one price for a millisecond, and that is no longer the one of an earlier wave in it.
            let start_ms = if follows_error && !pricing.is_error_at(now_ms) { 0 } else { now_ms };
            for (place @ (at_ms, _), entry) in self.entries_within(start_ms..=now_ms) {
                if !entry.is_dated && entry.price.is_some() && (at_ms == now_ms || pricing.is_error_at(at_ms)) {
                    self.entries.remove(place);
                }
            }
        }
        if let Some((from_ms, to_ms)) = shift.dated.map(RangeInclusive::into_inner) {
            let start_ms = if pricing.is_error_at(from_ms.saturating_sub(1)) { 0 } else { from_ms };
            if self.forgotten.is_some_and(|(first_ms, last_ms)| start_ms <= last_ms && first_ms < to_ms) {
                self.unknown_ms.get_or_insert(from_ms);
            }
            self.price_anew(start_ms..=to_ms, from_ms, |_| true, pricing);
        }
        if shift.is_from_now {
            self.price_anew(if follows_error { 0 } else { now_ms }..=u64::MAX, now_ms, |_| true, pricing);
        }
        if let Some(held_ms) = self.held_ms.take_if(|_| has_shifted || pricing.price.check().is_ok()) {
            self.price_anew(held_ms..=u64::MAX, now_ms, |entry| entry.price.is_none(), pricing);
        }
    }

    /// An entry whose price is forgotten keeps the one that it has, which is wrong only from `changed_ms` on.
    fn price_anew(
        &mut self,
        times: RangeInclusive<u64>,
        changed_ms: u64,
        is_due: impl Fn(&OldBillEntry<N>) -> bool,
        pricing: &mut OldPricing<N>,
    ) {
        for (place @ (at_ms, _), mut entry) in self.entries_within(times).into_iter().filter(|(_, it)| is_due(it)) {
            match (pricing.price_at(at_ms, entry.date_ms(at_ms)), entry.price) {
                (Some(price), old) => {
                    let takes_a_date = !entry.is_dated && pricing.has_borrowed_ahead(at_ms);
                    entry.is_dated |= takes_a_date;
                    pricing.charge(at_ms, &mut entry, price.ok());
                    self.hold_if_unpriced(at_ms, &entry);
                    if entry.price != old || takes_a_date {
                        self.entries.insert(place, entry);
                    }
                }
                (None, None) => {
                    self.keep_priceless(at_ms, &entry, pricing);
                    self.entries.remove(place);
                }
                (None, _) if at_ms >= changed_ms => _ = self.unknown_ms.get_or_insert(at_ms),
                (None, _) => {}
            }
        }
    }

    fn entries_within(&self, times: RangeInclusive<u64>) -> Vec<((u64, u32), OldBillEntry<N>)> {
        self.entries.range((*times.start(), 0)..=(*times.end(), u32::MAX)).collect()
    }

    /// Drops the entries whose price is final, and the oldest beyond `room`. One that waits for its price or its
    /// time stays.
    fn forget(&mut self, settled: Range<u64>, now_ms: u64, room: usize) {
        while let Some((at_ms, _)) = self.entries.first_key()
            && (settled.contains(&at_ms) || (at_ms < now_ms && self.entries.len() > room))
            && self.entries.first().is_some_and(|(_, entry)| entry.price.is_some())
        {
            if !settled.contains(&at_ms) {
                let (first_ms, last_ms) = self.forgotten.unwrap_or((at_ms, at_ms));
                self.forgotten = Some((first_ms.min(at_ms), last_ms.max(at_ms)));
            }
            self.entries.pop_first();
        }
    }
}
