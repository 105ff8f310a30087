//! Notices that a file's dated rows without identity lie within those of another file, and so have neither of its ends.
//!
//! An import marks what each period between its first and its last holds. One period that is alike may be chance, as with
//! two tills, so a file lies within another only if all of its inner periods are marked. If each of the other's has
//! one row, no end of a stretch can cut a period, so the first and the last must be marked too.

use super::Import;
use super::marks::{is_left, missing, row_hash};
use std::collections::BTreeMap;
use wavefront_client::Error;

/// An import takes the shortest length that gives it no more. So marks are few, and a file that is much shorter goes unnoticed.
const PERIODS_MAX: usize = 256;
/// Each length doubles the one before, so one is an hour. Changing these would lose the marks.
const SHORTEST_MS: u64 = 3_600_000 >> 7;
const LENGTHS: u32 = 24;
/// Fewer rows that are alike may be chance too.
const ALIKE_MIN: usize = 3;

pub struct Periods<'a>(pub &'a Import<'a>);

/// By the number of each period that has rows: the sum of their hashes, and how many they are.
type Contents = BTreeMap<u64, (u64, usize)>;

impl Periods<'_> {
    /// The marks that this file has yet to leave.
    pub async fn missing(&self) -> Result<Vec<String>, Error> {
        let marks = self.of_each_length().next().map(|periods| single(&periods).unwrap_or_else(|| inner(&periods)));
        missing(self.0.client, marks.unwrap_or_default()).await
    }

    pub async fn lie_within_another(&self) -> Result<bool, Error> {
        let client = self.0.client;
        for periods in self.of_each_length() {
            if let Some(marks) = single(&periods)
                && is_left(client, &marks[1]).await?
                && missing(client, marks).await?.is_empty()
            {
                return Ok(true);
            }
            if !is_left(client, &periods[1].0).await? || !missing(client, inner(&periods)).await?.is_empty() {
                continue;
            }
            let outer = [0, periods.len() - 1].map(|at| periods[at].0.clone());
            let others = missing(client, outer.into()).await?;
            if periods.iter().filter(|(mark, _)| !others.contains(mark)).map(|(_, rows)| rows).sum::<usize>()
                >= ALIKE_MIN
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The periods' marks with their counts of rows, from the shortest length that will do, while some are inner ones.
    fn of_each_length(&self) -> impl Iterator<Item = Vec<(String, usize)>> {
        let sheet = self.0.sheet;
        let events = sheet.events(0).map(|row| &sheet.updates[row]);
        let shortest = joined(events.map(|it| (it.at_ms.unwrap_or(0) / SHORTEST_MS, (row_hash(sheet, it), 1))));
        let doubled = |shorter: &Contents| Some(joined(shorter.iter().map(|(number, content)| (number / 2, *content))));
        let lengths = (0..LENGTHS).zip(std::iter::successors(Some(shortest), doubled));
        lengths.filter(|(_, periods)| (3..=PERIODS_MAX).contains(&periods.len())).map(|(length, periods)| {
            periods.values().map(|&(sum, rows)| (format!("import/period-{length}-{sum:016x}"), rows)).collect()
        })
    }
}

fn joined(parts: impl Iterator<Item = (u64, (u64, usize))>) -> Contents {
    let mut periods = Contents::new();
    for (number, (hash, rows)) in parts {
        let period = periods.entry(number).or_default();
        *period = (period.0.wrapping_add(hash), period.1 + rows);
    }
    periods
}

/// Marks of another kind for all periods, if each has one row.
fn single(periods: &[(String, usize)]) -> Option<Vec<String>> {
    periods.iter().map(|(mark, rows)| (*rows == 1).then(|| format!("{mark}-single"))).collect()
}

/// The first and the last may have more rows in another file.
fn inner(periods: &[(String, usize)]) -> Vec<String> {
    periods[1..periods.len() - 1].iter().map(|(mark, _)| mark.clone()).collect()
}
