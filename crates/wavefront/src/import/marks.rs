//! Keeps updates that have no identity from counting again when their file is imported under another name.
//!
//! A *mark* is a writer with one empty batch, named after what it stands for: the file as a whole, or its first row.
//! Their names must never change.

use super::beginnings::Beginnings;
use super::overlaps::Overlaps;
use super::periods::Periods;
use super::turn::Turn;
use super::{Import, Sheet};
use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, stream};
use wavefront_client::logic::BATCHES_IN_FLIGHT_MAX;
use wavefront_client::{Batch, Client, Error, Receipt};
use wavefront_core::{Refusal, WRITER_NAME_BYTES_MAX};
use wavefront_graph::Update;
use wavefront_node::SHARED_MARK;
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

/// All that a file leaves while others wait for their turn.
const MARKS_IN_FLIGHT_MAX: usize = 512;

/// The name of a mark that is shared by all who may write this source. If that is too long, one of this holder's own.
pub fn shared(mark: &str, source: &str) -> String {
    Some(format!("{SHARED_MARK}{mark}/{source}"))
        .filter(|name| name.len() <= WRITER_NAME_BYTES_MAX)
        .unwrap_or_else(|| format!("import/shared-{mark}"))
}

/// The name of a writer that only the import of this name uses.
pub fn writer_of(name: &str, part: &str) -> String {
    format!("import/{:032x}/{part}", xxh3_128(name.to_lowercase().as_bytes()))
}

/// How many batches this writer has.
pub async fn count(client: &Client, writer: &str) -> Result<u64, Error> {
    Ok(client.next_seq(writer).await? - 1)
}

/// Sees to it that a writer of empty batches, which has at least `count`, has more. Gives the receipt of the next.
pub async fn count_past(client: &Client, writer: &str, count: u64) -> Result<Receipt, Error> {
    client.named_writer(writer, count + 1).write(Batch::new()).await
}

/// Writes an empty batch. False if another sender has taken its number.
pub async fn claim(client: &Client, writer: &str, seq: u64, sender: u64) -> Result<bool, Error> {
    match client.named_writer(writer, seq).write(Batch::new().with_process(sender)).await {
        Ok(_) => Ok(true),
        Err(Error::AlreadySaved) => Ok(false),
        Err(Error::Rejected(cause)) if cause == Refusal::SequenceReused.to_string() => Ok(false),
        Err(error) => Err(error),
    }
}

pub async fn is_left(client: &Client, mark: &str) -> Result<bool, Error> {
    Ok(count(client, mark).await? > 0)
}

/// Of these marks, those that are not left.
pub async fn missing(client: &Client, marks: Vec<String>) -> Result<Vec<String>, Error> {
    let look = async |mark: String| Ok((!is_left(client, &mark).await?).then_some(mark));
    stream::iter(marks)
        .map(look)
        .buffered(BATCHES_IN_FLIGHT_MAX)
        .try_filter_map(async |mark| Ok(mark))
        .try_collect()
        .await
}

/// In any order. One that is left already stays as it is.
pub async fn leave_all(client: &Client, marks: Vec<String>) -> Result<(), Error> {
    let leave = async |mark: String| count_past(client, &mark, 0).await.map(drop);
    stream::iter(marks).map(leave).buffered(MARKS_IN_FLIGHT_MAX).try_collect().await
}

/// Has a writer of empty batches remember this moment.
pub async fn stamp(client: &Client, writer: &str) -> Result<(), Error> {
    count_past(client, writer, count(client, writer).await?).await.map(drop)
}

/// The wave of its last batch and the place in that wave, which are kept for ever.
pub async fn last_stamp(client: &Client, writer: &str) -> Result<Option<(u64, u64)>, Error> {
    let Some(before) = count(client, writer).await?.checked_sub(1) else { return Ok(None) };
    count_past(client, writer, before).await.map(|receipt| Some((receipt.wave, receipt.index.into())))
}

pub fn hash(parts: &impl serde::Serialize) -> String {
    format!("{:032x}", xxh3_128(&serde_json::to_vec(parts).expect("text and numbers encode")))
}

/// Of what the row means, however it is spelled.
pub fn row_hash(sheet: &Sheet, update @ Update { key, at_ms, .. }: &Update) -> u64 {
    let value = update.written_value();
    xxh3_64(format!("{}\0{key}\0{value}\0{at_ms:?}", sheet.source_of(update)).as_bytes())
}

