//! Tells a source's new readings from resends and revisions, holds early ones, and sets aside what cannot count.

use std::collections::BTreeMap;
use wavefront_graph::limits::DUE_LEAD_MS;
use wavefront_graph::{Change, Graph, Merge, Reading, SignalId, Update, Value};

#[derive(Default)]
pub struct Known {
    keys: BTreeMap<u64, Key>,
    /// By time and key, every update as it came.
    held: BTreeMap<(u64, u64), Vec<Update>>,
    pub set_aside: u64,
}

#[derive(Default)]
struct Key {
    /// The revision and the value of each time.
    readings: BTreeMap<u64, (u64, Value)>,
    /// Earlier times are forgotten.
    final_ms: u64,
}

impl Known {
    pub fn is_holding(&self) -> bool {
        !self.held.is_empty()
    }

    /// The key, the time and the value of each.
    pub fn readings(&self) -> impl Iterator<Item = (u64, u64, &Value)> {
        self.keys.iter().flat_map(|(&key, of)| of.readings.iter().map(move |(&at_ms, (_, value))| (key, at_ms, value)))
    }

    pub fn write(&mut self, graph: &Graph, update: &Update, clock_ms: u64) -> Option<Change<Value>> {
        let (at_ms, source) = (update.at_ms?, update.source);
        let lead_ms = at_ms.saturating_sub(clock_ms);
        if lead_ms <= DUE_LEAD_MS {
            let has_identity = graph.merge(source) != Merge::Sum;
            let earlier = has_identity.then(|| self.held.remove(&(at_ms, update.key))).flatten().unwrap_or_default();
            return self.take(graph, source, standing(earlier.iter().chain([update])));
        }
        if lead_ms > graph.options(source).ahead_ms || self.is_forgotten(update.key, at_ms) {
            self.set_aside += 1;
        } else {
            self.held.entry((at_ms, update.key)).or_default().push(update.clone());
        }
        None
    }

    pub fn release(&mut self, graph: &Graph, source: SignalId, clock_ms: u64) -> Vec<Change<Value>> {
        let later = self.held.split_off(&(clock_ms + 1, 0));
        let mut changes = Vec::new();
        for updates in std::mem::replace(&mut self.held, later).into_values() {
            match graph.merge(source) {
                Merge::Sum => changes.extend(updates.iter().filter_map(|event| self.take(graph, source, event))),
                _ => changes.extend(self.take(graph, source, standing(&updates))),
            }
        }
        changes
    }

    fn is_forgotten(&self, key: u64, at_ms: u64) -> bool {
        self.keys.get(&key).is_some_and(|key| at_ms < key.final_ms)
    }

    fn take(&mut self, graph: &Graph, source: SignalId, update: &Update) -> Option<Change<Value>> {
        let (at_ms, value) = (update.at_ms?, update.value.clone()?);
        let change = Change::from(Reading { value: value.clone(), key: update.key, at_ms: Some(at_ms) });
        if graph.merge(source) == Merge::Sum {
            return Some(change);
        }
        if self.is_forgotten(update.key, at_ms) {
            self.set_aside += 1;
            return None;
        }
        let key = self.keys.entry(update.key).or_default();
        if key.readings.get(&at_ms).is_some_and(|(revision, _)| *revision > update.revision) {
            return None;
        }
        let old = key.readings.insert(at_ms, (update.revision, value)).map(|(_, old)| old);
        while old.is_none() && key.readings.len() > graph.remember(source) as usize {
            key.final_ms = key.readings.pop_first()?.0 + 1;
        }
        (old != change.new).then_some(Change { old, final_ms: key.final_ms, ..change })
    }
}

/// Of updates for one reading, the last with the highest revision.
fn standing<'a>(updates: impl IntoIterator<Item = &'a Update>) -> &'a Update {
    updates.into_iter().max_by_key(|update| update.revision).expect("there is an update")
}
