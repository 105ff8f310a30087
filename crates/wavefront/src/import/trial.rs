//! Has the sources judge a file's new events before any counts. Nothing takes an event back, so a file that may overlap
//! another is refused whole. Two that are tried at the same time both pass, and their shared events then conflict.

use super::aside::{Listing, ROWS_SHOWN_MAX};
use super::run::BATCH_ROWS_MAX;
use super::{Import, past};
use anyhow::{Result, bail};
use futures_util::future::try_join_all;
use std::time::Duration;
use wavefront_client::Batch;
use wavefront_graph::{Cause, OnConflict, Sender, Update};

/// It goes by this machine's clock, which may be far from the cluster's.
const WRITER_LIFETIME: Duration = Duration::from_secs(365 * 86_400);

pub async fn try_events(import: &Import<'_>, sender: Sender, events: &[usize]) -> Result<()> {
    if events.is_empty() || sender.on_conflict == OnConflict::AllNew {
        return Ok(());
    }
    let found = conflicts(import, sender, events).await?;
    let unknown = match sender.on_conflict {
        OnConflict::SameEvents => found.clone(),
        OnConflict::Continues => past::events_of_others(import, events).await?,
        _ if found.is_empty() => Vec::new(),
        _ => conflicts(import, Sender { on_conflict: OnConflict::SameEvents, ..sender }, &found).await?,
    };
    let lines = |rows: &[usize], what: &str| {
        let line = |&row: &usize| format!("\n  line {} {what}", import.sheet.entries[row].line);
        String::from_iter(rows.iter().take(ROWS_SHOWN_MAX).map(line))
    };
    match (unknown.is_empty(), found.is_empty()) {
        (true, true) => Ok(()),
        (true, false) => bail!(
            "some of its events are in conflict with another import's, so nothing was imported now{}\n\
             If equal rows are the same events, add --same-events: the others then count. If all rows are new, add --all-new.",
            lines(&found, "was imported before, or an equal event was")
        ),
        (false, _) => bail!(
            "some of its events may have been imported before the cluster's upgrade, so nothing was imported now{}\n\
             If none was, add --all-new. If the first ones were, give the last of their lines as --imported-through LINE.",
            lines(&unknown, "is dated before it")
        ),
    }
}

/// Those that the lists have room for, in the file's order.
async fn conflicts(import: &Import<'_>, sender: Sender, events: &[usize]) -> Result<Vec<usize>> {
    let Import { client, sheet, graph, .. } = *import;
    let (mut writer, mut pending) = (client.writer_for(WRITER_LIFETIME), Vec::new());
    // Last first, since a full list keeps the latest.
    for rows in events.rchunks(BATCH_ROWS_MAX) {
        let updates = rows.iter().rev().flat_map(|&row| sheet.sent_updates(row));
        let batch = Batch::of_updates(graph, updates.map(|update| Update { is_replaced: true, ..update }));
        pending.push(writer.send(batch.with_sender(sender)).await?);
    }
    let waves = Vec::from_iter(try_join_all(pending).await?.iter().map(|receipt| receipt.wave));
    let listed = Listing::now(client).await?.rows(sheet, events, |wave| waves.binary_search(&wave).is_ok());
    Ok(listed.into_iter().filter(|(_, listed)| listed.cause == Cause::Conflict).map(|(row, _)| row).collect())
}
