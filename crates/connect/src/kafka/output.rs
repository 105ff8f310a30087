//! Writes changes to a topic.
//!
//! A topic does not say how large a batch may be, and a producer is of no further use once one is refused. So batches
//! are halved, each time with a new producer, until they fit or a single record is refused.
//!
//! A key stays in its partition when the topic grows, or a consumer that lags would get its newer records first.

use super::{CALL_TIMEOUT, partitions, settings};
use crate::Connector;
use crate::change::{CHANGES_AT_ONCE_MAX, Change, OldKeys, with_old_keys};
use crate::config::Out;
use crate::feed::{Feed, Start};
use crate::note;
use crate::sole_writer::SoleWriter;
use anyhow::{Context, Result, bail};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use rdkafka::ClientConfig;
use rdkafka::error::{KafkaError, RDKafkaErrorCode as Code};
use rdkafka::producer::{FutureProducer, FutureRecord, Producer};
use std::collections::{BTreeSet, HashSet};
use std::time::Duration;
use tokio::task::spawn_blocking;
use wavefront_client::Error;

const LOOK_FOR_SUCCESSOR_EVERY: Duration = Duration::from_secs(1);

struct Record<'a> {
    change: &'a Change<'a>,
    key: String,
    partition: Option<i32>,
    payload: String,
}

struct Outlet<'a> {
    connector: &'a Connector,
    topic: String,
    settings: ClientConfig,
    producer: FutureProducer,
    /// How many partitions the keys are spread over. None if the file has the library choose.
    width: Option<u32>,
    /// Those that this producer has just written. One that has never had it, or not for long, takes batches in any order.
    primed: HashSet<i32>,
    /// A record of this size goes alone.
    batch_bytes: usize,
    /// A single record of this size was refused.
    refused_bytes: usize,
}

pub async fn output(connector: &Connector, out: &Out) -> Result<()> {
    let mut settings = settings(&connector.config, &[])?;
    // No record may fail or time out while a later one is written. The changes of one call bound the queue.
    settings.set("enable.idempotence", "true").set("enable.gapless.guarantee", "true").set("message.timeout.ms", "0");
    settings.set("queue.buffering.max.messages", "0").set("queue.buffering.max.kbytes", i32::MAX.to_string());
    let producer: FutureProducer = settings.create()?;
    let topic = out.topic.as_ref().context("[out] has no topic")?.to_string();
    let (asker, asked) = (producer.clone(), BTreeSet::from([topic.clone()]));
    let count = spawn_blocking(move || partitions(asker.client(), &asked)).await??.len().max(1) as u32;
    let mut writer = take_over(connector).await?;
    let width = match &mut writer {
        Some(writer) => settle_width(writer, count, connector.from_snapshot).await?,
        None => count,
    };
    tracing::info!(event = "connected", server = connector.config.server, partitions = width);
    let width = Some(width).filter(|_| !connector.config.librdkafka.contains_key("partitioner"));
    let (primed, batch_bytes, refused_bytes) = (HashSet::new(), usize::MAX, usize::MAX);
    let mut outlet = Outlet { connector, topic, settings, producer, width, primed, batch_bytes, refused_bytes };
    let feeding = Feed::new(connector, out).run(Start::Committed, async |_, changes| {
        let changes = with_old_keys(connector, changes, OldKeys::Passing, async || vec![]).await?;
        for changes in changes.chunks(CHANGES_AT_ONCE_MAX) {
            outlet.produce(changes).await?;
        }
        Ok(())
    });
    tokio::try_join!(feeding, stay_alone(writer)).map(drop)
}

/// None if the token may not write.
async fn take_over(connector: &Connector) -> Result<Option<SoleWriter<'_>>> {
    match SoleWriter::take_over(&connector.client, format!("{}/out", connector.config.identity())).await {
        Err(Error::Denied(cause)) => {
            tracing::warn!(
                event = "cannot_take_over",
                "an older connector with this `name` will not stop, and keys move if the topic has grown: {cause}"
            );
            Ok(None)
        }
        outcome => Ok(Some(outcome?)),
    }
}

/// The number of partitions that the topic had at the last snapshot, unless it has fewer now.
async fn settle_width(writer: &mut SoleWriter<'_>, count: u32, from_snapshot: bool) -> Result<u32> {
    let noted = writer.note().await?.as_deref().map(note::decode).transpose()?;
    if let Some(width) = noted.filter(|width| (1..=count).contains(width) && !from_snapshot) {
        return Ok(width);
    }
    writer.save_note(note::encode(&count)).await?;
    Ok(count)
}

