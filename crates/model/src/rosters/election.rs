//! Probes, promises and fences, and when they suffice.

use wavefront_core::rules::{Census, Mandate, has_lost_change, mandate};

use super::{
    RosterRule, Rosters,
    history::RosterHistory,
    state::{Campaign, Roster, RosterRole, RosterState, Seat, Standing, Testimony, Version},
};
use crate::nodes::Nodes;

impl Rosters {
    /// Probes, and starts to ask for promises. The probe hears of every node and roster, which allows the most
    /// elections. The term is any that is free, however low, as a candidate with an old disk might choose.
    pub(super) fn campaign(&self, state: &mut RosterState, candidate: usize, term: u8) -> Option<()> {
        let earlier = state.rosters.iter().filter(|roster| roster.version.term < term);
        let probed = earlier.fold(0, |bits, roster| bits | RosterHistory::bit(roster.version));
        let (roster, block) = (Version::FIRST, Version::default());
        state.terms_taken |= 1 << term;
        state.nodes[candidate].role =
            RosterRole::Candidate(Campaign { term, probed, roster, block, is_fencing: false });
        if self.keeps(RosterRule::OwnPromiseFirst) { self.promise(state, candidate, candidate) } else { Some(()) }
    }

    /// A node promises and the candidate hears it. A lost promise would only make its node refuse more, and a slow one
    /// is the same as a candidate that waits before it counts.
    pub(super) fn promise(&self, state: &mut RosterState, node: usize, candidate: usize) -> Option<()> {
        let RosterRole::Candidate(mut campaign) = state.nodes[candidate].role else { return None };
        let promiser = &mut state.nodes[node];
        let (run, folder, lost_roster) = (promiser.run, promiser.folder, promiser.lost_roster);
        // A vouch never prevents an election, so the operator gives every one that is true.
        let vouched = self.vouching && run > 0 && promiser.harm.is_none();
        promiser.promise(campaign.term);
        promiser.answers[usize::from(campaign.term) - 1].promise =
            Some(Testimony { run, damaged: folder.damaged, vouched, lost_roster });
        (campaign.roster, campaign.block) = (campaign.roster.max(folder.roster), campaign.block.max(folder.block));
        state.nodes[candidate].role = RosterRole::Candidate(campaign);
        Some(())
    }

    /// Counts the promises. A roster that came without its block matters only here, so the candidate `knows` any that
    /// is no older than those in the promises.
    pub(super) fn count(&self, state: &mut RosterState, candidate: usize, knows: Version) -> Option<()> {
        let RosterRole::Candidate(campaign) = state.nodes[candidate].role else { return None };
        let (term, mut roster) = (campaign.term, *state.roster(knows));
        let may_lead = match self.keeps(RosterRule::CandidateOnBothSides) {
            true => roster.sides[0] & roster.sides[1],
            false => roster.members(),
        };
        may_lead.has(candidate).then_some(())?;
        let was_probed = campaign.probed & RosterHistory::bit(knows) != 0 || !self.keeps(RosterRule::ProbedRoster);
        let mandate = match self.mandate(state, term, &roster, self.all()) {
            Mandate::Voters => Mandate::Voters,
            Mandate::None => return None,
            _ => was_probed.then(|| self.mandate(state, term, &roster, self.steady(state, term)))?,
        };
        for node in self.all().iter() {
            if let Some(said) = state.nodes[node].answer(term).promise.filter(|said| said.run != roster.seats[node].run)
            {
                roster.seats[node] = Seat { run: said.run, standing: Standing::Returning };
            }
        }
        match mandate {
            Mandate::None => return None,
            // The last term has no rival above it, so it is searched as if its fence always held.
            Mandate::Most if term < self.elections && self.keeps(RosterRule::Fence) => {
                state.send(Roster { version: Version { term, count: 0 }, ..roster });
                let fencing = Campaign { is_fencing: true, probed: 0, roster: Version::default(), ..campaign };
                state.nodes[candidate].role = RosterRole::Candidate(fencing);
            }
            _ => self.take_over(state, candidate, campaign, roster, mandate),
        }
        Some(())
    }

    /// The fence holds once those who have synced it would be enough for the election by themselves.
    pub(super) fn pass_fence(&self, state: &mut RosterState, candidate: usize) -> Option<()> {
        let RosterRole::Candidate(campaign) = state.nodes[candidate].role else { return None };
        let position = state.position(Version { term: campaign.term, count: 0 });
        let fence = state.rosters[position];
        (self.mandate(state, campaign.term, &fence, fence.synced) != Mandate::None).then_some(())?;
        state.rosters[position].synced = Nodes::default();
        self.take_over(state, candidate, campaign, fence, Mandate::Most);
        Some(())
    }

    fn take_over(
        &self,
        state: &mut RosterState,
        leader: usize,
        campaign: Campaign,
        mut roster: Roster,
        mandate: Mandate,
    ) {
        let Campaign { term, block, .. } = campaign;
        for node in self.steady(state, term).iter() {
            if mandate != Mandate::Voters && roster.seats[node].standing == Standing::Returning {
                roster.seats[node].standing = Standing::Witness;
            }
        }
        roster.version = Version { term, count: 1 };
        state.recovered[usize::from(term) - 1] = Some(block);
        state.nodes[leader].role = RosterRole::Follower;
        // The last leader only recovers, as no later one could contradict what it sends. A stray must go on to fork.
        if term < self.elections || self.strays {
            state.nodes[leader].role = RosterRole::Leader(roster.version);
            state.send(roster);
        }
    }

    /// The promisers that had forgotten nothing since the probe.
    pub(super) fn steady(&self, state: &RosterState, term: u8) -> Nodes {
        self.all().filter(|node| {
            let answer = state.nodes[node].answer(term);
            answer.promise.is_some() && (!answer.is_unsteady || !self.keeps(RosterRule::ProbedRuns))
        })
    }

    fn mandate(&self, state: &RosterState, term: u8, roster: &Roster, heard: Nodes) -> Mandate {
        let census = |side: Nodes| {
            let mut census = Census { members: side.count(), ..Census::default() };
            for node in (side & heard).iter() {
                match state.nodes[node].answer(term).promise {
                    None => {}
                    Some(said) if roster.has_voter(node, said.run) || !self.keeps(RosterRule::Suspects) => {
                        census.voters += 1
                    }
                    Some(said) if said.vouched => census.vouched += 1,
                    Some(said) if self.is_silenced(state, said.lost_roster, roster) => {}
                    Some(said) if said.damaged => census.damaged += 1,
                    Some(_) => census.unverified += 1,
                }
            }
            census
        };
        mandate(roster.sides.map(census), self.old_images)
    }

    /// Whether a node whose anchors name the roster `lost` is of no use to a candidate with this one.
    fn is_silenced(&self, state: &RosterState, lost: Version, roster: &Roster) -> bool {
        let dated = |roster: &Roster| (roster.version, self.era(roster.history));
        lost != Version::default()
            && (!self.hears(state, lost, roster.history)
                || self.keeps(RosterRule::LostChange) && has_lost_change(dated(state.roster(lost)), dated(roster)))
    }
}
