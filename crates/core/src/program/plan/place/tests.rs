use super::*;
use proptest::prelude::*;

const ZONES: [&str; 4] = ["a", "b", "c", "d"];

/// A leader that calls `place` again and again.
struct Cluster {
    cells: Vec<CellShape>,
    hosts: Vec<Host<'static>>,
    assignments: Vec<Vec<Assignment>>,
    runners: usize,
}

fn host(id: u64, zones: usize) -> Host<'static> {
    let zone = ZONES[id as usize % zones];
    Host {
        id: NodeId(id),
        zone,
        round_trip_us: id * 7919 % 100_000,
        is_leader: id == 0,
        is_root: false,
        ..Host::default()
    }
}

fn independent(costs_ns: impl IntoIterator<Item = u64>) -> Vec<CellShape> {
    costs_ns.into_iter().map(|cost_ns| CellShape { reactors: 10, cost_ns, ..CellShape::default() }).collect()
}

impl Cluster {
    fn new(cells: Vec<CellShape>, nodes: u64, zones: usize, runners: usize) -> Self {
        let hosts = (0..nodes).map(|id| host(id, zones)).collect();
        let mut cluster = Self { assignments: vec![Vec::new(); cells.len()], cells, hosts, runners };
        cluster.step(false);
        cluster.catch_up();
        cluster
    }

    /// Places once, checks what must hold after any call, and tells whether anything changed.
    fn step(&mut self, rebalance: bool) -> bool {
        let next = place(&self.cells, &self.hosts, &self.assignments, self.runners, rebalance);
        let reversed: Vec<_> = self.hosts.iter().rev().copied().collect();
        assert_eq!(next, place(&self.cells, &reversed, &self.assignments, self.runners, rebalance));
        let (lanes, mut changed) = (self.lanes(), false);
        for (assignments, nodes) in self.assignments.iter_mut().zip(next) {
            let is_up = |node| self.hosts.iter().any(|host| host.id == node);
            assert!(nodes.len() >= lanes && nodes.len() <= self.runners + 1);
            assert!(nodes.iter().enumerate().all(|(i, &node)| is_up(node) && !nodes[..i].contains(&node)));
            let live = |assignments: &[Assignment]| {
                assignments.iter().filter(|assignment| assignment.caught_up && is_up(assignment.node)).count()
            };
            let assignment =
                |node| Assignment { node, caught_up: assignments.contains(&Assignment { node, caught_up: true }) };
            let next: Vec<Assignment> = nodes.into_iter().map(assignment).collect();
            assert!(live(&next) >= live(assignments).min(lanes), "a live runner was dropped too early");
            changed |= *assignments != next;
            *assignments = next;
        }
        changed
    }

    fn lanes(&self) -> usize {
        let open = self.hosts.iter().filter(|host| !host.draining).count();
        self.runners.min(if open == 0 { self.hosts.len() } else { open })
    }

    fn catch_up(&mut self) {
        self.assignments.iter_mut().flatten().for_each(|assignment| assignment.caught_up = true);
    }

    fn settle(&mut self) {
        let settled = (0..500).any(|_| {
            self.catch_up();
            !self.step(true)
        });
        assert!(settled, "the seats never came to rest");
    }

    fn cost_on(&self, node: u64) -> u64 {
        let here = |assignments: &[Assignment]| assignments.iter().any(|assignment| assignment.node == NodeId(node));
        self.cells
            .iter()
            .zip(&self.assignments)
            .filter(|(_, assignments)| here(assignments))
            .map(|(cell, _)| cell.cost_ns)
            .sum()
    }

    fn host(&self, node: NodeId) -> &Host<'static> {
        self.hosts.iter().find(|host| host.id == node).unwrap()
    }
}

#[test]
fn a_new_assignment_takes_the_lane_of_the_lost_one() {
    let mut cluster = Cluster::new(independent([1000]), 6, 3, 2);
    let (lost, kept) = (cluster.assignments[0][0], cluster.assignments[0][1]);
    cluster.hosts.retain(|host| host.id != lost.node);
    cluster.step(false);
    assert_eq!(cluster.assignments[0][1], kept);
    assert_ne!(cluster.host(cluster.assignments[0][0].node).zone, cluster.host(kept.node).zone);
}

