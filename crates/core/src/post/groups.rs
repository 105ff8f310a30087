//! In a large cluster the members form groups of about √N, and two of each group relay for it. A node that talks to
//! all others then talks to 2√N, and hears from as many.

use super::Lane;
use crate::NodeId;
use crate::log::roster::Roster;
use crate::view::Outlook;
use rustc_hash::FxHashMap;

/// A zone gets groups of its own if they are at least this part of the usual size.
const SMALLEST_PART: usize = 3;

#[derive(Default)]
pub struct Groups {
    group_of: FxHashMap<NodeId, Option<Group>>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Group {
    pub relays: [NodeId; 2],
    /// Then what the relays pass on stays in that zone, and its loss takes no relay from a node that lives.
    is_in_one_zone: bool,
}

impl Group {
    /// `None` if the lane takes both.
    pub fn sole_relay(self, lane: Lane) -> Option<NodeId> {
        match lane {
            Lane::One(lane) => Some(self.relays[lane % 2]),
            Lane::Sparing(lane) => self.is_in_one_zone.then_some(self.relays[lane % 2]),
            Lane::Both => None,
        }
    }
}

impl Groups {
    /// Nodes need not agree on these, since any node relays whatever it is given.
    pub fn new(roster: &Roster, outlook: &Outlook) -> Self {
        let view = &outlook.view;
        let heads: Vec<NodeId> = (0..outlook.shards()).filter_map(|shard| outlook.head(shard as u32)).collect();
        let members = roster.members.iter().map(|member| (&*member.profile.zone, member.id)).collect();
        Self::of(members, |id| {
            view.is_up(id) && id != view.leader && !heads.contains(&id) && !view.unfit_relays.contains(&id)
        })
    }

    fn of(mut members: Vec<(&str, NodeId)>, can_relay: impl Fn(NodeId) -> bool) -> Self {
        members.sort_unstable();
        let size = members.len().isqrt().max(2);
        let (mut zones, small): (Vec<_>, Vec<_>) =
            members.chunk_by(|one, next| one.0 == next.0).partition(|zone| zone.len() >= (size / SMALLEST_PART).max(3));
        let pooled = small.concat();
        zones.push(&pooled);
        let mut groups = Self::default();
        for zone in zones {
            let count = ((zone.len() + size / 2) / size).max(1);
            for group in (0..count).map(|part| &zone[part * zone.len() / count..(part + 1) * zone.len() / count]) {
                let is_in_one_zone = group.iter().all(|member| member.0 == group[0].0);
                let mut fit = group.iter().map(|&(_, id)| id).filter(|&id| can_relay(id));
                // The two ends are the least likely to fail together.
                let ends = fit.next().zip(fit.next_back());
                let own = ends.map(|ends| Group { relays: ends.into(), is_in_one_zone });
                groups.group_of.extend(group.iter().map(|&(_, id)| (id, own)));
            }
        }
        groups
    }

    pub fn group(&self, member: NodeId) -> Option<Group> {
        *self.group_of.get(&member)?
    }

    pub fn relays(&self, member: NodeId) -> Option<[NodeId; 2]> {
        Some(self.group(member)?.relays)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::BTreeSet;

    /// Node `n` is in the zone `n % zones`. Gives each node's group.
    fn grouped(nodes: u64, zones: u64) -> Vec<Group> {
        let names: Vec<String> = (0..zones).map(|zone| zone.to_string()).collect();
        let members = (0..nodes).map(|node| (&*names[(node % zones) as usize], NodeId(node))).collect();
        let groups = Groups::of(members, |_| true);
        (0..nodes).map(|node| groups.group(NodeId(node)).unwrap()).collect()
    }

    fn count(groups: &[Group]) -> usize {
        groups.iter().map(|group| group.relays).collect::<BTreeSet<_>>().len()
    }

    #[test]
    fn a_node_has_its_relays_in_its_own_zone() {
        for (zones, expected) in [(1, 32), (3, 33), (54, 54)] {
            let groups = grouped(1000, zones);
            for (node, group) in (0..).zip(&groups) {
                assert!(group.is_in_one_zone && group.relays.iter().all(|relay| relay.0 % zones == node % zones));
            }
            assert_eq!(count(&groups), expected);
        }
    }

    #[test]
    fn small_zones_share_relays() {
        for zones in [200, 1000] {
            let groups = grouped(1000, zones);
            assert!(groups.iter().all(|group| !group.is_in_one_zone));
            assert_eq!(count(&groups), 32);
        }
    }
}
