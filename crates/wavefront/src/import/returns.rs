//! A file with 5, 7, 5 for a reading may take back another's 7, unless it is an older copy of one with 5, 7, 5, 7.
//!
//! So each return to a value leaves marks, and only the first file that has it may, whoever imports it.

use super::Import;
use super::marks::{count_past, hash, is_left, leave_all, missing, shared};
use super::replaced::{meaning, tell};
use super::sheet::Return;
use std::collections::HashSet;
use wavefront_client::Error;
use wavefront_graph::Update;

/// So many returns share a mark which says that theirs are left.
const RETURNS_TOGETHER: usize = 1024;

/// Those with which a file's readings end, and that no import has saved.
pub struct Returns<'a> {
    import: &'a Import<'a>,
    new: Vec<&'a Return>,
}

impl<'a> Returns<'a> {
    /// Comes before any row, and lets the file take back the values that it returns from.
    pub async fn begin(import: &'a Import<'a>) -> Result<Self, Error> {
        let (mut new, earlier): (Vec<_>, Vec<_>) = import.sheet.returns.iter().partition(|it| it.is_last);
        let unknown = missing(import.client, new.iter().flat_map(|it| signs(import, it)).collect()).await?;
        let unknown = HashSet::<_>::from_iter(unknown);
        new.retain(|it| signs(import, it).all(|sign| unknown.contains(&sign)));
        let taken_back = new.iter().flat_map(|it| it.values.iter().filter(|earlier| earlier.value != last(it).value));
        tell(import, &Vec::from_iter(taken_back.cloned()), true).await?;
        for earlier in earlier.chunks(RETURNS_TOGETHER) {
            let meanings = Vec::from_iter(earlier.iter().map(|it| (meaning(import, &it.values), it.estimates)));
            let all = import.writer(&format!("returns-{}", hash(&meanings)));
            if !is_left(import.client, &all).await? {
                leave_all(import.client, earlier.iter().flat_map(|it| marks(import, it)).collect()).await?;
                count_past(import.client, &all, 0).await?;
            }
        }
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

/// Any of these marks shows that an import has saved the return.
fn signs(import: &Import<'_>, it: &Return) -> impl Iterator<Item = String> {
    tails(import, "return", &it.values).take(1).chain(of_actuals(import, it))
}

fn marks(import: &Import<'_>, it: &Return) -> impl Iterator<Item = String> {
    tails(import, "return", &it.values).chain(of_actuals(import, it))
}

/// One export may have the estimates that another leaves out. The name keeps these from the same values as estimates.
fn of_actuals(import: &Import<'_>, it: &Return) -> Option<String> {
    tails(import, "actual-return", &it.values[it.estimates..]).next()
}

/// An export may lack older rows. So there is a mark of the values from each on that comes again, the longest first.
fn tails(import: &Import<'_>, name: &str, values: &[Update]) -> impl Iterator<Item = String> {
    let has = |values: &[Update], update: &Update| values.iter().any(|it| it.value == update.value);
    (0..values.len())
        .map(|start| &values[start..])
        .filter(move |tail| has(&tail[1..], &tail[0]) && has(&tail[..tail.len() - 1], &tail[tail.len() - 1]))
        .map(move |tail| shared(&format!("{name}-{}", meaning(import, tail)), import.sheet.source_of(&tail[0])))
}
