//! What has stood at one place, in order. It tells a part of a file that another import may have overwritten its readings.

use super::Import;
use super::marks::{count, count_past, hash, is_left, last_stamp, stamp};
use serde::Serialize;
use wavefront_client::{Client, Error};

/// What came between a part's last run and the latest version.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Meanwhile {
    /// Or only growth.
    Nothing,
    /// Another version was sent whole.
    Rewritten,
    /// Another version was imported, and then replaced by an earlier one.
    PutBack,
}

pub struct Versions<'a> {
    client: &'a Client,
    place: String,
    content: String,
    latest: u64,
}

impl<'a> Versions<'a> {
    /// Makes `content` the latest version, unless it is that already.
    pub async fn of(import: &Import<'a>, place: impl Serialize, content: impl Serialize) -> Result<Self, Error> {
        let (client, place) = (import.client, import.writer(&format!("place-{}", hash(&place))));
        let (content, mut latest) = (hash(&content), count(client, &place).await?);
        if !is_left(client, &format!("{place}/{latest}/{content}")).await? {
            latest += 1;
            count_past(client, &format!("{place}/{latest}/{content}"), 0).await?;
            stamp(client, &format!("{place}/{latest}")).await?;
            count_past(client, &place, latest - 1).await?;
        }
        Ok(Self { client, place, content, latest })
    }

    /// Notes that the latest version is sent whole, and not just as far as it has grown.
    pub async fn note_rewrite(&self) -> Result<(), Error> {
        count_past(self.client, &format!("{}/{}/rewrite", self.place, self.latest), 0).await.map(drop)
    }

    pub async fn since(&self, stamp: (u64, u64)) -> Result<Meanwhile, Error> {
        let (client, mut has_differed, mut meanwhile) = (self.client, false, Meanwhile::Nothing);
        for version in (1..=self.latest).rev().map(|number| format!("{}/{number}", self.place)) {
            let is_same = is_left(client, &format!("{version}/{}", self.content)).await?;
            if is_same && has_differed {
                return Ok(Meanwhile::PutBack);
            }
            if last_stamp(client, &version).await? < Some(stamp) {
                break;
            }
            if !is_same && is_left(client, &format!("{version}/rewrite")).await? {
                meanwhile = Meanwhile::Rewritten;
            }
            has_differed |= !is_same;
        }
        Ok(meanwhile)
    }
}
