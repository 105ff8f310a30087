//! Keeps rows without times from counting again when their file is imported under another name.
//!
//! A file that has any leaves a mark of all its rows, and one of its first row. Their notes tell whose they are.

use super::marks::{claim, shared};
use super::notes::{noted, read};
use super::past;
use super::sheet::standing;
use super::{Import, Sheet};
use anyhow::{Result, ensure};
use wavefront_client::Batch;

#[derive(Clone, Copy, PartialEq)]
pub enum Likeness {
    AllRows,
    FirstRow,
}

/// By [`Likeness`]: its hash, and the source whose writers share its mark. The sheet must have a row.
fn likenesses<'a>(sheet: &Sheet<'a>) -> Result<[(u64, &'a str); 2]> {
    let first = sheet.summary.first.as_ref().expect("it has a row");
    let (mut groups, mut hash, mut source) = (sheet.groups()?, 0_u64, sheet.meter(first).0);
    while let Some(row) = groups.next()?.map(standing) {
        (hash, source) = (hash.wrapping_add(sheet.content_hash(row)?), source.min(sheet.meter(row).0));
    }
    Ok([(hash, source), (sheet.content_hash(first)?, sheet.meter(first).0)])
}

fn mark(likeness: Likeness, (hash, source): (u64, &str)) -> String {
    shared(&format!("like-{}-{hash:016x}", likeness as u8), source)
}

/// Refuses the file if it has one of the `telling` likenesses to another. A file that is refused should leave no mark.
pub async fn check_marks(import: &Import<'_>, origin: u64, telling: &[Likeness]) -> Result<()> {
    let likenesses = likenesses(import.sheet)?;
    for &likeness in telling {
        let own = likenesses[likeness as usize];
        let is_alike = match read::<u64>(import.client, &mark(likeness, own)).await? {
            (_, Some(owner)) => owner != origin,
            (_, None) => past::is_alike(import, likeness, own).await?,
        };
        refuse_if(is_alike, likeness)?;
    }
    Ok(())
}

/// Comes before any row is saved. Refuses the file if another has left one of the `telling` marks meanwhile.
pub async fn leave_marks(import: &Import<'_>, origin: u64, telling: &[Likeness]) -> Result<()> {
    let likenesses = likenesses(import.sheet)?;
    for likeness in [Likeness::FirstRow, Likeness::AllRows] {
        let mark = mark(likeness, likenesses[likeness as usize]);
        let is_taken = claim(import.client, &mark, 1, noted(Batch::new(), &origin)).await?.is_none();
        refuse_if(is_taken && telling.contains(&likeness), likeness)?;
    }
    Ok(())
}

fn refuse_if(is_alike: bool, likeness: Likeness) -> Result<()> {
    ensure!(
        !is_alike,
        "a file {} was imported under another name or with another holder's token, so nothing was imported now.\n\
         To go on with that import, give its name as --name: by default the file's, without its extension.\n\
         Or give the last line that it had as --imported-through LINE. If all rows are new, add --all-new.",
        match likeness {
            Likeness::AllRows => "with the same rows",
            Likeness::FirstRow => "that begins with the same row",
        }
    );
    Ok(())
}
