//! One TCP connection with a peer.

use super::handshake::Hello;
use super::secure::Session;
use super::unsent::{self, Unsent};
use super::wire::{Inbox, Outbox, Reading};
use crate::access::Tls;
use bytes::Bytes;
use mio::net::TcpStream;
use mio::{Interest, Registry, Token};
use socket2::{SockRef, TcpKeepalive};
use std::io::{self, Write};
use std::net::SocketAddr;
use std::sync::{Arc, Once};
use std::time::{Duration, Instant};
use wavefront_core::{Micros, NodeId};

/// Unacknowledged data ends a connection after this long. Left alone, TCP doubles its pauses, and would find a healed
/// partition only minutes later.
const BLACK_HOLE_AFTER: Duration = Duration::from_secs(2);
/// TLS holds packets back until its handshake ends. So nothing else would show that the other end has vanished meanwhile.
const PROBE_UNGREETED_AFTER: Duration = Duration::from_secs(1);
const PROBE_IDLE_AFTER_S: u64 = 60;
/// One lost probe ends a connection, so those that a large cluster dialled at once must not all be probed at once.
const PROBE_SPREAD_S: u64 = 170;
/// Reads of one connection in one turn, so that a flood from one peer starves no other.
const READS_PER_TURN_MAX: usize = 16;

pub struct Connection {
    pub stream: TcpStream,
    session: Option<Session>,
    inbox: Inbox,
    unsent: Unsent,
    pub remote: SocketAddr,
    /// Whom packets sent here are meant for: the dialled address, or else the hello's.
    pub peer: Option<NodeId>,
    /// The other side's hello, and when that came.
    pub greeted: Option<(Hello, Micros)>,
    pub is_dialled: bool,
    /// Whether this side's hello is written, so that packets may follow.
    pub is_open: bool,
    /// Whether the other side has closed, which no later event will repeat.
    pub is_closing: bool,
}

impl Connection {
    pub fn new(
        mut stream: TcpStream,
        session: Option<Session>,
        remote: SocketAddr,
        dialled: Option<NodeId>,
        registry: &Registry,
        token: Token,
    ) -> io::Result<Self> {
        let socket = SockRef::from(&stream);
        socket.set_tcp_nodelay(true)?;
        socket.set_tcp_notsent_lowat(unsent::BYTES_MIN)?;
        bear_losses(&socket);
        socket.set_tcp_user_timeout(Some(BLACK_HOLE_AFTER))?;
        probe(&stream, PROBE_UNGREETED_AFTER)?;
        registry.register(&mut stream, token, Interest::READABLE | Interest::WRITABLE)?;
        let (peer, is_dialled, inbox, unsent) =
            (dialled, dialled.is_some(), Inbox::default(), Unsent::new(Instant::now()));
        Ok(Self {
            stream,
            session,
            inbox,
            unsent,
            remote,
            peer,
            greeted: None,
            is_dialled,
            is_open: false,
            is_closing: false,
        })
    }

    pub fn on_hello(&mut self, hello: Hello, token: Token, now: Micros) -> io::Result<()> {
        self.greeted = Some((hello, now));
        let spread_s = (token.0 as u64 + u64::from(self.remote.port())) % PROBE_SPREAD_S;
        probe(&self.stream, Duration::from_secs(PROBE_IDLE_AFTER_S + spread_s))
    }

    pub fn dialled(&self) -> Option<NodeId> {
        self.peer.filter(|_| self.is_dialled)
    }

    /// Whether TCP waits ever longer to send a packet again, be it the first of a dial. A peer that only reads slowly
    /// does not cause that.
    pub fn is_stuck(&self) -> bool {
        !self.is_open || super::tcp_info::retransmits(&self.stream) > 0
    }

    /// Has the events come again that were passed over while this was lent.
    pub fn repeat_events(&mut self, registry: &Registry, token: Token) -> io::Result<()> {
        registry.reregister(&mut self.stream, token, Interest::READABLE | Interest::WRITABLE)
    }

    /// Called when the socket first becomes writable. A failed dial shows here.
    pub fn open(&mut self, hello: &[u8]) -> io::Result<()> {
        // A new socket's buffer always has room for a hello.
        match &mut self.session {
            Some(session) => session.writer(&mut self.stream).write_all(hello)?,
            None => self.stream.write_all(hello)?,
        }
        self.is_open = true;
        Ok(())
    }

    /// If this fails, reading finds the same end, after the last packets that the peer sent.
    pub fn write(&mut self, outbox: &mut Outbox) {
        let limited =
            self.unsent.review(Instant::now()).map(|it| SockRef::from(&self.stream).set_tcp_notsent_lowat(it));
        let queued_bytes = outbox.bytes();
        let outcome = match &mut self.session {
            _ if !self.is_open => Ok(()),
            Some(session) => outbox.write_to(&mut session.writer(&mut self.stream)),
            None => outbox.write_to(&mut self.stream),
        };
        self.unsent.on_written(queued_bytes - outbox.bytes());
        self.is_closing |= limited.transpose().and(outcome).is_err();
    }

    /// Writes what TLS still holds. If that fails, reading finds the end.
    pub fn flush(&mut self) {
        self.is_closing |= self.session.as_mut().is_some_and(|session| session.flush(&mut self.stream).is_err());
    }

    pub fn check(&mut self, tls: &Arc<Tls>) -> io::Result<()> {
        self.session.as_mut().map_or(Ok(()), |session| session.check(tls))
    }

    /// An error ends the connection, but the packets read before it are good.
    pub fn read(&mut self, scratch: &mut [u8], packets: &mut Vec<Bytes>) -> io::Result<Reading> {
        for _ in 0..READS_PER_TURN_MAX {
            let reading = match &mut self.session {
                Some(session) => session.read(&mut self.stream, scratch, &mut self.inbox, packets)?,
                None => self.inbox.read_from(&mut self.stream, scratch, packets)?,
            };
            if matches!(reading, Reading::Drained) && !self.is_closing {
                return Ok(Reading::Drained);
            }
        }
        Ok(Reading::More)
    }
}

/// Linux's usual TCP takes each loss for a full link. At a loss of 2% and 20 ms it carries 5 Mbit/s, and BBR nearly all.
fn bear_losses(socket: &SockRef) {
    static WARNING: Once = Once::new();
    if let Err(cause) = socket.set_tcp_congestion(b"bbr") {
        let text = "the kernel does not let this node use BBR, so links that lose packets will carry little";
        WARNING.call_once(|| tracing::info!(event = "no_bbr", %cause, "{text}"));
    }
}

/// The other machine's kernel answers a probe, so a peer that is only slow or paused keeps its connection.
fn probe(stream: &TcpStream, after: Duration) -> io::Result<()> {
    SockRef::from(stream).set_tcp_keepalive(&TcpKeepalive::new().with_time(after).with_interval(BLACK_HOLE_AFTER))
}
