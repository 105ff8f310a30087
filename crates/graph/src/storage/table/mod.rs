//! Large state, held as immutable chunks and a small changing part, so that saving it costs only what changed.

mod key;
mod levels;
mod page;
mod series;
#[cfg(test)]
pub(crate) mod tests;

use crate::storage::chunk::{chunk_bytes, stagger};
use itertools::{EitherOrBoth, Itertools};
pub use key::Key;
use levels::{Found, TableLevels};
use page::TableRows;
pub(crate) use page::gcd;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
pub use series::TimeSeries;
use std::collections::VecDeque;
use std::fmt;
use std::ops::{Bound, RangeBounds};

/// The changing part is stored when it has as many rows as the square root of all, within these bounds.
const RECENT_ROWS: [usize; 2] = [128, 1024];
/// Rows at the end are cheap to store, so that is done sooner: somewhere between these, lest all series do it at once.
const APPENDED_ROWS: [usize; 2] = [16, 32];
/// With chunks too small for those counts, as in tests, a row counts as this much.
const ROW_BYTES: usize = 32;

fn rows_max() -> usize {
    (chunk_bytes() / ROW_BYTES).max(2)
}

/// What a [`Table`] holds. It is stored in postcard, so it cannot have serde's `tag`, `untagged`, `flatten` or
/// `skip_serializing_if` in it.
pub trait Row: Clone + Serialize + DeserializeOwned {}

impl<V: Clone + Serialize + DeserializeOwned> Row for V {}

/// A sorted map for a reactor's state that may grow large. It takes a few bytes more than its values do, and a
/// checkpoint writes only what has changed in it.
///
/// Values are held encoded, so methods give copies. A read or a write takes about a microsecond in a large table.
///
/// ```
/// let mut owed = wavefront_graph::Table::<u64, i64>::default();
/// owed.insert(7, 100);
/// owed.update(7, |owed| *owed += 20);
/// owed.update(3, |owed| *owed += 5);
/// assert_eq!(owed.iter().collect::<Vec<_>>(), [(3, 5), (7, 120)]);
/// ```
#[derive(Clone)]
pub struct Table<K, V> {
    /// The changing part, rising. It hides the stored rows of its keys, and `None` is a tombstone.
    /// The least key of the two parts together is never a tombstone.
    recent: VecDeque<(K, Option<V>)>,
    stored: TableLevels,
    /// No stored key is greater.
    stored_last: Option<K>,
    len: usize,
    /// `recent` has room for any row until it has this many.
    room: u16,
}

impl<K, V> Default for Table<K, V> {
    fn default() -> Self {
        Self { recent: VecDeque::new(), stored: TableLevels::default(), stored_last: None, len: 0, room: 0 }
    }
}

