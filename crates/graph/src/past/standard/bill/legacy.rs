//! What a bill of an earlier release leaves to the present kind.
//!
//! Its total stays, and from then on moves as the present rules' result does. So the opening balance is never worked out.

use super::{Bill, Entry, Ledger};
use crate::metering::piece::{Arrival, Piece};
use crate::metering::prices::{Account, Price, Pull, Version, When};
use crate::past::history::InheritedPrice;
use crate::store::Lost;
use crate::{History, Number, Result, Table};
use serde::{Deserialize, Serialize};
use std::ops::Range;

#[derive(Default, Serialize, Deserialize)]
#[serde(bound = "")]
pub(crate) struct Legacy<N: Number> {
    /// Until its first wave by the present rules.
    old: Option<Box<Bill<N>>>,
    prices: History,
    until_ms: u64,
    amounts: OldAmounts,
}

/// The amounts that only the old ledger has: undated updates, and the events of `sum` sources.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct OldAmounts {
    pieces: Table<(u64, u32), Piece>,
    /// They make up for what the series had lost before these times, of dated and of undated amounts.
    until_ms: [u64; 2],
    /// The times of those that the ledger had dropped too.
    forgotten: Option<Range<u64>>,
}

impl<N: Number> Legacy<N> {
    pub fn read(version: u32, state: &[u8]) -> Option<Result<Box<Self>>> {
        let old = crate::past::standard::read::<Bill<N>>(version, state)?;
        Some(old.map(|old| Box::new(Self { old: Some(old.into()), until_ms: u64::MAX, ..Self::default() })))
    }

    /// Whether it has nothing more to tell.
    pub fn is_spent(&self) -> bool {
        self.old.is_none() && self.until_ms == 0 && self.amounts.until_ms == [0; 2]
    }

    /// Call it before a wave's amounts.
    pub fn follow<'a>(
        &'a mut self,
        price: Price<'a>,
        pull: Pull,
        account: &mut Account<N>,
    ) -> (Option<InheritedPrice<'a>>, &'a OldAmounts) {
        if let Some(old) = self.old.take() {
            self.open(*old, price, pull, account);
        }
        let mut inherited = self.prices.follow_inherited(price.facts, self.until_ms);
        if let Some(inherited) = &mut inherited {
            self.until_ms = inherited.until_ms.min(price.edited_ms(false).unwrap_or(u64::MAX));
            inherited.until_ms = self.until_ms;
        }
        (inherited, &self.amounts)
    }

    fn open(&mut self, old: Bill<N>, price: Price, pull: Pull, account: &mut Account<N>) {
        let Bill { owed, unpriced, prices, ledger, pools, .. } = old;
        let Ledger { entries, forgotten, unknown_ms, priceless, .. } = *ledger.unwrap_or_default();
        let is_shared = prices.has_one_formula() && price.quote(When::dated(0), Version::Present).value.is_some();
        (self.prices, self.until_ms) = if is_shared { (History::default(), 0) } else { (prices, u64::MAX) };

        account.owed = owed;
        unknown_ms.into_iter().for_each(|at_ms| account.make_unknown(at_ms));
        for (at_ms, sum) in priceless {
            Piece::of_sum::<N>(&Piece::point(at_ms, 0), &sum, |piece| account.keep_priceless(piece));
        }
        Piece::of_sum::<N>(&Piece::undated(price.arrival, 0), &unpriced, |piece| account.keep_waiting(piece));

        let (mut first_ms, mut last_ms) = (u64::MAX, price.arrival.time_ms);
        let mut note = |piece: Piece| (first_ms, last_ms) = (first_ms.min(piece.from_ms), last_ms.max(piece.to_ms));
        let lost = if price.can_shift() { pull(0..u64::MAX, &mut note) } else { Lost::default() };
        account.dated_until_ms = last_ms;
        // The ledger does not tell a reading from an event, so it can stand in only where the series have nothing.
        let until_ms = [lost.dated, lost.undated].map(|lost| lost.map_or(0, |lost| lost.end));
        let until_ms = [if until_ms[0] <= first_ms { until_ms[0] } else { 0 }, until_ms[1]];
        for (place, entry) in entries.iter() {
            let piece = entry.piece(place.0, pools.end_ms(place));
            if entry.price.is_none() {
                account.keep_waiting(piece.clone());
            }
            if place.0 < until_ms[usize::from(!entry.is_dated)] {
                self.amounts.pieces.insert(place, piece);
            }
        }
        if !self.amounts.pieces.is_empty() {
            self.amounts.until_ms = until_ms;
            self.amounts.forgotten = forgotten.map(|(first_ms, last_ms)| first_ms..last_ms + 1);
        }
    }
}

impl<N: Number> Entry<N> {
    fn piece(&self, at_ms: u64, pool_end_ms: Option<u64>) -> Piece {
        let arrival = (!self.is_dated).then_some(Arrival { wave: 1, time_ms: at_ms, behind_ms: self.behind_ms });
        let (from_ms, is_taken_back) = (self.date_ms(at_ms), self.is_taken_back);
        let times = from_ms..from_ms + pool_end_ms.map_or(0, |end_ms| end_ms - at_ms) + 1;
        Piece { arrival, is_taken_back, ..Piece::lump(times, self.value.into()) }
    }
}

impl OldAmounts {
    /// Adds these to what the series gave.
    pub fn complete(&self, lost: Lost, times: Range<u64>, each: &mut dyn FnMut(Piece)) -> Lost {
        let pool = self.pieces.at_or_before((times.start.saturating_sub(1), u32::MAX));
        let cut =
            pool.filter(|((at_ms, _), pool)| *at_ms < times.start && at_ms + pool.to_ms - pool.from_ms > times.start);
        self.pieces.range((times.start, 0)..(times.end, 0)).for_each(|(_, piece)| each(piece));
        let [dated, undated] =
            [(lost.dated, self.until_ms[0]), (lost.undated, self.until_ms[1])].map(|(lost, until_ms)| {
                let later = lost.map(|lost| lost.start.max(until_ms)..lost.end).filter(|later| !later.is_empty());
                let all = later.into_iter().chain(self.forgotten.clone().filter(|_| until_ms > 0));
                let all = all.chain(cut.as_ref().map(|_| times.start..times.start + 1));
                all.reduce(|one, other| one.start.min(other.start)..one.end.max(other.end))
            });
        Lost { dated, undated }
    }
}
