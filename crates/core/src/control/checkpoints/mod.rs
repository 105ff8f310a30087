//! Takes checkpoints without pausing waves: every cell saves its state after the same wave, and the tops of the
//! states go into the log a chunk at a time.

mod admission;
mod bookmarks;
pub mod collection;
mod debt;
mod expiry;
pub mod interims;
pub mod pack;
pub mod renewal;
mod states;
mod turns;
mod writers;

use crate::context::Context;
use crate::context::job::JobId;
use crate::control::disks::space::{Allowance, Space};
use crate::control::sequencing::pace::Pace;
use crate::net::LINKS_MAX;
use crate::program::plan::CellId;
use crate::protocol::blob::BlobRef;
use crate::protocol::block::{Block, CheckpointChunk, TermLineage};
use crate::protocol::bookmark::Bookmark;
use crate::protocol::carry::StoredCell;
use crate::protocol::checkpoint::Checkpoint;
use crate::protocol::dedup_table::DedupTable;
use crate::protocol::message::WriteOrder;
use crate::protocol::state::CellState;
use crate::store::quorum::{COPIED_BYTES_MAX, COPIES_MAX};
use crate::types::roster::RosterVersion;
use crate::types::timeout::Timeout;
use crate::types::{Micros, NodeId, Wave};
use bookmarks::Bookmarks;
use bytes::Bytes;
use collection::{Collection, StateWriters};
use debt::Debt;
use expiry::Expiry;
use pack::Pack;
use renewal::Renewer;
use std::collections::{BTreeMap, VecDeque};
use std::mem::replace;
use turns::WritingTurns;

// Every failover replays what came since the checkpoint. These bound that replay.
const WORK_US_MAX: Micros = 250_000;
const WAVES_MAX: Wave = 2048;
const BYTES_MIN: usize = 1 << 20;
/// About what a wave takes on a disk beside its batches.
const RECORD_BYTES: usize = 128;
const IDLE_US_MAX: Micros = 60_000_000;
// These bound what checkpoints cost.
const SPACING_US_MIN: Micros = 400_000;
const BYTES_PER_US_MAX: usize = 16;
/// Beside a log this many times its size, a checkpoint costs little, and it frees the memory that the log takes.
const LOG_TO_SIZE_MAX: usize = 4;
/// A replay may take about as long as loading what the checkpoint wrote.
pub const LOADED_BYTES_PER_US: usize = 50;
/// Regions that advance apart delay only their own results, and a backlog keeps them at work all the time. So that work
/// calls for no more than this, beside what the [`Debt`] does. See `journal/saving-keys.md`.
const APART_BYTES_PER_US: usize = 2;
/// The first allowance of keyed batches where states take no turns. Where they do, it is what the turns hold.
const FIRST_ALLOWANCE_BYTES: usize = 16 << 20;
/// A checkpoint is announced this long before it is due, or as long as the last took to collect.
const NOTICE_US: Micros = 250_000;
const CHUNK_BYTES_MIN: usize = 16 << 10;
const CHUNKS_MAX: usize = 128;
/// A large checkpoint takes more chunks than that, rather than slow each wave by more than one of these.
const GENTLE_CHUNK_BYTES: usize = 128 << 10;
const GENTLE_BYTES_PER_US: usize = 32;
/// States may get lost on their way. The wait doubles each time, as a cell may also just be slow.
const COLLECTING: Timeout = Timeout::with_slack_percent(1_500_000, 800);
/// A repair or an export handles together the blobs that one block names. Within this range of sizes it names as many as
/// keep the checkpoint from waiting long for waves.
const NAMED_BYTES: (usize, usize) = (2 << 20, 16 << 20);
const NAMED_BYTES_PER_US: usize = 256;
/// So many times as fast, if something waits for it.
const HURRY: Micros = 4;
/// In a large cluster, writing this much for each member takes less than a checkpoint's round trips.
const LITTLE_BYTES_PER_MEMBER: usize = 64 << 10;

