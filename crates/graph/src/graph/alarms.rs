//! Refuses an alarm that takes the lack of a reading for a reading of 0.

use super::Setup;
use crate::{ChangePlan, Graph, GraphError, Merge, SignalId, SignalState, Value};
use std::collections::{BTreeMap, BTreeSet};

const ALARM: &str = "threshold";

/// Alarms that are on at a graph's start because of sources that may have left out `initial`.
#[derive(Default)]
pub struct Doubted {
    /// Each with its refusal.
    alarms: Vec<(SignalId, GraphError)>,
    /// Rising.
    unset: Vec<SignalId>,
}

/// `unset` holds the sources that leave out `initial`, rising.
pub(super) fn check(graph: &Graph, unset: &[SignalId]) -> Result<(), GraphError> {
    Doubted::find(graph, unset, None).into_result()
}

impl Doubted {
    /// Those that a change affects. A stored graph does not tell which zeros were stated, so all count that it does not list.
    pub(super) fn after(graph: &Graph, plan: &ChangePlan, is_listed: impl Fn(&str) -> bool) -> Self {
        if !graph.setups.iter().any(|setup| setup.kind.name == ALARM) {
            return Self::default();
        }
        let is_zero = |&source: &SignalId| {
            let zeros = [Value::Int(0), Value::Float(0.0), Value::Bool(false)];
            graph.merge(source) != Merge::Sum
                && !graph.options(source).starts_empty
                && zeros.contains(graph.initial(source))
                && !is_listed(graph.name(source))
        };
        let ChangePlan { added, replaced, migrated, rewired, retuned, .. } = plan;
        let changed = [added, replaced, migrated, rewired, retuned].into_iter().flatten();
        let changed = changed.filter_map(|name| graph.find(name)).collect();
        Self::find(graph, &Vec::from_iter(graph.ids().take(graph.source_count()).filter(is_zero)), Some(changed))
    }

    /// With `changed`, only among those signals and all that they lead to, and only where nothing between the sources and
    /// the alarm has state or an author's code. Such a reactor does not show now what it shows at its start.
    fn find(graph: &Graph, unset: &[SignalId], changed: Option<Vec<SignalId>>) -> Self {
        let is_alarm: Vec<_> = graph.setups.iter().map(|setup| setup.kind.name == ALARM).collect();
        if unset.is_empty() || !is_alarm.contains(&true) {
            return Self::default();
        }
        let (mut alarms, mut rests_on_unset) = (Vec::new(), vec![false; graph.source_count()]);
        unset.iter().for_each(|source| rests_on_unset[source.index()] = true);
        let mut is_affected = vec![changed.is_none(); graph.len()];
        changed.iter().flatten().for_each(|id| is_affected[id.index()] = true);
        let is_plain =
            |it: &Setup| changed.is_none() || (!it.kind.codec.is_authors() && it.is_stateless(graph.rule_set()));
        let (is_plain, mut is_known) =
            (Vec::from_iter(graph.setups.iter().map(is_plain)), vec![true; graph.source_count()]);
        graph.each_reactor(|setup, inputs| {
            let are_known = inputs.iter().all(|input| is_known[input.index()]);
            is_known.push(are_known && is_plain[setup]);
            let (at, rests) = (rests_on_unset.len(), inputs.iter().any(|input| rests_on_unset[input.index()]));
            is_affected[at] |= inputs.iter().any(|input| is_affected[input.index()]);
            alarms.extend((rests && are_known && is_affected[at] && is_alarm[setup]).then_some(SignalId(at as u32)));
            rests_on_unset.push(rests);
        });
        Self::among(graph, alarms, unset, &|source| graph.source_setup(source).unwritten(graph.name(source)))
    }

