//! What the cluster owes its clients, decided from the facts of the simulated world.
//!
//! 1. A machine *works* while its node runs at about full speed on a disk that takes writes. A wrong clock does not
//!    matter. A link works unless it is cut, clogged or loses more than a few packets in a hundred.
//! 2. The cluster owes service while some member reaches enough working members for the restart rule of
//!    `docs/guarantees.md`, in each [roster in force](super::rosters). A majority with intact disks is always enough.
//! 3. Then each working member that has its disk and reaches a majority owes service to its own clients.
//! 4. A reactor that is given longer than the default time-out holds up the checkpoint that a returned node needs to
//!    count again, so that time is no part of [`CATCH_UP`]. It excuses only the sinks that depend on it.
//!
//! A node cannot talk itself out of any of this. Its word that it has caught up only ends [`CATCH_UP`] early.

use super::rosters::{Rosters, Side};
use crate::time::{MILLISECOND, Micros, SECOND};
use std::cmp::Reverse;
use wavefront_core::Settings;

/// How long a node may take to count again, or for the first time, while it reaches a majority that saves waves.
const CATCH_UP: Micros = 5 * SECOND;
/// A leader dates an absence from the last answer that it got, which may be this much earlier.
const EVICTION_MARGIN: Micros = 500 * MILLISECOND;
/// A member that is silent for this long may be evicted in favour of a newcomer.
const REPLACE_AFTER: Micros = 10 * SECOND;
/// A roster of this size evicts nobody.
const EVICT_TO_MIN: usize = 3;

/// From the best to the worst.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum DiskState {
    #[default]
    Intact,
    /// It has all that it synced, but after a power loss nothing proves that.
    Unverified,
    Lost,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Membership {
    Member,
    /// It is joining, draining, or was away for long enough to be evicted, so it counts only in the rosters that have it.
    #[default]
    Unsettled,
    Outside,
}

/// What the world knows of a machine at one moment.
#[derive(Clone, Copy, Default)]
pub(super) struct Facts {
    pub works: bool,
    /// Whether a reactor on it is being given longer than the default time-out.
    pub overruns: bool,
    pub is_dark: bool,
    /// An operator is draining it, or the cluster has evicted it.
    pub is_leaving: bool,
    pub has_left: bool,
    pub says_it_counts: bool,
}

#[derive(Clone, Default)]
struct Node {
    works: bool,
    /// The working nodes to which its link does not work, in order.
    broken: Vec<usize>,
    disk: DiskState,
    /// Whether an operator has vouched for its disk since the node last started.
    is_vouched: bool,
    /// Whether its disk was lost during a change of the members, which it may have been one of the few to sync.
    has_lost_change: bool,
    place: Membership,
    /// Whether the best placed member reaches it.
    is_connected: bool,
    /// Since when it has, or has not, worked and reached a majority.
    in_touch_since: Option<Micros>,
    away_since: Option<Micros>,
    /// How long of that time in touch the cluster was saving waves.
    catching_up_for: Micros,
    serves_since: Option<Micros>,
}

/// A roster's members, as some set of working nodes finds them.
#[derive(Clone, Copy, Default)]
struct Census {
    members: usize,
    silent: usize,
    unverified: usize,
    lost: usize,
    /// Those of the lost disks that the restart rule takes for silent.
    lost_with_change: usize,
}

impl Census {
    /// The disk is none if the member is silent.
    fn add(&mut self, disk: Option<DiskState>, has_lost_change: bool) {
        self.members += 1;
        self.silent += usize::from(disk.is_none());
        self.unverified += usize::from(disk == Some(DiskState::Unverified));
        self.lost += usize::from(disk == Some(DiskState::Lost));
        self.lost_with_change += usize::from(disk == Some(DiskState::Lost) && has_lost_change);
    }

    fn minority(&self) -> usize {
        self.members.saturating_sub(1) / 2
    }

    fn is_majority(&self) -> bool {
        self.silent <= self.minority()
    }

    fn is_majority_with_disks(&self) -> bool {
        self.silent + self.lost <= self.minority()
    }

    /// The restart rule. It is written out again here, so that a mistake in the node's own cannot hide.
    fn needs_no_operator(&self, old_images_max: Option<usize>) -> bool {
        let f = self.minority();
        let r = old_images_max.unwrap_or(f);
        self.silent + self.lost + r.min(self.unverified).min(f.saturating_sub(self.lost - self.lost_with_change)) <= f
    }
}

