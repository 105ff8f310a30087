//! Kills or stops nodes of a local cluster during the run.

use super::usage::any_ready;
use crate::local::NodeEntry;
use crate::operator::Remote;
use anyhow::{Context, Result, anyhow, bail, ensure};
use rustix::process::{Pid, Signal, kill_process};
use std::str::FromStr;
use std::sync::OnceLock;
use std::time::{Duration, Instant};
use wavefront_core::NodeStatus;

#[derive(Clone, Copy)]
pub struct Fault {
    kills: bool,
    victim: Victim,
    after: Duration,
}

#[derive(Clone, Copy)]
enum Victim {
    Leader,
    Busiest,
    /// The largest one, of nodes that are not keepers.
    Minority,
}

impl FromStr for Fault {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let parse = || {
            let (action, rest) = text.split_once(':').filter(|(action, _)| ["kill", "stop"].contains(action))?;
            let (node, seconds) = rest.split_once('@')?;
            let victim = match node {
                "leader" => Victim::Leader,
                "busiest" => Victim::Busiest,
                "minority" if action == "kill" => Victim::Minority,
                _ => return None,
            };
            let after = Duration::try_from_secs_f64(seconds.parse().ok()?).ok()?;
            Some(Self { kills: action == "kill", victim, after })
        };
        parse().ok_or_else(|| {
            anyhow!("write kill or stop, a colon, leader or busiest, and @ with the second; or kill:minority@")
        })
    }
}

pub struct Aimed {
    fault: Fault,
    nodes: Vec<NodeEntry>,
}

/// Dropping it wakes a node that was stopped.
pub struct Struck {
    pub node: String,
    pub reactors: usize,
    stopped: Option<Pid>,
}

impl Fault {
    pub fn aim(self, nodes: Vec<NodeEntry>, traffic_s: f64) -> Result<Aimed> {
        ensure!(self.after.as_secs_f64() < traffic_s, "the fault must come before the traffic ends, at {traffic_s} s");
        ensure!(nodes.len() >= 3, "a cluster needs 3 nodes to go on without one");
        Ok(Aimed { fault: self, nodes })
    }
}

impl Aimed {
    pub fn strike(self, remotes: &[Remote], start: Instant, at: &OnceLock<Instant>) -> Result<Struck> {
        let Fault { kills, victim, after } = self.fault;
        std::thread::sleep((start + after).saturating_duration_since(Instant::now()));
        let (_, status) = any_ready(remotes)?;
        let up = || status.nodes.iter().filter(|node| node.up);
        let is_leader = |node: &&NodeStatus| status.leader.as_ref() == Some(&node.name);
        let victims: Vec<_> = match victim {
            Victim::Leader => up().filter(is_leader).collect(),
            Victim::Busiest => Vec::from_iter(up().filter(|node| !is_leader(node)).max_by_key(|node| node.reactors)),
            Victim::Minority => up().filter(|node| !node.keeper).take((status.nodes.len() - 1) / 2).collect(),
        };
        let node = match victims[..] {
            [] => bail!("no node fits the fault"),
            [only] => only.name.clone(),
            _ => format!("{} nodes", victims.len()),
        };
        let pids = victims.iter().map(|victim| self.pid(&victim.name)).collect::<Result<Vec<_>>>()?;
        for &pid in &pids {
            kill_process(pid, if kills { Signal::KILL } else { Signal::STOP }).context("cannot signal the node")?;
            at.get_or_init(Instant::now);
        }
        let reactors = victims.iter().map(|victim| victim.reactors).sum();
        Ok(Struck { node, reactors, stopped: (!kills).then_some(pids[0]) })
    }

    fn pid(&self, name: &str) -> Result<Pid> {
        let entry = self.nodes.iter().find(|node| node.name == name).context("the node is not a local one")?;
        live_pid(entry).with_context(|| format!("process {} is no longer {name}", entry.pid))
    }
}

/// A node that was restarted by hand leaves a stale number in the file, which another process may have by now.
pub fn live_pid(node: &NodeEntry) -> Option<Pid> {
    let arguments = std::fs::read(format!("/proc/{}/cmdline", node.pid)).ok()?;
    let is_node = arguments.split(|&byte| byte == 0).any(|word| word == node.dir.as_os_str().as_encoded_bytes());
    Pid::from_raw(node.pid.try_into().ok()?).filter(|_| is_node)
}

impl Drop for Struck {
    fn drop(&mut self) {
        if let Some(pid) = self.stopped {
            let _ = kill_process(pid, Signal::CONT);
        }
    }
}
