//! A file with 5, 7, 5 for a reading may take back another's 7, unless it is an older copy of one with 5, 7, 5, 7.
//!
//! So each return to a value leaves marks, and only the first file that has it may, whoever imports it.

use super::Import;
use super::marks::{leave_all, missing, shared};
use super::replaced::{meaning, tell};
use super::sheet::Return;
use std::collections::HashSet;
use wavefront_client::Error;
use wavefront_graph::Update;

/// Those with which a file's readings end, and that no import has saved.
pub struct Returns<'a> {
    import: &'a Import<'a>,
    new: Vec<&'a Return>,
}

impl<'a> Returns<'a> {
    /// Comes before any row, and lets the file take back the values that it returns from.
    pub async fn begin(import: &'a Import<'a>) -> Result<Self, Error> {
        let (mut new, earlier): (Vec<_>, Vec<_>) = import.sheet.returns.iter().partition(|it| it.is_last);
        let longest = |it: &Return| marks(import, it).next().expect("a value comes again");
        let unknown = missing(import.client, new.iter().map(|it| longest(it)).collect()).await?;
        let unknown = HashSet::<_>::from_iter(unknown);
        new.retain(|it| unknown.contains(&longest(it)));
        let taken_back = new.iter().flat_map(|it| it.values.iter().filter(|earlier| earlier.value != last(it).value));
        tell(import, &Vec::from_iter(taken_back.cloned()), true).await?;
        leave_all(import.client, earlier.iter().flat_map(|it| marks(import, it)).collect()).await?;
        Ok(Self { import, new })
    }

    /// Comes after the rows, so a run that is killed leaves its returns to the next.
    pub async fn end(self) -> Result<(), Error> {
        let Self { import, new } = self;
        // A value that stood already would stay another file's, which could take it back.
        tell(import, &Vec::from_iter(new.iter().map(|it| last(it).clone())), true).await?;
        leave_all(import.client, new.iter().flat_map(|it| marks(import, it)).collect()).await
    }
}

fn last(it: &Return) -> &Update {
    &it.values[it.values.len() - 1]
}

/// An export may lack older rows. So there is a mark of the values from each on that comes again, the longest first.
fn marks(import: &Import<'_>, it: &Return) -> impl Iterator<Item = String> {
    let has = |values: &[Update], update: &Update| values.iter().any(|it| it.value == update.value);
    let tails = (0..it.values.len()).map(|start| &it.values[start..]);
    tails
        .filter(move |tail| has(&tail[1..], &tail[0]) && has(&tail[..tail.len() - 1], last(it)))
        .map(|tail| shared(&format!("return-{}", meaning(import, tail)), import.sheet.source_of(&tail[0])))
}