/// How far the last change of the members has come.
#[derive(Clone, Copy, Default, PartialEq)]
enum Change {
    Made,
    Checkpointing,
    /// A later checkpoint is saved, so a majority has synced it.
    #[default]
    Saved,
}

#[derive(Default)]
pub(crate) struct Duty {
    pub(super) rosters: Rosters,
    change: Change,
    nodes: Vec<Node>,
    evict_after: Micros,
    old_images_max: Option<usize>,
    assessed_at: Micros,
    owed_since: Option<Micros>,
    has_majority: bool,
    /// Whether the connected nodes are a majority with their disks, and whether they are enough for the restart rule.
    have_disks: bool,
    are_enough: bool,
}

impl Duty {
    pub(super) fn new(settings: &Settings) -> Self {
        let evict_after = settings.evict_after_s.saturating_mul(SECOND).min(REPLACE_AFTER);
        Self { evict_after, old_images_max: settings.old_images_max, ..Self::default() }
    }

    /// Since when the cluster has owed service, if it does now.
    pub fn owed_since(&self) -> Option<Micros> {
        self.owed_since
    }

    /// Since when this node has owed service to its own clients, if it does now.
    pub fn owed_by(&self, node: usize) -> Option<Micros> {
        Some(self.nodes[node].serves_since?.max(self.owed_since?))
    }

    /// Whether some node reaches a working majority that has its disks. After a power loss that may not be enough.
    pub fn has_majority(&self) -> bool {
        self.has_majority
    }

    /// Whether a connected majority has its disks, but the restart rule does not let it believe that.
    pub(super) fn needs_operator(&self) -> bool {
        self.have_disks && !self.are_enough
    }

    /// Whether it is for want of knowing who the members are that the connected nodes do not seem enough.
    pub(super) fn is_in_doubt(&self) -> bool {
        !self.have_disks && self.count(|node| node.place == Membership::Unsettled) > 0
    }

    /// Whether it can go on as things are, by itself or with an operator, also once the drained nodes have left.
    pub(super) fn can_recover(&self, is_draining: impl Fn(usize) -> bool) -> bool {
        let staying = self.census_among(|node| !is_draining(node), |node| self.nodes[node].is_connected);
        self.have_disks && staying.iter().all(Census::is_majority_with_disks)
    }

    pub(super) fn is_in_touch(&self, node: usize) -> bool {
        self.nodes[node].in_touch_since.is_some()
    }

    /// Higher for a node that is more likely to serve.
    pub fn fitness(&self, node: usize) -> impl Ord + use<> {
        let own = &self.nodes[node];
        (own.serves_since.is_some(), own.in_touch_since.is_some(), own.works)
    }

    pub fn is_broken(&self, a: usize, b: usize) -> bool {
        self.nodes[a].broken.binary_search(&b).is_ok()
    }

    pub fn has_broken_link(&self, node: usize) -> bool {
        !self.nodes[node].broken.is_empty()
    }

    pub(super) fn is_connected(&self, node: usize) -> bool {
        self.nodes[node].is_connected
    }

    pub(super) fn disk(&self, node: usize) -> DiskState {
        self.nodes[node].disk
    }

    pub(super) fn add_node(&mut self) {
        self.nodes.push(Node::default());
    }

    pub fn on_vouched(&mut self, node: usize) {
        self.nodes[node].is_vouched = self.nodes[node].disk == DiskState::Unverified;
    }

    pub(super) fn on_start(&mut self, node: usize) {
        self.nodes[node].is_vouched = false;
    }

    pub(super) fn on_event(&mut self, name: &str) {
        self.change = match (name, self.change) {
            ("sides_changed", _) => Change::Made,
            ("checkpoint_started", Change::Made) => Change::Checkpointing,
            ("checkpoint_saved", Change::Checkpointing) => Change::Saved,
            _ => self.change,
        };
    }

    pub(super) fn on_disk_lost(&mut self, node: usize) {
        let is_changing = self.change != Change::Saved && self.count(|node| node.place == Membership::Unsettled) > 0;
        let own = &mut self.nodes[node];
        own.has_lost_change = is_changing || (own.has_lost_change && own.disk == DiskState::Lost);
        (own.disk, own.is_vouched, own.catching_up_for) = (DiskState::Lost, false, 0);
    }

