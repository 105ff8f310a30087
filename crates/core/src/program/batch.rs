//! A batch is packed once, on the node that takes it, and keeps those bytes in the log.
//!
//! ```text
//! entry  = bytes(writer) varint(seq) word(digest) bytes(run*)
//! run    = varint(route) bytes(updates)
//! ```

mod run;

pub use run::updates;

use super::codec::{Reader, put_bytes, put_varint};
use super::{Program, Routing};
use wavefront_graph::{Update, Value};
use xxhash_rust::xxh3::xxh3_64;

pub const WRITER_NAME_BYTES_MAX: usize = 256;
pub const BATCH_UPDATES_MAX: usize = 100_000;

/// One write, ready for the log.
#[derive(Clone, Debug)]
pub struct Batch {
    pub(crate) epoch: u64,
    pub(crate) entry: Vec<u8>,
}

/// Writes that travel as one request, so that the node's thread does no work for each.
#[derive(Clone, Debug)]
pub struct Batches {
    pub(crate) epoch: u64,
    pub(crate) entries: Vec<u8>,
    pub(crate) count: usize,
}

impl Batches {
    pub fn new(program: &Program, bytes_expected: usize) -> Self {
        Self { epoch: program.epoch, entries: Vec::with_capacity(bytes_expected), count: 0 }
    }

    pub fn push(&mut self, batch: &Batch) {
        assert_eq!(batch.epoch, self.epoch, "batches that travel together are of one program");
        self.entries.extend_from_slice(&batch.entry);
        self.count += 1;
    }
}

/// A batch as it lies in a block.
pub struct Entry<'a> {
    pub writer: &'a [u8],
    pub seq: u64,
    /// Tells a resent batch from a reused `seq`. It does not depend on the program.
    pub digest: u64,
    pub runs: &'a [u8],
    pub whole: &'a [u8],
}

/// Updates of sources that the same cells read.
pub struct Run<'a> {
    pub route: u64,
    pub updates: &'a [u8],
    pub whole: &'a [u8],
}

impl Program {
    /// Every value must have passed [`Graph::admit`](wavefront_graph::Graph::admit).
    pub fn batch(&self, writer: &str, seq: u64, updates: &[Update]) -> Batch {
        let mut routed: Vec<(&Routing, &Update)> =
            updates.iter().map(|update| (&self.sources[update.source.index()], update)).collect();
        let digest = digest(&routed);
        // A stable sort keeps each source's updates in order, which is all that a reactor can see.
        routed.sort_by_key(|(source, _)| source.route);
        let (mut runs, mut run) =
            (Vec::with_capacity(16 + 6 * updates.len()), Vec::with_capacity(32 + 6 * updates.len()));
        for updates in routed.chunk_by(|(one, _), (next, _)| one.route == next.route) {
            run::put(&mut run, updates.iter().map(|&(source, update)| (source.place, update)));
            put_varint(&mut runs, updates[0].0.route.into());
            put_bytes(&mut runs, &run);
            run.clear();
        }
        let mut entry = Vec::with_capacity(writer.len() + 24 + runs.len());
        put_bytes(&mut entry, writer.as_bytes());
        put_varint(&mut entry, seq);
        entry.extend_from_slice(&digest.to_le_bytes());
        put_bytes(&mut entry, &runs);
        Batch { epoch: self.epoch, entry }
    }
}

fn digest(updates: &[(&Routing, &Update)]) -> u64 {
    let mix = |digest: u64, word: u64| {
        let mixed = (digest ^ word).wrapping_mul(0x9E37_79B9_7F4A_7C15);
        mixed ^ (mixed >> 32)
    };
    updates.iter().fold(updates.len() as u64, |digest, (source, update)| {
        let value = match &update.value {
            Value::Int(int) => *int as u64,
            Value::Float(float) => float.to_bits(),
            Value::Bool(bool) => u64::from(*bool),
            Value::Json(text) | Value::Error(text) => xxh3_64(text.as_bytes()),
        };
        let own = mix(mix(source.name_hash, update.key), value);
        mix(digest, update.at_ms.map_or(own, |at_ms| mix(own, !at_ms)))
    })
}

pub fn entries(bytes: &[u8]) -> impl Iterator<Item = Entry<'_>> {
    let mut reader = Reader(bytes);
    std::iter::from_fn(move || {
        let start = reader.0;
        let (writer, seq, digest, runs) = (reader.bytes()?, reader.varint()?, reader.word()?, reader.bytes()?);
        Some(Entry { writer, seq, digest, runs, whole: &start[..start.len() - reader.0.len()] })
    })
}

pub fn runs(bytes: &[u8]) -> impl Iterator<Item = Run<'_>> {
    let mut reader = Reader(bytes);
    std::iter::from_fn(move || {
        let start = reader.0;
        let (route, updates) = (reader.varint()?, reader.bytes()?);
        Some(Run { route, updates, whole: &start[..start.len() - reader.0.len()] })
    })
}
