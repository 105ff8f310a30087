//! A file of readings that has changed is sent again, as its next *edition*, and the cluster works out what is new.
//!
//! Several files may share a name, and one file may be imported in parts. Each has editions of its own, or they would take
//! each other for changes. They are told apart by their first reading and the meters left out, which stay the same while a
//! file grows. Parts may overlap, so an edition also ends if its file had other [`Versions`] since its last run.

use super::Import;
use super::batches::Batches;
use super::copies::Copies;
use super::marks::{count, count_past, hash, last_stamp, stamp};
use super::versions::{Meanwhile, Versions};
use futures_util::future::try_join_all;
use wavefront_client::Error;
use wavefront_graph::Update;

/// Only the latest is compared, since a file that goes back to an earlier one must undo what came between.
pub struct Editions<'a> {
    import: &'a Import<'a>,
    part: String,
    latest: u64,
    versions: Vec<Versions<'a>>,
    /// A row that one of the [`Copies`] may have changed. The run is not stamped until that is undone or told.
    overwritten: Option<usize>,
}

impl<'a> Editions<'a> {
    pub async fn of(import: &'a Import<'a>, first: &Update) -> Result<Self, Error> {
        let client = import.client;
        let meters = (import.only, &import.sheet.ignored_meters, import.sheet.source_of(first), first.key);
        let mut versions = Vec::new();
        for path in import.paths.iter().map(|path| path.to_string_lossy()) {
            versions.push(Versions::of(import, &path, import.content).await?);
            // Flags such as --time-zone make other readings of the same content.
            versions.push(Versions::of(import, (&path, meters), first.at_ms).await?);
        }
        let mut editions = Self { import, part: hash(&(meters, first.at_ms)), latest: 0, versions, overwritten: None };
        editions.latest = count(client, &editions.writer("editions")).await?;

        match last_stamp(client, &editions.writer("runs")).await? {
            _ if import.is_all_new => {
                editions.drop_forgotten().await?;
                editions.replace().await?;
            }
            None => {
                editions.note_rewrite().await?;
                Copies(import).note().await?;
            }
            Some(last_run) => match editions.since(last_run).await? {
                Meanwhile::Nothing => editions.overwritten = Copies(import).since(last_run).await?,
                // Were this noted too, two parts of a growing file would set each other off for ever.
                Meanwhile::Rewritten => editions.end().await?,
                Meanwhile::PutBack => editions.replace().await?,
            },
        }
        if editions.overwritten.is_none() {
            stamp(client, &editions.writer("runs")).await?;
        }
        Ok(editions)
    }

    /// A row that keeps what a copy of the file sent, if the user has not heard of that.
    pub async fn take_overwritten(&mut self) -> Result<Option<usize>, Error> {
        if self.overwritten.is_some() {
            stamp(self.import.client, &self.writer("runs")).await?;
        }
        Ok(self.overwritten.take())
    }

    /// What the writers of the latest edition begin with.
    pub async fn series(&self) -> Result<String, Error> {
        Ok(match self.latest {
            0 => self.series_of_name().await?.0,
            edition => format!("{}/edition-{edition}/", self.part),
        })
    }

    /// Ends the edition, for one with other rows.
    pub async fn replace(&mut self) -> Result<(), Error> {
        self.note_rewrite().await?;
        self.end().await
    }

    pub async fn end(&mut self) -> Result<(), Error> {
        Copies(self.import).note().await?;
        count_past(self.import.client, &self.writer("editions"), self.latest).await?;
        self.latest = count(self.import.client, &self.writer("editions")).await?;
        self.take_overwritten().await.map(drop)
    }

    /// The name of a writer that only this part uses.
    pub fn writer(&self, purpose: &str) -> String {
        self.import.writer(&format!("{}/{purpose}", self.part))
    }

    async fn note_rewrite(&self) -> Result<(), Error> {
        try_join_all(self.versions.iter().map(Versions::note_rewrite)).await.map(drop)
    }

    async fn since(&self, stamp: (u64, u64)) -> Result<Meanwhile, Error> {
        let each = try_join_all(self.versions.iter().map(|versions| versions.since(stamp))).await?;
        Ok(each.into_iter().fold(Meanwhile::Nothing, Ord::max))
    }

    /// Earlier releases counted editions by name alone, and their last may be of this file. Also gives how many have ended.
    async fn series_of_name(&self) -> Result<(String, u64), Error> {
        let ended = count(self.import.client, &self.import.writer("editions")).await?;
        Ok((format!("edition-{}/", ended + 1), ended))
    }

    /// One that cannot be compared would stop every new file of its name.
    async fn drop_forgotten(&self) -> Result<(), Error> {
        let (series, ended) = self.series_of_name().await?;
        if Batches::of(self.import, &series, 0).are_forgotten().await? {
            count_past(self.import.client, &self.import.writer("editions"), ended).await?;
        }
        Ok(())
    }
}
