//! Collects the messages for each peer into one packet. In a large cluster it sends through relays, and in any
//! cluster around broken links.

mod groups;
mod links;
mod nesting;
mod packet;

use groups::Group;
pub use groups::Groups;
pub use nesting::nested;
pub use packet::{Packet, describe_packet};

use crate::log::chain::Era;
use crate::log::roster::Roster;
use crate::recent::Recent;
use crate::timeout::{Slack, Timeout};
use crate::wire::{Envelope, Hold, Message, Order};
use crate::{Config, Micros, NodeId, Output};
use links::Links;
use packet::payload_bytes;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::mem::take;
use std::sync::Arc;

/// A node that serves, or is served by, more than this many others in each wave does so through relays.
pub const LINKS_MAX: usize = 32;
/// After these the usual way is tried again.
const DETOUR_US: Micros = 10_000_000;
/// A detour that is asked for again after this has failed.
const DETOUR_TRIAL: Timeout = Timeout::round_trip(200_000);
/// So much is not lightly sent twice.
pub const BULKY_BYTES: usize = 32 << 10;
/// A detour that has carried this much takes only one third node, each in turn. The way that it replaces may only be
/// full, and copies would fill more.
const HEAVY_BYTES: usize = 128 << 10;
const HEAVY_TURN_US: Micros = 700_000;
const BYPASS_US: Micros = 2_000_000;
/// A relay passes messages on no more often than this, which is what combines them.
const HOLD_US: Micros = 8_000;
/// Batches come all the time and from every group, so a head would get more packets the larger the cluster. They are
/// held longer by this part of the slack, which is about a third of a wave.
const BATCHES_HOLD: Timeout = Timeout::with_slack_percent(HOLD_US, 5);
/// The heads' scraps of one wave all come within about this time, and then the members' receipts. A relay waits for the
/// rest when it gets the first, so that each member syncs once.
const SCRAPS_WAIT: Timeout = Timeout::with_slack_percent(2_000, 4);
const RECEIPTS_WAIT: Timeout = Timeout::with_slack_percent(1_500, 2);
/// A serial further off than this is from a new run of its sender.
const SERIALS_RECENT: u64 = 1 << 24;

/// How a message travels where there are relays.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Route {
    Direct,
    /// One of many from this node: through a relay of the receiver.
    FanOut(Lane),
    /// One of many for the receiver: through a relay of this node.
    FanIn(Lane),
}

/// Which of the two relays. What a twin also sends, or a code makes up for, needs only one.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Lane {
    One(usize),
    /// One if the group is in one zone. Otherwise both, as one lost zone could take a twin and the other's relay.
    Sparing(usize),
    Both,
}

type Outbox = BTreeMap<NodeId, Vec<Message>>;

struct Detour {
    since_us: Micros,
    /// It was asked for again, so the first third node may be out of reach too.
    has_failed: bool,
    bytes: usize,
}

pub struct Post {
    pub me: NodeId,
    address: Arc<str>,
    name: u32,
    cluster: u64,
    era: Era,
    directory: BTreeMap<NodeId, Arc<str>>,
    outbox: Outbox,
    /// What the node says to itself takes the same path through the code, without the wire.
    pub local: VecDeque<Message>,
    /// Peers that are reached through a third node, and peers that are reached without a relay until some time.
    detours: BTreeMap<NodeId, Detour>,
    bypasses: BTreeMap<NodeId, Micros>,
    pub groups: Option<Groups>,
    pub links: Links,
    pub slack: Slack,
    patient_from_nodes: usize,
    /// The last envelope that this node sent on both lanes, and those that it got from each peer.
    serial: u64,
    serials: BTreeMap<NodeId, Recent>,
    /// What this node relays, and when more of the kind may be passed on.
    held: BTreeMap<Hold, (Outbox, Micros)>,
}

impl Post {
    pub fn new(config: &Config, entropy: u64) -> Self {
        let address = config.profile.address.clone();
        let (me, name) = (NodeId::of(&address), crc32c::crc32c(config.cluster.as_bytes()));
        let (directory, outbox, local, detours, bypasses, groups, serials, held) = Default::default();
        let serial = entropy >> 16;
        Self {
            me,
            address,
            name,
            cluster: 0,
            era: Era::default(),
            directory,
            outbox,
            local,
            detours,
            bypasses,
            groups,
            links: Links::default(),
            slack: Slack::default(),
            patient_from_nodes: config.settings.patient_from_nodes,
            serial,
            serials,
            held,
        }
    }

    pub fn learn(&mut self, address: &str) -> NodeId {
        let id = NodeId::of(address);
        self.directory.entry(id).or_insert_with(|| address.into());
        id
    }

    pub fn learn_roster(&mut self, roster: &Roster) {
        self.slack = Slack::new(roster.members.len(), self.patient_from_nodes);
        (self.cluster, self.era) = (roster.cluster, roster.chain.era());
        self.directory.extend(roster.members.iter().map(|member| (member.id, member.profile.address.clone())));
    }

