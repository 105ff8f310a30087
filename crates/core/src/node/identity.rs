//! Which cluster this node is of, so that its driver can keep other clusters' nodes and clients away.

use super::Node;
use crate::context::Output;
use crate::protocol::message::Hello;
use crate::types::{ClusterId, NodeId};

pub(super) fn other_cluster(node: &str) -> String {
    format!(
        "{node} is of another cluster: check the cluster's name, the data folder, its anchor and the address to join"
    )
}

impl Node {
    /// `None` until the node has joined or founded one.
    pub fn cluster_id(&self) -> Option<ClusterId> {
        self.store.roster().map(|roster| ClusterId(roster.cluster))
    }

    pub fn is_member(&self, node: NodeId) -> bool {
        self.store.roster().is_some_and(|roster| roster.member(node).is_some())
    }

    /// The cluster that still counts this node as a member, by the anchor beside its emptied folder.
    pub(super) fn lost_cluster(&self) -> Option<u64> {
        self.store.lost_tie().filter(|tie| !tie.is_alone).map(|tie| tie.cluster)
    }

    /// Whether it is another cluster's member that has lost its folder. A restore takes such nodes in at its founding.
    pub(super) fn is_stray(&self, hello: &Hello) -> bool {
        let is_of_another = hello.lost_cluster.zip(self.cluster_id()).is_some_and(|(its, own)| its != own.0);
        is_of_another && !self.is_member(NodeId::of(&hello.profile.address))
    }

    /// An address may pass to a stranger at any time. That ends only a node that is left with no way to its cluster.
    pub(super) fn on_other_cluster(&mut self, node: NodeId, cause: String) {
        if !self.join.contains(&node) || !self.strangers.insert(node) {
            return;
        }
        let is_called = self.store.roster().is_some() || self.lost_cluster().is_some();
        match is_called || self.follower.leader.is_some() || self.join.iter().any(|it| !self.strangers.contains(it)) {
            true => self.cx.warn("other_cluster", cause),
            false => self.cx.output(Output::Halt(Err(cause))),
        }
    }
}
