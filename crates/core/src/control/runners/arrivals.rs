//! New runners that have yet to catch up. To load a cell makes a node's timers late, and if that made the node slow,
//! the move would be called off and begun again for ever: `journal/bugs/cells-moved-without-end.md`.

use crate::context::Context;
use crate::program::plan::{Assignment, CellId};
use crate::types::timeout::LASTING_US;
use crate::types::{Micros, NodeId};
use std::collections::BTreeMap;

/// A load's grace is doubled so often at most.
const DOUBLINGS_MAX: u32 = 5;

#[derive(Default)]
pub struct Arrivals {
    graces_end_us: BTreeMap<(NodeId, CellId), Micros>,
    /// By cell: the loads that have outlasted their grace since one ended well. The next may simply need longer.
    overdue: BTreeMap<CellId, u32>,
}

impl Arrivals {
    pub fn is_loading(&self, cx: &Context, node: NodeId, cell: CellId) -> bool {
        self.graces_end_us.get(&(node, cell)).is_some_and(|&end_us| cx.mono_us() < end_us)
    }

    pub fn cells_loaded_by(&self, cx: &Context, node: NodeId) -> impl Iterator<Item = CellId> {
        let own = self.graces_end_us.range((node, 0)..=(node, CellId::MAX));
        own.filter(|&(_, &end_us)| cx.mono_us() < end_us).map(|(&(_, cell), _)| cell)
    }

    /// Takes the runners as a placement found them, and those that it has left.
    pub fn on_placed(&mut self, cx: &Context, found: &[Vec<Assignment>], left: &[Vec<NodeId>]) {
        self.graces_end_us.retain(|&(node, cell), &mut end_us| {
            let has_arrived = found[cell as usize].contains(&Assignment { node, caught_up: true });
            let is_called_off = !left[cell as usize].contains(&node);
            if has_arrived {
                self.overdue.remove(&cell);
            } else if is_called_off && cx.mono_us() >= end_us {
                *self.overdue.entry(cell).or_default() += 1;
            }
            !has_arrived && !is_called_off
        });
    }

    pub fn on_started(&mut self, cx: &Context, before: &[Vec<NodeId>], after: &[Vec<NodeId>]) {
        for (cell, (before, after)) in (0..).zip(before.iter().zip(after)) {
            for &node in after.iter().filter(|node| !before.contains(node)) {
                let doublings = self.overdue.get(&cell).map_or(0, |&count| count.min(DOUBLINGS_MAX));
                self.graces_end_us.insert((node, cell), cx.mono_us() + (LASTING_US << doublings));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_load_that_outlasts_its_grace_gets_twice_as_long_the_next_time() {
        let (cx, mut arrivals, taker) = (&mut Context::for_tests(), Arrivals::default(), NodeId(2));
        let mut grace_s = |caught_up| {
            arrivals.on_started(cx, &[vec![]], &[vec![taker]]);
            let seconds = (1..).find(|_| {
                cx.now.mono_us += 1_000_000;
                !arrivals.is_loading(cx, taker, 0)
            });
            arrivals.on_placed(cx, &[vec![Assignment { node: taker, caught_up }]], &[vec![]]);
            seconds.unwrap()
        };
        assert_eq!([false, false, true, false].map(&mut grace_s), [10, 20, 40, 10]);
    }
}
