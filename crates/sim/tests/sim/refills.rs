//! The members share the work of refilling a node's history.

use wavefront_graph::Kinds;
use wavefront_sim::{Report, Scenario, Simulation, Watch};

/// Gives how many stretches the members have cut, and how many there were. A run ends only once all nodes are whole.
fn stretches(fault: &str) -> [u64; 2] {
    let scenario = format!(
        "nodes = 17
        seconds = 24
        graph = {{ reactors = 3 }}
        traffic = {{ updates_per_s = 150000, batch = 4000 }}
        clients = {{ sinks = 0, visits_per_s = 0 }}
        links = {{ delay_ms = [10.0, 20.0] }}
        settings = {{ ingest_shards = 2 }}
        fault = [{{ at = 22, do = 'wipe', nodes = 'follower', for = 0.1 }}, {fault}]"
    );
    let simulation = Simulation::new(Kinds::standard()).scenario(Scenario::from_toml(&scenario).unwrap());
    let Report { violations, counters, .. } = simulation.run(0, Watch::default()).unwrap();
    assert_eq!(violations, []);
    ["history_cut_by_member", "history_backfilled"].map(|name| counters.get(name))
}

#[test]
fn the_leader_reads_little_of_the_history_itself() {
    let [by_members, all] = stretches("");
    assert!(2 * by_members > all, "{by_members} of {all}");
}

#[test]
fn a_refill_outlasts_the_members_that_work_for_it() {
    let fault = "{ at = 22, on = 'history_cut_by_member', do = 'kill', nodes = 'follower', count = 7, for = 1 }";
    assert!(stretches(fault)[0] > 0);
}
