//! What an operator knows of the cluster from the nodes' status, and how much damage the promises cover.
//!
//! Faults take a disk only once the last one's node has said that it counts again. What is owed is in [`super::duty`].

use super::duty::{Duty, Facts};
use super::history::{Blame, History};
use crate::scenario::{Scenario, node_name, node_named};
use crate::time::{MILLISECOND, Micros, SECOND};
use std::cmp::Ordering;
use wavefront_core::{Status, Wave};

/// How long after a leader drops a node from its list the new roster is taken to be on a majority's disks.
const EVICTION_SETTLES: Micros = 500 * MILLISECOND;
/// How long a returned node must be part of a working majority before no eviction of it can still be under way.
const RETURN_SETTLES: Micros = 3 * SECOND;

/// A little after this, a leader no longer counts on a node's fragments of stripes.
const SILENCE_MAX: Micros = 9 * SECOND;

#[derive(Clone, Copy, Default)]
struct Standing {
    running: bool,
    /// Whether it works, and the best placed member reaches it.
    sound: bool,
    /// Whether its vote has counted since it last started.
    counted: bool,
    unsound_since: Option<Micros>,
    /// Since when it has been sound and counted in a cluster that owes service.
    back_since: Option<Micros>,
    /// Whether its vote has counted since it last joined.
    member: bool,
    has_been_member: bool,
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
    /// Since it was last a replica: whether it has lost fragments, and whether a leader may have given up on it.
    lost_fragments: bool,
    was_gone: bool,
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
    pub(super) truth: super::truth::Truth,
    /// Whether a checkpoint has named a stripe. A node gets those back only after its vote.
    pub(super) has_stripes: bool,
    /// Whether a client has been told that the disks are full, since the operator last looked at them.
    pub lacks_room: bool,
    /// Whether more disks were lost than the promises cover.
    pub doomed: bool,
    /// Whether most clocks within reach have been right all along.
    pub clocks_trusted: bool,
    /// Those who have joined, by the last roster that a leader made.
    pub(super) latest_members: Vec<usize>,
}

impl Health {
    pub fn new(scenario: &Scenario) -> Self {
        Self {
            nodes: Vec::new(),
            duty: Duty::new(&scenario.settings),
            history: History::default(),
            evict_after: scenario.settings.evict_after_s.saturating_mul(SECOND),
            view: Status::default(),
            truth: Default::default(),
            has_stripes: false,
            lacks_room: false,
            doomed: false,
            clocks_trusted: true,
            latest_members: Vec::new(),
        }
    }

    pub(super) fn add_node(&mut self) {
        self.nodes.push(Standing::default());
        self.duty.add_node();
    }

    pub(super) fn on_start(&mut self, node: usize) {
        let standing = &mut self.nodes[node];
        standing.run += 1;
        (standing.counted, standing.unlisted) = (false, None);
        standing.outside = false;
        self.duty.on_start(node);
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
        self.history.on_floor(status.history_wave);
        self.view = status.clone();
    }

    /// Only a node itself can tell that the roster names this run of it, and not an earlier one.
    pub(super) fn on_own_status(&mut self, node: usize, status: &Status) {
        let name = node_name(node);
        let is_replica = |status: &Status| status.nodes.iter().any(|entry| entry.votes && entry.name == name);
        let standing = &mut self.nodes[node];
        if !standing.counted && is_replica(status) && is_replica(&self.view) {
            (standing.counted, standing.member, standing.has_been_member) = (true, true, true);
            standing.damaged_in.take_if(|&mut run| run < standing.run);
        }
        let is_current =
            standing.counted && standing.damaged_in.is_none() && status.checkpoint_wave >= self.view.checkpoint_wave;
        self.history.on_status(node, is_current && status.missing_history.is_none());
    }

    /// Call it after [`Duty::reassess`].
    pub(super) fn reassess(&mut self, now: Micros, running: impl Iterator<Item = bool>) {
        for (node, (standing, running)) in self.nodes.iter_mut().zip(running).enumerate() {
            standing.shaky |= standing.unsound_since.is_some_and(|since| now - since + SECOND >= self.evict_after);
            (standing.running, standing.sound) = (running, self.duty.is_connected(node));
            standing.counted &= running;
            standing.left_unsound |= standing.draining && !standing.sound;
            standing.unsound_since = (!standing.sound).then(|| standing.unsound_since.unwrap_or(now));
            let is_back = standing.sound && standing.counted && self.duty.owed_since().is_some();
            standing.back_since = is_back.then(|| standing.back_since.unwrap_or(now));
            let is_long = |since: Option<Micros>| since.is_some_and(|since| now - since >= SILENCE_MAX);
            standing.was_gone |= standing.shaky || is_long(standing.down_since) || is_long(standing.unsound_since);
            standing.shaky &= standing.back_since.is_none_or(|since| now < since + RETURN_SETTLES);
        }
        let staying = (0..self.nodes.len()).filter(|&node| self.nodes[node].member && !self.nodes[node].draining);
        self.history.reassess(now, staying);
    }

    /// What an operator has seen and done, to be completed with the state of the machine.
    pub(super) fn facts(&self, node: usize, is_running: bool) -> Facts {
        let standing = &self.nodes[node];
        Facts {
            is_leaving: standing.draining || standing.unlisted.is_some(),
            has_left: standing.outside && !is_running,
            says_it_counts: is_running && standing.counted && standing.damaged_in.is_none(),
            ..Facts::default()
        }
    }

    fn count(&self, test: impl Fn(&Standing) -> bool) -> usize {
        self.nodes.iter().filter(|standing| test(standing)).count()
    }

