//! Saves messages in the cluster, or sets them aside.
//!
//! A connector has one writer, with one batch under way. Each `seq` is saved once, so it works as a compare-and-swap: a
//! batch is saved only if no other process has saved one under that name since this one last did.

use crate::Connector;
use crate::aside::Entry;
use crate::catalog::Catalog;
use crate::message::{Message, Place};
use crate::retry::patiently;
use anyhow::{Context, Result, bail, ensure};
use std::collections::BTreeMap;
use wavefront_client::{Batch, Error};
use wavefront_graph::{Merge, SignalId, Update, Value};

/// A batch takes no further message past this size.
const BATCH_BYTES: usize = 1 << 20;
/// Together, the two stay under the cluster's limits on a batch.
const MESSAGE_BYTES_MAX: usize = 2 << 20;
/// The most that an update takes on the wire, apart from a value of a program's own type.
const UPDATE_BYTES: usize = 48;
const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

pub struct Ingest<'a> {
    connector: &'a Connector,
    seq: u64,
    catalog: Catalog,
    /// The sources that hold Kafka's offsets, by name.
    positions: BTreeMap<String, SignalId>,
    counter: Option<SignalId>,
}

#[derive(Default)]
struct Draft {
    messages: usize,
    updates: Vec<Update>,
    aside: Vec<Entry>,
}

impl<'a> Ingest<'a> {
    /// Once this returns, no batch that an earlier process left under way can be saved, and a read shows all that were.
    pub async fn take_over(connector: &'a Connector, positions: impl Iterator<Item = String>) -> Result<Self> {
        connector.config.aside_file().append(&[])?;
        let positions = positions.map(|name| (name, SignalId(0))).collect();
        let catalog = Catalog::of(vec![], 0, connector.kinds.clone());
        let mut ingest = Self { connector, seq: 0, catalog, positions, counter: None };
        ingest.load_catalog().await?;
        loop {
            ingest.seq = ingest.next_seq().await?;
            match ingest.write(Batch::new()).await {
                Ok(()) => return Ok(ingest),
                Err(error) => ensure!(ingest.next_seq().await? != ingest.seq, error),
            }
        }
    }

    /// Returns once every reading is saved or set aside, and for Kafka the offsets with them.
    pub async fn save(&mut self, mut messages: &[Message]) -> Result<()> {
        while !messages.is_empty() {
            let draft = self.draft(messages)?;
            if !draft.aside.is_empty() {
                // A newer graph may have the source, or give it another type.
                if self.follow_graph().await? {
                    continue;
                }
                self.connector.config.aside_file().append(&draft.aside)?;
            }
            let Err(error) = self.write(Batch::of_updates(self.catalog.graph, draft.updates.into_iter())).await else {
                messages = &messages[draft.messages..];
                continue;
            };
            ensure!(self.next_seq().await? <= self.seq, "another connector with this `name` has taken over");
            // Any other error leaves open whether the batch is saved, which only the next start can find out.
            if !matches!(error, Error::Rejected(_)) || !self.follow_graph().await? {
                bail!("the cluster refused a batch: {error}");
            }
        }
        Ok(())
    }

    pub fn position_name(connector: &Connector, topic: &str, partition: i32) -> String {
        format!("{}/{topic}/{partition}", connector.config.identity())
    }

    fn draft(&self, messages: &[Message]) -> Result<Draft> {
        let (mut draft, mut bytes, mut offsets) = (Draft::default(), 0, BTreeMap::new());
        for message in messages {
            bytes += self.add(message, &mut draft);
            draft.messages += 1;
            if let Some(Place { partition, offset }) = message.place {
                offsets.insert((&message.topic, partition), offset + 1);
            }
            if bytes >= BATCH_BYTES {
                break;
            }
        }
        let update = |source, value| Update { source, key: 0, value: Value::Int(value), at_ms: None, revision: 0 };
        for ((topic, partition), next) in offsets {
            let source = self.positions.get(&Self::position_name(self.connector, topic, partition));
            draft.updates.push(update(*source.context("a record came from a partition that was not asked for")?, next));
        }
        let counter = self.counter.filter(|_| !draft.aside.is_empty());
        draft.updates.extend(counter.map(|counter| update(counter, draft.aside.len() as i64)));
        Ok(draft)
    }

    /// Returns the room that the message's updates take.
    fn add(&self, message: &Message, draft: &mut Draft) -> usize {
        let (start, mut causes) = (draft.updates.len(), vec![]);
        let mut routes = self.connector.config.routes.iter().filter(|route| route.takes(&message.topic)).peekable();
        match serde_json::from_slice(message.payload.strip_prefix(BYTE_ORDER_MARK).unwrap_or(&message.payload)) {
            _ if routes.peek().is_none() => causes.push("no [[in]] has its topic".into()),
            Err(error) => causes.push(format!("it is not JSON: {error}")),
            Ok(body) => routes.for_each(|route| {
                route.read(message, &body, &self.catalog, |outcome| match outcome {
                    Ok(update) => draft.updates.push(update),
                    Err(cause) => causes.push(format!("{cause:#}")),
                });
            }),
        }
        let size = |update: &Update| UPDATE_BYTES + if let Value::Json(text) = &update.value { text.len() } else { 0 };
        let mut bytes = draft.updates[start..].iter().map(size).sum();
        if bytes > MESSAGE_BYTES_MAX {
            causes = vec![format!("its {} readings are too much for one batch: split it", draft.updates.len() - start)];
            draft.updates.truncate(start);
            bytes = 0;
        }
        if !causes.is_empty() {
            draft.aside.push(Entry::new(message, causes));
        }
        bytes
    }

    async fn write(&mut self, batch: Batch) -> Result<(), Error> {
        let Connector { client, config, .. } = self.connector;
        client.named_writer(&config.identity(), self.seq).write(batch).await?;
        self.seq += 1;
        Ok(())
    }

    async fn next_seq(&self) -> Result<u64, Error> {
        patiently(async || self.connector.client.next_seq(&self.connector.config.identity()).await).await
    }

    /// Tells whether the graph had changed.
    async fn follow_graph(&mut self) -> Result<bool> {
        let known = self.catalog.graph;
        if !self.catalog.is_current(&self.connector.client).await {
            self.load_catalog().await?;
        }
        Ok(self.catalog.graph != known)
    }

    async fn load_catalog(&mut self) -> Result<()> {
        let Connector { client, config, kinds, .. } = self.connector;
        let mut patterns: Vec<_> = config.routes.iter().map(|route| route.source.with("*")).collect();
        patterns.extend(config.set_aside_counter.clone());
        patterns.extend(self.positions.first_key_value().map(|_| format!("{}/*", config.identity())));
        self.catalog = Catalog::load(client, &patterns, kinds).await?;
        let mut reserve = |name: &str, merge: Merge| {
            let source = self.catalog.reserve(name)?;
            let is_fit = source.value_type == "int" && source.merge == Some(merge);
            ensure!(
                is_fit,
                "the source {name:?} must be an int with the merge `{}`",
                format!("{merge:?}").to_lowercase()
            );
            Ok(source.id)
        };
        for (name, id) in &mut self.positions {
            *id = reserve(name, Merge::Last)?;
        }
        self.counter = config.set_aside_counter.as_ref().map(|name| reserve(name, Merge::Sum)).transpose()?;
        Ok(())
    }
}
