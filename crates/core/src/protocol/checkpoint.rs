//! All of a cluster's state after one wave. It is saved in chunks inside later blocks.

use super::blob::Label;
use super::block::{Block, Lineage};
use super::dedup_table::Ledger;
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
    pub ledger: Bytes,
    /// The state of each cell.
    pub cells: Vec<State>,
    /// The writers of each ingest shard. With any, the ledger has none.
    pub intakes: Vec<Bytes>,
    /// The cells and intakes whose states are not here but in parcels.
    pub away: Vec<(CellId, Label)>,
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
                if let Some(states) =
                    block.parcels.contents.get(block.parcels.batches.len()..).filter(|it| !it.is_empty())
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
        let Checkpoint::<&[u8]> { wave, time_ms, lineage, earlier, program, since, ledger, cells, intakes, away } =
            postcard::from_bytes(bytes).ok()?;
        let cells = cells.into_iter().map(|state| bytes.slice_ref(state)).collect();
        Some(Self { wave, time_ms, lineage, earlier, program, since, ledger, cells, intakes, away })
    }

    pub fn bookmark(&self, end: Wave) -> Bookmark {
        Bookmark { wave: self.wave, time_ms: self.time_ms, end, since: self.since }
    }

    pub fn require<'a>(wave: Wave, blocks: impl IntoIterator<Item = &'a Block>) -> Result<Self, String> {
        let found = Self::find(wave, blocks).map(|(checkpoint, _)| checkpoint);
        found.ok_or_else(|| format!("the checkpoint of wave {wave} is not whole"))
    }

    pub fn bytes(&self) -> usize {
        let here = self.cells.iter().chain(&self.intakes).chain([&self.ledger]).map(Bytes::len);
        here.chain(self.away.iter().map(|(_, label)| label.len)).sum()
    }

    pub fn state(&self, cell: CellId) -> Option<CellState> {
        match self.away.iter().find(|(id, _)| *id == cell) {
            Some((_, label)) => Some(CellState::Away(label.clone(), Default::default())),
            None => self.cells.iter().chain(&self.intakes).nth(cell as usize).cloned().map(CellState::Here),
        }
    }

    pub fn set_state(&mut self, cell: CellId, state: CellState) {
        match (state, (cell as usize).checked_sub(self.cells.len())) {
            (CellState::Away(label, _), _) => self.away.push((cell, label)),
            (CellState::Here(bytes), Some(shard)) => self.intakes[shard] = bytes,
            (CellState::Here(bytes), None) => self.cells[cell as usize] = bytes,
        }
    }

    pub fn labels(&self) -> Vec<Label> {
        self.away.iter().map(|(_, label)| label.clone()).collect()
    }

    /// Takes in the contents of [`Self::labels`].
    pub fn fill(&mut self, contents: Vec<Bytes>) {
        for ((cell, _), state) in std::mem::take(&mut self.away).into_iter().zip(contents) {
            self.set_state(cell, CellState::Here(state));
        }
    }

    /// The ledger with all shards' writers.
    pub fn whole_ledger(&self) -> Result<Ledger, String> {
        let mut ledger = Ledger::decode(&self.ledger)?;
        ledger.absorb(&self.intakes).map(|()| ledger)
    }
}
