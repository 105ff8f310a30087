//! A sum over a sliding stretch of wave time.

use crate::{ExactSum, Number, Reactor, Result, Tally, View, Wave};
use bytes::{Buf, BufMut, BytesMut};
use serde::{Deserialize, Serialize};

/// `window`: the sum of the inputs' updates from waves whose time is in (now − `ms`, now].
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

    fn react(&mut self, inputs: View<Self::Inputs>, wave: &mut Wave<WindowParams>) -> Result<N> {
        let sum = inputs.update_sum();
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
                wave.wake_at(expiry_ms);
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
}
