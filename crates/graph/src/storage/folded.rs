//! A table that stays compressed until it is needed, so that a node pays only for the part of a graph that it uses.

use crate::SignalId;
use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::marker::PhantomData;
use std::sync::OnceLock;

/// Less is not worth setting up a compressor for.
const COMPRESSED_BYTES_MIN: usize = 512;

/// An `S`, compressed, and the `T` that was made of it once it was opened.
///
/// The bytes are trusted: whoever deserializes one must have verified a checksum.
#[derive(Serialize, Deserialize)]
#[serde(bound = "")]
pub struct Folded<S, T = ()> {
    /// `None` if the bytes are not compressed.
    plain_len: Option<usize>,
    bytes: Bytes,
    #[serde(skip)]
    open: OnceLock<T>,
    #[serde(skip)]
    stored: PhantomData<fn() -> S>,
}

impl<S: Serialize + DeserializeOwned, T> Folded<S, T> {
    pub fn new(stored: &S) -> Self {
        let plain = postcard::to_stdvec(stored).expect("text and numbers encode");
        let plain_len = Some(plain.len()).filter(|&len| len >= COMPRESSED_BYTES_MIN);
        let compressed = plain_len.map(|_| zstd::bulk::compress(&plain, 0).expect("there is memory for it"));
        let bytes = Bytes::copy_from_slice(&compressed.unwrap_or(plain));
        Self { plain_len, bytes, open: OnceLock::new(), stored: PhantomData }
    }

    /// Keeps nothing.
    pub fn read(&self) -> S {
        let plain = self.plain_len.map(|len| zstd::bulk::decompress(&self.bytes, len).expect("they were folded here"));
        postcard::from_bytes(plain.as_deref().unwrap_or(&self.bytes)).expect("they were folded here")
    }

    /// Keeps the result for good.
    #[inline]
    pub fn open(&self, unfold: impl FnOnce(S) -> T) -> &T {
        self.open.get_or_init(|| unfold(self.read()))
    }

    pub fn opened(&self) -> Option<&T> {
        self.open.get()
    }
}

/// The copy is closed.
impl<S, T> Clone for Folded<S, T> {
    fn clone(&self) -> Self {
        Self { plain_len: self.plain_len, bytes: self.bytes.clone(), open: OnceLock::new(), stored: PhantomData }
    }
}

/// Signals in any order, as runs of consecutive ids.
#[derive(Clone, Serialize, Deserialize)]
pub struct IdRuns(Vec<IdRun>);

#[derive(Clone, Serialize, Deserialize)]
struct IdRun {
    /// From the end of the run before.
    step: i32,
    len: u32,
}

impl IdRuns {
    pub fn new(ids: &[SignalId]) -> Self {
        let mut end = 0;
        let pack = |run: &[SignalId]| {
            let (start, len) = (run[0].0, run.len() as u32);
            IdRun { step: start.wrapping_sub(std::mem::replace(&mut end, start + len)) as i32, len }
        };
        Self(ids.chunk_by(|a, b| a.0 + 1 == b.0).map(pack).collect())
    }

    pub(crate) fn count(&self) -> usize {
        self.0.iter().map(|run| run.len as usize).sum()
    }

    pub fn to_vec(&self) -> Vec<SignalId> {
        let mut ids = Vec::with_capacity(self.count());
        self.append_to(&mut ids, u32::MAX).expect("they were packed here");
        ids
    }

    /// `None` if an id is not below `bound`, or there are more than a graph can have.
    pub(crate) fn append_to(&self, ids: &mut Vec<SignalId>, bound: u32) -> Option<()> {
        self.0.iter().try_fold(0, |end, run| run.append_to(end, ids, bound)).map(drop)
    }

    /// The same for those with which the bytes begin.
    #[inline]
    pub(crate) fn take_onto(bytes: &mut &[u8], ids: &mut Vec<SignalId>, bound: u32) -> Option<()> {
        let mut reader = postcard::Deserializer::from_bytes(bytes);
        let count = usize::deserialize(&mut reader).ok()?;
        (0..count).try_fold(0, |end, _| IdRun::deserialize(&mut reader).ok()?.append_to(end, ids, bound))?;
        reader.finalize().ok().map(|rest| *bytes = rest)
    }
}

impl IdRun {
    /// Takes the end of the run before, and gives its own.
    #[inline]
    fn append_to(&self, end: u32, ids: &mut Vec<SignalId>, bound: u32) -> Option<u32> {
        let start = end.checked_add_signed(self.step)?;
        let end = start.checked_add(self.len).filter(|&end| end <= bound && ids.len() <= crate::limits::EDGES_MAX)?;
        ids.extend((start..end).map(SignalId));
        Some(end)
    }
}
