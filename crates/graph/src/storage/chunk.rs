//! The immutable pieces in which large state is held, saved and sent, and how they get past serde.
//!
//! A state is serialized within a *scope*. A table in it then writes only the positions of its chunks in the scope's
//! list, and the list is saved beside those bytes, which are the state's *root*.

use crate::storage::paging::{ChunkSource, PagePart, Prospect, SharedPage};
use bytes::Bytes;
use rustc_hash::FxHashMap;
use serde::de::Error as _;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::cell::{Cell, RefCell};
use std::fmt;
use std::ops::Range;
use std::sync::Arc;
use xxhash_rust::xxh3::{Xxh3Default, xxh3_128};

/// The size at which tables cut their chunks. Merging a few of them takes about a millisecond.
pub(crate) const CHUNK_BYTES: usize = 64 << 10;
/// A page of less than this part of that size stays in memory. Naming it would cost about as much.
const PAGEABLE_PART: usize = 32;

/// Immutable bytes, named by a hash of their content. Clones share the bytes.
#[derive(Clone)]
pub struct Chunk {
    hash: [u8; 16],
    content: Content,
}

#[derive(Clone)]
enum Content {
    Whole(Bytes),
    Pieces(Arc<[Bytes]>, usize),
    Pageable(Arc<SharedPage>),
}

/// A state as it is saved. The root names chunks by their positions in the list.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SavedState {
    pub root: Bytes,
    pub chunks: Vec<Chunk>,
}

impl Chunk {
    pub fn new(bytes: Bytes) -> Self {
        Self { hash: xxh3_128(&bytes).to_le_bytes(), content: Content::Whole(bytes) }
    }

    /// One that is [pageable](Self::is_pageable), unless it is small.
    pub(crate) fn page(bytes: Bytes) -> Self {
        if bytes.len() < chunk_bytes() / PAGEABLE_PART { Self::new(bytes) } else { Self::pageable(bytes) }
    }

    /// Stands for one that was [pageable](Self::is_pageable) when it was saved.
    pub fn by_reference(hash: u128, len: usize, source: Arc<dyn ChunkSource>) -> Self {
        let hash = hash.to_le_bytes();
        Self { hash, content: Content::Pageable(SharedPage::by_reference(hash, len, source)) }
    }

    /// The same, with its bytes.
    pub fn pageable(bytes: Bytes) -> Self {
        let hash = xxh3_128(&bytes).to_le_bytes();
        Self { hash, content: Content::Pageable(SharedPage::new(hash, bytes)) }
    }

    /// Whether it is a page of a series that need not be in memory. That must last through a save and a restore.
    pub fn is_pageable(&self) -> bool {
        matches!(self.content, Content::Pageable(_))
    }

    /// Whether it is pageable, and a save has found that its day is over, so that it is likely to stay.
    pub fn is_sealed(&self) -> bool {
        self.prospect() != Prospect::Open
    }

    pub fn prospect(&self) -> Prospect {
        if let Content::Pageable(page) = &self.content { page.prospect() } else { Prospect::Open }
    }

    pub(crate) fn seal(&self, prospect: Prospect) {
        if let Content::Pageable(page) = &self.content {
            page.set_prospect(prospect);
        }
    }

    /// The chunk that has these pieces one after the other. It shares their bytes.
    pub fn of_pieces(pieces: Vec<Bytes>) -> Self {
        let mut hasher = Xxh3Default::new();
        pieces.iter().for_each(|piece| hasher.update(piece));
        let len = pieces.iter().map(Bytes::len).sum();
        Self { hash: hasher.digest128().to_le_bytes(), content: Content::Pieces(pieces.into(), len) }
    }

    pub fn hash(&self) -> u128 {
        u128::from_le_bytes(self.hash)
    }

    pub fn len(&self) -> usize {
        match &self.content {
            Content::Whole(bytes) => bytes.len(),
            Content::Pieces(_, len) => *len,
            Content::Pageable(page) => page.len,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// The content, as it was given. A pageable chunk has none.
    #[inline]
    pub fn pieces(&self) -> &[Bytes] {
        match &self.content {
            Content::Whole(bytes) => std::slice::from_ref(bytes),
            Content::Pieces(pieces, _) => pieces,
            Content::Pageable(_) => &[],
        }
    }

    pub fn is_resident(&self) -> bool {
        !matches!(&self.content, Content::Pageable(page) if page.resident().is_none())
    }

    /// The content's pieces, if it is in memory.
    pub fn resident(&self) -> Option<Vec<Bytes>> {
        match &self.content {
            Content::Pageable(page) => page.resident().map(|bytes| vec![bytes]),
            _ => Some(self.pieces().to_vec()),
        }
    }

    /// This copies the content if it has several pieces. If it is not in memory, this blocks, and unwinds to
    /// [`with_pages`](crate::with_pages) if it cannot be read.
    pub fn bytes(&self) -> Bytes {
        match &self.content {
            Content::Whole(bytes) => bytes.clone(),
            Content::Pieces(pieces, _) => pieces.concat().into(),
            Content::Pageable(page) => page.read(0..page.len).bytes,
        }
    }

    /// The same, but a page that is not in memory may give little more than these bytes.
    pub(crate) fn part(&self, wanted: Range<usize>) -> PagePart {
        if let Content::Pageable(page) = &self.content { page.read(wanted) } else { self.bytes().into() }
    }
}

impl PartialEq for Chunk {
    fn eq(&self, other: &Self) -> bool {
        self.hash == other.hash
    }
}

impl Eq for Chunk {}

impl fmt::Debug for Chunk {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "Chunk({:032x}, {} bytes)", self.hash(), self.len())
    }
}

