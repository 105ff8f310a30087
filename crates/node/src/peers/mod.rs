//! Carries packets between nodes, on the node's own thread.
//!
//! A peer is dialled when there is first something to send, and a connection serves both directions. Two nodes that
//! dial each other at the same moment keep both connections, and each writes to one. Nothing is sent again here: the
//! node's sessions do that.
//!
//! TCP's pauses outlast the losses that caused them. So a second connection is dialled beside one that is stuck, and
//! takes its place once the peer has said hello.

mod bulk;
mod connection;
mod delay;
mod handshake;
mod retries;
mod secure;
mod tcp_info;
#[cfg(test)]
mod tests;
mod unsent;
mod wire;

pub use bulk::Loan;
pub use delay::LinkDelay;
pub use handshake::Identity;

use crate::access::LatestTls;
use crate::clock::NEVER;
use crate::mailbox::{Mailbox, Message};
use crate::process::named;
use bytes::Bytes;
use connection::Connection;
use delay::DelayedPackets;
use handshake::Hello;
use mio::net::{TcpListener, TcpStream};
use mio::{Interest, Registry, Token, event::Event};
use retries::Retries;
use rustc_hash::FxHashMap;
use secure::Session;
use std::collections::BTreeSet;
use std::collections::hash_map::Entry;
use std::io::{self, ErrorKind};
use std::mem::take;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::time::{Duration, Instant};
use wavefront_core::{Class, ClusterId, Input, Micros, NodeId};
use wire::{Outbox, Reading};

const LISTENER: Token = Token(0);
const SCRATCH_BYTES: usize = 256 << 10;
/// Writing less than this costs what any packet does, whatever its bytes.
const SMALL_BYTES: usize = 8 << 10;
const BACKOFF_US_MIN: Micros = 2_000;
const BACKOFF_US_MAX: Micros = 100_000;
/// Dialling afresh is sooner than the kernel's later retries.
const DIAL_TIMEOUT_US: Micros = 1_000_000;
const HELLO_TIMEOUT_US: Micros = 10_000_000;
/// A peer that dials within this long of answering our own dial did so at the same moment as we.
const CROSSED_DIALS_US: Micros = 1_000_000;
/// An address to join that is no node's own may lead to another node next time, and that one may be of more help.
const ALIAS_KEPT_US: Micros = 1_000_000;
const ACCEPT_RETRY_US: Micros = 100_000;
/// Accepted connections that have not said hello yet. One more ends the oldest.
const STRANGERS_MAX: usize = 1024;

pub struct Peers {
    identity: Identity,
    listener: TcpListener,
    registry: Registry,
    mailbox: Arc<Mailbox>,
    tls: Option<LatestTls>,
    /// How often they have changed.
    certificates: u64,
    peers: FxHashMap<NodeId, Peer>,
    connections: FxHashMap<Token, Connection>,
    strangers: BTreeSet<Token>,
    last_token: Token,
    readable: Vec<Token>,
    writable: Vec<NodeId>,
    timers: BTreeSet<(Micros, Timer)>,
    retries: Retries,
    arrivals: DelayedPackets,
    scratch: Box<[u8]>,
    writers: bulk::Writers,
}

