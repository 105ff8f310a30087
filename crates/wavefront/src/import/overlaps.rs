//! Notices that a file has a dated row without identity, with which a file of another name began or ended.
//!
//! Such a row leaves a mark. So do the ever shorter spans of time around it, which lead a search there.

use super::Import;
use super::marks::{hash, is_left, leave_all, missing, row_hash};
use super::periods::Periods;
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
        let (client, rows) = (self.0.client, self.marked(start, false).await?);
        for &row in &rows {
            if !is_left(client, &self.saved_mark(row)).await? {
                return Ok(Some((row, false)));
            }
        }
        Ok(rows.first().map(|&row| (row, true)))
    }

    /// The rows from this one on with which this import began or ended, or else another.
    async fn marked(&self, start: usize, is_own: bool) -> Result<Vec<usize>, Error> {
        let (client, mut rows) = (self.0.client, Vec::from_iter(self.0.sheet.events(start)));
        for bits in SPAN_BITS {
            let mut spans = BTreeMap::<_, Vec<_>>::new();
            rows.into_iter().for_each(|row| spans.entry(self.mark(row, bits)).or_default().push(row));
            let look = async |(mark, rows): (String, Vec<usize>)| {
                let is_found = is_left(client, &format!("import/{mark}")).await?
                    && (bits.is_some() || is_left(client, &self.0.writer(&mark)).await? == is_own);
                Ok::<_, Error>(if is_found { rows } else { Vec::new() })
            };
            rows = stream::iter(spans).map(look).buffered(BATCHES_IN_FLIGHT_MAX).try_concat().await?;
        }
        rows.sort_unstable();
        Ok(rows)
    }

    /// Leaves its marks together with these. As with those, a twin comes first and shows that the row is this import's own.
    pub async fn leave(&self, mut twins: Vec<String>, mut marks: Vec<String>) -> Result<(), Error> {
        for row in self.edges() {
            twins.push(self.0.writer(&self.mark(row, None)));
            marks.extend(SPAN_BITS.map(|bits| format!("import/{}", self.mark(row, bits))));
        }
        leave_all(self.0.client, twins).await?;
        leave_all(self.0.client, marks).await
    }

    /// Comes once all rows are saved, by whichever run or release. From `start` on, a run that was killed may have had its end.
    /// A run that has new rows has left the other marks before them.
    pub async fn confirm(&self, start: usize, has_new_rows: bool) -> Result<(), Error> {
        let edges = self.marked(start, true).await?.into_iter().chain(self.edges());
        let missing = missing(self.0.client, edges.map(|row| self.saved_mark(row)).collect()).await?;
        if !missing.is_empty() && !has_new_rows {
            self.leave(Vec::new(), Periods::of(self.0.sheet).marks()).await?;
        }
        leave_all(self.0.client, missing).await
    }

    fn saved_mark(&self, row: usize) -> String {
        format!("import/saved-{}", self.mark(row, None))
    }

    fn edges(&self) -> impl Iterator<Item = usize> {
        [self.0.sheet.events(0).next(), self.0.sheet.events(0).next_back()].into_iter().flatten()
    }

    fn mark(&self, row: usize, bits: Option<u32>) -> String {
        let (sheet, update) = (self.0.sheet, &self.0.sheet.updates[row]);
        match bits.zip(update.at_ms) {
            Some((bits, at_ms)) => format!("span-{}", hash(&(sheet.source_of(update), bits, at_ms >> bits))),
            None => format!("edge-{:016x}", row_hash(sheet, update)),
        }
    }
}
