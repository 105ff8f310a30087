//! Collects the blobs of some cells' states, following each from its top.

use crate::context::Context;
use crate::context::blob_cache::{BlobFetch, Lost};
use crate::context::pages::Home;
use crate::protocol::blob::{BlobRef, Key};
use crate::protocol::state::{CellState, Found, Reach};
use crate::types::Micros;
use std::collections::BTreeMap;
use std::sync::Arc;

/// So much of `page_memory_bytes` is fetched with the hot state, which spares the first waves several round trips.
const NEWEST_PAGES_PART: u64 = 8;

pub struct StateFetch {
    /// Those that may still lead to more blobs.
    states: Vec<CellState>,
    reach: Reach,
    found: Found,
    keys: Vec<Key>,
    blob_fetch: BlobFetch,
    /// When it began, last got a blob, or last waited for its turn.
    pub advanced_us: Micros,
    /// Whether every member has answered, and too little of a blob was found.
    pub is_lost: bool,
}

impl StateFetch {
    pub fn new(cx: &Context, states: Vec<CellState>, reach: Reach, found: Found) -> Self {
        let (keys, blob_fetch) = Default::default();
        Self { states, reach, found, keys, blob_fetch, advanced_us: cx.mono_us(), is_lost: false }
    }

    /// For all of the home's states but their older pages, which are then opened by reference.
    pub fn hot(cx: &Context, home: Arc<Home>, found: Found) -> Self {
        let page_bytes = (cx.settings.page_memory_bytes / NEWEST_PAGES_PART) as usize / home.states.len().max(1);
        Self::new(cx, home.states.clone(), Reach::Chunks, Found { home: Some(home), page_bytes, ..found })
    }

    /// Gives all that it takes to read them, once.
    pub fn poll(&mut self, cx: &mut Context) -> Result<Option<Found>, Lost> {
        loop {
            let (before, was_queued) = (self.blob_fetch.found(), self.blob_fetch.is_queued(&cx.blob_cache));
            let contents = self.blob_fetch.poll(&mut cx.blob_cache, cx.now.mono_us);
            self.is_lost = matches!(contents, Err(Lost { for_good: true }));
            let contents = contents?;
            if contents.is_some() || self.blob_fetch.found() > before || was_queued {
                self.advanced_us = cx.mono_us();
            }
            let Some(contents) = contents else { return Ok(None) };
            self.found.blobs.extend(self.keys.drain(..).zip(contents));
            // After a change of the graph, cells may share a blob.
            let mut missing = BTreeMap::<Key, BlobRef>::new();
            self.states.retain(|state| {
                let blob_refs = state.missing(&self.found, self.reach);
                blob_refs.into_iter().map(|blob_ref| missing.insert(blob_ref.key, blob_ref)).count() > 0
            });
            if missing.is_empty() {
                return Ok(Some(std::mem::take(&mut self.found)));
            }
            self.keys = missing.keys().copied().collect();
            self.blob_fetch = BlobFetch::new(missing.into_values().collect());
        }
    }

    /// See [`BlobFetch::is_in_doubt`].
    pub fn is_in_doubt(&self, cx: &Context) -> bool {
        self.blob_fetch.is_in_doubt(&cx.blob_cache)
    }

    /// The blob that it waits for.
    pub fn awaited(&self) -> Option<Key> {
        self.keys.get(self.blob_fetch.found()).copied()
    }
}
