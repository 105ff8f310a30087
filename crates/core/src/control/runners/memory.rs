//! What the cells take of the nodes' memory, and what the cluster does when nodes run out of it.
//!
//! A state takes several times its saved size, by a factor that depends on its kinds. So the factor is measured, on
//! the nodes that run the cell. See `journal/room-in-memory.md`.

use crate::context::Context;
use crate::control::members::peers::Peers;
use crate::program::plan::{CellId, CellShape, MemoryRoom};
use crate::types::timeout::REVIEW_US;
use crate::types::{Memory, Micros, NodeId};
use std::collections::{BTreeMap, BTreeSet};

/// If a node has taken more than this many times its states, the rest is not theirs.
const FACTOR_MAX: u64 = 32;
/// A smaller state fits anywhere.
const STATE_BYTES_MIN: u64 = 64 << 10;

#[derive(Default)]
pub struct Occupancy {
    /// The runners that their nodes' measures may not show yet, each with when it was last seen to start.
    starting: BTreeMap<(NodeId, CellId), Micros>,
    /// The nodes whose cells move to the others, as they are out of memory.
    relieved: BTreeSet<NodeId>,
    is_short: bool,
}

/// The nodes that are up and short of memory.
fn shortages(peers: &Peers) -> BTreeMap<NodeId, Memory> {
    let levels = peers.up().map(|(node, peer)| (node, peer.symptoms.memory));
    levels.filter(|&(_, level)| level > Memory::Ample).collect()
}

fn is_exhausted(peers: &Peers, node: NodeId) -> bool {
    peers.get(node).is_some_and(|peer| peer.is_up() && peer.symptoms.memory == Memory::Exhausted)
}

fn is_moving(cx: &Context, shape: &CellShape, runners: &[NodeId]) -> bool {
    runners.len() > shape.runners(cx.settings.runners)
}

/// For each node, the sum over its cells.
pub fn held(shapes: &[CellShape], assignments: &[Vec<NodeId>], of: fn(&CellShape) -> u64) -> BTreeMap<NodeId, u64> {
    let mut held = BTreeMap::new();
    for (shape, nodes) in shapes.iter().zip(assignments) {
        nodes.iter().for_each(|&node| *held.entry(node).or_default() += of(shape));
    }
    held
}

impl Occupancy {
    pub fn review(
        &mut self,
        cx: &Context,
        peers: &Peers,
        (shapes, assignments): (&mut [CellShape], &[Vec<NodeId>]),
        is_replaying: impl Fn(NodeId, CellId) -> bool,
    ) {
        // One that has only just been seen to catch up gets its time from now.
        self.starting.values_mut().for_each(|seen_us| *seen_us = cx.mono_us().min(*seen_us));
        self.starting.retain(|&(node, cell), &mut seen_us| {
            assignments[cell as usize].contains(&node) && cx.since(seen_us) < REVIEW_US / 2
        });
        self.on_placed(assignments, is_replaying);
        self.weigh(peers, shapes, assignments);
        self.choose_relieved(cx, peers, shapes, assignments);
    }

    pub fn on_placed(&mut self, assignments: &[Vec<NodeId>], is_replaying: impl Fn(NodeId, CellId) -> bool) {
        let runners = (0..).zip(assignments).flat_map(|(cell, nodes)| nodes.iter().map(move |&node| (node, cell)));
        self.starting.extend(runners.filter(|&(node, cell)| is_replaying(node, cell)).map(|it| (it, Micros::MAX)));
    }

    fn starting_on(&self, node: NodeId) -> impl Iterator<Item = usize> {
        self.starting.range((node, 0)..=(node, CellId::MAX)).map(|(&(_, cell), _)| cell as usize)
    }

