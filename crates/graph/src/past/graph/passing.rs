//! Finds the reactors whose dated changes some reader needs. The others pass on only their values.

use crate::engine::author::reactor::PassedChanges;
use crate::engine::runner::Call;
use crate::{Graph, limits};
use crate::{RuleSet, SignalId};
use std::collections::{BTreeMap, BTreeSet};

/// In place of the size of a formula, for a signal that has state or is downstream of any.
const STATEFUL: u8 = u8::MAX;

/// What a reactor passes on beside its value.
#[derive(Clone, Copy, Default)]
pub(crate) struct Passing {
    /// What it gives to [`Wave::pass_on`](crate::Wave::pass_on).
    pub own: bool,
    /// The changes of the sources upstream, since it is part of a [`Formula`](crate::past::formula::OldFormula).
    pub sources: bool,
    /// Its own reach an author's kind. The standard ones need only the quarter hour of each term of growth.
    pub dates: bool,
    /// Its [reports](crate::types::change::REPORT), if it makes any.
    pub reports: bool,
}

/// What takes a look at every reactor.
#[derive(Default)]
pub(super) struct ReactorSurvey {
    passing: BTreeMap<SignalId, Passing>,
    /// How many reactors read an input over time.
    histories: usize,
}

impl Passing {
    fn add(&mut self, Self { own, sources, dates, reports }: Self) {
        self.own |= own;
        self.sources |= sources;
        self.dates |= dates;
        self.reports |= reports;
    }

    /// Passes on the sources' changes for a run, and lets the reactor add its own if they are wanted.
    #[inline(never)]
    pub fn open<'a>(self, call: &mut Call<'a>, passed: &'a mut PassedChanges) {
        if call.moment.time.clocks.is_some() {
            if self.sources {
                call.wires.pass_sources(passed);
            }
            (call.moment.dates_are_read, call.moment.reports_are_read) = (self.dates, self.reports);
            call.passed = self.own.then_some(passed);
        }
    }
}

impl Graph {
    /// The first call reads all reactors' inputs, if some kind of the graph takes dated changes.
    pub(in crate::past) fn passing(&self, reactor: SignalId) -> Passing {
        let found = self.survey().passing.get(&reactor).copied().unwrap_or_default();
        Passing { own: found.own || self.setup(reactor).kind.has_increments, ..found }
    }

    /// How many changes a [`History`](crate::History) keeps once it has met a date. Only those that have one share the room.
    pub(in crate::past) fn dated_room(&self) -> usize {
        if self.rule_set() == RuleSet::Two { self.room() } else { limits::room(self.survey().histories) }
    }

    fn survey(&self) -> &ReactorSurvey {
        self.past.passing.get_or_init(|| self.find_passing())
    }

    fn find_passing(&self) -> ReactorSurvey {
        let (mut passing, mut histories) = (BTreeMap::<SignalId, Passing>::new(), 0);
        let mut ports = self.setups.iter().flat_map(|setup| &setup.kind.ports);
        if !ports.any(|port| port.reads_past || port.reads_each_update) {
            return ReactorSurvey::default();
        }
        let is_stateless: Vec<_> = self.setups.iter().map(|setup| setup.is_stateless(self.rule_set())).collect();
        let is_authors: Vec<_> = self.setups.iter().map(|setup| !self.kinds.is_standard(&setup.kind.name)).collect();
        let hears: Vec<_> = self.setups.iter().map(|setup| self.hears_reports(&setup.kind.name)).collect();
        // By reactor: how many signals its formula has along all paths, and the reactors that it reads if it is stateless.
        let (mut sizes, mut upstream) = (Vec::<u8>::new(), crate::Lists::new());
        let place = |id: SignalId| id.index().checked_sub(self.source_count());
        let mut verdicts = BTreeMap::new();
        let mut is_formula = |input: SignalId, size: u8| {
            let may_share = self.rule_set() > RuleSet::Two && size < STATEFUL;
            usize::from(size) <= limits::FORMULA_SIGNALS_MAX
                || may_share && *verdicts.entry(input).or_insert_with(|| self.has_few_upstream(input))
        };
        self.each_reactor(|setup, inputs| {
            histories += usize::from(self.setups[setup].kind.ports.iter().any(|port| port.reads_past));
            let size_of = |&input: &SignalId| place(input).map_or(1, |place| sizes[place]);
            let ports = self.setups[setup].kind.ports_for(inputs.len()).expect("the graph is checked");
            for (input, port) in inputs.iter().zip(ports).filter(|(input, _)| !self.is_source(**input)) {
                let sources = port.reads_past && is_formula(*input, size_of(input));
                if sources || port.reads_each_update {
                    let (own, reports) = (port.reads_each_update, hears[setup]);
                    let dates = own && is_authors[setup];
                    passing.entry(*input).or_default().add(Passing { own, sources, dates, reports });
                }
            }
            let is_pure = is_stateless[setup] && inputs.iter().all(|input| size_of(input) < STATEFUL);
            let size = is_pure.then(|| inputs.iter().map(size_of).fold(1, u8::saturating_add).min(STATEFUL - 1));
            sizes.push(size.unwrap_or(STATEFUL));
            upstream.push(inputs.iter().copied().filter(|&input| is_stateless[setup] && !self.is_source(input)));
        });
        let mut end = SignalId(u32::MAX);
        while let Some((&reactor, &wanted)) = passing.range(..end).next_back() {
            for &input in upstream.get(reactor.index() - self.source_count()) {
                passing.entry(input).or_default().add(Passing { reports: false, ..wanted });
            }
            end = reactor;
        }
        ReactorSurvey { passing, histories }
    }

    /// Whether the signal and all upstream of it are few enough for a formula, when each is counted once.
    fn has_few_upstream(&self, signal: SignalId) -> bool {
        let (mut found, mut unvisited) = (BTreeSet::from([signal]), vec![signal]);
        while let Some(id) = unvisited.pop() {
            for &input in self.inputs(id) {
                unvisited.extend((found.insert(input) && !self.is_source(input)).then_some(input));
                if found.len() > limits::FORMULA_SIGNALS_MAX {
                    return false;
                }
            }
        }
        true
    }
}
