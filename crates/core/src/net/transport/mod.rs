//! Carries messages, as bytes, between this node and its peers.
//!
//! Messages of one class arrive in order, or else the session is reset and loses all that it holds. Control and live
//! messages leave at once. Bulk waits for credit, of which the whole node has one window, so it never fills the sockets.

mod search;

use super::ceiling::Ceiling;
use super::channel::Outgoing;
use super::cost::LinkLoad;
use super::directory::Directory;
use super::packet::{Ack, Haste, Kind, PacketHead, SegmentPlace};
use super::path::{PathStep, Via};
use super::session::Session;
use crate::types::timeout::{BEHIND, BURST_US, MEMORY_US, OPERATION_US, PROMISE, Slack, Timeout};
use crate::types::window::Window;
use crate::types::{Class, Invariant, Micros, NodeId, holds};
use bytes::Bytes;
use rand::Rng;
use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;
use std::sync::Arc;

/// With this much on its way, delays may come from this node's own queues and say nothing of its links.
const QUEUE_BYTES: usize = 64 << 10;
const SWAMPED_BYTES: usize = 4 << 20;
const BULK_BYTES_MIN: usize = 512 << 10;
/// Bulk for all members comes too seldom to each to show what its path carries, so the window stands for that.
const WINDOW_SEGMENTS: usize = 16;

pub struct Transport {
    me: NodeId,
    address: Arc<str>,
    run: u32,
    directory: Directory,
    swept_us: Micros,
    searched_us: Micros,
    search_budget: search::SearchBudget,
    sessions: BTreeMap<NodeId, Session>,
    /// A new session numbers its segments from here, so an old one can be forgotten.
    segments_made: u64,
    /// The sessions that have something to send now, and those that have bulk.
    ready: BTreeSet<NodeId>,
    bulky: BTreeSet<NodeId>,
    last_bulky: Option<NodeId>,
    bulk_arrived: Window,
    ceiling: Ceiling,
    may_send_bulk: bool,
    load: LinkLoad,
    /// What leaves at the next flush, by the first node on its way.
    wire: BTreeMap<NodeId, Vec<(Class, Vec<Bytes>)>>,
    /// The connections that may be waiting out a long pause of TCP.
    doubted: BTreeSet<NodeId>,
    /// Who may carry detours. Every node that counts as up reaches the leader.
    pub members: Vec<NodeId>,
    pub leader: Option<NodeId>,
    /// The members that the view calls slow or down.
    pub unwell: BTreeSet<NodeId>,
    pub slack: Slack,
}

/// The packet is none of ours.
pub struct ForeignPacket;

/// A whole message.
pub struct Arrival {
    pub from: NodeId,
    pub class: Class,
    pub haste: Haste,
    pub bytes: Bytes,
}

pub struct Packet {
    pub to: NodeId,
    pub address: Arc<str>,
    pub class: Class,
    /// It is these, end to end.
    pub parts: Vec<Bytes>,
}

impl Transport {
    pub fn new(address: Arc<str>, run: u32) -> Self {
        Self {
            me: NodeId::of(&address),
            address,
            run,
            directory: Directory::default(),
            swept_us: 0,
            searched_us: 0,
            search_budget: search::SearchBudget::default(),
            sessions: BTreeMap::new(),
            segments_made: 0,
            ready: BTreeSet::new(),
            bulky: BTreeSet::new(),
            last_bulky: None,
            bulk_arrived: Window::default(),
            ceiling: Ceiling::default(),
            may_send_bulk: false,
            load: LinkLoad::default(),
            wire: BTreeMap::new(),
            doubted: BTreeSet::new(),
            members: vec![],
            leader: None,
            unwell: BTreeSet::new(),
            slack: Slack::default(),
        }
    }

    /// Whether the cluster is so large that each node must keep to a few peers, above all when some are late.
    pub fn is_sparse(&self) -> bool {
        self.slack.is_large_cluster() && self.members.len() > super::LINKS_MAX
    }

