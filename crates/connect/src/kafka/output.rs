//! Writes changes to a topic.

use super::{partitions, settings};
use crate::Connector;
use crate::change::changes;
use crate::config::Out;
use crate::feed::{Feed, Start};
use anyhow::{Context, Result, bail};
use rdkafka::error::{KafkaError, RDKafkaErrorCode as Code};
use rdkafka::producer::{FutureProducer, FutureRecord, Producer};
use std::collections::BTreeSet;
use tokio::task::spawn_blocking;
use wavefront_client::Frame;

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
