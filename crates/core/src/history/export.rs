//! An archive leaves a cluster in pages. Saved blocks and chunks never change, so any node can give any page.

use super::format::{self, Contents, Section};
use crate::context::Context;
use crate::context::blob_cache::Lost;
use crate::protocol::blob::Key;
use crate::protocol::block::Block;
use crate::protocol::checkpoint::Checkpoint;
use crate::protocol::cursor::Cursor;
use crate::protocol::findings::Page;
use crate::protocol::quarantine::Quarantine;
use crate::protocol::state::{CellState, ChunkEntry, Found, Reach, Top};
use crate::store::{EntryFetch, StateFetch};
use bytes::Bytes;
use std::mem::take;
use std::sync::Arc;
use xxhash_rust::xxh3::xxh3_128;

/// One page takes the chunks out of about so many bytes of blobs or stripes, or reads the heads of so many states.
const PAGE_BYTES: usize = 8 << 20;
const HEADS_MAX: usize = 8;

pub struct Pager {
    pub cursor: Cursor,
    stage: ExportStage,
    cluster: u64,
}

#[derive(Default)]
enum ExportStage {
    #[default]
    Idle,
    FetchingHeads(Vec<CellState>, Box<StateFetch>),
    Heads(Vec<CellState>, Found),
    FetchingChunks(Box<EntryFetch>),
    Chunks(Vec<(u128, Bytes)>),
}

impl Pager {
    pub fn new(cursor: Cursor, cluster: u64) -> Self {
        Self { cursor, stage: ExportStage::Idle, cluster }
    }

    /// Whether its next job is to have blocks.
    pub fn is_hungry(&self) -> bool {
        matches!(self.stage, ExportStage::Idle) && self.cursor.due().is_empty() && self.cursor.states.is_empty()
    }

    /// Tells whether it has all for its next job but the blocks. A loss comes with the blob that it concerns.
    pub fn poll(&mut self, cx: &mut Context) -> Result<bool, (Option<Key>, Lost)> {
        let cursor = &mut self.cursor;
        match &mut self.stage {
            ExportStage::Idle if !cursor.due().is_empty() => {
                let mut bytes = 0;
                let fits = |entries: &&[ChunkEntry]| take_room(&mut bytes, entries[0].container_len());
                let containers = cursor.due().chunk_by(|one, next| one.container() == next.container());
                let entries = containers.take_while(fits).flatten().cloned().collect();
                self.stage = ExportStage::FetchingChunks(EntryFetch::new(entries).into());
            }
            ExportStage::Idle if !cursor.states.is_empty() => {
                let states = Vec::from_iter(cursor.states.drain(..HEADS_MAX.min(cursor.states.len())));
                let fetch = StateFetch::new(cx, states.clone(), Reach::Head, Found::default());
                self.stage = ExportStage::FetchingHeads(states, fetch.into());
            }
            ExportStage::FetchingHeads(states, fetch) => {
                match fetch.poll(cx).map_err(|lost| (fetch.awaited(), lost))? {
                    Some(found) => self.stage = ExportStage::Heads(take(states), found),
                    None => return Ok(false),
                }
            }
            ExportStage::FetchingChunks(fetch) => match fetch.poll(cx).map_err(|lost| (fetch.awaited(), lost))? {
                Some(chunks) => self.stage = ExportStage::Chunks(chunks),
                None => return Ok(false),
            },
            ExportStage::Idle | ExportStage::Heads(..) | ExportStage::Chunks(_) => return Ok(true),
        }
        self.poll(cx)
    }

    /// The blocks after the last checkpoint's wave are there only for that checkpoint.
    pub fn strip(&self, blocks: &mut [Block]) {
        for block in blocks.iter_mut().filter(|block| block.wave > self.cursor.last.wave) {
            (block.batches, block.blobs) = Default::default();
        }
    }

