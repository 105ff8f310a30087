//! The fairness model: when the promises apply, and how much damage they cover.
//!
//! A node is *good* while it runs free of faults, its vote counts, and it reaches all other good nodes. Progress is
//! demanded while the good nodes are a majority of every roster that could be in force. The simulator learns of rosters
//! only from the nodes' status, so wherever that leaves doubt, it takes the reading that is kinder to the cluster.

use super::duty::{Duty, Facts};
use super::history::History;
use crate::random::Random;
use crate::scenario::{Scenario, node_name, node_named};
use crate::time::{MILLISECOND, Micros, SECOND};
use rand::seq::IteratorRandom;
use wavefront_core::{Status, Wave};

/// How long after a leader drops a node from its list the new roster is taken to be on a majority's disks.
const EVICTION_SETTLES: Micros = 500 * MILLISECOND;
/// How long a returned node must be part of a working majority before no eviction of it can still be under way.
const RETURN_SETTLES: Micros = 3 * SECOND;

#[derive(Clone, Copy, Default)]
struct Standing {
    running: bool,
    /// Running, free of faults, and connected with all others of which that is true.
    sound: bool,
    /// Whether its vote has counted since it last started.
    counted: bool,
    good_since: Option<Micros>,
    unsound_since: Option<Micros>,
    /// Whether its vote has counted since it last joined.
    member: bool,
    /// When, and at which saved wave, the leader was first seen not to list it.
    unlisted: Option<(Micros, Wave)>,
    /// Known to be in no roster.
    outside: bool,
    /// Whether it was away for long enough to be evicted.
    shaky: bool,
    /// Since when leaders have listed it as down.
    down_since: Option<Micros>,
    draining: bool,
    told_to_leave: bool,
    /// Whether it had a fault while it was draining.
    left_unsound: bool,
    /// The run in which the disk was damaged, until a later one has caught up.
    damaged_in: Option<u32>,
    deceptive: bool,
    run: u32,
}

impl Standing {
    /// Whether the node takes up a place in the minority that may lose its disks.
    fn is_lost(&self) -> bool {
        self.damaged_in.is_some() && !self.outside
    }

    fn is_staying(&self) -> bool {
        self.member && self.damaged_in.is_none() && !self.draining && !self.shaky
    }

    /// A node that runs may join at any moment.
    fn may_be_in_roster(&self) -> bool {
        self.running || !self.outside
    }
}

pub(crate) struct Health {
    nodes: Vec<Standing>,
    pub duty: Duty,
    pub(super) history: History,
    evict_after: Micros,
    /// The status of the leader that had saved the most when it was asked.
    pub view: Status,
    /// When that was last more than before.
    pub(super) saved_at: Micros,
    majority_since: Option<Micros>,
    excused_until: Micros,
    /// Whether more disks were lost than the promises cover.
    pub doomed: bool,
    /// Whether most clocks within reach have been right all along.
    pub clocks_trusted: bool,
}

impl Health {
    pub fn new(scenario: &Scenario) -> Self {
        Self {
            nodes: Vec::new(),
            duty: Duty::new(&scenario.settings),
            history: History::default(),
            evict_after: scenario.settings.evict_after_s.saturating_mul(SECOND),
            view: Status::default(),
            saved_at: 0,
            majority_since: None,
            excused_until: 0,
            doomed: false,
            clocks_trusted: true,
        }
    }

    pub(super) fn add_node(&mut self) {
        self.nodes.push(Standing::default());
        self.duty.add_node();
    }

    pub(super) fn on_start(&mut self, node: usize) {
        let standing = &mut self.nodes[node];
        standing.run += 1;
        (standing.counted, standing.good_since, standing.unlisted) = (false, None, None);
        standing.outside = false;
    }

    pub fn leader(&self) -> Option<usize> {
        node_named(&self.view.name)
    }

    /// Takes in what a node that believes that it leads says about the roster.
    pub(super) fn on_leader_status(&mut self, now: Micros, status: &Status) {
        if status.saved_wave <= self.view.saved_wave && self.view.name != status.name && self.leader().is_some() {
            return;
        }
        let mut listed = vec![None; self.nodes.len()];
        for entry in &status.nodes {
            if let Some(place) = node_named(&entry.name).and_then(|node| listed.get_mut(node)) {
                *place = Some((entry.votes, entry.up));
            }
        }
        for (node, (standing, listed)) in self.nodes.iter_mut().zip(listed).enumerate() {
            standing.counted &= listed.is_some_and(|(replica, _)| replica);
            standing.down_since = standing.down_since.or(Some(now)).filter(|_| listed.is_some_and(|(_, up)| !up));
            standing.shaky |= standing.down_since.is_some_and(|since| now - since + SECOND >= self.evict_after);
            if listed.is_some() {
                (standing.unlisted, standing.outside) = (None, false);
                continue;
            }
            let (since, wave) = *standing.unlisted.get_or_insert((now, status.saved_wave));
            standing.outside = now >= since + EVICTION_SETTLES && status.saved_wave > wave + 1;
            // A node that is drained has handed its history on, unless it was out of reach.
            if std::mem::take(&mut standing.member) && (!standing.told_to_leave || standing.left_unsound) {
                self.history.on_lost(node);
            }
        }
        if status.saved_wave > self.view.saved_wave {
            self.saved_at = now;
        }
        self.view = status.clone();
    }

