//! The figures of a national run.

use super::super::tally::Spread;
use super::super::usage::Holdings;
use serde::Serialize;
use std::collections::BTreeMap;
use std::fmt;
use wavefront_client::Retries;
use wavefront_workload::national::National;

#[derive(Serialize)]
pub struct NationalReport {
    pub load: National,
    pub phases: Vec<Phase>,
    pub verified: bool,
    /// Values, rows and statements.
    pub compared: u64,
    pub wrong: u64,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub problem: Option<String>,
}

#[derive(Serialize)]
pub struct Phase {
    pub name: &'static str,
    /// Until a sink held its last results.
    pub seconds: f64,
    /// How much of that came after the last receipt.
    pub after_receipt_s: f64,
    pub waves: u64,
    /// Written, priced anew or read.
    pub readings: u64,
    pub readings_per_s: u64,
    /// Of all nodes.
    pub cpu_s: f64,
    pub ns_per_reading: u64,
    /// Less what the nodes took in as long a time of the phase `idle`.
    pub ns_per_reading_beyond_idle: u64,
    pub bench_cores: f64,
    pub retries: Retries,
    /// At its end.
    #[serde(flatten)]
    pub holdings: Holdings,
    #[serde(flatten)]
    pub timings: BTreeMap<&'static str, Spread>,
    /// Of the other traffic's batches that were due in it, from then until the sink.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub alarm_latency_ms: Option<Spread>,
    /// From each receipt that came in it, until a sink of bills held its wave, and one of their sums.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub bill_wait_ms: Option<Spread>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub sum_wait_ms: Option<Spread>,
}

impl fmt::Display for Phase {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { name, seconds, after_receipt_s, readings, readings_per_s, cpu_s, retries, holdings, .. } = self;
        write!(out, "{name:<18}{seconds:.2} s ({after_receipt_s:.2} after the last receipt), {cpu_s:.2} s of CPU; ")?;
        write!(out, "{} waves, memory {} MB, disk {} MB", self.waves, holdings.memory_mb, holdings.disk_mb)?;
        if *readings > 0 {
            let (ns, beyond_idle, refused) = (self.ns_per_reading, self.ns_per_reading_beyond_idle, retries.overloaded);
            write!(out, "\n{:18}{readings} at {readings_per_s}/s, {ns} ns each ({beyond_idle} beyond idle); ", "")?;
            write!(out, "{refused} refusals, {} resends", retries.resent)?;
        }
        let waits = [("alarms", &self.alarm_latency_ms), ("bills", &self.bill_wait_ms), ("sums", &self.sum_wait_ms)];
        let waits = waits.iter().filter_map(|(name, spread)| Some((name, spread.as_ref()?)));
        for (name, spread) in self.timings.iter().chain(waits) {
            write!(out, "\n{:18}{}: {spread}", "", name.trim_end_matches("_ms").replace('_', " "))?;
        }
        Ok(())
    }
}

impl fmt::Display for NationalReport {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.phases.iter().try_for_each(|phase| writeln!(out, "{phase}"))?;
        match &self.problem {
            Some(problem) => writeln!(out, "WRONG             {problem} ({} of {})", self.wrong, self.compared),
            None if self.verified => writeln!(out, "verified          every key, in {} comparisons", self.compared),
            None => writeln!(out, "not verified"),
        }
    }
}