/// Fails once another output has started under this name.
async fn stay_alone(writer: Option<SoleWriter<'_>>) -> Result<()> {
    let Some(writer) = writer else { return Ok(()) };
    loop {
        tokio::time::sleep(LOOK_FOR_SUCCESSOR_EVERY).await;
        writer.check().await?;
    }
}

impl Record<'_> {
    fn bytes(&self) -> usize {
        self.key.len() + self.payload.len()
    }
}

impl Outlet<'_> {
    async fn produce(&mut self, changes: &[Change<'_>]) -> Result<()> {
        let record = |change| {
            let key = Change::name(change, ',');
            // As Kafka's own producer chooses.
            let hash = murmur2::murmur2(key.as_bytes(), murmur2::KAFKA_SEED) & i32::MAX as u32;
            let partition = self.width.map(|width| (hash % width) as i32);
            Record { change, key, partition, payload: change.json() }
        };
        let records: Vec<_> = changes.iter().map(record).collect();
        self.primed.clear();
        let mut rest = &records[..];
        while let [first, ..] = rest {
            let group = &rest[..self.group(rest)];
            if first.bytes() >= self.refused_bytes {
                let cause = format!("the topic refuses {} bytes as too large", self.refused_bytes);
                first.change.set_aside(self.connector, &self.topic, cause)?;
            } else if !self.send(group).await.with_context(|| format!("cannot write to {:?}", self.topic))? {
                self.shrink(group)?;
                continue;
            }
            rest = &rest[group.len()..];
        }
        Ok(())
    }

    /// How many of these may be under way together.
    fn group(&self, records: &[Record]) -> usize {
        let mut new_keys = HashSet::new();
        let joins = |record: &&Record| {
            record.bytes() < self.batch_bytes.min(self.refused_bytes)
                && (record.partition.is_some_and(|it| self.primed.contains(&it)) || new_keys.insert(record.key.clone()))
        };
        records.iter().take_while(joins).count().max(1)
    }

    /// False if the broker has refused a batch as too large.
    async fn send(&mut self, group: &[Record<'_>]) -> Result<bool> {
        let (mut deliveries, mut errors) = (FuturesUnordered::new(), vec![]);
        let mut written = HashSet::<i32>::new();
        for Record { change, key, partition, payload } in group {
            let record = FutureRecord { partition: *partition, ..FutureRecord::to(&self.topic) };
            match self.producer.send_result(record.key(key).payload(payload)) {
                Ok(delivery) => {
                    deliveries.push(delivery);
                    written.extend(*partition);
                }
                Err((error @ KafkaError::MessageProduction(Code::MessageSizeTooLarge), _)) => {
                    change.set_aside(self.connector, &self.topic, error)?;
                }
                Err((error, _)) => {
                    errors.push(error);
                    break;
                }
            }
        }
        // Those on their way must land before they are sent again. A producer that has failed may never tell of some.
        loop {
            let patience = if errors.is_empty() { Duration::MAX } else { CALL_TIMEOUT };
            let Ok(Some(outcome)) = tokio::time::timeout(patience, deliveries.next()).await else { break };
            errors.extend(outcome?.err().map(|(error, _)| error));
        }
        let is_too_large = |code| matches!(code, Code::MessageSizeTooLarge | Code::MessageBatchTooLarge);
        if errors.iter().filter_map(KafkaError::rdkafka_error_code).any(is_too_large) {
            return Ok(false);
        }
        if let Some(error) = errors.into_iter().next() {
            bail!(self.producer.client().fatal_error().map_or_else(|| error.to_string(), |(_, cause)| cause));
        }
        self.primed.extend(written);
        Ok(true)
    }

    fn shrink(&mut self, refused: &[Record]) -> Result<()> {
        let bytes = refused.iter().map(Record::bytes).sum();
        if refused.len() == 1 {
            self.refused_bytes = bytes;
        } else {
            self.batch_bytes = (self.batch_bytes.min(bytes) / 2).max(1);
            self.settings.set("batch.size", self.batch_bytes.to_string());
        }
        self.primed.clear();
        self.producer = self.settings.create()?;
        Ok(())
    }
}
