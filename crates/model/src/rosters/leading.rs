//! What a leader sends, and what a node does with it.

use super::{
    Change, Rosters, Rule,
    state::{Role, Roster, Seat, Standing, State, Version},
};

impl Rosters {
    /// Sends the next roster and its block.
    pub(super) fn lead(&self, state: &mut State, leader: usize, change: Change) -> Option<()> {
        let Role::Leader(version) = state.nodes[leader].role else { return None };
        let mut roster = *state.roster(version);
        match change {
            Change::Nothing => roster.block_is_saved().then_some(())?,
            Change::List { node, incarnation } => {
                if !roster.members().has(node) || roster.seats[node].incarnation == incarnation {
                    return None;
                }
                roster.seats[node] = Seat { incarnation, standing: Standing::Returning };
            }
            Change::Members(target) => {
                if roster.is_joint() || roster.members() == target {
                    return None;
                }
                for joiner in (target - roster.members()).iter() {
                    roster.seats[joiner] =
                        Seat { incarnation: state.nodes[joiner].incarnation, standing: Standing::Voter };
                }
                roster.halves = [if self.keeps(Rule::Joint) { roster.halves[0] } else { target }, target];
            }
            Change::Settle => self.settle(state, &mut roster)?,
        }
        roster.version.count += 1;
        state.send(leader, roster);
        Some(())
    }

    /// Completes every change in `roster`, once the checkpoint sent under it is saved.
    fn settle(&self, state: &mut State, roster: &mut Roster) -> Option<()> {
        let unsettled = roster.is_joint() || roster.has(Standing::Returning) || roster.has(Standing::Witness);
        if !unsettled || (!roster.block_is_saved() && self.keeps(Rule::Checkpoint)) {
            return None;
        }
        roster.halves[0] = roster.halves[1];
        for node in roster.members().iter() {
            let seat = &mut roster.seats[node];
            seat.standing = Standing::Voter;
            state.nodes[node].harm.take_if(|harm| harm.incarnation <= seat.incarnation);
        }
        Some(())
    }

    /// A node syncs a roster and its block. The acknowledgement counts at once, which is the earliest it can.
    pub(super) fn sync(&self, state: &mut State, node: usize, version: Version) {
        let position = state.position(version);
        let (roster, member) = (&mut state.rosters[position], &mut state.nodes[node]);
        member.promise(version.term);
        member.disk.block = member.disk.block.max(version);
        roster.acknowledged.set(node, true);
        if roster.block_is_saved() {
            // Who saved it no longer matters, and forgetting that merges states.
            roster.acknowledged = roster.members();
        }
    }

    /// Whether `node` would bring the block of `roster` nearer to being saved. Other copies are left out of
    /// the search, as they could only help a later leader to find the block.
    pub(super) fn would_count(&self, state: &State, node: usize, roster: &Roster) -> bool {
        let seat = roster.seats[node];
        !roster.acknowledged.has(node)
            && seat.incarnation == state.nodes[node].incarnation
            && (seat.standing != Standing::Returning || !self.keeps(Rule::Returning))
    }
}
