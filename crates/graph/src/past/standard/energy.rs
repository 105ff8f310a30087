//! Energy from samples of power.

use super::meters::{Increment, OldMeters, OldRule, Step, read_pasts, write_pasts};
use crate::past::upgrade::meters::Bequest;
use crate::standard::{EnergyParams, Metering};
use crate::{Reactor, Result, SetAside, Updates, View, Wave};
use serde::{Deserialize, Serialize};
use std::marker::PhantomData;

const HOUR_MS: u64 = 3_600_000;

/// `energy`: the sum of each sample × the hours for which it holds, so kW give kWh. A meter is one key of one input.
/// Its updates are its increments, each dated as its sample.
#[derive(Default, Serialize, Deserialize)]
#[serde(bound = "")]
pub struct OldEnergy<P = EnergyParams>(OldMeters<f64, Power>, PhantomData<fn(P)>);

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Power {
    /// The sample that waits for the next, with its time.
    held: Option<(u64, f64)>,
    /// For how long at most.
    gap_ms: Option<u64>,
}

fn energy(power: f64, ms: u64) -> f64 {
    power * (ms as f64 / HOUR_MS as f64)
}

impl OldRule<f64> for Power {
    type Tuning = EnergyParams;
    type Increment = f64;
    const HANDS_OVER_TUNINGS: bool = true;
    const FOLLOWS_LAST_SAMPLE: bool = true;

    fn step(&mut self, step: Step<f64, EnergyParams>, add: &mut dyn FnMut(Increment<f64>)) {
        let Step { value: power, at_ms, tuning, .. } = step;
        let (alone, gap_ms) = (Self::alone(tuning, power), tuning.hold_ms());
        if let Some(gap_ms) = self.gap_ms.or(gap_ms)
            && let Some((since_ms, held)) = self.held.take()
        {
            add(Increment::new(since_ms, energy(held, at_ms.saturating_sub(since_ms).min(gap_ms))));
        }
        self.gap_ms = gap_ms;
        match alone {
            Some(increment) => add(Increment::new(at_ms, increment)),
            None => self.held = Some((at_ms, power)),
        }
    }

    fn open_ms(&self) -> Option<u64> {
        self.held.map(|(since_ms, _)| since_ms)
    }

    fn retune(&mut self, tuning: EnergyParams) {
        self.gap_ms = tuning.hold_ms();
    }

    fn alone(tuning: EnergyParams, power: f64) -> Option<f64> {
        Some(energy(power, tuning.interval_ms?))
    }
}

impl<P: Metering<EnergyParams>> Reactor for OldEnergy<P> {
    type Inputs = Updates<f64>;
    type Output = f64;
    type Params = P;
    const VERSION: u32 = 1;
    const HAS_INCREMENTS: bool = true;

    fn react(&mut self, inputs: View<Self::Inputs>, wave: &mut Wave<P>) -> Result<f64> {
        self.0.react(&inputs, read_pasts(&inputs.handed()).collect(), wave)
    }

    fn hand_over(&self, inputs: &[(u64, u32)]) -> Vec<Vec<u8>> {
        self.0.pasts(inputs).map(write_pasts).collect()
    }

    fn upgrade(version: u32, state: &[u8]) -> Option<Result<Self>> {
        let power = |held| Power { held, gap_ms: None };
        super::saved_as(0, version, state, |saved| Self(OldMeters::of_format_2(saved, power), PhantomData))
    }

    fn complete_upgrade(&mut self, params: &P) {
        self.0.retune_by_rule_set_two(params.tuning());
    }

    fn check(params: &P, inputs: usize) -> Result<()> {
        crate::standard::Energy::check(params, inputs)
    }

    fn set_aside(&self) -> Option<&SetAside> {
        Some(&self.0.aside)
    }
}

impl OldEnergy {
    pub(crate) fn bequeath(self) -> Bequest<f64> {
        self.0.bequeath(|power| Some(power.held?.1), |params| crate::standard::Energy::tracking(&params))
    }
}