#[test]
fn a_draining_node_keeps_its_assignment_until_the_new_one_has_caught_up() {
    let mut cluster = Cluster::new(independent([1000]), 6, 3, 2);
    let before = cluster.assignments[0].clone();
    cluster.hosts[before[0].node.0 as usize].draining = true;
    assert!(cluster.step(false));
    assert!(!cluster.step(false));
    assert_eq!(cluster.assignments[0][..2], before);
    let arriving = cluster.assignments[0][2].node;
    cluster.catch_up();
    cluster.step(false);
    assert_eq!(cluster.assignments[0], [Assignment { node: arriving, caught_up: true }, before[1]]);
}

#[test]
fn nodes_that_return_get_work_again() {
    for (cells, nodes, lost) in [(12, 5, 2), (20, 9, 4), (105, 150, 74)] {
        let mut cluster = Cluster::new(independent(vec![50_000; cells]), nodes, 3, 2);
        let away = cluster.hosts.split_off((nodes - lost) as usize);
        cluster.settle();
        cluster.hosts.extend(away);
        cluster.settle();
        assert!((1..nodes).all(|node| cluster.cost_on(node) > 0), "{nodes} nodes");
    }
}

#[test]
fn a_hot_spot_is_spread() {
    let mut cluster = Cluster::new(independent(vec![1_000_000; 32]), 8, 1, 1);
    for (cell, assignments) in cluster.cells.iter_mut().zip(&cluster.assignments) {
        cell.cost_ns *= if assignments[0].node == NodeId(3) { 8 } else { 1 };
    }
    cluster.settle();
    assert!((0..8).all(|node| cluster.cost_on(node) <= 9_000_000));
}

#[test]
fn states_spread_by_the_size_of_each_nodes_memory_and_disk() {
    let cell = |number: u64| CellShape {
        // The cells with the most state have the least work.
        cost_ns: (20 - number) * 2_000_000,
        state_bytes: (20 + number) << 22,
        cold_bytes: (20 + number * 7 % 20) << 27,
        ..CellShape::default()
    };
    for sizes in [[1, 1, 1, 1, 1], [1, 1, 1, 2, 2]] {
        // All begins on two nodes.
        let mut cluster = Cluster::new((0..20).map(cell).collect(), 2, 1, 2);
        let sized = |(id, size): (u64, u64)| Host { memory_bytes: size << 32, disk_bytes: size << 35, ..host(id, 1) };
        cluster.hosts = (0..).zip(sizes).map(sized).collect();
        cluster.settle();
        for bytes in [|cell: &CellShape| cell.state_bytes, |cell: &CellShape| cell.cold_bytes] {
            let even = 2 * cluster.cells.iter().map(bytes).sum::<u64>() / sizes.iter().sum::<u64>();
            for (id, size) in (0..).zip(sizes) {
                let is_here = |(_, runners): &(_, &Vec<Assignment>)| runners.iter().any(|it| it.node == NodeId(id));
                let held: u64 =
                    cluster.cells.iter().zip(&cluster.assignments).filter(is_here).map(|it| bytes(it.0)).sum();
                assert!(held <= even * size * 5 / 4, "node {id} of {sizes:?} has {held}, and {even} is even");
            }
        }
    }
}

#[test]
fn noise_in_the_costs_moves_nothing() {
    let mut cluster = Cluster::new(independent(vec![1_000_000; 20]), 9, 3, 2);
    cluster.settle();
    for round in 0..50u64 {
        for (cell, shape) in (0..).zip(&mut cluster.cells) {
            shape.cost_ns = 950_000 + (round * 31 + cell * 17) % 11 * 10_000;
        }
        assert!(!cluster.step(true));
    }
}

#[test]
fn a_node_of_a_large_cluster_serves_one_lane() {
    let cluster = Cluster::new(independent(vec![50_000; 105]), 150, 3, 2);
    let serves =
        |node, lane: usize| cluster.assignments.iter().any(|assignments| assignments[lane].node == NodeId(node));
    assert!((0..150).filter(|&node| serves(node, 0) && serves(node, 1)).count() <= 5);
}

