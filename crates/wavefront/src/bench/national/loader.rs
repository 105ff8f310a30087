//! Sends a share of the meters' writes, as fast as the cluster takes them.

use super::PATIENCE;
use crate::bench::{connect, join, writer_prefix};
use crate::operator::Remote;
use crate::runtime::runtime;
use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use std::ops::{AddAssign, Range};
use std::time::Instant;
use tokio::runtime::Runtime;
use wavefront_client::{Batch, Client, Retries, WriterId, WriterPool};
use wavefront_graph::{Graph, Kinds, SignalId, Update};
use wavefront_workload::national::{Field, Load, National, QUARTER_MS, Step, Write};

/// To the size of a batch, an update is worth so many further readings of a series.
const UPDATE_WEIGHT: usize = 10;

/// How the history comes.
#[derive(Clone, Copy, Default, PartialEq, clap::ValueEnum, Serialize, Deserialize)]
pub enum HistoryOrder {
    /// Day by day, the oldest first
    #[default]
    #[value(name = "in-order")]
    OldestFirst,
    /// All days of one meter, and then the next meter
    ByMeter,
    /// Day by day, the newest first
    NewestFirst,
}

/// All that a loader is told.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Job {
    pub national: National,
    pub order: HistoryOrder,
    /// Processes, and the threads of each.
    pub parts: usize,
    pub threads: usize,
    /// Of each thread: how many batches it has unanswered, and about how many readings each has.
    pub window: usize,
    pub batch: usize,
    pub sources: Sources,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Sources {
    graph: u64,
    /// By [`Field`].
    ids: [SignalId; 5],
}

impl Sources {
    pub fn of(graph: &Graph, number: u64) -> Result<Self> {
        let mut ids = [SignalId(0); 5];
        for field in Field::ALL {
            ids[field as usize] = graph.source(field.name()).context("the cluster does not run a national graph")?;
        }
        Ok(Self { graph: number, ids })
    }

    pub fn update(&self, key: u64, Write { field, at_ms, revision, values }: Write) -> Update {
        let first = Update { at_ms: Some(at_ms), revision, ..Update::new(self.ids[field as usize], key, None) };
        first.with_ints(QUARTER_MS, 0, values.to_vec()).expect("a write has a reading")
    }

    pub fn batch(&self, updates: impl IntoIterator<Item = Update>) -> Batch {
        Batch::of_updates(self.graph, updates.into_iter())
    }
}

/// What has been saved.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct SentHistory {
    pub readings: u64,
    pub last_wave: u64,
    pub retries: Retries,
}

impl AddAssign for SentHistory {
    fn add_assign(&mut self, other: Self) {
        self.readings += other.readings;
        self.last_wave = self.last_wave.max(other.last_wave);
        self.retries += other.retries;
    }
}

impl SentHistory {
    /// Waits for all, and fails if any has.
    pub fn sum(all: impl Iterator<Item = Result<Self>>) -> Result<Self> {
        let mut sum = Self::default();
        for sent in Vec::from_iter(all) {
            sum += sent?;
        }
        Ok(sum)
    }
}

/// The threads of one process.
pub struct Loaders {
    job: Job,
    load: Load,
    /// Each has its share of the meters.
    threads: Vec<(Range<u64>, Runtime, Client)>,
}

impl Loaders {
    pub fn new(job: Job, part: usize, entry: &Remote, addresses: &[String], kinds: &Kinds) -> Result<Self> {
        let first = |lane: usize| job.national.meters * lane as u64 / (job.parts * job.threads) as u64;
        let thread = |lane: usize| {
            let runtime = runtime()?;
            let client = runtime.block_on(connect(entry, addresses, true))?;
            if lane == part * job.threads {
                // A process that knows the graph can go on using its numbers after the month's edit.
                ensure!(runtime.block_on(client.graph(kinds))?.1 == job.sources.graph, "the graph has changed");
            }
            Ok((first(lane)..first(lane + 1), runtime, client))
        };
        let threads = (part * job.threads..(part + 1) * job.threads).map(thread).collect::<Result<_>>()?;
        Ok(Self { job, load: Load::new(job.national), threads })
    }

