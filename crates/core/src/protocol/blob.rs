//! How blobs are named, cut and asked for.

use super::erasure::Code;
use crate::types::roster::Incarnation;
use crate::types::{NodeId, Wave};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Key {
    /// Disks keep the blob as long as they keep this wave.
    pub until: Wave,
    pub id: u64,
}

impl Key {
    /// Marks the blobs of states. Those of batches are numbered by tokens, which stay below it.
    const OF_STATE: u64 = 1 << 50;

    /// The first of a run of blobs that are written for this checkpoint.
    pub fn for_state(checkpoint: Wave, entropy: u64) -> Self {
        Self { until: checkpoint + 1, id: Self::OF_STATE | entropy >> 15 }
    }

    pub fn first_after(wave: Wave) -> Self {
        Self { until: wave + 1, id: 0 }
    }

    pub fn is_of_state(self) -> bool {
        self.id >= Self::OF_STATE
    }

    /// The checkpoint that a state's blob was written for.
    pub fn checkpoint(self) -> Wave {
        self.until.saturating_sub(1)
    }
}

/// What it takes to find a blob.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct BlobRef {
    pub key: Key,
    pub len: usize,
    /// The nodes that were sent it whole.
    pub keepers: Vec<NodeId>,
}

/// What one node holds of a blob.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BlobFragment {
    pub key: Key,
    pub code: Code,
    /// `None` for the whole blob.
    pub index: Option<u16>,
    pub bytes: Bytes,
}

impl BlobFragment {
    /// What is left of the blob of a checkpoint that was given up.
    pub fn emptied(self) -> Self {
        Self { key: self.key, code: Code { k: 1, ..self.code }, index: None, bytes: Bytes::new() }
    }

    pub fn is_emptied(&self) -> bool {
        self.key.is_of_state() && self.bytes.is_empty()
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub enum BlobMessage {
    /// With `is_awaited`, a runner on the receiver is about to need the blob.
    Keep {
        blob_fragment: BlobFragment,
        is_awaited: bool,
        is_bulk: bool,
        lane: usize,
    },
    Kept(Kept),
    Fetch(Vec<Key>),
    Fetched {
        keys: Vec<Key>,
        blob_fragments: Vec<BlobFragment>,
    },
}

/// A fragment is synced.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Kept {
    pub key: Key,
    pub code: Code,
    pub index: Option<u16>,
    pub incarnation: Incarnation,
}
