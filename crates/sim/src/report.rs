//! What a run found.

use crate::Speed;
use crate::scenario::Action;
use serde::Serialize;
use std::borrow::Cow;
use std::collections::BTreeMap;
use std::fmt;
use wavefront_core::Status;

#[derive(Clone, Debug, Serialize)]
pub struct Report {
    pub seed: u64,
    /// Covers every packet, timer, disk operation, job, request and reply, with its time.
    pub trace_hash: String,
    /// How many of those there were.
    pub events: u64,
    pub simulated_s: f64,
    pub violations: Vec<Violation>,
    pub nodes: usize,
    pub updates_saved: u64,
    /// The waves that the oracle evaluated, and the values seen by clients that were compared with it.
    pub waves_checked: u64,
    pub values_checked: u64,
    /// The longest that a healthy sink waited for an acknowledged wave while a majority was reachable.
    pub sink_lag_ms_max: f64,
    /// When that wait ended.
    pub sink_lag_until_s: f64,
    /// How much of the time the promise of 2 s was enforced: in all, and while some fault was in force.
    pub enforcement: Enforcement,
    pub enforcement_under_faults: Enforcement,
    pub speed: Speed,
    pub counters: Counters,
    /// Each running node's status at the first violation, or when the run was stopped early.
    #[serde(skip)]
    pub statuses: Vec<Status>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Enforcement {
    /// The time in which some node reached a working majority that had its disks.
    pub majority_us: u64,
    /// The part of it in which a sink that waited for more than 2 s would have failed the run.
    pub enforced_us: u64,
}

impl Enforcement {
    pub fn percent(&self) -> f64 {
        100.0 * self.enforced_us as f64 / self.majority_us.max(1) as f64
    }
}

impl std::ops::AddAssign for Enforcement {
    fn add_assign(&mut self, other: Self) {
        self.majority_us += other.majority_us;
        self.enforced_us += other.enforced_us;
    }
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Violation {
    pub promise: Promise,
    pub at_s: f64,
    pub message: String,
}

impl Violation {
    pub(crate) fn is_lateness(&self) -> bool {
        self.promise == Promise::Timely
    }

    /// The message without its numbers and circumstances: equal for violations that are likely the same bug.
    pub fn signature(&self) -> String {
        let gist = self.message.split([';', '\n']).next().and_then(|gist| gist.split(", though").next());
        let words = gist.unwrap_or_default().split(' ').take(24);
        let words =
            words.map(|word| if word.contains(char::is_numeric) && !word.contains(".rs:") { "_" } else { word });
        format!("{}: {}", self.promise, words.collect::<Vec<_>>().join(" "))
    }
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "at {:.6} s, {}: {}", self.at_s, self.promise, self.message)
    }
}

/// What was broken.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Promise {
    /// A reactor gives the same output for the same inputs, also after its state was saved and restored.
    Deterministic,
    /// An acknowledged batch has one place in one wave, for ever.
    ExactlyOnce,
    /// Every value is the one that a sequential evaluation gives in that wave.
    GlitchFree,
    /// Sinks see every wave in order, snapshots are fresh, history is kept, and wave time is sane.
    InOrder,
    /// The stripes of every checkpoint on offer would outlive any minority of the disks.
    Durable,
    /// With a majority, writes are acknowledged within 5 s and reach sinks within 2 s.
    Timely,
    /// When the faults end, every node, writer and sink catches up.
    Recovers,
    /// Queues, memory and disk stay within their bounds.
    Bounded,
    /// A status agrees with itself, and calls no node a replica that has long stopped.
    Truthful,
    /// A node does not panic, halt, spin or misuse its driver.
    Running,
    /// One of the user's own.
    Invariant,
}

impl fmt::Display for Promise {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.serialize(f)
    }
}

/// How often each fault struck and each event happened, which shows the rare paths that were reached.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Counters(BTreeMap<Cow<'static, str>, u64>);

impl Counters {
    pub fn get(&self, name: &str) -> u64 {
        self.0.get(name).copied().unwrap_or(0)
    }

    /// How many faults struck.
    pub fn faults(&self) -> u64 {
        self.sum_of("fault_")
    }

    pub(crate) fn sum_of(&self, prefix: &str) -> u64 {
        self.iter().filter(|(name, _)| name.starts_with(prefix)).map(|(_, count)| count).sum()
    }

    pub fn iter(&self) -> impl Iterator<Item = (&str, u64)> {
        self.0.iter().map(|(name, &count)| (&**name, count))
    }

    pub(crate) fn add(&mut self, name: impl Into<Cow<'static, str>>) {
        *self.0.entry(name.into()).or_default() += 1;
    }

    pub(crate) fn add_fault(&mut self, action: Action) {
        self.add(format!("fault_{action}").replace('-', "_"));
    }
}
