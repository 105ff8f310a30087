//! Gives messages to the transport: all for one peer together, and those of hubs through relays.

use super::Output;
use super::bundle::{Bundle, Origin};
use super::job::JobId;
use crate::net::{Cargo, Duty, Groups, Haste, Packet, Relay, Transport};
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
/// The live cells of one node get through a wave in about this time.
const COMPANY_US: Micros = 1_500;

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
    /// One of many that carry bulk work, through a relay that runs no live cell.
    Haul(Cargo),
    /// What any member may send to any other. In a sparse mesh it takes such a relay too, or all would dial all.
    Scatter,
}

impl Route {
    fn haste(self, message: &Message) -> Haste {
        match self {
            Self::Haul(_) if message.is_awaited_by_writers() => Haste::Steady,
            Self::Haul(_) => Haste::Lingering,
            _ => Haste::Prompt,
        }
    }
}

/// What goes to one peer in one packet.
struct Parcel {
    bundle: Bundle,
    haste: Haste,
    /// It may wait for jobs until then.
    due_us: Micros,
}

pub struct MessageBus {
    pub me: NodeId,
    pub net: Transport,
    origin: Origin,
    patient_from_nodes: usize,
    outbox: BTreeMap<(NodeId, Class), Parcel>,
    /// The runners' jobs that are under way. Frames for a relay wait for theirs.
    jobs: Vec<JobId>,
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
            jobs: vec![],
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

    fn bundle(&mut self, to: NodeId, manner: (Class, Haste)) -> &mut Bundle {
        self.bundle_by(to, manner, 0)
    }

    fn bundle_by(&mut self, to: NodeId, (class, haste): (Class, Haste), due_us: Micros) -> &mut Bundle {
        match class {
            Class::Bulk => &mut self.bulk.push_mut((to, Bundle::default())).1,
            _ => {
                let new = || Parcel { bundle: Bundle::default(), haste, due_us };
                let parcel = self.outbox.entry((to, class)).or_insert_with(new);
                (parcel.haste, parcel.due_us) = (haste.min(parcel.haste), due_us.min(parcel.due_us));
                &mut parcel.bundle
            }
        }
    }

    pub fn send(&mut self, to: NodeId, message: Message) {
        self.send_by(if message.is_among_all() { Route::Scatter } else { Route::Direct }, to, message);
    }

