//! Gives messages to the transport: all for one peer together, and those of hubs through relays.

use super::Output;
use super::bundle::{Bundle, Origin};
use crate::net::{Duty, Groups, Packet, Relay, Transport};
use crate::protocol::message::Message;
use crate::types::roster::Roster;
use crate::types::{Class, Config, Invariant, Micros, NodeId, Version, holds};
use bytes::Bytes;
use rustc_hash::FxHashMap;
use std::collections::{BTreeMap, VecDeque};
use std::mem::take;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// So much of the start of each part tells one bulk message from another.
const KEY_BYTES: usize = 4096;
/// A relay is worth its hop if it spares this many packets.
const COPIES_MIN: usize = 3;

/// How a message travels where there are relays.
#[derive(Clone, Copy, PartialEq)]
pub enum Route {
    Direct,
    /// From the leader, through the root of the receiver's group, and back the same way.
    Tree,
    Root,
    /// One of many from this node, through a relay of the receiver. Twins take different lanes.
    FanOut(usize),
    /// One of many for the receiver, through a relay of this node.
    FanIn(usize),
    /// One of many that carry bulk work, through a relay that few other senders use and that runs no live cell.
    Haul,
    /// What any member may send to any other. In a sparse mesh it is hauled, or all would dial all.
    Scatter,
}

pub struct MessageBus {
    pub me: NodeId,
    pub net: Transport,
    origin: Origin,
    patient_from_nodes: usize,
    outbox: BTreeMap<(NodeId, Class), Bundle>,
    /// Each goes alone, so that the transport can drop a repeat.
    bulk: Vec<(NodeId, Bundle)>,
    /// What the node says to itself takes the same path through the code, without the wire.
    pub local: VecDeque<Message>,
    /// Empty without relays.
    pub groups: Groups,
    /// While this node leads: the root through which it reaches each member.
    pub tree: FxHashMap<NodeId, NodeId>,
    /// The relay that brought the latest heartbeat.
    pub root: Option<NodeId>,
    relay: Relay,
    /// The least time between two waves. A relay holds a message for a quarter of it at most.
    pub wave_gap_us: Micros,
}

impl MessageBus {
    pub fn new(config: &Config, version: Version, entropy: u32) -> Self {
        Self {
            me: NodeId::of(&config.profile.address),
            net: Transport::new(config.profile.address.clone(), entropy),
            origin: Origin { version, name: crc32c::crc32c(config.cluster.as_bytes()), ..Origin::default() },
            patient_from_nodes: config.settings.patient_from_nodes,
            outbox: BTreeMap::new(),
            bulk: vec![],
            local: VecDeque::new(),
            groups: Groups::default(),
            tree: FxHashMap::default(),
            root: None,
            relay: Relay::default(),
            wave_gap_us: 0,
        }
    }

    pub fn learn_roster(&mut self, roster: &Roster) {
        self.net.slack.resize(roster.members.len(), self.patient_from_nodes);
        (self.origin.cluster, self.origin.era) = (roster.cluster, roster.chain.era());
        self.net.members = roster.members.iter().map(|member| self.net.learn(&member.profile.address)).collect();
    }

    /// The id of this node's cluster, or 0 before it has one.
    pub fn cluster(&self) -> u64 {
        self.origin.cluster
    }

    /// The one in which this node speaks and writes.
    pub fn version(&self) -> Version {
        self.origin.version.max(Version::OLDEST_SPOKEN)
    }

    pub fn is_unraised(&self) -> bool {
        self.origin.version == Version::UNRAISED
    }

    pub fn set_version(&mut self, version: Version) {
        self.origin.version = version;
    }

    /// Any release can read this, and none answers it.
    pub fn tell_origin(&mut self, to: NodeId) {
        self.net.send_lone(to, vec![crate::types::encode(&self.origin).into()]);
    }

    pub fn is_foreign(&self, other: Origin) -> bool {
        let own = self.origin;
        other.name != own.name || (other.cluster != own.cluster && other.cluster != 0 && own.cluster != 0)
    }

