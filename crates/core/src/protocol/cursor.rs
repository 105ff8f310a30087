//! How far an archive has come. Its reader holds this between pages, so any node can give the next, however late.

use super::block::Block;
use super::bookmark::Bookmark;
use super::state::{CellState, ChunkEntry, Hash};
use crate::types::{Version, Wave};
use bytes::Bytes;
use rustc_hash::FxHashSet;
use std::collections::VecDeque;
use std::fmt;
use std::sync::Arc;

/// A backup gives up once so many checkpoints have expired while it read what changes with each.
const RACES_MAX: usize = 8;

#[derive(Clone)]
pub struct Cursor {
    /// The cluster's, when the archive was begun.
    pub(crate) version: Version,
    /// A backup may change its ends until it has told them, which it does last.
    pub(crate) is_backup: bool,
    pub(crate) first: Bookmark,
    pub(crate) last: Bookmark,
    pub(crate) has_begun: bool,
    /// The last block that was read, and those of the checkpoint that is not whole yet.
    pub(crate) after: Wave,
    pub(crate) parts: Vec<Block>,
    /// Sections that follow the chunks of the checkpoints which end in them, with the first such checkpoint.
    pub(crate) held: Vec<Bytes>,
    pub(crate) checkpoint: Wave,
    /// Of those checkpoints, as far as their chunks are not known yet.
    pub(crate) states: VecDeque<CellState>,
    /// The chunks to give now, from `next` on, and after all pages.
    pub(crate) due: Arc<[ChunkEntry]>,
    pub(crate) next: usize,
    pub(crate) later: Arc<Vec<ChunkEntry>>,
    /// Those, and all that the reader has.
    pub(crate) known: Arc<FxHashSet<Hash>>,
    races: usize,
}

impl Cursor {
    pub(crate) fn of_export(version: Version, first: Bookmark, last: Bookmark) -> Self {
        let (parts, held, states, due, later, known) = Default::default();
        let (is_backup, has_begun, after, checkpoint, next, races) = (false, false, first.wave, first.wave, 0, 0);
        Self {
            version,
            is_backup,
            first,
            last,
            has_begun,
            after,
            parts,
            held,
            checkpoint,
            states,
            due,
            next,
            later,
            known,
            races,
        }
    }

    /// It leaves out the chunks that are known.
    pub(crate) fn of_backup(version: Version, checkpoint: Bookmark, known: Arc<FxHashSet<Hash>>) -> Self {
        Self { is_backup: true, known, ..Self::of_export(version, checkpoint, checkpoint) }
    }

    pub(crate) fn due(&self) -> &[ChunkEntry] {
        &self.due[self.next..]
    }

    pub(crate) fn set_due(&mut self, mut entries: Vec<ChunkEntry>) {
        entries.sort_by_key(ChunkEntry::container);
        (self.due, self.next) = (entries.into(), 0);
    }

    /// Whether it can go on with a later checkpoint.
    pub(crate) fn may_move_on(&self) -> bool {
        self.is_backup && self.races < RACES_MAX
    }

    /// Most chunks recur in a later checkpoint, and are not given again.
    pub(crate) fn moved_on(mut self, checkpoint: Bookmark) -> Self {
        let unsent = self.due[self.next..].iter().chain(&*self.later).filter_map(ChunkEntry::hash);
        let known = Arc::make_mut(&mut self.known);
        unsent.for_each(|hash| _ = known.remove(&hash));
        let has_gained = self.next > 0 && self.due[0].is_page();
        let races = self.races + usize::from(!has_gained);
        Self { has_begun: self.has_begun, races, ..Self::of_backup(self.version, checkpoint, self.known) }
    }
}

impl fmt::Debug for Cursor {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "Cursor(after wave {} of {}, {} chunks due)", self.after, self.last.end, self.due().len())
    }
}
