//! Sends each batch when it is due, from a few threads.

use super::grpc::GrpcWriters;
use super::http::HttpWriters;
use super::pacer::Pacer;
use super::report::{Times, times};
use super::{Plan, STALL_MAX, micros_since, runtime};
use anyhow::{Result, ensure};
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::runtime::Runtime;
use wavefront_client::{Receipt, Retries};

const THREADS_MAX: usize = 16;
/// After this many, the thread sees to its connections.
const BATCHES_PER_TURN_MAX: usize = 256;
/// Batches that are due closer together than this go out in one message. Their wait counts as latency.
const TURN_GAP_US_MIN: u64 = 100;
/// The default writers can hold this much traffic unanswered.
const WINDOW_S: f64 = 0.5;

/// A batch, by its place in the schedule.
#[derive(Clone, Copy)]
pub struct BatchId {
    pub stream: u32,
    pub number: u64,
}

/// A saved batch. They sort in the order in which they applied.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Landed {
    pub wave: u64,
    pub index: u32,
    pub stream: u32,
    pub number: u64,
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

pub struct Played {
    pub landed: Vec<Landed>,
    /// From due time to acknowledgement.
    pub acknowledgement: Times,
    /// How late the generator itself was with a batch that a writer had room for.
    pub lag: Times,
    pub retries: Vec<Retries>,
    pub shed_batches: u64,
}

/// One thread, which sends every `count`th batch of each stream.
pub struct Lane {
    plan: Arc<Plan>,
    index: usize,
    count: usize,
    runtime: Runtime,
    writers: Protocol,
}

enum Protocol {
    Grpc(Box<GrpcWriters>),
    Http(HttpWriters),
}

impl Lane {
    pub fn prepare(plan: &Arc<Plan>) -> Result<Vec<Self>> {
        let (options, streams) = (&plan.options, &plan.schedule.streams);
        let batches: f64 = streams.iter().map(|stream| stream.batches_per_s_max()).sum();
        let updates: f64 = streams.iter().map(|stream| stream.batches_per_s_max() * stream.batch_len() as f64).sum();
        // What one thread sends while staying mostly idle.
        let needed = if options.http { batches / 8e3 + updates / 2e6 } else { batches / 3e5 + updates / 6e6 };
        let count = options.threads.map_or((needed.ceil() as usize).clamp(1, THREADS_MAX), |threads| threads as usize);
        let gateways = streams.iter().map(|stream| stream.gateway_count()).sum::<usize>();
        let in_flight = if options.http { 1.0 } else { wavefront_client::logic::BATCHES_IN_FLIGHT_MAX as f64 };
        let enough = gateways.max((batches * WINDOW_S / in_flight) as usize).max(16 * count);
        let writers = options.writers.map_or(enough, |writers| writers as usize).div_ceil(count);
        let spread = options.spread || count > 1;
        let lane = |index| {
            let runtime = runtime()?;
            let writers = match options.http {
                true => Protocol::Http(HttpWriters::new(plan.clone(), writers, spread)),
                false => Protocol::Grpc(Box::new(runtime.block_on(GrpcWriters::new(plan.clone(), writers, spread))?)),
            };
            Ok(Self { plan: plan.clone(), index, count, runtime, writers })
        };
        (0..count).map(lane).collect()
    }

    fn play(self, start: Instant) -> Result<Played> {
        let next = vec![self.index as u64; self.plan.schedule.streams.len()];
        let cursor = Cursor { plan: &self.plan, next, stride: self.count as u64 };
        match self.writers {
            Protocol::Grpc(writers) => self.runtime.block_on(cursor.play(*writers, start)),
            Protocol::Http(writers) => self.runtime.block_on(cursor.play(writers, start)),
        }
    }
}

/// Returns once every batch is saved or shed.
pub fn play(lanes: Vec<Lane>, start: Instant) -> Result<Played> {
    let threads: Vec<_> = lanes.into_iter().map(|lane| std::thread::spawn(move || lane.play(start))).collect();
    let mut all = Played::new(0);
    for thread in threads {
        let mut part = thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))?;
        all.landed.append(&mut part.landed);
        all.retries.append(&mut part.retries);
        all.acknowledgement += part.acknowledgement;
        all.lag += part.lag;
        all.shed_batches += part.shed_batches;
    }
    all.landed.sort();
    Ok(all)
}

