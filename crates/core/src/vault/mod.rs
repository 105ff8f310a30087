//! Parcels: bytes that any node saves on all nodes, as safely as a block, so that the log need only name them.
//!
//! A [`Deposit`] saves one and gives its [`Label`]. Each node keeps its scraps in a [`Locker`]. An [`Errand`]
//! brings parcels back.

mod deposit;
mod inventory;
mod locker;
mod shelf;

pub use deposit::Deposit;
pub use inventory::Inventory;
pub use locker::Locker;
pub use shelf::{Errand, Lost, Shelf};

use crate::log::piece::Code;
use crate::log::roster::Incarnation;
use crate::{NodeId, Wave};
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
