//! The sums of one key's ints that wait for a price. They outlast the readings, which may expire before it comes.

use super::costs::{Charging, Costs, Unpriced};
use super::grain::common;
use super::{Intake, Sought, Teller};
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

    /// Adds an amount with its doubt, or takes them back. Those between two `bounds` become one sum.
    pub fn add(&mut self, [amount, doubt]: &[Piece; 2], bounds: &dyn Fn(u64) -> Range<u64>) {
        let mut from_ms = amount.from_ms;
        while from_ms < amount.to_ms {
            let stretch = bounds(from_ms);
            let [quantity, doubt] =
                [amount, doubt].map(|it| it.clip(stretch.clone()).map(|it| it.sum::<i64>()).unwrap_or_default());
            let mut lot = Lot { times: common(stretch.clone(), amount.window()), quantity, doubt };
            let first = self.0.partition_point(|it| it.times.end <= stretch.start);
            for other in self.0.drain(first..self.0.partition_point(|it| it.times.start < stretch.end)) {
                lot.times = lot.times.start.min(other.times.start)..lot.times.end.max(other.times.end);
                lot.quantity.add_sum(&other.quantity);
                lot.doubt.add_sum(&other.doubt);
            }
            if lot.doubt != IntSum::default() {
                self.0.insert(first, lot);
            }
            from_ms = stretch.end;
        }
    }

    /// Parts the sums that an edit or a late mapping has put a bound into, while the amounts after that are kept.
    /// `kept` gives those that wait in some times.
    pub fn part(&mut self, bounds: &dyn Fn(u64) -> Range<u64>, kept: impl Fn(Range<u64>) -> Option<Vec<[Piece; 2]>>) {
        let mut parted = Vec::new();
        for lot in &mut self.0 {
            let cut_ms = bounds(lot.times.start).end;
            let Some(later) = (cut_ms < lot.times.end).then(|| kept(cut_ms..lot.times.end)).flatten() else { continue };
            for [amount, doubt] in &later {
                lot.quantity.remove_sum(&amount.sum::<i64>());
                lot.doubt.remove_sum(&doubt.sum::<i64>());
            }
            lot.times.end = cut_ms;
            parted.extend(later);
        }
        self.0.retain(|lot| lot.doubt != IntSum::default());
        parted.iter().for_each(|pieces| self.add(pieces, bounds));
    }

    /// Once the kept amounts have been priced anew, charges what is left in the `lost` times that now have a price.
    /// Tells whether that was all of those times.
    pub fn charge<N: Number>(
        &mut self,
        lost: &Range<u64>,
        bounds: &dyn Fn(u64) -> Range<u64>,
        charging: &mut Charging<N>,
    ) -> bool {
        self.0.retain(|lot| lot.charge(common(lot.times.clone(), lost.clone()), bounds, charging).is_none());
        self.0.iter().all(|lot| common(lot.times.clone(), lost.clone()).is_empty())
    }
}

/// A bill's amounts that wait in the times, each with its doubt. `None` unless each is kept with its one time.
pub(super) fn kept_waiting(intake: &Intake, costs: &Costs, sought: &Sought) -> Option<Vec<[Piece; 2]>> {
    let (&Sought { part, key, .. }, [mut amounts, mut untold]) = (sought, <[Amounts; 2]>::default());
    (intake.puller.pull_inputs(intake.id, Version::Present, sought, &mut amounts) == Lost::default()).then_some(())?;
    let mut charging = costs.charging(&part.wave, key, Teller::<i64>::new(key, None, &mut untold));
    charging.charge(&amounts, Version::Present);
    let Unpriced { waiting, priceless, .. } = charging.unpriced;
    let has_one_time = waiting.iter().all(|[amount, _]| amount.wired_times() == amount.window());
    (has_one_time && priceless.is_empty()).then_some(waiting)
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
        costs.iter().all(|(_, [_, new])| *new != UnitCost::Awaited).then_some(())?;
        let own =
            costs.iter().filter(|(part, [old, _])| *old == UnitCost::Awaited && part.clip(times.clone()).is_some());
        let Ok(UnitCost::Known(price)) = own.map(|(_, [_, new])| *new).all_equal_value() else { return None };
        let place = Piece::point(times.start, 0).of_key(charging.teller.key());
        Piece::of_sum::<i64>(&place, &self.quantity, |amount| charging.teller.piece(&amount.times(price)));
        Piece::of_sum::<i64>(&place, &self.doubt, |doubt| charging.teller.doubt(&doubt.undone()));
        charging.unpriced.awaited.remove_sum(&self.doubt);
        Some(())
    }
}
