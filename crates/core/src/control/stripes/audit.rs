//! Before a member leaves, the others read all that they hold: their fragments of stripes, and their log.
//!
//! Rot that no scrub has found yet may be on a minority of the members, and on more than a minority of those that stay.

use crate::context::Context;
use crate::control::members::peers::Peers;
use crate::protocol::message::{LeaderMessage, Message};
use crate::protocol::stripe::{Audited, Listing};
use crate::types::timeout::RETRY;
use crate::types::{Micros, NodeId, Term};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub struct Audit {
    /// All of them were to leave before it began.
    leavers: BTreeSet<NodeId>,
    pub number: u64,
    ask_us: Micros,
    answers: BTreeMap<NodeId, Audited>,
}

impl Audit {
    /// Begins again for a new leaver, and goes on asking, since a member may restart.
    pub fn review(&mut self, cx: &mut Context, term: Term, peers: &Peers, leavers: BTreeSet<NodeId>) {
        if !leavers.is_subset(&self.leavers) {
            *self = Self { number: self.number + 1, ..Self::default() };
        }
        self.leavers = leavers;
        if self.leavers.is_empty() || cx.mono_us() < self.ask_us {
            return;
        }
        self.ask_us = cx.mono_us() + cx.allow(RETRY);
        cx.bus.multicast(peers.up().map(|(id, _)| id), &Message::FromLeader(term, LeaderMessage::Audit(self.number)));
    }

    pub fn on_answer(&mut self, from: NodeId, audited: Audited) {
        if audited.number == self.number {
            // The first answer's listing is enough, and a later one may still be on its way.
            let first = self.answers.get(&from).filter(|first| first.incarnation == audited.incarnation);
            self.answers
                .insert(from, Audited { serial: first.map_or(audited.serial, |first| first.serial), ..audited });
        }
    }

    pub fn is_for(&self, leaver: NodeId) -> bool {
        self.leavers.contains(&leaver)
    }

    /// Whether the listing tells what the node has found.
    pub fn backs_listing(&self, node: NodeId, listing: &Listing) -> bool {
        let backs = |it: &Audited| it.incarnation == listing.incarnation && it.serial <= listing.serial;
        self.answers.get(&node).is_some_and(backs)
    }
}
