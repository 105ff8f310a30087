//! Which of a group's carriers relays which bulk work. `journal/packets-of-bulk.md` has the reasons.
//!
//! A relay saves packets only if it has several senders whose messages come at the same time. So it serves the senders of
//! one group, with one kind of cargo. Such a *line* is a small part of the bytes, and each carrier gets as few as can be.

use crate::types::NodeId;
use xxhash_rust::xxh3::xxh3_64_with_seed;

#[derive(Clone, Copy, PartialEq)]
pub enum Cargo {
    /// Large fragments of blobs, which are most of the bytes.
    Fragments,
    /// Small ones from all groups, and the word of the sender's own group that it has synced them. Each has two lanes.
    Scraps(usize),
    Receipts(usize),
    /// From deduplicators.
    Shares,
    Frames,
}

/// Those of scraps and receipts.
const COMMON_LINES: usize = 4;
/// Beside those of fragments, for each group.
const LINES_OF_FRAMES: usize = 2;

/// The relays of one group.
#[derive(Default)]
pub struct HaulLines {
    relays: Vec<NodeId>,
    groups: usize,
    /// For fragments and their receipts, the members are divided into so many parts.
    parts: usize,
}

pub fn rank(carrier: NodeId, seed: u64) -> (u64, NodeId) {
    (xxh3_64_with_seed(&carrier.0.to_le_bytes(), seed), carrier)
}

impl HaulLines {
    /// Each line takes its favourite among the carriers with the fewest. So a lost carrier changes few lines.
    pub fn new(carriers: &[NodeId], members: usize, groups: usize) -> Self {
        let parts = (members / (groups * (1 + LINES_OF_FRAMES))).max(1);
        let mut free = vec![];
        let choose = |line| {
            if free.is_empty() {
                free.extend_from_slice(carriers);
            }
            let place = (0..free.len()).max_by_key(|&place| rank(free[place], line as u64))?;
            Some(free.swap_remove(place))
        };
        Self {
            relays: (0..COMMON_LINES + groups * (parts + LINES_OF_FRAMES)).map_while(choose).collect(),
            groups,
            parts,
        }
    }

    /// The number of a line from that group to the member in this place, and its relay if there are carriers.
    pub fn find(&self, cargo: Cargo, from_group: usize, place: usize) -> (usize, Option<NodeId>) {
        let of_group = |nth| COMMON_LINES + nth * self.groups + from_group;
        let part = place % self.parts.max(1);
        let line = match cargo {
            Cargo::Scraps(lane) => lane % 2,
            Cargo::Receipts(lane) => 2 + (lane + part) % 2,
            Cargo::Fragments => of_group(part),
            Cargo::Shares => of_group(self.parts),
            Cargo::Frames => of_group(self.parts + 1),
        };
        (line, self.relays.get(line).copied())
    }
}
