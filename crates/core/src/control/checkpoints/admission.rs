//! Where the [debt](super::debt) meets the waves.

use crate::context::Context;
use crate::control::Leader;
use crate::control::sequencing::caps::BatchCaps;
use crate::ingest::admission::{BySize, Size};
use crate::program::plan::CellId;
use crate::program::regions::Regions;
use crate::protocol::block::{Block, LogCommand};
use crate::types::{Micros, NodeId, Wave};

impl Leader {
    /// For the next wave, and for the shards.
    pub(in crate::control) fn caps(&self, cx: &Context) -> BatchCaps {
        let (keyed, mut room) = (self.program.regions().keyed, self.checkpoints.debt.room(cx));
        if self.changes.is_saving_first() {
            room[Size::Large] = 0;
        }
        // While the disks have no room for a checkpoint, their credit bounds the writes, and names the cause.
        if !keyed.is_empty() && room.values().any(|&bytes| bytes == 0) && self.awaits_room() {
            room = BySize::from_fn(|_| usize::MAX);
        }
        BatchCaps { late: self.pace.late, keyed, room, taken: BySize::default() }
    }

    /// Comes before the block begins a checkpoint.
    pub(in crate::control) fn count_debt(&mut self, cx: &Context, block: &Block) {
        let BatchCaps { keyed, taken, .. } = self.pace.backlogs.caps;
        let is_keyed = |cell| keyed.meets(Regions::one(self.program.regions().of_cell(cell)));
        let shards = Vec::from_iter(block.log_commands.iter().filter_map(|log_command| match log_command {
            LogCommand::Feeds(shard, cells) if !keyed.is_empty() && cells.iter().any(is_keyed) => Some(*shard),
            _ => None,
        }));
        let blobs = block.blobs.batches.iter().filter(|(shard, _)| shards.contains(shard));
        self.checkpoints.debt.count(cx, taken, blobs.map(|(shard, blob_ref)| (*shard, blob_ref.len)));
    }

    pub(super) fn on_worked(&mut self, cx: &Context, runner @ (_, cell): (NodeId, CellId), work: (Wave, Micros)) {
        let is_level = |&node: &NodeId| {
            self.peers.is_up(node) && self.peers.runner(node, cell).is_some_and(|it| !self.pace.trails(cx, it))
        };
        let twins = self.placement.assignments.get(cell as usize).into_iter().flatten().copied();
        self.checkpoints.debt.on_worked(runner, work, twins.filter(is_level));
    }
}
