//! One TCP connection with a peer. All of its bytes pass through here, so this is the place for TLS.

use super::wire::{Inbox, Outbox, Reading};
use bytes::Bytes;
use mio::net::TcpStream;
use mio::{Interest, Registry, Token};
use socket2::{SockRef, TcpKeepalive};
use std::io::{self, Write};
use std::net::SocketAddr;
use std::time::Duration;
use wavefront_core::{Micros, NodeId};

/// Unacknowledged data ends a connection after this long. Left alone, TCP doubles its pauses, and would find a healed
/// partition only minutes later.
const BLACK_HOLE_AFTER: Duration = Duration::from_secs(2);
const PROBE_IDLE_AFTER: Duration = Duration::from_secs(60);
/// Reads of one connection in one turn, so that a flood from one peer starves no other.
const READS_PER_TURN_MAX: usize = 16;

pub struct Connection {
    stream: TcpStream,
    inbox: Inbox,
    pub remote: SocketAddr,
    /// Whom packets sent here are meant for: the dialled address, or else the hello's.
    pub peer: Option<NodeId>,
    /// The address in the other side's hello, and when that came. A join address may be an alias of it.
    pub greeted: Option<(NodeId, Micros)>,
    pub is_dialled: bool,
    /// Whether this side's hello is written, so that packets may follow.
    pub is_open: bool,
    /// Whether the other side has closed, which no later event will repeat.
    pub is_closing: bool,
}

impl Connection {
    pub fn new(
        mut stream: TcpStream,
        remote: SocketAddr,
        dialled: Option<NodeId>,
        registry: &Registry,
        token: Token,
    ) -> io::Result<Self> {
        let socket = SockRef::from(&stream);
        socket.set_tcp_nodelay(true)?;
        socket.set_tcp_user_timeout(Some(BLACK_HOLE_AFTER))?;
        socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(PROBE_IDLE_AFTER).with_interval(BLACK_HOLE_AFTER))?;
        registry.register(&mut stream, token, Interest::READABLE | Interest::WRITABLE)?;
        let (peer, is_dialled, inbox) = (dialled, dialled.is_some(), Inbox::default());
        Ok(Self { stream, inbox, remote, peer, greeted: None, is_dialled, is_open: false, is_closing: false })
    }

    /// Called when the socket first becomes writable. A failed dial shows here.
    pub fn open(&mut self, hello: &[u8]) -> io::Result<()> {
        // A new socket's buffer always has room for a hello.
        self.stream.write_all(hello)?;
        self.is_open = true;
        Ok(())
    }

    pub fn write(&mut self, outbox: &mut Outbox) -> io::Result<()> {
        if self.is_open { outbox.write_to(&mut self.stream) } else { Ok(()) }
    }

    /// An error ends the connection, but the packets read before it are good.
    pub fn read(&mut self, scratch: &mut [u8], packets: &mut Vec<Bytes>) -> io::Result<Reading> {
        for _ in 0..READS_PER_TURN_MAX {
            if matches!(self.inbox.read_from(&mut self.stream, scratch, packets)?, Reading::Drained) && !self.is_closing
            {
                return Ok(Reading::Drained);
            }
        }
        Ok(Reading::More)
    }
}
