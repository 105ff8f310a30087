//! Puts runners back where their pages are, when the whole cluster has restarted.
//!
//! The block that completes a checkpoint names the *homes* of the large cells: the nodes that ran them. A leader that
//! knows of no later assignments starts from those. For a while it keeps a twin's lane for a home that has yet to come,
//! so that the first nodes to start do not get all of the state.

use crate::context::Context;
use crate::control::members::peers::Peers;
use crate::program::plan::{CellId, CellShape};
use crate::protocol::block::{Block, LogCommand};
use crate::types::timeout::LASTING_US;
use crate::types::{Micros, NodeId};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub struct Homes {
    awaited: Vec<(CellId, Vec<NodeId>)>,
    until_us: Micros,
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
        let awaited = blocks.iter().rev().flat_map(|block| &block.log_commands).find_map(homes).unwrap_or_default();
        Self { awaited, until_us: cx.mono_us() + LASTING_US, returned: BTreeMap::new() }
    }

    pub fn are_awaited(&self) -> bool {
        !self.awaited.is_empty()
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
    ) {
        let is_over = cx.mono_us() > self.until_us;
        for (cell, homes) in &mut self.awaited {
            let Some(runners) = assignments.get_mut(*cell as usize) else { continue };
            let wanted = shapes[*cell as usize].runners(cx.settings.runners);
            for home in homes.extract_if(.., |home| is_over || peers.is_up(*home)).filter(|_| !is_over) {
                self.returned.insert(home, cx.mono_us());
                if runners.len() < wanted && !runners.contains(&home) {
                    runners.push(home);
                }
            }
            shapes[*cell as usize].awaited = homes.len();
        }
        self.awaited.retain(|(_, homes)| !homes.is_empty());
        self.returned.retain(|&home, &mut us| newest.remove(&home) || (cx.since(us) < LASTING_US && peers.is_up(home)));
    }
}
