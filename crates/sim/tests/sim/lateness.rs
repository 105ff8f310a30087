//! Lateness never causes work: neither load nor a stalling host brings verdicts, elections, moves or repeats.

use wavefront_graph::Kinds;
use wavefront_sim::{Report, Scenario, Simulation, Watch};

const SMALL: &str = "nodes = 60
    zones = 5
    graph = { shape = 'mesh', reactors = 600 }
    traffic = { updates_per_s = 400, batch = 2, writers = 4 }
    clients = { sinks = 0, visits_per_s = 0.0, at_leader = 1.0 }";

/// Runs a scenario that keeps all promises, and in which each of these events is logged at most so often.
fn run(seed: u64, scenario: &str, most: &[(&str, u64)]) -> Report {
    let simulation = Simulation::new(Kinds::standard()).scenario(Scenario::from_toml(scenario).unwrap());
    let report = simulation.run(seed, Watch::default()).unwrap();
    assert_eq!(report.violations, []);
    assert!(report.values_checked > 0);
    for &(event, most) in most {
        assert!(report.counters.get(event) <= most, "{event}: {:?}", report.counters);
    }
    report
}

/// Nearly all work is the cost of each wave, and the cores have room for a few waves a second.
fn shares_few_cores(cores: usize, shards: usize) {
    let scenario = format!(
        "nodes = 200
        zones = 5
        seconds = 12
        graph = {{ shape = 'chain', reactors = 60 }}
        traffic = {{ updates_per_s = 400, batch = 2, writers = 8 }}
        clients = {{ sinks = 0, visits_per_s = 0.0, at_leader = 0.0, delay_ms = 0.5 }}
        machines = {{ cores = 1, packet_us = 100, byte_ns = 20, dial_us = 150, host_cores = {cores} }}
        links = {{ delay_ms = [0.5, 1.4], jitter_ms = 0.3 }}
        settings = {{ ingest_shards = {shards}, relay_from_nodes = 64 }}"
    );
    let repeats = [("block_sent_again", 8), ("parcel_sent_again", 15), ("feed_probed", 200), ("runner_started", 60)];
    run(1, &scenario, &[&[("node_down", 0), ("campaign", 0), ("elected", 0)][..], &repeats].concat());
}

#[test]
fn waves_get_longer_until_a_host_keeps_up() {
    shares_few_cores(1, 0);
}

#[test]
fn so_they_do_with_shards() {
    shares_few_cores(2, 8);
}

/// With this seed the leader's own host does not stall.
#[test]
fn hosts_that_stall_are_not_called_down_while_twins_carry_on() {
    let machines = "machines = { cores = 1, stall_every_s = 40, stall_ms = [700, 1000] }";
    let report = run(1, &format!("{SMALL}\nseconds = 7\n{machines}"), &[("node_down", 0), ("elected", 0)]);
    assert!(report.counters.get("feed_probed") > 0, "no runner has stalled");
}

#[test]
fn a_leader_stays_while_its_majority_is_merely_slow() {
    let followers = Vec::from_iter((1..60).map(|node| format!("n{node}"))).join(",");
    let scenario = format!(
        "{SMALL}
        seconds = 10
        machines = {{ cores = 1, packet_us = 200 }}
        fault = [{{ at = 3, do = 'slow', nodes = '{followers}', by = 80, for = 5 }}]"
    );
    run(1, &scenario, &[("stepped_down", 0), ("elected", 0)]);
}

#[test]
fn two_lost_sites_are_not_taken_for_load() {
    let lose = |zone| format!("{{ at = 3, do = 'power-loss', nodes = 'zone {zone}', for = 3 }}");
    for shards in [0, 4] {
        let faults = format!("fault = [{}, {}]", lose('d'), lose('e'));
        let scenario = format!("{SMALL}\nseconds = 7\nsettings.ingest_shards = {shards}\n{faults}");
        assert_eq!(run(1, &scenario, &[("elected", 0)]).counters.get("node_down"), 24);
    }
}

