//! A track's marks, by key and stamp.
//!
//! A usual meter has a few, and gets another now and then. In one table for all keys, each of those would have pages
//! merged, and saved again. So from version 7 on, a keyed source has a row for each key, and only a key with many marks
//! goes by the table.

use crate::storage::row_list::RowList;
use crate::storage::table::{Row, TableRest};
use crate::types::append::{put_bytes, take_bytes};
use crate::{KeyMap, Table};
use itertools::{Either, Itertools};
use postcard::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::ops::RangeInclusive;

/// A change writes a whole row.
const ROW_BYTES_MAX: usize = 400;
const WRITTEN: &str = "a row has the marks that were written";

#[derive(Clone)]
pub(super) struct KeyMarks<R> {
    table: Table<(u64, u64), R>,
    /// If it has these, each key with marks has one.
    rows: Option<KeyMap<MarkRow>>,
}

/// A [`RowList`] by stamp. It is empty if the key's marks are in the table.
#[derive(Clone, Serialize, Deserialize)]
struct MarkRow(#[serde(serialize_with = "put_bytes", deserialize_with = "take_row")] Box<[u8]>);

fn take_row<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Box<[u8]>, D::Error> {
    take_bytes(deserializer).map(Vec::into_boxed_slice)
}

/// Stored. The first two have the bytes of a table, which begins with an `Option`.
#[derive(Serialize, Deserialize)]
enum SavedMarks<Rest, T, M> {
    None(Rest),
    Some((u64, u64), Rest),
    ByKey(T, M),
}

impl<R: Row> Serialize for KeyMarks<R> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match &self.rows {
            Some(rows) => SavedMarks::<(), _, _>::ByKey(&self.table, rows).serialize(serializer),
            None => self.table.serialize(serializer),
        }
    }
}

impl<'de, R: Row> Deserialize<'de> for KeyMarks<R> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Ok(match SavedMarks::<TableRest<_, _>, _, _>::deserialize(deserializer)? {
            SavedMarks::None(rest) => Self { table: rest.after(None)?, rows: None },
            SavedMarks::Some(first, rest) => Self { table: rest.after(Some(first))?, rows: None },
            SavedMarks::ByKey(table, rows) => Self { table, rows: Some(rows) },
        })
    }
}

impl<R> Default for KeyMarks<R> {
    fn default() -> Self {
        Self { table: Table::default(), rows: None }
    }
}

fn each_in(row: &[u8], mut each: impl FnMut(u64, &[u8])) {
    let each = |stamp, mark: Option<&[u8]>| mark.map(|mark| each(stamp, mark)).ok_or(Error::DeserializeBadEncoding);
    RowList::read(row, each).expect(WRITTEN);
}

fn marks_in<R: Row>(row: &[u8], stamps: RangeInclusive<u64>) -> Vec<(u64, R)> {
    let mut marks = Vec::new();
    each_in(row, |stamp, mark| {
        marks.extend(stamps.contains(&stamp).then(|| (stamp, postcard::from_bytes(mark).expect(WRITTEN))));
    });
    marks
}

impl<R: Row> KeyMarks<R> {
    /// From now on.
    pub fn keep_by_key(&mut self) {
        if self.rows.is_none() {
            let old = std::mem::replace(self, Self { table: Table::default(), rows: Some(KeyMap::default()) });
            old.table.iter().for_each(|(place, mark)| self.insert(place, mark));
        }
    }

    /// `None` if the key goes by the table.
    fn row(&self, key: u64) -> Option<&[u8]> {
        self.rows.as_ref()?.get(key).map_or(Some(&[]), |row| Some(&row.0[..]).filter(|row| !row.is_empty()))
    }

    /// The key's last mark up to this stamp.
    pub fn up_to(&self, key: u64, stamp: u64) -> Option<(u64, R)> {
        let Some(row) = self.row(key) else {
            return self.table.at_or_before((key, stamp)).filter(|(at, _)| at.0 == key).map(|(at, mark)| (at.1, mark));
        };
        let (mut last, mut bytes) = (None, smallvec::SmallVec::<[u8; 64]>::new());
        each_in(row, |own, mark| {
            if own <= stamp {
                (last, bytes) = (Some(own), smallvec::SmallVec::from_slice(mark));
            }
        });
        Some((last?, postcard::from_bytes(&bytes).expect(WRITTEN)))
    }

