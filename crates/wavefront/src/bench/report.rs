//! The figures of a run.

use super::fault::Struck;
use super::load::{Landed, Played};
use super::sinks::{Heard, Records};
use super::usage::Used;
use super::{Plan, micros_since};
use hdrhistogram::Histogram;
use serde::Serialize;
use std::fmt;
use std::time::Instant;
use wavefront_client::Retries;

const NODES_PRINTED_MAX: usize = 10;

/// Microseconds, to three digits.
pub type Times = Histogram<u64>;

pub fn times() -> Times {
    Histogram::new_with_max(86_400_000_000, 3).expect("the bounds are valid")
}

#[derive(Serialize)]
pub struct Report {
    /// Saved, over the time until the sink had the last of them.
    updates_per_s: u64,
    /// Of each batch, from its due time to the sink's frame.
    latency_ms: Spread,
    pub verified: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub problem: Option<String>,
    offered_per_s: u64,
    updates: u64,
    waves_per_s: u64,
    acknowledgement_ms: Spread,
    generator_lag_ms: Spread,
    retries: RetryCounts,
    shed_batches: u64,
    /// Of the further subscribers that kept a record.
    #[serde(skip_serializing_if = "Option::is_none")]
    subscribers_latency_ms: Option<Spread>,
    #[serde(skip_serializing_if = "Option::is_none")]
    fault: Option<FaultReport>,
    #[serde(flatten)]
    used: Used,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    timeline: Vec<Second>,
}

#[derive(Serialize)]
struct Spread {
    p50: f64,
    p99: f64,
    p999: f64,
    max: f64,
}

#[derive(Serialize)]
struct RetryCounts {
    resent: u64,
    overloaded: u64,
    sequence_gap: u64,
    unavailable: u64,
    connections_lost: u64,
}

#[derive(Serialize)]
struct FaultReport {
    node: String,
    reactors: usize,
    /// Of the batches that had not reached the sink when it struck.
    longest_wait_ms: f64,
}

/// The batches that were due in one second, and were saved.
#[derive(Serialize)]
struct Second {
    updates: u64,
    latency_ms: Spread,
}

impl Report {
    pub(super) fn new(
        plan: &Plan,
        start: Instant,
        played: &Played,
        records: &Records,
        struck: Option<&Struck>,
        used: Used,
    ) -> Self {
        let struck_us = struck.map_or(u64::MAX, |struck| micros_since(start, struck.at));
        let (mut latency, mut updates, mut end_us, mut longest_wait_us) = (times(), 0, 0, 0);
        let mut seconds: Vec<(u64, Times)> = Vec::new();
        for (batch, due_us, heard_us) in arrivals(plan, start, &played.landed, &records.measured) {
            let (len, wait_us) = (plan.schedule.streams[batch.stream as usize].batch_len() as u64, heard_us - due_us);
            latency.saturating_record(wait_us);
            (updates, end_us) = (updates + len, heard_us);
            if heard_us > struck_us {
                longest_wait_us = wait_us.max(longest_wait_us);
            }
            if plan.options.timeline {
                let second = (due_us / 1_000_000) as usize;
                seconds.resize_with(seconds.len().max(second + 1), || (0, times()));
                seconds[second].0 += len;
                seconds[second].1.saturating_record(wait_us);
            }
        }
        let mut others = times();
        for record in &records.others {
            let waits = arrivals(plan, start, &played.landed, record).map(|(_, due_us, heard_us)| heard_us - due_us);
            waits.for_each(|wait_us| others.saturating_record(wait_us));
        }
        let per_s = |count: u64| (count as f64 / plan.seconds.max(end_us as f64 / 1e6)).round() as u64;
        let waves = records.measured.iter().filter(|frame| (1..=end_us).contains(&micros_since(start, frame.at)));
        Self {
            updates_per_s: per_s(updates),
            latency_ms: Spread::of(&latency),
            verified: false,
            problem: None,
            offered_per_s: (plan.schedule.update_count() as f64 / plan.seconds).round() as u64,
            updates,
            waves_per_s: per_s(waves.count() as u64),
            acknowledgement_ms: Spread::of(&played.acknowledgement),
            generator_lag_ms: Spread::of(&played.lag),
            retries: RetryCounts::of(&played.retries),
            shed_batches: played.shed_batches,
            subscribers_latency_ms: (!others.is_empty()).then(|| Spread::of(&others)),
            fault: struck.map(|struck| FaultReport {
                node: struck.node.clone(),
                reactors: struck.reactors,
                longest_wait_ms: longest_wait_us as f64 / 1e3,
            }),
            used,
            timeline: seconds
                .iter()
                .map(|(updates, times)| Second { updates: *updates, latency_ms: Spread::of(times) })
                .collect(),
        }
    }
}

