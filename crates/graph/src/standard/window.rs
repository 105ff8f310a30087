//! A sum over a sliding stretch of wave time.

use crate::{Amount, ExactSum, Number, Reactor, Result, Tally, View, Wave};
use bytes::{Buf, BufMut, BytesMut};
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;

/// `window`: the sum of the inputs' updates whose time is after now − `ms`.
#[derive(Default, Serialize, Deserialize)]
#[serde(bound = "")]
pub struct Window<N: Number = i64> {
    total: N::Sum,
    /// For each wave in the window, oldest first: the time since the one before, and its sum. They are held encoded,
    /// at about five bytes each, so that saving a long window is one copy.
    waves: BytesMut,
    /// The time from which the first entry counts.
    base_ms: u64,
    newest_ms: u64,
    /// The sum of the readings of each time in the window, oldest first.
    dated: VecDeque<(u64, N::Sum)>,
    /// Readings before this time have left the window, and stay out if it is made longer.
    first_ms: u64,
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
        let start_ms = (wave.time_ms() + 1).saturating_sub(wave.params().ms);
        let sum = inputs.split_sum(|amount| self.add_dated(amount));
        while let Some((at_ms, sum)) = self.dated.pop_front_if(|(at_ms, _)| *at_ms < start_ms) {
            self.total.remove_sum(&sum);
            self.first_ms = at_ms + 1;
        }
        let dated_expiry_ms = self.dated.front().map(|(at_ms, _)| at_ms.saturating_add(wave.params().ms));
        dated_expiry_ms.into_iter().for_each(|expiry_ms| wave.wake_at(expiry_ms));
        if sum != N::Sum::default() {
            let gap_ms = wave.time_ms().saturating_sub(self.newest_ms);
            postcard::to_io(&(gap_ms, &sum), (&mut self.waves).writer())?;
            self.newest_ms += gap_ms;
            self.total.add_sum(&sum);
        }
        while !self.waves.is_empty() {
            let (gap_ms, rest) = postcard::take_from_bytes::<u64>(&self.waves)?;
            let expiry_ms = (self.base_ms + gap_ms).saturating_add(wave.params().ms);
            if expiry_ms > wave.time_ms() {
                wave.wake_at(expiry_ms.min(dated_expiry_ms.unwrap_or(u64::MAX)));
                break;
            }
            let (sum, rest) = postcard::take_from_bytes::<N::Sum>(rest)?;
            self.waves.advance(self.waves.len() - rest.len());
            self.base_ms += gap_ms;
            self.total.remove_sum(&sum);
        }
        inputs.check()?;
        self.total.get()
    }

    fn upgrade(version: u32, state: &[u8]) -> Option<Result<Self>> {
        let window = |(total, waves, base_ms, newest_ms)| Self { total, waves, base_ms, newest_ms, ..Self::default() };
        super::from_format_1(version, state, window)
    }
}

impl<N: Number> Window<N> {
    fn add_dated(&mut self, amount: Amount<N>) {
        let Some(at_ms) = amount.at_ms.filter(|&at_ms| at_ms >= self.first_ms) else { return };
        let place = match self.dated.back() {
            Some(&(newest_ms, _)) if newest_ms >= at_ms => self.dated.partition_point(|&(time_ms, _)| time_ms < at_ms),
            _ => self.dated.len(),
        };
        if self.dated.get(place).is_none_or(|&(time_ms, _)| time_ms != at_ms) {
            self.dated.insert(place, (at_ms, N::Sum::default()));
        }
        amount.add_to(&mut self.dated[place].1);
        amount.add_to(&mut self.total);
    }
}
