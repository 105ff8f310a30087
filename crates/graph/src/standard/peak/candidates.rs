//! The final updates that may yet be the peak.

use crate::Number;
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;

/// A peak for ever keeps this many candidates, in case it is given an `ms`.
const SPARE_MAX: usize = 1024;

/// The updates that no later one has matched.
#[derive(Default, Serialize, Deserialize)]
#[serde(bound = "")]
pub(crate) struct Candidates<N: Number> {
    /// With their times: oldest and highest first.
    pub list: VecDeque<(u64, N)>,
    /// The latest time and the greatest value of those that were dropped for lack of room.
    pub dropped: Option<(u64, N)>,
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

    pub fn expire(&mut self, from_ms: u64) {
        while self.list.pop_front_if(|&mut (at_ms, _)| at_ms < from_ms).is_some() {}
        self.dropped.take_if(|&mut (at_ms, _)| at_ms < from_ms);
    }

    /// Keeps the highest and the newest.
    pub fn drop_spares(&mut self) {
        while self.list.len() > SPARE_MAX
            && let Some((at_ms, value)) = self.list.remove(1)
        {
            let (latest_ms, greatest) = self.dropped.unwrap_or((at_ms, value));
            self.dropped = Some((latest_ms.max(at_ms), std::cmp::max_by(greatest, value, |a, b| a.compare(*b))));
        }
    }
}