#[derive(Default)]
struct Peer {
    address: Option<Arc<str>>,
    outbox: Outbox,
    /// Packets are written to the first.
    connections: Vec<Token>,
    /// Whether the first connection is on another thread, with what was queued before.
    is_lent: bool,
    /// Whether a back-off or a name look-up has to end before the next dial.
    is_waiting: bool,
    /// Since the peer's last hello.
    failures: u32,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Timer {
    Accept,
    Backoff(NodeId),
    Dial(Token),
    Hello(Token),
    Alias(NodeId, Token),
}

/// Whether none of its connections is of any use now.
fn is_stuck(peer: &Peer, connections: &FxHashMap<Token, Connection>) -> bool {
    peer.connections.iter().all(|token| connections.get(token).is_some_and(Connection::is_stuck))
}

impl Peers {
    pub fn new(
        identity: Identity,
        listener: std::net::TcpListener,
        registry: &Registry,
        mailbox: Arc<Mailbox>,
        tls: Option<LatestTls>,
        delay: Option<LinkDelay>,
    ) -> io::Result<Self> {
        let mut listener = TcpListener::from_std(listener);
        registry.register(&mut listener, LISTENER, Interest::READABLE)?;
        let own = identity.node;
        Ok(Self {
            identity,
            listener,
            registry: registry.try_clone()?,
            mailbox,
            tls,
            certificates: 0,
            peers: FxHashMap::default(),
            connections: FxHashMap::default(),
            strangers: BTreeSet::new(),
            last_token: LISTENER,
            readable: Vec::new(),
            writable: Vec::new(),
            timers: BTreeSet::new(),
            retries: Retries::default(),
            arrivals: DelayedPackets::new(own, delay),
            scratch: vec![0; SCRATCH_BYTES].into(),
            writers: bulk::Writers::default(),
        })
    }

    /// When to call [`Self::receive`] and [`Self::send`] again if no event comes.
    pub fn deadline(&self) -> Micros {
        if !self.readable.is_empty() || !self.writable.is_empty() {
            return 0;
        }
        self.timers.first().map_or(NEVER, |&(due, _)| due).min(self.arrivals.deadline())
    }

    pub fn on_event(&mut self, event: &Event, now: Micros) {
        let token = event.token();
        if token == LISTENER {
            return self.accept(now);
        }
        let Some(connection) = self.connections.get_mut(&token) else { return };
        if !connection.is_open
            && let Err(error) = connection.open(&self.identity.hello(connection.dialled()))
        {
            return self.close(token, &error, now);
        }
        connection.flush();
        connection.is_closing |= event.is_read_closed() || event.is_error();
        if (event.is_readable() || connection.is_closing) && !self.readable.contains(&token) {
            self.readable.push(token);
        }
        let has_queue = |id: &NodeId| self.peers.get(id).is_some_and(|peer| !peer.outbox.is_empty());
        self.writable.extend(connection.peer.filter(has_queue));
    }

    pub fn receive(&mut self, now: Micros, inputs: &mut Vec<Input>) {
        self.follow_certificates(now);
        let mut packets = Vec::new();
        for token in take(&mut self.readable) {
            let Some(connection) = self.connections.get_mut(&token) else { continue };
            let outcome = connection.read(&mut self.scratch, &mut packets);
            match packets.drain(..).try_for_each(|packet| self.on_packet(token, packet, now)).and(outcome) {
                Ok(Reading::Drained) => {}
                Ok(Reading::More) => self.readable.push(token),
                Err(error) => self.close(token, &error, now),
            }
        }
        while let Some(&(_, timer)) = self.timers.first().filter(|(due, _)| *due <= now) {
            self.timers.pop_first();
            self.on_timer(timer, now);
        }
        self.arrivals.take_due(now, inputs);
    }

    /// Ends the connections of peers that changed certificates no longer vouch for.
    fn follow_certificates(&mut self, now: Micros) {
        let Some(latest) = self.tls.as_mut().filter(|latest| matches!(latest.has_changed(), Ok(true))) else { return };
        let tls = latest.borrow_and_update().clone();
        self.certificates += 1;
        let judge = |(&token, connection): (_, &mut Connection)| Some((token, connection.check(&tls).err()?));
        for (token, cause) in self.connections.iter_mut().filter_map(judge).collect::<Vec<_>>() {
            self.close(token, &cause, now);
        }
    }

    /// Takes note of the node's roster, and ends the connections that turn out to lead to the wrong node.
    pub fn follow_roster(&mut self, cluster: Option<ClusterId>, is_member: impl Fn(NodeId) -> bool, now: Micros) {
        if !self.identity.follow(cluster, is_member) {
            return;
        }
        let judge =
            |(&token, it): (_, &Connection)| Some((token, self.identity.check(&it.greeted?.0, it.dialled()).err()?));
        for (token, cause) in self.connections.iter().filter_map(judge).collect::<Vec<_>>() {
            self.close(token, &cause, now);
        }
    }

