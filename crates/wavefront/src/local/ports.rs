//! Loopback ports that stay free for a node, also before it starts and while it is down.

use std::net::{Ipv4Addr, TcpListener, UdpSocket};

/// Browsers refuse some ports up to 10,080, and the page is served on the first.
const LOWEST_PORT: u16 = 10_082;
const DEFAULT_FIRST_EPHEMERAL_PORT: u16 = 32_768;

/// One node's two ports. Nobody else draws them until this is dropped.
pub struct Ports {
    /// The port for clients, which is even. The port for peers is the next.
    pub(super) first: u16,
    /// Those who draw ports pass over one whose UDP twin is bound.
    _reservation: UdpSocket,
}

impl Ports {
    /// Free ones from below the ephemeral range, where no outgoing connection can get in the node's way.
    pub fn draw() -> impl Iterator<Item = Self> {
        let mut candidates: Vec<u16> = (LOWEST_PORT..first_ephemeral_port() - 1).step_by(2).collect();
        let start = crate::random() as usize % candidates.len();
        candidates.rotate_left(start);
        let is_free = |port| TcpListener::bind((Ipv4Addr::LOCALHOST, port)).is_ok();
        candidates.into_iter().filter_map(Self::reserve).filter(move |it| is_free(it.first) && is_free(it.first + 1))
    }

    pub(super) fn reserve(first: u16) -> Option<Self> {
        Some(Self { first, _reservation: UdpSocket::bind((Ipv4Addr::LOCALHOST, first)).ok()? })
    }

    /// The address for `--http`.
    pub fn http(&self) -> String {
        format!("{}:{}", Ipv4Addr::LOCALHOST, self.first)
    }

    /// The address for `--listen`.
    pub fn peer(&self) -> String {
        format!("{}:{}", Ipv4Addr::LOCALHOST, self.first + 1)
    }
}

pub(super) fn first_ephemeral_port() -> u16 {
    let range = std::fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range").unwrap_or_default();
    let first = range.split_whitespace().next().and_then(|port| port.parse().ok());
    // Where nearly all ports are ephemeral, there is no safe choice.
    first.filter(|&first| first >= LOWEST_PORT + 2_000).unwrap_or(DEFAULT_FIRST_EPHEMERAL_PORT)
}
