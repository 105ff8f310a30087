//! The plain sums of increments whose meters an edit begins to watch.
//!
//! Nothing has kept when those last reported, and the watcher's cell does not hold the sources behind them. So each sum says
//! all its increments again in the edit's wave.

use crate::{Graph, RuleSet, SignalId, Tracking};
use std::collections::BTreeSet;

impl Graph {
    /// `predecessors` has each signal's in the `old` graph.
    pub(super) fn newly_watched_after(&self, old: &Graph, predecessors: &[Option<SignalId>]) -> BTreeSet<SignalId> {
        let watches = Vec::from_iter(self.setups.iter().map(|it| it.recipe.tracking() == Some(Tracking::Newest)));
        let mut watched = BTreeSet::new();
        if self.rule_set() >= RuleSet::Five && watches.contains(&true) {
            self.each_reactor(|setup, inputs| {
                watched.extend(inputs.iter().take_while(|_| watches[setup]).filter(|&&it| self.has_increments(it)));
            });
        }
        let is_sum =
            |id| self.is_fed(id) && !self.is_tracking(id) && !self.relays_own_kind(id) && !self.rests_on_keys(id);
        watched.retain(|&id| is_sum(id) && predecessors[id.index()].is_some_and(|was| !old.keeps_series(was)));
        watched
    }

    pub(crate) fn is_newly_watched(&self, id: SignalId) -> bool {
        self.dates.annals.newly_watched.contains(&id)
    }
}