    fn send_straight(&mut self, to: NodeId, message: Message) {
        match to == self.me {
            true => self.local.push_back(message),
            false => self.bundle(to, (message.class(), Haste::Prompt)).messages.push(message),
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
        self.send_until(route, to, message, 0);
    }

    /// A node's cells finish a wave one after another, and all send to the same few relays. So their frames go together.
    pub fn send_frames(&mut self, route: Route, to: NodeId, message: Message, now_us: Micros) {
        let wait_us = match route {
            Route::FanIn(_) | Route::FanOut(_) => COMPANY_US,
            Route::Haul(Cargo::Frames) => Haste::Lingering.linger_us(),
            _ => 0,
        };
        self.send_until(route, to, message, now_us + wait_us);
    }

    pub fn on_job_begun(&mut self, job: JobId) {
        self.jobs.push(job);
    }

    pub fn on_job_ended(&mut self, job: JobId) {
        self.jobs.retain(|&other| other != job);
    }

    fn send_until(&mut self, route: Route, to: NodeId, message: Message, due_us: Micros) {
        // Bulk is not held, so a relay saves it no packet.
        match self.relay_for(route, to).filter(|_| message.class() != Class::Bulk || route == Route::Scatter) {
            Some(relay) => {
                let haste = if self.version() >= Version::SEVEN { route.haste(&message) } else { Haste::Prompt };
                let bytes = message.encode_alone(self.version());
                self.bundle_by(relay, (message.class(), haste), due_us).entrusted.push((vec![to], bytes));
            }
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
                    self.bundle(root, (message.class(), Haste::Prompt)).entrusted.push((nodes, bytes))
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
            Route::Haul(cargo) => self.in_reach(self.groups.line(cargo, to, self.me)?),
            Route::Scatter => {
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

    /// Passes on what a node has entrusted to this one. It may wait for company for a part of a wave after `now_us`.
    pub fn relay(&mut self, from: NodeId, to: NodeId, manner: (Class, Haste), message: Bytes, now_us: Micros) {
        match manner {
            (Class::Bulk, _) => self.bundle(to, manner).relayed.push((from, message)),
            (_, haste) => {
                self.relay.hold(to, (manner, from, message), now_us + self.wave_gap_us / 4 + haste.linger_us())
            }
        }
    }

    /// Returns how many sessions have changed their path.
    pub fn tick(&mut self, now_us: Micros, overslept_us: Micros, rng: &mut impl rand::Rng) -> usize {
        self.relay.tick();
        self.net.tick(now_us, overslept_us, rng)
    }

    pub fn deadline_us(&self) -> Micros {
        self.outbox.values().map(|parcel| parcel.due_us).fold(self.relay.deadline_us(), Micros::min)
    }

    pub fn flush(&mut self, now_us: Micros, outputs: &mut Vec<Output>) {
        // A relay's own messages travel with those of its group.
        for class in [Class::Control, Class::Live] {
            let Some(Parcel { bundle: own, haste, .. }) = self.outbox.remove(&(self.me, class)) else { continue };
            for (to, message) in own.entrusted {
                to.into_iter().for_each(|to| self.relay(self.me, to, (class, haste), message.clone(), now_us));
            }
        }
        for (to, held) in Vec::from_iter(self.relay.release(now_us)) {
            for (manner, from, message) in held {
                self.bundle(to, manner).relayed.push((from, message));
            }
        }
        let is_due = |_: &_, parcel: &mut Parcel| self.jobs.is_empty() || parcel.due_us <= now_us;
        for ((to, class), Parcel { bundle, haste, .. }) in self.outbox.extract_if(.., is_due) {
            self.net.send(to, (class, haste), Bundle { origin: self.origin, ..bundle }.encode(), None, now_us);
        }
        for (to, bundle) in take(&mut self.bulk) {
            let parts = Bundle { origin: self.origin, ..bundle }.encode();
            let mix =
                |key, part: &Bytes| xxh3_64_with_seed(&part[..part.len().min(KEY_BYTES)], key ^ part.len() as u64);
            let key = parts.iter().fold(0, mix);
            self.net.send(to, (Class::Bulk, Haste::Prompt), parts, Some(key), now_us);
        }
        self.net.flush(now_us, |Packet { to, address, class, parts }| {
            outputs.push(Output::Send { to, address, class, parts })
        });
        outputs.extend(self.net.take_doubted().into_iter().map(Output::Redial));
    }

    pub fn invariant(&self) -> Invariant {
        holds!(self.local.is_empty() && self.bulk.is_empty());
        holds!(self.outbox.is_empty() || !self.jobs.is_empty());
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
    fn frames_for_a_relay_wait_for_the_nodes_other_cells_but_not_for_long() {
        let mut bus = Context::for_tests().bus;
        let ids = Vec::from_iter((0..40).map(|n| bus.net.learn(&format!("n{n}"))));
        bus.groups = Groups::new(ids.iter().map(|&id| ("a", id)).collect(), &[], |id| id != bus.me, |_| false);
        let packets = |bus: &mut MessageBus, now_us| {
            let mut outputs = vec![];
            bus.send_frames(Route::FanIn(0), ids[7], Message::Missed(Default::default()), now_us);
            bus.flush(now_us, &mut outputs);
            outputs.len()
        };
        [1, 2].into_iter().for_each(|job| bus.on_job_begun(JobId(job)));
        assert_eq!((packets(&mut bus, 0), bus.deadline_us()), (0, COMPANY_US));
        bus.on_job_ended(JobId(1));
        assert_eq!([packets(&mut bus, 100), packets(&mut bus, COMPANY_US)], [0, 1]);
        bus.on_job_ended(JobId(2));
        assert_eq!(packets(&mut bus, COMPANY_US), 1);
    }

    #[test]
    fn among_very_many_each_writer_dials_a_few_relays_and_not_those_of_the_next() {
        assert_eq!(first_hops(150, 7).len(), 150);
        let [one, next] = [7, 8].map(|sender| first_hops(1000, sender));
        assert!(one.len() < 64 && one.intersection(&next).count() < 33, "{one:?} {next:?}");
    }
}
