//! Takes checkpoints without pausing waves: every cell saves its state after the same wave, and the states go into
//! the log a chunk at a time.

use super::ledger::Ledger;
use crate::checkpoint::{Bookmark, Checkpoint};
use crate::context::Context;
use crate::job::{JobId, Task};
use crate::log::block::{Block, Chunk, Lineage};
use crate::plan::CellId;
use crate::{Micros, Wave};
use bytes::Bytes;
use std::collections::VecDeque;
use std::mem::replace;

// Every failover replays what came since the checkpoint. These bound that replay.
const WORK_US_MAX: Micros = 250_000;
const WAVES_MAX: Wave = 2048;
const BYTES_MIN: usize = 1 << 20;
const BUSY_US_MAX: Micros = 10_000_000;
const IDLE_US_MAX: Micros = 60_000_000;
// These bound what checkpoints cost.
const SPACING_US_MIN: Micros = 400_000;
const BYTES_PER_US_MAX: usize = 16;
const CHUNK_BYTES_MIN: usize = 32 << 10;
const CHUNKS_MAX: usize = 64;
/// States may get lost on their way. The wait doubles each time, as a cell may also just be slow.
const COLLECTING_US: Micros = 1_500_000;

pub struct Checkpoints {
    /// The latest that is saved, from which runners start.
    pub latest: Box<Checkpoint>,
    /// Those that history can start from, ending with the latest.
    bookmarks: VecDeque<Bookmark>,
    stage: Stage,
    started: (Wave, Micros),
    bytes_since: usize,
    work_since_us: Micros,
    abandoned: u32,
}

enum Stage {
    Idle,
    Collecting { draft: Box<Checkpoint>, ledger: Ledger, missing: usize },
    Packing(JobId),
    Writing { draft: Box<Checkpoint>, rest: Bytes, chunk_bytes: usize },
    Saving { draft: Box<Checkpoint>, end: Wave },
}

impl Checkpoints {
    pub fn new(cx: &Context, latest: Checkpoint, bookmark: Bookmark) -> Self {
        let bookmarks = latest.earlier.iter().copied().chain([bookmark]).collect();
        let started = (latest.wave, cx.mono_us());
        Self {
            latest: Box::new(latest),
            bookmarks,
            stage: Stage::Idle,
            started,
            bytes_since: 0,
            work_since_us: 0,
            abandoned: 0,
        }
    }

    pub fn is_idle(&self) -> bool {
        matches!(self.stage, Stage::Idle)
    }

    pub fn has_chunks(&self) -> bool {
        matches!(self.stage, Stage::Writing { .. })
    }

    pub fn count(&mut self, batch_bytes: usize, work_us: Micros) {
        self.bytes_since += batch_bytes;
        self.work_since_us += work_us;
    }

    pub fn is_due(&self, cx: &Context, wave: Wave) -> bool {
        let (since_us, size) = (cx.since(self.started.1), self.latest.bytes());
        let is_affordable = since_us > SPACING_US_MIN.max((size / BYTES_PER_US_MAX) as Micros);
        let is_long = self.work_since_us > WORK_US_MAX
            || wave - self.started.0 > WAVES_MAX
            || self.bytes_since > size.max(BYTES_MIN)
            || since_us
                > (if self.bytes_since > 0 { BUSY_US_MAX } else { IDLE_US_MAX }).min(cx.settings.history_s * 250_000);
        is_affordable && is_long
    }

    /// The ledger must be as it is after this block.
    pub fn start(&mut self, cx: &mut Context, block: &Block, lineage: &Lineage, ledger: &Ledger) {
        cx.debug("checkpoint_started", format!("wave {}", block.wave));
        let draft = Box::new(Checkpoint {
            wave: block.wave,
            time_ms: block.time_ms,
            lineage: lineage.clone(),
            earlier: self.bookmarks.iter().copied().collect(),
            program: self.latest.program.clone(),
            ledger: Bytes::new(),
            cells: vec![Bytes::new(); self.latest.cells.len()],
        });
        let ledger = if crate::planted!(cx, ReceiptsNotCheckpointed) {
            ledger.clone().without_writers()
        } else {
            ledger.clone()
        };
        self.stage = Stage::Collecting { missing: draft.cells.len(), draft, ledger };
        (self.started, self.bytes_since, self.work_since_us) = ((block.wave, cx.mono_us()), 0, 0);
    }

