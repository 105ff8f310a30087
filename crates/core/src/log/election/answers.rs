//! What a node tells a candidate that it stands by. Nothing is told before it is synced.

use super::{Election, Voter};
use crate::protocol::holdings::Holdings;
use crate::protocol::message::{Message, Promise};
use crate::types::roster::{Roster, RosterVersion};
use crate::types::{Micros, NodeId, Term, Wave};
use std::sync::Arc;

pub(super) enum Owed {
    /// With what the candidate has.
    Promise(Term, Holdings, RosterVersion),
    Fence(RosterVersion),
}

impl Election {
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
        if self.stand_by(voter, from, term, within_us) {
            self.promises += 1;
            self.owed = Some((from, Owed::Promise(term, have, roster)));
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
            self.owed = Some((from, Owed::Fence(roster.version)));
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
        self.campaign.take_if(|campaign| campaign.term() != Some(term));
        (self.bound, self.has_leader) = (Some((candidate, voter.cx.mono_us() + within_us)), false);
        true
    }

    pub fn on_synced(&mut self, Voter { cx, store, follower }: &mut Voter) {
        if let Some(campaign) = &mut self.campaign {
            campaign.on_synced(cx, store);
        }
        let is_synced = |(_, owed): &mut (NodeId, Owed)| match *owed {
            Owed::Promise(term, ..) => store.synced.promised >= term,
            Owed::Fence(version) => store.synced.roster >= version,
        };
        let Some((candidate, owed)) = self.owed.take_if(is_synced) else { return };
        let answer = match owed {
            Owed::Fence((term, _)) => Message::Fenced(term, cx.incarnation),
            Owed::Promise(term, have, roster) => Message::Promise(Promise {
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