    /// Whether a stall may be the link's fault. If either end is unwell, other routes and new dials only add to its load.
    fn may_blame_link(&self, peer: NodeId) -> bool {
        let is_unwell = |node| self.unwell.contains(&node);
        !self.is_sparse() || self.leader == Some(peer) || !(is_unwell(peer) || is_unwell(self.me))
    }

    /// It is forgotten again unless it is a member's, or in use.
    pub fn learn(&mut self, address: &str) -> NodeId {
        self.directory.learn(address, false)
    }

    pub fn address(&self, node: NodeId) -> Option<&str> {
        self.directory.address(node).map(|address| &**address)
    }

    pub fn learn_for_good(&mut self, address: &str) -> NodeId {
        self.directory.learn(address, true)
    }

    fn session(&mut self, peer: NodeId, now_us: Micros) -> &mut Session {
        self.sessions.entry(peer).or_insert_with(|| Session::new(self.segments_made, now_us))
    }

    /// A message with a key is dropped while another with that key is on its way.
    pub fn send(
        &mut self,
        to: NodeId,
        (class, haste): (Class, Haste),
        parts: Vec<Bytes>,
        key: Option<u64>,
        now_us: Micros,
    ) {
        let message = Outgoing { parts, key, haste };
        let least_bytes = if class == Class::Bulk { self.bulk_window(now_us) / WINDOW_SEGMENTS } else { 0 };
        self.segments_made += self.session(to, now_us).push(class, message, least_bytes, now_us) as u64;
        self.may_send_bulk |= class == Class::Bulk;
        if class == Class::Bulk { &mut self.bulky } else { &mut self.ready }.insert(to);
    }

    /// For an address that may be another name of a peer, which would mix a session under that name into the true one.
    pub fn send_lone(&mut self, to: NodeId, message: Vec<Bytes>) {
        self.emit(to, &vec![], Class::Control, self.head(Kind::Lone).before(message));
    }

    /// Gives a message, if the packet completes one.
    pub fn receive(&mut self, mut packet: Bytes, now_us: Micros) -> Result<Option<Arrival>, ForeignPacket> {
        let mut via = vec![];
        self.load.count(now_us, packet.len());
        loop {
            let (PacketHead { sender, kind }, body) = PacketHead::split(&packet).ok_or(ForeignPacket)?;
            let from = self.learn(sender);
            match kind {
                // It has gone round in a circle.
                _ if from == self.me => {}
                Kind::Detour { passed, ahead, .. } if ahead.is_empty() => {
                    (via, packet) = (passed, body);
                    continue;
                }
                Kind::Detour { mut passed, ahead, class } => {
                    passed.insert(0, self.me);
                    self.pass_on(passed, ahead, class, vec![body]);
                }
                Kind::Lone => {
                    return Ok(Some(Arrival { from, class: Class::Control, haste: Haste::Prompt, bytes: body }));
                }
                Kind::Ping(sent_us) => self.signal(from, &via, Kind::Pong(sent_us)),
                Kind::Pong(sent_us) => self.on_pong(from, via, sent_us, now_us),
                Kind::Seek(peers) => self.on_seek(from, &via, peers, now_us),
                Kind::Offer { peer, via: onward } => self.on_offer(peer, via.into_iter().chain([from]).chain(onward)),
                Kind::Session { run, ack, segment } => {
                    let segment = segment.map(|place| (place, Haste::Prompt));
                    return Ok(self.on_session((from, via), (run, ack), segment, body, now_us));
                }
                Kind::Unhurried { run, ack, segment, haste } => {
                    return Ok(self.on_session((from, via), (run, ack), Some((segment, haste)), body, now_us));
                }
            }
            return Ok(None);
        }
    }

