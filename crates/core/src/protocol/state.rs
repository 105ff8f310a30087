//! A cell's state as a checkpoint holds it: a few kilobytes at most, which lead to the rest in blobs.
//!
//! ```text
//! top → (pieces of a list of places →)* pieces of the head → the root, and the places of its chunks → chunks
//! ```
//!
//! A small state is all in its top. These types are stored, so variants may only be appended.

use super::blob::{BlobRef, Key};
use super::block::Block;
use super::stripe::{ColdPlace, StripeId, StripeSet};
use crate::types::Wave;
use bytes::Bytes;
use rustc_hash::FxHashMap;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::Arc;
use wavefront_graph::{Chunk, ChunkSource, SavedState};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CellState {
    pub top: Top,
    /// The checkpoint for which the oldest of its blobs was written. `Wave::MAX` if it has none.
    pub floor: Wave,
    /// The size of its root and chunks, without the pages in stripes.
    pub bytes: usize,
    /// The stripes that it has pages in, and the size of those pages.
    pub stripes: StripeSet,
    pub cold_bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Top {
    /// An encoded [`Head`].
    Head(Bytes),
    /// At depth 0 these are the pieces of the head, and else of a list of places one less deep.
    Pieces { depth: u8, places: Vec<Place> },
    /// Format 1: a root in a blob of its own.
    Root(BlobRef),
}

#[derive(Default, Serialize, Deserialize)]
pub struct Head {
    pub root: Bytes,
    pub chunks: Vec<ChunkEntry>,
}

/// Where one chunk is.
#[derive(Clone, Serialize, Deserialize)]
pub enum ChunkEntry {
    Inline(Bytes),
    Whole(Place),
    /// With the hash of the whole.
    Pieces(Hash, Vec<Place>),
    /// A [pageable](Chunk::is_pageable) one.
    Page(Place),
    /// A page in a stripe. It has no place in a blob, so neither the floor nor a renewal sees it.
    Cold(ColdPlace),
}

pub type Hash = [u8; 16];

/// Some bytes in a blob.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Place {
    pub hash: Hash,
    pub blob: Key,
    pub blob_len: u32,
    pub offset: u32,
    pub len: u32,
}

/// What a reader of states has at hand. A chunk that is here is not looked for in a blob.
#[derive(Clone, Default)]
pub struct Found {
    pub blobs: BTreeMap<Key, Bytes>,
    pub chunks: FxHashMap<Hash, Chunk>,
    /// With one, pages are not looked for either, but opened by reference to it.
    pub home: Option<Arc<dyn ChunkSource>>,
    /// The next waves will likely read a state's newest pages, so this much of their blobs is looked for all the same.
    pub page_bytes: usize,
}

/// How much of a state is wanted.
#[derive(Clone, Copy, PartialEq)]
pub enum Reach {
    Head,
    Chunks,
}

enum Unread {
    Missing(Vec<BlobRef>),
    Damaged,
}

pub fn hash_of(chunk: &Chunk) -> Hash {
    chunk.hash().to_le_bytes()
}

impl Default for CellState {
    fn default() -> Self {
        Self::of_head(&Head::default())
    }
}

impl CellState {
    /// All of it in the top. It has no pages.
    pub fn inline(saved: &SavedState) -> Self {
        Self::of_head(&Head::inline(saved))
    }

    pub fn of_head(head: &Head) -> Self {
        Self::new(Top::Head(crate::types::encode(head).into()), head, &[])
    }

    /// The top leads to the head through these places.
    pub fn new(top: Top, head: &Head, passed: &[Place]) -> Self {
        let floor = head.places().chain(passed).map(|place| place.blob.checkpoint()).min().unwrap_or(Wave::MAX);
        let cold = || head.chunks.iter().filter_map(ChunkEntry::cold);
        let (stripes, cold_bytes) =
            (cold().map(|it| it.stripe).collect(), cold().map(|it| u64::from(it.len)).sum::<u64>());
        let bytes = head.root.len() + head.chunks.iter().map(ChunkEntry::len).sum::<usize>() - cold_bytes as usize;
        Self { top, floor, bytes, stripes, cold_bytes }
    }

    pub fn of_root_in(blob_ref: BlobRef) -> Self {
        Self { floor: blob_ref.key.checkpoint(), bytes: blob_ref.len, top: Top::Root(blob_ref), ..Self::default() }
    }

    pub fn has_blobs(&self) -> bool {
        self.floor < Wave::MAX
    }

    /// Whether it has anything in blobs or stripes.
    pub fn is_stored(&self) -> bool {
        self.has_blobs() || !self.stripes.is_empty()
    }

    pub fn is_all_inline(&self) -> bool {
        !self.is_stored()
    }