/// Each batch with its due time, and the time at which the sink had its wave or a later one.
fn arrivals<'a>(
    plan: &'a Plan,
    start: Instant,
    landed: &'a [Landed],
    frames: &'a [Heard],
) -> impl Iterator<Item = (&'a Landed, u64, u64)> {
    let mut frames = frames.iter().map(move |frame| (frame.wave, micros_since(start, frame.at))).peekable();
    landed.iter().map_while(move |batch| {
        while frames.next_if(|(wave, _)| *wave < batch.wave).is_some() {}
        let due_us = plan.schedule.streams[batch.stream as usize].due_us(batch.number);
        Some((batch, due_us, frames.peek()?.1.max(due_us)))
    })
}

impl Spread {
    fn of(times: &Times) -> Self {
        let [p50, p99, p999, max] = [0.5, 0.99, 0.999, 1.0].map(|share| times.value_at_quantile(share) as f64 / 1e3);
        Self { p50, p99, p999, max }
    }
}

impl RetryCounts {
    fn of(threads: &[Retries]) -> Self {
        let sum = |count: fn(&Retries) -> u64| threads.iter().map(count).sum();
        Self {
            resent: sum(|retries| retries.resent),
            overloaded: sum(|retries| retries.overloaded),
            sequence_gap: sum(|retries| retries.sequence_gap),
            unavailable: sum(|retries| retries.unavailable),
            connections_lost: sum(|retries| retries.connections_lost),
        }
    }
}

impl fmt::Display for Spread {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "p50 {:.2}  p99 {:.2}  p99.9 {:.2}  max {:.2} ms", self.p50, self.p99, self.p999, self.max)
    }
}

impl fmt::Display for Report {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (at, second) in self.timeline.iter().enumerate() {
            writeln!(out, "second {at:<8} {} updates, {}", second.updates, second.latency_ms)?;
        }
        let Self { updates_per_s, offered_per_s, waves_per_s, shed_batches, used, .. } = self;
        writeln!(out, "served          {updates_per_s} of {offered_per_s} updates/s, in {waves_per_s} waves/s")?;
        writeln!(out, "to the sink     {}", self.latency_ms)?;
        if let Some(latency) = &self.subscribers_latency_ms {
            writeln!(out, "to other sinks  {latency}")?;
        }
        writeln!(out, "to the receipt  {}", self.acknowledgement_ms)?;
        writeln!(out, "generator's lag {}", self.generator_lag_ms)?;
        let RetryCounts { resent, overloaded, sequence_gap, unavailable, connections_lost } = self.retries;
        writeln!(
            out,
            "refusals        {overloaded} overloaded, {sequence_gap} out of order, {unavailable} unavailable"
        )?;
        writeln!(out, "batches         {resent} sent again, {shed_batches} shed; {connections_lost} connections lost")?;
        if let Some(FaultReport { node, reactors, longest_wait_ms }) = &self.fault {
            writeln!(out, "fault           {node}, with {reactors} reactors: longest wait {longest_wait_ms:.1} ms")?;
        }
        writeln!(out, "cores           {:.2} for the nodes, {:.2} for the benchmark", used.cores, used.bench_cores)?;
        let mut busiest: Vec<_> = used.nodes.iter().collect();
        busiest.sort_by(|a, b| b.cores.total_cmp(&a.cores));
        for node in busiest.iter().take(NODES_PRINTED_MAX) {
            let (name, role) = (&node.name, if node.is_leader { ", leader" } else { "" });
            writeln!(
                out,
                "  {name:<13} {:.2} cores, {} MB, {} reactors{role}",
                node.cores, node.memory_mb, node.reactors
            )?;
        }
        match &self.problem {
            Some(problem) => writeln!(out, "WRONG           {problem}"),
            None if self.verified => writeln!(out, "verified        every frame and every final value"),
            None => writeln!(out, "not verified"),
        }
    }
}
