//! What a node brings to an election: its rank, and the log that it holds.

use super::gathering::FETCHED_BYTES_PER_US;
use crate::context::Context;
use crate::log::follower::Follower;
use crate::log::store::Store;
use crate::protocol::fragment::Fragment;
use crate::protocol::holdings::proven_saved;
use crate::types::roster::Role;
use crate::types::{Micros, NodeId};

/// The ranks that only fit nodes get.
pub(super) const FIRST_RANKS: usize = 8;

/// What the election needs from the rest of the node.
pub struct Voter<'a> {
    pub cx: &'a mut Context,
    pub store: &'a mut Store,
    pub follower: &'a Follower,
}

impl Voter<'_> {
    pub(super) fn members(&self) -> usize {
        self.store.roster().map_or(0, |roster| roster.members.len())
    }

    /// Whether this run of the node has its vote. While a majority does, no other node is needed as a candidate.
    pub(super) fn has_vote(&self) -> bool {
        let me = self.store.roster().and_then(|roster| roster.member(self.cx.me));
        me.is_some_and(|me| me.votes(self.cx.incarnation))
    }

    /// Keepers come first, as they hold the log already. Recent leaders and those who are not fit come last.
    pub(super) fn rank(&self, has_led: bool) -> usize {
        let (me, Some(roster)) = (self.cx.me, self.store.roster()) else { return 0 };
        let keepers = self.keepers();
        let successors = keepers.iter().skip(1);
        let (position, first_ranks) = (roster.position(me).unwrap_or(0), roster.members.len().min(FIRST_RANKS));
        let is_restarted_keeper = keepers.is_empty() && self.was_keeper();
        let by_roster = successors.len() + if is_restarted_keeper { position % first_ranks } else { position };
        let is_fit = !has_led
            && keepers.first() != Some(&me)
            && self.store.has_room(self.cx)
            && !self.follower.symptoms.is_any()
            && self.has_vote()
            && roster.member(me).is_some_and(|member| !member.draining);
        match is_fit {
            true => successors.clone().position(|&keeper| keeper == me).unwrap_or(by_roster),
            false => by_roster + first_ranks,
        }
    }

    /// How many nodes may bid before this one, if all are equally fit: the keepers, and then the others that may lead.
    pub(super) fn place(&self) -> usize {
        let (me, Some(roster)) = (self.cx.me, self.store.roster()) else { return 0 };
        let before = roster.members.iter().take_while(|it| it.id != me);
        let before = before.filter(|it| it.role == Role::Full && !self.keepers().contains(&it.id)).count();
        match self.keepers().split_first() {
            Some((_, heirs)) => heirs.iter().position(|&heir| heir == me).unwrap_or(heirs.len() + before),
            None if self.was_keeper() => before % FIRST_RANKS,
            None => before,
        }
    }

    pub(super) fn keepers(&self) -> &[NodeId] {
        self.follower.keepers()
    }

    /// How long it would take to fetch the blocks of which this node holds fragments.
    pub(super) fn fetching_us(&self) -> Micros {
        let fragments = self.store.fragments_after(self.store.checkpoint()).filter(|fragment| fragment.index.is_some());
        (fragments.map(|fragment| fragment.bytes.len() * usize::from(fragment.code.k)).sum::<usize>()
            / FETCHED_BYTES_PER_US) as Micros
    }

    /// Whether it got the latest coded block whole.
    pub(super) fn was_keeper(&self) -> bool {
        let coded = self.store.fragments_after(self.store.checkpoint()).rfind(|fragment| fragment.code.k > 1);
        coded.is_some_and(|fragment| fragment.index.is_none())
    }

    /// The whole blocks after the checkpoint that are known to be saved.
    pub(super) fn saved_blocks(&self) -> Vec<Fragment> {
        proven_saved(self.store.fragments_after(self.store.checkpoint()))
    }
}