    fn on_session(
        &mut self,
        (from, via): (NodeId, Via),
        (run, ack): (u32, Option<Ack>),
        segment: Option<(SegmentPlace, Haste)>,
        body: Bytes,
        now_us: Micros,
    ) -> Option<Arrival> {
        let ack = ack.filter(|ack| ack.run == self.run);
        // The peer misses an acknowledgement, which may be stuck at this end.
        self.doubted.extend(segment.filter(|(place, _)| place.total == 0).map(|_| *via.first().unwrap_or(&from)));
        let session = self.session(from, now_us);
        session.on_packet(run, now_us);
        let arrived = ack.map(|ack| session.on_ack(ack, now_us)).unwrap_or_default();
        let message = segment.and_then(|segment| session.on_segment(segment, body, via, now_us));
        // As much bulk may be on its way as has arrived in this span.
        let span_us = BURST_US + 2 * session.path.round_trip_us.unwrap_or(0);
        self.may_send_bulk |= session.bulk().has_unsent() || arrived.bytes > 0;
        if arrived.bytes > 0 {
            self.bulk_arrived.count(now_us, arrived.bytes, span_us);
            self.ceiling.on_arrived(arrived, self.usual_bulk_window(now_us), now_us);
        }
        ack.into_iter().for_each(|_| self.offer(from));
        self.ready.insert(from);
        message.zip(segment).map(|(bytes, (place, haste))| Arrival { from, class: place.class, haste, bytes })
    }

    /// Measures the round trip to a peer that this node has nothing to say to yet.
    pub fn ping(&mut self, peer: NodeId, now_us: Micros) {
        self.signal(peer, &self.via(peer), Kind::Ping(now_us));
    }

    /// Sends the peer's machine something to acknowledge, which its node does not answer.
    pub fn knock(&mut self, peer: NodeId) {
        self.signal(peer, &vec![], Kind::Session { run: self.run, ack: None, segment: None });
    }

    /// Gives up on what is queued for a peer that the leader has declared down.
    pub fn on_down(&mut self, peer: NodeId) {
        self.sessions.get_mut(&peer).filter(|session| session.path.is_stalled()).into_iter().for_each(Session::reset);
    }

    fn on_pong(&mut self, from: NodeId, via: Via, sent_us: Micros, now_us: Micros) {
        let Some(session) = self.sessions.get_mut(&from) else { return };
        let is_prompt = now_us.saturating_sub(sent_us) < self.slack.allow(session.path.patience());
        if via == session.path.via {
            session.path.on_round_trip(now_us.saturating_sub(sent_us));
        } else if via.is_empty() && is_prompt {
            session.turn(via, now_us);
            self.ready.insert(from);
        } else {
            session.path.on_found(&via);
        }
    }

    /// A connection has closed. Returns whether the peer is lost with it, and not reached another way.
    pub fn on_disconnected(&mut self, peer: NodeId) -> bool {
        let is_straight = self.via(peer).is_empty();
        self.sessions.get_mut(&peer).filter(|_| is_straight).into_iter().for_each(Session::reset);
        is_straight
    }

    /// A new connection has taken the place of one, and what that held is lost.
    pub fn on_reconnected(&mut self, neighbour: NodeId) {
        for (&peer, session) in &mut self.sessions {
            if *session.path.via.first().unwrap_or(&peer) == neighbour {
                session.rewind();
                self.ready.insert(peer);
            }
        }
    }

