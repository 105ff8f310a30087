//! Finds the nodes that are up but ail: they lose much of what they are sent, or get little time on a processor.

use super::pace::Pace;
use super::peers::{Peer, Peers};
use crate::context::Context;
use crate::{Micros, NodeId};
use std::collections::BTreeMap;

/// Symptoms do not matter until a runner, or saving, is this far behind.
const LAG_US: Micros = 300_000;
/// A node gets cells again once it has been well for this long.
const RECOVERY_US: Micros = 5_000_000;

#[derive(Default)]
pub struct Fitness {
    /// When each last ailed.
    ailing: BTreeMap<NodeId, Micros>,
    /// Whether so many links lose beats that the cause is likely to be here.
    pub is_leader_lossy: bool,
}

impl Fitness {
    pub fn ails(&self, node: NodeId) -> bool {
        self.ailing.contains_key(&node)
    }

    /// Returns whether a node has begun to ail.
    pub fn tick(&mut self, cx: &mut Context, peers: &Peers, pace: &Pace, unsaved_us: Micros) -> bool {
        self.ailing.retain(|_, ailed_us| cx.since(*ailed_us) < RECOVERY_US);
        let lags = |peer: &Peer| peer.runners.iter().any(|runner| pace.lag_us(cx, runner.wave) > LAG_US);
        let lossy = peers.all().filter(|(_, peer)| peer.symptoms.is_lossy() && cx.since(peer.heard_us) < RECOVERY_US);
        let (lossy, up) = (lossy.count(), peers.up().count());
        self.is_leader_lossy =
            lossy >= 2 && 2 * lossy > up && (unsaved_us > LAG_US || peers.up().any(|(_, peer)| lags(peer)));

        let unwell = || peers.up().filter(|(_, peer)| peer.symptoms.is_lossy() || peer.symptoms.is_sluggish());
        // If most are unwell, there is no better place for their cells.
        if 2 * unwell().count() > up {
            return false;
        }
        let before = self.ailing.len();
        for (node, peer) in unwell() {
            if self.ails(node) || lags(peer) {
                self.ailing.insert(node, cx.mono_us());
            }
        }
        let has_grown = self.ailing.len() > before;
        if has_grown {
            cx.debug("node_ailing", format!("{} in all", self.ailing.len()));
        }
        has_grown
    }
}
