//! The layers of a saved map from version 7 on, whose rows name their keys by rank in a *roll* of all keys.
//!
//! A key takes eight bytes, and what changes of its row about as many. The roll is written once, and the maps of one
//! part mostly have the same, which a cell then saves as one chunk. Each key's *home* is the layer with its newest row.
//! A layer goes once it is nobody's home, so a load that comes round to all keys writes each row once, and merges nothing.

use crate::Chunk;
use crate::storage::chunk::chunk_bytes;
use crate::storage::row_list::{alike_at_end, alike_at_start, take_after};
use crate::types::append::{append, take};
use bytes::Bytes;
use postcard::{Error, Result};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// Each layer takes room in every save, so one of fewer rows bears no other. So few keys get no roll.
pub(super) const ROWS_MIN: usize = 16;
/// So many layers of like size are joined.
const FAN_IN: usize = 16;
const LAYERS_MAX: usize = 64;
/// The layers have no more rows than this for each key, which bounds a restore and the memory.
const ROWS_PER_KEY_MAX: usize = 2;
/// Once no more keys come, a new roll is made for strays that are this part of the old one.
const STRAY_PART: usize = 8;
/// In place of a layer's number. The roll has that one.
const NO_HOME: u8 = 0;

/// Stored. Ranked layers begin with one of no rows, which has the roll. No other layer is empty.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Layer {
    pub(super) len: usize,
    pub(super) chunks: Vec<Chunk>,
}

/// Takes a key and its encoded row, or `None` if that was removed.
pub(super) type EachRow<'a> = &'a mut dyn FnMut(u64, Option<&[u8]>) -> Result<()>;

pub(super) trait RowSource {
    fn len(&self) -> usize;
    /// Rising.
    fn keys(&self) -> Vec<u64>;
    fn has(&self, key: u64) -> bool;
    /// Shows these keys' encoded rows.
    fn each(&self, keys: &[u64], each: EachRow) -> Result<()>;
}

/// Stored: a width in bytes, and then rising keys of that width.
#[derive(Clone, Debug, Default)]
struct KeyRoll {
    width: usize,
    len: usize,
    keys: Bytes,
}

impl KeyRoll {
    fn layer_of(keys: &[u64]) -> Layer {
        let roll = keys.last().filter(|_| keys.len() >= ROWS_MIN).map(|last| {
            let width = 8 - last.leading_zeros() as usize / 8;
            let mut bytes = Vec::with_capacity(1 + width * keys.len());
            bytes.push(width as u8);
            keys.iter().for_each(|key| bytes.extend_from_slice(&key.to_le_bytes()[..width]));
            Chunk::new(bytes.into())
        });
        Layer { len: 0, chunks: Vec::from_iter(roll) }
    }

    fn of(layer: &Layer) -> Option<Self> {
        let Some(bytes) = layer.chunks.first().map(Chunk::bytes) else { return Some(Self::default()) };
        let width = usize::from(*bytes.first().filter(|width| (1..=8).contains(*width))?);
        Some(Self { width, len: (bytes.len() - 1) / width, keys: bytes.slice(1..) })
    }

    #[inline]
    fn key(&self, rank: usize) -> u64 {
        let rest = &self.keys[rank * self.width..];
        match rest.first_chunk() {
            Some(&word) => u64::from_le_bytes(word) & u64::MAX >> (64 - 8 * self.width),
            None => rest[..self.width].iter().rfold(0, |key, &byte| key << 8 | u64::from(byte)),
        }
    }

    /// The first rank from this one on whose key is no less. It is mostly near.
    #[inline]
    fn seek(&self, mut rank: usize, key: u64) -> usize {
        let (is_less, mut step) = (|rank| rank < self.len && self.key(rank) < key, 1);
        while is_less(rank + step - 1) {
            (rank, step) = (rank + step, 2 * step);
        }
        while step > 1 {
            step /= 2;
            rank += if is_less(rank + step - 1) { step } else { 0 };
        }
        rank
    }
}

/// All of it follows from the layers.
#[derive(Clone, Debug)]
pub(super) struct Ranks {
    roll: KeyRoll,
    /// By rank. A key that was removed has a row that says so.
    homes: Vec<u8>,
    /// The same of the keys that came after the roll was made.
    strays: BTreeMap<u64, u8>,
    /// By layer, how many keys have their home there.
    residents: Vec<usize>,
    /// How many keys have a row.
    len: usize,
}

impl Ranks {
    /// How many keys the roll has. `None` unless the layers are ranked.
    pub fn count_in(layers: &[Layer]) -> Option<usize> {
        layers.first().filter(|first| first.len == 0).map(|first| KeyRoll::of(first).map_or(0, |roll| roll.len))
    }

