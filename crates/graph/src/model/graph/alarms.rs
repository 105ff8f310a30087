//! What alarms rest on. One that takes the lack of a reading for a reading of 0 is refused.

use super::Setup;
use crate::model::kinds::Port;
use crate::types::reason::{Diagnosis, Reason};
use crate::{ChangePlan, Data, Graph, GraphError, Merge, SignalId, SignalState, Value};
use std::collections::{BTreeMap, BTreeSet};

/// Alarms that may be on at a graph's start because of sources that may have left out `initial`.
#[derive(Default)]
pub struct Doubted {
    /// All three are rising.
    alarms: Vec<SignalId>,
    unset: Vec<SignalId>,
    /// What they rest on that the change touches or leads to.
    affected: Vec<SignalId>,
    limits: super::unset_limits::UnsetLimits,
}

/// What alarms take of a signal.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum AlarmNeed {
    Nothing,
    /// That of its amounts, which is the same in any order.
    Sum,
    Value,
    /// With their times, as `fresh_sum` and `rate` do.
    Updates,
}

/// Gives the value of a reactor that is not to be started, from those of its inputs.
type KeptValue<'a> = &'a dyn Fn(SignalId, &[Value]) -> Option<Value>;

/// `unset` holds the sources that leave out `initial`, rising.
pub(super) fn check(graph: &Graph, unset: &[SignalId]) -> Result<(), GraphError> {
    let (alarms, _) = resting_on(graph, unset, None);
    refuse(blamed(graph, alarms, unset, &|source| unwritten(graph, source), &|_, _| None))
}

impl Graph {
    /// By source, whether an alarm, which is any reactor of bools, goes by its newest readings. One that reads only
    /// their running total does not.
    #[doc(hidden)]
    pub fn sources_under_alarms(&self) -> Vec<bool> {
        let mut needs = vec![AlarmNeed::Nothing; self.len()];
        self.each_reactor_backwards(|id, setup, inputs| {
            let own = if setup.kind.output == bool::TYPE { AlarmNeed::Value } else { needs[id.index()] };
            for (input, port) in inputs.iter().zip(setup.kind.ports_for(inputs.len()).into_iter().flatten()) {
                let need = match own {
                    AlarmNeed::Nothing => own,
                    AlarmNeed::Sum | AlarmNeed::Value if port.reads_value && !port.reads_each_update => {
                        AlarmNeed::Value
                    }
                    AlarmNeed::Sum | AlarmNeed::Value if self.is_total(id) && !port.reads_value => AlarmNeed::Sum,
                    _ => AlarmNeed::Updates,
                };
                needs[input.index()] = need.max(needs[input.index()]);
            }
        });
        needs[..self.source_count()].iter().map(|&need| need >= AlarmNeed::Value).collect()
    }

    /// By source, whether it reaches a period whose days do not begin at midnight.
    #[doc(hidden)]
    pub fn sources_of_shifted_days(&self) -> Vec<bool> {
        let is_shifted = |setup: &&Setup| {
            let start = || serde_json::from_str::<serde_json::Value>(&setup.params).ok()?.get("day_from").cloned();
            setup.kind.traits.dated_params.contains(&"day_from")
                && start().is_some_and(|it| it.is_string() && it != "00:00")
        };
        let mut reaches = vec![false; self.len()];
        let shifted = Vec::from_iter(self.setups.iter().filter(is_shifted));
        if !shifted.is_empty() {
            self.each_reactor_backwards(|id, setup, inputs| {
                if reaches[id.index()] || shifted.iter().any(|&it| std::ptr::eq(it, setup)) {
                    inputs.iter().for_each(|input| reaches[input.index()] = true);
                }
            });
        }
        reaches.truncate(self.source_count());
        reaches
    }

    /// By source, whether it adds up its updates, or has a reader of more than its value.
    #[doc(hidden)]
    pub fn counted_sources(&self) -> Vec<bool> {
        let mut counts = Vec::from_iter(self.ids().take(self.source_count()).map(|id| self.merge(id) == Merge::Sum));
        self.each_reactor_backwards(|_, setup, inputs| {
            let ported = inputs.iter().zip(setup.kind.ports_for(inputs.len()).into_iter().flatten());
            for (input, port) in ported.filter(|(input, _)| self.is_source(**input)) {
                counts[input.index()] |= port.reads_each_update || !port.reads_value;
            }
        });
        counts
    }
}