proptest! {
    #![proptest_config(crate::types::seeded_cases())]

    #[test]
    fn any_churn_ends_in_full_spread_assignments_at_rest(
        costs in prop::collection::vec((0..2_000_000u64, any::<u32>()), 1..24),
        (nodes, zones, runners) in (1..12u64, 1..=4usize, 1..=3usize),
        events in prop::collection::vec((0..6u8, 0..12u64), 0..40),
    ) {
        let mut cells = independent(costs.iter().map(|&(cost_ns, _)| cost_ns));
        for (id, (cell, (_, links))) in (0..).zip(cells.iter_mut().zip(costs)) {
            cell.upstream = (0..id).filter(|other| links >> other & 3 == 0).collect();
            (cell.state_bytes, cell.cold_bytes) = (u64::from(links >> (4 + zones)), u64::from(links.reverse_bits()));
        }
        let mut cluster = Cluster::new(cells, nodes, zones, runners);
        for (event, node) in events {
            match (event, cluster.hosts.iter().position(|host| host.id == NodeId(node))) {
                (0 | 1, None) => cluster.hosts.push(host(node, zones)),
                (1, Some(index)) => drop(cluster.hosts.remove(index)),
                (2, Some(index)) => cluster.hosts[index].draining ^= true,
                (3, _) => cluster.catch_up(),
                _ => cluster.assignments.iter_mut().flatten().for_each(|assignment| assignment.caught_up |= assignment.node == NodeId(node)),
            }
            cluster.step(event % 2 == 0);
        }
        cluster.settle();

        let all_draining = cluster.hosts.iter().all(|host| host.draining);
        let open: Vec<_> = cluster.hosts.iter().filter(|host| all_draining || !host.draining).collect();
        let open_zones = ZONES.iter().filter(|&&zone| open.iter().any(|host| host.zone == zone)).count();
        for assignments in &cluster.assignments {
            prop_assert_eq!(assignments.len(), cluster.lanes());
            prop_assert!(assignments.iter().all(|assignment| open.iter().any(|host| host.id == assignment.node)));
            let used = ZONES.iter().filter(|&&zone| assignments.iter().any(|assignment| cluster.host(assignment.node).zone == zone));
            prop_assert_eq!(used.count(), open_zones.min(assignments.len()));
        }
    }
}

#[test]
fn primaries_get_a_zone_each_away_from_the_leader() {
    let zones: Vec<String> = (0..54).map(|zone| zone.to_string()).collect();
    let hosts: Vec<Host> = (0..1000).map(|id| Host { zone: &zones[id as usize % 54], ..host(id, 1) }).collect();
    let deduplicator = CellShape { cost_ns: 1000, is_deduplicator: true, ..CellShape::default() };
    let cells = [independent([1000; 700]), vec![deduplicator; 32]].concat();
    let assignments = place(&cells, &hosts, &[], 2, false);
    let in_zone =
        |lane: usize, zone| assignments[700..].iter().filter(|assignments| assignments[lane].0 % 54 == zone).count();
    assert_eq!(in_zone(0, 0), 0);
    for zone in 0..54 {
        assert!(matches!((in_zone(0, zone), in_zone(1, zone)), (1, 0) | (0, 0..=2)), "zone {zone}");
    }
}

#[test]
fn twins_do_not_pile_up_in_the_few_zones_without_a_primary() {
    let zones: Vec<String> = (0..38).map(|zone| zone.to_string()).collect();
    let host = |node: u64| Host {
        id: NodeId(node),
        zone: &zones[node as usize % 38],
        round_trip_us: 0,
        is_leader: node == 0,
        is_root: false,
        ..Host::default()
    };
    let deduplicators = vec![CellShape { is_deduplicator: true, ..CellShape::default() }; 32];
    let assignments = place(&deduplicators, &Vec::from_iter((0..1000).map(host)), &[], 2, false);
    assert!((0..38).all(|zone| assignments.iter().flatten().filter(|node| node.0 % 38 == zone).count() <= 2));
}

