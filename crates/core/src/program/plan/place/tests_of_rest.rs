//! While nothing changes, the reasons for a move never undo each other.

use super::*;
use rand::{Rng, SeedableRng};

fn comes_to_rest(seed: u64) -> bool {
    let rng = &mut rand_xoshiro::Xoshiro256PlusPlus::seed_from_u64(seed);
    let zones = Vec::from_iter(["a", "b", "c", "d", "e"].map(|zone| (zone, rng.random_range(1_000..60_000))));
    let (zones, nodes) = (&zones[..rng.random_range(1..=5)], rng.random_range(2..14));
    let host = |id: u64| {
        let (zone, round_trip_us) = zones[rng.random_range(0..zones.len())];
        let round_trip_us = if id == 0 { 0 } else { round_trip_us };
        Host { id: NodeId(id), zone, round_trip_us, is_leader: id == 0, ..Host::default() }
    };
    let hosts = Vec::from_iter((0..nodes).map(host));
    let (cost_ns_max, bytes_max) = (10_u64.pow(rng.random_range(4..8)), 10_u64.pow(rng.random_range(2..10)));
    let (count, compared) = (rng.random_range(1..12), [0.0, 0.5, 1.0][rng.random_range(0..3)]);
    let cell = |id: CellId| CellShape {
        upstream: (0..id).filter(|_| rng.random_bool(0.3)).collect(),
        reactors: rng.random_range(1..300),
        cost_ns: rng.random_range(0..cost_ns_max),
        state_bytes: rng.random_range(0..bytes_max),
        jurors: rng.random_bool(compared).then_some(3),
        ..CellShape::default()
    };
    let cells = Vec::from_iter((0..count).map(cell));
    let mut assignments = place(&cells, &hosts[..rng.random_range(1..=hosts.len())], &[], 2, false);
    (0..200).any(|_| {
        let caught_up = |nodes: &Vec<NodeId>| nodes.iter().map(|&node| Assignment { node, caught_up: true }).collect();
        let next = place(&cells, &hosts, &Vec::from_iter(assignments.iter().map(caught_up)), 2, true);
        std::mem::replace(&mut assignments, next) == assignments
    })
}

#[test]
fn drawn_clusters_come_to_rest() {
    assert_eq!(Vec::from_iter((0..5000).filter(|&seed| !comes_to_rest(seed))), [0_u64; 0]);
}
