//! The sources that a connector may write, in one graph.

use crate::names::Names;
use crate::retry::patiently;
use anyhow::{Result, anyhow};
use std::collections::{BTreeSet, HashMap};
use wavefront_client::{Batch, Client, Error, Joiner, SignalInfo};
use wavefront_graph::{Kinds, Merge, SignalId, Update, Value};

pub struct Catalog {
    pub graph: u64,
    /// The cluster's.
    version: u32,
    sources: HashMap<SignalId, SignalInfo>,
    ids: HashMap<String, SignalId>,
    /// The keyed sources that take readings.
    metered: BTreeSet<SignalId>,
    kinds: Kinds,
    pub names: Names,
}

impl Catalog {
    pub fn of(signals: Vec<SignalInfo>, graph: u64, kinds: Kinds) -> Self {
        let version = version_of(&signals);
        let metered = signals.iter().filter(|it| it.per.is_some() && it.merge == Some(Merge::Last));
        let metered = metered.map(|source| source.id).collect();
        let sources: HashMap<_, _> =
            signals.into_iter().filter(|it| it.is_source && !it.keeps_names).map(|it| (it.id, it)).collect();
        let ids = sources.values().map(|source| (source.name.clone(), source.id)).collect();
        Self { graph, version, sources, ids, metered, kinds, names: Names::default() }
    }

    /// Of sources with these names, types and merges, numbered in turn.
    #[cfg(test)]
    pub fn with(sources: &[(&str, &str, Merge)], graph: u64) -> Self {
        let signals = (0..).zip(sources).map(|(id, &(name, value_type, merge))| SignalInfo {
            is_mapping: Some(name == "plan"),
            born_in: 0,
            naming: Default::default(),
            keeps_names: false,
            holds_keys: name == "plan",
            is_price: false,
            version: 0,
            takes_estimates: merge != Merge::Sum,
            per: None,
            id: SignalId(id),
            name: name.into(),
            value_type: value_type.into(),
            is_source: true,
            merge: Some(merge),
        });
        static KINDS: std::sync::LazyLock<Kinds> = std::sync::LazyLock::new(Kinds::standard);
        Self::of(signals.collect(), graph, KINDS.clone())
    }

    pub async fn load(client: &Client, patterns: &[String], kinds: &Kinds) -> Result<Self> {
        let patterns: Vec<_> = patterns.iter().map(String::as_str).collect();
        if let Some((signals, graph)) = resolve(client, &patterns).await? {
            return Ok(Self::of(signals, graph, kinds.clone()));
        }
        loop {
            let (mut signals, mut graphs) = (vec![], BTreeSet::new());
            for pattern in &patterns {
                let Some((found, graph)) = resolve(client, &[pattern]).await? else {
                    tracing::warn!(event = "no_source", pattern, "the graph has no such source");
                    continue;
                };
                signals.extend(found);
                graphs.insert(graph);
            }
            if graphs.len() <= 1 {
                return Ok(Self::of(signals, graphs.pop_first().unwrap_or_default(), kinds.clone()));
            }
        }
    }

    pub fn is_empty(&self) -> bool {
        self.ids.is_empty()
    }

    /// It changes with anything by which a message is read: an edit, and a raise, which keeps the graph's id.
    pub fn edition(&self) -> (u64, u32) {
        (self.graph, self.version)
    }

    /// Asks for one name only, since a meter that stays unknown brings this about in every batch.
    pub async fn is_current(&self, client: &Client) -> bool {
        let Some(name) = self.ids.keys().next() else { return false };
        matches!(resolve(client, &[name]).await, Ok(Some((signals, graph))) if (graph, version_of(&signals)) == self.edition())
    }

    pub fn find(&self, name: &str) -> Result<&SignalInfo> {
        self.ids.get(name).map(|id| &self.sources[id]).ok_or_else(|| unknown(name))
    }

    /// It is refused if an edit comes first by which its messages would be read otherwise.
    pub fn batch(&self, updates: Vec<Update>) -> Batch {
        Batch::of_updates(self.graph, self.joined(updates)).relying_on(|id| self.sources.get(&id))
    }

    /// Makes series of each key's readings. In a keyed source, the order of different keys has no meaning.
    pub fn joined(&self, updates: Vec<Update>) -> impl Iterator<Item = Update> + use<> {
        let (mut joiner, mut metered) = (Joiner::default(), vec![]);
        for update in updates {
            if self.metered.contains(&update.source) { metered.push(update) } else { joiner.push_single(update) }
        }
        metered.sort_by_key(|update| (update.source, update.key));
        metered.into_iter().for_each(|update| joiner.push(update));
        joiner.finish()
    }

    /// Takes a source out of the messages' reach.
    pub fn reserve(&mut self, name: &str) -> Result<SignalInfo> {
        self.ids.remove(name).map(|id| self.sources[&id].clone()).ok_or_else(|| unknown(name))
    }

    pub fn admit(&self, source: &SignalInfo, value: Value) -> Result<Value> {
        self.kinds.admit(&source.value_type, value).map_err(|cause| anyhow!("the source {:?}: {cause}", source.name))
    }
}

/// The oldest, if they were told at different times.
fn version_of(signals: &[SignalInfo]) -> u32 {
    signals.iter().map(|signal| signal.version).min().unwrap_or(0)
}

/// None if one of the patterns matches nothing.
async fn resolve(client: &Client, patterns: &[&str]) -> Result<Option<(Vec<SignalInfo>, u64)>> {
    match patiently(async || client.signals(patterns).await).await {
        Err(Error::Invalid(_)) => Ok(None),
        outcome => Ok(Some(outcome?)),
    }
}

fn unknown(name: &str) -> anyhow::Error {
    anyhow!("the graph has no source {name:?}")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_raise_outdates_a_catalog_of_the_same_graph() {
        let source = Catalog::with(&[("wh", "int", Merge::Last)], 7).find("wh").unwrap().clone();
        let at = |version| Catalog::of(vec![SignalInfo { version, ..source.clone() }], 7, Kinds::standard()).edition();
        assert!(at(6) == at(6) && at(6) != at(7));
    }
}
