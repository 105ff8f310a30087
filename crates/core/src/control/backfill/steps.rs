//! Where the history's repair meets the leader's other parts: the roster, the checkpoints and the status.

use super::coverage::{CoverageRoll, CoverageRow};
use super::{Backfill, can_take, narrowing};
use crate::context::Context;
use crate::control::Leader;
use crate::control::members::peers::Peer;
use crate::protocol::codes::CodeNews;
use crate::protocol::cuts::{Runs, release_run};
use crate::protocol::message::{LeaderMessage, Message};
use crate::protocol::repair::{HistoryRoom, RepairOutcome, Stock};
use crate::protocol::view::{Footing, Recut};
use crate::types::roster::Member;
use crate::types::timeout::MEMORY_US;
use crate::types::{NodeId, Version, Wave};
use std::sync::Arc;

impl Leader {
    fn history_roll(&self, cx: &Context, told_through: Wave) -> CoverageRoll {
        let (roster, peers) = (&self.membership.roster, &self.peers);
        let audit = (self.term, self.stripes.audit_number());
        let told = |id| {
            let told = self.backfill.stocks.taken.get(&id)?;
            (peers.get(id)?.incarnation == told.stock.incarnation).then_some(told)
        };
        let compares = !crate::types::planted!(cx, CodesNotCompared);
        // A disk that has been sound from the first wave has lost no blob either.
        let sound_from = |wave| if wave <= 1 { wave } else { self.checkpoints.blobs_from(wave) };
        let row = |member: &Member| {
            let Member { id, slot, .. } = *member;
            let peer = peers.get(id);
            let is = |test: &dyn Fn(&Peer) -> bool| peer.is_some_and(test);
            let stock = told(id).map(|it| &it.stock);
            CoverageRow {
                id,
                slot,
                sides: member.sides(),
                is_staying: member.is_staying(),
                is_up: is(&Peer::is_up),
                is_gone: is(&|it| it.is_gone(cx)),
                can_take: is(&|it| can_take(cx, it)) && !self.retention.failing_disks.contains(&id),
                is_audited: is(&Peer::is_up) && stock.is_some_and(|stock| stock.audit == audit),
                sound_from: stock.map_or(Wave::MAX, |it| sound_from(it.sound_from)),
                tells_all_codes: compares
                    && told(id).is_some_and(|it| it.book.is_some() && it.stock.footing > Footing::Voteless),
                stock: stock.cloned(),
            }
        };
        // Later waves, and their blobs, were saved by the present runs of the present members.
        let changed = self.checkpoints.blobs_from(self.membership.latest_change()) - 1;
        let changed = if crate::types::planted!(cx, OldBlobsNotRenewed) { 0 } else { changed };
        let floor = self.checkpoints.floor();
        let k_max = roster.k_max().min(self.backfill.history_k.unwrap_or(usize::MAX));
        CoverageRoll {
            rows: roster.members.iter().map(row).collect(),
            fits: if compares { self.backfill.stocks.fits.clone() } else { Arc::default() },
            knows_codes: cx.bus.version() >= Version::SEVEN,
            first: self.checkpoints.kept() + 1,
            last: floor.max(changed).min(told_through),
            awaited_from: if self.membership.is_waiting { floor + 1 } else { Wave::MAX },
            steady_from: self.membership.joint_since.map_or(roster.steady_from(), |it| self.checkpoints.blobs_from(it)),
            k: self.new_cut_k(cx, k_max) as u16,
            k_max: k_max as u16,
            has_leaver: roster.members.iter().any(|it| it.draining),
            audit: audit.1,
        }
    }

    /// A member that has only just fallen silent gets its fragment later, and costs the others no room.
    fn new_cut_k(&self, cx: &Context, k_max: usize) -> usize {
        self.membership.roster.code_k(|_, member| self.peers.is_expected(cx, member.id)).min(k_max)
    }

