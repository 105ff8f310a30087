//! Machines that run a made-up next release, with another wire and other formats. Its kinds give the present values, so
//! that the oracle holds.

use super::World;
use crate::scenario::Action;
use wavefront_core::Version;
use wavefront_graph::{Kinds, RuleSet};

pub fn of_next_release(kinds: Kinds) -> Kinds {
    kinds.with_rule_sets(RuleSet::NEWEST, RuleSet::Rehearsed)
}

impl World<'_> {
    pub(super) fn upgrade(&mut self, action: Action, node: usize) {
        let version = Version(RuleSet::Rehearsed.number());
        match action {
            Action::FinishUpgrade => self.with_clients(|clients, env| clients.raise(env, node, version)),
            install => self.machines[node].is_upgraded = install == Action::InstallNext,
        }
    }

    /// Starts the next release on a node that has ended as too old. That is right only once a leader has made a raise.
    pub(super) fn upgrades_refused(&mut self, node: usize, cause: &str) -> bool {
        let is_refused = cause.contains("too old") && self.stage.counters.get("rules_raised") > 0;
        if is_refused {
            self.stage.note("old_program_refused", || format!("n{node}: {cause}"));
            self.machines[node].is_upgraded = true;
            self.kill(node);
            if !self.machines[node].condition.down {
                self.start(node);
            }
        }
        is_refused
    }
}