    pub fn queue(&mut self, to: NodeId, address: Arc<str>, class: Class, packet: Vec<Bytes>) {
        let peer = self.peers.entry(to).or_default();
        // A peer with a queue is already listed, or waits for an event or a timer that will list it.
        if peer.outbox.is_empty() {
            self.writable.push(to);
        }
        if !peer.outbox.push(class, packet) {
            tracing::debug!(%address, "dropped a packet for a peer that does not keep up");
        }
        peer.address.get_or_insert(address);
    }

    /// Writes what was queued, with one system call for each peer. Tells how many of those were small, and their time.
    pub fn send(&mut self, now: Micros) -> (usize, Duration) {
        let (mut loans, mut small) = (Vec::new(), (0, Duration::ZERO));
        for id in take(&mut self.writable) {
            let Some(peer) = self.peers.get_mut(&id).filter(|peer| !peer.outbox.is_empty() && !peer.is_lent) else {
                continue;
            };
            match peer.connections.first().map(|&token| (token, self.connections.entry(token))) {
                Some((token, Entry::Occupied(connection))) if peer.outbox.bytes() >= bulk::BYTES_MIN => {
                    let (connection, outbox) = (connection.remove(), take(&mut peer.outbox));
                    loans.push(Loan { peer: id, token, connection, outbox, certificates: self.certificates });
                    peer.is_lent = true;
                }
                Some((token, Entry::Occupied(mut connection))) => {
                    let started = (peer.outbox.bytes() < SMALL_BYTES).then(Instant::now);
                    connection.get_mut().write(&mut peer.outbox);
                    small = started.map_or(small, |started| (small.0 + 1, small.1 + started.elapsed()));
                    self.readable.extend(connection.get().is_closing.then_some(token));
                }
                _ if peer.is_waiting => {}
                _ if peer.failures > 0 && !self.retries.admit(id, now) => {
                    peer.is_waiting = true;
                    self.timers.insert((now + BACKOFF_US_MAX, Timer::Backoff(id)));
                }
                _ => self.resolve(id, now),
            }
        }
        for loan in self.writers.write(loans, &self.mailbox) {
            self.on_written(loan, now);
        }
        small
    }

    pub fn on_written(
        &mut self,
        Loan { peer: id, token, mut connection, mut outbox, certificates }: Loan,
        now: Micros,
    ) {
        let peer = self.peers.entry(id).or_default();
        let was_replaced = peer.connections.first() != Some(&token);
        if was_replaced {
            outbox.rewind();
            self.writable.push(id);
        }
        outbox.append(take(&mut peer.outbox));
        (peer.outbox, peer.is_lent) = (outbox, false);
        if was_replaced {
            return;
        }
        let changed = self.tls.as_ref().filter(|_| certificates != self.certificates);
        let is_trusted = changed.map_or(Ok(()), |tls| connection.check(&tls.borrow()));
        let outcome = is_trusted.and_then(|()| connection.repeat_events(&self.registry, token));
        self.readable.extend((!self.readable.contains(&token)).then_some(token));
        self.connections.insert(token, connection);
        if let Err(error) = outcome {
            self.close(token, &error, now);
        }
    }

    /// A dial that is still under way is given up for this one.
    pub fn redial(&mut self, id: NodeId, now: Micros) {
        let Some(peer) = self.peers.get_mut(&id) else { return };
        if peer.connections.is_empty() || !is_stuck(peer, &self.connections) || !self.retries.admit(id, now) {
            return;
        }
        peer.connections.drain(1..).for_each(|token| _ = self.connections.remove(&token));
        if !peer.is_waiting {
            self.resolve(id, now);
        }
    }

    /// Tells the node when the peer's machine last acknowledged anything.
    pub fn feel_pulse(&self, from: NodeId) -> Option<Input> {
        let connections = self.peers.get(&from)?.connections.iter().filter_map(|token| self.connections.get(token));
        let age_us = connections.filter(|it| it.is_open).filter_map(|it| tcp_info::last_ack_us(&it.stream)).min()?;
        Some(Input::Pulse { from, age_us })
    }