pub struct Marks<'a> {
    import: &'a Import<'a>,
    beginnings: Vec<Beginnings<'a>>,
    /// Each with the likeness that it shows.
    marks: [(String, &'static str); 2],
}

impl<'a> Marks<'a> {
    pub fn of(import: &'a Import<'a>) -> Self {
        let sheet = import.sheet;
        let hash = |update| row_hash(sheet, update);
        let first = sheet.updates.iter().zip(&sheet.lines).min_by_key(|(_, line)| **line);
        let marks = [
            (format!("all-{:016x}", sheet.updates.iter().map(hash).fold(0, u64::wrapping_add)), "with the same rows"),
            (format!("first-{:016x}", first.map_or(0, |(update, _)| hash(update))), "that begins with the same row"),
        ];
        Self { import, beginnings: Beginnings::of(import), marks }
    }

    /// Or else tells why the file seems to be imported already, and what to do about it. The rows from `start` on are new to it.
    pub async fn leave_unless_alike(&self, start: usize) -> Result<Option<String>> {
        // Worked out before the turn, for which others wait.
        let periods = Periods::of(self.import.sheet);
        if self.import.is_all_new {
            return self.leave(&periods).await.map(|()| None);
        }
        loop {
            let turn = Turn::take(self.import.client).await?;
            let likeness = turn.holding(self.likeness(start, &periods)).await?;
            if likeness.is_none() && turn.is_held().await? {
                turn.holding(self.leave(&periods)).await?;
            }
            if turn.end().await? {
                return Ok(likeness);
            }
        }
    }

    async fn likeness(&self, start: usize, periods: &Periods) -> Result<Option<String>> {
        let Import { client, sheet, .. } = *self.import;
        // Files without times often begin alike, so that alone does not outweigh the user's word.
        let is_first_row_telling = !self.import.is_name_given || self.import.sheet.updates[0].at_ms.is_some();
        for (mark, likeness) in self.marks.iter().take(1 + usize::from(is_first_row_telling)) {
            if is_left(client, &format!("import/{mark}")).await? && !is_left(client, &self.import.writer(mark)).await? {
                return Ok(Some(format!(
                    "a file {likeness} was imported under another name, so nothing was imported now.\n\
                     To go on with that import, give its name as --name: by default the file's, without its extension.\n\
                     If all rows are new, add --all-new."
                )));
            }
        }
        if let Some(shared) = self.shared()
            && is_left(client, &shared).await?
            && !is_left(client, &self.import.writer(&self.marks[0].0)).await?
        {
            return Ok(Some(
                "a file with the same rows was imported with another holder's token, so nothing was imported now.\n\
                 If all rows are new, add --all-new."
                    .into(),
            ));
        }
        for beginnings in self.beginnings.iter().filter(|_| start == 0) {
            if beginnings.have_an_end(client).await? && !is_left(client, &self.import.writer(&self.marks[1].0)).await? {
                return Ok(Some(
                    "its first rows were imported with another holder's token, so nothing was imported now.\n\
                 To go on with that import, use a token of that holder. If all rows are new, add --all-new."
                        .into(),
                ));
            }
        }
        let overlap = Overlaps(self.import).find(start).await?;
        // Once it has begun, the marks may be its own.
        if overlap.is_none()
            && start == 0
            && !is_left(client, &self.import.writer(&self.marks[1].0)).await?
            && periods.lie_within_another(client).await?
        {
            return Ok(Some(
                "its rows lie within those of a file of another name, so nothing was imported now.\n\
                 If that import was interrupted, run it to its end. If all rows are new, add --all-new."
                    .into(),
            ));
        }
        Ok(overlap.map(|(row, is_saved)| match is_saved {
            true => format!(
                "line {} was imported before, from a file of another name, so nothing was imported now.\n\
                 Take out the rows that the two share, once all of that file is imported. If all rows are new, add --all-new.",
                sheet.lines[row]
            ),
            false => format!(
                "line {} is also in a file of another name, whose import was interrupted or still runs, so nothing was imported now.\n\
                 Run that import to its end first: until then, the rows that the two share may count nowhere.\n\
                 If all rows are new, add --all-new.",
                sheet.lines[row]
            ),
        }))
    }

    /// The mark of all the rows that other holders see, if they may write the first of its sources.
    fn shared(&self) -> Option<String> {
        let sheet = self.import.sheet;
        let source = sheet.updates.iter().map(|update| sheet.source_of(update)).min()?;
        Some(shared(&self.marks[0].0, source))
    }

    /// Comes before any row is saved. Each mark has a twin of this import's own, which shows that it is no stranger's.
    async fn leave(&self, periods: &Periods) -> Result<()> {
        let twins = self.marks.iter().map(|(mark, _)| self.import.writer(mark));
        let marks = self.marks.iter().map(|(mark, _)| format!("import/{mark}")).chain(self.shared());
        let marks = marks.chain(self.beginnings.iter().flat_map(Beginnings::marks));
        Ok(Overlaps(self.import).leave(twins.collect(), marks.chain(periods.marks()).collect()).await?)
    }
}
