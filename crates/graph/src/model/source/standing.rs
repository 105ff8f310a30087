//! Which update gives a source its value: of each key, or of all, the newest that counts.

use super::dates::{KeyDates, is_undated, stamp, time_of};
use super::logbook::Logbook;
use super::merged::{FIRST_UNDATED, KEYED, Merged, UNKNOWN_KEY};
use crate::storage::store::Sample;
use crate::types::piece::Arrival;
use crate::{Change, Merge, Value};
use std::ops::Range;

/// Applies an undated update with this stamp.
pub(crate) fn write(merged: &mut Merged, dates: &mut KeyDates, book: Option<&mut Logbook>, update: (u64, u64, &Value)) {
    let (key, stamp, value) = update;
    if !merged.is_by_key() {
        merged.set_undated_key(key);
        dates.0[KEYED] = if key == 0 { dates.0[KEYED] } else { stamp };
        dates.0[FIRST_UNDATED] = if dates.0[FIRST_UNDATED] == 0 { stamp } else { dates.0[FIRST_UNDATED] };
    }
    let key = merged.standing_key(key);
    if let Some(book) = book.filter(|_| merged.date(key, *dates) > stamp) {
        book.superseded.get_or_insert_default().insert(key, (stamp, value.clone()));
    } else {
        merged.set_date(key, stamp, dates);
        merged.apply(key, value);
    }
}

/// Applies the changes that the logbook has just made.
pub(super) fn follow(merged: &mut Merged, dates: &mut KeyDates, book: &mut Logbook, changes: &[Change<Value>]) {
    for &Change { key, at_ms, ref old, ref new, is_paired, .. } in changes {
        merged.update_count += u32::from(old.is_none() && !is_paired);
        match new {
            Some(new) if merged.merge == Some(Merge::Sum) => merged.apply(key, new),
            Some(new) => offer(merged, dates, book, (key, stamp(at_ms, 0), new)),
            None if standing(merged, dates, book, key) == (stamp(at_ms, 0), key) => fall_back(merged, dates, book, key),
            None => {}
        }
    }
}

/// The stamp and key of the update with which a reading of this key competes.
fn standing(merged: &Merged, dates: &KeyDates, book: &Logbook, key: u64) -> (u64, u64) {
    (merged.date(merged.standing_key(key), *dates), if merged.is_by_key() { key } else { book.newest_key })
}

/// Lets a reading with this stamp stand if it is the newest. Of two at one time, that with the higher key is.
pub(crate) fn offer(merged: &mut Merged, dates: &mut KeyDates, book: &mut Logbook, reading: (u64, u64, &Value)) {
    let ((key, stamp, value), standing) = (reading, standing(merged, dates, book, reading.0));
    if (stamp, key) < standing {
        return;
    }
    let standing_key = merged.standing_key(key);
    if let Some(undated) = is_undated(standing.0).then(|| merged.standing(standing_key)).flatten() {
        book.superseded.get_or_insert_default().insert(standing_key, (standing.0, undated));
    }
    book.newest_key = key;
    merged.set_date(standing_key, stamp, dates);
    merged.apply(standing_key, value);
}

/// The reading of this key that stood no longer counts.
#[cold]
fn fall_back(merged: &mut Merged, dates: &mut KeyDates, book: &mut Logbook, key: u64) {
    let (key, series) = (merged.standing_key(key), &book.series);
    let newest = match merged.is_by_key() {
        true => series.newest_dated(key),
        false => series.keys().filter_map(|key| series.newest_dated(key)).max_by_key(|it| (it.time_ms, it.key)),
    };
    match book.superseded.as_mut().and_then(|superseded| superseded.remove(key)) {
        Some((stamp, value)) => {
            merged.set_date(key, stamp, dates);
            merged.apply(key, &value);
        }
        None => merged.clear(key, dates),
    }
    if let Some(Sample { key, time_ms, value, .. }) = newest {
        offer(merged, dates, book, (key, stamp(Some(time_ms), 0), &value));
    }
}

/// Each standing key that has had an undated update, with the stamp of the last, and its value unless it is a `sum`'s.
fn last_undated(
    merged: &Merged,
    dates: KeyDates,
    book: Option<&Logbook>,
) -> impl Iterator<Item = (u64, u64, Option<Value>)> {
    merged.dates(dates).filter_map(move |(key, stamp)| match is_undated(stamp) {
        true => Some((key, stamp, merged.standing(key))),
        false => book?.superseded.as_ref()?.get(key).map(|(stamp, value)| (key, stamp, Some(value))),
    })
}

/// The last undated update of each key for which that is known. Its wave is not, and is given as the first.
pub(super) fn undated(merged: &Merged, dates: KeyDates, book: Option<&Logbook>) -> Vec<Sample> {
    let sample = |(key, stamp, value): (u64, u64, Option<Value>)| {
        let key = if merged.is_by_key() { key } else { Some(merged.undated_key()).filter(|&it| it != UNKNOWN_KEY)? };
        Some(Sample::undated(key, value?, Arrival { wave: 1, time_ms: time_of(stamp), behind_ms: 0 }))
    };
    last_undated(merged, dates, book).filter_map(sample).collect()
}

/// The same for a `sum`, which knows only when that was. Its value is an error.
pub(super) fn undated_event(merged: &Merged, dates: KeyDates, book: Option<&Logbook>) -> Option<Sample> {
    let (_, stamp, _) = last_undated(merged, dates, book).next().filter(|_| merged.merge == Some(Merge::Sum))?;
    let arrival = Arrival { wave: 1, time_ms: time_of(stamp), behind_ms: 0 };
    let key = Some(merged.undated_key()).filter(|&it| it != UNKNOWN_KEY)?;
    Some(Sample::undated(key, Value::Error("it was not kept".into()), arrival))
}

impl super::Sources {
    /// Stands for the undated updates of keys that it has not kept, at the time of the last. Its value is an error.
    pub fn lost_meters(&self, slot: u32) -> Option<Sample> {
        let (merged, dates, series) = (&self.merged[slot as usize], self.dates.get(slot), self.series(slot));
        let times = self.undated_times(slot).filter(|_| !merged.is_by_key() && dates.0[KEYED] > 0)?;
        let last_ms = if merged.undated_key() == 0 { time_of(dates.0[KEYED]) } else { times.end - 1 };
        let time_ms = if series.has_undated() { series.gap_ms().checked_sub(1)?.min(last_ms) } else { last_ms };
        let arrival = Arrival { wave: 1, time_ms, behind_ms: 0 };
        Some(Sample::undated(UNKNOWN_KEY, Value::Error("it was not kept".into()), arrival))
    }
}

/// The hull of the wave times of its undated updates.
pub(super) fn undated_times(merged: &Merged, dates: KeyDates, book: Option<&Logbook>) -> Option<Range<u64>> {
    let first = if merged.is_by_key() { 0 } else { dates.0[FIRST_UNDATED] };
    Some(time_of(first)..time_of(last_undated(merged, dates, book).map(|(_, stamp, _)| stamp).max()?) + 1)
}

/// Starts the series' undated samples from what the source knows of those that it has had.
pub(super) fn begin_keeping(merged: &Merged, dates: KeyDates, book: &mut Option<Box<Logbook>>) {
    let Some(times) = undated_times(merged, dates, book.as_deref()) else { return };
    let floors = undated(merged, dates, book.as_deref());
    let series = &mut book.get_or_insert_default().series;
    if !merged.is_by_key() && (floors.is_empty() || dates.0[KEYED] > 0) {
        series.note_gap(times.end);
    }
    series.begin_after(times, floors);
}
