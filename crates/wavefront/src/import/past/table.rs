//! A file as those releases held it: in memory, in its own order, and without keyed sources. A *row* is a place in it.

use crate::import::Sheet;
use crate::import::entry::{Entry, RowKind};
use crate::import::row::{Order, Row, Turn};
use crate::import::sort::Sorter;
use anyhow::Result;

pub struct PastTable<'a> {
    pub sheet: &'a Sheet<'a>,
    pub entries: Vec<Row>,
}

impl<'a> PastTable<'a> {
    pub fn of(sheet: &'a Sheet<'a>) -> Result<Self> {
        let mut entries = Vec::new();
        sheet.rows.scan(|row| entries.extend(Some(*row).filter(|row| !row.has(Entry::KEYED))))?;
        entries.iter_mut().for_each(|row| row.entry.flags &= !Entry::ESTIMATED);
        entries.sort_unstable_by_key(|row: &Row| row.place.rows_before);
        Ok(Self { sheet, entries })
    }

    pub fn rows(&self, kind: RowKind) -> impl Iterator<Item = usize> {
        (0..self.entries.len()).filter(move |&row| self.entries[row].kind == kind)
    }

    pub fn has_final_rows(&self) -> bool {
        self.entries.iter().any(|row| row.kind != RowKind::Reading)
    }

    pub fn turn(&self, row: usize) -> Turn {
        Order::Undated.turn(&self.entries[row])
    }
}

/// The first that [`sift`](super::order::sift) would keep. Every new file with undated rows needs it, so it makes no table.
pub fn first_kept(sheet: &Sheet) -> Result<Option<Entry>> {
    let (mut readings, mut first) = (Sorter::default(), u64::MAX);
    sheet.rows.scan(|row| match (row.kind, row.rank(), row.place.rows_before) {
        // The best of each reading comes first.
        (RowKind::Reading, (_, revision, quality), place) => {
            readings.push([row.source.into(), row.key, row.time_ms, !revision, !(quality as u64), !place]);
        }
        (.., place) => first = first.min(place),
    })?;
    let (mut last, mut found) = (None, None);
    readings.finish()?.scan(|&[reading @ .., _, _, place]| {
        first = if last.replace(reading) == Some(reading) { first } else { first.min(!place) };
    })?;
    sheet.rows.scan(|row| found = if row.place.rows_before == first { Some(row.entry) } else { found })?;
    Ok(found)
}
