//! An import's writer, whose note has the [`Record`]s of its files. Each batch saves the note together with its rows.
//!
//! The writer is named after the import and its file's first meter, and all who may write that source share it. The first meter
//! is that of the first undated row, which stays as the file grows, so that `seq` puts all runs with such rows in one order.
//! Without any it is that of the earliest row. That may change, and the record then moves: dated rows may be sent twice.

use super::Sheet;
use super::marks::{claim, hash, shared, writer_of};
use super::record::{Record, Records};
use anyhow::{Context, Result, ensure};
use futures_util::future::try_join_all;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::collections::HashSet;
use wavefront_client::{Batch, Client, Error, Receipt};

const FORMAT: u8 = 1;
/// Of the records that have only readings. A file whose record has gone is sent whole.
const SPARE_RECORDS_MAX: usize = 16;

/// What one holder of a token keeps for each name, in a writer of its own.
#[derive(Serialize, Deserialize)]
struct Holder {
    id: u64,
    /// The writer of its events and undated rows, by which a file that now begins otherwise is still held to them.
    writer: Option<String>,
}

pub struct Notes<'a> {
    client: &'a Client,
    /// Drawn for this run, so that no other run's equal batch passes for its own.
    process: u64,
    holder: Holder,
    /// The holder's own writer, and its next `seq`.
    own: (String, u64),
    pub writer: String,
    next_seq: u64,
    /// The first `stored` are in this writer's note, the latest first. The others are in those of former ones.
    pub records: Vec<Record>,
    stored: usize,
}

impl<'a> Notes<'a> {
    /// The sheet must have a row.
    pub async fn load(client: &'a Client, name: &str, sheet: &Sheet<'_>, process: u64) -> Result<Self> {
        let own = writer_of(name, "holder");
        let (own_seq, holder) = Holder::load(client, &own, process).await?;
        let mut writers = writers(name, sheet);
        writers.extend(holder.writer.clone().filter(|it| !writers.contains(it)));
        let notes = try_join_all(writers.iter().map(|writer| read::<Records>(client, writer))).await?;
        let (next_seq, stored) = (notes[0].0, notes[0].1.as_ref().map_or(0, |records| records.0.len()));
        // A record that has moved has left its older state behind.
        let mut origins = HashSet::new();
        let mut records = Vec::from_iter(notes.into_iter().flat_map(|(_, records)| records).flat_map(|it| it.0));
        records.retain(|record| !record.is_needed() || origins.insert(record.origin));
        let (writer, stored) = (writers.swap_remove(0), stored.min(records.len()));
        Ok(Self { client, process, holder, own: (own, own_seq), writer, next_seq, records, stored })
    }

    pub fn holder(&self) -> u64 {
        self.holder.id
    }

    pub async fn are_outdated(&self) -> Result<bool, Error> {
        Ok(self.client.next_seq(&self.writer).await? != self.next_seq)
    }

    /// Keeps the records that stand beside the one that is saved from now on, which replaces that at `place`.
    /// Returns that one, if it is stored here.
    pub fn make_room(&mut self, place: Option<usize>) -> Option<Record> {
        self.records.truncate(self.stored);
        let replaced = place.filter(|&place| place < self.stored).map(|place| self.records.remove(place));
        let mut room = 1..SPARE_RECORDS_MAX;
        self.records.retain(|record| record.is_needed() || room.next().is_some());
        replaced
    }

    /// `None` if another run has come between. What it has done must then be loaded.
    pub async fn save(&mut self, record: &Record, batch: Batch) -> Result<Option<Receipt>, Error> {
        if record.holders.contains(&self.holder.id) && self.holder.writer.as_ref() != Some(&self.writer) {
            self.holder.writer = Some(self.writer.clone());
            if claim(self.client, &self.own.0, self.own.1, noted(Batch::new(), &self.holder)).await?.is_none() {
                return Ok(None);
            }
        }
        let records = Records([record].into_iter().chain(&self.records).cloned().collect());
        let batch = noted(batch, &records).with_process(self.process);
        let receipt = claim(self.client, &self.writer, self.next_seq, batch).await?;
        self.next_seq += 1;
        Ok(receipt)
    }
}

impl Holder {
    async fn load(client: &Client, writer: &str, new_id: u64) -> Result<(u64, Self)> {
        let mut found = read(client, writer).await?;
        if let (seq, None) = found {
            claim(client, writer, seq, noted(Batch::new(), &Self { id: new_id, writer: None })).await?;
            found = read(client, writer).await?;
        }
        Ok((
            found.0,
            found.1.context("the nodes are of an earlier release: upgrade them, or import with that release")?,
        ))
    }
}

/// The file's writer, and then those that it may have had before it gained earlier rows at its end.
fn writers(name: &str, sheet: &Sheet) -> Vec<String> {
    let writer = |(source, key)| shared(&format!("file-{}", hash(&(name.to_lowercase(), source, key))), source);
    sheet.first_meters.iter().map(|&(source, key)| (sheet.name(source), key)).map(writer).collect()
}

pub fn noted(mut batch: Batch, note: &impl Serialize) -> Batch {
    batch.set_note(encode(note));
    batch
}

/// A writer's next `seq`, and its last note.
pub async fn read<T: DeserializeOwned>(client: &Client, writer: &str) -> Result<(u64, Option<T>)> {
    let (next_seq, note) = client.last_note(writer).await?;
    let unreadable = || format!("the note of the writer {writer:?} is not one of this release's imports");
    Ok((next_seq, (!note.is_empty()).then(|| decode(&note)).transpose().with_context(unreadable)?))
}

/// Changes a writer's note, as it is after whatever other runs do to it meanwhile.
pub async fn amend<T>(client: &Client, writer: &str, mut change: impl FnMut(&mut T)) -> Result<()>
where
    T: Clone + Default + PartialEq + Serialize + DeserializeOwned,
{
    loop {
        let (seq, before) = read::<T>(client, writer).await?;
        let before = before.unwrap_or_default();
        let mut note = before.clone();
        change(&mut note);
        if note == before || claim(client, writer, seq, noted(Batch::new(), &note)).await?.is_some() {
            return Ok(());
        }
    }
}

pub(super) fn encode(note: &impl Serialize) -> Vec<u8> {
    postcard::to_extend(note, vec![FORMAT]).expect("text and numbers encode")
}

pub(super) fn decode<T: DeserializeOwned>(note: &[u8]) -> Result<T> {
    ensure!(note.first() == Some(&FORMAT), "it has another format");
    Ok(postcard::from_bytes(&note[1..])?)
}
