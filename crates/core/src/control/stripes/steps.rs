//! Where the stripes meet the leader's other parts: the roster, the checkpoints and the status.

use super::Stripes;
use super::census::{Roll, is_leaver, lacks_verdict};
use crate::context::Context;
use crate::control::Leader;
use crate::control::members::peers::Peers;
use crate::program::plan::CellId;
use crate::protocol::checkpoint::Checkpoint;
use crate::protocol::stripe::{Audited, Coding, Digest, Listing, Sealing, StripeSet, StripeVerdict};
use crate::types::roster::{Member, Role, Roster};
use crate::types::rules::stripe_k;
use crate::types::timeout::MEMORY_US;
use crate::types::{NodeId, StorageStatus, Wave};
use std::collections::BTreeSet;
use std::sync::Arc;

/// What a roll is made from.
pub type RollInputs<'a> = (&'a Roster, &'a Peers, &'a BTreeSet<NodeId>);

/// For a checker: what a leader knows to be saved.
pub struct SavedStripes<'a> {
    /// The latest checkpoint's wave, and the stripes of each of its states.
    pub wave: Wave,
    pub named: Vec<&'a StripeSet>,
    /// No leader offers a checkpoint from before this wave any more.
    pub oldest: Wave,
    pub verdict: &'a StripeVerdict,
}

impl Stripes {
    fn roll(&mut self, cx: &Context, (roster, peers, failing): RollInputs) -> Roll {
        self.census.roll(cx, (roster, self.next_side.as_deref()), peers, failing)
    }

    /// Whether these members, in order of id, may go on alone. Repair sees to it for as long as this is asked.
    pub fn are_handed_to(&mut self, cx: &Context, members: RollInputs, side: Vec<NodeId>) -> bool {
        if self.needed.is_empty() || crate::types::planted!(cx, StripesNotHandedOver) {
            return true;
        }
        if self.next_side.replace(side) != self.next_side {
            self.judged = None;
        }
        let roll = self.roll(cx, members);
        // Only a no may rest on old news.
        self.judge(cx, &roll, (false, !self.judgement.is_handed_over));
        self.doubt.is_none() && self.judgement.is_handed_over
    }

    pub fn audit_number(&self) -> u64 {
        self.census.audit.number
    }

    pub fn is_audit_for(&self, leaver: NodeId) -> bool {
        self.census.audit.is_for(leaver)
    }

    pub fn on_audited(&mut self, from: NodeId, audited: Audited) {
        self.census.audit.on_answer(from, audited);
    }

    pub fn on_no_change_waiting(&mut self) {
        self.next_side = None;
    }
}

impl Leader {
    fn roll(&mut self, cx: &Context) -> Roll {
        self.stripes.roll(cx, (&self.membership.roster, &self.peers, &self.retention.failing_disks))
    }

    pub(in crate::control) fn on_listing(&mut self, cx: &mut Context, from: NodeId, listing: Arc<Listing>) {
        let Stripes { census, verdict, has_news, .. } = &mut self.stripes;
        let verdict = verdict.as_ref().filter(|verdict| lacks_verdict(&listing, verdict));
        census.tell(cx, self.term, from, Some(listing.serial), verdict);
        census.on_listing(cx, from, listing);
        *has_news = true;
    }

    /// Takes the steps that must not wait for a tick.
    pub(in crate::control) fn advance_stripes(&mut self, cx: &mut Context) {
        if self.stripes.has_news {
            self.review_stripes(cx);
        }
    }

    pub(in crate::control) fn review_stripes(&mut self, cx: &mut Context) {
        self.stripes.has_news = false;
        if self.checkpoints.collection(self.stripes.seals.wave).is_none() {
            self.stripes.seals = Default::default();
        }
        let leaves = |member: &&Member| member.draining || is_leaver(member, self.stripes.next_side.as_deref());
        let leavers = self.membership.roster.members.iter().filter(leaves).map(|member| member.id).collect();
        self.stripes.census.audit.review(cx, self.term, &self.peers, leavers);
        let needs_all = !self.stripes.needed.is_empty() || !self.stripes.seals.is_empty();
        if !needs_all && self.stripes.census.is_empty() {
            return;
        }
        let roll = self.roll(cx);
        self.stripes.census.remind(cx, self.term, &roll, self.stripes.verdict.as_ref(), needs_all);
        self.advance_seals(cx, &roll);
        if self.stripes.repairs.review(cx, self.term, &roll) {
            self.stripes.judged = None;
        }
        let stays = |member: &Member| member.role == Role::Full && !member.draining;
        let is_calm = self.stripes.next_side.is_none() && self.membership.roster.members.iter().all(stays);
        self.stripes.judge(cx, &roll, (is_calm, true));
        let Stripes { repairs, judgement, .. } = &mut self.stripes;
        while !judgement.due.is_empty()
            && let Some(worker) = repairs.free_worker(cx, &roll)
            && let Some(coding) = judgement.due.pop_front()
        {
            repairs.begin(cx, self.term, &roll, worker, (coding, false));
        }
        self.advance_recoding(cx, &roll);
        // The runners' own copies are all that is left of those, and only a checkpoint writes them again.
        if self.stripes.lost().next().is_some() && self.checkpoints.is_idle() && cx.mono_us() >= self.stripes.rest_us {
            self.checkpoints.seal(self.sequencer.last);
        }
    }

