//! Keeps rows without times from counting again when their file is imported under another name.
//!
//! A file that has any leaves a mark of all its rows, and one of its first row. Their notes tell whose they are.

use super::marks::{claim, shared};
use super::notes::{noted, read};
use super::past;
use super::{Import, Sheet};
use anyhow::{Result, ensure};
use wavefront_client::Batch;

#[derive(Clone, Copy, PartialEq)]
pub enum Likeness {
    AllRows,
    FirstRow,
}

impl Likeness {
    pub fn hash(self, sheet: &Sheet) -> u64 {
        match self {
            Self::AllRows => sheet.standing().map(|row| sheet.content_hash(row)).fold(0, u64::wrapping_add),
            Self::FirstRow => sheet.content_hash(0),
        }
    }

    /// The one whose writers share the mark.
    pub fn source<'a>(self, sheet: &Sheet<'a>) -> &'a str {
        match self {
            Self::AllRows => sheet.standing().map(|row| sheet.meter(row).0).min().unwrap_or_default(),
            Self::FirstRow => sheet.meter(0).0,
        }
    }
}

/// Comes before any row is saved. Refuses the file if it has one of the `telling` likenesses to another.
pub async fn leave_marks(import: &Import<'_>, origin: u64, telling: &[Likeness]) -> Result<()> {
    let Import { client, sheet, .. } = *import;
    let mark = |likeness: Likeness| {
        shared(&format!("like-{}-{:016x}", likeness as u8, likeness.hash(sheet)), likeness.source(sheet))
    };
    let marks = [Likeness::AllRows, Likeness::FirstRow].map(mark);
    // A file that is refused should leave no mark, so all are looked at first.
    for &likeness in telling {
        let is_alike = match read::<u64>(client, &marks[likeness as usize]).await? {
            (_, Some(owner)) => owner != origin,
            (_, None) => past::is_alike(import, likeness).await?,
        };
        refuse_if(is_alike, likeness)?;
    }
    for likeness in [Likeness::FirstRow, Likeness::AllRows] {
        let is_taken = claim(client, &marks[likeness as usize], 1, noted(Batch::new(), &origin)).await?.is_none();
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
