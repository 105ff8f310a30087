//! Closes periods when they are due, and again whenever they change.

use super::{Booked, Calendar, PERIOD_MS_MAX, Periods, StatedPeriods, book};
use crate::engine::rows::Asked;
use crate::types::piece::Piece;
use crate::{ExactSum, Number, Result, Table};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ops::Range;

#[derive(Default, Serialize, Deserialize)]
#[serde(bound = "")]
pub(crate) struct Statements<N: Number, L: StatedPeriods<N::Sum> = Table<u64, Stated<<N as Number>::Sum>>> {
    /// The latest statement of each period, by its end.
    pub stated: L,
    /// What periods have grown by since then, or in all.
    pub unstated: BTreeMap<u64, Booked<N::Sum>>,
    /// From this period on, each is yet to close, even with nothing in it. It is empty before the first wave.
    pub next: Range<u64>,
    /// The end of the period that was closed last.
    pub last_ms: u64,
    /// The period that was open when the calendar last lost its past, as by new rules of the zone. It keeps its bounds,
    /// and so do those before it.
    pub fixed: Range<u64>,
    pub zone_updates: u32,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Stated<S> {
    pub start_ms: u64,
    pub amount: S,
    pub revision: u64,
}

impl<N: Number, L: StatedPeriods<N::Sum>> Periods<N> for Statements<N, L> {
    fn begin(&mut self, calendar: &Calendar, clock_ms: u64) -> Result<()> {
        let has_new_rules = std::mem::replace(&mut self.zone_updates, calendar.zone_updates()) < self.zone_updates;
        if self.next.is_empty() {
            self.next = calendar.around(clock_ms)?;
        } else if has_new_rules {
            calendar.move_bounds::<N>(self.next.start, &mut self.unstated)?;
            self.fixed = self.next.start..calendar.around(self.next.start.midpoint(self.next.end))?.end;
        }
        Ok(())
    }

    #[inline]
    fn around(&self, time_ms: u64, calendar: &Calendar) -> Result<Range<u64>> {
        let period = calendar.around(time_ms)?;
        if time_ms >= self.fixed.end {
            return Ok(period.start.max(self.fixed.end)..period.end);
        }
        let stated = self.stated.at_or_after(time_ms + 1).map(|(end_ms, stated)| stated.start_ms..end_ms);
        let later = stated.filter(|later| later.end <= self.fixed.end).unwrap_or(self.fixed.clone());
        let grown_ms = self.unstated.get(&later.end).map_or(later.start, |it| it.start_ms.min(later.start));
        let earlier_ms = self.stated.at_or_before(time_ms).map_or(0, |(end_ms, _)| end_ms);
        // A period that was never closed fills no more than the gap between its neighbours.
        Ok(match later.start <= time_ms {
            true => grown_ms.max(earlier_ms)..later.end,
            false if later.end == period.end => period.start.max(earlier_ms)..period.end,
            false => period.start.max(earlier_ms)..period.end.min(later.start),
        })
    }

    fn add(&mut self, piece: &Piece, calendar: &Calendar) -> Result<()> {
        if self.fixed.is_empty() {
            return book::<N>(piece, &mut self.unstated, |time_ms| calendar.around(time_ms));
        }
        let mut parts = BTreeMap::new();
        book::<N>(piece, &mut parts, |time_ms| self.around(time_ms, calendar))?;
        merge::<N>(&mut self.unstated, &parts);
        Ok(())
    }

    fn start_anew(&mut self, from_ms: u64, calendar: &Calendar) -> Result<()> {
        if from_ms < self.fixed.end {
            self.fixed = self.stated.at_or_before(from_ms).map_or(0..0, |(end_ms, stated)| stated.start_ms..end_ms);
        }
        // A period is known by its end. One that keeps it has its new start, even if no amount comes back to it.
        for end_ms in Vec::from_iter(self.unstated.range(from_ms + 1..).map(|(&end_ms, _)| end_ms)) {
            let period = self.around(end_ms - 1, calendar)?;
            self.unstated.entry(period.end).and_modify(|booked| booked.start_ms = period.start);
        }
        Ok(())
    }

