//! An edit must not trip an alarm by comparing a reading with a limit that has only shown its default 0.
//!
//! Such an alarm is off while all sources are unwritten, so only the present values can tell.

use crate::types::reason::Reason;
use crate::{Data, Graph, GraphError, Keying, RuleSet, SignalId, SignalState, Value};
use std::collections::{BTreeMap, BTreeSet};

/// A limit may be worked out from a few sources. One of more is a sum of meters, which is not looked into.
const LIMIT_INPUTS_MAX: usize = 4;
/// A source is a limit if one of these values would leave the alarm off.
const TRIED: [i64; 6] = [1, 10, 1_000, 1_000_000, 1_000_000_000, 1_000_000_000_000_000];

#[derive(Default)]
pub(super) struct UnsetLimits {
    pub sources: BTreeSet<SignalId>,
    alarms: Vec<SignalId>,
    /// The reactors that are worked out anew. All others keep their values.
    moving: BTreeSet<SignalId>,
}

impl UnsetLimits {
    /// `changed` has the signals that the edit adds or alters.
    pub fn after(graph: &Graph, changed: &[SignalId], is_unset: impl Fn(SignalId) -> bool) -> Self {
        let subtracts = |setup: &super::Setup| {
            let weights = setup.kind.traits.weights.map(|param| setup.params_json()[param].take());
            let mut weights = weights.iter().flat_map(|it| it.as_array()).flatten();
            setup.kind.traits.is_formula || weights.any(|it| it.as_f64() < Some(0.0))
        };
        let compares = Vec::from_iter(graph.setups.iter().map(subtracts));
        if graph.rule_set() < RuleSet::Seven || !compares.contains(&true) {
            return Self::default();
        }
        let (mut is_affected, mut setups) = (vec![false; graph.len()], Vec::new());
        changed.iter().for_each(|id| is_affected[id.index()] = true);
        graph.each_reactor(|setup, inputs| {
            is_affected[graph.source_count() + setups.len()] |= inputs.iter().any(|it| is_affected[it.index()]);
            setups.push(setup);
        });
        let [mut is_watched, mut is_compared] = [(); 2].map(|()| vec![false; graph.len()]);
        let mut alarms = Vec::new();
        graph.each_reactor_backwards(|id, setup, inputs| {
            let is_alarm = setup.kind.traits.is_alarm && is_affected[id.index()];
            alarms.extend(is_alarm.then_some(id));
            if (is_alarm || is_watched[id.index()]) && graph.follows_values(id) {
                let passes_on = is_compared[id.index()] && inputs.len() <= LIMIT_INPUTS_MAX;
                for input in inputs {
                    is_watched[input.index()] = true;
                    is_compared[input.index()] |= passes_on || compares[setups[id.index() - graph.source_count()]];
                }
            }
        });
        let sources = graph.ids().take(graph.source_count()).filter(|&id| is_compared[id.index()] && is_unset(id));
        let (sources, mut resting) = (BTreeSet::from_iter(sources), BTreeSet::new());
        for id in graph.ids().skip(graph.source_count()).take_while(|_| !sources.is_empty()) {
            let rests = |input| sources.contains(input) || resting.contains(input);
            if (is_watched[id.index()] || is_affected[id.index()]) && graph.inputs(id).iter().any(rests) {
                resting.extend(graph.follows_values(id).then_some(id));
            }
        }
        alarms.retain(|alarm| resting.contains(alarm));
        let (mut moving, mut unvisited) = (BTreeSet::new(), alarms.clone());
        while let Some(id) = unvisited.pop() {
            if (resting.contains(&id) || is_affected[id.index()]) && graph.follows_values(id) && moving.insert(id) {
                unvisited.extend(graph.inputs(id));
            }
        }
        Self { sources, alarms, moving }
    }

    /// Those whose states [`check`](Self::check) needs.
    pub fn signals(&self, graph: &Graph) -> impl Iterator<Item = SignalId> {
        self.moving.iter().flat_map(|&id| graph.inputs(id).iter().copied().chain([id]))
    }

    /// `value` gives that of a source, and `unwritten` tells whether it has shown only its default.
    pub fn check(
        &self,
        graph: &Graph,
        states: &BTreeMap<SignalId, SignalState>,
        value: impl Fn(SignalId) -> Value,
        is_unwritten: impl Fn(SignalId) -> bool,
    ) -> Result<(), GraphError> {
        let was_on = |alarm: &SignalId| states.get(alarm).is_some_and(|it| it.value == Value::Bool(true));
        let shown = |id: SignalId| match states.get(&id) {
            // Nothing here knows the keys' values, so any reading stands for them.
            _ if graph.space(id).is_some() && !self.sources.contains(&id) => graph.number_for(id, 1),
            _ if graph.is_source(id) => value(id),
            state => state.map_or_else(|| crate::Error::missing().into_value(graph.name(id)), |it| it.value.clone()),
        };
        let mut tripped = self.on(graph, &shown);
        tripped.retain(|alarm| !was_on(alarm));
        for &source in self.sources.iter().filter(|&&it| !tripped.is_empty() && is_unwritten(it)) {
            for tried in TRIED {
                let on = self.on(graph, &|id| if id == source { graph.number_for(id, tried) } else { shown(id) });
                if let Some(&alarm) = tripped.difference(&on).next() {
                    let cause = format!("it would come on, as the source {:?} starts at 0", graph.name(source));
                    return Err(GraphError::about("reactor", graph.name(alarm), format!("{cause}: {}", Reason::Unset)));
                }
            }
        }
        Ok(())
    }

    fn on(&self, graph: &Graph, shown: &dyn Fn(SignalId) -> Value) -> BTreeSet<SignalId> {
        let mut values = BTreeMap::<SignalId, (Value, bool)>::new();
        for &id in &self.moving {
            let value = |&input: &SignalId| values.get(&input).map_or_else(|| shown(input), |it| it.0.clone());
            let inputs = Vec::from_iter(graph.inputs(id).iter().map(value));
            values.insert(id, super::alarms::started(graph, id, &inputs));
        }
        self.alarms.iter().copied().filter(|alarm| values[alarm].1).collect()
    }
}

impl Graph {
    /// Whether it is a standard reactor that its inputs' values alone can trip or move at once.
    fn follows_values(&self, id: SignalId) -> bool {
        let goes_by_values = |setup: &super::Setup| {
            setup.kind.traits.keying == Keying::EachKey && (setup.is_pure() || setup.kind.traits.is_alarm)
        };
        !self.is_source(id) && !self.has_own_kind(id) && goes_by_values(self.setup(id))
    }

    fn number_for(&self, id: SignalId, number: i64) -> Value {
        match self.value_type(id) {
            of if of == f64::TYPE => Value::Float(number as f64),
            of if of == bool::TYPE => Value::Bool(false),
            _ => Value::Int(number),
        }
    }
}