    /// Sends the acknowledgements that nothing has taken along, and looks after the paths. Returns how many changed.
    /// Time in which this node did not run is not held against any.
    pub fn tick(&mut self, now_us: Micros, overslept_us: Micros, rng: &mut impl Rng) -> usize {
        self.slack.tick();
        let is_in_use = |session: &Session| {
            session.oldest_us().is_some()
                || now_us < session.queued_us.max(session.heard_us.unwrap_or(0)) + 2 * MEMORY_US
        };
        self.sessions.retain(|_, session| is_in_use(session));
        if now_us > self.swept_us + MEMORY_US {
            let members = BTreeSet::from_iter(&self.members);
            self.directory.sweep(|id| members.contains(&id) || self.sessions.contains_key(&id));
            self.swept_us = now_us;
        }
        let flowing = self.sessions.values().filter(|session| !session.path.is_stalled());
        if flowing.map(Session::bytes).sum::<usize>() > QUEUE_BYTES || self.ceiling.is_approached(now_us) {
            self.sessions.values_mut().for_each(|session| session.path.forget_delay());
        }
        let (mut packets, mut stalled, mut searches, mut changes) = (vec![], vec![], vec![], 0);
        for (&peer, session) in &mut self.sessions {
            let patience_us = self.slack.allow(session.path.patience());
            let kind = |ack, segment| Kind::Session { run: self.run, ack, segment };
            packets.extend(session.lone_ack(now_us).map(|(via, ack)| (peer, via, kind(Some(ack), None))));
            session.path.excuse(overslept_us, now_us);
            // Waves wait for the end of a cut, so a search slows down only where there may be very many.
            let backs_off = self.members.len() > super::LINKS_MAX && self.leader != Some(peer);
            match session.path.tick(now_us, patience_us, backs_off) {
                PathStep::Wait => {}
                PathStep::Search { repeats } => {
                    stalled.push(peer);
                    searches.extend(session.needs_route().then_some((peer, repeats)));
                    packets.extend(session.path.is_detour().then(|| (peer, vec![], Kind::Ping(now_us))));
                }
                PathStep::PingStraight => {
                    packets.push((peer, vec![], Kind::Ping(now_us)));
                    self.doubted.insert(peer);
                }
                PathStep::Changed => {
                    session.rewind();
                    self.ready.insert(peer);
                    changes += 1;
                }
            }
            if !session.path.is_stalled() {
                let probes = session.senders.iter_mut().filter_map(|sender| sender.tail_probe(now_us, patience_us));
                packets.extend(probes.map(|probe| (peer, session.path.via.clone(), kind(None, Some(probe)))));
            } else if session
                .oldest_us()
                .is_some_and(|oldest_us| now_us > oldest_us + self.slack.allow(PROMISE.plus_load()))
            {
                session.reset();
            }
        }
        packets.into_iter().for_each(|(to, via, kind)| self.signal(to, &via, kind));
        for peer in stalled {
            self.probe(peer);
            self.doubted.insert(*self.via(peer).first().unwrap_or(&peer));
        }
        self.search_budget.tick(self.members.len(), overslept_us);
        self.search(&searches, now_us, rng);
        self.may_send_bulk = true;
        changes
    }

    /// Asks for an acknowledgement at once.
    fn probe(&mut self, peer: NodeId) {
        let segment = self.sessions.get(&peer).map(|session| session.senders[Class::Control as usize].probe());
        self.signal(peer, &self.via(peer), Kind::Session { run: self.run, ack: None, segment });
    }

    /// The neighbours whose connections the driver should look at.
    pub fn take_doubted(&mut self) -> BTreeSet<NodeId> {
        take(&mut self.doubted).into_iter().filter(|&peer| self.may_blame_link(peer)).collect()
    }

    pub fn flush(&mut self, now_us: Micros, mut write: impl FnMut(Packet)) {
        if take(&mut self.may_send_bulk) {
            self.send_bulk(now_us);
        }
        for peer in take(&mut self.ready) {
            for class in [Class::Control, Class::Live] {
                while self.send_segment(peer, class, now_us).is_some() {}
            }
            let urgent = self.sessions.get_mut(&peer).filter(|session| session.owes_urgent_ack());
            if let Some((via, ack)) = urgent.and_then(|session| session.lone_ack(now_us)) {
                self.signal(peer, &via, Kind::Session { run: self.run, ack: Some(ack), segment: None });
            }
        }
        for (to, mut packets) in take(&mut self.wire) {
            let Some(address) = self.directory.address(to).filter(|_| to != self.me) else { continue };
            self.load.count(now_us, packets.iter().flat_map(|(_, parts)| parts).map(Bytes::len).sum());
            packets.sort_by_key(|&(class, _)| class);
            packets.into_iter().for_each(|(class, parts)| write(Packet { to, address: address.clone(), class, parts }));
        }
    }

