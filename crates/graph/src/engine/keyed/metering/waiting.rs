//! The sums of one key's ints that wait for a price. They outlast the readings, which may expire before it comes.

use super::costs::{Charging, Costs};
use super::grain::common;
use super::{KeyedIntake, Sought, Teller};
use crate::engine::keyed::Amounts;
use crate::engine::metering::prices::{UnitCost, Version, parts};
use crate::storage::store::Lost;
use crate::types::piece::Piece;
use crate::{ExactSum, IntSum, Number};
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// Rising, and none overlaps another.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Waiting(Vec<Lot>);

/// One key's sums while a wave changes them. The amounts between two bounds become one.
pub(super) struct Waits<'a> {
    pub sums: Waiting,
    pub bounds: &'a dyn Fn(u64) -> Range<u64>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Lot {
    times: Range<u64>,
    quantity: IntSum,
    /// That which the readers were told for it.
    doubt: IntSum,
}

impl Waiting {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn doubt(&self) -> IntSum {
        let mut sum = IntSum::default();
        self.0.iter().for_each(|lot| sum.add_sum(&lot.doubt));
        sum
    }
}

impl<'a> Waits<'a> {
    /// Adds an amount with its doubt, or takes them back.
    pub fn add(&mut self, amount: &Piece, doubt: &Piece) {
        let (Self { sums: Waiting(lots), bounds }, mut from_ms) = (self, amount.from_ms);
        while from_ms < amount.to_ms {
            let stretch = bounds(from_ms);
            let [quantity, doubt] =
                [amount, doubt].map(|it| it.clip(stretch.clone()).map(|it| it.sum::<i64>()).unwrap_or_default());
            let mut lot = Lot { times: common(stretch.clone(), amount.window()), quantity, doubt };
            let first = lots.partition_point(|it| it.times.end <= stretch.start);
            for other in lots.drain(first..lots.partition_point(|it| it.times.start < stretch.end)) {
                lot.times = lot.times.start.min(other.times.start)..lot.times.end.max(other.times.end);
                lot.quantity.add_sum(&other.quantity);
                lot.doubt.add_sum(&other.doubt);
            }
            if lot.doubt != IntSum::default() {
                lots.insert(first, lot);
            }
            from_ms = stretch.end;
        }
    }

    /// Parts the sums that an edit or a late mapping has put a bound into, while the amounts after that are kept.
    /// `kept` adds those that wait in some times.
    pub fn part(mut self, kept: impl Fn(Range<u64>, Self) -> Option<Self>) -> Self {
        let (bounds, mut parted) = (self.bounds, Vec::new());
        for lot in &mut self.sums.0 {
            let times = bounds(lot.times.start).end..lot.times.end;
            let later = || kept(times.clone(), Self { sums: Waiting::default(), bounds });
            let Some(later) = (!times.is_empty()).then(later).flatten() else { continue };
            for Lot { quantity, doubt, .. } in &later.sums.0 {
                lot.quantity.remove_sum(quantity);
                lot.doubt.remove_sum(doubt);
            }
            lot.times.end = times.start;
            parted.push(times);
        }
        self.sums.0.retain(|lot| lot.doubt != IntSum::default());
        parted.into_iter().fold(self, |all, times| kept(times, all).expect("they have just been found"))
    }

    /// Once the kept amounts have been priced anew, charges what is left in the `lost` times that now have a price.
    /// Tells whether that was all of those times.
    pub fn charge<N: Number>(&mut self, lost: &Range<u64>, charging: &mut Charging<N>) -> bool {
        let Self { sums: Waiting(lots), bounds } = self;
        lots.retain(|lot| lot.charge(common(lot.times.clone(), lost.clone()), bounds, charging).is_none());
        lots.iter().all(|lot| common(lot.times.clone(), lost.clone()).is_empty())
    }
}

/// Adds a bill's amounts that wait in the times. `None` unless each is kept with its one time.
pub(super) fn kept_waiting<'a>(
    intake: &KeyedIntake,
    costs: &Costs,
    sought: &Sought,
    waits: Waits<'a>,
) -> Option<Waits<'a>> {
    let (&Sought { part, key, .. }, Waits { sums, bounds }) = (sought, waits);
    let mut sums = Some(sums);
    let take = |amounts: &mut Amounts| {
        let mut untold = Amounts::default();
        let mut charging = costs.charging(&part.wave, key, Teller::<i64>::new(key, None, &mut untold));
        charging.waits = sums.take().map(|sums| Waits { sums, bounds });
        charging.charge(amounts, Version::Present);
        sums = charging.waits.filter(|_| charging.unpriced.priceless.is_empty()).map(|waits| waits.sums);
    };
    let lost = intake.in_batches(sought, &mut Amounts::default(), take);
    sums.filter(|_| lost == Lost::default()).map(|sums| Waits { sums, bounds })
}

impl Lot {
    /// Only if all that is left of it lies in these times, has one price, and is one sum to the readers.
    fn charge<N: Number>(
        &self,
        times: Range<u64>,
        bounds: &dyn Fn(u64) -> Range<u64>,
        charging: &mut Charging<N>,
    ) -> Option<()> {
        (!times.is_empty() && times.end <= bounds(times.start).end).then_some(())?;
        let all = Piece::span(self.times.start, self.times.end, 0);
        let costs = Vec::from_iter(parts(&all, charging.price, [Version::Former, Version::Present]));
        costs.iter().all(|(_, [_, new])| !new.is_lacking()).then_some(())?;
        let own = costs.iter().filter(|(part, [old, _])| old.is_lacking() && part.clip(times.clone()).is_some());
        let Ok(UnitCost::Known(price)) = own.map(|(_, [_, new])| *new).all_equal_value() else { return None };
        let place = Piece::point(times.start, 0).of_key(charging.teller.key());
        Piece::of_sum::<i64>(&place, &self.quantity, |amount| charging.teller.piece(&amount.times(price)));
        Piece::of_sum::<i64>(&place, &self.doubt, |doubt| charging.teller.doubt(&doubt.undone()));
        charging.unpriced.awaited.remove_sum(&self.doubt);
        Some(())
    }
}
