//! Saves messages in the cluster, or sets them aside.

use crate::Connector;
use crate::aside::Entry;
use crate::body::Body;
use crate::catalog::Catalog;
use crate::message::{Message, Place};
use crate::retry::patiently;
use crate::sole_writer::SoleWriter;
use anyhow::{Context, Result, ensure};
use std::collections::BTreeMap;
use wavefront_client::{Batch, Error};
use wavefront_graph::{Merge, Provenance, SignalId, Update, Value};

/// A batch takes no further message past this size.
const BATCH_BYTES: usize = 1 << 20;
/// Together, the two stay under the cluster's limits on a batch.
const MESSAGE_BYTES_MAX: usize = 2 << 20;
/// The most that an update takes on the wire, apart from a value of a program's own type.
const UPDATE_BYTES: usize = 48;

pub struct Ingest<'a> {
    connector: &'a Connector,
    writer: SoleWriter<'a>,
    catalog: Catalog,
    /// The sources that hold Kafka's positions, by name.
    positions: BTreeMap<String, SignalId>,
    counter: Option<SignalId>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Reading {
    pub meter: (SignalId, u64),
    pub at_ms: u64,
}

#[derive(Default)]
struct Draft {
    messages: usize,
    /// That of all its messages with times.
    provenance: Option<Provenance>,
    updates: Vec<Update>,
    aside: Vec<Entry>,
}

impl<'a> Ingest<'a> {
    /// Once this returns, no batch that an earlier process left under way can be saved, and a read shows all that were.
    /// Just before its claim and just after, it tells `settle` the `seq` that earlier processes have reached.
    pub async fn take_over(connector: &'a Connector, mut settle: impl FnMut(u64) -> Result<()>) -> Result<Self> {
        connector.config.aside_file().append(&[])?;
        let catalog = Catalog::load(&connector.client, &source_patterns(connector), &connector.kinds).await?;
        ensure!(!catalog.is_empty(), "the graph has no source for any [[in]]: {:?}", source_patterns(connector));
        let name = connector.config.identity();
        settle(patiently(async || connector.client.next_seq(&name).await).await?)?;
        let writer = SoleWriter::take_over(&connector.client, name).await?;
        settle(writer.first_seq())?;
        let mut ingest = Self { connector, writer, catalog, positions: BTreeMap::new(), counter: None };
        ingest.load_catalog().await?;
        Ok(ingest)
    }

    /// Names the sources that hold Kafka's positions, and makes sure that they are still this process's to write.
    pub async fn keep_positions(&mut self, names: impl Iterator<Item = String>) -> Result<()> {
        self.writer.check().await?;
        let positions: BTreeMap<_, _> = names.map(|name| (name, SignalId(0))).collect();
        if positions.keys().eq(self.positions.keys()) {
            // On a slow link, loading all sources for each session would take longer than the session lasts.
            return self.follow_graph().await.map(drop);
        }
        self.positions = positions;
        self.load_catalog().await
    }

    /// Saves or sets aside as many of the first messages as fit one batch, and for Kafka their positions with them.
    /// Tells how many that was.
    pub async fn save_some(&mut self, messages: &[Message]) -> Result<usize> {
        self.save_announced(messages, |_, _| Ok(())).await
    }

    /// As [`save_some`](Self::save_some), but first tells the batch's `seq` and how many messages it has.
    pub async fn save_announced(
        &mut self,
        messages: &[Message],
        announce: impl Fn(u64, usize) -> Result<()>,
    ) -> Result<usize> {
        loop {
            let draft = self.draft(messages)?;
            if !draft.aside.is_empty() {
                // A newer graph may have the source, or give it another type.
                if self.follow_graph().await? {
                    continue;
                }
                self.connector.config.aside_file().append(&draft.aside)?;
            }
            announce(self.writer.seq(), draft.messages)?;
            if self.write(draft.updates, draft.provenance.unwrap_or_default()).await? {
                return Ok(draft.messages);
            }
        }
    }

