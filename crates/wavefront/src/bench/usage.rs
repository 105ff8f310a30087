//! The CPU and memory that the nodes and the benchmark itself use.

use crate::operator::{self, Remote};
use anyhow::{Result, ensure};
use rustix::time::{ClockId, clock_gettime};
use serde::Serialize;
use std::time::Instant;
use wavefront_core::{NodeStatus, Status};
use wavefront_node::NodeReport;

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
    nodes: Vec<Option<(Instant, NodeReport)>>,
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
    pub cores: f64,
    /// At the end.
    pub memory_mb: u64,
}

impl Usage {
    pub fn measure(entry: &Remote, nodes: &[NodeStatus], leave_out: Option<&str>) -> Self {
        let (at, cpu) = (Instant::now(), clock_gettime(ClockId::ProcessCPUTime));
        let ask = |node: &NodeStatus| {
            let report = (node.up && leave_out != Some(&node.name)).then(|| entry.at(&node.http).status())?;
            Some((Instant::now(), report.ok()?))
        };
        Self { at, own_cpu_s: cpu.tv_sec as f64 + cpu.tv_nsec as f64 / 1e9, nodes: nodes.iter().map(ask).collect() }
    }

    pub fn since(&self, before: &Self) -> Used {
        let cores = |cpu_s: f64, from: Instant, to: Instant| (cpu_s / (to - from).as_secs_f64() * 1e3).round() / 1e3;
        let pairs = before.nodes.iter().zip(&self.nodes).filter_map(|(old, new)| old.as_ref().zip(new.as_ref()));
        let nodes = pairs.map(|((from, old), (to, NodeReport { status, cpu_s, resident_bytes }))| NodeUsed {
            name: status.name.clone(),
            is_leader: status.leader.as_ref() == Some(&status.name),
            reactors: status.nodes.iter().find(|node| node.name == status.name).map_or(0, |node| node.reactors),
            cores: cores(cpu_s - old.cpu_s, *from, *to),
            memory_mb: resident_bytes / 1_000_000,
        });
        let nodes: Vec<_> = nodes.collect();
        let bench_cores = cores(self.own_cpu_s - before.own_cpu_s, before.at, self.at);
        Used { cores: (nodes.iter().map(|node| node.cores).sum::<f64>() * 1e3).round() / 1e3, bench_cores, nodes }
    }
}