    fn amounts(&self) -> BTreeMap<u64, Booked<N::Sum>> {
        let stated =
            self.stated.all().map(|(end_ms, Stated { start_ms, amount, .. })| (end_ms, Booked { start_ms, amount }));
        let mut amounts = stated.collect();
        merge::<N>(&mut amounts, &self.unstated);
        amounts
    }
}

fn merge<N: Number>(periods: &mut BTreeMap<u64, Booked<N::Sum>>, more: &BTreeMap<u64, Booked<N::Sum>>) {
    for (&end_ms, Booked { start_ms, amount }) in more {
        let booked = periods.entry(end_ms).or_default();
        booked.start_ms = *start_ms;
        booked.amount.add_sum(amount);
    }
}

impl<N: Number, L: StatedPeriods<N::Sum>> Statements<N, L> {
    /// Closes at most one period, since a signal has one value a wave. Tells by the clocks when the next is due.
    /// The periods that end by `waiting_ms` are left out.
    pub fn close_one(
        &mut self,
        calendar: &Calendar,
        clock_ms: u64,
        settle_after_ms: u64,
        waiting_ms: u64,
    ) -> Result<u64> {
        let settled_ms = clock_ms.saturating_sub(settle_after_ms);
        self.next = self.around(self.next.start, calendar)?;
        if self.next.end <= settled_ms && self.next.end > waiting_ms {
            let Booked { amount, .. } = self.unstated.remove(&self.next.end).unwrap_or_default();
            self.state(self.next.end, Booked { start_ms: self.next.start, amount });
            self.next = self.around(self.next.end, calendar)?;
        } else if let Some(end_ms) = self.next_changed(waiting_ms, settled_ms)
            && let Some(growth) = self.unstated.remove(&end_ms)
        {
            self.state(end_ms, growth);
        }
        if self.next_changed(waiting_ms, settled_ms).is_some() {
            return Ok(0);
        }
        let end_ms = self
            .unstated
            .range(waiting_ms + 1..)
            .next()
            .map_or(self.next.end, |(&end_ms, _)| end_ms.min(self.next.end));
        Ok(end_ms.saturating_add(settle_after_ms))
    }

    /// Each period that has closed or is due, as its next statement would have it, by its end. Only one closes in a
    /// wave, so what has been stated may lag behind the facts. The `stale` ones close again even if they have not grown.
    pub fn current(
        &self,
        asked: Asked,
        settle_after_ms: u64,
        stale: impl Iterator<Item = Range<u64>>,
    ) -> BTreeMap<u64, Stated<N::Sum>> {
        let (settled_ms, [from_ms, to_ms]) = (asked.clock_ms.saturating_sub(settle_after_ms), asked.starts_ms);
        let mut current = BTreeMap::from_iter(self.stated.touching(asked.starts_ms));
        let has_changed = |end_ms: u64, growth: &Booked<N::Sum>| {
            growth.amount != N::Sum::default()
                || self.stated.get(end_ms).is_some_and(|it| it.start_ms != growth.start_ms)
        };
        let mut waiting =
            BTreeMap::from_iter(stale.map(|it| (it.end, Booked { start_ms: it.start, ..Booked::default() })));
        // One that begins later may replace a period of a former calendar.
        let is_asked = |end_ms, it: &Booked<N::Sum>| it.start_ms < to_ms || current.contains_key(&end_ms);
        let grown = self.unstated.range(from_ms + 1..to_ms.saturating_add(PERIOD_MS_MAX));
        waiting.extend(
            grown
                .filter(|&(&end_ms, it)| is_asked(end_ms, it) && has_changed(end_ms, it))
                .map(|(&at, it)| (at, it.clone())),
        );
        for (end_ms, growth) in waiting.into_iter().filter(|&(it, _)| it <= settled_ms || self.stated.get(it).is_some())
        {
            current.insert(end_ms, self.next_statement(end_ms, growth));
        }
        current
    }

    /// Closes a period that is past, whether it has changed or not.
    pub fn close_again(&mut self, period: Range<u64>) {
        let unchanged = Booked { start_ms: period.start, ..Booked::default() };
        let growth = self.unstated.remove(&period.end).unwrap_or(unchanged);
        self.state(period.end, growth);
    }

    /// Periods take turns, so that none waits for ever behind older ones that keep changing.
    fn next_changed(&mut self, waiting_ms: u64, settled_ms: u64) -> Option<u64> {
        let passed_ms = settled_ms.min(self.next.start);
        let until_ms = passed_ms.max(self.stated.last_key().unwrap_or(0)) + 1;
        let [from_ms, turn_ms] = [0, self.last_ms].map(|after_ms| until_ms.min(after_ms.max(waiting_ms) + 1));
        loop {
            let mut changed = self.unstated.range(turn_ms..until_ms).chain(self.unstated.range(from_ms..turn_ms));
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

    fn next_statement(&self, end_ms: u64, Booked { start_ms, mut amount }: Booked<N::Sum>) -> Stated<N::Sum> {
        crate::types::work::step();
        let before = self.stated.get(end_ms).inspect(|before| amount.add_sum(&before.amount));
        Stated { start_ms, amount, revision: before.map_or(0, |it| it.revision + 1) }
    }

    fn state(&mut self, end_ms: u64, growth: Booked<N::Sum>) {
        self.stated.insert(end_ms, self.next_statement(end_ms, growth));
        self.last_ms = end_ms;
    }
}
