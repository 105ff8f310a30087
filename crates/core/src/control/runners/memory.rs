//! What the cluster does when nodes run out of memory.

use crate::control::members::peers::Peers;
use crate::types::{Memory, NodeId};
use std::collections::BTreeMap;

/// The nodes that are up and short of memory.
pub fn shortages(peers: &Peers) -> BTreeMap<NodeId, Memory> {
    let levels = peers.up().map(|(node, peer)| (node, peer.symptoms.memory));
    levels.filter(|&(_, level)| level > Memory::Ample).collect()
}

/// Whether the cells of nodes that are out of memory move to the others. They do only if a minority is, and none is
/// low. If all have filled up alike, moving would only end those that took the cells.
pub fn can_relieve(peers: &Peers) -> bool {
    let shortages = shortages(peers);
    shortages.values().all(|&level| level == Memory::Exhausted) && 2 * shortages.len() < peers.up().count()
}

/// Whether further writes might end a node.
pub fn refuses_writes(peers: &Peers, assignments: &[Vec<NodeId>]) -> bool {
    let is_exhausted = |&node: &NodeId| peers.get(node).is_some_and(|peer| peer.symptoms.memory == Memory::Exhausted);
    assignments.iter().flatten().any(is_exhausted) && !can_relieve(peers)
}
