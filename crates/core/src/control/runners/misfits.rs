//! What the leader makes of each node's word on its program.

use super::quarantine::is_left_alone;
use crate::context::Context;
use crate::control::Leader;
use crate::control::overview::overview;
use crate::protocol::message::{Failure, LeaderMessage, TwinDifference};
use crate::types::NodeId;
use crate::types::roster::Incarnation;
use crate::types::timeout::PROMISE;

impl Leader {
    pub(in crate::control) fn on_build(
        &mut self,
        cx: &mut Context,
        from: NodeId,
        (process, build): (Incarnation, u64),
        difference: Option<TwinDifference>,
    ) {
        self.builds.on_told(from, process, build);
        let mut runners = self.peers.get(from).into_iter().flat_map(|peer| &peer.runners).filter(|it| it.is_paired);
        if runners.any(|it| self.builds.is_untried(from, it.cell, &self.placement.assignments[it.cell as usize]))
            && self.checkpoints.age_us(cx) > PROMISE.base_us
        {
            self.checkpoints.seal(self.sequencer.last);
        }
        if let Some(TwinDifference { cell, stuck, .. }) = difference.filter(|it| it.epoch == self.program.epoch())
            && self.builds.is_alone(from, &self.placement.assignments[cell as usize])
            && is_left_alone(overview!(self), &self.seeding, cell, &stuck)
        {
            let (graph, wave) = (self.program.graph(), stuck.wave);
            let subject = match stuck.failure {
                Failure::Deviated => format!("the outputs of wave {wave}"),
                _ => format!("the output of the kind {} in wave {wave}", graph.kind(graph.visible(stuck.reactor))),
            };
            self.builds.blame(cx, from, subject);
        }
        let misfits = self.builds.misfits();
        if !misfits.is_empty() {
            self.send(cx, from, LeaderMessage::Misfits(misfits));
        }
    }
}
