//! Asks what the topics hold. It has connections of its own, since a broker answers nothing while a fetch waits.

use super::{CALL_TIMEOUT, Partitions, partitions};
use crate::retry::Lost;
use anyhow::{Context, Result};
use rdkafka::admin::{AdminClient, AdminOptions, OwnedResourceSpecifier, ResourceSpecifier};
use rdkafka::consumer::{BaseConsumer, Consumer};
use rdkafka::error::{KafkaError, RDKafkaErrorCode as Code};
use rdkafka::message::Message as _;
use rdkafka::{ClientConfig, Offset, TopicPartitionList};
use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

/// A fetch that finds a record returns long before this.
const NO_MORE_AFTER: Duration = Duration::from_secs(1);

pub struct Log {
    client: Arc<BaseConsumer>,
    settings: ClientConfig,
    topics: BTreeSet<String>,
}

impl Log {
    /// Fails if no broker answers.
    pub async fn open(settings: &ClientConfig, topics: &BTreeSet<String>) -> Result<Self> {
        let log = Self { client: Arc::new(settings.create()?), settings: settings.clone(), topics: topics.clone() };
        match log.list().await {
            Err(error) if !is_final(&error) => Err(error),
            _ => Ok(log),
        }
    }

    pub async fn partitions(&self) -> Result<Partitions> {
        self.list().await.map_err(|error| if is_final(&error) { error } else { error.context(Lost) })
    }

    /// Each partition's `Offset::Beginning` or `Offset::End`, as a number.
    pub async fn offsets(&self, all: &Partitions, which: Offset) -> Result<Vec<i64>> {
        let mut asked = TopicPartitionList::new();
        for (topic, partition) in all {
            asked.add_partition_offset(topic, *partition, which)?;
        }
        let found = self.ask(move |client| Ok(client.offsets_for_times(asked, CALL_TIMEOUT)?)).await.context(Lost)?;
        let number = |place: &rdkafka::topic_partition_list::TopicPartitionListElem| {
            place.error()?;
            let offset = place.offset().to_raw().filter(|&offset| offset >= 0);
            offset.with_context(|| format!("no offset came for partition {} of {:?}", place.partition(), place.topic()))
        };
        found.elements().iter().map(number).collect::<Result<_>>().context(Lost)
    }

    /// Some brokers report too early an end. This reads on from the last record of `reported`, no further than `needed`.
    pub async fn end_by_reading(
        &self,
        place: &(String, i32),
        reported: Range<i64>,
        needed: i64,
        group: &str,
    ) -> Result<i64> {
        let mut settings = self.settings.clone();
        settings.set("group.id", group).set("enable.auto.commit", "false").set("auto.offset.reset", "error");
        let reader: BaseConsumer =
            settings.set("enable.partition.eof", "true").set("fetch.wait.max.ms", "100").create()?;
        let mut assignment = TopicPartitionList::new();
        assignment.add_partition_offset(&place.0, place.1, Offset::Offset(reported.start.max(reported.end - 1)))?;
        reader.assign(&assignment)?;
        let blocking = move || {
            let (mut end, mut heard_at, mut patience) = (reported.end, Instant::now(), CALL_TIMEOUT);
            while end < needed && heard_at.elapsed() < patience {
                match reader.poll(NO_MORE_AFTER) {
                    Some(Ok(record)) => end = end.max(record.offset() + 1),
                    Some(Err(KafkaError::PartitionEOF(_))) => {}
                    None | Some(Err(KafkaError::MessageConsumption(Code::GroupAuthorizationFailed))) => continue,
                    Some(Err(error)) => return Err(error).context(Lost),
                }
                (heard_at, patience) = (Instant::now(), NO_MORE_AFTER);
            }
            Ok(end)
        };
        tokio::task::spawn_blocking(blocking).await?
    }

    async fn list(&self) -> Result<Partitions> {
        let topics = self.topics.clone();
        self.ask(move |client| partitions(client.client(), &topics)).await
    }

    async fn ask<T: Send + 'static>(&self, ask: impl FnOnce(&BaseConsumer) -> Result<T> + Send + 'static) -> Result<T> {
        let client = self.client.clone();
        let blocking = move || {
            let answer = ask(&client);
            // This logs what the library has to say of its connections.
            while client.poll(if answer.is_ok() { Duration::ZERO } else { Duration::from_millis(10) }).is_some() {}
            answer
        };
        tokio::task::spawn_blocking(blocking).await?
    }
}

/// The topics from which Kafka may take any record, read or not.
pub async fn compacted(settings: &ClientConfig, topics: &BTreeSet<String>) -> Result<BTreeSet<String>> {
    let asked: Vec<_> = topics.iter().map(|topic| ResourceSpecifier::Topic(topic)).collect();
    let options = AdminOptions::new().request_timeout(Some(CALL_TIMEOUT));
    let admin = settings.create::<AdminClient<_>>()?;
    let described = admin.describe_configs(&asked, &options).await.unwrap_or_default();
    let mut compacted = BTreeSet::new();
    for topic in topics {
        let own = described.iter().flatten().find(|it| it.specifier == OwnedResourceSpecifier::Topic(topic.clone()));
        match own.and_then(|it| it.get("cleanup.policy")?.value.as_ref()) {
            Some(policy) => compacted.extend(policy.contains("compact").then(|| topic.clone())),
            None => tracing::info!(event = "topic_not_described", topic, "the broker does not tell if it is compacted"),
        }
    }
    Ok(compacted)
}

fn is_final(error: &anyhow::Error) -> bool {
    matches!(
        error.downcast_ref(),
        Some(Code::UnknownTopicOrPartition | Code::TopicAuthorizationFailed | Code::InvalidTopic)
    )
}
