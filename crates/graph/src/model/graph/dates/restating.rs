//! What must be said again in an edit's first wave.
//!
//! A reader whose wires or price differ gets its inputs' amounts from that time on, and counts them anew. Every cell
//! works that out from the graph, so none has to ask another.

use super::steps::DatedSteps;
use super::{Dated, Era, Wire};
use crate::{Feed, Graph, RuleSet, SignalId, Sort};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub(super) struct Restating {
    /// For each reactor that the edit concerns, the inputs that it gets again, each from a time.
    pub restated: BTreeMap<SignalId, Vec<(SignalId, u64)>>,
    /// The least of those times for each input.
    pub from_ms: BTreeMap<SignalId, u64>,
    /// The reactors that need all their amounts from a time, for a reader or for another price.
    pub recounted: BTreeMap<SignalId, u64>,
    /// The same without what only a first divisor asks for, if the edit has one.
    undivided: Option<BTreeMap<SignalId, u64>>,
}

impl Graph {
    /// The inputs whose amounts the reactor gets again in the [edit's wave](Self::edit_wave), each from a time. Rising.
    #[doc(hidden)]
    pub fn restated(&self, reactor: SignalId) -> &[(SignalId, u64)] {
        self.dated().restating().restated.get(&reactor).map_or(&[], Vec::as_slice)
    }

    /// The earliest time from which any reader gets the signal's amounts, or those of a track of it, again.
    #[doc(hidden)]
    pub fn restates_from(&self, id: SignalId) -> Option<u64> {
        self.dated().restating().from_ms.get(&id).copied()
    }

    /// From when a total that gathers takes back all that its keys gave, and adds it up again. A change of one input's
    /// wiring needs only that input, and a first divisor only the sums that it keeps. The rest may have expired.
    pub(crate) fn regathered_from(&self, id: SignalId) -> Option<u64> {
        let Restating { recounted, undivided, .. } = self.dated().restating();
        let first_ms = self.restated(id).iter().map(|&(_, from_ms)| from_ms).min()?;
        if self.rule_set() < RuleSet::Five {
            return Some(first_ms);
        }
        let retuned = self.dated().by_either_time().filter_map(|after| {
            after.before().measures(id).by(after.axis).first_difference(after.measures(id).by(after.axis))
        });
        let recounted_ms = undivided.as_ref().unwrap_or(recounted).get(&id).copied();
        retuned.chain(recounted_ms).min().map(|from_ms| from_ms.max(first_ms))
    }

    /// The reactors that have a part in that, rising.
    #[doc(hidden)]
    pub fn restating(&self) -> impl Iterator<Item = SignalId> {
        self.dated().restating().restated.keys().copied()
    }

    /// Whether the latest edit removes a signal that some remaining reactor has had as an input.
    pub(crate) fn removes_inputs(&self) -> bool {
        self.dates.annals.amendments.values().any(|it| !it.removed.is_empty())
    }

    /// Tells of a reactor whether the latest edit may change its prices, or which of its amounts can be priced anew.
    pub(crate) fn may_reprice(&self) -> impl Fn(SignalId) -> bool {
        let (annals, recounted) = (&*self.dates.annals, &self.dated().restating().recounted);
        let removes = !annals.leaving.is_empty() || self.removes_inputs();
        let concerns_all = removes || annals.latest != super::Latest::Edit;
        move |id| concerns_all || recounted.contains_key(&id) || annals.amendments.contains_key(&id)
    }

    /// The readers whose price the latest edit changes, each with the first time at which it does.
    pub(super) fn repriced(&self, after: Dated) -> Vec<(SignalId, u64)> {
        let (before, amendments) = (after.before(), &self.dates.annals.amendments);
        let is_any_redefined = amendments.values().any(|amendment| amendment.definition.is_some());
        let mut readers = BTreeSet::from_iter(amendments.iter().filter(|it| it.1.prices.is_some()).map(|it| *it.0));
        let mut changed = BTreeMap::new();
        for (price, own_readers) in self.priced().take_while(|_| is_any_redefined) {
            if let Some(from_ms) = before.forms(price).first_difference(&after.forms(price)) {
                changed.insert(price, from_ms);
                readers.extend(own_readers);
            }
        }
        let first_change = |reader| {
            let [former, prices] = [before, after].map(|dated| dated.all_prices(reader).by(dated.axis).clone());
            let redefined = prices.stretches().filter_map(|(from_ms, until_ms, prices)| {
                let first_ms = prices.iter().filter_map(|price| changed.get(price)).min()?;
                Some(from_ms.max(*first_ms)).filter(|&at_ms| at_ms < until_ms)
            });
            Some((reader, redefined.chain(former.first_difference(&prices)).min()?))
        };
        let mut repriced = BTreeMap::from_iter(readers.into_iter().filter_map(first_change));
        for lookup in self.parted_ids().filter(|&id| self.looks_up(id)) {
            if let Some(&from_ms) = repriced.get(&lookup) {
                self.priced_through(lookup).for_each(|reader| lower(&mut repriced, (reader, from_ms)));
            }
        }
        repriced.into_iter().collect()
    }
}

