//! When the update that stands for each key of each source was made, so that an older reading does not replace it.

use std::borrow::Cow;

/// Keys from this one up have their dates in their source.
pub(crate) const LOW_KEYS: usize = 8;
/// Half a megabyte.
const NOTES_MAX: usize = 1 << 16;

/// Orders updates by time. An undated one stands at its wave's time, after any reading of that millisecond.
#[inline]
pub(crate) fn stamp(at_ms: Option<u64>, wave_time_ms: u64) -> u64 {
    at_ms.map_or(wave_time_ms << 1 | 1, |at_ms| at_ms << 1)
}

#[inline]
pub(crate) fn time_of(stamp: u64) -> u64 {
    stamp >> 1
}

#[inline]
pub(super) fn is_undated(stamp: u64) -> bool {
    stamp & 1 == 1
}

/// The [`stamp`] of each low key, or 0. A `last` source has one.
#[repr(align(64))]
#[derive(Clone, Copy, Default)]
pub(crate) struct KeyDates(pub [u64; LOW_KEYS]);

/// [`KeyDates`] by slot. Writing to them would cost an undated update a second cache miss, so those are noted in a
/// list, and entered many at a time.
#[derive(Default)]
pub(crate) struct DateTable {
    table: Vec<KeyDates>,
    /// Each is a slot, and a bit for each of its keys.
    notes: Vec<(u32, u8)>,
    /// For each wave, where its notes end, and its stamp.
    waves: Vec<(usize, u64)>,
}

impl DateTable {
    /// It lacks this source's notes, unless they were [entered](Self::enter_notes).
    #[inline]
    pub fn of(&mut self, slot: usize) -> &mut KeyDates {
        of(&mut self.table, slot)
    }

    #[inline]
    pub fn warm(&self, slot: usize) -> u64 {
        self.table.get(slot).map_or(0, |dates| dates.0[0])
    }

    /// These keys have an undated update in the open wave.
    #[inline]
    pub fn note(&mut self, slot: u32, keys: u8) {
        if keys != 0 {
            self.notes.push((slot, keys));
        }
    }

    pub fn end_wave(&mut self, stamp: u64) {
        if self.notes.len() >= NOTES_MAX {
            self.enter_notes(stamp);
        } else if self.notes.len() > self.waves.last().map_or(0, |&(end, _)| end) {
            self.waves.push((self.notes.len(), stamp));
        }
    }

    /// `stamp` is the open wave's.
    #[inline(never)]
    pub fn enter_notes(&mut self, stamp: u64) {
        self.waves.push((self.notes.len(), stamp));
        enter(&mut self.table, &self.notes, &self.waves);
        self.notes.clear();
        self.waves.clear();
    }

    /// Between waves.
    pub fn get(&self, slot: u32) -> KeyDates {
        let is_noted = self.notes.iter().any(|&(noted, _)| noted == slot);
        let table = if is_noted { self.complete() } else { Cow::from(&self.table) };
        table.get(slot as usize).copied().unwrap_or_default()
    }

    /// Between waves. It may end before the last source.
    pub fn complete(&self) -> Cow<'_, [KeyDates]> {
        let mut table = Cow::from(&self.table);
        if !self.notes.is_empty() {
            enter(table.to_mut(), &self.notes, &self.waves);
        }
        table
    }
}

#[inline]
fn of(table: &mut Vec<KeyDates>, slot: usize) -> &mut KeyDates {
    if table.len() <= slot {
        table.resize(slot + 1, KeyDates::default());
    }
    &mut table[slot]
}

fn enter(table: &mut Vec<KeyDates>, notes: &[(u32, u8)], waves: &[(usize, u64)]) {
    let mut start = 0;
    for &(end, stamp) in waves {
        for &(slot, keys) in &notes[std::mem::replace(&mut start, end)..end] {
            let (KeyDates(dates), mut keys) = (of(table, slot as usize), keys);
            while keys != 0 {
                dates[keys.trailing_zeros() as usize] = stamp;
                keys &= keys - 1;
            }
        }
    }
}
