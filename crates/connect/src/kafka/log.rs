//! Asks what the topics hold. It has connections of its own, since a broker answers nothing while a fetch waits.

use super::{CALL_TIMEOUT, Partitions, partitions};
use crate::retry::Lost;
use anyhow::{Context, Result};
use rdkafka::admin::{AdminClient, AdminOptions, ResourceSpecifier};
use rdkafka::consumer::{BaseConsumer, Consumer};
use rdkafka::error::RDKafkaErrorCode as Code;
use rdkafka::{ClientConfig, Offset, TopicPartitionList};
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

pub struct Log {
    client: Arc<BaseConsumer>,
    topics: BTreeSet<String>,
}

impl Log {
    /// Fails if no broker answers.
    pub async fn open(settings: &ClientConfig, topics: &BTreeSet<String>) -> Result<Self> {
        let log = Self { client: Arc::new(settings.create()?), topics: topics.clone() };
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
    let (admin, mut compacted) = (settings.create::<AdminClient<_>>()?, BTreeSet::new());
    let options = AdminOptions::new().request_timeout(Some(CALL_TIMEOUT));
    for topic in topics {
        let described = admin.describe_configs(&[ResourceSpecifier::Topic(topic)], &options).await;
        match described.ok().and_then(|mut all| all.pop()?.ok()).filter(|it| !it.entries.is_empty()) {
            Some(it)
                if it
                    .get("cleanup.policy")
                    .and_then(|it| it.value.as_ref())
                    .is_some_and(|it| it.contains("compact")) =>
            {
                compacted.insert(topic.clone());
            }
            Some(_) => {}
            None => {
                tracing::info!(event = "topic_not_described", topic, "the broker does not tell whether it is compacted")
            }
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
