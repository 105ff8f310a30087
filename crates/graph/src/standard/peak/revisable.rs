//! The updates that may still be taken back, in order of their height.

use super::candidates::{Bound, Candidates};
use crate::{Number, Table, Value};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ops::Range;

#[derive(Default, Serialize, Deserialize)]
#[serde(bound = "")]
pub(crate) struct Revisable<N: Number> {
    /// Each meter's, by date.
    pub meters: BTreeMap<u64, Table<(u64, u32), N>>,
    /// How many there are of each [`rank`], less some that are from before `ranked_ms`.
    pub ranks: Table<(u64, u64), (u32, N)>,
    pub ranked_ms: u64,
    /// The dates of those that have yet to expire, if any do.
    pub expiring: Table<u64, ()>,
}

impl<N: Number> Revisable<N> {
    /// Begins a run in which the dates from `from_ms` on count. Those that had expired by a shorter `ms` come back.
    pub fn count_from(&mut self, from_ms: u64, do_expire: bool) {
        let revived = from_ms..std::mem::replace(&mut self.ranked_ms, from_ms);
        within(&self.meters, &revived).for_each(|(at_ms, value)| _ = self.ranks.remove(rank(at_ms, value)));
        within(&self.meters, &revived).for_each(|(at_ms, value)| count_in(&mut self.ranks, at_ms, value));
        if !do_expire {
            return self.expiring = Table::default();
        }
        let unseen = if self.expiring.is_empty() && !self.ranks.is_empty() { from_ms..u64::MAX } else { revived };
        within(&self.meters, &unseen).for_each(|(at_ms, _)| _ = self.expiring.insert(at_ms, ()));
    }

    pub fn add(&mut self, meter: u64, at_ms: u64, value: N) {
        self.meters.entry(meter).or_default().push(at_ms, value);
        count_in(&mut self.ranks, at_ms, value);
    }

    /// Tells whether it had that update.
    pub fn take_back(&mut self, meter: u64, at_ms: u64, value: N) -> bool {
        let Some(updates) = self.meters.get_mut(&meter) else { return false };
        let found = updates.range((at_ms, 0)..=(at_ms, u32::MAX)).find(|(_, it)| value.compare(*it).is_eq());
        if let Some((place, _)) = found {
            updates.remove(place);
            count_out(&mut self.ranks, at_ms, value);
        }
        found.is_some()
    }

    /// Makes a meter's updates from before this time final.
    pub fn settle(&mut self, meter: u64, final_ms: u64, candidates: &mut Candidates<N>) {
        while let Some(updates) = self.meters.get_mut(&meter)
            && updates.first_key().is_some_and(|(at_ms, _)| at_ms < final_ms)
            && let Some(((at_ms, _), value)) = updates.pop_first()
        {
            count_out(&mut self.ranks, at_ms, value);
            candidates.settle(at_ms, value);
        }
    }

    /// For when the clocks have fallen, which brings nothing back.
    pub fn drop_expired(&mut self) -> Bound<N> {
        let mut expired = Candidates::default();
        for meter in Vec::from_iter(self.meters.keys().copied()) {
            self.settle(meter, self.ranked_ms, &mut expired);
        }
        expired.expire(u64::MAX)
    }

    /// Ends a run, and gives the highest with its date.
    pub fn highest(&mut self) -> Option<(u64, N)> {
        while self.ranks.first_key().is_some_and(|(_, age)| !age < self.ranked_ms) {
            self.ranks.pop_first();
        }
        while self.expiring.first_key().is_some_and(|at_ms| at_ms < self.ranked_ms) {
            self.expiring.pop_first();
        }
        self.ranks.first().map(|((_, age), (_, value))| (!age, value))
    }
}

fn within<'a, N: Number>(
    meters: &'a BTreeMap<u64, Table<(u64, u32), N>>,
    times: &'a Range<u64>,
) -> impl Iterator<Item = (u64, N)> {
    let all = meters.values().take_while(|_| !times.is_empty());
    all.flat_map(|updates| updates.range((times.start, 0)..(times.end, 0))).map(|((at_ms, _), value)| (at_ms, value))
}

/// The highest comes first, and of those the newest.
pub(crate) fn rank<N: Number>(at_ms: u64, value: N) -> (u64, u64) {
    let rising = match value.into_value() {
        Ok(Value::Int(int)) => int,
        _ => {
            let bits = value.to_float().to_bits() as i64;
            if bits < 0 { bits ^ i64::MAX } else { bits }
        }
    };
    (i64::MAX.abs_diff(rising), !at_ms)
}

pub(crate) fn count_in<N: Number>(ranks: &mut Table<(u64, u64), (u32, N)>, at_ms: u64, value: N) {
    ranks.update(rank(at_ms, value), |counted| *counted = (counted.0 + 1, value));
}

pub(crate) fn count_out<N: Number>(ranks: &mut Table<(u64, u64), (u32, N)>, at_ms: u64, value: N) {
    if let Some((count @ 2.., _)) = ranks.remove(rank(at_ms, value)) {
        ranks.insert(rank(at_ms, value), (count - 1, value));
    }
}
