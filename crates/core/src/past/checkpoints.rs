//! The checkpoints and bookmarks of format 1.

use crate::program::PackedProgram;
use crate::program::plan::CellId;
use crate::protocol::blob::BlobRef;
use crate::protocol::block::TermLineage;
use crate::protocol::bookmark::Bookmark;
use crate::protocol::checkpoint::Checkpoint;
use crate::protocol::state::CellState;
use crate::types::Wave;
use bytes::Bytes;
use serde::Deserialize;

pub fn checkpoint(bytes: &[u8]) -> Option<Checkpoint> {
    postcard::from_bytes::<Format1>(bytes).ok()?.upgrade()
}

#[derive(Deserialize)]
pub struct Format1Bookmark {
    wave: Wave,
    time_ms: u64,
    end: Wave,
    since: Wave,
}

impl From<Format1Bookmark> for Bookmark {
    fn from(Format1Bookmark { wave, time_ms, end, since }: Format1Bookmark) -> Self {
        Self { wave, time_ms, end, since, floor: wave }
    }
}

/// Each state is a root: here, or else `away`.
#[derive(Deserialize)]
struct Format1 {
    wave: Wave,
    time_ms: u64,
    lineage: TermLineage,
    earlier: Vec<Format1Bookmark>,
    program: PackedProgram,
    since: Wave,
    dedup_table: Bytes,
    cells: Vec<Bytes>,
    deduplicators: Vec<Bytes>,
    away: Vec<(CellId, BlobRef)>,
}

impl Format1 {
    fn upgrade(self) -> Option<Checkpoint> {
        let Self { wave, time_ms, lineage, earlier, program, since, dedup_table, cells, deduplicators, away } = self;
        let inline = |roots: Vec<Bytes>| roots.into_iter().map(|root| CellState::inline(&root.into())).collect();
        let mut checkpoint = Checkpoint {
            wave,
            floor: wave,
            time_ms,
            lineage,
            earlier: earlier.into_iter().map(Bookmark::from).collect(),
            program,
            since,
            dedup_table,
            cells: inline(cells),
            deduplicators: inline(deduplicators),
            carry: None,
            parting: vec![],
        };
        away.into_iter().try_for_each(|(cell, root)| checkpoint.set_state(cell, CellState::of_root_in(root)))?;
        Some(checkpoint)
    }
}
