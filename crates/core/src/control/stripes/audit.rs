//! Before a member leaves, the others read all that they hold: their fragments of stripes, and their log.
//!
//! Rot that no scrub has found yet may be on a minority of the members, and on more than a minority of those that stay.

use crate::context::Context;
use crate::control::members::peers::Peers;
use crate::protocol::message::{LeaderMessage, Message};
use crate::protocol::stripe::{Audited, Listing};
use crate::types::timeout::RETRY;
use crate::types::{Micros, NodeId, Term, Version};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub struct Audit {
    /// All of them were to leave before it began.
    leavers: BTreeSet<NodeId>,
    number: u64,
    ask_us: Micros,
    /// Each with when it came.
    answers: BTreeMap<NodeId, (Audited, Micros)>,
}

/// Version 4 has no such messages.
fn is_unknown(cx: &Context) -> bool {
    cx.bus.version() < Version::FIVE
}

impl Audit {
    /// Begins again for a new leaver, and asks those that have yet to answer.
    pub fn review(&mut self, cx: &mut Context, term: Term, peers: &Peers, leavers: BTreeSet<NodeId>) {
        if !leavers.is_subset(&self.leavers) {
            *self = Self { number: self.number + 1, ..Self::default() };
        }
        self.leavers = leavers;
        if self.leavers.is_empty() || is_unknown(cx) || cx.mono_us() < self.ask_us {
            return;
        }
        self.ask_us = cx.mono_us() + cx.allow(RETRY);
        let has_answered = |id, run| self.answers.get(&id).is_some_and(|(it, _)| it.incarnation == run);
        let owing = Vec::from_iter(peers.up().filter(|(id, it)| !has_answered(*id, it.incarnation)).map(|(id, _)| id));
        if !owing.is_empty() {
            cx.bus.multicast(owing, &Message::FromLeader(term, LeaderMessage::Audit(self.number)));
        }
    }

    pub fn on_answer(&mut self, cx: &Context, from: NodeId, audited: Audited) {
        let is_known = self.answers.get(&from).is_some_and(|(known, _)| known.incarnation == audited.incarnation);
        if audited.number == self.number && !is_known {
            self.answers.insert(from, (audited, cx.mono_us()));
        }
    }

    pub fn is_for(&self, leaver: NodeId) -> bool {
        self.leavers.contains(&leaver)
    }

    /// Whether the listing tells what the node has found.
    pub fn backs_listing(&self, cx: &Context, node: NodeId, listing: &Listing) -> bool {
        let backs = |(it, _): &(Audited, _)| it.incarnation == listing.incarnation && it.serial <= listing.serial;
        is_unknown(cx) || self.answers.get(&node).is_some_and(backs)
    }

    /// The same for the gaps in its last report.
    pub fn backs_report(&self, cx: &Context, peers: &Peers, node: NodeId) -> bool {
        let mut both = self.answers.get(&node).zip(peers.get(node)).into_iter();
        is_unknown(cx)
            || both.any(|((it, came_us), peer)| it.incarnation == peer.incarnation && *came_us < peer.echo_us)
    }
}
