//! Finds the nodes that are up but ail: they lose much of what they are sent, or get little time on a processor.

use super::pace::Pace;
use super::peers::{Peer, Peers};
use crate::context::Context;
use crate::plan::CellId;
use crate::timeout::Timeout;
use crate::{Micros, NodeId};
use std::collections::BTreeMap;

/// Symptoms do not matter until a runner, or saving, is this far behind.
pub const LAG: Timeout = Timeout::one_way(300_000);
const HEAD_LAG: Timeout = Timeout::round_trip(1_000_000);
/// A node gets cells again once it has been well for this long.
pub const RECOVERY_US: Micros = 5_000_000;

pub struct Fitness {
    /// When each last ailed.
    ailing: BTreeMap<NodeId, Micros>,
}

pub fn lags(cx: &Context, pace: &Pace, peer: &Peer) -> bool {
    peer.runners.iter().any(|runner| pace.lag_us(cx, runner.wave) > cx.allow(LAG))
}

fn has_symptoms(cx: &Context, node: NodeId, peer: &Peer) -> bool {
    peer.symptoms.is_lossy() || peer.symptoms.is_sluggish() || cx.post.links.is_lossy(node)
}

/// Whether symptoms single nodes out. If most have some, there is no better place for their cells.
pub fn are_symptoms_rare(cx: &Context, peers: &Peers) -> bool {
    let unwell = peers.up().filter(|&(node, peer)| has_symptoms(cx, node, peer)).count();
    !cx.post.links.are_lossy() && 2 * unwell <= peers.up().count()
}

/// The intake's head, if it cannot keep up with a twin. It then answers no writer.
fn outrun_head(cx: &Context, peers: &Peers, pace: &Pace, intake: CellId, seats: &[NodeId]) -> Option<NodeId> {
    let (&head, twins) = seats.split_first()?;
    let is_current = |&twin| peers.runner(twin, intake).is_some_and(|it| pace.lag_us(cx, it.wave) < cx.allow(LAG));
    let runner = peers.runner(head, intake)?;
    (runner.backlog > 0 && pace.lag_us(cx, runner.wave) > cx.allow(HEAD_LAG) && twins.iter().any(is_current))
        .then_some(head)
}

impl Fitness {
    /// Starts from what this node saw of its links while it followed.
    pub fn at_takeover(cx: &Context, peers: &Peers) -> Self {
        let ailing =
            peers.all().filter(|&(node, _)| cx.post.links.is_to_blame(node)).map(|(node, _)| (node, cx.mono_us()));
        Self { ailing: ailing.collect() }
    }

    pub fn ailing(&self) -> impl Iterator<Item = NodeId> {
        self.ailing.keys().copied()
    }

    pub fn ails(&self, node: NodeId) -> bool {
        self.ailing.contains_key(&node)
    }

    pub fn is_well(&self, cx: &Context, peers: &Peers, node: NodeId) -> bool {
        !self.ails(node) && peers.get(node).is_some_and(|peer| !has_symptoms(cx, node, peer))
    }

    /// A head says that it cannot save its parcels. Unless the leader's own blocks are prompt, it is not to blame.
    pub fn on_stranded(&mut self, cx: &mut Context, peers: &mut Peers, head: NodeId, unsaved_us: Micros) {
        if unsaved_us < LAG.base_us {
            self.blame(cx, peers, head, "head_stranded");
        }
    }

    pub fn tick(&mut self, cx: &mut Context, peers: &mut Peers, pace: &Pace, seats: &[Vec<NodeId>], cells: usize) {
        self.ailing.retain(|_, ailed_us| cx.since(*ailed_us) < RECOVERY_US);
        if peers.are_loading(cx) {
            return;
        }
        let mut found = vec![];
        if are_symptoms_rare(cx, peers) {
            // One without cells is kept from getting any, which costs nothing.
            let ails = |&(node, peer): &(NodeId, &Peer)| {
                has_symptoms(cx, node, peer) && (self.ails(node) || lags(cx, pace, peer) || peer.runners.is_empty())
            };
            found.extend(peers.up().filter(ails).map(|(node, _)| (node, "node_ailing")));
        }
        for (intake, seats) in (0..).zip(seats).skip(cells) {
            found.extend(outrun_head(cx, peers, pace, intake, seats).map(|head| (head, "head_outrun")));
        }
        found.into_iter().for_each(|(node, event)| self.blame(cx, peers, node, event));
    }

    fn blame(&mut self, cx: &mut Context, peers: &mut Peers, node: NodeId, event: &'static str) {
        if self.ailing.insert(node, cx.mono_us()).is_none() {
            cx.debug(event, format!("{} in all", self.ailing.len()));
            peers.has_changed = true;
        }
    }
}