    /// Only a node itself can tell that the roster names this run of it, and not an earlier one.
    pub(super) fn on_own_status(&mut self, node: usize, status: &Status) {
        let name = node_name(node);
        let is_replica = |status: &Status| status.nodes.iter().any(|entry| entry.votes && entry.name == name);
        let standing = &mut self.nodes[node];
        if !standing.counted && is_replica(status) && is_replica(&self.view) {
            (standing.counted, standing.member) = (true, true);
            standing.damaged_in.take_if(|&mut run| run < standing.run);
        }
        let is_current =
            standing.counted && standing.damaged_in.is_none() && status.checkpoint_wave >= self.view.checkpoint_wave;
        self.history.on_status(node, is_current && status.missing_history.is_none());
    }

    /// `sound` is sorted.
    pub(super) fn reassess(&mut self, now: Micros, running: impl Iterator<Item = bool>, sound: &[usize]) {
        for (node, (standing, running)) in self.nodes.iter_mut().zip(running).enumerate() {
            standing.shaky |= standing.unsound_since.is_some_and(|since| now - since + SECOND >= self.evict_after);
            (standing.running, standing.sound) = (running, sound.binary_search(&node).is_ok());
            standing.counted &= running;
            standing.left_unsound |= standing.draining && !standing.sound;
            let good = standing.sound && standing.counted && !standing.draining;
            standing.good_since = good.then(|| standing.good_since.unwrap_or(now));
            standing.unsound_since = (!standing.sound).then(|| standing.unsound_since.unwrap_or(now));
        }
        let staying = (0..self.nodes.len()).filter(|&node| self.nodes[node].member && !self.nodes[node].draining);
        self.history.reassess(staying);
        let mut good: Vec<Micros> = self.nodes.iter().filter_map(|standing| standing.good_since).collect();
        good.sort_unstable();
        let quorum_since = good.get(self.roster_size_max() / 2).filter(|_| !self.doomed);
        self.majority_since = quorum_since.map(|&since| since.max(self.majority_since.unwrap_or(now)));
        for standing in &mut self.nodes {
            let since = standing.good_since.zip(self.majority_since).map(|(own, all)| own.max(all));
            standing.shaky &= since.is_none_or(|since| now < since + RETURN_SETTLES);
        }
    }

    /// What an operator has seen and done, to be completed with the state of the machine.
    pub(super) fn facts(&self, node: usize) -> Facts {
        let standing = &self.nodes[node];
        Facts {
            is_leaving: standing.draining || standing.unlisted.is_some(),
            has_left: !standing.may_be_in_roster(),
            says_it_counts: standing.counted && standing.damaged_in.is_none(),
            ..Facts::default()
        }
    }

    fn count(&self, test: impl Fn(&Standing) -> bool) -> usize {
        self.nodes.iter().filter(|standing| test(standing)).count()
    }

    pub fn roster_size_max(&self) -> usize {
        self.count(Standing::may_be_in_roster)
    }

    pub fn good_since(&self, node: usize) -> Option<Micros> {
        self.nodes[node].good_since
    }

    /// Since when the cluster has owed its clients progress, if it does now.
    pub fn owed_since(&self) -> Option<Micros> {
        self.majority_since.map(|since| since.max(self.excused_until))
    }

    /// Nothing is owed while a reactor that hangs has not yet run out of time.
    pub(super) fn excuse_until(&mut self, until: Micros) {
        self.excused_until = self.excused_until.max(until);
    }

    /// A good node, or failing that the next best.
    pub fn best_node(&self, random: &mut Random) -> usize {
        let rank = |node: &usize| {
            let standing = &self.nodes[*node];
            (standing.good_since.is_some(), standing.sound, standing.running)
        };
        let best = (0..self.nodes.len()).map(|node| rank(&node)).max();
        (0..self.nodes.len()).filter(|node| Some(rank(node)) == best).choose(random).expect("a cluster has a node")
    }

    pub fn node_count(&self) -> usize {
        self.nodes.len()
    }

    pub(super) fn is_counted(&self, node: usize) -> bool {
        self.nodes[node].counted
    }

    pub(super) fn is_sound(&self, node: usize) -> bool {
        self.nodes[node].sound
    }

    /// Whether the sound members with honest disks would be a majority, once their votes count again.
    pub(super) fn majority_is_possible(&self) -> bool {
        let is_well = |node: &Standing| node.sound && node.damaged_in.is_none() && !node.draining;
        // One whose eviction may have begun is in only half of the roster.
        let is_member = |node: &Standing| node.member && (node.counted || !node.shaky);
        let honest = self.count(|node| is_well(node) && is_member(node));
        // A newcomer that is well can only help.
        let newcomers = self.count(|node| is_well(node) && !is_member(node));
        2 * honest > self.roster_size_max() - newcomers
    }

