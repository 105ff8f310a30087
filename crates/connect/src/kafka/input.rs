//! Reads topics. Each partition's position is the value of a source, and is written in the same batch as its updates.
//!
//! A source remembers only so many readings, so partitions must not run ahead of each other. They are read in rounds:
//! each asks where they end, and takes the records up to there in their [`Order`].
//!
//! The library reconnects by itself, and would read on in whatever log it finds. So a broken connection or a long
//! pause ends the session, and the next begins with a look at the records that were counted last.

mod survey;

use super::compaction::Compaction;
use super::consuming::{Quiet, judge, message, reading};
use super::log::Log;
use super::order::Order;
use super::overtaking::Overtaking;
use super::partition::{BeganTooLate, OtherLog, Partition};
use super::pauses::Pauses;
use super::{Partitions, settings};
use crate::Connector;
use crate::ingest::Ingest;
use crate::retry::{Lost, patiently, reconnecting};
use anyhow::{Context, Result, anyhow, ensure};
use futures_util::FutureExt;
use futures_util::future::select_all;
use rdkafka::consumer::stream_consumer::StreamPartitionQueue;
use rdkafka::consumer::{Consumer, StreamConsumer};
use rdkafka::error::{KafkaError, RDKafkaErrorCode as Code};
use rdkafka::message::Message as _;
use rdkafka::{ClientConfig, Offset, TopicPartitionList};
use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::task::unconstrained;
use tokio::time::timeout;
use wavefront_client::Error;

const LOOK_AT_TOPICS_EVERY: Duration = Duration::from_secs(10);
/// A marker moves a partition on without waking its reader.
const LOOK_FOR_MARKERS_EVERY: Duration = Duration::from_millis(20);
const SETTLE_EVERY: Duration = Duration::from_millis(250);
/// A topic can be replaced unseen while its reader stands still.
const STANDSTILL_MAX: Duration = Duration::from_secs(1);
/// Compaction can leave a log without its last records. A fetch that finds one returns long before this.
const EMPTY_TAIL_AFTER: Duration = Duration::from_secs(30);
/// Records that wait are saved together, up to about this many, or this size.
const RUN_RECORDS: usize = 20_000;
const RUN_BYTES: usize = 16 << 20;
const PAST_END_MAX: usize = 2_000;
/// Each search for the record that was counted last reaches this many times as far back as the one before.
const BACK_GROWTH: i64 = 64;
/// A scout fetches as far ahead as one of this many partitions.
const SCOUT_SHARE: usize = 8;

struct Reader {
    queue: StreamPartitionQueue<Quiet>,
    partition: Partition,
    /// The library's last word was that there is no more.
    is_at_end: bool,
    /// Its records may have readings.
    is_dated: bool,
}

struct Session<'a> {
    /// In the order of `all`.
    readers: Vec<Reader>,
    all: Partitions,
    consumer: Arc<StreamConsumer<Quiet>>,
    log: &'a Log,
    overtaking: &'a mut Overtaking,
    scouting: ClientConfig,
    listed_at: Instant,
    /// None until there is progress, so that even a very slow cluster gets some from each session.
    looked_at: Option<Instant>,
    /// Until then, only these count as standing still.
    pauses: Pauses,
}

pub async fn input(connector: &Connector) -> Result<()> {
    let mut asking = settings(&connector.config, &[])?;
    asking.set("isolation.level", "read_committed").remove("group.id");
    let topics: BTreeSet<_> = connector.config.routes.iter().map(|route| route.topic.clone()).collect();
    let (mut ingest, mut compaction, mut back) = (None, Compaction::new(&asking, &connector.config.routes), 0_i64);
    let mut overtaking = Overtaking::default();
    reconnecting(
        &connector.config.server,
        async || Log::open(&asking, &topics).await,
        async |log| {
            let all = log.partitions().await?;
            let names: Vec<_> =
                all.iter().map(|(topic, number)| Ingest::position_name(connector, topic, *number)).collect();
            saved_positions(connector, &names).await?;
            compaction.check().await?;
            let ingest = match &mut ingest {
                Some(ingest) => ingest,
                none => none.insert(Ingest::take_over(connector, |_| Ok(())).await?),
            };
            ingest.keep_positions(names.iter().cloned()).await?;
            let session =
                Session::begin(connector, &log, all.clone(), &names, &compaction, &mut overtaking, back).await?;
            let Err(mut error) = session.run(ingest, &mut compaction).await else { return Ok(()) };
            if error.is::<BeganTooLate>() {
                back = back.max(1).saturating_mul(BACK_GROWTH);
                return Err(error.context(Lost));
            }
            back = 0;
            if let Some(refusal) = error.downcast_mut::<OtherLog>() {
                let (place, _) = all.iter().zip(&names).find(|it| *it.1 == refusal.name).expect("it was read");
                refusal.end = log.true_end(&reading(connector, 1)?, place).await?;
            }
            Err(error)
        },
    )
    .await
}

