//! The figures of a run.

use super::Plan;
use super::churn::Churned;
use super::crowd;
use super::fault::Struck;
use super::load::Played;
use super::tally::{Spread, Tally};
use super::usage::{Holdings, Used};
use serde::Serialize;
use std::fmt;
use std::time::Duration;
use wavefront_client::Retries;

const NODES_PRINTED_MAX: usize = 10;

/// What a run leaves besides its frames and receipts.
pub struct Findings {
    pub played: Played,
    pub struck: Option<Struck>,
    pub churned: Option<Churned>,
    pub holdings: Vec<Holdings>,
    pub used: Used,
    pub clock_error: Option<Duration>,
}

#[derive(Serialize)]
pub struct Report {
    /// Saved, over the time until the sink had the last of them.
    updates_per_s: u64,
    /// Of each batch, from its due time to the sink's frame.
    latency_ms: Spread,
    verified: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub problem: Option<String>,
    offered_per_s: u64,
    updates: u64,
    waves_per_s: u64,
    acknowledgement_ms: Spread,
    /// The longest from a receipt until the sink held its wave.
    sink_lag_max_ms: f64,
    generator_lag_ms: Spread,
    retries: Retries,
    shed_batches: u64,
    /// Of the further subscribers that kept a record.
    #[serde(skip_serializing_if = "Option::is_none")]
    subscribers_latency_ms: Option<Spread>,
    #[serde(flatten)]
    readers: crowd::CrowdReport,
    #[serde(skip_serializing_if = "Option::is_none")]
    fault: Option<FaultReport>,
    #[serde(skip_serializing_if = "Option::is_none")]
    churn: Option<Churned>,
    /// How far the start of a part may have been off, and with it the latency of that part's batches.
    #[serde(skip_serializing_if = "Option::is_none")]
    clock_error_ms: Option<f64>,
    #[serde(flatten)]
    used: Used,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    timeline: Vec<Period>,
}

#[derive(Serialize)]
struct FaultReport {
    node: String,
    reactors: usize,
    /// Of the batches that had not reached the sink when it struck.
    longest_wait_ms: f64,
}

/// The batches that reached the sink in one second or minute, and what was held at its end.
#[derive(Serialize)]
struct Period {
    from_s: u64,
    updates: u64,
    latency_ms: Spread,
    #[serde(flatten)]
    holdings: Option<Holdings>,
}

impl Report {
    pub(super) fn new(
        plan: &Plan,
        mut tally: Tally,
        problem: Option<String>,
        findings: Findings,
        readers: crowd::CrowdReport,
    ) -> Self {
        let Findings { played, struck, churned, holdings, used, clock_error } = findings;
        let periods = tally.close().into_iter().enumerate().filter_map(|(at, (updates, latency_ms))| {
            let (from_s, holdings) = (plan.period()?.as_secs() * at as u64, holdings.get(at).copied());
            Some(Period { from_s, updates, latency_ms, holdings })
        });
        let (end_us, waves) = tally.end;
        let per_s = |count: u64| (count as f64 / plan.seconds.max(end_us as f64 / 1e6)).round() as u64;
        Self {
            updates_per_s: per_s(tally.updates),
            latency_ms: tally.latency.spread(),
            verified: !plan.options.no_verify && problem.is_none(),
            problem,
            offered_per_s: (plan.load.schedule.update_count() as f64 / plan.seconds).round() as u64,
            updates: tally.updates,
            waves_per_s: per_s(waves),
            acknowledgement_ms: played.acknowledgement.spread(),
            sink_lag_max_ms: tally.sink_lag_us as f64 / 1e3,
            generator_lag_ms: played.lag.spread(),
            retries: played.retries,
            shed_batches: played.shed_batches,
            subscribers_latency_ms: (!tally.others.is_empty()).then(|| tally.others.spread()),
            readers,
            fault: struck.map(|struck| FaultReport {
                node: struck.node.clone(),
                reactors: struck.reactors,
                longest_wait_ms: tally.longest_wait_us as f64 / 1e3,
            }),
            churn: churned,
            clock_error_ms: clock_error.map(|error| error.as_micros() as f64 / 1e3),
            used,
            timeline: periods.collect(),
        }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        for Period { from_s, updates, latency_ms, holdings } in &self.timeline {
            let held = holdings.map_or(String::new(), |holdings| format!("; {holdings}"));
            writeln!(out, "second {from_s:<8} {updates} updates, {latency_ms}{held}")?;
        }
        let Self { updates_per_s, offered_per_s, waves_per_s, shed_batches, used, .. } = self;
        writeln!(out, "served          {updates_per_s} of {offered_per_s} updates/s, in {waves_per_s} waves/s")?;
        writeln!(out, "to the sink     {}", self.latency_ms)?;
        if let Some(latency) = &self.subscribers_latency_ms {
            writeln!(out, "to other sinks  {latency}")?;
        }
        write!(out, "{}", self.readers)?;
        writeln!(out, "to the receipt  {}", self.acknowledgement_ms)?;
        writeln!(out, "receipt to sink max {:.2} ms", self.sink_lag_max_ms)?;
        writeln!(out, "generator's lag {}", self.generator_lag_ms)?;
        let Retries { resent, overloaded, sequence_gap, unavailable, connections_lost } = self.retries;
        writeln!(
            out,
            "refusals        {overloaded} overloaded, {sequence_gap} out of order, {unavailable} unavailable"
        )?;
        writeln!(out, "batches         {resent} sent again, {shed_batches} shed; {connections_lost} connections lost")?;
        if let Some(FaultReport { node, reactors, longest_wait_ms }) = &self.fault {
            writeln!(out, "fault           {node}, with {reactors} reactors: longest wait {longest_wait_ms:.1} ms")?;
        }
        if let Some(Churned { killed, wiped, slowest_return_s, .. }) = &self.churn {
            writeln!(out, "churn           {killed} killed, {wiped} of them wiped; all back in {slowest_return_s} s")?;
        }
        if let Some(error) = self.clock_error_ms {
            writeln!(out, "parts' clocks   known to within {error} ms")?;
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
