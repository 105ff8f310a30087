//! In a large cluster the members form groups, each within a zone if that is not too small. A node that talks to all
//! others then talks to one *relay* in each group, so what it sends crosses each slow link once.

use super::haulage::{Cargo, HaulLines, rank};
use crate::types::NodeId;
use rustc_hash::FxHashMap;

/// A zone gets groups of its own if they are at least this part of the usual size.
const SMALLEST_PART: usize = 3;
/// A small cluster has about this many groups. In a large one there are as many as each has members.
const GROUPS_MIN: usize = 5;
/// With fewer carriers than this part of its members, a group would overload them.
const CARRIERS_PART: usize = 3;
/// If less than this part of a group is not slow, its machine is. Without relays that would only get more packets.
const PROMPT_PART: usize = 4;
/// Beside the root's.
const DUTIES: usize = 4;

/// What a relay is for. Each duty falls to another member, so that no member gets all the work, and twins do not
/// depend on the same relay.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Duty {
    /// It is the group's *root* in the leader's tree.
    Root,
    /// From a hub in this lane to the group, and from the group to hubs.
    Out(usize),
    In(usize),
}

#[derive(Default)]
pub struct Groups {
    groups: Vec<RelayGroup>,
    /// With the place in it.
    group_of: FxHashMap<NodeId, (usize, usize)>,
}

struct RelayGroup {
    /// Each with whether it may relay.
    members: Vec<(NodeId, bool)>,
    /// The place of the member that is the root if it can be.
    root: usize,
    /// Those that relay bulk.
    carriers: Vec<NodeId>,
    lines: HaulLines,
    /// Those that do no bulk work, if there is one for each duty. Alarms then pass through no node that bulk keeps busy.
    couriers: Vec<NodeId>,
}

impl Groups {
    /// Nodes need not agree on these, since any node relays whatever it is given. `roots` are preferred for that duty.
    pub fn new(
        mut members: Vec<(&str, NodeId)>,
        roots: &[NodeId],
        may_relay: impl Fn(NodeId) -> bool,
        is_slow: impl Fn(NodeId) -> bool,
    ) -> Self {
        members.sort_unstable();
        let size = (members.len() / GROUPS_MIN).min(super::LINKS_MAX).max(members.len().isqrt()).max(2);
        let (mut zones, small): (Vec<_>, Vec<_>) =
            members.chunk_by(|one, next| one.0 == next.0).partition(|zone| zone.len() >= (size / SMALLEST_PART).max(3));
        let pooled = small.concat();
        zones.extend((!pooled.is_empty()).then_some(&pooled[..]));
        let mut groups = Self::default();
        for zone in zones {
            let count = ((zone.len() + size / 2) / size).max(1);
            for part in (0..count).map(|part| &zone[part * zone.len() / count..(part + 1) * zone.len() / count]) {
                groups.group_of.extend(part.iter().zip(0..).map(|(&(_, id), at)| (id, (groups.groups.len(), at))));
                let mut members: Vec<_> = part.iter().map(|&(_, id)| (id, may_relay(id) && !is_slow(id))).collect();
                if PROMPT_PART * members.iter().filter(|(_, is_prompt)| *is_prompt).count() < members.len() {
                    members.iter_mut().for_each(|(id, is_able)| *is_able = may_relay(*id));
                }
                let root = members.iter().position(|(id, may_relay)| *may_relay && roots.contains(id)).unwrap_or(0);
                let carriers = members.iter().filter(|(_, may_relay)| *may_relay).map(|&(id, _)| id).collect();
                groups.groups.push(RelayGroup {
                    members,
                    root,
                    carriers,
                    lines: HaulLines::default(),
                    couriers: vec![],
                });
            }
        }
        groups
    }

    /// Leaves bulk to these members, unless no group has enough of them.
    #[must_use]
    pub fn with_carriers(mut self, is_carrier: impl Fn(NodeId) -> bool) -> Self {
        let has_enough = |group: &RelayGroup| {
            CARRIERS_PART * group.carriers.iter().filter(|&&id| is_carrier(id)).count() >= group.members.len()
        };
        if self.groups.iter().any(has_enough) {
            for group in &mut self.groups {
                let has_enough = has_enough(group);
                let root = group.members[group.root].0;
                group.couriers = group.carriers.iter().copied().filter(|&id| id != root && !is_carrier(id)).collect();
                if group.couriers.len() < DUTIES {
                    group.couriers.clear();
                }
                group.carriers.retain(|&id| has_enough && is_carrier(id));
            }
        }
        let count = self.groups.len();
        for group in &mut self.groups {
            let root = group.members[group.root].0;
            let others = Vec::from_iter(group.carriers.iter().copied().filter(|&id| id != root));
            group.lines = HaulLines::new(&others, group.members.len(), count);
        }
        self
    }

