//! What a reader's price rests on at each time.

use super::formula::{Occasion, Operand, PriceFormula};
use super::remains::Remains;
use crate::engine::metering::{first_difference, step_at};
use crate::model::graph::dates::UNLISTED;
use crate::types::piece::Arrival;
use crate::{Dated, Graph, PriceForm, SignalId, Value};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

/// One definition of one price.
pub(super) struct Basis {
    /// Its number in this engine.
    pub number: usize,
    pub formula: Option<PriceFormula>,
    /// The price, if its recorded values may be needed.
    pub recorded: Option<SignalId>,
    /// Whether it differs from key to key.
    pub is_keyed: bool,
    /// It is a place that a lookup's list does not have.
    pub is_unlisted: bool,
    /// Those that are kept of the signals that it rests on, with a formula or without.
    pub sources: Vec<SignalId>,
    pub lookups: Vec<SignalId>,
    /// Empty unless it is forgotten.
    pub remains: Remains,
}

impl Basis {
    pub fn sole(&self) -> Option<&Operand> {
        self.formula.as_ref()?.sole()
    }
}

impl PartialEq for Basis {
    fn eq(&self, other: &Self) -> bool {
        self.number == other.number
    }
}

type Bases = Vec<(u64, Arc<Basis>)>;
/// Each from its time on.
type DatedPrices = Vec<(u64, SignalId)>;

/// All readers that have had the same prices at the same times share one.
pub(crate) struct Schedule {
    pub(super) number: usize,
    /// By the graph in force and by the one before, each for dated and for undated amounts.
    bases: [[Bases; 2]; 2],
    /// Whether any of them differs from key to key.
    pub is_keyed: bool,
}

impl Schedule {
    pub(super) fn at(&self, time_ms: u64, is_undated: bool, is_former: bool) -> (&Basis, Range<u64>) {
        let (basis, times) = step_at(&self.bases[usize::from(is_former)][usize::from(is_undated)], time_ms);
        (basis, times)
    }

    /// Those of the graph in force.
    pub(super) fn stretches(&self) -> impl Iterator<Item = (&Arc<Basis>, Range<u64>)> {
        let [dated, undated] = &self.bases[0];
        let distinct = [dated].into_iter().chain((dated != undated).then_some(undated));
        distinct.flat_map(|bases| bases.iter().map(|(from_ms, _)| step_at(bases, *from_ms)))
    }

    /// With those of the graph before. They may repeat.
    pub(super) fn all_bases(&self) -> impl Iterator<Item = &Basis> {
        self.bases.iter().flatten().flatten().map(|(_, basis)| &**basis)
    }

    /// From when the latest edit has given it another definition.
    pub(super) fn edited_ms(&self, is_undated: bool) -> Option<u64> {
        let [present, former] = self.bases.each_ref().map(|bases| &bases[usize::from(is_undated)]);
        first_difference(present, former)
    }

    /// Whether it is one signal's values in the waves for all times, so that no late fact can change it.
    pub fn is_by_waves(&self) -> bool {
        let first = &self.bases[0][0][0].1;
        first.formula.is_none() && self.bases.iter().flatten().flatten().all(|(_, basis)| basis == first)
    }

    pub fn is_ever_forgotten(&self) -> bool {
        self.stretches().any(|(basis, _)| !basis.remains.is_empty())
    }

    pub(super) fn is_ever_by_waves(&self) -> bool {
        self.stretches().any(|(basis, _)| basis.formula.is_none() && basis.recorded.is_some())
    }
}

#[derive(Default)]
pub(super) struct Schedules {
    by_reader: BTreeMap<(SignalId, usize), Arc<Schedule>>,
    by_prices: BTreeMap<[[DatedPrices; 2]; 2], Arc<Schedule>>,
    /// By the numbers of the two that each is [spliced](Self::spliced) from.
    spliced: BTreeMap<[usize; 2], Arc<Schedule>>,
    bases: BTreeMap<SignalId, Vec<(PriceForm, Arc<Basis>)>>,
    basis_count: usize,
    /// The most inputs that each lookup has had.
    list_lens: BTreeMap<SignalId, usize>,
}

fn prices_of(graph: &Graph, dated: Dated, reader: SignalId, nth: usize) -> DatedPrices {
    if !graph.looks_up(reader) {
        return dated.prices(reader, nth);
    }
    dated.price_lists(reader).iter().map(|(from_ms, list)| (*from_ms, *list.get(nth).unwrap_or(&UNLISTED))).collect()
}

impl Graph {
    /// What a reactor without inputs or state would show in this wave, but for the latest edit.
    pub(crate) fn unedited_value(&self, id: SignalId, arrival: Arrival) -> Option<Value> {
        let (_, form) = self.dated_before().price_forms(id).pop()?;
        let occasion = Occasion { key: None, stamp: arrival.into(), rerun: None, timed_until_ms: u64::MAX };
        Some(PriceFormula::new(self, form.terms())?.at(Vec::new(), occasion, arrival.clock_ms()).ok()?.0)
    }
}

