//! The CPU, memory and disk that the nodes and the benchmark itself use.

use super::{Ending, join};
use crate::operator::{self, Remote};
use anyhow::{Result, ensure};
use rustix::time::{ClockId, clock_gettime};
use serde::Serialize;
use std::fmt;
use std::time::{Duration, Instant};
use wavefront_core::{NodeStatus, Status};
use wavefront_node::NodeReport;

const ASKING_THREADS: usize = 32;
/// Each answer lists all nodes, so 1,000 nodes would send the sink's machine some 200 MB a second.
const ASKED_PER_S_MAX: f64 = 100.0;

pub fn any_ready(nodes: &[Remote]) -> Result<(Remote, Status)> {
    let (node, report) = operator::find(nodes)?;
    ensure!(report.status.ready, "the node at {} is not ready", node.http);
    Ok((node, report.status))
}

/// Counters at one moment.
pub struct Usage {
    at: Instant,
    own_cpu_s: f64,
    /// `None` for a node that did not answer.
    nodes: Vec<Option<Sample>>,
}

type Sample = (Instant, NodeReport);

/// Of a node that was restarted, some is left out.
fn cpu_s(old: &NodeReport, new: &NodeReport) -> f64 {
    if new.cpu_s < old.cpu_s { new.cpu_s } else { new.cpu_s - old.cpu_s }
}

#[derive(Serialize)]
pub struct Used {
    /// Of all nodes that answered before and after.
    pub cores: f64,
    pub bench_cores: f64,
    pub nodes: Vec<NodeUsed>,
}

#[derive(Serialize)]
pub struct NodeUsed {
    pub name: String,
    pub is_leader: bool,
    pub reactors: usize,
    /// Of a node that was restarted, some is left out.
    pub cores: f64,
    /// At the end.
    pub memory_mb: u64,
}

/// What the nodes that answered hold at one moment, in all and at most, and what the benchmark itself holds.
#[derive(Clone, Copy, Serialize)]
pub struct Holdings {
    pub memory_mb: u64,
    pub memory_mb_max: u64,
    pub disk_mb: u64,
    pub disk_mb_max: u64,
    pub bench_memory_mb: u64,
}

/// The holdings at the end of each period, unless the asking would disturb the run.
pub fn watch(entry: &Remote, nodes: &[NodeStatus], start: Instant, period: Duration, ending: &Ending) -> Vec<Holdings> {
    let mut all = Vec::new();
    let is_light = nodes.len() as f64 <= ASKED_PER_S_MAX * period.as_secs_f64();
    while is_light && ending.sleep_until(start + period * (all.len() as u32 + 1)) {
        all.push(Usage::measure(entry, nodes, None).holdings());
        if period > Duration::from_secs(1) {
            eprintln!("minute {}: {}", all.len() - 1, all[all.len() - 1]);
        }
    }
    all
}

impl fmt::Display for Holdings {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { memory_mb, memory_mb_max, disk_mb, disk_mb_max, bench_memory_mb } = self;
        write!(out, "memory {memory_mb} MB (most {memory_mb_max}), disk {disk_mb} MB (most {disk_mb_max}), ")?;
        write!(out, "benchmark {bench_memory_mb} MB")
    }
}

impl Usage {
    pub fn measure(entry: &Remote, nodes: &[NodeStatus], leave_out: Option<&str>) -> Self {
        let (at, cpu) = (Instant::now(), clock_gettime(ClockId::ProcessCPUTime));
        let ask = |node: &NodeStatus| {
            let mut report = (node.up && leave_out != Some(&node.name)).then(|| entry.at(&node.http).status())?.ok()?;
            report.status.nodes.retain(|listed| listed.name == node.name);
            report.status.nodes.shrink_to_fit();
            Some((Instant::now(), report))
        };
        let nodes = std::thread::scope(|scope| {
            let shares = nodes.chunks(nodes.len().div_ceil(ASKING_THREADS).max(1));
            let threads: Vec<_> = shares.map(|some| scope.spawn(|| some.iter().map(ask).collect::<Vec<_>>())).collect();
            threads.into_iter().flat_map(|thread| join(thread.join())).collect()
        });
        Self { at, own_cpu_s: cpu.tv_sec as f64 + cpu.tv_nsec as f64 / 1e9, nodes }
    }

    pub fn holdings(&self) -> Holdings {
        let sum_and_max = |bytes: fn(&NodeReport) -> u64| {
            let each = || self.nodes.iter().flatten().map(|(_, report)| bytes(report));
            (each().sum::<u64>() / 1_000_000, each().max().unwrap_or(0) / 1_000_000)
        };
        let (memory_mb, memory_mb_max) = sum_and_max(|report| report.resident_bytes);
        let (disk_mb, disk_mb_max) = sum_and_max(|report| report.status.usage.disk_bytes);
        let bench_memory_mb = wavefront_node::resident_bytes().unwrap_or(0) / 1_000_000;
        Holdings { memory_mb, memory_mb_max, disk_mb, disk_mb_max, bench_memory_mb }
    }

    pub fn saved_wave(&self) -> u64 {
        self.nodes.iter().flatten().map(|(_, report)| report.status.saved_wave).max().unwrap_or(0)
    }

    /// The processor time of all nodes, and the time that has passed.
    pub fn cpu_s_since(&self, before: &Self) -> (f64, f64) {
        (self.pairs(before).map(|((_, old), (_, new))| cpu_s(old, new)).sum(), (self.at - before.at).as_secs_f64())
    }

    fn pairs<'a>(&'a self, before: &'a Self) -> impl Iterator<Item = (&'a Sample, &'a Sample)> {
        before.nodes.iter().zip(&self.nodes).filter_map(|(old, new)| old.as_ref().zip(new.as_ref()))
    }

    pub fn since(&self, before: &Self) -> Used {
        let cores = |cpu_s: f64, from: Instant, to: Instant| (cpu_s / (to - from).as_secs_f64() * 1e3).round() / 1e3;
        let nodes =
            self.pairs(before).map(|((from, old), (to, new @ NodeReport { status, resident_bytes, .. }))| NodeUsed {
                name: status.name.clone(),
                is_leader: status.leader.as_ref() == Some(&status.name),
                reactors: status.nodes.iter().find(|node| node.name == status.name).map_or(0, |node| node.reactors),
                cores: cores(cpu_s(old, new), *from, *to),
                memory_mb: resident_bytes / 1_000_000,
            });
        let nodes: Vec<_> = nodes.collect();
        let bench_cores = cores(self.own_cpu_s - before.own_cpu_s, before.at, self.at);
        Used { cores: (nodes.iter().map(|node| node.cores).sum::<f64>() * 1e3).round() / 1e3, bench_cores, nodes }
    }
}
