//! What a node counts. `docs/monitoring.md` describes each metric.

mod report;
mod tap;

pub use report::{CONTENT_TYPE, report};
pub use tap::{Tap, count_refusal, overloaded, too_many_readers};

use prometheus::core::Collector;
use prometheus::{Counter, Histogram, HistogramOpts, IntCounter, IntCounterVec, IntGauge, Opts, Registry};
use std::sync::LazyLock;

/// A process runs one node.
pub static METERS: LazyLock<Meters> = LazyLock::new(|| Meters::new().expect("the metrics' names are valid"));

/// 2 s is a bound because outputs are promised within that time.
const BUCKETS_S: [f64; 18] =
    [0.00025, 0.0005, 0.001, 0.002, 0.003, 0.005, 0.0075, 0.01, 0.02, 0.03, 0.05, 0.075, 0.1, 0.25, 0.5, 1.0, 2.0, 5.0];

/// One thread writes each of these, except for `updates` and `refusals`, so they cost no contention.
pub struct Meters {
    registry: Registry,
    pub writes: Histogram,
    pub reads: Histogram,
    syncs: Histogram,
    pub updates: IntCounter,
    batches: IntCounter,
    pub frames: IntCounter,
    pub subscriptions: IntGauge,
    refusals: IntCounterVec,
    events: IntCounterVec,
    work_s: Counter,
    synced_bytes: IntCounter,
    cold_bytes: IntCounter,
    sent_bytes: IntCounter,
    received_bytes: IntCounter,
}

impl Meters {
    fn new() -> prometheus::Result<Self> {
        let registry = Registry::new_custom(Some("wavefront".into()), None)?;
        let histogram = |name, help| {
            enlist(&registry, Histogram::with_opts(HistogramOpts::new(name, help).buckets(BUCKETS_S.into())))
        };
        let counter = |name, help| enlist(&registry, IntCounter::new(name, help));
        let counters = |name, label, help| enlist(&registry, IntCounterVec::new(Opts::new(name, help), &[label]));
        let meters = Self {
            writes: histogram("write_duration_seconds", "From taking a write to acknowledging it.")?,
            reads: histogram("read_duration_seconds", "From taking a read of the present to answering it.")?,
            syncs: histogram("disk_sync_duration_seconds", "Appending one record to the log and syncing it.")?,
            updates: counter("updates_received_total", "Updates sent to this node, with repeats and refused ones.")?,
            batches: counter("batches_acknowledged_total", "Batches that this node acknowledged as saved.")?,
            frames: counter("frames_total", "Frames made for this node's subscribers, empty ones included.")?,
            subscriptions: enlist(&registry, IntGauge::new("subscriptions", "Open subscriptions on this node."))?,
            refusals: counters("refusals_total", "code", "Well-formed requests that this node refused.")?,
            events: counters("events_total", "event", "Rare events, as named in the log.")?,
            work_s: enlist(&registry, Counter::new("work_seconds_total", "Time spent on reactors and other jobs."))?,
            synced_bytes: counter("disk_written_bytes_total", "Bytes appended to the log.")?,
            cold_bytes: counter("cold_written_bytes_total", "Bytes of fragments of stripes that were written.")?,
            sent_bytes: counter("peer_sent_bytes_total", "Bytes of packets for other nodes.")?,
            received_bytes: counter("peer_received_bytes_total", "Bytes of packets from other nodes.")?,
            registry,
        };
        // A rate misses the first rise of a counter that was absent before.
        for code in ["overloaded", "unavailable"] {
            meters.refusals.with_label_values(&[code]);
        }
        Ok(meters)
    }
}

fn enlist<C: Collector + Clone + 'static>(registry: &Registry, made: prometheus::Result<C>) -> prometheus::Result<C> {
    let collector = made?;
    registry.register(Box::new(collector.clone()))?;
    Ok(collector)
}
