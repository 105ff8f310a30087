//! Kills one node of a local cluster after another, and starts each again, sometimes with an empty disk.

use super::fault::live_pid;
use super::{Ending, Plan};
use crate::local::{NodeEntry, Process};
use anyhow::{Context, Result, ensure};
use rustix::process::{Signal, kill_process};
use serde::Serialize;
use std::time::{Duration, Instant};
use wavefront_node::NodeReport;
use xxhash_rust::xxh3::xxh3_64;

const DOWN_MAX: Duration = Duration::from_secs(5);
const WIPE_EVERY: u32 = 3;
const POLL: Duration = Duration::from_millis(100);
/// What the guarantees give a restarted node.
const RETURN_MAX: Duration = Duration::from_secs(60);

pub struct Churn {
    every: Duration,
    nodes: Vec<NodeEntry>,
}

#[derive(Default, Serialize)]
pub struct Churned {
    pub killed: u32,
    pub wiped: u32,
    /// From a node's start until its vote counted again.
    pub slowest_return_s: f64,
    /// The nodes that were started again. They end when this is dropped.
    #[serde(skip)]
    pub restarted: Vec<Process>,
}

impl Churn {
    pub fn new(every_s: f64, nodes: Vec<NodeEntry>) -> Result<Self> {
        let every = Duration::try_from_secs_f64(every_s).ok().filter(|every| !every.is_zero());
        ensure!(nodes.len() >= 3, "a cluster needs 3 nodes to go on without one");
        Ok(Self { every: every.context("--churn takes a number of seconds above 0")?, nodes })
    }

    /// One node at a time: the next is killed only once the last has its vote back.
    pub(super) fn run(mut self, plan: &Plan, start: Instant, ending: &Ending) -> Result<Churned> {
        let mut churned = Churned::default();
        while ending.sleep_until(start + self.every * (churned.killed + 1)) {
            let victim = xxh3_64(&churned.killed.to_le_bytes()) as usize % self.nodes.len();
            let node = &mut self.nodes[victim];
            let pid = live_pid(node).with_context(|| format!("process {} is no longer {}", node.pid, node.name))?;
            kill_process(pid, Signal::KILL).context("cannot kill the node")?;
            churned.restarted.retain(|process| process.pid() != node.pid);
            churned.killed += 1;
            std::thread::sleep(DOWN_MAX.min(self.every / 4));
            while live_pid(node).is_some() {
                std::thread::sleep(POLL);
            }
            if churned.killed % WIPE_EVERY == 0 {
                let wipe = std::fs::remove_dir_all(&node.dir).and_then(|()| std::fs::create_dir(&node.dir));
                wipe.with_context(|| format!("cannot wipe {}", node.dir.display()))?;
                churned.wiped += 1;
            }
            let log = node.dir.with_file_name("logs").join(format!("{}.log", node.name));
            let (process, started) = (Process::spawn(&node.command, &log)?, Instant::now());
            while !has_vote(plan, node) {
                ensure!(started.elapsed() < RETURN_MAX, "{} did not come back: {}", node.name, process.last_words());
                std::thread::sleep(POLL);
            }
            churned.slowest_return_s = churned.slowest_return_s.max(started.elapsed().as_millis() as f64 / 1e3);
            node.pid = process.pid();
            churned.restarted.push(process);
        }
        Ok(churned)
    }
}

fn has_vote(plan: &Plan, node: &NodeEntry) -> bool {
    let Ok(NodeReport { status, .. }) = plan.load.entry.at(&node.http).status() else { return false };
    status.ready && status.nodes.iter().any(|listed| listed.name == node.name && listed.replica)
}
