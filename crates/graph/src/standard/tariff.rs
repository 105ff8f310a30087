//! A price that follows the local calendar.

use crate::types::calendar::{Day, TimeOfDay, Zone};
use crate::types::holidays::{Holiday, TimesView};
use crate::{Number, Reactor, Result, Wave};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::marker::PhantomData;

/// `tariff`: the price of the first rate that holds at the wave's local time. It has no inputs.
#[derive(Serialize, Deserialize)]
#[serde(bound = "")]
pub struct Tariff<N: Number = i64, P = TariffParams<N>>(PhantomData<(N, P)>);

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

/// For a [`Tariff`] with holidays.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields, bound = "N: Number")]
pub struct HolidayTariff<N = i64> {
    pub zone: Zone,
    pub price: N,
    #[serde(default)]
    pub rates: Vec<Rate<N>>,
    pub holidays: Vec<Holiday>,
}

/// The params of a [`Tariff`]: [`TariffParams`] or a [`HolidayTariff`].
pub trait Rates<N>: DeserializeOwned + Send + Sync + 'static {
    fn parts(&self) -> (&Zone, N, &[Rate<N>], &[Holiday]);
}

impl<N: Number> Rates<N> for TariffParams<N> {
    fn parts(&self) -> (&Zone, N, &[Rate<N>], &[Holiday]) {
        (&self.zone, self.price, &self.rates, &[])
    }
}

impl<N: Number> Rates<N> for HolidayTariff<N> {
    fn parts(&self) -> (&Zone, N, &[Rate<N>], &[Holiday]) {
        (&self.zone, self.price, &self.rates, &self.holidays)
    }
}

impl<N> Rate<N> {
    fn times(&self) -> TimesView<'_> {
        TimesView { months: &self.months, days: &self.days, from: self.from, to: self.to }
    }
}

impl<N: Number, P> Default for Tariff<N, P> {
    fn default() -> Self {
        Self(PhantomData)
    }
}

impl<N: Number, P: Rates<N>> Reactor for Tariff<N, P> {
    type Inputs = ();
    type Output = N;
    type Params = P;

    fn react(&mut self, (): (), wave: &mut Wave<P>) -> Result<N> {
        let (zone, price, rates, holidays) = wave.params().parts();
        if wave.is_start() {
            wave.wake_at_clock(0);
            return Ok(price);
        }
        let local = zone.local_time(wave.clock_ms())?;
        let bounds = rates.iter().flat_map(|rate| [rate.from, rate.to]).filter(|&bound| bound > TimeOfDay::of(local));
        if !rates.is_empty() {
            wave.wake_at_clock(zone.no_later_than(bounds.min().unwrap_or(TimeOfDay::END), wave.clock_ms())?);
        }
        let day = Day::of(local.date(), holidays);
        Ok(rates.iter().find(|rate| rate.times().hold_at(local, day)).map_or(price, |rate| rate.price))
    }

    fn check(params: &P, _: usize) -> Result<()> {
        let (.., rates, holidays) = params.parts();
        rates.iter().try_for_each(|rate| rate.times().check(holidays))
    }
}
