//! How many times a reactor has counted each reading of the inputs that have [joined or left](crate::Tenure) its list.
//!
//! The list has each correction as many times as it has the input now. *Amends* make up the difference.

use crate::formula::name_hash;
use crate::{Change, Table, Value};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use xxhash_rust::xxh3::xxh3_64;

/// A correction that a reactor gets beside its inputs' changes.
#[derive(Clone, Debug)]
pub struct Amend {
    /// The name of the signal that made it.
    pub input: Arc<str>,
    pub change: Change<Value>,
    /// It is the opposite of a change in the list, whose reading the reactor never counted.
    pub is_undoing: bool,
}

/// Inputs are known by the hashes of their names.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Counted {
    inputs: Table<u64, Spells>,
    /// The readings that came in another spell than their dates suggest. By meter and date, the input and the times.
    strays: Table<(u64, u64), (u64, u32)>,
}

/// The stretches for which an input was listed equally often.
#[derive(Clone, Serialize, Deserialize)]
struct Spells {
    /// For each that has ended, a date that none of the readings so far was after, and its times.
    ended: Vec<(u64, u32)>,
    times: u32,
}

impl Spells {
    fn times_at(&self, at_ms: u64) -> u32 {
        self.ended.iter().find(|&&(newest_ms, _)| at_ms <= newest_ms).map_or(self.times, |&(_, times)| times)
    }
}

impl Counted {
    /// Notes that an input is listed this often from now on. Tells whether that is news.
    pub fn follow(&mut self, input: u64, before: u32, times: u32, newest_ms: impl FnOnce() -> Option<u64>) -> bool {
        let known = self.inputs.get(input);
        if known.as_ref().is_some_and(|spells| spells.times == times) {
            return false;
        }
        let mut spells = known.unwrap_or(Spells { ended: Vec::new(), times: before });
        let is_later = |&newest_ms: &u64| spells.ended.last().is_none_or(|&(last_ms, _)| last_ms < newest_ms);
        let ended = newest_ms().filter(is_later).map(|newest_ms| (newest_ms, spells.times));
        spells.ended.extend(ended);
        self.inputs.insert(input, Spells { times, ..spells });
        true
    }

    /// Forgets all other inputs, which were removed or replaced. Tells whether there were any.
    pub fn keep_only(&mut self, inputs: &BTreeSet<u64>) -> bool {
        let has_others = self.inputs.len() > inputs.len();
        if has_others {
            self.inputs = self.inputs.iter().filter(|(input, _)| inputs.contains(input)).collect();
            self.strays = self.strays.iter().filter(|(_, (input, _))| inputs.contains(input)).collect();
        }
        has_others
    }

    /// Takes changes that an input has made together, and gives their amends.
    ///
    /// A new increment that comes with the revision of a later one was a part of that, and goes where that goes.
    pub fn take(&mut self, name: &str, changes: &[&Change<Value>], clock_ms: u64) -> Vec<Amend> {
        let input = name_hash(name);
        let spells = self.inputs.get(input).expect("it is followed");
        let place = |change: &Change<Value>| {
            let meter = xxh3_64(&(u128::from(input) << 64 | u128::from(change.meter())).to_le_bytes());
            (meter, change.at_ms.unwrap_or(clock_ms))
        };
        let times_of = |place: (u64, u64)| self.strays.get(place).map_or_else(|| spells.times_at(place.1), |it| it.1);
        let revised = changes.iter().filter(|change| change.old.is_some()).map(|change| place(change));
        let revised: BTreeMap<_, _> = revised.map(|place| (place, times_of(place))).collect();
        let mut amends = Vec::new();
        for &change in changes {
            let place @ (meter, at_ms) = place(change);
            let times = revised.range(place..=(meter, u64::MAX)).next().map_or(spells.times, |(_, &times)| times);
            if times != spells.times_at(at_ms) {
                self.strays.insert(place, (input, times));
            } else if self.strays.get(place).is_some() {
                self.strays.remove(place);
            }
            while let Some((first, _)) =
                self.strays.at_or_after((meter, 0)).filter(|it| it.0 < (meter, change.final_ms))
            {
                self.strays.remove(first);
            }
            for _ in 0..times.abs_diff(spells.times) {
                let (mut change, is_undoing) = (change.clone(), times < spells.times);
                if is_undoing {
                    std::mem::swap(&mut change.old, &mut change.new);
                }
                amends.push(Amend { input: name.into(), change, is_undoing });
            }
        }
        amends
    }
}
