//! The open days of a keyed source, from version 6 on. A day is sealed when it is at rest, and so mostly only once.
//!
//! Each key has a [`StoreRow`]. No place that a row has is also in the log or in a page, so the order of sealing does not
//! matter. See `journal/open-days.md`.

use super::datum::Datum;
use super::day_logs::DayLogs;
use super::keyed::KeyHead;
use super::packed::{Column, DAY_MS, Like, Packed};
use super::row::StoreRow;
use super::stretch::{self, Stretch, batch_len_max};
use crate::KeyMap;
use crate::storage::ranks::Layer;
use crate::storage::row_map::mix;
use itertools::Itertools;
use serde::ser::Error as _;
use serde::{Deserialize, Serialize, Serializer};

/// These three are for each key. A day is not sealed by itself with fewer data than the first. All are sealed at the
/// second, or at the third count of stretches.
const DAY_LEN_MIN: u64 = 16;
const LEN_MAX: u64 = 256;
const STRETCHES_MAX: u64 = 6;
/// No wave seals more batches than this.
const BATCHES_MAX: u64 = 2048;

#[derive(Clone, Default, Deserialize)]
pub(super) struct OpenDays {
    rows: KeyMap<StoreRow>,
    tally: RowTally,
    /// Once it has been [closed](Self::close). The rows' layers then have only the heads.
    #[serde(skip)]
    logs: Option<DayLogs>,
}

/// Stored, of days that have not changed since they were closed.
#[derive(Serialize, Deserialize)]
pub(super) struct LoggedDays {
    heads: Vec<Layer>,
    tally: RowTally,
    logs: DayLogs,
}

/// With whole rows.
impl Serialize for OpenDays {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self.logs {
            Some(_) => (self.rows.all_in_one().map_err(S::Error::custom)?, &self.tally).serialize(serializer),
            None => (&self.rows, &self.tally).serialize(serializer),
        }
    }
}

impl LoggedDays {
    /// `None` unless they are sound.
    pub fn open(self) -> Option<OpenDays> {
        let mut rows = KeyMap::open(self.heads, |head| StoreRow { head, ..StoreRow::default() }).ok()?;
        self.logs.replay(&mut rows)?;
        Some(OpenDays { rows, tally: self.tally, logs: Some(self.logs) })
    }
}

/// Of all rows. It only decides when to seal.
#[derive(Clone, Default, Serialize, Deserialize)]
struct RowTally {
    len: u64,
    stretches: u64,
    writes: u64,
    /// The count of writes at which it next looks for days to seal.
    due: u64,
    /// The days that were written last.
    days: [SealingDay; 4],
    /// Its first key decides it, so that stores which fill alike are not sealed in one wave.
    stagger: u8,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct SealingDay {
    number: u64,
    len: u64,
    /// The count of all writes at its last.
    written: u64,
}

impl RowTally {
    #[inline]
    fn note(&mut self, number: u64, len: usize) {
        let known = self.days.iter().position(|day| day.number == number);
        let place = known.or_else(|| self.days.iter().position_min_by_key(|day| day.written)).expect("there are some");
        let had = known.map_or(0, |_| self.days[place].len);
        self.days[place] = SealingDay { number, len: had + len as u64, written: self.writes };
        self.len += len as u64;
    }

    /// From a half to all of a count.
    fn staggered(&self, count: u64) -> u64 {
        count - count * u64::from(self.stagger) / 512
    }
}

impl OpenDays {
    pub fn new(heads: impl Iterator<Item = (u64, KeyHead)>) -> Self {
        let mut days = Self::default();
        heads.for_each(|(key, head)| days.set_head(key, head));
        days
    }

    /// Comes before each checkpoint, from version 7 on.
    pub fn close(&mut self) {
        if self.rows.is_empty() || self.logged().is_some() {
            return;
        }
        self.logs.is_none().then(|| self.rows.forget_layers());
        self.logs.get_or_insert_default().append(&mut self.rows);
        self.rows.close(|row| &row.head).expect("numbers encode");
    }

    /// `None` unless it is closed.
    pub fn logged(&self) -> Option<LoggedDays> {
        let logs = self.logs.as_ref().filter(|logs| logs.is_closed())?;
        Some(LoggedDays { heads: self.rows.closed_layers()?, tally: self.tally.clone(), logs: logs.clone() })
    }

    /// Comes before a stretch of this day is taken from the key's row.
    fn cut(&mut self, key: u64, day: u64) {
        if let Some(logs) = &mut self.logs {
            logs.cut(key, self.rows.entry(key), day);
        }
    }

    pub fn key_count(&self) -> usize {
        self.rows.len()
    }

    #[inline]
    pub fn row(&self, key: u64) -> Option<&StoreRow> {
        self.rows.get(key)
    }

    pub fn prefetch(&self, keys: impl Iterator<Item = u64> + Clone) {
        self.rows.prefetch(keys);
    }

    /// Rising.
    pub fn heads(&self) -> impl Iterator<Item = (u64, KeyHead)> {
        self.rows.iter().map(|(key, row)| (key, row.head))
    }

