//! Tells a node whose program has changed from a reactor that is not deterministic. Both make one copy differ, but the
//! first must cost no state: `journal/safe-fixes.md`.

use crate::context::Context;
use crate::program::plan::CellId;
use crate::protocol::message::{Misfit, Saving};
use crate::types::roster::Incarnation;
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

    pub fn on_told(&mut self, node: NodeId, process: Incarnation, build: u64) {
        if self.told.insert(node, (process, build)) != Some((process, build)) {
            self.confirmed.retain(|&(confirmed, _)| confirmed != node);
            self.misfits.remove(&node);
        }
    }

    pub fn misfits(&self) -> Vec<Misfit> {
        self.misfits.values().cloned().collect()
    }
}
