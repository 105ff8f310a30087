//! How a [`KeyMap`](crate::engine::keyed::KeyMap) is saved: all its rows, and above them layers of those that have changed since.
//!
//! So a checkpoint costs what has changed, however that is scattered. The layers follow from the keys that were changed
//! between one checkpoint and the next, so twins have the same, whichever checkpoints they started from. See
//! `journal/saving-keys.md`.

use crate::Chunk;
use crate::storage::chunk::{chunk_bytes, unscoped};
use crate::storage::row_map::RowMap;
use crate::types::append::append;
use postcard::{Error, Result};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::cell::Cell;

/// So many layers of like size are joined.
const FAN_IN: usize = 8;
/// Each layer takes room in every save, so one of fewer rows bears no other.
const ROWS_MIN: usize = 16;

thread_local! {
    static IS_CHECKPOINT: Cell<bool> = const { Cell::new(false) };
}

/// The maps that this work saves keep their new layers. Any other save leaves no trace, since a twin need not make it.
pub(crate) fn for_checkpoint(is_checkpoint: bool, work: impl FnOnce()) {
    struct Leave;
    impl Drop for Leave {
        fn drop(&mut self) {
            IS_CHECKPOINT.set(false);
        }
    }
    let _leave = Leave;
    IS_CHECKPOINT.set(is_checkpoint);
    work();
}

/// Of the last checkpoint.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Layers {
    /// The lowest first. Without any, the next save writes all rows.
    layers: Vec<Layer>,
    /// The keys that may have changed since, some of them more than once.
    #[serde(skip)]
    changed: Vec<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Layer {
    len: usize,
    chunks: Vec<Chunk>,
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
        self.layers.first().is_some_and(|all| 2 * count >= all.len)
    }

    #[cold]
    fn note_beyond_room(&mut self, key: u64) {
        self.changed.push(key);
        self.sort_changed();
        self.changed.shrink_to(2 * self.changed.len());
    }

    fn sort_changed(&mut self) {
        self.changed.sort();
        self.changed.dedup();
        if self.are_outdated_by(self.changed.len()) {
            *self = Self::default();
        }
    }

    /// Gives those that have these rows.
    pub fn save<T: Serialize>(&mut self, rows: &RowMap<T>) -> Result<Self> {
        let is_current = !self.layers.is_empty() && self.changed.is_empty();
        let own = if is_current || IS_CHECKPOINT.get() { self } else { &mut Self::default() };
        if !is_current {
            unscoped(|| own.push(rows))?;
        }
        Ok(own.clone())
    }

    fn push<T: Serialize>(&mut self, all: &RowMap<T>) -> Result<()> {
        self.sort_changed();
        // An empty map is restored without its layers.
        let kept = if all.len() == 0 { 0 } else { self.kept_count() };
        let mut keys = std::mem::take(&mut self.changed);
        let (joined, mut rows) = (self.layers.split_off(kept), Vec::new());
        if kept == 0 {
            rows.reserve_exact(all.len());
            rows.extend(all.iter().map(|(key, row)| (key, Some(row))));
            rows.sort_unstable_by_key(|&(key, _)| key);
        } else {
            let mut note = |key, _: Option<&[u8]>| {
                keys.push(key);
                Ok(())
            };
            joined.iter().try_for_each(|layer| layer.read(&mut note))?;
            keys.sort();
            keys.dedup();
            all.prefetch(keys.iter().copied());
            rows.extend(keys.into_iter().map(|key| (key, all.get(key))));
        }
        self.layers.extend(Some(Layer::new(&rows)?).filter(|layer| layer.len > 0));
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

    pub fn rows<T: DeserializeOwned>(&self) -> Result<RowMap<T>> {
        let mut all = RowMap::default();
        let len = self.layers.first().map_or(0, |it| it.len.min(it.chunks.iter().map(Chunk::len).sum()));
        all.make_room(len + len / 8);
        let mut put = |key, row: Option<&[u8]>| {
            match row {
                Some(row) => all.insert(key, postcard::from_bytes(row)?),
                None => all.remove(key),
            };
            Ok(())
        };
        unscoped(|| self.layers.iter().try_for_each(|layer| layer.read(&mut put)))?;
        Ok(all)
    }
}

