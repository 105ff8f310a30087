//! The measured sink and any further subscribers.

use super::http::{HttpSink, Session};
use super::{Plan, STALL_MAX, connect, join};
use crate::runtime::runtime;
use anyhow::{Context, Result, bail};
use futures_util::future::try_join_all;
use std::ops::Range;
use std::sync::{Arc, mpsc};
use std::thread::JoinHandle;
use std::time::Instant;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::timeout;
use wavefront_client::{Frame, Sink};
use wavefront_graph::{SignalId, Value};
use xxhash_rust::xxh3::xxh3_64;

const SUBSCRIBERS_PER_THREAD: u32 = 125;
/// One further subscriber in this many keeps a record like the measured sink's.
const RECORDING_EVERY: u32 = 64;
const STALLED_SUBSCRIBER: u32 = 1;
const FIRST_FRAMES_AT_ONCE: usize = 16;

/// A frame, as far as it is kept.
#[derive(Clone, Copy)]
pub struct Heard {
    pub wave: u64,
    pub time_ms: u64,
    pub at: Instant,
    pub hash: u64,
}

impl Heard {
    pub fn of(frame: &Frame) -> Self {
        let (at, values) = (Instant::now(), frame.by_number().iter().map(|(id, value)| (*id, value)));
        Self { wave: frame.wave, time_ms: frame.time_ms, at, hash: Self::hash(values) }
    }

    /// The order does not matter.
    pub fn hash<'a>(values: impl Iterator<Item = (SignalId, &'a Value)>) -> u64 {
        let hash_one = |(id, value): (SignalId, &Value)| {
            let (kind, bits) = match value {
                Value::Int(int) => (0, *int as u64),
                Value::Float(float) => (1, float.to_bits()),
                Value::Bool(flag) => (2, u64::from(*flag)),
                // JSON may be written again on its way, with its fields in another order.
                Value::Json(text) => {
                    let json: serde_json::Value = serde_json::from_str(text).unwrap_or_default();
                    (3, xxh3_64(json.to_string().as_bytes()))
                }
                Value::Error(cause) => (4, xxh3_64(cause.as_bytes())),
                Value::Keys(keys) => (5, xxh3_64(keys.as_bytes())),
            };
            xxh3_64([bits, u64::from(id.0) << 3 | kind].map(u64::to_le_bytes).as_flattened())
        };
        values.map(hash_one).fold(0, u64::wrapping_add)
    }
}

/// Each record starts with its sink's snapshot.
pub struct SinkRecords {
    pub measured: mpsc::Receiver<Heard>,
    pub others: Vec<mpsc::Receiver<Heard>>,
}

pub struct Sinks {
    /// The measured sink has the first to itself.
    threads: Vec<JoinHandle<Result<()>>>,
    last_wave: watch::Sender<u64>,
}

impl Sinks {
    /// Returns once every sink has its snapshot.
    pub fn start(plan: &Arc<Plan>) -> Result<(Self, SinkRecords)> {
        let end = plan.options.subscribers + 1;
        let others = (1..end).step_by(SUBSCRIBERS_PER_THREAD as usize);
        let others = others.map(|first| first..end.min(first + SUBSCRIBERS_PER_THREAD));
        let mut sinks = Self { threads: Vec::new(), last_wave: watch::Sender::new(u64::MAX) };
        let mut records = Vec::new();
        for numbers in std::iter::once(0..1).chain(others) {
            let (plan, last_wave, (started, has_started)) =
                (plan.clone(), sinks.last_wave.subscribe(), mpsc::channel());
            let thread = std::thread::spawn(move || runtime()?.block_on(listen(plan, numbers, started, last_wave)));
            match has_started.recv() {
                Ok(more) => records.extend(more),
                Err(_) => return Err(join(thread.join()).err().context("a sink ended early")?),
            }
            sinks.threads.push(thread);
        }
        Ok((sinks, SinkRecords { measured: records.remove(0), others: records }))
    }