    fn without_homes(layers: &[Layer]) -> Result<Box<Self>> {
        let roll = KeyRoll::of(&layers[0]).filter(|_| layers.len() <= LAYERS_MAX + 1);
        let roll = roll.ok_or(Error::DeserializeBadEncoding)?;
        let (homes, residents) = (vec![NO_HOME; roll.len], vec![0; layers.len()]);
        Ok(Self { roll, homes, strays: BTreeMap::new(), residents, len: 0 }.into())
    }

    /// Shows each key's newest row.
    pub fn open(layers: &[Layer], each: EachRow) -> Result<Box<Self>> {
        let mut ranks = Self::without_homes(layers)?;
        let Self { roll, homes, strays, residents, len } = &mut *ranks;
        for (number, layer) in layers.iter().enumerate().skip(1).rev() {
            read(layer, roll, |rank, key, row| {
                let home = homes.get_mut(rank).unwrap_or_else(|| strays.entry(key).or_insert(NO_HOME));
                if *home != NO_HOME {
                    return Ok(());
                }
                (*home, residents[number]) = (number as u8, residents[number] + 1);
                *len += usize::from(row.is_some());
                each(key, row)
            })?;
        }
        if homes.contains(&NO_HOME) { Err(Error::DeserializeBadEncoding) } else { Ok(ranks) }
    }

    /// Adds a layer for the changed keys, which rise.
    pub fn push(
        old: Option<Box<Self>>,
        layers: &mut Vec<Layer>,
        changed: &[u64],
        rows: &dyn RowSource,
    ) -> Result<Box<Self>> {
        // If as many keys have changed as it had, it may have been empty at a checkpoint. Its owner need not have saved it
        // then, so a twin that began there has no layers.
        let kept = old.filter(|ranks| changed.len() < ranks.len).and_then(|mut ranks| {
            let stray_count = ranks.strays.len();
            let homeless = ranks.evict(changed, rows);
            ranks.is_fit(ranks.strays.len() > stray_count, rows.len()).then_some((ranks, homeless))
        });
        let (mut ranks, homeless) = match kept {
            Some(kept) => kept,
            None => {
                let keys = rows.keys();
                *layers = vec![KeyRoll::layer_of(&keys)];
                let mut ranks = Self::without_homes(layers)?;
                ranks.strays.extend(keys[ranks.roll.len..].iter().map(|&key| (key, NO_HOME)));
                (ranks, keys.len())
            }
        };
        let numbers = ranks.drop_layers(layers, homeless);
        ranks.write(layers, &numbers, rows)?;
        ranks.len = rows.len();
        Ok(ranks)
    }

    /// Takes these keys out of their homes, and counts them.
    fn evict(&mut self, keys: &[u64], rows: &dyn RowSource) -> usize {
        let (mut rank, mut count) = (0, 0);
        for &key in keys {
            rank = self.roll.seek(rank, key);
            let home = match rank < self.roll.len && self.roll.key(rank) == key {
                true => &mut self.homes[rank],
                false if rows.has(key) || self.strays.contains_key(&key) => self.strays.entry(key).or_insert(NO_HOME),
                false => continue,
            };
            let residents = &mut self.residents[usize::from(std::mem::replace(home, NO_HOME))];
            (*residents, count) = (residents.saturating_sub(1), count + 1);
        }
        count
    }

    /// Whether the roll still suits a map of this length. While that grows, it serves until the keys have doubled.
    fn is_fit(&self, is_growing: bool, len: usize) -> bool {
        let strays_max = (self.roll.len / if is_growing { 1 } else { STRAY_PART }).max(ROWS_MIN);
        self.strays.len() < strays_max && self.roll.len + self.strays.len() <= 2 * len
    }

    /// Drops those whose residents are to join so many homeless keys in the next. Gives each layer's new number.
    fn drop_layers(&mut self, layers: &mut Vec<Layer>, homeless: usize) -> Vec<u8> {
        let residents = &self.residents;
        let mut kept = Vec::from_iter(1..layers.len());
        kept.sort_by_key(|&number| std::cmp::Reverse(residents[number]));
        let key_count = homeless + kept.iter().map(|&number| residents[number]).sum::<usize>();
        let mut smaller = key_count;
        let bears_them = |&&number: &&usize| {
            smaller -= residents[number];
            residents[number] >= ROWS_MIN && smaller - homeless < (FAN_IN - 1) * residents[number]
        };
        kept.truncate(kept.iter().take_while(bears_them).count().min(LAYERS_MAX - 1));
        // The emptiest is the cheapest to be rid of.
        let dead = |number: usize| layers[number].len - residents[number];
        kept.sort_by_key(|&number| (dead(number) << 16) / layers[number].len);
        while kept.iter().map(|&number| dead(number)).sum::<usize>() > (ROWS_PER_KEY_MAX - 1) * key_count {
            kept.pop();
        }
        kept.push(0);
        kept.sort_unstable();
        let mut numbers = vec![NO_HOME; layers.len()];
        (0..).zip(&kept).for_each(|(new, &old)| numbers[old] = new);
        self.residents = kept.iter().map(|&old| residents[old]).collect();
        *layers =
            kept.iter().map(|&old| std::mem::replace(&mut layers[old], Layer { len: 0, chunks: vec![] })).collect();
        numbers
    }