/// Stored. A row has its key's distance from the one before in its chunk, and then a number: [`REMOVED`], or else 2 more
/// than twice the count of its own bytes. That is odd if the row begins or ends as the one before, and the lengths of
/// both come next. Most rows have the same times.
const REMOVED: usize = 0;

impl Layer {
    /// The keys rise.
    fn new<T: Serialize>(rows: &[(u64, Option<&T>)]) -> Result<Self> {
        let ([mut out, mut bytes, mut before], mut last_key, mut chunks) = (<[Vec<u8>; 3]>::default(), 0, Vec::new());
        for (place, &(key, row)) in rows.iter().enumerate() {
            append(&mut out, &(key - std::mem::replace(&mut last_key, key)))?;
            match row {
                Some(row) => {
                    bytes.clear();
                    append(&mut bytes, row)?;
                    put_after(&mut out, &bytes, &before)?;
                    std::mem::swap(&mut bytes, &mut before);
                }
                None => append(&mut out, &REMOVED)?,
            }
            if out.len() >= chunk_bytes() || place + 1 == rows.len() {
                chunks.push(Chunk::new(bytes::Bytes::copy_from_slice(&out)));
                [&mut out, &mut before].into_iter().for_each(Vec::clear);
                last_key = 0;
            }
        }
        Ok(Self { len: rows.len(), chunks })
    }

    fn read(&self, mut each: impl FnMut(u64, Option<&[u8]>) -> Result<()>) -> Result<()> {
        let mut len = 0;
        for chunk in self.chunks.iter().map(Chunk::bytes) {
            let (mut rest, mut key, mut row) = (&chunk[..], 0_u64, Vec::new());
            while !rest.is_empty() {
                let ((distance, number), after) = postcard::take_from_bytes::<(u64, usize)>(rest)?;
                let ((start, end), after): ((usize, usize), _) =
                    if number % 2 == 1 { postcard::take_from_bytes(after)? } else { ((0, 0), after) };
                (key, rest, len) = (key.wrapping_add(distance), after, len + 1);
                if number != REMOVED {
                    let own = rest.split_off(..(number / 2).wrapping_sub(1));
                    let end = row.len().checked_sub(end).filter(|&end| start <= end);
                    let (own, end) = own.zip(end).ok_or(Error::DeserializeBadEncoding)?;
                    row.splice(start..end, own.iter().copied());
                }
                each(key, (number != REMOVED).then_some(&row))?;
            }
        }
        if len == self.len { Ok(()) } else { Err(Error::DeserializeBadEncoding) }
    }
}

#[inline]
fn put_after(out: &mut Vec<u8>, row: &[u8], before: &[u8]) -> Result<()> {
    let start = alike_at_start(row, before);
    let end = alike_at_end(&row[start..], &before[start..]);
    let own = if start + end > 2 { &row[start..row.len() - end] } else { row };
    match (own.len() < row.len(), 2 * own.len() + 3) {
        // Such a number is its own byte.
        (true, number) if number | start | end < 0x80 => {
            out.extend_from_slice(&[number, start, end].map(|it| it as u8))
        }
        (true, number) => append(out, &(number, start, end))?,
        (false, number) => append(out, &(number - 1))?,
    }
    out.extend_from_slice(own);
    Ok(())
}

#[inline]
fn alike_at_start(one: &[u8], other: &[u8]) -> usize {
    let mut len = 0;
    for (&one, &other) in one.as_chunks().0.iter().zip(other.as_chunks().0) {
        match u64::from_le_bytes(one) ^ u64::from_le_bytes(other) {
            0 => len += 8,
            differing => return len + differing.trailing_zeros() as usize / 8,
        }
    }
    len + one[len..].iter().zip(&other[len..]).take_while(|(one, other)| one == other).count()
}

#[inline]
fn alike_at_end(one: &[u8], other: &[u8]) -> usize {
    let mut len = 0;
    for (&one, &other) in one.as_rchunks().1.iter().rev().zip(other.as_rchunks().1.iter().rev()) {
        match u64::from_le_bytes(one) ^ u64::from_le_bytes(other) {
            0 => len += 8,
            differing => return len + differing.leading_zeros() as usize / 8,
        }
    }
    let [one, other] = [one, other].map(|bytes| bytes[..bytes.len() - len].iter().rev());
    len + one.zip(other).take_while(|(one, other)| one == other).count()
}
