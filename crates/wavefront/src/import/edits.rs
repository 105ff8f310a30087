//! A file that was edited and then put back must not pass for unchanged, or the edit would stand without a word.
//! So its record owes the readings that the edit may have changed. They are sent again, and the sources judge them.

use super::entry::RowKind;
use super::marks::{wide_hash, writer_of};
use super::notes::{Notes, amend};
use super::record::{Record, Records};
use super::{Content, Import, misread};
use anyhow::Result;
use serde::{Deserialize, Serialize};
use std::path::Path;

const WRITERS_OF_A_PATH_MAX: usize = 64;

/// Hashes of where a file was, and of its bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Edition {
    path: u64,
    pub(super) content: u64,
}

impl Edition {
    pub fn of(path: &Path, content: &Content) -> Result<Self> {
        let path = path.canonicalize().unwrap_or_else(|_| path.into());
        Ok(Self { path: wide_hash(&path.to_string_lossy()) as u64, content: content.hash()? })
    }
}

/// Comes before any row is saved.
pub async fn note_edition(import: &Import<'_>, notes: &mut Notes<'_>, own: &mut Record) -> Result<()> {
    let Import { client, sheet, name, edition, .. } = *import;
    let (times, is_sent_whole) = (sheet.times(RowKind::Reading), own.rows(RowKind::Reading) == 0);
    if times.is_empty() {
        return Ok(());
    }
    misread::note_rereading(import).await?;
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
