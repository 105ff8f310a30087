//! Saves an input's batches in the cluster, after it has listed what they leave out.

use crate::Connector;
use crate::aside::Entry;
use crate::catalog::Catalog;
use crate::row::{Row, UPDATE_BYTES};
use crate::sole_writer::SoleWriter;
use anyhow::{Result, ensure};
use std::collections::BTreeMap;
use wavefront_graph::{Merge, Sender, SignalId, Update, Value};

/// A batch takes nothing further past this size.
pub const BATCH_BYTES: usize = 1 << 20;
/// Of one batch whose graph is found in force. An edit may have come between, and been undone since.
const REFUSALS_MAX: u32 = 16;

pub struct Ingest<'a> {
    connector: &'a Connector,
    pub writer: SoleWriter<'a>,
    pub catalog: Catalog,
    /// The sources that hold Kafka's offsets, by name.
    offsets: BTreeMap<String, SignalId>,
    counter: Option<SignalId>,
}

/// A batch, for the catalog's graph.
#[derive(Default)]
pub struct Draft {
    pub sender: Sender,
    pub updates: Vec<Update>,
    pub aside: Vec<Entry>,
    /// What the `set_aside_counter` gets.
    pub unusable: i64,
    /// New values for the sources that hold Kafka's offsets.
    pub offsets: Vec<(String, i64)>,
    pub note: Option<Vec<u8>>,
}

impl<'a> Ingest<'a> {
    /// Once this returns, no batch that an earlier process left under way can be saved, and a read shows all that were.
    pub async fn take_over(connector: &'a Connector) -> Result<Self> {
        connector.config.aside_file().append(&[])?;
        let catalog = Catalog::load(&connector.client, &source_patterns(connector), &connector.kinds).await?;
        ensure!(!catalog.is_empty(), "the graph has no source for any [[in]]: {:?}", source_patterns(connector));
        for route in &connector.config.routes {
            catalog.find(&route.source.with("*")).map_or(Ok(()), |source| route.check_key_for(source))?;
        }
        let writer = SoleWriter::take_over(&connector.client, connector.config.identity()).await?;
        let mut ingest = Self { connector, writer, catalog, offsets: BTreeMap::new(), counter: None };
        ingest.load_catalog().await?;
        Ok(ingest)
    }

    /// Names the sources that hold Kafka's offsets.
    pub async fn keep_offsets(&mut self, names: impl Iterator<Item = String>) -> Result<()> {
        self.offsets = names.map(|name| (name, SignalId(0))).collect();
        self.load_catalog().await
    }

    /// False if nothing was saved, and the batch must be drafted anew for another graph, or without a name that is taken.
    pub async fn save(&mut self, Draft { sender, mut updates, aside, unusable, offsets, note }: Draft) -> Result<bool> {
        match self.catalog.names.save(&self.connector.client).await {
            Ok(true) => {}
            Ok(false) => return Ok(false),
            Err(_) if self.follow_graph().await? => return Ok(false),
            Err(error) => return Err(error.into()),
        }
        if !aside.is_empty() {
            // A newer graph may have the source, or give it another type.
            if self.follow_graph().await? {
                return Ok(false);
            }
            self.connector.config.aside_file().append(&aside)?;
        }
        updates.extend(offsets.iter().map(|(name, value)| plain(self.offsets[name], *value)));
        updates.extend(self.counter.filter(|_| unusable > 0).map(|counter| plain(counter, unusable)));
        let mut batch = self.catalog.batch(updates).with_sender(sender);
        note.into_iter().for_each(|note| batch.set_note(note));
        let mut refusals = 0;
        while let Err(cause) = self.writer.settle(&batch).await? {
            if self.follow_graph().await? {
                return Ok(false);
            }
            refusals += 1;
            ensure!(refusals < REFUSALS_MAX, "the cluster refused a batch: {cause}");
        }
        Ok(true)
    }

    /// For readings that were set aside for their times. None undoes a correction that has come since, and no event is
    /// saved, since an operator may have sent it from the list.
    pub async fn save_confirmed(&mut self, rows: &[Row]) -> Result<()> {
        let origin = self.connector.config.origin();
        for rows in rows.chunks(BATCH_BYTES / UPDATE_BYTES) {
            loop {
                let admitted =
                    rows.iter().filter_map(|row| row.update(&self.connector.config.routes, &self.catalog).ok());
                let updates = Vec::from_iter(admitted.filter(|(_, merge)| *merge != Merge::Sum).map(|it| it.0));
                let Some(newest_ms) = updates.iter().filter_map(|update| update.at_ms).max() else { break };
                let (sender, readings) =
                    (Sender { origin, doubted_before_ms: newest_ms + 1, ..Sender::default() }, updates.len());
                if self.save(Draft { sender, updates, ..Draft::default() }).await? {
                    tracing::info!(event = "times_confirmed", readings, "they were set aside, and count after all");
                    break;
                }
            }
        }
        Ok(())
    }

    /// Tells whether the graph or the cluster's version had changed.
    pub async fn follow_graph(&mut self) -> Result<bool> {
        let known = self.catalog.edition();
        if !self.catalog.is_current(&self.connector.client).await {
            self.load_catalog().await?;
        }
        Ok(self.catalog.edition() != known)
    }

    async fn load_catalog(&mut self) -> Result<()> {
        let Connector { client, config, kinds, .. } = self.connector;
        let mut patterns = source_patterns(self.connector);
        patterns.extend(config.set_aside_counter.clone());
        patterns.extend(self.offsets.first_key_value().map(|_| format!("{}/*", config.identity())));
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
        for (name, id) in &mut self.offsets {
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
