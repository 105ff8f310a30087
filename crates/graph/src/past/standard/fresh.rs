//! Tells missing from zero.

use crate::past::upgrade::meters::Testimony;
use crate::standard::FreshParams;
use crate::types::time::GAP_MS_MAX;
use crate::{Data, PerInput, Reactor, Result, RuleSet, Updates, View, Wave};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeSet, VecDeque};
use std::marker::PhantomData;

/// It looks at the clock this often while any input is fresh.
const TICK_MS: u64 = 250;
/// Beyond this many, the two oldest count as one, unless no fresh reading can be older than the first.
const OUTAGES_MAX: usize = 64;

/// `fresh`: how many inputs have a reading under `ms` old. Time in which the cluster made no waves does not count.
#[derive(Default, Serialize, Deserialize)]
#[serde(bound = "")]
pub struct OldFresh<T: Data = f64> {
    uptime: Uptime,
    /// The uptime of each input's newest reading. Rule set two forgets it once it is stale.
    heard_ms: PerInput<Option<u64>>,
    /// The entries of `heard_ms` that are still fresh, each with its input.
    #[serde(skip)]
    cache: Option<BTreeSet<(u64, usize)>>,
    inputs: PhantomData<fn(T)>,
}

/// Wave time less the cluster's outages.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Uptime {
    now_ms: u64,
    last_run_ms: u64,
    /// Oldest first: when each ended, and how long it was.
    pub outages: VecDeque<(u64, u64)>,
    /// What was heard before this uptime was stale in the last run.
    stale_before_ms: u64,
}

impl Uptime {
    pub fn of_format_2((now_ms, last_run_ms): (u64, u64)) -> Self {
        Self { now_ms, last_run_ms, ..Self::default() }
    }

    /// Before [`advance`](Self::advance): whether what was heard then was fresh in the last run, or may be by a longer `ms`.
    pub fn may_be_fresh(&self, heard_ms: u64, wave: &Wave<FreshParams>) -> bool {
        heard_ms >= self.stale_before_ms.min(self.fresh_from_ms(wave))
    }

    fn fresh_from_ms(&self, wave: &Wave<FreshParams>) -> u64 {
        (self.now_ms + 1).saturating_sub(wave.params().ms)
    }

    /// Begins a run. `newest_ms` is the newest of all that was heard before.
    pub fn advance(&mut self, wave: &mut Wave<FreshParams>, newest_ms: Option<u64>) {
        let was_ticking = newest_ms >= Some(self.stale_before_ms);
        let gap_ms = wave.time_ms().saturating_sub(std::mem::replace(&mut self.last_run_ms, wave.time_ms()));
        let is_old = wave.rule_set() == RuleSet::Two;
        let outage_ms = match wave.moment.time.outage_ms {
            logged_ms @ 1.. if !is_old => logged_ms.min(gap_ms),
            // Where waves do not tell of outages, only a run that comes late does.
            _ if was_ticking && gap_ms > GAP_MS_MAX + if is_old { 0 } else { TICK_MS } => gap_ms,
            _ => 0,
        };
        self.now_ms += gap_ms - outage_ms;
        self.outages.extend((outage_ms > 0).then_some((wave.time_ms(), outage_ms)));
        // A reading from within an outage may come later, so it must know of those in which nothing is fresh too.
        if is_old {
            wave.cancel_wake()
        } else {
            wave.wake_after_outage()
        }
        self.stale_before_ms = self.fresh_from_ms(wave);
        if let Some(&(end_ms, gap_ms)) = self.outages.front().filter(|_| self.outages.len() > OUTAGES_MAX) {
            let is_past = self.age_ms(wave.time_ms() - end_ms) >= wave.params().ms;
            self.outages.pop_front();
            self.outages.front_mut().filter(|_| !is_past).into_iter().for_each(|(_, next_ms)| *next_ms += gap_ms);
        }
    }

    /// How much of the time before this wave was no outage.
    fn age_ms(&self, elapsed_ms: u64) -> u64 {
        let start_ms = self.last_run_ms.saturating_sub(elapsed_ms);
        let since = self.outages.iter().rev().take_while(|&&(end_ms, _)| end_ms > start_ms);
        let down = since.map(|&(end_ms, gap_ms)| (end_ms - start_ms).min(gap_ms));
        elapsed_ms.saturating_sub(down.sum())
    }

