//! Remembers where a file of readings ended at each import, so that a later run knows which rows were appended.
//!
//! An end leaves a mark of the rows before it. So do the round numbers below it, which lead a search there.

use super::marks::{count_past, hash, is_left, writer_of};
use super::rows::Rows;
use super::sheet::Sheet;
use futures_util::{StreamExt, TryStreamExt, stream};
use std::collections::BTreeSet;
use std::iter::successors;
use wavefront_client::logic::BATCHES_IN_FLIGHT_MAX;
use wavefront_client::{Client, Error};

/// Changing this would lose the ends that are marked.
const BASE: usize = 16;

/// Arranges the rows by the ends that this import has met, and marks the present one.
pub async fn arrange<'a>(
    client: &Client,
    name: &str,
    only: &BTreeSet<&str>,
    rows: Rows<'a>,
) -> Result<Sheet<'a>, Error> {
    if rows.entries.is_empty() || !rows.all_have_identity() {
        return Ok(rows.arrange(&[]));
    }
    let (all, beginnings) = (rows.entries.len(), rows.beginnings());
    let mark = |step: usize, end: usize| {
        writer_of(name, &format!("end-{}", hash(&(only, &rows.sheet.ignored_meters, step, beginnings[end]))))
    };
    let steps = || successors(Some(BASE.pow(all.ilog(BASE))), |step| (*step > 1).then_some(step / BASE));
    let mut ends = vec![0];
    for step in steps() {
        let near = ends.iter().flat_map(|&round| (round..=all).step_by(step).take(BASE));
        let look = async |end| Ok::<_, Error>((end == 0 || is_left(client, &mark(step, end)).await?).then_some(end));
        let found = stream::iter(near).map(look).buffered(BATCHES_IN_FLIGHT_MAX);
        ends = found.try_filter_map(async |end| Ok(end)).try_collect().await?;
    }
    if !ends.contains(&all) {
        // From the top, or the end of a run that was killed could come to light after later ones.
        for step in steps() {
            count_past(client, &mark(step, all - all % step), 0).await?;
        }
    }
    Ok(rows.arrange(&ends))
}
