//! Which running totals go on with the amounts of those that they replace.
//!
//! A reader that keeps its state keeps what a replaced input gave. Late readings and prices for those times can reach it
//! only through the successor. So that takes over the past wirings, though it starts without a state.
//! Where it cannot, the edit is refused.

use crate::types::error::excerpt;
use crate::{Data, ExactSum, Feed, Graph, GraphError, IntSum, RuleSet, SignalId, Sort};
use std::collections::{BTreeMap, BTreeSet};

impl Graph {
    /// Each such signal with its forebear in the `old` graph.
    #[doc(hidden)]
    pub fn forebears(&self, old: &Graph, namesakes: &[Option<SignalId>]) -> BTreeMap<SignalId, SignalId> {
        let pairs = self.ids().zip(namesakes).rev().filter_map(|(id, &was)| Some((id, was?)));
        let mut found = BTreeMap::from_iter(pairs.clone().filter(|&(id, was)| self.can_succeed(id, old, was)));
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
    fn can_succeed(&self, id: SignalId, old: &Graph, was: SignalId) -> bool {
        let relays = |graph: &Graph, id| {
            graph.is_fed(id) && graph.setup(id).kind.traits.sort == Sort::Relaying && !graph.gathers(id)
        };
        // Only a kind with weights rounds products of floats.
        let weighs = |graph: &Graph, id| graph.setup(id).kind.traits.weights.is_some();
        self.rule_set() >= RuleSet::Five
            && !self.inherits(id, old, was)
            && self.is_parted_like(id, old, was)
            && [old.value_type(was), f64::TYPE].contains(&self.value_type(id))
            && ((relays(self, id) && relays(old, was) && self.has_increments(id) == old.has_increments(was))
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
        for (reader, was) in self.dropped_inputs().filter(|(_, was)| is_used(was) && !old.is_source(*was)) {
            if let Some(id) = self.find(old.name(was))
                && old.find(self.name(reader)).is_some_and(|reader| old.feed(reader, was) == Feed::Amounts)
                && self.would_miss_readings(id, old, was, &mut without_sources)
                && let Some(keeper) = self.keeper(old, reader, &mut without_keepers)
            {
                let keeper = excerpt(self.name(keeper));
                return refuse(id, &format!("once it is replaced, late readings would not reach {keeper:?}"));
            }
        }
        for (reader, was) in self.starved_readers(old).filter(|(_, was)| is_used(was)) {
            if let Some((id, keeper)) = self.find(old.name(was)).zip(self.keeper(old, reader, &mut without_keepers)) {
                let keeper = excerpt(self.name(keeper));
                return refuse(id, &format!("with these inputs it would pass no late readings on to {keeper:?}"));
            }
        }
        let unsummed = self.unsummed_dividers(old).find(|(_, was)| is_used(was));
        unsummed.map_or(Ok(()), |(id, _)| refuse(id, "a divisor needs the sum of its amounts, which no `sum` keeps"))
    }

    /// The signals of the old graph that the edit removes or replaces, each after a reader that stays.
    pub(super) fn dropped_inputs(&self) -> impl Iterator<Item = (SignalId, SignalId)> {
        let amendments = self.dates.annals.amendments.iter();
        amendments.flat_map(|(&reader, it)| it.removed.iter().map(move |&(was, _)| (reader, was)))
    }

    /// The totals of the `old` graph that stay but become levels or lose their increments, each after a reader that
    /// stays and has had their amounts.
    pub(super) fn starved_readers(&self, old: &Graph) -> impl Iterator<Item = (SignalId, SignalId)> {
        let changeable = [Sort::Relaying, Sort::Level].into_iter().flat_map(move |sort| old.reactors_of(sort));
        let weakened = changeable.filter(move |&was| old.is_total(was)).filter_map(move |was| {
            let id = self.find(old.name(was))?;
            let is_weaker = !self.is_total(id) || (old.has_increments(was) && !self.has_increments(id));
            (is_weaker && self.inherits(id, old, was)).then_some((id, was))
        });
        weakened.flat_map(move |(id, was)| {
            let readers = self.readers_going_on(old, was).into_iter();
            readers.filter(move |&reader| self.feed(reader, id) != Feed::Amounts).map(move |reader| (reader, was))
        })
    }

    /// The reactors that go on with the past of those which have had the amounts of an `old` signal.
    pub(super) fn readers_going_on(&self, old: &Graph, was: SignalId) -> Vec<SignalId> {
        let is_wired = |reader| old.dated().wires(reader).iter().any(|wire| wire.input == was);
        let was_fed = |&it: &SignalId| old.feed(it, was) == Feed::Amounts && is_wired(it);
        let going_on = |reader| {
            let has_its_past = |&it: &_| self.inherits(it, old, reader) || self.can_succeed(it, old, reader);
            self.find(old.name(reader)).filter(has_its_past)
        };
        old.readers(was).iter().copied().filter(was_fed).filter_map(going_on).collect()
    }

    /// Whether late readings can come for a replaced total, which its namesake does not even [set aside](super::unwired).
    fn would_miss_readings(&self, id: SignalId, old: &Graph, was: SignalId, without: &mut BTreeSet<SignalId>) -> bool {
        if !old.is_users_total(was) {
            return self.keeps_a_source_of(old, was, without);
        }
        let heard = BTreeSet::from_iter(self.present_seats(id).into_keys().filter_map(|input| {
            let has_dates = self.is_source(input) || self.feed(id, input) == Feed::Amounts;
            self.predecessor(input, old).filter(|_| has_dates)
        }));
        let inputs = old.dated().wires(was).into_iter().map(|wire| wire.input);
        let mut unheard = inputs.filter(|it| !heard.contains(it) && old.feed(was, *it) != Feed::Values);
        unheard.any(|input| self.keeps_a_source_of(old, input, without))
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
    pub(super) fn keeper(&self, old: &Graph, reactor: SignalId, without: &mut BTreeSet<SignalId>) -> Option<SignalId> {
        let readers = |id| old.find(self.name(id)).map_or(Vec::new(), |was| self.readers_going_on(old, was));
        let keeps = |id| {
            let is_group = self.gathers(id) && self.space(id).is_some();
            self.has_dated_wiring(id) && (self.setup(id).kind.traits.sort != Sort::Relaying || is_group)
        };
        search(reactor, readers, keeps, without)
    }
}

/// `without` has the signals from which earlier searches have found none.
pub(super) fn search(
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
