//! A sum over a sliding stretch of wave time.

use super::spans;
use crate::standard::{Extent, WindowParams};
use crate::{Error, ExactSum, Number, Reactor, Result, RuleSet, Tally, TimeSeries, View, Wave};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::marker::PhantomData;

const DOUBTED: &str =
    "unknown, until a corrected reading has expired that may have left before the clocks were set back";

/// `window`: the sum of the inputs' updates whose time is after now − `ms`.
#[derive(Serialize, Deserialize)]
#[serde(bound = "")]
pub struct OldWindow<N: Number = i64, P = WindowParams> {
    total: N::Sum,
    /// The sum of the undated updates of each time in the window.
    undated: TimeSeries<N::Sum>,
    /// The same for readings. Those that are older than one that has left stay out if the window is made longer.
    dated: TimeSeries<N::Sum>,
    /// The `ms` by which the last of those left. If it is younger than that now, the clocks have been set back.
    left_by_ms: u64,
    /// A reading from before this time may have left before the clocks were set back.
    doubted_ms: u64,
    /// The latest such time that was corrected. Until it leaves, nobody knows whether the correction counts.
    unknown_ms: Option<u64>,
    #[serde(skip)]
    params: PhantomData<fn(P)>,
}

impl<N: Number, P> Default for OldWindow<N, P> {
    fn default() -> Self {
        let (total, undated, dated, left_by_ms, doubted_ms, unknown_ms, params) = Default::default();
        Self { total, undated, dated, left_by_ms, doubted_ms, unknown_ms, params }
    }
}

impl<N: Number, P: Extent> Reactor for OldWindow<N, P> {
    type Inputs = Tally<N>;
    type Output = N;
    type Params = P;
    const VERSION: u32 = 2;

    fn react(&mut self, inputs: View<Self::Inputs>, wave: &mut Wave<P>) -> Result<N> {
        let Self { total, undated, dated, left_by_ms, doubted_ms, unknown_ms, .. } = self;
        let (ms, step_ms) = (wave.params().ms(), wave.params().step_ms());
        let end_of_step = |time_ms: u64| time_ms - time_ms % step_ms + (step_ms - 1);
        let span = spans::last(ms, wave);
        let sum = inputs.split_sum(|amount| {
            // Only when a reading comes, so that it does not matter in which other waves it runs.
            let left_ms = dated.forgotten_before();
            if wave.rule_set() > RuleSet::Two && left_ms.saturating_add(*left_by_ms) > span.date_ms + 1 {
                dated.note_forgotten_only(left_ms.min(span.dated_from_ms()));
                (*left_by_ms, *doubted_ms) = (ms, left_ms.max(*doubted_ms));
            }
            if let Some(at_ms) = amount.at_ms.map(end_of_step).filter(|&at_ms| at_ms >= dated.forgotten_before()) {
                dated.update(at_ms, |sum| amount.add_to(sum));
                amount.add_to(total);
            }
        });
        let doubted = dated.forgotten_before().max(span.dated_from_ms())..*doubted_ms;
        if !doubted.is_empty() {
            let revised = inputs.revised_dates().into_iter().map(end_of_step).filter(|at_ms| doubted.contains(at_ms));
            *unknown_ms = revised.max().inspect(|&at_ms| dated.update(at_ms, |_| ())).max(*unknown_ms);
        }
        unknown_ms.take_if(|at_ms| *at_ms < span.dated_from_ms());
        if sum != N::Sum::default() {
            undated.update(end_of_step(wave.time_ms()), |earlier| earlier.add_sum(&sum));
            total.add_sum(&sum);
        }
        if dated.oldest().is_some_and(|at_ms| at_ms < span.dated_from_ms()) {
            *left_by_ms = ms;
        }
        let starts = [(undated, span.undated_from_ms()), (dated, span.dated_from_ms())];
        let [undated_ms, dated_ms] = starts.map(|(series, start_ms)| {
            while let Some((_, sum)) = series.pop_before(start_ms) {
                total.remove_sum(&sum);
            }
            series.oldest()
        });
        span.wake(undated_ms, dated_ms, wave);
        inputs.check()?;
        if unknown_ms.is_some() { Err(Error::new(DOUBTED)) } else { total.get() }
    }

    fn check(params: &P, inputs: usize) -> Result<()> {
        crate::standard::Window::<N, P>::check(params, inputs)
    }

    fn upgrade(version: u32, state: &[u8]) -> Option<Result<Self>> {
        let of_format_2 = |(total, undated, dated)| Self { total, undated, dated, ..Self::default() };
        if let Some(window) = super::saved_as(1, version, state, of_format_2) {
            return Some(window);
        }
        let fields = super::saved_as(0, version, state, |fields: (N::Sum, Bytes, u64)| fields)?;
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
