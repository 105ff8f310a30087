//! The highest reading, wherever in its wave it came.

use crate::formula::name_hash;
use crate::{Change, Number, Reactor, Result, Updates, View, Wave};
use serde::{Deserialize, Serialize};
use std::cmp::Ordering;
use std::collections::{BTreeMap, VecDeque};

/// `peak`: the greatest update of any input, so far or in the last `ms`.
#[derive(Default, Serialize, Deserialize)]
#[serde(bound = "")]
pub struct Peak<N: Number = i64> {
    /// The final updates that no later one has matched, with their times: oldest and highest first.
    candidates: VecDeque<(u64, N)>,
    /// The readings that can still be revised, oldest first, by the hash of their input's name and their key.
    open: BTreeMap<(u64, u64), VecDeque<(u64, N)>>,
    /// How many of those there are of each value and time, less some that have expired.
    #[serde(skip)]
    ranks: Option<Ranks<N>>,
}

type Ranks<N> = BTreeMap<(Ranked<N>, u64), u32>;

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
    const VERSION: u32 = 1;

    fn react(&mut self, inputs: View<Self::Inputs>, wave: &mut Wave<Self::Params>) -> Result<N> {
        let (params, now_ms) = (wave.params(), wave.time_ms());
        let expiry_ms = |at_ms: u64| params.ms.map(|ms| at_ms.saturating_add(ms));
        let is_expired = |at_ms| expiry_ms(at_ms).is_some_and(|expiry_ms| expiry_ms <= now_ms);
        if wave.inputs_are_new() {
            self.ranks = None;
        }
        let mut finals = BTreeMap::new();
        for input in inputs.changed() {
            for change in input.changes() {
                match change {
                    Change { at_ms, final_ms, .. } if final_ms < u64::MAX => {
                        let series = (name_hash(input.name()), change.key);
                        finals.insert(series, final_ms);
                        self.revise(series, at_ms.unwrap_or(now_ms), change);
                    }
                    Change { at_ms, new, .. } => {
                        new.into_iter().for_each(|new| self.settle(at_ms.unwrap_or(now_ms), new))
                    }
                }
            }
        }
        // Only now, as a later change of this wave may have taken back what an earlier one calls final.
        for (series, final_ms) in finals {
            self.close(series, |at_ms| at_ms < final_ms || is_expired(at_ms));
        }
        while self.candidates.pop_front_if(|&mut (at_ms, _)| is_expired(at_ms)).is_some() {}
        if params.ms.is_none() {
            self.candidates.truncate(1);
        }
        let ranks = Self::ranks(&mut self.ranks, &self.open);
        while ranks.last_key_value().is_some_and(|(&(_, at_ms), _)| is_expired(at_ms)) {
            ranks.pop_last();
        }
        let settled = self.candidates.front().map(|&(at_ms, value)| (Ranked(value), at_ms));
        let peak = ranks.last_key_value().map(|(&peak, _)| peak).max(settled);
        if let Some(expiry_ms) = peak.and_then(|(_, at_ms)| expiry_ms(at_ms)) {
            wave.wake_at(expiry_ms);
        }
        inputs.check()?;
        Ok(peak.map_or(params.empty, |(Ranked(peak), _)| peak))
    }

    fn upgrade(version: u32, state: &[u8]) -> Option<Result<Self>> {
        super::from_format_1(version, state, |candidates| Self { candidates, ..Self::default() })
    }
}

impl<N: Number> Peak<N> {
    /// Takes an update that will not change.
    fn settle(&mut self, at_ms: u64, value: N) {
        let place = self.candidates.partition_point(|&(time_ms, _)| time_ms <= at_ms);
        let later = self.candidates.range(place.saturating_sub(1)..).find(|&&(time_ms, _)| time_ms >= at_ms);
        if later.is_none_or(|&(_, later)| later.compare(value).is_lt()) {
            let higher = self.candidates.partition_point(|&(_, older)| older.compare(value).is_gt());
            self.candidates.drain(higher..place);
            self.candidates.insert(higher, (at_ms, value));
        }
    }

    fn revise(&mut self, series: (u64, u64), at_ms: u64, change: Change<N>) {
        let ranks = Self::ranks(&mut self.ranks, &self.open);
        let readings = self.open.entry(series).or_default();
        let start = readings.partition_point(|&(time_ms, _)| time_ms < at_ms);
        let is_old = |&(_, value): &(u64, N)| change.old.is_some_and(|old| old.compare(value).is_eq());
        if let Some(place) = readings.range(start..).take_while(|it| it.0 == at_ms).position(is_old) {
            readings.remove(start + place).into_iter().for_each(|old| unrank(ranks, old));
        }
        if let Some(new) = change.new {
            readings.insert(start, (at_ms, new));
            *ranks.entry((Ranked(new), at_ms)).or_default() += 1;
        }
    }

    fn close(&mut self, series: (u64, u64), is_final: impl Fn(u64) -> bool) {
        let ranks = Self::ranks(&mut self.ranks, &self.open);
        let readings = self.open.entry(series).or_default();
        let closed = readings.partition_point(|&(at_ms, _)| is_final(at_ms));
        let closed: Vec<_> = readings.drain(..closed).inspect(|&closed| unrank(ranks, closed)).collect();
        closed.into_iter().for_each(|(at_ms, value)| self.settle(at_ms, value));
    }

    fn ranks<'a>(cache: &'a mut Option<Ranks<N>>, open: &BTreeMap<(u64, u64), VecDeque<(u64, N)>>) -> &'a mut Ranks<N> {
        cache.get_or_insert_with(|| {
            let mut ranks = Ranks::new();
            open.values().flatten().for_each(|&(at_ms, value)| *ranks.entry((Ranked(value), at_ms)).or_default() += 1);
            ranks
        })
    }
}

fn unrank<N: Number>(ranks: &mut Ranks<N>, (at_ms, value): (u64, N)) {
    if let Some(count @ 2..) = ranks.remove(&(Ranked(value), at_ms)) {
        ranks.insert((Ranked(value), at_ms), count - 1);
    }
}

#[derive(Clone, Copy)]
struct Ranked<N>(N);

impl<N: Number> Ord for Ranked<N> {
    fn cmp(&self, other: &Self) -> Ordering {
        self.0.compare(other.0)
    }
}

impl<N: Number> PartialOrd for Ranked<N> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl<N: Number> PartialEq for Ranked<N> {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl<N: Number> Eq for Ranked<N> {}
