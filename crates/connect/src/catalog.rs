//! The sources that a connector may write, in one graph.

use anyhow::{Result, anyhow};
use std::collections::HashMap;
use wavefront_client::{Client, SignalInfo};
use wavefront_graph::{Kinds, Value};

pub struct Catalog {
    pub graph: u64,
    sources: HashMap<String, SignalInfo>,
    kinds: Kinds,
}

impl Catalog {
    pub fn of(signals: Vec<SignalInfo>, graph: u64, kinds: Kinds) -> Self {
        let sources = signals.into_iter().filter(|signal| signal.is_source);
        Self { graph, sources: sources.map(|source| (source.name.clone(), source)).collect(), kinds }
    }

    pub async fn load(client: &Client, patterns: &[String], kinds: &Kinds) -> Result<Self> {
        let patterns: Vec<_> = patterns.iter().map(String::as_str).collect();
        let (signals, graph) = crate::retry::patiently(async || client.signals(&patterns).await).await?;
        Ok(Self::of(signals, graph, kinds.clone()))
    }

    /// Asks for one name only, since a meter that stays unknown brings this about in every batch.
    pub async fn is_current(&self, client: &Client) -> bool {
        let Some(name) = self.sources.keys().next() else { return false };
        let answer = crate::retry::patiently(async || client.signals(&[name]).await).await;
        answer.is_ok_and(|(_, graph)| graph == self.graph)
    }

    pub fn find(&self, name: &str) -> Result<&SignalInfo> {
        self.sources.get(name).ok_or_else(|| unknown(name))
    }

    /// Takes a source out of the messages' reach.
    pub fn reserve(&mut self, name: &str) -> Result<SignalInfo> {
        self.sources.remove(name).ok_or_else(|| unknown(name))
    }

    /// The cluster would refuse a whole batch for one bad value.
    pub fn admit(&self, source: &SignalInfo, value: Value) -> Result<Value> {
        self.kinds.admit(&source.value_type, value).map_err(|cause| anyhow!("the source {:?}: {cause}", source.name))
    }
}

fn unknown(name: &str) -> anyhow::Error {
    anyhow!("the graph has no source {name:?}")
}
