//! All that a level depends on, as a graph of its own.

use super::keys::WantedKeys;
use crate::types::limits::RETAIN_DAYS_MAX;
use crate::{Graph, GraphSpec, KeySpaceSpec, Merge, Result, SignalId, SourceSpec};
use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// Their values follow from those of their inputs.
const OF_VALUES: [&str; 10] =
    ["sum", "linear", "min", "max", "sum_known", "count_known", "formula", "lookup", "pick", "group_sum"];
/// And theirs from each meter's newest update and its age.
const OF_METERS: [&str; 2] = ["fresh_sum", "stale_count"];

pub(super) struct Upstream {
    pub graph: Arc<Graph>,
    pub level: SignalId,
    pub inlets: Vec<UpstreamInlet>,
}

/// A source of the real graph, and those that stand for it here.
#[derive(Clone, Copy)]
pub(super) struct UpstreamInlet {
    pub source: SignalId,
    /// It has the source's name, and gets its values undated, so that it keeps none.
    pub shown: Option<SignalId>,
    /// It gets each meter's value dated when that was last heard of, for the kinds that go by ages.
    pub heard: Option<SignalId>,
    /// For so long after a meter's last update, those must know of it.
    pub heard_for_ms: u64,
}

impl UpstreamInlet {
    /// Rising.
    pub fn keys<'a>(&self, keys: &'a WantedKeys) -> Cow<'a, [u64]> {
        match Vec::from_iter(self.shown.into_iter().chain(self.heard))[..] {
            [only] => keys.of(only).into(),
            ref both => BTreeSet::from_iter(both.iter().flat_map(|&id| keys.of(id))).into_iter().copied().collect(),
        }
    }
}

impl Graph {
    /// Whether it is a reactor that is no running total and closes no periods.
    #[doc(hidden)]
    pub fn is_computed_level(&self, id: SignalId) -> bool {
        !self.is_source(id) && !self.is_total(id) && !self.closes_periods(id)
    }

    /// A signal for which the level has no series, and what is wrong with that.
    #[doc(hidden)]
    pub fn obstacle_to_series(&self, level: SignalId) -> Option<(SignalId, String)> {
        self.upstream_of(level).into_iter().rev().find_map(|id| Some((id, self.own_obstacle_to_series(id)?)))
    }

    /// The same without a look at what lies upstream of its inputs.
    #[doc(hidden)]
    pub fn own_obstacle_to_series(&self, id: SignalId) -> Option<String> {
        let kind = self.kind(id);
        match () {
            () if self.is_source(id) => (self.merge(id) == Merge::Sum).then(|| "is a `sum` source".into()),
            () if self.goes_by_meters(id) => {
                let reads_reactor = self.inputs(id).iter().any(|&input| !self.is_source(input));
                reads_reactor.then(|| format!("is a `{kind}` of a reactor"))
            }
            () => (self.has_own_kind(id) || !OF_VALUES.contains(&kind)).then(|| format!("is of kind `{kind}`")),
        }
    }

    fn goes_by_meters(&self, id: SignalId) -> bool {
        !self.has_own_kind(id) && OF_METERS.contains(&self.kind(id))
    }
}

impl Upstream {
    /// The level has no [obstacle](Graph::obstacle_to_series).
    pub fn of(real: &Graph, level: SignalId) -> Result<Self> {
        let (mut spec, mut shown, mut heard) = (GraphSpec::default(), BTreeSet::new(), BTreeMap::new());
        let mut heard_for_ms = BTreeMap::<SignalId, u64>::new();
        for id in real.upstream_of(level).into_iter().filter(|&id| !real.is_source(id)) {
            let mut reactor = real.reactor_spec(id);
            for (&input, name) in real.inputs(id).iter().zip(&mut reactor.inputs) {
                if real.goes_by_meters(id) {
                    name.clone_from(heard.entry(input).or_insert_with(|| unused_name(real, input)));
                    let ms = reactor.params["ms"].as_u64().filter(|_| reactor.kind == "fresh_sum").unwrap_or(u64::MAX);
                    heard_for_ms.entry(input).and_modify(|it| *it = ms.max(*it)).or_insert(ms);
                } else if real.is_source(input) {
                    shown.insert(input);
                }
            }
            spec.reactors.push(reactor);
        }
        spec.sources.extend(shown.iter().map(|&id| SourceSpec { maps_to: None, ..real.source_spec(id) }));
        spec.sources.extend(heard.iter().map(|(&id, name)| SourceSpec {
            name: name.clone(),
            merge: Merge::Last,
            remember: None,
            maps_to: None,
            ..real.source_spec(id)
        }));
        let one_part = |expected| KeySpaceSpec { expected, retain_days: RETAIN_DAYS_MAX, parts: Some(1) };
        spec.keys = real.spaces().iter().map(|space| (space.name.clone(), one_part(space.expected))).collect();
        let graph = Arc::new(Graph::new(&spec, real.kinds())?);
        let inlets = BTreeSet::from_iter(shown.iter().chain(heard.keys())).into_iter().map(|&source| UpstreamInlet {
            source,
            shown: graph.find(real.name(source)),
            heard: heard.get(&source).and_then(|name| graph.find(name)),
            heard_for_ms: heard_for_ms.get(&source).copied().unwrap_or(0),
        });
        Ok(Self { inlets: inlets.collect(), level: graph.find(real.name(level)).expect("it is in the spec"), graph })
    }
}

fn unused_name(graph: &Graph, source: SignalId) -> String {
    let mut names = (0u64..).map(|attempt| format!("heard/{}/{attempt}", source.0));
    names.find(|name| graph.find(name).is_none()).expect("a graph has only so many")
}