pub struct Checkpoints {
    /// From which runners start. It is saved, unless it is the first of a new program, or an earlier leader's last.
    pub latest: Box<Checkpoint>,
    /// Some of those that history can start from, ending with the latest that is saved.
    bookmarks: VecDeque<Bookmark>,
    expiry: Expiry,
    stage: CheckpointStage,
    /// The last that was whole in the log as the term began.
    inherited: Wave,
    started: (Wave, Micros),
    bytes_since: usize,
    /// Of the slowest cell that keeps the common pace, and what those that are apart have had beyond that.
    work_since_us: Micros,
    apart_since_us: Micros,
    debt: Debt,
    abandoned: u32,
    /// When a collection was last seen to wait only for slow runners.
    pub slow_us: Micros,
    pub renewer: Renewer,
    /// That of the last that was begun.
    pub allowance: Allowance,
    /// When the latest was saved.
    pub saved_us: Micros,
    /// When one was last seen to be under way, or else when the term began.
    pub ended_us: Micros,
    /// How many waves a quorum's disks hold.
    pub disk_waves: Wave,
    /// The runner that last wrote each cell's state into blobs, or is to.
    writers: BTreeMap<CellId, NodeId>,
    /// The new blobs of the checkpoint that is being saved, until blocks name them.
    unnamed: VecDeque<BlobRef>,
    /// What the last checkpoint wrote into blobs, and how long it took to collect.
    written: (usize, Micros),
    /// An export waits for a checkpoint of this wave or a later one, which is not a change's. 0 if none does.
    wanted: Wave,
    is_hurried: bool,
    /// Whether the debt called for the last that was begun.
    is_pressed: bool,
    /// The last wave with a chunk.
    chunk_wave: Wave,
    /// The oldest position of a named sink as of a saved wave. And the next, with the wave that must be saved first.
    pinned: Wave,
    next_pinned: Option<(Wave, Wave)>,
}

enum CheckpointStage {
    Idle,
    Collecting(Box<Collection>),
    Packing(JobId),
    Writing {
        draft: Box<Checkpoint>,
        rest: Bytes,
        chunk_bytes: usize,
    },
    Saving {
        draft: Box<Checkpoint>,
        end: Wave,
    },
    /// The latest is a new program's first. Its bytes go into the block after its wave.
    Switching(Bytes),
    /// The latest is in force, and is saved with this wave.
    InForce(Wave),
}

/// As many as one block names, with waves this far apart.
pub fn take_names(unnamed: &mut VecDeque<BlobRef>, gap_us: Micros) -> Vec<BlobRef> {
    let bytes_max = (gap_us as usize * NAMED_BYTES_PER_US).clamp(NAMED_BYTES.0, NAMED_BYTES.1);
    let (mut names, mut bytes) = (vec![], 0);
    while let Some(blob_ref) = unnamed.pop_front_if(|_| bytes < bytes_max) {
        bytes += blob_ref.len;
        names.push(blob_ref);
    }
    names
}

fn takes_turns(cx: &Context) -> bool {
    cx.bus.net.members.len() > LINKS_MAX
}

fn first_allowance_bytes(cx: &Context) -> usize {
    if takes_turns(cx) { WritingTurns::bytes(cx) } else { FIRST_ALLOWANCE_BYTES }
}

impl Checkpoints {
    /// `known` is the wave of the latest checkpoint that is known to be saved.
    pub fn new(cx: &Context, latest: Checkpoint, bookmark: Bookmark, known: Wave, blocks: &[Block]) -> Self {
        let is_saved = latest.wave <= known;
        let bookmarks = latest.earlier.iter().copied().chain(is_saved.then_some(bookmark)).collect();
        let started = (latest.wave, cx.mono_us());
        Self {
            latest: Box::new(latest),
            bookmarks,
            expiry: Expiry::new(blocks),
            stage: if is_saved { CheckpointStage::Idle } else { CheckpointStage::InForce(bookmark.end) },
            inherited: Checkpoint::whole_in(blocks).max().unwrap_or(0),
            started,
            bytes_since: 0,
            work_since_us: 0,
            apart_since_us: 0,
            debt: Debt::new(started.0, first_allowance_bytes(cx)),
            abandoned: 0,
            slow_us: 0,
            renewer: Renewer::new(Checkpoint::highest_floor(blocks)),
            allowance: Allowance::default(),
            saved_us: cx.mono_us(),
            ended_us: cx.mono_us(),
            disk_waves: cx.disk_waves,
            writers: BTreeMap::new(),
            unnamed: VecDeque::new(),
            written: (0, 0),
            wanted: 0,
            is_hurried: false,
            is_pressed: false,
            chunk_wave: 0,
            pinned: Wave::MAX,
            next_pinned: None,
        }
    }

