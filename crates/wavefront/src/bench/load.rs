//! Sends each batch when it is due, from a few threads.

use super::grpc::GrpcWriters;
use super::http::HttpWriters;
use super::pacer::Pacer;
use super::receipts::{ReceiptPacker, Receipts};
use super::tally::Latencies;
use super::{Options, Plan, STALL_MAX, join, micros_since};
use crate::operator::Remote;
use crate::runtime::runtime;
use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};
use tokio::runtime::Runtime;
use wavefront_client::logic::BATCHES_IN_FLIGHT_MAX;
use wavefront_client::{Receipt, Retries};
use wavefront_workload::Schedule;

const THREADS_MAX: usize = 16;
/// After this many, the thread sees to its connections.
const BATCHES_PER_TURN_MAX: usize = 512;
/// Batches that are due closer together than this go out in one message. Their wait counts as latency.
const TURN_GAP_US: (u64, u64) = (100, 1_000);
/// The longer gap is for a thread that sends more batches a second than this.
const BUSY_BATCHES_PER_S: f64 = 12_000.0;
/// The default writers can hold this much traffic unanswered, and four times as much from other machines.
const WINDOW_S: f64 = 0.25;
/// Over HTTP each unanswered batch takes a connection.
const HTTP_WINDOW_S: f64 = 0.02;
const RECEIPTS_EVERY_US: u64 = 200_000;

/// What a sending thread knows. There are no names in it.
pub struct Load {
    pub schedule: Schedule,
    pub graph_number: u64,
    pub sending: Sending,
    /// The node that was asked first, with the credentials for all.
    pub entry: Remote,
    /// The nodes that are up.
    pub addresses: Vec<String>,
    /// No batch is sent that is due later.
    end_us: AtomicU64,
}

impl Load {
    pub fn new(schedule: Schedule, graph_number: u64, sending: Sending, entry: Remote, addresses: Vec<String>) -> Self {
        Self { schedule, graph_number, sending, entry, addresses, end_us: u64::MAX.into() }
    }

    /// Cuts the traffic short.
    pub fn end_after(&self, time: Duration) {
        self.end_us.store(time.as_micros() as u64, Relaxed);
    }
}

/// How the traffic is shared out.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Sending {
    /// Processes, the threads of each, and the writers of each thread.
    pub parts: usize,
    pub threads: usize,
    pub writers: usize,
    pub spread: bool,
    sheds: bool,
    turn_gap_us: u64,
}

impl Sending {
    pub fn new(options: &Options, schedule: &Schedule) -> Self {
        let (parts, streams) = (options.parts.map_or(1, |parts| parts as usize), &schedule.streams);
        let batches: f64 = streams.iter().map(|stream| stream.batches_per_s_max()).sum();
        let updates: f64 = streams.iter().map(|stream| stream.batches_per_s_max() * stream.batch_len() as f64).sum();
        // What one thread sends while staying half idle.
        let needed = if options.http { batches / 1e4 + updates / 2e6 } else { batches / 4e5 + updates / 1e7 };
        let needed = ((needed / parts as f64).ceil() as usize).clamp(1, THREADS_MAX);
        let threads = options.threads.map_or(needed, |threads| threads as usize);
        let (lanes, gateways) = (parts * threads, streams.iter().map(|stream| stream.gateway_count()).sum::<usize>());
        let (window_s, in_flight) = match options.http {
            true => (HTTP_WINDOW_S, 1),
            false => (if options.parts.is_some() { 4.0 * WINDOW_S } else { WINDOW_S }, BATCHES_IN_FLIGHT_MAX),
        };
        let enough = gateways.max((batches * window_s) as usize / in_flight).max(16 * lanes);
        let is_busy = !options.http && batches / lanes as f64 > BUSY_BATCHES_PER_S;
        Self {
            parts,
            threads,
            writers: options.writers.map_or(enough, |writers| writers as usize).div_ceil(lanes),
            spread: options.spread || lanes > 1,
            sheds: options.shed,
            turn_gap_us: if is_busy { TURN_GAP_US.1 } else { TURN_GAP_US.0 },
        }
    }
}

/// A batch, by its place in the schedule.
#[derive(Clone, Copy)]
pub struct BatchId {
    pub stream: u32,
    pub number: u64,
    /// It cannot land in this wave or an earlier one.
    pub after: u64,
}

/// One thread's writers, on either protocol.
pub trait Writers {
    fn has_room(&self) -> bool;
    fn push(&mut self, batch: BatchId) -> Result<()>;
    /// Returns when there is work for a turn. Dropping this future loses nothing.
    async fn wait(&mut self);
    /// Sends what was pushed, and reports what was saved.
    fn turn(&mut self, saved: impl FnMut(BatchId, Receipt)) -> Result<()>;
    fn retries(&self) -> Retries;
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Played {
    /// From due time to acknowledgement.
    pub acknowledgement: Latencies,
    /// How late the generator itself was with a batch that a writer had room for.
    pub lag: Latencies,
    pub retries: Retries,
    pub shed_batches: u64,
}

impl Played {
    /// Waits for all, and fails if any has.
    pub fn sum(parts: impl Iterator<Item = Result<Self>>) -> Result<Self> {
        let mut all = Self::default();
        for part in parts.collect::<Vec<_>>() {
            let Self { acknowledgement, lag, retries, shed_batches } = part?;
            all.acknowledgement.add(&acknowledgement);
            all.lag.add(&lag);
            all.shed_batches += shed_batches;
            all.retries += retries;
        }
        Ok(all)
    }
}

/// One thread. Of all parts' threads, the one at place `first` sends that batch of each stream, and so on in turn.
pub struct Lane {
    load: Arc<Load>,
    first: usize,
    runtime: Runtime,
    writers: Protocol,
}

enum Protocol {
    Grpc(Box<GrpcWriters>),
    Http(HttpWriters),
}

impl Lane {
    pub fn on_grpc(load: &Arc<Load>, part: usize) -> Result<Vec<Self>> {
        let connect = |runtime: &Runtime| runtime.block_on(GrpcWriters::new(load.clone()));
        Self::prepare(load, part, |runtime| Ok(Protocol::Grpc(Box::new(connect(runtime)?))))
    }

