//! What a checker may ask: what holds within each layer and between them, and what a leader has logged.

use super::Node;
use crate::program::batch::entries;
use crate::protocol::stripe_fragment::FileName;
use crate::types::{NodeId, Term, Wave, holds};
use wavefront_graph::WaveTime;

pub struct LoggedWave {
    pub wave: Wave,
    pub time: WaveTime,
    pub graph_id: u64,
    /// Each with its writer and `seq`, in order. `None` if they are with the ingest shards.
    pub batches: Option<Vec<(Vec<u8>, u64)>>,
}

impl Node {
    pub fn term_led(&self) -> Option<Term> {
        self.leader.as_ref().map(|leader| leader.term)
    }

    /// A leader's waves after this one and after its checkpoint.
    pub fn log_after(&self, wave: Wave) -> impl Iterator<Item = LoggedWave> {
        self.leader.iter().flat_map(move |leader| {
            leader.blocks_after(wave).map(|block| {
                let batches = entries(&block.batches).map(|entry| (entry.writer.to_vec(), entry.seq));
                let batches = block.blobs.batches.is_empty().then(|| batches.collect());
                LoggedWave { wave: block.wave, time: block.time(), graph_id: leader.program().graph_id(), batches }
            })
        })
    }

    /// The version of a leader's roster, and whether no election can go by an earlier one any more.
    pub fn roster_led(&self) -> Option<((Term, u64), bool)> {
        self.leader.as_ref().map(|leader| leader.roster_in_force()).map(|(roster, is_saved)| (roster.version, is_saved))
    }

    /// The sets of members of which a leader needs a majority each.
    pub fn sides_led(&self) -> impl Iterator<Item = Vec<NodeId>> {
        self.leader.iter().flat_map(|leader| leader.roster_in_force().0.ids_by_side())
    }

    /// Whether this run would tell a leader that it holds that file.
    pub fn holds(&self, file: FileName) -> bool {
        self.cold.holds(file)
    }

    pub fn saved_stripes_led(&self) -> Option<crate::control::SavedStripes<'_>> {
        self.leader.as_ref()?.saved_stripes()
    }

    /// Names a condition that should hold after each [`Node::flush`], and does not. Its cost grows with the node's state.
    pub fn invariant(&self) -> Result<(), &'static str> {
        let promised = self.store.promised();
        holds!(self.follower.leader.is_none_or(|(_, term)| term <= promised));
        holds!(self.leader.as_ref().is_none_or(|leader| leader.term == promised));
        self.cx.bus.invariant()?;
        self.store.invariant()?;
        self.election.invariant()?;
        if let Some(cluster_state) = &self.follower.cluster_state {
            cluster_state.invariant()?;
            self.cells.invariant(self.cx.me, cluster_state)?;
        }
        self.primaries.invariant()?;
        self.sinks.invariant()?;
        self.inquiries.invariant()?;
        self.leader.as_ref().map_or(Ok(()), |leader| leader.invariant())
    }
}
