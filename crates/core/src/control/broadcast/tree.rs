//! The tree down which the leader reaches its nodes: one root in each group, and the root's neighbours.

use crate::context::Context;
use crate::control::Leader;
use crate::control::sequencing::replicator::Spreads;
use crate::health::Verdict;
use crate::net::{Duty, LINKS_MAX};
use crate::protocol::message::LeaderMessage;
use crate::types::Wave;

impl Leader {
    /// Relays cost a hop within a zone, and spare each hub a packet to and from every node. Once they are in use, the
    /// leader no longer measures its neighbours, so they stay.
    pub(in crate::control) fn wants_relays(&self, cx: &Context) -> bool {
        let members = &self.membership.roster.members;
        let is_worth_it = || {
            let round_trips = |zone: Option<&str>| {
                let near =
                    members.iter().filter(|it| it.id != cx.me && zone.is_none_or(|zone| it.profile.zone == zone));
                near.filter_map(|member| cx.bus.net.round_trip_us(member.id)).collect::<Vec<_>>()
            };
            let own = Some(round_trips(Some(&cx.profile.zone))).filter(|own| !own.is_empty());
            let mut round_trips = own.unwrap_or_else(|| round_trips(None));
            round_trips.sort_unstable();
            round_trips.get(round_trips.len() / 2).is_some_and(|&us| us / 2 <= cx.packet_cost.of(2 * members.len()))
        };
        let has_relays = cx.bus.groups.largest() > 0;
        members.len() >= cx.settings.relay_from_nodes || (members.len() > LINKS_MAX && (has_relays || is_worth_it()))
    }

    /// A node that is late is called directly, since its root may be at fault.
    pub(in crate::control) fn grow_tree(&self, cx: &mut Context) {
        let is_prompt = |node| {
            let health = self.peers.get(node).map(|peer| &peer.health).filter(|_| node != cx.me);
            health.is_some_and(|health| health.verdict() < Verdict::Suspect)
        };
        let is_heard = |node| self.peers.get(node).is_some_and(|peer| !peer.health.is_unheard);
        let may_relay = |node| is_prompt(node) && is_heard(node) && !cx.bus.net.is_stalled(node);
        let branch = |node| Some((node, cx.bus.groups.relay(node, Duty::Root, may_relay)?));
        cx.bus.tree =
            self.peers.up().map(|(node, _)| node).filter(|&node| is_prompt(node)).filter_map(branch).collect();
    }

    /// Roots deal the shares of a wave that has just been dealt here, unless a quarantine has added to them.
    pub(in crate::control) fn send_to_roots(&mut self, cx: &mut Context, wave: Wave, mut spreads: Spreads) {
        if !spreads.is_empty()
            && self.sequencer.shares.last() == wave
            && self.dedup_table.quarantines.iter().all(|it| !it.strikes_in(self.program.graph(), wave))
        {
            let course = self.course();
            let is_current = |root| self.peers.get(root).is_some_and(|peer| peer.generation == Some(course.generation));
            spreads.iter_mut().for_each(|(&root, spread)| spread.course = is_current(root).then_some(course));
            self.sequencer.shares.delegate(|node, cell, pull| {
                let spread = cx.bus.tree.get(&node).and_then(|root| spreads.get_mut(root));
                spread.filter(|it| it.course.is_some()).map(|it| it.runners.push((node, cell, pull))).is_some()
            });
        }
        spreads.into_iter().for_each(|(root, spread)| self.send(cx, root, LeaderMessage::Spread(Box::new(spread))));
    }
}
