//! What one part of the leader may read of the others.

use super::checkpoints::Checkpoints;
use super::members::membership::Membership;
use super::members::peers::Peers;
use super::runners::arrivals::Arrivals;
use super::runners::builds::Builds;
use super::sequencing::pace::Pace;
use super::sequencing::replicator::Replicator;
use crate::program::Program;
use crate::protocol::dedup_table::DedupTable;
use crate::types::{NodeId, Term, Wave};

pub struct Overview<'a> {
    pub term: Term,
    /// The last wave that was closed.
    pub last: Wave,
    pub program: &'a Program,
    pub dedup_table: &'a DedupTable,
    pub replicator: &'a Replicator,
    pub pace: &'a Pace,
    pub checkpoints: &'a Checkpoints,
    pub membership: &'a Membership,
    pub peers: &'a Peers,
    pub builds: &'a Builds,
    pub arrivals: &'a Arrivals,
    /// Each cell's runners.
    pub assignments: &'a [Vec<NodeId>],
}

/// Unlike a method, this leaves the leader's other fields free to be changed.
macro_rules! overview {
    ($leader:expr) => {
        &$crate::control::overview::Overview {
            term: $leader.term,
            last: $leader.sequencer.last,
            program: &$leader.program,
            dedup_table: &$leader.dedup_table,
            replicator: &$leader.replicator,
            pace: &$leader.pace,
            checkpoints: &$leader.checkpoints,
            membership: &$leader.membership,
            peers: &$leader.peers,
            builds: &$leader.builds,
            arrivals: &$leader.placement.arrivals,
            assignments: &$leader.placement.assignments,
        }
    };
}
pub(super) use overview;