    pub fn roster_size_max(&self) -> usize {
        self.count(Standing::may_be_in_roster)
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

    pub(super) fn has_honest_disk(&self, node: usize) -> bool {
        self.nodes[node].damaged_in.is_none()
    }

    /// Whether the node may know that its disk is not intact. A newcomer's folder is empty too.
    pub fn may_refuse_vouch(&self, node: usize) -> bool {
        !self.has_honest_disk(node) || !self.nodes[node].has_been_member
    }

    fn is_lost(&self, node: &Standing) -> bool {
        node.is_lost() || (self.has_stripes && node.lost_fragments && !node.outside)
    }

    fn is_staying(&self, node: &Standing) -> bool {
        node.is_staying() && !self.is_lost(node)
    }

    pub(super) fn on_replica(&mut self, node: usize) {
        let standing = &mut self.nodes[node];
        standing.lost_fragments &= standing.damaged_in.is_some();
        standing.was_gone &= standing.shaky;
    }

    /// Whether it is one of the minority that the stripes are to outlive.
    pub(super) fn is_harmed(&self, node: usize) -> bool {
        let Standing { lost_fragments, was_gone, shaky, .. } = self.nodes[node];
        lost_fragments || was_gone || shaky
    }

    /// Whether the disks that are lost stay a minority of the smallest roster possible, if this one is lost too.
    pub(super) fn can_lose(&self, node: usize) -> bool {
        let own = &self.nodes[node];
        let lost = self.count(|it| self.is_lost(it)) + usize::from(!self.is_lost(own));
        !self.doomed && lost < self.count(|it| self.is_staying(it)) - usize::from(self.is_staying(own))
    }

    /// How the lost disks compare with the others that are left after the evictions that are near.
    pub(super) fn lost_against_staying(&self) -> Ordering {
        self.count(|it| self.is_lost(it)).cmp(&self.count(|it| self.is_staying(it)))
    }

    pub(super) fn can_drain(&self, node: usize) -> bool {
        self.is_staying(&self.nodes[node])
            && self.count(|it| self.is_lost(it)) + 1 < self.count(|it| self.is_staying(it))
    }

    /// Beyond a minority, even one disk that lies can make the cluster forget.
    pub(super) fn has_deceptive_disk(&self) -> bool {
        self.count(|node| node.damaged_in.is_some() && node.deceptive) > 0
    }

    pub(super) fn on_disk_lost(&mut self, node: usize, deceptive: bool) {
        let standing = &mut self.nodes[node];
        standing.deceptive = deceptive || (standing.deceptive && standing.damaged_in.is_some());
        (standing.damaged_in, standing.lost_fragments) = (Some(standing.run), true);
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

    /// For a client that is no named sink.
    pub fn history_is_owed(&self, after: Wave) -> bool {
        self.clocks_trusted && self.history.is_owed_after(after)
    }

    /// Whether named sinks are owed theirs. No lack of room ends that, but only the loss of more than a minority of
    /// the disks, or `history_disk_bytes`.
    pub fn sinks_are_owed_history(&self) -> bool {
        !self.history.is_forfeit && !self.history.exceeds_setting
    }

    /// Whether at least half of the members' disks have been full enough for that since then. Writes need a
    /// majority that has room, so for their refusal a member that has been away counts beside a full one.
    pub fn were_disks_short(&self, blame: Blame, since: Micros) -> bool {
        let short = Vec::from_iter(self.history.justifying(blame, since));
        let was_away = |&node: &usize| {
            let standing = &self.nodes[node];
            standing.member && !short.contains(&node) && standing.back_since.is_none_or(|back| back > since)
        };
        let away = if matches!(blame, Blame::Refusal) { (0..self.nodes.len()).filter(was_away).count() } else { 0 };
        // Those that stay count for a drain.
        let members = match blame {
            Blame::DrainRefusal => self.count(|node| node.member && !node.draining),
            _ => self.members(),
        };
        !short.is_empty() && 2 * (short.len() + away) >= members
    }

    /// The view is only sampled, and a refusal may follow a checkpoint at once.
    pub fn last_checkpoint(&self) -> Wave {
        self.view.checkpoint_wave.max(self.history.checkpoint)
    }

    /// Whether sinks and nodes may have to wait for history that only an absent member can still have.
    pub fn may_lack_history(&self) -> bool {
        let mut absent =
            (0..self.nodes.len()).filter(|&node| !self.duty.is_in_touch(node) && !self.nodes[node].outside);
        self.history.is_out_of_reach(absent.clone()) && absent.next().is_some()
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

    /// By the last roster that a leader made.
    pub fn has_joined(&self, node: usize) -> bool {
        self.latest_members.contains(&node)
    }

    /// Whether some member has surely been neither told to leave nor given up.
    pub fn has_untold_member(&self) -> bool {
        self.latest_members.iter().map(|&node| &self.nodes[node]).any(|it| it.is_staying() && !it.told_to_leave)
    }

    /// By the manual: three times a node's share of the state, and at worst a whole copy of the old readings.
    pub fn room_needed_after_drains(&self) -> u64 {
        let staying = self.count(|it| it.member && it.sound && !it.draining);
        3 * self.share_of_state(staying) + self.members() as u64 * self.view.usage.cold_bytes
    }

    /// Of the last saved state, by the manual, for each of so many members.
    pub(super) fn share_of_state(&self, members: usize) -> u64 {
        self.history.state_bytes / if members <= 3 { 1 } else { (members as u64 / 4).max(2) }
    }

    pub fn is_listed(&self, node: usize) -> bool {
        self.nodes[node].unlisted.is_none()
    }

    pub(super) fn is_outside(&self, node: usize) -> bool {
        self.nodes[node].outside
    }
}
