//! A row for each key of one part, held ready for use.
#![expect(clippy::disallowed_types, reason = "only the thread that runs a map saves it")]

use super::layers::{Layers, SavedRows};
use super::ranks::Layer;
use crate::storage::row_map::RowMap;
use crate::types::append::append;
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

/// For an owner that saves a part of each row here, and the rest in its own way. It must close the map for each
/// checkpoint, and must not serialize it.
impl<T: Clone> KeyMap<T> {
    /// Those that have been opened for a change since it was closed, rising.
    pub(crate) fn changed_keys(&self) -> Vec<u64> {
        let changed = self.0.as_ref().and_then(|rows| rows.saved().changed_keys().map(<[u64]>::to_vec));
        changed.unwrap_or_else(|| self.keys().collect())
    }

    /// So that the next layer has all rows.
    pub(crate) fn forget_layers(&mut self) {
        *self.rows_mut().saved = Layers::default();
    }

    /// For changes of what is not saved here.
    pub(crate) fn unsaved_mut(&mut self) -> &mut RowMap<T> {
        self.rows_mut().all
    }

    pub(crate) fn close<S: Serialize>(&mut self, part: impl Fn(&T) -> &S) -> postcard::Result<()> {
        let RowsMut { all, saved } = self.rows_mut();
        saved.push_ranked(&SavedRows(all, |row: &T, out: &mut Vec<u8>| append(out, part(row))))
    }

    /// `None` if it has changed since it was closed, or if only one key is to be saved.
    pub(crate) fn closed_layers(&self) -> Option<Vec<Layer>> {
        self.0.as_ref().filter(|_| ONLY_KEY.get().is_none())?.saved().current().map(<[Layer]>::to_vec)
    }
}

impl<T> KeyMap<T> {
    /// Makes each row of what was saved of it.
    pub(crate) fn open<S: DeserializeOwned>(layers: Vec<Layer>, row_of: impl Fn(S) -> T) -> postcard::Result<Self> {
        let (layers, all) = Layers::open(layers, row_of)?;
        Ok(Self((all.len() > 0).then(|| MapRows { all, saved: layers.into() }.into())))
    }

    /// Whole rows, whatever its own layers have. It leaves no trace.
    pub(crate) fn all_in_one(&self) -> postcard::Result<Vec<Layer>>
    where
        T: Serialize,
    {
        match (&self.0, ONLY_KEY.get()) {
            (None, _) => Ok(Vec::new()),
            (Some(rows), Some(key)) => Layers::all_in_one(&SavedRows::whole(&rows.only(key, |row| row))),
            (Some(rows), None) => Layers::all_in_one(&SavedRows::whole(&rows.all)),
        }
    }
}

impl<T: Serialize> Serialize for KeyMap<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let layers = match self.0.as_deref().filter(|_| ONLY_KEY.get().is_none()) {
            Some(rows) => rows.saved().save(&SavedRows::whole(&rows.all)),
            None => self.all_in_one(),
        };
        SavedLayers { layers: layers.map_err(S::Error::custom)? }.serialize(serializer)
    }
}

impl<'de, T: DeserializeOwned> Deserialize<'de> for KeyMap<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Self::open(SavedLayers::deserialize(deserializer)?.layers, |row| row).map_err(D::Error::custom)
    }
}

/// A user's state may hold a map, and its shape has these names.
#[derive(Serialize, Deserialize)]
#[serde(rename = "Layers")]
struct SavedLayers {
    layers: Vec<Layer>,
}

#[cfg(test)]
mod tests {
    use super::super::layers::for_checkpoint;
    use super::*;
    use crate::storage::chunk::{scoped, set_chunk_bytes};
    use crate::{Chunk, RuleSet};
    use rand::{Rng, SeedableRng};
    use rand_xoshiro::Xoshiro256PlusPlus;
    use std::collections::BTreeMap;

    type Saved = (Vec<u8>, Vec<Chunk>);

    fn save<T: Serialize>(map: &KeyMap<T>, checkpoint: Option<RuleSet>) -> Saved {
        let mut saved = Default::default();
        for_checkpoint(checkpoint, || saved = scoped(&[], || postcard::to_stdvec(map).unwrap()));
        saved
    }

    fn restore((root, chunks): &Saved) -> postcard::Result<KeyMap<Vec<u8>>> {
        scoped(chunks, || postcard::from_bytes(root)).0
    }

    #[test]
    fn a_twin_that_starts_from_any_checkpoint_has_the_same_rows_and_saves_the_same_bytes() {
        [(1200, 55), (0, 55), (150, 0), (0, 20)].into_iter().for_each(|(raised_at, shift)| play(raised_at, shift));
    }