impl Schedules {
    fn next_number(&self) -> usize {
        self.by_prices.len() + self.spliced.len()
    }

    /// A plan of a lookup: its `first` price while that has keys, and otherwise the one that is `listed` for the plan.
    pub fn spliced(&mut self, first: &Schedule, listed: &Schedule) -> Arc<Schedule> {
        let splice = |first: &Bases, listed: &Bases| {
            let choose = |from_ms| {
                let [own, other] = [first, listed].map(|bases| step_at(bases, from_ms).0);
                let may_have_had_keys = !own.remains.is_empty() && other.is_unlisted;
                (from_ms, if own.is_keyed || may_have_had_keys { own } else { other }.clone())
            };
            let starts = BTreeSet::from_iter(first.iter().chain(listed).map(|(from_ms, _)| *from_ms));
            let mut bases = Bases::from_iter(starts.into_iter().map(choose));
            bases.dedup_by(|later, earlier| later.1 == earlier.1);
            bases
        };
        let number = self.next_number();
        let new = || {
            let bases = [0, 1].map(|era| [0, 1].map(|axis| splice(&first.bases[era][axis], &listed.bases[era][axis])));
            Arc::new(Schedule { number, bases, is_keyed: first.is_keyed })
        };
        self.spliced.entry([first.number, listed.number]).or_insert_with(new).clone()
    }

    pub fn list_len(&mut self, graph: &Graph, lookup: SignalId) -> usize {
        *self.list_lens.entry(lookup).or_insert_with(|| {
            let lists = [graph.dated(), graph.dated_before()].into_iter().flat_map(|dated| dated.price_lists(lookup));
            lists.map(|(_, list)| list.len()).max().unwrap_or(0)
        })
    }

    pub fn of(&mut self, graph: &Graph, reader: SignalId, nth: usize) -> Arc<Schedule> {
        if let Some(schedule) = self.by_reader.get(&(reader, nth)) {
            return schedule.clone();
        }
        let views = [graph.dated(), graph.dated_before()].map(|dated| [dated, dated.for_undated()]);
        let prices = views.map(|views| views.map(|dated| prices_of(graph, dated, reader, nth)));
        let schedule = self.by_prices.get(&prices).cloned().unwrap_or_else(|| {
            let bases =
                views.map(|views| views.map(|dated| self.bases(graph, dated, &prices_of(graph, dated, reader, nth))));
            let is_keyed = bases.iter().flatten().flatten().any(|(_, basis)| basis.is_keyed);
            let schedule = Arc::new(Schedule { number: self.next_number(), bases, is_keyed });
            self.by_prices.insert(prices, schedule.clone());
            schedule
        });
        self.by_reader.insert((reader, nth), schedule.clone());
        schedule
    }

    fn bases(&mut self, graph: &Graph, dated: Dated, prices: &[(u64, SignalId)]) -> Bases {
        let mut bases = Bases::new();
        for (&price, times) in prices.iter().map(|(from_ms, _)| step_at(prices, *from_ms)) {
            let forms =
                if price == UNLISTED { vec![(0, PriceForm::Forgotten(Vec::new()))] } else { dated.price_forms(price) };
            let mut from_ms = times.start;
            while from_ms < times.end {
                let (form, held) = step_at(&forms, from_ms);
                bases.push((from_ms, self.basis(graph, price, form)));
                from_ms = held.end;
            }
        }
        bases.dedup_by(|later, earlier| later.1 == earlier.1);
        bases
    }

    fn basis(&mut self, graph: &Graph, price: SignalId, form: &PriceForm) -> Arc<Basis> {
        let known = self.bases.entry(price).or_default();
        if let Some((_, basis)) = known.iter().find(|(other, _)| other == form) {
            return basis.clone();
        }
        let formula = if let PriceForm::Formula(terms) = form { PriceFormula::new(graph, terms) } else { None };
        let is_recorded = *form == PriceForm::ByWaves || formula.as_ref().is_some_and(PriceFormula::has_authors);
        let recorded = Some(price).filter(|price| is_recorded && price.index() < graph.len());
        let is_keyed = form.sources().chain(form.lookups()).chain(recorded).any(|id| graph.space(id).is_some());
        let remains = if formula.is_none() { Remains::new(graph, form.terms()) } else { Remains::default() };
        let (sources, lookups) = (form.sources().collect(), form.lookups().collect());
        let (number, is_unlisted) = (self.basis_count, price == UNLISTED);
        let basis = Arc::new(Basis { number, formula, recorded, is_keyed, is_unlisted, sources, lookups, remains });
        self.basis_count += 1;
        known.push((form.clone(), basis.clone()));
        basis
    }
}
