//! The final updates that may yet be the peak.

use crate::Number;
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;

/// A peak for ever keeps this many candidates, in case it is given an `ms`.
const SPARE_MAX: usize = 1024;

/// The latest time and the greatest value of some updates, if there are any.
pub(crate) type Bound<N> = Option<(u64, N)>;

pub(crate) fn widen<N: Number>(bound: &mut Bound<N>, (at_ms, value): (u64, N)) {
    let (latest_ms, greatest) = bound.unwrap_or((at_ms, value));
    *bound = Some((latest_ms.max(at_ms), std::cmp::max_by(greatest, value, |a, b| a.compare(*b))));
}

/// The updates that no later one has matched.
#[derive(Default, Serialize, Deserialize)]
#[serde(bound = "")]
pub(crate) struct Candidates<N: Number> {
    /// With their times: oldest and highest first.
    pub list: VecDeque<(u64, N)>,
    /// Of those that count, and were dropped for lack of room or by a shorter `ms`.
    pub dropped: Bound<N>,
}

impl<N: Number> Candidates<N> {
    /// Takes an update that will not change.
    pub fn settle(&mut self, at_ms: u64, value: N) {
        let place = self.list.partition_point(|&(time_ms, _)| time_ms <= at_ms);
        let later = self.list.range(place.saturating_sub(1)..).find(|&&(time_ms, _)| time_ms >= at_ms);
        if later.is_none_or(|&(_, later)| later.compare(value).is_lt()) {
            let higher = self.list.partition_point(|&(_, older)| older.compare(value).is_gt());
            self.list.drain(higher..place);
            self.list.insert(higher, (at_ms, value));
        }
    }

    /// Gives the bound of those that it lets go.
    pub fn expire(&mut self, from_ms: u64) -> Bound<N> {
        let mut expired = self.dropped.take_if(|&mut (at_ms, _)| at_ms < from_ms);
        while let Some(update) = self.list.pop_front_if(|&mut (at_ms, _)| at_ms < from_ms) {
            widen(&mut expired, update);
        }
        expired
    }

    /// Keeps the highest and the newest.
    pub fn drop_spares(&mut self) {
        while self.list.len() > SPARE_MAX
            && let Some(update) = self.list.remove(1)
        {
            widen(&mut self.dropped, update);
        }
    }
}
