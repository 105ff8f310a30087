//! What a bill of an earlier release leaves to the present kind.
//!
//! Its total stays, and from then on moves as the present rules' result does. So the opening balance is never worked out.

use super::old_amounts::{KeptAmounts, MeterAmounts, OldAmounts};
use super::{OldBill, OldBillEntry, OldLedger};
use crate::engine::metering::prices::{Account, Price, Version, When};
use crate::past::history::InheritedPrice;
use crate::types::piece::{Arrival, Piece};
use crate::{Error, History, Number, Result};
use serde::{Deserialize, Serialize};

#[derive(Default, Serialize, Deserialize)]
#[serde(bound = "")]
pub(crate) struct Legacy<N: Number> {
    /// Until its first wave by the present rules.
    old: Option<Box<OldBill<N>>>,
    prices: History,
    until_ms: u64,
    amounts: OldAmounts,
}

impl Legacy<i64> {
    pub fn widened(self) -> Result<Box<Legacy<f64>>> {
        let Self { old: None, prices, until_ms, amounts } = self else {
            return Err(Error::new("it has not run since the upgrade"));
        };
        Ok(Box::new(Legacy { old: None, prices, until_ms, amounts }))
    }
}

impl<N: Number> Legacy<N> {
    pub fn read(version: u32, state: &[u8]) -> Option<Result<Box<Self>>> {
        let old = crate::past::standard::read::<OldBill<N>>(version, state)?;
        Some(old.map(|old| Box::new(Self { old: Some(old.into()), until_ms: u64::MAX, ..Self::default() })))
    }

    pub fn history(&self) -> (&History, u64) {
        (&self.prices, self.until_ms)
    }

    /// Whether it has nothing more to tell.
    pub fn is_spent(&self) -> bool {
        self.old.is_none() && self.until_ms == 0 && self.amounts.is_empty()
    }

    /// Call it before a wave's amounts.
    pub fn follow<'a>(
        &'a mut self,
        price: Price<'a>,
        meters: MeterAmounts,
        account: &mut Account<N>,
    ) -> (Option<InheritedPrice<'a>>, &'a OldAmounts) {
        if let Some(old) = self.old.take() {
            self.open(*old, price, meters, account);
        }
        let is_edit = price.facts.is_edit_wave();
        if let Some(from_ms) = is_edit.then(|| price.facts.graph().described_from_ms(price.facts.reactor())).flatten() {
            self.amounts.drop_surplus(from_ms);
        }
        let mut inherited = self.prices.follow_inherited(price.facts, self.until_ms);
        if let Some(inherited) = &mut inherited {
            self.until_ms = inherited.until_ms.min(price.edited_ms(false).unwrap_or(u64::MAX));
            inherited.until_ms = self.until_ms;
        }
        (inherited, &self.amounts)
    }

    fn open(&mut self, old: OldBill<N>, price: Price, meters: MeterAmounts, account: &mut Account<N>) {
        let OldBill { owed, unpriced, prices, ledger, pools, .. } = old;
        let OldLedger { entries, forgotten, unknown_ms, priceless, .. } = *ledger.unwrap_or_default();
        let is_shared = price.facts.graph().unrecorded_until_ms().is_none()
            && prices.has_one_formula()
            && price.quote(When::dated(0), Version::Present).value.is_some();
        (self.prices, self.until_ms) = if is_shared { (History::default(), 0) } else { (prices, u64::MAX) };

        account.owed = owed;
        unknown_ms.into_iter().for_each(|at_ms| account.make_unknown(at_ms));
        for (at_ms, sum) in priceless {
            Piece::of_sum::<N>(&Piece::point(at_ms, 0), &sum, |piece| account.keep_priceless(piece));
        }
        Piece::of_sum::<N>(&Piece::undated(price.arrival, 0), &unpriced, |piece| account.keep_waiting(piece));

        let mut counted = Vec::new();
        for (place, entry) in entries.iter() {
            let piece = entry.piece(place.0, pools.end_ms(place));
            if entry.price.is_none() {
                account.keep_waiting(piece.clone());
            }
            counted.push((place, piece));
        }
        let kept = KeptAmounts::<N>::at_upgrade(price, meters);
        account.dated_until_ms = kept.until_ms;
        self.amounts = OldAmounts::of(price, counted, forgotten.map(|(first_ms, last_ms)| first_ms..last_ms + 1), kept);
    }
}

impl<N: Number> OldBillEntry<N> {
    fn piece(&self, at_ms: u64, pool_end_ms: Option<u64>) -> Piece {
        let arrival = (!self.is_dated).then_some(Arrival { wave: 1, time_ms: at_ms, behind_ms: self.behind_ms });
        let (from_ms, is_taken_back) = (self.date_ms(at_ms), self.is_taken_back);
        let times = from_ms..from_ms + pool_end_ms.map_or(0, |end_ms| end_ms - at_ms) + 1;
        Piece { arrival, is_taken_back, ..Piece::lump(times, self.value.into()) }
    }
}
