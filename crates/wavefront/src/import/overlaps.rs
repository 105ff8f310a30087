//! Notices that a file has a dated row without identity, with which a file of another name began or ended.
//!
//! Such a row leaves a mark. So do the ever shorter spans of time around it, which lead a search there.

use super::Import;
use super::marks::{count_past, hash, is_left, row_hash};
use super::sheet::{has_identity, signal};
use futures_util::{StreamExt, TryStreamExt, stream};
use std::collections::BTreeMap;
use wavefront_client::Error;
use wavefront_client::logic::BATCHES_IN_FLIGHT_MAX;

/// Spans of about 12 days, 5 hours and 4 minutes, and then the row itself. Changing these would lose the marks.
const SPAN_BITS: [Option<u32>; 4] = [Some(30), Some(24), Some(18), None];

pub struct Overlaps<'a>(pub &'a Import<'a>);

impl Overlaps<'_> {
    /// The first such row from this one on, and whether its import has saved all its rows. One that has not comes first.
    pub async fn find(&self, start: usize) -> Result<Option<(usize, bool)>, Error> {
        let (client, mut rows) = (self.0.client, Vec::from_iter(self.events(start)));
        for bits in SPAN_BITS {
            let mut spans = BTreeMap::<_, Vec<_>>::new();
            rows.into_iter().for_each(|row| spans.entry(self.mark(row, bits)).or_default().push(row));
            let look = async |(mark, rows): (String, Vec<usize>)| {
                let is_another = is_left(client, &format!("import/{mark}")).await?
                    && (bits.is_some() || !is_left(client, &self.0.writer(&mark)).await?);
                Ok::<_, Error>(if is_another { rows } else { Vec::new() })
            };
            rows = stream::iter(spans).map(look).buffered(BATCHES_IN_FLIGHT_MAX).try_concat().await?;
        }
        rows.sort_unstable();
        for &row in &rows {
            if !is_left(client, &self.saved_mark(row)).await? {
                return Ok(Some((row, false)));
            }
        }
        Ok(rows.first().map(|&row| (row, true)))
    }

    /// As with other marks, a twin shows that the row is this import's own.
    pub async fn leave(&self) -> Result<(), Error> {
        for row in self.edges() {
            count_past(self.0.client, &self.0.writer(&self.mark(row, None)), 0).await?;
            for bits in SPAN_BITS {
                count_past(self.0.client, &format!("import/{}", self.mark(row, bits)), 0).await?;
            }
        }
        Ok(())
    }

    /// Comes once all rows are saved, by whichever run or release.
    pub async fn confirm(&self) -> Result<(), Error> {
        let mut missing = Vec::new();
        for mark in self.edges().map(|row| self.saved_mark(row)) {
            if !is_left(self.0.client, &mark).await? {
                missing.push(mark);
            }
        }
        if !missing.is_empty() {
            self.leave().await?;
        }
        for mark in missing {
            count_past(self.0.client, &mark, 0).await?;
        }
        Ok(())
    }

    fn saved_mark(&self, row: usize) -> String {
        format!("import/saved-{}", self.mark(row, None))
    }

    fn edges(&self) -> impl Iterator<Item = usize> {
        [self.events(0).next(), self.events(0).next_back()].into_iter().flatten()
    }

    fn events(&self, start: usize) -> impl DoubleEndedIterator<Item = usize> {
        let sheet = self.0.sheet;
        (start..sheet.updates.len()).filter(|&row| {
            let update = &sheet.updates[row];
            update.at_ms.is_some() && !has_identity(signal(sheet.signals, update.source), update.at_ms)
        })
    }

    fn mark(&self, row: usize, bits: Option<u32>) -> String {
        let (sheet, update) = (self.0.sheet, &self.0.sheet.updates[row]);
        match bits.zip(update.at_ms) {
            Some((bits, at_ms)) => format!("span-{}", hash(&(sheet.source_of(update), bits, at_ms >> bits))),
            None => format!("edge-{:016x}", row_hash(sheet, update)),
        }
    }
}
