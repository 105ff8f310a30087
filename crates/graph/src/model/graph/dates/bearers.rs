//! Tells a signal from the earlier ones of its name, for the reactors whose params of past periods name their inputs.

use crate::{Graph, RuleSet, SignalId, Sort};
use std::collections::{BTreeMap, BTreeSet};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// For each name that has passed to another signal, when it did. `None` for the clock of the latest edit.
pub(crate) type Handovers = BTreeMap<String, Vec<Option<u64>>>;

/// One of the signals that have had a name.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Bearer {
    /// It outlasts edits. That of the first is the hash of the name.
    pub hash: u64,
    /// The date of the edit that gave it the name, or 0 for the first. It is never before that of the one before.
    pub from_ms: u64,
    /// `None` once it is removed or replaced.
    pub id: Option<SignalId>,
}

impl Graph {
    /// Of a name that some reactor's params have or have had, the oldest first.
    #[doc(hidden)]
    pub fn bearers(&self, name: &str) -> Vec<Bearer> {
        let later = self.handovers_of(name).map(|from_ms| from_ms.unwrap_or(u64::MAX - 1));
        let (mut bearers, mut from_ms) = (Vec::new(), 0);
        for (nth, date_ms) in (0..).zip([0].into_iter().chain(later)) {
            from_ms = date_ms.max(from_ms);
            bearers.push(Bearer { hash: xxh3_64_with_seed(name.as_bytes(), nth), from_ms, id: None });
        }
        bearers.last_mut().expect("there is a first").id = self.find(name);
        bearers
    }

    fn handovers_of(&self, name: &str) -> impl Iterator<Item = Option<u64>> {
        let dates = self.dates.annals.handovers.get(name).into_iter().flatten();
        dates.map(|from_ms| from_ms.or(self.settlement().map(super::Settlement::date_ms)))
    }

    /// Those of the `old` graph, with what an edit of that date adds. `is_new` tells the signals that start afresh.
    pub(super) fn handovers_after(
        &self,
        old: &Graph,
        from_ms: Option<u64>,
        is_new: impl Fn(SignalId) -> bool,
    ) -> Handovers {
        if self.rule_set() < RuleSet::Five || !old.setups.iter().any(|setup| setup.kind.traits.names_inputs) {
            return Handovers::new();
        }
        let named = old.reactors_of(Sort::Following).into_iter().flat_map(|reactor| old.named_inputs(reactor));
        let with_dates = |name: String| {
            let latest = self.find(&name).filter(|&id| is_new(id)).map(|_| from_ms);
            let dates = Vec::from_iter(old.handovers_of(&name).chain(latest));
            (!dates.is_empty()).then_some((name, dates))
        };
        BTreeSet::from_iter(named.map(|it| it.input)).into_iter().filter_map(with_dates).collect()
    }
}