    fn resolve(&mut self, id: NodeId, now: Micros) {
        let peer = self.peers.entry(id).or_default();
        let Some(address) = peer.address.clone() else { return };
        peer.is_waiting = true;
        if let Ok(address) = address.parse() {
            return self.on_resolved(id, Ok(vec![address]), now);
        }
        let mailbox = self.mailbox.clone();
        let look_up = move || {
            mailbox.send(Message::Resolved { peer: id, addresses: address.to_socket_addrs().map(Vec::from_iter) });
        };
        if let Err(error) = named("resolve").spawn(look_up) {
            self.on_resolved(id, Err(error), now);
        }
    }

    pub fn on_resolved(&mut self, id: NodeId, addresses: io::Result<Vec<SocketAddr>>, now: Micros) {
        let peer = self.peers.entry(id).or_default();
        peer.is_waiting = false;
        if !is_stuck(peer, &self.connections) {
            return;
        }
        let (is_first, attempt) = (peer.connections.is_empty(), peer.failures as usize);
        let dialled = addresses.and_then(|addresses| {
            let remote = *addresses.get(attempt % addresses.len().max(1)).ok_or(ErrorKind::AddrNotAvailable)?;
            self.add(TcpStream::connect(remote)?, remote, Some(id))
        });
        match dialled {
            Ok(token) => {
                self.peers.entry(id).or_default().connections.push(token);
                self.timers.insert((now + DIAL_TIMEOUT_US, Timer::Dial(token)));
            }
            Err(error) if is_first => self.lose(id, &error, now),
            Err(_) => {}
        }
    }

    fn accept(&mut self, now: Micros) {
        loop {
            match self.listener.accept().and_then(|(stream, remote)| self.add(stream, remote, None)) {
                Ok(token) => {
                    self.timers.insert((now + HELLO_TIMEOUT_US, Timer::Hello(token)));
                    self.strangers.insert(token);
                    if let Some(&oldest) = self.strangers.first().filter(|_| self.strangers.len() > STRANGERS_MAX) {
                        self.close(oldest, &ErrorKind::TimedOut.into(), now);
                    }
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => return,
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a peer's connection");
                    self.timers.insert((now + ACCEPT_RETRY_US, Timer::Accept));
                    return;
                }
            }
        }
    }

    fn add(&mut self, stream: TcpStream, remote: SocketAddr, dialled: Option<NodeId>) -> io::Result<Token> {
        self.last_token.0 += 1;
        let session = self.tls.as_ref().map(|tls| Session::new(tls.borrow().clone(), dialled.is_some())).transpose()?;
        let connection = Connection::new(stream, session, remote, dialled, &self.registry, self.last_token)?;
        self.connections.insert(self.last_token, connection);
        Ok(self.last_token)
    }

    fn on_packet(&mut self, token: Token, bytes: Bytes, now: Micros) -> io::Result<()> {
        let connection = self.connections.get_mut(&token).ok_or(ErrorKind::NotConnected)?;
        if let Some((Hello { from, .. }, _)) = connection.greeted {
            self.arrivals.push(from, Input::Packet { from, bytes }, now);
            return Ok(());
        }
        let hello = Hello::parse(&bytes)?;
        if connection.is_dialled && self.identity.is_of_another_cluster(&hello) {
            self.arrivals.push(hello.from, Input::OtherCluster(hello.from), now);
        }
        self.identity.check(&hello, connection.dialled())?;
        connection.on_hello(hello, token, now)?;
        self.strangers.remove(&token);
        connection.peer = connection.peer.or(self.identity.is_meant_by(&hello).then_some(hello.from));
        let Some(id) = connection.peer else { return Ok(()) };
        self.timers.extend((id != hello.from).then_some((now + ALIAS_KEPT_US, Timer::Alias(id, token))));
        self.adopt(id, token, now);
        self.peers.entry(id).or_default().failures = 0;
        self.retries.end(id);
        Ok(())
    }

