//! Finds the nodes that are up but ail: they lose much of what they are sent, or get little time on a processor.

use super::pace::Pace;
use super::peers::{Peer, Peers};
use crate::context::Context;
use crate::log::roster::{Member, Roster, Standing};
use crate::symptoms::{SLUGGISH_US, Symptoms};
use crate::timeout::Timeout;
use crate::{Micros, NodeId};
use std::collections::BTreeMap;

/// Symptoms do not matter until a runner, or saving, is this far behind.
const LAG: Timeout = Timeout::one_way(300_000);
const HEAD_LAG: Timeout = Timeout::round_trip(1_000_000);
/// A leader resigns once it has crawled for this long.
const CRAWLING_US: Micros = 500_000;
/// Unless it never kept up for this many ticks: then it is overloaded, and so would its heir be.
const PROVEN_TICKS: u32 = 10;
/// A node gets cells again once it has been well for this long.
const RECOVERY_US: Micros = 5_000_000;

#[derive(Default)]
pub struct Fitness {
    /// When each last ailed.
    ailing: BTreeMap<NodeId, Micros>,
    /// When the leader itself last did not crawl, and in how many ticks.
    brisk_us: Micros,
    brisk_ticks: u32,
    /// Its own, which a report would bring only a tick later.
    symptoms: Symptoms,
    /// Why the leader should make way, if it should.
    pub own_ailment: Option<&'static str>,
}

/// Whether every quorum needs a lossy link of the leader, while the others could form one among themselves.
fn others_are_better_linked(cx: &Context, roster: &Roster, peers: &Peers) -> bool {
    let has_quorum = |test: &dyn Fn(NodeId, &Peer) -> bool| {
        let passes = |node| peers.get(node).is_some_and(|peer| test(node, peer));
        roster.spare(|_, member| peers.counts(member) && passes(member.id)).is_some()
    };
    !has_quorum(&|_, peer| !peer.symptoms.is_lossy() && !peer.is_quiet)
        && has_quorum(&|node, peer| node != cx.me && !peer.symptoms.has_lossy_links)
}

/// On a starved machine the leader is the worst off, since it has the most to do. So would its heir be.
fn crawls(own: Symptoms, peers: &Peers) -> bool {
    let brisk = peers.up().filter(|(_, peer)| own.crawls_beside(&peer.symptoms)).count();
    2 * brisk > peers.up().count()
}

impl Fitness {
    /// Starts from what this node saw of its links while it followed.
    pub fn at_takeover(cx: &Context, peers: &Peers) -> Self {
        let ailing =
            peers.all().filter(|&(node, _)| cx.post.links.is_to_blame(node)).map(|(node, _)| (node, cx.mono_us()));
        Self { ailing: ailing.collect(), ..Self::default() }
    }

    /// A node that was sluggish before it led is not so because it leads.
    pub fn recall(&mut self, cx: &Context, before: Symptoms) {
        self.symptoms = before;
        if before.is_sluggish() {
            (self.brisk_us, self.brisk_ticks) = (cx.mono_us(), PROVEN_TICKS);
        }
    }

    /// Returns whether the node has begun to ail. Unless the leader's own blocks are prompt, it is not to blame.
    pub fn on_stranded(&mut self, cx: &mut Context, node: NodeId, unsaved_us: Micros) -> bool {
        let is_new = unsaved_us < LAG.base_us && self.ailing.insert(node, cx.mono_us()).is_none();
        if is_new {
            cx.debug("head_stranded", String::new());
        }
        is_new
    }

    /// A head that cannot keep up answers no writer, however current its twin is. Returns whether one has begun to ail.
    pub fn watch_heads(
        &mut self,
        cx: &mut Context,
        peers: &Peers,
        pace: &Pace,
        seats: &[Vec<NodeId>],
        first_intake: usize,
    ) -> bool {
        let mut has_grown = false;
        for (cell, seats) in (0..).zip(seats).skip(first_intake) {
            let lag_us = |node: NodeId| peers.runner(node, cell).map(|runner| pace.lag_us(cx, runner.wave));
            let [head, twins @ ..] = &seats[..] else { continue };
            let is_busy = peers.runner(*head, cell).is_some_and(|runner| runner.backlog > 0);
            let is_current = |&twin: &NodeId| lag_us(twin).is_some_and(|lag_us| lag_us < cx.allow(LAG));
            if is_busy
                && lag_us(*head) > Some(cx.allow(HEAD_LAG))
                && twins.iter().any(is_current)
                && self.ailing.insert(*head, cx.mono_us()).is_none()
            {
                cx.debug("head_outrun", String::new());
                has_grown = true;
            }
        }
        has_grown
    }

    pub fn ailing(&self) -> impl Iterator<Item = NodeId> {
        self.ailing.keys().copied()
    }

    pub fn ails(&self, node: NodeId) -> bool {
        self.ailing.contains_key(&node)
    }

    /// The mean of a node that ticks rarely rises slowly, so a crawl is timed from its first late tick.
    pub fn time_tick(&mut self, cx: &Context, peers: &Peers, overslept_us: Micros) {
        self.symptoms.on_tick(overslept_us);
        if overslept_us < SLUGGISH_US && !crawls(self.symptoms, peers) {
            (self.brisk_us, self.brisk_ticks) = (cx.mono_us(), self.brisk_ticks.saturating_add(1));
        }
    }

    /// Returns whether a node has begun to ail.
    pub fn tick(&mut self, cx: &mut Context, roster: &Roster, peers: &Peers, pace: &Pace, unsaved_us: Micros) -> bool {
        self.ailing.retain(|_, ailed_us| cx.since(*ailed_us) < RECOVERY_US);
        let lags = |peer: &Peer| peer.runners.iter().any(|runner| pace.lag_us(cx, runner.wave) > cx.allow(LAG));
        let lossy = peers.all().filter(|(_, peer)| peer.symptoms.is_lossy() && cx.since(peer.heard_us) < RECOVERY_US);
        let (lossy, up) = (lossy.count(), peers.up().count());
        let is_lagging = || unsaved_us > LAG.base_us || peers.up().any(|(_, peer)| lags(peer));
        let is_own_fault = cx.post.links.are_lossy();
        if (is_own_fault || (lossy >= 2 && 2 * lossy > up)) && is_lagging() {
            self.own_ailment = Some("most of its links lose much of what is sent");
        }
        if lossy >= 2 && others_are_better_linked(cx, roster, peers) && is_lagging() {
            self.own_ailment = Some("it reaches a majority only over links that lose much of what is sent");
        }

        let is_unwell = |&(node, peer): &(NodeId, &Peer)| {
            peer.symptoms.is_lossy() || peer.symptoms.is_sluggish() || cx.post.links.is_lossy(node)
        };
        let unwell = || peers.up().filter(is_unwell);
        // If most are unwell, there is no better place for their cells.
        if is_own_fault || 2 * unwell().count() > up {
            return false;
        }
        let has_heirs = || {
            let is_heir = |member: &Member| member.id != cx.me && member.standing == Standing::Voter;
            roster.spare(|_, member| is_heir(member) && peers.counts(member)).is_some()
        };
        if self.brisk_ticks >= PROVEN_TICKS
            && cx.since(self.brisk_us) > CRAWLING_US
            && crawls(self.symptoms, peers)
            && is_lagging()
            && has_heirs()
        {
            self.own_ailment = Some("it runs far slower than the others");
        }
        let before = self.ailing.len();
        for (node, peer) in unwell() {
            // One without cells is kept from getting any, which costs nothing.
            if self.ails(node) || lags(peer) || peer.runners.is_empty() {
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
