//! What the members say that they hold. It is never stored, since a disk can go back in time and a record would not.

use super::audit::Audit;
use crate::context::Context;
use crate::context::bus::Route;
use crate::control::members::peers::Peers;
use crate::protocol::message::{LeaderMessage, Message};
use crate::protocol::stripe::{Coding, Listing, StripeId, StripeVerdict};
use crate::types::roster::{Incarnation, Member, Roster, Slot};
use crate::types::rules::{SideChange, holders_needed, is_covered};
use crate::types::timeout::{LASTING_US, RETRY};
use crate::types::{Micros, NodeId, Term};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// One failure has a disk count as failing for `LASTING_US`.
const FAILING_US_MAX: Micros = 2 * LASTING_US;

#[derive(Default)]
pub struct StripeCensus {
    pub audit: Audit,
    /// Since when each failing disk has been so.
    failing_us: BTreeMap<NodeId, Micros>,
    listings: BTreeMap<NodeId, Arc<Listing>>,
    told_us: BTreeMap<NodeId, Micros>,
}

/// The members at one moment.
#[derive(Clone, Default, PartialEq)]
pub struct Roll(pub Vec<CensusRow>);

#[derive(Clone, PartialEq)]
pub struct CensusRow {
    pub id: NodeId,
    pub incarnation: Incarnation,
    pub slot: Slot,
    /// Whether it is on the old side, and on the new.
    pub sides: [bool; 2],
    /// Whether it is on the new side of the change that waits to begin, or else of the roster.
    pub is_next: bool,
    pub is_draining: bool,
    pub presence: Presence,
    /// It has been silent for `evict_after_s`.
    pub is_given_up: bool,
    /// It is gone, or its disk has been failing for long.
    pub is_unable: bool,
    /// Whether it has read what it lists since the last of the leavers became one.
    pub is_audited: bool,
    /// Of its present run, for its slot, unless it is gone.
    pub listing: Option<Arc<Listing>>,
}

#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub enum Presence {
    /// It is not expected back soon. Nothing is known of its disk.
    Gone,
    Down,
    /// Its disk takes nothing.
    Failing,
    Up,
}

impl StripeCensus {
    pub fn is_empty(&self) -> bool {
        self.listings.is_empty()
    }

    pub fn on_listing(&mut self, cx: &Context, from: NodeId, listing: Arc<Listing>) {
        let stands = |known: &Arc<Listing>| match known.incarnation == listing.incarnation {
            true => known.serial > listing.serial,
            false => crate::types::planted!(cx, EarlierRunsHold),
        };
        if !self.listings.get(&from).is_some_and(stands) {
            self.listings.insert(from, listing);
        }
    }

    pub fn roll(
        &mut self,
        cx: &Context,
        (roster, next): (&Roster, Option<&[NodeId]>),
        peers: &Peers,
        failing: &BTreeSet<NodeId>,
    ) -> Roll {
        self.listings.retain(|&id, _| roster.member(id).is_some());
        self.told_us.retain(|&id, _| roster.member(id).is_some());
        let since_us = |id| self.failing_us.get(id).copied().unwrap_or(cx.mono_us());
        self.failing_us = failing.iter().map(|id| (*id, since_us(id))).collect();
        let is_audit_current = roster.members.iter().all(|it| !is_leaver(it, next) || self.audit.is_for(it.id));
        let row = |member: &Member| {
            let (id, slot, peer) = (member.id, member.slot, peers.get(member.id));
            let presence = match peer {
                Some(peer) if peer.is_up() && failing.contains(&id) => Presence::Failing,
                Some(peer) if peer.is_up() => Presence::Up,
                Some(peer) if !peer.is_expected(cx) => Presence::Gone,
                _ => Presence::Down,
            };
            let incarnation = peer.map_or(member.incarnation, |peer| peer.incarnation);
            let counts = |listing: &&Arc<Listing>| {
                let is_of_run = listing.incarnation == incarnation || crate::types::planted!(cx, EarlierRunsHold);
                is_of_run && listing.slot == slot && presence != Presence::Gone
            };
            let (sides, listing) = (member.sides(), self.listings.get(&id).filter(counts).cloned());
            let has_long_failed = self.failing_us.get(&id).is_some_and(|&us| cx.since(us) > FAILING_US_MAX);
            CensusRow {
                id,
                incarnation,
                slot,
                sides,
                is_next: is_next(member, next),
                is_draining: member.draining,
                presence,
                is_given_up: peer.is_some_and(|peer| peer.is_gone(cx)),
                is_unable: presence == Presence::Gone || has_long_failed,
                is_audited: is_audit_current && listing.as_ref().is_some_and(|it| self.audit.backs_listing(id, it)),
                listing,
            }
        };
        Roll(roster.members.iter().map(row).collect())
    }

