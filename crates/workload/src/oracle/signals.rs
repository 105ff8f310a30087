//! Every signal's value, and its updates in this wave.

use super::is_marked;
use super::kinds::number;
use super::merge::{News, unwritten};
use super::price::Moment;
use std::collections::{BTreeMap, BTreeSet};
use wavefront_graph::{Amend, Amount, Change, Graph, Merge, Reading, Seen, SignalId, Value, WaveTime};

/// The `origin` of a change that tells how many more of a register's updates are only further parts of a wide rise.
pub const SPARE_PARTS: Option<u64> = Some(1);

pub struct Signals {
    pub wave: u64,
    pub time: WaveTime,
    pub values: Vec<Value>,
    /// What the watched ones that have changed in this wave were before.
    pub previous: BTreeMap<SignalId, Value>,
    /// The reactors whose inputs or params are new in this wave.
    pub stirred: BTreeSet<SignalId>,
    /// How many new updates each has had in this wave, and what they and revisions add to a sum of ints or bools.
    pub counts: Vec<u64>,
    pub sums: Vec<i128>,
    /// A source's readings and revisions, and if it is watched its undated updates too. What a reactor passes on.
    pub changes: Vec<Vec<Change<Value>>>,
    with_changes: Vec<SignalId>,
    /// By reactor, the corrections that it gets beside its inputs', and those that it must take back.
    pub amends: BTreeMap<SignalId, Vec<Amend>>,
    /// Whether any change has a date.
    pub has_dates: bool,
    /// How many values are errors.
    pub error_count: usize,
    /// One bit for each signal: whether an input of it has had an update in this wave.
    pub news: Vec<u64>,
    /// One bit for each signal: whether a reader needs all of its changes.
    pub watched: Vec<u64>,
}

pub fn amounts(change: Change<Value>) -> impl Iterator<Item = Amount<i64>> {
    change.amounts().map(|Amount { at_ms, value, is_taken_back, .. }| Amount {
        until_ms: None,
        at_ms,
        value: number(&value),
        is_taken_back,
    })
}

fn signed(amount: Amount<i64>) -> i128 {
    if amount.is_taken_back { -i128::from(amount.value) } else { amount.value.into() }
}

fn dated(amount: Amount<i64>) -> Option<(u64, i128)> {
    Some((amount.at_ms?, signed(amount)))
}

/// The fewest values that add up to this.
pub fn parts(mut sum: i128) -> impl Iterator<Item = i64> {
    std::iter::from_fn(move || {
        let part = sum.clamp(i64::MIN.into(), i64::MAX.into());
        sum -= part;
        (part != 0).then_some(part as i64)
    })
}

/// Where a running total tells which times its growth belongs to, if it is watched.
pub struct Growth<'a>(pub Option<&'a mut Vec<Change<Value>>>);

impl Growth<'_> {
    pub fn add(&mut self, at_ms: Option<u64>, amount: i128) {
        self.add_product(at_ms, amount, 1);
    }

    pub fn add_product(&mut self, at_ms: Option<u64>, amount: i128, factor: i64) {
        let Some(passed) = self.0.as_mut().filter(|_| factor != 0) else { return };
        for value in parts(amount) {
            let term =
                wavefront_graph::Growth::product(Amount { until_ms: None, at_ms, value, is_taken_back: false }, factor);
            passed.push(term.into_change().expect("ints are values"));
        }
    }

    pub fn note_jump(&mut self) {
        let blank = Change { new: None, ..Reading::new(Value::Int(0)).into() };
        self.0.iter_mut().for_each(|passed| passed.push(blank.clone()));
    }
}

/// Whether a reactor's updates are its increments, and not its values.
pub fn has_increments(graph: &Graph, id: SignalId) -> bool {
    matches!(graph.kind(id), "register" | "energy") && !graph.has_own_kind(id)
}