    /// The uptime at which an update of this wave was taken. One that is dated ahead counts from its arrival.
    pub fn at(&self, at_ms: Option<u64>, wave: &Wave<FreshParams>) -> Option<u64> {
        let elapsed_ms = at_ms.map_or(0, |at_ms| wave.clock_ms().saturating_sub(at_ms));
        // Rule set two notes outages only for the rules that follow it, as an upgrade's own ends in one of its waves.
        self.now_ms.checked_sub(if wave.rule_set() == RuleSet::Two { elapsed_ms } else { self.age_ms(elapsed_ms) })
    }

    /// Tells whether what was heard then is still fresh, and if so asks for a run to look again.
    pub fn wake_while_fresh(&self, heard_ms: u64, wave: &mut Wave<FreshParams>) -> bool {
        let left_ms = wave.params().ms.saturating_sub(self.now_ms - heard_ms);
        if left_ms > 0 {
            wave.wake_at(wave.time_ms() + left_ms.min(TICK_MS));
        }
        left_ms > 0
    }
}

impl<T: Data> Reactor for OldFresh<T> {
    type Inputs = Updates<T>;
    type Output = i64;
    type Params = FreshParams;
    const VERSION: u32 = 1;

    fn react(&mut self, inputs: View<Self::Inputs>, wave: &mut Wave<FreshParams>) -> Result<i64> {
        let joined = self.heard_ms.joined(&inputs, wave);
        let heard_ms = self.heard_ms.of(&inputs, wave);
        let fresh = self.cache.get_or_insert_with(|| {
            let heard = heard_ms.iter().enumerate().filter_map(|(input, heard_ms)| Some(((*heard_ms)?, input)));
            heard.filter(|&(heard_ms, _)| self.uptime.may_be_fresh(heard_ms, wave)).collect()
        });
        self.uptime.advance(wave, fresh.last().map(|&(heard_ms, _)| heard_ms));
        for input in joined {
            let newest_ms = input.recent().iter().map(|it| it.at_ms.unwrap_or(it.final_ms)).max();
            heard_ms[input.index()] = newest_ms.and_then(|at_ms| self.uptime.at(Some(at_ms), wave));
            fresh.extend(heard_ms[input.index()].map(|heard_ms| (heard_ms, input.index())));
        }
        for input in inputs.changed() {
            let newest_ms = input.signs_of_life().filter_map(|at_ms| self.uptime.at(at_ms, wave)).max();
            let heard_ms = &mut heard_ms[input.index()];
            if newest_ms > *heard_ms {
                heard_ms.map(|old_ms| fresh.remove(&(old_ms, input.index())));
                fresh.extend(newest_ms.map(|new_ms| (new_ms, input.index())));
                *heard_ms = newest_ms;
            }
        }
        while let Some(&(oldest_ms, input)) = fresh.first()
            && !self.uptime.wake_while_fresh(oldest_ms, wave)
        {
            fresh.pop_first();
            heard_ms[input].take_if(|_| wave.rule_set() == RuleSet::Two);
        }
        Ok(fresh.len() as i64)
    }

    fn upgrade(version: u32, state: &[u8]) -> Option<Result<Self>> {
        super::saved_as(0, version, state, |(uptime, heard_ms)| Self {
            uptime: Uptime::of_format_2(uptime),
            heard_ms,
            cache: None,
            inputs: PhantomData,
        })
    }
}

impl OldFresh {
    pub(crate) fn testify(self) -> Testimony {
        let Uptime { now_ms, last_run_ms, outages, .. } = self.uptime;
        let wave_time = |heard_ms: u64| {
            let back =
                |time_ms: u64, &(end_ms, gap_ms)| time_ms.saturating_sub(if time_ms < end_ms { gap_ms } else { 0 });
            outages.iter().rev().fold(last_run_ms.saturating_sub(now_ms - heard_ms), back)
        };
        let heard = self.heard_ms.first_states().into_iter().filter_map(|(name, it)| Some((name, wave_time((*it)?))));
        Testimony { heard_ms: heard.collect(), ..Testimony::default() }
    }
}
