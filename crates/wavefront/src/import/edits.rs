//! A file that was edited and then put back must not pass for unchanged, or the edit would stand without a word.
//! So its record owes the readings that the edit may have changed. They are sent again, and the sources judge them.

use super::entry::RowKind;
use super::marks::{hash, is_left, leave, shared, wide_hash, writer_of};
use super::notes::{Notes, amend};
use super::record::{Record, Records};
use super::{Content, Import};
use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use std::path::Path;

const WRITERS_OF_A_PATH_MAX: usize = 64;

/// Hashes of where a file was, and of its bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Edition {
    path: u64,
    content: u64,
}

impl Edition {
    pub fn of(path: &Path, content: &Content) -> Result<Self> {
        let path = path.canonicalize().unwrap_or_else(|_| path.into());
        Ok(Self { path: wide_hash(&path.to_string_lossy()) as u64, content: content.hash()? })
    }
}

/// For a file whose rows fit none of the `records`. Refuses it if an earlier release may have made other readings of it.
pub async fn check_rereading(import: &Import<'_>, records: &[Record], selection: u64) -> Result<()> {
    let Import { client, sheet, name, edition, answers, .. } = *import;
    let mut earlier = records.iter().filter(|it| it.selection == selection && it.rows(RowKind::Reading) > 0).peekable();
    if !sheet.was_read_otherwise || answers.all_new || answers.imported_through.is_some() || earlier.peek().is_none() {
        return Ok(());
    }
    let mut is_read_anew = false;
    for mark in read_anew(import) {
        is_read_anew |= is_left(client, &mark).await?;
    }
    ensure!(
        earlier.all(|it| it.edition.content != edition.content) && is_read_anew,
        "its rows may have given other readings when {name:?} was imported by an earlier release or with other flags, \
         so nothing was imported now.\n\
         If it has none of that file's rows, add --imported-through 0 this once.\n\
         To import it anew, give it another --name. First withdraw the readings that had other times, or both count.\n\
         With --created it outranks its corrections, so import those again too, with later times."
    );
    Ok(())
}

/// The marks of an import that has taken such a file since 0.4.0. Like its records, they go by its first meters.
fn read_anew(Import { sheet, name, .. }: &Import<'_>) -> Vec<String> {
    let name = hash(&name.to_lowercase());
    let mark = |&(source, key)| shared(&format!("read-anew-{name}-{key}"), sheet.name(source));
    sheet.first_meters.iter().map(mark).collect()
}

/// Comes before any row is saved.
pub async fn note_edition(import: &Import<'_>, notes: &mut Notes<'_>, own: &mut Record) -> Result<()> {
    let Import { client, sheet, name, edition, .. } = *import;
    let (times, is_sent_whole) = (sheet.times(RowKind::Reading), own.rows(RowKind::Reading) == 0);
    if times.is_empty() {
        return Ok(());
    }
    if sheet.was_read_otherwise {
        for mark in read_anew(import) {
            leave(client, &mark).await?;
        }
    }
    if own.was_replaced && own.edition == edition {
        own.owed.times = own.owed.times.with(times);
    }
    (own.edition, own.was_replaced) = (edition, false);
    // Flags such as `--time-zone` make other readings of the same bytes and meters.
    let tell = |others: &mut Vec<Record>, same_meters: Option<u64>| {
        let differs =
            |other: &&mut Record| other.edition.content != edition.content || Some(other.selection) == same_meters;
        for other in others.iter_mut().filter(differs) {
            other.was_replaced |= other.edition.path == edition.path;
            if is_sent_whole {
                other.owed.times = other.owed.times.with(times);
            }
        }
    };
    tell(&mut notes.records, Some(own.selection));
    // The parts that flags take of one file may begin with different meters, and so have different writers.
    let mut others = Vec::new();
    let join = |writers: &mut Vec<String>| {
        others = Vec::from_iter(writers.iter().filter(|&writer| *writer != notes.writer).cloned());
        if others.len() == writers.len() {
            writers.insert(0, notes.writer.clone());
            writers.truncate(WRITERS_OF_A_PATH_MAX);
        }
    };
    amend(client, &writer_of(name, &format!("path-{:016x}", edition.path)), join).await?;
    for writer in others {
        amend(client, &writer, |Records(others)| tell(others, None)).await?;
    }
    Ok(())
}
