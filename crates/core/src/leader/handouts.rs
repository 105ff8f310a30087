//! Sends the program to the nodes that lack it, no faster than leaves room for the beats on the same links.

use crate::context::Context;
use crate::log::block::Term;
use crate::program::PackedProgram;
use crate::wire::{Message, Order};
use crate::{Micros, NodeId};
use std::collections::BTreeSet;

const BYTES_PER_US: usize = 32;
/// How far ahead of that pace a burst may get.
const BURST_US: Micros = 100_000;

#[derive(Default)]
pub struct Handouts {
    program: Option<PackedProgram>,
    owed: BTreeSet<NodeId>,
    /// When all that was sent would have been sent at an even pace.
    busy_until_us: Micros,
}

impl Handouts {
    /// Nodes that were owed another program ask again.
    pub fn owe(&mut self, program: &PackedProgram, nodes: impl IntoIterator<Item = NodeId>) {
        for node in nodes {
            if self.program.as_ref().is_none_or(|own| own.epoch != program.epoch) {
                (self.program, self.owed) = (Some(program.clone()), BTreeSet::new());
            }
            self.owed.insert(node);
        }
    }

    /// Whether more was asked for than a burst, as only a change of the graph or the start of many nodes brings about.
    pub fn is_busy(&self, cx: &Context) -> bool {
        self.owed.len() > crate::post::LINKS_MAX && self.busy_until_us > cx.mono_us()
    }

    pub fn flush(&mut self, cx: &mut Context, term: Term) {
        while let (Some(program), Some(&next)) = (&self.program, self.owed.first())
            && self.busy_until_us < cx.mono_us() + BURST_US
        {
            // Nodes behind the same relays cost two copies together.
            let relays = |node| cx.post.relays_towards(node);
            let is_near = |&node: &NodeId| node == next || (relays(next).is_some() && relays(node) == relays(next));
            let nodes: Vec<NodeId> = self.owed.extract_if(.., is_near).collect();
            let bytes = nodes.len().min(2) * program.bytes();
            self.busy_until_us = self.busy_until_us.max(cx.mono_us()) + (bytes / BYTES_PER_US) as Micros;
            cx.post.broadcast(nodes, &Message::FromLeader(term, Order::Program(program.clone())));
        }
    }
}
