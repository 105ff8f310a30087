//! Finds the reactors whose dated changes some reader needs. The others pass on only their values.

use super::packed::read_inputs;
use super::section::{SECTION_LEN, each_setup};
use super::{Graph, Setup, limits};
use crate::SignalId;
use crate::author::reactor::Passed;
use crate::runner::Call;
use std::collections::BTreeMap;

/// What a reactor passes on beside its value.
#[derive(Clone, Copy, Default)]
pub(crate) struct Passing {
    /// What it gives to [`Wave::pass_on`](crate::Wave::pass_on).
    pub own: bool,
    /// The changes of the sources upstream, since it is part of a [`Formula`](crate::formula::Formula).
    pub sources: bool,
}

impl Passing {
    /// Passes on the sources' changes for a run, and lets the reactor add its own if they are wanted.
    #[inline(never)]
    pub fn open<'a>(self, call: &mut Call<'a>, passed: &'a mut Passed) {
        if call.moment.time.clocks.is_some() {
            if self.sources {
                call.wires.pass_sources(passed);
            }
            call.passed = self.own.then_some(passed);
        }
    }
}

impl Graph {
    /// The first call reads all reactors' inputs, if some kind of the graph takes dated changes.
    pub(crate) fn passing(&self, reactor: SignalId) -> Passing {
        let found = self.passing.get_or_init(|| self.find_passing()).get(&reactor).copied().unwrap_or_default();
        Passing { own: found.own || self.setup(reactor).kind.has_increments, ..found }
    }

    fn find_passing(&self) -> BTreeMap<SignalId, Passing> {
        let mut passing = BTreeMap::<SignalId, Passing>::new();
        let mut ports = self.setups.iter().flat_map(|setup| &setup.kind.ports);
        if !ports.any(|port| port.reads_past || port.reads_each_update) {
            return passing;
        }
        let is_stateless =
            |setup: &Setup| !setup.recipe.has_state() && setup.kind.ports.iter().all(|it| it.reads_value);
        let is_stateless: Vec<_> = self.setups.iter().map(is_stateless).collect();
        // By reactor: how many signals its formula has, and the reactors that it reads if it is stateless.
        let (mut sizes, mut upstream) = (Vec::<u8>::new(), super::Lists::new());
        let place = |id: SignalId| id.index().checked_sub(self.source_count());
        let is_formula = |size: u8| usize::from(size) <= limits::FORMULA_SIGNALS_MAX;
        self.each_reactor(|setup, inputs| {
            let size_of = |&input: &SignalId| place(input).map_or(1, |place| sizes[place]);
            let ports = self.setups[setup].kind.ports_for(inputs.len()).expect("the graph is checked");
            for (input, port) in inputs.iter().zip(ports).filter(|(input, _)| !self.is_source(**input)) {
                let sources = port.reads_past && is_formula(size_of(input));
                if sources || port.reads_each_update {
                    let entry = passing.entry(*input).or_default();
                    *entry = Passing { own: entry.own || port.reads_each_update, sources: entry.sources || sources };
                }
            }
            let size = is_stateless[setup].then(|| inputs.iter().map(size_of).fold(1, u8::saturating_add));
            sizes.push(size.unwrap_or(u8::MAX));
            upstream.push(inputs.iter().copied().filter(|&input| is_stateless[setup] && !self.is_source(input)));
        });
        let mut end = SignalId(u32::MAX);
        while let Some((&reactor, &Passing { own, sources })) = passing.range(..end).next_back() {
            for &input in upstream.get(reactor.index() - self.source_count()) {
                let entry = passing.entry(input).or_default();
                *entry = Passing { own: entry.own || own, sources: entry.sources || sources };
            }
            end = reactor;
        }
        passing
    }

    /// Visits each reactor's setup and inputs, rising, and opens no section.
    pub(super) fn each_reactor(&self, mut each: impl FnMut(usize, &[SignalId])) {
        let (first, mut inputs) = (self.source_count() / SECTION_LEN, Vec::new());
        for (section, sheet) in self.signals.sections.iter().enumerate().skip(first).map(|(at, it)| (at, it.read())) {
            let mut bytes = &sheet.inputs[..];
            let signals = each_setup(&sheet.runs).zip((section * SECTION_LEN) as u32..);
            for (setup, reactor) in signals.filter(|&(_, id)| !self.is_source(SignalId(id))) {
                inputs.clear();
                read_inputs(&mut bytes, reactor, &mut inputs).expect("the graph is checked");
                each(setup as usize, &inputs);
            }
        }
    }
}
