//! Old frames, computed again from a checkpoint and the log. Storing the inputs costs far less than storing every
//! change of every signal, and it is as safe as the log itself.

use crate::cells::cell::Cell;
use crate::cells::outlet::Want;
use crate::cells::shares;
use crate::checkpoint::{Bookmark, Checkpoint};
use crate::job::Progress;
use crate::log::block::{Block, Quarantine};
use crate::log::piece::Pile;
use crate::plan::CellId;
use crate::{Frame, Selection, Wave};
use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;
use wavefront_graph::Kinds;

pub struct Replay {
    selection: Selection,
    goal: Goal,
    pub bookmark: Bookmark,
    kinds: Kinds,
    is_restored: bool,
    /// The cells that the selection depends on.
    cells: BTreeMap<CellId, Cell>,
    blocks: Vec<Block>,
    /// The last block that was taken in.
    pub read: Wave,
    /// For the next job.
    pub piles: Vec<Pile>,
    pub quarantines: Vec<Quarantine>,
}

#[derive(Clone, Copy)]
pub enum Goal {
    FramesAfter(Wave),
    SnapshotAt(Wave),
}

pub struct Replayed {
    pub replay: Box<Replay>,
    pub frames: Vec<Frame>,
}

impl Replay {
    pub fn new(selection: Selection, goal: Goal, bookmark: Bookmark, kinds: Kinds) -> Self {
        let (cells, blocks, piles, quarantines) = Default::default();
        Self {
            selection,
            goal,
            bookmark,
            kinds,
            is_restored: false,
            cells,
            blocks,
            read: bookmark.wave,
            piles,
            quarantines,
        }
    }

    pub fn run(mut self: Box<Self>, progress: &Progress, work_ns: &mut u64) -> Result<Replayed, String> {
        for pile in take(&mut self.piles) {
            self.read += 1;
            self.blocks.push(pile.rebuild().ok_or_else(|| format!("wave {} cannot be rebuilt", self.read))?);
        }
        let mut frames = vec![];
        if self.read < self.bookmark.end {
            return Ok(Replayed { replay: self, frames });
        }
        let blocks = take(&mut self.blocks);
        if !std::mem::replace(&mut self.is_restored, true) {
            self.restore(self.bookmark.wave, &blocks)?;
            frames.extend(self.snapshot(self.bookmark.wave, self.bookmark.time_ms));
        }
        let mut want = Want::signals(&self.selection.program, &self.selection.signals);
        for block in blocks {
            if let Some(chunk) = block.chunk.as_ref().filter(|chunk| chunk.is_change) {
                self.restore(chunk.checkpoint, std::slice::from_ref(&block))?;
                want = Want::signals(&self.selection.program, &self.selection.signals);
            }
            let changes = self.step(&block, &want, progress, work_ns);
            frames.extend(match self.goal {
                Goal::FramesAfter(wave) => (block.wave > wave).then_some(changes),
                Goal::SnapshotAt(_) => self.snapshot(block.wave, block.time_ms),
            });
        }
        Ok(Replayed { replay: self, frames })
    }

    fn restore(&mut self, wave: Wave, blocks: &[Block]) -> Result<(), String> {
        let (checkpoint, bookmark) =
            Checkpoint::find(wave, blocks).ok_or_else(|| format!("the checkpoint of wave {wave} is not whole"))?;
        if checkpoint.program.epoch != self.selection.program.epoch() {
            self.selection = self.selection.on(&checkpoint.program.unpack(&self.kinds)?);
        }
        (self.bookmark, self.cells) = (bookmark, BTreeMap::new());
        let program = &self.selection.program;
        let mut needed: BTreeSet<CellId> =
            self.selection.signals.iter().map(|&signal| program.cell_of(signal)).collect();
        while let Some(id) = needed.pop_last() {
            needed.extend(&program.cells[id as usize].upstream);
            self.cells.insert(id, Cell::restore(program, id, &checkpoint.cells[id as usize])?);
        }
        Ok(())
    }

    fn step(&mut self, block: &Block, want: &Want, progress: &Progress, work_ns: &mut u64) -> Frame {
        let program = &self.selection.program;
        let shares = shares::deal(program, block, &self.quarantines);
        let (mut inboxes, mut wanted) = (vec![vec![]; program.cells.len()], vec![]);
        for (&id, cell) in &mut self.cells {
            let (share, frames) = (shares.slice(shares.part(id as usize)), take(&mut inboxes[id as usize]));
            let record = cell.step(block.wave, &share, &frames, progress, work_ns);
            for (part, &consumer) in program.cells[id as usize].downstream.iter().enumerate() {
                inboxes[consumer as usize].push(record.part(part));
            }
            wanted.push(want.cut(&record));
        }
        Frame {
            time_ms: block.time_ms,
            ..super::merge(&self.selection, self.bookmark.since, block.wave, false, wanted)
        }
    }

    fn snapshot(&self, wave: Wave, time_ms: u64) -> Option<Frame> {
        if !matches!(self.goal, Goal::SnapshotAt(at) if at == wave) {
            return None;
        }
        let value =
            |signal| Some((signal, self.cells.get(&self.selection.program.cell_of(signal))?.value(signal)?.clone()));
        let values = self.selection.signals.iter().copied().map(value).collect::<Option<_>>()?;
        Some(self.selection.frame(wave, time_ms, true, values, self.bookmark.since))
    }
}
