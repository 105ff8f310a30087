//! Fetches records from logs that are known to be the ones that were read before.
//!
//! The library reconnects by itself, and would read on in whatever log it finds. So a broken connection or a long
//! pause ends the session, and the next begins with a look at the last record before each position.

use super::Partitions;
use super::compaction::Compaction;
use super::consuming::{Quiet, judge, message, reading};
use super::log::Log;
use super::partition::{BeganTooLate, OtherLog, Partition};
use super::pauses::Pauses;
use super::position::Positions;
use super::progress::source_name;
use crate::Connector;
use crate::message::Message;
use crate::retry::Lost;
use anyhow::{Context, Result, anyhow, ensure};
use futures_util::FutureExt;
use futures_util::future::select_all;
use rdkafka::consumer::stream_consumer::StreamPartitionQueue;
use rdkafka::consumer::{Consumer, StreamConsumer};
use rdkafka::error::{KafkaError, RDKafkaErrorCode as Code};
use rdkafka::message::Message as _;
use rdkafka::{Offset, TopicPartitionList};
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::task::unconstrained;
use tokio::time::timeout;

/// A marker moves a partition on without waking its reader.
const LOOK_FOR_MARKERS_EVERY: Duration = Duration::from_millis(20);
const LOOK_EVERY: Duration = Duration::from_millis(250);
/// A topic can be replaced unseen while its reader stands still.
const STANDSTILL_MAX: Duration = Duration::from_secs(1);
/// Compaction can leave a log without its last records. A fetch that finds one returns long before this.
const EMPTY_TAIL_AFTER: Duration = Duration::from_secs(30);
/// Records are handed out up to about this many at a time, or this size, so that parsing them is no standstill.
const RUN_RECORDS: usize = 4096;
const RUN_BYTES: usize = 256 << 10;
const PAST_END_MAX: usize = 2_000;
/// Each search for the record that was counted last reaches this many times as far back as the one before.
const BACK_GROWTH: i64 = 64;

pub struct Session<'a> {
    /// In the order of `all`.
    readers: Vec<Reader>,
    all: Partitions,
    consumer: Arc<StreamConsumer<Quiet>>,
    log: &'a Log,
    /// None until there is progress, so that even a very slow cluster gets some from each session.
    looked_at: Option<Instant>,
    /// Until then, only these count as standing still.
    pauses: Pauses,
}

struct Reader {
    queue: StreamPartitionQueue<Quiet>,
    partition: Partition,
    /// Since when the library's last word has been that there is no more.
    at_end_since: Option<Instant>,
    /// It waits no longer for what lies before this. If records are there after all, they still count when they come.
    empty_to: i64,
}

impl<'a> Session<'a> {
    /// Returns once each log has been checked against its position.
    pub async fn open(
        connector: &Connector,
        log: &'a Log,
        from: &Positions,
        compaction: &Compaction<'_>,
    ) -> Result<Self> {
        let (nexts, mut back): (Vec<_>, _) = (from.values().map(|position| position.next).collect(), 0_i64);
        loop {
            let mut session = Self::begin(connector, log, from, compaction, back).await?;
            match session.gather(&nexts).await {
                Err(error) if error.is::<BeganTooLate>() => back = back.max(1).saturating_mul(BACK_GROWTH),
                outcome => return outcome.map(|_| session),
            }
        }
    }

