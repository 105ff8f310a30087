//! An alarm with hysteresis and delays.

use crate::{Error, Level, Number, Reactor, Result, RuleSet, View, Wave};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::marker::PhantomData;

/// `threshold`: at first false, true once its input is above `on_above`, and false again once it is below `off_below`.
/// With [`LowerLimit`] for its params, it watches a lower limit.
#[derive(Default, Serialize, Deserialize)]
#[serde(bound = "")]
pub struct Threshold<N: Number = i64, P = ThresholdParams<N>> {
    is_on: bool,
    /// Since when the input has called for the other state without a break.
    pending_since_ms: Option<u64>,
    input: PhantomData<(N, P)>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ThresholdParams<N = i64> {
    pub on_above: N,
    pub off_below: N,
    /// How long the input must stay above `on_above`.
    #[serde(default)]
    pub on_delay_ms: u64,
    /// How long the input must stay below `off_below`.
    #[serde(default)]
    pub off_delay_ms: u64,
}

/// True once the input is below `on_below`, and false again once it is above `off_above`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LowerLimit<N = i64> {
    pub on_below: N,
    pub off_above: N,
    /// With these two it watches an upper limit as well.
    pub on_above: Option<N>,
    pub off_below: Option<N>,
    #[serde(default)]
    pub on_delay_ms: u64,
    #[serde(default)]
    pub off_delay_ms: u64,
}

/// The params of a [`Threshold`].
pub trait Limits<N>: Default + DeserializeOwned + Send + Sync + 'static {
    fn calls_for_on(&self, value: N, is_on: bool) -> bool;
    /// Before it turns on, and before it turns off.
    fn delays_ms(&self) -> [u64; 2];

    fn check(&self) -> Result<()> {
        Ok(())
    }
}

impl<N: Number> Limits<N> for ThresholdParams<N> {
    #[inline]
    fn calls_for_on(&self, value: N, is_on: bool) -> bool {
        value > self.on_above || (is_on && value >= self.off_below)
    }

    fn delays_ms(&self) -> [u64; 2] {
        [self.on_delay_ms, self.off_delay_ms]
    }
}

impl<N: Number> Limits<N> for LowerLimit<N> {
    fn calls_for_on(&self, value: N, is_on: bool) -> bool {
        let upper = |(on_above, off_below)| ThresholdParams { on_above, off_below, ..Default::default() };
        let is_high = self.on_above.zip(self.off_below).is_some_and(|limits| upper(limits).calls_for_on(value, is_on));
        is_high || value < self.on_below || (is_on && value <= self.off_above)
    }

    fn delays_ms(&self) -> [u64; 2] {
        [self.on_delay_ms, self.off_delay_ms]
    }

    fn check(&self) -> Result<()> {
        let is_paired = self.on_above.is_some() == self.off_below.is_some();
        if is_paired { Ok(()) } else { Err(Error::new("on_above and off_below go together")) }
    }
}

impl<N: Number, P: Limits<N>> Reactor for Threshold<N, P> {
    type Inputs = Level<N>;
    type Output = bool;
    type Params = P;
    const TRAITS: crate::Traits = crate::Traits { is_alarm: true, ..crate::Traits::NONE };

    #[inline]
    fn react(&mut self, input: View<Self::Inputs>, wave: &mut Wave<Self::Params>) -> Result<bool> {
        let params = wave.params();
        // An error is a break too: nobody knows what the input was meanwhile.
        // So is another input or limit, of which the time before tells nothing.
        let is_redefined = wave.inputs_are_new() && wave.rule_set() > RuleSet::Two;
        let pending_since_ms = self.pending_since_ms.take().filter(|_| !is_redefined);
        wave.cancel_wake();
        let value = input.value()?;
        if self.is_on == params.calls_for_on(value, self.is_on) {
            return Ok(self.is_on);
        }
        let since_ms = pending_since_ms.unwrap_or(wave.time_ms());
        let due_ms = since_ms.saturating_add(params.delays_ms()[usize::from(self.is_on)]);
        if due_ms <= wave.time_ms() {
            self.is_on = !self.is_on;
        } else if wave.is_start() {
            // There is no time yet, so the delay counts from the first wave.
            wave.wake_at(0);
        } else {
            self.pending_since_ms = Some(since_ms);
            wave.wake_at(due_ms);
        }
        Ok(self.is_on)
    }

    fn check(params: &P, _: usize) -> Result<()> {
        params.check()
    }
}
