//! What the consumers of an input share.

use super::settings;
use crate::Connector;
use crate::message::{Message, Place};
use crate::retry::Lost;
use anyhow::Result;
use bytes::Bytes;
use rdkafka::consumer::ConsumerContext;
use rdkafka::error::{KafkaError, RDKafkaErrorCode as Code};
use rdkafka::message::{BorrowedMessage, Message as _};
use rdkafka::{ClientConfig, ClientContext};

/// What is fetched ahead of all partitions together, and at least of each.
const AHEAD_KIB: usize = 64 << 10;
const AHEAD_KIB_MIN: usize = 1 << 10;
/// About what the library holds for each record besides its payload, which is all that its limit in bytes counts.
const RECORD_OVERHEAD_BYTES: usize = 320;
const SMALL_RECORD_BYTES: usize = 32;
const FETCH_BYTES_MAX: usize = 1 << 20;

/// The library would log the end of a partition as an error. Each real error ends a session, and is logged then.
pub struct Quiet;

impl ConsumerContext for Quiet {}

impl ClientContext for Quiet {
    fn error(&self, _: KafkaError, _: &str) {}
}

/// The settings of a consumer of this many partitions.
pub fn reading(connector: &Connector, partitions: usize) -> Result<ClientConfig> {
    let ahead_kib = (AHEAD_KIB / partitions.max(1)).max(AHEAD_KIB_MIN);
    let records = (ahead_kib << 10) / RECORD_OVERHEAD_BYTES;
    let defaults = [
        ("fetch.queue.backoff.ms", "10"),
        ("fetch.wait.max.ms", "100"),
        ("queued.max.messages.kbytes", &ahead_kib.to_string()),
        ("queued.min.messages", &(records / 2).to_string()),
        // A queue that is nearly full still takes a whole fetch.
        ("fetch.message.max.bytes", &(records * SMALL_RECORD_BYTES).min(FETCH_BYTES_MAX).to_string()),
    ];
    let mut settings = settings(&connector.config, &defaults)?;
    // The library wants a group's name, but no group is joined and no offset is committed to it.
    settings.set("group.id", format!("wavefront-{}", connector.config.name)).set("enable.auto.commit", "false");
    settings.set("isolation.level", "read_committed").set("auto.offset.reset", "error");
    // A broker sends its files' bytes unchecked.
    settings.set("enable.partition.eof", "true").set("check.crcs", "true");
    Ok(settings)
}

pub fn message(record: &BorrowedMessage) -> Message {
    Message {
        topic: record.topic().into(),
        payload: Bytes::copy_from_slice(record.payload().unwrap_or_default()),
        place: Some(Place { partition: record.partition(), offset: record.offset() }),
        key: record.key().map(Bytes::copy_from_slice),
        timestamp_ms: record.timestamp().to_millis(),
    }
}

/// The next session tells whether the records are still there, and what to do if they are not.
pub fn judge(error: KafkaError) -> anyhow::Error {
    match error {
        KafkaError::MessageConsumption(
            Code::BrokerTransportFailure
            | Code::AllBrokersDown
            | Code::Resolve
            | Code::OperationTimedOut
            | Code::SSL
            | Code::Authentication
            | Code::AutoOffsetReset
            | Code::LogTruncation
            | Code::UnknownTopic
            | Code::UnknownPartition
            | Code::UnknownTopicOrPartition,
        ) => anyhow::Error::from(error).context(Lost),
        KafkaError::MessageConsumption(Code::BadMessage) => {
            anyhow::Error::from(error).context("cannot read on without losing records: a batch is damaged")
        }
        // After others, such as a batch that cannot be unpacked, the library may skip records.
        error => anyhow::Error::from(error).context("cannot read on without losing records"),
    }
}
