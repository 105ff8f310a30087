//! Closes periods when they are due, and again whenever they change.

use super::{Booked, Calendar};
use crate::metering::piece::Piece;
use crate::{ExactSum, Number, Result, Table};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

#[derive(Default, Serialize, Deserialize)]
#[serde(bound = "")]
pub(crate) struct Statements<N: Number> {
    /// The latest statement of each period, by its end.
    pub stated: Table<u64, Stated<N::Sum>>,
    /// What periods have grown by since then, or in all.
    pub unstated: BTreeMap<u64, Booked<N::Sum>>,
    /// From the period of this time on, each is yet to close, even with nothing in it. `None` before the first wave.
    pub next_ms: Option<u64>,
    /// The end of the period that was closed last.
    pub last_ms: u64,
    /// The periods before this time were closed by older rules of the zone, and keep their bounds.
    pub fixed_ms: u64,
    pub zone_updates: u32,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Stated<S> {
    pub start_ms: u64,
    pub amount: S,
    pub revision: u64,
}

impl<N: Number> Statements<N> {
    /// Call it before a wave's amounts.
    pub fn begin(&mut self, calendar: &Calendar, clock_ms: u64) -> Result<()> {
        let next_ms = *self.next_ms.get_or_insert(clock_ms);
        if std::mem::replace(&mut self.zone_updates, calendar.zone_updates()) < self.zone_updates {
            self.fixed_ms = self.stated.last_key().unwrap_or(0);
            calendar.move_bounds::<N>(next_ms, &mut self.unstated)?;
        }
        Ok(())
    }

    pub fn add(&mut self, piece: &Piece, calendar: &Calendar) -> Result<()> {
        let mut from_ms = piece.from_ms;
        while from_ms < piece.to_ms.min(self.fixed_ms)
            && let Some((end_ms, Stated { start_ms, .. })) = self.stated.at_or_after(from_ms + 1)
        {
            piece.clip(from_ms..start_ms).map_or(Ok(()), |gap| calendar.book::<N>(&gap, &mut self.unstated))?;
            if let Some(part) = piece.clip(from_ms.max(start_ms)..end_ms) {
                let booked = self.unstated.entry(end_ms).or_insert(Booked { start_ms, ..Booked::default() });
                part.add_to::<N>(&mut booked.amount);
            }
            from_ms = end_ms;
        }
        piece.clip(from_ms..u64::MAX).map_or(Ok(()), |rest| calendar.book::<N>(&rest, &mut self.unstated))
    }

    /// Closes at most one period, since a signal has one value a wave. Tells by the clocks when the next is due.
    pub fn close_one(&mut self, calendar: &Calendar, clock_ms: u64, settle_after_ms: u64) -> Result<u64> {
        let (settled_ms, mut next) =
            (clock_ms.saturating_sub(settle_after_ms), calendar.around(self.next_ms.unwrap_or(clock_ms))?);
        if next.end <= settled_ms {
            let Booked { amount, .. } = self.unstated.remove(&next.end).unwrap_or_default();
            let start_ms = if next.contains(&self.fixed_ms) { self.fixed_ms } else { next.start };
            self.state(next.end, Booked { start_ms, amount });
            self.next_ms = Some(next.end);
            next = calendar.around(next.end)?;
        } else if let Some(end_ms) = self.next_changed(settled_ms)
            && let Some(growth) = self.unstated.remove(&end_ms)
        {
            self.state(end_ms, growth);
        }
        if self.next_changed(settled_ms).is_some() {
            return Ok(0);
        }
        let end_ms = self.unstated.keys().next().map_or(next.end, |&end_ms| end_ms.min(next.end));
        Ok(end_ms.saturating_add(settle_after_ms))
    }

    /// Periods take turns, so that none waits for ever behind older ones that keep changing.
    fn next_changed(&mut self, settled_ms: u64) -> Option<u64> {
        let passed_ms = settled_ms.min(self.next_ms?);
        let until_ms = passed_ms.max(self.stated.last_key().unwrap_or(0)) + 1;
        let turn_ms = until_ms.min(self.last_ms + 1);
        loop {
            let mut changed = self.unstated.range(turn_ms..until_ms).chain(self.unstated.range(..turn_ms));
            let (&end_ms, growth) =
                changed.find(|&(&end_ms, _)| end_ms <= passed_ms || self.stated.get(end_ms).is_some())?;
            if growth.amount != N::Sum::default()
                || self.stated.get(end_ms).is_some_and(|it| it.start_ms != growth.start_ms)
            {
                return Some(end_ms);
            }
            self.unstated.remove(&end_ms);
        }
    }

    fn state(&mut self, end_ms: u64, Booked { start_ms, mut amount }: Booked<N::Sum>) {
        let before = self.stated.get(end_ms).inspect(|before| amount.add_sum(&before.amount));
        self.stated.insert(end_ms, Stated { start_ms, amount, revision: before.map_or(0, |it| it.revision + 1) });
        self.last_ms = end_ms;
    }
}