impl Signals {
    /// With the values of the sources.
    pub fn new(graph: &Graph) -> Self {
        let values: Vec<_> = graph.ids().take(graph.source_count()).map(|id| unwritten(graph, id)).collect();
        Self {
            wave: 0,
            time: WaveTime::default(),
            error_count: values.iter().filter(|value| value.is_error()).count(),
            values,
            previous: BTreeMap::new(),
            stirred: BTreeSet::new(),
            counts: vec![0; graph.len()],
            sums: vec![0; graph.len()],
            changes: vec![Vec::new(); graph.len()],
            with_changes: Vec::new(),
            amends: BTreeMap::new(),
            has_dates: false,
            news: vec![0; graph.len().div_ceil(64)],
            watched: vec![0; graph.len().div_ceil(64)],
        }
    }

    pub fn begin(&mut self, time: WaveTime) {
        for id in self.with_changes.drain(..) {
            self.changes[id.index()].clear();
            (self.counts[id.index()], self.sums[id.index()]) = (0, 0);
        }
        self.previous.clear();
        self.amends.clear();
        (self.time, self.has_dates) = (time, false);
    }

    pub fn now(&self) -> Moment {
        (self.time.time_ms, self.wave)
    }

    pub fn has_news(&self, id: SignalId) -> bool {
        is_marked(&self.news, id)
    }

    pub fn is_watched(&self, id: SignalId) -> bool {
        is_marked(&self.watched, id)
    }

