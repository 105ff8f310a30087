//! Compares a file with the batches that those releases saved, by sending each again under its `seq`, where nothing can be saved.
//!
//! A batch held the rows of one time, or a power of two of rows, and each writer had 64. Since old receipts are forgotten,
//! 0.3.0 also left a mark of each batch's rows.

use super::count;
use crate::import::Import;
use crate::import::marks::{hash, is_left, is_reused, left, writer_of};
use crate::import::row::Row;
use anyhow::Result;
use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use std::pin::pin;
use wavefront_client::logic::BATCHES_IN_FLIGHT_MAX;
use wavefront_client::{Batch, Error};
use wavefront_graph::Update;

const BATCH_ROWS_MAX: usize = 8192;
const BATCHES_PER_WRITER: u64 = 64;
/// If a played file ended within a time, 0.3.0 marked that batch's size from this on, and the multiple of this below it.
const SIZE_STEP: usize = 256;
/// Other sizes must all be tried, which takes time by their square.
const SIZES_TRIED_MAX: usize = 2048;

/// How many of these rows the series of writers has saved, and whether it has saved nothing else.
pub async fn saved_rows(import: &Import<'_>, series: &str, rows: &[&Row]) -> Result<(usize, bool)> {
    let mut saved = 0;
    for number in 0.. {
        let part = format!("{series}{number}");
        let (taken, writer) = (count(import, &part).await?, &writer_of(import.name, &part));
        let batch = |seq, start: usize| OldBatch { import, writer, seq, rest: &rows[start..] };
        let mut seq = 1;
        while seq <= taken {
            let Some(size) = batch(seq, saved).size().await? else { return Ok((saved, false)) };
            let was_played = size == batch(seq, saved).of_one_time();
            (seq, saved) = (seq + 1, saved + size);
            // The same run has most likely sent the next ones, so they are compared at once.
            let likely = (seq..=taken).scan(saved, |start, seq| {
                let batch = batch(seq, *start);
                let size = if was_played { batch.of_one_time() } else { batch.powers().next()? };
                *start += size;
                (size > 0).then_some(async move { anyhow::Ok(batch.has(size).await?.then_some(size)) })
            });
            for size in try_join_all(likely).await?.into_iter().map_while(|size| size) {
                (seq, saved) = (seq + 1, saved + size);
            }
        }
        if taken < BATCHES_PER_WRITER {
            break;
        }
    }
    Ok((saved, true))
}

/// A `seq` that is taken.
struct OldBatch<'a> {
    import: &'a Import<'a>,
    writer: &'a str,
    seq: u64,
    /// The rows with which it must begin.
    rest: &'a [&'a Row],
}

impl OldBatch<'_> {
    /// `None` if it holds other rows.
    async fn size(&self) -> Result<Option<usize>> {
        let of_one_time = self.of_one_time();
        let usual = self.powers().chain((of_one_time > 0).then_some(of_one_time));
        if let Some(size) = self.first_of(usual).await? {
            return Ok(Some(size));
        }
        let marked = async |sizes: Vec<usize>| {
            left(self.import.client, sizes.into_iter().map(|size| (size, self.mark(&format!("size-{size}"))))).await
        };
        let steps = marked((SIZE_STEP..of_one_time).step_by(SIZE_STEP).collect()).await?;
        let near = steps.into_iter().flat_map(|step| step..of_one_time.min(step + SIZE_STEP));
        // Readings that are not recognised are merely sent again.
        let tried = if self.import.sheet.has_final_rows() { SIZES_TRIED_MAX } else { SIZE_STEP };
        self.first_of(marked(near.collect()).await?.into_iter().chain(1..of_one_time.min(tried))).await
    }

    async fn first_of(&self, sizes: impl Iterator<Item = usize>) -> Result<Option<usize>> {
        let tries = stream::iter(sizes).map(async |size| anyhow::Ok(self.has(size).await?.then_some(size)));
        pin!(tries.buffered(BATCHES_IN_FLIGHT_MAX).try_filter_map(async |size| Ok(size))).try_next().await
    }

    async fn has(&self, size: usize) -> Result<bool> {
        let (Import { client, sheet, graph, .. }, rows) = (self.import, &self.rest[..size]);
        let updates = rows.iter().map(|row| sheet.update(row)).collect::<Result<Vec<_>>>()?;
        let batch = Batch::of_updates(*graph, updates.into_iter().map(|update| Update { until_ms: None, ..update }));
        match client.named_writer(self.writer, self.seq).write(batch).await {
            Ok(_) => Ok(true),
            Err(Error::Invalid(_)) => Ok(false),
            // A row that a later one revises was sent with that one's value, and marked with its own.
            Err(error) if error == Error::AlreadySaved || is_reused(&error) => {
                let meanings = rows.iter().map(|row| Ok((sheet.content_hash(row)?, row.revision)));
                Ok(is_left(client, &self.mark(&hash(&meanings.collect::<Result<Vec<_>>>()?))).await?)
            }
            Err(error) => Err(error.into()),
        }
    }

    fn powers(&self) -> impl Iterator<Item = usize> {
        (0..=BATCH_ROWS_MAX.ilog2()).rev().map(|power| 1 << power).filter(|&size| size <= self.rest.len())
    }

    fn of_one_time(&self) -> usize {
        self.rest.iter().take_while(|row| row.at_ms().is_some() && row.at_ms() == self.rest[0].at_ms()).count()
    }

    fn mark(&self, what: &str) -> String {
        format!("{}/{}/{what}", self.writer, self.seq)
    }
}