    pub fn range(&self, key: u64, stamps: RangeInclusive<u64>) -> impl Iterator<Item = (u64, R)> {
        let places = (key, *stamps.start())..=(key, *stamps.end());
        match self.row(key) {
            Some(row) => Either::Left(marks_in(row, stamps).into_iter()),
            None => Either::Right(self.table.range(places).map(|(at, mark)| (at.1, mark))),
        }
    }

    /// Rising.
    pub fn iter(&self) -> impl Iterator<Item = ((u64, u64), R)> {
        let rows = self.rows.iter().flat_map(KeyMap::iter).flat_map(|(key, row)| {
            marks_in(&row.0, 0..=u64::MAX).into_iter().map(move |(stamp, mark)| ((key, stamp), mark))
        });
        self.table.iter().merge_by(rows, |one, other| one.0 < other.0)
    }

    pub fn insert(&mut self, place: (u64, u64), mark: R) {
        self.set_in_row(place, Some(&mark)).unwrap_or_else(|| _ = self.table.insert(place, mark));
    }

    /// For a place that has no mark. That spares a search.
    pub fn insert_new(&mut self, place: (u64, u64), mark: R) {
        self.set_in_row(place, Some(&mark)).unwrap_or_else(|| self.table.insert_new(place, mark));
    }

    pub fn remove(&mut self, place: (u64, u64)) {
        self.set_in_row(place, None).unwrap_or_else(|| _ = self.table.remove(place));
    }

    /// `None` if the key goes by the table.
    fn set_in_row(&mut self, (key, stamp): (u64, u64), mark: Option<&R>) -> Option<()> {
        let (old, mut new) = (self.row(key)?, RowList::default());
        let mut mark = mark.map(|mark| postcard::to_stdvec(mark).expect("numbers encode"));
        let mut push = |stamp, mark: Option<&[u8]>| {
            mark.into_iter().for_each(|mark| new.push(stamp, Some(mark)).expect("numbers encode"));
        };
        each_in(old, |other, bytes| {
            push(stamp, mark.take_if(|_| stamp <= other).as_deref());
            push(other, Some(bytes).filter(|_| other != stamp));
        });
        push(stamp, mark.as_deref());
        // A cache may spare a call that changes nothing, so such a call must not open the row.
        let rows = (new.bytes != old).then_some(()).and(self.rows.as_mut());
        match (rows, new.bytes.len()) {
            (None, _) => {}
            (Some(rows), 0) => _ = rows.remove(key),
            (Some(rows), ..=ROW_BYTES_MAX) => _ = rows.insert(key, MarkRow(new.bytes[..].into())),
            (Some(rows), _) => {
                rows.insert(key, MarkRow(Box::default()));
                let marks = marks_in(&new.bytes, 0..=u64::MAX);
                marks.into_iter().for_each(|(stamp, mark)| self.table.insert_new((key, stamp), mark));
            }
        }
        Some(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::storage::table::tests::{restore, save};
    use rand::{Rng, SeedableRng};
    use std::collections::BTreeMap;

    #[test]
    fn marks_act_as_a_sorted_map_in_rows_and_in_the_table() {
        let mut random = rand_xoshiro::Xoshiro256PlusPlus::seed_from_u64(1);
        let (mut marks, mut model) = (KeyMarks::<(u64, bool)>::default(), BTreeMap::new());
        for step in 0..4000 {
            (step == 300).then(|| marks.keep_by_key());
            let key = random.random_range(0..9);
            let place @ (_, stamp) = (key, random.random_range(0..1 << key) << 30);
            let mark = (random.random::<u64>() >> random.random_range(0..64), true);
            match random.random_ratio(2, 3) {
                true => (marks.insert(place, mark), model.insert(place, mark)),
                false => (marks.remove(place), model.remove(&place)),
            };
            let of = |stamps: RangeInclusive<u64>| {
                model.range((key, *stamps.start())..=(key, *stamps.end())).map(|(at, &mark)| (at.1, mark))
            };
            assert_eq!(marks.up_to(key, stamp), of(0..=stamp).next_back());
            assert!(marks.range(key, stamp..=u64::MAX).eq(of(stamp..=u64::MAX)));
            if step % 50 == 0 {
                assert!(step >= 300 || save(&marks) == save(&marks.table));
                marks = restore(&save(&marks));
                assert!(marks.iter().eq(model.clone()));
            }
        }
        assert!(marks.row(8).is_none() && marks.row(3).is_some());
    }
}