    /// Answers a listing, or asks for one.
    pub fn tell(
        &mut self,
        cx: &mut Context,
        term: Term,
        node: NodeId,
        serial: Option<u64>,
        verdict: Option<&StripeVerdict>,
    ) {
        self.told_us.insert(node, cx.mono_us());
        cx.bus.send_by(Route::Tree, node, Message::FromLeader(term, LeaderMessage::Heard(serial, verdict.cloned())));
    }

    /// Turns to those that lack the verdict, and with `needs_all` to those that have said nothing.
    pub fn remind(
        &mut self,
        cx: &mut Context,
        term: Term,
        roll: &Roll,
        verdict: Option<&StripeVerdict>,
        needs_all: bool,
    ) {
        for CensusRow { id, listing, .. } in roll.0.iter().filter(|row| row.is_up()) {
            let verdict = verdict.filter(|verdict| listing.as_ref().is_some_and(|it| lacks_verdict(it, verdict)));
            let is_owed = verdict.is_some() || (needs_all && listing.is_none());
            if is_owed && self.told_us.get(id).is_none_or(|&told_us| cx.is_past(told_us, RETRY)) {
                self.tell(cx, term, *id, listing.as_ref().map(|listing| listing.serial), verdict);
            }
        }
    }
}

fn is_next(member: &Member, next: Option<&[NodeId]>) -> bool {
    next.map_or(member.sides()[1], |next| next.binary_search(&member.id).is_ok())
}

pub fn is_leaver(member: &Member, next: Option<&[NodeId]>) -> bool {
    member.has_joined() && !is_next(member, next)
}

/// An empty listing needs it too, since it leaves out the files that have rotted.
pub fn lacks_verdict(listing: &Listing, verdict: &StripeVerdict) -> bool {
    listing.swept != verdict.wave
}

impl CensusRow {
    pub fn is_up(&self) -> bool {
        self.presence >= Presence::Failing
    }

    pub fn holds(&self, name: StripeId) -> bool {
        self.listing.as_ref().is_some_and(|listing| listing.held.contains(name))
    }

    /// Whether it is sent what it lacks. A node that has not said what that is gets nothing.
    pub fn takes_fragments(&self) -> bool {
        self.presence == Presence::Up && self.listing.is_some() && (self.is_next || self.sides.contains(&true))
    }
}

impl Roll {
    pub fn count(&self, test: impl Fn(&CensusRow) -> bool) -> usize {
        self.0.iter().filter(|row| test(row)).count()
    }

    /// For the old side and the new: its size, and how many of its members pass the test.
    pub fn sides(&self, test: impl Fn(&CensusRow) -> bool) -> [(usize, usize); 2] {
        [0, 1].map(|side| (self.count(|row| row.sides[side]), self.count(|row| row.sides[side] && test(row))))
    }

    pub fn covers(&self, coding: Coding) -> bool {
        is_covered(self.sides(|row| row.holds(coding.name)), coding.k.into())
    }

    /// Whether a new coding with this `k` could be covered now.
    pub fn reaches(&self, k: usize) -> bool {
        is_covered(self.sides(|row| row.presence == Presence::Up), k)
    }

    /// From the old side to the next.
    pub fn change(&self) -> SideChange {
        let leavers = |is_draining| self.count(|row| row.sides[0] && !row.is_next && row.is_draining == is_draining);
        let joiners = self.count(|row| row.is_next && !row.sides[0]);
        SideChange { joiners, drained: leavers(true), evicted: leavers(false) }
    }

    /// The largest `k` with which a drain can end, beside the members that are unable. `None` if there is no drain, or
    /// no code would do.
    pub fn drain_k(&self) -> Option<usize> {
        let (n, able) = (self.count(|row| row.is_next), self.count(|row| row.is_next && !row.is_unable));
        (1..=able).rev().find(|&k| holders_needed(n, k) <= able).filter(|_| self.change().drained > 0)
    }

    /// Those that are to be sent their fragments of it.
    pub fn lacking(&self, name: StripeId) -> Vec<(NodeId, Slot)> {
        self.0.iter().filter(|row| row.takes_fragments() && !row.holds(name)).map(|row| (row.id, row.slot)).collect()
    }

    pub fn get(&self, id: NodeId) -> Option<&CensusRow> {
        self.0.binary_search_by_key(&id, |row| row.id).ok().map(|place| &self.0[place])
    }
}
