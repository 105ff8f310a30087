//! What the members hold of the history, and how they repair it for each other.

use super::backfill::Portion;
use super::cuts::{CutId, Runs, has};
use super::view::Footing;
use crate::types::roster::{Incarnation, RosterVersion, Slot};
use crate::types::{NodeId, Term, Wave};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// The waves of which one node has its fragment of the block and of every blob that the block names.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stock {
    pub incarnation: Incarnation,
    /// Rises with each change in this run of the node.
    pub serial: u64,
    /// The last audit that it has finished.
    pub audit: (Term, u64),
    /// By the node's own rule, which knows nothing of what the others hold.
    pub footing: Footing,
    /// It says nothing of later waves.
    pub through: Wave,
    /// It has no room for the waves up to this one.
    pub dropped_through: Wave,
    /// From this wave on, what it lacks never came. It may have lost earlier ones.
    pub sound_from: Wave,
    /// Version 5 stored earlier ones, and did not note each blob that it missed, or each wave that had two codes.
    pub exact_from: Wave,
    /// Whole copies, which fit any cut.
    pub whole: Runs,
    /// Each with the largest `k` among those waves.
    pub coded: BTreeMap<CutId, (u16, Runs)>,
    /// In version 6, the waves that it knows to have been sent in more than one code.
    pub contested: Runs,
}

impl Stock {
    pub fn holds(&self, cut: CutId, wave: Wave) -> bool {
        has(&self.whole, wave) || self.coded.get(&cut).is_some_and(|(_, runs)| has(runs, wave))
    }
}

/// What the history takes of a node's disk.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct HistoryRoom {
    /// While a member is drained: the bytes that are no whole copies, and what fits beside all before history gives way.
    pub recut_bytes: Option<[u64; 2]>,
    /// Whether it has segments with nothing but cuts by slot.
    pub has_recuts: bool,
}

/// A member is to read a stretch of the history, and send the takers their fragments of it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RepairOrder {
    pub token: u64,
    pub roster: RosterVersion,
    pub first: Wave,
    pub last: Wave,
    /// Whether the waves keep the code that they were saved in, where that can be.
    pub keeps_code: bool,
    /// Of the cut by slot, for those that do not.
    pub k: u16,
    pub k_max: u16,
    /// Each with the waves that it lacks.
    pub takers: BTreeMap<(NodeId, Slot), Runs>,
    /// Some of the waves are not covered.
    pub is_urgent: bool,
}

impl RepairOrder {
    pub fn has_taker(&self, wave: Wave) -> bool {
        self.takers.values().any(|lacks| has(lacks, wave))
    }

    pub fn is_for(&self, node: NodeId, wave: Wave) -> bool {
        self.takers.range((node, 0)..=(node, Slot::MAX)).any(|(_, lacks)| has(lacks, wave))
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum RepairOutcome {
    /// So many waves from the first on are sent, and so many bytes were read for them.
    Sent { waves: Wave, bytes: usize },
    /// The first wave that was not found. It is lost `for_good` if every member has answered.
    Missing { wave: Wave, for_good: bool, has_timed_out: bool },
}

/// Between a cutter and a taker.
#[derive(Clone, Serialize, Deserialize)]
pub enum RepairMessage {
    Burst(u64, Vec<Portion>),
    /// The taker has room for the next.
    Taken(u64),
}