    /// Reading begins `back` offsets earlier than a sound broker needs.
    async fn begin(
        connector: &Connector,
        log: &'a Log,
        from: &Positions,
        compaction: &Compaction<'_>,
        back: i64,
    ) -> Result<Self> {
        let (all, settings): (Partitions, _) = (from.keys().cloned().collect(), reading(connector, from.len())?);
        let (firsts, ends) = (log.offsets(&all, Offset::Beginning).await?, log.offsets(&all, Offset::End).await?);
        let (mut partitions, mut causes) = (vec![], vec![]);
        for (at, (place, &position)) in from.iter().enumerate() {
            let (name, is_compacted) =
                (source_name(&connector.config.identity(), place), compaction.applies_to(&place.0));
            let resume = |end| Partition::resume(name.clone(), position, firsts[at]..end, is_compacted);
            let resumed = match resume(ends[at]) {
                Err(cause) if cause.is::<OtherLog>() => resume(log.true_end(&settings, place).await?),
                resumed => resumed,
            };
            match resumed {
                Ok(mut partition) => {
                    partition.begin_by(partition.read_to().min(ends[at] - 1).saturating_sub(back));
                    partitions.push(partition);
                }
                Err(cause) => causes.push(cause),
            }
        }
        ensure!(causes.is_empty(), Refusals(causes));

        let consumer = Arc::new(settings.create_with_context::<_, StreamConsumer<_>>(Quiet)?);
        let (mut readers, mut assignment) = (vec![], TopicPartitionList::new());
        for ((topic, number), partition) in all.iter().zip(partitions) {
            assignment.add_partition_offset(topic, *number, Offset::Offset(partition.read_to()))?;
            // Before the assignment, or the first records would go to the consumer's own queue.
            let queue = consumer.split_partition_queue(topic, *number).context("the library has no queue for it")?;
            readers.push(Reader { queue, partition, at_end_since: None, empty_to: 0 });
        }
        let pauses = Pauses::watch();
        consumer.assign(&assignment)?;
        Ok(Self { readers, all, consumer, log, looked_at: None, pauses })
    }

    /// After the records that have been handed out. Tells of the gaps on the way there.
    pub fn positions(&mut self, compaction: &mut Compaction) -> Result<Positions> {
        self.pass_markers()?;
        self.look()?;
        let mut positions = Positions::new();
        for (place, Reader { partition, .. }) in self.all.iter().zip(&mut self.readers) {
            if let Some(gaps) = partition.take_gaps() {
                compaction.note_gaps(place, partition.is_backlog(gaps.start), gaps);
            }
            positions.insert(place.clone(), partition.position());
        }
        Ok(positions)
    }

    /// Fails unless the gaps on the way to the positions had no records.
    pub async fn check_gaps(&mut self, connector: &Connector, compaction: &mut Compaction<'_>) -> Result<()> {
        compaction.check_gaps().await?;
        self.looking(compaction.audit_backlog(connector, self.log)).await
    }

    /// Waits a moment for a record. If there is one, tells where each partition ends now.
    pub async fn await_ends(&mut self) -> Result<Option<Vec<i64>>> {
        let has_records = |session: &Self| session.readers.iter().any(|reader| reader.partition.has_records());
        if !has_records(self) {
            await_any(self.readers.iter_mut(), LOOK_EVERY).await?;
        }
        if !has_records(self) {
            return self.look_from_now_on().map(|()| None);
        }
        let (log, all) = (self.log, self.all.clone());
        let mut ends = self.looking(log.offsets(&all, Offset::End)).await?;
        for (reader, end) in self.readers.iter_mut().zip(&mut ends) {
            // Some brokers report too early an end. What has been fetched then makes the round.
            let mut more = if *end < reader.partition.read_to() { PAST_END_MAX } else { 0 };
            while more > 0 && reader.try_receive()? {
                more -= 1;
            }
            *end = reader.partition.read_to().max(*end);
        }
        Ok(Some(ends))
    }

    /// The next records before these ends. None come only if there are no more.
    pub async fn fetch(&mut self, ends: &[i64]) -> Result<Vec<Message>> {
        let run = self.gather(ends).await?;
        self.look_from_now_on()?;
        Ok(run)
    }

