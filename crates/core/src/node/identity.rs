//! Which cluster this node is of, so that its driver can keep other clusters' nodes and clients away.

use super::Node;
use crate::context::Output;
use crate::types::{ClusterId, NodeId};

pub(super) fn other_cluster(node: &str) -> String {
    format!("{node} is of another cluster: check the cluster's name, the data folder and the address to join")
}

impl Node {
    /// `None` until the node has joined or founded one.
    pub fn cluster_id(&self) -> Option<ClusterId> {
        self.store.roster().map(|roster| ClusterId(roster.cluster))
    }

    pub fn is_member(&self, node: NodeId) -> bool {
        self.store.roster().is_some_and(|roster| roster.member(node).is_some())
    }

    /// An address may pass to a stranger at any time. That ends only a node that is left with no way to its cluster.
    pub(super) fn on_other_cluster(&mut self, node: NodeId, cause: String) {
        if !self.join.contains(&node) || !self.strangers.insert(node) {
            return;
        }
        let is_called = self.store.roster().is_some() || self.store.lost_tie().is_some_and(|tie| !tie.is_alone);
        match is_called || self.follower.leader.is_some() || self.join.iter().any(|it| !self.strangers.contains(it)) {
            true => self.cx.warn("other_cluster", cause),
            false => self.cx.output(Output::Halt(Err(cause))),
        }
    }
}
