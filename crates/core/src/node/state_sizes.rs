//! How much state the cells on this node hold, and in which signals.

use crate::program::Program;
use crate::program::cell_state::Sizes;
use crate::types::{StateStatus, Status};
use std::cmp::Reverse;

const LISTED_MAX: usize = 10;

pub fn add<'a>(status: &mut Status, program: &Program, cells: impl Iterator<Item = &'a Sizes>) {
    let mut largest = vec![];
    for sizes in cells {
        status.usage.state_bytes += sizes.total;
        largest.extend(sizes.largest.iter().take(LISTED_MAX).map(|&(signal, bytes)| (signal, Reverse(bytes))));
    }
    // Each cell that reads a source has a copy of it.
    largest.sort_unstable();
    largest.dedup_by_key(|(signal, _)| *signal);
    largest.sort_by_key(|&(_, bytes)| bytes);
    let listed = |(signal, Reverse(bytes))| StateStatus { signal: program.graph().name(signal).into(), bytes };
    status.largest_states = largest.into_iter().take(LISTED_MAX).map(listed).collect();
}
