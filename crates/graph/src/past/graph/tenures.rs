//! Which reactors have added up a meter for only a part of its life. A correction goes to those that counted the reading.

use crate::model::kinds::Port;
use crate::{Graph, Merge, RuleSet, SignalId};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// The other standard kinds keep nothing of an input that they lose.
const ADDING_KINDS: [&str; 7] = ["total", "total_by_key", "window", "bill", "peak", "register", "energy"];

/// An input that has joined or left a reactor's list since it could first have a reading or an increment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tenure {
    pub reactor: SignalId,
    pub input: SignalId,
    /// How many times it was listed there before that first happened.
    pub times_before: u32,
}

impl Graph {
    /// By reactor, and then by input.
    #[doc(hidden)]
    pub fn tenures(&self) -> &[Tenure] {
        &self.past.tenures
    }

    /// The signals of which it has a tenure, rising. It may no longer list them.
    pub(in crate::past) fn tenured(&self, id: SignalId) -> impl Iterator<Item = SignalId> + Clone {
        self.tenures_of(id).iter().map(|tenure| tenure.input)
    }

    pub(in crate::past) fn tenures_of(&self, id: SignalId) -> &[Tenure] {
        let rest = &self.past.tenures[self.past.tenures.partition_point(|tenure| tenure.reactor < id)..];
        &rest[..rest.partition_point(|tenure| tenure.reactor == id)]
    }

    fn has_lost(&self, reader: SignalId, input: SignalId) -> bool {
        (self.tenures_of(reader).binary_search_by_key(&input, |it| it.input).is_ok()
            || self.former_prices(reader).any(|it| it == input))
            && !self.inputs(reader).contains(&input)
    }

    /// How many times a reactor's list has each signal whose updates can be corrected.
    pub(in crate::past) fn times_listed(&self, reactor: SignalId) -> BTreeMap<SignalId, u32> {
        let mut times = BTreeMap::new();
        for (input, _) in self.ported(reactor).filter(|&(input, port)| port.is_list && self.has_corrections(input)) {
            *times.entry(input).or_default() += 1;
        }
        times
    }

    /// Only the standard kinds' increments can be told apart.
    pub(super) fn has_corrections(&self, id: SignalId) -> bool {
        match self.is_source(id) {
            true => self.merge(id) != Merge::Sum,
            false => self.setup(id).kind.has_increments && !self.setup(id).kind.codec.is_authors(),
        }
    }

    /// The sources of a `register` or an `energy` that another has lost. If it is new, it goes on from their last updates.
    pub(in crate::past) fn taken_over_sources(&self, id: SignalId) -> Vec<SignalId> {
        if self.past.tenures.is_empty() || !self.keeps_samples(id) {
            return Vec::new();
        }
        let was_lost = |&input: &SignalId| {
            let is_former = |&it: &SignalId| it != id && self.keeps_samples(it) && self.has_lost(it, input);
            self.is_source(input) && self.readers(input).iter().any(is_former)
        };
        self.inputs(id).iter().copied().filter(was_lost).collect()
    }

    /// Whether it has such a list, and that takes the signal's type.
    pub(in crate::past) fn could_sum(&self, reactor: SignalId, input: SignalId) -> bool {
        self.added_list(reactor).is_some_and(|port| self.value_type(input).feeds(port.value_type))
    }

    /// The list whose updates it may add up.
    fn added_list(&self, id: SignalId) -> Option<&Port> {
        let kind = &(!self.is_source(id)).then(|| self.setup(id))?.kind;
        let list = kind.ports.iter().find(|port| port.is_list && (port.reads_each_update || !port.reads_value));
        list.filter(|_| kind.codec.is_authors() || ADDING_KINDS.contains(&kind.name.as_str()))
    }

    /// The reactors that must stay ahead of this one, so that it can get their corrections whatever it then lists.
    pub(in crate::past) fn correcting_reactors(&self, id: SignalId) -> impl Iterator<Item = SignalId> {
        let inputs = self.added_list(id).into_iter().flat_map(move |_| self.inputs(id).iter().copied());
        inputs.chain(self.tenured(id)).filter(|&input| !self.is_source(input) && self.has_corrections(input))
    }

    pub(in crate::past) fn with_tenures_after(self, old: &Graph, namesakes: &[Option<SignalId>]) -> Self {
        if self.rule_set() == RuleSet::Two {
            return self.with_tenures(Vec::new());
        }
        let was = |id: SignalId| namesakes[id.index()].filter(|&was| self.inherits(id, old, was));
        let mut heirs = vec![None; old.len()];
        self.ids().filter_map(|id| Some((id, was(id)?))).for_each(|(id, was)| heirs[was.index()] = Some(id));
        let (heir, mut tenures) = (|was: SignalId| heirs[was.index()], Vec::new());
        for reactor in self.ids().filter(|&id| self.added_list(id).is_some()) {
            let before = was(reactor);
            if before
                .is_some_and(|it| old.tenures_of(it).is_empty() && self.reads_the_same(reactor, old, it, namesakes))
            {
                continue;
            }
            let then = before.into_iter().flat_map(|before| old.times_listed(before));
            let then: BTreeMap<_, _> = then.filter_map(|(input, times)| Some((heir(input)?, times))).collect();
            let now = self.times_listed(reactor);
            let differing = then.keys().chain(now.keys()).copied().filter(|input| then.get(input) != now.get(input));
            let first = |input| Tenure { reactor, input, times_before: then.get(&input).copied().unwrap_or(0) };
            // Those that it had come first, and so stand.
            let kept = before.into_iter().flat_map(|before| old.tenures_of(before));
            tenures.extend(kept.filter_map(|kept| Some(Tenure { reactor, input: heir(kept.input)?, ..*kept })));
            tenures.extend(differing.filter(|&input| was(input).is_some()).map(first));
        }
        self.with_tenures(tenures)
    }

    /// Keeps those by which a correction can come.
    pub(in crate::past) fn with_tenures(mut self, mut tenures: Vec<Tenure>) -> Self {
        tenures.retain(|&Tenure { reactor, input, times_before }| {
            (input < reactor && reactor.index() < self.len() && times_before as usize <= crate::limits::EDGES_MAX)
                && self.has_corrections(input)
                && self.could_sum(reactor, input)
        });
        tenures.sort_by_key(|tenure| (tenure.reactor, tenure.input));
        tenures.dedup_by_key(|tenure| (tenure.reactor, tenure.input));
        (self.past.tenures, self.readers) = (tenures, Default::default());
        self
    }
}
