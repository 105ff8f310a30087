//! Collects the messages for each peer into one packet, and routes around broken links.

use crate::log::roster::Roster;
use crate::wire::{Message, Packet};
use crate::{Micros, NodeId, Output};
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

/// After this the direct link is tried again.
const DETOUR_US: Micros = 10_000_000;

pub struct Post {
    me: NodeId,
    address: Arc<str>,
    name: u32,
    cluster: u64,
    directory: BTreeMap<NodeId, Arc<str>>,
    outbox: BTreeMap<NodeId, Vec<Message>>,
    /// What the node says to itself takes the same path through the code, without the wire.
    pub local: VecDeque<Message>,
    detours: BTreeMap<NodeId, Micros>,
}

impl Post {
    pub fn new(address: Arc<str>, cluster_name: &str) -> Self {
        let (me, name) = (NodeId::of(&address), crc32c::crc32c(cluster_name.as_bytes()));
        let (directory, outbox, local, detours) = Default::default();
        Self { me, address, name, cluster: 0, directory, outbox, local, detours }
    }

    pub fn learn(&mut self, address: &str) -> NodeId {
        let id = NodeId::of(address);
        self.directory.entry(id).or_insert_with(|| address.into());
        id
    }

    pub fn learn_roster(&mut self, roster: &Roster) {
        self.cluster = roster.cluster;
        self.directory.extend(roster.members.iter().map(|member| (member.id, member.profile.address.clone())));
    }

    pub fn is_foreign(&self, packet: &Packet) -> bool {
        packet.name != self.name || (packet.cluster != self.cluster && packet.cluster != 0 && self.cluster != 0)
    }

    pub fn send(&mut self, to: NodeId, message: Message) {
        match to == self.me {
            true => self.local.push_back(message),
            false => self.outbox.entry(to).or_default().push(message),
        }
    }

    /// Sends frames for this peer through the leader for a while. Returns whether that is new.
    pub fn detour(&mut self, peer: NodeId, now_us: Micros) -> bool {
        let is_new = self.detours.get(&peer).is_none_or(|&until_us| until_us <= now_us);
        if is_new {
            self.detours.insert(peer, now_us + DETOUR_US);
        }
        is_new
    }

    pub fn flush(&mut self, now_us: Micros, leader: Option<NodeId>, outputs: &mut Vec<Output>) {
        self.detours.retain(|_, until_us| *until_us > now_us);
        if let Some(leader) = leader.filter(|&leader| leader != self.me) {
            for &to in self.detours.keys().filter(|&&peer| peer != leader) {
                if let Some(messages) = self.outbox.remove(&to) {
                    self.outbox.entry(leader).or_default().push(Message::Relay { to, messages });
                }
            }
        }
        while let Some((to, messages)) = self.outbox.pop_first() {
            if let Some(address) = self.directory.get(&to) {
                let packet = Packet { name: self.name, cluster: self.cluster, sender: &self.address, messages };
                outputs.push(Output::Send { to, address: address.clone(), bytes: crate::encode(&packet).into() });
            }
        }
    }
}
