//! Undated amounts that wait for a price when the ledger is full. Those of a quarter hour share one entry, which is right
//! as long as they have one price.

use super::{MINUTE_MS, OldBillEntry, OldLedger, OldPricing, QUARTER_HOUR_MS};
use crate::{Amount, ExactSum, Number};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ops::RangeInclusive;

#[derive(Default, Serialize, Deserialize)]
#[serde(bound = "")]
pub(super) struct Pools<N: Number> {
    /// By the place of each one's entry: the time of its last amount.
    ends: BTreeMap<(u64, u32), u64>,
    /// Of the newest one, before it is rounded.
    sum: N::Sum,
}

impl<N: Number> Pools<N> {
    /// Takes this wave's amount, unless it does not fit a value.
    #[cold]
    pub fn add(&mut self, amount: &mut N::Sum, ledger: &mut OldLedger<N>, pricing: &mut OldPricing<N>) {
        let (now_ms, mut sum) = (pricing.now_ms, self.sum.clone());
        sum.add_sum(amount);
        let quarter = |entry: &OldBillEntry<N>, at_ms| entry.date_ms(at_ms) / QUARTER_HOUR_MS;
        if let Some((&place, end_ms)) = self.ends.iter_mut().next_back()
            && let Some(entry) = ledger.entries.get(place)
            && entry.price.is_none()
            && entry.behind_ms == pricing.behind_ms
            && quarter(&entry, place.0) == quarter(&entry, now_ms)
            && pricing.price_at(now_ms, entry.date_ms(now_ms)).is_some_and(|price| price.is_err())
            && let Ok(value) = sum.get()
        {
            ledger.entries.insert(place, OldBillEntry { value, ..entry });
            (*end_ms, self.sum, *amount) = (now_ms, sum, N::Sum::default());
        } else if let Ok(value) = amount.get() {
            let place = ledger.entries.next_place(now_ms);
            ledger.add(Amount::undated(value), pricing);
            self.ends.extend(ledger.entries.get(place).map(|_| (place, now_ms)));
            self.sum = std::mem::take(amount);
        }
    }

    /// Makes the bill unknown if the prices that have changed for these times differ within a pool.
    pub fn check(&self, times: RangeInclusive<u64>, ledger: &mut OldLedger<N>, pricing: &mut OldPricing<N>) {
        let mut reached = self.ends.range(..=(*times.end(), u32::MAX)).rev().peekable();
        // Amounts before these times have the next good price too, while theirs is an error.
        let from_ms = if reached.peek().is_some() && pricing.is_error_at(times.start().saturating_sub(1)) {
            0
        } else {
            *times.start()
        };
        for (&place, &end_ms) in reached.take_while(|&(_, &end_ms)| end_ms >= from_ms) {
            let Some(entry) = ledger.entries.get(place) else { continue };
            let mut at_ms = place.0;
            while at_ms < end_ms {
                let next_minute_ms = at_ms + MINUTE_MS - entry.date_ms(at_ms) % MINUTE_MS;
                at_ms = pricing.prices.own_next_change(at_ms).unwrap_or(end_ms).min(next_minute_ms).min(end_ms);
                if pricing.price_at(at_ms, entry.date_ms(at_ms)).map(Result::ok) != Some(entry.price) {
                    ledger.unknown_ms.get_or_insert(at_ms);
                    return;
                }
            }
        }
    }

    /// The time of the last amount of this entry, if it is a pool.
    pub fn end_ms(&self, place: (u64, u32)) -> Option<u64> {
        self.ends.get(&place).copied()
    }

    /// Lets go of those whose entries the ledger has dropped.
    #[inline]
    pub fn forget(&mut self, ledger: &mut OldLedger<N>) {
        while let Some(pool) = self.ends.first_entry()
            && ledger.entries.first_key().is_none_or(|first| first > *pool.key())
        {
            let ((start_ms, _), end_ms) = pool.remove_entry();
            if let Some((first_ms, last_ms)) = &mut ledger.forgotten
                && (*first_ms..=*last_ms).contains(&start_ms)
            {
                *last_ms = end_ms.max(*last_ms);
            }
        }
    }
}