    /// Whether every disk takes the history once more, in a code of at most this `k`.
    fn has_room_to_narrow(&self, cx: &Context, k_max: usize) -> bool {
        let widest = self.peers.up().map(|(_, peer)| peer.widest_k).fold(1, usize::max);
        // A new cut must halve the bytes of whole copies.
        let k = Some(self.new_cut_k(cx, k_max)).filter(|&k| k > 2).unwrap_or(1);
        let is_admitted =
            self.peers.all().all(|(id, peer)| peer.is_expected(cx) || self.backfill.allowed_for.contains(&id));
        // An eviction is due then, for which history that no sink is owed gives way too.
        let is_final = self.peers.all().all(|(_, peer)| peer.is_expected(cx) || peer.is_gone(cx));
        let keeps_history = |(id, _): (NodeId, &Peer)| {
            let fits = |[coded, spare]: [u64; 2]| coded.saturating_mul(widest as u64) / k as u64 <= spare;
            self.backfill.stocks.rooms.get(&id).is_none_or(|room| room.recut_bytes.is_some_and(fits))
        };
        widest <= k_max
            || ((is_admitted || self.fits_recut_beside_sinks([widest, k]))
                && (is_final || self.peers.up().all(keeps_history)))
    }

    pub(in crate::control) fn review_history(&mut self, cx: &mut Context) {
        let wanted = narrowing::wanted_k(cx, &self.membership.roster, &self.peers);
        self.backfill.history_k =
            narrowing::next_k(self.backfill.history_k, wanted, |k| self.has_room_to_narrow(cx, k));
        self.backfill.stocks.retain(|id| self.peers.get(id).is_some());
        // A repair changes every taker's stock all the time, and nothing can end before it does.
        let is_awaited = self.membership.is_waiting || self.backfill.judged.0.has_leaver;
        self.backfill.stocks.take_news(cx, is_awaited && self.backfill.repairs.is_idle());
        let Backfill { stocks, settling, .. } = &mut self.backfill;
        let have_told =
            |wave| stocks.taken.iter().all(|(&id, told)| told.stock.through >= wave || !self.peers.is_up(id));
        let told_through = settling.told_through(cx, self.checkpoints.saved(), have_told);
        // A node that restarts again and again must not hold up a renewal that the others need.
        let took_us =
            (self.membership.first_unsettled() <= self.checkpoints.saved()).then(|| self.checkpoints.took_us());
        let (roll, backfill) = (self.history_roll(cx, told_through), &mut self.backfill);
        if roll != backfill.judged.0 {
            backfill.judged.1.revise(&backfill.judged.0, &roll);
            backfill.judged.0 = roll;
        }
        let (roll, coverage) = &backfill.judged;
        let is_comparing = backfill.stocks.is_comparing();
        let is_overdue = cx.mono_us() > backfill.inherited.1 && !is_comparing;
        if roll.rows.iter().all(|row| !row.is_up || row.stock.is_some()) || is_overdue {
            backfill.inherited.0.clear();
        }
        let through = if crate::types::planted!(cx, OldCodeFreedEarly) { Wave::MAX } else { coverage.held_through };
        backfill.recut = Recut { k_max: roll.k_max.into(), through };
        if is_comparing {
            backfill.settling.renew_patience(cx);
        }
        let safe = backfill.settling.review(cx, (roll, coverage), took_us);
        self.membership.needs_renewal = safe.is_none() || backfill.settling.has_failed;
        let is_first = !self.membership.needs_renewal && !coverage.uncovered.is_empty();
        backfill.repairs.is_change_waiting = self.membership.is_waiting;
        backfill.repairs.first_wanted = if is_first { roll.awaited_from } else { 0 };
        backfill.repairs.review(cx, &self.peers, self.membership.roster.version, (roll, coverage));
        let refilled = safe.filter(|_| self.membership.is_waiting).and_then(|wave| self.checkpoints.locate(wave));
        // No change ends before its waves are judged, and the nodes have heard what they are short of.
        let renewed = self.membership.floor().min(roll.last);
        if self.membership.settle(refilled.map_or(0, |bookmark| bookmark.wave).max(renewed)) {
            self.publish(cx);
        }
        self.offer_surplus(cx);
    }