    /// `is_saving` tells whether clients are hearing of new waves, and `is_broken` whether a link does not work.
    pub(super) fn reassess(
        &mut self,
        now: Micros,
        facts: &[Facts],
        is_saving: bool,
        is_broken: Option<impl Fn(usize, usize) -> bool>,
    ) {
        let elapsed = now - std::mem::replace(&mut self.assessed_at, now);
        let may_evict = is_saving && self.count(|node| node.place != Membership::Outside) > EVICT_TO_MIN;
        let overruns = facts.iter().any(|facts| facts.overruns);
        for (node, facts) in self.nodes.iter_mut().zip(facts) {
            let is_overdue = node.away_since.is_some_and(|since| now - since + EVICTION_MARGIN >= self.evict_after);
            node.follow(facts, if is_saving && !overruns { elapsed } else { 0 }, may_evict && is_overdue);
        }
        let working: Vec<usize> = (0..facts.len()).filter(|&node| facts[node].works).collect();
        if let Some(is_broken) = is_broken {
            for &node in &working {
                self.nodes[node].broken.extend(working.iter().filter(|&&other| is_broken(node, other)));
            }
        }
        self.find_who_is_in_touch(now);
        self.find_who_is_connected(&working);
        keep_since(&mut self.owed_since, self.are_enough, now);
    }

    fn find_who_is_in_touch(&mut self, now: Micros) {
        let among_all = self.census(|node| self.nodes[node].works);
        self.has_majority = false;
        for node in 0..self.nodes.len() {
            let reaches = |other| self.reaches(node, other);
            let rosters = if self.nodes[node].broken.is_empty() { among_all.clone() } else { self.census(reaches) };
            let own = &mut self.nodes[node];
            let is_in_touch = own.works && rosters.iter().all(Census::is_majority);
            self.has_majority |= own.works && rosters.iter().all(Census::is_majority_with_disks);
            keep_since(&mut own.in_touch_since, is_in_touch, now);
            keep_since(&mut own.away_since, !is_in_touch, now);
            keep_since(
                &mut own.serves_since,
                is_in_touch && own.place == Membership::Member && own.disk != DiskState::Lost,
                now,
            );
        }
    }

    fn find_who_is_connected(&mut self, working: &[usize]) {
        let merit = |&hub: &usize| {
            let (own, reaches) = (&self.nodes[hub], |node| self.reaches(hub, node));
            let have_disks = self.census(reaches).iter().all(Census::is_majority_with_disks);
            let may_lead = own.place == Membership::Member || self.count(|node| node.place == Membership::Member) == 0;
            (may_lead && self.is_enough(reaches), may_lead && have_disks, Reverse(own.broken.len()), hub)
        };
        // Most nodes reach the same others, and one of those will do.
        let mut hubs = working.to_vec();
        hubs.dedup_by_key(|hub| (self.nodes[*hub].place, &self.nodes[*hub].broken));
        let best = hubs.iter().map(merit).max();
        (self.are_enough, self.have_disks) = best.map_or((false, false), |(enough, disks, ..)| (enough, disks));
        for node in 0..self.nodes.len() {
            self.nodes[node].is_connected = best.is_some_and(|(.., hub)| self.reaches(hub, node));
        }
    }

    fn reaches(&self, from: usize, to: usize) -> bool {
        self.nodes[to].works && !self.is_broken(from, to)
    }

    fn is_enough(&self, is_there: impl Fn(usize) -> bool) -> bool {
        self.census(is_there).iter().all(|roster| roster.needs_no_operator(self.old_images_max))
    }

    /// Of each side of the rosters in force. A node that should be a member by now counts in all of them.
    fn census(&self, is_there: impl Fn(usize) -> bool) -> Vec<Census> {
        self.census_among(|_| true, is_there)
    }

    fn census_among(&self, counts: impl Fn(usize) -> bool, is_there: impl Fn(usize) -> bool) -> Vec<Census> {
        let census_of = |side: &Side| {
            let mut census = Census::default();
            for (index, node) in self.nodes.iter().enumerate().filter(|&(index, _)| counts(index)) {
                if node.place == Membership::Member || (node.place == Membership::Unsettled && side.contains(&index)) {
                    let disk = is_there(index).then_some(if node.is_vouched { DiskState::Intact } else { node.disk });
                    census.add(disk, node.has_lost_change);
                }
            }
            census
        };
        let sides = self.rosters.sides();
        if sides.is_empty() { vec![census_of(&Side::new())] } else { sides.into_iter().map(census_of).collect() }
    }

    fn count(&self, test: impl Fn(&Node) -> bool) -> usize {
        self.nodes.iter().filter(|node| test(node)).count()
    }

