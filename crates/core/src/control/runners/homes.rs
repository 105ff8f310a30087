//! Puts runners back where their state is, when their nodes return.
//!
//! The block that completes a checkpoint names the *homes* of the large cells: the nodes that ran them. A leader that
//! knows of no later assignments starts from those. For a while it keeps a twin's lane for a home that has yet to come,
//! so that the first nodes to start do not get all of the state.
//!
//! It does the same for a node that falls silent, which may only be busy. A new runner's replay would silence the next
//! node. For that reason, too, only a few of those replays are under way at a time.

use super::moving::is_costly;
use crate::context::Context;
use crate::control::members::peers::Peers;
use crate::program::plan::{CellId, CellShape};
use crate::protocol::block::{Block, LogCommand};
use crate::types::timeout::{GIVE_UP_US, LASTING_US, OPERATION_US};
use crate::types::{Micros, NodeId};
use std::collections::{BTreeMap, BTreeSet};

/// Costly replays under way at once: this many, or one for so many nodes. A cell that has stopped waits for none.
const REPLAYS_MIN: usize = 4;
const NODES_PER_REPLAY: usize = 4;

struct Awaited {
    cell: CellId,
    home: NodeId,
    /// From then on, the lane waits only for other replays.
    until_us: Micros,
}

#[derive(Default)]
pub struct Homes {
    awaited: Vec<Awaited>,
    /// Each with when it came. They keep their cells, though they are new.
    returned: BTreeMap<NodeId, Micros>,
}

pub fn log_command(cx: &Context, shapes: &[CellShape], assignments: &[Vec<NodeId>]) -> Option<LogCommand> {
    let is_large = |shape: &CellShape| shape.state_bytes + shape.cold_bytes >= cx.settings.blob_bytes as u64;
    let large = (0..).zip(shapes).filter(|(_, shape)| is_large(shape) && !shape.is_deduplicator);
    let homes = Vec::from_iter(large.map(|(cell, _)| (cell, assignments[cell as usize].clone())));
    (!homes.is_empty()).then_some(LogCommand::Homes(homes))
}

impl Homes {
    /// Takes the blocks after a checkpoint of the present program.
    pub fn new(cx: &Context, blocks: &[Block]) -> Self {
        let homes = |it: &LogCommand| if let LogCommand::Homes(homes) = it { Some(homes.clone()) } else { None };
        let homes = blocks.iter().rev().flat_map(|block| &block.log_commands).find_map(homes).unwrap_or_default();
        let until_us = cx.mono_us() + LASTING_US;
        let lanes = |(cell, homes): (_, Vec<_>)| homes.into_iter().map(move |home| Awaited { cell, home, until_us });
        Self { awaited: homes.into_iter().flat_map(lanes).collect(), returned: BTreeMap::new() }
    }

    pub fn are_awaited(&self) -> bool {
        !self.awaited.is_empty()
    }

    pub fn is_awaited(&self, node: NodeId) -> bool {
        self.awaited.iter().any(|it| it.home == node)
    }

    /// The links of a machine that was off look flaky at first.
    pub fn has_just_returned(&self, cx: &Context, node: NodeId) -> bool {
        self.returned.get(&node).is_some_and(|&us| cx.since(us) < LASTING_US)
    }

