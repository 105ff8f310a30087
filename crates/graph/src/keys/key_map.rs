//! A row for each key of one part, held ready for use.

use crate::Chunk;
use crate::chunk::{chunk_bytes, unscoped};
use serde::de::{DeserializeOwned, Error as _};
use serde::ser::Error as _;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::sync::{Arc, OnceLock};

/// A sorted map in pages, which clones share until one is written to. A save encodes only the pages that have changed.
///
/// A key's hash says whether a page begins with it, so the saved bytes depend on the rows and not on their history.
#[derive(Debug)]
pub struct KeyMap<T> {
    /// The first key of each page.
    firsts: Vec<u64>,
    pages: Vec<Arc<Page<T>>>,
    len: usize,
}

#[derive(Debug)]
struct Page<T> {
    keys: Vec<u64>,
    rows: Vec<T>,
    saved: OnceLock<Chunk>,
}

impl<T: Clone> Clone for Page<T> {
    fn clone(&self) -> Self {
        Self::new(self.keys.clone(), self.rows.clone())
    }
}

impl<T> Page<T> {
    fn new(keys: Vec<u64>, rows: Vec<T>) -> Self {
        Self { keys, rows, saved: OnceLock::new() }
    }
}

fn begins_a_page(key: u64) -> bool {
    const ROW_BYTES: usize = 256;
    xxhash_rust::xxh3::xxh3_64_with_seed(&key.to_le_bytes(), 1)
        .is_multiple_of((chunk_bytes() / ROW_BYTES).max(2) as u64)
}

impl<T> Default for KeyMap<T> {
    fn default() -> Self {
        Self { firsts: Vec::new(), pages: Vec::new(), len: 0 }
    }
}

impl<T> Clone for KeyMap<T> {
    fn clone(&self) -> Self {
        Self { firsts: self.firsts.clone(), pages: self.pages.clone(), len: self.len }
    }
}

impl<T> KeyMap<T> {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// The page that has the key or lies around it, and the key's place there.
    #[inline]
    fn find(&self, key: u64) -> (usize, Result<usize, usize>) {
        let page = self.firsts.partition_point(|&first| first <= key).saturating_sub(1);
        (page, self.pages.get(page).map_or(Err(0), |page| page.keys.binary_search(&key)))
    }

    #[inline]
    pub fn get(&self, key: u64) -> Option<&T> {
        let (page, place) = self.find(key);
        place.ok().map(|place| &self.pages[page].rows[place])
    }

    /// Rising.
    pub fn iter(&self) -> impl Iterator<Item = (u64, &T)> {
        self.pages.iter().flat_map(|page| page.keys.iter().copied().zip(&page.rows))
    }

    pub fn keys(&self) -> impl Iterator<Item = u64> {
        self.iter().map(|(key, _)| key)
    }
}

impl<T: Clone> KeyMap<T> {
    #[inline]
    fn open(&mut self, page: usize) -> &mut Page<T> {
        let page = Arc::make_mut(&mut self.pages[page]);
        page.saved.take();
        page
    }

    #[inline]
    pub fn get_mut(&mut self, key: u64) -> Option<&mut T> {
        let (page, place) = self.find(key);
        place.ok().map(|place| &mut self.open(page).rows[place])
    }

    #[inline]
    pub fn entry(&mut self, key: u64) -> &mut T
    where
        T: Default,
    {
        let (page, place) = match self.find(key) {
            (page, Ok(place)) => (page, place),
            (page, Err(place)) => self.add(page, place, key, T::default()),
        };
        &mut self.open(page).rows[place]
    }

    pub fn insert(&mut self, key: u64, row: T) -> Option<T> {
        match self.find(key) {
            (page, Ok(place)) => Some(std::mem::replace(&mut self.open(page).rows[place], row)),
            (page, Err(place)) => {
                self.add(page, place, key, row);
                None
            }
        }
    }

    fn add(&mut self, page: usize, place: usize, key: u64, row: T) -> (usize, usize) {
        self.len += 1;
        if place == 0 && self.firsts.first().is_none_or(|&first| begins_a_page(first)) {
            self.firsts.insert(0, key);
            self.pages.insert(0, Arc::new(Page::new(vec![key], vec![row])));
            return (0, 0);
        }
        let open = self.open(page);
        open.keys.insert(place, key);
        open.rows.insert(place, row);
        if place == 0 || !begins_a_page(key) {
            self.firsts[page] = open.keys[0];
            return (page, place);
        }
        let next = Page::new(open.keys.split_off(place), open.rows.split_off(place));
        open.keys.shrink_to_fit();
        open.rows.shrink_to_fit();
        self.firsts.insert(page + 1, key);
        self.pages.insert(page + 1, Arc::new(next));
        (page + 1, 0)
    }

    pub fn remove(&mut self, key: u64) -> Option<T> {
        let (page, Ok(place)) = self.find(key) else { return None };
        self.len -= 1;
        let open = self.open(page);
        open.keys.remove(place);
        let (row, first) = (open.rows.remove(place), open.keys.first().copied());
        match first {
            Some(first) if place > 0 || page == 0 => self.firsts[page] = first,
            _ => {
                self.firsts.remove(page);
                let rest = Arc::unwrap_or_clone(self.pages.remove(page));
                if first.is_some() {
                    let before = self.open(page - 1);
                    before.keys.extend(rest.keys);
                    before.rows.extend(rest.rows);
                }
            }
        }
        Some(row)
    }
}

impl<T: Serialize> Serialize for KeyMap<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        for Page { keys, rows, saved } in
            self.pages.iter().map(|page| &**page).filter(|page| page.saved.get().is_none())
        {
            let bytes = unscoped(|| postcard::to_stdvec(&(keys, rows))).map_err(S::Error::custom)?;
            _ = saved.set(Chunk::new(bytes.into()));
        }
        serializer.collect_seq(self.pages.iter().map(|page| page.saved.get().expect("it has just been encoded")))
    }
}

impl<'de, T: DeserializeOwned> Deserialize<'de> for KeyMap<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut map = Self::default();
        for chunk in Vec::<Chunk>::deserialize(deserializer)? {
            let (keys, rows): (Vec<u64>, Vec<T>) =
                unscoped(|| postcard::from_bytes(&chunk.bytes())).map_err(D::Error::custom)?;
            let first = keys.first().filter(|_| keys.len() == rows.len());
            map.firsts.push(*first.ok_or_else(|| D::Error::custom("a page's keys do not match its rows"))?);
            map.len += keys.len();
            map.pages.push(Arc::new(Page { keys, rows, saved: chunk.into() }));
        }
        Ok(map)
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
