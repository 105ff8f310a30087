//! Refuses an alarm that takes the lack of a reading for a reading of 0.

use crate::{Graph, GraphError, SignalId, Value};
use std::collections::{BTreeMap, BTreeSet};

/// `unset` holds the sources that leave out `initial`, rising.
pub(super) fn check(graph: &Graph, unset: &[SignalId]) -> Result<(), GraphError> {
    let is_alarm: Vec<_> = graph.setups.iter().map(|setup| setup.kind.name == "threshold").collect();
    if unset.is_empty() || !is_alarm.contains(&true) {
        return Ok(());
    }
    let (mut alarms, mut rests_on_unset) = (Vec::new(), vec![false; graph.source_count()]);
    unset.iter().for_each(|source| rests_on_unset[source.index()] = true);
    graph.each_reactor(|setup, inputs| {
        let rests = inputs.iter().any(|input| rests_on_unset[input.index()]);
        alarms.extend((rests && is_alarm[setup]).then_some(SignalId(rests_on_unset.len() as u32)));
        rests_on_unset.push(rests);
    });
    let (mut upstream, mut stack) = (BTreeSet::new(), alarms.clone());
    while let Some(id) = stack.pop() {
        if !graph.is_source(id) && upstream.insert(id) {
            stack.extend(graph.inputs(id));
        }
    }
    // The start is run twice: as it is, and with an error in place of each default, to see which alarms rest on one.
    let start = |source_value: &dyn Fn(SignalId) -> Value| {
        let mut values = BTreeMap::<SignalId, (Value, bool)>::new();
        for &id in &upstream {
            let value = |&input: &SignalId| values.get(&input).map_or_else(|| source_value(input), |it| it.0.clone());
            let (inputs, mut instance): (Vec<_>, _) =
                (graph.inputs(id).iter().map(value).collect(), graph.instance(id));
            crate::guard::name_subject("reactor", graph.name(id));
            let value = instance.start(&inputs).clone();
            // An alarm with a delay asks to be woken.
            let is_on = value == Value::Bool(true) || instance.wake_ms().is_some();
            values.insert(id, (value, is_on));
        }
        values
    };
    let unwritten = |source| graph.source_setup(source).unwritten(graph.name(source));
    let real = start(&unwritten);
    alarms.retain(|alarm| real[alarm].1);
    if alarms.is_empty() {
        return Ok(());
    }
    let remedy = |source| {
        let remedy = "give it an `initial`, or `\"starts_empty\": true` so that the alarm waits for a reading";
        let cause = format!("it would be on before any reading, as the source {:?} starts at 0", graph.name(source));
        Value::Error(format!("{cause}: {remedy}").into())
    };
    let blind = start(&|source| if unset.binary_search(&source).is_ok() { remedy(source) } else { unwritten(source) });
    alarms.iter().try_for_each(|alarm| match &blind[alarm].0 {
        Value::Error(cause) => Err(GraphError::about("reactor", graph.name(*alarm), cause)),
        _ => Ok(()),
    })
}
