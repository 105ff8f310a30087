//! Collects one checkpoint's states, and chooses the runner that writes each into blobs.

use super::renewal::Quota;
use super::turns::WritingTurns;
use crate::context::Context;
use crate::control::disks::space::Allowance;
use crate::control::members::peers::Peers;
use crate::control::sequencing::pace::Pace;
use crate::program::plan::CellId;
use crate::protocol::blob::BlobRef;
use crate::protocol::checkpoint::Checkpoint;
use crate::protocol::dedup_table::DedupTable;
use crate::protocol::message::{Saving, WriteOrder};
use crate::protocol::state::CellState;
use crate::types::roster::RosterVersion;
use crate::types::timeout::{ANSWER, BEHIND};
use crate::types::{Micros, NodeId};
use std::collections::BTreeMap;

const SLOW_JOB_US: Micros = 500_000;

pub struct Collection {
    pub draft: Box<Checkpoint>,
    pub dedup_table: DedupTable,
    /// The new blobs of the states that have come.
    pub blobs: Vec<BlobRef>,
    /// When it began, or some cell last came nearer to being written.
    pub advanced_us: Micros,
    missing: BTreeMap<CellId, Missing>,
    /// New blobs must be saved under this or a later one.
    roster: RosterVersion,
    quota: Quota,
    /// The room that the disks keep for each writer.
    unasked_bytes: usize,
    pub turns: WritingTurns,
    /// The heavy cells, until their writers are chosen.
    unplanned: Vec<CellId>,
}

#[derive(Default)]
struct Missing {
    /// The runners that have the state.
    holders: Vec<NodeId>,
    /// If not, a twin sends it unasked.
    is_large: bool,
    writer: Option<NodeId>,
    /// The runner that was allowed more than others, and how much.
    granted: Option<(NodeId, usize)>,
    is_order_owed: bool,
    /// When the first holder spoke, or the writer was last asked or heard.
    since_us: Micros,
}

/// Who may be asked to write.
#[derive(Clone, Copy)]
pub struct StateWriters<'a> {
    pub peers: &'a Peers,
    pub assignments: &'a [Vec<NodeId>],
}

impl Collection {
    pub fn new(
        cx: &Context,
        draft: Box<Checkpoint>,
        dedup_table: DedupTable,
        roster: RosterVersion,
        quota: Quota,
    ) -> Self {
        let missing = (0..draft.states().count() as CellId).map(|cell| (cell, Missing::default())).collect();
        let (unasked_bytes, advanced_us) = (quota.allowance.unasked(draft.states().count()), cx.mono_us());
        let (blobs, turns, unplanned) = Default::default();
        Self { draft, dedup_table, blobs, advanced_us, missing, roster, quota, unasked_bytes, turns, unplanned }
    }

    /// Has the states take turns, and the heavy ones dealt out among their runners.
    pub fn stagger(&mut self, cx: &Context, latest: &Checkpoint, last_us: Micros) {
        self.turns = WritingTurns::new(cx, last_us);
        // In a smaller cluster each cell has a near runner, which speaks first and holds an edit's waves least.
        let is_heavy = |state: &CellState| cx.spares_live_path() && state.bytes > self.turns.light_bytes(cx);
        // After an edit, the states that it carries over follow those of the cells.
        let states = self.missing.keys().zip(latest.states());
        self.unplanned = states.filter(|(_, it)| is_heavy(it)).map(|(&cell, _)| cell).collect();
    }

    /// Gives the heavy cells, the first time that it is asked.
    pub fn take_unplanned(&mut self) -> Vec<CellId> {
        std::mem::take(&mut self.unplanned)
    }

    pub fn is_complete(&self) -> bool {
        self.missing.is_empty()
    }

    /// Whether it lacks only cells that are on their way to its wave, or have a runner at work on one long job, such as a
    /// slow save, or wait for a turn.
    pub fn awaits_slow_runners(&self, StateWriters { peers, assignments }: StateWriters, pace: &Pace) -> bool {
        let is_slow = |cell: &CellId| {
            let nodes = assignments[*cell as usize].iter().filter(|&&node| peers.is_up(node));
            pace.is_approaching(*cell, self.draft.wave)
                || nodes
                    .filter_map(|&node| peers.runner(node, *cell))
                    .any(|it| it.is_sealing || it.busy_us > SLOW_JOB_US)
        };
        !self.is_complete() && self.missing.keys().all(|cell| self.turns.waiting(*cell).is_some() || is_slow(cell))
    }

    /// Returns whether it is the cell's first.
    pub fn on_state(&mut self, cell: CellId, state: CellState, blobs: Vec<BlobRef>) -> bool {
        let Some(_) = self.missing.remove(&cell) else { return false };
        self.turns.on_written(cell);
        self.draft.set_state(cell, state);
        self.blobs.extend(blobs);
        true
    }

