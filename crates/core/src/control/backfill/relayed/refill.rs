//! Sends nodes what a backfill has cut for them, a burst at a time, as fast as their links and disks take it beside
//! the live waves.

use crate::context::Context;
use crate::control::members::peers::Peers;
use crate::control::sequencing::replicator::{Recipients, Replicator};
use crate::protocol::backfill::Portion;
use crate::protocol::blob::BlobFragment;
use crate::protocol::fragment::Fragment;
use crate::protocol::message::{LeaderMessage, Message};
use crate::types::timeout::{ACK_DELAY_US, BURST_US, OVERDUE};
use crate::types::{Class, Micros, NodeId};
use std::collections::{BTreeMap, VecDeque};

/// A burst's bytes, for all nodes together, are at least this and at most this rate for a span. They double while it
/// takes less than a span longer than a live block, and halve if it takes two.
const BURST_BYTES_MIN: usize = 256 << 10;
const BURST_BYTES_PER_US_MAX: usize = 84;
/// The least starts from this, and falls to it again on a link that is slow to carry a burst. Heartbeats wait behind each.
const SLOW_LINK_BYTES: usize = 16 << 10;

#[derive(Default)]
pub struct Refill {
    queue: VecDeque<Portion>,
    queued_bytes: usize,
    burst_bytes: usize,
    least_bytes: usize,
    burst: Option<RefillBurst>,
    resume_us: Micros,
}

struct RefillBurst {
    /// It is also when the burst was sent.
    attempt: u64,
    nodes: Vec<NodeId>,
    is_full: bool,
    has_clogged: bool,
}

/// One burst is under way at a time, so on far links it must fill a round trip.
fn span_us(peers: &Peers) -> Micros {
    peers.round_trip_max_us().max(BURST_US)
}

fn burst_bytes_max(peers: &Peers) -> usize {
    span_us(peers) as usize * BURST_BYTES_PER_US_MAX
}

impl Refill {
    pub fn push(&mut self, portions: Vec<Portion>) {
        self.queued_bytes += portions.iter().map(Portion::weight).sum::<usize>();
        self.queue.extend(portions);
    }

    pub fn is_hungry(&self, peers: &Peers) -> bool {
        self.queued_bytes < burst_bytes_max(peers)
    }

    pub fn is_done(&self) -> bool {
        self.queue.is_empty() && self.burst.is_none()
    }

    pub fn deadline_us(&self) -> Micros {
        if self.queue.is_empty() || self.burst.is_some() { Micros::MAX } else { self.resume_us }
    }

    pub fn flush(&mut self, cx: &mut Context, audience: Recipients, replicator: &mut Replicator) {
        if self.is_done() {
            return;
        }
        let usual_us = replicator.latency_us.max(audience.peers.round_trip_max_us());
        let carried_us = 3 * span_us(audience.peers) + ACK_DELAY_US;
        if let Some(burst) = self.burst.as_mut().filter(|burst| cx.since(burst.attempt) > carried_us) {
            let clogged = burst.nodes.iter().filter(|&&node| cx.bus.net.is_sending(node, Class::Bulk, burst.attempt));
            burst.has_clogged |= clogged.count() > burst.nodes.len() / 4;
        }
        if let Some(RefillBurst { attempt, is_full, has_clogged, .. }) =
            self.burst.take_if(|it| it.is_over(cx, audience))
        {
            self.least_bytes = if has_clogged { self.least_bytes / 2 } else { self.least_bytes << u8::from(is_full) };
            let delay_us = cx.since(attempt).saturating_sub(usual_us);
            if delay_us > 2 * span_us(audience.peers) {
                self.burst_bytes /= 2;
            } else if delay_us < span_us(audience.peers) && is_full {
                self.burst_bytes *= 2;
            }
            // Whatever held it up is left to the live waves for as long again.
            self.resume_us = cx.mono_us() + delay_us;
        }
        if cx.mono_us() >= self.deadline_us() {
            match replicator.waiting_us(cx) > 2 * usual_us + BURST_US {
                true => self.resume_us = cx.mono_us() + BURST_US,
                false => self.send(cx, audience, replicator.next_attempt(cx)),
            }
        }
    }

    fn send(&mut self, cx: &mut Context, audience: Recipients, attempt: u64) {
        self.least_bytes = self.least_bytes.clamp(SLOW_LINK_BYTES, BURST_BYTES_MIN);
        self.burst_bytes = self.burst_bytes.clamp(self.least_bytes, burst_bytes_max(audience.peers));
        let (mut bytes, mut by_node) = (0, BTreeMap::<NodeId, (Vec<Fragment>, Vec<BlobFragment>)>::new());
        while let Some(portion) = self.queue.pop_front_if(|_| bytes < self.burst_bytes) {
            bytes += portion.weight();
            if audience.peers.is_up(portion.node) {
                let (fragments, blob_fragments) = by_node.entry(portion.node).or_default();
                fragments.push(portion.fragment);
                blob_fragments.extend(portion.blob_fragments);
            }
        }
        self.queued_bytes -= bytes;
        let (nodes, is_full) = (by_node.keys().copied().collect(), bytes >= self.burst_bytes);
        self.burst = Some(RefillBurst { attempt, nodes, is_full, has_clogged: false });
        for (node, (fragments, blob_fragments)) in by_node {
            let refill =
                Message::FromLeader(audience.term, LeaderMessage::Refill { fragments, blob_fragments, attempt });
            cx.send(node, refill);
        }
    }
}

impl RefillBurst {
    /// What was lost on the way stays a gap, for the next sweep.
    fn is_over(&self, cx: &Context, audience: Recipients) -> bool {
        let peers = self.nodes.iter().filter_map(|&node| audience.peers.get(node));
        let awaited = peers.filter(|peer| peer.is_up() && peer.synced_attempt < self.attempt).count();
        awaited <= self.nodes.len() / 4 || cx.is_past(self.attempt, OVERDUE)
    }
}