    /// Returns once all of its writes are saved. It tells each receipt's wave.
    pub fn play(&self, step: Step, on_receipt: &(impl Fn(u64) + Sync)) -> Result<SentHistory> {
        std::thread::scope(|scope| {
            let threads = Vec::from_iter(self.threads.iter().map(|(meters, runtime, client)| {
                scope.spawn(move || runtime.block_on(self.send(client, self.batches(step, meters.clone()), on_receipt)))
            }));
            SentHistory::sum(threads.into_iter().map(|thread| join(thread.join())))
        })
    }

    /// Each with the number of its readings.
    fn batches(&self, step: Step, meters: Range<u64>) -> impl Iterator<Item = (Batch, u64)> {
        let (Self { job, load, .. }, count, turns) =
            (self, meters.end - meters.start, u64::from(self.load.turns(step)));
        let order = if step == Step::History { job.order } else { HistoryOrder::OldestFirst };
        let mut places = (0..count * turns).map(move |place| match order {
            HistoryOrder::OldestFirst => (place % count, place / count),
            HistoryOrder::ByMeter => (place / turns, place % turns),
            HistoryOrder::NewestFirst => (place % count, turns - 1 - place / count),
        });
        std::iter::from_fn(move || {
            let (mut updates, mut readings) = (Vec::new(), 0);
            while readings + (UPDATE_WEIGHT - 1) * updates.len() < job.batch {
                let Some((meter, turn)) = places.next().map(|(nth, turn)| (meters.start + nth, turn)) else { break };
                load.writes(step, meter, turn as u32, |write| {
                    readings += write.values.len();
                    updates.push(job.sources.update(job.national.key(meter), write));
                });
            }
            (readings > 0).then(|| (job.sources.batch(updates), readings as u64))
        })
    }

    /// Each writer has one batch at a time, so that a refusal holds back no other.
    async fn send(
        &self,
        client: &Client,
        batches: impl Iterator<Item = (Batch, u64)>,
        on_receipt: impl Fn(u64),
    ) -> Result<SentHistory> {
        let (mut pool, prefix, mut batches) = (WriterPool::new(client), writer_prefix(), batches.fuse());
        let writers = (0..self.job.window).map(|number| pool.add(&format!("{prefix}{number:x}"), 1));
        let mut idle: Vec<WriterId> = writers.collect::<Result<_, _>>()?;
        let (mut sent, mut progress_at, mut failure) = (SentHistory::default(), Instant::now(), None);
        loop {
            let next = idle.last().copied().and_then(|writer| Some((writer, batches.next()?)));
            if let Some((writer, (batch, readings))) = next {
                pool.push(writer, &batch, (writer, readings))?;
                idle.pop();
                tokio::task::yield_now().await;
            } else if pool.unsettled() == 0 {
                return Ok(SentHistory { retries: pool.retries(), ..sent });
            } else {
                let waited = tokio::time::timeout_at((progress_at + PATIENCE).into(), pool.wait()).await;
                let is_alive = waited.is_ok() && progress_at.elapsed() < PATIENCE;
                ensure!(is_alive, "the cluster acknowledged nothing for {} s", PATIENCE.as_secs());
            }
            pool.turn(|(writer, readings), outcome| match outcome {
                Ok(receipt) => {
                    on_receipt(receipt.wave);
                    idle.push(writer);
                    sent += SentHistory { readings, last_wave: receipt.wave, ..SentHistory::default() };
                    progress_at = Instant::now();
                }
                Err(error) => failure = Some(error),
            });
            failure.take().map_or(Ok(()), Err).context("a batch got no receipt")?;
        }
    }
}
