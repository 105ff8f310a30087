//! Many seeds on many threads.

use crate::report::{Enforcement, Report, Violation};
use crate::{Error, Simulation};
use serde::Serialize;
use std::collections::BTreeMap;
use std::ops::{ControlFlow, Range};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Mutex, mpsc};

const LAG_STEP_MS: u64 = 250;
const SLOWEST_SEEDS: usize = 10;

/// The sum of many runs. It does not depend on the number of threads, unless the sweep was stopped early.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Sweep {
    pub seeds: u64,
    /// Combines the trace hashes of all seeds.
    #[serde(serialize_with = "as_hex")]
    pub trace_hash: u64,
    pub events: u64,
    pub simulated_s: f64,
    pub values_checked: u64,
    pub sink_lag_ms_max: f64,
    /// How much of the time the promise of 2 s was enforced: in all, and while some fault was in force.
    pub enforcement: Enforcement,
    pub enforcement_under_faults: Enforcement,
    /// How many seeds needed an operator, and how often they did.
    pub operator: Reach,
    /// The first violation of each seed that has one.
    pub failures: BTreeMap<u64, Violation>,
    pub reached: BTreeMap<String, Reach>,
    /// How many seeds had each number of nodes at the start, and each number of faults that struck.
    pub seeds_by_nodes: BTreeMap<usize, u64>,
    pub seeds_by_faults: BTreeMap<u64, u64>,
    /// How many seeds had a longest sink lag of so many milliseconds, or up to 250 more.
    pub seeds_by_sink_lag_ms: BTreeMap<u64, u64>,
    /// The longest lags in milliseconds, each with its seed: the near misses.
    pub slowest: Vec<(u64, u64)>,
    /// Of the run that saved the fewest.
    pub updates_saved_min: Option<u64>,
    /// Of the run that ended soonest.
    pub simulated_s_min: Option<f64>,
    #[serde(skip)]
    simulated_us: u64,
}

/// How often something was counted.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Reach {
    pub seeds: u64,
    pub times: u64,
}

impl Reach {
    /// Adds one seed's count.
    fn add(&mut self, times: u64) {
        *self = Self { seeds: self.seeds + u64::from(times > 0), times: self.times + times };
    }
}

fn as_hex<S: serde::Serializer>(hash: &u64, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_str(&format_args!("{hash:016x}"))
}

impl Sweep {
    fn add(&mut self, report: &Report) {
        self.seeds += 1;
        let hash = xxhash_rust::xxh3::xxh3_64_with_seed(report.trace_hash.as_bytes(), report.seed);
        self.trace_hash = self.trace_hash.wrapping_add(hash);
        self.events += report.events;
        self.simulated_us += crate::time::from_seconds(report.simulated_s);
        self.simulated_s = crate::time::seconds(self.simulated_us);
        self.values_checked += report.values_checked;
        self.sink_lag_ms_max = self.sink_lag_ms_max.max(report.sink_lag_ms_max);
        let lag_ms = report.sink_lag_ms_max as u64;
        *self.seeds_by_sink_lag_ms.entry(lag_ms - lag_ms % LAG_STEP_MS).or_default() += 1;
        self.slowest.insert(self.slowest.partition_point(|&slow| slow > (lag_ms, report.seed)), (lag_ms, report.seed));
        self.slowest.truncate(SLOWEST_SEEDS);
        *self.seeds_by_nodes.entry(report.nodes).or_default() += 1;
        *self.seeds_by_faults.entry(report.counters.faults()).or_default() += 1;
        self.updates_saved_min = Some(report.updates_saved.min(self.updates_saved_min.unwrap_or(u64::MAX)));
        self.simulated_s_min = Some(report.simulated_s.min(self.simulated_s_min.unwrap_or(f64::MAX)));
        self.enforcement += report.enforcement;
        self.enforcement_under_faults += report.enforcement_under_faults;
        self.operator.add(report.counters.sum_of("operator_"));
        self.failures.extend(report.violations.first().map(|violation| (report.seed, violation.clone())));
        for (name, times) in report.counters.iter() {
            self.reached.entry(name.to_owned()).or_default().add(times);
        }
    }

    /// The failing seeds, grouped by [`Violation::signature`]. The largest group is first, and in each the seed that
    /// fails soonest.
    pub fn distinct_failures(&self) -> Vec<Vec<(u64, &Violation)>> {
        let mut groups = BTreeMap::<String, Vec<_>>::new();
        for (&seed, violation) in &self.failures {
            groups.entry(violation.signature()).or_default().push((seed, violation));
        }
        let mut groups: Vec<_> = groups.into_values().collect();
        groups.iter_mut().for_each(|group| group.sort_by(|a, b| a.1.at_s.total_cmp(&b.1.at_s)));
        groups.sort_by_key(|group| std::cmp::Reverse(group.len()));
        groups
    }
}

pub(crate) fn sweep(
    simulation: &Simulation,
    seeds: Range<u64>,
    threads: usize,
    mut on_report: impl FnMut(&Report) -> ControlFlow<()>,
) -> Result<Sweep, Error> {
    let (seeds, stop) = (&Mutex::new(seeds), &AtomicBool::new(false));
    let next_seed = || seeds.lock().ok()?.next().filter(|_| !stop.load(Ordering::Relaxed));
    let (sender, reports) = mpsc::sync_channel(threads);
    std::thread::scope(|scope| {
        for sender in std::iter::repeat_n(sender, threads.max(1)) {
            scope.spawn(move || {
                let play = |seed| simulation.play(seed, &simulation.scenario_for(seed), Default::default());
                std::iter::from_fn(next_seed).try_for_each(|seed| sender.send(play(seed)).ok())
            });
        }
        let mut sweep = Sweep::default();
        for report in reports {
            let report = report?;
            sweep.add(&report);
            stop.fetch_or(on_report(&report).is_break(), Ordering::Relaxed);
        }
        Ok(sweep)
    })
}
