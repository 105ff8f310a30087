//! A row for each key of one part, held ready for use.
#![expect(clippy::disallowed_types, reason = "only the thread that runs a map saves it")]

use super::layers::Layers;
use crate::storage::row_map::RowMap;
use serde::de::{DeserializeOwned, Error as _};
use serde::ser::Error as _;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::cell::Cell;
use std::sync::{Mutex, MutexGuard, PoisonError};
use triomphe::Arc;

/// A hash map, which clones share until one is written to. A checkpoint encodes only the rows that were opened for a
/// change, so no cache may decide which those are.
#[derive(Debug)]
pub struct KeyMap<T>(Option<Arc<MapRows<T>>>);

#[derive(Debug)]
struct MapRows<T> {
    all: RowMap<T>,
    saved: Mutex<Layers>,
}

impl<T> MapRows<T> {
    fn saved(&self) -> MutexGuard<'_, Layers> {
        self.saved.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

thread_local! {
    static ONLY_KEY: Cell<Option<u64>> = const { Cell::new(None) };
}

/// The saves that this work makes of any map, and the copies that it changes, have no other key. So a question about one
/// key does not cost its whole part.
pub(crate) fn with_only_key<T>(key: u64, work: impl FnOnce() -> T) -> T {
    struct Leave;
    impl Drop for Leave {
        fn drop(&mut self) {
            ONLY_KEY.set(None);
        }
    }
    let _leave = Leave;
    ONLY_KEY.set(Some(key));
    work()
}

/// Tells which keys a save on this thread has.
pub(crate) fn saved_keys() -> impl Fn(u64) -> bool {
    let only = ONLY_KEY.get();
    move |key| only.is_none_or(|only| key == only)
}

impl<T> MapRows<T> {
    fn only<'a, R>(&'a self, key: u64, row: impl Fn(&'a T) -> R) -> RowMap<R> {
        let mut one = RowMap::default();
        self.all.get(key).into_iter().for_each(|own| _ = one.insert(key, row(own)));
        one
    }
}

impl<T: Clone> Clone for MapRows<T> {
    fn clone(&self) -> Self {
        match ONLY_KEY.get() {
            Some(key) => Self { all: self.only(key, T::clone), saved: Mutex::default() },
            None => Self { all: self.all.clone(), saved: self.saved().clone().into() },
        }
    }
}

impl<T> Default for KeyMap<T> {
    fn default() -> Self {
        Self(None)
    }
}

impl<T> Clone for KeyMap<T> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<T> KeyMap<T> {
    pub fn len(&self) -> usize {
        self.0.as_ref().map_or(0, |rows| rows.all.len())
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    #[inline]
    pub fn get(&self, key: u64) -> Option<&T> {
        self.0.as_ref()?.all.get(key)
    }

    /// See [`RowMap::prefetch`].
    #[inline]
    pub(crate) fn prefetch(&self, keys: impl Iterator<Item = u64> + Clone) {
        if let Some(rows) = &self.0 {
            rows.all.prefetch(keys);
        }
    }

    /// In an order that depends on its history.
    pub(crate) fn unordered(&self) -> impl Iterator<Item = (u64, &T)> {
        self.0.iter().flat_map(|rows| rows.all.iter())
    }

    /// Rising, which takes a sort.
    pub fn iter(&self) -> impl Iterator<Item = (u64, &T)> {
        let mut rows = Vec::from_iter(self.unordered());
        rows.sort_unstable_by_key(|&(key, _)| key);
        rows.into_iter()
    }

    pub fn keys(&self) -> impl Iterator<Item = u64> {
        self.iter().map(|(key, _)| key)
    }

    /// Costs nothing unless they are wanted.
    pub(crate) fn keys_if(&self, are_wanted: bool) -> impl Iterator<Item = u64> {
        are_wanted.then(|| self.keys()).into_iter().flatten()
    }
}

/// A map that is open for many changes.
pub(crate) struct RowsMut<'a, T> {
    all: &'a mut RowMap<T>,
    saved: &'a mut Layers,
}

impl<'a, T> RowsMut<'a, T> {
    #[inline]
    pub fn get(&self, key: u64) -> Option<&T> {
        self.all.get(key)
    }

    /// Comes before the changes of so many different keys.
    pub fn expect(&mut self, count: usize) {
        self.saved.expect(count);
    }

    /// For a change of this key.
    #[inline]
    pub fn at(&mut self, key: u64) -> &mut RowMap<T> {
        self.saved.note(key);
        self.all
    }

    #[inline]
    fn into_rows(mut self, key: u64) -> &'a mut RowMap<T> {
        self.at(key);
        self.all
    }

    #[inline]
    pub fn entry(&mut self, key: u64) -> &mut T
    where
        T: Default,
    {
        self.at(key).get_or_insert_with(key, T::default)
    }
}