    /// The wave of the latest that is saved. No election needs the log before it.
    pub fn saved(&self) -> Wave {
        self.bookmarks[self.bookmarks.len() - 1].wave
    }

    /// That one's floor. Nodes may delete nothing after it.
    pub fn floor(&self) -> Wave {
        self.bookmarks[self.bookmarks.len() - 1].floor
    }

    /// That of the last that was taken by this time, or else of the oldest.
    pub fn floor_at(&self, time_ms: u64) -> Wave {
        self.bookmarks
            .iter()
            .rfind(|bookmark| bookmark.time_ms <= time_ms)
            .map_or(self.kept(), |bookmark| bookmark.floor)
    }

    /// The last that is all in the log, saved or not.
    pub fn last_written(&self) -> &Checkpoint {
        if let CheckpointStage::Saving { draft, .. } = &self.stage { draft } else { &self.latest }
    }

    pub fn is_idle(&self) -> bool {
        matches!(self.stage, CheckpointStage::Idle)
    }

    /// The wave of the latest that has all its states. No quarantine can reach back past it.
    pub fn collected(&self) -> Wave {
        if matches!(self.stage, CheckpointStage::Idle | CheckpointStage::Collecting(_)) {
            self.latest.wave
        } else {
            self.latest.wave.max(self.started.0)
        }
    }

    /// The last that any leader may start from, short of one that is under way.
    pub fn completed(&self) -> Wave {
        self.latest.wave.max(self.inherited)
    }

    /// The wave of the last that was begun.
    pub fn started(&self) -> Wave {
        self.started.0
    }

    /// The time since then.
    pub fn age_us(&self, cx: &Context) -> Micros {
        cx.since(self.started.1)
    }

    /// About how long it may take to write the cells' states, going by the last time.
    pub fn writing_us(&self) -> Micros {
        (self.written.0 / BYTES_PER_US_MAX) as Micros
    }

    /// Whether the last would have been no quicker with less to write.
    pub fn has_written_little(&self, cx: &Context) -> bool {
        cx.spares_live_path() && self.written.0 <= LITTLE_BYTES_PER_MEMBER * cx.bus.net.members.len()
    }

    /// How long the last took to collect.
    pub fn took_us(&self) -> Micros {
        self.written.1
    }

    pub fn is_collecting(&self) -> bool {
        matches!(self.stage, CheckpointStage::Collecting(_))
    }

    pub fn has_chunks(&self) -> bool {
        matches!(self.stage, CheckpointStage::Writing { .. })
    }

    pub fn count(&mut self, batch_bytes: usize, work_us: Micros, apart_us: Micros) {
        self.bytes_since += batch_bytes;
        self.renewer.count(batch_bytes + RECORD_BYTES);
        self.work_since_us += work_us;
        self.apart_since_us += apart_us;
    }

    pub fn is_due(&self, cx: &Context, wave: Wave) -> bool {
        self.is_due_in(cx, wave, 0)
    }

    /// Whether keyed batches wait for one that can begin.
    pub fn is_owed(&self, cx: &Context) -> bool {
        self.is_idle() && self.debt.is_shut() && self.is_debt_due_in(cx, 0)
    }

    /// Whether the cells should begin to encode their states.
    pub fn is_announced(&self, cx: &Context, wave: Wave) -> bool {
        self.is_idle() && self.is_due_in(cx, wave, NOTICE_US.max(self.written.1))
    }

    /// What a count becomes in that time, if all goes on as it has since the last began.
    fn grown(&self, cx: &Context, count: u64, ahead_us: Micros) -> u64 {
        count + count.saturating_mul(ahead_us) / self.age_us(cx).max(1)
    }

    /// The debt is paid whatever that costs.
    fn is_debt_due_in(&self, cx: &Context, ahead_us: Micros) -> bool {
        self.age_us(cx) + ahead_us > SPACING_US_MIN && self.debt.is_due(cx, |count| self.grown(cx, count, ahead_us))
    }