impl<K: Key, V: Row> Table<K, V> {
    #[inline]
    pub fn len(&self) -> usize {
        self.len
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    pub fn get(&self, key: K) -> Option<V> {
        self.place(key).map_or_else(|_| self.get_stored(key), |place| self.recent[place].1.clone())
    }

    /// Gives the value that it replaces.
    #[inline]
    pub fn insert(&mut self, key: K, value: V) -> Option<V> {
        if self.is_beyond(key) {
            self.make_room(true);
            self.recent.push_back((key, Some(value)));
            self.len += 1;
            return None;
        }
        let place = self.bring(key, Self::get_stored);
        let old = self.recent[place].1.replace(value);
        self.len += usize::from(old.is_none());
        old
    }

    /// Changes a value, which starts from `Default` if the key is new.
    #[inline]
    pub fn update<T>(&mut self, key: K, change: impl FnOnce(&mut V) -> T) -> T
    where
        V: Default,
    {
        let place = self.bring(key, Self::get_stored);
        self.len += usize::from(self.recent[place].1.is_none());
        change(self.recent[place].1.get_or_insert_default())
    }

    /// The same for rows that change again and again. It stores none until the changing part has about so many.
    #[inline]
    pub(crate) fn update_with_room<T>(&mut self, key: K, rows: usize, change: impl FnOnce(&mut V) -> T) -> T
    where
        V: Default,
    {
        if self.recent.len() < rows.min(rows_max())
            && let Err(place) = self.place(key)
        {
            self.recent.insert(place, (key, self.get_stored(key)));
        }
        self.update(key, change)
    }

    pub fn remove(&mut self, key: K) -> Option<V> {
        self.get(key).inspect(|_| self.remove_held(key))
    }

    #[inline]
    pub fn first_key(&self) -> Option<K> {
        let stored = self.stored.first().map(|found| K::from_bits(found.key));
        self.recent.front().map(|row| row.0).into_iter().chain(stored).min()
    }

    #[inline]
    pub fn first(&self) -> Option<(K, V)> {
        match (self.recent.front(), self.stored.first()) {
            (Some((key, value)), stored) if stored.is_none_or(|found| key.to_bits() <= found.key) => {
                Some((*key, value.clone()?))
            }
            (_, stored) => decode(stored?),
        }
    }

    #[inline]
    pub fn last_key(&self) -> Option<K> {
        match self.recent.back() {
            Some(&(key, Some(_))) if Some(key) >= self.stored_last => Some(key),
            _ => self.last().map(|(key, _)| key),
        }
    }

    pub fn last(&self) -> Option<(K, V)> {
        self.at_or_before(self.recent.back().map(|row| row.0).max(self.stored_last)?)
    }

    /// The cheapest way to remove rows.
    #[inline]
    pub fn pop_first(&mut self) -> Option<(K, V)> {
        let first = self.first()?;
        self.remove_first(first.0);
        Some(first)
    }

    /// The row with the greatest key up to this one.
    #[inline]
    pub fn at_or_before(&self, key: K) -> Option<(K, V)> {
        if self.stored_last.is_some() {
            return self.merged_at_or_before(key);
        }
        let (key, value) = &self.recent[self.place(key).map_or_else(|place| place.checked_sub(1), Some)?];
        Some((*key, value.clone()?))
    }

    fn merged_at_or_before(&self, key: K) -> Option<(K, V)> {
        let mut bits = key.to_bits();
        loop {
            let count = match self.recent.back() {
                Some((last, _)) if last.to_bits() <= bits => self.recent.len(),
                _ => self.recent.partition_point(|row| row.0.to_bits() <= bits),
            };
            let recent = count.checked_sub(1).map(|place| &self.recent[place]);
            let is_past_stored = recent.map(|row| row.0) >= self.stored_last;
            let stored = if is_past_stored { None } else { self.stored.at_or_before(bits) };
            let (found_bits, row) = match (recent, stored) {
                (Some((key, value)), _) if stored.is_none_or(|found| found.key <= key.to_bits()) => {
                    (key.to_bits(), value.clone().map(|value| (*key, value)))
                }
                (_, found) => (found?.key, decode(found?)),
            };
            if row.is_some() {
                return row;
            }
            bits = found_bits.checked_sub(1)?;
        }
    }

    /// The row with the least key from this one on.
    #[inline]
    pub fn at_or_after(&self, key: K) -> Option<(K, V)> {
        if Some(key) <= self.stored_last {
            return self.range(key..).next();
        }
        let (key, value) = self.recent.get(self.place(key).unwrap_or_else(|place| place))?;
        Some((*key, value.clone()?))
    }

    /// In order of keys.
    pub fn iter(&self) -> impl Iterator<Item = (K, V)> {
        self.range(..)
    }

    pub fn range<R: RangeBounds<K>>(&self, keys: R) -> impl Iterator<Item = (K, V)> + use<'_, K, V, R> {
        let start = match keys.start_bound() {
            Bound::Included(key) => key.to_bits(),
            Bound::Excluded(key) => key.to_bits().saturating_add(1),
            Bound::Unbounded => 0,
        };
        let mut recent = self.recent.range(self.recent.partition_point(|row| row.0.to_bits() < start)..).peekable();
        let is_stored = self.stored_last.is_some_and(|last| start <= last.to_bits());
        let mut stored = is_stored.then(|| self.stored.rows_from(start)).into_iter().flatten().peekable();
        let merged = std::iter::from_fn(move || {
            let next_stored = stored.peek().map_or(u128::MAX, |found| found.key);
            let Some((key, value)) = recent.next_if(|row| row.0.to_bits() <= next_stored) else {
                return stored.next().map(|found| (K::from_bits(found.key), decode_value(found)));
            };
            stored.next_if(|found| found.key == key.to_bits());
            Some((*key, value.clone()))
        });
        merged.take_while(move |(key, _)| keys.contains(key)).filter_map(|(key, value)| Some((key, value?)))
    }

    /// Whether the key is greater than any that the table holds, in tombstones too.
    #[inline(always)]
    pub(crate) fn is_beyond(&self, key: K) -> bool {
        self.recent.back().is_none_or(|row| row.0 < key) && self.stored_last < Some(key)
    }

    /// For a key that it does not hold. That spares a search.
    pub(crate) fn insert_new(&mut self, key: K, value: V) {
        let place = self.bring(key, |_, _| None);
        self.recent[place].1 = Some(value);
        self.len += 1;
    }