    /// For positions that have moved without a record.
    pub async fn save_positions(&mut self, moved: &[(&str, i64)]) -> Result<()> {
        loop {
            let updates = moved.iter().map(|&(name, position)| plain(self.positions[name], position)).collect();
            if moved.is_empty() || self.write(updates, Provenance::default()).await? {
                return Ok(());
            }
        }
    }

    pub fn graph(&self) -> u64 {
        self.catalog.graph
    }

    pub fn readings(&self, message: &Message) -> Vec<Reading> {
        let mut draft = Draft::default();
        self.add(message, &mut draft);
        draft.updates.iter().filter_map(|it| Some(Reading { meter: (it.source, it.key), at_ms: it.at_ms? })).collect()
    }

    pub fn position_name(connector: &Connector, topic: &str, partition: i32) -> String {
        format!("{}/{topic}/{partition}", connector.config.identity())
    }

    fn draft(&self, messages: &[Message]) -> Result<Draft> {
        let (mut draft, mut bytes, mut positions) = (Draft::default(), 0, BTreeMap::new());
        for message in messages {
            if draft.provenance != Some(message.provenance) && self.connector.config.is_dated(&message.topic) {
                if draft.provenance.is_some() {
                    break;
                }
                draft.provenance = Some(message.provenance);
            }
            bytes += self.add(message, &mut draft);
            draft.messages += 1;
            if let Some(Place { partition, .. }) = message.place {
                positions.insert((&message.topic, partition), message.position);
            }
            if bytes >= BATCH_BYTES {
                break;
            }
        }
        for ((topic, partition), next) in positions {
            let source = self.positions.get(&Self::position_name(self.connector, topic, partition));
            draft.updates.push(plain(*source.context("a record came from a partition that was not asked for")?, next));
        }
        let counter = self.counter.filter(|_| !draft.aside.is_empty());
        draft.updates.extend(counter.map(|counter| plain(counter, draft.aside.len() as i64)));
        Ok(draft)
    }

    /// Returns the room that the message's updates take.
    fn add(&self, message: &Message, draft: &mut Draft) -> usize {
        let (start, mut causes) = (draft.updates.len(), vec![]);
        let mut routes = self.connector.config.routes.iter().filter(|route| route.takes(&message.topic)).peekable();
        match Body::parse(&message.payload) {
            _ if routes.peek().is_none() => causes.push("no [[in]] has its topic".into()),
            Err(error) => causes.push(format!("it is not JSON: {error}")),
            Ok(body) => routes.for_each(|route| {
                route.read(message, &body, &self.catalog, |outcome| match outcome {
                    Ok(update) => draft.updates.push(update),
                    Err(cause) => causes.push(format!("{cause:#}")),
                });
            }),
        }
        let size =
            |update: &Update| UPDATE_BYTES + if let Some(Value::Json(text)) = &update.value { text.len() } else { 0 };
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

    /// False if the updates must be drafted anew, for another graph.
    async fn write(&mut self, updates: Vec<Update>, provenance: Provenance) -> Result<bool> {
        let batch = Batch::of_updates(self.catalog.graph, updates.into_iter());
        let Err(error) = self.writer.write(batch.with_provenance(provenance)).await else {
            return Ok(true);
        };
        self.writer.check().await?;
        // Any other error leaves open whether the batch is saved, which only the next start can find out.
        ensure!(
            matches!(error, Error::Rejected(_)) && self.follow_graph().await?,
            "the cluster refused a batch: {error}"
        );
        Ok(false)
    }

    /// Tells whether the graph had changed.
    pub async fn follow_graph(&mut self) -> Result<bool> {
        let known = self.catalog.graph;
        if !self.catalog.is_current(&self.connector.client).await {
            self.load_catalog().await?;
        }
        Ok(self.catalog.graph != known)
    }

    async fn load_catalog(&mut self) -> Result<()> {
        let Connector { client, config, kinds, .. } = self.connector;
        let mut patterns = source_patterns(self.connector);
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

fn source_patterns(connector: &Connector) -> Vec<String> {
    connector.config.routes.iter().map(|route| route.source.with("*")).collect()
}

fn plain(source: SignalId, value: i64) -> Update {
    Update::new(source, 0, Value::Int(value))
}
