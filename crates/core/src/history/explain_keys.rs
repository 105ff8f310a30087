//! What an explanation shows of signals with `per`.

use super::playback::Evaluator;
use std::collections::{BTreeMap, BTreeSet};
use wavefront_graph::{Graph, KeyDelta, KeyMap, SignalId, Value};

/// Of a signal of which every key may matter, as behind a group.
const KEYS_MAX: usize = 100;

pub struct ByKey<'a> {
    graph: &'a Graph,
    before: BTreeMap<SignalId, BTreeMap<u32, KeyMap<Value>>>,
    updated: BTreeSet<(SignalId, u64)>,
}

impl<'a> ByKey<'a> {
    pub fn before_wave(graph: &'a Graph, evaluator: &Evaluator) -> Self {
        let before = graph.parted_ids().map(|signal| (signal, evaluator.frozen_parts(signal))).collect();
        Self { graph, before, updated: BTreeSet::new() }
    }

    pub fn note_update(&mut self, source: SignalId, key: u64) {
        self.updated.extend(self.graph.space(source).map(|_| (source, key)));
    }

    /// Whether each key of the reactor reads that same key of the input.
    pub fn is_aligned(&self, reactor: SignalId, input: SignalId) -> bool {
        !self.graph.gathers(reactor) && self.graph.per(reactor) == self.graph.per(input)
    }

    fn before(&self, signal: SignalId, key: u64) -> Option<&Value> {
        self.before.get(&signal)?.get(&self.graph.space(signal)?.part_of(key))?.get(key)
    }

    pub fn has_changed(&self, evaluator: &Evaluator, signal: SignalId, key: u64) -> bool {
        self.before(signal, key) != evaluator.key_value(signal, key)
    }

    /// Whether the key has news, or any that it reads. Its past can change while its value stays.
    pub fn is_moved(&self, evaluator: &Evaluator, signal: SignalId, key: u64, has_news: &[bool]) -> bool {
        let (mut seen, mut unvisited) = (BTreeSet::new(), vec![signal]);
        while let Some(id) = unvisited.pop() {
            if self.updated.contains(&(id, key)) || self.has_changed(evaluator, id, key) {
                return true;
            }
            let (aligned, others): (Vec<SignalId>, Vec<SignalId>) =
                self.graph.inputs(id).iter().partition(|&&it| self.is_aligned(id, it));
            if others.iter().any(|input| has_news[input.index()] && self.graph.space(*input).is_none()) {
                return true;
            }
            unvisited.extend(aligned.into_iter().filter(|&input| seen.insert(input)));
        }
        false
    }

    /// Before the wave and after it. Without a key, they have some of the keys that changed.
    pub fn values(&self, evaluator: &Evaluator, signal: SignalId, key: Option<u64>) -> (Value, Value) {
        if let Some(key) = key {
            let shown = |value: Option<&Value>| value.cloned().unwrap_or(Value::Json("null".into()));
            return (shown(self.before(signal, key)), shown(evaluator.key_value(signal, key)));
        }
        let changed = match evaluator.value(signal) {
            Some(Value::Keys(delta)) => Vec::from_iter(delta.iter().take(KEYS_MAX)),
            _ => Vec::new(),
        };
        let before = KeyDelta::changed(changed.iter().map(|&(key, _)| (key, self.before(signal, key))));
        (Value::Keys(before), Value::Keys(KeyDelta::changed(changed.iter().map(|(key, value)| (*key, value.as_ref())))))
    }
}
