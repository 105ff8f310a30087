//! How much state the cells on this node hold, and in which signals.

use crate::program::Program;
use crate::program::cell_state::Sizes;
use crate::types::{StateStatus, Status};
use std::cmp::Reverse;
use std::collections::BTreeMap;

const LISTED_MAX: usize = 10;

pub fn add<'a>(status: &mut Status, program: &Program, cells: impl Iterator<Item = &'a Sizes>) {
    let (graph, mut by_signal) = (program.graph(), BTreeMap::<_, u64>::new());
    for sizes in cells {
        status.usage.state_bytes += sizes.total;
        for (signal, bytes) in sizes.largest.iter().map(|&(id, bytes)| (graph.visible(id), bytes)) {
            // Each cell that reads a plain source has a copy of it.
            let known = by_signal.entry(signal).or_default();
            *known = if graph.has_parts(signal) { *known + bytes } else { bytes.max(*known) };
        }
    }
    let mut largest = Vec::from_iter(by_signal.into_iter().map(|(signal, bytes)| (signal, Reverse(bytes))));
    largest.sort_by_key(|&(_, bytes)| bytes);
    let listed = |(signal, Reverse(bytes))| StateStatus { signal: graph.name(signal).into(), bytes };
    status.largest_states = largest.into_iter().take(LISTED_MAX).map(listed).collect();
}