    /// The relay of what a sender scatters over this member's group, and its stand-ins. Senders spread evenly over the carriers of
    /// the group, or else of their own. A sender changes its relay only if that one goes, or a better one comes.
    pub fn carriers(&self, member: NodeId, sender: NodeId) -> Option<impl Iterator<Item = NodeId>> {
        let &(place, _) = self.group_of.get(&member)?;
        self.ranked(place, sender, sender.0 ^ place as u64)
    }

    /// The relay of the line that takes this cargo to the member, and its stand-ins.
    pub fn line(&self, cargo: Cargo, member: NodeId, sender: NodeId) -> Option<impl Iterator<Item = NodeId>> {
        let &(group, place) = self.group_of.get(if matches!(cargo, Cargo::Receipts(_)) { &sender } else { &member })?;
        let from_group = self.group_of.get(&sender).map_or(0, |&(own, _)| own);
        let (line, relay) = self.groups[group].lines.find(cargo, from_group, place);
        let others = self.ranked(group, sender, (line * self.groups.len() + group) as u64)?;
        Some(relay.into_iter().chain(others.filter(move |&id| Some(id) != relay)))
    }

    fn ranked(&self, place: usize, sender: NodeId, seed: u64) -> Option<impl Iterator<Item = NodeId>> {
        let own = self.group_of.get(&sender).map(|&(own, _)| &self.groups[own]);
        let mut candidates = [&self.groups[place]].into_iter().chain(own).chain(&self.groups);
        let carriers = &candidates.find(|group| !group.carriers.is_empty())?.carriers;
        let rank = move |&id: &NodeId| rank(id, seed);
        let mut last = None;
        Some(std::iter::from_fn(move || {
            last = Some(carriers.iter().map(rank).filter(|&it| last.is_none_or(|last| it < last)).max()?);
            last.map(|(_, id)| id)
        }))
    }

    /// The relay of this member's group. The next member stands in for one that is out of reach.
    pub fn relay(&self, member: NodeId, duty: Duty, is_in_reach: impl Fn(NodeId) -> bool) -> Option<NodeId> {
        self.relays(member, duty)?.find(|&id| is_in_reach(id))
    }

    /// That relay, and those that stand in for it, in their order.
    pub fn relays(&self, member: NodeId, duty: Duty) -> Option<impl Iterator<Item = NodeId>> {
        let RelayGroup { members, root, couriers, .. } = &self.groups[self.group_of.get(&member)?.0];
        let (nth, couriers) = match duty {
            Duty::Root => (0, &[][..]),
            Duty::Out(lane) => (1 + lane % 2 * 2, &couriers[..]),
            Duty::In(lane) => (2 + lane % 2 * 2, &couriers[..]),
        };
        let (before, after) = members.split_at((root + nth * members.len() / (1 + DUTIES)) % members.len());
        let all = after.iter().chain(before).filter(|(_, may_relay)| *may_relay).map(|&(id, _)| id);
        // By their places among all members, so that one more or less changes at most one duty.
        let nearest = all.clone().filter(|id| couriers.contains(id));
        Some(nearest.chain(all.filter(|id| !couriers.contains(id))))
    }

    pub fn roots(&self) -> impl Iterator<Item = NodeId> {
        self.groups.iter().filter_map(|group| self.relay(group.members.first()?.0, Duty::Root, |_| true))
    }

    pub fn len(&self) -> usize {
        self.groups.len()
    }