    fn is_due_in(&self, cx: &Context, wave: Wave, ahead_us: Micros) -> bool {
        let (grown, (blob_bytes, took_us)) = (|count| self.grown(cx, count, ahead_us), self.written);
        let (since_us, bytes_since) = (self.age_us(cx) + ahead_us, grown(self.bytes_since as u64) as usize);
        let busy_us_max = self.debt.spacing_us_max();
        let (log_bytes, span_us) = (self.latest.log_bytes(), |bytes| (bytes / BYTES_PER_US_MAX) as Micros);
        // Blobs are written as fast as the disks take them, so those rest for three times as long at most.
        let (size, rest_us) = (log_bytes + blob_bytes, span_us(log_bytes) + span_us(blob_bytes).min(4 * took_us));
        let is_affordable = since_us > SPACING_US_MIN.max(rest_us.min(busy_us_max))
            || bytes_since > LOG_TO_SIZE_MAX * size.max(8 * BYTES_MIN);
        let waves = grown(wave.saturating_sub(self.started.0));
        let outweighs = bytes_since + waves as usize * RECORD_BYTES > size;
        let exceeds = |work_us, bytes_per_us: usize| grown(work_us) > WORK_US_MAX.max((size / bytes_per_us) as Micros);
        let is_long = exceeds(self.work_since_us, LOADED_BYTES_PER_US)
            || exceeds(self.work_since_us + self.apart_since_us, APART_BYTES_PER_US)
            || bytes_since > (LOG_TO_SIZE_MAX * size).clamp(BYTES_MIN, size.max(8 * BYTES_MIN))
            || (waves > WAVES_MAX && outweighs);
        // History goes a checkpoint at a time, so a small disk needs several.
        let is_for_history = (waves > self.disk_waves / 8 && outweighs)
            || since_us
                > (if bytes_since > 0 { busy_us_max } else { IDLE_US_MAX }).min(cx.settings.history_s * 250_000);
        // While the floor cannot rise, such a one frees nothing, and takes the last room from the writes.
        let is_useful = is_long || self.wanted > 0 || (is_for_history && !self.renewer.is_put_off);
        self.renewer.wants_whole || self.is_debt_due_in(cx, ahead_us) || is_affordable && is_useful
    }

    /// Changes and an export's checkpoint take turns, so that neither can starve the other.
    pub fn is_exports_turn(&self) -> bool {
        self.wanted > 0 && self.latest.wave == self.latest.since
    }

    /// The deduplication table must be as it is after this block.
    pub fn start(
        &mut self,
        cx: &mut Context,
        block: &Block,
        lineage: &TermLineage,
        dedup_table: &DedupTable,
        (roster, space): (RosterVersion, Space),
        holds_waves: bool,
    ) {
        cx.debug("checkpoint_started", format!("wave {}, {space:?}", block.wave));
        let draft = Box::new(Checkpoint {
            wave: block.wave,
            floor: block.wave,
            time_ms: block.time_ms,
            lineage: lineage.clone(),
            earlier: self.bookmarks.range(self.count_expiring()..).copied().collect(),
            program: self.latest.program.clone(),
            since: self.latest.since,
            dedup_table: Bytes::new(),
            cells: vec![CellState::default(); self.latest.cells.len()],
            deduplicators: vec![CellState::default(); self.latest.deduplicators.len()],
            catalog: self.latest.catalog.clone(),
            carry: None,
            parting: vec![],
            changes: self.latest.changes.clone(),
        });
        let dedup_table = if crate::types::planted!(cx, ReceiptsNotCheckpointed) {
            dedup_table.clone().without_writers()
        } else {
            dedup_table.clone()
        };
        self.is_pressed = self.is_debt_due_in(cx, 0);
        let quota = self.renewer.quota(cx, &self.latest, space, holds_waves);
        (self.allowance, self.ended_us) = (quota.allowance, cx.mono_us());
        let mut collection = Collection::new(cx, draft, dedup_table, roster, quota);
        if takes_turns(cx) && !holds_waves {
            collection.stagger(cx, &self.latest, self.written.1);
        }
        self.debt.on_begun(block.wave);
        self.stage = CheckpointStage::Collecting(collection.into());
        self.started = (block.wave, cx.mono_us());
        (self.bytes_since, self.work_since_us, self.apart_since_us) = (0, 0, 0);
    }

