//! Each writer has one owner, who alone judges its batches: the leader, or a shard that the log has lent it to.
//!
//! A hand-over takes effect after its wave's own batches and before its blobs. Between a recall and the return, nobody
//! owns the writer. `crates/model/src/loans.rs` checks these rules.

use super::sharding::Shard;
use super::writers::Row;
use crate::types::Wave;
use bytes::Bytes;
use indexmap::IndexMap;
use rustc_hash::FxBuildHasher;
use serde::{Deserialize, Serialize};

pub type ByWriter<T> = IndexMap<Bytes, T, FxBuildHasher>;

/// Where a batch is to be sent.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Owner {
    Leader,
    Shard(Shard),
    /// To the shard that its writer's name hashes to, and so are all others.
    Hashed,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Loan {
    pub shard: Shard,
    /// The wave of the first recall.
    pub recalled: Option<Wave>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Handover {
    pub writer: Bytes,
    pub shard: Shard,
    pub step: Step,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Step {
    Lend(Row),
    /// With its own wave. The shard's runners report the row each time, so it is logged again until one is heard.
    Recall(Wave),
    Return(Row),
}

/// What a deduplicator tells the leader.
#[derive(Clone, Serialize, Deserialize)]
pub enum LoanNews {
    /// A writer's row, as of the recall in that wave.
    Row(Bytes, Wave, Row),
    /// What its writers have lately had saved in a second.
    Traffic(ByWriter<Traffic>),
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Traffic {
    pub bytes: u64,
    pub batch_bytes: usize,
}

/// Counts what each writer sends.
#[derive(Default)]
pub struct WriterTally(ByWriter<(u64, u64)>);

impl WriterTally {
    /// Gives the mean size of the writer's batches so far.
    pub fn count(&mut self, writer: &[u8], batch_bytes: usize) -> usize {
        let place = self.0.get_index_of(writer);
        let place = place.unwrap_or_else(|| self.0.insert_full(Bytes::copy_from_slice(writer), (0, 0)).0);
        let (bytes, batches) = &mut self.0[place];
        (*bytes, *batches) = (*bytes + batch_bytes as u64, *batches + 1);
        (*bytes / *batches) as usize
    }

    /// For a second, if it has counted for that long.
    pub fn of(&self, writer: &[u8], span_ms: u64) -> Traffic {
        let (bytes, batches) = self.0.get(writer).copied().unwrap_or((0, 1));
        Traffic { bytes: bytes * 1000 / span_ms.max(1), batch_bytes: (bytes / batches) as usize }
    }

    pub fn take(&mut self, span_ms: u64) -> ByWriter<Traffic> {
        let all = self.0.keys().map(|writer| (writer.clone(), self.of(writer, span_ms))).collect();
        self.0.clear();
        all
    }
}