    /// They are started twice: on these values, and with an error in place of each default, to see which rest on one.
    fn among(graph: &Graph, mut alarms: Vec<SignalId>, unset: &[SignalId], value: &dyn Fn(SignalId) -> Value) -> Self {
        let real = start(graph, &alarms, value);
        alarms.retain(|alarm| real[alarm].1);
        let remedy = |source| {
            let remedy = "give it an `initial`, or `\"starts_empty\": true` so that the alarm waits for a reading";
            let cause =
                format!("it would be on before any reading, as the source {:?} starts at 0", graph.name(source));
            Value::Error(format!("{cause}: {remedy}").into())
        };
        let is_unset = |source: &SignalId| unset.binary_search(source).is_ok();
        let blind = start(graph, &alarms, &|source| if is_unset(&source) { remedy(source) } else { value(source) });
        let blamed = |alarm: SignalId| match &blind[&alarm].0 {
            Value::Error(cause) => Some((alarm, GraphError::about("reactor", graph.name(alarm), cause))),
            _ => None,
        };
        let doubted = Self { alarms: alarms.into_iter().filter_map(blamed).collect(), unset: vec![] };
        Self { unset: doubted.signals(graph).filter(is_unset).collect(), ..doubted }
    }

    fn into_result(self) -> Result<(), GraphError> {
        self.alarms.into_iter().next().map_or(Ok(()), |(_, refusal)| Err(refusal))
    }

    pub(super) fn unset(&self) -> &[SignalId] {
        &self.unset
    }

    /// The alarms and all that they rest on, rising.
    pub fn signals(&self, graph: &Graph) -> impl Iterator<Item = SignalId> {
        upstream(graph, self.alarms.iter().map(|&(alarm, _)| alarm)).into_iter()
    }

    /// Refuses one that would come on by the present states of the [signals](Self::signals), as a source has shown only its default.
    pub fn check(&self, graph: &Graph, states: &BTreeMap<SignalId, SignalState>) -> Result<(), GraphError> {
        let unwritten = |source| graph.source_setup(source).unwritten(graph.name(source));
        let has_changed =
            |source| states.get(&source).is_some_and(|it| it.outputs.last_change > 0 || it.value != unwritten(source));
        let unset = Vec::from_iter(self.unset.iter().copied().filter(|&source| !has_changed(source)));
        let value = |source| states.get(&source).map_or_else(|| unwritten(source), |it| it.value.clone());
        let is_on = |alarm: &SignalId| states.get(alarm).is_some_and(|it| it.value == Value::Bool(true));
        let alarms = self.alarms.iter().map(|&(alarm, _)| alarm).filter(|it| !unset.is_empty() && !is_on(it)).collect();
        Self::among(graph, alarms, &unset, &value).into_result()
    }
}

fn upstream(graph: &Graph, alarms: impl Iterator<Item = SignalId>) -> BTreeSet<SignalId> {
    let (mut upstream, mut stack) = (BTreeSet::new(), Vec::from_iter(alarms));
    while let Some(id) = stack.pop() {
        if upstream.insert(id) {
            stack.extend(graph.inputs(id));
        }
    }
    upstream
}

/// The first value of each reactor that leads to the alarms, and whether it is on.
fn start(
    graph: &Graph,
    alarms: &[SignalId],
    source_value: &dyn Fn(SignalId) -> Value,
) -> BTreeMap<SignalId, (Value, bool)> {
    let mut values = BTreeMap::<SignalId, (Value, bool)>::new();
    for id in upstream(graph, alarms.iter().copied()).into_iter().filter(|&id| !graph.is_source(id)) {
        let value = |&input: &SignalId| values.get(&input).map_or_else(|| source_value(input), |it| it.0.clone());
        let (inputs, mut instance): (Vec<_>, _) = (graph.inputs(id).iter().map(value).collect(), graph.instance(id));
        crate::guard::name_subject("reactor", graph.name(id));
        let value = instance.start(&inputs).clone();
        // An alarm with a delay asks to be woken.
        let is_on = value == Value::Bool(true) || instance.wake_ms().is_some();
        values.insert(id, (value, is_on));
    }
    values
}
