//! Has the sources judge a file's new events before any counts. Nothing takes an event back, so a file that may overlap
//! another is refused whole. Two that are tried at the same time both pass, and their shared events then conflict.

use super::Import;
use super::agenda::Agenda;
use super::aside::{Listing, ROWS_SHOWN_MAX};
use super::entry::{Entry, Form, RowKind};
use super::pack::BATCH_ROWS_MAX;
use super::row::{Row, Turn};
use super::sort::{Item, Sorter};
use anyhow::{Result, bail};
use futures_util::future::try_join_all;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use wavefront_client::{Batch, Error};
use wavefront_graph::{Cause, OnConflict, Sender, SignalId, Update, Value};
use zerocopy::{Immutable, IntoBytes, TryFromBytes};

/// It goes by this machine's clock, which may be far from the cluster's.
pub const WRITER_LIFETIME: Duration = Duration::from_secs(365 * 86_400);

/// Equal events are listed alike, so any number of rows may be in conflict.
const CONFLICTS_MAX: usize = 100_000;

/// Their lines, by their places in the file.
pub type Events = BTreeMap<u64, u64>;

/// Last first, since a full list keeps the latest.
#[derive(Clone, Copy, Immutable, IntoBytes, TryFromBytes)]
#[repr(transparent)]
struct Backwards(Row);

impl Item for Backwards {
    type Key = Reverse<Turn>;

    fn key(&self) -> Self::Key {
        Reverse(self.0.key())
    }
}

pub async fn try_events(import: &Import<'_>, sender: Sender, agenda: &Agenda) -> Result<()> {
    let unsent = &agenda.unsent[RowKind::Event as usize];
    if unsent.is_empty() || sender.on_conflict == OnConflict::AllNew {
        return Ok(());
    }
    let is_new = |row: &Row| row.kind == RowKind::Event && unsent.round(row).is_some();
    let found = conflicts(import, sender, &is_new).await?;
    let is_found = |row: &Row| found.contains_key(&row.place.rows_before);
    let unknown = match sender.on_conflict {
        OnConflict::SameEvents => found.clone(),
        OnConflict::Continues if import.answers.imported_through.is_some() => Events::new(),
        OnConflict::Continues => {
            let own = sources_of_its_own(import, agenda).await?;
            let is_doubted = |row: &Row| is_new(row) && !own.contains(&row.source);
            conflicts(import, Sender { on_conflict: OnConflict::SameEvents, ..sender }, &is_doubted).await?
        }
        _ if found.is_empty() => Events::new(),
        _ => conflicts(import, Sender { on_conflict: OnConflict::SameEvents, ..sender }, &is_found).await?,
    };
    let lines = |rows: &Events, what: &str| {
        String::from_iter(rows.values().take(ROWS_SHOWN_MAX).map(|line| format!("\n  line {line} {what}")))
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

/// Those that show just the sum of the rows that this import has sent, and so have had no other file's.
async fn sources_of_its_own(&Import { client, sheet, .. }: &Import<'_>, agenda: &Agenda) -> Result<BTreeSet<u32>> {
    let mut sums = BTreeMap::<u32, i64>::new();
    sheet.rows.scan(|row| {
        if row.kind != RowKind::Reading && row.form == Form::Int && !row.has(Entry::KEYED) {
            let (sum, is_sent) = (sums.entry(row.source).or_default(), agenda.round(row).is_none());
            *sum = sum.wrapping_add(if is_sent { row.bits as i64 } else { 0 });
        }
    })?;
    let name = |source: u32| sheet.name(SignalId(source));
    let shown = match client.read(sums.keys().map(|&source| name(source))).await {
        Err(Error::Denied(_) | Error::Invalid(_)) => return Ok(BTreeSet::new()),
        shown => shown?,
    };
    Ok(sums.into_iter().filter(|&(it, sum)| shown.value(name(it)) == Some(&Value::Int(sum))).map(|it| it.0).collect())
}

/// Those that the lists have room for.
async fn conflicts(import: &Import<'_>, sender: Sender, is_tried: &dyn Fn(&Row) -> bool) -> Result<Events> {
    let (Import { client, sheet, graph, .. }, mut events) = (*import, Sorter::default());
    sheet.rows.scan(|row| {
        if is_tried(row) {
            events.push(Backwards(*row));
        }
    })?;
    let events = events.finish()?;
    let (mut events, mut writer, mut pending) = (events.cursor()?, client.writer_for(WRITER_LIFETIME), Vec::new());
    loop {
        let mut updates = Vec::new();
        while updates.len() < BATCH_ROWS_MAX as usize
            && let Some(Backwards(row)) = events.next()?
        {
            updates.push(Update { is_replaced: true, ..sheet.sent_update(row)? });
        }
        if updates.is_empty() {
            break;
        }
        pending.push(writer.send(Batch::of_updates(graph, updates.into_iter()).with_sender(sender)).await?);
    }
    if pending.is_empty() {
        return Ok(Events::new());
    }
    let waves = Vec::from_iter(try_join_all(pending).await?.iter().map(|receipt| receipt.wave));
    let (listing, mut found) = (Listing::now(client, sheet).await?, Events::new());
    let search = listing.search(&listing, sheet, |wave| waves.binary_search(&wave).is_ok());
    let mut rows = sheet.rows.cursor()?;
    while !search.is_idle()
        && let Some(row) = rows.next()?
    {
        if is_tried(row) && search.find(row)?.is_some_and(|(_, cause)| cause == Cause::Conflict) {
            found.insert(row.place.rows_before, row.line);
            (found.len() > CONFLICTS_MAX).then(|| found.pop_last());
        }
    }
    Ok(found)
}
