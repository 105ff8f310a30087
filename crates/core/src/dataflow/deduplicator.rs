//! One shard's writers: blobs go in, and the new batches and everyone's answers come out.

use crate::program::batch;
use crate::protocol::dedup_table::{DedupTable, Verdict};
use crate::protocol::message::Answer;
use crate::protocol::sharding::Shard;
use crate::types::{Receipt, Wave};
use bytes::Bytes;
use wavefront_graph::{SavedState, WaveTime};

pub struct Deduplicator {
    shard: Shard,
    dedup_table: DedupTable,
}

/// For each question in a blob, an answer for each batch.
pub type Answers = Vec<Vec<Answer>>;

/// A blob's content: for each question, the epoch that its batches were packed for, and the batches.
pub fn wrap<'a>(questions: impl Iterator<Item = (u64, &'a Bytes)>) -> Bytes {
    let questions: Vec<_> = questions.collect();
    let len: usize = questions.iter().map(|(_, entries)| entries.len() + 16).sum();
    crate::types::encode_onto(&questions, Vec::with_capacity(len)).into()
}

impl Deduplicator {
    pub fn restore(shard: Shard, state: &SavedState) -> Result<Self, String> {
        Ok(Self { shard, dedup_table: DedupTable::restore(state)? })
    }

    pub fn save(&self) -> SavedState {
        self.dedup_table.save()
    }

    /// Takes this shard's blobs of one wave, and hands each new batch to `admitted`.
    pub fn step<'a>(
        &mut self,
        (wave, time, epoch): (Wave, WaveTime, u64),
        blobs: &'a [Bytes],
        mut admitted: impl FnMut(u32, batch::Entry<'a>),
    ) -> Vec<Answers> {
        self.dedup_table.begin(time);
        let mut next = Receipt { wave, time_ms: time.time_ms, index: self.shard << 24 };
        let mut answer = |packed_for: u64, entry: batch::Entry<'a>| {
            if packed_for != epoch {
                return self.dedup_table.recall(&entry, batch::stranger_refusal(packed_for, epoch));
            }
            match self.dedup_table.admit(&entry, next, true) {
                Verdict::Refused(refusal) => Answer::Refused(refusal),
                Verdict::Repeat(receipt) => Answer::Saved(receipt),
                Verdict::New => {
                    admitted(next.index, entry);
                    next.index += 1;
                    Answer::Saved(Receipt { index: next.index - 1, ..next })
                }
            }
        };
        let unwrap = |blob: &'a Bytes| postcard::from_bytes::<Vec<(u64, &[u8])>>(blob).expect("a primary wrapped it");
        let mut answers =
            |(packed_for, entries)| batch::entries(entries).map(|entry| answer(packed_for, entry)).collect();
        blobs.iter().map(|blob| unwrap(blob).into_iter().map(&mut answers).collect()).collect()
    }
}
