//! Every reason for which a leader makes way for another.

use super::Leader;
use super::fitness::{self, LAG, RECOVERY_US};
use super::peers::{Peer, Peers};
use crate::context::Context;
use crate::log::roster::{Member, Role, Standing};
use crate::symptoms::{SLUGGISH_US, Symptoms};
use crate::timeout::Timeout;
use crate::{Micros, NodeId};

/// A leader that cannot save a block for this long may itself be the cause.
const STALL: Timeout = Timeout::round_trip(900_000);
/// A leader resigns once it has crawled for this long.
const CRAWLING_US: Micros = 500_000;
/// Unless it never kept up for this many ticks: then it is overloaded, and so would its heir be.
const PROVEN_TICKS: u32 = 10;

/// How promptly the leader's own timers run.
#[derive(Default)]
pub struct Pulse {
    /// When it last did not crawl, and in how many ticks.
    brisk_us: Micros,
    brisk_ticks: u32,
    /// A report would bring them only a tick later.
    symptoms: Symptoms,
}

impl Pulse {
    /// A node that was sluggish before it led is not so because it leads.
    pub fn after(cx: &Context, symptoms: Symptoms) -> Self {
        let (brisk_us, brisk_ticks) = if symptoms.is_sluggish() { (cx.mono_us(), PROVEN_TICKS) } else { (0, 0) };
        Self { brisk_us, brisk_ticks, symptoms }
    }

    /// The mean of a node that ticks rarely rises slowly, so a crawl is timed from its first late tick.
    pub fn tick(&mut self, cx: &Context, peers: &Peers, overslept_us: Micros) {
        self.symptoms.on_tick(overslept_us);
        if overslept_us < SLUGGISH_US && !self.crawls(peers) {
            (self.brisk_us, self.brisk_ticks) = (cx.mono_us(), self.brisk_ticks.saturating_add(1));
        }
    }

    /// On a starved machine the leader is the worst off, since it has the most to do. So would its heir be.
    fn crawls(&self, peers: &Peers) -> bool {
        let brisk = peers.up().filter(|(_, peer)| self.symptoms.crawls_beside(&peer.symptoms)).count();
        2 * brisk > peers.up().count()
    }

    fn has_long_crawled(&self, cx: &Context, peers: &Peers) -> bool {
        self.brisk_ticks >= PROVEN_TICKS && cx.since(self.brisk_us) > CRAWLING_US && self.crawls(peers)
    }
}

impl Leader {
    /// Looks at every member, so it is called only on a tick or when the members have changed.
    pub(super) fn review_office(&mut self, cx: &Context) {
        if !self.has_quorum(|_, _| true) {
            self.reason_to_resign = Some("too few nodes that count are in reach");
        } else if self.is_drained(cx) {
            self.reason_to_resign.get_or_insert("this node is draining");
        }
    }

    /// An ailment matters only while waves are late.
    pub(super) fn review_own_health(&mut self, cx: &Context) {
        let is_lagging = self.saver.waiting_us(cx) > LAG.base_us
            || self.peers.up().any(|(_, peer)| fitness::lags(cx, &self.pace, peer));
        if is_lagging && !self.peers.are_loading(cx) {
            self.reason_to_resign = self.own_ailment(cx).or(self.reason_to_resign);
        }
    }

    pub(super) fn check_office(&self, cx: &Context) -> Result<(), &'static str> {
        let reason =
            self.reason_to_resign.or_else(|| self.is_stalled(cx).then_some("it has saved nothing for too long"));
        reason.map_or(Ok(()), Err)
    }

    fn has_quorum(&self, test: impl Fn(&Member, &Peer) -> bool) -> bool {
        let passes = |member: &Member| self.peers.get(member.id).is_some_and(|peer| test(member, peer));
        self.membership.roster.spare(|_, member| self.peers.counts(member) && passes(member)).is_some()
    }

    fn own_ailment(&self, cx: &Context) -> Option<&'static str> {
        let is_lossy = |(_, peer): &(NodeId, &Peer)| peer.symptoms.is_lossy() && cx.since(peer.heard_us) < RECOVERY_US;
        let lossy = self.peers.all().filter(is_lossy).count();
        if self.pulse.has_long_crawled(cx, &self.peers)
            && fitness::are_symptoms_rare(cx, &self.peers)
            && self.has_quorum(|member, _| member.id != cx.me && member.standing == Standing::Voter)
        {
            Some("it runs far slower than the others")
        } else if lossy >= 2
            && !self.has_quorum(|_, peer| !peer.symptoms.is_lossy() && !peer.is_quiet)
            && self.has_quorum(|member, peer| member.id != cx.me && !peer.symptoms.has_lossy_links)
        {
            Some("it reaches a majority only over links that lose much of what is sent")
        } else if cx.post.links.are_lossy() || (lossy >= 2 && 2 * lossy > self.peers.up().count()) {
            Some("most of its links lose much of what is sent")
        } else {
            None
        }
    }

    /// An heir that is not well would lose the election to another node that is draining, and so on for ever.
    fn is_drained(&self, cx: &Context) -> bool {
        let roster = &self.membership.roster;
        let is_heir = |heir: &Member| {
            heir.role == Role::Full
                && !heir.draining
                && self.peers.counts(heir)
                && self.fitness.is_well(cx, &self.peers, heir.id)
        };
        roster.member(cx.me).is_some_and(|me| me.draining && me.since <= self.membership.settled)
            && roster.members.iter().any(is_heir)
    }

    /// Over long paths, a block that must be sent again takes several round trips.
    fn is_stalled(&self, cx: &Context) -> bool {
        let allowed_us = cx.allow(STALL) + 2 * self.election_us + self.start_up_us(cx);
        let overdue_us = self.saver.waiting_us(cx).saturating_sub(allowed_us);
        overdue_us > 0 && overdue_us > 6 * self.peers.round_trip_max_us() && self.membership.roster.members.len() > 1
    }
}
