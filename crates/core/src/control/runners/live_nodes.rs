//! Measures how many nodes the live cells need. Their number rises with a storm, and outlasts the calm after it.

use crate::context::Context;
use crate::program::Program;
use crate::program::plan::{self, CellShape, Host, LiveDemand};
use crate::program::regions::Regions;
use crate::types::timeout::{BURST_US, OPERATION_US};
use crate::types::{Micros, NodeId};

/// A live node's cells may take this part of each wave, which leaves room for its packets and for uneven cells.
pub const BUSY_PART: Micros = 4;
/// Each review adds at most this part, so that one stalled host moves little.
const GROWTH_PART: usize = 4;

#[derive(Default)]
pub struct LiveNodes {
    /// `None` while cells are spread over all nodes.
    wanted: Option<usize>,
    /// When they were last all needed, or one was given up.
    needed_us: Micros,
    /// How many run nothing else.
    dedicated: usize,
}

/// Marks the cells that rest on no keys, but for those that only feed keyed ones, as prices do.
pub fn mark_live(program: &Program, shapes: &mut [CellShape]) {
    let regions = program.regions();
    for (cell, part) in program.cells.iter().enumerate().rev() {
        let is_among = |cell, those: Regions| Regions::one(regions.of_cell(cell)).meets(those);
        let feeds_keys = part.downstream.iter().any(|&it| is_among(it, regions.keyed));
        shapes[cell].is_live = !is_among(cell as plan::CellId, regions.keyed | regions.behind_keys)
            && (!feeds_keys || part.downstream.iter().any(|&it| shapes[it as usize].is_live));
    }
}

impl LiveNodes {
    pub fn are_in_use(&self) -> bool {
        self.wanted.is_some()
    }

    /// Takes what one wave costs all runners of live cells.
    pub fn on_measured(&mut self, cx: &Context, work_us: Micros, gap_us: Micros) {
        let (Some(wanted), needed) = (self.wanted, nodes_for(work_us, gap_us)) else { return };
        if needed >= wanted {
            (self.wanted, self.needed_us) = (Some(needed.min(wanted + 1 + wanted / GROWTH_PART)), cx.mono_us());
        } else if cx.since(self.needed_us) > OPERATION_US {
            (self.wanted, self.needed_us) = (Some(wanted - 1), cx.mono_us());
        }
    }

    pub fn dedicate(
        &mut self,
        cx: &Context,
        members: usize,
        (shapes, assignments): (&[CellShape], &[Vec<NodeId>]),
        hosts: &mut [Host],
    ) {
        if !cx.spares_live_path() {
            return self.wanted = None;
        }
        let runners = cx.settings.runners;
        let nodes = self.wanted.unwrap_or_else(|| {
            // The last leader's measurements show in the assignments. New cells have only their declared costs.
            self.needed_us = cx.mono_us();
            let live = shapes.iter().filter(|shape| shape.is_live);
            let work_us = live.map(|shape| shape.cost_ns / 1000 * shape.runners(runners) as Micros).sum();
            nodes_for(work_us, BURST_US).max(plan::count_live_nodes(shapes, assignments))
        });
        let demand = LiveDemand { members, runners, nodes, is_shared: members < cx.settings.live_nodes_from };
        self.wanted = plan::dedicate(shapes, hosts, assignments, demand).map(|count| count.min(members));
    }

    pub fn report(&mut self, cx: &mut Context, hosts: &[Host]) {
        let dedicated = hosts.iter().filter(|host| host.purpose == plan::NodePurpose::Live).count();
        if std::mem::replace(&mut self.dedicated, dedicated) != dedicated {
            cx.info("live_nodes_changed", format!("{dedicated} nodes"));
        }
    }
}

fn nodes_for(work_us: Micros, gap_us: Micros) -> usize {
    work_us.saturating_mul(BUSY_PART).div_ceil(gap_us.max(1)) as usize
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn their_number_rises_in_seconds_and_falls_in_minutes() {
        let (cx, mut nodes) = (&mut Context::for_tests(), LiveNodes { wanted: Some(32), ..LiveNodes::default() });
        let mut after = |seconds, work_us| {
            for _ in 0..seconds {
                cx.now.mono_us += 1_000_000;
                nodes.on_measured(cx, work_us, 24_000);
            }
            nodes.wanted.unwrap()
        };
        assert_eq!([after(1, 9_000_000), after(3, 360_000), after(60, 0), after(130, 0)], [41, 60, 60, 57]);
    }
}
