//! All that a live graph asks of past rules.

use super::Traces;
use crate::Instance;
use crate::model::graph::Setup;
use crate::{Graph, GraphError, RuleSet, SignalId, Use};
use std::collections::BTreeSet;

impl Setup {
    pub fn is_stateless(&self, rule_set: RuleSet) -> bool {
        match rule_set {
            RuleSet::Two => !self.recipe.starts_with_state() && self.kind.ports.iter().all(|port| port.reads_value),
            _ => self.is_pure(),
        }
    }
}

impl Graph {
    /// # Panics
    /// If the signal is a source.
    pub fn instance(&self, reactor: SignalId) -> Instance {
        Instance::of(self, reactor)
    }

    /// This graph as what an edit has made of the `old` one, if that has past rules.
    pub(crate) fn traced_after(mut self, old: &Graph, namesakes: &[Option<SignalId>]) -> Result<Self, GraphError> {
        let plan = old.plan_by(&self, namesakes);
        if !plan.migrated.is_empty() {
            self.check_migrated_prices(old, namesakes)?;
        }
        self.lineage.edits += u64::from(!plan.is_empty());
        let graph = self.with_tenures_after(old, namesakes).with_formers_after(old, &plan);
        Ok(graph.with_former_prices_after(old, namesakes).with_untraced_after(old, namesakes))
    }

    /// With those of the decoded traces that fit it.
    pub(crate) fn with_traces(mut self, Traces { tenures, formers, former_prices, untraced, .. }: Traces) -> Self {
        self.past.untraced = untraced;
        self.with_former_prices(former_prices).with_tenures(tenures).with_formers(formers)
    }

    /// Releases before rule set three kept neither all of a price's updates nor its definitions. So a reader that is
    /// added now knows no price before this time, unless an edit's date says that those which are kept hold.
    pub(crate) fn prices_known_from_ms(&self) -> u64 {
        self.lineage.stopped_ms.unwrap_or(0)
    }

    /// Until then a source may have had undated updates of which it kept no trace. Rule set four overlooks that.
    pub(crate) fn unrecorded_until_ms(&self) -> Option<u64> {
        self.lineage.stopped_ms.filter(|_| self.rule_set() >= RuleSet::Five)
    }

    /// Whether its first wave must tell periods which undated updates nobody kept. Any other edit that needs those is refused.
    pub(crate) fn reports_unkept(&self) -> bool {
        let is_upgrade = self.is_upgrade() && self.lineage.upgraded_to.is_some();
        is_upgrade || (self.mends_from_ms().is_some() && self.rule_set() >= RuleSet::Five)
    }

    /// What a reactor's engine holds beside its inputs, if the graph has past rules.
    pub(crate) fn uses_by_past_rules(&self, id: SignalId) -> Option<Vec<(SignalId, Use)>> {
        self.rule_set().is_past().then(|| {
            let tenured = self.tenured(id).map(|it| (it, if self.is_source(it) { Use::HELD } else { Use::VALUE }));
            tenured.chain(self.former_prices(id).map(|source| (source, Use::EACH_UPDATE))).collect()
        })
    }

    /// The reactors that must stay ahead of this one, if the graph has past rules.
    pub(crate) fn forerunners_by_past_rules(&self, id: SignalId) -> Option<Vec<SignalId>> {
        self.rule_set().is_past().then(|| self.correcting_reactors(id).collect())
    }

    /// The reader and all others that would run the same price of this kind for a time in the past, rising.
    pub(crate) fn fellow_readers_by_past_rules(&self, reader: SignalId, kind: &str) -> Option<Vec<SignalId>> {
        self.rule_set().is_past().then_some(())?;
        let is_in_formula = |id: &SignalId| !self.is_source(*id) && self.passing(*id).sources;
        let inputs =
            Vec::from_iter((!self.is_source(reader)).then(|| self.read_over_time(reader)).into_iter().flatten());
        let (mut behind, mut unvisited) = (BTreeSet::new(), inputs.clone());
        while let Some(id) = unvisited.pop() {
            if is_in_formula(&id) && behind.insert(id) {
                unvisited.extend(self.inputs(id));
            }
        }
        behind.retain(|&id| self.kind(id) == kind);
        // Or else the kind is of a price's earlier definition, which that price's readers keep.
        let mut prices = if behind.is_empty() { BTreeSet::from_iter(inputs) } else { behind };
        let mut fellows = BTreeSet::from([reader]);
        while let Some(price) = prices.pop_first() {
            let readers = self.readers(price).iter().copied();
            fellows.extend(readers.clone().filter(|&id| self.read_over_time(id).any(|input| input == price)));
            prices.extend(readers.filter(is_in_formula));
        }
        Some(fellows.into_iter().collect())
    }

    /// Rule set two told wirings apart by a weak hash. So the upgrade's wave runs such a reactor as if it were rewired.
    pub(crate) fn may_have_missed_a_rewiring(&self, reactor: SignalId) -> bool {
        let is_upgrade = self.upgrade().is_some_and(|upgrade| Some(upgrade.wave) == self.edit_wave());
        is_upgrade
            && self.has_own_kind(reactor)
            && !self.setup(reactor).is_pure()
            && self.untraced_until_ms(reactor).is_some()
    }
}
