//! Asks what the topics hold. It has connections of its own, since a broker answers nothing while a fetch waits.

use super::{CALL_TIMEOUT, Partitions, partitions};
use crate::retry::Lost;
use anyhow::{Context, Result};
use rdkafka::consumer::{BaseConsumer, Consumer};
use rdkafka::error::{KafkaError, RDKafkaErrorCode as Code};
use rdkafka::message::Message;
use rdkafka::{ClientConfig, Offset, TopicPartitionList};
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

const ASK_AGAIN_AFTER: Duration = Duration::from_secs(1);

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

    /// Some brokers report the end as if their last batch had one record. This reads on from there, to an offset that
    /// lies past all that the partition holds now.
    pub async fn true_end(&self, reading: &ClientConfig, place: &(String, i32)) -> Result<i64> {
        let one = Partitions::from([place.clone()]);
        let (first, reported) =
            (self.offsets(&one, Offset::Beginning).await?[0], self.offsets(&one, Offset::End).await?[0]);
        let (mut consumer, mut assignment) = (reading.create::<BaseConsumer>()?, TopicPartitionList::new());
        assignment.add_partition_offset(&place.0, place.1, Offset::Offset(first.max(reported - 1)))?;
        consumer.assign(&assignment)?;
        let mut end = reported;
        loop {
            let is_reached;
            (is_reached, end, consumer) =
                tokio::task::spawn_blocking(move || (read_on(&consumer, &mut end), end, consumer)).await?;
            if is_reached.context(Lost)? {
                return Ok(end);
            }
            // A busy partition is never read to its end, but a new batch begins past all the old ones.
            let later = self.offsets(&one, Offset::End).await?[0];
            if later > reported {
                return Ok(later.max(end));
            }
        }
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

/// Blocks for a while, and moves `end` past the records that come. Tells whether there are no more.
fn read_on(consumer: &BaseConsumer, end: &mut i64) -> Result<bool, KafkaError> {
    let start = Instant::now();
    while let Some(left) = ASK_AGAIN_AFTER.checked_sub(start.elapsed()) {
        match consumer.poll(left) {
            Some(Ok(record)) => *end = (record.offset() + 1).max(*end),
            Some(Err(KafkaError::PartitionEOF(_))) => return Ok(true),
            Some(Err(KafkaError::MessageConsumption(Code::GroupAuthorizationFailed))) | None => {}
            Some(Err(error)) => return Err(error),
        }
    }
    Ok(false)
}

fn is_final(error: &anyhow::Error) -> bool {
    matches!(
        error.downcast_ref(),
        Some(Code::UnknownTopicOrPartition | Code::TopicAuthorizationFailed | Code::InvalidTopic)
    )
}
