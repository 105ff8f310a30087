//! Which running totals go on with the amounts of those that they replace.
//!
//! A reader that keeps its state keeps what a replaced input gave. Late readings and prices for those times can reach it
//! only through the successor. So that takes over the past wirings, though it starts without a state.
//! Where it cannot, the edit is refused.

use crate::error::excerpt;
use crate::{Data, Dated, ExactSum, Feed, Graph, GraphError, IntSum, RuleSet, SignalId, Sort};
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
            let sort = passes_on.then(|| graph.setup(id).kind.traits.sort).filter(|_| !graph.gathers(id))?;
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
            && !old.divides(was)
            && !old.shares_plain_amounts(was)
            && (self.value_type(id) != f64::TYPE || weighs(self, id) || !weighs(old, was))
    }
}

/// A divisor rounds by the sum of all earlier amounts. A successor can have that only from its inputs' values.
impl Graph {
    /// Whether the inputs of a successor show just what they gave its forebear.
    pub(super) fn shows_amounts_of(&self, id: SignalId, old: &Graph, was: SignalId) -> bool {
        let inputs = self.inputs(id).iter().filter(|&&it| !self.has_start(it));
        let stay = BTreeSet::from_iter(inputs.filter_map(|&it| self.predecessor(it, old)));
        old.has_always_relayed(was) && old.inputs(was).iter().all(|it| stay.contains(it) && !old.has_start(*it))
    }

    /// For a sum of ints that the latest edit starts: all that its forebear had passed on. `None` if a value is lacking.
    pub(crate) fn sum_of_forebear(&self, id: SignalId, value: impl Fn(SignalId) -> Option<i64>) -> Option<IntSum> {
        let (mut sum, is_told) = (IntSum::default(), self.dates.annals.successors.get(&id) == Some(&true));
        for wire in is_told.then(|| self.dated_before().wires_by_one_time(id)).into_iter().flatten() {
            sum.add_product(i64::from_value(&wire.weight).ok()?, value(wire.input)?);
        }
        Some(sum)
    }

    /// The successors that get their first divisor and never had that sum, each with its namesake in the `old` graph.
    pub(super) fn unsummed_dividers(&self, old: &Graph) -> impl Iterator<Item = (SignalId, SignalId)> {
        let unsummed = self.new_dividers().filter(|id| self.dates.annals.successors.get(id) == Some(&false));
        unsummed.filter_map(|id| Some((id, old.find(self.name(id))?)))
    }
}

/// The replacements after which a result would depend on when its readings came.
impl Graph {
    /// `unused` has the signals of the `old` graph that have had no update, rising.
    pub(super) fn check_replacements(&self, old: &Graph, unused: &[SignalId]) -> Result<(), GraphError> {
        let (mut without_sources, mut without_keepers) = <(BTreeSet<_>, BTreeSet<_>)>::default();
        let is_used = |was: &SignalId| unused.binary_search(was).is_err() && self.rule_set() >= RuleSet::Five;
        let refuse = |id, problem: &str| {
            let problem = format!("{problem}: keep it, and rewire its readers to a new signal under another name");
            Err(GraphError::about(self.role(id), self.name(id), problem))
        };
        for (reader, was) in self.dropped_inputs(old).filter(|(_, was)| is_used(was) && old.is_fed(*was)) {
            if let Some(id) = self.find(old.name(was))
                && old.find(self.name(reader)).is_some_and(|reader| old.feed(reader, was) == Feed::Amounts)
                && self.keeps_a_source_of(old, was, &mut without_sources)
                && let Some(keeper) = self.keeper(old, reader, &mut without_keepers)
            {
                let keeper = excerpt(self.name(keeper));
                return refuse(id, &format!("once it is replaced, late readings would not reach {keeper:?}"));
            }
        }
        let unsummed = self.unsummed_dividers(old).find(|(_, was)| is_used(was));
        unsummed.map_or(Ok(()), |(id, _)| refuse(id, "a divisor needs the sum of its amounts, which no `sum` keeps"))
    }

    /// The signals of the `old` graph that the edit removes or replaces, each after a reader that stays.
    pub(super) fn dropped_inputs(&self, old: &Graph) -> impl Iterator<Item = (SignalId, SignalId)> {
        let amendments = self.dates.annals.amendments.iter();
        let noted = amendments.flat_map(|(&reader, it)| it.removed.iter().map(move |&(was, _)| (reader, was)));
        // A sum that becomes a level has no wirings left to amend.
        let sums = old.reactors_of(Sort::Relaying).into_iter().filter(move |&sum| old.is_fed(sum));
        let levels = sums.filter_map(move |sum| {
            let id = self.find(old.name(sum))?;
            (!self.has_dated_wiring(id) && self.inherits(id, old, sum)).then_some((id, sum))
        });
        let inputs = levels.flat_map(move |(id, sum)| old.meters(sum).chain(old.reseated(sum)).map(move |it| (id, it)));
        noted.chain(inputs.filter(move |&(_, was)| !self.has_heir_of(old, was)))
    }

    /// Whether some source stays on which the amounts of an `old` signal rest.
    fn keeps_a_source_of(&self, old: &Graph, was: SignalId, without: &mut BTreeSet<SignalId>) -> bool {
        let behind = |id| {
            let prices = (!old.is_source(id)).then(|| old.price_uses(id)).into_iter().flatten();
            let parts = prices.flat_map(|(_, price)| price.sources.iter().chain(&price.lookups));
            Vec::from_iter(old.inputs(id).iter().chain(parts).copied().chain(old.reseated(id)))
        };
        search(was, behind, |id| old.is_source(id) && self.has_heir_of(old, id), without).is_some()
    }

    fn has_heir_of(&self, old: &Graph, was: SignalId) -> bool {
        self.find(old.name(was)).is_some_and(|id| self.inherits(id, old, was))
    }

    /// The reactor, or one to which it has relayed, whose state has the amounts that it got before the latest edit.
    fn keeper(&self, old: &Graph, reactor: SignalId, without: &mut BTreeSet<SignalId>) -> Option<SignalId> {
        let readers = |id| {
            let Some(was) = old.find(self.name(id)) else { return Vec::new() };
            let is_wired = |dated: Dated, reader, input| dated.wires(reader).iter().any(|wire| wire.input == input);
            let was_fed = |&it: &SignalId| old.feed(it, was) == Feed::Amounts && is_wired(old.dated(), it, was);
            let going_on = |reader| {
                let has_its_past = |&it: &_| {
                    self.inherits(it, old, reader) || self.can_succeed(it, old, reader, self.edited_from_ms())
                };
                self.find(old.name(reader)).filter(has_its_past)
            };
            Vec::from_iter(old.readers(was).iter().copied().filter(was_fed).filter_map(going_on))
        };
        let keeps = |id| {
            let is_group = self.gathers(id) && self.space(id).is_some();
            self.has_dated_wiring(id) && (self.setup(id).kind.traits.sort != Sort::Relaying || is_group)
        };
        search(reactor, readers, keeps, without)
    }
}

/// `without` has the signals from which earlier searches have found none.
fn search(
    first: SignalId,
    next: impl Fn(SignalId) -> Vec<SignalId>,
    is_sought: impl Fn(SignalId) -> bool,
    without: &mut BTreeSet<SignalId>,
) -> Option<SignalId> {
    let (mut seen, mut unvisited) = (BTreeSet::new(), vec![first]);
    while let Some(id) = unvisited.pop() {
        if !without.contains(&id) && seen.insert(id) {
            if is_sought(id) {
                return Some(id);
            }
            unvisited.extend(next(id));
        }
    }
    without.extend(seen);
    None
}