    #[inline]
    pub fn news_of(&mut self, source: SignalId) -> News<'_> {
        let at = source.index();
        News { count: &mut self.counts[at], sum: &mut self.sums[at], changes: &mut self.changes[at] }
    }

    pub fn note_changes(&mut self, id: SignalId) {
        self.with_changes.push(id);
        self.has_dates |= self.changes[id.index()].iter().any(|change| change.at_ms.is_some());
    }

    pub fn seen(&self, id: SignalId) -> Seen<'_> {
        Seen { value: &self.values[id.index()], changes: &self.changes[id.index()] }
    }

    /// The updates of a reactor or a watched source.
    pub fn changes_of(&self, graph: &Graph, id: SignalId) -> impl Iterator<Item = Change<Value>> {
        let (is_listed, value) = (graph.is_source(id) || has_increments(graph, id), &self.values[id.index()]);
        let is_new = !is_listed && self.counts[id.index()] > 0 && !value.is_error();
        let own = is_new.then(|| Reading { key: 0, at_ms: None, value: value.clone() }.into());
        self.changes[id.index()].iter().filter(move |change| is_listed && change.origin.is_none()).cloned().chain(own)
    }

    /// Those changes of a signal, each with its number.
    pub fn spare_parts(&self, id: SignalId) -> impl Iterator<Item = (&Change<Value>, i64)> {
        let told = self.changes[id.index()].iter().filter(|change| change.origin == SPARE_PARTS);
        told.map(|change| (change, change.new.as_ref().map_or(0, number)))
    }

    pub fn updates(&self, graph: &Graph, id: SignalId) -> impl Iterator<Item = Amount<i64>> {
        self.changes_of(graph, id).flat_map(amounts)
    }

    /// How many of a reactor's increments are new, and what all its changes add up to.
    pub fn tally(&self, graph: &Graph, id: SignalId) -> (u64, i128) {
        let count = self.changes_of(graph, id).filter(|change| change.old.is_none()).count();
        (count as u64, self.updates(graph, id).map(signed).sum())
    }

    /// The times and amounts of the inputs' dated updates.
    pub fn dated(&self, graph: &Graph, inputs: &[SignalId]) -> impl Iterator<Item = (u64, i128)> {
        let inputs = if self.has_dates { inputs } else { &[] };
        let inputs = inputs.iter().filter(|id| !self.changes[id.index()].is_empty());
        inputs.flat_map(move |&id| self.updates(graph, id)).filter_map(dated)
    }

    pub fn amends_of(&self, reactor: SignalId) -> &[Amend] {
        self.amends.get(&reactor).map_or(&[], Vec::as_slice)
    }

    /// Their times and amounts.
    pub fn amended(&self, reactor: SignalId) -> impl Iterator<Item = (Option<u64>, i128)> {
        self.amends_of(reactor)
            .iter()
            .flat_map(|amend| amounts(amend.change.clone()))
            .map(|amount| (amount.at_ms, signed(amount)))
    }

    /// As [`dated`](Self::dated), but each date that has amends comes once, and only if something is left of it.
    pub fn dated_and_amended(&self, graph: &Graph, reactor: SignalId, inputs: &[SignalId]) -> Vec<(u64, i128)> {
        let mut amended = BTreeMap::<u64, i128>::new();
        for (at_ms, amount) in self.amended(reactor).filter_map(|(at_ms, amount)| Some((at_ms?, amount))) {
            *amended.entry(at_ms).or_default() += amount;
        }
        let is_apart = |(at_ms, amount): &(u64, i128)| amended.get_mut(at_ms).map(|sum| *sum += amount).is_none();
        let mut dated = Vec::from_iter(self.dated(graph, inputs).filter(is_apart));
        dated.extend(amended.into_iter().filter(|&(_, sum)| sum != 0));
        dated
    }

    /// What a running total tells of its growth, as times, amounts and their factors.
    pub fn growth(&self, graph: &Graph, id: SignalId) -> impl Iterator<Item = (Option<u64>, i128, i64)> {
        let is_total = !graph.is_source(id) || graph.merge(id) == Merge::Sum;
        let own = self.changes[id.index()].iter().filter(move |change| is_total && change.origin.is_none());
        own.cloned().flat_map(Change::amounts).flat_map(|Amount { at_ms, value, is_taken_back, .. }| {
            let term =
                |at_ms, value, factor| (at_ms, signed(Amount { until_ms: None, at_ms, value, is_taken_back }), factor);
            let Value::Json(text) = value else { return vec![term(at_ms, number(&value), 1)] };
            match serde_json::from_str(&text).expect("growth is ints") {
                Told::Product(value, factor) => vec![term(at_ms, value, factor)],
                Told::Doubled(value, _, times) => {
                    vec![(at_ms, term(at_ms, value, 1).1 << times.saturating_sub(62), 1 << times.min(62))]
                }
                Told::Many { runs } => {
                    let (mut terms, mut at_ms) = (Vec::new(), 0);
                    for (gap_ms, value) in runs.iter().flat_map(|(gap_ms, run)| run.iter().map(move |it| (gap_ms, it)))
                    {
                        at_ms += gap_ms;
                        terms.push(term(Some(at_ms), *value, 1));
                    }
                    terms
                }
            }
        })
    }

    /// Whether a change of the graph has moved the value by more than it has grown.
    pub fn has_jumped(&self, id: SignalId) -> bool {
        self.changes[id.index()].iter().any(|change| change.old.is_none() && change.new.is_none())
    }

    /// What an input of a `sum` or a `linear` has grown by: what it tells, or else how its value has changed.
    pub fn growth_of_level(&self, graph: &Graph, id: SignalId) -> Vec<(Option<u64>, i128, i64)> {
        let told: Vec<_> = self.growth(graph, id).filter(|_| !graph.is_source(id)).collect();
        let (Some(before), now) = (self.previous.get(&id), &self.values[id.index()]) else { return told };
        let is_first_event = graph.is_source(id) && graph.merge(id) == Merge::Sum && *before == unwritten(graph, id);
        if !told.is_empty() || self.has_jumped(id) || now.is_error() || (before.is_error() && !is_first_event) {
            return told;
        }
        let before = if before.is_error() { graph.initial(id) } else { before };
        vec![(None, i128::from(number(now)) - i128::from(number(before)), 1)]
    }
}

/// Growth that travels as text.
#[derive(serde::Deserialize)]
#[serde(untagged)]
enum Told {
    Product(i64, i64),
    Doubled(i64, serde::de::IgnoredAny, u32),
    Many { runs: Vec<(u64, Vec<i64>)> },
}