    /// The members that owe service, and what is wrong with the first few others.
    pub fn describe(&self) -> String {
        let remarks = self.nodes.iter().enumerate().filter_map(|(index, node)| {
            let remarks = [
                (!node.works, "does not work"),
                (node.works && node.in_touch_since.is_none(), "is cut off"),
                (node.in_touch_since.is_some() && !node.broken.is_empty(), "has a broken link"),
                (node.disk == DiskState::Unverified, "lost power"),
                (node.disk == DiskState::Lost, "lost its disk"),
                (node.place == Membership::Unsettled, "may be joining or leaving"),
            ];
            let remarks: Vec<_> = remarks.into_iter().filter_map(|(holds, remark)| holds.then_some(remark)).collect();
            (node.place != Membership::Outside && !remarks.is_empty())
                .then(|| format!("n{index} {}", remarks.join(" and ")))
        });
        let connected = self.count(|node| node.place != Membership::Outside && node.is_connected);
        let all = self.count(|node| node.place != Membership::Outside);
        let summary = format!("{connected} of {all} nodes work and are connected");
        std::iter::once(summary).chain(remarks.take(12)).collect::<Vec<_>>().join(", ")
    }
}

impl Node {
    /// `saving_for` is how long the cluster has been saving waves since the last call.
    fn follow(&mut self, facts: &Facts, saving_for: Micros, may_be_evicted: bool) {
        let is_in_touch = facts.works && self.in_touch_since.is_some();
        self.works = facts.works;
        self.broken.clear();
        self.catching_up_for = if is_in_touch { self.catching_up_for + saving_for } else { 0 };
        if facts.is_dark {
            self.disk = self.disk.max(DiskState::Unverified);
        }
        if facts.has_left {
            self.place = Membership::Outside;
        } else if facts.is_leaving || may_be_evicted || self.place == Membership::Outside {
            self.place = Membership::Unsettled;
        }
        if facts.says_it_counts || self.catching_up_for >= CATCH_UP {
            self.disk = DiskState::Intact;
            self.place = if facts.is_leaving || may_be_evicted { self.place } else { Membership::Member };
        }
    }
}

