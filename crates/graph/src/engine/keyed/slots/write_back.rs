//! Brings what the rows hold back into the parts' maps, or into copies of those.

use super::offer::KeyColumn;
use super::table::{MARK, VALUE, mark};
use super::{Invariant, NewestMappings, OwnWords, RowTable, holds};
use crate::Value;
use crate::engine::keyed::KeyMap;
use crate::engine::keyed::circuit::KeyedSignal;
use crate::engine::keyed::operator::AnyState;
use crate::engine::keyed::part::{HeldPart, PartBody};
use crate::storage::key_map::saved_keys;
use std::cell::Cell;
use std::collections::BTreeSet;

/// The rows of so many slots are on their way from memory.
const SLOTS_AHEAD: usize = 8;

impl<'a> OwnWords<'a> {
    /// Visits the columns that have this mark, and takes it away if they are now `written_back`.
    pub(super) fn each_new(self, new: i64, written_back: bool, mut each: impl FnMut(u64, &'a [Cell<i64>])) {
        let Self { table, column: Some(column), changed } = self else { return };
        let is_saved = saved_keys();
        for (nth, &slot) in changed.iter().enumerate().filter(|&(_, &slot)| is_saved(table.key(slot))) {
            changed.get(nth + SLOTS_AHEAD).into_iter().for_each(|&ahead| {
                table.row(ahead).prefetch(table.mappings());
                table.row(ahead).prefetch(column)
            });
            let cells = table.words(slot, column);
            if cells[MARK].get() & new != 0 {
                each(table.key(slot), cells);
                written_back.then(|| cells[MARK].set(cells[MARK].get() & !new));
            }
        }
    }

    /// The keys whose rows have newer values, and those that have newer words, each with its column.
    fn newer(self) -> [Vec<KeyColumn<'a>>; 2] {
        let mut newer = [0; 2].map(|_| Vec::with_capacity(self.changed.len()));
        self.each_new(mark::LISTED, false, |key, cells| {
            for (list, new) in newer.iter_mut().zip([mark::NEW_VALUE, mark::NEW_WORDS]) {
                (cells[MARK].get() & new != 0).then(|| list.push((key, cells)));
            }
        });
        newer
    }
}

fn put_values(new: &[KeyColumn], values: &mut KeyMap<Value>) {
    if !new.is_empty() {
        values.prefetch(new.iter().map(|&(key, _)| key));
        let mut rows = values.rows_mut();
        rows.expect(new.len());
        new.iter().for_each(|&(key, cells)| {
            *rows.at(key).get_mut(key).expect("the maps have all keys") = Value::Int(cells[VALUE].get())
        });
    }
}

impl KeyedSignal {
    /// The rows keep all, but no map lags behind them.
    pub(crate) fn write_back(&mut self, tables: &[RowTable]) {
        for index in 0..self.slots.lanes.len() as u32 {
            let lane = &self.slots.lanes[index as usize];
            if lane.changed.is_empty() && !lane.is_behind {
                continue;
            }
            let part = self.parts[index as usize].as_deref_mut().expect("only a part that is held changes");
            let own = self.slots.own(tables, index).expect("it has lanes");
            let [values, words] = own.newer();
            put_values(&values, &mut part.values);
            (part.is_unsaved, part.current_values) = (true, Default::default());
            if let (Some(plan), PartBody::Reactor(running)) = (self.slots.plan, &mut part.body) {
                (plan.unpack)(&mut running.state, &words);
            }
            for (column, &slot) in own.column.iter().cycle().zip(own.changed) {
                let marks = &own.table.words(slot, *column)[MARK];
                marks.set(marks.get() & !(mark::LISTED | mark::NEW_VALUE | mark::NEW_WORDS));
            }
            if let PartBody::Reactor(running) = &mut part.body {
                self.slots.catch_up(index, &mut running.state);
            }
            self.slots.lanes[index as usize].changed = Vec::new();
        }
    }

