//! Finds a route to each peer whose path is stalled.
//!
//! The node asks third nodes, in one packet each, for all the peers that it seeks. A third node probes its own path to
//! such a peer, once for all who ask, and offers that path when it is acknowledged. So a slow peer gets no more than one
//! probe from each node, and routes of any length grow from those that work.
//!
//! On busy machines all paths stall at once, and searches would stall more. So in a large cluster each node has a budget
//! for its own searches and those of others, which it earns only while its processor has time to spare.
//! In a sparse mesh, only a stall that lasts sets off a search, and only between nodes that are well.

use super::Transport;
use crate::net::packet::Kind;
use crate::net::path::{STALL, Via};
use crate::net::{LINKS_MAX, dials_each};
use crate::types::timeout::{BURST_US, MEMORY_US, TICK_US};
use crate::types::{Micros, NodeId};
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use std::collections::BTreeSet;
use std::mem::take;

/// When a hub of a large cluster is late, all its peers search at once. So each begins with this many third nodes.
const FIRST_THIRDS: usize = 2;
/// A tick that is on time earns one for each connection that the node may open at a time.
const PACKET_PRICE: usize = 8;
const DIAL_PRICE: usize = 64;

#[derive(Default)]
pub(super) struct SearchBudget {
    spent: usize,
}

impl SearchBudget {
    pub fn tick(&mut self, members: usize, overslept_us: Micros) {
        if overslept_us < BURST_US {
            self.spent = self.spent.saturating_sub(dials_each(members));
        }
    }

    fn pay(&mut self, members: usize, price: usize) -> bool {
        let is_covered = self.spent + price <= dials_each(members) * (MEMORY_US / TICK_US) as usize;
        self.spent += if is_covered { price } else { 0 };
        is_covered
    }
}

impl Transport {
    /// `due` has each stalled path whose turn has come, and how often it has. The others are sought along with those.
    pub(super) fn search(&mut self, due: &[(NodeId, u32)], now_us: Micros, rng: &mut impl Rng) {
        let is_sparse = self.is_sparse();
        let repeats = due.iter().filter(|&&(peer, _)| self.may_blame_link(peer)).filter_map(|&(peer, repeats)| {
            repeats.checked_sub(u32::from(is_sparse && ![Some(peer), Some(self.me)].contains(&self.leader)))
        });
        let Some((least, most)) = repeats.clone().min().zip(repeats.max()) else { return };
        let is_large = self.members.len() > LINKS_MAX;
        if least > 0 && now_us < self.searched_us + (STALL.base_us << if is_large { least.min(4) - 1 } else { 0 }) {
            return;
        }
        self.searched_us = now_us;
        let sought =
            self.sessions.iter().filter(|&(&peer, session)| session.needs_route() && self.may_blame_link(peer));
        let sought = sought.map(|(&peer, _)| peer).choose_multiple(rng, LINKS_MAX);
        let count = if is_large { FIRST_THIRDS << (2 * most.min(2)) } else { LINKS_MAX };
        let is_spared = |node| is_sparse && (self.leader == Some(node) || self.unwell.contains(&node));
        let may_carry = |&node: &NodeId| node != self.me && !self.is_stalled(node) && !is_spared(node);
        // Its own peers cost no dial, and others are asked only if those do not help.
        let own = Vec::from_iter(self.sessions.keys().copied().filter(|it| is_sparse && most < 2 && may_carry(it)));
        let candidates = if own.is_empty() { &self.members } else { &own };
        let drawn = candidates.choose_multiple(rng, 2 * LINKS_MAX).copied().filter(may_carry).take(count);
        // Where few links cross a cut, those that other detours use are the likeliest.
        let proven = self.sessions.values().filter_map(|session| session.path.via.first().copied());
        // Every node that is up reaches the leader, which a large cluster spares if it can.
        let last_resort = self.leader.filter(|_| most > 0);
        let (thirds, mut seen) = (proven.chain(last_resort).filter(may_carry).take(LINKS_MAX), BTreeSet::new());
        for third in Vec::from_iter(thirds.chain(drawn).filter(|&third| seen.insert(third))) {
            // There is only one leader, and all wait for it.
            if self.leader == Some(self.me) || self.may_call(third) {
                self.signal(third, &self.via(third), Kind::Seek(sought.clone()));
            }
        }
    }

    /// Whether the budget covers a packet to this node, in which case it is charged.
    fn may_call(&mut self, node: NodeId) -> bool {
        let price = if self.sessions.contains_key(&node) { PACKET_PRICE } else { DIAL_PRICE };
        self.members.len() <= LINKS_MAX || self.search_budget.pay(self.members.len(), price)
    }

    pub(super) fn on_seek(&mut self, from: NodeId, via: &Via, mut peers: Vec<NodeId>, now_us: Micros) {
        peers.truncate(LINKS_MAX);
        // Each third node spends its budget on other peers.
        peers.sort_unstable_by_key(|peer| peer.0 ^ self.me.0);
        for peer in peers {
            if peer == self.me || self.directory.address(peer).is_none() || !self.may_blame_link(peer) {
                continue;
            }
            let is_owed = self.sessions.get(&peer).is_some_and(|session| session.path.is_owed());
            if !is_owed && !self.may_call(peer) {
                continue;
            }
            let session = self.session(peer, now_us);
            session.seekers.insert(from, via.clone());
            if !is_owed {
                session.path.on_sent(now_us);
                self.probe(peer);
            }
        }
    }

    /// The peer has just acknowledged something.
    pub(super) fn offer(&mut self, peer: NodeId) {
        let seekers = self.sessions.get_mut(&peer).map(|session| take(&mut session.seekers));
        for (seeker, via) in seekers.into_iter().flatten() {
            self.signal(seeker, &via, Kind::Offer { peer, via: self.via(peer) });
        }
    }

    /// `whole` is the route to the third node, that node, and its own route to the peer.
    pub(super) fn on_offer(&mut self, peer: NodeId, whole: impl Iterator<Item = NodeId>) {
        let mut via = vec![];
        // Loops are cut out.
        for node in whole.take_while(|&node| node != peer) {
            via.truncate(if node == self.me { 0 } else { via.iter().take_while(|&&hop| hop != node).count() });
            via.extend((node != self.me).then_some(node));
        }
        self.sessions.get_mut(&peer).into_iter().for_each(|session| session.path.on_found(&via));
    }
}