fn keep_since(since: &mut Option<Micros>, holds: bool, now: Micros) {
    *since = holds.then(|| since.unwrap_or(now));
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::ops::Range;
    use wavefront_core::Term;

    /// After one letter a node: working (`w`), dead (`-`), back from a power loss (`p`), or with a lost disk (`x`).
    fn duty(nodes: &str, broken: &[[usize; 2]]) -> Duty {
        duty_with(None, nodes, broken)
    }

    fn duty_with(old_images_max: Option<usize>, nodes: &str, broken: &[[usize; 2]]) -> Duty {
        let mut duty = Duty::new(&Settings { old_images_max, ..Settings::default() });
        nodes.chars().for_each(|_| duty.add_node());
        let mut look = |now, facts: fn(char) -> Facts| {
            let is_broken = |a, b| broken.contains(&[a, b]) || broken.contains(&[b, a]);
            duty.reassess(now, &nodes.chars().map(facts).collect::<Vec<_>>(), false, Some(is_broken));
        };
        look(1, |_| Facts { works: true, says_it_counts: true, ..Facts::default() });
        look(2, |letter| Facts { works: letter != '-', is_dark: letter == 'p', ..Facts::default() });
        nodes.match_indices('x').for_each(|(node, _)| duty.on_disk_lost(node));
        let facts: Vec<_> = nodes.chars().map(|it| Facts { works: it != '-', ..Facts::default() }).collect();
        duty.reassess(3, &facts, false, Some(|a, b| broken.contains(&[a, b]) || broken.contains(&[b, a])));
        duty
    }

    fn serving(duty: &Duty) -> Vec<usize> {
        (0..duty.nodes.len()).filter(|&node| duty.owed_by(node).is_some()).collect()
    }

    #[test]
    fn an_intact_majority_owes_service_though_no_node_says_that_it_counts() {
        assert_eq!(serving(&duty("ww-", &[])), [0, 1]);
        assert_eq!(serving(&duty("wwx", &[])), [0, 1]);
        assert_eq!(duty("w-x", &[]).owed_since(), None);
    }

    #[test]
    fn each_node_that_reaches_a_majority_owes_service() {
        assert_eq!(serving(&duty("www", &[[0, 2]])), [0, 1, 2]);
        assert_eq!(serving(&duty("wwwww", &[[0, 2], [0, 3], [0, 4]])), [1, 2, 3, 4]);
    }

    #[test]
    fn an_operator_is_needed_only_where_the_restart_rule_says_so() {
        for (nodes, is_needed) in [("pp-", true), ("ppp", false), ("ppppppppp-", false), ("pppppppp--", true)] {
            let duty = duty_with(Some(3), nodes, &[]);
            assert_eq!((duty.needs_operator(), duty.owed_since().is_none()), (is_needed, is_needed), "{nodes}");
        }
    }

    #[test]
    fn by_default_one_dead_machine_in_a_power_cut_needs_an_operator() {
        assert!(duty("ppppppppp-", &[]).needs_operator());
        assert!(!duty("pppppppppp", &[]).needs_operator());
    }

    /// These nodes are joining or leaving, and leaders have made rosters of these sides since the first was saved.
    fn with_rosters(mut duty: Duty, unsettled: Range<usize>, sides: &[Range<usize>]) -> Duty {
        for (side, count) in sides.iter().zip(1..) {
            duty.rosters.on_led((Term::default(), count), count == 1, || vec![side.clone().collect()]);
        }
        let facts = |(node, own): (usize, &Node)| Facts {
            works: own.works,
            is_leaving: unsettled.contains(&node),
            ..Facts::default()
        };
        let facts = Vec::from_iter(duty.nodes.iter().enumerate().map(facts));
        duty.reassess(4, &facts, false, None::<fn(usize, usize) -> bool>);
        duty
    }

    #[test]
    fn eight_of_nine_need_an_operator_unless_all_nine_are_members() {
        for (sides, is_needed) in [([0..9, 0..9], false), ([0..9, 0..8], true)] {
            let duty = with_rosters(duty_with(Some(3), "-pppppppp", &[]), 8..9, &sides);
            assert_eq!(duty.needs_operator(), is_needed, "{sides:?}");
        }
    }

    #[test]
    fn newcomers_that_lost_power_make_no_majority_for_members_that_lack_one() {
        let duty = with_rosters(duty("pp--pp", &[]), 3..6, &[0..4, 0..6]);
        assert!(!duty.can_recover(|_| false) && !duty.is_in_touch(0));
    }

    #[test]
    fn a_dead_node_excuses_nothing_once_no_roster_in_force_has_it() {
        let mut duty = with_rosters(duty("ww--", &[]), 3..4, &[0..4, 0..3]);
        assert_eq!(duty.owed_since(), None);
        duty.rosters.on_led((Term::default(), 2), true, Vec::new);
        assert_eq!(serving(&with_rosters(duty, 3..4, &[])), [0, 1]);
    }

    #[test]
    fn a_node_that_is_being_drained_is_part_of_a_majority() {
        let duty = with_rosters(duty("w-w", &[]), 2..3, &[0..3, 0..3]);
        assert_eq!(serving(&duty), [0]);
        assert!(!duty.can_recover(|node| node == 2), "it cannot leave while the other is dead");
    }

    #[test]
    fn a_lost_disk_counts_as_silent_only_if_a_change_of_the_members_was_unsaved() {
        let events = ["sides_changed", "checkpoint_started", "checkpoint_saved"];
        for (count, is_needed) in [(0, false), (1, true), (2, true), (3, false)] {
            let mut duty = duty("pppw", &[]);
            let facts =
                [false, false, false, true].map(|is_leaving| Facts { works: true, is_leaving, ..Facts::default() });
            duty.reassess(4, &facts, false, None::<fn(usize, usize) -> bool>);
            events[..count].iter().for_each(|event| duty.on_event(event));
            duty.on_disk_lost(0);
            duty.reassess(5, &facts, false, None::<fn(usize, usize) -> bool>);
            assert_eq!(duty.needs_operator(), is_needed, "after {count} events");
        }
    }

    #[test]
    fn a_node_that_never_says_that_it_has_caught_up_is_held_to_it_all_the_same() {
        let (mut duty, well) = (duty("wwx", &[]), Facts { works: true, ..Facts::default() });
        duty.reassess(3 + CATCH_UP, &[well; 3], true, None::<fn(usize, usize) -> bool>);
        assert_eq!(serving(&duty), [0, 1, 2]);
    }

    #[test]
    fn catching_up_pauses_while_a_reactor_is_given_longer() {
        let (mut duty, well) = (duty("wwx", &[]), Facts { works: true, ..Facts::default() });
        let mut disk_at = |now, overruns| {
            duty.reassess(3 + now, &[Facts { overruns, ..well }, well, well], true, None::<fn(usize, usize) -> bool>);
            duty.disk(2)
        };
        assert_eq!(disk_at(CATCH_UP - 1, false), DiskState::Lost);
        assert_eq!(disk_at(2 * CATCH_UP, true), DiskState::Lost);
        assert_eq!(disk_at(2 * CATCH_UP + 1, false), DiskState::Intact);
    }
}
