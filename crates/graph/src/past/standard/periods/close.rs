//! Statements of periods that have ended.

use super::{Closing, OldCalendar, OldGrowth, Opening, PeriodParams, Statement};
use crate::engine::metering::periods::{Booked, Stated, Statements};
use crate::past::standard::saved_as;
use crate::{Custom, Error, ExactSum, Input, Number, Reactor, Result, RuleSet, SetAside, Table, View, Wave};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, VecDeque};

/// `close`: the statement of the period that it closed last. Each closes when it ends, and again whenever it changes.
#[derive(Default, Serialize, Deserialize)]
#[serde(bound = "")]
pub struct OldClose<N: Number = i64> {
    growth: OldGrowth<N>,
    /// The end and the amount of each period that had a wave or a reading and is not closed, rising.
    amounts: VecDeque<(u64, N::Sum)>,
    /// The start and the end of the period that closes next.
    next: Option<(u64, u64)>,
    closed: Statement<N::Sum>,
    revision: Option<u64>,
    /// By their end: the periods before `next`, and what they have grown by since they were last closed.
    past: Table<u64, PeriodPast<N::Sum>>,
    pending: BTreeMap<u64, N::Sum>,
    /// The periods before this time were forgotten by rule set two.
    first_ms: u64,
    aside: SetAside,
    zone_updates: u32,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct PeriodPast<S> {
    start_ms: u64,
    amount: S,
    /// How often it was closed.
    closings: u64,
}

impl<N: Number> Reactor for OldClose<N>
where
    Statement<N>: Custom,
{
    type Inputs = Input<N>;
    type Output = Closing<N>;
    type Params = PeriodParams;
    const VERSION: u32 = 2;

    fn react(&mut self, total: View<Self::Inputs>, wave: &mut Wave<PeriodParams>) -> Result<Closing<N>> {
        if wave.is_start() {
            wave.wake_at_clock(0);
            return Ok(Closing::default());
        }
        let (calendar, now_ms) = (OldCalendar::of(wave), wave.clock_ms());
        let mut next = self.next.map_or_else(|| calendar.end_of(now_ms).map(|end_ms| (now_ms, end_ms)), Ok)?;
        let end_ms = calendar.follow_rules(&mut self.zone_updates, self.next.unwrap_or_default())?;
        if self.next.is_some() && end_ms != next.1 {
            let open = self.amounts.front_mut().filter(|(old_ms, _)| *old_ms == next.1);
            open.into_iter().for_each(|(old_ms, _)| *old_ms = end_ms);
            next.1 = end_ms;
        }
        // Periods take turns, so that none waits for ever behind older ones that keep changing.
        let mut turn_ms = if self.pending.is_empty() { 0 } else { self.closed.end_ms + 1 };
        let (dated, undated) = self.growth.follow(&total, wave);
        if undated != N::Sum::default() {
            self.add(now_ms.max(self.first_ms), &undated, &mut next, calendar)?;
        }
        for (at_ms, growth) in dated.into_iter().filter(|(_, growth)| *growth != N::Sum::default()) {
            if at_ms < self.first_ms {
                wave.set_aside(&mut self.aside, 0, at_ms, growth.get().unwrap_or_default());
            } else {
                self.add(at_ms, &growth, &mut next, calendar)?;
            }
        }

        // A statement would lack an amount that nobody knows, so periods wait until the bill is known again.
        if let Some(error) = total.check().err().filter(Error::is_unknown) {
            self.next = Some(next);
            return Err(error);
        }

        // A signal has one value a wave, so periods close in as many waves. One that has just ended goes first.
        let is_old = wave.rule_set() == RuleSet::Two;
        if (self.pending.is_empty() || !is_old) && next.1 <= now_ms {
            turn_ms = next.1;
            let mut amount = N::Sum::default();
            while let Some((_, part)) = self.amounts.pop_front_if(|(ended_ms, _)| *ended_ms <= next.1) {
                amount.add_sum(&part);
            }
            self.past.insert(next.1, PeriodPast { start_ms: next.0, amount: N::Sum::default(), closings: 0 });
            self.pending.insert(next.1, amount);
            next = (next.1, calendar.end_of(next.1)?);
        }
        self.close_next(if is_old { 0 } else { turn_ms }, wave);
        self.next = Some(next);
        wave.wake_at_clock(if self.pending.is_empty() { next.1 } else { 0 });
        let Statement { start_ms, end_ms, amount } = &self.closed;
        let amount = self.growth.amount_of(*start_ms..*end_ms, amount)?;
        Ok(Closing { start_ms: *start_ms, end_ms: *end_ms, amount, revision: self.revision })
    }

    fn set_aside(&self) -> Option<&SetAside> {
        Some(&self.aside)
    }

    fn upgrade(version: u32, state: &[u8]) -> Option<Result<Self>> {
        let of_format_1 = |(last_good, amounts, next, closed): (_, _, _, Statement<N::Sum>)| {
            let (growth, first_ms) = (OldGrowth::after(last_good), closed.end_ms);
            Self { growth, amounts, next, closed, first_ms, ..Self::default() }
        };
        let of_format_2 = |(growth, amounts, next, closed, revision, past, pending, first_ms, aside, zone_updates)| {
            let (growth, past) = (OldGrowth::of_format_2(growth), Table::from_iter::<Vec<_>>(past));
            Self { growth, amounts, next, closed, revision, past, pending, first_ms, aside, zone_updates }
        };
        saved_as(0, version, state, of_format_1).or_else(|| saved_as(1, version, state, of_format_2))
    }
}

impl<N: Number> OldClose<N> {
    fn add(&mut self, at_ms: u64, growth: &N::Sum, next: &mut (u64, u64), calendar: OldCalendar) -> Result<()> {
        // Periods of another calendar may lie on either side, and a new one fills no more than the gap between them.
        let fits = calendar.rule_set > RuleSet::Two;
        let start_of = |past: &Table<_, _>| {
            let earlier_ms = past.at_or_before(at_ms).filter(|_| fits).map_or(0, |(end_ms, _)| end_ms);
            calendar.start_of(at_ms).map(|start_ms| start_ms.max(earlier_ms))
        };
        let later = (at_ms < next.0).then(|| self.past.at_or_after(at_ms + 1)).flatten();
        // The first period starts at the first wave, until something is dated earlier in it.
        if at_ms < next.0 && later.is_none() && calendar.end_of(at_ms)? > next.0 {
            next.0 = start_of(&self.past)?;
        }
        if at_ms >= next.0 {
            let end_ms = if at_ms < next.1 { next.1 } else { calendar.end_of(at_ms)? };
            let place = self.amounts.partition_point(|&(other_ms, _)| other_ms < end_ms);
            match self.amounts.get_mut(place) {
                Some((other_ms, amount)) if *other_ms == end_ms => amount.add_sum(growth),
                _ => self.amounts.insert(place, (end_ms, growth.clone())),
            }
            return Ok(());
        }
        let end_ms = match later {
            Some((end_ms, past)) if past.start_ms <= at_ms => end_ms,
            _ => {
                let (start_ms, end_ms) = (start_of(&self.past)?, calendar.end_of(at_ms)?);
                let later = later.filter(|&(later_end_ms, _)| fits && later_end_ms != end_ms);
                let end_ms = later.map_or(end_ms, |(_, later)| end_ms.min(later.start_ms));
                self.past.update(end_ms, |past| past.start_ms = start_ms);
                end_ms
            }
        };
        let pending = self.pending.entry(end_ms).or_default();
        pending.add_sum(growth);
        if *pending == N::Sum::default() {
            self.pending.remove(&end_ms);
        }
        Ok(())
    }