    pub fn is_foreign(&self, packet: &Packet) -> bool {
        packet.name != self.name || (packet.cluster != self.cluster && packet.cluster != 0 && self.cluster != 0)
    }

    pub fn is_outgrown(&self, packet: &Packet) -> bool {
        packet.cluster != 0 && packet.era.is_outgrown_by(self.era)
    }

    pub fn is_outgrown_by(&self, packet: &Packet) -> bool {
        self.cluster != 0 && packet.cluster != 0 && self.era.is_outgrown_by(packet.era)
    }

    pub fn send(&mut self, to: NodeId, message: Message) {
        match to == self.me {
            true => self.local.push_back(message),
            false => self.outbox.entry(to).or_default().push(message),
        }
    }

    pub fn send_by(&mut self, route: Route, to: NodeId, message: Message) {
        match self.group(route, to) {
            Some(group) => self.entrust(group, route, vec![to], message),
            None => self.send(to, message),
        }
    }

    /// Sends one message to many nodes, and only once to each relay.
    pub fn broadcast(&mut self, nodes: impl IntoIterator<Item = NodeId>, message: &Message) {
        let (route, mut by_group) = (Route::FanOut(Lane::Both), BTreeMap::<_, Vec<_>>::new());
        for node in nodes {
            match self.group(route, node) {
                Some(group) => by_group.entry(group).or_default().push(node),
                None => self.send(node, message.clone()),
            }
        }
        by_group.into_iter().for_each(|(group, to)| self.entrust(group, route, to, message.clone()));
    }

    fn group(&self, route: Route, to: NodeId) -> Option<Group> {
        let groups = self.groups.as_ref()?;
        match route {
            _ if to == self.me || self.bypasses.contains_key(&to) || self.detours.contains_key(&to) => None,
            Route::Direct => None,
            Route::FanOut(_) => groups.group(to),
            Route::FanIn(_) => groups.group(self.me),
        }
    }

    /// `None` if a broadcast reaches the node by a copy of its own.
    pub fn relays_towards(&self, node: NodeId) -> Option<[NodeId; 2]> {
        Some(self.group(Route::FanOut(Lane::Both), node)?.relays)
    }

    /// The relay with which all that this node has lately sent in on that lane would be lost.
    pub fn sole_relay(&self, lane: Lane) -> Option<NodeId> {
        self.groups.as_ref()?.group(self.me)?.sole_relay(lane)
    }

    fn entrust(&mut self, group: Group, route: Route, to: Vec<NodeId>, message: Message) {
        let (lane, hold) = match (route, &message) {
            (Route::FanIn(lane), Message::ToHead(..)) => (lane, Hold::Batches),
            (Route::FanIn(lane), Message::Vault(_)) => (lane, Hold::Receipts),
            (Route::FanIn(lane), _) => (lane, Hold::Inward),
            (Route::FanOut(lane), Message::Vault(_)) => (lane, Hold::Scraps),
            (Route::FanOut(lane), _) => (lane, Hold::Outward),
            (Route::Direct, _) => unreachable!("it has no group"),
        };
        let mut envelope = Envelope { to, serial: None, hold: Some(hold), messages: vec![message] };
        if let Some(relay) = group.sole_relay(lane) {
            return self.send(relay, Message::Relay(envelope));
        }
        self.serial += 1;
        envelope.serial = Some(self.serial);
        self.send(group.relays[0], Message::Relay(envelope.clone()));
        self.send(group.relays[1], Message::Relay(envelope));
    }

    /// Passes on what another node has entrusted to this one.
    pub fn relay(&mut self, from: NodeId, Envelope { to, serial, hold, messages }: Envelope, now_us: Micros) {
        let copies = std::iter::repeat_n(Message::Relayed { from, serial, messages }, to.len());
        for (to, message) in to.into_iter().zip(copies) {
            match hold.filter(|_| to != self.me) {
                Some(hold) => self.holding(hold, now_us).entry(to).or_default().push(message),
                None => self.send(to, message),
            }
        }
    }

    fn holding(&mut self, hold: Hold, now_us: Micros) -> &mut Outbox {
        let (held, due_us) = self.held.entry(hold).or_default();
        if held.is_empty() && now_us > *due_us {
            *due_us = match hold {
                Hold::Scraps => now_us + self.slack.allow(SCRAPS_WAIT),
                Hold::Receipts => now_us + self.slack.allow(RECEIPTS_WAIT),
                Hold::Outward | Hold::Inward | Hold::Batches => now_us,
            };
        }
        held
    }

    /// Whether this is the first copy of an envelope that took both lanes.
    pub fn is_news(&mut self, from: NodeId, serial: u64) -> bool {
        let recent = self.serials.entry(from).or_default();
        if recent.highest().abs_diff(serial) > SERIALS_RECENT {
            *recent = Recent::default();
        }
        recent.insert(serial)
    }

