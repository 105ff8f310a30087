//! The times in which the cluster made no waves, which are no part of any age.

use crate::WaveTime;
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;

/// Beyond this many, the two oldest count as one, unless no fresh reading can be older than the first.
const OUTAGES_MAX: usize = 64;

/// Oldest first: when each ended, and how long it was.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Outages(pub VecDeque<(u64, u64)>);

impl Outages {
    /// Notes the one that this wave ends, if any. Ages matter up to `ms`.
    pub fn note(&mut self, WaveTime { time_ms, outage_ms, .. }: WaveTime, ms: u64) {
        self.0.extend((outage_ms > 0).then_some((time_ms, outage_ms)));
        if self.0.len() > OUTAGES_MAX
            && let Some((end_ms, length_ms)) = self.0.pop_front()
            && self.age_ms(end_ms, time_ms) < ms
        {
            self.0[0].1 += length_ms;
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Puts those before its own that have ended earlier, unless its oldest may stand for them already.
    pub fn follow(&mut self, earlier: &Self) {
        if self.0.len() < OUTAGES_MAX {
            let own = std::mem::take(&mut self.0);
            let before = earlier.0.iter().take_while(|it| own.front().is_none_or(|first| it.0 < first.0));
            for &(time_ms, outage_ms) in before.chain(&own) {
                self.note(WaveTime { time_ms, clocks: None, outage_ms }, u64::MAX);
            }
        }
    }

    pub fn age_ms(&self, heard_ms: u64, now_ms: u64) -> u64 {
        let since = self.0.iter().rev().take_while(|&&(end_ms, _)| end_ms > heard_ms);
        let down = since.map(|&(end_ms, length_ms)| (end_ms - heard_ms).min(length_ms));
        now_ms.saturating_sub(heard_ms).saturating_sub(down.sum())
    }
}