impl<'a> Dated<'a> {
    pub(super) fn restating(self) -> &'a Restating {
        self.amended().expect("it is after the edit").restating.get_or_init(|| {
            let divides_keys = self.graph.new_dividers().any(|id| self.graph.rests_on_keys(id));
            let undivided = divides_keys.then(|| self.find_restating(false).recounted);
            Restating { undivided, ..self.find_restating(self.era == Era::Settled) }
        })
    }

    pub(super) fn before(self) -> Self {
        Self { era: Era::Before, ..self }
    }

    fn find_restating(self, has_first_divisors: bool) -> Restating {
        let graph = self.graph;
        let mut found = Restating::default();
        self.by_either_time().flat_map(|dated| graph.repriced(dated)).for_each(|it| lower(&mut found.recounted, it));
        // Periods learn what the present rules make of their facts. That needs no more than is kept, so it is not judged.
        let mended_ms = graph.mends_from_ms().or(graph.is_upgrade().then_some(0));
        if let Some(from_ms) = mended_ms.filter(|_| self.era == Era::Settled) {
            graph.reactors_of(Sort::Following).into_iter().for_each(|id| lower(&mut found.recounted, (id, from_ms)));
        }
        // Nor is this, which only decides how amounts round.
        let upgraded = graph.is_upgrade().then(|| graph.reactors_of(Sort::Relaying)).into_iter().flatten();
        let dividing =
            graph.new_dividers().chain(upgraded).filter(|&id| graph.keeps_numerator(id) && has_first_divisors);
        dividing.for_each(|id| lower(&mut found.recounted, (id, 0)));
        // Nor this, which only tells when meters last reported.
        for &id in graph.dates.annals.newly_watched.iter().take_while(|_| self.era == Era::Settled) {
            [&mut found.recounted, &mut found.from_ms].into_iter().for_each(|times| lower(times, (id, 0)));
        }
        let mut unvisited = BTreeSet::from_iter(graph.dates.annals.amendments.keys().copied());
        unvisited.extend(found.recounted.keys());
        // Readers come after their inputs, so all that is asked of a reactor is known when it is visited.
        while let Some(reactor) = unvisited.pop_last().filter(|&id| !graph.is_source(id)) {
            let (all_from_ms, mut restated) = (found.recounted.get(&reactor).copied(), BTreeMap::new());
            self.by_either_time()
                .flat_map(|it| it.restated(reactor, all_from_ms))
                .for_each(|it| lower(&mut restated, it));
            for (&input, &from_ms) in &restated {
                lower(&mut found.from_ms, (input, from_ms));
                if !graph.is_source(input) {
                    unvisited.insert(input);
                    if graph.feed(reactor, input) == Feed::Amounts {
                        lower(&mut found.recounted, (input, from_ms));
                    }
                }
            }
            found.restated.insert(reactor, restated.into_iter().collect());
        }
        found
    }

    fn restated(self, reactor: SignalId, all_from_ms: Option<u64>) -> Vec<(SignalId, u64)> {
        if !self.graph.takes_amounts(reactor) {
            return Vec::new();
        }
        let mut by_input = BTreeMap::<_, [Vec<Wire>; 2]>::new();
        for (side, dated) in [self.before(), self].into_iter().enumerate() {
            dated
                .wires_by_one_time(reactor)
                .into_iter()
                .for_each(|wire| by_input.entry(wire.input).or_default()[side].push(wire));
        }
        let first_needed = |(input, [before, after]): (_, [Vec<Wire>; 2])| {
            let wired = |wire: &Wire| Some(wire.from_ms.max(all_from_ms?)).filter(|&at_ms| at_ms < wire.until_ms);
            let changed_ms = counting(&before).first_difference(&counting(&after));
            Some((input, after.iter().filter_map(wired).chain(changed_ms).min()?))
        };
        by_input.into_iter().filter_map(first_needed).collect()
    }
}

fn lower(times: &mut BTreeMap<SignalId, u64>, (id, from_ms): (SignalId, u64)) {
    times.entry(id).and_modify(|least_ms| *least_ms = from_ms.min(*least_ms)).or_insert(from_ms);
}

/// How one input's wires count it over time.
fn counting(wires: &[Wire]) -> DatedSteps<Vec<Wire>> {
    let timeless = |wire: &Wire| Wire { from_ms: 0, until_ms: 0, undated: 0..0, ..wire.clone() };
    let stretches = wires.chunk_by(|one, next| one.from_ms == next.from_ms);
    let steps = stretches.flat_map(|it| [(it[0].from_ms, it.iter().map(timeless).collect()), (it[0].until_ms, vec![])]);
    DatedSteps::of([(0, Vec::new())].into_iter().chain(steps))
}
