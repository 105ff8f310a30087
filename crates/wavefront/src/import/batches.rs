//! The batches of one of an import's writers.
//!
//! A batch holds the rows of one time, or a power of two of rows: as many as there are, up to a limit. Where a file
//! once ended, a later run therefore finds the shorter batch by halving its own, or else within that time.
//!
//! A writer that is long unused keeps only its last receipt. So each batch leaves a mark of its rows before the next is sent.
//! If they are played, it goes just ahead of the next, so that each time takes one round trip.

use super::Import;
use super::marks::{count, count_past, hash, is_left, row_hash};
use anyhow::{Result, bail};
use futures_util::future::{join, try_join_all};
use futures_util::{StreamExt, TryStreamExt, stream};
use std::cell::RefCell;
use std::ops::{Range, RangeInclusive};
use std::pin::pin;
use wavefront_client::logic::BATCHES_IN_FLIGHT_MAX;
use wavefront_client::{Batch, Error, Pending};
use wavefront_core::Refusal;

/// Lowering this would make unfinished imports look edited.
pub const BATCH_ROWS_MAX: usize = 8192;
pub const BATCHES_PER_WRITER: u64 = BATCHES_IN_FLIGHT_MAX as u64;
/// Sizes below this are all tried. Others are marked, as is the multiple of this below them.
const SIZE_STEP: usize = 256;

pub struct Saved {
    pub rows: Range<usize>,
    /// One wave, unless its receipt is forgotten.
    pub waves: RangeInclusive<u64>,
}

pub struct Batches<'a> {
    import: &'a Import<'a>,
    writer: String,
    /// The marks that are on their way.
    marks: RefCell<Vec<Pending>>,
}

impl<'a> Batches<'a> {
    pub fn of(import: &'a Import<'a>, series: &str, number: u64) -> Self {
        Self { import, writer: import.writer(&format!("{series}{number}")), marks: RefCell::default() }
    }

    pub async fn await_marks(&self) -> Result<(), Error> {
        try_join_all(self.marks.take()).await.map(drop)
    }

    pub async fn count(&self) -> Result<u64, Error> {
        count(self.import.client, &self.writer).await
    }

    /// Whether they have neither receipts nor marks, which earlier releases did not leave.
    pub async fn are_forgotten(&self) -> Result<bool, Error> {
        let client = self.import.client;
        Ok(self.count().await? > 1
            && !is_left(client, &self.mark(1, "marked")).await?
            && matches!(count_past(client, &self.writer, 0).await, Err(Error::AlreadySaved)))
    }

    /// Under a number that is taken nothing can be saved, so all that an earlier run is likely to have sent can be compared at once.
    /// Returns the batches after `last`, up to the first that differs.
    pub async fn recognise(&self, taken: u64, last: Option<&Saved>) -> Vec<Saved> {
        let is_of_one_time = |last: &Saved| self.sizes(last.rows.start, true)[0] == last.rows.len();
        let was_played = last.map_or(self.import.is_played, is_of_one_time);
        let batches = (1..=taken).scan(last.map_or(0, |last| last.rows.end), |start, seq| {
            let rows = *start..*start + self.sizes(*start, was_played).first()?;
            *start = rows.end;
            Some((seq, rows))
        });
        let outcomes = stream::iter(batches).map(|(seq, rows)| self.write(seq, rows)).buffered(BATCHES_IN_FLIGHT_MAX);
        outcomes.collect::<Vec<_>>().await.into_iter().map_while(|outcome| outcome.ok()?).collect()
    }

    /// Returns the batch of this number, which begins at `start`, unless it holds other rows.
    pub async fn save(&self, seq: u64, is_taken: bool, start: usize) -> Result<Option<Saved>> {
        let (client, sizes) = (self.import.client, self.sizes(start, self.import.is_played));
        if !self.import.is_played {
            self.await_marks().await?;
        }
        let of_one_time = self.of_one_time(start).unwrap_or(0);
        let is_last_time = start + of_one_time == self.import.sheet.updates.len();
        if !is_taken && self.import.is_played && is_last_time && of_one_time >= SIZE_STEP {
            for size in [of_one_time - of_one_time % SIZE_STEP, of_one_time] {
                count_past(client, &self.size_mark(seq, size), 0).await?;
            }
        }
        if let Some(saved) = self.try_sizes(seq, if is_taken { BATCHES_IN_FLIGHT_MAX } else { 1 }, start, sizes).await?
        {
            return Ok(Some(saved));
        }
        // The file may have ended within this time when it was played.
        let steps = self.marked(seq, (SIZE_STEP..of_one_time).step_by(SIZE_STEP).collect()).await?;
        let near = steps.into_iter().flat_map(|step| step..of_one_time.min(step + SIZE_STEP));
        let mut sizes = self.marked(seq, near.collect()).await?;
        sizes.extend(1..of_one_time.min(SIZE_STEP));
        self.try_sizes(seq, BATCHES_IN_FLIGHT_MAX, start, sizes).await
    }

