//! Readings and events that wait for their time.

use crate::store::{Datum, Place};
use itertools::Itertools;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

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
