//! What graphs of rule sets up to three knew of their past, and the steps from one rule set to the next.

pub(crate) mod former_prices;
pub(crate) mod formers;
pub(crate) mod handovers;
mod passing;
pub(crate) mod recollection;
pub(crate) mod tenures;
pub(crate) mod totals;
pub(crate) mod untraced;
pub(crate) mod uses;
mod wiring;

pub(crate) use passing::Passing;
pub(crate) use wiring::{Wirings, has_lookalike, shows_other_inputs};

use super::memory::OldRules;
use crate::model::graph::lineage::Lineage;
use crate::past::formula::{OldFormula, Tuner};
use crate::{Chunk, Graph, GraphError, Merge, RuleSet, SignalId, SignalState, Value};
use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

/// Under the present rules it is empty.
#[derive(Clone, Default)]
pub(crate) struct Traces {
    pub tenures: Vec<tenures::Tenure>,
    pub formers: Vec<formers::Former>,
    pub former_prices: former_prices::FormerPrices,
    pub untraced: Option<untraced::Untraced>,
    /// A time by which the graph's last edit was in force. It and the rest are not stored.
    changed_ms: Option<u64>,
    recollections: recollection::Recollections,
    passing: Arc<OnceLock<passing::ReactorSurvey>>,
}

impl Traces {
    /// Without what was worked out from a graph.
    #[must_use]
    pub fn unsurveyed(self) -> Self {
        Self { passing: Arc::default(), ..self }
    }
}

impl Graph {
    /// The same signals by the next rules. The last wave of an earlier release was by this time.
    #[doc(hidden)]
    pub fn raised(self, stopped_ms: u64) -> Self {
        if self.rule_set() == RuleSet::Three {
            self.raised_to(RuleSet::NEWEST)
        } else {
            self.raised_without_a_wave(stopped_ms)
        }
    }

    /// As far as the rules can be raised when a backup is restored. The new cluster's leader does the rest.
    #[doc(hidden)]
    pub fn raised_without_a_wave(self, stopped_ms: u64) -> Self {
        let raised = Lineage { rule_set: RuleSet::Three, stopped_ms: Some(stopped_ms), ..self.lineage };
        if self.rule_set() == RuleSet::Two { self.with_lineage(raised) } else { self }
    }

    /// This graph as one that goes on from the states of the `old` one, by the rules of the `real` one.
    #[doc(hidden)]
    pub fn continuing(mut self, old: &Graph, real: &Graph, saved: impl FnMut(SignalId) -> Option<SignalState>) -> Self {
        let mut lineage = Lineage { edits: self.edits(), ..real.lineage };
        if real.rule_set().is_past() {
            let namesakes = self.namesakes(old);
            let graph = self.with_lineage(lineage).with_tenures_after(old, &namesakes);
            return graph.with_former_prices_after(old, &namesakes).with_untraced_after(old, &namesakes);
        }
        if self.rule_set().is_past() {
            self.past.changed_ms = real.upgrade().and_then(|upgrade| upgrade.edited_ms);
            self = self.recollecting_from(saved).raised_to(real.rule_set());
            real.settlement().into_iter().for_each(|settlement| self.settle(settlement.clone()));
            lineage.upgraded_to = self.lineage.upgraded_to;
        }
        let before = self.rule_set();
        self.with_lineage(lineage).marking_the_untraced(before)
    }

    /// If the rules were raised: signals, each with one whose whole state its first engine must be given.
    #[doc(hidden)]
    pub fn recalled_after(&self, old: &Graph) -> Vec<(SignalId, SignalId)> {
        if old.rule_set() == RuleSet::Three && !self.rule_set().is_past() {
            let whole = |held| self.upgrade_witnesses(held).chain(self.is_source(held).then_some(held));
            let held = |id| self.uses(id).map(|(held, _)| held).chain([id]);
            return self.ids().flat_map(|id| held(id).flat_map(whole).map(move |it| (id, it))).collect();
        }
        let kept = self.ids().take_while(|_| old.rule_set() == RuleSet::Two && self.rule_set() == RuleSet::Three);
        let sources = |id| self.formula_sources(id).into_iter().chain(self.meters_to_ask(id, old).iter().copied());
        let reactors = self.with_new_formulas(old, kept.map(|id| (id, id)));
        reactors.into_iter().flat_map(|id| sources(id).map(move |source| (id, source))).collect()
    }
}

