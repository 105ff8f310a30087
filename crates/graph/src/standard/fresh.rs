//! Tells missing from zero.

use crate::{Data, PerInput, Reactor, Result, Updates, View, Wave};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::marker::PhantomData;

/// It looks at the clock this often while any input is fresh.
const TICK_MS: u64 = 250;
/// A working cluster makes a wave every 250 ms, so a longer gap between two runs is its own outage.
const GAP_MS_MAX: u64 = 1000;

/// `fresh`: how many inputs have a reading under `ms` old. Time in which the cluster made no waves does not count.
#[derive(Default, Serialize, Deserialize)]
#[serde(bound = "")]
pub struct Fresh<T: Data = f64> {
    /// Wave time less the outages.
    uptime_ms: u64,
    last_run_ms: u64,
    /// The uptime of each input's newest reading.
    heard_ms: PerInput<Option<u64>>,
    /// The entries of `heard_ms` that are still fresh, each with its input.
    #[serde(skip)]
    cache: Option<BTreeSet<(u64, usize)>>,
    inputs: PhantomData<fn(T)>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FreshParams {
    pub ms: u64,
}

impl<T: Data> Reactor for Fresh<T> {
    type Inputs = Updates<T>;
    type Output = i64;
    type Params = FreshParams;

    fn react(&mut self, inputs: View<Self::Inputs>, wave: &mut Wave<FreshParams>) -> Result<i64> {
        let (now_ms, fresh_ms) = (wave.time_ms(), wave.params().ms);
        let heard_ms = self.heard_ms.of(&inputs, wave);
        let fresh = self.cache.get_or_insert_with(|| {
            heard_ms.iter().enumerate().filter_map(|(input, heard_ms)| Some(((*heard_ms)?, input))).collect()
        });
        let gap_ms = now_ms.saturating_sub(std::mem::replace(&mut self.last_run_ms, now_ms));
        if gap_ms <= GAP_MS_MAX || fresh.is_empty() {
            self.uptime_ms += gap_ms;
        }
        for input in inputs.changed() {
            let ages_ms =
                input.readings().map(|new| now_ms.saturating_sub(new.trusted_at_ms(now_ms).unwrap_or(now_ms)));
            let newest_ms = ages_ms.min().and_then(|age_ms| self.uptime_ms.checked_sub(age_ms));
            let heard_ms = &mut heard_ms[input.index()];
            if newest_ms > *heard_ms {
                heard_ms.map(|old_ms| fresh.remove(&(old_ms, input.index())));
                fresh.extend(newest_ms.map(|new_ms| (new_ms, input.index())));
                *heard_ms = newest_ms;
            }
        }
        wave.cancel_wake();
        while let Some(&(oldest_ms, input)) = fresh.first() {
            let left_ms = fresh_ms.saturating_sub(self.uptime_ms - oldest_ms);
            if left_ms > 0 {
                wave.wake_at(now_ms + left_ms.min(TICK_MS));
                break;
            }
            fresh.pop_first();
            heard_ms[input] = None;
        }
        Ok(fresh.len() as i64)
    }
}
