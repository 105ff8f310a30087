//! Brings back single chunks of states, from wherever the cluster holds them.

use crate::context::Context;
use crate::context::blob_cache::{BlobFetch, Lost};
use crate::protocol::blob::Key;
use crate::protocol::state::{ChunkEntry, Found};
use crate::protocol::stripe::Wanted;
use bytes::Bytes;
use std::collections::BTreeMap;

/// All that share a [container](ChunkEntry::container) cost one fetch together.
pub struct EntryFetch {
    entries: Vec<ChunkEntry>,
    keys: Vec<Key>,
    blob_fetch: BlobFetch,
    /// Each with its bytes, once it is here.
    stripes: BTreeMap<Wanted, Option<Bytes>>,
}

impl EntryFetch {
    pub fn new(entries: Vec<ChunkEntry>) -> Self {
        let blob_refs = Found::default().lacks(entries.iter().flat_map(ChunkEntry::places));
        let stripes =
            entries.iter().filter_map(ChunkEntry::cold).map(|place| (place.with_its_stripe(), None)).collect();
        Self {
            entries,
            keys: blob_refs.iter().map(|it| it.key).collect(),
            blob_fetch: BlobFetch::new(blob_refs),
            stripes,
        }
    }

    /// Of a stripe it then reads only this page. That is quicker, and may fail where the whole stripe can be had.
    pub fn alone(entry: ChunkEntry) -> Self {
        let stripes = entry.cold().map(|place| (place.alone(), None)).into_iter().collect();
        Self { stripes, ..Self::new(vec![entry]) }
    }

    pub fn is_alone(&self) -> bool {
        self.stripes.keys().any(|wanted| wanted.page.is_some())
    }

    /// The blob that it waits for.
    pub fn awaited(&self) -> Option<Key> {
        self.keys.get(self.blob_fetch.found()).copied()
    }

    /// Gives each entry's bytes with the hash that they are to have, once. Nothing has checked that yet.
    pub fn poll(&mut self, cx: &mut Context) -> Result<Option<Vec<(u128, Bytes)>>, Lost> {
        for (&wanted, plain) in self.stripes.iter_mut().filter(|(_, plain)| plain.is_none()) {
            *plain = cx.stripe_cache.poll(wanted, cx.now.mono_us)?;
        }
        if self.stripes.values().any(Option::is_none) {
            return Ok(None);
        }
        let Some(contents) = self.blob_fetch.poll(&mut cx.blob_cache, cx.now.mono_us)? else { return Ok(None) };
        let found = Found { blobs: self.keys.iter().copied().zip(contents).collect(), ..Found::default() };
        let bytes = |entry: &ChunkEntry| match entry.cold() {
            Some(place) if let Some(page) = self.stripes.get(&place.alone()) => page.clone(),
            Some(place) => place.page(self.stripes[&place.with_its_stripe()].as_ref()?),
            None => found.bytes(entry),
        };
        let read = |entry: &ChunkEntry| Some((u128::from_le_bytes(entry.hash()?), bytes(entry)?));
        self.entries.iter().map(read).collect::<Option<_>>().map(Some).ok_or(Lost { for_good: true })
    }
}
