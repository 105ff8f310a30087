//! The order in which those releases sent a file's rows: by time within each *stretch*, which is what a file of readings had
//! gained between two imports. Each import left marks of its rows, as written and by time, and of the round numbers below them.

use super::table::PastTable;
use crate::import::entry::{Entry, RowKind};
use crate::import::marks::{hash, left, writer_of};
use crate::import::{Import, Sheet};
use anyhow::Result;
use std::collections::{HashMap, HashSet};
use std::io::Write;
use std::iter::successors;
use wavefront_client::Error;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

const BASE: usize = 16;

pub struct PastOrder {
    /// Those that were sent, or would have been.
    pub rows: Vec<usize>,
    /// Of each row, the size of the first file that had it.
    stretches: Vec<usize>,
}

impl PastOrder {
    pub async fn of(import: &Import<'_>, table: &PastTable<'_>) -> Result<Self> {
        let stretches =
            if table.has_final_rows() { vec![0; table.entries.len()] } else { stretches(import, table).await? };
        let mut rows = sift(table, |row| stretches[row]);
        rows.sort_by_key(|&row| (stretches[row], table.turn(row)));
        Ok(Self { rows, stretches })
    }

    /// If the first `saved` were: the rows of the stretches that are whole, those that were sent of the next, and all of both.
    pub fn progress(&self, table: &PastTable, kind: RowKind, saved: usize) -> [Vec<usize>; 3] {
        let stretch = |row: usize| self.stretches[row];
        // One row was sent for all that a reading has in a stretch.
        let sent_as = |row: usize| match table.entries[row].kind {
            RowKind::Reading => (Some((table.entries[row].meter(), table.entries[row].at_ms())), stretch(row)),
            _ => (None, row),
        };
        let unsent = HashSet::<_>::from_iter(self.rows[saved..].iter().map(|&row| sent_as(row)));
        let mut rows = Vec::from_iter(table.rows(kind));
        rows.sort_by_key(|&row| (stretch(row), table.turn(row)));
        let sent = rows.iter().take_while(|&&row| !unsent.contains(&sent_as(row))).count();
        let open = rows.get(sent).map_or(usize::MAX, |&row| stretch(row));
        let (done, aim) =
            (rows.partition_point(|&it| stretch(it) < open), rows.partition_point(|&it| stretch(it) <= open));
        [0..done, done..sent, 0..aim].map(|part| rows[part].to_vec())
    }
}

/// Of each reading, a stretch kept the row that stands at its end, if the stretch says something new.
pub fn sift(table: &PastTable, stretch: impl Fn(usize) -> usize) -> Vec<usize> {
    let entries = &table.entries;
    let (mut readings, mut is_kept) = (HashMap::new(), vec![true; entries.len()]);
    for (row, entry) in table.rows(RowKind::Reading).map(|row| (row, &entries[row])) {
        let (best, earlier, has_changed) = readings.entry((entry.meter(), entry.at_ms())).or_insert((row, None, false));
        if entry.rank() < entries[*best].rank() {
            is_kept[row] = false;
            continue;
        }
        match stretch(*best) == stretch(row) {
            true => is_kept[*best] = false,
            false => (*earlier, *has_changed) = (Some(*best), false),
        }
        *best = row;
        *has_changed |= earlier.is_none_or(|earlier| !entries[earlier].says_the_same(entry));
        is_kept[row] = *has_changed;
    }
    (0..entries.len()).filter(|&row| is_kept[row]).collect()
}

async fn stretches(import: &Import<'_>, table: &PastTable<'_>) -> Result<Vec<usize>> {
    let (selection, all) = (&table.sheet.selection, table.entries.len());
    let selection = hash(&(&selection.only, &selection.ignored_meters));
    let meanings = table.entries.iter().map(|row| meaning(table.sheet, row)).collect::<Result<Vec<_>>>()?;
    let (mut as_written, mut by_time): (Vec<_>, Vec<_>) = ((0..all).collect(), (0..all).collect());
    by_time.sort_by_key(|&row| table.entries[row].at_ms());
    let mut stretches = vec![all; all];
    // Each round goes back through the files that grew in one way.
    while !as_written.is_empty() {
        let written = Ends::search(import, &selection, &meanings, &as_written).await?;
        let sorted = Ends::search(import, &selection, &meanings, &by_time).await?;
        let is_inserted = sorted.earlier.last() > written.earlier.last();
        let (order, Ends { beginnings, earlier }) =
            if is_inserted { (&by_time, sorted) } else { (&as_written, written) };
        let mark = |end: usize| writer_of(import.name, &format!("inserted-{}", hash(&(&selection, beginnings[end]))));
        let inserted = left(import.client, earlier[1..].iter().map(|&end| (end, mark(end)))).await?;
        let turn = *earlier[1..].iter().rfind(|end| inserted.binary_search(end).is_ok() != is_inserted).unwrap_or(&0);
        let mut start = 0;
        for end in earlier.into_iter().filter(|&end| end >= turn) {
            order[start..end].iter().for_each(|&row| stretches[row] = end);
            start = end;
        }
        as_written.retain(|&row| stretches[row] <= turn);
        by_time.retain(|&row| stretches[row] <= turn);
    }
    Ok(stretches)
}

fn meaning(sheet: &Sheet, entry: &Entry) -> Result<u64> {
    let (name, key) = sheet.meter(entry);
    let mut text = [key, entry.time_ms, entry.revision, entry.quality as u64].map(u64::to_le_bytes).concat();
    sheet.shelf.value(entry)?.iter().for_each(|value| _ = write!(text, "{name}\0{value}"));
    Ok(xxh3_64(&text))
}

/// Where imports ended among some rows in one order.
struct Ends {
    /// For each number of rows, a hash of that many.
    beginnings: Vec<u64>,
    /// The ends before that of all the rows, rising from 0.
    earlier: Vec<usize>,
}

impl Ends {
    async fn search(import: &Import<'_>, selection: &str, meanings: &[u64], rows: &[usize]) -> Result<Self, Error> {
        let (all, mut beginnings, mut earlier) = (rows.len(), vec![0], vec![0]);
        for (before, &row) in rows.iter().enumerate() {
            beginnings.push(xxh3_64_with_seed(&meanings[row].to_le_bytes(), beginnings[before]));
        }
        for step in successors(Some(BASE.pow(all.ilog(BASE))), |step| (*step > 1).then_some(step / BASE)) {
            let mark =
                |end: usize| writer_of(import.name, &format!("end-{}", hash(&(selection, step, beginnings[end]))));
            let near = earlier.iter().flat_map(|&round| (round..=all).step_by(step).take(BASE)).filter(|&end| end > 0);
            earlier = [vec![0], left(import.client, near.map(|end| (end, mark(end)))).await?].concat();
        }
        earlier.pop_if(|end| *end == all);
        Ok(Self { beginnings, earlier })
    }
}
