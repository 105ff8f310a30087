//! Cuts a running total, such as a bill, into the periods of a local calendar.

use super::calendar::{Period, Zone};
use crate::{Custom, ExactSum, Level, Number, Reactor, Result, View, Wave};
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PeriodParams {
    pub zone: Zone,
    pub period: Period,
}

/// How much a running total grew in the waves from `start_ms` up to, but not including, `end_ms`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Statement<N = i64> {
    pub start_ms: u64,
    pub end_ms: u64,
    pub amount: N,
}

impl Custom for Statement<i64> {
    const NAME: &str = "statement";
}

impl Custom for Statement<f64> {
    const NAME: &str = "float_statement";
}

/// Follows a running total through its errors: what it grows by meanwhile counts when it has a value again.
#[derive(Default, Serialize, Deserialize)]
struct Growth<N> {
    last_good: Option<N>,
}

impl<N: Number> Growth<N> {
    fn add_to(&mut self, sum: &mut N::Sum, total: &View<Level<N>>) {
        let before = total.previous().ok().or(self.last_good);
        self.last_good = total.value().ok().or(before);
        if let (Some(before), Some(now)) = (before, self.last_good) {
            sum.add(now);
            sum.remove(before);
        }
    }
}

/// `so_far`: how much its input has grown in the present period.
#[derive(Default, Serialize, Deserialize)]
#[serde(bound = "")]
pub struct SoFar<N: Number = i64> {
    growth: Growth<N>,
    amount: N::Sum,
    end_ms: u64,
}

impl<N: Number> Reactor for SoFar<N> {
    type Inputs = Level<N>;
    type Output = N;
    type Params = PeriodParams;

    fn react(&mut self, total: View<Self::Inputs>, wave: &mut Wave<PeriodParams>) -> Result<N> {
        if self.end_ms <= wave.clock_ms() {
            self.amount = N::Sum::default();
            self.end_ms = wave.params().zone.end_of(wave.params().period, wave.clock_ms())?;
        }
        wave.wake_at_clock(self.end_ms);
        self.growth.add_to(&mut self.amount, &total);
        total.check()?;
        self.amount.get()
    }
}

/// `close`: the [`Statement`] of the latest period that has ended. It changes exactly once for each period.
#[derive(Default, Serialize, Deserialize)]
#[serde(bound = "")]
pub struct Close<N: Number = i64> {
    growth: Growth<N>,
    /// The end and the amount of each period that had a wave and is not closed. There are several only after downtime.
    amounts: VecDeque<(u64, N::Sum)>,
    /// The start and the end of the period that closes next.
    next: Option<(u64, u64)>,
    closed: Statement<N::Sum>,
}

impl<N: Number> Reactor for Close<N>
where
    Statement<N>: Custom,
{
    type Inputs = Level<N>;
    type Output = Statement<N>;
    type Params = PeriodParams;

    fn react(&mut self, total: View<Self::Inputs>, wave: &mut Wave<PeriodParams>) -> Result<Statement<N>> {
        if wave.is_start() {
            wave.wake_at_clock(0);
            return Ok(Statement::default());
        }
        let (PeriodParams { zone, period }, now_ms) = (wave.params(), wave.clock_ms());
        let (open_end_ms, mut amount) = match self.amounts.pop_back_if(|(end_ms, _)| *end_ms > now_ms) {
            Some(open) => open,
            None => (zone.end_of(*period, now_ms)?, N::Sum::default()),
        };
        self.growth.add_to(&mut amount, &total);
        self.amounts.push_back((open_end_ms, amount));

        // A signal has one value a wave, so the periods of a downtime close in as many waves.
        let (start_ms, end_ms) = self.next.get_or_insert((now_ms, open_end_ms));
        if *end_ms <= now_ms {
            self.closed = Statement { start_ms: *start_ms, end_ms: *end_ms, amount: N::Sum::default() };
            while let Some((_, amount)) = self.amounts.pop_front_if(|(ended_ms, _)| ended_ms <= end_ms) {
                self.closed.amount.add_sum(&amount);
            }
            (*start_ms, *end_ms) = (*end_ms, zone.end_of(*period, *end_ms)?);
        }
        wave.wake_at_clock(*end_ms);
        Ok(Statement { start_ms: self.closed.start_ms, end_ms: self.closed.end_ms, amount: self.closed.amount.get()? })
    }
}