    /// Waits until every sink that reads has this wave.
    pub fn finish(self, last_wave: u64) -> Result<()> {
        self.last_wave.send_replace(last_wave);
        self.threads.into_iter().try_for_each(|thread| join(thread.join()))
    }
}

enum Subscriber {
    Grpc(Box<Sink>),
    Http(HttpSink),
}

impl Subscriber {
    async fn next(&mut self) -> Result<Heard> {
        let next = async {
            match self {
                Self::Http(sink) => sink.next().await,
                Self::Grpc(sink) => Ok(Heard::of(&sink.next().await?)),
            }
        };
        timeout(STALL_MAX, next).await.with_context(|| format!("a sink got no frame for {} s", STALL_MAX.as_secs()))?
    }

    /// For a subscriber that keeps no record.
    async fn next_wave(&mut self) -> Result<u64> {
        match self {
            Self::Http(sink) => Ok(sink.next().await?.wave),
            Self::Grpc(sink) => Ok(sink.next().await?.wave),
        }
    }
}

async fn listen(
    plan: Arc<Plan>,
    numbers: Range<u32>,
    started: mpsc::Sender<Vec<mpsc::Receiver<Heard>>>,
    mut last_wave: watch::Receiver<u64>,
) -> Result<()> {
    let spread = plan.options.spread || numbers.start > 0;
    let mut subscribers: Vec<_> = if plan.options.http {
        let session = Session::new(plan.clone(), spread);
        numbers.clone().map(|number| Subscriber::Http(HttpSink::new(session.clone(), number.into()))).collect()
    } else {
        let client = connect(&plan.load.entry, &plan.load.addresses, spread).await?;
        numbers.clone().map(|_| Subscriber::Grpc(client.sink(&plan.patterns).every_wave().into())).collect()
    };
    let mut snapshots = Vec::new();
    for some in subscribers.chunks_mut(FIRST_FRAMES_AT_ONCE) {
        snapshots.extend(try_join_all(some.iter_mut().map(Subscriber::next)).await?);
    }
    let (mut records, mut following) = (Vec::new(), JoinSet::new());
    for ((subscriber, snapshot), number) in subscribers.into_iter().zip(snapshots).zip(numbers) {
        let is_recording = number == 0 || number % RECORDING_EVERY == STALLED_SUBSCRIBER + 1;
        let (record, frames) = is_recording.then(mpsc::channel).unzip();
        records.extend(frames);
        let stalls = number == STALLED_SUBSCRIBER && !plan.options.no_stall;
        following.spawn(follow(subscriber, snapshot, record, stalls, last_wave.clone()));
    }
    let _ = started.send(records);
    let all_ended = async {
        while let Some(outcome) = following.join_next().await {
            outcome??;
        }
        Ok(())
    };
    let given_up = async {
        // Without a last wave, the run has failed.
        last_wave.changed().await?;
        tokio::time::sleep(STALL_MAX).await;
        bail!("a sink did not get the last wave within {} s", STALL_MAX.as_secs())
    };
    tokio::select! {
        outcome = all_ended => outcome,
        outcome = given_up => outcome,
    }
}

async fn follow(
    mut subscriber: Subscriber,
    snapshot: Heard,
    record: Option<mpsc::Sender<Heard>>,
    stalls: bool,
    mut last_wave: watch::Receiver<u64>,
) -> Result<()> {
    if stalls {
        return Ok(last_wave.changed().await?);
    }
    let keep = |frame: Heard| {
        let _ = record.as_ref().map(|record| record.send(frame));
        frame.wave
    };
    let (mut wave, mut end) = (keep(snapshot), u64::MAX);
    while wave < end {
        wave = if record.is_some() { keep(subscriber.next().await?) } else { subscriber.next_wave().await? };
        // Unlike `borrow`, this takes no lock that all threads share.
        if last_wave.has_changed()? {
            end = *last_wave.borrow();
        }
    }
    Ok(())
}
