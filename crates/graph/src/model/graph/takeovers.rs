//! Lets a user's kind take over the state of another whose state has the same shape, with no migration.

use crate::{Edit, Graph, PatternSet, RuleSet, SignalId};
use std::collections::BTreeSet;

/// The reactors that have done so in the edit which led to a graph.
pub(super) type Takeovers = BTreeSet<SignalId>;

impl Graph {
    pub(super) fn with_takeovers_after(mut self, old: &Graph, edit: &Edit) -> Self {
        let afresh = BTreeSet::from_iter(&edit.afresh);
        let names = edit.reactors.iter().map(|it| &it.name).filter(|name| !afresh.contains(name));
        let pairs = names.filter_map(|name| self.find(name).zip(old.find(name)));
        let is_alike = |&(id, was): &_| self.setup(id).migration_from(old.shape(was)).is_some_and(|it| it.is_copy);
        let means_the_same = |&(id, was): &_| {
            old.rule_set() < RuleSet::Seven || !self.kinds.are_told_apart(&old.setup(was).kind, &self.setup(id).kind)
        };
        let alike = pairs.filter(|it| old.rule_set() >= RuleSet::Six && is_alike(it) && means_the_same(it));
        self.takeovers = alike.map(|(id, _)| id).collect();
        self
    }

    /// The names of those reactors that match one of these patterns.
    #[doc(hidden)]
    pub fn takeovers_among(&self, patterns: &[String]) -> Vec<String> {
        let patterns = PatternSet::new(patterns);
        self.takeovers.iter().map(|&id| self.name(id)).filter(|name| patterns.matches(name)).map(String::from).collect()
    }
}
