//! The highest reading, wherever in its wave it came.

use crate::formula::name_hash;
use crate::{Change, Number, Reactor, Result, Table, Updates, Value, View, Wave};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, VecDeque};

/// `peak`: the greatest update of any input, so far or in the last `ms`.
#[derive(Default, Serialize, Deserialize)]
#[serde(bound = "")]
pub struct Peak<N: Number = i64> {
    /// The final updates that no later one has matched, with their times: oldest and highest first.
    candidates: VecDeque<(u64, N)>,
    /// The readings that can still be revised, oldest first, by the hash of their input's name and their key.
    open: BTreeMap<(u64, u64), Table<(u64, u32), N>>,
    /// How many of those there are of each [`rank`], less some that have expired.
    ranks: Table<(u64, u64), (u32, N)>,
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
    const VERSION: u32 = 1;

    fn react(&mut self, inputs: View<Self::Inputs>, wave: &mut Wave<Self::Params>) -> Result<N> {
        let (params, now_ms) = (wave.params(), wave.time_ms());
        let expiry_ms = |at_ms: u64| params.ms.map(|ms| at_ms.saturating_add(ms));
        let is_expired = |at_ms| expiry_ms(at_ms).is_some_and(|expiry_ms| expiry_ms <= now_ms);
        if wave.inputs_are_new() {
            self.ranks = Table::default();
            for ((at_ms, _), value) in self.open.values().flat_map(Table::iter) {
                count_in(&mut self.ranks, at_ms, value);
            }
        }
        let mut finals = BTreeMap::new();
        for input in inputs.changed() {
            for change in input.changes() {
                match change {
                    Change { at_ms, final_ms, .. } if final_ms < u64::MAX => {
                        let series = (name_hash(input.name()), change.meter());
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
        while self.ranks.first_key().is_some_and(|(_, age)| is_expired(!age)) {
            self.ranks.pop_first();
        }
        let open = self.ranks.first().map(|((_, age), (_, value))| (!age, value));
        let peaks = open.into_iter().chain(self.candidates.front().copied());
        let peak = peaks.reduce(|open, settled| std::cmp::min_by_key(open, settled, |&(at_ms, it)| rank(at_ms, it)));
        if let Some(expiry_ms) = peak.and_then(|(at_ms, _)| expiry_ms(at_ms)) {
            wave.wake_at(expiry_ms);
        }
        inputs.check()?;
        Ok(peak.map_or(params.empty, |(_, peak)| peak))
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
        let readings = self.open.entry(series).or_default();
        let find = |old: N| readings.range((at_ms, 0)..=(at_ms, u32::MAX)).find(|(_, it)| old.compare(*it).is_eq());
        if let Some((place, old)) = change.old.and_then(find) {
            readings.remove(place);
            count_out(&mut self.ranks, at_ms, old);
        }
        if let Some(new) = change.new {
            readings.push(at_ms, new);
            count_in(&mut self.ranks, at_ms, new);
        }
    }

    fn close(&mut self, series: (u64, u64), is_final: impl Fn(u64) -> bool) {
        while let Some(readings) = self.open.get_mut(&series)
            && readings.first_key().is_some_and(|(at_ms, _)| is_final(at_ms))
            && let Some(((at_ms, _), value)) = readings.pop_first()
        {
            count_out(&mut self.ranks, at_ms, value);
            self.settle(at_ms, value);
        }
    }
}

/// The highest comes first, and of those the newest.
fn rank<N: Number>(at_ms: u64, value: N) -> (u64, u64) {
    let rising = match value.into_value() {
        Ok(Value::Int(int)) => int,
        _ => {
            let bits = value.to_float().to_bits() as i64;
            if bits < 0 { bits ^ i64::MAX } else { bits }
        }
    };
    (i64::MAX.abs_diff(rising), !at_ms)
}

fn count_in<N: Number>(ranks: &mut Table<(u64, u64), (u32, N)>, at_ms: u64, value: N) {
    ranks.update(rank(at_ms, value), |counted| *counted = (counted.0 + 1, value));
}

fn count_out<N: Number>(ranks: &mut Table<(u64, u64), (u32, N)>, at_ms: u64, value: N) {
    if let Some((count @ 2.., _)) = ranks.remove(rank(at_ms, value)) {
        ranks.insert(rank(at_ms, value), (count - 1, value));
    }
}