impl Played {
    fn new(batches: u64) -> Self {
        // Growing it would stall the thread in the middle of the run.
        let mut landed = Vec::new();
        let _ = landed.try_reserve(batches as usize);
        Self { landed, acknowledgement: times(), lag: times(), retries: Vec::new(), shed_batches: 0 }
    }
}

/// A lane's place in each stream.
struct Cursor<'a> {
    plan: &'a Plan,
    next: Vec<u64>,
    stride: u64,
}

impl Cursor<'_> {
    /// The next batch, and when it is due.
    fn peek(&self) -> Option<(u64, BatchId)> {
        let open = self.plan.schedule.streams.iter().zip(&self.next).zip(0..);
        let open = open.filter(|((stream, number), _)| **number < stream.batch_count());
        let due = open.map(|((schedule, &number), stream)| (schedule.due_us(number), BatchId { stream, number }));
        due.min_by_key(|(due_us, _)| *due_us)
    }

    /// Gives how many batches the writers took.
    fn push_due(
        &mut self,
        writers: &mut impl Writers,
        now_us: u64,
        blocked_until_us: u64,
        played: &mut Played,
    ) -> Result<usize> {
        let mut pushed = 0;
        for _ in 0..BATCHES_PER_TURN_MAX {
            let Some((due_us, batch)) = self.peek().filter(|(due_us, _)| *due_us <= now_us) else { break };
            if writers.has_room() {
                played.lag.saturating_record(now_us - due_us.max(blocked_until_us));
                writers.push(batch)?;
                pushed += 1;
            } else if self.plan.options.shed {
                played.shed_batches += 1;
            } else {
                break;
            }
            self.next[batch.stream as usize] += self.stride;
        }
        Ok(pushed)
    }

    async fn play(mut self, mut writers: impl Writers, start: Instant) -> Result<Played> {
        let (streams, sheds) = (&self.plan.schedule.streams, self.plan.options.shed);
        let mut played = Played::new(streams.iter().map(|stream| stream.batch_count() / self.stride + 1).sum());
        let mut pacer = Pacer::new()?;
        let (mut pushed, mut progress_us, mut blocked_until_us, mut is_blocked) = (0, 0, 0, false);
        let mut wake_us = 0;
        pacer.sleep_until(start).await?;
        loop {
            let now_us = micros_since(start, Instant::now());
            if is_blocked {
                blocked_until_us = now_us;
            }
            if now_us >= wake_us {
                pushed += self.push_due(&mut writers, now_us, blocked_until_us, &mut played)?;
                let next_us = self.peek().map_or(u64::MAX, |(due_us, _)| due_us);
                wake_us = if next_us <= now_us { now_us } else { next_us.max(now_us + TURN_GAP_US_MIN) };
            }
            is_blocked = !sheds && !writers.has_room();
            writers.turn(|BatchId { stream, number }, Receipt { wave, index, .. }| {
                played.acknowledgement.saturating_record(now_us - streams[stream as usize].due_us(number));
                played.landed.push(Landed { wave, index, stream, number });
                progress_us = now_us;
            })?;
            if played.landed.len() == pushed {
                progress_us = now_us.max(wake_us);
                if wake_us == u64::MAX {
                    played.retries.push(writers.retries());
                    return Ok(played);
                }
            }
            let stall_us = progress_us + STALL_MAX.as_micros() as u64;
            ensure!(now_us < stall_us, "the cluster acknowledged nothing for {} s", STALL_MAX.as_secs());
            let until_us = if sheds || writers.has_room() { wake_us.min(stall_us) } else { stall_us };
            tokio::select! {
                biased;
                () = writers.wait() => {}
                slept = pacer.sleep_until(start + Duration::from_micros(until_us)) => slept?,
            }
        }
    }
}