    pub fn has_outgrown(&self, other: Origin) -> bool {
        other.cluster != 0 && other.era.is_outgrown_by(self.origin.era)
    }

    pub fn is_outgrown_by(&self, other: Origin) -> bool {
        self.origin.cluster != 0 && other.cluster != 0 && self.origin.era.is_outgrown_by(other.era)
    }

    fn bundle(&mut self, to: NodeId, class: Class) -> &mut Bundle {
        match class {
            Class::Bulk => &mut self.bulk.push_mut((to, Bundle::default())).1,
            _ => self.outbox.entry((to, class)).or_default(),
        }
    }

    pub fn send(&mut self, to: NodeId, message: Message) {
        self.send_by(if message.is_among_all() { Route::Scatter } else { Route::Direct }, to, message);
    }

    fn send_straight(&mut self, to: NodeId, message: Message) {
        match to == self.me {
            true => self.local.push_back(message),
            false => self.bundle(to, message.class()).messages.push(message),
        }
    }

    /// Only a member's address is known to be the one that its node goes by.
    pub fn send_to_address(&mut self, to: NodeId, message: Message) {
        if self.net.members.contains(&to) {
            return self.send(to, message);
        }
        self.net.send_lone(to, Bundle { origin: self.origin, messages: vec![message], ..Bundle::default() }.encode());
    }

    pub fn send_by(&mut self, route: Route, to: NodeId, message: Message) {
        // Bulk is not held, so a relay saves it no packet.
        match self.relay_for(route, to).filter(|_| message.class() != Class::Bulk || route == Route::Scatter) {
            Some(relay) => self.entrust(relay, vec![to], message.class(), message.encode_alone(self.version())),
            None => self.send_straight(to, message),
        }
    }

    /// Sends one message of the leader to many nodes, and only once to each root.
    pub fn multicast(&mut self, nodes: impl IntoIterator<Item = NodeId>, message: &Message) {
        let mut by_root = BTreeMap::<Option<NodeId>, Vec<NodeId>>::new();
        nodes.into_iter().for_each(|node| by_root.entry(self.relay_for(Route::Tree, node)).or_default().push(node));
        let (version, mut bytes) = (self.version(), None);
        for (root, nodes) in by_root {
            match root.filter(|_| nodes.len() >= COPIES_MIN) {
                Some(root) => {
                    let bytes = bytes.get_or_insert_with(|| message.encode_alone(version)).clone();
                    self.entrust(root, nodes, message.class(), bytes)
                }
                None => nodes.into_iter().for_each(|node| self.send(node, message.clone())),
            }
        }
    }

    pub fn relay_for(&self, route: Route, to: NodeId) -> Option<NodeId> {
        match route {
            _ if to == self.me => None,
            Route::Direct => None,
            Route::Root => self.root,
            Route::Tree => self.tree.get(&to).copied(),
            Route::FanOut(lane) => self.in_reach(self.groups.relays(to, Duty::Out(lane))?),
            Route::FanIn(lane) => self.in_reach(self.groups.relays(self.me, Duty::In(lane))?),
            Route::Scatter if !self.net.is_sparse() => None,
            Route::Haul | Route::Scatter => {
                self.in_reach(self.groups.carriers(to, self.me)?).filter(|&relay| relay != self.me && relay != to)
            }
        }
    }

    /// In a sparse mesh only one member stands in. If a whole machine is late, all its senders would else dial all its nodes.
    fn in_reach(&self, mut relays: impl Iterator<Item = NodeId>) -> Option<NodeId> {
        let (first, is_sparse) = (relays.next()?, self.net.is_sparse());
        let mut tried = std::iter::once(first).chain(relays.take(if is_sparse { 1 } else { usize::MAX }));
        tried.find(|&relay| !self.net.is_stalled(relay)).or(is_sparse.then_some(first))
    }

