//! A file of readings that has changed is sent again, as its next *edition*, and the cluster works out what is new.
//!
//! Several files may share a name, and one file may be imported in parts. Each has editions of its own, or they would take
//! each other for changes. They are told apart by their first reading and `--only`, which stay the same while a file grows.

use super::Import;
use super::marks::{count, count_past};
use wavefront_client::Error;
use wavefront_graph::Update;
use xxhash_rust::xxh3::xxh3_128;

/// Only the latest is compared, since a file that goes back to an earlier one must undo what came between.
pub struct Editions<'a> {
    import: &'a Import<'a>,
    file: String,
    latest: u64,
}

impl<'a> Editions<'a> {
    pub async fn of(import: &'a Import<'a>, first: &Update) -> Result<Self, Error> {
        let file = hash(&(import.only, import.sheet.source_of(first), first.key, first.at_ms));
        let mut editions = Self { import, file, latest: 0 };
        editions.latest = count(import.client, &editions.counter()).await?;

        // A file that begins otherwise than the last one at its place has changed, even if it once began so.
        let place = import.writer(&format!("place-{}", hash(&(import.only, import.path.to_string_lossy()))));
        let changes = count(import.client, &place).await?;
        let is_as_before = count(import.client, &format!("{place}/{changes}/{}", editions.file)).await? > 0;
        if import.is_all_new || changes > 0 && !is_as_before {
            editions.end().await?;
        }
        if !is_as_before {
            count_past(import.client, &format!("{place}/{}/{}", changes + 1, editions.file), 0).await?;
            count_past(import.client, &place, changes).await?;
        }
        Ok(editions)
    }

    /// What the writers of the latest edition begin with.
    pub async fn series(&self) -> Result<String, Error> {
        Ok(match self.latest {
            // Earlier releases counted editions by name alone, and their last may be of this file.
            0 => format!("edition-{}/", count(self.import.client, &self.import.writer("editions")).await? + 1),
            edition => format!("{}/edition-{edition}/", self.file),
        })
    }

    pub async fn end(&mut self) -> Result<(), Error> {
        count_past(self.import.client, &self.counter(), self.latest).await?;
        self.latest = count(self.import.client, &self.counter()).await?;
        Ok(())
    }

    fn counter(&self) -> String {
        self.import.writer(&format!("{}/editions", self.file))
    }
}

fn hash(parts: &impl serde::Serialize) -> String {
    format!("{:032x}", xxh3_128(&serde_json::to_vec(parts).expect("text and numbers encode")))
}