    /// Renumbers the homes, and adds a layer for the keys that have none.
    fn write(&mut self, layers: &mut Vec<Layer>, numbers: &[u8], rows: &dyn RowSource) -> Result<()> {
        let (mut ranks, mut keys, new) = (Vec::new(), Vec::new(), layers.len() as u8);
        let moves_in = |home: &mut u8| {
            let number = numbers[usize::from(*home)];
            *home = if number == NO_HOME { new } else { number };
            number == NO_HOME
        };
        ranks.extend((0..).zip(&mut self.homes).filter_map(|(rank, home)| moves_in(home).then_some(rank)));
        keys.extend(ranks.iter().map(|&rank| self.roll.key(rank)));
        keys.extend(self.strays.iter_mut().filter_map(|(&key, home)| moves_in(home).then_some(key)));
        if keys.is_empty() {
            return Ok(());
        }
        let (mut ranks, mut chunk, mut chunks) = (ranks.into_iter(), RankedChunk::default(), Vec::new());
        let (stray_rank, bytes_max) = (self.roll.len, chunk_bytes());
        rows.each(&keys, &mut |key, row| {
            let rank = ranks.next();
            chunk.push(rank.unwrap_or(stray_rank), rank.is_none().then_some(key), row)?;
            if chunk.bytes.len() >= bytes_max || Some(&key) == keys.last() {
                chunks.push(Chunk::new(Bytes::copy_from_slice(&std::mem::take(&mut chunk).bytes)));
            }
            Ok(())
        })?;
        self.residents.push(keys.len());
        layers.push(Layer { len: keys.len(), chunks });
        Ok(())
    }
}

/// Stored. A row begins with its rank's distance from the one before. A stray has the rank after the roll's last, and
/// then its key's distance. A number follows: [`REMOVED`], or else 2 more than twice the count of the row's own bytes.
/// It shares as long a start and end with the row before as that one did, unless the number is odd and new lengths follow.
#[derive(Default)]
struct RankedChunk {
    bytes: Vec<u8>,
    rank: usize,
    stray: u64,
    row: Vec<u8>,
    shared: (usize, usize),
}

const REMOVED: usize = 0;

impl RankedChunk {
    #[inline]
    fn push(&mut self, rank: usize, stray: Option<u64>, row: Option<&[u8]>) -> Result<()> {
        let out = &mut self.bytes;
        append(out, &(rank - std::mem::replace(&mut self.rank, rank)))?;
        stray.map_or(Ok(()), |key| append(out, &(key - std::mem::replace(&mut self.stray, key))))?;
        let Some(row) = row else { return append(out, &REMOVED) };
        let (start, end) = (alike_at_start(row, &self.row), alike_at_end(row, &self.row));
        let (room, (old_start, old_end)) = (row.len().min(self.row.len()), self.shared);
        let best = (start, end.min(room - start));
        // New lengths take two bytes.
        let is_as_before = old_start <= start
            && old_end <= end
            && (best.0 + best.1).checked_sub(old_start + old_end).is_some_and(|gain| gain <= 2);
        self.shared = if is_as_before { self.shared } else { best };
        let own = &row[self.shared.0..row.len() - self.shared.1];
        match is_as_before {
            true => append(out, &(2 * own.len() + 2))?,
            false => append(out, &(2 * own.len() + 3, best))?,
        }
        out.extend_from_slice(own);
        self.row.clear();
        self.row.extend_from_slice(row);
        Ok(())
    }
}

/// Shows each row with its rank and its key.
fn read(layer: &Layer, roll: &KeyRoll, mut each: impl FnMut(usize, u64, Option<&[u8]>) -> Result<()>) -> Result<()> {
    let mut len = 0;
    for chunk in layer.chunks.iter().map(Chunk::bytes) {
        let (rest, mut last) = (&mut &chunk[..], RankedChunk::default());
        while !rest.is_empty() {
            let rank = last.rank.checked_add(take(rest)?).filter(|&rank| rank <= roll.len);
            last.rank = rank.ok_or(Error::DeserializeBadEncoding)?;
            last.stray = last.stray.wrapping_add(if last.rank == roll.len { take(rest)? } else { 0 });
            let number: usize = take(rest)?;
            last.shared = if number % 2 == 1 { take(rest)? } else { last.shared };
            if number != REMOVED {
                take_after(&mut last.row, last.shared, rest, (number / 2).wrapping_sub(1))?;
            }
            let key = if last.rank == roll.len { last.stray } else { roll.key(last.rank) };
            each(last.rank, key, (number != REMOVED).then_some(&last.row))?;
            len += 1;
        }
    }
    if len == layer.len && len > 0 { Ok(()) } else { Err(Error::DeserializeBadEncoding) }
}
