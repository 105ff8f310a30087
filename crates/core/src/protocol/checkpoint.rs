//! All of a cluster's state after one wave. It is saved in chunks inside later blocks.

use super::blob::BlobRef;
use super::block::{Block, Lineage};
use super::dedup_table::DedupTable;
use super::message::CellState;
use crate::program::PackedProgram;
use crate::program::plan::CellId;
use crate::types::Wave;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

#[derive(Clone, Serialize, Deserialize)]
pub struct Checkpoint<State = Bytes> {
    pub wave: Wave,
    pub time_ms: u64,
    pub lineage: Lineage,
    /// The earlier checkpoints from which history can be computed again, oldest first.
    pub earlier: Vec<Bookmark>,
    pub program: PackedProgram,
    /// The last wave before that program. If it is `wave`, the states are what the program starts from.
    pub since: Wave,
    pub dedup_table: Bytes,
    /// The state of each cell.
    pub cells: Vec<State>,
    /// The writers of each ingest shard. With any, the deduplication table has none.
    pub deduplicators: Vec<Bytes>,
    /// The cells and deduplicators whose states are not here but in blobs.
    pub away: Vec<(CellId, BlobRef)>,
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

impl Bookmark {
    /// A new program's first checkpoint has the old one's last wave, but is not how things were in that wave.
    pub fn is_carried(&self) -> bool {
        self.since == self.wave && self.wave > 0
    }
}

impl Checkpoint {
    /// Puts the checkpoint of `wave` together from the blocks after it.
    pub fn find<'a>(wave: Wave, blocks: impl IntoIterator<Item = &'a Block>) -> Option<(Self, Bookmark)> {
        let mut parts = vec![];
        for block in blocks {
            let Some(chunk) = block.chunk.as_ref().filter(|chunk| chunk.checkpoint == wave) else { continue };
            parts.push(&chunk.bytes[..]);
            if chunk.is_last {
                let mut checkpoint = Self::decode(&parts.concat().into())?;
                if let Some(states) = block.blobs.contents.get(block.blobs.batches.len()..).filter(|it| !it.is_empty())
                {
                    checkpoint.fill(states.to_vec());
                }
                let bookmark = checkpoint.bookmark(block.wave);
                return Some((checkpoint, bookmark));
            }
        }
        None
    }

    /// Without a copy of the cells' states.
    fn decode(bytes: &Bytes) -> Option<Self> {
        let Checkpoint::<&[u8]> {
            wave,
            time_ms,
            lineage,
            earlier,
            program,
            since,
            dedup_table,
            cells,
            deduplicators,
            away,
        } = postcard::from_bytes(bytes).ok()?;
        let cells = cells.into_iter().map(|state| bytes.slice_ref(state)).collect();
        Some(Self { wave, time_ms, lineage, earlier, program, since, dedup_table, cells, deduplicators, away })
    }

    pub fn bookmark(&self, end: Wave) -> Bookmark {
        Bookmark { wave: self.wave, time_ms: self.time_ms, end, since: self.since }
    }

    pub fn require<'a>(wave: Wave, blocks: impl IntoIterator<Item = &'a Block>) -> Result<Self, String> {
        let found = Self::find(wave, blocks).map(|(checkpoint, _)| checkpoint);
        found.ok_or_else(|| format!("the checkpoint of wave {wave} is not whole"))
    }

    pub fn bytes(&self) -> usize {
        let here = self.cells.iter().chain(&self.deduplicators).chain([&self.dedup_table]).map(Bytes::len);
        here.chain(self.away.iter().map(|(_, blob_ref)| blob_ref.len)).sum()
    }

    pub fn state(&self, cell: CellId) -> Option<CellState> {
        match self.away.iter().find(|(id, _)| *id == cell) {
            Some((_, blob_ref)) => Some(CellState::Away(blob_ref.clone(), Default::default())),
            None => self.cells.iter().chain(&self.deduplicators).nth(cell as usize).cloned().map(CellState::Here),
        }
    }

    pub fn set_state(&mut self, cell: CellId, state: CellState) {
        match (state, (cell as usize).checked_sub(self.cells.len())) {
            (CellState::Away(blob_ref, _), _) => self.away.push((cell, blob_ref)),
            (CellState::Here(bytes), Some(shard)) => self.deduplicators[shard] = bytes,
            (CellState::Here(bytes), None) => self.cells[cell as usize] = bytes,
        }
    }

    pub fn blob_refs(&self) -> Vec<BlobRef> {
        self.away.iter().map(|(_, blob_ref)| blob_ref.clone()).collect()
    }

    /// Takes in the contents of [`Self::blob_refs`].
    pub fn fill(&mut self, contents: Vec<Bytes>) {
        for ((cell, _), state) in std::mem::take(&mut self.away).into_iter().zip(contents) {
            self.set_state(cell, CellState::Here(state));
        }
    }

    /// The deduplication table with all shards' writers.
    pub fn whole_dedup_table(&self) -> Result<DedupTable, String> {
        let mut dedup_table = DedupTable::decode(&self.dedup_table)?;
        dedup_table.absorb(&self.deduplicators).map(|()| dedup_table)
    }
}