#[test]
fn a_lost_primary_is_succeeded_by_its_twin() {
    let mut cluster = Cluster::new(vec![CellShape { is_deduplicator: true, ..CellShape::default() }], 5, 3, 2);
    let [primary, twin] = cluster.assignments[0][..] else { panic!("it has two runners") };
    cluster.hosts.retain(|host| host.id != primary.node);
    cluster.step(false);
    assert_eq!(cluster.assignments[0][0], twin);
}

#[test]
fn no_lane_that_an_output_needs_is_kept_for_an_absent_node() {
    for (jurors, nodes, runners) in [(None, 2, 1), (Some(3), 2, 2), (Some(3), 4, 2)] {
        let hosts = Vec::from_iter((0..nodes).map(|id| host(id, 4)));
        let placed = place(&[CellShape { awaited: 2, jurors, ..CellShape::default() }], &hosts, &[], 2, false);
        assert_eq!(placed[0].len(), runners, "{jurors:?} jurors on {nodes} nodes");
    }
}

#[test]
fn a_large_clusters_leader_runs_no_large_cell_and_with_shards_none_at_all() {
    let leads_and_runs = |(nodes, state_bytes, shards): (u64, u64, usize)| {
        let mut cells = vec![CellShape { cost_ns: 5_000_000, state_bytes, ..CellShape::default() }; nodes as usize];
        cells.extend(vec![CellShape { is_deduplicator: true, ..CellShape::default() }; shards]);
        let mut cluster = Cluster::new(cells, nodes, 4, 2);
        while cluster.step(true) {
            cluster.catch_up();
        }
        cluster.assignments.iter().flatten().any(|assignment| assignment.node == NodeId(0))
    };
    assert_eq!([(8, 20 << 20, 1), (40, 0, 0)].map(leads_and_runs), [true; 2]);
    assert_eq!([(40, 20 << 20, 0), (40, 0, 1)].map(leads_and_runs), [false; 2]);
}

#[test]
fn no_cell_starts_only_on_nodes_that_may_be_out_of_reach() {
    let hosts = Vec::from_iter((0..9).map(|id| Host { is_in_doubt: id >= 5, ..host(id, 3) }));
    let placed = place(&independent([1000; 9]), &hosts, &[], 2, false);
    assert!(placed.iter().all(|nodes| nodes.len() == 2 && nodes.iter().any(|node| node.0 < 5)), "{placed:?}");
}

/// Without a limit it finds over 30 moves, and takes ten times as long.
#[test]
fn a_rebalance_among_very_many_tied_cells_stops_looking() {
    use rand::{Rng, SeedableRng};
    let names = Vec::from_iter((0..40).map(|zone| zone.to_string()));
    let host = |id| Host {
        id: NodeId(id),
        zone: &names[id as usize % 40],
        round_trip_us: 500 + id % 40 * 150,
        memory_bytes: 32 << 30,
        disk_bytes: 8 << 30,
        ..Host::default()
    };
    let (hosts, mut rng) = (Vec::from_iter((0..1000).map(host)), rand_xoshiro::Xoshiro256PlusPlus::seed_from_u64(1));
    let mut cells = vec![CellShape { cost_ns: 300_000, reactors: 850, ..CellShape::default() }; 746];
    cells[713].upstream = (0..713).collect();
    let runners = |nodes: Vec<NodeId>| nodes.into_iter().map(|node| Assignment { node, caught_up: true }).collect();
    let current = Vec::from_iter(place(&cells, &hosts, &[], 2, false).into_iter().map(runners));
    for (at, cell) in cells.iter_mut().enumerate() {
        (cell.cost_ns, cell.state_bytes) = (rng.random_range(200_000..9_000_000), rng.random_range(300_000..600_000));
        cell.is_tied = at >= 32;
    }
    let moves = place(&cells, &hosts, &current, 2, true).iter().filter(|nodes| nodes.len() > 2).count();
    assert!((1..20).contains(&moves), "{moves}");
}
