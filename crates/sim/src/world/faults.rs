//! Starts and ends the scenario's faults.

use super::clocks::is_from_the_start;
use super::machine::Condition;
use super::network::Cut;
use super::{Due, World};
use crate::random::{Random, stream};
use crate::scenario::{Action, Count, Fault, node_name};
use crate::time::{Micros, from_seconds};
use crate::trace::{Actor, Kind};
use wavefront_core::{Input, rules};

const SLOW_FACTOR: f64 = 50.0;
const LOSSY_SHARE: f64 = 0.2;
const CLOCK_JUMP_S: f64 = 86_400.0;
const CLOCK_SLEW: f64 = 0.08;

#[derive(Default)]
pub(super) struct Faults {
    pub active: Vec<Active>,
    /// Faults whose time has come, and which wait for an event.
    traps: Vec<usize>,
    started: u64,
    /// The fewest members in a copy that took its anchors along, of the disks that have yet to catch up.
    smallest_image: Option<usize>,
}

pub(super) struct Active {
    pub id: u64,
    pub for_good: bool,
    cut: Cut,
    by: Option<f64>,
}

fn names(nodes: &[usize]) -> String {
    nodes.iter().map(|&node| node_name(node)).collect::<Vec<_>>().join(",")
}

impl World<'_> {
    pub(super) fn schedule_faults(&mut self) {
        for (index, fault) in self.scenario.faults.iter().enumerate().filter(|(_, fault)| !is_from_the_start(fault)) {
            let at = from_seconds(fault.at).max(self.stage.now);
            self.stage.agenda.add(at, Due::Fault { index, trigger: None });
        }
    }

    pub(super) fn spring_traps(&mut self, node: usize, event: &str) {
        let faults = &self.scenario.faults;
        for index in self.faults.traps.extract_if(.., |&mut index| faults[index].on.as_deref() == Some(event)) {
            self.stage.after(faults[index].after.map_or(0, from_seconds), Due::Fault { index, trigger: Some(node) });
        }
    }

    pub(super) fn on_fault(&mut self, index: usize, trigger: Option<usize>) {
        let fault = &self.scenario.faults[index];
        if self.stage.now > from_seconds(self.scenario.seconds) {
            return;
        }
        if fault.on.is_some() && trigger.is_none() {
            return self.faults.traps.push(index);
        }
        if let Some(every) = fault.every {
            self.stage.after(from_seconds(every), Due::Fault { index, trigger: None });
        }
        let occasion = fault.every.map_or(from_seconds(fault.at), |_| self.stage.now);
        let mut random = stream(self.seed, "fault", occasion << 8 | fault.action as u64);
        self.observe();
        self.faults.smallest_image.take_if(|_| self.health.lost_disks() == 0);
        let nodes = self.victims(fault, trigger, &mut random);
        if nodes.is_empty() {
            return self.stage.note("nodes_spared", || format!("{} would be unfair, or has no target", fault.action));
        }
        let mut from = fault.from.as_ref().map(|from| self.resolve(from, None, trigger, &mut random));
        from.iter_mut().for_each(|from| from.sort_unstable());
        self.announce(fault, &nodes, from.as_deref());
        let cut = Cut { action: fault.action, nodes, from, share: fault.by.unwrap_or(LOSSY_SHARE) };
        cut.nodes.iter().for_each(|&node| self.strike(fault, &cut, node, &mut random));
        if !fault.action.is_instant() {
            self.faults.started += 1;
            let id = self.faults.started;
            let lasts: Option<Micros> =
                fault.lasts.map(from_seconds).or((fault.action == Action::Replace).then_some(0));
            self.faults.active.push(Active { id, for_good: lasts.is_none(), cut, by: fault.by });
            lasts.into_iter().for_each(|lasts| self.stage.after(lasts, Due::FaultEnds(id)));
        }
        self.apply_faults();
    }

    /// The target, sorted, less those whose loss the promises would not cover.
    fn victims(&mut self, fault: &Fault, trigger: Option<usize>, random: &mut Random) -> Vec<usize> {
        let mut nodes = match fault.action {
            Action::Join => {
                let count = fault.count.unwrap_or(Count::Exactly(1)).of(self.health.roster_size_max());
                (self.machines.len()..).take(count).collect()
            }
            _ => self.resolve(&fault.nodes, fault.count, trigger, random),
        };
        let (health, deceives) = (&mut self.health, fault.action.deceives());
        let may_doom = fault.beyond_minority && !deceives && !health.has_deceptive_disk();
        nodes.retain(|&node| match fault.action {
            Action::Drain if health.can_drain(node) => {
                health.set_draining(node, true);
                true
            }
            Action::Drain => false,
            Action::Vouch => health.has_honest_disk(node) && !health.doomed,
            action if action.loses_disk() && (health.can_lose(node) || may_doom) => {
                health.doomed |= !health.can_lose(node);
                health.on_disk_lost(node, deceives);
                true
            }
            action => !action.loses_disk(),
        });
        nodes.sort_unstable();
        nodes
    }

    fn announce(&mut self, fault: &Fault, nodes: &[usize], from: Option<&[usize]>) {
        self.stage.counters.add_fault(fault.action);
        if nodes.iter().chain(from.unwrap_or_default()).any(|node| self.ledger.hung_on.contains(node)) {
            self.ledger.hang_struck_at = self.stage.now;
        }
        if let Some(event) = &fault.on {
            let harm = if fault.action.loses_disk() { "disk_lost" } else { "struck" };
            self.stage.counters.add(format!("{harm}_on_{event}"));
        }
        self.stage.record(Actor::World, Kind::Fault, [fault.action as u64, nodes[0] as u64], || {
            let from = from.map(|from| format!(" from {}", names(from))).unwrap_or_default();
            let by = fault.by.map(|by| format!(" by {by}")).unwrap_or_default();
            let lasts = fault.lasts.map(|lasts| format!(" for {lasts} s")).unwrap_or_default();
            format!("FAULT {}: {}{from}{by}{lasts}", fault.action, names(nodes))
        });
    }

    /// What a fault does at once. What it does while it lasts is in [`World::apply_faults`].
    fn strike(&mut self, fault: &Fault, cut: &Cut, node: usize, random: &mut Random) {
        if cut.action.cuts_power() {
            self.cut_power(node);
        } else if cut.action == Action::Stop {
            self.stop(node);
        } else if cut.action.stops_process() {
            self.kill(node);
        }
        match cut.action {
            Action::Wipe => {
                self.machines[node].disk.wipe();
                if self.takes_anchors(fault) {
                    self.machines[node].disk.anchors.go_back_to(None);
                }
            }
            Action::Rollback | Action::OldCopy => self.roll_back(fault, node, random),
            Action::Corrupt => self.machines[node].disk.flip_bits(random),
            Action::RemoveFiles => self.machines[node].disk.remove_files(random),
            Action::Destroy | Action::Replace => self.machines[node].retired = true,
            Action::Reset => self.reset_connections(cut, node),
            Action::Join => self.add_machine(),
            Action::Drain => self.with_clients(|clients, env| clients.drain(env, node)),
            Action::Vouch => self.vouch(node),
            #[cfg(feature = "rehearsal")]
            Action::InstallNext | Action::InstallPresent | Action::FinishUpgrade => self.upgrade(cut.action, node),
            _ => {}
        }
    }

    /// A copy that the anchors know to be old may be of any time. One that escapes them is within what the promises
    /// assume, unless the fault says otherwise.
    fn roll_back(&mut self, fault: &Fault, node: usize, random: &mut Random) {
        let (lost, old_images) = (self.health.lost_disks(), self.scenario.settings.old_images_max);
        let is_fair = |members| 2 * lost < members && lost <= rules::old_images_max(members, old_images);
        let is_fair_now = is_fair(self.health.members().max(2 * lost + 1));
        for other in (0..self.machines.len()).filter(|&other| other == node || !self.health.duty.is_connected(other)) {
            self.machines[other].is_outgrown |= fault.beyond_minority;
        }
        let with_anchors = self.takes_anchors(fault);
        let members = self.machines[node].disk.roll_back(random, with_anchors, |members, escapes| {
            match fault.beyond_minority {
                true => members > 0 && !is_fair(members),
                // Before the founding there is no roster to return to.
                false => {
                    members == 0 || !escapes || fault.action == Action::OldCopy || (is_fair(members) && is_fair_now)
                }
            }
        });
        let image = Some(members).filter(|&members| with_anchors && members > 0);
        self.faults.smallest_image = self.faults.smallest_image.into_iter().chain(image).min();
    }

    /// Machines that lose their anchors must stay a minority of each roster that one of them has gone back to.
    fn takes_anchors(&self, fault: &Fault) -> bool {
        let is_fair = self.faults.smallest_image.is_none_or(|members| 2 * self.health.lost_disks() < members);
        fault.with_anchors && (is_fair || fault.beyond_minority)
    }

    pub(super) fn vouch(&mut self, node: usize) {
        self.with_clients(|clients, env| clients.vouch(env, node));
    }

    fn reset_connections(&mut self, cut: &Cut, node: usize) {
        for peer in 0..self.machines.len() {
            if cut.hits(node, peer) && self.network.is_connected(node, peer) {
                self.network.break_connection(self.stage.now, node, peer);
                for (end, far) in [(node, peer), (peer, node)] {
                    let (run, input) = (self.machines[end].run, Input::PeerLost(self.machines[far].id));
                    self.stage.after(0, Due::Input { node: end, run, input });
                }
            }
        }
        if cut.from.is_none() {
            self.clients.on_node_lost(&mut self.stage, node);
        }
    }

    /// A node cannot know that its disk rots until it restarts, and would help to evict the nodes that keep it in a minority.
    /// A joint roster bears the loss of half of its new side, so then the rot goes on until the roster changes.
    pub(super) fn keep_rot_fair(&mut self, has_roster_changed: bool) {
        for fault in self.faults.active.iter().filter(|fault| fault.cut.action.rots()) {
            let lost = self.health.lost_against_staying();
            if !self.health.doomed && (lost.is_gt() || (lost.is_eq() && has_roster_changed)) {
                self.stage.after(0, Due::FaultEnds(fault.id));
            }
        }
    }

    pub(super) fn end_faults(&mut self, mut is_over: impl FnMut(&Active) -> bool) {
        let ended: Vec<Active> = self.faults.active.extract_if(.., |fault| is_over(fault)).collect();
        for Active { cut, .. } in ended {
            let facts = [cut.action as u64, u64::MAX];
            self.stage
                .record(Actor::World, Kind::Fault, facts, || format!("END {}: {}", cut.action, names(&cut.nodes)));
            for node in cut.nodes {
                match cut.action {
                    action if action.rots() => self.kill(node),
                    Action::Replace => self.add_machine(),
                    _ => {}
                }
            }
        }
        self.apply_faults();
    }

    /// Brings machines and links in line with the active faults, which may overlap in any way.
    pub(super) fn apply_faults(&mut self) {
        let cuts = self.faults.active.iter().filter(|fault| fault.cut.action.is_network());
        self.network.cuts = cuts.map(|fault| fault.cut.clone()).collect();
        std::mem::take(&mut self.clogged).into_iter().for_each(|packet| self.transmit(packet));
        for node in 0..self.machines.len() {
            let (mut condition, mut jump_s, mut slew) = (Condition::default(), 0.0, 0.0);
            for fault in self.faults.active.iter().filter(|fault| fault.cut.nodes.binary_search(&node).is_ok()) {
                match fault.cut.action {
                    Action::Pause => condition.paused = true,
                    Action::Slow => condition.slowed_by = fault.by.or(Some(SLOW_FACTOR)),
                    Action::DiskStall => condition.disk_stalled = true,
                    Action::DiskFull => condition.disk_full = true,
                    Action::DiskCrowd => condition.disk_crowded = true,
                    Action::DiskError => condition.disk_failing = true,
                    action if action.rots() => condition.disk_rotten = true,
                    Action::ClockJump => jump_s += fault.by.unwrap_or(CLOCK_JUMP_S),
                    Action::ClockSlew => slew = fault.by.unwrap_or(CLOCK_SLEW),
                    action => condition.down |= action.stops_process(),
                }
            }
            let machine = &mut self.machines[node];
            machine.clock.jump_ms = (jump_s * 1e3) as i64;
            machine.clock.slew(self.stage.now, (slew * 1e6) as i64);
            machine.disk.crowd(condition.disk_crowded);
            let before = std::mem::replace(&mut machine.condition, condition);
            match machine.process {
                Some(_) if before != condition => {
                    self.hasten(node, before.slowed_by.unwrap_or(1.0) / condition.slowed_by.unwrap_or(1.0));
                    self.resume(node);
                }
                None if !condition.down && !machine.retired => self.start(node),
                _ => {}
            }
        }
        self.reassess();
    }
}
