//! A batch is packed once, on the node that takes it, and keeps those bytes in the log.
//!
//! ```text
//! entry  = bytes(writer) varint(seq) word(digest) bytes([0 0 bytes(note)] run*)
//! run    = varint(route) bytes(updates)
//! ```

mod digest;
mod manner;
mod rows;
mod run;

pub use manner::{Manner, MannerClass};
pub use run::{Updates, glance, updates};

use super::Program;
use super::codec::{Reader, put_bytes, put_varint};
use super::layout::Routing;
use wavefront_graph::{IntReadings, Sender, SignalId, Update};
use xxhash_rust::xxh3::xxh3_64;

pub const WRITER_NAME_BYTES_MAX: usize = 256;
pub const BATCH_UPDATES_MAX: usize = 100_000;
/// With those in its series.
pub const BATCH_READINGS_MAX: usize = 1_000_000;
/// Added to the epoch of a program that a batch does not fit.
const MISFIT: u64 = 1 << 63;
/// Stands in a misfit's entry in place of a route, before further digests that the batch may have been saved with.
const OTHER_DIGESTS: u64 = u64::MAX;
/// The same, if it may also have been saved with a digest that this program cannot work out. Since version 6.
const SOME_DIGESTS: u64 = u64::MAX - 1;
/// Comes before a note. No run begins so, since none is empty.
const NOTED: [u8; 2] = [0, 0];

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

impl From<Batch> for Batches {
    fn from(Batch { epoch, entry }: Batch) -> Self {
        Self { epoch, entries: entry, count: 1 }
    }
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
    /// Empty if it has none.
    pub note: &'a [u8],
    pub runs: &'a [u8],
    pub whole: &'a [u8],
}

impl Entry<'_> {
    /// Whether this is the batch that was saved with that digest.
    pub fn repeats(&self, saved: u64) -> bool {
        let has_it = |run: Run| run.updates.as_chunks().0.contains(&saved.to_le_bytes());
        self.digest == saved || self.other_digests().is_some_and(has_it)
    }

    /// Whether it may be a saved batch although it [repeats](Self::repeats) none.
    pub fn is_incomparable(&self) -> bool {
        self.other_digests().is_some_and(|run| run.route == SOME_DIGESTS)
    }

    fn other_digests(&self) -> Option<Run<'_>> {
        runs(self.runs).next().filter(|run| matches!(run.route, OTHER_DIGESTS | SOME_DIGESTS))
    }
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
        self.batch_with_digest(writer.as_bytes(), seq, None, updates)
    }

    /// A batch that is packed anew keeps the digest that it had.
    pub(super) fn batch_with_digest(&self, writer: &[u8], seq: u64, kept: Option<u64>, updates: &[Update]) -> Batch {
        let mut routed: Vec<(&Routing, &Update)> =
            updates.iter().map(|update| (self.index.routing(&self.graph, update.source, update.key), update)).collect();
        let digest =
            kept.unwrap_or_else(|| digest::of(routed.iter().map(|&(source, update)| (source.name_hash, update))));
        let runs = by_route(&mut routed, |run, updates| {
            run::put(run, updates.iter().map(|&(source, update)| (source.place, update)))
        });
        Batch::new(self.epoch, writer, seq, digest, &runs)
    }

    /// The same as a [batch](Self::batch) of those updates. Their sources must take ints, and they must be well dated.
    pub fn batch_of_int_readings(&self, writer: &str, seq: u64, readings: &[IntReadings]) -> Batch {
        let mut routed =
            Vec::from_iter(readings.iter().map(|it| (self.index.routing(&self.graph, it.source, it.run.key), it)));
        let digest = digest::of_int_readings(routed.iter().map(|&(source, it)| (source.name_hash, *it)));
        let runs = by_route(&mut routed, |run, readings| {
            run::put_int_readings(
                run,
                readings.iter().map(|&(source, it)| IntReadings { source: SignalId(source.place), ..*it }),
            );
        });
        Batch::new(self.epoch, writer.as_bytes(), seq, digest, &runs)
    }

    /// Stands for a batch that does not fit this graph. It gets its receipt if it was saved under an earlier one, and is
    /// refused as invalid only if this one is still in force. Each update comes with its source's name.
    pub fn misfit(&self, writer: &str, seq: u64, updates: &[(&str, Update)]) -> Batch {
        let (as_sent, others) = digest::of_misfit(&self.graph, updates);
        let has_lost_type = updates.iter().any(|(name, it)| it.value.is_some() && self.graph.has_lost_type_of(name));
        self.stand_in(writer, seq, as_sent, if has_lost_type { SOME_DIGESTS } else { OTHER_DIGESTS }, &others)
    }

    /// Stands for a batch that fits, but may have been saved while its sources had other types. Like a
    /// [misfit](Self::misfit), it can only get that receipt.
    pub fn retyped(&self, writer: &str, seq: u64, updates: &[(&str, Update)]) -> Option<Batch> {
        let digests = digest::of_retyped(&self.graph, updates);
        let (&first, others) = digests.split_first()?;
        Some(self.stand_in(writer, seq, first, OTHER_DIGESTS, others))
    }

    fn stand_in(&self, writer: &str, seq: u64, digest: u64, route: u64, others: &[u64]) -> Batch {
        let mut runs = Vec::new();
        put_varint(&mut runs, route);
        put_bytes(&mut runs, &Vec::from_iter(others.iter().flat_map(|it| it.to_le_bytes())));
        Batch::new(self.epoch | MISFIT, writer.as_bytes(), seq, digest, &runs)
    }
}

