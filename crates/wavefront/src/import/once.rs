//! Saves each row of a file once, however often it is imported. All that must be remembered for that is in the cluster.
//!
//! Every run sends every batch, under the same writer and `seq`. The cluster applies a new one, acknowledges a repeat,
//! and refuses one whose updates have changed. It can tell the last two apart for a writer's last 64 batches, so a new
//! writer takes over after each 64.
//!
//! A batch holds a power of two of rows: as many as there are, up to a limit. Where a file once ended, a later run
//! therefore finds the shorter batch by halving its own.

use super::Sheet;
use super::marks::Marks;
use anyhow::{Result, bail};
use futures_util::{StreamExt, stream};
use std::pin::pin;
use wavefront_client::logic::BATCHES_IN_FLIGHT_MAX;
use wavefront_client::{Batch, Client, Error};
use wavefront_core::Refusal;
use xxhash_rust::xxh3::xxh3_128;

/// Lowering this would make unfinished imports look edited.
const BATCH_ROWS_MAX: usize = 8192;
const BATCHES_PER_WRITER: u64 = BATCHES_IN_FLIGHT_MAX as u64;

pub struct Import<'a> {
    pub client: &'a Client,
    pub graph: u64,
    pub sheet: &'a Sheet<'a>,
    /// Runs with the same name continue one another.
    pub name: &'a str,
    /// The user chose it, and so has said that this is an import of its own.
    pub is_name_given: bool,
    /// The user has said so, and the rows' likeness to those of another import is no reason to stop.
    pub is_all_new: bool,
}

/// Counts of rows.
#[derive(Default)]
pub struct Tally {
    pub new: usize,
    pub earlier: usize,
    /// Of the last new batch.
    pub wave: Option<u64>,
}

impl Import<'_> {
    /// Calls `progress` with the number of rows that are saved.
    pub async fn run(&self, mut progress: impl FnMut(usize)) -> Result<Tally> {
        let (mut tally, marks) = (Tally::default(), Marks::of(self));
        for part in 0.. {
            let writer = self.writer(&part.to_string());
            let mut first_new_seq = self.client.next_seq(&writer).await?;
            for seq in 1..=BATCHES_PER_WRITER {
                let start = tally.new + tally.earlier;
                if start == self.sheet.updates.len() {
                    marks.leave_on_readings().await?;
                    return Ok(tally);
                }
                if seq >= first_new_seq && tally.new == 0 {
                    let likeness = if self.is_all_new { None } else { marks.likeness(start).await? };
                    // The marks may be those of another run of this very import, which has gone ahead meanwhile.
                    first_new_seq = self.client.next_seq(&writer).await?;
                    match likeness {
                        Some(likeness) if seq >= first_new_seq => bail!("{likeness}"),
                        Some(_) => {}
                        None => marks.leave_on_file().await?,
                    }
                }
                let (rows, wave) = self.save(&writer, seq, seq < first_new_seq, start).await?;
                if seq < first_new_seq {
                    tally.earlier += rows;
                } else {
                    (tally.new, tally.wave) = (tally.new + rows, Some(wave));
                }
                progress(start + rows);
            }
        }
        unreachable!("the rows end before the numbers do")
    }

    /// The name of a writer that only this import uses.
    pub(super) fn writer(&self, part: &str) -> String {
        format!("import/{:032x}/{part}", xxh3_128(self.name.to_lowercase().as_bytes()))
    }

    /// Returns how many rows, from `start` on, the batch of this number holds, and its wave.
    async fn save(&self, writer: &str, seq: u64, is_taken: bool, start: usize) -> Result<(usize, u64)> {
        let Sheet { updates, lines, .. } = self.sheet;
        let left = BATCH_ROWS_MAX.min(updates.len() - start);
        let attempt = async |rows: usize| {
            let batch = Batch::of_updates(self.graph, updates[start..start + rows].iter().cloned());
            (rows, self.client.named_writer(writer, seq).write(batch).await)
        };
        // Under a number that is taken nothing can be saved, so all sizes may be tried at once.
        let sizes = stream::iter((0..=left.ilog2()).rev().map(|power| 1 << power));
        let mut attempts = pin!(sizes.map(attempt).buffered(if is_taken { usize::BITS as usize } else { 1 }));
        while let Some((rows, outcome)) = attempts.next().await {
            match outcome {
                Ok(receipt) => return Ok((rows, receipt.wave)),
                Err(Error::Rejected(cause)) if cause == Refusal::SequenceReused.to_string() => {}
                // Too many bytes for one batch.
                Err(Error::Invalid(_)) if rows > 1 => {}
                Err(error) => bail!(
                    "the cluster refused lines {} to {}: {error}\n\
                     Only the rows before them are imported. Mend the cause, and run the same command again.",
                    lines[start],
                    lines[start + rows - 1]
                ),
            }
        }
        bail!(
            "lines {} to {} differ from those that were imported as {:?}, so the import stops before them.\n\
             If rows were edited, sorted, inserted or removed, undo that: new rows go at the end, and so do corrections.\n\
             If this is another file and all of its rows are new, give it a name of its own with --name.",
            lines[start],
            lines[start + left - 1],
            self.name
        )
    }
}