    /// How much bulk may be on its way to all peers together.
    pub fn bulk_window(&self, now_us: Micros) -> usize {
        self.ceiling.limit(self.usual_bulk_window(now_us))
    }

    fn usual_bulk_window(&self, now_us: Micros) -> usize {
        self.bulk_arrived.bytes(now_us).max(BULK_BYTES_MIN)
    }

    /// Peers take turns, and one that is slow or gone cannot use up the window.
    fn send_bulk(&mut self, now_us: Micros) {
        self.bulky.retain(|peer| self.sessions.get(peer).is_some_and(|session| !session.bulk().is_empty()));
        let flowing = self.bulky.iter().filter(|&&peer| !self.is_stalled(peer));
        // On a slow link the window is a segment or two, so it matters who is first among equals.
        let turn =
            |&peer: &NodeId| (self.sessions[&peer].bulk().bytes_in_flight, (Some(peer) <= self.last_bulky, peer));
        let mut turns: BTreeSet<_> = flowing.map(turn).collect();
        let window = self.bulk_window(now_us);
        let mut in_flight: usize = turns.iter().map(|(bytes, _)| bytes).sum();
        while let Some((own, place @ (_, peer))) =
            turns.pop_first().filter(|&(own, _)| in_flight < window && own < window / 4 * 3)
        {
            if let Some(bytes) = self.send_segment(peer, Class::Bulk, now_us) {
                in_flight += bytes;
                turns.insert((own + bytes, place));
                self.last_bulky = Some(peer);
            }
        }
    }

    /// Returns its length.
    fn send_segment(&mut self, to: NodeId, class: Class, now_us: Micros) -> Option<usize> {
        let session = self.sessions.get_mut(&to)?;
        let (segment, haste, parts) = session.senders[class as usize].next_segment(now_us)?;
        let (via, len) = (session.path.via.clone(), parts.iter().map(Bytes::len).sum());
        session.path.on_sent(now_us + haste.grace_us());
        let (run, ack) = (self.run, session.ack_for(&via, now_us));
        let kind = match haste {
            Haste::Prompt => Kind::Session { run, ack, segment: Some(segment) },
            _ => Kind::Unhurried { run, ack, segment, haste },
        };
        self.emit(to, &via, class, self.head(kind).before(parts));
        Some(len)
    }

    /// Sends a packet without a body. A probe must not overtake the segments that it follows.
    fn signal(&mut self, to: NodeId, via: &Via, kind: Kind) {
        let class = if let Kind::Session { segment: Some(SegmentPlace { class, .. }), .. } = kind {
            class
        } else {
            Class::Control
        };
        self.emit(to, via, class, self.head(kind).before([]));
    }

    fn emit(&mut self, to: NodeId, via: &Via, class: Class, packet: Vec<Bytes>) {
        match via.is_empty() {
            true => self.wire.entry(to).or_default().push((class, packet)),
            false => self.pass_on(vec![], via.iter().copied().chain([to]).collect(), class, packet),
        }
    }

    /// To the first of the nodes ahead.
    fn pass_on(&mut self, passed: Via, mut ahead: Vec<NodeId>, class: Class, packet: Vec<Bytes>) {
        let next = ahead.remove(0);
        let packet = self.head(Kind::Detour { passed, ahead, class }).before(packet);
        self.wire.entry(next).or_default().push((class, packet));
    }

