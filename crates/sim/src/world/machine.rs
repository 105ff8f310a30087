//! Machines: their clocks, and starting and stopping the node on them.

use super::clocks::Clock;
use super::disk::Disk;
use super::pages::PageCache;
use super::process::Process;
use super::{Packet, World};
use crate::report::Promise;
use crate::scenario::{node_name, zone_name};
use crate::speed::MachineLoad;
use crate::time::{MILLISECOND, Micros, SECOND};
use rand::Rng;
use rand::seq::SliceRandom;
use std::cmp::Reverse;
use std::rc::Rc;
use std::sync::Arc;
use wavefront_core::{Config, Genesis, Node, NodeId, Profile, StartError, Status};

/// How many addresses a founding node, and a later one, is told to join.
const FIRST_JOIN_ADDRESSES: usize = 3;
const JOIN_ADDRESSES_MAX: usize = 16;

pub(super) struct Machine {
    pub id: NodeId,
    address: Arc<str>,
    pub zone: usize,
    pub clock: Clock,
    pub disk: Disk,
    pub pages: Rc<PageCache>,
    pub load: MachineLoad,
    pub process: Option<Process>,
    /// How often the node was started.
    pub run: u32,
    /// The machines whose addresses it was last started with.
    pub contacts: Vec<usize>,
    pub condition: Condition,
    /// Destroyed or drained: it never starts again.
    pub retired: bool,
    /// Whether packets to the machine vanish, rather than being refused.
    pub dark: bool,
    /// Whether it may be part of a fork: it was cut off, or yet to come, when a disk went back beyond the promises.
    pub is_outgrown: bool,
    #[cfg(feature = "rehearsal")]
    pub is_upgraded: bool,
}

/// The sum of the faults that are on a machine now.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct Condition {
    pub down: bool,
    pub paused: bool,
    pub slowed_by: Option<f64>,
    pub disk_stalled: bool,
    pub disk_full: bool,
    pub disk_crowded: bool,
    pub disk_failing: bool,
    pub disk_rotten: bool,
}

impl Condition {
    pub fn stretch(&self, work: Micros) -> Micros {
        self.slowed_by.map_or(work, |factor| (work as f64 * factor) as Micros)
    }
}

impl Machine {
    pub fn is_in_run(&self, run: u32) -> bool {
        self.run == run && self.process.is_some()
    }
}

