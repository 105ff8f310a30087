//! What a leader sends, and what a node does with it.

use super::{
    RosterChange, RosterRule, Rosters,
    state::{Roster, RosterRole, RosterState, Seat, Standing, Version},
};

impl Rosters {
    /// Sends the next roster and its block.
    pub(super) fn lead(&self, state: &mut RosterState, leader: usize, change: RosterChange) -> Option<()> {
        let RosterRole::Leader(version) = state.nodes[leader].role else { return None };
        let last = state.roster(version);
        let mut roster = Roster { version: Version { count: version.count + 1, ..version }, ..*last };
        let [old, new] = last.sides;
        match change {
            RosterChange::List { node, run } => {
                (roster.seats[node].run != run).then_some(())?;
                roster.seats[node] = Seat { run, standing: Standing::Returning };
            }
            RosterChange::Readmit => {
                for node in self.all().iter() {
                    if self.is_settled(state, last, |earlier| earlier.seats[node] == last.seats[node]) {
                        roster.seats[node].standing = Standing::Voter;
                    }
                }
                (roster.seats != last.seats).then_some(())?;
            }
            RosterChange::Begin(target) => {
                // A joiner is a learner that has become a voter, and knows it.
                let is_ready = |id: usize| last.has_voter(id, state.nodes[id].run) && !state.nodes[id].folder.damaged;
                (old == new && (target - old).iter().all(is_ready)).then_some(())?;
                roster.sides = [if self.keeps(RosterRule::Joint) { old } else { target }, target];
            }
            RosterChange::Finish => roster.sides = [new; 2],
            RosterChange::CallOff => roster.sides = [old; 2],
        }
        if !matches!(change, RosterChange::List { .. } | RosterChange::Readmit) {
            let is_settled = self.is_settled(state, last, |earlier| earlier.history == last.history);
            (roster.sides != last.sides && is_settled).then_some(())?;
            roster.history = last.history.extended(roster.version);
        }
        state.nodes[leader].role = RosterRole::Leader(roster.version);
        state.send(roster);
        Some(())
    }

    /// Whether this leader has saved a checkpoint since `holds` last became true of its rosters.
    fn is_settled(&self, state: &RosterState, last: &Roster, holds: impl Fn(&Roster) -> bool) -> bool {
        let earlier = state.rosters[..=state.position(last.version)].iter().rev();
        let mut since = earlier.take_while(|roster| roster.version.term == last.version.term && holds(roster));
        since.any(Roster::block_is_saved) || !self.keeps(RosterRule::Checkpoint)
    }

    /// A node syncs a roster and its block, or a fence. That counts at once, which is the earliest it can.
    pub(super) fn sync(&self, state: &mut RosterState, node: usize, version: Version) {
        self.adopt(state, node, version);
        let position = state.position(version);
        let (roster, folder) = (&mut state.rosters[position], &mut state.nodes[node].folder);
        if !version.is_fence() {
            folder.block = folder.block.max(version);
        }
        roster.synced.set(node, true);
        if roster.block_is_saved() {
            // Who saved it no longer matters, and forgetting that merges states.
            roster.synced = roster.members();
        }
    }

    pub(super) fn adopt(&self, state: &mut RosterState, id: usize, version: Version) {
        let votes = state.roster(version).has_voter(id, state.nodes[id].run);
        let seat = state.roster(version).seats[id];
        let node = &mut state.nodes[id];
        node.promise(version.term);
        let counts = seat.run == node.run && seat.standing != Standing::Returning && version >= node.folder.roster;
        node.unmounted.iter_mut().for_each(|unmounted| unmounted.is_outdated |= counts);
        if version > node.folder.roster {
            node.folder.roster = version;
            // A copy that was wrongly verified is still a voter in its old rosters.
            if votes && self.keeps(RosterRule::MemoryAnchor) {
                (node.folder.damaged, node.harm) = (false, None);
            }
            if version >= node.lost_roster || !node.folder.damaged || !self.keeps(RosterRule::LostChange) {
                node.lost_roster = Version::default();
            }
        }
        self.write_anchor(state, id);
    }

    /// Whether the node's sync would bring a block nearer to being saved, or a fence to holding. Other copies are left
    /// out of the search, as they could only help a later leader to find the block.
    pub(super) fn would_count(&self, state: &RosterState, node: usize, roster: &Roster) -> bool {
        let seat = roster.seats[node];
        let counts = match roster.version.is_fence() {
            true => self.steady(state, roster.version.term).has(node),
            false => seat.standing != Standing::Returning || !self.keeps(RosterRule::Returning),
        };
        (roster.members() - roster.synced).has(node) && seat.run == state.nodes[node].run && counts
    }
}
