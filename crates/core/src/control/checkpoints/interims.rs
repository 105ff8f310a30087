//! Keeps young states of the small plain cells in the log, while large keyed states make checkpoints rare.
//!
//! They are only a shortcut. One runner of a cell may start from its interim state, and so brings alarms back after a short
//! replay. Another starts from the checkpoint, so all frames since that can still be had. See `journal/interim-states.md`.

use crate::context::Context;
use crate::control::Leader;
use crate::program::cell_set::CellSet;
use crate::program::plan::CellId;
use crate::protocol::block::{Block, LogCommand};
use crate::protocol::interim::{InterimEntry, InterimState, STATE_BYTES_MAX};
use crate::protocol::state::CellState;
use crate::types::timeout::{LASTING_US, PROMISE};
use crate::types::{Moment, NodeId, Version, Wave};
use bytes::Bytes;
use std::collections::BTreeMap;

/// They add at most this part to the blocks' batches.
const LOG_PART: usize = 4;
/// Of all cells together, since they pass the leader.
const ALL_BYTES_MAX: usize = 16 << 20;
/// A block takes states until it has this much.
const BLOCK_BYTES: usize = 32 << 10;

#[derive(Default)]
pub struct Interims {
    /// The last that is all in the log.
    latest: Option<InterimRound>,
    open: Option<OpenRound>,
    /// When the last was begun or considered, and the bytes of batches that the blocks have had since.
    begun_ms: u64,
    bytes_since: usize,
    /// The runner of each cell that was started from one, and that one's wave.
    seeded: BTreeMap<CellId, (NodeId, Wave)>,
}

/// The heads of states after one wave.
struct InterimRound {
    after: Moment,
    states: BTreeMap<CellId, Bytes>,
}

struct OpenRound {
    round: InterimRound,
    cells: CellSet,
    /// The states of earlier cells are in the log.
    next: CellId,
}

/// A sink that was up to this far behind can go on with a runner that starts from one. So none is logged sooner.
fn age_ms_min(cx: &Context) -> u64 {
    cx.settings.fixed_interim_ms.unwrap_or(PROMISE.base_us / 1000)
}

impl Interims {
    /// `blocks` are all after the checkpoint.
    pub fn new(blocks: &[Block]) -> Self {
        let entries = || blocks.iter().rev().flat_map(Block::interim_entries);
        let ended = entries().find_map(|it| if let InterimEntry::End(wave) = *it { Some(wave) } else { None });
        let latest = blocks.iter().find(|block| Some(block.wave) == ended).map(|&Block { wave, time_ms, .. }| {
            let states = entries().filter_map(|entry| match entry {
                InterimEntry::State(it) if it.wave == wave => Some((it.cell, it.head.clone())),
                _ => None,
            });
            InterimRound { after: Moment { wave, time_ms }, states: states.collect() }
        });
        Self { latest, ..Self::default() }
    }

    /// That of the states that runners may start from.
    pub fn wave(&self) -> Option<Wave> {
        self.latest.as_ref().map(|round| round.after.wave)
    }

    pub fn on_checkpoint(&mut self, wave: Wave) {
        self.latest.take_if(|round| round.after.wave <= wave);
        self.open.take_if(|open| open.round.after.wave <= wave);
        self.seeded.retain(|_, &mut (_, base)| base > wave);
    }

    pub fn on_state(&mut self, cx: &mut Context, InterimState { cell, wave, head }: InterimState) {
        let Some(open) = self.open.as_mut().filter(|it| it.round.after.wave == wave && it.cells.contains(cell)) else {
            return;
        };
        if *open.round.states.entry(cell).or_insert_with(|| head.clone()) != head {
            cx.warn("states_differ", format!("the runners of cell {cell} saved different states after wave {wave}"));
            self.open = None;
        }
    }

    /// The state that this runner may start from, if another of the cell's `runners` is left to cover the waves before it.
    pub fn take_for(&mut self, node: NodeId, cell: CellId, runners: &[NodeId]) -> Option<(Moment, CellState)> {
        let round = self.latest.as_ref()?;
        let state = CellState::of_head(&postcard::from_bytes(round.states.get(&cell)?).ok()?);
        let is_taken = self.seeded.get(&cell).is_some_and(|(other, _)| *other != node && runners.contains(other));
        (!is_taken && runners.len() > 1 && runners.contains(&node)).then(|| {
            self.seeded.insert(cell, (node, round.after.wave));
            (round.after, state)
        })
    }