    pub fn on_http(plan: &Arc<Plan>) -> Result<Vec<Self>> {
        Self::prepare(&plan.load, 0, |_| Ok(Protocol::Http(HttpWriters::new(plan.clone()))))
    }

    fn prepare(load: &Arc<Load>, part: usize, writers: impl Fn(&Runtime) -> Result<Protocol>) -> Result<Vec<Self>> {
        let lane = |thread| {
            let (first, runtime) = (part * load.sending.threads + thread, runtime()?);
            Ok(Self { load: load.clone(), first, writers: writers(&runtime)?, runtime })
        };
        (0..load.sending.threads).map(lane).collect()
    }

    fn play(self, start: Instant, report: impl Fn(Receipts) -> bool) -> Result<Played> {
        let next = vec![self.first as u64; self.load.schedule.streams.len()];
        let cursor = LaneCursor { load: &self.load, next, packer: ReceiptPacker::default(), played: Played::default() };
        match self.writers {
            Protocol::Grpc(writers) => self.runtime.block_on(cursor.play(*writers, start, report)),
            Protocol::Http(writers) => self.runtime.block_on(cursor.play(writers, start, report)),
        }
    }
}

/// Returns once every batch is saved or shed. Each lane comes with what takes its receipts, and tells if more are wanted.
pub fn play(lanes: impl Iterator<Item = (Lane, impl Fn(Receipts) -> bool + Send)>, start: Instant) -> Result<Played> {
    std::thread::scope(|scope| {
        let threads: Vec<_> = lanes.map(|(lane, report)| scope.spawn(move || lane.play(start, report))).collect();
        Played::sum(threads.into_iter().map(|thread| join(thread.join())))
    })
}

/// A lane's place in each stream.
struct LaneCursor<'a> {
    load: &'a Load,
    next: Vec<u64>,
    packer: ReceiptPacker,
    played: Played,
}

impl LaneCursor<'_> {
    /// When the next batch is due, and its stream.
    fn peek(&self) -> Option<(u64, usize)> {
        let open = self.load.schedule.streams.iter().zip(&self.next).enumerate();
        let open = open.filter(|(_, (stream, number))| **number < stream.batch_count());
        let next = open.map(|(stream, (schedule, &number))| (schedule.due_us(number), stream)).min();
        next.filter(|&(due_us, _)| due_us <= self.load.end_us.load(Relaxed))
    }

    fn push_due(&mut self, writers: &mut impl Writers, now_us: u64, blocked_until_us: u64) -> Result<()> {
        let Sending { parts, threads, sheds, .. } = self.load.sending;
        let mut pushed = 0;
        while pushed < BATCHES_PER_TURN_MAX {
            let Some((due_us, stream)) = self.peek().filter(|(due_us, _)| *due_us <= now_us) else { break };
            if writers.has_room() {
                self.played.lag.record(now_us - due_us.max(blocked_until_us));
                writers.push(self.packer.open(stream as u32, self.next[stream]))?;
                pushed += 1;
            } else if sheds {
                self.played.shed_batches += 1;
            } else {
                break;
            }
            self.next[stream] += (parts * threads) as u64;
        }
        Ok(())
    }

    async fn play(
        mut self,
        mut writers: impl Writers,
        start: Instant,
        report: impl Fn(Receipts) -> bool,
    ) -> Result<Played> {
        let (streams, Sending { sheds, turn_gap_us, .. }) = (&self.load.schedule.streams, self.load.sending);
        let mut pacer = Pacer::new()?;
        let (mut progress_us, mut blocked_until_us, mut is_blocked, mut wake_us, mut report_us) = (0, 0, false, 0, 0);
        pacer.sleep_until(start).await?;
        loop {
            let now_us = micros_since(start, Instant::now());
            if is_blocked {
                blocked_until_us = now_us;
            }
            if self.packer.is_idle() {
                progress_us = now_us;
            }
            if now_us >= wake_us {
                self.push_due(&mut writers, now_us, blocked_until_us)?;
                let next_us = self.peek().map_or(u64::MAX, |(due_us, _)| due_us);
                wake_us = if next_us <= now_us { now_us } else { next_us.max(now_us + turn_gap_us) };
            }
            is_blocked = !sheds && !writers.has_room();
            writers.turn(|batch, receipt| {
                self.played.acknowledgement.record(now_us - streams[batch.stream as usize].due_us(batch.number));
                self.packer.close(batch, receipt, now_us);
                progress_us = now_us;
            })?;
            let is_done = self.packer.is_idle() && wake_us == u64::MAX;
            if is_done || now_us >= report_us {
                ensure!(report(self.packer.take()), "the benchmark has ended");
                report_us = now_us + RECEIPTS_EVERY_US;
            }
            if is_done {
                return Ok(Played { retries: writers.retries(), ..self.played });
            }
            let is_stalled = now_us >= progress_us + STALL_MAX.as_micros() as u64;
            ensure!(!is_stalled, "the cluster acknowledged nothing for {} s", STALL_MAX.as_secs());
            let until_us = if sheds || writers.has_room() { wake_us.min(report_us) } else { report_us };
            tokio::select! {
                biased;
                () = writers.wait() => {}
                slept = pacer.sleep_until(start + Duration::from_micros(until_us)) => slept?,
            }
        }
    }
}
