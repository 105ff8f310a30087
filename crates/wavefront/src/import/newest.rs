//! The readings that go before all others. A level adds each meter's newest reading, whatever its time, so a backlog that came
//! oldest first would show an alarm sums of yesterday and today.
//!
//! The record knows nothing of this. They keep their places in it, and a run that was killed merely sends them again.

use super::Sheet;
use super::entry::RowKind;
use super::row::{Row, Standing};
use anyhow::Result;
use rustc_hash::FxHashMap;

#[derive(Default)]
pub struct Newest {
    /// By source and key: the time of the last reading that is due and has a value, or else 0.
    from_ms: FxHashMap<(u32, u64), u64>,
    /// By the cluster's clock.
    now_ms: u64,
}

impl Newest {
    /// `sources` are rising.
    pub fn of(sheet: &Sheet, sources: &[u32], now_ms: u64) -> Result<Self> {
        let mut newest = Self { from_ms: FxHashMap::default(), now_ms };
        sheet.rows.scan(|row| {
            if row.standing == Standing::Stands && newest.is_due(row) && sources.binary_search(&row.source).is_ok() {
                let from_ms = newest.from_ms.entry((row.source, row.key)).or_default();
                *from_ms = if row.has_value() { row.time_ms.max(*from_ms) } else { *from_ms };
            }
        })?;
        Ok(newest)
    }

    /// Whether it bears on what its meter will show: it is that reading, or overlaps it, or withdraws a later one.
    #[inline]
    pub fn has(&self, row: &Row) -> bool {
        let reaches = |&from_ms: &u64| row.end_ms.max(row.time_ms + 1) > from_ms;
        self.from_ms.get(&(row.source, row.key)).is_some_and(reaches) && self.is_due(row)
    }

    fn is_due(&self, row: &Row) -> bool {
        row.kind == RowKind::Reading && row.time_ms.max(row.end_ms) <= self.now_ms
    }
}