    pub fn collection(&mut self, wave: Wave) -> Option<&mut Collection> {
        let CheckpointStage::Collecting(collection) = &mut self.stage else { return None };
        (collection.draft.wave == wave).then_some(collection)
    }

    /// Has all states written at once if an export waits for them, or something else does.
    pub fn hurry(&mut self, is_awaited: bool) {
        self.is_hurried = is_awaited || self.wanted > 0;
        if let CheckpointStage::Collecting(collection) = &mut self.stage
            && self.is_hurried
        {
            collection.turns.end();
        }
    }

    /// The order to write this cell's state, if one is due.
    pub fn order(&mut self, cx: &Context, runners: StateWriters, cell: CellId) -> Option<(NodeId, WriteOrder)> {
        let CheckpointStage::Collecting(collection) = &mut self.stage else { return None };
        writers::spread(&mut self.writers, collection.take_unplanned(), runners.assignments);
        let previous = || self.latest.stored(cell).iter().flat_map(StoredCell::states).cloned().collect();
        collection.order(cx, runners, (cell, self.writers.get(&cell).copied()), previous)
    }

    /// Returns whether the disks have room for what a runner asks to write.
    pub fn on_needs(&mut self, (from, cell): (NodeId, CellId), bytes: usize) -> bool {
        let CheckpointStage::Collecting(collection) = &mut self.stage else { return true };
        collection.on_needs(from, cell, bytes, &mut self.allowance)
    }

    /// For one that the disks have no room for.
    pub fn give_up(&mut self, cx: &mut Context) {
        if self.is_collecting() {
            cx.debug("checkpoint_too_large", format!("wave {}", self.started.0));
            self.stage = CheckpointStage::Idle;
            self.renewer.count(self.allowance.drawn);
        }
    }

    /// Gives up one that would leave no room for a whole one.
    pub fn make_room(&mut self, cx: &mut Context) {
        self.give_up(cx);
        self.renewer.wants_whole = true;
    }

    /// Gives the draft once it has every cell's state.
    pub fn on_state(
        &mut self,
        cx: &Context,
        (from, cell): (NodeId, CellId),
        wave: Wave,
        state: CellState,
        blobs: Vec<BlobRef>,
    ) -> Option<(Box<Checkpoint>, DedupTable)> {
        let collection = self.collection(wave)?;
        let is_writer = state.is_stored();
        let (is_first, is_complete) = (collection.on_state(cell, state, blobs), collection.is_complete());
        self.writers.extend((is_first && is_writer).then_some((cell, from)));
        if is_complete && let CheckpointStage::Collecting(collection) = replace(&mut self.stage, CheckpointStage::Idle)
        {
            let Collection { draft, dedup_table, blobs, .. } = *collection;
            self.written = (blobs.iter().map(|blob_ref| blob_ref.len).sum(), cx.since(self.started.1));
            let bytes = self.written.0 + draft.log_bytes() + draft.program.bytes();
            self.renewer.on_collected(bytes, draft.bytes(), self.written.1);
            (self.abandoned, self.unnamed) = (0, blobs.into());
            return Some((draft, dedup_table));
        }
        None
    }

    pub fn pack(&mut self, cx: &mut Context, draft: Box<Checkpoint>, dedup_table: DedupTable) {
        self.stage = CheckpointStage::Packing(cx.work(Pack { draft, dedup_table }));
    }

    /// Runners start from a new program's first checkpoint at once, as they run any wave before it is saved.
    pub fn switch(&mut self, first: Box<Checkpoint>, bytes: Bytes, blob_refs: Vec<BlobRef>) {
        self.unnamed.extend(blob_refs);
        (self.latest, self.stage) = (first, CheckpointStage::Switching(bytes));
        self.writers.clear();
    }