    fn advance_seals(&mut self, cx: &mut Context, roll: &Roll) {
        let closed = self.stripes.seals.advance(cx, self.term, roll);
        let Some(collection) = self.checkpoints.collection(self.stripes.seals.wave) else { return };
        self.stripes.seals.waiting_writers().for_each(|writer| collection.on_advanced(cx, writer));
        closed.iter().for_each(|&(cell, _)| collection.owe_order(cell));
        for (cell, has_failed) in closed {
            if has_failed {
                cx.debug("sealing_failed", format!("cell {cell}"));
                self.stripes.rest_us = cx.mono_us() + MEMORY_US;
            }
            self.order_write(cx, cell);
        }
    }

    fn advance_recoding(&mut self, cx: &mut Context, roll: &Roll) {
        if self.stripes.written.is_none() && self.stripes.recoding.has_misfits() {
            let (space, Stripes { recoding, next_name, .. }) = (self.space(), &mut self.stripes);
            let mut room = (space.for_change() / space.k) as u64;
            // A part of it would only fill the disks, and let no member leave.
            let fits = recoding.growth_bytes <= room;
            recoding.begin(|coding| {
                room = room.checked_sub(coding.share_bytes()).filter(|_| fits)?;
                Some(Stripes::grant(next_name))
            });
        }
        let Stripes { recoding, repairs, .. } = &mut self.stripes;
        let under_way = Vec::from_iter(recoding.pending().map(|it| it.name).filter(|&it| repairs.is_under_way(it)));
        let order = |coding| {
            repairs.free_worker(cx, roll).map(|it| repairs.begin(cx, self.term, roll, it, (coding, true))).is_some()
        };
        if recoding.advance(roll, &under_way, order)
            && recoding.pending().next().is_some()
            && self.checkpoints.is_idle()
        {
            self.checkpoints.seal(self.sequencer.last);
        }
    }

    /// What the writer of this cell's state is to do with its sealed pages. The last checkpoints before a change seal none.
    pub(in crate::control) fn sealing(&self, cx: &Context, cell: CellId, wave: Wave) -> Sealing {
        let Stripes { seals, rest_us, .. } = &self.stripes;
        let (is_begun, covered) =
            if seals.wave == wave { (seals.has(cell), seals.outcome(cell)) } else { (false, None) };
        let is_open = covered.is_none() && (is_begun || (!self.changes.is_closing_in() && cx.mono_us() >= *rest_us));
        Sealing { is_open, covered: covered.unwrap_or_default(), lost: self.stripes.lost().collect() }
    }

    /// A writer asks for these stripes. It gets names only if the usual code is in reach, and the disks have room.
    pub(in crate::control) fn on_stripes(
        &mut self,
        cx: &mut Context,
        runner @ (_, cell): (NodeId, CellId),
        wave: Wave,
        asked: Vec<(Digest, u32)>,
    ) {
        if self.stripes.seals.wave != wave {
            self.stripes.seals = super::Seals::new(wave);
        }
        let (is_open, roll) = (self.sealing(cx, cell, wave).is_open, self.roll(cx));
        if !self.stripes.seals.has(cell) {
            let [(old, _), (new, _)] = roll.sides(|_| true);
            let k = stripe_k(old.min(new).min(roll.count(|row| row.is_next)).min(self.membership.cluster_size()));
            let (k, state_k) = (k.min(roll.drain_k().unwrap_or(k)), self.space().k);
            let asked = asked.into_iter().filter(|_| is_open && roll.reaches(k));
            let grant = |(digest, len)| {
                let name = Stripes::grant(&mut self.stripes.next_name);
                (digest, Coding { name, id: name, k: k as u16, len })
            };
            let has_room = |&(_, len): &(_, u32)| self.checkpoints.allowance.draw((len as usize).div_ceil(k) * state_k);
            let granted = asked.take_while(has_room).map(grant).collect();
            self.stripes.seals.begin(runner, granted);
        } else if let Some(collection) = self.checkpoints.collection(wave).filter(|_| !is_open) {
            collection.owe_order(cell);
        }
        self.stripes.has_news = true;
    }

    /// Gives a checkpoint its catalog. Returns whether it may go into the log.
    pub(in crate::control) fn catalogue(&mut self, cx: &mut Context, draft: &mut Checkpoint) -> bool {
        let roll = self.roll(cx);
        self.stripes.take_in(cx, draft, &roll) || {
            cx.debug("stripe_uncovered", format!("the checkpoint of wave {} is given up", draft.wave));
            self.stripes.rest_us = cx.mono_us() + MEMORY_US;
            false
        }
    }

    pub(in crate::control) fn storage_status(&self) -> StorageStatus {
        let (stripes, latest) = (&self.stripes.newest().stripes, &self.checkpoints.latest);
        let len = |is_retired| {
            stripes.iter().filter(move |it| it.retired.is_some() == is_retired).map(|it| u64::from(it.coding.len))
        };
        let recoded = self.stripes.recoding.owed_bytes() * self.membership.cluster_size() as u64;
        StorageStatus {
            hot_bytes: latest.bytes() as u64,
            cold_bytes: len(false).sum(),
            history_bytes: len(true).sum(),
            stripes: stripes.len(),
            repair_bytes: if stripes.is_empty() { 0 } else { self.stripes.judgement.due_bytes + recoded },
        }
    }

    pub fn saved_stripes(&self) -> Option<SavedStripes<'_>> {
        let latest = Some(&self.checkpoints.latest).filter(|latest| latest.wave == self.checkpoints.saved());
        let named = latest.iter().flat_map(|latest| latest.states()).map(|state| &state.stripes).collect();
        let (oldest, verdict) = (self.stripes.saved.oldest, self.stripes.verdict.as_ref()?);
        Some(SavedStripes { wave: latest.map_or(0, |latest| latest.wave), named, oldest, verdict })
    }
}