    /// The node that a [scattered](Route::Scatter) message for the peer goes to first, and whose queue it waits in.
    pub fn first_hop(&self, peer: NodeId) -> NodeId {
        self.relay_for(Route::Scatter, peer).unwrap_or(peer)
    }

    fn entrust(&mut self, relay: NodeId, to: Vec<NodeId>, class: Class, message: Bytes) {
        self.bundle(relay, class).entrusted.push((to, message));
    }

    /// Passes on what a node has entrusted to this one. It may wait for company for a part of a wave after `now_us`.
    pub fn relay(&mut self, from: NodeId, to: NodeId, class: Class, message: Bytes, now_us: Micros) {
        match class {
            Class::Bulk => self.bundle(to, class).relayed.push((from, message)),
            _ => self.relay.hold(to, (class, from, message), now_us + self.wave_gap_us / 4),
        }
    }

    /// Returns how many sessions have changed their path.
    pub fn tick(&mut self, now_us: Micros, overslept_us: Micros, rng: &mut impl rand::Rng) -> usize {
        self.relay.tick();
        self.net.tick(now_us, overslept_us, rng)
    }

    pub fn deadline_us(&self) -> Micros {
        self.relay.deadline_us()
    }

    pub fn flush(&mut self, now_us: Micros, outputs: &mut Vec<Output>) {
        // A relay's own messages travel with those of its group.
        for class in [Class::Control, Class::Live] {
            for (to, message) in self.outbox.remove(&(self.me, class)).into_iter().flat_map(|own| own.entrusted) {
                to.into_iter().for_each(|to| self.relay(self.me, to, class, message.clone(), now_us));
            }
        }
        for (to, held) in self.relay.release(now_us) {
            for (class, from, message) in held {
                self.outbox.entry((to, class)).or_default().relayed.push((from, message));
            }
        }
        for ((to, class), bundle) in take(&mut self.outbox) {
            self.net.send(to, class, Bundle { origin: self.origin, ..bundle }.encode(), None, now_us);
        }
        for (to, bundle) in take(&mut self.bulk) {
            let parts = Bundle { origin: self.origin, ..bundle }.encode();
            let mix =
                |key, part: &Bytes| xxh3_64_with_seed(&part[..part.len().min(KEY_BYTES)], key ^ part.len() as u64);
            let key = parts.iter().fold(0, mix);
            self.net.send(to, Class::Bulk, parts, Some(key), now_us);
        }
        self.net.flush(now_us, |Packet { to, address, class, parts }| {
            outputs.push(Output::Send { to, address, class, parts })
        });
        outputs.extend(self.net.take_doubted().into_iter().map(Output::Redial));
    }

    pub fn invariant(&self) -> Invariant {
        holds!(self.local.is_empty() && self.outbox.is_empty() && self.bulk.is_empty());
        self.net.invariant()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::context::Context;
    use std::collections::BTreeSet;

    /// The nodes that the sender's bulk for all members goes to first.
    fn first_hops(members: u64, sender: u64) -> BTreeSet<NodeId> {
        let (mut bus, ids) = (Context::for_tests().bus, Vec::from_iter((0..members).map(NodeId)));
        bus.net.slack.resize(ids.len(), bus.patient_from_nodes);
        bus.groups = Groups::new(ids.iter().map(|&id| ("a", id)).collect(), &[], |_| true, |_| false);
        (bus.me, bus.net.members) = (NodeId(sender), ids.clone());
        ids.into_iter().map(|to| bus.relay_for(Route::Scatter, to).unwrap_or(to)).collect()
    }

    #[test]
    fn among_very_many_each_writer_dials_a_few_relays_and_not_those_of_the_next() {
        assert_eq!(first_hops(150, 7).len(), 150);
        let [one, next] = [7, 8].map(|sender| first_hops(1000, sender));
        assert!(one.len() < 64 && one.intersection(&next).count() < 33, "{one:?} {next:?}");
    }
}
