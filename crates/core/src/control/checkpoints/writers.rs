//! Chooses which runner writes each heavy state. A node writes one after another, so the fullest sets a checkpoint's time.

use crate::program::plan::CellId;
use crate::types::NodeId;
use std::collections::{BTreeMap, BTreeSet};

/// Keeps a cell's last writer where that is as good, since it knows what is stored.
pub fn spread(writers: &mut BTreeMap<CellId, NodeId>, cells: Vec<CellId>, assignments: &[Vec<NodeId>]) {
    let mut hosted = BTreeMap::<NodeId, Vec<CellId>>::new();
    for &cell in &cells {
        assignments[cell as usize].iter().for_each(|&node| hosted.entry(node).or_default().push(cell));
    }
    let (mut left, mut counts, mut next) = (BTreeSet::from_iter(cells), BTreeMap::<NodeId, usize>::new(), None);
    while let Some(cell) = next.take().or_else(|| left.first().copied()) {
        left.remove(&cell);
        let merit = |node: &&NodeId| (counts.get(node).copied(), writers.get(&cell) != Some(node));
        let Some(&node) = assignments[cell as usize].iter().min_by_key(merit) else { continue };
        writers.insert(cell, node);
        *counts.entry(node).or_default() += 1;
        // The node's other cell chooses next, before its twin's node is taken too.
        next = hosted[&node].iter().copied().find(|other| left.contains(other));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    proptest! {
        #![proptest_config(crate::types::seeded_cases())]

        #[test]
        fn a_node_with_two_runners_writes_one_state(
            places in Just(Vec::from_iter((0..80).map(|place| NodeId(place / 2)))).prop_shuffle(), cells in 1..=40usize,
        ) {
            let assignments = Vec::from_iter(places.chunks(2).take(cells).map(<[_]>::to_vec));
            let mut writers = BTreeMap::new();
            spread(&mut writers, (0..cells as CellId).collect(), &assignments);
            prop_assert!(writers.iter().all(|(&cell, node)| assignments[cell as usize].contains(node)));
            prop_assert_eq!(BTreeSet::from_iter(writers.values()).len(), cells);
            let first = writers.clone();
            spread(&mut writers, (0..cells as CellId).collect(), &assignments);
            prop_assert_eq!(writers, first);
        }
    }
}