/// The runs of a batch.
#[inline]
fn by_route<T>(routed: &mut [(&Routing, &T)], put: impl Fn(&mut Vec<u8>, &[(&Routing, &T)])) -> Vec<u8> {
    // A stable sort keeps each source's updates in order, which is all that a reactor can see.
    routed.sort_by_key(|(source, _)| source.route);
    let (mut runs, mut run) = (Vec::with_capacity(16 + 6 * routed.len()), Vec::with_capacity(32 + 6 * routed.len()));
    for updates in routed.chunk_by(|(one, _), (next, _)| one.route == next.route) {
        put(&mut run, updates);
        put_varint(&mut runs, updates[0].0.route.into());
        put_bytes(&mut runs, &run);
        run.clear();
    }
    runs
}

impl Batch {
    fn new(epoch: u64, writer: &[u8], seq: u64, digest: u64, runs: &[u8]) -> Self {
        let mut entry = Vec::with_capacity(writer.len() + 24 + runs.len());
        put_bytes(&mut entry, writer);
        put_varint(&mut entry, seq);
        entry.extend_from_slice(&digest.to_le_bytes());
        put_bytes(&mut entry, runs);
        Self { epoch, entry }
    }

    /// Makes it differ from an equal batch of another process. That of process 0 stays as it is.
    pub fn with_process(self, process: u64) -> Self {
        if process == 0 {
            return self;
        }
        let entry = entries(&self.entry).next().expect("a batch is an entry");
        let mut runs = entry.runs.to_vec();
        if let Some(others) = entry.other_digests() {
            for digest in runs[entry.runs.len() - others.updates.len()..].as_chunks_mut().0 {
                *digest = (u64::from_le_bytes(*digest) ^ process).to_le_bytes();
            }
        }
        Self::new(self.epoch, entry.writer, entry.seq, entry.digest ^ process, &runs)
    }

    /// Its digest stays, so that a batch which an earlier release saved is known again.
    pub fn with_sender(self, sender: Sender) -> Self {
        if sender.origin == 0 || self.epoch & MISFIT != 0 {
            return self;
        }
        let (entry, mut marked) = (entries(&self.entry).next().expect("a batch is an entry"), Vec::new());
        for run in runs(entry.runs) {
            put_varint(&mut marked, run.route);
            put_bytes(&mut marked, &run::of_sender(sender, run.updates));
        }
        Self::new(self.epoch, entry.writer, entry.seq, entry.digest, &marked)
    }

    /// Adds what the cluster is to keep for its writer. A resend must have the same. It comes after all else.
    pub fn with_note(self, note: &[u8]) -> Self {
        if note.is_empty() { self } else { self.with_process(xxh3_64(note)).with_digested_note(note) }
    }

    pub(super) fn with_digested_note(self, note: &[u8]) -> Self {
        if note.is_empty() {
            return self;
        }
        let (entry, mut noted) = (entries(&self.entry).next().expect("a batch is an entry"), NOTED.to_vec());
        put_bytes(&mut noted, note);
        noted.extend_from_slice(entry.runs);
        Self::new(self.epoch, entry.writer, entry.seq, entry.digest, &noted)
    }
}

/// Why a batch is refused that was packed for another program than the one in force.
pub fn stranger_refusal(packed_for: u64, in_force: u64) -> crate::types::Refusal {
    match packed_for == in_force | MISFIT {
        true => crate::types::Refusal::Invalid("the batch does not fit the graph".into()),
        false => crate::types::Refusal::Unavailable("the graph has changed".into()),
    }
}

pub fn entries(bytes: &[u8]) -> impl Iterator<Item = Entry<'_>> {
    let mut reader = Reader(bytes);
    std::iter::from_fn(move || {
        let start = reader.0;
        let (writer, seq, digest, runs) = (reader.bytes()?, reader.varint()?, reader.word()?, reader.bytes()?);
        let (note, runs) = match runs.strip_prefix(&NOTED).map(Reader) {
            Some(mut rest) => (rest.bytes()?, rest.0),
            None => (&[][..], runs),
        };
        Some(Entry { writer, seq, digest, note, runs, whole: &start[..start.len() - reader.0.len()] })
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
