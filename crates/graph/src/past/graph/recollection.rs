//! Makes a graph's first annals of what rule set three knew. The dates of its edits are only in the signals' states.

use super::Traces;
use crate::model::graph::dates::Dates;
use crate::model::graph::dates::chronicle::{Chronicle, Measure, PricePart, Seat};
use crate::model::graph::dates::steps::Succession;
use crate::past::formula::SavedTerm;
use crate::past::history::Stays;
use crate::past::upgrade::FormerWiring;
use crate::{Graph, RuleSet, SignalId, SignalState, Value};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// What one signal's state tells of the edits before the upgrade.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Recollection {
    wiring: FormerWiring,
    /// As [`Outputs::redefined`](crate::Outputs::redefined).
    redefined: Vec<(u64, u64)>,
    /// All that a state of version 4 is asked for. See [`Graph::to_relink`].
    #[serde(skip)]
    pub(crate) stays: Stays,
}

impl From<Stays> for Recollection {
    fn from(stays: Stays) -> Self {
        Self { stays, ..Self::default() }
    }
}

pub type Recollections = BTreeMap<SignalId, Recollection>;

impl Graph {
    /// The signals to [recollect](Self::recollect) before the graph is next [raised](Self::raised), rising.
    #[doc(hidden)]
    pub fn to_recollect(&self) -> Vec<SignalId> {
        if self.rule_set() != RuleSet::Three {
            return Vec::new();
        }
        let redefined = self.past.formers.iter().map(|former| former.signal);
        BTreeSet::from_iter(redefined.chain(self.with_former_wiring())).into_iter().collect()
    }

    #[doc(hidden)]
    pub fn recollect(&self, id: SignalId, state: &SignalState) -> Recollection {
        let wiring = if self.is_source(id) { FormerWiring::default() } else { self.former_wiring(id, state) };
        Recollection {
            wiring,
            redefined: state.outputs.redefined.iter().flatten().copied().collect(),
            stays: Vec::new(),
        }
    }

    /// Comes before its rules are [raised](Self::raised).
    #[doc(hidden)]
    pub fn recollecting(mut self, recollections: Recollections) -> Self {
        self.past.recollections = recollections;
        self
    }

    /// The same, from the saved states.
    #[doc(hidden)]
    pub fn recollecting_from(self, mut saved: impl FnMut(SignalId) -> Option<SignalState>) -> Self {
        let found = self.to_recollect().into_iter().filter_map(|id| Some((id, self.recollect(id, &saved(id)?))));
        let recollections = found.collect();
        self.recollecting(recollections)
    }

    #[doc(hidden)]
    pub fn raised_to(mut self, rule_set: RuleSet) -> Self {
        let Traces { formers, former_prices, untraced, changed_ms, recollections, .. } = std::mem::take(&mut self.past);
        let edited_ms = changed_ms.filter(|_| self.edits() > 0).or(untraced.as_ref().map(|it| it.until_ms));
        let untraced_ms = untraced.as_ref().map_or(0, |it| it.until_ms);
        // Cells convert their sources by it.
        self.past.untraced = untraced;
        self.lineage.upgraded_to = (rule_set > RuleSet::Four).then_some(rule_set);
        let (mut graph, mut chronicles) = (self.under(rule_set), BTreeMap::<_, Chronicle>::new());
        for (&id, Recollection { wiring, .. }) in recollections.iter().filter(|it| graph.has_dated_wiring(*it.0)) {
            chronicles.extend((!wiring.is_empty()).then(|| (id, graph.chronicle_of(id, wiring))));
        }
        for own in formers.chunk_by(|one, next| one.signal == next.signal) {
            let (id, present) = (own[0].signal, graph.present_part(own[0].signal));
            let times = recollections.get(&id).map_or(&[][..], |it| &it.redefined);
            let end_ms = |edit| times.iter().find(|it| it.0 >= edit).map(|it| it.1).or(edited_ms).unwrap_or(0);
            let ends = own.iter().scan(0, |last_ms, former| {
                *last_ms = end_ms(former.edit).max(*last_ms);
                Some(*last_ms)
            });
            let parts = own.iter().map(|former| part_of(former.term.as_ref())).chain([present]);
            chronicles.entry(id).or_default().definition = Some(Succession::of([0].into_iter().chain(ends).zip(parts)));
        }
        let inherited = former_prices.into_iter().map(|(reader, source, _)| (reader, source)).collect();
        graph.dates = Dates::of_upgrade(edited_ms, untraced_ms, chronicles, inherited);
        graph.under(rule_set).marking_the_untraced(RuleSet::Three)
    }

    fn chronicle_of(&self, reactor: SignalId, FormerWiring { listings, trackings }: &FormerWiring) -> Chronicle {
        let port = self.setup(reactor).kind.ports.iter().position(|port| port.is_list).unwrap_or(0) as u8;
        let seats =
            |&(from_ms, times): &(u64, u32)| (from_ms, vec![Seat { port, weight: Value::Int(1) }; times as usize]);
        let measure = |&(from_ms, it): &_| (from_ms, Measure { tracking: Some(it), ..self.present_measure(reactor) });
        Chronicle {
            seats: listings.iter().map(|(input, steps)| (*input, Succession::of(steps.iter().map(seats)))).collect(),
            measure: (!trackings.is_empty()).then(|| Succession::of(trackings.iter().map(measure))),
            ..Chronicle::default()
        }
    }
}

fn part_of(term: Option<&SavedTerm>) -> PricePart {
    match term.cloned() {
        Some(SavedTerm::Source(leaf)) => PricePart::Source { initial: leaf.initial, unwritten: leaf.unwritten },
        Some(SavedTerm::Reactor { kind, kind_hash, params, inputs }) => PricePart::Reactor {
            kind,
            kind_hash,
            params: params.into(),
            inputs: inputs.into_iter().map(SignalId).collect(),
        },
        None => PricePart::Gone,
    }
}
