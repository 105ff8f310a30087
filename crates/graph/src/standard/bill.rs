//! Amounts at the price of their own time.

use super::accumulate::Growing;
use crate::{Amount, ExactSum, History, Number, Reactor, Result, SetAside, Shift, Tally, Timeline, View, Wave};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ops::RangeInclusive;

/// `bill`: the running sum of each update of the other inputs × the first input's value at that update's time.
#[derive(Default, Serialize, Deserialize)]
#[serde(bound = "")]
pub struct Bill<N: Number = i64> {
    owed: N::Sum,
    /// The undated updates that wait for a price that is not an error.
    unpriced: N::Sum,
    prices: History,
    ledger: Option<Box<Ledger<N>>>,
}

/// The amounts whose price can still change.
#[derive(Default, Serialize, Deserialize)]
#[serde(bound = "")]
struct Ledger<N: Number> {
    /// By time, and then in order of arrival.
    entries: BTreeMap<(u64, u32), Entry<N>>,
    /// Those before this time are forgotten.
    first_ms: u64,
    /// The time of the first that waits for a price that is not an error.
    held_ms: Option<u64>,
    aside: SetAside,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(bound = "")]
struct Entry<N: Number> {
    value: N,
    price: Option<N>,
    is_taken_back: bool,
    is_dated: bool,
}

/// One run's work on a bill.
struct Pricing<'a, 'w, N: Number> {
    owed: &'a mut N::Sum,
    prices: &'a mut History,
    price: &'a View<'a, Timeline<N>>,
    wave: &'a Wave<'w>,
    growth: &'a mut Growing<N>,
}

impl<N: Number> Reactor for Bill<N> {
    type Inputs = (Timeline<N>, Tally<N>);
    type Output = N;
    type Params = ();
    const VERSION: u32 = 1;

    #[inline]
    fn react(&mut self, (price, meters): View<Self::Inputs>, wave: &mut Wave) -> Result<N> {
        let Self { owed, unpriced, prices, ledger } = self;
        let (shift, mut growth) = (prices.follow(&price, wave), Growing::new(wave));
        let mut pricing = Pricing { owed, prices, price: &price, wave, growth: &mut growth };
        if let Some(ledger) = ledger {
            ledger.reprice(shift, &mut pricing);
        }
        let mut dated = Vec::new();
        unpriced.add_sum(&meters.split_sum(|amount| dated.push(amount)));
        if !dated.is_empty() {
            combine(dated, |amount| ledger.get_or_insert_default().add(amount, &mut pricing));
        }
        if *unpriced != N::Sum::default() {
            let can_change = price.open_from_ms(wave.time_ms()) < wave.time_ms() && !wave.has_old_rules();
            let has_room = ledger.as_ref().is_none_or(|ledger| ledger.entries.len() < pricing.prices.room(wave));
            match (pricing.prices.now(&price, wave), unpriced.get()) {
                (Ok(price_now), _) => {
                    let undated = std::mem::take(unpriced);
                    pricing.owed.add_scaled(&undated, price_now);
                    pricing.growth.add_undated(|| undated.get().ok()?.times(price_now));
                    if can_change {
                        ledger.get_or_insert_default().note_undated(&undated, price_now, wave.time_ms());
                    }
                }
                // A late reading may yet give this time a price.
                (Err(_), Ok(value)) if can_change && has_room => {
                    *unpriced = N::Sum::default();
                    ledger.get_or_insert_default().add(Amount::undated(value), &mut pricing);
                }
                _ => {}
            }
        }
        if let Some(ledger) = ledger {
            ledger.forget(price.open_from_ms(wave.time_ms()), prices.room(wave));
        }
        growth.follows_error = price.previous().is_err();
        growth.pass_on(wave);
        price.check()?;
        meters.check()?;
        self.owed.get()
    }

    fn set_aside(&self) -> Option<&SetAside> {
        Some(&self.ledger.as_ref()?.aside)
    }

    fn upgrade(version: u32, state: &[u8]) -> Option<Result<Self>> {
        super::from_format_1(version, state, |(owed, unpriced)| Self { owed, unpriced, ..Self::default() })
    }
}

/// Adds up the ints of each date, so that the ledger does not depend on how the engine grouped them.
fn combine<N: Number>(mut amounts: Vec<Amount<N>>, mut each: impl FnMut(Amount<N>)) {
    if !N::IS_EXACT {
        return amounts.into_iter().for_each(each);
    }
    amounts.sort_unstable_by_key(|amount| amount.at_ms);
    for alike in amounts.chunk_by(|one, next| one.at_ms == next.at_ms) {
        let (mut sum, amount) = (N::Sum::default(), |value| Amount { value, is_taken_back: false, ..alike[0] });
        alike.iter().for_each(|amount| amount.add_to(&mut sum));
        while sum.get().is_err() {
            let part = if sum.divided_by(N::GREATEST).is_ok_and(|parts| parts > N::default()) {
                N::GREATEST
            } else {
                N::LEAST
            };
            sum.remove(part);
            each(amount(part));
        }
        sum.get().into_iter().map(amount).for_each(&mut each);
    }
}

impl<N: Number> Pricing<'_, '_, N> {
    /// The price then, or the next good one if that was an error. `None` if it is forgotten.
    fn price_at(&mut self, mut at_ms: u64) -> Option<Result<N>> {
        loop {
            match (self.prices.at(self.price, at_ms)?, at_ms) {
                (Ok(price), _) => return Some(Ok(price)),
                (Err(_), failed_ms) => match self.prices.next_change(failed_ms) {
                    Some(next_ms) => at_ms = next_ms,
                    None => return Some(self.price.value()),
                },
            }
        }
    }

