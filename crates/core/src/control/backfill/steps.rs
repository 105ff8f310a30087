//! Where the history's repair meets the leader's other parts: the roster, the checkpoints and the status.
//!
//! Only this file chooses between the way of version 6 and [that of version 5](super::relayed).

use super::coverage::{Coverage, Roll, Row};
use super::{can_take, history_k};
use crate::context::Context;
use crate::control::Leader;
use crate::control::members::peers::Peer;
use crate::control::sequencing::replicator::audience;
use crate::protocol::repair::RepairOutcome;
use crate::protocol::view::{Footing, Recut};
use crate::types::roster::Member;
use crate::types::{NodeId, Version, Wave};

fn is_relayed(cx: &Context) -> bool {
    cx.bus.version() < Version::SIX
}

impl Leader {
    fn history_roll(&self, cx: &Context) -> Roll {
        let (roster, peers) = (&self.membership.roster, &self.peers);
        let audit = (self.term, self.stripes.audit_number());
        let row = |member: &Member| {
            let Member { id, slot, .. } = *member;
            let peer = peers.get(id);
            let is = |test: &dyn Fn(&Peer) -> bool| peer.is_some_and(test);
            let stock = self.backfill.stocks.get(&id).filter(|stock| is(&|it| it.incarnation == stock.incarnation));
            Row {
                id,
                slot,
                sides: member.sides(),
                is_staying: member.is_staying(),
                is_up: is(&Peer::is_up),
                is_gone: is(&|it| it.is_gone(cx)),
                can_take: is(&|it| can_take(cx, it)) && !self.retention.failing_disks.contains(&id),
                is_audited: is(&Peer::is_up) && stock.is_some_and(|stock| stock.audit == audit),
                stock: stock.cloned(),
            }
        };
        // Later waves were saved by the present members, since each loss of a disk or a member raises the floor. A
        // leaver that is away raises none.
        let handed = roster.members.iter().filter(|it| it.draining).map(|it| it.since.saturating_sub(1)).max();
        let latest = &self.checkpoints.latest;
        let k_max = history_k(roster, peers).unwrap_or(roster.k_max());
        Roll {
            rows: roster.members.iter().map(row).collect(),
            first: self.checkpoints.kept() + 1,
            last: latest.floor.max(handed.unwrap_or(0).min(latest.wave)),
            k: roster.code_k(|_, member| peers.is_up(member.id)).min(k_max) as u16,
            k_max: k_max as u16,
            has_leaver: handed.is_some(),
            audit: audit.1,
        }
    }

    pub(in crate::control) fn review_history(&mut self, cx: &mut Context) {
        if is_relayed(cx) {
            return self.backfill.recut = super::relayed::recut(&self.membership.roster, &self.peers);
        }
        let (roll, backfill) = (self.history_roll(cx), &mut self.backfill);
        backfill.stocks.retain(|&id, _| self.peers.get(id).is_some());
        if roll != backfill.judged.0 {
            backfill.judged.1 = Coverage::new(&roll);
            backfill.judged.0 = roll;
        }
        let (roll, coverage) = &backfill.judged;
        let through = if crate::types::planted!(cx, OldCodeFreedEarly) { Wave::MAX } else { coverage.held_through };
        backfill.recut = Recut { k_max: roll.k_max.into(), through };
        backfill.repairs.review(cx, &self.peers, self.membership.roster.version, (roll, coverage));
    }

    pub(in crate::control) fn on_repaired(&mut self, cx: &mut Context, token: u64, outcome: RepairOutcome) {
        let (roster, backfill) = (self.membership.roster.version, &mut self.backfill);
        self.retention.on_lost(backfill.repairs.on_outcome(cx, roster, token, outcome).unwrap_or(0));
        backfill.repairs.review(cx, &self.peers, roster, (&backfill.judged.0, &backfill.judged.1));
    }

    pub(in crate::control) fn on_unreadable(&mut self, cx: &Context, wave: Option<Wave>) {
        let backfill = &mut self.backfill;
        let known = if is_relayed(cx) { &mut backfill.relayed.unreadable } else { &mut backfill.repairs.unreadable };
        *known = wave.max(*known);
    }

    pub(in crate::control) fn relay_history(&mut self, cx: &mut Context) {
        if !is_relayed(cx) {
            self.backfill.relayed = Default::default();
        } else if let Some(view) = &self.announced.view {
            let kept = self.checkpoints.kept();
            let lost = self.backfill.relayed.flush(cx, audience!(self), &mut self.replicator, view, kept);
            self.retention.on_lost(lost.unwrap_or(0));
        }
    }

    /// Whether the history up to this member's latest change has yet to reach enough of those that stay.
    /// Only those count that have read theirs, and only with fragments that fit together.
    pub(in crate::control) fn history_needs(&mut self, cx: &Context, leaver: &Member) -> bool {
        let (roster, peers, backfill) = (&self.membership.roster, &self.peers, &mut self.backfill);
        if is_relayed(cx) {
            let read = |it| self.stripes.audited_log(peers, it, leaver);
            return backfill.can_help(cx, peers, leaver, backfill.relayed.is_in_vain())
                && backfill.relayed.needs(cx, (roster, peers), leaver, self.checkpoints.kept(), read);
        }
        let (roll, coverage) = &backfill.judged;
        let is_audited = self.stripes.is_audit_for(leaver.id) && roll.audit == self.stripes.audit_number();
        backfill.can_help(cx, peers, leaver, backfill.repairs.is_in_vain())
            && !(is_audited && coverage.audited_through + 1 >= leaver.since)
    }

    /// Whether the history lets this run of a node be a replica.
    pub(in crate::control) fn history_excuses(&self, cx: &Context, id: NodeId, peer: &Peer) -> bool {
        let (Roll { rows, .. }, coverage) = &self.backfill.judged;
        let stock = rows.binary_search_by_key(&id, |row| row.id).ok().and_then(|at| rows[at].stock.as_ref());
        match stock.is_some_and(|it| it.incarnation == peer.incarnation) {
            true => coverage.excused.contains(&id) || crate::types::planted!(cx, UncoveredHistoryExcused),
            false => peer.footing == Footing::Whole,
        }
    }
}
