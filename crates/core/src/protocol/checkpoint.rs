//! All of a cluster's state after one wave. It is saved in chunks inside later blocks, and leads to blobs.

use super::block::{Block, TermLineage};
use super::bookmark::Bookmark;
use super::carry::{Carry, StoredCell};
use super::catalog::Catalog;
use super::dedup_table::DedupTable;
use super::state::{CellState, Found};
use crate::program::change_log::ChangeLog;
use crate::program::moves::Parting;
use crate::program::plan::CellId;
use crate::program::{PackedProgram, Past};
use crate::types::Wave;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use wavefront_graph::SavedState;

/// Format 1 begins with the checkpoint's wave, and the others with a number that no wave reaches.
const FORMAT_4: Wave = Wave::MAX - 1;

#[derive(Clone, Serialize, Deserialize)]
pub struct Checkpoint {
    pub wave: Wave,
    /// The oldest checkpoint whose blobs this one still needs, or else `wave`. It never falls. The blocks after it
    /// name all those blobs, so the disks keep and repair the log from there.
    pub floor: Wave,
    pub time_ms: u64,
    pub lineage: TermLineage,
    /// A bounded choice of the earlier checkpoints from which history can be computed again, oldest first.
    pub earlier: Vec<Bookmark>,
    pub program: PackedProgram,
    /// The last wave before that program. If it is `wave`, the states are what the program starts from.
    pub since: Wave,
    pub dedup_table: Bytes,
    pub cells: Vec<CellState>,
    /// The writers of each ingest shard. The deduplication table has all others.
    pub deduplicators: Vec<CellState>,
    pub catalog: Arc<Catalog>,
    /// Only in a new program's first checkpoint.
    pub carry: Option<Carry>,
    /// The same. It is stored after all else, if there is any.
    #[serde(skip)]
    pub parting: Vec<Parting>,
    /// Since version 6. It is stored after that, unless it is empty.
    #[serde(skip)]
    pub changes: ChangeLog,
}