    pub fn on_packed(&mut self, job: JobId, draft: Box<Checkpoint>, bytes: Bytes) {
        if matches!(self.stage, CheckpointStage::Packing(packing) if packing == job) {
            self.stage = CheckpointStage::Writing {
                draft,
                chunk_bytes: (bytes.len() / CHUNKS_MAX).max(CHUNK_BYTES_MIN),
                rest: bytes,
            };
        }
    }

    /// The time whose share of the names and the chunks a wave takes.
    fn paced_us(&self, gap_us: Micros) -> Micros {
        gap_us * if self.is_hurried || self.is_pressed { HURRY } else { 1 }
    }

    /// The blobs that the next block names. Call it before [`Self::next_chunk`].
    pub fn next_names(&mut self, gap_us: Micros) -> Vec<BlobRef> {
        let paced_us = self.paced_us(gap_us);
        match self.stage {
            CheckpointStage::Writing { .. } => take_names(&mut self.unnamed, paced_us),
            CheckpointStage::Switching(_) => self.unnamed.drain(..).collect(),
            _ => vec![],
        }
    }

    /// The chunk for this wave. The further apart waves are, and the more is in them, the more each takes.
    pub fn next_chunk(
        &mut self,
        wave: Wave,
        saved: Wave,
        gap_us: Micros,
        batch_bytes: usize,
        copies: usize,
    ) -> Option<CheckpointChunk> {
        if let CheckpointStage::Switching(bytes) = &self.stage {
            let chunk =
                CheckpointChunk { checkpoint: self.latest.wave, is_last: true, is_change: true, bytes: bytes.clone() };
            self.stage = CheckpointStage::InForce(wave);
            return Some(chunk);
        }
        let paced_us = self.paced_us(gap_us);
        let CheckpointStage::Writing { draft, rest, chunk_bytes } = &mut self.stage else { return None };
        // A checkpoint is saved only with the names of all its blobs.
        if !self.unnamed.is_empty() {
            return None;
        }
        let gentle = (*chunk_bytes).min(GENTLE_CHUNK_BYTES.max(gap_us as usize * GENTLE_BYTES_PER_US));
        let mut len = gentle.max(paced_us as usize * BYTES_PER_US_MAX / 16).max(batch_bytes / 2).min(rest.len());
        if copies > COPIES_MAX {
            if saved < self.chunk_wave {
                return None;
            }
            len = len.min(COPIED_BYTES_MAX / copies);
        }
        self.chunk_wave = wave;
        let bytes = rest.split_to(len);
        let chunk = CheckpointChunk { checkpoint: draft.wave, is_last: rest.is_empty(), is_change: false, bytes };
        if chunk.is_last
            && let CheckpointStage::Writing { draft, .. } = replace(&mut self.stage, CheckpointStage::Idle)
        {
            self.stage = CheckpointStage::Saving { draft, end: wave };
        }
        Some(chunk)
    }

    /// Returns whether there is a new latest checkpoint.
    pub fn on_saved(&mut self, cx: &mut Context, saved: Wave) -> bool {
        self.on_expiry_saved(saved);
        let end = match self.stage {
            CheckpointStage::Saving { end, .. } | CheckpointStage::InForce(end) if end <= saved => end,
            _ => return false,
        };
        if let CheckpointStage::Saving { draft, .. } = replace(&mut self.stage, CheckpointStage::Idle) {
            self.latest = draft;
        }
        let (Checkpoint { wave, floor, .. }, written) = (&*self.latest, self.latest.log_bytes() + self.written.0);
        cx.debug("checkpoint_saved", format!("wave {wave}, {written} of {} bytes, floor {floor}", self.latest.bytes()));
        let bookmark = self.latest.bookmark(end);
        if bookmark.wave >= self.wanted && !bookmark.is_carried() {
            self.wanted = 0;
        }
        self.bookmarks.push_back(bookmark);
        self.saved_us = cx.mono_us();
        self.debt.on_saved(cx, self.age_us(cx));
        true
    }

