//! Keeps a file from counting twice that an earlier release has imported as other readings.

use super::Import;
use super::entry::RowKind;
use super::marks::{hash, is_left, leave, shared};
use super::record::Record;
use super::row::{Row, Standing};
use anyhow::{Context, Result, ensure};
use jiff::Timestamp;
use jiff::tz::TimeZone;
use std::collections::VecDeque;

const DAY_MS: u64 = 86_400_000;
/// An export that overlaps another does so with its first readings or its last.
const EDGE_ROWS: usize = 4;

/// What earlier releases made of a kind of file. The last is 0.5.0's, and the others ended with 0.4.0.
#[derive(Clone, Copy, PartialEq)]
pub enum Misreading {
    /// The end of `08:00-08:15`.
    RangeAsOffset,
    /// INT96 times that need `--time-zone`.
    LocalAsUtc,
    /// NEM12 days that need `--created`.
    NoRevision,
    /// INT96 times whose zone only pandas has recorded.
    UtcAsLocal,
}

impl Misreading {
    fn former_ms(self, row: &Row, zone: &TimeZone) -> Option<u64> {
        let local_ms = |ms: u64| {
            let offset = zone.to_offset(Timestamp::from_millisecond(ms.try_into().ok()?).ok()?);
            ms.checked_add_signed(1000 * i64::from(offset.seconds()))
        };
        match self {
            Self::RangeAsOffset => Some(local_ms(row.time_ms)? + local_ms(row.until_ms()?)? % DAY_MS),
            Self::LocalAsUtc => local_ms(row.time_ms),
            Self::NoRevision | Self::UtcAsLocal => None,
        }
        .filter(|&former_ms| former_ms != row.time_ms)
    }
}

/// For a file whose rows fit none of the `records`. Refuses it if an earlier release may have made other readings of it.
pub async fn check_rereading(import: &Import<'_>, records: &[Record], selection: u64) -> Result<()> {
    let Import { client, sheet, name, edition, answers, .. } = *import;
    let Some(misreading) = sheet.misreading.filter(|_| !answers.all_new && answers.imported_through.is_none()) else {
        return Ok(());
    };
    let earlier =
        Vec::from_iter(records.iter().filter(|it| it.selection == selection && it.rows(RowKind::Reading) > 0));
    let mut is_read_anew = earlier.is_empty();
    for mark in read_anew(import) {
        is_read_anew = is_read_anew || is_left(client, &mark).await?;
    }
    ensure!(
        earlier.iter().all(|it| it.edition.content != edition.content) && is_read_anew,
        "its rows may have given other readings when {name:?} was imported by an earlier release or with other flags, \
         so nothing was imported now.\n\
         If it has none of that file's rows, add --imported-through 0 this once.\n\
         To import it anew, give it another --name. First withdraw the readings that had other times, or both count.\n\
         With --created it outranks its corrections, so import those again too, with later times."
    );
    check_sources(import, misreading).await
}

/// A record is found only by its import's name. The readings are there whatever that was.
async fn check_sources(import: &Import<'_>, misreading: Misreading) -> Result<()> {
    let (Some(zone), mut first, mut last) = (import.zone, Vec::new(), VecDeque::new()) else { return Ok(()) };
    import.sheet.rows.scan(|row| {
        let is_sent = row.kind == RowKind::Reading && row.standing == Standing::Stands && row.has_value();
        if let Some(former_ms) = misreading.former_ms(row, zone).filter(|_| is_sent) {
            first.extend((first.len() < EDGE_ROWS).then_some((*row, former_ms)));
            last.push_back((*row, former_ms));
            (last.len() > EDGE_ROWS).then(|| last.pop_front());
        }
    })?;
    for edge in [first, last.into()] {
        // Equal values at both times are those of a meter that stands still.
        let (mut are_misdated, mut are_rightly_dated) = (true, true);
        for (row, former_ms) in &edge {
            are_misdated = are_misdated && has(import, row, *former_ms).await?;
            are_rightly_dated = are_misdated && are_rightly_dated && has(import, row, row.time_ms).await?;
        }
        let Some((row, former_ms)) = edge.first() else { continue };
        ensure!(
            !are_misdated || are_rightly_dated,
            "line {} has a value that its source has at {}, as releases up to 0.4.0 dated such a row, so nothing was imported now.\n\
             Withdraw the readings that such a release made of this file, or both count. If it made none, add --imported-through 0.",
            row.line,
            Timestamp::from_millisecond(*former_ms as i64)?
        );
    }
    Ok(())
}

/// Whether the row's meter has its value at this time. A token that may only write cannot tell.
async fn has(Import { client, sheet, .. }: &Import<'_>, row: &Row, at_ms: u64) -> Result<bool> {
    let ((source, key), value) = (sheet.meter(row), sheet.shelf.value(row)?);
    let read = async { client.series(source, at_ms..at_ms + 1).key(key).read().await?.next().await };
    match read.await {
        Err(wavefront_client::Error::Denied(_) | wavefront_client::Error::Invalid(_)) => Ok(false),
        found => {
            let (_, rows) = found.context("cannot learn whether an earlier release imported it")?.unwrap_or_default();
            Ok(rows.iter().any(|it| it.at_ms == at_ms && Some(&it.value) == value.as_ref()))
        }
    }
}

/// Comes before any row is saved.
pub async fn note_rereading(import: &Import<'_>) -> Result<()> {
    for mark in read_anew(import) {
        leave(import.client, &mark).await?;
    }
    Ok(())
}

/// The marks of an import that has read such a file rightly. Like its records, they go by its first meters.
fn read_anew(Import { sheet, name, .. }: &Import<'_>) -> Vec<String> {
    let Some(misreading) = sheet.misreading else { return Vec::new() };
    let word = if misreading == Misreading::UtcAsLocal { "read-as-utc" } else { "read-anew" };
    let name = hash(&name.to_lowercase());
    let mark = |&(source, key)| shared(&format!("{word}-{name}-{key}"), sheet.name(source));
    sheet.first_meters.iter().map(mark).collect()
}