    /// Keeps the tally's count of stretches.
    #[inline]
    fn change<T>(&mut self, key: u64, change: impl FnOnce(&mut StoreRow, &mut RowTally) -> T) -> T {
        if self.rows.is_empty() {
            self.tally.stagger = (mix(key, 1) >> 56) as u8;
        }
        let row = self.rows.entry(key);
        let (had, outcome) = (row.stretches.len(), change(row, &mut self.tally));
        self.tally.stretches = (self.tally.stretches + row.stretches.len() as u64).saturating_sub(had as u64);
        outcome
    }

    pub fn set_head(&mut self, key: u64, head: KeyHead) {
        let expired = self.rows.get(key).into_iter().flat_map(|row| &row.stretches);
        let days = Vec::from_iter(expired.take_while(|it| it.last_ms() < head.first_ms).map(Packed::day));
        days.into_iter().for_each(|day| self.cut(key, day));
        self.change(key, |row, _| {
            row.head = head;
            row.stretches.retain(|it| it.last_ms() >= head.first_ms);
        });
    }

    /// Counts new data in their key's head, and gives that. Also tells whether it has taken them. Without `ints`, it is one.
    #[inline]
    pub fn add(&mut self, first: &Datum, step_ms: u64, ints: &[i64]) -> (KeyHead, bool) {
        let len = ints.len().max(1);
        self.change(first.key, |row, tally| {
            row.head.add(first, first.time_ms + (len as u64 - 1) * step_ms, len);
            let is_taken = insert(row, tally, first, step_ms, ints);
            (row.head, is_taken)
        })
    }

    /// Drops the datum of this one's place, if it has that. Tells whether it has taken this one instead.
    pub fn replace(&mut self, datum: &Datum) -> bool {
        let Some((place, rest)) = self.rows.get(datum.key).and_then(|row| row.without(datum)) else { return false };
        self.cut(datum.key, datum.time_ms / DAY_MS);
        self.change(datum.key, |row, tally| {
            row.stretches.remove(place);
            (place..).zip(rest).for_each(|(place, part)| row.stretches.insert(place, part));
            tally.len = tally.len.saturating_sub(1);
            insert(row, tally, datum, 0, &[])
        })
    }

    /// Takes out the data that are to be sealed now, rising.
    #[inline]
    pub fn take_due(&mut self) -> Option<Vec<Stretch>> {
        (self.tally.writes >= self.tally.due).then(|| self.take_if_full_or_at_rest())?
    }

    #[inline(never)]
    fn take_if_full_or_at_rest(&mut self) -> Option<Vec<Stretch>> {
        let (tally, keys, batch) = (&mut self.tally, self.rows.len() as u64, batch_len_max() as u64);
        tally.due = tally.writes + 1 + keys.min(batch) / 16;
        let len_max = (LEN_MAX * keys).clamp(4 * batch, BATCHES_MAX * batch);
        if tally.len >= tally.staggered(len_max).max(len_max * 3 / 4)
            || tally.stretches >= tally.staggered(STRETCHES_MAX * keys + batch / 16)
        {
            (tally.len, tally.days) = Default::default();
            return Some(self.take(None));
        }
        // Each key comes once in so many writes, or sooner.
        let (last, len_min) = (tally.writes.checked_sub(tally.staggered(keys) / 2 + 1)?, batch.max(DAY_LEN_MIN * keys));
        let day = std::mem::take(tally.days.iter_mut().find(|day| day.written < last && day.len >= len_min)?);
        tally.len = tally.len.saturating_sub(day.len);
        Some(self.take(Some(day.number)))
    }

    /// One day, or else all.
    fn take(&mut self, day: Option<u64>) -> Vec<Stretch> {
        self.logs.iter_mut().for_each(|logs| logs.end(day));
        let is_due = |stretch: &Packed| day.is_none_or(|day| stretch.day() == day);
        let due = self.rows.unordered().filter(|(_, row)| row.stretches.iter().any(&is_due));
        let due = due.inspect(|(_, row)| row.stretches.iter().filter(|it| is_due(it)).for_each(Packed::prefetch));
        let mut keys = Vec::from_iter(due.map(|(key, _)| key));
        keys.sort_unstable();
        let mut data = Vec::with_capacity(keys.len());
        for key in keys {
            self.change(key, |row, _| {
                row.stretches.iter().filter(|it| is_due(it)).for_each(|it| stretch::push(&mut data, it.unpack(key)));
                row.stretches.retain(|it| !is_due(it));
                row.stretches.shrink_to_fit();
            });
        }
        data
    }

    #[cfg(test)]
    pub fn len(&self) -> u64 {
        let all = || self.rows.unordered().flat_map(|(_, row)| &row.stretches);
        assert_eq!(all().count() as u64, self.tally.stretches);
        all().map(|it| it.len() as u64).sum()
    }
}

#[inline]
fn insert(row: &mut StoreRow, tally: &mut RowTally, first: &Datum, step_ms: u64, ints: &[i64]) -> bool {
    let Some((like, int)) = Like::of(first) else { return false };
    let ints = if ints.is_empty() { std::slice::from_ref(&int) } else { ints };
    tally.writes += 1;
    row.insert(Column { like, start_ms: first.time_ms, step_ms, ints }, |day, len| tally.note(day, len))
}
