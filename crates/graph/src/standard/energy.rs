//! Energy from samples of power.

use super::metered::{Metering, TrackedTotal};
use crate::engine::keyed::metering::KeyedTotal;
use crate::engine::keyed::{Operators, Site};
use crate::{Error, OfCombined, Reactor, Result, SetAside, Sort, Tracking, Traits, Updates, View, Wave};
use serde::{Deserialize, Serialize};
use std::marker::PhantomData;

const HOUR_MS: u64 = 3_600_000;

/// `energy`: the sum of each sample × the hours for which it holds, so kW give kWh. A meter is one key of one input.
/// Its updates are those products, each of which spans its hours.
#[derive(Default, Serialize, Deserialize)]
#[serde(bound = "")]
pub struct Energy<P = EnergyParams>(TrackedTotal<f64>, PhantomData<fn(P)>);

/// At most one is given.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct EnergyParams {
    /// Each sample is the mean of an interval this long, and counts at once.
    pub interval_ms: Option<u64>,
    /// Each sample holds until the next, but no longer than this: an hour, unless given.
    pub gap_ms: Option<u64>,
}

/// Lets an energy go on without a sample that is older than forgotten updates. Without it, it then shows an error.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LenientEnergy {
    pub interval_ms: Option<u64>,
    pub gap_ms: Option<u64>,
    pub leave_out_forgotten: bool,
}

/// All params of an energy.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct PowerParams {
    pub interval_ms: Option<u64>,
    pub gap_ms: Option<u64>,
    pub leave_out_forgotten: bool,
    /// The sample which says that a meter has been taken out.
    pub no_meter: Option<i64>,
}

impl EnergyParams {
    /// For how long a sample holds at most, if it waits for the next.
    pub(crate) fn hold_ms(self) -> Option<u64> {
        self.interval_ms.is_none().then(|| self.gap_ms.unwrap_or(HOUR_MS))
    }
}

impl Metering<Self> for EnergyParams {
    fn tuning(&self) -> Self {
        *self
    }
}

impl Metering<EnergyParams> for LenientEnergy {
    fn tuning(&self) -> EnergyParams {
        EnergyParams { interval_ms: self.interval_ms, gap_ms: self.gap_ms }
    }

    fn leaves_out_forgotten(&self) -> bool {
        self.leave_out_forgotten
    }
}

impl Metering<EnergyParams> for PowerParams {
    fn tuning(&self) -> EnergyParams {
        EnergyParams { interval_ms: self.interval_ms, gap_ms: self.gap_ms }
    }

    fn leaves_out_forgotten(&self) -> bool {
        self.leave_out_forgotten
    }

    fn no_meter(&self) -> Option<i64> {
        self.no_meter
    }
}

impl<P: Metering<EnergyParams>> Reactor for Energy<P> {
    type Inputs = Updates<f64>;
    type Output = f64;
    type Params = P;
    const VERSION: u32 = 2;
    const HAS_INCREMENTS: bool = true;
    const TRAITS: Traits = Traits { of_combined: OfCombined::Refused, ..Traits::of(Sort::Adding) };

    fn react(&mut self, inputs: View<Self::Inputs>, wave: &mut Wave<P>) -> Result<f64> {
        self.0.react(&inputs, wave)
    }

    fn tracking(params: &P) -> Option<Tracking> {
        let no_meter = params.no_meter();
        let mean = params.tuning().interval_ms.map(|interval_ms| Tracking::Mean { interval_ms, no_meter });
        mean.or(params.tuning().hold_ms().map(|gap_ms| Tracking::Held { gap_ms, no_meter }))
    }

    fn check(params: &P, _: usize) -> Result<()> {
        let params = params.tuning();
        match (params.interval_ms, params.gap_ms) {
            (Some(_), Some(_)) => Err(Error::new("give interval_ms or gap_ms, not both")),
            (Some(0), _) | (_, Some(0)) => Err(Error::new("a sample must hold for at least 1 ms")),
            _ => Ok(()),
        }
    }

    fn operators(params: &P, _: Site) -> Result<Operators> {
        Ok(Operators::of(KeyedTotal::<f64>::new(params.leaves_out_forgotten())))
    }

    fn set_aside(&self) -> Option<&SetAside> {
        Some(&self.0.aside)
    }

    fn upgrade(version: u32, state: &[u8]) -> Option<Result<Self>> {
        Some(crate::past::seam::energy(version, state)?.map(|total| Self(total, PhantomData)))
    }
}