    pub fn on_state(&mut self, cx: &mut Context, cell: CellId, wave: Wave, state: Bytes) {
        let Stage::Collecting { draft, missing, .. } = &mut self.stage else { return };
        if draft.wave != wave || !draft.cells[cell as usize].is_empty() {
            return;
        }
        (draft.cells[cell as usize], *missing) = (state, *missing - 1);
        if *missing == 0
            && let Stage::Collecting { draft, ledger, .. } = replace(&mut self.stage, Stage::Idle)
        {
            (self.stage, self.abandoned) = (Stage::Packing(cx.work(Task::Pack(draft, ledger))), 0);
        }
    }

    pub fn on_packed(&mut self, job: JobId, draft: Box<Checkpoint>, bytes: Bytes) {
        if matches!(self.stage, Stage::Packing(packing) if packing == job) {
            self.stage =
                Stage::Writing { draft, chunk_bytes: (bytes.len() / CHUNKS_MAX).max(CHUNK_BYTES_MIN), rest: bytes };
        }
    }

    /// The chunk for this wave. The further apart waves are, the more each takes.
    pub fn next_chunk(&mut self, wave: Wave, gap_us: Micros) -> Option<Chunk> {
        let Stage::Writing { draft, rest, chunk_bytes } = &mut self.stage else { return None };
        let bytes = rest.split_to((*chunk_bytes).max(gap_us as usize * BYTES_PER_US_MAX / 2).min(rest.len()));
        let chunk = Chunk { checkpoint: draft.wave, is_last: rest.is_empty(), bytes };
        if chunk.is_last
            && let Stage::Writing { draft, .. } = replace(&mut self.stage, Stage::Idle)
        {
            self.stage = Stage::Saving { draft, end: wave };
        }
        Some(chunk)
    }

    /// Returns whether there is a new latest checkpoint.
    pub fn on_saved(&mut self, cx: &mut Context, saved: Wave) -> bool {
        if matches!(self.stage, Stage::Saving { end, .. } if end <= saved)
            && let Stage::Saving { draft, end } = replace(&mut self.stage, Stage::Idle)
        {
            cx.debug("checkpoint_saved", format!("wave {}, {} bytes", draft.wave, draft.bytes()));
            self.bookmarks.push_back(Bookmark { wave: draft.wave, time_ms: draft.time_ms, end });
            self.latest = draft;
            return true;
        }
        false
    }

    pub fn tick(&mut self, cx: &mut Context) {
        if matches!(self.stage, Stage::Collecting { .. })
            && cx.since(self.started.1) > COLLECTING_US << self.abandoned.min(4)
        {
            cx.debug("checkpoint_abandoned", format!("wave {}", self.started.0));
            (self.stage, self.abandoned, self.work_since_us) = (Stage::Idle, self.abandoned + 1, WORK_US_MAX + 1);
        }
    }

    /// The oldest wave that history can start from.
    pub fn history(&self) -> Wave {
        self.bookmarks[0].wave
    }

    /// Lets go of history that is older than `time_ms` and that no named sink needs, or that a disk had no room for.
    pub fn expire(&mut self, time_ms: u64, named: Option<Wave>, dropped_through: Wave) {
        while let Some(next) = self.bookmarks.get(1) {
            let is_unwanted = next.time_ms <= time_ms && named.is_none_or(|position| next.wave <= position);
            if !is_unwanted && self.history() >= dropped_through {
                break;
            }
            self.bookmarks.pop_front();
        }
    }

    pub fn locate(&self, wave: Wave) -> Option<Bookmark> {
        self.bookmarks.iter().rev().find(|bookmark| bookmark.wave <= wave).copied()
    }
}
