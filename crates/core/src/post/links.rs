//! Numbers the packets to each peer, so that a node can tell which links lose some, and whether the fault is its own.

use crate::symptoms::Losses;
use crate::{Micros, NodeId};
use rustc_hash::FxHashMap;

/// A link that has brought nothing new for this long is judged afresh. Its peer may have restarted.
const STALE_US: Micros = 1_500_000;

#[derive(Default)]
pub struct Links {
    sent: FxHashMap<NodeId, u64>,
    /// Each with when its latest packet came.
    heard: FxHashMap<NodeId, (Losses, Micros)>,
    /// When something last came from each through another node.
    relayed: FxHashMap<NodeId, Micros>,
}

impl Links {
    pub fn next_serial(&mut self, to: NodeId) -> u64 {
        let sent = self.sent.entry(to).or_default();
        *sent += 1;
        *sent
    }

    pub fn on_packet(&mut self, from: NodeId, serial: u64, now_us: Micros) {
        let (losses, heard_us) = self.heard.entry(from).or_insert((Losses::after(serial), now_us));
        if losses.on_serial(serial) {
            *heard_us = now_us;
        }
    }

    pub fn on_relayed(&mut self, from: NodeId, now_us: Micros) {
        self.relayed.insert(from, now_us);
    }

    pub fn tick(&mut self, now_us: Micros) {
        self.relayed.retain(|_, heard_us| now_us < *heard_us + STALE_US);
        self.heard.retain(|_, (_, heard_us)| now_us < *heard_us + STALE_US);
    }

    pub fn is_silent(&self, peer: NodeId) -> bool {
        !self.heard.contains_key(&peer) && !self.relayed.contains_key(&peer)
    }

    pub fn is_lossy(&self, peer: NodeId) -> bool {
        self.heard.get(&peer).is_some_and(|(losses, _)| losses.is_lossy())
    }

    pub fn is_any_lossy(&self) -> bool {
        self.heard.values().any(|(losses, _)| losses.is_lossy())
    }

    pub fn is_to_blame(&self, peer: NodeId) -> bool {
        self.is_lossy(peer) && !self.are_lossy()
    }

    /// Whether so many links are lossy that the fault must be at this end.
    pub fn are_lossy(&self) -> bool {
        let lossy = self.heard.values().filter(|(losses, _)| losses.is_lossy()).count();
        lossy >= 2 && 3 * lossy > 2 * self.heard.len()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Four peers, of which the first `lossy` get only every third packet through.
    fn links_with(lossy: usize) -> Links {
        let mut links = Links::default();
        for (place, peer) in ["a", "b", "c", "d"].into_iter().enumerate() {
            for serial in (1..20).step_by(if place < lossy { 3 } else { 1 }) {
                links.on_packet(NodeId::of(peer), serial, 0);
            }
        }
        links
    }

    #[test]
    fn a_lossy_minority_is_not_taken_for_a_fault_of_this_node() {
        let links = links_with(2);
        assert!(links.is_lossy(NodeId::of("a")) && !links.is_lossy(NodeId::of("d")) && !links.are_lossy());
        assert!(links_with(3).are_lossy());
    }

    #[test]
    fn a_restarted_peer_is_judged_afresh() {
        let (mut links, peer) = (links_with(1), NodeId::of("a"));
        links.on_packet(peer, 1, STALE_US - 1);
        links.tick(STALE_US);
        links.on_packet(peer, 2, STALE_US);
        assert!(!links.is_lossy(peer));
    }
}
