//! The checkpoints of formats 1 to 3, and the bookmarks of format 1.

use crate::program::PackedProgram;
use crate::program::change::Renumbering;
use crate::program::moves::Parting;
use crate::program::plan::CellId;
use crate::protocol::blob::BlobRef;
use crate::protocol::block::TermLineage;
use crate::protocol::bookmark::Bookmark;
use crate::protocol::carry::Carry;
use crate::protocol::checkpoint::Checkpoint;
use crate::protocol::state::{CellState, Top};
use crate::types::Wave;
use bytes::Bytes;
use serde::Deserialize;

pub fn checkpoint(bytes: &[u8]) -> Option<Checkpoint> {
    match postcard::take_from_bytes(bytes).ok()? {
        (Wave::MAX, rest) => match postcard::take_from_bytes::<Format2>(rest).ok()? {
            (checkpoint, []) => Some(checkpoint.upgrade(vec![])),
            (checkpoint, rest) => Some(checkpoint.upgrade(postcard::from_bytes(rest).ok()?)),
        },
        _ => postcard::from_bytes::<Format1>(bytes).ok()?.upgrade(),
    }
}

/// Formats 2 and 3 have no stripes.
#[derive(Deserialize)]
struct Format2 {
    wave: Wave,
    floor: Wave,
    time_ms: u64,
    lineage: TermLineage,
    earlier: Vec<Bookmark>,
    program: PackedProgram,
    since: Wave,
    dedup_table: Bytes,
    cells: Vec<Format2State>,
    deduplicators: Vec<Format2State>,
    carry: Option<(Renumbering, Vec<Format2State>, Vec<Vec<usize>>)>,
}

type Format2State = (Top, Wave, usize);

impl Format2 {
    fn upgrade(self, parting: Vec<Parting>) -> Checkpoint {
        let Self { wave, floor, time_ms, lineage, earlier, program, since, dedup_table, cells, deduplicators, carry } =
            self;
        let state = |(top, floor, bytes)| CellState { top, floor, bytes, ..CellState::default() };
        let states = |states: Vec<Format2State>| states.into_iter().map(state).collect();
        Checkpoint {
            wave,
            floor,
            time_ms,
            lineage,
            earlier,
            program,
            since,
            dedup_table,
            cells: states(cells),
            deduplicators: states(deduplicators),
            catalog: Default::default(),
            carry: carry.map(|(renumbering, old, inherited)| Carry { renumbering, states: states(old), inherited }),
            parting,
            changes: Default::default(),
        }
    }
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
            catalog: Default::default(),
            carry: None,
            parting: vec![],
            changes: Default::default(),
        };
        away.into_iter().try_for_each(|(cell, root)| checkpoint.set_state(cell, CellState::of_root_in(root)))?;
        Some(checkpoint)
    }
}
