//! Holds each status against itself, and against what the world knows of the machines.

use super::machine::Machine;
use crate::scenario::node_named;
use crate::time::SECOND;
use wavefront_core::{Health, Micros, NodeStatus, Status};

/// By then every node that is ready must know that another has stopped.
const NEWS_MAX: Micros = 5 * SECOND;

#[derive(Default)]
pub(super) struct Truth {
    /// For each machine, its last run that was seen, and when that was last seen to answer.
    heard: Vec<(u32, Micros)>,
}

impl Truth {
    pub fn look(&mut self, now: Micros, machines: &[Machine]) {
        self.heard.resize(machines.len(), (0, now));
        for (heard, machine) in self.heard.iter_mut().zip(machines) {
            if heard.0 != machine.run || (machine.process.is_some() && !machine.condition.paused) {
                *heard = (machine.run, now);
            }
        }
    }

    /// For the status of a node that runs at full speed.
    pub fn check(&self, now: Micros, status: &Status) -> Result<(), String> {
        let Status { nodes, can_lose, health, ready, .. } = status;
        let replicas = nodes.iter().filter(|node| node.replica).count();
        let is_gone = |node: &NodeStatus| {
            let heard = node_named(&node.name).and_then(|node| self.heard.get(node));
            heard.is_some_and(|&(_, heard_us)| now - heard_us > NEWS_MAX)
        };
        if let Some(node) = nodes.iter().find(|node| node.replica && (!node.up || node.disk_failing)) {
            Err(format!("calls {} a replica, and down or failing", node.name))
        } else if *can_lose > replicas.saturating_sub(1) / 2 {
            Err(format!("can lose {can_lose} of {replicas} replicas"))
        } else if *health == Health::Healthy && (!ready || replicas < nodes.len()) {
            Err(format!("is healthy with {replicas} replicas of {}", nodes.len()))
        } else if let Some(node) = nodes.iter().find(|node| *ready && node.replica && is_gone(node)) {
            Err(format!("is ready and calls {} a replica, which has not run for {} s", node.name, NEWS_MAX / SECOND))
        } else {
            Ok(())
        }
    }
}
