//! Keeps rows from counting again under another import's name.
//!
//! A *mark* is a writer with one empty batch, named after what it stands for. Writers' names are limited, so only the
//! file as a whole, its first row and a sample of its readings get one. Their names must never change.

use super::Import;
use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, stream};
use std::collections::BTreeMap;
use std::pin::pin;
use wavefront_client::Batch;
use wavefront_graph::Update;
use xxhash_rust::xxh3::xxh3_64;

const HOUR_MS: u64 = 3_600_000;
/// A meter is one key of one source. Those with the lowest hashes are sampled, so files of like meters sample the same.
const METERS_MARKED: usize = 2;
/// More than are marked, since new meters may have pushed those down the list.
const METERS_LOOKED_UP: usize = 4;
/// Of one meter, counted from its last.
const DAYS_MARKED_MAX: usize = 400;
const HOURS_LOOKED_UP_MAX: usize = 24 * DAYS_MARKED_MAX;
const REQUESTS_AT_ONCE: usize = 128;

pub struct Marks<'a> {
    import: &'a Import<'a>,
    /// Each with the likeness that it shows.
    on_file: [(String, &'static str); 2],
    /// For each sampled meter, by its hash, the time and the row of its first reading in each hour.
    samples: BTreeMap<u64, BTreeMap<u64, (u64, usize)>>,
}

impl<'a> Marks<'a> {
    pub fn of(import: &'a Import<'a>) -> Self {
        let sheet = import.sheet;
        let (mut first_hash, mut all_hash, mut samples) = (None, 0_u64, BTreeMap::<_, BTreeMap<_, _>>::new());
        for (row, update @ Update { key, value, at_ms, .. }) in sheet.updates.iter().enumerate() {
            // Of what the row means, however it is spelled.
            let meter = format!("{}\0{key}", sheet.source_of(update));
            let hash = xxh3_64(format!("{meter}\0{value}\0{at_ms:?}").as_bytes());
            (first_hash, all_hash) = (first_hash.or(Some(hash)), all_hash.wrapping_add(hash));
            if let &Some(at_ms) = at_ms {
                let hours = samples.entry(xxh3_64(meter.as_bytes())).or_default();
                let first = hours.entry(at_ms / HOUR_MS).or_insert((at_ms, row));
                *first = (at_ms, row).min(*first);
                if samples.len() > METERS_LOOKED_UP {
                    samples.pop_last();
                }
            }
        }
        let on_file = [
            (format!("all-{all_hash:016x}"), "with the same rows"),
            (format!("first-{:016x}", first_hash.unwrap_or(0)), "that begins with the same row"),
        ];
        Self { import, on_file, samples }
    }

    /// Why the rows from `start` on seem to be imported already, and what to do about it.
    pub async fn likeness(&self, start: usize) -> Result<Option<String>> {
        // Files without times often begin alike, so that alone does not outweigh the user's word.
        let is_first_row_telling = !self.import.is_name_given || self.import.sheet.updates[0].at_ms.is_some();
        for (mark, likeness) in self.on_file.iter().take(1 + usize::from(is_first_row_telling)) {
            if self.is_left(&format!("import/{mark}")).await? && !self.is_left(&self.import.writer(mark)).await? {
                return Ok(Some(format!(
                    "a file {likeness} was imported under another name, so nothing was imported now.\n\
                     To go on with that import, give its name as --name: by default the file's, without its extension.\n\
                     If all rows are new, add --all-new."
                )));
            }
        }
        let hourly = self.samples.iter().flat_map(|(&meter, hours)| {
            hours.values().rev().take(HOURS_LOOKED_UP_MAX).map(move |&(at_ms, row)| (reading_mark(meter, at_ms), row))
        });
        let look_up = async |(mark, row): (String, usize)| anyhow::Ok(self.is_left(&mark).await?.then_some(row));
        let new_rows = stream::iter(hourly.filter(|&(_, row)| row >= start));
        let mut found = pin!(new_rows.map(look_up).buffered(REQUESTS_AT_ONCE).try_filter_map(async |row| Ok(row)));
        Ok(found.try_next().await?.map(|row| {
            format!(
                "a reading with the source, key and time of line {} was imported before, so nothing was imported now.\n\
                 To import only what is new, give the earlier file as --except FILE.\n\
                 If all rows are new, add --all-new.",
                self.import.sheet.lines[row]
            )
        }))
    }

    /// Comes before any row is saved. Each mark has a twin of this import's own, which shows that it is no stranger's.
    pub async fn leave_on_file(&self) -> Result<()> {
        for (mark, _) in &self.on_file {
            self.leave(self.import.writer(mark)).await?;
            self.leave(format!("import/{mark}")).await?;
        }
        Ok(())
    }

    /// Comes after all rows are saved, so that these marks need no twins. They go where another export would overlap:
    /// on each day, and on the hours at both ends. The very first hour may lack its start, so the second has one too.
    pub async fn leave_on_readings(&self) -> Result<()> {
        let mut marks = Vec::new();
        for (&meter, hours) in self.samples.iter().take(METERS_MARKED) {
            let times: Vec<_> = hours.values().map(|&(at_ms, _)| at_ms).collect();
            let days = times.chunk_by(|a, b| a / (24 * HOUR_MS) == b / (24 * HOUR_MS));
            let daily = days.rev().take(DAYS_MARKED_MAX).map(|day| &day[0]);
            marks.extend(daily.chain(times.get(1)).chain(times.last()).map(|&at_ms| reading_mark(meter, at_ms)));
        }
        stream::iter(marks).map(|mark| self.leave(mark)).buffer_unordered(REQUESTS_AT_ONCE).try_collect().await
    }

    async fn is_left(&self, mark: &str) -> Result<bool> {
        Ok(self.import.client.next_seq(mark).await? > 1)
    }

    async fn leave(&self, mark: String) -> Result<()> {
        self.import.client.named_writer(&mark, 1).write(Batch::new()).await?;
        Ok(())
    }
}

fn reading_mark(meter: u64, at_ms: u64) -> String {
    format!("import/reading-{meter:016x}-{at_ms}")
}
