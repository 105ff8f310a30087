//! How blobs are named, cut and asked for.

use super::fragment::Code;
use crate::types::roster::Incarnation;
use crate::types::{NodeId, Wave};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Key {
    /// Disks keep the parcel as long as they keep this wave, so no later wave may rest on it.
    pub until: Wave,
    pub id: u64,
}

/// What it takes to find a parcel.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Label {
    pub key: Key,
    pub len: usize,
    /// The nodes that were sent it whole.
    pub keepers: Vec<NodeId>,
}

/// What one node holds of a parcel.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Scrap {
    pub key: Key,
    pub code: Code,
    /// `None` for the whole parcel.
    pub index: Option<u16>,
    pub bytes: Bytes,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum VaultMessage {
    /// With `is_awaited`, a runner on the receiver is about to need the parcel.
    Keep {
        scrap: Scrap,
        is_awaited: bool,
        is_bulk: bool,
        lane: usize,
    },
    /// The scrap is synced.
    Kept {
        key: Key,
        code: Code,
        incarnation: Incarnation,
    },
    Fetch(Vec<Key>),
    Fetched {
        keys: Vec<Key>,
        scraps: Vec<Scrap>,
    },
}
