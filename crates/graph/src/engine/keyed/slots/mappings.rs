//! Each key's newest mappings, as its row has them.

use super::table::{MAPPING_WORDS, Row};
use super::{Column, Invariant, RowTable, holds};
use crate::SignalId;
use crate::engine::keyed::circuit::KeyedSignal;
use crate::engine::keyed::part::Body;
use crate::engine::keyed::{KeyedWave, PartView};
use std::cell::Cell;

/// A mapping's first word is 0 until it is looked up, and else 1 more than its time.
const UNKNOWN: i64 = 0;
pub(super) const NEVER: i64 = -1;

/// `None` leaves it to be looked up.
pub(super) fn put_mapping(cells: &[Cell<i64>], newest: Option<(u64, i64)>) {
    let (since, to) = newest.map_or((UNKNOWN, 0), |(since_ms, to)| (since_ms.saturating_add(1).cast_signed(), to));
    cells[0].set(since);
    cells[1].set(to);
}

/// A mapping as it stands from each key's newest reading on, which is where most amounts lie.
#[derive(Clone, Copy)]
pub(crate) struct NewestMappings<'a> {
    signal: &'a KeyedSignal,
    column: Column,
}

impl<'a> KeyedWave<'a> {
    /// `None` unless the rows have this source's.
    pub fn newest_mappings(self, id: SignalId) -> Option<NewestMappings<'a>> {
        let signal = &self.signals[KeyedSignal::place(self.signals, id, false)?];
        let column = signal.slots.mapping?;
        Some(NewestMappings { signal, column })
    }
}

/// A key with its part, and with its row if it has one.
#[derive(Clone, Copy)]
pub(crate) struct PlacedKey<'a> {
    pub key: u64,
    pub part: u32,
    pub(super) row: Option<Row<'a>>,
}

impl<'a> PartView<'a> {
    pub fn placed(self, key: u64) -> PlacedKey<'a> {
        let row = self.own.and_then(|own| Some(own.table.row(own.table.find(self.index, key)?)));
        PlacedKey { key, part: self.index, row }
    }
}

impl NewestMappings<'_> {
    /// The key's, with the time from which it holds. That is `u64::MAX` if it has none, or if the open wave has written it.
    #[inline(always)]
    pub fn of(&self, key: PlacedKey) -> (u64, i64) {
        // Each key that the open wave has written has a slot.
        let Some(row) = key.row else { return self.find(key.key, key.part) };
        let cells @ [since, to] = row.words(self.column.of_len(MAPPING_WORDS)) else {
            unreachable!("a mapping has two words")
        };
        if since.get() == UNKNOWN {
            put_mapping(cells, Some(self.find(key.key, key.part)));
        }
        (if since.get() == NEVER { u64::MAX } else { since.get().cast_unsigned() - 1 }, to.get())
    }

    #[cold]
    fn find(&self, key: u64, part: u32) -> (u64, i64) {
        match self.signal.parts[part as usize].as_deref().map(|part| &part.body) {
            Some(Body::Source(source)) => source.newest.of(source.series(), key),
            _ => unreachable!("what a part uses is held"),
        }
    }

    pub(super) fn invariant(signal: &KeyedSignal, table: &RowTable) -> Invariant {
        let Some(column) = signal.slots.mapping else { return Ok(()) };
        let all = NewestMappings { signal, column };
        table.slots().filter(|&(_, slot)| table.words(slot, column)[0].get() != UNKNOWN).try_for_each(|(key, slot)| {
            let Some(Body::Source(source)) = signal.parts[slot.part as usize].as_deref().map(|part| &part.body) else {
                return Err("a row has only mappings that are held");
            };
            // A look at the series might need pages, which only a job may read.
            let newest = source.newest.known(key);
            let key = PlacedKey { key, part: slot.part, row: Some(table.row(slot)) };
            holds(Some(all.of(key)) == newest, "a row has its key's newest mapping")
        })
    }
}