    /// A node that has given up cells keeps much of their memory, so the lowest factor is the truest. Where a cell has
    /// only such nodes, it would else fit nowhere for good.
    fn weigh(&self, peers: &Peers, shapes: &mut [CellShape], assignments: &[Vec<NodeId>]) {
        let saved = held(shapes, assignments, |shape| shape.state_bytes);
        let percent = |node: &NodeId| peers.get(*node)?.memory_use?.taken.saturating_mul(100).checked_div(saved[node]);
        let is_settled = |node: &&NodeId| self.starting_on(**node).next().is_none();
        let lowest = saved.keys().filter(|&&node| peers.is_up(node)).filter(is_settled).filter_map(percent).min();
        let percent_max = lowest.map_or(u64::MAX, |it| it.saturating_add(it / 2)).clamp(100, 100 * FACTOR_MAX);
        for (shape, nodes) in shapes.iter_mut().zip(assignments).filter(|(shape, _)| shape.state_bytes > 0) {
            let bytes = shape.state_bytes;
            let share = |node| Some(bytes * percent(node)?.min(percent_max) / 100);
            // Runners that start have yet to take their part. To a new leader, all seem to.
            let at_least = || nodes.iter().filter_map(share).fold(shape.memory_bytes, u64::max);
            let measured = nodes.iter().filter(is_settled).filter_map(share).min().unwrap_or_else(at_least);
            shape.memory_bytes = if bytes < STATE_BYTES_MIN { 0 } else { measured.clamp(bytes, FACTOR_MAX * bytes) };
        }
    }

    /// What is left once its runners have started. Before version 5, nodes tell only their levels.
    pub fn room(&self, peers: &Peers, shapes: &[CellShape], node: NodeId) -> Option<MemoryRoom> {
        let peer = peers.get(node)?;
        let starting = self.starting_on(node).map(|cell| shapes[cell].memory_bytes).sum();
        let unmeasured = (peer.symptoms.memory > Memory::Ample).then(MemoryRoom::default);
        peer.memory_use.map(|it| it.room.less(starting)).or(unmeasured)
    }

    /// A node gets its memory back only once most of its cells are gone, so each takes one with ample memory, and
    /// goes on for as long as it is short and its cells find room.
    fn choose_relieved(&mut self, cx: &Context, peers: &Peers, shapes: &[CellShape], assignments: &[Vec<NodeId>]) {
        let (up, short) = (peers.up().count(), shortages(peers));
        let minority = up.saturating_sub(1) / 2;
        let gives =
            |node| shapes.iter().zip(assignments).any(|(it, all)| is_moving(cx, it, all) && all.contains(&node));
        let goes_on = |&node: &NodeId| is_exhausted(peers, node) || (short.contains_key(&node) && gives(node));
        self.relieved = self.relieved.iter().copied().filter(goes_on).take(minority).collect();
        for &node in short.keys().filter(|&&node| is_exhausted(peers, node)) {
            if self.relieved.len() < minority.min(up - short.len()) {
                self.relieved.insert(node);
            }
        }
    }

    pub fn is_relieved(&self, node: NodeId) -> bool {
        self.relieved.contains(&node)
    }

    /// Whether further writes might end a node, as it keeps a cell although it is out of memory.
    pub fn refuses_writes(&self, cx: &Context, peers: &Peers, shapes: &[CellShape], all: &[Vec<NodeId>]) -> bool {
        shapes.iter().zip(all).any(|(shape, nodes)| {
            let can_move = shape.memory_bytes == 0 || is_moving(cx, shape, nodes);
            nodes.iter().any(|&node| is_exhausted(peers, node) && !(can_move && self.is_relieved(node)))
        })
    }

    /// For the status. While some runner fits on no node, all are low.
    pub fn levels(&self, peers: &Peers) -> BTreeMap<NodeId, Memory> {
        let low = peers.up().filter(|_| self.is_short).map(|(node, _)| (node, Memory::Low));
        low.chain(shortages(peers)).collect()
    }

