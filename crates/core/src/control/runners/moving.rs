//! Keeps large cells where their state is.
//!
//! To move one loads every node. On busy machines that makes more of them seem slow, which would move more cells. So
//! moves for speed alone are paid from a *budget* of bytes, and a cell that the budget does not cover is *tied*.
//! `journal/the-slice.md` has what happened without it.

use crate::context::Context;
use crate::control::checkpoints::LOADED_BYTES_PER_US;
use crate::net::LINKS_MAX;
use crate::program::plan::{CellId, CellShape, Host};
use crate::types::timeout::LASTING_US;
use crate::types::{Micros, NodeId, Wave};

/// In a small cluster, a smaller cell moves for nothing.
const LARGE_BYTES: u64 = 1 << 20;
/// What the budget gains for each of so many nodes. Further ones add nothing, since any move may hold up every wave.
const BYTES_PER_S: u64 = 128 << 10;
const EARNING_NODES_MAX: usize = 16;
/// It holds the dearest cell, or else this much.
const BUDGET_BYTES: u64 = 32 << 20;

/// How much a cell needs to move.
#[derive(Clone, Copy)]
pub enum Need {
    /// One of its nodes has to go, or those that ail hold up its outputs.
    Pressing,
    Optional,
    /// It is in a long wave, which a new runner would only begin again.
    Futile,
}

pub struct Moving {
    budget: u64,
    reviewed_us: Micros,
    /// The cell that the budget is offered to first.
    turn: usize,
    absences: Vec<LostRunner>,
}

/// A large cell has lost a runner with its node, whose disk may still have the pages.
struct LostRunner {
    cell: usize,
    home: NodeId,
    stand_in: NodeId,
    since_us: Micros,
}

fn is_large(shape: &CellShape) -> bool {
    shape.bytes() >= LARGE_BYTES && !shape.is_deduplicator
}

/// Whether a new runner has much to load or to replay.
pub fn is_costly(shape: &CellShape) -> bool {
    price(shape) > 0 || shape.log_bytes >= LARGE_BYTES
}

fn price(shape: &CellShape) -> u64 {
    let bytes = shape.replay_bytes.saturating_add(if is_large(shape) { shape.bytes() } else { 0 });
    if bytes >= LARGE_BYTES { bytes } else { 0 }
}

/// Among many nodes no move is free. It sends a view to all, and each neighbour of the cell starts a stream.
fn fee(nodes: usize) -> u64 {
    if nodes > LINKS_MAX { LARGE_BYTES } else { 0 }
}

/// What a new runner replays, as the bytes of state that would cost as much. Only the part counts that is older than a
/// usual checkpoint, as where large states make those rare.
pub fn weigh_replays(shapes: &mut [CellShape], span_us: Micros, (waves, log_bytes): (Wave, u64)) {
    let shards = shapes.iter().filter(|shape| shape.is_deduplicator).count() as u64;
    let percent = 100 * span_us.saturating_sub(LASTING_US).min(u64::MAX / 100) / span_us.max(1);
    for shape in shapes {
        let work_bytes = (shape.cost_ns / 1000).saturating_mul(waves * LOADED_BYTES_PER_US as u64);
        shape.log_bytes = if shape.is_deduplicator { log_bytes / shards } else { 0 };
        shape.replay_bytes = if shape.is_deduplicator { shape.log_bytes } else { work_bytes } / 100 * percent;
    }
}

impl Moving {
    pub fn new(cx: &Context) -> Self {
        Self { budget: BUDGET_BYTES, reviewed_us: cx.mono_us(), turn: 0, absences: vec![] }
    }

    /// Ties the cells that need not move and cannot be paid for.
    pub fn tie(&mut self, cx: &Context, shapes: &mut [CellShape], nodes: usize, need: impl Fn(CellId) -> Need) {
        let earned = cx.since(self.reviewed_us) * BYTES_PER_S / 1_000_000 * nodes.min(EARNING_NODES_MAX) as u64;
        self.budget = self.budget.saturating_add(earned).min(shapes.iter().map(price).fold(BUDGET_BYTES, u64::max));
        (self.reviewed_us, self.turn) = (cx.mono_us(), (self.turn + 1) % shapes.len().max(1));
        let mut left = if cx.repair.is_open() && !cx.bus.net.slack.is_loaded() { self.budget } else { 0 };
        for cell in (self.turn..shapes.len()).chain(0..self.turn) {
            let rest = left.checked_sub(price(&shapes[cell]).max(fee(nodes)));
            if rest.is_some() && fee(nodes) > 0 {
                self.turn = cell;
            }
            shapes[cell].is_tied = match need(cell as CellId) {
                Need::Pressing => false,
                Need::Optional => rest.is_none(),
                Need::Futile => true,
            };
            left = rest.unwrap_or(left);
        }
    }

    /// Starts to move large cells back to the nodes that have returned.
    pub fn bring_home(&mut self, shapes: &mut [CellShape], hosts: &[Host], assignments: &mut [Vec<NodeId>]) {
        // A move may be called off, so an absence lasts until its stand-in has gone.
        self.absences.retain(|&LostRunner { cell, home, stand_in, .. }| {
            let (runners, is_back) = (&mut assignments[cell], hosts.iter().any(|it| it.id == home && !it.draining));
            if is_back && runners.contains(&stand_in) && !runners.contains(&home) {
                runners.push(home);
                shapes[cell].stand_ins.retain(|&other| other != stand_in);
                shapes[cell].stand_ins.push(stand_in);
            }
            !is_back || runners.contains(&stand_in)
        });
    }