    fn is_error_at(&mut self, at_ms: u64) -> bool {
        matches!(self.prices.at(self.price, at_ms), Some(Err(_)))
    }

    /// Charges the entry at this price in place of the one that it had.
    fn charge(&mut self, at_ms: u64, entry: &mut Entry<N>, price: Option<N>) {
        let old = std::mem::replace(&mut entry.price, price);
        if old == price {
            return;
        }
        for (price, is_taken_back) in [(old, !entry.is_taken_back), (price, entry.is_taken_back)] {
            let Some(price) = price else { continue };
            let apply = if is_taken_back { N::Sum::remove_product } else { N::Sum::add_product };
            apply(self.owed, entry.value, price);
            if let Some(value) = entry.value.times(price) {
                self.growth.add(Amount { at_ms: Some(at_ms), value, is_taken_back });
            }
        }
    }
}

impl<N: Number> Ledger<N> {
    #[inline(never)]
    fn add(&mut self, Amount { at_ms, value, is_taken_back }: Amount<N>, pricing: &mut Pricing<N>) {
        let (is_dated, at_ms) = (at_ms.is_some(), at_ms.unwrap_or(pricing.wave.time_ms()));
        let Some(price) = pricing.price_at(at_ms) else {
            return pricing.wave.set_aside(&mut self.aside, 0, at_ms, value);
        };
        let mut entry = Entry { value, price: None, is_taken_back, is_dated };
        pricing.charge(at_ms, &mut entry, price.ok());
        self.hold_if_unpriced(at_ms, &entry);
        if entry.price.is_none() || at_ms >= pricing.price.open_from_ms(pricing.wave.time_ms()) {
            self.insert(at_ms, entry);
        }
    }

    #[inline(never)]
    fn note_undated(&mut self, sum: &N::Sum, price: N, now_ms: u64) {
        match sum.get() {
            Ok(value) => {
                self.insert(now_ms, Entry { value, price: Some(price), is_taken_back: false, is_dated: false })
            }
            Err(_) => self.first_ms = now_ms + 1,
        }
    }

    fn insert(&mut self, at_ms: u64, entry: Entry<N>) {
        let last = self.entries.range((at_ms, 0)..=(at_ms, u32::MAX)).next_back();
        self.entries.insert((at_ms, last.map_or(0, |((_, number), _)| number + 1)), entry);
    }

    fn hold_if_unpriced(&mut self, at_ms: u64, entry: &Entry<N>) {
        if entry.price.is_none() {
            self.held_ms = Some(self.held_ms.unwrap_or(at_ms).min(at_ms));
        }
    }

    #[inline(never)]
    fn reprice(&mut self, shift: Shift, pricing: &mut Pricing<N>) {
        let has_shifted = shift != Shift::default();
        let now_ms = pricing.wave.time_ms();
        // What came while the price was an error has the next good one, which this wave's may now be.
        let ends_error =
            shift.is_from_now && pricing.is_error_at(now_ms.saturating_sub(1)) && !pricing.is_error_at(now_ms);
        let moved = if ends_error { 0 } else { now_ms };
        if shift.is_from_now {
            // The history has one price for a millisecond, and that is no longer the one of an earlier wave in it.
            let is_final = |&(at_ms, _): &_, entry: &mut Entry<N>| {
                !entry.is_dated && entry.price.is_some() && (at_ms == now_ms || pricing.is_error_at(at_ms))
            };
            self.entries.extract_if((moved, 0)..=(now_ms, u32::MAX), is_final).for_each(drop);
        }
        if let Some((from_ms, to_ms)) = shift.dated.map(RangeInclusive::into_inner) {
            if from_ms < self.first_ms {
                let price = pricing.price_at(from_ms).and_then(Result::ok).unwrap_or_default();
                pricing.wave.set_aside(&mut self.aside, 0, from_ms, price);
            }
            let follows_error = pricing.is_error_at(from_ms.saturating_sub(1));
            self.price_anew(if follows_error { 0 } else { from_ms }..=to_ms, |_| true, pricing);
        }
        if shift.is_from_now {
            self.price_anew(moved..=u64::MAX, |entry| entry.is_dated, pricing);
        }
        if let Some(held_ms) = self.held_ms.take_if(|_| has_shifted || pricing.price.check().is_ok()) {
            self.price_anew(held_ms..=u64::MAX, |entry| entry.price.is_none(), pricing);
        }
    }

    fn price_anew(&mut self, times: RangeInclusive<u64>, is_due: impl Fn(&Entry<N>) -> bool, pricing: &mut Pricing<N>) {
        let mut entries = std::mem::take(&mut self.entries);
        for (&(at_ms, _), entry) in entries.range_mut((*times.start(), 0)..=(*times.end(), u32::MAX)) {
            if is_due(entry)
                && let Some(price) = pricing.price_at(at_ms)
            {
                pricing.charge(at_ms, entry, price.ok());
                self.hold_if_unpriced(at_ms, entry);
            }
        }
        self.entries = entries;
    }

    /// Drops the entries whose price is final, and the oldest beyond `room`. One that waits for its price stays.
    fn forget(&mut self, open_from_ms: u64, room: usize) {
        while let Some((&(at_ms, _), entry)) = self.entries.first_key_value()
            && entry.price.is_some()
            && (at_ms < open_from_ms || self.entries.len() > room)
        {
            self.first_ms = self.first_ms.max(at_ms + 1);
            self.entries.pop_first();
        }
    }
}
