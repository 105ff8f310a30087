//! In a large cluster the members form groups of about √N, and two of each group relay for it. A node that talks to
//! all others then talks to 2√N, and hears from as many.

use crate::NodeId;
use crate::log::roster::Roster;
use crate::view::Outlook;
use rustc_hash::FxHashMap;

#[derive(Default)]
pub struct Groups {
    group_of: FxHashMap<NodeId, usize>,
    relays: Vec<Option<[NodeId; 2]>>,
}

impl Groups {
    /// Nodes need not agree on these, since any node relays whatever it is given.
    pub fn new(roster: &Roster, outlook: &Outlook) -> Self {
        let view = &outlook.view;
        let busy: Vec<NodeId> =
            (0..outlook.shards()).filter_map(|shard| outlook.head(shard as u32)).chain([view.leader]).collect();
        // Neighbours in this order share a zone, so most of what a relay passes on stays in one.
        let mut members: Vec<_> = roster.members.iter().map(|member| (&member.profile.zone, member.id)).collect();
        members.sort_unstable();
        let mut groups = Self::default();
        for group in members.chunks(members.len().isqrt().max(2)) {
            groups.group_of.extend(group.iter().map(|&(_, id)| (id, groups.relays.len())));
            let mut fit = group.iter().map(|&(_, id)| id).filter(|&id| view.is_up(id) && !busy.contains(&id));
            // The two ends are the least likely to fail together.
            groups.relays.push(fit.next().zip(fit.next_back()).map(Into::into));
        }
        groups
    }

    pub fn relays(&self, member: NodeId) -> Option<[NodeId; 2]> {
        self.relays[*self.group_of.get(&member)?]
    }
}
