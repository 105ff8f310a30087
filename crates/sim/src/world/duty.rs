//! What the cluster owes its clients, decided from the facts of the simulated world.
//!
//! 1. A machine *works* while its node runs at about full speed on a disk that takes writes. A wrong clock does not
//!    matter. A link works unless it is cut, clogged or loses more than a few packets in a hundred.
//! 2. The cluster owes service while the same working members all reach each other and are enough for the restart
//!    rule of `docs/guarantees.md`. A majority with intact disks is always enough.
//! 3. Then each working member that has its disk and reaches a majority owes service to its own clients.
//!
//! A node cannot talk itself out of any of this. Its word that it has caught up only ends [`CATCH_UP`] early.

use crate::time::{Micros, SECOND};
use wavefront_core::Settings;

/// How long a node may take to count again, or for the first time, while it reaches a majority that saves waves.
const CATCH_UP: Micros = 3 * SECOND;
/// A leader dates an absence from the last answer that it got, which may be this much earlier.
const EVICTION_MARGIN: Micros = SECOND;
/// A roster of this size evicts nobody.
const EVICT_TO_MIN: usize = 3;

/// From the best to the worst.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Disk {
    #[default]
    Intact,
    /// It has all that it synced, but after a power loss nothing proves that.
    Unverified,
    Lost,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Place {
    Member,
    /// It is joining, draining, or was away for long enough to be evicted, so it may or may not be in the roster.
    #[default]
    Unsettled,
    Outside,
}

/// What the world knows of a machine at one moment.
#[derive(Clone, Copy, Default)]
pub(super) struct Facts {
    pub works: bool,
    pub is_dark: bool,
    /// An operator is draining it, or the cluster has evicted it.
    pub is_leaving: bool,
    pub has_left: bool,
    pub says_it_counts: bool,
}

#[derive(Clone, Copy, Default)]
struct Node {
    works: bool,
    disk: Disk,
    place: Place,
    /// Since when it has been one of the working nodes that all reach each other.
    connected_since: Option<Micros>,
    /// Since when it has, or has not, worked and reached a majority.
    in_touch_since: Option<Micros>,
    away_since: Option<Micros>,
    /// How long of that time in touch the cluster was saving waves.
    catching_up_for: Micros,
    serves_since: Option<Micros>,
}

/// The members, as a set of nodes that reach each other finds them.
#[derive(Default)]
struct Census {
    members: usize,
    silent: usize,
    unverified: usize,
    lost: usize,
}

impl Census {
    fn minority(&self) -> usize {
        self.members.saturating_sub(1) / 2
    }

    fn has_majority(&self) -> bool {
        self.silent + self.lost <= self.minority()
    }

    /// The restart rule. It is written out again here, so that a mistake in the node's own cannot hide.
    fn needs_no_operator(&self) -> bool {
        let f = self.minority();
        let r = f - (self.members / 10).min(f);
        self.silent + self.lost + r.min(self.unverified).min(f.saturating_sub(self.lost)) <= f
    }
}

#[derive(Default)]
pub(crate) struct Duty {
    nodes: Vec<Node>,
    evict_after: Micros,
    assessed_at: Micros,
    owed_since: Option<Micros>,
    has_majority: bool,
    needs_operator: bool,
}

impl Duty {
    pub(super) fn new(settings: &Settings) -> Self {
        Self { evict_after: settings.evict_after_s.saturating_mul(SECOND), ..Self::default() }
    }

    /// Since when the cluster has owed service, if it does now.
    pub fn owed_since(&self) -> Option<Micros> {
        self.owed_since
    }

    /// Since when this node has owed service to its own clients, if it does now.
    pub fn owed_by(&self, node: usize) -> Option<Micros> {
        Some(self.nodes[node].serves_since?.max(self.owed_since?))
    }

    /// Whether some node reaches a working majority that has its disks. That is less than it takes to owe service.
    pub fn has_majority(&self) -> bool {
        self.has_majority
    }

    /// Whether a connected majority has its disks, but the restart rule does not let it believe that.
    pub(super) fn needs_operator(&self) -> bool {
        self.needs_operator
    }

    pub(super) fn is_in_touch(&self, node: usize) -> bool {
        self.nodes[node].in_touch_since.is_some()
    }

    pub(super) fn is_connected(&self, node: usize) -> bool {
        self.nodes[node].connected_since.is_some()
    }

    pub(super) fn disk(&self, node: usize) -> Disk {
        self.nodes[node].disk
    }

    pub(super) fn add_node(&mut self) {
        self.nodes.push(Node::default());
    }

    pub(super) fn on_disk_lost(&mut self, node: usize) {
        (self.nodes[node].disk, self.nodes[node].catching_up_for) = (Disk::Lost, 0);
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
        let may_evict = is_saving && self.count(|node| node.place != Place::Outside) > EVICT_TO_MIN;
        for (node, facts) in self.nodes.iter_mut().zip(facts) {
            let is_overdue = node.away_since.is_some_and(|since| now - since + EVICTION_MARGIN >= self.evict_after);
            node.follow(facts, if is_saving { elapsed } else { 0 }, may_evict && is_overdue);
        }
        let working: Vec<usize> = (0..facts.len()).filter(|&node| facts[node].works).collect();
        let mut broken = vec![Vec::new(); facts.len()];
        if let Some(is_broken) = is_broken {
            for &node in &working {
                broken[node].extend(working.iter().filter(|&&other| is_broken(node, other)));
            }
        }
        self.find_who_is_in_touch(now, &broken);
        self.find_who_is_connected(now, &working, &broken);
        self.find_since_when_it_is_owed(now);
    }

