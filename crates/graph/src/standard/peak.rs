//! The highest reading, wherever in its wave it came.

use crate::{Number, Reactor, Result, Updates, View, Wave};
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;

/// `peak`: the greatest update of any input, so far or in the last `ms`.
#[derive(Default, Serialize, Deserialize)]
#[serde(bound = "")]
pub struct Peak<N: Number = i64> {
    /// The updates that no later one has matched, with their waves' times: oldest and highest first.
    candidates: VecDeque<(u64, N)>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields, bound = "N: Number")]
pub struct PeakParams<N: Number = i64> {
    /// For ever, unless given.
    pub ms: Option<u64>,
    /// The output while there is no update to show.
    pub empty: N,
}

impl<N: Number> Reactor for Peak<N> {
    type Inputs = Updates<N>;
    type Output = N;
    type Params = PeakParams<N>;

    fn react(&mut self, inputs: View<Self::Inputs>, wave: &mut Wave<Self::Params>) -> Result<N> {
        let (params, now_ms) = (wave.params(), wave.time_ms());
        if let Some(highest) = inputs.updates().max_by(|a, b| a.compare(*b)) {
            while self.candidates.pop_back_if(|(_, older)| older.compare(highest).is_le()).is_some() {}
            self.candidates.push_back((now_ms, highest));
        }
        if let Some(ms) = params.ms {
            while self.candidates.pop_front_if(|(time_ms, _)| time_ms.saturating_add(ms) <= now_ms).is_some() {}
            if let Some((time_ms, _)) = self.candidates.front() {
                wave.wake_at(time_ms.saturating_add(ms));
            }
        } else {
            self.candidates.truncate(1);
        }
        inputs.check()?;
        Ok(self.candidates.front().map_or(params.empty, |&(_, peak)| peak))
    }
}