    pub fn largest(&self) -> usize {
        self.groups.iter().map(|group| group.members.len()).max().unwrap_or(0).max(self.groups.len())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::BTreeSet;

    fn five_sites(may_relay: impl Fn(NodeId) -> bool) -> Groups {
        let members = (0..150).map(|id| (["a", "b", "c", "d", "e"][id % 5], NodeId(id as u64))).collect();
        Groups::new(members, &[NodeId(11)], may_relay, |_| false)
    }

    #[test]
    fn each_site_is_a_group_whose_duties_fall_to_different_members() {
        let groups = five_sites(|_| true);
        assert_eq!((groups.len(), groups.largest()), (5, 30));
        let duties = [Duty::Root, Duty::Out(0), Duty::Out(1), Duty::In(0), Duty::In(1)];
        let relays = duties.map(|duty| groups.relay(NodeId(1), duty, |_| true).unwrap());
        assert_eq!((relays[0], BTreeSet::from(relays).len()), (NodeId(11), 5));
    }

    #[test]
    fn bulk_spreads_over_the_carriers_and_a_lost_one_moves_only_its_own_senders() {
        let is_carrier = |id: NodeId| !id.0.is_multiple_of(5) || id.0 == 5;
        let [all, fewer] = [999, 7].map(|lost| five_sites(|id| id.0 != lost).with_carriers(is_carrier));
        let mut counts = FxHashMap::<NodeId, usize>::default();
        for (sender, member) in (0..150).flat_map(|sender| (0..5).map(move |member| (NodeId(sender), NodeId(member)))) {
            let [relay, later] = [&all, &fewer].map(|groups| groups.carriers(member, sender).unwrap().next().unwrap());
            assert!(
                !relay.0.is_multiple_of(5) && (relay.0 % 5 == member.0 || member.0 == 0),
                "{relay:?} for {member:?}"
            );
            assert_eq!(relay == later, relay != NodeId(7));
            *counts.entry(relay).or_default() += 1;
        }
        assert!(counts.len() > 110 && counts.values().all(|&count| count < 18), "{counts:?}");
    }

    /// The relays through which all members reach those of site b.
    fn lines_to_one_site(groups: &Groups) -> Vec<NodeId> {
        let cargoes = [Cargo::Fragments, Cargo::Shares, Cargo::Frames];
        let pairs = (0..150).flat_map(|sender| (1..150).step_by(5).map(move |member| (NodeId(member), NodeId(sender))));
        let relay = |cargo, (member, sender)| groups.line(cargo, member, sender).unwrap().next().unwrap();
        pairs.flat_map(|pair| cargoes.map(|cargo| relay(cargo, pair))).collect()
    }

    #[test]
    fn the_senders_of_a_site_share_their_relays_and_no_carrier_has_two_lines() {
        let is_carrier = |id: NodeId| !id.0.is_multiple_of(5) || id.0 == 5;
        let all = lines_to_one_site(&five_sites(|_| true).with_carriers(is_carrier));
        let relays = BTreeSet::from_iter(all.iter().copied());
        assert!(relays.len() == 5 * 4 && relays.iter().all(|id| id.0 % 5 == 1 && id.0 != 11), "{relays:?}");
        let moved = |lost: &NodeId| {
            let later = lines_to_one_site(&five_sites(|id| id != *lost).with_carriers(is_carrier));
            assert!(!later.contains(lost));
            BTreeSet::from_iter(all.iter().zip(later).filter(|(old, new)| *old != new).map(|(old, _)| old)).len()
        };
        assert!(relays.iter().map(moved).sum::<usize>() < 3 * relays.len());
    }

    #[test]
    fn alarms_pass_through_nodes_without_bulk_work() {
        let groups = five_sites(|_| true).with_carriers(|id| id.0.is_multiple_of(2));
        for duty in [Duty::Out(0), Duty::Out(1), Duty::In(0), Duty::In(1)] {
            let relay = groups.relay(NodeId(1), duty, |_| true).unwrap();
            assert!(relay.0 % 10 == 1 && relay != NodeId(11), "{relay:?}");
        }
    }

    #[test]
    fn small_zones_share_groups() {
        for zones in [200, 1000] {
            let names: Vec<String> = (0..zones).map(|zone| zone.to_string()).collect();
            let members = (0..1000).map(|id| (&names[id % zones][..], NodeId(id as u64))).collect();
            assert_eq!(Groups::new(members, &[], |_| true, |_| false).len(), 31);
        }
    }

    #[test]
    fn slow_members_relay_only_if_nearly_all_of_their_group_are_slow() {
        let root = |slow| {
            let members = (0..150).map(|id| ("a", NodeId(id))).collect();
            Groups::new(members, &[], |_| true, |id| id.0 < slow).relay(NodeId(0), Duty::Root, |_| true)
        };
        assert_eq!([20, 25, 30].map(root), [20, 0, 0].map(|id| Some(NodeId(id))));
    }

    #[test]
    fn the_next_member_stands_in() {
        let groups = five_sites(|id| id != NodeId(16));
        assert_eq!(groups.relay(NodeId(1), Duty::Root, |id| id != NodeId(11)), Some(NodeId(21)));
        assert_eq!(groups.relay(NodeId(1), Duty::Root, |_| false), None);
    }
}