    fn find_who_is_in_touch(&mut self, now: Micros, broken: &[Vec<usize>]) {
        let among_all = self.census(|node| self.nodes[node].works);
        self.has_majority = false;
        for (node, broken) in broken.iter().enumerate() {
            let reaches = |other: usize| self.nodes[other].works && broken.binary_search(&other).is_err();
            let census = if broken.is_empty() { &among_all } else { &self.census(reaches) };
            let own = &mut self.nodes[node];
            let is_in_touch = own.works && census.silent <= census.minority();
            self.has_majority |= own.works && census.has_majority();
            keep_since(&mut own.in_touch_since, is_in_touch, now);
            keep_since(&mut own.away_since, !is_in_touch, now);
            keep_since(&mut own.serves_since, is_in_touch && own.place == Place::Member && own.disk != Disk::Lost, now);
        }
    }

    fn find_who_is_connected(&mut self, now: Micros, working: &[usize], broken: &[Vec<usize>]) {
        let mut by_worth = working.to_vec();
        by_worth.sort_by_key(|&node| (self.nodes[node].disk, self.nodes[node].connected_since.unwrap_or(now)));
        let mut connected = clique(&by_worth, broken);
        if !self.census(|node| connected[node]).needs_no_operator() {
            // The largest group need not be the one that has the intact disks.
            by_worth.retain(|&node| self.nodes[node].disk == Disk::Intact);
            let intact = clique(&by_worth, broken);
            if self.census(|node| intact[node]).needs_no_operator() {
                connected = intact;
            }
        }
        let census = self.census(|node| connected[node]);
        self.needs_operator = census.has_majority() && !census.needs_no_operator();
        for (node, is_connected) in self.nodes.iter_mut().zip(connected) {
            keep_since(&mut node.connected_since, is_connected, now);
        }
    }

    /// Majorities that take turns faster than anyone could elect a leader owe nothing, so it must be the same one.
    fn find_since_when_it_is_owed(&mut self, now: Micros) {
        let mut times: Vec<Micros> = self.nodes.iter().filter_map(|node| node.connected_since).collect();
        times.sort_unstable();
        let were_enough = |time: Micros| {
            self.census(|node| self.nodes[node].connected_since.is_some_and(|since| since <= time)).needs_no_operator()
        };
        let since = times.get(times.partition_point(|&time| !were_enough(time)));
        self.owed_since = since.map(|&since| since.max(self.owed_since.unwrap_or(now)));
    }

    fn census(&self, is_there: impl Fn(usize) -> bool) -> Census {
        let mut census = Census::default();
        for (index, node) in self.nodes.iter().enumerate() {
            let disk = is_there(index).then_some(node.disk);
            // Whether or not it is in the roster, a node that is well can only help.
            if node.place == Place::Outside || (node.place == Place::Unsettled && disk == Some(Disk::Intact)) {
                continue;
            }
            census.members += 1;
            census.silent += usize::from(disk.is_none());
            census.unverified += usize::from(disk == Some(Disk::Unverified));
            census.lost += usize::from(disk == Some(Disk::Lost));
        }
        census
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
                (node.in_touch_since.is_some() && node.connected_since.is_none(), "has a broken link"),
                (node.disk == Disk::Unverified, "lost power"),
                (node.disk == Disk::Lost, "lost its disk"),
                (node.place == Place::Unsettled, "may be joining or leaving"),
            ];
            let remarks: Vec<_> = remarks.into_iter().filter_map(|(holds, remark)| holds.then_some(remark)).collect();
            (node.place != Place::Outside && !remarks.is_empty()).then(|| format!("n{index} {}", remarks.join(" and ")))
        });
        let connected = self.count(|node| node.place != Place::Outside && node.connected_since.is_some());
        let all = self.count(|node| node.place != Place::Outside);
        let summary = format!("{connected} of {all} nodes work and reach each other");
        std::iter::once(summary).chain(remarks.take(12)).collect::<Vec<_>>().join(", ")
    }
}

impl Node {
    /// `saving_for` is how long the cluster has been saving waves since the last call.
    fn follow(&mut self, facts: &Facts, saving_for: Micros, may_be_evicted: bool) {
        let is_in_touch = facts.works && self.in_touch_since.is_some();
        self.works = facts.works;
        self.catching_up_for = if is_in_touch { self.catching_up_for + saving_for } else { 0 };
        if facts.is_dark {
            self.disk = self.disk.max(Disk::Unverified);
        }
        if facts.has_left {
            self.place = Place::Outside;
        } else if facts.is_leaving || may_be_evicted || self.place == Place::Outside {
            self.place = Place::Unsettled;
        }
        if is_in_touch && (facts.says_it_counts || self.catching_up_for >= CATCH_UP) {
            self.disk = Disk::Intact;
            self.place = if facts.is_leaving { self.place } else { Place::Member };
        }
    }
}

fn keep_since(since: &mut Option<Micros>, holds: bool, now: Micros) {
    *since = holds.then(|| since.unwrap_or(now));
}

/// For each node, whether it is left once those with the most broken links are dropped. Of equals, the last goes.
fn clique(nodes: &[usize], broken: &[Vec<usize>]) -> Vec<bool> {
    let mut is_left = vec![false; broken.len()];
    nodes.iter().for_each(|&node| is_left[node] = true);
    let mut counts: Vec<usize> = broken.iter().map(|far| far.iter().filter(|&&node| is_left[node]).count()).collect();
    while let Some(&worst) = nodes.iter().filter(|&&it| is_left[it] && counts[it] > 0).max_by_key(|&&it| counts[it]) {
        is_left[worst] = false;
        broken[worst].iter().for_each(|&node| counts[node] -= 1);
    }
    is_left
}
