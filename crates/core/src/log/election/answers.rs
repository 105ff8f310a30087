//! What a node tells candidates. No promise is told before it is synced.

use super::gathering::own_log_end;
use super::turns::YIELD_US_MAX;
use super::{Election, ElectionState, Voter};
use crate::context::Context;
use crate::protocol::holdings::Holdings;
use crate::protocol::message::{Message, Probed, Promise};
use crate::types::roster::{Roster, RosterVersion};
use crate::types::{Micros, NodeId, Term, Version, Wave};
use std::sync::Arc;

pub(super) enum OwedAnswer {
    /// With what the candidate has.
    Promise(Term, Holdings, RosterVersion),
    Fence(RosterVersion),
}

/// Its token, and the candidate's rank and roster.
type Probe = (u64, usize, RosterVersion);

pub(super) struct Deferred {
    came_us: Micros,
    probe: Probe,
    /// It is answered only once this node gives its leader up.
    pub must_wait: bool,
}

impl Deferred {
    pub fn is_fresh(&self, cx: &Context) -> bool {
        cx.since(self.came_us) < YIELD_US_MAX
    }
}

impl Election {
    /// `succeeds` is the term whose leader has asked for the bid.
    pub fn on_probe(&mut self, voter: &mut Voter, from: NodeId, (token, rank, roster): Probe, succeeds: Option<Term>) {
        let is_invited = self.has_leader() && voter.follower.leader.is_some_and(|(_, term)| Some(term) == succeeds);
        // Only a keeper knows of the leader's pulse. Another bidder may just have been cut off.
        let must_wait = self.has_leader() && self.pulse.is_taken() && !voter.keepers().contains(&from);
        let Voter { cx, store, .. } = voter;
        // It could not keep a promise, so the candidate must look for a mandate without it.
        if store.is_stuck(cx) {
            return;
        }
        let is_leader_late = (self.has_leader() && self.leader_timeout.was_leader_late) || self.is_in_doubt(cx);
        let is_trusted = |node| node != from && !is_leader_late && !cx.bus.net.is_stalled(node);
        if !is_invited && (must_wait || self.state.stands_by(cx.me).is_some_and(is_trusted)) {
            self.deferred.insert(from, Deferred { came_us: cx.mono_us(), probe: (token, rank, roster), must_wait });
            return;
        }
        let (testimony, promised, checkpoint) = (store.testimony(cx), store.promised(), store.checkpoint());
        let roster = store.roster().filter(|own| own.version > roster).cloned();
        let symptoms = voter.follower.symptoms;
        if cx.bus.version() >= Version::SEVEN {
            cx.send(from, Message::LogEnd(own_log_end(store, voter.follower.marks.saved)));
        }
        cx.send(from, Message::Probed(Probed { token, testimony, symptoms, promised, checkpoint, roster }));
        if from != cx.me && self.rounds.on_rival(voter, from, rank) {
            self.yield_to(voter, (rank, from));
        }
    }

    pub(super) fn answer_deferred(&mut self, voter: &mut Voter) {
        for (candidate, deferred) in std::mem::take(&mut self.deferred) {
            if deferred.is_fresh(voter.cx) {
                self.on_probe(voter, candidate, deferred.probe, None);
            }
        }
    }

    /// The term is at least the one promised so far.
    pub fn on_prepare(
        &mut self,
        voter: &mut Voter,
        from: NodeId,
        term: Term,
        have: Holdings,
        roster: RosterVersion,
        within_us: Micros,
    ) {
        let is_new = from == voter.cx.me || self.state.stands_by(voter.cx.me) != Some(from);
        if self.stand_by(voter, from, term, within_us) {
            self.rounds.promises += u32::from(is_new);
            self.owed = Some((from, OwedAnswer::Promise(term, have, roster)));
            self.on_synced(voter);
        }
    }

    /// The roster's term is at least the one promised so far.
    pub fn on_fence(
        &mut self,
        voter: &mut Voter,
        from: NodeId,
        roster: Arc<Roster>,
        checkpoint: Wave,
        within_us: Micros,
    ) {
        if self.stand_by(voter, from, roster.version.0, within_us) {
            self.owed = Some((from, OwedAnswer::Fence(roster.version)));
            voter.store.adopt(voter.cx, roster, checkpoint);
            self.on_synced(voter);
        }
    }

    /// Binds this node to a candidate, unless that leads already.
    fn stand_by(&mut self, voter: &mut Voter, candidate: NodeId, term: Term, within_us: Micros) -> bool {
        if voter.follower.leader.is_some_and(|(_, followed)| followed == term) {
            return false;
        }
        voter.store.promise(term);
        self.vacancy.hold(voter.cx);
        self.lose_leader("another node has bid");
        if self.state.campaign().is_none_or(|own| own.term() != Some(term)) {
            self.state = ElectionState::Promised { candidate, until_us: voter.cx.mono_us() + within_us };
        }
        true
    }

    pub fn on_synced(&mut self, Voter { cx, store, follower }: &mut Voter) {
        if let ElectionState::Bidding(campaign) = &mut self.state {
            campaign.on_synced(cx, store);
        }
        let is_synced = |(_, owed): &mut (NodeId, OwedAnswer)| match *owed {
            OwedAnswer::Promise(term, ..) => store.synced.promised >= term,
            OwedAnswer::Fence(version) => store.synced.roster >= version,
        };
        let Some((candidate, owed)) = self.owed.take_if(is_synced) else { return };
        let answer = match owed {
            OwedAnswer::Fence((term, _)) => Message::Fenced(term, cx.incarnation),
            OwedAnswer::Promise(term, have, roster) => Message::Promise(Promise {
                term,
                testimony: store.testimony(cx),
                checkpoint: store.checkpoint(),
                saved: follower.marks.saved,
                clock: follower.time.read(cx),
                wall_ms: cx.now.wall_ms,
                roster: store.roster().filter(|own| own.version > roster).cloned(),
                fragments: store
                    .fragments_after(store.checkpoint())
                    .filter(|fragment| have.lacks(fragment.wave))
                    .cloned()
                    .collect(),
            }),
        };
        if candidate != cx.me && matches!(answer, Message::Promise(_)) {
            cx.debug("promised", String::new());
        }
        cx.send(candidate, answer);
    }
}
