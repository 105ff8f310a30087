//! Reads ahead of the records that take their turns. It counts nothing, so it need not check the log.

use super::consuming::{Quiet, judge, message};
use crate::message::Message;
use anyhow::Result;
use rdkafka::consumer::{Consumer, StreamConsumer};
use rdkafka::error::{KafkaError, RDKafkaErrorCode as Code};
use rdkafka::message::Message as _;
use rdkafka::{ClientConfig, Offset, TopicPartitionList};

/// More than a batch has. Some brokers leave out one if a fetch begins within it, or report an end within it.
pub const BATCH_RECORDS: i64 = 1 << 15;
const BACK_GROWTH: i64 = 32;

pub struct Scout {
    /// None only when it is dropped.
    consumer: Option<StreamConsumer<Quiet>>,
    place: (String, i32),
    from: i64,
    /// The offset that reading goes back from, and how far, until a record shows that to be early enough.
    back: Option<(i64, i64)>,
}

impl Scout {
    pub fn new(mut settings: ClientConfig) -> Result<Self> {
        // The next partition waits for the last fetch of the one before.
        settings.set("auto.offset.reset", "earliest").set("fetch.wait.max.ms", "10");
        Ok(Self {
            consumer: Some(settings.create_with_context(Quiet)?),
            place: Default::default(),
            from: 0,
            back: None,
        })
    }

    fn consumer(&self) -> &StreamConsumer<Quiet> {
        self.consumer.as_ref().expect("it is not dropped")
    }

    pub fn go_to(&mut self, place: &(String, i32), from: i64, reported_end: i64) -> Result<()> {
        (self.place, self.from) = (place.clone(), from);
        self.go_back(from.min(reported_end), 1)
    }

    fn go_back(&mut self, from: i64, back: i64) -> Result<()> {
        self.back = (back < from.min(BATCH_RECORDS)).then_some((from, back));
        let mut assignment = TopicPartitionList::new();
        assignment.add_partition_offset(&self.place.0, self.place.1, Offset::Offset((from - back).max(0)))?;
        Ok(self.consumer().assign(&assignment)?)
    }

    /// None at the partition's end. Dropping this future loses nothing.
    pub async fn next(&mut self) -> Result<Option<(i64, Message)>> {
        loop {
            let found = match self.consumer().recv().await {
                Ok(record) => Some((record.offset(), message(&record))),
                Err(KafkaError::PartitionEOF(_)) => None,
                Err(KafkaError::MessageConsumption(Code::GroupAuthorizationFailed)) => continue,
                Err(error) => return Err(judge(error)),
            };
            let offset = found.as_ref().map_or(i64::MAX, |(offset, _)| *offset);
            match self.back.take().filter(|_| offset > self.from) {
                Some((from, back)) => self.go_back(from, back * BACK_GROWTH)?,
                None if offset >= self.from => return Ok(found),
                None => {}
            }
        }
    }
}

impl Drop for Scout {
    /// Closing a consumer blocks.
    fn drop(&mut self) {
        let consumer = self.consumer.take();
        tokio::task::spawn_blocking(|| drop(consumer));
    }
}
