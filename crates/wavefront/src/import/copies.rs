//! Notices that another part of a file's name was imported from elsewhere, and began at one of this part's readings.
//!
//! That was an edit which this file is to take back, or a correction which it must leave. Only the user knows which.

use super::Import;
use super::marks::{count, hash, last_stamp, stamp};
use futures_util::{StreamExt, TryStreamExt, stream};
use std::collections::BTreeSet;
use wavefront_client::Error;
use wavefront_client::logic::BATCHES_IN_FLIGHT_MAX;
use wavefront_graph::Update;

pub struct Copies<'a>(pub &'a Import<'a>);

impl Copies<'_> {
    /// Notes that this part is sent whole.
    pub async fn note(&self) -> Result<(), Error> {
        let first = &self.0.sheet.updates[0];
        let (meter, reading) = (self.of_meter(self.meter(first)), self.of_reading(first));
        let all = [self.0.writer("begun"), self.of_selection(), meter, reading.clone()];
        for writer in all.into_iter().chain(self.kin(&reading)) {
            stamp(self.0.client, &writer).await?;
        }
        Ok(())
    }

    /// A row at which such an import began after this stamp.
    pub async fn since(&self, last_run: (u64, u64)) -> Result<Option<usize>, Error> {
        let Import { client, sheet, .. } = *self.0;
        let any = self.0.writer("begun");
        if last_stamp(client, &any).await? < Some(last_run)
            || count(client, &any).await? == count(client, &self.of_selection()).await?
        {
            return Ok(None);
        }
        let meters: BTreeSet<_> = sheet.updates.iter().map(|update| self.meter(update)).collect();
        let meters = self.stamped(last_run, meters.into_iter().map(|meter| (meter, self.of_meter(meter)))).await?;
        let rows = sheet.updates.iter().enumerate().filter(|(_, update)| meters.contains(&self.meter(update)));
        for row in self.stamped(last_run, rows.map(|(row, update)| (row, self.of_reading(update)))).await? {
            let reading = self.of_reading(&sheet.updates[row]);
            let begun = last_stamp(client, &reading).await?.unwrap_or_default();
            if self.stamped(begun, self.kin(&reading).map(|writer| ((), writer))).await?.is_empty() {
                return Ok(Some(row));
            }
        }
        Ok(None)
    }

    /// Stamps for what makes an import no such copy: the same path or bytes, or the same meters, as in the next day's file.
    fn kin(&self, reading: &str) -> impl Iterator<Item = String> {
        let paths = self.0.paths.iter().map(|path| hash(&path.to_string_lossy()));
        paths.chain([hash(&self.0.content), self.selection()]).map(move |likeness| format!("{reading}/{likeness}"))
    }

    /// The items whose writers were stamped after this.
    async fn stamped<T: Ord>(
        &self,
        after: (u64, u64),
        items: impl Iterator<Item = (T, String)>,
    ) -> Result<BTreeSet<T>, Error> {
        let look = async |(item, writer): (T, String)| {
            Ok((last_stamp(self.0.client, &writer).await? > Some(after)).then_some(item))
        };
        let found = stream::iter(items).map(look).buffered(BATCHES_IN_FLIGHT_MAX);
        found.try_filter_map(async |item| Ok(item)).try_collect().await
    }

    fn meter(&self, update: &Update) -> (&str, u64) {
        (self.0.sheet.source_of(update), update.key)
    }

    fn selection(&self) -> String {
        hash(&(self.0.only, &self.0.sheet.ignored_meters))
    }

    fn of_selection(&self) -> String {
        self.0.writer(&format!("begun/{}", self.selection()))
    }

    fn of_meter(&self, meter: (&str, u64)) -> String {
        self.0.writer(&format!("begun/{}", hash(&meter)))
    }

    fn of_reading(&self, update: &Update) -> String {
        self.0.writer(&format!("begun/{}", hash(&(self.meter(update), update.at_ms))))
    }
}