    async fn gather(&mut self, ends: &[i64]) -> Result<Vec<Message>> {
        let (mut run, mut bytes, started_at) = (vec![], 0, Instant::now());
        loop {
            for (reader, &end) in self.readers.iter_mut().zip(ends) {
                while run.len() < RUN_RECORDS && bytes < RUN_BYTES {
                    if let Some(record) = reader.partition.take_before(end) {
                        bytes += record.payload.len();
                        run.push(record);
                    } else if reader.partition.read_to() >= end || !reader.try_receive()? {
                        break;
                    }
                }
                if reader.at_end_since.is_some_and(|since| since.max(started_at).elapsed() >= EMPTY_TAIL_AFTER) {
                    reader.empty_to = end;
                }
            }
            let is_behind =
                |(reader, end): &(&mut Reader, &i64)| reader.partition.read_to().max(reader.empty_to) < **end;
            let mut behind = self.readers.iter_mut().zip(ends).filter(is_behind).map(|(reader, _)| reader).peekable();
            if !run.is_empty() || behind.peek().is_none() {
                return Ok(run);
            }
            await_any(behind, LOOK_FOR_MARKERS_EVERY).await?;
            self.pass_markers()?;
            self.look()?;
        }
    }

    /// A slow answer is no standstill.
    pub async fn looking<T>(&mut self, answer: impl Future<Output = Result<T>>) -> Result<T> {
        let mut answer = pin!(answer);
        loop {
            match timeout(LOOK_EVERY, &mut answer).await {
                Ok(answer) => return answer,
                Err(_) => self.look()?,
            }
        }
    }

    /// The library's position is after the last record or marker that has left its queue.
    fn pass_markers(&mut self) -> Result<()> {
        let passed = self.consumer.position()?.to_topic_map();
        for (place, reader) in self.all.iter().zip(&mut self.readers) {
            if let Some(&Offset::Offset(next)) = passed.get(place) {
                reader.partition.receive_marker(next - 1)?;
            }
        }
        Ok(())
    }

    fn look_from_now_on(&mut self) -> Result<()> {
        self.look()?;
        self.looked_at.get_or_insert_with(Instant::now);
        Ok(())
    }

    /// Fails if what has been fetched may be of another log.
    fn look(&mut self) -> Result<()> {
        while let Some(outcome) = unconstrained(self.consumer.recv()).now_or_never() {
            match outcome {
                // The library looks for the group's coordinator, which has no part in reading.
                Err(KafkaError::MessageConsumption(Code::GroupAuthorizationFailed)) => {}
                Err(error) => return Err(judge(error)),
                Ok(_) => return Err(doubt("a record came outside of its partition's queue")),
            }
        }
        let stood = self.looked_at.as_mut().map(|at| std::mem::replace(at, Instant::now()).elapsed());
        ensure!(stood.unwrap_or_else(|| self.pauses.longest()) < STANDSTILL_MAX, doubt("reading stood still"));
        Ok(())
    }
}

impl Reader {
    fn try_receive(&mut self) -> Result<bool> {
        Ok(unconstrained(self.receive()).now_or_never().transpose()?.is_some())
    }

    /// Dropping this future loses nothing.
    async fn receive(&mut self) -> Result<()> {
        match self.queue.recv().await {
            Ok(record) => {
                self.at_end_since = None;
                self.partition.receive(record.offset(), message(&record))
            }
            Err(KafkaError::PartitionEOF(_)) => {
                self.at_end_since = Some(Instant::now());
                Ok(())
            }
            Err(error) => Err(judge(error)),
        }
    }
}

async fn await_any(readers: impl Iterator<Item = &mut Reader>, patience: Duration) -> Result<()> {
    let arrivals = select_all(readers.map(|reader| Box::pin(reader.receive())));
    timeout(patience, arrivals).await.map_or(Ok(()), |(outcome, ..)| outcome)
}

/// Why partitions cannot be read on, so that an operator can mend all at once.
#[derive(Debug, thiserror::Error)]
#[error("{}", .0.iter().map(ToString::to_string).collect::<Vec<_>>().join("\n"))]
struct Refusals(Vec<anyhow::Error>);

/// The sources of the partitions that an error shows to have another log.
pub fn with_other_logs(error: &anyhow::Error) -> impl Iterator<Item = &str> {
    let causes = error.downcast_ref().map_or(std::slice::from_ref(error), |Refusals(causes)| causes);
    causes.iter().filter_map(|cause| Some(cause.downcast_ref::<OtherLog>()?.name.as_str()))
}

pub fn doubt(cause: &str) -> anyhow::Error {
    anyhow!("{cause}, so the positions are checked again").context(Lost)
}