    /// Takes the number of runners for which no node had room.
    pub fn on_unplaced(&mut self, cx: &mut Context, runners: usize) {
        if !std::mem::replace(&mut self.is_short, runners > 0) && runners > 0 {
            let text = format!("no node has the memory for {runners} copies of cells: add nodes or memory");
            cx.warn("cells_lack_memory", text);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::health::MemoryUse;

    const MB: u64 = 1 << 20;

    fn peers(levels: &[Memory]) -> Peers {
        let mut peers = Peers::default();
        for (id, &level) in (0..).map(NodeId).zip(levels) {
            peers.insert(id, 1, true, 0);
            let (peer, room) =
                (peers.get_mut(id).unwrap(), MemoryRoom { before_low: 100 * MB, before_exhausted: 150 * MB });
            (peer.symptoms.memory, peer.memory_use) = (level, Some(MemoryUse { taken: (id.0 + 1) * 80 * MB, room }));
        }
        peers
    }

    fn shapes() -> [CellShape; 2] {
        [2, 6].map(|mb| CellShape { state_bytes: mb * MB, ..CellShape::default() })
    }

    #[test]
    fn a_new_runner_is_charged_what_its_twins_take_until_its_node_has_measured_it() {
        let (mut cx, mut occupancy, mut shapes) = (Context::for_tests(), Occupancy::default(), shapes());
        let (peers, [a, b, c]) = (peers(&[Memory::Ample; 3]), [0, 1, 2].map(NodeId));
        let rooms_mb = [true, true, false, false].map(|is_replaying| {
            cx.now.mono_us += REVIEW_US;
            occupancy.review(&cx, &peers, (&mut shapes, &[vec![a, b], vec![a, b, c]]), |it, _| is_replaying && it == c);
            occupancy.room(&peers, &shapes, c).unwrap().before_low / MB
        });
        assert_eq!((shapes.map(|shape| shape.memory_bytes / MB), rooms_mb), ([20, 60], [40, 40, 40, 100]));
    }

    #[test]
    fn a_new_leader_weighs_cells_whose_runners_have_yet_to_report() {
        let (peers, mut shapes) = (peers(&[Memory::Ample]), shapes());
        let assignments = vec![vec![NodeId(0)]; 2];
        Occupancy::default().review(&Context::for_tests(), &peers, (&mut shapes, &assignments), |_, _| true);
        assert_eq!(shapes.map(|shape| shape.memory_bytes / MB), [20, 60]);
    }

    #[test]
    fn the_last_cell_of_a_node_is_not_charged_what_its_former_cells_took() {
        let (peers, mut shapes) = (peers(&[Memory::Ample; 3]), shapes());
        let assignments = [vec![NodeId(2)], vec![NodeId(0)]];
        Occupancy::default().review(&Context::for_tests(), &peers, (&mut shapes, &assignments), |_, _| false);
        assert_eq!(shapes.map(|shape| shape.memory_bytes.div_ceil(MB)), [40, 80]);
    }

    #[test]
    fn a_majority_that_is_out_of_memory_is_relieved_in_turn_and_takes_no_writes_meanwhile() {
        use Memory::{Ample, Exhausted, Low};
        let (cx, mut occupancy, mut shapes) = (Context::for_tests(), Occupancy::default(), shapes());
        let mut review = |levels: &[Memory], nodes: &[u64]| {
            let (peers, assignments) = (peers(levels), vec![Vec::from_iter(nodes.iter().copied().map(NodeId)); 2]);
            occupancy.review(&cx, &peers, (&mut shapes, &assignments), |_, _| false);
            let relieved = Vec::from_iter(occupancy.relieved.iter().map(|node| node.0));
            (relieved, occupancy.refuses_writes(&cx, &peers, &shapes, &assignments))
        };
        assert_eq!(review(&[Exhausted, Exhausted], &[0, 1]), (vec![], true));
        assert_eq!(review(&[Exhausted, Exhausted, Ample], &[0, 1]), (vec![0], true));
        assert_eq!(review(&[Low, Exhausted, Ample], &[0, 1, 2]), (vec![0], true));
        assert_eq!(review(&[Ample, Exhausted, Low], &[1, 2]), (vec![1], true));
        assert_eq!(review(&[Ample, Exhausted, Low], &[1, 2, 0]), (vec![1], false));
    }
}