impl Checkpoint {
    /// Puts the checkpoint of `wave` together from the blocks after it.
    pub fn find<'a>(wave: Wave, blocks: impl IntoIterator<Item = &'a Block>) -> Option<(Self, Bookmark)> {
        let mut parts = vec![];
        for block in blocks {
            let Some(chunk) = block.chunk.as_ref().filter(|chunk| chunk.checkpoint == wave) else { continue };
            parts.push(&chunk.bytes[..]);
            if chunk.is_last {
                let checkpoint = Self::decode(&parts.concat())?;
                let bookmark = checkpoint.bookmark(block.wave);
                return Some((checkpoint, bookmark));
            }
        }
        None
    }

    pub fn require<'a>(wave: Wave, blocks: impl IntoIterator<Item = &'a Block>) -> Result<Self, String> {
        let found = Self::find(wave, blocks).map(|(checkpoint, _)| checkpoint);
        found.ok_or_else(|| format!("the checkpoint of wave {wave} is not whole"))
    }

    /// The waves of the checkpoints that end in these blocks.
    pub fn whole_in(blocks: &[Block]) -> impl Iterator<Item = Wave> {
        blocks
            .iter()
            .filter_map(|block| block.chunk.as_ref())
            .filter(|chunk| chunk.is_last)
            .map(|chunk| chunk.checkpoint)
    }

    /// The highest floor of the checkpoints that begin in these blocks. It is in the first few bytes of each.
    pub fn highest_floor(blocks: &[Block]) -> Wave {
        let (mut last, mut highest) = (None, 0);
        for chunk in blocks.iter().filter_map(|block| block.chunk.as_ref()) {
            let is_first = last.replace(chunk.checkpoint) != Some(chunk.checkpoint);
            match postcard::take_from_bytes::<(Wave, Wave, Wave)>(&chunk.bytes) {
                Ok(((FORMAT_4.., _, floor), _)) if is_first => highest = highest.max(floor),
                _ if is_first => highest = highest.max(chunk.checkpoint),
                _ => {}
            }
        }
        highest
    }

    pub fn encode(&self) -> Bytes {
        let bytes = crate::types::encode_onto(&(FORMAT_4, self), Vec::with_capacity(self.log_bytes() + 4096));
        match (self.parting.is_empty(), self.changes.is_empty()) {
            (true, true) => bytes,
            (false, true) => crate::types::encode_onto(&self.parting, bytes),
            (_, false) => crate::types::encode_onto(&(&self.parting, &self.changes), bytes),
        }
        .into()
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        match postcard::take_from_bytes(bytes).ok()? {
            (FORMAT_4, rest) => match postcard::take_from_bytes(rest).ok()? {
                (checkpoint, []) => Some(checkpoint),
                (checkpoint, rest) => match postcard::take_from_bytes(rest).ok()? {
                    (parting, []) => Some(Self { parting, ..checkpoint }),
                    (parting, rest) => Some(Self { parting, changes: postcard::from_bytes(rest).ok()?, ..checkpoint }),
                },
            },
            _ => crate::past::checkpoint(bytes),
        }
    }

    /// One without states.
    #[cfg(test)]
    pub fn for_tests(wave: Wave, earlier: Vec<Bookmark>) -> Self {
        let graph = wavefront_graph::Graph::new(&Default::default(), &wavefront_graph::Kinds::standard()).unwrap();
        let program = crate::program::Genesis::new(graph, 1).unwrap().program.pack();
        let (lineage, since, dedup_table, cells, deduplicators, catalog, carry, parting) = Default::default();
        let (floor, time_ms) = (wave, wave);
        Self {
            wave,
            floor,
            time_ms,
            lineage,
            earlier,
            program,
            since,
            dedup_table,
            cells,
            deduplicators,
            catalog,
            carry,
            parting,
            changes: ChangeLog::default(),
        }
    }

    pub fn bookmark(&self, end: Wave) -> Bookmark {
        Bookmark { wave: self.wave, time_ms: self.time_ms, end, since: self.since, floor: self.floor }
    }

    /// A time by which its program was in force, up to that of the present wave.
    /// `None` if the cluster has never had another, nor come from a backup.
    pub fn last_change_ms(&self, present_ms: u64) -> Option<u64> {
        let first = self.earlier.iter().copied().chain([self.bookmark(0)]).find(|it| it.wave > self.since);
        (self.since > 0 || Past::is_after_one(self.wave)).then(|| first.map_or(present_ms, |it| it.time_ms))
    }

    /// The cells', then the deduplicators', and then those that the cells inherit.
    pub fn states(&self) -> impl Iterator<Item = &CellState> {
        self.cells.iter().chain(&self.deduplicators).chain(self.carry.iter().flat_map(|carry| &carry.states))
    }

    /// Of a cell or a deduplicator.
    pub fn stored(&self, cell: CellId) -> Option<StoredCell> {
        let own = self.cells.iter().chain(&self.deduplicators).nth(cell as usize)?.clone();
        let Some((carry, places)) = self.carry.as_ref().and_then(|it| Some((it, it.inherited.get(cell as usize)?)))
        else {
            return Some(StoredCell { own, ..StoredCell::default() });
        };
        let inherited = places.iter().map(|&place| carry.states.get(place).cloned()).collect::<Option<_>>()?;
        Some(StoredCell { inherited, renumbering: carry.renumbering.clone(), own })
    }

    pub fn set_state(&mut self, cell: CellId, state: CellState) -> Option<()> {
        self.floor = self.floor.min(state.floor);
        *self.cells.iter_mut().chain(&mut self.deduplicators).nth(cell as usize)? = state;
        Some(())
    }

    /// The size of all state that is not in stripes.
    pub fn bytes(&self) -> usize {
        self.dedup_table.len() + self.states().map(|state| state.bytes).sum::<usize>()
    }

    /// About what it takes in blobs to write all state again. A cell's patch replaces some of what it inherits.
    pub fn blob_bytes(&self) -> usize {
        let sum = |states: &[CellState]| states.iter().filter(|it| it.has_blobs()).map(|it| it.bytes).sum::<usize>();
        sum(&self.cells).max(self.carry.as_ref().map_or(0, |carry| sum(&carry.states))) + sum(&self.deduplicators)
    }

    /// How much of it is in the log itself.
    pub fn log_bytes(&self) -> usize {
        let tops: usize = self.states().map(CellState::top_bytes).sum();
        self.dedup_table.len() + self.catalog.log_bytes() + self.changes.bytes() + tops
    }

    /// The deduplication table with all shards' writers.
    pub fn whole_dedup_table(&self, found: &Found) -> Result<DedupTable, String> {
        let mut dedup_table = DedupTable::decode(&self.dedup_table)?;
        dedup_table.absorb(&self.shards_tables(found)?).map(|()| dedup_table)
    }

    pub fn shards_tables(&self, found: &Found) -> Result<Vec<SavedState>, String> {
        self.deduplicators.iter().map(|state| state.open(found)).collect()
    }
}
