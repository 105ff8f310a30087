//! Saves each row of a file once, however often it is imported. All that must be remembered for that is in the cluster.
//!
//! Every run sends every batch, under the same writer and `seq`. The cluster applies a new one, acknowledges a repeat,
//! and refuses one whose updates have changed. It can tell the last two apart for a writer's last 64 batches, so a new
//! writer takes over after each 64.
//!
//! A batch holds the rows of one time, or a power of two of rows: as many as there are, up to a limit. Where a file
//! once ended, a later run therefore finds the shorter batch by halving its own.
//!
//! A file that has changed is refused, unless all its rows have an identity. Then it has [`Editions`].

use super::Sheet;
use super::aside::Listing;
use super::editions::Editions;
use super::marks::Marks;
use anyhow::{Result, bail};
use futures_util::{StreamExt, stream};
use std::collections::BTreeSet;
use std::ops::Range;
use std::path::Path;
use std::pin::pin;
use wavefront_client::logic::BATCHES_IN_FLIGHT_MAX;
use wavefront_client::{Batch, Client, Error, Receipt};
use wavefront_core::Refusal;
use xxhash_rust::xxh3::xxh3_128;

/// Lowering this would make unfinished imports look edited.
const BATCH_ROWS_MAX: usize = 8192;
const BATCHES_PER_WRITER: u64 = BATCHES_IN_FLIGHT_MAX as u64;

pub struct Import<'a> {
    pub client: &'a Client,
    pub graph: u64,
    pub sheet: &'a Sheet<'a>,
    /// Absolute.
    pub path: &'a Path,
    /// The patterns of the meters that are wanted, in order.
    pub only: &'a BTreeSet<&'a str>,
    /// Runs with the same name continue one another.
    pub name: &'a str,
    /// The user chose it, and so has said that this is an import of its own.
    pub is_name_given: bool,
    /// The user has said so, and the rows' likeness to those of another import is no reason to stop.
    pub is_all_new: bool,
    /// Each time gets a wave of its own.
    pub is_played: bool,
}

/// Counts of rows.
#[derive(Default)]
pub struct Tally {
    pub new: usize,
    pub earlier: usize,
    /// Of the last new batch.
    pub wave: Option<u64>,
    /// The wave and the rows of each batch, new or not.
    batches: Vec<(u64, Range<usize>)>,
}

impl Tally {
    fn rows(&self) -> usize {
        self.new + self.earlier
    }

    fn add(&mut self, rows: usize, Receipt { wave, .. }: Receipt, is_new: bool) {
        self.batches.push((wave, self.rows()..self.rows() + rows));
        match is_new {
            true => (self.new, self.wave) = (self.new + rows, Some(wave)),
            false => self.earlier += rows,
        }
    }
}

enum Outcome {
    Saved(Tally),
    /// Some of these rows are not those that an earlier run sent.
    Changed(Range<usize>),
}

