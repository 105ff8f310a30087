//! Brings back single chunks of states, from wherever the cluster holds them.

use crate::context::Context;
use crate::context::blob_cache::{BlobFetch, Lost};
use crate::protocol::blob::Key;
use crate::protocol::state::{Entry, Found};
use bytes::Bytes;

/// All that share a [container](Entry::container) cost one fetch together.
pub struct EntryFetch {
    entries: Vec<Entry>,
    keys: Vec<Key>,
    blob_fetch: BlobFetch,
}

impl EntryFetch {
    pub fn new(entries: Vec<Entry>) -> Self {
        let blob_refs = Found::default().lacks(entries.iter().flat_map(Entry::places));
        Self { entries, keys: blob_refs.iter().map(|it| it.key).collect(), blob_fetch: BlobFetch::new(blob_refs) }
    }

    /// Gives each entry's bytes with the hash that they are to have, once. Nothing has checked that yet.
    pub fn poll(&mut self, cx: &mut Context) -> Result<Option<Vec<(u128, Bytes)>>, Lost> {
        let Some(contents) = self.blob_fetch.poll(&mut cx.blob_cache, cx.now.mono_us)? else { return Ok(None) };
        let found = Found { blobs: self.keys.iter().copied().zip(contents).collect(), ..Found::default() };
        let read = |entry: &Entry| Some((u128::from_le_bytes(entry.hash()?), found.bytes(entry)?));
        self.entries.iter().map(read).collect::<Option<_>>().map(Some).ok_or(Lost { for_good: true })
    }
}