impl Doubted {
    /// Those that a change affects. A stored graph does not tell which zeros were stated, so all count that it does not list.
    /// `unstated` has the sources that it lists without an `initial`, rising.
    pub(super) fn after(
        graph: &Graph,
        plan: &ChangePlan,
        is_listed: impl Fn(SignalId) -> bool,
        unstated: &[SignalId],
    ) -> Self {
        if !graph.setups.iter().any(|setup| setup.kind.traits.is_alarm) {
            return Self::default();
        }
        let is_zero =
            |&source: &SignalId| graph.starts_at_zero(source) && graph.space(source).is_none() && !is_listed(source);
        let ChangePlan { added, replaced, migrated, rewired, retuned, .. } = plan;
        let changed = [added, replaced, migrated, rewired, retuned].into_iter().flatten();
        let changed = Vec::from_iter(changed.filter_map(|name| graph.find(name)));
        let is_new = |source| added.iter().chain(replaced).any(|name| name == graph.name(source));
        let is_unstated =
            |source| unstated.binary_search(&source).is_ok() && (graph.space(source).is_none() || is_new(source));
        let limits =
            super::unset_limits::UnsetLimits::after(graph, &changed, |source| is_zero(&source) || is_unstated(source));
        let mut unset = Vec::from_iter(graph.ids().take(graph.source_count()).filter(is_zero));
        let (alarms, is_affected) = resting_on(graph, &unset, Some(changed));
        // An author's code runs only on the leader, which knows what is in quarantine.
        let mut has_own_code = vec![false; graph.source_count()];
        graph.each_reactor(|setup, inputs| {
            let is_own = graph.setups[setup].kind.codec.is_authors();
            has_own_code.push(is_own || inputs.iter().any(|input| has_own_code[input.index()]));
        });
        let (mut alarms, standard): (Vec<_>, _) = alarms.into_iter().partition(|alarm| has_own_code[alarm.index()]);
        let blamed = blamed(graph, standard, &unset, &|source| unwritten(graph, source), &|_, _| None);
        alarms.extend(blamed.into_iter().map(|(alarm, _)| alarm));
        alarms.sort_unstable();
        let signals = upstream(graph, alarms.iter().copied());
        unset.retain(|source| signals.contains(source));
        Self { alarms, unset, affected: signals.into_iter().filter(|id| is_affected[id.index()]).collect(), limits }
    }

    pub(super) fn unset(&self) -> impl Iterator<Item = SignalId> {
        self.unset.iter().chain(&self.limits.sources).copied()
    }

    /// The alarms and all that they rest on, rising.
    pub fn signals(&self, graph: &Graph) -> impl Iterator<Item = SignalId> {
        let mut signals = upstream(graph, self.alarms.iter().copied());
        signals.extend(self.limits.signals(graph));
        signals.into_iter()
    }

    /// Refuses one that would come on by the present states of the [signals](Self::signals), as a source has shown only its default.
    pub fn check(&self, graph: &Graph, states: &BTreeMap<SignalId, SignalState>) -> Result<(), GraphError> {
        let unwritten = |source| unwritten(graph, source);
        let has_changed =
            |source| states.get(&source).is_some_and(|it| it.outputs.last_change > 0 || it.value != unwritten(source));
        let unset = Vec::from_iter(self.unset.iter().copied().filter(|&source| !has_changed(source)));
        let value = |source| states.get(&source).map_or_else(|| unwritten(source), |it| it.value.clone());
        let is_on = |alarm: &SignalId| states.get(alarm).is_some_and(|it| it.value == Value::Bool(true));
        let alarms = self.alarms.iter().copied().filter(|it| !unset.is_empty() && !is_on(it)).collect();
        let shown = |id| states.get(&id).map(|it| &it.value);
        let failed = |id| shown(id).filter(|it| it.is_error() && graph.has_own_kind(id)).cloned();
        let is_resting = followers(graph, &unset, |_, port| port.reads_value);
        // One with state or an author's code does not show now what it shows at its start.
        let kept = |id: SignalId, inputs: &[Value]| {
            let is_stateless = graph.setup(id).is_pure();
            let may_jump = self.affected.binary_search(&id).is_ok() && (is_stateless || is_resting[id.index()]);
            if may_jump || self.alarms.binary_search(&id).is_ok() || (is_stateless && !graph.has_own_kind(id)) {
                return failed(id);
            }
            let is_blind = |input: &&Value| Diagnosis::of(input).is(Reason::Unset);
            let read = graph.ported(id).zip(inputs).filter(|((_, port), _)| port.reads_value);
            shown(id).map(|shown| read.map(|(_, input)| input).find(is_blind).unwrap_or(shown).clone())
        };
        let alarms = blamed(graph, alarms, &unset, &value, &kept).into_iter().map(|(alarm, _)| alarm).collect();
        // One that is off at the start is on for what it has read, unless it compares that with a default.
        refuse(blamed(graph, alarms, &unset, &unwritten, &|id, _| failed(id)))?;
        self.limits.check(graph, states, value, |source| !has_changed(source))
    }
}

