//! How a [`KeyMap`](crate::engine::keyed::KeyMap) is saved: all its rows, and above them layers of those that have changed since.
//!
//! So a checkpoint costs what has changed, however that is scattered. The layers follow from the keys that were changed
//! between one checkpoint and the next, so twins have the same, whichever checkpoints they started from. From version 7
//! on, a checkpoint makes them [ranked](super::ranks). See `journal/saving-keys.md`.

use crate::storage::chunk::{chunk_bytes, unscoped};
use crate::storage::ranks::{EachRow, Layer, ROWS_MIN, Ranks, RowSource};
use crate::storage::row_list::RowList;
use crate::storage::row_map::RowMap;
use crate::types::append::append;
use crate::{Chunk, RuleSet};
use postcard::{Error, Result};
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::cell::Cell;

/// So many layers of like size are joined.
const FAN_IN: usize = 8;

thread_local! {
    static CHECKPOINT: Cell<Option<RuleSet>> = const { Cell::new(None) };
}

/// Given the rules of a checkpoint, the maps that this work saves keep their new layers. Any other save leaves no trace,
/// since a twin need not make it.
pub(crate) fn for_checkpoint(rule_set: Option<RuleSet>, work: impl FnOnce()) {
    struct Leave;
    impl Drop for Leave {
        fn drop(&mut self) {
            CHECKPOINT.set(None);
        }
    }
    let _leave = Leave;
    CHECKPOINT.set(rule_set);
    work();
}

/// Of the last checkpoint.
#[derive(Clone, Debug, Default)]
pub(crate) struct Layers {
    /// The lowest first. Without any, the next save writes all rows.
    layers: Vec<Layer>,
    ranks: Option<Box<Ranks>>,
    /// The keys that may have changed since, some of them more than once.
    changed: Vec<u64>,
}

/// A map's rows, of each of which a function saves what it likes.
pub(super) struct SavedRows<'a, T, F>(pub &'a RowMap<T>, pub F);

impl<T, F: Fn(&T, &mut Vec<u8>) -> Result<()>> RowSource for SavedRows<'_, T, F> {
    fn len(&self) -> usize {
        self.0.len()
    }

    fn keys(&self) -> Vec<u64> {
        let mut keys = Vec::with_capacity(self.0.len());
        keys.extend(self.0.iter().map(|(key, _)| key));
        keys.sort_unstable();
        keys
    }

    fn has(&self, key: u64) -> bool {
        self.0.get(key).is_some()
    }

    fn each(&self, keys: &[u64], each: EachRow) -> Result<()> {
        const FETCHED_TOGETHER: usize = 32;
        let mut bytes = Vec::new();
        for keys in keys.chunks(FETCHED_TOGETHER) {
            self.0.prefetch(keys.iter().copied());
            for &key in keys {
                bytes.clear();
                let row = self.0.get(key).map(|row| self.1(row, &mut bytes)).transpose()?;
                each(key, row.map(|()| &bytes[..]))?;
            }
        }
        Ok(())
    }
}

impl<'a, T: Serialize> SavedRows<'a, T, ()> {
    pub fn whole(rows: &'a RowMap<T>) -> impl RowSource {
        SavedRows(rows, |row: &T, out: &mut Vec<u8>| append(out, row))
    }
}

impl Layers {
    #[inline]
    pub fn note(&mut self, key: u64) {
        if !self.layers.is_empty() {
            match self.changed.len() < self.changed.capacity() {
                true => self.changed.push(key),
                false => self.note_beyond_room(key),
            }
        }
    }

    /// So many different keys are about to change.
    pub fn expect(&mut self, count: usize) {
        match self.are_outdated_by(count) {
            true => *self = Self::default(),
            false => self.changed.reserve(if self.layers.is_empty() { 0 } else { count }),
        }
    }

    /// Whether so many changed keys have the next save write all rows.
    fn are_outdated_by(&self, count: usize) -> bool {
        self.ranks.is_none() && self.layers.first().is_some_and(|all| 2 * count >= all.len)
    }

    #[cold]
    fn note_beyond_room(&mut self, key: u64) {
        self.changed.push(key);
        self.sort_changed();
        self.changed.reserve_exact(self.changed.len());
        self.changed.shrink_to(2 * self.changed.len());
    }

    fn sort_changed(&mut self) {
        self.changed.sort();
        self.changed.dedup();
        if self.are_outdated_by(self.changed.len()) {
            *self = Self::default();
        }
    }

    /// Rising. `None` if any may have.
    pub fn changed_keys(&mut self) -> Option<&[u64]> {
        self.sort_changed();
        (!self.layers.is_empty()).then_some(&self.changed)
    }

