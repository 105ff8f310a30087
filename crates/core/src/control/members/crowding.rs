//! The symptoms that a load of writes explains. Whoever took over from a node that carries it would fare no better, and
//! a narrower code would only add to it.

use crate::health::Symptoms;
use crate::types::NodeId;

/// The nodes that take in more batches than they can hand on: the leader, or most shards' runners.
#[derive(Default)]
pub struct Crowding(pub Vec<NodeId>);

impl Crowding {
    /// Their timers are late, and all links to them are slow.
    pub fn excuse(&self, node: NodeId, symptoms: Symptoms) -> Symptoms {
        match self.0.is_empty() {
            true => symptoms,
            false if self.0.contains(&node) => symptoms.with_sound_links().with_punctual_timers(),
            false => symptoms.with_sound_links(),
        }
    }
}
