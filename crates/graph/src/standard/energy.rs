//! Energy from samples of power.

use super::meters::{Meters, Rule};
use crate::{Error, Reactor, Result, SetAside, Updates, View, Wave};
use serde::{Deserialize, Serialize};

const HOUR_MS: u64 = 3_600_000;

/// `energy`: the sum of each sample × the hours for which it holds, so kW give kWh. A meter is one key of one input.
/// Its updates are its increments, each dated as its sample.
#[derive(Default, Serialize, Deserialize)]
pub struct Energy(Meters<f64, Power>);

/// At most one is given.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct EnergyParams {
    /// Each sample is the mean of an interval this long, and counts at once.
    pub interval_ms: Option<u64>,
    /// Each sample holds until the next, but no longer than this: an hour, unless given.
    pub gap_ms: Option<u64>,
}

/// The sample that waits for the next, with its time.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Power(Option<(u64, f64)>);

impl Rule<f64> for Power {
    type Params = EnergyParams;
    type Increment = f64;

    fn step(&mut self, params: &EnergyParams, at_ms: u64, power: f64, add: &mut dyn FnMut(u64, f64)) {
        let energy = |power: f64, ms: u64| power * (ms as f64 / HOUR_MS as f64);
        if let Some(interval_ms) = params.interval_ms {
            add(at_ms, energy(power, interval_ms));
        } else if let Some((since_ms, held)) = self.0.replace((at_ms, power)) {
            add(since_ms, energy(held, at_ms.saturating_sub(since_ms).min(params.gap_ms.unwrap_or(HOUR_MS))));
        }
    }

    fn open_ms(&self) -> Option<u64> {
        self.0.map(|(since_ms, _)| since_ms)
    }
}

impl Reactor for Energy {
    type Inputs = Updates<f64>;
    type Output = f64;
    type Params = EnergyParams;
    const HAS_INCREMENTS: bool = true;

    fn react(&mut self, inputs: View<Self::Inputs>, wave: &mut Wave<EnergyParams>) -> Result<f64> {
        self.0.react(&inputs, wave)
    }

    fn check(params: &EnergyParams, _: usize) -> Result<()> {
        match (params.interval_ms, params.gap_ms) {
            (Some(_), Some(_)) => Err(Error::new("give interval_ms or gap_ms, not both")),
            (Some(0), _) | (_, Some(0)) => Err(Error::new("a sample must hold for at least 1 ms")),
            _ => Ok(()),
        }
    }

    fn set_aside(&self) -> Option<&SetAside> {
        Some(&self.0.aside)
    }
}