    fn lagging<'a>(&'a self, tables: &'a [RowTable], index: u32) -> Option<OwnWords<'a>> {
        self.slots.own(tables, index).filter(|own| !own.changed.is_empty())
    }

    /// A copy of a part's values as they stand, if its own may lag.
    pub(crate) fn patched_values(&self, tables: &[RowTable], index: u32, part: &HeldPart) -> Option<KeyMap<Value>> {
        let (own, mut values) = (self.lagging(tables, index).filter(|_| self.slots.is_quiet)?, part.values.clone());
        put_values(&own.newer()[0], &mut values);
        Some(values)
    }

    /// Likewise of its operator's state.
    pub(crate) fn patched_state(&self, tables: &[RowTable], index: u32, state: &AnyState) -> Option<AnyState> {
        let (plan, lane) = (self.slots.plan?, &self.slots.lanes[index as usize]);
        let mut state = (lane.is_behind || !lane.changed.is_empty()).then(|| (plan.copy)(state))?;
        lane.is_behind.then(|| (plan.note_skipped)(&mut state, lane.clock_ms));
        (plan.unpack)(&mut state, &self.slots.own(tables, index)?.newer()[1]);
        Some(state)
    }

    /// The key's value, if its row has that.
    pub(crate) fn value_in_row(&self, tables: &[RowTable], index: u32, key: u64) -> Option<Value> {
        let (column, table) = (self.slots.column?, &tables[self.slots.table]);
        let cells = table.words(table.find(index, key)?, column);
        (cells[MARK].get() & mark::HAS_VALUE != 0).then(|| Value::Int(cells[VALUE].get()))
    }

    /// A row agrees with the maps unless it is marked as newer, and then its lane lists it.
    pub(crate) fn invariant(&self, tables: &[RowTable]) -> Invariant {
        let errors = self.parts.iter().flatten().map(|part| part.error_count).sum::<usize>();
        holds(self.error_count == errors, "a signal counts the errors of its parts")?;
        let Some(table) = tables.get(self.slots.table) else { return Ok(()) };
        NewestMappings::invariant(self, table)?;
        let Some(column) = self.slots.column else { return Ok(()) };
        let changed = || self.slots.lanes.iter().flat_map(|lane| &lane.changed);
        let listed = BTreeSet::from_iter(changed().map(|slot| slot.number));
        holds(listed.len() == changed().count(), "a lane lists a slot once")?;
        table.slots().try_for_each(|(key, slot)| {
            let (cells, part) = (table.words(slot, column), self.parts[slot.part as usize].as_deref());
            let has = |bits: i64| cells[MARK].get() & bits != 0;
            holds(slot.part == self.space.part_of(key), "a slot is in its key's part")?;
            holds(has(mark::LISTED) == listed.contains(&slot.number), "a row knows that it is listed")?;
            holds(has(mark::LISTED) || !has(mark::NEW_VALUE | mark::NEW_WORDS), "a newer row is listed")?;
            holds(!has(mark::DECLINED), "a run is declined for one wave")?;
            holds(has(mark::HAS_VALUE) || !has(mark::NEW_VALUE), "a newer value is in its row")?;
            holds(has(mark::HAS_WORDS) || !has(mark::NEW_WORDS), "newer words are in their row")?;
            let has_value = || match part.and_then(|part| part.values.get(key)) {
                Some(&Value::Int(int)) => self.slots.is_quiet && (has(mark::NEW_VALUE) || int == cells[VALUE].get()),
                _ => false,
            };
            holds(!has(mark::HAS_VALUE) || has_value(), "a row's value stands for an int in the map")?;
            let has_words = || match (self.slots.plan, part.map(|part| &part.body)) {
                (Some(plan), Some(PartBody::Reactor(it))) => {
                    has(mark::NEW_WORDS) || (plan.packs_to)(&it.state, key, cells)
                }
                _ => false,
            };
            holds(!has(mark::HAS_WORDS) || has_words(), "a row's words are those of its key's state")
        })
    }
}
