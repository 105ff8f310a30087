//! Remembers where a file of readings ended at each import, so that a later run knows which rows came when.
//!
//! A file that has gained rows at its end begins with the earlier one. So does one that has gained later readings anywhere,
//! once both are sorted by time. An end leaves a mark of the rows before it, in both orders. So do the round numbers below
//! it, which lead a search there.

use super::marks::{count_past, hash, is_left, writer_of};
use super::rows::Rows;
use super::sheet::Sheet;
use futures_util::{StreamExt, TryStreamExt, stream};
use std::collections::BTreeSet;
use std::iter::successors;
use std::pin::pin;
use wavefront_client::logic::BATCHES_IN_FLIGHT_MAX;
use wavefront_client::{Client, Error};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Changing this would lose the ends that are marked.
const BASE: usize = 16;

/// Arranges the rows by the ends that this import has met, and marks the present one.
pub async fn arrange<'a>(
    client: &Client,
    name: &str,
    only: &BTreeSet<&str>,
    rows: Rows<'a>,
) -> Result<Sheet<'a>, Error> {
    let all = rows.entries.len();
    if all == 0 || !rows.all_have_identity() {
        return Ok(rows.arrange(|_| 0));
    }
    let ends = Ends { client, name, selection: hash(&(only, &rows.sheet.ignored_meters)), meanings: rows.meanings() };
    let (mut as_written, mut by_time): (Vec<_>, Vec<_>) = ((0..all).collect(), (0..all).collect());
    by_time.sort_by_key(|&place| rows.entries[place].at_ms());
    // Of each row, the size of the first file that had it.
    let mut stretches = vec![all; all];
    // Each round goes back through the files that grew in one way.
    while !as_written.is_empty() {
        let written = ends.search(&as_written).await?;
        let sorted = if by_time == as_written { written.clone() } else { ends.search(&by_time).await? };
        let is_inserted = sorted.earlier.last() > written.earlier.last();
        if as_written.len() == all && !written.is_marked {
            ends.mark([&sorted, &written], is_inserted).await?;
        }
        let (order, search) = if is_inserted { (&by_time, sorted) } else { (&as_written, written) };
        let turn = ends.last_turn(&search, is_inserted).await?;
        let mut start = 0;
        for end in search.earlier.into_iter().filter(|&end| end >= turn) {
            order[start..end].iter().for_each(|&place| stretches[place] = end);
            start = end;
        }
        as_written.retain(|&place| stretches[place] <= turn);
        by_time.retain(|&place| stretches[place] <= turn);
    }
    Ok(rows.arrange(|place| stretches[place]))
}

struct Ends<'a> {
    client: &'a Client,
    name: &'a str,
    selection: String,
    meanings: Vec<u64>,
}

/// What is known of some rows in one order.
#[derive(Clone)]
struct Search {
    /// For each number of rows, a hash of that many.
    beginnings: Vec<u64>,
    /// The ends before that of all the rows, rising from 0.
    earlier: Vec<usize>,
    is_marked: bool,
}

impl Ends<'_> {
    async fn search(&self, order: &[usize]) -> Result<Search, Error> {
        let (all, beginnings) = (order.len(), beginnings(order.iter().map(|&place| self.meanings[place])));
        let mut earlier = marked_ends(self.client, &beginnings, |step, rows| self.of_end(step, rows)).await?;
        let is_marked = earlier.pop_if(|end| *end == all).is_some();
        Ok(Search { beginnings, earlier, is_marked })
    }

    /// The last end of a file that had grown in the other way, or else 0. This order may hide the ends before it.
    async fn last_turn(&self, search: &Search, is_inserted: bool) -> Result<usize, Error> {
        let look = async |&end: &usize| {
            let was_inserted = is_left(self.client, &self.of_insertion(search.beginnings[end])).await?;
            Ok::<_, Error>((was_inserted != is_inserted).then_some(end))
        };
        let found = stream::iter(search.earlier[1..].iter().rev()).map(look).buffered(BATCHES_IN_FLIGHT_MAX);
        Ok(pin!(found.try_filter_map(async |end| Ok(end))).try_next().await?.unwrap_or(0))
    }

    async fn mark(&self, orders: [&Search; 2], is_inserted: bool) -> Result<(), Error> {
        for Search { beginnings, .. } in orders {
            let all = beginnings.len() - 1;
            let insertion = is_inserted.then(|| self.of_insertion(beginnings[all]));
            // From the top, or the end of a run that was killed could come to light after later ones.
            let way = steps(all).map(|step| self.of_end(step, beginnings[all - all % step]));
            for mark in insertion.into_iter().chain(way) {
                count_past(self.client, &mark, 0).await?;
            }
        }
        Ok(())
    }

    fn of_end(&self, step: usize, beginning: u64) -> String {
        writer_of(self.name, &format!("end-{}", hash(&(&self.selection, step, beginning))))
    }

    /// Says that the file of these rows had gained some before its end.
    fn of_insertion(&self, beginning: u64) -> String {
        writer_of(self.name, &format!("inserted-{}", hash(&(&self.selection, beginning))))
    }
}

/// For each number of these rows, a hash of that many.
pub fn beginnings(rows: impl Iterator<Item = u64>) -> Vec<u64> {
    let mut beginnings = vec![0];
    for (before, row) in rows.enumerate() {
        beginnings.push(xxh3_64_with_seed(&row.to_le_bytes(), beginnings[before]));
    }
    beginnings
}

/// The numbers of rows to which marks lead, rising from 0. `mark` names that of a step and a beginning.
pub async fn marked_ends(
    client: &Client,
    beginnings: &[u64],
    mark: impl Fn(usize, u64) -> String,
) -> Result<Vec<usize>, Error> {
    let (all, mut ends) = (beginnings.len() - 1, vec![0]);
    for step in steps(all) {
        let near = ends.iter().flat_map(|&round| (round..=all).step_by(step).take(BASE));
        let look = async |end: usize| {
            let is_end = end == 0 || is_left(client, &mark(step, beginnings[end])).await?;
            Ok::<_, Error>(is_end.then_some(end))
        };
        let found = stream::iter(near).map(look).buffered(BATCHES_IN_FLIGHT_MAX);
        ends = found.try_filter_map(async |end| Ok(end)).try_collect().await?;
    }
    Ok(ends)
}

pub fn steps(rows: usize) -> impl Iterator<Item = usize> {
    successors(Some(BASE.pow(rows.ilog(BASE))), |step| (*step > 1).then_some(step / BASE))
}
