//! Every reason for which a leader makes way for another. Overload is none, since the next would inherit it.

use crate::context::Context;
use crate::control::members::peers::{Peer, severity};
use crate::control::overview::Overview;
use crate::health::{Symptoms, Verdict};
use crate::types::Micros;
use crate::types::roster::{Member, Role};
use crate::types::timeout::LAG;

#[derive(Default)]
pub struct Resignation {
    /// Since when the leader has been far worse off than the others.
    ailing_us: Option<Micros>,
    pub reason_to_resign: Option<&'static str>,
}

impl Resignation {
    /// Looks at every member, so it is called only on a tick or when the members have changed.
    pub fn review(&mut self, cx: &Context, overview: &Overview) {
        if !overview.has_quorum(|_, _| true) {
            self.reason_to_resign = Some("too few nodes that count are in reach");
        } else if overview.is_stuck_without_returned_nodes(cx) {
            self.reason_to_resign = Some("it cannot save without nodes that only an election can count");
        } else if overview.is_drained(cx) {
            self.reason_to_resign.get_or_insert("this node is draining");
        }
    }

    /// It hands over once waves have been late for a while, though it had little to do, and a majority is far better off.
    pub fn review_own_health(&mut self, cx: &Context, overview: &Overview, own: Symptoms) {
        let is_outrun = overview.peers.get(cx.me).is_some_and(|me| overview.is_outrun(cx, me));
        let is_heir = |_, member: &Member| {
            let Some(peer) = overview.peers.get(member.id).filter(|peer| member.votes(peer.incarnation)) else {
                return false;
            };
            // A node that this one can still reach may be down only by this one's fault.
            let is_there = peer.is_up() || !cx.bus.net.is_stalled(member.id);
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
        if is_late && cx.is_past(ailing_us, LAG) && !overview.peers.are_loading(cx) {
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

    /// An heir that is not well would lose the election to another node that is draining, and so on for ever.
    fn is_drained(&self, cx: &Context) -> bool {
        let roster = &self.membership.roster;
        let is_heir = |heir: &Member| {
            heir.role == Role::Full
                && !heir.draining
                && self.peers.counts(heir)
                && self
                    .peers
                    .get(heir.id)
                    .is_some_and(|peer| peer.health.verdict() == Verdict::Up && severity(cx, heir.id, peer) == 0)
        };
        roster.member(cx.me).is_some_and(|me| me.draining && me.since <= self.membership.settled)
            && roster.members.iter().any(is_heir)
    }
}
