//! What a member cuts of old history for the others.

use super::blob::BlobFragment;
use super::erasure::Code;
use super::fragment::Fragment;
use crate::types::{NodeId, Wave};
use serde::{Deserialize, Serialize};

/// Only version 5 sent it. It stays with its parts, since messages keep their shapes.
#[derive(Clone, Serialize, Deserialize)]
pub struct CutOrder {
    pub token: u64,
    pub first: Wave,
    pub last: Wave,
    pub plan: Plan,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Plan {
    pub takers: Vec<Taker>,
    /// For what cannot keep its code.
    pub code: Code,
    pub k_max: usize,
    pub positions_since: Wave,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Taker {
    pub id: NodeId,
    pub position: u16,
    pub is_keeper: bool,
    pub gap: Option<(Wave, Wave)>,
}

/// The start of a stretch. It is empty if the first wave could not be read.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct StretchStart {
    pub waves: Wave,
    /// What had to be read for it.
    pub bytes: usize,
    pub portions: Vec<Portion>,
}

/// What one node gets of one wave.
#[derive(Clone, Serialize, Deserialize)]
pub struct Portion {
    pub node: NodeId,
    pub fragment: Fragment,
    pub blob_fragments: Vec<BlobFragment>,
}

impl Portion {
    /// Headers count, since a fragment may have only a few bytes.
    pub fn weight(&self) -> usize {
        self.blob_fragments.iter().map(|it| &it.bytes).chain([&self.fragment.bytes]).map(|it| it.len() + 32).sum()
    }
}