fn unwritten(graph: &Graph, source: SignalId) -> Value {
    graph.source_setup(source).unwritten(graph.name(source))
}

/// By id, whether a signal is one of these sources, or has such a signal as an input that it `follows`.
fn followers(graph: &Graph, sources: &[SignalId], follows: impl Fn(SignalId, &Port) -> bool) -> Vec<bool> {
    let mut is_reader = vec![false; graph.len()];
    sources.iter().for_each(|source| is_reader[source.index()] = true);
    for id in graph.ids().skip(graph.source_count()) {
        is_reader[id.index()] = graph.ported(id).any(|(input, port)| is_reader[input.index()] && follows(input, port));
    }
    is_reader
}

/// The alarms that rest on the values of these sources, and by id whether a signal is `changed` or follows from one that
/// is. With `changed`, only such alarms.
fn resting_on(graph: &Graph, unset: &[SignalId], changed: Option<Vec<SignalId>>) -> (Vec<SignalId>, Vec<bool>) {
    let is_alarm: Vec<_> = graph.setups.iter().map(|setup| setup.kind.traits.is_alarm).collect();
    let mut is_affected = vec![changed.is_none(); graph.len()];
    if unset.is_empty() || !is_alarm.contains(&true) {
        return (Vec::new(), is_affected);
    }
    changed.iter().flatten().for_each(|id| is_affected[id.index()] = true);
    let rests = followers(graph, unset, |input, port| port.reads_value || !graph.is_source(input));
    let (mut alarms, mut at) = (Vec::new(), graph.source_count());
    graph.each_reactor(|setup, inputs| {
        is_affected[at] |= inputs.iter().any(|input| is_affected[input.index()]);
        alarms.extend((rests[at] && is_affected[at] && is_alarm[setup]).then_some(SignalId(at as u32)));
        at += 1;
    });
    (alarms, is_affected)
}

/// Those that are on because of a default, each with its refusal. They are started twice: on these values, and with an
/// error in place of each default.
fn blamed(
    graph: &Graph,
    mut alarms: Vec<SignalId>,
    unset: &[SignalId],
    value: &dyn Fn(SignalId) -> Value,
    kept: KeptValue,
) -> Vec<(SignalId, GraphError)> {
    let real = start(graph, &alarms, value, kept);
    alarms.retain(|alarm| real[alarm].1);
    let remedy = |source| {
        let cause = format!("it would be on before any reading, as the source {:?} starts at 0", graph.name(source));
        Value::Error(format!("{cause}: {}", Reason::Unset).into())
    };
    let is_unset = |source: &SignalId| unset.binary_search(source).is_ok();
    let blind = start(graph, &alarms, &|source| if is_unset(&source) { remedy(source) } else { value(source) }, kept);
    let blamed = |alarm: SignalId| match &blind[&alarm].0 {
        Value::Error(cause) => Some((alarm, GraphError::about("reactor", graph.name(alarm), cause))),
        _ => None,
    };
    alarms.into_iter().filter_map(blamed).collect()
}

fn refuse(blamed: Vec<(SignalId, GraphError)>) -> Result<(), GraphError> {
    blamed.into_iter().next().map_or(Ok(()), |(_, refusal)| Err(refusal))
}

pub(super) fn upstream(graph: &Graph, alarms: impl Iterator<Item = SignalId>) -> BTreeSet<SignalId> {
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
    kept: KeptValue,
) -> BTreeMap<SignalId, (Value, bool)> {
    let mut values = BTreeMap::<SignalId, (Value, bool)>::new();
    for id in upstream(graph, alarms.iter().copied()).into_iter().filter(|&id| !graph.is_source(id)) {
        let value = |&input: &SignalId| values.get(&input).map_or_else(|| source_value(input), |it| it.0.clone());
        let inputs = Vec::from_iter(graph.inputs(id).iter().map(value));
        values.insert(id, kept(id, &inputs).map_or_else(|| started(graph, id, &inputs), |value| (value, false)));
    }
    values
}

/// The reactor's first value on these inputs, and whether it is on.
pub(super) fn started(graph: &Graph, id: SignalId, inputs: &[Value]) -> (Value, bool) {
    let mut instance = graph.instance(id);
    crate::types::guard::name_subject("reactor", graph.name(id));
    let value = instance.start(inputs).clone();
    // An alarm with a delay asks to be woken. A model does so whatever it shows.
    let is_delayed = instance.wake_ms().is_some() && !graph.setup(id).kind.traits.is_formula;
    let is_on = value == Value::Bool(true) || is_delayed;
    (value, is_on)
}
