//! What one part of the leader may read of the others.

use super::checkpoints::Checkpoints;
use super::membership::Membership;
use super::pace::Pace;
use super::peers::Peers;
use super::saver::Saver;
use crate::program::Program;
use crate::protocol::dedup_table::DedupTable;
use crate::types::{NodeId, Term, Wave};

pub struct Scene<'a> {
    pub term: Term,
    /// The last wave that was closed.
    pub last: Wave,
    pub program: &'a Program,
    pub dedup_table: &'a DedupTable,
    pub saver: &'a Saver,
    pub pace: &'a Pace,
    pub checkpoints: &'a Checkpoints,
    pub membership: &'a Membership,
    pub peers: &'a Peers,
    /// Each cell's runners.
    pub assignments: &'a [Vec<NodeId>],
}

/// Unlike a method, this leaves the leader's other fields free to be changed.
macro_rules! scene {
    ($leader:expr) => {
        &$crate::control::scene::Scene {
            term: $leader.term,
            last: $leader.sequencer.last,
            program: &$leader.program,
            dedup_table: &$leader.dedup_table,
            saver: &$leader.saver,
            pace: &$leader.pace,
            checkpoints: &$leader.checkpoints,
            membership: &$leader.membership,
            peers: &$leader.peers,
            assignments: &$leader.placement.assignments,
        }
    };
}
pub(super) use scene;
