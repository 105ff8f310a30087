//! Tells missing from zero. A meter is one key of one input, or of an input of a `register` or an `energy` that is one.

pub(crate) mod census;

use crate::past::seam;
use crate::{Custom, Data, Error, Number, Reactor, Result, Tracking, Traits, Updates, View, Wave};
use census::{Census, Detail};
use serde::{Deserialize, Serialize};
use std::marker::PhantomData;

const LISTED_MAX: usize = 100;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FreshParams {
    pub ms: u64,
}

/// `fresh`: how many inputs have a reading under `ms` old. Time in which the cluster made no waves does not count.
#[derive(Default, Serialize, Deserialize)]
#[serde(bound = "")]
pub struct Fresh<T: Data = f64>(Census<i64>, PhantomData<fn(T)>);

impl<T: Data> Reactor for Fresh<T> {
    type Inputs = Updates<T>;
    type Output = i64;
    type Params = FreshParams;
    const VERSION: u32 = 2;

    fn react(&mut self, inputs: View<Self::Inputs>, wave: &mut Wave<FreshParams>) -> Result<i64> {
        Ok(self.0.take(&inputs, Detail::Inputs, Some(wave.params().ms), wave).inputs as i64)
    }

    fn tracking(_: &FreshParams) -> Option<Tracking> {
        Some(Tracking::Newest)
    }

    fn upgrade(version: u32, state: &[u8]) -> Option<Result<Self>> {
        Some(seam::census(version, state)?.map(|census| Self(census, PhantomData)))
    }
}

/// `fresh_sum`: of the newest reading of each meter, if that is under `ms` old. It has no value while none is.
#[derive(Default, Serialize, Deserialize)]
#[serde(bound = "")]
pub struct FreshSum<N: Number = i64>(Census<N>);

impl<N: Number> Reactor for FreshSum<N> {
    type Inputs = Updates<N>;
    type Output = N;
    type Params = FreshParams;
    const VERSION: u32 = 2;

    fn react(&mut self, inputs: View<Self::Inputs>, wave: &mut Wave<FreshParams>) -> Result<N> {
        self.0.take(&inputs, Detail::Values, Some(wave.params().ms), wave).total(&inputs, wave)
    }

    fn tracking(_: &FreshParams) -> Option<Tracking> {
        Some(Tracking::Newest)
    }

    fn upgrade(version: u32, state: &[u8]) -> Option<Result<Self>> {
        Some(seam::census(version, state)?.map(Self))
    }
}

/// `fresh_keys`: how many meters `fresh_sum` counts.
#[derive(Default, Serialize, Deserialize)]
pub struct FreshKeys(Census<f64>);

impl Reactor for FreshKeys {
    type Inputs = Updates<f64>;
    type Output = i64;
    type Params = FreshParams;
    const VERSION: u32 = 2;

    fn react(&mut self, inputs: View<Self::Inputs>, wave: &mut Wave<FreshParams>) -> Result<i64> {
        self.0.take(&inputs, Detail::Keys, Some(wave.params().ms), wave).fresh_count()
    }

    fn tracking(_: &FreshParams) -> Option<Tracking> {
        Some(Tracking::Newest)
    }

    fn upgrade(version: u32, state: &[u8]) -> Option<Result<Self>> {
        Some(seam::census(version, state)?.map(Self))
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stale {
    pub count: usize,
    /// The first hundred, each as its input's name and its key.
    pub meters: Vec<(String, u64)>,
}

impl Custom for Stale {
    const NAME: &str = "stale_keys";
}

/// `stale_keys`: the meters that have reported, and that `fresh_sum` leaves out.
#[derive(Default, Serialize, Deserialize)]
pub struct StaleKeys(Census<f64>);

impl Reactor for StaleKeys {
    type Inputs = Updates<f64>;
    type Output = Stale;
    type Params = FreshParams;
    const VERSION: u32 = 2;

    fn react(&mut self, inputs: View<Self::Inputs>, wave: &mut Wave<FreshParams>) -> Result<Stale> {
        let stale = self.0.take(&inputs, Detail::Keys, Some(wave.params().ms), wave).stale()?;
        let meters = stale.iter().take(LISTED_MAX).map(|&(input, key, _)| (inputs.get(input).name().to_owned(), key));
        Ok(Stale { count: stale.len(), meters: meters.collect() })
    }

    fn tracking(_: &FreshParams) -> Option<Tracking> {
        Some(Tracking::Newest)
    }

    fn upgrade(version: u32, state: &[u8]) -> Option<Result<Self>> {
        Some(seam::census(version, state)?.map(Self))
    }
}

/// `stale_count`: how many meters have gone silent.
#[derive(Default, Serialize, Deserialize)]
pub struct StaleCount(Census<f64>);

impl Reactor for StaleCount {
    type Inputs = Updates<f64>;
    type Output = i64;
    type Params = FreshParams;

    fn react(&mut self, inputs: View<Self::Inputs>, wave: &mut Wave<FreshParams>) -> Result<i64> {
        Ok(self.0.take(&inputs, Detail::Keys, Some(wave.params().ms), wave).stale()?.len() as i64)
    }

    fn tracking(_: &FreshParams) -> Option<Tracking> {
        Some(Tracking::Newest)
    }
}

/// `rate`: how fast the dials behind its registers rose between their last two readings, so Wh give W.
#[derive(Default, Serialize, Deserialize)]
pub struct MeanRate(Census<f64>);

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RateParams {
    /// The unit of time: an hour, unless given.
    pub per_ms: u64,
    /// A meter is left out once its last reading is so old.
    pub ms: Option<u64>,
}

impl Default for RateParams {
    fn default() -> Self {
        Self { per_ms: 3_600_000, ms: None }
    }
}

impl Reactor for MeanRate {
    type Inputs = Updates<f64>;
    type Output = f64;
    type Params = RateParams;
    const TRAITS: Traits = Traits { needs_dials: true, ..Traits::NONE };

    fn react(&mut self, inputs: View<Self::Inputs>, wave: &mut Wave<RateParams>) -> Result<f64> {
        let &RateParams { per_ms, ms } = wave.params();
        self.0.take(&inputs, Detail::Rates { per_ms }, ms, wave).total(&inputs, wave)
    }

    fn tracking(_: &RateParams) -> Option<Tracking> {
        Some(Tracking::Newest)
    }

    fn check(params: &RateParams, _: usize) -> Result<()> {
        if params.per_ms == 0 { Err(Error::new("per_ms must be at least 1")) } else { Ok(()) }
    }
}
