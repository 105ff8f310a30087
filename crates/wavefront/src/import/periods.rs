//! Notices that a file's dated rows without identity lie within those of another file, and so have neither of its ends.
//!
//! An import marks what each period between its first and its last holds. One period that is alike may be chance, as with
//! two tills, so a file lies within another only if all of its inner periods are marked. A stretch also has the rows just
//! before and after each of those, so a mark holds them too, unless rows of one moment leave in doubt which they are.

use super::Sheet;
use super::marks::{hash, missing, row_hash};
use wavefront_client::{Client, Error};

/// An import takes the shortest length that gives it no more. So marks are few, and a file that is much shorter goes unnoticed.
const PERIODS_MAX: usize = 256;
/// The shortest length is an hour that is halved so often, which is under a millisecond. Each is twice the one before.
/// Changing these would lose the marks.
const HALVINGS: u32 = 22;
const HOUR_MS: u128 = 3_600_000;
const LENGTHS: usize = 39;
/// Fewer rows that are alike may be chance too.
const ALIKE_MIN: usize = 3;

/// The periods that have rows, for each length that groups those differently and gives some inner ones. The shortest is first.
pub struct Periods(Vec<Vec<Period>>);

#[derive(Clone, Copy)]
struct Period {
    number: u64,
    rows: usize,
    /// Of its rows' hashes.
    sum: u64,
    /// The hashes of its first and its last row, unless another is of the same moment.
    first: Option<u64>,
    last: Option<u64>,
}

impl Periods {
    pub fn of(sheet: &Sheet) -> Self {
        let mut periods = Vec::from_iter(sheet.events(0).map(|row| &sheet.updates[row]).map(|update| {
            let number = ((u128::from(update.at_ms.unwrap_or(0)) << HALVINGS) / HOUR_MS) as u64;
            let sum = row_hash(sheet, update);
            Period { number, rows: 1, sum, first: Some(sum), last: Some(sum) }
        }));
        periods.sort_unstable_by_key(|period| period.number);
        let mut lengths = Vec::new();
        for length in 0..LENGTHS {
            periods.dedup_by(|next, period| {
                let is_same = next.number >> length == period.number >> length;
                if is_same {
                    (period.rows, period.sum) = (period.rows + next.rows, period.sum.wrapping_add(next.sum));
                    (period.first, period.last) = if length == 0 { (None, None) } else { (period.first, next.last) };
                }
                is_same
            });
            if (3..=PERIODS_MAX).contains(&periods.len()) && lengths.last().map(Vec::len) != Some(periods.len()) {
                lengths.push(periods.clone());
            }
        }
        Self(lengths)
    }

    /// Those that this file leaves.
    pub fn marks(&self) -> Vec<String> {
        self.0.first().map(|it| with_neighbours(it).unwrap_or_else(|| alone(inner(it)))).unwrap_or_default()
    }

    pub async fn lie_within_another(&self, client: &Client) -> Result<bool, Error> {
        let ways = self
            .0
            .iter()
            .flat_map(|it| [with_neighbours(it).map(|marks| (marks, None)), Some((alone(inner(it)), Some(it)))]);
        let ways = Vec::from_iter(ways.flatten());
        let unmarked = missing(client, ways.iter().map(|(marks, _)| marks[0].clone()).collect()).await?;
        for (marks, periods) in ways {
            if unmarked.contains(&marks[0]) || !missing(client, marks).await?.is_empty() {
                continue;
            }
            let Some(periods) = periods else { return Ok(true) };
            let others = missing(client, alone(&[periods[0], periods[periods.len() - 1]])).await?;
            let alike = periods.iter().filter(|period| !others.contains(&period.mark()));
            if alike.map(|period| period.rows).sum::<usize>() >= ALIKE_MIN {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

impl Period {
    fn mark(&self) -> String {
        format!("import/period-{:016x}", self.sum)
    }
}

fn alone(periods: &[Period]) -> Vec<String> {
    periods.iter().map(Period::mark).collect()
}

/// Marks of the inner periods. If a file has them, so has each of its stretches.
fn with_neighbours(periods: &[Period]) -> Option<Vec<String>> {
    let mark = |it: &[Period]| Some(format!("import/period-{}", hash(&(it[0].last?, it[1].sum, it[2].first?))));
    periods.windows(3).map(mark).collect()
}

/// The first and the last may have more rows in another file.
fn inner(periods: &[Period]) -> &[Period] {
    &periods[1..periods.len() - 1]
}
