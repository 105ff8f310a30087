//! Large clusters on one host, where the work of finding a leader delays every node.

use wavefront_core::NodeId;
use wavefront_graph::Kinds;
use wavefront_sim::{Report, Scenario, Simulation, Watch};

const NODES: u64 = 250;

fn assert_recovers(cores: usize, fault: &str) {
    let scenario = format!(
        "nodes = {NODES}
        zones = 5
        seconds = 7
        fault = [{{ at = 2.5, {fault} }}]
        graph = {{ shape = 'chain', reactors = 2 }}
        traffic = {{ updates_per_s = 2, batch = 1, writers = 2 }}
        clients = {{ sinks = 0, visits_per_s = 0.0 }}
        machines = {{ host_cores = {cores}, packet_us = 20, dial_us = 150 }}"
    );
    let simulation = Simulation::new(Kinds::standard()).scenario(Scenario::from_toml(&scenario).unwrap());
    let Report { violations, counters, .. } = simulation.run(1, Watch::default()).unwrap();
    assert_eq!(violations, []);
    assert_eq!(counters.get("elected"), 1);
    assert!(counters.get("campaign") < NODES / 4 && counters.get("dialled") < NODES * NODES / 3, "{counters:?}");
}

#[test]
fn a_leader_follows_a_short_outage_of_the_network() {
    assert_recovers(1, "do = 'partition', nodes = 'all', from = 'all', for = 3");
}

#[test]
fn a_minority_that_is_cut_off_leaves_the_cores_to_the_others() {
    assert_recovers(2, "do = 'partition', nodes = 'keepers', count = 'minority', for = 3");
}

#[test]
fn a_majority_without_the_first_members_elects_a_leader() {
    let mut names = Vec::from_iter((0..69).map(|node| format!("n{node}")));
    names.sort_by_key(|name| NodeId::of(&format!("{name}.sim:7000")));
    let scenario = format!(
        "nodes = 69
        seconds = 30
        fault = [
            {{ at = 2, do = 'kill', nodes = '{}', for = 27 }},
            {{ at = 8, do = 'partition', nodes = 'all', from = 'all', for = 5 }},
        ]
        graph = {{ shape = 'chain', reactors = 2 }}
        traffic = {{ updates_per_s = 2, batch = 1, writers = 2 }}
        clients = {{ sinks = 0, visits_per_s = 0.0 }}",
        names[..32].join(",")
    );
    let simulation = Simulation::new(Kinds::standard()).scenario(Scenario::from_toml(&scenario).unwrap());
    assert_eq!(simulation.run(1, Watch::default()).unwrap().violations, []);
}
