//! Tells a node whose program has changed from a reactor that is not deterministic. Both make one copy differ, but the
//! first must cost no state: `journal/safe-fixes.md`.

use super::quarantine::is_left_alone;
use crate::context::Context;
use crate::control::Leader;
use crate::control::overview::overview;
use crate::program::plan::CellId;
use crate::protocol::message::{Difference, Failure, LeaderMessage, Misfit, Saving};
use crate::types::roster::Incarnation;
use crate::types::timeout::PROMISE;
use crate::types::{NodeId, Wave};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub struct Builds {
    /// Each node's process, and the hash of its program's file.
    told: BTreeMap<NodeId, (Incarnation, u64)>,
    misfits: BTreeMap<NodeId, Misfit>,
    /// What an odd runner has said of its state after a wave, from which checkpoint, until another runner has spoken.
    pub unconfirmed: BTreeMap<CellId, (NodeId, Wave, Wave, Saving)>,
    /// The odd runners whose state has been found the same as their twins'.
    pub confirmed: BTreeSet<(NodeId, CellId)>,
}

impl Builds {
    /// Whether no other of a cell's runners has this one's program.
    pub fn is_alone(&self, node: NodeId, runners: &[NodeId]) -> bool {
        let Some(own) = self.of(node) else { return false };
        runners.iter().all(|&other| other == node || self.of(other).is_some_and(|build| build != own))
    }

    /// Whether, besides, some others have the same.
    pub fn is_odd(&self, node: NodeId, runners: &[NodeId]) -> bool {
        let is_shared = |&other: &NodeId| self.of(other).is_some() && !self.is_alone(other, runners);
        self.is_alone(node, runners) && runners.iter().any(is_shared)
    }

    /// Whether it is odd, and may yet prove to differ in its state alone.
    pub fn is_untried(&self, node: NodeId, cell: CellId, runners: &[NodeId]) -> bool {
        self.is_odd(node, runners) && !self.confirmed.contains(&(node, cell)) && !self.misfits.contains_key(&node)
    }

    /// The cells have other numbers in the next program.
    pub fn on_change(&mut self) {
        (self.unconfirmed, self.confirmed) = Default::default();
    }

    fn of(&self, node: NodeId) -> Option<u64> {
        self.told.get(&node).map(|&(_, build)| build)
    }

    /// `subject` names what its program has computed otherwise.
    pub fn blame(&mut self, cx: &mut Context, node: NodeId, subject: String) {
        if let Some(&(process, _)) = self.told.get(&node).filter(|_| !self.misfits.contains_key(&node)) {
            cx.warn("program_differs", format!("node {} has another program, and differs in {subject}", node.to_hex()));
            self.misfits.insert(node, Misfit { node, process, subject });
        }
    }

    pub fn has_misfit(&self, is_up: impl Fn(NodeId) -> bool) -> bool {
        self.misfits.keys().any(|&node| is_up(node))
    }
}

impl Leader {
    pub(in crate::control) fn on_build(
        &mut self,
        cx: &mut Context,
        from: NodeId,
        (process, build): (Incarnation, u64),
        difference: Option<Difference>,
    ) {
        if self.builds.told.insert(from, (process, build)) != Some((process, build)) {
            self.builds.confirmed.retain(|&(node, _)| node != from);
        }
        let mut runners = self.peers.get(from).into_iter().flat_map(|peer| &peer.runners).filter(|it| it.is_paired);
        if runners.any(|it| self.builds.is_untried(from, it.cell, &self.placement.assignments[it.cell as usize]))
            && self.checkpoints.age_us(cx) > PROMISE.base_us
        {
            self.checkpoints.seal(self.sequencer.last);
        }
        self.builds.misfits.retain(|&node, misfit| node != from || misfit.process == process);
        if let Some(Difference { cell, stuck, .. }) = difference.filter(|it| it.epoch == self.program.epoch())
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
        if !self.builds.misfits.is_empty() {
            self.send(cx, from, LeaderMessage::Misfits(self.builds.misfits.values().cloned().collect()));
        }
    }
}