    /// `None` if a row may have changed since the last checkpoint.
    pub fn current(&self) -> Option<&[Layer]> {
        (!self.layers.is_empty() && self.changed.is_empty()).then_some(&self.layers)
    }

    /// Gives those that have these rows.
    pub(super) fn save(&mut self, rows: &dyn RowSource) -> Result<Vec<Layer>> {
        match CHECKPOINT.get() {
            _ if self.current().is_some() => {}
            Some(rule_set) if rule_set >= RuleSet::Seven => self.push_ranked(rows)?,
            Some(_) => unscoped(|| self.push(rows))?,
            None => return Self::all_in_one(rows),
        }
        Ok(self.layers.clone())
    }

    pub(super) fn all_in_one(rows: &dyn RowSource) -> Result<Vec<Layer>> {
        let mut new = Self::default();
        unscoped(|| new.push(rows))?;
        Ok(new.layers)
    }

    pub(super) fn push_ranked(&mut self, rows: &dyn RowSource) -> Result<()> {
        self.sort_changed();
        let Self { mut layers, ranks, changed } = std::mem::take(self);
        // An empty map is restored without its layers.
        if rows.len() > 0 {
            let ranks = unscoped(|| Ranks::push(ranks, &mut layers, &changed, rows))?;
            (self.layers, self.ranks) = (layers, Some(ranks));
        }
        Ok(())
    }

    fn push(&mut self, all: &dyn RowSource) -> Result<()> {
        self.sort_changed();
        // Likewise.
        let kept = if all.len() == 0 || self.ranks.take().is_some() { 0 } else { self.kept_count() };
        let (mut keys, joined) = (std::mem::take(&mut self.changed), self.layers.split_off(kept));
        if kept == 0 {
            keys = all.keys();
        } else {
            let mut note = |key, _: Option<&[u8]>| {
                keys.push(key);
                Ok(())
            };
            joined.iter().try_for_each(|layer| read(layer, &mut note))?;
            keys.sort();
            keys.dedup();
        }
        let (mut list, mut chunks) = (RowList::default(), Vec::new());
        all.each(&keys, &mut |key, row| {
            list.push(key, row)?;
            if list.bytes.len() >= chunk_bytes() || Some(&key) == keys.last() {
                chunks.push(Chunk::new(bytes::Bytes::copy_from_slice(&std::mem::take(&mut list).bytes)));
            }
            Ok(())
        })?;
        self.layers.extend(Some(Layer { len: keys.len(), chunks }).filter(|layer| layer.len > 0));
        Ok(())
    }

    /// How many layers the changed keys, and the layers above them, have not outgrown.
    fn kept_count(&self) -> usize {
        let mut above = self.changed.len() + self.layers.iter().map(|layer| layer.len).sum::<usize>();
        let bears_them = |&(place, layer): &(usize, &Layer)| {
            above -= layer.len;
            layer.len >= ROWS_MIN && above < layer.len * if place == 0 { 1 } else { FAN_IN - 1 }
        };
        self.layers.iter().enumerate().take_while(bears_them).count()
    }

    /// With their rows, each of which is made of what was saved of it.
    pub fn open<S: DeserializeOwned, T>(layers: Vec<Layer>, row_of: impl Fn(S) -> T) -> Result<(Self, RowMap<T>)> {
        let mut all = RowMap::default();
        let lowest = layers.first().map(|it| (it.len, it.chunks.iter().map(Chunk::len).sum::<usize>()));
        let len = Ranks::count_in(&layers).or(lowest.map(|(len, bytes)| len.min(bytes))).unwrap_or(0);
        all.make_room(len + len / 8);
        let put = &mut |key, row: Option<&[u8]>| {
            match row {
                Some(row) => all.insert(key, row_of(postcard::from_bytes(row)?)),
                None => all.remove(key),
            };
            Ok(())
        };
        let ranks = unscoped(|| match Ranks::count_in(&layers) {
            Some(_) => Ranks::open(&layers, put).map(Some),
            None => layers.iter().try_for_each(|layer| read(layer, &mut *put)).map(|()| None),
        })?;
        Ok((Self { layers, ranks, changed: Vec::new() }, all))
    }
}

/// Of a layer that is not ranked. Each of its chunks is a [`RowList`].
fn read(layer: &Layer, mut each: impl FnMut(u64, Option<&[u8]>) -> Result<()>) -> Result<()> {
    let mut len = 0;
    for chunk in layer.chunks.iter().map(Chunk::bytes) {
        RowList::read(&chunk, |key, row| each(key, row).map(|()| len += 1))?;
    }
    if len == layer.len { Ok(()) } else { Err(Error::DeserializeBadEncoding) }
}