    fn head(&self, kind: Kind) -> PacketHead<'_> {
        PacketHead { sender: &self.address, kind }
    }

    fn via(&self, peer: NodeId) -> Via {
        self.sessions.get(&peer).map_or(vec![], |session| session.path.via.clone())
    }

    pub fn round_trip_us(&self, peer: NodeId) -> Option<Micros> {
        self.sessions.get(&peer)?.path.round_trip_us
    }

    pub fn has_heard_since(&self, peer: NodeId, then_us: Micros) -> bool {
        self.heard_us(peer) > Some(then_us)
    }

    /// When the last packet came from it, of any kind.
    pub fn heard_us(&self, peer: NodeId) -> Option<Micros> {
        self.sessions.get(&peer)?.heard_us
    }

    pub fn is_stalled(&self, peer: NodeId) -> bool {
        self.sessions.get(&peer).is_some_and(|session| session.path.is_stalled())
    }

    /// Whether something that was queued for the peer by then may still be on its way. A repeat would only follow it.
    pub fn is_sending(&self, peer: NodeId, class: Class, then_us: Micros) -> bool {
        let queued_us = self.sessions.get(&peer).and_then(|session| session.senders[class as usize].queued_us());
        queued_us.is_some_and(|queued_us| queued_us <= then_us)
    }

    /// From when to count the wait for bulk that the peer was asked for. While long messages come from it, the answer
    /// is among them or behind them, and to ask again or elsewhere would only fill the links.
    pub fn awaited_since(&self, peer: NodeId, asked_us: Micros) -> Micros {
        self.sessions.get(&peer).map_or(asked_us, |it| it.streamed_us.clamp(asked_us, asked_us + OPERATION_US / 2))
    }

    /// The same for a live message, on a path that is only full.
    pub fn is_in_line(&self, peer: NodeId, then_us: Micros) -> bool {
        self.is_sending(peer, Class::Live, then_us) && !self.is_stalled(peer)
    }

    /// Whether live messages are in line there for longer than this.
    pub fn is_jammed(&self, peer: NodeId, now_us: Micros, queue: Timeout) -> bool {
        self.is_in_line(peer, now_us.saturating_sub(self.slack.allow(queue) + self.round_trip_us(peer).unwrap_or(0)))
    }

    /// Whether so much bulk waits for the peer that it would ask again before a further answer came.
    pub fn is_swamped(&self, peer: NodeId, now_us: Micros) -> bool {
        self.sessions.get(&peer).is_some_and(|session| session.bulk().bytes > SWAMPED_BYTES)
            && self.is_sending(peer, Class::Bulk, now_us.saturating_sub(BEHIND.base_us))
    }

    /// Whether more bulk would only queue.
    pub fn is_bulk_queued(&self) -> bool {
        let has_queue = |session: &Session| session.bulk().has_unsent() && !session.path.is_stalled();
        self.bulky.iter().filter_map(|peer| self.sessions.get(peer)).any(has_queue)
    }

    pub fn is_poor(&self, peer: NodeId, now_us: Micros) -> bool {
        self.sessions.get(&peer).is_some_and(|session| session.path.is_poor(now_us))
    }

    pub fn is_flaky(&self, peer: NodeId, now_us: Micros) -> bool {
        self.sessions.get(&peer).is_some_and(|session| session.path.is_flaky(now_us))
    }

    /// The share of the links in use that are poor. One alone says nothing about this end.
    pub fn poor_links_percent(&self, now_us: Micros) -> u8 {
        let is_in_use = |session: &&Session| {
            session.heard_us.is_some_and(|heard_us| now_us < heard_us + BEHIND.base_us)
                && (session.path.round_trip_us.is_some() || session.path.is_flaky(now_us))
        };
        let in_use = self.sessions.values().filter(is_in_use);
        let poor = in_use.clone().filter(|session| session.path.is_poor(now_us)).count();
        if poor < 2 { 0 } else { (100 * poor / in_use.count()) as u8 }
    }

    /// Whether it has lately carried enough to explain that the node is late.
    pub fn is_busy(&self, now_us: Micros) -> bool {
        self.load.is_heavy(now_us)
    }

    /// Of messages that are not known to have arrived, and of those that have come in part.
    pub fn bytes(&self) -> usize {
        self.sessions.values().map(Session::bytes).sum()
    }

    pub fn invariant(&self) -> Invariant {
        holds!(self.ready.is_empty() && self.wire.is_empty());
        for (peer, session) in &self.sessions {
            holds!(session.bulk().is_empty() || self.bulky.contains(peer));
            session.senders.iter().try_for_each(|sender| sender.invariant())?;
        }
        Ok(())
    }
}
