//! Kafka, through librdkafka, which reconnects by itself.
//!
//! Each partition's next offset is the value of a source, and is written in the same batch as the partition's updates.

use crate::Connector;
use crate::change::changes;
use crate::config::{Config, Out};
use crate::feed::{Feed, Start};
use crate::ingest::Ingest;
use crate::message::{Message, Place};
use crate::retry::patiently;
use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use futures_util::FutureExt;
use rdkafka::client::Client;
use rdkafka::consumer::{Consumer, StreamConsumer};
use rdkafka::error::{KafkaError, KafkaResult, RDKafkaErrorCode as Code};
use rdkafka::message::{BorrowedMessage, Message as _};
use rdkafka::producer::{FutureProducer, FutureRecord, Producer};
use rdkafka::{ClientConfig, ClientContext, Offset, TopicPartitionList};
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;
use tokio::task::{spawn_blocking, unconstrained};
use wavefront_client::{Error, Frame};

const CALL_TIMEOUT: Duration = Duration::from_secs(10);
const LOOK_FOR_PARTITIONS_EVERY: Duration = Duration::from_secs(10);
/// Records that wait are saved together, up to about this many, or this size.
const RUN_RECORDS: usize = 20_000;
const RUN_BYTES: usize = 16 << 20;

type Partitions = BTreeSet<(String, i32)>;

pub async fn input(connector: &Connector) -> Result<()> {
    let mut settings = settings(&connector.config, &[("fetch.queue.backoff.ms", "10")])?;
    // The library wants a group's name, but no group is joined and no offset is committed to it.
    settings.set("group.id", format!("wavefront-{}", connector.config.name)).set("enable.auto.commit", "false");
    settings.set("isolation.level", "read_committed").set("auto.offset.reset", "error");
    let topics: BTreeSet<_> = connector.config.routes.iter().map(|route| route.topic.clone()).collect();
    loop {
        let consumer = Arc::new(settings.create::<StreamConsumer>()?);
        let list = async || {
            let (consumer, topics) = (consumer.clone(), topics.clone());
            spawn_blocking(move || partitions(consumer.client(), &topics)).await?
        };
        let known = list().await?;
        let mut ingest = take_over(connector, &consumer, &known).await?;
        tracing::info!(event = "subscribed", partitions = known.len());
        let grown = async {
            while list().await.ok().is_none_or(|found| found.is_subset(&known)) {
                tokio::time::sleep(LOOK_FOR_PARTITIONS_EVERY).await;
            }
        };
        tokio::select! {
            () = grown => {}
            end = consume(&consumer, &mut ingest) => return end,
        };
    }
}

/// Sets the consumer to the offsets that the cluster holds.
async fn take_over<'a>(
    connector: &'a Connector,
    consumer: &Arc<StreamConsumer>,
    all: &Partitions,
) -> Result<Ingest<'a>> {
    let name = |(topic, partition): &(String, i32)| Ingest::position_name(connector, topic, *partition);
    let pattern = format!("{}/*", connector.config.identity());
    let read = async || patiently(async || connector.client.read([&pattern]).await).await;
    let present = match read().await {
        Err(Error::Invalid(_)) => None,
        outcome => Some(outcome?),
    };
    let missing = all.iter().map(name).filter(|name| present.as_ref().is_none_or(|frame| frame.value(name).is_none()));
    let missing: Vec<_> = missing.map(|name| format!("{{ name = {name:?} }},")).collect();
    ensure!(missing.is_empty(), "add a source for each partition's offset to the graph:\n{}", missing.join("\n"));

    let ingest = Ingest::take_over(connector, all.iter().map(name)).await?;
    let (saved, mut assignment) = (read().await?, TopicPartitionList::new());
    for place @ (topic, partition) in all {
        let (source, asker, (asked, number)) = (name(place), consumer.clone(), place.clone());
        let next: i64 = saved.get(&source).with_context(|| format!("the graph has lost the source {source:?}"))??;
        let (first, end) = spawn_blocking(move || asker.fetch_watermarks(&asked, number, CALL_TIMEOUT)).await??;
        ensure!(
            next == 0 || (first..=end).contains(&next),
            "partition {partition} of {topic:?} should go on at offset {next}, but now reaches from {first} to {end}. \
             To accept the loss, run `wavefront write {source} {first}`"
        );
        assignment.add_partition_offset(
            topic,
            *partition,
            if next == 0 { Offset::Beginning } else { Offset::Offset(next) },
        )?;
    }
    consumer.assign(&assignment)?;
    Ok(ingest)
}