    pub fn tick(&mut self, cx: &mut Context, runners: StateWriters, pace: &Pace) {
        self.ended_us = if self.is_idle() { self.ended_us } else { cx.mono_us() };
        self.debt.first_bytes = first_allowance_bytes(cx);
        // Another checkpoint would only give them the same work again.
        if let CheckpointStage::Collecting(collection) = &mut self.stage
            && collection.awaits_slow_runners(runners, pace)
        {
            (collection.advanced_us, self.slow_us) = (cx.mono_us(), cx.mono_us());
        }
        let patience_us = cx.allow(COLLECTING) + (self.latest.log_bytes() / BYTES_PER_US_MAX) as Micros;
        if matches!(&self.stage, CheckpointStage::Collecting(it) if cx.since(it.advanced_us) > patience_us << self.abandoned.min(4))
        {
            cx.debug("checkpoint_abandoned", format!("wave {}", self.started.0));
            self.abandon();
        }
    }

    pub fn abandon(&mut self) {
        (self.stage, self.abandoned, self.work_since_us) = (CheckpointStage::Idle, self.abandoned + 1, IDLE_US_MAX);
    }

    pub fn bookmarks(&self, max: usize) -> Bookmarks<'_> {
        Bookmarks { list: &self.bookmarks, max }
    }

    /// The oldest wave that history can start from.
    pub fn history(&self) -> Wave {
        self.bookmarks[0].wave
    }

    /// That one's floor. The disks keep and repair the log after it.
    pub fn kept(&self) -> Wave {
        self.bookmarks[0].floor
    }

    /// Takes the named sinks' oldest position as of wave `last`. A commit releases nothing while it may yet be lost.
    /// Returns whether it has just taken one that is saved.
    pub fn pin(&mut self, named: Option<Wave>, last: Wave, saved: Wave) -> bool {
        let named = named.unwrap_or(Wave::MAX);
        let settled = self.next_pinned.take_if(|(_, wave)| *wave <= saved);
        self.pinned = settled.map_or(self.pinned, |(position, _)| position).min(named);
        let (next, _) = self.next_pinned.get_or_insert((named, last));
        *next = named.min(*next);
        settled.is_some()
    }

    /// Keeps the history after a named sink's position from now on. A sink that has lost its history holds on to none.
    pub fn hold(&mut self, position: Wave) {
        if position >= self.history() {
            self.pinned = self.pinned.min(position);
            self.next_pinned.iter_mut().for_each(|(next, _)| *next = position.min(*next));
        }
    }

    /// No named sink needs the log up to here.
    pub fn unowed_through(&self) -> Wave {
        self.locate(self.pinned).map_or(self.kept(), |bookmark| bookmark.floor)
    }

    /// Call it only after [`Self::expire`] with a saved pin. An earlier leader may have let go of all before a bookmark
    /// that this one has yet to reach, and without that bookmark the history would end at the next.
    pub fn thin(&mut self, max: usize) {
        // A checkpoint may begin its history with the bookmark that a decision names.
        if self.count_expiring() == 0 {
            bookmarks::thin(&mut self.bookmarks, max, self.pinned);
        }
    }

    /// The first checkpoint that is neither before this wave nor carried. If there is none, one is taken soon.
    pub fn seal(&mut self, wave: Wave) -> Option<Bookmark> {
        let found = self.bookmarks.iter().find(|bookmark| bookmark.wave >= wave && !bookmark.is_carried()).copied();
        if found.is_none() {
            self.wanted = self.wanted.max(wave).max(1);
        }
        found
    }

    /// The wave of the first checkpoint that needs nothing up to this one.
    pub fn first_from(&self, wave: Wave) -> Option<Wave> {
        self.bookmarks.iter().find(|bookmark| bookmark.floor >= wave).map(|bookmark| bookmark.wave)
    }

    /// The first wave from which no block names a blob from before this one. A checkpoint's blobs are named long after
    /// they were saved.
    pub fn blobs_from(&self, wave: Wave) -> Wave {
        let first = |start: fn(&Bookmark) -> Wave| {
            self.bookmarks.get(self.bookmarks.partition_point(|it| start(it) < wave)).map(|it| start(it) + 1)
        };
        first(|it| it.floor).into_iter().chain(first(|it| it.wave)).min().unwrap_or(Wave::MAX)
    }

    pub fn locate(&self, wave: Wave) -> Option<Bookmark> {
        self.bookmarks.iter().rev().find(|bookmark| bookmark.wave <= wave).copied()
    }
}
