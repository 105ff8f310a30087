//! A packet's bytes: a head in postcard, and then whatever it carries, as it is.
//!
//! Heads are the same in every cluster version. A release may append kinds, and send those once the version is raised.

use crate::types::timeout::{BULK_GAP_US, BURST_US};
use crate::types::{Class, Micros, NodeId};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
pub struct PacketHead<'a> {
    /// The address of the node that made this head.
    pub sender: &'a str,
    pub kind: Kind,
}

#[derive(Serialize, Deserialize)]
pub enum Kind {
    /// `run` tells one run of the sender from the next.
    Session {
        run: u32,
        ack: Option<Ack>,
        segment: Option<SegmentPlace>,
    },
    /// Asks whether a path works. It is answered on the same path.
    Ping(Micros),
    Pong(Micros),
    /// Asks for routes to these peers.
    Seek(Vec<NodeId>),
    /// The sender has just reached the peer, through these nodes.
    Offer {
        peer: NodeId,
        via: Vec<NodeId>,
    },
    /// Carries another packet along a route that its sender chose. Each node passes it straight to the next.
    Detour {
        /// The third nodes that it has passed, the last first. That is the way back.
        passed: Vec<NodeId>,
        /// The nodes after the one that gets this.
        ahead: Vec<NodeId>,
        class: Class,
    },
    /// Carries a whole message outside any session. It may be lost or overtaken.
    Lone,
    /// As `Session`, with a segment that is in no haste. Since version 7.
    Unhurried {
        run: u32,
        ack: Option<Ack>,
        segment: SegmentPlace,
        haste: Haste,
    },
}

/// How soon a message must be acknowledged, and passed on. Of several in one packet, the least decides.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Haste {
    Prompt,
    /// It is one of a steady series, and no wave waits if its path breaks. So one acknowledgement does for several.
    Steady,
    /// Nor does any writer wait for it, so a relay may hold it for company too.
    Lingering,
}

impl Haste {
    /// How much longer its acknowledgement may take.
    pub fn grace_us(self) -> Micros {
        if self == Self::Prompt { 0 } else { 4 * BULK_GAP_US }
    }

    /// How much longer a relay may hold it.
    pub fn linger_us(self) -> Micros {
        if self == Self::Lingering { BURST_US } else { 0 }
    }
}

/// Where a segment belongs. One with `total` 0 is a probe: it only shows how many were sent.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct SegmentPlace {
    pub class: Class,
    /// The sender no longer holds the segments before this one.
    pub base: u64,
    pub after_base: u32,
    /// How often the sender has gone back.
    pub pass: u8,
    /// Of the message that it is a part of.
    pub offset: u32,
    pub total: u32,
}

/// It is sent only when something has come, so it also shows that the path works.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Ack {
    pub run: u32,
    /// For each class: the next segment that is expected, and the pass in which one after that came.
    pub channels: [(u64, Option<u8>); Class::COUNT],
    /// How long ago the last segment came.
    pub held_us: u32,
}

impl<'a> PacketHead<'a> {
    pub fn before(&self, body: impl IntoIterator<Item = Bytes>) -> Vec<Bytes> {
        [crate::types::encode_onto(self, Vec::with_capacity(80)).into()].into_iter().chain(body).collect()
    }

    pub fn split(packet: &'a Bytes) -> Option<(Self, Bytes)> {
        let (head, body) = postcard::take_from_bytes(packet).ok()?;
        Some((head, packet.slice_ref(body)))
    }
}
