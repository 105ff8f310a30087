//! Chains of rosters: who hears whom, and whose roster a node takes.

use wavefront_core::{Chain, Era};

use super::{
    RosterRule, Rosters,
    state::{CHANGES_MAX, Roster, RosterNode, RosterState, Version},
};

/// The rosters that changed the sides, as one bit each. The node's own [`Chain`] is built from it when needed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct RosterHistory(u32);

impl RosterHistory {
    /// A later version has a higher bit.
    pub fn bit(version: Version) -> u32 {
        1 << (version.term * (CHANGES_MAX + 2) + version.count)
    }

    pub fn extended(self, version: Version) -> Self {
        Self(self.0 | Self::bit(version))
    }

    /// Whether it has a settled change that the other lacks. All but the last are settled.
    fn has_settled_beyond(self, other: Self) -> bool {
        self.0.checked_ilog2().is_some_and(|last| (self.0 ^ 1 << last) & !other.0 != 0)
    }
}

impl Rosters {
    fn chain(&self, RosterHistory(links): RosterHistory) -> Chain {
        if !self.keeps(RosterRule::Chain) {
            return Chain::unlinked(links.count_ones().into());
        }
        let bits = (0..u64::from(u32::BITS)).filter(|bit| links >> bit & 1 == 1);
        bits.fold(Chain::default(), |chain, bit| chain.extended((Default::default(), bit), 0))
    }

    pub(super) fn era(&self, history: RosterHistory) -> Era {
        self.chain(history).era()
    }

    pub(super) fn is_outgrown(&self, history: RosterHistory, by: RosterHistory) -> bool {
        history != by && self.era(history).is_outgrown_by(self.era(by))
    }

    /// Whether a node whose anchors name `tie` listens to a sender with this history.
    pub(super) fn hears(&self, state: &RosterState, tie: Version, sender: RosterHistory) -> bool {
        self.relayed || tie == Version::default() || !self.is_outgrown(sender, state.roster(tie).history)
    }

    /// Whether the node would act on this roster. One that it has outgrown is ignored. If the roster has outgrown
    /// the node's own, that is replaced first, unless the two are a fork.
    pub(super) fn accepts(&self, state: &RosterState, node: &RosterNode, roster: &Roster) -> bool {
        let is_fork = || {
            let own = state.roster(node.folder.roster).history;
            own != roster.history && self.chain(own).fork_from(&self.chain(roster.history)).is_some()
        };
        let has_roster = node.folder.roster != Version::default();
        node.folder.promised <= roster.version.term
            && self.hears(state, if has_roster { node.folder.roster } else { node.lost_roster }, roster.history)
            && (!has_roster || self.relayed || !is_fork())
    }

    /// Whether some node would give up a settled change for a roster that has been sent.
    pub(super) fn forks_can_merge(&self, state: &RosterState) -> bool {
        state.nodes.iter().filter(|node| node.folder.roster != Version::default()).any(|node| {
            let own = state.roster(node.folder.roster);
            let mut later = state.rosters.iter().filter(|roster| roster.version > own.version);
            later.any(|roster| own.history.has_settled_beyond(roster.history) && self.accepts(state, node, roster))
        })
    }
}

/// Whether two rosters have each settled a change that the other lacks.
pub(super) fn has_fork(state: &RosterState) -> bool {
    let histories = || state.rosters.iter().map(|roster| roster.history);
    histories().any(|a| histories().any(|b| a.has_settled_beyond(b) && b.has_settled_beyond(a)))
}