/// Each zone is a machine. Large states and shards make every node keep fragments for many others.
#[test]
fn a_machine_that_falls_behind_sets_nobody_dialling() {
    let dials = |fault: &str| {
        let scenario = format!(
            "nodes = 120
            zones = 5
            seconds = 10
            fault = [{fault}]
            graph = {{ shape = 'halvard', reactors = 3000 }}
            traffic = {{ updates_per_s = 5000, batch = 20, writers = 40 }}
            clients = {{ sinks = 0, visits_per_s = 0.0, at_leader = 0.0 }}
            machines = {{ cores = 1, packet_us = 60, dial_us = 150 }}
            [settings]
            ingest_shards = 8
            relay_from_nodes = 64
            patient_from_nodes = 0
            large_state_bytes = 500
            history_s = 6"
        );
        let report = run(1, &scenario, &[("elected", 0), ("detour", 40)]);
        (report.counters.get("dialled"), report.counters.get("node_slow"))
    };
    let [(usual, _), (more, slow)] = ["", "{ at = 3, do = 'slow', nodes = 'zone c', by = 200, for = 5 }"].map(dials);
    // Fetches complete the mesh within each zone, which has 1,400 links, and that of the relays.
    assert!(slow >= 20 && more < usual + 2_600, "{usual} and {more} dials, with {slow} slow nodes");
}

#[test]
fn cells_leave_a_machine_whose_nodes_are_slow_in_turn() {
    let slow = |turn: usize| {
        format!("{{ at = {}, do = 'slow', nodes = 'n{}', by = 300, for = 0.6 }}", 2.0 + turn as f64 * 0.7, 2 + 8 * turn)
    };
    let scenario = format!(
        "nodes = 64
        zones = 8
        seconds = 9
        fault = [{}]
        graph = {{ shape = 'halvard', reactors = 2000 }}
        traffic = {{ updates_per_s = 2000, batch = 20, writers = 20 }}
        clients = {{ sinks = 0, visits_per_s = 0.0, at_leader = 0.0 }}
        machines = {{ cores = 1, packet_us = 60 }}
        settings = {{ ingest_shards = 8, relay_from_nodes = 64, patient_from_nodes = 0 }}",
        Vec::from_iter((0..4).map(slow)).join(", ")
    );
    let simulation = Simulation::new(Kinds::standard()).scenario(Scenario::from_toml(&scenario).unwrap());
    let report = simulation.run(1, Watch { until: Some(8.5), ..Watch::default() }).unwrap();
    assert_eq!(report.violations, []);
    assert_eq!(["zone_slow", "elected"].map(|event| report.counters.get(event)), [1, 0], "{:?}", report.counters);
    let on_it = report.statuses[0].nodes.iter().filter(|node| node.zone == "c").flat_map(|node| &node.cells);
    assert_eq!(on_it.count(), 0);
}

/// The hosts have far too few cores for the storm, and writers keep what is refused.
#[test]
fn a_storm_that_is_far_too_large_is_refused_and_sets_off_no_repair() {
    let scenario = "nodes = 120
        zones = 10
        seconds = 24
        graph = { shape = 'mesh', reactors = 1200 }
        traffic = { updates_per_s = 20000, batch = 50, writers = 200, storm = { at = 3, for = 6, times = 25 } }
        clients = { sinks = 0, visits_per_s = 0.0, at_leader = 0.0, pipelined = 1.0 }
        machines = { cores = 1, packet_us = 60, byte_ns = 600, dial_us = 150, host_cores = 24 }
        settings = { relay_from_nodes = 64, patient_from_nodes = 0, ingest_shards = 8 }";
    let simulation = Simulation::new(Kinds::standard()).scenario(Scenario::from_toml(scenario).unwrap());
    let Report { violations, counters, sink_lag_ms_max, .. } = simulation.run(1, Watch::default()).unwrap();
    // A writer can wait over 5 s in it, which docs/known-issues.md lists. Outputs may not be late.
    assert!(violations.iter().all(|it| it.message.starts_with("no write was acknowledged")), "{violations:?}");
    assert!(sink_lag_ms_max < 2_000.0, "{sink_lag_ms_max}");
    assert!(counters.get("refused_at_head") > 0, "{counters:?}");
    assert!(
        counters.get("elected") == 0 && counters.get("detour") < 100 && counters.get("dialled") < 4_000,
        "{counters:?}"
    );
}

/// No node has synced anything lately, as after the hold of an edit.
#[test]
fn disks_that_all_stall_get_no_whole_copies_of_large_blocks() {
    let sent = |faults: &str| {
        let scenario = format!(
            "nodes = 40
            seconds = 3
            graph = {{ shape = 'chain', reactors = 3 }}
            traffic = {{ updates_per_s = 100000, batch = 25000, writers = 1 }}
            clients = {{ sinks = 0, visits_per_s = 0.0, at_leader = 1.0, pipelined = 1.0 }}
            fault = [{faults}]"
        );
        run(0, &scenario, &[]).speed.bytes_sent_per_update
    };
    let (calm, stalled) = (sent(""), sent("{ at = 1, for = 0.9, do = 'disk-stall', nodes = 'all' }"));
    assert!(stalled < 1.5 * calm, "{stalled} bytes for an update, against {calm}");
}