    pub(super) fn has_honest_disk(&self, node: usize) -> bool {
        self.nodes[node].damaged_in.is_none()
    }

    /// Whether the disks that are lost stay a minority of the smallest roster possible, if this one is lost too.
    pub(super) fn can_lose(&self, node: usize) -> bool {
        let own = &self.nodes[node];
        let lost = self.count(Standing::is_lost) + usize::from(!own.is_lost());
        !self.doomed && lost < self.count(Standing::is_staying) - usize::from(own.is_staying())
    }

    pub(super) fn can_drain(&self, node: usize) -> bool {
        self.nodes[node].is_staying() && self.count(Standing::is_lost) + 1 < self.count(Standing::is_staying)
    }

    /// Beyond a minority, even one disk that lies can make the cluster forget.
    pub(super) fn has_deceptive_disk(&self) -> bool {
        self.count(|node| node.damaged_in.is_some() && node.deceptive) > 0
    }

    pub(super) fn on_disk_lost(&mut self, node: usize, deceptive: bool) {
        let standing = &mut self.nodes[node];
        standing.deceptive = deceptive || (standing.deceptive && standing.damaged_in.is_some());
        standing.damaged_in = Some(standing.run);
        self.duty.on_disk_lost(node);
        self.history.on_lost(node);
    }

    pub(super) fn lost_disks(&self) -> usize {
        self.count(Standing::is_lost)
    }

    pub(super) fn is_member(&self, node: usize) -> bool {
        self.nodes[node].member
    }

    pub(super) fn members(&self) -> usize {
        self.count(|node| node.member)
    }

    pub fn history_is_owed(&self) -> bool {
        self.clocks_trusted && !self.history.is_forfeit
    }

    /// Whether a sink may be kept waiting for history that only an absent member can still have.
    pub fn excuses_wait_for_history(&self, now: Micros) -> bool {
        let is_replica = |&(node, standing): &(usize, &Standing)| {
            standing.member && standing.sound && !self.history.is_refilling(node)
        };
        let replicas = self.nodes.iter().enumerate().filter(is_replica).count();
        (self.history.is_out_of_reach(self.overdue(now)) && self.count(|node| !node.sound && !node.outside) > 0)
            || (self.count(|node| node.member && !node.sound) > 0 && 2 * replicas <= self.members())
    }

    pub fn on_history_awaited(&mut self, now: Micros) {
        self.history.awaited_at = Some(now);
    }

    /// Whether nodes may have to wait for their history until a faulty member returns.
    pub(super) fn may_lack_history(&self) -> bool {
        let mut absent = (0..self.nodes.len()).filter(|&node| !self.nodes[node].sound && !self.nodes[node].outside);
        self.history.is_out_of_reach(absent.clone()) && absent.next().is_some()
    }

    /// The members that have been faulty for long enough to be evicted, but are still listed.
    pub(super) fn overdue(&self, now: Micros) -> impl Iterator<Item = usize> {
        let is_overdue = move |node: &Standing| {
            node.member && node.unsound_since.is_some_and(|since| now - since >= self.evict_after)
        };
        (0..self.nodes.len()).filter(move |&node| is_overdue(&self.nodes[node]))
    }

    /// Until when it was right to wait for history. Once the absent are evicted or drained, it no longer is.
    pub(super) fn history_excused_until(&self, calm_since: Micros) -> Micros {
        self.history.awaited_at.unwrap_or(0).clamp(calm_since, calm_since.saturating_add(self.evict_after))
    }

    pub fn set_draining(&mut self, node: usize, draining: bool) {
        self.nodes[node].draining = draining;
        self.nodes[node].told_to_leave |= draining;
    }

    pub(super) fn was_told_to_leave(&self, node: usize) -> bool {
        self.nodes[node].told_to_leave
    }

    pub(super) fn is_draining(&self, node: usize) -> bool {
        self.nodes[node].draining
    }

    pub fn is_listed(&self, node: usize) -> bool {
        self.nodes[node].unlisted.is_none()
    }

    pub(super) fn is_listed_as_down(&self, node: usize) -> bool {
        self.nodes[node].down_since.is_some()
    }

    pub(super) fn is_outside(&self, node: usize) -> bool {
        self.nodes[node].outside
    }

    /// One line on each node that is not good.
    pub fn describe(&self) -> String {
        let remarks = self.nodes.iter().enumerate().filter_map(|(node, standing)| {
            let remark = match standing {
                Standing { good_since: Some(_), .. } | Standing { running: false, outside: true, .. } => return None,
                Standing { running: false, .. } => "down",
                Standing { sound: false, .. } => "faulty or cut off",
                Standing { draining: true, .. } => "draining",
                _ => "not a replica",
            };
            Some(format!("n{node} {remark}{}", if standing.damaged_in.is_some() { " (lost its disk)" } else { "" }))
        });
        let (good, all) = (self.count(|node| node.good_since.is_some()), self.roster_size_max());
        std::iter::once(format!("{good} of {all} nodes are good"))
            .chain(remarks.take(12))
            .collect::<Vec<_>>()
            .join(", ")
    }
}
