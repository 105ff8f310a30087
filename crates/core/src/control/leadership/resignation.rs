//! Every reason for which a leader makes way for another. Overload is none, since the next would inherit it.

use crate::context::Context;
use crate::control::members::peers::{Peer, severity};
use crate::control::overview::Overview;
use crate::health::{Symptoms, Verdict};
use crate::protocol::message::{LeaderMessage, Message};
use crate::types::roster::{Member, Role};
use crate::types::timeout::{BEHIND, LAG, Timeout};
use crate::types::{Micros, NodeId};

/// If its heir has not taken over by then, a leader resigns.
const HANDOVER: Timeout = Timeout::round_trip(600_000);
/// If so many nodes were slow only until their work moved, slowness goes with the work, and would go to an heir.
const RELIEVED_MIN: usize = 3;

#[derive(Default)]
pub struct Resignation {
    /// Since when the leader has been far worse off than the others.
    ailing_us: Option<Micros>,
    pub reason_to_resign: Option<&'static str>,
    /// Whom it has asked to take over, when and why.
    handover: Option<(NodeId, Micros, &'static str)>,
}

impl Resignation {
    pub fn heir(&self) -> Option<NodeId> {
        self.handover.filter(|_| self.reason_to_resign.is_none()).map(|(heir, ..)| heir)
    }

    /// Looks at every member, so it is called only on a tick or when the members have changed.
    pub fn review(&mut self, cx: &mut Context, overview: &Overview, keepers: &[NodeId]) {
        if !overview.has_quorum(|_, _| true) {
            self.reason_to_resign = Some("too few nodes that count are in reach");
        } else if overview.is_stuck_without_returned_nodes(cx) {
            self.reason_to_resign = Some("it cannot save without nodes that only an election can count");
        } else if let Some((_, since_us, reason)) = self.handover {
            self.reason_to_resign = self.reason_to_resign.or(cx.is_past(since_us, HANDOVER).then_some(reason));
        } else if overview.is_drained(cx) {
            // Without an heir that is well, the election would go to another node that is draining, and so on for ever.
            if let Some((heir, true)) = overview.best_heir(cx, keepers) {
                self.hand_over(cx, overview, heir, "this node is draining");
            }
        }
    }

    pub fn on_stop(&mut self, cx: &mut Context, overview: &Overview, keepers: &[NodeId]) {
        const STOPPING: &str = "this node is stopping";
        if self.handover.is_none()
            && overview.has_quorum(|member, _| member.id != cx.me)
            && let Some((heir, _)) = overview.best_heir(cx, keepers)
        {
            self.hand_over(cx, overview, heir, STOPPING);
        }
        self.reason_to_resign = self.reason_to_resign.or(self.handover.is_none().then_some(STOPPING));
    }

    /// It leads on while the heir probes, and until that asks for promises.
    fn hand_over(&mut self, cx: &mut Context, overview: &Overview, heir: &Member, reason: &'static str) {
        cx.info("handing_over", format!("to {}, as {reason}", heir.profile.name));
        cx.send(heir.id, Message::FromLeader(overview.term, LeaderMessage::Succeed));
        self.handover = Some((heir.id, cx.mono_us(), reason));
    }

    /// It hands over once waves have been late for a while, though it had little to do, and a majority is far better off.
    pub fn review_own_health(&mut self, cx: &Context, overview: &Overview, own: Symptoms) {
        let own = overview.peers.crowding.excuse(cx.me, own);
        let is_outrun = overview.peers.get(cx.me).is_some_and(|me| overview.is_outrun(cx, me));
        let mut members = overview.membership.roster.members.iter();
        let reaches_nobody = members.all(|member| member.id == cx.me || cx.bus.net.is_stalled(member.id));
        let is_heir = |_, member: &Member| {
            let Some(peer) = overview.peers.get(member.id).filter(|peer| member.votes(peer.incarnation)) else {
                return false;
            };
            // A node that this one can still reach may be down only by this one's fault. So may all, if it reaches none.
            let is_there = peer.is_up() || !cx.bus.net.is_stalled(member.id) || reaches_nobody;
            member.id != cx.me
                && is_there
                && (own.are_far_worse_than(&peer.symptoms) || (is_outrun && !peer.symptoms.is_any()))
        };
        if !(own.is_any() || is_outrun)
            || cx.bus.net.is_busy(cx.mono_us())
            || overview.membership.roster.spare(is_heir).is_none()
        {
            return self.ailing_us = None;
        }
        let ailing_us = *self.ailing_us.get_or_insert(cx.mono_us());
        let is_late = overview.replicator.waiting_us(cx) > LAG.base_us
            || overview.peers.up().any(|(_, peer)| overview.lags(cx, peer));
        let relieved = overview.peers.up().filter(|(_, peer)| peer.health.is_slow() && !peer.symptoms.is_any());
        let patience = if relieved.count() >= RELIEVED_MIN { BEHIND } else { LAG };
        if is_late && cx.is_past(ailing_us, patience) && !overview.peers.are_loading(cx) {
            self.reason_to_resign = Some("its processor or its links are far slower than the others'");
        }
    }
}

impl Overview<'_> {
    /// Too many of the nodes that count have disks that hang. One that has returned counts only once a wave is saved.
    fn is_stuck_without_returned_nodes(&self, cx: &Context) -> bool {
        let has_returned =
            |member: &Member| member.role == Role::Full && self.peers.is_up(member.id) && !self.peers.counts(member);
        self.replicator.waiting_us(cx) > 5 * cx.allow(LAG)
            && self.membership.roster.members.iter().any(has_returned)
            && !self.has_quorum(|member, _| self.peers.keeps_up(cx, member))
    }

    fn has_quorum(&self, test: impl Fn(&Member, &Peer) -> bool) -> bool {
        let passes = |member: &Member| self.peers.get(member.id).is_some_and(|peer| test(member, peer));
        self.membership.roster.spare(|_, member| self.peers.counts(member) && passes(member)).is_some()
    }

    fn is_drained(&self, cx: &Context) -> bool {
        self.membership.roster.member(cx.me).is_some_and(|me| me.draining && me.since <= self.membership.settled)
    }

    /// The healthiest node that may lead, and whether it is well. Among equals, keepers come first.
    fn best_heir(&self, cx: &Context, keepers: &[NodeId]) -> Option<(&Member, bool)> {
        let roster = &self.membership.roster;
        let members = keepers.iter().filter_map(|&keeper| roster.member(keeper)).chain(&roster.members);
        let health = |id| self.peers.get(id).map(|peer| (peer.health.verdict(), severity(cx, id, peer)));
        members
            .filter(|heir| heir.id != cx.me && heir.role == Role::Full && !heir.draining && self.peers.counts(heir))
            .filter_map(|heir| Some((heir, health(heir.id)?)))
            .min_by_key(|&(_, health)| health)
            .map(|(heir, health)| (heir, health == (Verdict::Up, 0)))
    }
}