    /// About what it takes in a checkpoint.
    pub fn top_bytes(&self) -> usize {
        2 * self.stripes.runs().len()
            + match &self.top {
                Top::Head(head) => head.len(),
                Top::Pieces { places, .. } => size_of_val(&places[..]),
                Top::Root(_) => size_of::<Place>(),
            }
    }

    /// The blobs to get next. Each may lead to more, and with none it can be read that far.
    pub fn missing(&self, found: &Found, reach: Reach) -> Vec<BlobRef> {
        match self.unfold(found, &mut vec![]) {
            _ if !self.has_blobs() => vec![],
            Err(Unread::Missing(blob_refs)) => blob_refs,
            Ok(head) if reach == Reach::Chunks => {
                let hot = head.chunks.iter().filter(|entry| !found.has(entry)).flat_map(ChunkEntry::places);
                found.lacks(hot.chain(found.newest_pages(&head)))
            }
            Ok(_) | Err(Unread::Damaged) => vec![],
        }
    }

    /// Whether it can be opened.
    pub fn is_whole(&self, found: &Found) -> bool {
        let is_found = |entry: &ChunkEntry| {
            found.has(entry) || (!entry.places().is_empty() && found.lacks(entry.places()).is_empty())
        };
        self.head(found).is_ok_and(|head| head.chunks.iter().all(is_found))
    }

    pub fn head(&self, found: &Found) -> Result<Head, String> {
        Ok(self.unfold(found, &mut vec![])?)
    }

    /// All that it has in blobs, the pieces of its head too.
    pub fn entries(&self, found: &Found) -> Result<Vec<ChunkEntry>, String> {
        let mut passed = vec![];
        let head = self.unfold(found, &mut passed)?;
        let stored = head.chunks.into_iter().filter(|entry| entry.hash().is_some());
        Ok(stored.chain(passed.into_iter().map(ChunkEntry::Whole)).collect())
    }

    /// Its chunks are copied, so that they keep no blob in memory.
    pub fn open(&self, found: &Found) -> Result<SavedState, String> {
        let Head { root, chunks } = self.head(found)?;
        Ok(SavedState { root, chunks: chunks.iter().map(|entry| found.open(entry)).collect::<Result<_, _>>()? })
    }

    /// Adds the places that it passes to `passed`.
    fn unfold(&self, found: &Found, passed: &mut Vec<Place>) -> Result<Head, Unread> {
        match &self.top {
            Top::Head(head) => decode(head),
            Top::Root(blob_ref) => match found.blobs.get(&blob_ref.key) {
                Some(root) => Ok(Head { root: root.clone(), chunks: vec![] }),
                None => Err(Unread::Missing(vec![blob_ref.clone()])),
            },
            Top::Pieces { depth, places } => {
                let mut bytes = found.join(places)?;
                passed.extend(places);
                for _ in 0..*depth {
                    let places: Vec<Place> = decode(&bytes)?;
                    bytes = found.join(&places)?;
                    passed.extend(places);
                }
                decode(&bytes)
            }
        }
    }
}

fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Unread> {
    postcard::from_bytes(bytes).map_err(|_| Unread::Damaged)
}

impl Head {
    pub fn inline(saved: &SavedState) -> Self {
        let chunks = saved.chunks.iter().map(|chunk| ChunkEntry::Inline(chunk.bytes())).collect();
        Self { root: saved.root.clone(), chunks }
    }

    fn places(&self) -> impl Iterator<Item = &Place> {
        self.chunks.iter().flat_map(ChunkEntry::places)
    }
}

impl ChunkEntry {
    pub fn places(&self) -> &[Place] {
        match self {
            Self::Inline(_) | Self::Cold(_) => &[],
            Self::Whole(place) | Self::Page(place) => std::slice::from_ref(place),
            Self::Pieces(_, places) => places,
        }
    }

    pub fn hash(&self) -> Option<Hash> {
        match self {
            Self::Inline(_) => None,
            Self::Cold(place) => Some(place.hash),
            Self::Whole(Place { hash, .. }) | Self::Page(Place { hash, .. }) | Self::Pieces(hash, _) => Some(*hash),
        }
    }

    pub fn is_page(&self) -> bool {
        matches!(self, Self::Page(_) | Self::Cold(_))
    }

    pub fn cold(&self) -> Option<&ColdPlace> {
        if let Self::Cold(place) = self { Some(place) } else { None }
    }

    /// What is fetched whole, for a single chunk of it too.
    pub fn container(&self) -> (Option<Key>, Option<StripeId>) {
        (self.places().first().map(|place| place.blob), self.cold().map(|place| place.stripe))
    }

    pub fn container_len(&self) -> usize {
        let of_blob = self.places().first().map(|place| place.blob_len);
        of_blob.or(self.cold().map(|place| place.stripe_len)).unwrap_or(0) as usize
    }

    /// Each has one place.
    pub fn into_pieces(self) -> Vec<Self> {
        if let Self::Pieces(_, places) = self { places.into_iter().map(Self::Whole).collect() } else { vec![self] }
    }

