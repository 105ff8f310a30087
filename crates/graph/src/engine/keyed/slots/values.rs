//! Settles the values of a part whose ints are in the rows.

use super::table::{MARK, VALUE, WORDS, mark};
use super::{KeySlot, Lane, RowTable};
use crate::Value;
use crate::engine::keyed::circuit::KeyedSignal;
use crate::engine::keyed::part::{HeldPart, keep_last};
use crate::types::key_delta::DeltaWriter;
use prefetch_index::prefetch_index;
use std::cell::Cell;
use std::vec::Drain;

const VALUES_AHEAD: usize = 12;

/// The value that a run has left.
#[derive(Clone, Copy)]
pub(crate) struct Given {
    pub slot: KeySlot,
    pub key: u64,
    pub int: i64,
}

impl Given {
    /// A key's runs mostly follow each other, and only its last value counts.
    #[inline(always)]
    pub fn add_to(self, all: &mut Vec<Self>) {
        match all.last_mut() {
            Some(last) if last.slot.number == self.slot.number => last.int = self.int,
            _ => all.push(self),
        }
    }
}

struct SlotSettling<'a> {
    part: &'a mut HeldPart,
    lane: &'a mut Lane,
    delta: &'a mut DeltaWriter,
    /// If any int has changed in its row.
    growth: Option<i128>,
    /// Some row had no value.
    is_cold: bool,
}

impl SlotSettling<'_> {
    /// The usual case, in which one int follows another. Tells whether it applies.
    #[inline(always)]
    fn set_int(&mut self, Given { slot, key, int }: Given, cells: &[Cell<i64>]) -> bool {
        let cells = &cells[..WORDS];
        if cells[MARK].get() & mark::HAS_VALUE == 0 && !self.load(key, cells) {
            return false;
        }
        let old = cells[VALUE].get();
        if old != int {
            cells[VALUE].set(int);
            self.lane.note_change(slot, &cells[MARK], mark::NEW_VALUE);
            *self.growth.get_or_insert(0) += i128::from(int) - i128::from(old);
            if self.part.is_owned {
                self.delta.push_int(key, int);
            }
        }
        true
    }

    /// Tells whether the key has an int, which its row then has too.
    #[inline(never)]
    fn load(&mut self, key: u64, cells: &[Cell<i64>]) -> bool {
        self.is_cold = true;
        let Some(&Value::Int(int)) = self.part.values.get(key) else { return false };
        cells[MARK].set(cells[MARK].get() | mark::HAS_VALUE);
        cells[VALUE].set(int);
        true
    }

    #[inline(never)]
    fn set(&mut self, key: u64, value: Option<Value>, row: Option<(KeySlot, &[Cell<i64>])>) {
        if let Some((slot, cells)) = row {
            if matches!(value, Some(Value::Int(int)) if self.set_int(Given { slot, key, int }, cells)) {
                return;
            }
            if cells[MARK].replace(cells[MARK].get() & !(mark::HAS_VALUE | mark::NEW_VALUE)) & mark::NEW_VALUE != 0 {
                self.part.values.insert(key, Value::Int(cells[VALUE].get()));
            }
        }
        self.part.settle_key(key, value, self.delta);
    }
}

impl KeyedSignal {
    /// Fetches what settling later ones among these values will touch, as many as the next part has.
    pub(crate) fn prefetch_values(&self, tables: &[RowTable], rest: &[Given], count: usize) {
        let (Some(column), true) = (self.slots.column, self.slots.is_quiet) else { return };
        let table = &tables[self.slots.table];
        let ahead = |distance: usize| &rest[distance.min(rest.len())..(distance + count).min(rest.len())];
        let part_of = |it: &Given| self.parts[it.slot.part as usize].as_deref().expect("it is held");
        for given in ahead(2 * VALUES_AHEAD) {
            table.row(given.slot).prefetch(column);
        }
        if let Some(part) = ahead(VALUES_AHEAD).last().map(part_of) {
            prefetch_index(std::slice::from_ref(&part.outputs), 0);
        }
        for given in ahead(VALUES_AHEAD).iter().take_while(|_| self.slots.has_cold_values) {
            if table.words(given.slot, column)[MARK].get() & mark::HAS_VALUE == 0 {
                part_of(given).values.prefetch([given.key].into_iter());
            }
        }
    }

    /// Takes the values that a part's keys were given by its runs, and then by its operator or its source.
    pub(crate) fn settle(
        &mut self,
        index: u32,
        given: (&mut [Given], &mut Vec<(u64, Option<Value>)>),
        wave: (&[RowTable], u64),
        delta: &mut DeltaWriter,
    ) {
        if !given.0.is_empty() || !given.1.is_empty() {
            let errors = |this: &Self| this.parts[index as usize].as_ref().map_or(0, |part| part.error_count);
            self.error_count -= errors(self);
            self.settle_some(index, given, wave, delta);
            self.error_count += errors(self);
        }
    }

    fn settle_some(
        &mut self,
        index: u32,
        (by_slots, given): (&mut [Given], &mut Vec<(u64, Option<Value>)>),
        (tables, wave): (&[RowTable], u64),
        delta: &mut DeltaWriter,
    ) {
        let Some(column) = self.slots.column.filter(|_| self.slots.is_quiet) else {
            given.splice(..0, by_slots.iter().map(|it| (it.key, Some(Value::Int(it.int)))));
            return self.touch(index).expect("it is held").settle(given, wave, delta);
        };
        let (table, start) = (&tables[self.slots.table], delta.bytes().len());
        let part = self.parts[index as usize].as_deref_mut().expect("it is held");
        let mut settling =
            SlotSettling { part, lane: &mut self.slots.lanes[index as usize], delta, growth: None, is_cold: false };
        let row_of = |key| table.find(index, key).map(|slot| (slot, table.words(slot, column)));
        by_slots.sort_by_key(|it| it.key);
        keep_last(given);
        let mut others = given.drain(..);
        for (nth, &own @ Given { slot, key, int }) in by_slots.iter().enumerate() {
            let next_other = |others: &Drain<(u64, _)>| others.as_slice().first().map(|it| it.0);
            while next_other(&others).is_some_and(|other| other < key) {
                others.next().into_iter().for_each(|(other, value)| settling.set(other, value, row_of(other)));
            }
            let is_last = by_slots.get(nth + 1).is_none_or(|next| next.key != key) && next_other(&others) != Some(key);
            if is_last && !settling.set_int(own, table.words(slot, column)) {
                settling.set(key, Some(Value::Int(int)), Some((slot, table.words(slot, column))));
            }
        }
        others.for_each(|(key, value)| settling.set(key, value, row_of(key)));
        let SlotSettling { part, growth, delta, is_cold, .. } = settling;
        self.slots.has_cold_values = is_cold;
        part.note_outputs(wave, &delta.bytes()[start..]);
        (part.is_unsaved, part.current_values) = (true, Default::default());
        self.slots.news.extend(growth.map(|growth| (index, growth)));
        if !part.news.changed.is_empty() {
            self.touch(index);
        }
    }
}
