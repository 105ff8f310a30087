//! An alarm with hysteresis and delays.

use crate::{Level, Number, Reactor, Result, View, Wave};
use serde::{Deserialize, Serialize};
use std::marker::PhantomData;

/// `threshold`: at first false, true once its input is above `on_above`, and false again once it is below `off_below`.
#[derive(Default, Serialize, Deserialize)]
#[serde(bound = "")]
pub struct Threshold<N: Number = i64> {
    is_on: bool,
    /// Since when the input has called for the other state without a break.
    pending_since_ms: Option<u64>,
    input: PhantomData<N>,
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

impl<N: Number> Reactor for Threshold<N> {
    type Inputs = Level<N>;
    type Output = bool;
    type Params = ThresholdParams<N>;

    #[inline]
    fn react(&mut self, input: View<Self::Inputs>, wave: &mut Wave<Self::Params>) -> Result<bool> {
        let params = wave.params();
        // An error is a break too: nobody knows what the input was meanwhile.
        let pending_since_ms = self.pending_since_ms.take();
        wave.cancel_wake();
        let value = input.value()?;
        if self.is_on == (value > params.on_above || (self.is_on && value >= params.off_below)) {
            return Ok(self.is_on);
        }
        let since_ms = pending_since_ms.unwrap_or(wave.time_ms());
        let due_ms = since_ms.saturating_add(if self.is_on { params.off_delay_ms } else { params.on_delay_ms });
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
}
