//! A price that follows the local calendar.

use super::calendar::{Day, TimeOfDay, Zone};
use crate::{Error, Number, Reactor, Result, Wave};
use jiff::civil::DateTime;
use serde::{Deserialize, Serialize};
use std::marker::PhantomData;

/// `tariff`: the price of the first rate that holds at the wave's local time. It has no inputs.
#[derive(Default, Serialize, Deserialize)]
#[serde(bound = "")]
pub struct Tariff<N: Number = i64>(PhantomData<N>);

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields, bound = "N: Number")]
pub struct TariffParams<N = i64> {
    pub zone: Zone,
    /// While no rate holds.
    pub price: N,
    #[serde(default)]
    pub rates: Vec<Rate<N>>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Rate<N = i64> {
    pub price: N,
    /// From 1 to 12. All, if empty.
    #[serde(default)]
    pub months: Vec<u8>,
    /// All, if empty.
    #[serde(default)]
    pub days: Vec<Day>,
    #[serde(default)]
    pub from: TimeOfDay,
    /// If it is not after `from`, the rate holds before `to` and from `from` on, on each of its days.
    #[serde(default)]
    pub to: TimeOfDay,
}

impl<N> Rate<N> {
    fn holds_at(&self, local: DateTime) -> bool {
        let (time, weekday) = (TimeOfDay::of(local), local.weekday().to_monday_zero_offset());
        let (has_begun, has_ended) = (self.from <= time, self.to <= time);
        (if self.from < self.to { has_begun && !has_ended } else { has_begun || !has_ended })
            && (self.days.is_empty() || self.days.iter().any(|&day| day as i8 == weekday))
            && (self.months.is_empty() || self.months.contains(&(local.month() as u8)))
    }
}

impl<N: Number> Reactor for Tariff<N> {
    type Inputs = ();
    type Output = N;
    type Params = TariffParams<N>;

    fn react(&mut self, (): (), wave: &mut Wave<Self::Params>) -> Result<N> {
        let TariffParams { zone, price, rates } = wave.params();
        if wave.is_start() {
            wave.wake_at_clock(0);
            return Ok(*price);
        }
        let local = zone.local_time(wave.clock_ms())?;
        let bounds = rates.iter().flat_map(|rate| [rate.from, rate.to]).filter(|&bound| bound > TimeOfDay::of(local));
        if !rates.is_empty() {
            wave.wake_at_clock(zone.no_later_than(bounds.min().unwrap_or(TimeOfDay::END), wave.clock_ms())?);
        }
        Ok(rates.iter().find(|rate| rate.holds_at(local)).map_or(*price, |rate| rate.price))
    }

    fn check(params: &Self::Params, _: usize) -> Result<()> {
        match params.rates.iter().flat_map(|rate| &rate.months).find(|month| !(1..=12).contains(*month)) {
            Some(month) => Err(Error::new(format!("months run from 1 to 12, so {month} is none"))),
            None => Ok(()),
        }
    }
}