async fn consume(consumer: &StreamConsumer, ingest: &mut Ingest<'_>) -> Result<()> {
    loop {
        let (mut run, mut bytes, mut next) = (vec![], 0, Some(consumer.recv().await));
        while let Some(outcome) = next.take() {
            if let Some(message) = received(outcome)? {
                bytes += message.payload.len();
                run.push(message);
            }
            if run.len() < RUN_RECORDS && bytes < RUN_BYTES {
                next = unconstrained(consumer.recv()).now_or_never();
            }
        }
        ingest.save(&run).await?;
    }
}

fn received(outcome: KafkaResult<BorrowedMessage>) -> Result<Option<Message>> {
    match outcome {
        Ok(record) => Ok(Some(Message {
            topic: record.topic().into(),
            payload: Bytes::copy_from_slice(record.payload().unwrap_or_default()),
            place: Some(Place { partition: record.partition(), offset: record.offset() }),
            key: record.key().map(Bytes::copy_from_slice),
            timestamp_ms: record.timestamp().to_millis(),
        })),
        Err(KafkaError::MessageConsumption(
            Code::BrokerTransportFailure
            | Code::AllBrokersDown
            | Code::Resolve
            | Code::OperationTimedOut
            | Code::SSL
            | Code::Authentication,
        )) => Ok(None),
        // After others, such as a batch that cannot be unpacked, the library may skip records.
        Err(error) => Err(error).context("cannot read on without losing records"),
    }
}

pub async fn output(connector: &Connector, out: &Out) -> Result<()> {
    let mut settings = settings(&connector.config, &[("partitioner", "murmur2_random")])?;
    // No record may fail or time out while a later one is written. A run of frames bounds the queue.
    settings.set("enable.idempotence", "true").set("enable.gapless.guarantee", "true").set("message.timeout.ms", "0");
    settings.set("queue.buffering.max.messages", "0").set("queue.buffering.max.kbytes", i32::MAX.to_string());
    let producer: FutureProducer = settings.create()?;
    let topic = out.topic.as_ref().context("[out] has no topic")?.to_string();
    let (asker, asked) = (producer.clone(), BTreeSet::from([topic.clone()]));
    spawn_blocking(move || partitions(asker.client(), &asked)).await??;
    tracing::info!(event = "connected", server = connector.config.server);
    Feed::new(connector, out, Start::Committed)
        .run(async |frames| produce(connector, &producer, &topic, frames).await)
        .await
}

async fn produce(connector: &Connector, producer: &FutureProducer, topic: &str, frames: &[Frame]) -> Result<()> {
    let mut deliveries = vec![];
    for change in changes(frames)? {
        let (key, payload) = (change.name(','), change.json());
        match producer.send_result(FutureRecord::to(topic).key(&key).payload(&payload)) {
            Ok(delivery) => deliveries.push(delivery),
            Err((error @ KafkaError::MessageProduction(Code::MessageSizeTooLarge), _)) => {
                change.set_aside(connector, topic, error)?;
            }
            Err((error, _)) => bail!(error),
        }
    }
    for delivery in deliveries {
        delivery.await?.map_err(|(error, _)| error).with_context(|| format!("cannot write to {topic:?}"))?;
    }
    Ok(())
}

/// Blocks.
fn partitions(client: &Client<impl ClientContext>, topics: &BTreeSet<String>) -> Result<Partitions> {
    let mut found = Partitions::new();
    for name in topics {
        let metadata = client.fetch_metadata(Some(name), CALL_TIMEOUT).context("cannot use the Kafka server")?;
        for topic in metadata.topics() {
            if let Some(error) = topic.error() {
                bail!("cannot use the topic {name:?}: {}", Code::from(error));
            }
            found.extend(topic.partitions().iter().map(|partition| (name.clone(), partition.id())));
        }
    }
    Ok(found)
}

/// The file's `[librdkafka]` table may change the defaults. What a promise rests on is set afterwards.
fn settings(config: &Config, defaults: &[(&str, &str)]) -> Result<ClientConfig> {
    let mut settings = ClientConfig::new();
    settings.set("bootstrap.servers", &config.server).set("client.id", format!("wavefront-{}", config.name));
    settings.set("reconnect.backoff.max.ms", "1000");
    if let Some(username) = &config.username {
        settings.set("sasl.mechanism", "SCRAM-SHA-512").set("sasl.username", username);
        settings.set("sasl.password", config.password()?.unwrap_or_default());
    }
    if let Some(tls) = &config.tls {
        for (key, file) in [("ca", &tls.ca), ("certificate", &tls.certificate), ("key", &tls.key)] {
            file.iter().for_each(|file| _ = settings.set(format!("ssl.{key}.location"), file.to_string_lossy()));
        }
    }
    let sasl = if config.username.is_some() { "sasl_" } else { "" };
    settings.set("security.protocol", format!("{sasl}{}", if config.tls.is_some() { "ssl" } else { "plaintext" }));
    defaults.iter().for_each(|(key, value)| _ = settings.set(*key, *value));
    settings.extend(config.librdkafka.clone());
    Ok(settings)
}