async fn saved_positions(connector: &Connector, names: &[String]) -> Result<Vec<i64>> {
    let pattern = format!("{}/*", connector.config.identity());
    let frame = match patiently(async || connector.client.read([&pattern]).await).await {
        Err(Error::Invalid(_)) => None,
        outcome => Some(outcome?),
    };
    let get = |name: &String| frame.as_ref()?.get(name);
    let missing = names.iter().filter(|name| get(name).is_none());
    let missing: Vec<_> = missing.map(|name| format!("{{ name = {name:?} }},")).collect();
    ensure!(missing.is_empty(), "add a source for each partition's offset to the graph:\n{}", missing.join("\n"));
    Ok(names.iter().filter_map(get).collect::<Result<_, _>>()?)
}

impl<'a> Session<'a> {
    /// Reading begins `back` offsets earlier than a sound broker needs.
    async fn begin(
        connector: &Connector,
        log: &'a Log,
        all: Partitions,
        names: &[String],
        compaction: &Compaction<'_>,
        overtaking: &'a mut Overtaking,
        back: i64,
    ) -> Result<Self> {
        let (saved, settings) = (saved_positions(connector, names).await?, reading(connector, all.len())?);
        let (firsts, ends) = (log.offsets(&all, Offset::Beginning).await?, log.offsets(&all, Offset::End).await?);
        let (mut partitions, mut causes) = (vec![], vec![]);
        for (at, (name, place)) in names.iter().zip(&all).enumerate() {
            let resume =
                |end| Partition::resume(name.clone(), saved[at], firsts[at]..end, compaction.applies_to(&place.0));
            let resumed = match resume(ends[at]) {
                Err(cause) if cause.is::<OtherLog>() => resume(log.true_end(&settings, place).await?),
                resumed => resumed,
            };
            match resumed {
                Ok(mut partition) => {
                    partition.begin_by(partition.read_to().min(ends[at] - 1).saturating_sub(back));
                    partitions.push(partition);
                }
                Err(cause) => causes.push(cause.to_string()),
            }
        }
        ensure!(causes.is_empty(), causes.join("\n"));

        let consumer = Arc::new(settings.create_with_context::<_, StreamConsumer<_>>(Quiet)?);
        let (mut readers, mut assignment) = (vec![], TopicPartitionList::new());
        for ((topic, number), partition) in all.iter().zip(partitions) {
            assignment.add_partition_offset(topic, *number, Offset::Offset(partition.read_to()))?;
            // Before the assignment, or the first records would go to the consumer's own queue.
            let queue = consumer.split_partition_queue(topic, *number).context("the library has no queue for it")?;
            readers.push(Reader { queue, partition, is_at_end: false, is_dated: connector.config.is_dated(topic) });
        }
        let pauses = Pauses::watch();
        consumer.assign(&assignment)?;
        overtaking.forget_records();
        let scouting = reading(connector, SCOUT_SHARE)?;
        Ok(Self {
            readers,
            all,
            consumer,
            log,
            overtaking,
            scouting,
            listed_at: Instant::now(),
            looked_at: None,
            pauses,
        })
    }

    async fn run(mut self, ingest: &mut Ingest<'_>, compaction: &mut Compaction<'_>) -> Result<()> {
        self.settle(ingest).await?;
        tracing::info!(event = "subscribed", partitions = self.all.len());
        let mut settled_at = Instant::now();
        loop {
            self.round(ingest, compaction).await?;
            loop {
                if settled_at.elapsed() >= SETTLE_EVERY {
                    self.settle(ingest).await?;
                    settled_at = Instant::now();
                }
                self.look_at_topics(compaction).await?;
                if self.await_records().await? {
                    break;
                }
            }
            let ends = self.log.offsets(&self.all, Offset::End).await?;
            for (reader, end) in self.readers.iter_mut().zip(ends) {
                // Some brokers report too early an end. What has been fetched then makes the round.
                let mut more = if end < reader.partition.read_to() { PAST_END_MAX } else { 0 };
                while more > 0 && reader.try_receive()? {
                    more -= 1;
                }
                reader.partition.set_end(end);
            }
        }
    }

    async fn round(&mut self, ingest: &mut Ingest<'_>, compaction: &mut Compaction<'_>) -> Result<()> {
        let (mut order, mut run, mut bytes) = (Order::default(), vec![], 0);
        self.line_up(&mut order, ingest).await?;
        while !order.is_empty() {
            self.overtaking.keep_for(ingest.graph(), self.readers.len());
            if order.take_suspicion() && self.finds_step().await? {
                order.doubt();
            }
            if order.needs_readings() {
                let mut wants_survey = false;
                for (at, Reader { partition, .. }) in self.readers.iter().enumerate().filter(|it| it.1.is_dated) {
                    self.overtaking.learn(at, partition, |record| ingest.readings(record));
                    wants_survey |= order.doubts_timestamps() && self.overtaking.wants_survey(at, partition);
                }
                self.look()?;
                if wants_survey {
                    self.survey(ingest).await?;
                    self.line_up(&mut order, ingest).await?;
                    continue;
                }
            }
            let (at, taken) = order.next(self.overtaking);
            self.overtaking.pass(at);
            run.push(self.readers[at].partition.take()?);
            bytes += run[run.len() - 1].payload.len();
            self.enter(at, taken + 1, &mut order, ingest).await?;
            if run.len() >= RUN_RECORDS || bytes >= RUN_BYTES || order.is_empty() {
                let mut saved = 0;
                while saved < run.len() {
                    self.look()?;
                    self.looked_at.get_or_insert_with(Instant::now);
                    saved += ingest.save_some(&run[saved..]).await?;
                }
                (run, bytes) = (vec![], 0);
                self.look_at_topics(compaction).await?;
            }
        }
        self.look()?;
        self.looked_at.get_or_insert_with(Instant::now);
        Ok(())
    }

