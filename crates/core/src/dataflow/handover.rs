//! Gets a runner's state to whoever collects the checkpoint.
//!
//! Saving a large state takes about a millisecond for each megabyte. So only one twin does it, while the other's frames
//! keep the waves going. After a checkpoint that failed, both do.

use crate::context::Context;
use crate::program::plan::CellId;
use crate::protocol::message::{CellState, FollowerMessage, Message, ToPrimary};
use crate::protocol::view::ClusterState;
use crate::types::timeout::BEHIND;
use crate::types::{Micros, Wave};
use bytes::Bytes;

/// At this pace the runners of a large cluster take turns, since all states at once would hold up the waves.
const BYTES_PER_US: usize = 4;

pub struct Handover {
    cell: CellId,
    /// The checkpoint that the runner started from, and the last that it came to.
    base: Wave,
    last: Wave,
    /// Of the last state that it saw.
    bytes: usize,
    /// With when it is due.
    unsent: Option<(Bytes, Micros)>,
    ran_us: Micros,
}

/// What a runner keeps of a wave that asks for a checkpoint.
pub enum Saved {
    Whole(Bytes),
    /// The hashes of its reactors' outputs, by which twins are compared, and the state if it was this one's turn.
    Shared {
        output_hashes: Bytes,
        state: Option<Bytes>,
    },
}

impl Handover {
    pub fn new(cell: CellId, base: Wave, state: &CellState) -> Self {
        let bytes = if let CellState::Here(state) = state { state.len() } else { 0 };
        Self { cell, base, last: base, bytes, unsent: None, ran_us: 0 }
    }

    /// Whether the twins take turns.
    pub fn is_shared(&self, cx: &Context, cluster_state: &ClusterState) -> bool {
        // The leader of a large cluster has no time for two copies. Standard kinds' states cannot differ unseen.
        let is_one_of_many = cluster_state.view.has_relays && cluster_state.program.graph().own_kinds().is_empty();
        (is_one_of_many || self.bytes >= cx.settings.large_state_bytes)
            && cluster_state.shards() == 0
            && cluster_state.marks.checkpoint >= self.last
    }

    pub fn push(&mut self, cx: &mut Context, cluster_state: &ClusterState, wave: Wave, saved: Saved) {
        let Self { cell, base, .. } = *self;
        self.last = wave;
        let state = match saved {
            Saved::Whole(state) => Some(state),
            Saved::Shared { output_hashes, state } => {
                cx.debug("saved_in_turns", format!("cell {cell}"));
                let generation = cluster_state.program.generation();
                cx.tell_leader(
                    cluster_state,
                    FollowerMessage::OutputHashes { generation, cell, wave, base, output_hashes },
                );
                state
            }
        };
        self.unsent = state.map(|state| {
            // Each primary has its own turns. The deduplicators' states are the largest, and all at once would hold up
            // every node.
            let turn = cluster_state.shard(cell).unwrap_or(cell / cluster_state.shards().max(1) as u32) as usize;
            let assignments = &cluster_state.view.assignments[cell as usize];
            let turn = turn * assignments.len() + assignments.iter().position(|&node| node == cx.me).unwrap_or(0);
            let wait_us = if cluster_state.view.has_relays { (turn * state.len() / BYTES_PER_US) as Micros } else { 0 };
            self.bytes = state.len();
            (state, cx.mono_us() + wait_us % BEHIND.base_us)
        });
        self.send(cx, cluster_state, true);
    }

    /// Sends what is due, after a wave or else on a tick. If the waves have stopped, the leader may be waiting for it.
    pub fn send(&mut self, cx: &mut Context, cluster_state: &ClusterState, is_after_wave: bool) {
        let Self { cell, base, last: wave, .. } = *self;
        self.ran_us = if is_after_wave { cx.mono_us() } else { self.ran_us };
        let is_lull = cx.since(self.ran_us) > 3 * cx.bus.wave_gap_us;
        let Some((state, _)) = self.unsent.take_if(|(_, due_us)| is_lull || *due_us <= cx.mono_us()) else { return };
        let shard =
            cell.checked_rem(cluster_state.shards() as u32).filter(|_| !cluster_state.view.unheard.contains(&cell));
        let course = cluster_state.view.course();
        match shard.and_then(|shard| Some((shard, cluster_state.primary(shard)?))) {
            Some((shard, primary)) => {
                cx.send(primary, Message::ToPrimary(shard, ToPrimary::State { course, cell, wave, base, state }))
            }
            None => cx.hand_in(cluster_state, cell, wave, base, CellState::Here(state)),
        }
    }
}
