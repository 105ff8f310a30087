//! Readings and events that wait for their time.

use super::crowds::judge_all;
use super::ranking::rank_all;
use crate::RuleSet;
use crate::storage::store::{Datum, Direction, KeyedStore, KnownBy, Place};
use crate::types::quality::Grade;
use itertools::Itertools;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Range, RangeInclusive};

#[derive(Default)]
pub(crate) struct HeldFacts {
    data: BTreeMap<Place, Datum>,
    by_due_ms: BTreeSet<(u64, Place)>,
}

pub(super) fn due_ms(datum: &Datum) -> u64 {
    datum.until_ms().unwrap_or(datum.time_ms)
}

impl HeldFacts {
    pub fn insert(&mut self, datum: Datum) {
        self.by_due_ms.insert((due_ms(&datum), datum.place()));
        self.data.insert(datum.place(), datum);
    }

    pub fn remove(&mut self, place: Place) -> Option<Datum> {
        self.data.remove(&place).inspect(|datum| _ = self.by_due_ms.remove(&(due_ms(datum), place)))
    }

    pub fn at(&self, key: u64, at_ms: u64) -> impl Iterator<Item = &Datum> {
        self.within(key, at_ms..=at_ms)
    }

    pub fn within(&self, key: u64, times: RangeInclusive<u64>) -> impl Iterator<Item = &Datum> {
        self.data.range(Place::first(key, *times.start())..=Place::last(key, *times.end())).map(|(_, datum)| datum)
    }

    /// What will count of a key's `stored` and held facts that begin in these times, once all are due. `None` if no held
    /// one concerns them.
    pub fn foreseen(&self, stored: &KeyedStore, key: u64, times: Range<u64>, rule_set: RuleSet) -> Option<Vec<Datum>> {
        let head = stored.head(key);
        let span_ms = self.within(key, 0..=u64::MAX).map(|it| it.span_ms).max()?.max(head.span_ms_max);
        let around = times.start.saturating_sub(span_ms)..=times.end.max(times.start).saturating_add(span_ms);
        let has_events = self.within(key, around.clone()).next()?.known_by == KnownBy::Content;
        let held = self.within(key, around.clone()).cloned();
        let mut all = Vec::from_iter(stored.range((key, head), around, Direction::Rising).chain(held));
        if !has_events && rule_set >= RuleSet::Seven {
            all.sort_by_key(Datum::place);
            rank_all(&mut all);
            all.retain(|it| it.grade() != Grade::Contradicted);
        } else if !has_events {
            all = judge_all(all).map(|(counts, reading)| Datum { count: counts.into(), ..reading }).collect();
        }
        all.retain(|it| times.contains(&it.time_ms));
        Some(all)
    }

    /// Rising.
    pub fn keys(&self) -> impl Iterator<Item = u64> {
        self.data.values().map(|datum| datum.key).dedup()
    }

    pub fn first_due_ms(&self) -> Option<u64> {
        self.by_due_ms.first().map(|&(due_ms, _)| due_ms)
    }

    pub fn pop_due(&mut self, clock_ms: u64) -> Option<Datum> {
        self.remove(self.by_due_ms.first().filter(|&&(due_ms, _)| due_ms <= clock_ms)?.1)
    }
}

impl FromIterator<Datum> for HeldFacts {
    fn from_iter<I: IntoIterator<Item = Datum>>(data: I) -> Self {
        let mut held = Self::default();
        data.into_iter().for_each(|datum| held.insert(datum));
        held
    }
}

impl Serialize for HeldFacts {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.data.values())
    }
}

impl<'de> Deserialize<'de> for HeldFacts {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Vec::deserialize(deserializer).map(Self::from_iter)
    }
}