    async fn line_up(&mut self, order: &mut Order, ingest: &Ingest<'_>) -> Result<()> {
        order.clear();
        for at in 0..self.readers.len() {
            self.enter(at, 0, order, ingest).await?;
        }
        Ok(())
    }

    async fn enter(&mut self, at: usize, taken: u64, order: &mut Order, ingest: &Ingest<'_>) -> Result<()> {
        if let Some(ms) = self.turn_ms(at).await?
            && let Some((_, record)) = self.readers[at].partition.waiting_after(0).next()
        {
            order.enter(at, taken, ms, || {
                ingest.readings(record).iter().any(|it| record.timestamp_ms == Some(it.at_ms as i64))
            });
        }
        Ok(())
    }

    /// A slow answer is no standstill.
    async fn looking<T>(&mut self, answer: impl Future<Output = Result<T>>) -> Result<T> {
        let mut answer = pin!(answer);
        loop {
            match timeout(SETTLE_EVERY, &mut answer).await {
                Ok(answer) => return answer,
                Err(_) => self.look()?,
            }
        }
    }

    /// Waits for as much of this partition as it takes to tell.
    async fn turn_ms(&mut self, at: usize) -> Result<Option<i64>> {
        let mut waited = Duration::ZERO;
        loop {
            let reader = &mut self.readers[at];
            reader.fill()?;
            if !reader.partition.is_behind() {
                return Ok(reader.partition.turn_ms());
            }
            if waited >= EMPTY_TAIL_AFTER {
                reader.partition.give_up_on_tail();
            } else if let Ok(outcome) = timeout(LOOK_FOR_MARKERS_EVERY, reader.receive()).await {
                outcome?;
                waited = Duration::ZERO;
            } else {
                waited += LOOK_FOR_MARKERS_EVERY * reader.is_at_end.into();
                self.pass_markers()?;
                self.look()?;
            }
        }
    }

    async fn look_at_topics(&mut self, compaction: &mut Compaction<'_>) -> Result<()> {
        if self.listed_at.elapsed() >= LOOK_AT_TOPICS_EVERY {
            ensure!(self.log.partitions().await? == self.all, doubt("a topic has other partitions now"));
            self.looking(compaction.check()).await?;
            self.listed_at = Instant::now();
        }
        Ok(())
    }

    async fn await_records(&mut self) -> Result<bool> {
        if !self.readers.iter().any(|reader| reader.partition.has_records()) {
            let arrivals = select_all(self.readers.iter_mut().map(|reader| Box::pin(reader.receive())));
            timeout(SETTLE_EVERY, arrivals).await.map_or(Ok(()), |(outcome, ..)| outcome)?;
        }
        self.look()?;
        Ok(self.readers.iter().any(|reader| reader.partition.has_records()))
    }

    /// Saves the positions that have moved without a record.
    async fn settle(&mut self, ingest: &mut Ingest<'_>) -> Result<()> {
        self.pass_markers()?;
        self.look()?;
        let mut moved = vec![];
        for Reader { partition, .. } in &mut self.readers {
            if partition.settle()? {
                moved.push((partition.source.as_str(), partition.saved));
            }
        }
        if !moved.is_empty() {
            self.looked_at.get_or_insert_with(Instant::now);
        }
        ingest.save_positions(&moved).await
    }

    /// The library's position is after the last record or marker that has left its queue.
    fn pass_markers(&mut self) -> Result<()> {
        let passed = self.consumer.position()?.to_topic_map();
        for (place, reader) in self.all.iter().zip(&mut self.readers) {
            if let Some(&Offset::Offset(offset)) = passed.get(place) {
                reader.partition.pass(offset)?;
            }
        }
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
    fn fill(&mut self) -> Result<()> {
        while self.partition.has_room() && self.try_receive()? {}
        Ok(())
    }

    fn try_receive(&mut self) -> Result<bool> {
        Ok(unconstrained(self.receive()).now_or_never().transpose()?.is_some())
    }

    /// Dropping this future loses nothing.
    async fn receive(&mut self) -> Result<()> {
        let outcome = self.queue.recv().await;
        self.is_at_end = matches!(outcome, Err(KafkaError::PartitionEOF(_)));
        let record = match outcome {
            Ok(record) => record,
            Err(_) if self.is_at_end => return Ok(()),
            Err(error) => return Err(judge(error)),
        };
        self.partition.receive(record.offset(), message(&record))
    }
}

fn doubt(cause: &str) -> anyhow::Error {
    anyhow!("{cause}, so the positions are checked again").context(Lost)
}
