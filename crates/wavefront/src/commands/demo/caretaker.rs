//! Kills a node when the user asks, and starts every dead node again.

use super::say;
use crate::local::LocalCluster;
use crate::operator::Remote;
use anyhow::Result;
use std::io;
use std::time::{Duration, Instant};
use tokio::sync::mpsc;

/// Long enough to see the node's work move away.
const DOWN_TIME: Duration = Duration::from_secs(6);

pub struct Caretaker {
    pub cluster: LocalCluster,
    /// For each dead node.
    restart_at: Vec<Option<Instant>>,
}

impl Caretaker {
    pub fn new(cluster: LocalCluster) -> Self {
        Self { restart_at: vec![None; cluster.nodes().len()], cluster }
    }

    /// The node whose page the user is sent to. It is the last, because the first starts as the leader.
    pub fn host(&self) -> usize {
        self.restart_at.len() - 1
    }

    pub fn running(&self) -> usize {
        self.restart_at.iter().filter(|restart_at| restart_at.is_none()).count()
    }

    /// The running nodes that the page does not need.
    pub fn victims(&self) -> impl Iterator<Item = usize> {
        (0..self.host()).filter(|&index| self.restart_at[index].is_none())
    }

    /// Kills the leader, unless it serves the page.
    pub fn strike(&mut self) -> Result<()> {
        let nodes = self.cluster.nodes();
        let status =
            Remote::new(&nodes[self.host()].http, None).status().map(|report| report.status).unwrap_or_default();
        let is_leader = |index: usize| status.leader.as_ref() == Some(&nodes[index].name);
        // The status may not have heard of the last strike yet.
        let is_current = status.nodes.iter().filter(|node| node.up).count() <= self.running();
        match self.victims().max_by_key(|&index| is_leader(index)).filter(|_| is_current && status.can_lose > 0) {
            Some(victim) => {
                let title = if is_leader(victim) { ", the leader" } else { "" };
                say(format!(">>> Killed {}{title}.", nodes[victim].name))?;
                self.cluster.kill(victim);
                self.restart_at[victim] = Some(Instant::now() + DOWN_TIME);
                Ok(())
            }
            None => say(">>> No node is spare right now: without a majority, outputs would wait.".into()),
        }
    }

    pub fn tend(&mut self) -> Result<()> {
        self.cluster.reap();
        for (index, restart_at) in self.restart_at.iter_mut().enumerate() {
            let name = self.cluster.nodes()[index].name.clone();
            if restart_at.take_if(|restart_at| *restart_at <= Instant::now()).is_some() {
                self.cluster.restart(index)?;
                say(format!(">>> Started {name} again, as process {}.", self.cluster.nodes()[index].pid))?;
            } else if restart_at.is_none() && !self.cluster.is_running(index) {
                *restart_at = Some(Instant::now() + DOWN_TIME);
                say(format!(">>> {name} has died."))?;
            }
        }
        Ok(())
    }
}

/// Whether the demo has a terminal to itself. In the background, reading from one would stop the process.
pub fn has_keyboard() -> bool {
    rustix::termios::tcgetpgrp(io::stdin()) == Ok(rustix::process::getpgrp())
}

/// One message for each press of Enter.
pub fn keyboard() -> mpsc::Receiver<()> {
    let (sender, presses) = mpsc::channel(1);
    if has_keyboard() {
        std::thread::spawn(move || {
            io::stdin().lines().map_while(Result::ok).try_for_each(|_| sender.blocking_send(()))
        });
    }
    presses
}