    async fn try_sizes(&self, seq: u64, at_once: usize, start: usize, sizes: Vec<usize>) -> Result<Option<Saved>> {
        let attempt = async |rows: usize| (rows, self.write(seq, start..start + rows).await);
        let mut attempts = pin!(stream::iter(sizes).map(attempt).buffered(at_once));
        while let Some((rows, outcome)) = attempts.next().await {
            match outcome {
                Ok(Some(saved)) => return Ok(Some(saved)),
                Ok(None) => {}
                // Too much for one batch.
                Err(Error::Invalid(_)) if rows > 1 => {}
                Err(error) => bail!(
                    "the cluster refused {}: {error}\n\
                     Only earlier rows are imported. Mend the cause, and run the same command again.",
                    self.import.sheet.span(start..start + rows)
                ),
            }
        }
        Ok(None)
    }

    /// `None` if the number holds other rows.
    async fn write(&self, seq: u64, rows: Range<usize>) -> Result<Option<Saved>, Error> {
        let Import { client, sheet, .. } = *self.import;
        let updates = &sheet.updates[rows.clone()];
        let mark = || {
            let unrevised = rows.clone().zip(updates).map(|(row, update)| sheet.revised.get(&row).unwrap_or(update));
            let meanings: Vec<_> = unrevised.map(|update| (row_hash(sheet, update), update.revision)).collect();
            self.mark(seq, &hash(&meanings))
        };
        let by_mark = async || match mark() {
            mark if is_left(client, &mark).await? => {
                Ok(Some(Saved { rows: rows.clone(), waves: 0..=count_past(client, &mark, 0).await?.wave }))
            }
            _ => Ok(None),
        };
        let batch = self.import.batch(rows.clone());
        let (marked, outcome) = join(self.await_marks(), client.named_writer(&self.writer, seq).write(batch)).await;
        match marked.and(outcome) {
            Ok(receipt) => {
                for mark in [mark()].into_iter().chain((seq == 1).then(|| self.mark(1, "marked"))) {
                    let pending = client.named_writer(&mark, 1).send(Batch::new()).await?;
                    self.marks.borrow_mut().push(pending);
                }
                Ok(Some(Saved { rows, waves: receipt.wave..=receipt.wave }))
            }
            Err(Error::AlreadySaved) => by_mark().await,
            Err(Error::Rejected(cause)) if cause == Refusal::SequenceReused.to_string() => {
                let is_revised = rows.clone().any(|row| sheet.revised.contains_key(&row));
                if is_revised { by_mark().await } else { Ok(None) }
            }
            Err(error) => Err(error),
        }
    }

    /// The sizes that the batch at this row may have, beginning with the one that a run of this kind gives it.
    fn sizes(&self, start: usize, is_played: bool) -> Vec<usize> {
        let rest = self.import.sheet.updates.len() - start;
        if rest == 0 {
            return vec![];
        }
        let halves = |rows: usize| (0..=rows.min(BATCH_ROWS_MAX).ilog2()).rev().map(|power| 1 << power);
        let of_one_time = self.of_one_time(start);
        let own = of_one_time.filter(|_| is_played).into_iter().flat_map(|rows| [rows].into_iter().chain(halves(rows)));
        own.chain(halves(rest)).chain(of_one_time).collect()
    }

    fn of_one_time(&self, start: usize) -> Option<usize> {
        let rest = &self.import.sheet.updates[start..];
        rest[0].at_ms.map(|at_ms| rest.iter().take_while(|update| update.at_ms == Some(at_ms)).count())
    }

    async fn marked(&self, seq: u64, sizes: Vec<usize>) -> Result<Vec<usize>, Error> {
        let look = async |size| Ok(is_left(self.import.client, &self.size_mark(seq, size)).await?.then_some(size));
        let found = stream::iter(sizes).map(look).buffered(BATCHES_IN_FLIGHT_MAX);
        found.try_filter_map(async |size| Ok(size)).try_collect().await
    }

    fn size_mark(&self, seq: u64, size: usize) -> String {
        self.mark(seq, &format!("size-{size}"))
    }

    fn mark(&self, seq: u64, what: &str) -> String {
        format!("{}/{seq}/{what}", self.writer)
    }
}
