//! Tells the gaps that transactions leave in a log from those of compaction.
//!
//! The library hands out no markers, but its statistics count them. So a log that is read with its aborted records is
//! whole if as many entries have come as offsets have gone by.

use super::consuming::{judge, reading};
use super::session::doubt;
use crate::Connector;
use anyhow::{Context, Result, ensure};
use futures_util::FutureExt;
use rdkafka::consumer::stream_consumer::StreamPartitionQueue;
use rdkafka::consumer::{Consumer, ConsumerContext, StreamConsumer};
use rdkafka::error::{KafkaError, RDKafkaErrorCode as Code};
use rdkafka::{ClientContext, Offset, Statistics, TopicPartitionList};
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tokio::task::unconstrained;

const LOOK_EVERY: Duration = Duration::from_millis(2);
const RECORDS_PER_LOOK_MAX: usize = 16_384;
/// A report's count can be ahead of its offset, so only equal reports in a row show that a log is whole.
const EQUAL_REPORTS_MIN: u32 = 2;
/// The count stays ahead if the library has fetched something twice.
const EQUAL_REPORTS_MAX: u32 = 100;

/// By partition, the offsets from its first gap through its last.
pub type Gaps = BTreeMap<(String, i32), Range<i64>>;

#[derive(Default)]
struct LastReport(Mutex<Option<Statistics>>);

impl ConsumerContext for LastReport {}

impl ClientContext for LastReport {
    fn stats(&self, report: Statistics) {
        *self.0.lock().expect("nothing panics with it") = Some(report);
    }

    fn error(&self, _: KafkaError, _: &str) {}
}

struct Audit<'a> {
    place: &'a (String, i32),
    /// Where reading began.
    start: i64,
    unproven: &'a mut Range<i64>,
    queue: StreamPartitionQueue<LastReport>,
    is_read: bool,
    /// How many offsets have gone by, and how many entries have come.
    counts: (i64, i64),
    equal_reports: u32,
}

/// Fails if an offset in these gaps has neither a marker nor a record. They shrink as they prove whole, so that a link
/// which keeps breaking gets through them too.
pub async fn check(connector: &Connector, gaps: &mut Gaps) -> Result<()> {
    let mut settings = reading(connector, gaps.len())?;
    settings.set("isolation.level", "read_uncommitted").set("statistics.interval.ms", "100");
    // So a busy partition comes to rest once it is read no further.
    settings.set("queued.min.messages", "1");
    let consumer = Arc::new(settings.create_with_context::<_, StreamConsumer<_>>(LastReport::default())?);
    let (mut audits, mut assignment) = (vec![], TopicPartitionList::new());
    for (place @ (topic, number), unproven) in gaps {
        let start = unproven.start;
        assignment.add_partition_offset(topic, *number, Offset::Offset(start))?;
        let queue = consumer.split_partition_queue(topic, *number).context("the library has no queue for it")?;
        audits.push(Audit { place, start, unproven, queue, is_read: false, counts: (0, 0), equal_reports: 0 });
    }
    consumer.assign(&assignment)?;
    let records_max = RECORDS_PER_LOOK_MAX.div_ceil(audits.len());
    while !audits.iter().all(Audit::has_passed) {
        tokio::time::sleep(LOOK_EVERY).await;
        audits.iter_mut().try_for_each(|audit| audit.read(records_max))?;
        match unconstrained(consumer.recv()).now_or_never() {
            None | Some(Ok(_) | Err(KafkaError::MessageConsumption(Code::GroupAuthorizationFailed))) => {}
            Some(Err(error)) => return Err(judge(error)),
        }
        if let Some(report) = consumer.context().0.lock().expect("nothing panics with it").take() {
            audits.iter_mut().filter(|audit| !audit.has_passed()).try_for_each(|audit| audit.judge(&report))?;
        }
    }
    Ok(())
}

impl Audit<'_> {
    fn read(&mut self, records_max: usize) -> Result<()> {
        for _ in 0..if self.is_read { 0 } else { records_max } {
            match unconstrained(self.queue.recv()).now_or_never() {
                None => break,
                Some(Ok(_)) => {}
                Some(Err(KafkaError::PartitionEOF(_))) => self.is_read = true,
                Some(Err(error)) => return Err(judge(error)),
            }
        }
        Ok(())
    }

    fn judge(&mut self, report: &Statistics) -> Result<()> {
        let ((topic, number), start) = (self.place, self.start);
        let Some(own) = report.topics.get(topic).and_then(|it| it.partitions.get(number)) else { return Ok(()) };
        let counts @ (offsets, entries) = (own.next_offset - start, own.rxmsgs as i64);
        ensure!(
            entries >= offsets,
            "at least {} records of {topic:?} were removed unread from partition {number}, from offset {start} on, as by \
             compaction. To accept the loss, set `at_least_once = true` until the connector has caught up",
            offsets - entries
        );
        if entries == offsets {
            self.unproven.start = own.next_offset;
        }
        self.is_read |= own.next_offset >= self.unproven.end;
        self.equal_reports = if self.is_read && counts == self.counts { self.equal_reports + 1 } else { 0 };
        self.counts = counts;
        ensure!(self.equal_reports < EQUAL_REPORTS_MAX, doubt("the records around a gap could not be counted"));
        Ok(())
    }

    fn has_passed(&self) -> bool {
        self.equal_reports >= EQUAL_REPORTS_MIN && self.counts.0 == self.counts.1
    }
}