    fn play(raised_at: usize, shift: u32) {
        set_chunk_bytes(256);
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(1);
        let restore = |saved: &Saved| restore(saved).unwrap();
        let (mut map, mut twin, mut model) = (KeyMap::default(), KeyMap::default(), BTreeMap::new());
        for round in 0..1200 {
            let rules = Some(if round < raised_at { RuleSet::Six } else { RuleSet::Seven });
            let shared = (round % 3 == 0).then(|| (map.clone(), save(&map, None), model.clone()));
            // It fills and empties by turns.
            for _ in 0..rng.random_range(0..1 << (round % 7)) {
                let key = rng.random_range(0..300) << shift;
                let row = Vec::from_iter((0..rng.random_range(0..12)).map(|_| u8::from(rng.random_ratio(1, 6))));
                let old = match round / 300 % 2 == 0 && rng.random_ratio(3, 4) {
                    true => [model.insert(key, row.clone()), map.insert(key, row.clone()), twin.insert(key, row)],
                    false => [model.remove(&key), map.remove(key), twin.remove(key)],
                };
                assert!(old[0] == old[1] && old[0] == old[2]);
            }
            let (aside, saved) = (save(&map, None), save(&map, rules));
            assert_eq!(save(&twin, rules), saved);
            for restored in [&aside, &saved].map(restore) {
                assert_eq!(BTreeMap::from_iter(restored.iter().map(|(key, row)| (key, row.clone()))), model);
            }
            if let Some((clone, bytes, rows)) = shared {
                assert_eq!(BTreeMap::from_iter(clone.iter().map(|(key, row)| (key, row.clone()))), rows);
                assert_eq!(save(&clone, None), bytes);
            }
            if rng.random_ratio(1, 5) {
                twin = restore(&saved);
            }
        }
    }

    #[test]
    fn so_does_one_that_starts_where_the_map_was_empty_and_not_saved() {
        let (mut map, mut twin) = (KeyMap::default(), KeyMap::default());
        map.insert(1, 1);
        save(&map, Some(RuleSet::Seven));
        map.remove(1);
        map.insert(2, 2);
        twin.insert(2, 2);
        assert_eq!(save(&map, Some(RuleSet::Seven)), save(&twin, Some(RuleSet::Seven)));
    }

    #[test]
    fn damaged_layers_are_refused_or_can_be_saved_again() {
        let (mut rng, mut map) = (Xoshiro256PlusPlus::seed_from_u64(1), KeyMap::default());
        for round in 0..40 {
            (0..30).for_each(|_| _ = map.insert(rng.random_range(0..60 + round), vec![round as u8, rng.random(), 7]));
            map.remove(round);
            let saved = save(&map, Some(RuleSet::Seven));
            for _ in 0..100 {
                let (root, mut chunks) = saved.clone();
                let place = rng.random_range(0..chunks.len());
                let mut bytes = chunks[place].bytes().to_vec();
                let at = rng.random_range(0..bytes.len());
                bytes[at] = rng.random();
                chunks[place] = Chunk::new(bytes.into());
                if let Ok(mut damaged) = restore(&(root, chunks)) {
                    damaged.insert(rng.random_range(0..99), vec![]);
                    save(&damaged, Some(RuleSet::Seven));
                }
            }
        }
    }

    /// The bytes of all rows, and those that saves write while each row changes three times.
    fn written(rules: RuleSet, saves_in_a_round: usize, is_random: bool) -> [usize; 2] {
        let (mut rng, mut map) = (Xoshiro256PlusPlus::seed_from_u64(1), KeyMap::default());
        let keys = Vec::from_iter((0..16_000).map(|_| rng.random::<u64>()));
        let mut set = |map: &mut KeyMap<_>, key, is_random| {
            let key = if is_random { keys[rng.random_range(0..keys.len())] } else { key };
            map.insert(key, (u64::MAX, rng.random::<u16>(), u64::MAX))
        };
        keys.iter().for_each(|&key| _ = set(&mut map, key, false));
        let bytes_of = |chunks: &[Chunk]| chunks.iter().map(Chunk::len).sum::<usize>();
        let (mut last, mut written) = (save(&map, Some(rules)).1, 0);
        let whole = bytes_of(&last);
        assert!(whole < 15 * keys.len(), "{whole}");
        for some in keys.chunks(keys.len() / saves_in_a_round).cycle().take(3 * saves_in_a_round) {
            some.iter().for_each(|&key| _ = set(&mut map, key, is_random));
            let (root, chunks) = save(&map, Some(rules));
            written += root.len() + chunks.iter().filter(|it| !last.contains(it)).map(Chunk::len).sum::<usize>();
            assert!(bytes_of(&chunks) < 2 * whole + whole / 8);
            last = chunks;
        }
        [whole, written]
    }

    #[test]
    fn scattered_changes_cost_a_few_times_their_own_bytes() {
        let [whole, written] = written(RuleSet::Six, 100, false);
        assert!(written < 4 * 3 * whole, "{written} for three times {whole}");
    }

    #[test]
    fn a_ranked_row_is_written_without_its_key_and_about_once() {
        // A row has three bytes of its own.
        for (saves_in_a_round, is_random, bytes_max) in [(1, false, 6), (10, false, 6), (10, true, 8), (100, true, 16)]
        {
            let [_, written] = written(RuleSet::Seven, saves_in_a_round, is_random);
            assert!(written < 3 * 16_000 * bytes_max, "{written} with {saves_in_a_round} saves, {is_random}");
        }
    }
}
