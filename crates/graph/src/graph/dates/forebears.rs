//! Which running totals go on with the amounts of those that they replace.
//!
//! A reader that keeps its state keeps what a replaced input gave. Late readings and prices for those times can reach it
//! only through the successor. So that takes over the past wirings, though it starts without a state.

use crate::{Data, Graph, RuleSet, SignalId, Sort};
use std::collections::{BTreeMap, BTreeSet};

impl Graph {
    /// Each such signal with its forebear in the `old` graph, for an edit of that date.
    #[doc(hidden)]
    pub fn forebears(
        &self,
        old: &Graph,
        namesakes: &[Option<SignalId>],
        from_ms: Option<u64>,
    ) -> BTreeMap<SignalId, SignalId> {
        let pairs = self.ids().zip(namesakes).rev().filter_map(|(id, &was)| Some((id, was?)));
        let mut found = BTreeMap::from_iter(pairs.clone().filter(|&(id, was)| self.can_succeed(id, old, was, from_ms)));
        let (first, mut needed) = (found.keys().next().copied(), BTreeSet::<SignalId>::new());
        for (id, was) in pairs.take_while(|&(id, _)| first.is_some_and(|first| first <= id)) {
            if !needed.contains(&was) {
                found.remove(&id);
            }
            if (old.has_dated_wiring(was) || old.looks_up(was))
                && (found.contains_key(&id) || self.inherits(id, old, was))
            {
                needed.extend(old.price_uses(was).flat_map(|(_, price)| &price.lookups));
                needed.extend(old.meters(was).chain(old.reseated(was)).filter(|&input| !old.is_source(input)));
            }
        }
        found
    }

    /// Whether it replaces that signal, and would make the same amounts or prices of the same wirings.
    fn can_succeed(&self, id: SignalId, old: &Graph, was: SignalId, from_ms: Option<u64>) -> bool {
        // A bill that begins at 0 has nothing to take back for a date.
        let sort = |graph: &Graph, id| {
            let passes_on = !graph.is_source(id) && graph.is_total(id) && !graph.has_own_kind(id);
            let is_bill = || from_ms.is_none() && graph.read_over_time(id).next().is_some();
            let sort = passes_on.then(|| graph.setup(id).kind.traits.sort).filter(|_| !graph.has_own_amounts(id))?;
            (sort == Sort::Relaying || is_bill()).then(|| (sort, graph.has_increments(id)))
        };
        // Only a kind with weights rounds products of floats.
        let weighs = |graph: &Graph, id| graph.setup(id).kind.traits.weights.is_some();
        self.rule_set() >= RuleSet::Five
            && !self.inherits(id, old, was)
            && self.is_parted_like(id, old, was)
            && [old.value_type(was), f64::TYPE].contains(&self.value_type(id))
            && (sort(self, id).is_some_and(|own| Some(own) == sort(old, was))
                || (self.looks_up(id) && old.looks_up(was)))
            && !old.shares_plain_amounts(was)
            && (self.value_type(id) != f64::TYPE || weighs(self, id) || !weighs(old, was))
    }
}