impl<T: Clone> KeyMap<T> {
    #[inline]
    pub(crate) fn rows_mut(&mut self) -> RowsMut<'_, T> {
        let new = || Arc::new(MapRows { all: RowMap::default(), saved: Mutex::default() });
        let MapRows { all, saved } = Arc::make_mut(self.0.get_or_insert_with(new));
        RowsMut { all, saved: saved.get_mut().unwrap_or_else(PoisonError::into_inner) }
    }

    #[inline]
    pub fn get_mut(&mut self, key: u64) -> Option<&mut T> {
        self.get(key)?;
        self.rows_mut().into_rows(key).get_mut(key)
    }

    #[inline]
    pub fn entry(&mut self, key: u64) -> &mut T
    where
        T: Default,
    {
        self.rows_mut().into_rows(key).get_or_insert_with(key, T::default)
    }

    #[inline]
    pub fn insert(&mut self, key: u64, row: T) -> Option<T> {
        self.rows_mut().at(key).insert(key, row)
    }

    #[inline]
    pub fn remove(&mut self, key: u64) -> Option<T> {
        self.get(key)?;
        self.rows_mut().at(key).remove(key)
    }
}

impl<T: Serialize> Serialize for KeyMap<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let save = |rows: &MapRows<T>| match ONLY_KEY.get() {
            Some(key) => Layers::default().save(&rows.only(key, |row| row)),
            None => rows.saved().save(&rows.all),
        };
        let layers = self.0.as_deref().map(save).transpose();
        layers.map_err(S::Error::custom)?.unwrap_or_default().serialize(serializer)
    }
}

impl<'de, T: DeserializeOwned> Deserialize<'de> for KeyMap<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let layers = Layers::deserialize(deserializer)?;
        let all = layers.rows().map_err(D::Error::custom)?;
        Ok(Self((all.len() > 0).then(|| MapRows { all, saved: layers.into() }.into())))
    }
}

#[cfg(test)]
mod tests {
    use super::super::layers::for_checkpoint;
    use super::*;
    use crate::Chunk;
    use crate::storage::chunk::{scoped, set_chunk_bytes};
    use rand::{Rng, SeedableRng};
    use rand_xoshiro::Xoshiro256PlusPlus;
    use std::collections::BTreeMap;

    fn save<T: Serialize>(map: &KeyMap<T>, is_checkpoint: bool) -> (Vec<u8>, Vec<Chunk>) {
        let mut saved = Default::default();
        for_checkpoint(is_checkpoint, || saved = scoped(&[], || postcard::to_stdvec(map).unwrap()));
        saved
    }

    #[test]
    fn a_twin_that_starts_from_any_checkpoint_has_the_same_rows_and_saves_the_same_bytes() {
        set_chunk_bytes(256);
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(1);
        let restore = |(root, chunks): &(Vec<u8>, Vec<Chunk>)| -> KeyMap<Vec<u8>> {
            scoped(chunks, || postcard::from_bytes(root).unwrap()).0
        };
        let (mut map, mut twin, mut model) = (KeyMap::default(), KeyMap::default(), BTreeMap::new());
        for round in 0..1200 {
            let shared = (round % 3 == 0).then(|| (map.clone(), save(&map, false), model.clone()));
            // It fills and empties by turns.
            for _ in 0..rng.random_range(0..1 << (round % 7)) {
                let key = rng.random_range(0..300) << 55;
                let row = Vec::from_iter((0..rng.random_range(0..12)).map(|_| u8::from(rng.random_ratio(1, 6))));
                let old = match round / 300 % 2 == 0 && rng.random_ratio(3, 4) {
                    true => [model.insert(key, row.clone()), map.insert(key, row.clone()), twin.insert(key, row)],
                    false => [model.remove(&key), map.remove(key), twin.remove(key)],
                };
                assert!(old[0] == old[1] && old[0] == old[2]);
            }
            let (aside, saved) = (save(&map, false), save(&map, true));
            assert_eq!(save(&twin, true), saved);
            for restored in [&aside, &saved].map(restore) {
                assert_eq!(BTreeMap::from_iter(restored.iter().map(|(key, row)| (key, row.clone()))), model);
            }
            if let Some((clone, bytes, rows)) = shared {
                assert_eq!(BTreeMap::from_iter(clone.iter().map(|(key, row)| (key, row.clone()))), rows);
                assert_eq!(save(&clone, false), bytes);
            }
            if rng.random_ratio(1, 5) {
                twin = restore(&saved);
            }
        }
    }

    #[test]
    fn scattered_changes_cost_a_few_times_their_own_bytes() {
        let (mut rng, mut map) = (Xoshiro256PlusPlus::seed_from_u64(1), KeyMap::default());
        let keys = Vec::from_iter((0..16_000).map(|_| rng.random::<u64>()));
        let mut set = |map: &mut KeyMap<_>, key| map.insert(key, (u64::MAX, rng.random::<u16>(), u64::MAX));
        keys.iter().for_each(|&key| _ = set(&mut map, key));
        let bytes_of = |chunks: &[Chunk]| chunks.iter().map(Chunk::len).sum::<usize>();
        let (mut last, mut written) = (save(&map, true).1, 0);
        let whole = bytes_of(&last);
        assert!(whole < 15 * keys.len(), "{whole}");
        for some in keys.chunks(keys.len() / 100).cycle().take(300) {
            some.iter().for_each(|&key| _ = set(&mut map, key));
            let (root, chunks) = save(&map, true);
            written += root.len() + chunks.iter().filter(|it| !last.contains(it)).map(Chunk::len).sum::<usize>();
            assert!(bytes_of(&chunks) < 2 * whole + whole / 8);
            last = chunks;
        }
        assert!(written < 4 * 3 * whole, "{written} for three times {whole}");
    }
}
