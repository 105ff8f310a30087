//! How blobs are named, cut and asked for.

use super::fragment::Code;
use crate::types::roster::Incarnation;
use crate::types::{NodeId, Wave};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Key {
    /// Disks keep the blob as long as they keep this wave, so no later wave may rest on it.
    pub until: Wave,
    pub id: u64,
}

/// What it takes to find a blob.
#[derive(Clone, Debug, Serialize, Deserialize)]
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

#[derive(Clone, Serialize, Deserialize)]
pub enum BlobMessage {
    /// With `is_awaited`, a runner on the receiver is about to need the blob.
    Keep {
        blob_fragment: BlobFragment,
        is_awaited: bool,
        is_bulk: bool,
        lane: usize,
    },
    /// The fragment is synced.
    Kept {
        key: Key,
        code: Code,
        incarnation: Incarnation,
    },
    Fetch(Vec<Key>),
    Fetched {
        keys: Vec<Key>,
        blob_fragments: Vec<BlobFragment>,
    },
}
