//! Each key's newest mappings, as its row has them.

use super::table::{MAPPING_WORDS, SlotRow};
use super::{Invariant, RowTable, SlotColumn, holds};
use crate::engine::keyed::circuit::KeyedSignal;
use crate::engine::keyed::part::{HeldPart, PartBody};
use crate::engine::keyed::{KeyedWave, PartView, SourcePart};
use crate::{SignalId, Value};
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
    column: SlotColumn,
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
    pub(super) row: Option<SlotRow<'a>>,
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
            self.move_to_row(key.key, key.part, cells);
        }
        (if since.get() == NEVER { u64::MAX } else { since.get().cast_unsigned() - 1 }, to.get())
    }

    fn source(&self, part: u32) -> &SourcePart {
        match self.signal.parts[part as usize].as_deref().map(|part| &part.body) {
            Some(PartBody::Source(source)) => source,
            _ => unreachable!("what a part uses is held"),
        }
    }

    #[cold]
    fn find(&self, key: u64, part: u32) -> (u64, i64) {
        self.source(part).newest.of(self.source(part).series(), key)
    }

    #[cold]
    fn move_to_row(&self, key: u64, part: u32, cells: &[Cell<i64>]) {
        put_mapping(cells, Some(self.find(key, part)));
        self.source(part).newest.take(key);
    }

    pub(super) fn invariant(signal: &KeyedSignal, table: &RowTable) -> Invariant {
        let Some(column) = signal.slots.mapping else { return Ok(()) };
        table.slots().filter(|&(_, slot)| table.words(slot, column)[0].get() != UNKNOWN).try_for_each(|(key, slot)| {
            let Some(HeldPart { body: PartBody::Source(source), values, .. }) =
                signal.parts[slot.part as usize].as_deref()
            else {
                return Err("a row has only mappings that are held");
            };
            // A look at the series might need pages, which only a job may read.
            let (in_row, newest_ms) = (known(table.words(slot, column)), source.newest_ms(key));
            let value = values.get(key).and_then(|value| if let Value::Int(int) = *value { Some(int) } else { None });
            // An undated update from before it was a mapping is in no series.
            let is_kept = source.unkept().is_none() || source.last_undated().get(key).is_none();
            holds(!is_kept || in_row.is_none_or(|(_, to)| value == Some(to)), "a row has its key's newest mapping")?;
            let is_timely = newest_ms.zip(value).is_none_or(|newest| in_row == Some(newest));
            holds(is_timely, "a row has the time of its key's newest mapping")
        })
    }
}

fn known(cells: &[Cell<i64>]) -> Option<(u64, i64)> {
    let since = cells[0].get();
    (since != UNKNOWN && since != NEVER).then(|| (since.cast_unsigned() - 1, cells[1].get()))
}

impl KeyedSignal {
    /// Of a mapping: the key's newest value with its time, if its row has that.
    pub(crate) fn mapping_in_row(&self, tables: &[RowTable], key: u64) -> Option<(u64, i64)> {
        let (column, table) = (self.slots.mapping?, &tables[self.slots.table]);
        known(table.words(table.find(self.space.part_of(key), key)?, column))
    }
}
