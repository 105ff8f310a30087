//! Cuts a running total, such as a bill, into the periods of a local calendar.

mod close;
mod opening;

use super::growing::ByDate;
use super::saved_as;
use crate::past::graph::totals::Followed;
use crate::standard::{Closing, PeriodParams, Statement};
use crate::types::calendar::{Period, QUARTER_HOUR_MS, Zone};
use crate::{Error, ExactSum, Input, Number, Reactor, Result, RuleSet, View, Wave};
pub use close::OldClose;
pub(crate) use opening::Opening;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ops::Range;

/// `so_far` keeps this many other periods: those just ahead, and those that come back if the clocks were wrong.
const OTHER_PERIODS_MAX: usize = 64;

#[derive(Clone, Copy)]
struct OldCalendar<'a> {
    zone: &'a Zone,
    period: Period,
    rule_set: RuleSet,
}

impl<'a> OldCalendar<'a> {
    fn of(wave: &Wave<'a, PeriodParams>) -> Self {
        Self { zone: &wave.params().zone, period: wave.params().period, rule_set: wave.rule_set() }
    }

    fn around(&self, time_ms: u64) -> Result<[u64; 2]> {
        if self.rule_set == RuleSet::Two {
            self.zone.uncut(self.period, None, time_ms)
        } else {
            self.zone.around(self.period, time_ms)
        }
    }

    fn start_of(&self, time_ms: u64) -> Result<u64> {
        Ok(self.around(time_ms)?[0])
    }

    fn end_of(&self, time_ms: u64) -> Result<u64> {
        Ok(self.around(time_ms)?[1])
    }

    /// When an open period ends, which moves if the zone has got new rules since the updates that were `seen`.
    fn follow_rules(&self, seen: &mut u32, (start_ms, end_ms): (u64, u64)) -> Result<u64> {
        let is_moved = std::mem::replace(seen, self.zone.updates()) < self.zone.updates() && start_ms < end_ms;
        if is_moved { self.end_of(start_ms.midpoint(end_ms)) } else { Ok(end_ms) }
    }
}

/// Follows a running total through its errors: what it grows by meanwhile counts when it has a value again.
#[derive(Default, Serialize, Deserialize)]
#[serde(bound = "")]
struct OldGrowth<N: Number> {
    last_good: Option<N>,
    /// What it has passed on since then, and has been counted or is left to its next value.
    told: N::Sum,
    deferred: N::Sum,
    /// The name and the shape of the input that all this is of. Rules 2 leave it out.
    input: Option<(String, u64)>,
    /// `last_good` is from a wave of rules 2, by which a float did not pass on all its growth.
    is_from_rule_set_two: bool,
    /// `last_good` may be of another input, which rules 2 left while this one showed an error.
    may_be_rewired: bool,
    /// What it then counted as growth, which may be the step between the two, and when by the clocks.
    doubted: Option<(u64, N::Sum)>,
}

/// The fields of a [`OldGrowth`] in format 2.
type SavedGrowth<N> = (Option<N>, <N as Number>::Sum);

impl<N: Number> OldGrowth<N> {
    fn after(last_good: Option<N>) -> Self {
        Self { last_good, ..Self::default() }
    }

    fn of_format_2((last_good, told): SavedGrowth<N>) -> Self {
        Self { told, ..Self::after(last_good) }
    }

    /// Starts afresh on another input, whose values say nothing of the last one's. Gives what was left to those.
    fn leave_for(&mut self, total: &View<Input<N>>) -> N::Sum {
        let (name, Followed { shape, is_untraced, is_source, .. }) = (total.name(), total.followed());
        let input = || Some((name.to_owned(), shape));
        match &self.input {
            // A source that has never had a value did not give the last one.
            None if is_source && total.previous().is_err_and(|error| error.is_for_lack()) => {
                *self = Self { input: input(), ..Self::default() };
            }
            None => {
                (self.input, self.is_from_rule_set_two) = (input(), self.last_good.is_some());
                self.may_be_rewired = is_untraced && self.last_good.is_some() && total.previous().is_err();
            }
            Some(known) if known.0 == name && known.1 == shape => {}
            Some(_) => {
                let fresh = Self { input: input(), doubted: self.doubted.take(), ..Self::default() };
                return std::mem::replace(self, fresh).deferred;
            }
        }
        N::Sum::default()
    }

