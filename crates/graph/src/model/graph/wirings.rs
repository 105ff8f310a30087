//! Wirings that have no right answer once readings have dates.

use super::Setup;
use crate::types::error::excerpt;
use crate::{Feed, Graph, GraphError, OfCombined, SignalId, Sort};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// The sources behind each running total that was asked about. Thousands of prices may read one.
#[expect(clippy::disallowed_types, reason = "it is only a cache")]
pub(super) type Metered = std::sync::Mutex<BTreeMap<SignalId, Arc<BTreeSet<SignalId>>>>;

impl Graph {
    /// Whether the reactor's price rests on a running total of one of the sources behind its own meters.
    #[doc(hidden)]
    pub fn prices_own_meters(&self, reactor: SignalId) -> bool {
        let reads_total = |id: SignalId, input: SignalId| {
            let takes_only_updates = || self.is_wired_by_the_wave(id) && self.feed(id, input) != Feed::Values;
            self.natures()[input.index()].rests_on_total && !takes_only_updates()
        };
        let leads_on = |id: SignalId| self.natures()[id.index()].rests_on_total && !self.is_total(id);
        let mut totals = self.upstream(self.read_over_time(reactor), leads_on, reads_total);
        totals.retain(|&id| self.is_total(id));
        let own = if totals.is_empty() { BTreeSet::new() } else { self.metered_sources(reactor) };
        let mut known = self.metered.lock().expect("no walk panics");
        totals
            .into_iter()
            .any(|id| !known.entry(id).or_insert_with(|| self.metered_sources(id).into()).is_disjoint(&own))
    }

    fn metered_sources(&self, id: SignalId) -> BTreeSet<SignalId> {
        self.upstream([id].into_iter(), |_| true, |_, _| true)
            .into_iter()
            .take_while(|&it| self.is_source(it))
            .collect()
    }

    /// These signals, and for each that `leads_on`, the same of the inputs that it `follows`. No price is one.
    fn upstream(
        &self,
        ids: impl Iterator<Item = SignalId>,
        leads_on: impl Fn(SignalId) -> bool,
        follows: impl Fn(SignalId, SignalId) -> bool,
    ) -> BTreeSet<SignalId> {
        let (mut found, mut unvisited) = (BTreeSet::new(), Vec::from_iter(ids));
        while let Some(id) = unvisited.pop() {
            if found.insert(id) && !self.is_source(id) && leads_on(id) {
                let looked_up = if self.looks_up(id) { self.inputs(id) } else { &[] };
                unvisited.extend(self.meters(id).chain(looked_up.iter().copied()).filter(|&input| follows(id, input)));
            }
        }
        found
    }

    pub(crate) fn fit_to_found(self) -> Result<Self, GraphError> {
        self.check_wirings(None).map(|()| self)
    }

    /// Refuses a reactor that takes a combination's values for amounts or samples, unless the `old` graph had that wiring.
    pub(super) fn check_wirings(&self, old: Option<&Graph>) -> Result<(), GraphError> {
        let refuses = |setup: &Setup| match setup.kind.traits.of_combined {
            OfCombined::Allowed => false,
            OfCombined::RefusedInEdits => old.is_some(),
            OfCombined::Refused => true,
        };
        let (mut suspects, mut relays) = (Vec::new(), vec![false; self.source_count()]);
        if self.setups.iter().any(refuses) {
            self.each_reactor(|setup, inputs| {
                let is_suspect = refuses(&self.setups[setup]) && inputs.iter().any(|input| relays[input.index()]);
                suspects.extend(is_suspect.then_some(SignalId(relays.len() as u32)));
                relays.push(self.setups[setup].kind.traits.sort == Sort::Relaying);
            });
        }
        for reactor in suspects {
            let had = old.and_then(|old| {
                let was = old.find(self.name(reactor)).filter(|&was| old.kind(was) == self.kind(reactor))?;
                let levels = old.inputs(was).iter().filter(|&&input| old.feed(was, input) == Feed::Values);
                Some(BTreeSet::from_iter(levels.map(|&input| old.name(input))))
            });
            for input in self.meters(reactor).filter(|input| relays[input.index()]) {
                let is_new = had.as_ref().is_none_or(|had| !had.contains(self.name(input)));
                if is_new && self.feed(reactor, input) == Feed::Values {
                    return Err(self.combination_refusal(reactor, input));
                }
            }
        }
        self.check_namings(old)?;
        self.check_dials()?;
        self.check_paths(old)?;
        self.check_keyed_wirings()
    }

    fn check_dials(&self) -> Result<(), GraphError> {
        let needs_dials = |setup: &Setup| setup.kind.traits.needs_dials;
        let reactors =
            self.ids().skip(if self.setups.iter().any(needs_dials) { self.source_count() } else { self.len() });
        let tracking = |id| (!self.is_source(id)).then(|| self.setup(id).recipe.tracking())?;
        for reactor in reactors.filter(|&id| needs_dials(self.setup(id))) {
            let is_other = |&&input: &&SignalId| !matches!(tracking(input), Some(crate::Tracking::Dial { .. }));
            if let Some(&input) = self.inputs(reactor).iter().find(is_other) {
                let problem = format!("{:?} is no register: give it a register of the dial", excerpt(self.name(input)));
                return Err(GraphError::about("reactor", self.name(reactor), problem));
            }
        }
        Ok(())
    }

    fn combination_refusal(&self, reactor: SignalId, input: SignalId) -> GraphError {
        let (name, kind, own_kind) = (excerpt(self.name(input)), self.kind(input), self.kind(reactor));
        let scaled = if self.read_over_time(reactor).next().is_some() { "its price" } else { "its result" };
        let problem = format!("the values of the {kind} {name:?} are no readings, and have no dates");
        let remedy = format!("list the meters themselves on the {own_kind}, and scale {scaled} to convert units");
        GraphError::about("reactor", self.name(reactor), format!("{problem}: {remedy}"))
    }
}