    /// Once all members are back, a narrow code that was made in their absence is freed.
    fn offer_surplus(&mut self, cx: &mut Context) {
        let Backfill { judged: (roll, coverage), stocks, surplus_us, .. } = &mut self.backfill;
        let is_calm = || roll.rows.iter().all(|row| row.is_up && row.is_staying) && !self.membership.is_waiting;
        if cx.since(*surplus_us) < MEMORY_US || roll.first > roll.last || !is_calm() {
            return;
        }
        *surplus_us = cx.mono_us();
        let mut waves = Runs::from([(0, roll.last)]);
        coverage.needs_recuts.iter().for_each(|(&first, &last)| release_run(&mut waves, first, last));
        let holders = stocks.rooms.iter().filter(|(_, room)| room.has_recuts).map(|(&id, _)| id);
        cx.bus.multicast(holders, &Message::FromLeader(self.term, LeaderMessage::Surplus(waves)));
    }

    pub(in crate::control) fn on_coded_stock(
        &mut self,
        cx: &mut Context,
        from: NodeId,
        (stock, codes): (Arc<Stock>, CodeNews),
        room: HistoryRoom,
    ) {
        self.backfill.stocks.rooms.insert(from, room);
        if !self.backfill.stocks.on_stock(from, stock, Some(codes)) {
            self.send(cx, from, LeaderMessage::WantStock);
        }
    }

    pub(in crate::control) fn settle_on_checkpoint(&mut self, cx: &Context) {
        let wave = self.checkpoints.latest.wave;
        let floor = if crate::types::planted!(cx, OldBlobsNotRenewed) { wave } else { self.checkpoints.floor() };
        self.membership.on_checkpoint_saved(wave, floor);
        if crate::types::planted!(cx, OldBlobsNotRenewed) {
            self.membership.settle(floor);
        }
    }

    pub(in crate::control) fn on_repaired(&mut self, cx: &mut Context, token: u64, outcome: RepairOutcome) {
        let (roster, backfill) = (self.membership.roster.version, &mut self.backfill);
        self.retention.on_lost(backfill.repairs.on_outcome(cx, roster, token, outcome).unwrap_or(0));
        backfill.repairs.review(cx, &self.peers, roster, (&backfill.judged.0, &backfill.judged.1));
    }

    pub(in crate::control) fn on_unreadable(&mut self, wave: Option<Wave>) {
        self.backfill.repairs.unreadable = wave.max(self.backfill.repairs.unreadable);
    }

    /// Whether the history up to this member's latest change has yet to reach enough of those that stay.
    /// Only those count that have read theirs, and only with fragments that fit together.
    pub(in crate::control) fn history_needs(&self, cx: &Context, leaver: &Member) -> bool {
        let (peers, backfill) = (&self.peers, &self.backfill);
        let (roll, coverage) = &backfill.judged;
        let is_audited = self.stripes.is_audit_for(leaver.id) && roll.audit == self.stripes.audit_number();
        backfill.can_help(cx, peers, leaver, backfill.repairs.is_in_vain())
            && !(is_audited && coverage.audited_through + 1 >= leaver.since)
    }

    /// Whether the history lets this run of a node be a replica.
    pub(in crate::control) fn history_excuses(&self, cx: &Context, id: NodeId, peer: &Peer) -> bool {
        let (CoverageRoll { rows, .. }, coverage) = &self.backfill.judged;
        let stock = rows.binary_search_by_key(&id, |row| row.id).ok().and_then(|at| rows[at].stock.as_ref());
        match stock.is_some_and(|it| it.incarnation == peer.incarnation) {
            _ if self.backfill.inherited.0.contains(&(id, peer.incarnation)) => true,
            true => coverage.excused.contains(&id) || crate::types::planted!(cx, UncoveredHistoryExcused),
            false => peer.footing == Footing::Whole,
        }
    }
}
