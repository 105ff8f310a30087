//! What a checker may ask: what holds within each layer and between them, and what a leader has logged.

use super::Node;
use crate::types::{Term, Wave, holds};
use wavefront_graph::WaveTime;

impl Node {
    pub fn term_led(&self) -> Option<Term> {
        self.leader.as_ref().map(|leader| leader.term)
    }

    /// A leader's waves after this one and after its checkpoint, each with its graph's id.
    pub fn log_after(&self, wave: Wave) -> impl Iterator<Item = (Wave, WaveTime, u64)> {
        self.leader.iter().flat_map(move |leader| {
            leader.times_after(wave).map(|(wave, time)| (wave, time, leader.program().graph_id()))
        })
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