    /// Takes the assignments before and after a placement.
    pub fn on_placed(
        &mut self,
        cx: &Context,
        shapes: &mut [CellShape],
        hosts: &[Host],
        (before, after): (&[Vec<NodeId>], &[Vec<NodeId>]),
    ) {
        let fee = fee(hosts.len());
        self.absences.retain(|it| cx.since(it.since_us) < crate::context::pages::GRACE_US);
        for (cell, shape) in shapes.iter_mut().enumerate().filter(|(_, shape)| price(shape).max(fee) > 0) {
            let (before, after) = (&before[cell], &after[cell]);
            shape.stand_ins.retain(|node| after.contains(node));
            let mut lost = before.iter().filter(|&&node| hosts.iter().all(|host| host.id != node));
            for &stand_in in after.iter().filter(|node| !before.contains(node)) {
                self.budget = self.budget.saturating_sub(price(shape).max(if before.is_empty() { 0 } else { fee }));
                let Some(&home) = lost.next().filter(|_| is_large(shape)) else { continue };
                match self.absences.iter_mut().find(|it| (it.cell, it.stand_in) == (cell, home)) {
                    Some(earlier) => earlier.stand_in = stand_in,
                    None => self.absences.push(LostRunner { cell, home, stand_in, since_us: cx.mono_us() }),
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::program::plan::{Assignment, place};

    const CELL_BYTES: u64 = 100 << 20;

    struct Cluster {
        cx: Context,
        moving: Moving,
        shapes: Vec<CellShape>,
        hosts: Vec<Host<'static>>,
        assignments: Vec<Vec<NodeId>>,
    }

    impl Cluster {
        fn new() -> Self {
            let cx = Context::for_tests();
            let zone = |id| ["a", "b", "c", "d", "e"][id as usize % 5];
            let hosts = (0..15).map(|id| Host { id: NodeId(id), zone: zone(id), ..Host::default() }).collect();
            let shapes = vec![CellShape { cost_ns: 1_000_000, cold_bytes: CELL_BYTES, ..CellShape::default() }; 60];
            let mut cluster = Self { moving: Moving::new(&cx), cx, shapes, hosts, assignments: vec![vec![]; 60] };
            cluster.second(false);
            cluster
        }

        /// Gives the number of runners that start in it.
        fn second(&mut self, must_move: bool) -> usize {
            let Self { cx, moving, shapes, hosts, assignments } = self;
            cx.now.mono_us += 1_000_000;
            let first = assignments.clone();
            moving.bring_home(shapes, hosts, assignments);
            moving.tie(cx, shapes, hosts.len(), |_| if must_move { Need::Pressing } else { Need::Optional });
            let runners =
                |nodes: &Vec<NodeId>| nodes.iter().map(|&node| Assignment { node, caught_up: true }).collect();
            let after = place(shapes, hosts, &Vec::from_iter(assignments.iter().map(runners)), 2, true);
            moving.on_placed(cx, shapes, hosts, (assignments, &after));
            *assignments = after;
            first.iter().zip(&*assignments).map(|(old, new)| new.iter().filter(|it| !old.contains(it)).count()).sum()
        }

        fn cells_on(&self, node: NodeId) -> Vec<usize> {
            (0..self.shapes.len()).filter(|&cell| self.assignments[cell].contains(&node)).collect()
        }
    }

    #[test]
    fn a_small_cell_has_a_price_once_its_checkpoint_is_old() {
        let cell = CellShape { cost_ns: 200_000, ..CellShape::default() };
        let mut shapes = [cell, CellShape { is_deduplicator: true, ..CellShape::default() }];
        weigh_replays(&mut shapes, LASTING_US, (250, 10_000_000));
        assert_eq!(shapes.each_ref().map(price), [0, 0]);
        weigh_replays(&mut shapes, 4 * LASTING_US, (1000, 40_000_000));
        assert_eq!(shapes.each_ref().map(price), [7_500_000, 30_000_000]);
    }

    #[test]
    fn nodes_that_seem_slow_in_turn_and_noisy_costs_move_only_what_is_paid_for() {
        let mut cluster = Cluster::new();
        let starts = (0..600).map(|second| {
            (0..).zip(&mut cluster.hosts).for_each(|(id, host)| host.draining = (id + second / 5) % 3 == 0);
            (0..).zip(&mut cluster.shapes).for_each(|(id, shape)| shape.cost_ns = (id * second % 7 + 1) * 1_000_000);
            cluster.second(false) as u64
        });
        let (starts, paid) = (starts.sum::<u64>(), 600 * 15 * BYTES_PER_S / CELL_BYTES);
        // Each may be followed by one that evens the bytes out again.
        assert!((paid / 2..=2 * paid).contains(&starts), "{starts} of {paid}");
    }

    #[test]
    fn a_drain_and_a_join_need_no_budget() {
        let mut cluster = Cluster::new();
        cluster.hosts[3].draining = true;
        (0..2).for_each(|_| _ = cluster.second(true));
        assert!(cluster.cells_on(NodeId(3)).is_empty());
        cluster.hosts[3].draining = false;
        (0..10).for_each(|_| _ = cluster.second(false));
        assert!(cluster.cells_on(NodeId(3)).len() >= 6);
    }

    #[test]
    fn a_node_that_returns_gets_its_own_cells_back_and_their_twins_stay() {
        let mut cluster = Cluster::new();
        let all = |cluster: &Cluster| Vec::from_iter((0..15).map(|id| cluster.cells_on(NodeId(id))));
        let (before, host) = (all(&cluster), cluster.hosts.remove(3));
        assert_eq!(cluster.second(false), before[3].len());
        cluster.hosts.push(host);
        (0..5).for_each(|_| _ = cluster.second(false));
        assert_eq!(all(&cluster), before);
    }
}