impl SavedState {
    pub fn bytes(&self) -> usize {
        self.root.len() + self.chunks.iter().map(Chunk::len).sum::<usize>()
    }

    pub fn pages(&self) -> impl Iterator<Item = &Chunk> {
        self.chunks.iter().filter(|chunk| chunk.is_pageable())
    }
}

impl From<Bytes> for SavedState {
    fn from(root: Bytes) -> Self {
        Self { root, chunks: Vec::new() }
    }
}

/// Distinct chunks.
struct ChunkScope {
    chunks: Vec<Chunk>,
    /// Of the first chunks. It is filled when there are too many to look through.
    positions: FxHashMap<u128, usize>,
}

impl ChunkScope {
    /// Adds the chunk if it is new. A state may be serialized several times in one scope.
    fn position(&mut self, chunk: &Chunk) -> usize {
        const FEW: usize = 16;
        let Self { chunks, positions } = self;
        let known = if chunks.len() <= FEW {
            chunks.iter().position(|known| known == chunk)
        } else {
            positions.extend((positions.len()..chunks.len()).map(|position| (chunks[position].hash(), position)));
            positions.get(&chunk.hash()).copied()
        };
        known.unwrap_or_else(|| {
            chunks.reserve(FEW.saturating_sub(chunks.len()));
            chunks.push(chunk.clone());
            chunks.len() - 1
        })
    }
}

thread_local! {
    static SCOPE: RefCell<Option<ChunkScope>> = const { RefCell::new(None) };
    static SIZE: Cell<usize> = const { Cell::new(CHUNK_BYTES) };
    static STAGGER: Cell<u32> = const { Cell::new(0) };
}

/// Does some work in a scope that starts with these chunks, which are distinct. Gives them and those that it serialized.
pub fn scoped<T>(chunks: &[Chunk], work: impl FnOnce() -> T) -> (T, Vec<Chunk>) {
    let _outer = Leave(SCOPE.replace(Some(ChunkScope { chunks: chunks.to_vec(), positions: FxHashMap::default() })));
    let outcome = work();
    (outcome, SCOPE.take().map_or_else(Vec::new, |scope| scope.chunks))
}

/// For bytes that outlive the scope, as a table's rows do. They hold their chunks themselves.
#[inline]
pub(crate) fn unscoped<T>(work: impl FnOnce() -> T) -> T {
    let _outer = SCOPE.with_borrow(Option::is_some).then(|| Leave(SCOPE.take()));
    work()
}

/// Puts back the scope that was.
struct Leave(Option<ChunkScope>);

impl Drop for Leave {
    fn drop(&mut self) {
        SCOPE.set(self.0.take());
    }
}

/// Whoever is about to run or save reactors or sources on this thread sets it, since tables have no other way to their graph.
pub(crate) fn set_chunk_bytes(bytes: usize) {
    SIZE.set(bytes);
}

/// For a table that belongs to no graph. Else its chunks would depend on what the thread did before.
pub fn use_default_chunks() {
    SIZE.set(CHUNK_BYTES);
}

pub(crate) fn chunk_bytes() -> usize {
    SIZE.get()
}

/// Runs a reactor with a number of its own, by which its tables choose when to merge. Thousands of reactors may hold
/// the same rows, and must not all do that in one wave.
#[inline(always)]
pub(crate) fn staggered<T>(number: u32, run: impl FnOnce() -> T) -> T {
    STAGGER.set(number);
    let outcome = run();
    STAGGER.set(0);
    outcome
}

pub(crate) fn stagger() -> u32 {
    STAGGER.get()
}

#[derive(Serialize, Deserialize)]
enum Reference {
    InScope(usize),
    Inline(Bytes),
}

/// In a reactor's state it is a position in the list of chunks, and anywhere else its bytes.
impl Serialize for Chunk {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let position = SCOPE.with_borrow_mut(|scope| Some(scope.as_mut()?.position(self)));
        position.map_or_else(|| Reference::Inline(self.bytes()), Reference::InScope).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Chunk {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        match Reference::deserialize(deserializer)? {
            Reference::Inline(bytes) => Ok(Self::new(bytes)),
            Reference::InScope(position) => SCOPE
                .with_borrow(|scope| scope.as_ref()?.chunks.get(position).cloned())
                .ok_or_else(|| D::Error::custom("a chunk is missing")),
        }
    }
}
