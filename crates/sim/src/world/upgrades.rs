//! Machines that run two releases: the one before and this one, or this one and a made-up next. That has another wire
//! and other formats, but its kinds give the present values, so that the oracle holds.

use super::World;
use crate::scenario::{Action, Scenario};
use wavefront_core::Version;
use wavefront_graph::{Kinds, RuleSet};

/// For reading archives.
pub fn of_any_release(kinds: Kinds) -> Kinds {
    kinds.with_rule_sets(RuleSet::OLDEST_SPOKEN, RuleSet::Rehearsed)
}

/// Before and after the raise.
pub fn versions(scenario: &Scenario) -> [RuleSet; 2] {
    match scenario.begins_at_oldest_version {
        true => [RuleSet::OLDEST_SPOKEN, RuleSet::NEWEST],
        false => [RuleSet::NEWEST, RuleSet::Rehearsed],
    }
}

pub fn installed(kinds: Kinds, scenario: &Scenario, is_upgraded: bool) -> Kinds {
    let [before, after] = versions(scenario);
    match is_upgraded {
        true => kinds.with_rule_sets(before, after),
        false => kinds.with_rule_sets(RuleSet::OLDEST_SPOKEN, before),
    }
}

impl World<'_> {
    pub(super) fn upgrade(&mut self, action: Action, node: usize) {
        let version = Version(versions(self.scenario)[1].number());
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
