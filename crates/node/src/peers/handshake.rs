//! The first packet each way, by which both ends make sure that they have the node that they meant.
//!
//! An address may pass to another node, of this cluster or another, while a name or a roster still leads there.

use super::wire::{frame, invalid, not_a_peer};
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};
use std::io;
use wavefront_core::{ClusterId, NodeId};

const MAGIC: &[u8] = b"wavefront";
/// Of this hello and of the packets' heads, which stay the same from one cluster version to the next.
const VERSION: u8 = 4;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Hello {
    pub from: NodeId,
    /// `None` from a node that has yet to join.
    cluster: Option<ClusterId>,
    /// Whom the sender has dialled. Its packets follow at once, so it is the other end that must refuse them.
    to: Option<NodeId>,
    /// Whether any node will do in place of that one.
    is_to_seed: bool,
}

impl Hello {
    pub fn parse(packet: &[u8]) -> io::Result<Self> {
        match packet.strip_prefix(MAGIC) {
            Some([VERSION, body @ ..]) => postcard::from_bytes(body).map_err(|_| not_a_peer()),
            Some([other, ..]) => Err(invalid(format!("it speaks wire version {other}, and this program {VERSION}"))),
            _ => Err(not_a_peer()),
        }
    }
}

/// What this node says in its hello, and expects of others'.
pub struct Identity {
    pub node: NodeId,
    cluster: Option<ClusterId>,
    /// The addresses to join that are no member's. Each may be another name of any node, and gets only requests to join.
    seeds: FxHashSet<NodeId>,
}

impl Identity {
    pub fn new(address: &str, join: &[String]) -> Self {
        Self { node: NodeId::of(address), cluster: None, seeds: join.iter().map(|seed| NodeId::of(seed)).collect() }
    }

    /// Returns whether a hello that was accepted might now be refused.
    pub fn follow(&mut self, cluster: Option<ClusterId>, is_member: impl Fn(NodeId) -> bool) -> bool {
        let before = (self.cluster, self.seeds.len());
        self.cluster = cluster;
        self.seeds.retain(|&seed| !is_member(seed));
        before != (self.cluster, self.seeds.len())
    }

    /// With its length in front.
    pub fn hello(&self, to: Option<NodeId>) -> Vec<u8> {
        let is_to_seed = to.is_some_and(|to| self.seeds.contains(&to));
        let hello = Hello { from: self.node, cluster: self.cluster, to, is_to_seed };
        frame(&postcard::to_extend(&hello, [MAGIC, &[VERSION]].concat()).expect("numbers can be encoded"))
    }

    pub fn is_of_another_cluster(&self, hello: &Hello) -> bool {
        self.cluster.zip(hello.cluster).is_some_and(|(own, other)| own != other)
    }

    /// Whether the sender dialled this node by its own address. Only then does the connection carry answers.
    pub fn is_meant_by(&self, hello: &Hello) -> bool {
        hello.to == Some(self.node)
    }

    /// Judges the other end of a connection that was `dialled` to reach that node, or else accepted.
    pub fn check(&self, hello: &Hello, dialled: Option<NodeId>) -> io::Result<()> {
        let is_right = match dialled {
            Some(meant) => hello.from == meant || self.seeds.contains(&meant),
            None => self.is_meant_by(hello) || hello.is_to_seed,
        };
        Err(io::Error::other(if hello.from == self.node {
            "that address is this node's own"
        } else if self.is_of_another_cluster(hello) {
            "a node of another cluster is at that address"
        } else if !is_right {
            "another node is at that address"
        } else {
            return Ok(());
        }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn other_versions_are_named() {
        let error = Hello::parse(b"wavefront\x01a:1").err().unwrap();
        assert!(error.to_string().contains("wire version 1"));
    }
}