    /// Closes the first pending period that ends at this time or later, or else the oldest.
    fn close_next(&mut self, turn_ms: u64, wave: &Wave<PeriodParams>) {
        let Some((&end_ms, _)) = self.pending.range(turn_ms..).chain(&self.pending).next() else { return };
        let growth = self.pending.remove(&end_ms).unwrap_or_default();
        self.past.update(end_ms, |past| {
            past.amount.add_sum(&growth);
            self.closed = Statement { start_ms: past.start_ms, end_ms, amount: past.amount.clone() };
            self.revision = Some(past.closings).filter(|_| !wave.has_old_rules());
            past.closings += 1;
        });
        let room = if wave.has_old_rules() { 0 } else { wave.room() };
        while (wave.rule_set() == RuleSet::Two || wave.has_old_rules())
            && self.past.len() > room
            && let Some(oldest_ms) = self.past.first_key().filter(|&oldest_ms| oldest_ms <= end_ms)
        {
            self.past.pop_first();
            self.first_ms = oldest_ms;
        }
    }
}

impl<N: Number> Opening<N>
where
    Statement<N>: Custom,
{
    pub fn of_close(version: u32, state: &[u8]) -> Option<Result<(Self, Statements<N>)>> {
        Some(crate::past::standard::read(version, state)?.map(|old: OldClose<N>| {
            let OldClose { growth, amounts, next, closed, past, mut pending, first_ms, aside, zone_updates, .. } = old;
            let next = next.map_or(0..0, |(start_ms, end_ms)| start_ms..end_ms);
            let (fixed, last_ms) = (next.clone(), closed.end_ms);
            let mut new = Statements::<N> { next, fixed, last_ms, zone_updates, ..Statements::default() };
            if last_ms > 0 {
                new.stated.insert(last_ms, Stated { start_ms: closed.start_ms, amount: closed.amount, revision: 0 });
            }
            for (end_ms, PeriodPast { start_ms, amount, closings }) in past.iter() {
                if let Some(revision) = closings.checked_sub(1) {
                    new.stated.insert(end_ms, Stated { start_ms, amount, revision });
                }
                new.unstated.extend(pending.remove(&end_ms).map(|amount| (end_ms, Booked { start_ms, amount })));
            }
            let carried = amounts.into_iter().map(|(end_ms, amount)| (end_ms - 1, amount)).collect();
            (Self { growth, carried, first_ms, aside, ..Self::default() }, new)
        }))
    }
}