impl Import<'_> {
    /// Calls `progress` with the number of rows that are saved.
    pub async fn run(&self, mut progress: impl FnMut(usize)) -> Result<Tally> {
        let Some(first) = self.sheet.updates.first() else { return Ok(Tally::default()) };
        let before = Listing::now(self.client, self.sheet).await?;
        let mut editions = if self.sheet.all_have_identity() { Some(Editions::of(self, first).await?) } else { None };
        let tally = match &mut editions {
            Some(editions) => self.send_as_edition(editions, &mut progress).await?,
            None => self.send_unchanged(&mut progress).await?,
        };
        let after = Listing::now(self.client, self.sheet).await?;
        let Some(complaint) = after.complaint(&before, self.sheet, &tally.batches) else { return Ok(tally) };
        let Some(mut editions) = editions else {
            bail!("{complaint}\nTo send those rows again, put them in a file of their own.");
        };
        // Otherwise the next run would find every batch saved, and send nothing.
        editions.end().await?;
        bail!("{complaint}\nThe next run sends them again.")
    }

    async fn send_unchanged(&self, progress: &mut impl FnMut(usize)) -> Result<Tally> {
        match self.send("", Some(Marks::of(self)), progress).await? {
            Outcome::Saved(tally) => Ok(tally),
            Outcome::Changed(rows) => bail!(
                "{} differ from those that were imported as {:?}, so the import stops before them.\n\
                 If rows were edited, sorted, inserted or removed, undo that: new rows go at the end, in order of time.\n\
                 If this is another file and all of its rows are new, give it a name of its own with --name.",
                self.lines(rows),
                self.name
            ),
        }
    }

    async fn send_as_edition(&self, editions: &mut Editions<'_>, progress: &mut impl FnMut(usize)) -> Result<Tally> {
        loop {
            match self.send(&editions.series().await?, None, progress).await? {
                Outcome::Saved(tally) => return Ok(tally),
                Outcome::Changed(_) => editions.end().await?,
            }
        }
    }

    async fn send(
        &self,
        series: &str,
        mut marks: Option<Marks<'_>>,
        progress: &mut impl FnMut(usize),
    ) -> Result<Outcome> {
        let (mut tally, all) = (Tally::default(), self.sheet.updates.len());
        for part in 0.. {
            let writer = self.writer(&format!("{series}{part}"));
            let mut first_new_seq = self.client.next_seq(&writer).await?;
            let known = self.recognise(&writer, first_new_seq, &tally).await;
            known.iter().for_each(|&(rows, receipt)| tally.add(rows, receipt, false));
            for seq in known.len() as u64 + 1..=BATCHES_PER_WRITER {
                let start = tally.rows();
                progress(start);
                if start == all {
                    return Ok(Outcome::Saved(tally));
                }
                if let Some(unleft) = marks.take_if(|_| seq >= first_new_seq) {
                    let likeness = if self.is_all_new { None } else { unleft.likeness().await? };
                    // The marks may be those of another run of this very import, which has gone ahead meanwhile.
                    first_new_seq = self.client.next_seq(&writer).await?;
                    match likeness {
                        Some(likeness) if seq >= first_new_seq => bail!("{likeness}"),
                        Some(_) => marks = Some(unleft),
                        None => unleft.leave().await?,
                    }
                }
                match self.save(&writer, seq, seq < first_new_seq, start).await? {
                    Some((rows, receipt)) => tally.add(rows, receipt, seq >= first_new_seq),
                    None => return Ok(Outcome::Changed(start..all.min(start + BATCH_ROWS_MAX))),
                }
            }
        }
        unreachable!("the rows end before the numbers do")
    }

    /// The name of a writer that only this import uses.
    pub(super) fn writer(&self, part: &str) -> String {
        format!("import/{:032x}/{part}", xxh3_128(self.name.to_lowercase().as_bytes()))
    }

    /// The sizes that the batch at this row may have, beginning with the one that a run of this kind gives it.
    fn sizes(&self, start: usize, is_played: bool) -> Vec<usize> {
        let rest = &self.sheet.updates[start..];
        let Some(first) = rest.first() else { return vec![] };
        let halves = |rows: usize| (0..=rows.min(BATCH_ROWS_MAX).ilog2()).rev().map(|power| 1 << power);
        let of_one_time = first.at_ms.map(|_| rest.iter().take_while(|update| update.at_ms == first.at_ms).count());
        let own = of_one_time.filter(|_| is_played).into_iter().flat_map(|rows| [rows].into_iter().chain(halves(rows)));
        own.chain(halves(rest.len())).chain(of_one_time).collect()
    }

    /// Under a number that is taken nothing can be saved, so all that an earlier run is likely to have sent can be compared at once.
    /// Returns the size and the receipt of each batch up to the first that differs.
    async fn recognise(&self, writer: &str, first_new_seq: u64, tally: &Tally) -> Vec<(usize, Receipt)> {
        let is_of_one_time = |(_, rows): &(_, Range<usize>)| self.sizes(rows.start, true)[0] == rows.len();
        let was_played = tally.batches.last().map_or(self.is_played, is_of_one_time);
        let batches = (1..first_new_seq).scan(tally.rows(), |start, seq| {
            let rows = *start..*start + self.sizes(*start, was_played).first()?;
            *start = rows.end;
            Some((seq, rows))
        });
        let compare = async |(seq, rows): (u64, Range<usize>)| {
            self.write(writer, seq, rows.clone()).await.map(|receipt| (rows.len(), receipt))
        };
        let outcomes: Vec<_> = stream::iter(batches).map(compare).buffered(BATCHES_IN_FLIGHT_MAX).collect().await;
        outcomes.into_iter().map_while(Result::ok).collect()
    }

    /// Returns how many rows, from `start` on, the batch of this number holds, unless it holds other rows.
    async fn save(&self, writer: &str, seq: u64, is_taken: bool, start: usize) -> Result<Option<(usize, Receipt)>> {
        let attempt = async |rows: usize| (rows, self.write(writer, seq, start..start + rows).await);
        let at_once = if is_taken { BATCHES_IN_FLIGHT_MAX } else { 1 };
        let mut attempts = pin!(stream::iter(self.sizes(start, self.is_played)).map(attempt).buffered(at_once));
        while let Some((rows, outcome)) = attempts.next().await {
            match outcome {
                Ok(receipt) => return Ok(Some((rows, receipt))),
                Err(Error::Rejected(cause)) if cause == Refusal::SequenceReused.to_string() => {}
                // Too much for one batch.
                Err(Error::Invalid(_)) if rows > 1 => {}
                Err(error) => bail!(
                    "the cluster refused {}: {error}\n\
                     Only earlier rows are imported. Mend the cause, and run the same command again.",
                    self.lines(start..start + rows)
                ),
            }
        }
        Ok(None)
    }

    async fn write(&self, writer: &str, seq: u64, rows: Range<usize>) -> Result<Receipt, Error> {
        let batch = Batch::of_updates(self.graph, self.sheet.updates[rows].iter().cloned());
        self.client.named_writer(writer, seq).write(batch).await
    }

    fn lines(&self, rows: Range<usize>) -> String {
        let lines = || self.sheet.lines[rows.clone()].iter();
        format!("lines {} to {}", lines().min().unwrap_or(&0), lines().max().unwrap_or(&0))
    }
}
