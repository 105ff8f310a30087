//! Probes, promises, and when they suffice.

use super::{
    Rosters, Rule,
    state::{Campaign, Role, Roster, Seat, Standing, State, Version, Victory},
};
use crate::quorum::{Nodes, promises_suffice};

impl Rosters {
    /// Probes, and starts to ask for promises. The probe hears of every node and roster,
    /// which allows the most elections.
    /// The term is any that is free, however low, as a candidate with an old disk might choose.
    pub(super) fn campaign(&self, state: &mut State, candidate: usize, term: u8) -> Option<()> {
        let probed_roster = state.rosters.last()?.version;
        let campaign = Campaign { term, as_probed: self.all(), probed_roster, ..Campaign::default() };
        state.terms_taken |= 1 << term;
        state.nodes[candidate].role = Role::Candidate(campaign);
        if self.keeps(Rule::OwnPromiseFirst) { promise(state, candidate, candidate, Version::FIRST) } else { Some(()) }
    }

    pub(super) fn elect(&self, state: &mut State, candidate: usize) -> Option<()> {
        let Role::Candidate(campaign) = state.nodes[candidate].role else { return None };
        let mut roster = *state.roster(campaign.newest_roster);
        let eligible = match self.keeps(Rule::CandidateInBothHalves) {
            true => roster.halves[0] & roster.halves[1],
            false => roster.members(),
        };
        if !eligible.has(candidate) {
            return None;
        }
        let promisers = campaign.promisers & roster.members();
        let suspects = promisers.filter(|node| !roster.has_voter(node, campaign.incarnations[node]));
        let trusted = if self.keeps(Rule::Suspects) { promisers - suspects } else { promisers };
        let standing =
            if roster.halves.iter().all(|&half| promises_suffice(half.count(), (half - trusted).count(), 0, 0)) {
                Standing::Returning
            } else if self.everyone_suffices(&campaign, &roster, suspects) {
                Standing::Witness
            } else {
                return None;
            };
        for node in suspects.iter() {
            let incarnation = campaign.incarnations[node];
            if incarnation != roster.seats[node].incarnation || standing == Standing::Witness {
                roster.seats[node] = Seat { incarnation, standing };
            }
        }
        state.victories.push(Victory {
            term: campaign.term,
            block: campaign.newest_block,
            joint: roster.is_joint(),
            by_readmitted: promisers != roster.members() && trusted.iter().any(|node| campaign.incarnations[node] > 0),
            by_suspects: suspects == roster.members(),
        });
        state.victories.sort_unstable();
        roster.version = Version { term: campaign.term, count: 1 };
        // The last leader only recovers: no later one could contradict what it sends.
        if campaign.term < self.elections {
            state.send(candidate, roster);
        } else {
            state.nodes[candidate].role = Role::Follower;
        }
        Some(())
    }

    /// Suspects are believed only when all members answer, and none can have been readmitted meanwhile.
    fn everyone_suffices(&self, campaign: &Campaign, roster: &Roster, suspects: Nodes) -> bool {
        let heard = if self.keeps(Rule::ProbedIncarnations) { campaign.probed_promisers } else { campaign.promisers };
        let suspects = suspects & heard;
        let suffices = |&half: &Nodes| {
            let damaged = half & suspects & campaign.known_damaged;
            promises_suffice(half.count(), (half - heard).count(), (half & suspects).count(), damaged.count())
        };
        roster.halves.iter().all(suffices)
            && (roster.members() - heard).count() == 0
            && (campaign.newest_roster <= campaign.probed_roster || !self.keeps(Rule::ProbedRoster))
    }
}

/// A node promises and the candidate hears it. A lost promise would only make its node refuse more,
/// and a slow one is the same as a candidate that waits before it counts.
pub(super) fn promise(state: &mut State, node: usize, candidate: usize, knows: Version) -> Option<()> {
    let Role::Candidate(mut campaign) = state.nodes[candidate].role else { return None };
    let promiser = &mut state.nodes[node];
    if promiser.disk.promised > campaign.term {
        return None;
    }
    promiser.promise(campaign.term);
    campaign.promisers.set(node, true);
    campaign.probed_promisers.set(node, campaign.as_probed.has(node));
    campaign.known_damaged.set(node, promiser.disk.known_damaged);
    campaign.incarnations[node] = promiser.incarnation;
    campaign.newest_roster = campaign.newest_roster.max(promiser.disk.block).max(knows);
    campaign.newest_block = campaign.newest_block.max(promiser.disk.block);
    state.nodes[candidate].role = Role::Candidate(campaign);
    Some(())
}