    pub fn on_held(&mut self, cx: &Context, from: NodeId, cell: CellId, is_large: bool) {
        let Some(missing) = self.missing.get_mut(&cell) else { return };
        missing.since_us = if missing.holders.is_empty() { cx.mono_us() } else { missing.since_us };
        missing.is_large |= is_large;
        // Its runner has started again, and knows of no order.
        missing.writer.take_if(|writer| *writer == from);
        if !missing.holders.contains(&from) {
            missing.holders.push(from);
        }
    }

    /// Takes a request to write so many bytes, which then waits for its turn.
    pub fn on_request(&mut self, cx: &Context, runner @ (_, cell): (NodeId, CellId), bytes: usize, request: Saving) {
        if self.missing.contains_key(&cell) {
            self.turns.push(cx, runner, bytes, request);
        }
    }

    /// The next request whose turn has come. Its writer's silence meanwhile was no fault.
    pub fn next_request(&mut self, cx: &Context) -> Option<((NodeId, CellId), Saving)> {
        let (runner @ (_, cell), request) = self.turns.next(cx)?;
        self.missing.entry(cell).and_modify(|missing| missing.since_us = cx.mono_us());
        self.advanced_us = cx.mono_us();
        Some((runner, request))
    }

    /// Returns whether the disks have room for it.
    pub fn on_needs(&mut self, from: NodeId, cell: CellId, bytes: usize, allowance: &mut Allowance) -> bool {
        let Some(missing) = self.missing.get_mut(&cell).filter(|it| it.writer == Some(from)) else { return true };
        let (granted, is_set_aside) = (Some((from, bytes)), bytes <= self.unasked_bytes);
        if missing.granted != granted && !is_set_aside && !allowance.draw(bytes) {
            return false;
        }
        (missing.granted, missing.is_order_owed) = (granted, true);
        true
    }

    /// Its writer waits for news.
    pub fn owe_order(&mut self, cell: CellId) {
        self.missing.entry(cell).and_modify(|missing| missing.is_order_owed = true);
    }

    /// A node writes one cell after another.
    pub fn on_advanced(&mut self, cx: &Context, from: NodeId) {
        self.advanced_us = cx.mono_us();
        self.missing.values_mut().filter(|it| it.writer == Some(from)).for_each(|it| it.since_us = cx.mono_us());
    }

    /// The order that is due for a cell. The `usual` writer knows what is stored, so it is waited for a little.
    pub fn order(
        &mut self,
        cx: &Context,
        StateWriters { peers, assignments }: StateWriters,
        (cell, usual): (CellId, Option<NodeId>),
        previous: impl FnOnce() -> Vec<CellState>,
    ) -> Option<(NodeId, WriteOrder)> {
        let missing = self.missing.get_mut(&cell)?;
        let is_able = |node: &NodeId| peers.is_up(*node) && assignments[cell as usize].contains(node);
        let usual = usual.filter(|node| is_able(node) && missing.writer.is_none());
        let is_due = match (missing.writer, usual) {
            (Some(writer), _) if self.turns.waiting(cell) == Some(writer) => !is_able(&writer),
            (Some(writer), _) => !is_able(&writer) || cx.is_past(missing.since_us, BEHIND),
            _ if !missing.is_large => cx.is_past(missing.since_us, BEHIND),
            (None, Some(usual)) => missing.holders.contains(&usual) || cx.is_past(missing.since_us, ANSWER),
            (None, None) => true,
        };
        let able = missing.holders.iter().copied().filter(|node| is_due && is_able(node));
        let next = able.min_by_key(|&node| (Some(node) == missing.writer, Some(node) != usual));
        let writer = missing.writer.filter(|_| std::mem::take(&mut missing.is_order_owed)).or(next)?;
        // Whoever was asked goes to the back of the line.
        missing.holders.sort_by_key(|&node| node == writer);
        if missing.writer.replace(writer).is_none() {
            self.advanced_us = cx.mono_us();
        }
        missing.since_us = cx.mono_us();
        let mut previous = previous();
        let (wave, roster, renewal) = (self.draft.wave, self.roster, self.quota.for_cell(&previous));
        previous.retain(CellState::is_stored);
        let granted = missing.granted.filter(|&(node, _)| node == writer).map(|(_, bytes)| bytes);
        let allowed = granted.unwrap_or(self.unasked_bytes.min(self.turns.light_bytes(cx)));
        Some((writer, WriteOrder { cell, wave, previous, renewal, sealing: Default::default(), allowed, roster }))
    }
}