    /// Puts in rising rows, of which so many have keys that it does not hold. Many are stored at once, with no search.
    pub(crate) fn insert_sorted(&mut self, sorted: Vec<(K, V)>, new_count: usize) {
        if sorted.len() < self.usual_rows() {
            return sorted.into_iter().for_each(|(key, value)| _ = self.insert(key, value));
        }
        let (mut rows, recent) = (TableRows::with_capacity(sorted.len()), std::mem::take(&mut self.recent));
        let sorted = sorted.into_iter().map(|(key, value)| (key, Some(value)));
        for (key, value) in sorted.merge_join_by(recent, |new, old| new.0.cmp(&old.0)).map(EitherOrBoth::into_left) {
            rows.encode(key.to_bits(), &value).unwrap_or_else(|error| unfit(error));
        }
        self.stored.store(&rows, rows.len());
        (self.stored_last, self.len) = (self.stored.last_key().map(K::from_bits), self.len + new_count);
    }

    /// Removes a key that it holds, which spares a search.
    pub(crate) fn remove_held(&mut self, key: K) {
        match self.place(key) {
            _ if self.first_key() == Some(key) => return self.remove_first(key),
            Ok(place) if Some(key) > self.stored_last => _ = self.recent.remove(place),
            _ => {
                let place = self.bring(key, |_, _| None);
                self.recent[place].1 = None;
            }
        }
        self.len -= 1;
    }

    /// Given [`first_key`](Self::first_key). It decodes nothing.
    #[inline]
    pub(crate) fn remove_first(&mut self, key: K) {
        self.len -= 1;
        self.recent.pop_front_if(|row| row.0 == key);
        if self.stored_last.is_some() {
            self.remove_first_stored(key);
        }
    }

    fn remove_first_stored(&mut self, key: K) {
        self.stored.remove_least(key.to_bits());
        while let Some(key) = self.first_key().filter(|_| self.begins_with_tombstone()) {
            self.recent.pop_front_if(|row| row.0 == key);
            self.stored.remove_least(key.to_bits());
        }
        // It stays while there are tombstones, which only this removes.
        self.stored_last.take_if(|last| self.stored.is_empty() && self.recent.front().is_none_or(|row| row.0 > *last));
    }

    fn begins_with_tombstone(&self) -> bool {
        match (self.recent.front(), self.stored.first()) {
            (Some((key, value)), stored) if stored.is_none_or(|found| key.to_bits() <= found.key) => value.is_none(),
            (_, stored) => stored.is_some_and(Found::is_tombstone),
        }
    }

    #[inline]
    fn place(&self, key: K) -> Result<usize, usize> {
        match self.recent.back() {
            Some(&(last, _)) if last == key => Ok(self.recent.len() - 1),
            Some(&(last, _)) if last > key => self.recent.binary_search_by_key(&key, |row| row.0),
            _ => Err(self.recent.len()),
        }
    }

    #[inline]
    fn get_stored(&self, key: K) -> Option<V> {
        self.stored_last.filter(|&last| key <= last)?;
        decode_value(self.stored.get(key.to_bits())?)
    }

    /// Brings a row into the changing part, as a tombstone if there is none, and gives its place.
    #[inline]
    fn bring(&mut self, key: K, find: impl FnOnce(&Self, K) -> Option<V>) -> usize {
        self.place(key).unwrap_or_else(|place| {
            self.make_room(self.is_beyond(key));
            let (row, end) = ((key, find(self, key)), self.recent.len());
            if place < end {
                self.recent.insert(place, row)
            } else {
                self.recent.push_back(row)
            }
            place.min(end)
        })
    }

    /// Comes before a new row, not after it, so that the chunks are the same however many steps then change the row.
    #[inline(always)]
    fn make_room(&mut self, is_at_end: bool) {
        if self.recent.len() >= self.room.into() {
            self.store_if_full(is_at_end);
        }
    }

    /// How many are stored at a time.
    fn usual_rows(&self) -> usize {
        self.len.isqrt().clamp(RECENT_ROWS[0], RECENT_ROWS[1]).min(rows_max())
    }

    #[inline(never)]
    fn store_if_full(&mut self, is_at_end: bool) {
        let (rows_max, usual_rows) = (rows_max(), self.usual_rows());
        if self.room > 0 && !is_at_end && self.recent.len() < usual_rows {
            return;
        }
        if !self.recent.is_empty() {
            let mut rows = TableRows::with_capacity(self.recent.len());
            for (key, value) in &self.recent {
                rows.encode(key.to_bits(), value).unwrap_or_else(|error| unfit(error));
            }
            self.stored.store(&rows, usual_rows);
            self.recent.clear();
            self.stored_last = self.stored.last_key().map(K::from_bits);
        }
        let [least, most] = APPENDED_ROWS;
        let drawn = self.stored.pages().next_back().map_or(0, |page| page.chunk.hash() as u32) ^ stagger();
        self.room = (most - drawn as usize % (most - least + 1)).min(rows_max) as u16;
    }
}

