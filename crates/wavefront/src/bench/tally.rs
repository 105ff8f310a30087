//! Counts how long batches took from their due time to a sink.

use super::receipts::Landed;
use super::sinks::Heard;
use super::{Plan, micros_since};
use hdrhistogram::Histogram;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::fmt;
use std::sync::{Arc, OnceLock};
use std::time::Instant;

/// Microseconds, to three digits.
#[derive(Clone, Serialize, Deserialize)]
#[serde(into = "Vec<(u64, u64)>", from = "Vec<(u64, u64)>")]
pub struct Latencies(Histogram<u64>);

#[derive(Serialize)]
pub struct Spread {
    p50: f64,
    p99: f64,
    p999: f64,
    max: f64,
}

impl Latencies {
    #[inline]
    pub fn record(&mut self, micros: u64) {
        self.0.saturating_record(micros);
    }

    pub fn add(&mut self, other: &Self) {
        self.0 += &other.0;
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn spread(&self) -> Spread {
        let [p50, p99, p999, max] = [0.5, 0.99, 0.999, 1.0].map(|share| self.0.value_at_quantile(share) as f64 / 1e3);
        Spread { p50, p99, p999, max }
    }
}

impl Default for Latencies {
    fn default() -> Self {
        Self(Histogram::new_with_max(86_400_000_000, 3).expect("the bounds are valid"))
    }
}

impl From<Latencies> for Vec<(u64, u64)> {
    fn from(times: Latencies) -> Self {
        times.0.iter_recorded().map(|bucket| (bucket.value_iterated_to(), bucket.count_at_value())).collect()
    }
}

impl From<Vec<(u64, u64)>> for Latencies {
    fn from(buckets: Vec<(u64, u64)>) -> Self {
        let mut times = Self::default();
        buckets.into_iter().for_each(|(micros, count)| times.0.saturating_record_n(micros, count));
        times
    }
}

impl fmt::Display for Spread {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "p50 {:.2}  p99 {:.2}  p99.9 {:.2}  max {:.2} ms", self.p50, self.p99, self.p999, self.max)
    }
}

/// The moments at which the stretches of a run begin, while it goes on.
#[derive(Clone, Default)]
pub struct Marks(Arc<Mutex<Vec<Instant>>>);

impl Marks {
    pub fn set(&self) -> Instant {
        *self.0.lock().push_mut(Instant::now())
    }

    /// The number of the stretch that this moment is in.
    pub fn before(&self, at: Instant) -> Option<usize> {
        self.0.lock().partition_point(|&mark| mark <= at).checked_sub(1)
    }
}

pub struct Tally<'a> {
    plan: &'a Plan,
    pub start: Instant,
    struck_at: &'a OnceLock<Instant>,
    pub latency: Latencies,
    /// Of the further subscribers that keep a record.
    pub others: Latencies,
    pub updates: u64,
    /// When the sink had the last batch, and how many frames it had by then.
    pub end: (u64, u64),
    /// Of the batches that reached the sink after the fault.
    pub longest_wait_us: u64,
    /// The longest from a receipt until the sink held its wave.
    pub sink_lag_us: u64,
    /// When waves were acknowledged whose frames are yet to be counted.
    acknowledged_us: BTreeSet<(u64, u64)>,
    frames: u64,
    /// The updates that reached the sink in each period of the timeline, and their latency.
    periods: Vec<(u64, Spread)>,
    open_period: (u64, Latencies),
    /// The latency of the batches that were due in each stretch.
    marked: Option<(&'a Marks, Vec<Latencies>)>,
}

impl<'a> Tally<'a> {
    pub fn new(plan: &'a Plan, start: Instant, struck_at: &'a OnceLock<Instant>) -> Self {
        let (latency, others, updates, end, longest_wait_us, frames, periods, open_period) = Default::default();
        let (sink_lag_us, acknowledged_us) = Default::default();
        Self {
            plan,
            start,
            struck_at,
            latency,
            others,
            updates,
            end,
            longest_wait_us,
            sink_lag_us,
            acknowledged_us,
            frames,
            periods,
            open_period,
            marked: None,
        }
    }

    /// It goes by these, and prints any timeline as it grows.
    pub fn by(self, marks: &'a Marks) -> Self {
        Self { marked: Some((marks, Vec::new())), ..self }
    }

    pub fn by_mark(&self) -> Vec<Spread> {
        self.marked.iter().flat_map(|(_, stretches)| stretches).map(Latencies::spread).collect()
    }

    /// Waves, each with a time at which it was acknowledged.
    pub fn note_receipts(&mut self, waves: &[(u64, u64)]) {
        self.acknowledged_us.extend(waves);
    }

    /// A frame of the measured sink, and the batches that it is the first to show.
    pub fn count(&mut self, frame: &Heard, batches: &[Landed]) {
        let heard_us = micros_since(self.start, frame.at);
        self.frames += u64::from(heard_us > 0);
        for (_, acknowledged_us) in self.acknowledged_us.extract_if(..=(frame.wave, u64::MAX), |_| true) {
            self.sink_lag_us = self.sink_lag_us.max(heard_us.saturating_sub(acknowledged_us));
        }
        if batches.is_empty() {
            return;
        }
        if let Some((Marks(marks), stretches)) = &mut self.marked {
            let marks = marks.lock();
            stretches.resize_with(marks.len(), Latencies::default);
            for (_, wait_us) in waits(self.plan, heard_us, batches) {
                let begun = marks.partition_point(|&mark| micros_since(self.start, mark) <= heard_us - wait_us);
                stretches[..begun].last_mut().into_iter().for_each(|times| times.record(wait_us));
            }
            if !self.plan.options.timeline {
                return;
            }
        }
        self.end = (heard_us, self.frames);
        while self.plan.period().is_some_and(|period| frame.at >= self.start + period * (self.periods.len() as u32 + 1))
        {
            self.close_period();
        }
        let is_struck = self.struck_at.get().is_some_and(|at| frame.at > *at);
        for (updates, wait_us) in waits(self.plan, heard_us, batches) {
            self.open_period.0 += updates;
            self.open_period.1.record(wait_us);
            if is_struck {
                self.longest_wait_us = self.longest_wait_us.max(wait_us);
            }
        }
    }

    pub fn count_other(&mut self, frame: &Heard, batches: &[Landed]) {
        let heard_us = micros_since(self.start, frame.at);
        waits(self.plan, heard_us, batches).for_each(|(_, wait_us)| self.others.record(wait_us));
    }

    fn close_period(&mut self) {
        let (updates, times) = std::mem::take(&mut self.open_period);
        self.updates += updates;
        self.latency.add(&times);
        let unit = match self.plan.options.timeline {
            true => self.marked.is_some().then_some("second"),
            false => self.plan.is_long().then_some("minute"),
        };
        if let Some(unit) = unit {
            eprintln!("{unit} {}: {updates} updates, {}", self.periods.len(), times.spread());
        }
        self.periods.push((updates, times.spread()));
    }

    /// Completes the totals, and gives the periods.
    pub fn close(&mut self) -> Vec<(u64, Spread)> {
        self.close_period();
        std::mem::take(&mut self.periods)
    }
}

/// Each batch's updates, and how long after its due time it was heard of.
fn waits(plan: &Plan, heard_us: u64, batches: &[Landed]) -> impl Iterator<Item = (u64, u64)> {
    batches.iter().map(move |batch| {
        let stream = &plan.load.schedule.streams[batch.stream as usize];
        (stream.batch_len() as u64, heard_us.saturating_sub(stream.due_us(batch.number)))
    })
}