impl World<'_> {
    /// The machine is switched on by the next [`World::apply_faults`].
    pub(super) fn add_machine(&mut self) {
        let node = self.machines.len();
        let address: Arc<str> = format!("{}.sim:7000", node_name(node)).into();
        let (drift, skew) = (i64::from(self.scenario.machines.drift_ppm), i64::from(self.scenario.machines.skew_ms));
        let clock = Clock::new(
            self.random.random_range(0..1_000 * SECOND),
            self.random.random_range(-drift..=drift),
            self.random.random_range(-skew..=skew),
        );
        let room = self
            .scenario
            .machines
            .disk_kb
            .map(|[least, most]| 1000 * self.random.random_range(least..=most.max(least)));
        let id = NodeId::of(&address);
        self.by_id.insert(id, node);
        self.machines.push(Machine {
            id,
            address,
            zone: node % self.scenario.zones,
            clock,
            disk: Disk::of_size(room),
            pages: PageCache::new(self.seed, node, self.scenario, self.all_pages.clone()).into(),
            load: MachineLoad::default(),
            process: None,
            run: 0,
            contacts: vec![],
            condition: Condition::default(),
            retired: false,
            dark: false,
            #[cfg(feature = "rehearsal")]
            is_upgraded: false,
            is_outgrown: self.machines.iter().any(|machine| machine.is_outgrown),
        });
        self.network.add_machine(node % self.scenario.zones);
        self.health.add_node();
        self.clients.add_node();
    }

    pub(super) fn start(&mut self, node: usize) {
        self.acting = Some(node);
        match self.load(node) {
            Ok(core) => {
                let machine = &mut self.machines[node];
                machine.run += 1;
                machine.dark = false;
                machine.pages.on_start();
                machine.process = Some(Process::new(core, self.scenario, node, self.stage.now));
                self.health.on_start(node);
                // Clients that called while the machine was dark now have their connections reset.
                self.clients.on_node_lost(&mut self.stage, node);
                if self.stage.now > 0 {
                    self.stage.note("node_started", || node_name(node));
                }
                let boot = self.random.random_range(0..20 * MILLISECOND);
                self.wake_at(node, self.stage.now + boot);
            }
            Err(StartError::NothingToJoin) if self.health.doomed => self.machines[node].retired = true,
            #[cfg(feature = "rehearsal")]
            Err(error) if self.upgrades_refused(node, &error.to_string()) => {}
            Err(error) => self.stage.violate(Promise::Running, format!("{} did not start: {error}", node_name(node))),
        }
        self.acting = None;
    }

    fn load(&mut self, node: usize) -> Result<Node, StartError> {
        let join = self.join_list(node);
        let machine = &self.machines[node];
        let name = node_name(node);
        let (address, zone) = (machine.address.clone(), zone_name(machine.zone).to_string());
        let profile = Profile { http: format!("{name}.sim:8000"), name, address, zone };
        let settings = self.scenario.settings.clone();
        let config = Config { cluster: "sim".into(), profile, join, seed: self.random.random(), settings };
        let mut stored = machine.disk.anchors.open();
        // The real driver writes its files ahead with zeros, as many at each start.
        let padded = |(segment, len): (u64, u64)| {
            let mut random = crate::random::stream(self.seed, "zeros", segment << 16 | node as u64);
            (segment, len + random.random_range(0..2) * random.random_range(0..64))
        };
        let files: Vec<_> = machine.disk.files().map(padded).collect();
        stored.load_all(&files, |range| Ok::<_, StartError>(machine.disk.read(&range)))?;
        let genesis = (node == 0 && machine.run == 0).then(|| {
            let graph = self.setup.fresh_graph();
            #[cfg(feature = "rehearsal")]
            let graph = graph.under(super::upgrades::versions(self.scenario)[0]);
            Genesis::new(graph, self.scenario.nodes).expect("the oracle has evaluated this graph's initial values")
        });
        let kinds = self.setup.kinds.clone();
        #[cfg(feature = "rehearsal")]
        let kinds = super::upgrades::installed(kinds, self.scenario, machine.is_upgraded);
        Node::new(config, kinds, stored, genesis, machine.clock.read(self.stage.now))
    }

    /// Like an operator's list: other machines, those that are known to work first.
    fn join_list(&mut self, node: usize) -> Vec<String> {
        let mut others: Vec<usize> = (0..self.machines.len()).collect();
        if self.stage.now == 0 {
            others.truncate(FIRST_JOIN_ADDRESSES);
        } else {
            others.shuffle(&mut self.random);
            others.sort_by_key(|&other| (Reverse(self.health.duty.fitness(other)), self.machines[other].retired));
        }
        self.machines[node].contacts =
            others.into_iter().filter(|&other| other != node).take(JOIN_ADDRESSES_MAX).collect();
        self.machines[node].contacts.iter().map(|&other| self.machines[other].address.to_string()).collect()
    }

    pub(super) fn kill(&mut self, node: usize) {
        if self.machines[node].process.take().is_none() {
            return;
        }
        self.machines[node].disk.abort_append(&mut self.random);
        self.machines[node].disk.abort_file_op(&mut self.random);
        for peer in 0..self.machines.len() {
            if self.network.is_connected(node, peer) {
                self.transmit(Packet::closing(node, peer, self.stage.now));
            }
        }
        self.clients.on_node_lost(&mut self.stage, node);
    }

    pub(super) fn cut_power(&mut self, node: usize) {
        let machine = &mut self.machines[node];
        if machine.disk.is_appending() {
            self.stage.counters.add("power_lost_in_append");
        }
        (machine.process, machine.dark) = (None, true);
        machine.disk.lose_power(&mut self.random);
    }

    pub fn status(&mut self, node: usize) -> Option<Status> {
        let machine = &mut self.machines[node];
        self.acting = Some(node);
        let now = machine.clock.read(self.stage.now);
        let status = machine.process.as_ref().map(|process| process.core.status(now));
        self.acting = None;
        status
    }

    pub fn loads(&self) -> Vec<MachineLoad> {
        self.machines.iter().map(|machine| machine.load).collect()
    }

    pub fn machine_count(&self) -> usize {
        self.machines.len()
    }
}
