use super::*;
use proptest::prelude::*;
use std::collections::BTreeSet;

const ZONES: [&str; 5] = ["a", "b", "c", "d", "e"];
const ROUND_TRIPS_MS: [[u64; 5]; 3] = [[1, 10, 30, 60, 100], [10, 1, 20, 50, 90], [30, 20, 1, 40, 70]];
const LIVE_CELLS: usize = 100;

/// 150 nodes in five sites, of which the first five are roots, with 6,000 live reactors and 100 large cells of bulk.
struct Cluster {
    shapes: Vec<CellShape>,
    hosts: Vec<Host<'static>>,
    assignments: Vec<Vec<NodeId>>,
    demand: LiveDemand,
}

impl Cluster {
    fn new(jurors: Option<usize>) -> Self {
        let live = CellShape { reactors: 60, cost_ns: 20_000, is_live: true, jurors, ..CellShape::default() };
        let bulk = CellShape { cost_ns: 500_000, state_bytes: 12 << 20, ..CellShape::default() };
        let host = |id| Host { id: NodeId(id), zone: ZONES[id as usize % 5], is_root: id < 5, ..Host::default() };
        let mut cluster = Self {
            shapes: [vec![live; LIVE_CELLS], vec![bulk; 100]].concat(),
            hosts: (0..150).map(host).collect(),
            assignments: vec![vec![]; LIVE_CELLS + 100],
            demand: LiveDemand { members: 150, runners: 2, nodes: 0, is_shared: false },
        };
        cluster.elect(0);
        cluster
    }

    fn elect(&mut self, leader: u64) {
        for host in &mut self.hosts {
            host.is_leader = host.id == NodeId(leader);
            host.round_trip_us = 1000 * ROUND_TRIPS_MS[leader as usize % 5][host.id.0 as usize % 5];
        }
    }

    /// Gives the cell of each runner that has started.
    fn settle(&mut self) -> Vec<usize> {
        let mut started = vec![];
        for _ in 0..100 {
            let Self { shapes, hosts, assignments, demand } = self;
            hosts.iter_mut().for_each(|host| host.purpose = NodePurpose::Any);
            dedicate(shapes, hosts, assignments, *demand);
            let runners = |nodes: &Vec<_>| nodes.iter().map(|&node| Assignment { node, caught_up: true }).collect();
            let next = place(shapes, hosts, &Vec::from_iter(assignments.iter().map(runners)), 2, true);
            if next == *assignments {
                return started;
            }
            for (cell, (old, new)) in assignments.iter().zip(&next).enumerate() {
                started.extend(new.iter().filter(|node| !old.contains(node)).map(|_| cell));
            }
            *assignments = next;
        }
        panic!("the cells never came to rest");
    }

    fn nodes_of(&self, is_live: bool) -> BTreeSet<u64> {
        let cells = self.shapes.iter().zip(&self.assignments).filter(|(shape, _)| shape.is_live == is_live);
        cells.flat_map(|(_, nodes)| nodes).map(|node| node.0).collect()
    }

    fn assert_apart(&self) {
        let (live, bulk) = (self.nodes_of(true), self.nodes_of(false));
        assert!(live.is_disjoint(&bulk), "{:?}", Vec::from_iter(live.intersection(&bulk)));
        assert!(live.union(&bulk).all(|&node| node >= 5), "a root runs a cell");
    }
}

#[test]
fn live_cells_fill_few_nodes_in_the_two_nearest_zones() {
    let mut cluster = Cluster::new(None);
    cluster.settle();
    cluster.assert_apart();
    assert_eq!(cluster.nodes_of(true).len(), 32);
    for nodes in &cluster.assignments[..LIVE_CELLS] {
        assert_eq!(BTreeSet::from_iter(nodes.iter().map(|node| node.0 % 5)), [0, 1].into());
    }
}

#[test]
fn a_leader_in_a_near_zone_moves_no_bulk() {
    let mut cluster = Cluster::new(None);
    cluster.settle();
    for leader in [1, 2] {
        cluster.elect(leader);
        assert_eq!(cluster.settle().into_iter().filter(|&cell| cell >= LIVE_CELLS).count(), 0);
    }
}

#[test]
fn measured_work_takes_more_nodes_and_shares_those_past_three_in_ten() {
    let mut cluster = Cluster::new(None);
    cluster.settle();
    cluster.shapes[..LIVE_CELLS].iter_mut().for_each(|shape| shape.cost_ns = 2_000_000);
    cluster.demand.nodes = 40;
    cluster.settle();
    cluster.assert_apart();
    assert_eq!(count_live_nodes(&cluster.shapes, &cluster.assignments), 40);
    cluster.demand.nodes = 120;
    cluster.settle();
    assert!(cluster.nodes_of(true).len() > 80 && cluster.nodes_of(false).len() >= 100);
}

#[test]
fn jurors_get_a_third_zone() {
    let mut cluster = Cluster::new(Some(3));
    cluster.shapes.iter_mut().for_each(|shape| shape.reactors /= 2);
    cluster.settle();
    cluster.assert_apart();
    assert_eq!(BTreeSet::from_iter(cluster.nodes_of(true).iter().map(|node| node % 5)), [0, 1, 2].into());
}

#[test]
fn jurors_of_all_reactors_share_only_the_nodes_past_three_in_ten() {
    let mut cluster = Cluster::new(Some(3));
    cluster.settle();
    assert_eq!(
        (cluster.nodes_of(true).len(), count_live_nodes(&cluster.shapes, &cluster.assignments) >= 40),
        (48, true)
    );
}

#[test]
fn cells_that_were_spread_over_all_nodes_are_sorted_out() {
    let mut cluster = Cluster::new(None);
    cluster.demand.members = 0;
    cluster.settle();
    assert!(cluster.nodes_of(true).len() > 80);
    cluster.demand.members = 150;
    cluster.settle();
    cluster.assert_apart();
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 12, ..crate::types::seeded_cases() })]

    #[test]
    fn cells_come_to_rest_apart_whichever_nodes_are_lost(
        lost in prop::collection::btree_set(5..150u64, 0..40), leader in 0..3u64, nodes in 0..40usize,
    ) {
        let mut cluster = Cluster::new(None);
        cluster.settle();
        cluster.hosts.retain(|host| !lost.contains(&host.id.0));
        cluster.elect(leader);
        cluster.demand.nodes = nodes;
        cluster.settle();
        cluster.assert_apart();
        prop_assert!(cluster.assignments.iter().all(|nodes| nodes.len() == 2 && nodes[0].0 % 5 != nodes[1].0 % 5));
    }
}

#[test]
fn cells_that_gather_bulk_get_a_node_each_though_some_nodes_have_far_less_state() {
    let mut cluster = Cluster::new(None);
    let upstream = Vec::from_iter(LIVE_CELLS as CellId..LIVE_CELLS as CellId + 100);
    let gathering = CellShape { upstream, cost_ns: 20_000, state_bytes: 1 << 20, ..CellShape::default() };
    let first = cluster.shapes.len();
    cluster.settle();
    cluster.shapes.extend(vec![gathering; 20]);
    cluster.assignments.extend(vec![vec![]; 20]);
    let hosts = |cluster: &Cluster| BTreeSet::from_iter(cluster.assignments[first..].concat()).len();
    cluster.settle();
    assert_eq!(hosts(&cluster), 40);
    let stacked = cluster.assignments[first].clone();
    cluster.assignments[first..].fill(stacked);
    cluster.settle();
    assert_eq!(hosts(&cluster), 40);
}
