//! Cuts a running total, such as a bill, into the periods of a local calendar.

use super::calendar::{Period, Zone};
use crate::{Custom, Error, ExactSum, Feeds, Input, Number, Reactor, Result, SetAside, View, Wave};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, VecDeque};

/// `so_far` keeps this many other periods: those just ahead, and those that come back if the clocks were wrong.
const OTHER_PERIODS_MAX: usize = 64;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PeriodParams {
    pub zone: Zone,
    pub period: Period,
}

impl PeriodParams {
    fn start_of(&self, time_ms: u64) -> Result<u64> {
        self.zone.start_of(self.period, time_ms)
    }

    fn end_of(&self, time_ms: u64) -> Result<u64> {
        self.zone.end_of(self.period, time_ms)
    }

    /// When an open period ends, which moves if the zone has got new rules since the updates that were `seen`.
    fn follow_rules(&self, seen: &mut u32, (start_ms, end_ms): (u64, u64)) -> Result<u64> {
        let is_moved = std::mem::replace(seen, self.zone.updates()) < self.zone.updates() && start_ms < end_ms;
        if is_moved { self.end_of(start_ms.midpoint(end_ms)) } else { Ok(end_ms) }
    }
}

/// How much a running total grew from `start_ms` up to, but not including, `end_ms`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Statement<N = i64> {
    pub start_ms: u64,
    pub end_ms: u64,
    pub amount: N,
}

/// A [`Statement`] with its revision. A reader may take either type.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Closing<N = i64> {
    pub start_ms: u64,
    pub end_ms: u64,
    pub amount: N,
    /// 0 when the period first closes. `None` before any has, and in waves of format 1.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub revision: Option<u64>,
}

impl Custom for Statement<i64> {
    const NAME: &str = "statement";
}

impl Custom for Statement<f64> {
    const NAME: &str = "float_statement";
}

impl<N: Number> Custom for Closing<N>
where
    Statement<N>: Custom,
{
    const NAME: &str = Statement::<N>::NAME;
}

impl<N> Feeds<Statement<N>> for Closing<N> {}

/// Follows a running total through its errors: what it grows by meanwhile counts when it has a value again.
#[derive(Default, Serialize, Deserialize)]
#[serde(bound = "")]
struct Growth<N: Number> {
    last_good: Option<N>,
    /// What it has passed on since then.
    told: N::Sum,
}

impl<N: Number> Growth<N> {
    fn after(last_good: Option<N>) -> Self {
        Self { last_good, told: N::Sum::default() }
    }

    /// This wave's growth by date, and what has none.
    fn follow(&mut self, total: &View<Input<N>>) -> (BTreeMap<u64, N::Sum>, N::Sum) {
        let before = total.previous().ok().or(self.last_good);
        self.last_good = total.value().ok().or(before);
        let (mut dated, mut undated, mut has_told) = (BTreeMap::new(), N::Sum::default(), false);
        let awaits_a_value = N::IS_EXACT && before.is_some() && total.value().is_err();
        for amount in total.growth().filter(|amount| amount.at_ms().is_some() || !awaits_a_value) {
            amount.add_to(amount.at_ms().map_or(&mut undated, |at_ms| dated.entry(at_ms).or_default()));
            amount.add_to(&mut self.told);
            has_told = true;
        }
        let Ok(now) = total.value() else { return (dated, undated) };
        let told = std::mem::take(&mut self.told);
        // Two floats differ by their rounding too, which is no growth.
        if let Some(before) = before.filter(|_| N::IS_EXACT || !has_told || total.previous().is_err()) {
            undated.add(now);
            undated.remove(before);
            undated.remove_sum(&told);
        }
        (dated, undated)
    }
}

/// `so_far`: how much its input has grown in the present period.
#[derive(Default, Serialize, Deserialize)]
#[serde(bound = "")]
pub struct SoFar<N: Number = i64> {
    growth: Growth<N>,
    amount: N::Sum,
    start_ms: u64,
    end_ms: u64,
    /// By their end.
    others: BTreeMap<u64, N::Sum>,
    zone_updates: u32,
}

impl<N: Number> Reactor for SoFar<N> {
    type Inputs = Input<N>;
    type Output = N;
    type Params = PeriodParams;
    const VERSION: u32 = 1;

    fn react(&mut self, total: View<Self::Inputs>, wave: &mut Wave<PeriodParams>) -> Result<N> {
        let (calendar, now_ms) = (wave.params(), wave.clock_ms());
        if self.start_ms == 0 && self.end_ms > 0 && !wave.has_old_rules() {
            self.start_ms = calendar.start_of(self.end_ms - 1)?.min(now_ms);
        }
        self.end_ms = calendar.follow_rules(&mut self.zone_updates, (self.start_ms, self.end_ms))?;
        if !(self.start_ms..self.end_ms).contains(&now_ms) {
            self.others.insert(self.end_ms, std::mem::take(&mut self.amount));
            (self.start_ms, self.end_ms) = (calendar.start_of(now_ms)?, calendar.end_of(now_ms)?);
            self.amount = self.others.remove(&self.end_ms).unwrap_or_default();
        }
        wave.wake_at_clock(self.end_ms);
        let (dated, undated) = self.growth.follow(&total);
        self.amount.add_sum(&undated);
        for (at_ms, growth) in dated {
            match calendar.end_of(at_ms)? {
                _ if (self.start_ms..self.end_ms).contains(&at_ms) => self.amount.add_sum(&growth),
                end_ms => self.others.entry(end_ms).or_default().add_sum(&growth),
            }
        }
        while self.others.len() > OTHER_PERIODS_MAX {
            self.others.pop_first();
        }
        total.check()?;
        self.amount.get()
    }

