//! How open days are saved from version 7 on: a checkpoint appends what has come since the last.
//!
//! Each day has a log, which goes whole when the day is sealed. So a reading is written once while its day is open, and
//! sealing writes no row again. Each stretch knows how much of it is logged. See `journal/cheap-checkpoints.md`.

use super::packed::{Packed, StretchForm};
use super::row::StoreRow;
use crate::storage::chunk::chunk_bytes;
use crate::types::append::append;
use crate::{Chunk, KeyMap};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// Days that are so many apart share a log, so that late data of many days do not make as many.
const LOGS: usize = 8;
/// A log is written again when less than this part of it is needed.
const LIVE_PART_MIN: usize = 3;
/// Each chunk takes room in every save. Those under this part of the usual size are joined, so many of like size at a time.
const SMALL_PART: usize = 32;
const FAN_IN: usize = 8;
/// About what an entry takes beside its numbers.
const ENTRY_BYTES: usize = 10;
const KEYS_AHEAD: usize = 4;

/// Stored. A log's chunks have one or more *sections*, each of which is a count of entries, and those. An entry has its
/// key's distance from the one before, and one of these tags.
mod tag {
    /// The log's earlier stretches of this key are gone.
    pub const CUT: u8 = 0;
    /// A form and the numbers of a stretch follow, or only the numbers if the form is that of the entry before.
    pub const NEW_FORM: u8 = 1;
    pub const SAME_FORM: u8 = 2;
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct DayLogs([DayLog; LOGS]);

#[derive(Clone, Default, Serialize, Deserialize)]
struct DayLog {
    chunks: Vec<Chunk>,
    /// About how many of its bytes a new log would not need.
    waste: usize,
    /// These two are since the last checkpoint. A void log has none of its days' stretches, whatever those say.
    #[serde(skip)]
    is_void: bool,
    #[serde(skip)]
    cut_keys: Vec<u64>,
}

#[derive(Default)]
struct LogSection {
    count: usize,
    bytes: Vec<u8>,
    key: u64,
    form: Option<StretchForm>,
}

fn log_of(day: u64) -> usize {
    day as usize % LOGS
}

impl DayLogs {
    /// Whether it has only what is saved.
    pub fn is_closed(&self) -> bool {
        self.0.iter().all(|log| !log.is_void && log.cut_keys.is_empty())
    }

    /// Comes before a stretch of this day is taken from the row.
    pub fn cut(&mut self, key: u64, row: &mut StoreRow, day: u64) {
        let (log, mut had_any) = (&mut self.0[log_of(day)], false);
        for stretch in row.stretches.iter_mut().filter(|it| log_of(it.day()) == log_of(day) && it.logged_len > 0) {
            (log.waste, had_any) = (log.waste + ENTRY_BYTES + stretch.logged_bytes(), true);
            stretch.logged_len = 0;
        }
        log.cut_keys.extend(had_any.then_some(key));
    }

    /// All rows have lost this day, or else all days.
    pub fn end(&mut self, day: Option<u64>) {
        let logs = self.0.iter_mut().enumerate().filter(|&(number, _)| day.is_none_or(|day| log_of(day) == number));
        logs.for_each(|(_, log)| log.make_void());
    }

