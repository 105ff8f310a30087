//! The present value of a `lookup`. As a price it is worked out from the facts, with no help from here.

use crate::engine::keyed::metering::value_of;
use crate::engine::keyed::{KeyedWave, Operator, Output, PartView, Reach};
use crate::types::reason::Clause;
use crate::{Data, Error, Result, SignalId, Value};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub(crate) struct KeyedLookup {
    /// What the mapping names, each with a key for which it does. It is made when it is first needed.
    named: Option<BTreeSet<(u64, u64)>>,
    /// Of the open wave, by part: the keys for which what is named has changed.
    due: BTreeMap<u32, Vec<u64>>,
}

fn target(mapped: Option<&Value>) -> Option<u64> {
    if let Some(&Value::Int(int)) = mapped { int.try_into().ok() } else { None }
}

/// The mapping, and what it can name.
fn inputs(wave: KeyedWave<'_>) -> (SignalId, &[SignalId]) {
    let (&mapping, choices) = wave.graph().inputs(wave.facts.reactor()).split_first().expect("it has a mapping");
    (mapping, choices)
}

/// The numbers or the keys whose values the open wave has changed.
fn changed_targets(wave: KeyedWave, choices: &[SignalId]) -> Vec<u64> {
    if wave.graph().space(choices[0]).is_some() {
        let parts = wave.touched(choices[0]).iter().map(|&index| wave.part(index));
        return parts.flat_map(|part| &part.news(choices[0]).changed).map(|&(key, _)| key).collect();
    }
    let has_changed = |&(_, &id): &(u64, &SignalId)| wave.facts.value(id) != wave.facts.previous(id);
    (0..).zip(choices).filter(has_changed).map(|(nth, _)| nth).collect()
}

fn looked_up(wave: KeyedWave, choices: &[SignalId], mapped: &Value) -> Result<Value> {
    let (graph, to) = (wave.graph(), target(Some(mapped)).ok_or_else(|| Error::new("its mapping names nothing"))?);
    let value = match (graph.space(choices[0]), usize::try_from(to).ok().and_then(|nth| choices.get(nth))) {
        (Some(space), _) => value_of(wave.part(space.part_of(to)), choices[0], to).into_owned(),
        (None, Some(&id)) => wave.facts.value(id).clone(),
        (None, None) => {
            return Err(Error::new(format!("{}, but the last is {}", Clause::Unmapped(to), choices.len() - 1)));
        }
    };
    Ok(typed(wave, value))
}

/// An input's value in the type of the reactor that runs.
pub(super) fn typed(wave: KeyedWave, value: Value) -> Value {
    match wave.graph().value_type(wave.facts.reactor()) {
        own if own == f64::TYPE => f64::from_value(&value).map_or(value, Value::Float),
        own if own == i64::TYPE => i64::from_value(&value).map_or(value, Value::Int),
        _ => value,
    }
}

impl Operator for KeyedLookup {
    type State = ();

    fn begin(&mut self, wave: KeyedWave) -> Reach {
        let ((mapping, choices), graph) = (inputs(wave), wave.graph());
        if let Some(named) = &mut self.named {
            for part in wave.touched(mapping).iter().map(|&index| wave.part(index)) {
                for &(key, ref before) in &part.news(mapping).changed {
                    target(before.as_ref()).map(|to| named.remove(&(to, key)));
                    named.extend(target(part.values(mapping).get(key)).map(|to| (to, key)));
                }
            }
        }
        self.due.clear();
        let space = graph.space(mapping).expect("a mapping has keys");
        for to in changed_targets(wave, choices).into_iter().take_while(|_| !wave.facts.is_edit_wave()) {
            let named = self.named.get_or_insert_with(|| {
                let all = wave.held(mapping).flat_map(|part| part.values(mapping).unordered());
                all.filter_map(|(key, mapped)| Some((target(Some(mapped))?, key))).collect()
            });
            for &(_, key) in named.range((to, 0)..=(to, u64::MAX)) {
                self.due.entry(space.part_of(key)).or_default().push(key);
            }
        }
        Reach::Parts(self.due.keys().copied().collect())
    }

    fn run(&mut self, (): &mut (), part: PartView, out: &mut Output) {
        let (wave, (mapping, choices)) = (part.wave, inputs(part.wave));
        let (mapped, mut keys) = (part.values(mapping), self.due.remove(&part.index).unwrap_or_default());
        keys.extend(part.news(mapping).changed.iter().map(|&(key, _)| key));
        keys.extend([mapped, out.shown].into_iter().flat_map(|it| it.keys_if(wave.facts.is_edit_wave())));
        let (name, mut last) = (wave.graph().name(wave.facts.reactor()), None::<(&Value, Value)>);
        for key in keys {
            let value = mapped.get(key).map(|to| {
                last.take_if(|(known, _)| *known != to);
                let find = || (to, looked_up(wave, choices, to).unwrap_or_else(|error| error.into_value(name)));
                last.get_or_insert_with(find).1.clone()
            });
            out.set(key, value);
        }
    }

    fn has_moved(&self, part: PartView, key: u64) -> bool {
        let (wave, (mapping, choices)) = (part.wave, inputs(part.wave));
        let has_moved = |to: u64| match wave.graph().space(choices[0]) {
            Some(space) => wave.part(space.part_of(to)).has_moved(choices[0], to),
            None => choices.get(to as usize).is_some_and(|&choice| part.has_input_moved(choice, key)),
        };
        part.has_moved(mapping, key) || target(part.values(mapping).get(key)).is_some_and(has_moved)
    }
}