    /// A node dials only when its connections are stuck or gone. So, unless the dials crossed, the earlier ones are dead.
    fn adopt(&mut self, id: NodeId, token: Token, now: Micros) {
        let peer = self.peers.entry(id).or_default();
        let writing_to = peer.connections.first().copied();
        let place = peer.connections.iter().position(|&own| own == token);
        let is_dead = |old: &mut Token| {
            let has_crossed = self.connections.get(old).is_some_and(|old| {
                old.is_dialled && old.is_open && old.greeted.is_none_or(|(_, at)| now < at + CROSSED_DIALS_US)
            });
            place.is_some() || !has_crossed
        };
        let dead: Vec<_> = peer.connections.extract_if(..place.unwrap_or(peer.connections.len()), is_dead).collect();
        dead.iter().for_each(|old| _ = self.connections.remove(old));
        peer.connections.extend(place.is_none().then_some(token));
        if peer.connections.first().copied() != writing_to {
            peer.outbox.rewind();
            self.writable.push(id);
        }
        if !dead.is_empty() {
            self.arrivals.push(id, Input::Reconnected(id), now);
        }
    }

    fn on_timer(&mut self, timer: Timer, now: Micros) {
        let has_timed_out = |token, unless: fn(&Connection) -> bool| !self.connections.get(&token).is_none_or(unless);
        match timer {
            Timer::Accept => self.accept(now),
            Timer::Backoff(id) => {
                self.peers.entry(id).or_default().is_waiting = false;
                self.writable.push(id);
            }
            Timer::Dial(token) if has_timed_out(token, |connection| connection.is_open) => {
                self.close(token, &ErrorKind::TimedOut.into(), now);
            }
            Timer::Hello(token) if has_timed_out(token, |connection| connection.greeted.is_some()) => {
                self.close(token, &ErrorKind::TimedOut.into(), now);
            }
            Timer::Alias(id, token) if self.connections.remove(&token).is_some() => {
                let peer = self.peers.entry(id).or_default();
                peer.connections.retain(|&other| other != token);
                peer.outbox.rewind();
                self.writable.push(id);
            }
            Timer::Dial(_) | Timer::Hello(_) | Timer::Alias(..) => {}
        }
    }

    fn close(&mut self, token: Token, cause: &io::Error, now: Micros) {
        self.strangers.remove(&token);
        let Some(connection) = self.connections.remove(&token) else { return };
        let Some(id) = connection.peer else {
            if cause.kind() == ErrorKind::InvalidData {
                tracing::warn!(remote = %connection.remote, "refused a connection: {cause}");
            }
            return;
        };
        let peer = self.peers.entry(id).or_default();
        let was_first = peer.connections.first() == Some(&token);
        if was_first {
            peer.outbox.rewind();
            self.writable.push(id);
        }
        // A dial that nobody has answered does not keep the peer from being lost.
        let is_unanswered = |other: &Token| was_first && self.connections.get(other).is_some_and(|it| !it.is_open);
        let ended: Vec<_> = peer.connections.extract_if(.., |other| *other == token || is_unanswered(other)).collect();
        ended.iter().for_each(|other| _ = self.connections.remove(other));
        if peer.connections.is_empty() {
            self.lose(id, cause, now);
        } else if was_first {
            self.arrivals.push(id, Input::Reconnected(id), now);
        }
    }

    fn lose(&mut self, id: NodeId, cause: &io::Error, now: Micros) {
        let peer = self.peers.entry(id).or_default();
        if let (0, Some(address)) = (peer.failures, &peer.address) {
            tracing::info!(%address, "no connection with a peer: {cause}");
        }
        let backoff_us = BACKOFF_US_MAX.min(BACKOFF_US_MIN << peer.failures.min(16));
        (peer.outbox, peer.is_waiting, peer.failures) = (Outbox::default(), true, peer.failures.wrapping_add(1));
        self.retries.end(id);
        self.timers.insert((now + backoff_us, Timer::Backoff(id)));
        self.arrivals.push(id, Input::PeerLost(id), now);
    }
}