    /// Appends what the rows have got since they were last closed.
    pub fn append(&mut self, rows: &mut KeyMap<StoreRow>) {
        for log in &mut self.0 {
            if LIVE_PART_MIN * log.waste > (LIVE_PART_MIN - 1) * log.chunks.iter().map(Chunk::len).sum::<usize>() {
                log.make_void();
            }
            log.cut_keys.sort_unstable();
        }
        let mut keys = rows.changed_keys();
        if self.0.iter().any(|log| log.is_void) {
            let is_void = |stretch: &Packed| self.0[log_of(stretch.day())].is_void;
            keys.extend(rows.unordered().filter(|(_, row)| row.stretches.iter().any(is_void)).map(|(key, _)| key));
            keys.sort();
            keys.dedup();
        }
        let (mut sections, mut ints, bytes_max) = (<[LogSection; LOGS]>::default(), Vec::new(), chunk_bytes());
        for (log, section) in self.0.iter_mut().zip(&mut sections) {
            std::mem::take(&mut log.cut_keys).into_iter().for_each(|key| section.begin(key, tag::CUT));
            log.push(section);
        }
        let rows = rows.unsaved_mut();
        for (nth, &key) in keys.iter().enumerate() {
            // A row leads to its list of stretches, and that to their numbers.
            let ahead = |steps: usize| keys.get(nth + steps * KEYS_AHEAD).copied();
            rows.prefetch(ahead(3).into_iter());
            ahead(2).and_then(|key| rows.get(key)).into_iter().for_each(StoreRow::prefetch);
            let soon = ahead(1).and_then(|key| rows.get(key)).into_iter().flat_map(|row| &row.stretches);
            soon.filter(|it| usize::from(it.logged_len) < it.len()).for_each(Packed::prefetch);
            for stretch in &mut rows.get_mut(key).expect("no row is removed").stretches {
                let (log, section) = (&mut self.0[log_of(stretch.day())], &mut sections[log_of(stretch.day())]);
                let from = if log.is_void { 0 } else { stretch.logged_len };
                if usize::from(from) < stretch.len() {
                    let form = stretch.form_from(from);
                    let is_same = section.form.replace(form) == Some(form);
                    section.begin(key, if is_same { tag::SAME_FORM } else { tag::NEW_FORM });
                    (!is_same).then(|| append(&mut section.bytes, &form).expect("numbers encode"));
                    stretch.log_from(from, &mut ints, &mut section.bytes);
                    log.waste += if from > 0 { ENTRY_BYTES } else { 0 };
                    (section.bytes.len() >= bytes_max).then(|| log.push(section));
                }
            }
        }
        for (log, section) in self.0.iter_mut().zip(&mut sections) {
            log.push(section);
            log.is_void = false;
        }
    }

    /// Gives the rows their stretches. `None` unless the logs are sound.
    pub fn replay(&self, rows: &mut KeyMap<StoreRow>) -> Option<()> {
        let rows = rows.unsaved_mut();
        for (number, chunk) in
            (0..).zip(&self.0).flat_map(|(number, log)| log.chunks.iter().map(move |it| (number, it)))
        {
            let (bytes, mut left, mut last) = (chunk.bytes(), 0, LogSection::default());
            let rest = &mut &bytes[..];
            while left > 0 || !rest.is_empty() {
                if left == 0 {
                    (left, last) = (take::<usize>(rest)?, LogSection::default());
                }
                let (distance, tag): (u64, u8) = take(rest)?;
                (last.key, left) = (last.key.checked_add(distance)?, left.checked_sub(1)?);
                let row = rows.get_mut(last.key)?;
                last.form = if tag == tag::NEW_FORM { Some(take(rest)?) } else { last.form };
                match tag {
                    tag::CUT => row.stretches.retain(|it| log_of(it.day()) != number),
                    tag::NEW_FORM | tag::SAME_FORM => row.take_logged(last.form?, rest)?,
                    _ => return None,
                }
            }
        }
        Some(())
    }
}

fn take<'a, T: Deserialize<'a>>(bytes: &mut &'a [u8]) -> Option<T> {
    crate::types::append::take(bytes).ok()
}

impl LogSection {
    #[inline]
    fn begin(&mut self, key: u64, tag: u8) {
        append(&mut self.bytes, &(key - std::mem::replace(&mut self.key, key), tag)).expect("numbers encode");
        self.count += 1;
    }
}

impl DayLog {
    fn make_void(&mut self) {
        *self = Self { is_void: true, ..Self::default() };
    }

    /// Empties the section into a new chunk, which takes along the small ones that it has outgrown.
    fn push(&mut self, section: &mut LogSection) {
        let LogSection { count, bytes, .. } = std::mem::take(section);
        if count == 0 {
            return;
        }
        let (mut kept, mut above) = (self.chunks.len(), 0);
        for (place, chunk) in
            self.chunks.iter().enumerate().rev().take_while(|it| it.1.len() < chunk_bytes() / SMALL_PART)
        {
            kept = if above >= (FAN_IN - 1) * chunk.len() || chunk.len() < 8 * ENTRY_BYTES { place } else { kept };
            above += chunk.len();
        }
        let mut joined = Vec::from_iter(self.chunks.drain(kept..).flat_map(|chunk| chunk.bytes()));
        append(&mut joined, &count).expect("numbers encode");
        self.chunks.push(Chunk::new(Bytes::from([joined, bytes].concat())));
    }
}
