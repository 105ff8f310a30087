//! All of a cluster's state after one wave. It is saved in chunks inside later blocks.

use crate::Wave;
use crate::log::block::{Block, Lineage};
use crate::program::PackedProgram;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
pub struct Checkpoint {
    pub wave: Wave,
    pub time_ms: u64,
    pub lineage: Lineage,
    /// The earlier checkpoints from which history can be computed again, oldest first.
    pub earlier: Vec<Bookmark>,
    pub program: PackedProgram,
    /// The last wave before that program. If it is `wave`, the states are what the program starts from.
    pub since: Wave,
    pub ledger: Bytes,
    /// The state of each cell.
    pub cells: Vec<Bytes>,
}

/// Where in the log a checkpoint lies.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Bookmark {
    pub wave: Wave,
    pub time_ms: u64,
    /// The block with its last chunk.
    pub end: Wave,
    pub since: Wave,
}

impl Checkpoint {
    /// Puts the checkpoint of `wave` together from the blocks after it.
    pub fn find<'a>(wave: Wave, blocks: impl IntoIterator<Item = &'a Block>) -> Option<(Self, Bookmark)> {
        let mut bytes = vec![];
        for block in blocks {
            let Some(chunk) = block.chunk.as_ref().filter(|chunk| chunk.checkpoint == wave) else { continue };
            bytes.extend_from_slice(&chunk.bytes);
            if chunk.is_last {
                let checkpoint: Self = postcard::from_bytes(&bytes).ok()?;
                let bookmark = checkpoint.bookmark(block.wave);
                return Some((checkpoint, bookmark));
            }
        }
        None
    }

    pub fn bookmark(&self, end: Wave) -> Bookmark {
        Bookmark { wave: self.wave, time_ms: self.time_ms, end, since: self.since }
    }

    pub fn require<'a>(wave: Wave, blocks: impl IntoIterator<Item = &'a Block>) -> Result<Self, String> {
        let found = Self::find(wave, blocks).map(|(checkpoint, _)| checkpoint);
        found.ok_or_else(|| format!("the checkpoint of wave {wave} is not whole"))
    }

    pub fn bytes(&self) -> usize {
        self.ledger.len() + self.cells.iter().map(Bytes::len).sum::<usize>()
    }
}