    /// This wave's growth by date, and what has none.
    fn follow(&mut self, total: &View<Input<N>>, wave: &Wave<PeriodParams>) -> (Vec<(u64, N::Sum)>, N::Sum) {
        let (rule_set, tells_all) = (wave.rule_set(), total.followed().tells_all);
        let left = if rule_set == RuleSet::Two { N::Sum::default() } else { self.leave_for(total) };
        let before = total.previous().ok().or(self.last_good).filter(|_| !total.has_jumped());
        self.last_good = total.value().ok().or(before);
        let (mut sums, mut has_told) = (ByDate::new(if rule_set == RuleSet::Two { 1 } else { QUARTER_HOUR_MS }), false);
        let awaits_a_value = N::IS_EXACT && before.is_some() && total.value().is_err();
        for term in total.growth() {
            if awaits_a_value && term.at_ms().is_none() {
                term.add_to(&mut self.deferred);
            } else {
                sums.add(term);
                term.add_to(&mut self.told);
                has_told = true;
            }
        }
        let (dated, undated) = sums.finish();
        let (dated, mut undated) = (dated.collect(), undated.unwrap_or_default());
        undated.add_sum(&left);
        if total.has_jumped() {
            undated.add_sum(&std::mem::take(&mut self.deferred));
        }
        let Ok(now) = total.value() else { return (dated, undated) };
        let (told, deferred) = (std::mem::take(&mut self.told), std::mem::take(&mut self.deferred));
        let may_be_rewired = std::mem::take(&mut self.may_be_rewired);
        // Two floats differ by their rounding too, which is no growth.
        let has_told_all = !std::mem::take(&mut self.is_from_rule_set_two) && tells_all;
        let may_have_more = if total.previous().is_err() { !has_told_all } else { !has_told };
        if let Some(before) = before.filter(|_| N::IS_EXACT || may_have_more) {
            let mut step = N::Sum::default();
            step.add(now);
            step.remove(before);
            step.remove_sum(&told);
            undated.add_sum(&step);
            if may_be_rewired && step != deferred {
                step.remove_sum(&deferred);
                self.doubted = Some((wave.clock_ms(), step));
            }
        }
        (dated, undated)
    }

    /// The amount of a period, unless that has the doubted growth.
    fn amount_of(&self, times: Range<u64>, amount: &N::Sum) -> Result<N> {
        let Some((_, step)) = self.doubted.as_ref().filter(|(at_ms, _)| times.contains(at_ms)) else {
            return amount.get();
        };
        let mut less = amount.clone();
        less.remove_sum(step);
        let [with, without] = [amount.get()?.into_value()?, less.get()?.into_value()?];
        let end = jiff::Timestamp::from_millisecond(times.end as i64).unwrap_or_default();
        Err(Error::new(format!(
            "unknown, since its input showed an error at the upgrade from an earlier release; \
             the period to {end} has {without} if an edit gave it that input during the error, and else {with}"
        )))
    }
}

/// `so_far`: how much its input has grown in the present period.
#[derive(Default, Serialize, Deserialize)]
#[serde(bound = "")]
pub struct OldSoFar<N: Number = i64> {
    growth: OldGrowth<N>,
    amount: N::Sum,
    start_ms: u64,
    end_ms: u64,
    /// By their end.
    others: BTreeMap<u64, N::Sum>,
    zone_updates: u32,
}

impl<N: Number> Reactor for OldSoFar<N> {
    type Inputs = Input<N>;
    type Output = N;
    type Params = PeriodParams;
    const VERSION: u32 = 2;

    fn react(&mut self, total: View<Self::Inputs>, wave: &mut Wave<PeriodParams>) -> Result<N> {
        let (calendar, now_ms) = (OldCalendar::of(wave), wave.clock_ms());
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
        let (dated, undated) = self.growth.follow(&total, wave);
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
        self.growth.amount_of(self.start_ms..self.end_ms, &self.amount)
    }

    fn upgrade(version: u32, state: &[u8]) -> Option<Result<Self>> {
        let of_format_1 = |(last_good, amount, end_ms)| Self {
            growth: OldGrowth::after(last_good),
            amount,
            end_ms,
            ..Self::default()
        };
        let of_format_2 = |(growth, amount, start_ms, end_ms, others, zone_updates)| Self {
            growth: OldGrowth::of_format_2(growth),
            amount,
            start_ms,
            end_ms,
            others,
            zone_updates,
        };
        saved_as(0, version, state, of_format_1).or_else(|| saved_as(1, version, state, of_format_2))
    }
}