    /// Sends frames for this peer through a third node for a while. Returns whether that is new.
    pub fn detour(&mut self, peer: NodeId, now_us: Micros) -> bool {
        let is_new = !self.detours.contains_key(&peer);
        let detour = self.detours.entry(peer).or_insert(Detour { since_us: now_us, has_failed: false, bytes: 0 });
        detour.has_failed |= now_us > detour.since_us + self.slack.allow(DETOUR_TRIAL);
        is_new
    }

    pub fn has_detour(&self, peer: NodeId) -> bool {
        self.detours.contains_key(&peer)
    }

    /// Sends straight to this peer for a while, in case its relays are at fault.
    pub fn bypass(&mut self, peer: NodeId, now_us: Micros) {
        if self.groups.is_some() {
            self.bypasses.insert(peer, now_us + BYPASS_US);
        }
    }

    /// A term begins with the direct way between its leader and the others. Relays and third nodes may have failed with
    /// the last leader.
    pub fn start_afresh(&mut self, peer: NodeId, now_us: Micros) {
        self.detours.remove(&peer);
        self.bypass(peer, now_us);
    }

    pub fn tick(&mut self, now_us: Micros) {
        self.detours.retain(|_, detour| detour.since_us + DETOUR_US > now_us);
        self.bypasses.retain(|_, until_us| *until_us > now_us);
        self.links.tick(now_us);
    }

    pub fn deadline_us(&self) -> Micros {
        let waiting = self.held.values().filter(|(held, _)| !held.is_empty());
        waiting.map(|&(_, due_us)| due_us).min().unwrap_or(Micros::MAX)
    }

    /// Hands what waits for the peers with a detour to third nodes.
    fn divert(&mut self, leader: NodeId, now_us: Micros) {
        let relays = |node| self.groups.as_ref().and_then(|groups| groups.relays(node)).into_iter().flatten();
        for (&to, detour) in &mut self.detours {
            let Some(waiting) = self.outbox.get_mut(&to) else { continue };
            // With relays, either end may be up and yet not reach the leader.
            // A node that counts as up is heard by the leader, by its own relays, or by the leader's.
            let last_resort = relays(leader).filter(|_| detour.has_failed);
            let known = relays(self.me).chain(relays(to)).chain([leader]).chain(last_resort);
            let mut thirds: Vec<NodeId> = known.filter(|&node| node != self.me && !self.links.is_lossy(node)).collect();
            if thirds.iter().all(|&third| third == to) {
                continue;
            }
            let mut messages = vec![];
            for mut message in take(waiting) {
                if may_be_diverted(&mut message) { &mut messages } else { &mut *waiting }.push(message);
            }
            if messages.is_empty() {
                continue;
            }
            detour.bytes += payload_bytes(&mut messages);
            // A large cluster tries one copy of its frames first, as one leader could not carry all detours.
            let has_pull = || messages.iter().any(|message| matches!(message, Message::Pull(..)));
            if detour.bytes > HEAVY_BYTES || (self.slack.is_large_cluster() && !detour.has_failed && !has_pull()) {
                thirds.retain(|&third| third != to);
                let turn = if detour.has_failed { (now_us - detour.since_us) / HEAVY_TURN_US } else { 0 };
                thirds = vec![thirds[turn as usize % thirds.len()]];
            }
            self.serial += 1;
            let envelope = Envelope { to: vec![to], serial: Some(self.serial), hold: None, messages };
            for third in BTreeSet::from_iter(thirds) {
                self.outbox.entry(third).or_default().push(Message::Relay(envelope.clone()));
            }
        }
    }

    pub fn flush(&mut self, now_us: Micros, leader: Option<NodeId>, outputs: &mut Vec<Output>) {
        for (&hold, (held, due_us)) in &mut self.held {
            if !held.is_empty() && now_us >= *due_us {
                take(held).into_iter().for_each(|(to, messages)| self.outbox.entry(to).or_default().extend(messages));
                *due_us = now_us + if hold == Hold::Batches { self.slack.allow(BATCHES_HOLD) } else { HOLD_US };
            }
        }
        // Without a leader, nobody knows which relays are up, and an election must not depend on them.
        leader.into_iter().for_each(|leader| self.divert(leader, now_us));
        while let Some((to, messages)) = self.outbox.pop_first() {
            if let Some(address) = self.directory.get(&to).filter(|_| !messages.is_empty()) {
                let (sender, serial) = (&self.address, self.links.next_serial(to));
                let packet = Packet { name: self.name, cluster: self.cluster, era: self.era, serial, sender, messages };
                outputs.push(Output::Send { to, address: address.clone(), parts: packet.encode() });
            }
        }
    }
}

/// What is relayed already goes on as it is, or it could go round in circles. So do old blocks and large parcels, which
/// other nodes make up for: they would fill the links, and so bring about more detours.
fn may_be_diverted(message: &mut Message) -> bool {
    match message {
        Message::Relay(_) | Message::Relayed { .. } => false,
        Message::Fetched { .. } | Message::FromLeader(_, Order::Refill { .. }) => false,
        Message::Vault(_) => payload_bytes(std::slice::from_mut(message)) < BULKY_BYTES,
        _ => true,
    }
}