    /// Gives a page unless that would be empty.
    pub fn run(&mut self, blocks: Vec<Block>, quarantines: &[Quarantine]) -> Result<Option<Page>, String> {
        let mut out = vec![];
        match take(&mut self.stage) {
            ExportStage::Heads(states, found) => states.iter().try_for_each(|it| self.plan(it, &found, &mut out))?,
            ExportStage::Chunks(chunks) => {
                if chunks.iter().any(|(hash, bytes)| xxh3_128(bytes) != *hash) {
                    return Err("a cell's saved state is damaged".into());
                }
                self.cursor.next += chunks.len();
                out.push(format::chunks(self.cursor.version, chunks.iter().map(|(_, bytes)| &bytes[..])));
            }
            _ => self.take_blocks(blocks, quarantines, &mut out)?,
        }
        let cursor = &mut self.cursor;
        if cursor.due().is_empty() && cursor.states.is_empty() {
            let later = take(&mut cursor.later);
            cursor.set_due(Arc::unwrap_or_clone(later));
        }
        let is_settled = cursor.due().is_empty() && cursor.states.is_empty();
        let is_over = is_settled && cursor.after >= cursor.last.end;
        if is_over || (is_settled && !cursor.is_backup) {
            out.append(&mut cursor.held);
        }
        if out.is_empty() {
            return Ok(None);
        }
        out.splice(
            ..0,
            (!std::mem::replace(&mut cursor.has_begun, true)).then(|| format::start_of(self.cluster, cursor.version)),
        );
        Ok(Some(Page { bytes: out.concat().into(), next: (!is_over).then(|| cursor.clone().into()) }))
    }

    fn take_blocks(
        &mut self,
        blocks: Vec<Block>,
        quarantines: &[Quarantine],
        out: &mut Vec<Bytes>,
    ) -> Result<(), String> {
        let cursor = &mut self.cursor;
        if cursor.after == cursor.first.wave {
            let contents = Contents { first: cursor.first, last: cursor.last, quarantines: quarantines.to_vec() };
            if cursor.is_backup { &mut cursor.held } else { out }
                .push(format::section(cursor.version, &Section::Contents(contents)));
        }
        for block in &blocks {
            let Some(chunk) = block.chunk.as_ref().filter(|it| it.checkpoint >= cursor.first.wave) else { continue };
            cursor.parts.push(Block { batches: Default::default(), blobs: Default::default(), ..block.clone() });
            if chunk.is_last {
                let checkpoint = Checkpoint::require(chunk.checkpoint, &take(&mut cursor.parts))?;
                cursor.checkpoint = if cursor.states.is_empty() { checkpoint.wave } else { cursor.checkpoint };
                cursor.states.extend(checkpoint.states().filter(|state| !state.is_all_inline()).cloned());
            }
        }
        cursor.after = blocks.last().map_or(cursor.last.end, |block| block.wave);
        cursor.held.push(format::section(cursor.version, &Section::Blocks(blocks)));
        Ok(())
    }

    /// Pages come first. They stay the same from one checkpoint to the next, so a slow reader loses nothing by them.
    fn plan(&mut self, state: &CellState, found: &Found, out: &mut Vec<Bytes>) -> Result<(), String> {
        if let Top::Root(blob_ref) = &state.top {
            out.push(format::section(self.cursor.version, &Section::Root(blob_ref.key, state.head(found)?.root)));
        }
        let cursor = &mut self.cursor;
        let known = Arc::make_mut(&mut cursor.known);
        let is_new = |entry: &ChunkEntry| entry.hash().is_some_and(|hash| known.insert(hash));
        let new = state.entries(found)?.into_iter().flat_map(ChunkEntry::into_pieces).filter(is_new);
        let (mut pages, others): (Vec<_>, Vec<_>) = new.partition(ChunkEntry::is_page);
        Arc::make_mut(&mut cursor.later).extend(others);
        pages.extend_from_slice(cursor.due());
        cursor.set_due(pages);
        Ok(())
    }
}

/// The first always fits.
fn take_room(taken: &mut usize, bytes: usize) -> bool {
    std::mem::replace(taken, *taken + bytes) < PAGE_BYTES
}
