//! What a node has measured of its memory.

use crate::program::plan::MemoryRoom;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct MemoryUse {
    /// The bytes that its process has gained since it started.
    pub taken: u64,
    pub room: MemoryRoom,
}

impl MemoryUse {
    /// Whether it might not hold all cells reading their states again at once, as they do after an edit.
    pub fn is_tight(&self) -> bool {
        self.room.before_exhausted < self.taken / 2
    }
}
