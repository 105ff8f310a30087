//! The pages of a run. A long list saves their bounds in a chunk of its own, so that a root hardly grows with the days.

use super::page::SealedPage;
use crate::Chunk;
use serde::de::Error as _;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::borrow::Cow;
use std::ops::Deref;
use std::sync::OnceLock;

const LISTED_MAX: usize = 3;

#[derive(Clone, Default)]
pub(super) struct PageList {
    pages: Vec<SealedPage>,
    bounds: OnceLock<Box<Chunk>>,
}

#[derive(Serialize, Deserialize)]
enum SavedPages<'a> {
    Listed(Cow<'a, [SealedPage]>),
    Indexed { bounds: Chunk, pages: Vec<Cow<'a, Chunk>> },
}

impl PageList {
    pub fn push(&mut self, page: SealedPage) {
        self.bounds.take();
        // Most runs have one page.
        self.pages.reserve_exact(usize::from(self.pages.is_empty()));
        self.pages.push(page);
    }
}

impl Deref for PageList {
    type Target = [SealedPage];

    fn deref(&self) -> &[SealedPage] {
        &self.pages
    }
}

impl Serialize for PageList {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if self.len() <= LISTED_MAX {
            return SavedPages::Listed(Cow::Borrowed(self)).serialize(serializer);
        }
        let bounds = self.bounds.get_or_init(|| {
            let bounds = Vec::from_iter(self.iter().map(|page| [page.first, page.last]));
            Chunk::new(postcard::to_stdvec(&bounds).expect("numbers encode").into()).into()
        });
        let pages = self.iter().map(|page| Cow::Borrowed(page.chunk())).collect();
        SavedPages::Indexed { bounds: Chunk::clone(bounds), pages }.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for PageList {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        match SavedPages::deserialize(deserializer)? {
            SavedPages::Listed(pages) => Ok(Self { pages: pages.into(), bounds: OnceLock::new() }),
            SavedPages::Indexed { bounds, pages } => {
                let all = postcard::from_bytes::<Vec<_>>(&bounds.bytes()).ok().filter(|all| all.len() == pages.len());
                let all = all.ok_or_else(|| D::Error::custom("an index does not match its pages"))?;
                let pages = pages.into_iter().zip(all).map(|(chunk, it)| SealedPage::of(chunk.into_owned(), it));
                Ok(Self { pages: pages.collect(), bounds: Box::new(bounds).into() })
            }
        }
    }
}