impl<V: Row> Table<(u64, u32), V> {
    /// For several values of one key, such as a time: adds this one after those that the key has.
    #[inline]
    pub fn push(&mut self, key: u64, value: V) {
        self.insert(self.next_place(key), value);
    }

    #[inline]
    pub(crate) fn next_place(&self, key: u64) -> (u64, u32) {
        let last = if self.is_beyond((key, 0)) { None } else { self.at_or_before((key, u32::MAX)) };
        (key, last.filter(|(last, _)| last.0 == key).map_or(0, |((_, number), _)| number + 1))
    }
}

#[inline]
fn decode<K: Key, V: Row>(found: Found) -> Option<(K, V)> {
    Some((K::from_bits(found.key), decode_value(found)?))
}

#[inline]
fn decode_value<V: Row>(found: Found) -> Option<V> {
    found.read(|value| postcard::from_bytes(value).unwrap_or_else(|error| unfit(error)))
}

#[cold]
fn unfit(error: postcard::Error) -> ! {
    panic!("a table cannot hold this type, since postcard cannot: {error}")
}

impl<K: Key, V: Row> FromIterator<(K, V)> for Table<K, V> {
    fn from_iter<I: IntoIterator<Item = (K, V)>>(rows: I) -> Self {
        let mut table = Self::default();
        rows.into_iter().for_each(|(key, value)| _ = table.insert(key, value));
        table
    }
}

impl<K: Key + fmt::Debug, V: Row + fmt::Debug> fmt::Debug for Table<K, V> {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.debug_map().entries(self.iter()).finish()
    }
}

/// Keys in the changing part are saved as the difference of each step from the one before, which is mostly 0 for times.
struct KeySteps {
    bits: u128,
    step: u128,
}

/// The first key of the changing part, its rows, the stored part, its last key, the length and the room.
/// This is part of the shape of users' states, so it must not change.
type SavedTable<K, V> = (Option<K>, Vec<(i128, Option<V>)>, TableLevels, Option<K>, usize, u16);

impl<K: Key, V: Row> Serialize for Table<K, V> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        struct Recent<'a, K, V>(&'a VecDeque<(K, Option<V>)>);

        impl<K: Key, V: Row> Serialize for Recent<'_, K, V> {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                let mut last = KeySteps { bits: self.0.front().map_or(0, |row| row.0.to_bits()), step: 0 };
                serializer.collect_seq(self.0.iter().map(|(key, value)| {
                    let next = KeySteps { bits: key.to_bits(), step: key.to_bits() - last.bits };
                    (next.step.wrapping_sub(std::mem::replace(&mut last, next).step) as i128, value)
                }))
            }
        }

        let first = self.recent.front().map(|row| row.0);
        (first, Recent(&self.recent), &self.stored, self.stored_last, self.len, self.room).serialize(serializer)
    }
}

impl<'de, K: Key, V: Row> Deserialize<'de> for Table<K, V> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (first, rows, stored, stored_last, len, room) = SavedTable::<K, V>::deserialize(deserializer)?;
        TableRest(rows, stored, stored_last, len, room).after(first)
    }
}

/// A [`SavedTable`] without its first key.
#[derive(Deserialize)]
pub(crate) struct TableRest<K, V>(Vec<(i128, Option<V>)>, TableLevels, Option<K>, usize, u16);

impl<K: Key, V> TableRest<K, V> {
    pub fn after<E: serde::de::Error>(self, first: Option<K>) -> Result<Table<K, V>, E> {
        let Self(rows, stored, stored_last, len, room) = self;
        let mut last = KeySteps { bits: first.map_or(0, K::to_bits), step: 0 };
        let row = |(difference, value): (i128, _)| {
            last.step = last.step.wrapping_add(difference as u128);
            last.bits = last.bits.wrapping_add(last.step);
            (K::from_bits(last.bits), value)
        };
        let recent: VecDeque<_> = rows.into_iter().map(row).collect();
        if !recent.iter().is_sorted_by(|one, next| one.0 < next.0) {
            return Err(E::custom("a table's keys do not rise"));
        }
        Ok(Table { recent, stored, stored_last, len, room })
    }
}