    /// The open round's entries for the block of this time.
    fn next_entries(&mut self, cx: &mut Context, time_ms: u64) -> Vec<InterimEntry> {
        let Some(OpenRound { round, cells, next }) = &mut self.open else { return vec![] };
        let (wave, age_ms) = (round.after.wave, time_ms.saturating_sub(round.after.time_ms));
        if round.states.len() < cells.iter().count() || age_ms < age_ms_min(cx) {
            self.open.take_if(|_| age_ms.saturating_sub(age_ms_min(cx)) > LASTING_US / 1000);
            return vec![];
        }
        let (mut entries, mut bytes) = (vec![], 0);
        for (&cell, head) in round.states.range(*next..) {
            if bytes >= BLOCK_BYTES {
                return entries;
            }
            entries.push(InterimEntry::State(InterimState { cell, wave, head: head.clone() }));
            (*next, bytes) = (cell + 1, bytes + head.len());
        }
        cx.debug("interim_logged", format!("wave {wave}, {} cells", round.states.len()));
        entries.push(InterimEntry::End(wave));
        self.latest = self.open.take().map(|open| open.round);
        entries
    }
}

impl Leader {
    /// The entries for a block that has so many bytes of batches.
    pub(in crate::control) fn interim_commands(
        &mut self,
        cx: &mut Context,
        block: &Block,
        batch_bytes: usize,
    ) -> Vec<LogCommand> {
        self.interims.bytes_since += batch_bytes;
        let mut entries = self.interims.next_entries(cx, block.time_ms);
        let last_ms = self.interims.begun_ms.max(self.checkpoints.latest.time_ms);
        if self.interims.open.is_none()
            && !block.checkpoint
            && block.time_ms.saturating_sub(last_ms) > age_ms_min(cx)
            && self.may_use_interims(cx)
        {
            self.interims.begun_ms = block.time_ms;
            if let Some(cells) = self.cells_due_for_interim(cx, block.time_ms) {
                let after = Moment { wave: block.wave, time_ms: block.time_ms };
                let round = InterimRound { after, states: BTreeMap::new() };
                entries.push(InterimEntry::Begin(cells.clone()));
                (self.interims.open, self.interims.bytes_since) = (Some(OpenRound { round, cells, next: 0 }), 0);
            }
        }
        entries.into_iter().map(|entry| LogCommand::Interim(entry.into())).collect()
    }

    /// Juries, fingerprints and quarantines all count on runners that start from a checkpoint.
    pub(in crate::control) fn may_use_interims(&self, cx: &Context) -> bool {
        (cx.spares_live_path() || cx.settings.fixed_interim_ms.is_some())
            && cx.settings.runners > 1
            && Version::of(self.program.graph()) >= Version::SEVEN
            && self.program.own_cells.is_empty()
            && !cx.settings.compare_standard_kinds
            && self.dedup_table.quarantines.is_empty()
    }

    /// The plain cells that are small, and have only such upstream. They are due if they take far less than the log
    /// since the last time, and a checkpoint would take far more or is overdue.
    fn cells_due_for_interim(&self, cx: &Context, time_ms: u64) -> Option<CellSet> {
        let (latest, mut sizes) = (&self.checkpoints.latest, BTreeMap::<CellId, usize>::new());
        // A new program's first checkpoint does not tell its cells' sizes.
        for ((cell, part), state) in
            (0..).zip(&self.program.cells).zip(&latest.cells).filter(|_| latest.carry.is_none())
        {
            if !self.program.rests_on_keys(cell)
                && state.bytes <= STATE_BYTES_MAX / 2
                && state.stripes.is_empty()
                && part.upstream.iter().all(|it| sizes.contains_key(it))
            {
                sizes.insert(cell, state.bytes);
            }
        }
        let bytes: usize = sizes.values().sum();
        let is_part_of = |all: usize| LOG_PART * bytes < all;
        let is_checkpoint_rare = is_part_of(latest.bytes()) || time_ms > latest.time_ms + LASTING_US / 1000;
        let is_worthwhile = is_checkpoint_rare && is_part_of(self.interims.bytes_since);
        let is_due = (is_worthwhile || cx.settings.fixed_interim_ms.is_some())
            && (1..=ALL_BYTES_MAX).contains(&bytes)
            && is_part_of(self.credit.left());
        is_due.then(|| sizes.into_keys().collect())
    }
}