    fn upgrade(version: u32, state: &[u8]) -> Option<Result<Self>> {
        super::saved_as(0, version, state, |(last_good, amount, end_ms)| Self {
            growth: Growth::after(last_good),
            amount,
            end_ms,
            ..Self::default()
        })
    }
}

/// `close`: the statement of the period that it closed last. Each closes when it ends, and again whenever it changes.
#[derive(Default, Serialize, Deserialize)]
#[serde(bound = "")]
pub struct Close<N: Number = i64> {
    growth: Growth<N>,
    /// The end and the amount of each period that had a wave or a reading and is not closed, rising.
    amounts: VecDeque<(u64, N::Sum)>,
    /// The start and the end of the period that closes next.
    next: Option<(u64, u64)>,
    closed: Statement<N::Sum>,
    revision: Option<u64>,
    /// By their end: the periods before `next`, and what they have grown by since they were last closed.
    past: BTreeMap<u64, Past<N::Sum>>,
    pending: BTreeMap<u64, N::Sum>,
    /// The periods before this time are forgotten.
    first_ms: u64,
    aside: SetAside,
    zone_updates: u32,
}

#[derive(Serialize, Deserialize)]
struct Past<S> {
    start_ms: u64,
    amount: S,
    /// How often it was closed.
    closings: u64,
}

impl<N: Number> Reactor for Close<N>
where
    Statement<N>: Custom,
{
    type Inputs = Input<N>;
    type Output = Closing<N>;
    type Params = PeriodParams;
    const VERSION: u32 = 1;

    fn react(&mut self, total: View<Self::Inputs>, wave: &mut Wave<PeriodParams>) -> Result<Closing<N>> {
        if wave.is_start() {
            wave.wake_at_clock(0);
            return Ok(Closing::default());
        }
        let (calendar, now_ms) = (wave.params(), wave.clock_ms());
        let mut next = self.next.map_or_else(|| calendar.end_of(now_ms).map(|end_ms| (now_ms, end_ms)), Ok)?;
        let end_ms = calendar.follow_rules(&mut self.zone_updates, self.next.unwrap_or_default())?;
        if self.next.is_some() && end_ms != next.1 {
            let open = self.amounts.front_mut().filter(|(old_ms, _)| *old_ms == next.1);
            open.into_iter().for_each(|(old_ms, _)| *old_ms = end_ms);
            next.1 = end_ms;
        }
        let (dated, undated) = self.growth.follow(&total);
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

        // A signal has one value a wave, so periods close in as many waves, oldest first.
        if self.pending.is_empty() && next.1 <= now_ms {
            let mut amount = N::Sum::default();
            while let Some((_, part)) = self.amounts.pop_front_if(|(ended_ms, _)| *ended_ms <= next.1) {
                amount.add_sum(&part);
            }
            self.past.insert(next.1, Past { start_ms: next.0, amount: N::Sum::default(), closings: 0 });
            self.pending.insert(next.1, amount);
            next = (next.1, calendar.end_of(next.1)?);
        }
        self.close_oldest(wave);
        self.next = Some(next);
        wave.wake_at_clock(if self.pending.is_empty() { next.1 } else { 0 });
        let Statement { start_ms, end_ms, amount } = &self.closed;
        Ok(Closing { start_ms: *start_ms, end_ms: *end_ms, amount: amount.get()?, revision: self.revision })
    }

    fn set_aside(&self) -> Option<&SetAside> {
        Some(&self.aside)
    }

    fn upgrade(version: u32, state: &[u8]) -> Option<Result<Self>> {
        super::saved_as(0, version, state, |(last_good, amounts, next, closed): (_, _, _, Statement<N::Sum>)| {
            let (growth, first_ms) = (Growth::after(last_good), closed.end_ms);
            Self { growth, amounts, next, closed, first_ms, ..Self::default() }
        })
    }
}

impl<N: Number> Close<N> {
    fn add(&mut self, at_ms: u64, growth: &N::Sum, next: &mut (u64, u64), calendar: &PeriodParams) -> Result<()> {
        // The first period starts at the first wave, until something is dated earlier in it.
        if at_ms < next.0 && self.past.range(at_ms + 1..).next().is_none() && calendar.end_of(at_ms)? > next.0 {
            next.0 = calendar.start_of(at_ms)?;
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
        let end_ms = match self.past.range(at_ms + 1..).next() {
            Some((&end_ms, past)) if past.start_ms <= at_ms => end_ms,
            _ => {
                let (start_ms, end_ms) = (calendar.start_of(at_ms)?, calendar.end_of(at_ms)?);
                let blank = Past { start_ms, amount: N::Sum::default(), closings: 0 };
                self.past.entry(end_ms).or_insert(blank).start_ms = start_ms;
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

    fn close_oldest(&mut self, wave: &Wave<PeriodParams>) {
        let Some((end_ms, growth)) = self.pending.pop_first() else { return };
        let past = self.past.get_mut(&end_ms).expect("a period is not forgotten while it is pending");
        past.amount.add_sum(&growth);
        self.closed = Statement { start_ms: past.start_ms, end_ms, amount: past.amount.clone() };
        self.revision = Some(past.closings).filter(|_| !wave.has_old_rules());
        past.closings += 1;
        let room = if wave.has_old_rules() { 0 } else { wave.room() };
        while self.past.len() > room
            && let Some(oldest) = self.past.first_entry().filter(|oldest| *oldest.key() <= end_ms)
        {
            self.first_ms = oldest.remove_entry().0;
        }
    }
}
