//! The rows of one key space.

use super::{Invariant, holds};
use crate::storage::row_map::RowMap;
use prefetch_index::prefetch_index;
use std::cell::Cell;

/// Rows are allocated so many at a time, and never move.
const CHUNK_SLOTS: usize = 128;
const LINE_WORDS: usize = 8;

/// A key's place in the rows of its space. Each engine numbers its own.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct KeySlot {
    pub(super) number: u32,
    pub part: u32,
}

/// Some words of each row.
#[derive(Clone, Copy)]
pub(crate) struct SlotColumn {
    start: usize,
    len: usize,
}

impl SlotColumn {
    /// Lets the compiler see a length that is known already.
    #[inline(always)]
    pub(super) fn of_len(self, len: usize) -> Self {
        debug_assert_eq!(self.len, len);
        Self { len, ..self }
    }
}

/// One key's words, and then those of the rest of its chunk.
#[derive(Clone, Copy)]
pub(super) struct SlotRow<'a>(&'a [Cell<i64>]);

impl<'a> SlotRow<'a> {
    #[inline(always)]
    pub fn words(self, column: SlotColumn) -> &'a [Cell<i64>] {
        &self.0[column.start..][..column.len]
    }

    /// Both ends, which is all of most columns.
    #[inline(always)]
    pub fn prefetch(self, SlotColumn { start, len }: SlotColumn) {
        prefetch_index(self.0, start);
        prefetch_index(self.0, start + len - 1);
    }
}

pub(crate) struct RowTable {
    /// By part, so that no wave rehashes all keys.
    numbers: Vec<RowMap<u32>>,
    chunks: Vec<Box<[Cell<i64>]>>,
    len: u32,
    width: usize,
    /// With the key.
    mappings: SlotColumn,
}

/// A signal's column begins with these bits and the key's value. Its operator's words follow.
pub(super) mod mark {
    pub const HAS_VALUE: i64 = 1;
    /// The part's map lags behind the row.
    pub const NEW_VALUE: i64 = 2;
    pub const HAS_WORDS: i64 = 4;
    pub const NEW_WORDS: i64 = 8;
    /// The slot is among its lane's `changed`.
    pub const LISTED: i64 = 16;
    /// A run of the open wave has been declined, so later ones must be too.
    pub const DECLINED: i64 = 32;
}

/// The places of those in the column.
pub(super) const MARK: usize = 0;
pub(super) const VALUE: usize = 1;
pub(super) const WORDS: usize = 2;

pub(super) const MAPPING_WORDS: usize = 2;
const KEY: SlotColumn = SlotColumn { start: 0, len: 1 };

impl RowTable {
    pub(super) fn new(parts: u32) -> Self {
        let numbers = (0..parts).map(|_| RowMap::default()).collect();
        Self { numbers, chunks: Vec::new(), len: 0, width: KEY.len, mappings: KEY }
    }

    /// They come before all other columns.
    pub(super) fn add_mapping(&mut self) -> SlotColumn {
        self.mappings.len += MAPPING_WORDS;
        self.add_column(MAPPING_WORDS)
    }

    /// Its words begin as 0. No key has a slot yet.
    pub(super) fn add_column(&mut self, len: usize) -> SlotColumn {
        assert_eq!(self.len, 0, "columns come before rows");
        self.width += len;
        SlotColumn { start: self.width - len, len }
    }

    #[inline]
    pub fn find(&self, part: u32, key: u64) -> Option<KeySlot> {
        Some(KeySlot { number: *self.numbers[part as usize].get(key)?, part })
    }

    /// Gives the key a slot if it has none, and starts to fetch its row.
    #[inline]
    pub fn slot(&mut self, part: u32, key: u64) -> KeySlot {
        let slot = self.find(part, key).unwrap_or_else(|| self.add(part, key));
        self.prefetch_row(slot);
        slot
    }

    #[inline(never)]
    fn add(&mut self, part: u32, key: u64) -> KeySlot {
        let slot = KeySlot { number: self.len, part };
        if (self.len as usize).is_multiple_of(CHUNK_SLOTS) {
            self.chunks.push(vec![Cell::new(0); CHUNK_SLOTS * self.width].into());
        }
        self.len = self.len.checked_add(1).expect("an engine's keys fit its memory");
        self.numbers[part as usize].insert(key, slot.number);
        self.words(slot, KEY)[0].set(key.cast_signed());
        slot
    }

    #[inline(always)]
    pub(super) fn row(&self, slot: KeySlot) -> SlotRow<'_> {
        let number = slot.number as usize;
        SlotRow(&self.chunks[number / CHUNK_SLOTS][number % CHUNK_SLOTS * self.width..])
    }

    #[inline(always)]
    pub fn words(&self, slot: KeySlot, column: SlotColumn) -> &[Cell<i64>] {
        self.row(slot).words(column)
    }

    pub(super) fn key(&self, slot: KeySlot) -> u64 {
        self.words(slot, KEY)[0].get().cast_unsigned()
    }

    #[inline]
    pub(super) fn prefetch_row(&self, slot: KeySlot) {
        let (SlotRow(row), mut place) = (self.row(slot), 0);
        while place < self.width {
            prefetch_index(row, place);
            place += LINE_WORDS;
        }
        prefetch_index(row, self.width - 1);
    }

    /// The words of all mappings, which each reader of runs may look at.
    pub(super) fn mappings(&self) -> SlotColumn {
        self.mappings
    }

    /// Fetches what finding these keys will touch.
    #[inline]
    pub fn prefetch_keys(&self, part: u32, keys: impl Iterator<Item = u64> + Clone) {
        self.numbers[part as usize].prefetch(keys);
    }

    /// In no order.
    pub(super) fn slots(&self) -> impl Iterator<Item = (u64, KeySlot)> {
        let parts = (0..).zip(&self.numbers);
        parts.flat_map(|(part, numbers)| numbers.iter().map(move |(key, &number)| (key, KeySlot { number, part })))
    }

    /// Keys and slots are one to one.
    pub fn invariant(&self) -> Invariant {
        holds(self.slots().count() == self.len as usize, "each slot has one key")?;
        holds(self.chunks.len() == (self.len as usize).div_ceil(CHUNK_SLOTS), "each slot has a row")?;
        holds(self.slots().all(|(key, slot)| self.key(slot) == key), "a row has its slot's key")
    }
}