impl Graph {
    /// A reader keeps the past of the sources behind a price, and would give it to kinds that read the new type.
    pub(super) fn check_migrated_prices(&self, old: &Graph, namesakes: &[Option<SignalId>]) -> Result<(), GraphError> {
        let kept =
            self.ids().zip(namesakes).filter_map(|(id, was)| Some((id, was.filter(|&it| self.inherits(id, old, it))?)));
        let converted = kept.clone().filter(|&(id, was)| self.is_source(id) && self.converts(id, old, was));
        let converted: BTreeMap<_, _> = converted.map(|(id, was)| (was, id)).collect();
        for (id, was) in kept.filter(|&(id, _)| !converted.is_empty() && !self.is_source(id)) {
            let behind = old.formulas(was).filter(|formula| formula.only_leaf().is_none());
            let mut behind = behind.flat_map(|formula| Vec::from_iter(formula.sources().map(|(source, _)| source)));
            if let Some(&source) =
                behind.find_map(|it| converted.get(&it).filter(|it| self.formula_sources(id).contains(it)))
            {
                let problem = format!("it keeps the past of {:?} in the old type", self.name(source));
                let remedy = "give its price a source of the new type under another name";
                return Err(GraphError::about("reactor", self.name(id), format!("{problem}: {remedy}")));
            }
        }
        Ok(())
    }

    /// Of these signals, each with the one that it was, those that read another formula over time than before.
    /// The first engine that takes such a state must be given the states of that formula's sources.
    fn with_new_formulas(&self, old: &Graph, kept: impl Iterator<Item = (SignalId, SignalId)>) -> Vec<SignalId> {
        let mut verdicts = BTreeMap::new();
        let differs = |&(id, was): &(SignalId, SignalId)| {
            let key = (Vec::from_iter(self.read_over_time(id)), Vec::from_iter(old.read_over_time(was)));
            let definitions = |graph: &Graph, id| graph.formulas(id).map(|it| it.definition()).collect::<Vec<_>>();
            *verdicts.entry(key).or_insert_with(|| {
                // Newer rules complete what an older format has left out.
                let new = definitions(self, id);
                new != definitions(old, was) || (self.rule_set() > old.rule_set() && !new.is_empty())
            })
        };
        kept.filter(|&(id, _)| !self.is_source(id)).filter(differs).map(|(id, _)| id).collect()
    }

    fn formulas(&self, reactor: SignalId) -> impl Iterator<Item = OldFormula> {
        self.read_over_time(reactor).filter_map(|input| OldFormula::of(self, input))
    }

    pub(super) fn tuner(&self) -> Tuner {
        Tuner {
            kinds: self.kinds.clone(),
            zones: self.zones.clone(),
            rule_set: self.rule_set(),
            stopped_ms: self.lineage.stopped_ms,
        }
    }

    pub(super) fn rules(&self, source: SignalId) -> OldRules {
        let (has_identity, ahead_ms) = (self.merge(source) != Merge::Sum, self.options(source).ahead_ms);
        OldRules { remember: self.remember_as_a_meter(source), has_identity, ahead_ms, rule_set: self.rule_set() }
    }
}

/// Converts the values in a source's state of any format.
pub(crate) fn convert_source(
    state: &[u8],
    chunks: &[Chunk],
    convert: &dyn Fn(&Value) -> crate::Result<Value>,
) -> crate::Result<(Vec<u8>, Vec<Chunk>)> {
    let by_format = if crate::model::source::is_present(state) {
        crate::model::source::convert
    } else {
        super::engine::convert_readings
    };
    by_format(state, chunks, convert)
}
