//! The readings that go before all others. A level adds each meter's newest reading, whatever its time, so a backlog that came
//! oldest first would show an alarm sums of yesterday and today.
//!
//! The record knows nothing of this. They keep their places in it, and a run that was killed merely sends them again.

use super::Sheet;
use super::entry::RowKind;
use super::row::{Row, Standing};
use super::sheet::signal;
use super::sort::{Item, Sorted, Sorter};
use anyhow::Result;
use rustc_hash::FxHashMap;
use std::borrow::Borrow;
use wavefront_graph::SignalId;
use wavefront_proto::{BATCH_UPDATES_MAX, Survey};
use zerocopy::{Immutable, IntoBytes, TryFromBytes};

#[derive(Default)]
pub struct Newest {
    /// By source and key: the time of the first that goes ahead, and of the last. Those are due and have values, or else 0.
    from_ms: FxHashMap<(u32, u64), [u64; 2]>,
    /// By the cluster's clock.
    now_ms: u64,
}

/// In this order, a key's readings for several sources go in one batch.
#[derive(Clone, Copy, Immutable, IntoBytes, TryFromBytes)]
#[repr(transparent)]
pub struct KeyByKey(Row);

impl Item for KeyByKey {
    type Key = (u64, u32, u64, u64, u64);

    fn key(&self) -> Self::Key {
        let Self(row) = self;
        (row.key, row.source, row.time_ms, row.first.rows_before, row.place.rows_before)
    }
}

impl Borrow<Row> for KeyByKey {
    fn borrow(&self) -> &Row {
        &self.0
    }
}

impl Newest {
    pub fn of(sheet: &Sheet, survey: &Survey, now_ms: u64) -> Result<Self> {
        let mut newest = Self { from_ms: FxHashMap::default(), now_ms };
        sheet.rows.scan(|row| {
            let is_under_alarm = || survey.under_alarms.binary_search(&row.source).is_ok();
            if row.standing == Standing::Stands && newest.is_due(row) && is_under_alarm() {
                let [before_ms, last_ms] = newest.from_ms.entry((row.source, row.key)).or_default();
                if row.has_value() && row.time_ms != *last_ms {
                    (*before_ms, *last_ms) = (row.time_ms.min(*last_ms).max(*before_ms), row.time_ms.max(*last_ms));
                }
            }
        })?;
        // A rate needs the last two. Those of a keyed source make one update.
        let has_room = 2 * newest.from_ms.len() <= BATCH_UPDATES_MAX;
        for (&(source, _), [from_ms, last_ms]) in &mut newest.from_ms {
            let is_keyed = || signal(sheet.signals, SignalId(source)).per.is_some();
            let needs_two = survey.counted.binary_search(&source).is_ok() && (has_room || is_keyed());
            *from_ms = if needs_two && *from_ms > 0 { *from_ms } else { *last_ms };
        }
        Ok(newest)
    }

    pub fn rows(&self, sheet: &Sheet) -> Result<Sorted<KeyByKey>> {
        let mut rows = Sorter::default();
        sheet.rows.scan(|row| {
            if self.has(row) {
                rows.push(KeyByKey(*row));
            }
        })?;
        rows.finish()
    }

    /// Whether it bears on what its meter will show: it is that reading, or overlaps it, or withdraws a later one.
    #[inline]
    pub fn has(&self, row: &Row) -> bool {
        let reaches = |&[from_ms, _]: &[u64; 2]| row.end_ms.max(row.time_ms + 1) > from_ms;
        self.from_ms.get(&(row.source, row.key)).is_some_and(reaches) && self.is_due(row)
    }

    fn is_due(&self, row: &Row) -> bool {
        row.kind == RowKind::Reading && row.time_ms.max(row.end_ms) <= self.now_ms
    }
}
