//! Every reason for which a leader makes way for another. Overload is none, since the next would inherit it.

use super::Leader;
use super::fitness::{LAG, has_symptoms};
use super::peers::Peer;
use crate::context::Context;
use crate::health::{Symptoms, Verdict};
use crate::types::roster::{Member, Role, Standing};

impl Leader {
    /// Looks at every member, so it is called only on a tick or when the members have changed.
    pub(super) fn review_office(&mut self, cx: &Context) {
        if !self.has_quorum(|_, _| true) {
            self.reason_to_resign = Some("too few nodes that count are in reach");
        } else if self.is_stuck_without_returned_nodes(cx) {
            self.reason_to_resign = Some("it cannot save without nodes that only an election can count");
        } else if self.is_drained(cx) {
            self.reason_to_resign.get_or_insert("this node is draining");
        }
    }

    /// It hands over once waves have been late for a while, though it had little to do, and a majority is far better off.
    pub(super) fn review_own_health(&mut self, cx: &Context, own: Symptoms) {
        let is_heir = |member: &Member, peer: &Peer| {
            member.id != cx.me && member.standing == Standing::Voter && own.are_far_worse_than(&peer.symptoms)
        };
        if !own.is_any() || cx.bus.net.is_busy(cx.mono_us()) || !self.has_quorum(is_heir) {
            return self.ailing_us = None;
        }
        let ailing_us = *self.ailing_us.get_or_insert(cx.mono_us());
        let is_late = self.saver.waiting_us(cx) > LAG.base_us || self.peers.up().any(|(_, peer)| self.lags(cx, peer));
        if is_late && cx.is_past(ailing_us, LAG) && !self.peers.are_loading(cx) {
            self.reason_to_resign = Some("its processor or its links are far slower than the others'");
        }
    }

    /// Too many of the nodes that count have disks that hang. One that has returned counts only once a wave is saved.
    fn is_stuck_without_returned_nodes(&self, cx: &Context) -> bool {
        let has_returned =
            |member: &Member| member.role == Role::Full && self.peers.is_up(member.id) && !self.peers.counts(member);
        self.saver.waiting_us(cx) > 5 * cx.allow(LAG)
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
                    .is_some_and(|peer| peer.health.verdict() == Verdict::Up && !has_symptoms(cx, heir.id, peer))
        };
        roster.member(cx.me).is_some_and(|me| me.draining && me.since <= self.membership.settled)
            && roster.members.iter().any(is_heir)
    }
}