    /// Gives the homes that are up their cells. `newest` are the nodes that no cell is to depend on, and homes are taken out.
    pub fn review(
        &mut self,
        cx: &Context,
        peers: &Peers,
        (shapes, assignments): (&mut [CellShape], &mut [Vec<NodeId>]),
        newest: &mut BTreeSet<NodeId>,
        is_replaying: impl Fn(NodeId, CellId) -> bool,
    ) {
        let mut room = REPLAYS_MIN.max(peers.up().count() / NODES_PER_REPLAY);
        for ((cell, runners), _) in (0..).zip(&*assignments).zip(&*shapes).filter(|(_, shape)| is_costly(shape)) {
            for (home, peer) in runners.iter().filter_map(|&node| Some((node, peers.get(node)?))) {
                if !peer.is_up() {
                    let wait_us = if peer.health.has_fallen_silent() { GIVE_UP_US } else { 0 };
                    self.awaited.push(Awaited { cell, home, until_us: cx.mono_us() + wait_us });
                } else if is_replaying(home, cell) {
                    room = room.saturating_sub(1);
                }
            }
        }
        shapes.iter_mut().for_each(|shape| shape.awaited = 0);
        self.awaited.retain(|&Awaited { cell, home, until_us }| {
            let Some(runners) = assignments.get_mut(cell as usize) else { return false };
            let shape = &mut shapes[cell as usize];
            if peers.is_up(home) {
                self.returned.insert(home, cx.mono_us());
            } else if cx.mono_us() >= until_us + if room > 0 { 0 } else { OPERATION_US } {
                room = room.saturating_sub(is_costly(shape).into());
            } else {
                shape.awaited += 1;
                return true;
            }
            // One that is still down gets a stand-in.
            if runners.len() < shape.runners(cx.settings.runners) && !runners.contains(&home) {
                runners.push(home);
            }
            false
        });
        self.returned.retain(|&home, &mut us| newest.remove(&home) || (cx.since(us) < LASTING_US && peers.is_up(home)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::program::plan::{Assignment, Host, place};

    const CELLS: usize = 10;
    const LOST: NodeId = NodeId(1);

    /// Five nodes, of which two run all cells.
    struct Cluster {
        cx: Context,
        peers: Peers,
        homes: Homes,
        shapes: Vec<CellShape>,
        assignments: Vec<Vec<NodeId>>,
    }

    impl Cluster {
        fn new(state_bytes: u64) -> Self {
            let mut peers = Peers::default();
            (0..5).for_each(|id| peers.insert(NodeId(id), 1, true, 0));
            let shapes = vec![CellShape { state_bytes, ..CellShape::default() }; CELLS];
            let assignments = vec![vec![NodeId(0), LOST]; CELLS];
            Self { cx: Context::for_tests(), peers, homes: Homes::default(), shapes, assignments }
        }

        /// Gives the number of runners on the three other nodes after it.
        fn second(&mut self, silent: &[NodeId], are_replays_over: bool) -> usize {
            let Self { cx, peers, homes, shapes, assignments } = self;
            cx.now.mono_us += 1_000_000;
            for id in (0..5).map(NodeId).filter(|id| !silent.contains(id)) {
                peers.insert(id, 1, true, cx.mono_us());
            }
            peers.tick(cx, 0, (0, false), &BTreeSet::new());
            let is_replaying = |node, _| node > LOST && !are_replays_over;
            homes.review(cx, peers, (shapes, assignments), &mut BTreeSet::new(), is_replaying);
            let hosts = Vec::from_iter(peers.up().map(|(id, _)| Host { id, ..Host::default() }));
            let runners = |nodes: &Vec<_>| nodes.iter().map(|&node| Assignment { node, caught_up: true }).collect();
            *assignments = place(shapes, &hosts, &Vec::from_iter(assignments.iter().map(runners)), 2, false);
            assignments.iter().flatten().filter(|&&node| node > LOST).count()
        }
    }

    #[test]
    fn a_node_that_was_only_busy_keeps_its_large_cells() {
        let mut cluster = Cluster::new(100 << 20);
        assert_eq!([&[LOST][..], &[LOST], &[]].map(|silent| cluster.second(silent, true)), [0; 3]);
        assert_eq!(cluster.assignments, vec![vec![NodeId(0), LOST]; CELLS]);
    }

    #[test]
    fn the_large_cells_of_a_lost_node_start_again_a_few_at_a_time() {
        let mut cluster = Cluster::new(100 << 20);
        let started = [false, false, false, false, false, true, true].map(|is_over| cluster.second(&[LOST], is_over));
        assert_eq!(started, [0, 0, 0, 4, 4, 8, CELLS]);
    }

    #[test]
    fn neither_a_small_cell_nor_one_that_has_stopped_waits() {
        assert_eq!(Cluster::new(1000).second(&[LOST], false), CELLS);
        assert_eq!(Cluster::new(100 << 20).second(&[NodeId(0), LOST], false), CELLS);
    }
}
