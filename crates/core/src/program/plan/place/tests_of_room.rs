//! No runner starts where it would exhaust a node, unless its cell would stand still.

use super::*;

const MB: u64 = 1 << 20;

/// Twelve cells of 30 MB, on nodes of 400 MB that are low from 320 and exhausted from 370.
struct Cluster {
    /// What each node that is up takes beside its cells.
    others_mb: Vec<(u64, u64)>,
    leaver: Option<u64>,
    assignments: Vec<Vec<NodeId>>,
}

impl Cluster {
    fn of_three(others_mb: u64) -> Self {
        let assignments = (0..12).map(|cell| vec![NodeId(cell % 3), NodeId((cell + 1) % 3)]).collect();
        Self { others_mb: (0..3).map(|id| (id, others_mb)).collect(), leaver: None, assignments }
    }

    fn cells_on(&self, id: u64) -> u64 {
        self.assignments.iter().filter(|nodes| nodes.contains(&NodeId(id))).count() as u64
    }

    /// Gives each node's number of cells, and the runners that are left out.
    fn settle(&mut self) -> (Vec<u64>, usize) {
        let cells = vec![CellShape { state_bytes: 3 * MB, memory_bytes: 30 * MB, ..CellShape::default() }; 12];
        let mut unplaced = 0;
        for _ in 0..20 {
            let host = |&(id, others_mb): &(u64, u64)| {
                let empty = MemoryRoom { before_low: 320 * MB, before_exhausted: 370 * MB };
                let room = Some(empty.less((others_mb + 30 * self.cells_on(id)) * MB));
                let draining = self.leaver == Some(id);
                Host { id: NodeId(id), memory_bytes: 400 * MB, room, draining, is_leaving: draining, ..Host::default() }
            };
            let hosts = Vec::from_iter(self.others_mb.iter().map(host));
            let runners = |nodes: &Vec<_>| nodes.iter().map(|&node| Assignment { node, caught_up: true }).collect();
            let current = Vec::from_iter(self.assignments.iter().map(runners));
            (self.assignments, unplaced) = place_what_fits(&cells, &hosts, &current, 2, true);
        }
        (self.others_mb.iter().map(|&(id, _)| self.cells_on(id)).collect(), unplaced)
    }
}

#[test]
fn the_twins_of_a_lost_node_wait_for_room_and_start_on_it_when_it_is_back() {
    for (others_mb, without) in [(20, (vec![10, 10], 4)), (60, (vec![8, 8], 8)), (110, (vec![8, 8], 8))] {
        let mut cluster = Cluster::of_three(others_mb);
        cluster.others_mb.pop();
        assert_eq!(cluster.settle(), without);
        cluster.others_mb.push((2, others_mb));
        assert_eq!(cluster.settle().1, 0);
        assert!(cluster.assignments.iter().all(|nodes| nodes.len() == 2));
    }
}

#[test]
fn a_cell_without_any_runner_starts_however_little_room_there_is() {
    let mut cluster = Cluster::of_three(110);
    cluster.others_mb.truncate(1);
    assert_eq!(cluster.settle(), (vec![12], 0));
}

#[test]
fn no_twin_takes_the_room_of_a_cell_that_stands_still() {
    let mut cluster = Cluster::of_three(70);
    cluster.others_mb = vec![(0, 70), (3, 230)];
    assert_eq!(cluster.settle(), (vec![8, 4], 12));
}

#[test]
fn a_drain_may_leave_the_others_low_but_not_exhausted() {
    let settled = |others_mb| Cluster { leaver: Some(2), ..Cluster::of_three(others_mb) }.settle();
    assert_eq!([10, 60].map(settled), [(vec![12, 12, 0], 0), (vec![10, 10, 4], 4)]);
}