    pub fn len(&self) -> usize {
        match self {
            Self::Inline(bytes) => bytes.len(),
            Self::Cold(place) => place.len as usize,
            stored => stored.places().iter().map(|place| place.len as usize).sum(),
        }
    }
}

impl Found {
    /// Takes the states' blobs out of a block of an archive.
    pub fn take_from(&mut self, Block { blobs, .. }: &mut Block) {
        let contents = blobs.contents.split_off(blobs.batches.len().min(blobs.contents.len()));
        self.blobs.extend(blobs.states.iter().map(|blob_ref| blob_ref.key).zip(contents));
    }

    pub fn add(&mut self, other: Self) {
        self.blobs.extend(other.blobs);
        self.chunks.extend(other.chunks);
    }

    /// Lets go of the blobs that no checkpoint with this floor can need.
    pub fn forget_before(&mut self, floor: Wave) {
        self.blobs = self.blobs.split_off(&Key::first_after(floor));
    }

    /// Whether it needs no blob for that.
    fn has(&self, entry: &ChunkEntry) -> bool {
        entry.hash().is_none_or(|hash| self.chunks.contains_key(&hash)) || (entry.is_page() && self.home.is_some())
    }

    fn newest_pages<'a>(&self, head: &'a Head) -> impl Iterator<Item = &'a Place> {
        let pages = head.chunks.iter().filter(|entry| entry.is_page()).flat_map(ChunkEntry::places);
        let lacking = pages.filter(|place| !self.chunks.contains_key(&place.hash));
        let mut room = Some(self.page_bytes);
        let blobs = BTreeMap::from_iter(lacking.map(|place| (place.blob, place))).into_values().rev();
        blobs.take_while(move |place| {
            room = room.and_then(|room| room.checked_sub(place.blob_len as usize));
            room.is_some()
        })
    }

    fn open(&self, entry: &ChunkEntry) -> Result<Chunk, Unread> {
        let new = if entry.is_page() { Chunk::pageable } else { Chunk::new };
        let Some(hash) = entry.hash() else {
            return self.bytes(entry).map(new).ok_or(Unread::Damaged);
        };
        let is_fetched = entry.places().first().is_some_and(|place| self.blobs.contains_key(&place.blob));
        match (self.chunks.get(&hash).filter(|_| !(entry.is_page() && is_fetched)), &self.home) {
            // One at hand may be evicted to another home.
            (at_hand, Some(home)) if entry.is_page() && !is_fetched => {
                Ok(match at_hand.and_then(Chunk::resident).as_deref() {
                    Some([bytes]) => new(bytes.clone()),
                    _ => Chunk::by_reference(u128::from_le_bytes(hash), entry.len(), home.clone()),
                })
            }
            (Some(chunk), _) if chunk.is_pageable() == entry.is_page() => Ok(chunk.clone()),
            (Some(chunk), _) => Ok(new(chunk.bytes())),
            (None, _) => Some(new(self.join(entry.places())?)).filter(|it| hash_of(it) == hash).ok_or(Unread::Damaged),
        }
    }

    /// A copy out of its blobs.
    pub fn bytes(&self, entry: &ChunkEntry) -> Option<Bytes> {
        if let ChunkEntry::Inline(bytes) = entry { Some(bytes.clone()) } else { self.join(entry.places()).ok() }
    }

    pub fn lacks<'a>(&self, places: impl IntoIterator<Item = &'a Place>) -> Vec<BlobRef> {
        let lacking =
            places.into_iter().filter(|it| !self.blobs.contains_key(&it.blob) && !self.chunks.contains_key(&it.hash));
        let lens: BTreeMap<Key, usize> = lacking.map(|place| (place.blob, place.blob_len as usize)).collect();
        lens.into_iter().map(|(key, len)| BlobRef { key, len, keepers: vec![] }).collect()
    }

    fn join(&self, places: &[Place]) -> Result<Bytes, Unread> {
        let part = |place: &Place| match self.blobs.get(&place.blob) {
            Some(blob) => Some(blob.slice_ref(blob.get(place.offset as usize..)?.get(..place.len as usize)?)),
            None => self.chunks.get(&place.hash).map(Chunk::bytes),
        };
        match places.iter().map(part).collect::<Option<Vec<_>>>() {
            Some(parts) => Ok(parts.concat().into()),
            None => Err(Some(self.lacks(places)).filter(|it| !it.is_empty()).map_or(Unread::Damaged, Unread::Missing)),
        }
    }
}

impl From<Unread> for String {
    fn from(unread: Unread) -> Self {
        match unread {
            Unread::Missing(_) => "a part of a cell's saved state is missing".into(),
            Unread::Damaged => "a cell's saved state is damaged".into(),
        }
    }
}
