//! Which cluster this node is of, so that its driver can keep other clusters' nodes and clients away.

use super::Node;
use crate::protocol::message::Message;
use crate::types::{ClusterId, NodeId};

pub(super) fn other_cluster(node: &str) -> Message {
    Message::Reject(format!(
        "{node} is of another cluster: check the cluster's name, the data folder and the address to join"
    ))
}

impl Node {
    /// `None` until the node has joined or founded one.
    pub fn cluster_id(&self) -> Option<ClusterId> {
        self.store.roster().map(|roster| ClusterId(roster.cluster))
    }

    pub fn is_member(&self, node: NodeId) -> bool {
        self.store.roster().is_some_and(|roster| roster.member(node).is_some())
    }

    pub(super) fn on_other_cluster(&mut self, node: NodeId) {
        self.on_message(node, other_cluster("a node that this one was told to join"));
    }
}
