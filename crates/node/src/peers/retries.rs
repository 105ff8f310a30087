//! Limits the dials that follow a failed or stuck connection.
//!
//! When a machine of a large cluster falls behind, hundreds of its connections stick at once. To dial them all again and
//! again keeps it behind, also once the load has gone.

use super::DIAL_TIMEOUT_US;
use std::collections::BTreeMap;
use wavefront_core::{Micros, NodeId};

/// So no node of a small cluster ever waits.
const UNANSWERED_MAX: usize = 32;

/// The peers that have yet to answer such a dial, and when it is given up.
#[derive(Default)]
pub struct Retries(BTreeMap<NodeId, Micros>);

impl Retries {
    pub fn admit(&mut self, peer: NodeId, now: Micros) -> bool {
        self.0.retain(|_, until| now < *until);
        if self.0.len() < UNANSWERED_MAX {
            self.0.entry(peer).or_insert(now + DIAL_TIMEOUT_US);
        }
        self.0.contains_key(&peer)
    }

    pub fn end(&mut self, peer: NodeId) {
        self.0.remove(&peer);
    }
}
