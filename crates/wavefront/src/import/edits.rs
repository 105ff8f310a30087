//! A file whose readings are sent whole may be an edit of another, which must not pass for unchanged if it is put back.
//! So that one's record owes the readings of those times: its next run sends them again, and the sources judge them.

use super::Import;
use super::draft::RowKind;
use super::marks::{hash, writer_of};
use super::notes::{Notes, amend};
use super::record::{Hull, Record};
use anyhow::Result;

const WRITERS_OF_A_PATH_MAX: usize = 64;

/// Comes before any row is saved.
pub async fn tell_other_files(import: &Import<'_>, notes: &mut Notes<'_>) -> Result<()> {
    let Import { client, sheet, name, path, content, .. } = *import;
    let times = Hull::of(sheet, sheet.rows(RowKind::Reading));
    let tell = |records: &mut Vec<Record>| {
        for record in records.iter_mut().filter(|record| record.content != content) {
            record.owed.times = record.owed.times.with(times);
        }
    };
    tell(&mut notes.records);
    // The parts that flags take of one file may begin with different meters, and so have different writers.
    let mut others = Vec::new();
    let join = |writers: &mut Vec<String>| {
        writers.retain(|writer| *writer != notes.writer);
        others.clone_from(writers);
        writers.insert(0, notes.writer.clone());
        writers.truncate(WRITERS_OF_A_PATH_MAX);
    };
    amend(client, &writer_of(name, &format!("path-{}", hash(&path.to_string_lossy()))), join).await?;
    for writer in others {
        amend(client, &writer, tell).await?;
    }
    Ok(())
}
