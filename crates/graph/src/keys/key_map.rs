//! A row for each key of one part, held ready for use.
#![expect(clippy::disallowed_types, reason = "the lock holds only a cache of what was saved")]

use crate::Chunk;
use crate::chunk::{chunk_bytes, unscoped};
use crate::row_map::{RowMap, mix};
use serde::de::{DeserializeOwned, Error as _};
use serde::ser::Error as _;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

/// A hash map, which clones share until one is written to. A save encodes only the pages that have changed.
///
/// A key's hash and the map's length give its page, so the saved bytes depend on the rows and not on their history.
#[derive(Debug)]
pub struct KeyMap<T>(Option<Arc<Rows<T>>>);

#[derive(Debug)]
struct Rows<T> {
    all: RowMap<T>,
    saved: Mutex<Saved>,
}

/// The pages of the last save, which are a power of two.
#[derive(Clone, Debug, Default)]
struct Saved {
    pages: Vec<Chunk>,
    /// A bit for each that has changed since.
    stale: Vec<u64>,
}

#[inline]
fn page_of(key: u64, count: usize) -> usize {
    (mix(key, 1) >> 32) as usize & (count - 1)
}

fn page_count(len: usize) -> usize {
    const ROW_BYTES: usize = 256;
    if len == 0 { 0 } else { len.div_ceil((chunk_bytes() / ROW_BYTES).max(2)).next_power_of_two() }
}

impl Saved {
    fn of(pages: Vec<Chunk>) -> Self {
        Self { stale: vec![0; pages.len().div_ceil(64)], pages }
    }

    fn is_stale(&self, page: usize) -> bool {
        self.stale[page / 64] >> (page % 64) & 1 == 1
    }
}

impl<T> Rows<T> {
    fn saved(&self) -> MutexGuard<'_, Saved> {
        self.saved.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl<T: Clone> Clone for Rows<T> {
    fn clone(&self) -> Self {
        Self { all: self.all.clone(), saved: self.saved().clone().into() }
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
    pub(crate) fn prefetch(&self, keys: impl Iterator<Item = u64>) {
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
    saved: &'a mut Saved,
}

impl<'a, T> RowsMut<'a, T> {
    #[inline]
    pub fn get(&self, key: u64) -> Option<&T> {
        self.all.get(key)
    }

    /// For a change of this key.
    #[inline]
    pub fn at(&mut self, key: u64) -> &mut RowMap<T> {
        let Saved { pages, stale } = self.saved;
        if !pages.is_empty() {
            let page = page_of(key, pages.len());
            stale[page / 64] |= 1 << (page % 64);
        }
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
        let new = || Arc::new(Rows { all: RowMap::default(), saved: Mutex::default() });
        let Rows { all, saved } = Arc::make_mut(self.0.get_or_insert_with(new));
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
        let Some(rows) = &self.0 else { return Vec::<Chunk>::new().serialize(serializer) };
        let (count, mut saved) = (page_count(rows.all.len()), rows.saved());
        let is_kept = |page| saved.pages.len() == count && !saved.is_stale(page);
        let mut stale = Vec::from_iter((0..count).map(|page| (!is_kept(page)).then(Vec::new)));
        let has_changed = stale.iter().any(Option::is_some);
        for (key, row) in self.unordered().take_while(|_| has_changed) {
            stale[page_of(key, count)].iter_mut().for_each(|page| page.push((key, row)));
        }
        let encode = |(page, rows): (usize, Option<Vec<(u64, &T)>>)| {
            let Some(mut rows) = rows else { return Ok(saved.pages[page].clone()) };
            rows.sort_unstable_by_key(|&(key, _)| key);
            unscoped(|| postcard::to_stdvec(&rows)).map(|bytes| Chunk::new(bytes.into_boxed_slice().into()))
        };
        let pages = stale.into_iter().enumerate().map(encode).collect::<Result<_, _>>().map_err(S::Error::custom)?;
        *saved = Saved::of(pages);
        saved.pages.serialize(serializer)
    }
}

impl<'de, T: DeserializeOwned> Deserialize<'de> for KeyMap<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (pages, mut all) = (Vec::<Chunk>::deserialize(deserializer)?, RowMap::default());
        if !pages.is_empty() && !pages.len().is_power_of_two() {
            return Err(D::Error::custom("the pages of a map of keys are no power of two"));
        }
        let decode = |page: &Chunk| unscoped(|| postcard::from_bytes::<Vec<(u64, T)>>(&page.bytes()));
        let rows = pages.iter().map(decode).collect::<Result<Vec<_>, _>>().map_err(D::Error::custom)?;
        let len: usize = rows.iter().map(Vec::len).sum();
        all.make_room(len + len / 8);
        rows.into_iter().flatten().for_each(|(key, row)| _ = all.insert(key, row));
        Ok(Self((len > 0).then(|| Rows { all, saved: Saved::of(pages).into() }.into())))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::chunk::{scoped, set_chunk_bytes};
    use rand::{Rng, SeedableRng};
    use std::collections::BTreeMap;

    #[test]
    fn it_is_a_map_whose_bytes_forget_its_history() {
        set_chunk_bytes(1024);
        let save = |map: &KeyMap<i16>| scoped(&[], || postcard::to_stdvec(map).unwrap());
        let (mut map, mut model) = (KeyMap::default(), BTreeMap::new());
        let mut rng = rand_xoshiro::Xoshiro256PlusPlus::seed_from_u64(1);
        for _ in 0..5000 {
            let (key, frozen, before) = (rng.random_range(0..40), map.clone(), save(&map));
            match rng.random::<bool>().then(|| rng.random()) {
                Some(row) => assert_eq!(map.insert(key, row), model.insert(key, row)),
                None => assert_eq!(map.remove(key), model.remove(&key)),
            }
            assert_eq!(save(&frozen), before);
            let mut sorted = KeyMap::default();
            model.iter().for_each(|(&key, &row)| *sorted.entry(key) = row);
            let (root, chunks) = save(&map);
            let restored: KeyMap<i16> = scoped(&chunks, || postcard::from_bytes(&root).unwrap()).0;
            assert_eq!(BTreeMap::from_iter(restored.iter().map(|(key, &row)| (key, row))), model);
            assert_eq!((restored.len(), (root, chunks)), (map.len(), save(&sorted)));
        }
    }
}
