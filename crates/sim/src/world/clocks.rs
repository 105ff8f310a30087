//! Clocks that are wrong, and what is promised of the time meanwhile.

use super::World;
use super::phases::Phase;
use crate::scenario::{Action, Fault, node_named};

/// Other faults wait until the cluster has formed.
pub(super) fn is_from_the_start(fault: &Fault) -> bool {
    fault.action == Action::ClockJump && fault.at == 0.0
}

impl World<'_> {
    pub(super) fn set_clocks(&mut self) {
        for (index, _) in self.scenario.faults.iter().enumerate().filter(|(_, fault)| is_from_the_start(fault)) {
            self.on_fault(index, None);
        }
    }

    /// A leader goes by its roster at once, while an operator sees that only when it is saved.
    pub(super) fn judge_clocks_of_roster(&mut self, leader: usize) {
        let nodes = self.status(leader).map_or(vec![], |status| status.nodes);
        self.health.latest_members =
            nodes.iter().filter(|entry| entry.has_joined).filter_map(|entry| node_named(&entry.name)).collect();
        self.judge_latest_members();
    }

    fn judge_latest_members(&mut self) {
        let members = &self.health.latest_members;
        let wrong = members.iter().filter(|&&node| self.machines[node].clock.jump_ms != 0).count();
        self.health.clocks_trusted &= wrong == 0 || 2 * wrong < members.len();
    }

    pub(super) fn judge_clocks(&mut self, sound: usize) {
        self.judge_latest_members();
        let wrong = || (0..self.machines.len()).filter(|&node| self.machines[node].clock.jump_ms != 0);
        // A node that has yet to join has no say in the time.
        let (wrong_members, members) = match self.phase {
            Phase::Forming => (wrong().count(), self.machines.len()),
            _ => (wrong().filter(|&node| self.health.is_member(node)).count(), self.health.members()),
        };
        self.health.clocks_trusted &= wrong_members == 0 || 2 * wrong_members < members;
        let wrong = wrong().count();
        let are_all_heard = 2 * wrong < sound && sound == self.health.roster_size_max();
        self.ledger.clocks.are_split = wrong > 0 && 4 * wrong >= members && !are_all_heard;
        self.ledger.clocks.on_clocks(self.stage.now, wrong == 0 && self.health.duty.owed_since().is_some());
    }
}
