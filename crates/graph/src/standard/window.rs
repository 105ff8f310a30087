//! A sum over a sliding stretch of wave time.

use crate::{ExactSum, Number, Reactor, Result, Tally, TimeSeries, View, Wave};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// `window`: the sum of the inputs' updates whose time is after now − `ms`.
#[derive(Default, Serialize, Deserialize)]
#[serde(bound = "")]
pub struct Window<N: Number = i64> {
    total: N::Sum,
    /// The sum of the undated updates of each time in the window.
    undated: TimeSeries<N::Sum>,
    /// The same for readings. Those that are older than one that has left stay out if the window is made longer.
    dated: TimeSeries<N::Sum>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WindowParams {
    pub ms: u64,
}

impl<N: Number> Reactor for Window<N> {
    type Inputs = Tally<N>;
    type Output = N;
    type Params = WindowParams;
    const VERSION: u32 = 1;

    fn react(&mut self, inputs: View<Self::Inputs>, wave: &mut Wave<WindowParams>) -> Result<N> {
        let Self { total, undated, dated } = self;
        let sum = inputs.split_sum(|amount| {
            if let Some(at_ms) = amount.at_ms.filter(|&at_ms| at_ms >= dated.forgotten_before()) {
                dated.update(at_ms, |sum| amount.add_to(sum));
                amount.add_to(total);
            }
        });
        if sum != N::Sum::default() {
            undated.update(wave.time_ms(), |earlier| earlier.add_sum(&sum));
            total.add_sum(&sum);
        }
        let start_ms = (wave.time_ms() + 1).saturating_sub(wave.params().ms);
        let oldest = [undated, dated].map(|series| {
            while let Some((_, sum)) = series.pop_before(start_ms) {
                total.remove_sum(&sum);
            }
            series.oldest()
        });
        if let Some(oldest_ms) = oldest.into_iter().flatten().min() {
            wave.wake_at(oldest_ms.saturating_add(wave.params().ms));
        }
        inputs.check()?;
        total.get()
    }

    fn upgrade(version: u32, state: &[u8]) -> Option<Result<Self>> {
        let fields = super::from_format_1(version, state, |fields: (N::Sum, Bytes, u64)| fields)?;
        Some(fields.and_then(|(total, waves, mut time_ms)| {
            // For each wave: the time since the one before, and its sum.
            let (mut window, mut waves) = (Self { total, ..Self::default() }, &waves[..]);
            while !waves.is_empty() {
                let ((gap_ms, sum), rest) = postcard::take_from_bytes::<(u64, N::Sum)>(waves)?;
                (time_ms, waves) = (time_ms + gap_ms, rest);
                window.undated.update(time_ms, |earlier| earlier.add_sum(&sum));
            }
            Ok(window)
        }))
    }
}
