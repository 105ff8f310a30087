//! What a change of the leader costs clients, in five sites with round trips of up to 100 ms.

use wavefront_graph::Kinds;
use wavefront_sim::{Report, Scenario, Simulation, Watch};

fn runs(fault: &str) -> impl Iterator<Item = Report> {
    let scenario = format!(
        "nodes = 40
        zones = 5
        seconds = 5
        fault = [{{ at = 3, {fault} }}]
        traffic = {{ updates_per_s = 20000, batch = 50 }}
        clients = {{ sinks = 0, visits_per_s = 0.0, pipelined = 1.0, at_leader = 1.0 }}
        links = {{ tcp_start = true, zone_round_trips_ms = [[10, 30, 60, 100], [20, 50, 90], [40, 70], [30]] }}"
    );
    let simulation = Simulation::new(Kinds::standard()).scenario(Scenario::from_toml(&scenario).unwrap());
    (0..2).map(move |seed| simulation.run(seed, Watch::default()).unwrap())
}

fn assert_fails_over(fault: &str, event: &str) {
    for Report { violations, counters, .. } in runs(fault) {
        assert_eq!(violations, []);
        let names = ["elected", "failover", "write_refused_as_overload", "node_down"];
        assert_eq!(names.map(|name| counters.get(name)), [1, 1, 0, 0], "{counters:?}");
        assert!(counters.get(event) > 0 && (event != "handing_over" || counters.get("leader_silent") == 0));
    }
}

/// The checkpoint is old, and no keeper is left that has the log since.
#[test]
fn a_long_log_is_fetched_from_a_few_nodes_and_not_with_every_promise() {
    assert_gathers(include_str!("../../../../scenarios/cases/long-log-without-keepers.toml"));
}

#[test]
fn so_it_is_by_a_candidate_that_was_cut_off() {
    assert_gathers(include_str!("../../../../scenarios/cases/a-cut-off-node-wins.toml"));
}

fn assert_gathers(scenario: &str) {
    let simulation = Simulation::new(Kinds::standard()).scenario(Scenario::from_toml(scenario).unwrap());
    let Report { violations, counters, .. } = simulation.run(0, Watch::default()).unwrap();
    assert_eq!(violations, []);
    assert!(counters.get("log_gathered") > 0 && counters.get("elected") == 1, "{counters:?}");
}

#[test]
fn a_destroyed_leader_costs_no_write_and_no_other_node() {
    assert_fails_over("do = 'destroy', nodes = 'leader'", "leader_missed");
}

#[test]
fn a_leader_that_is_stopped_hands_over() {
    assert_fails_over("do = 'stop', nodes = 'leader'", "handing_over");
}

/// The leader is gone before its heir has synced the new term, and so before the heir asks for promises.
#[test]
fn nobody_bids_against_an_heir_that_is_slow_to_sync() {
    let scenario = "nodes = 3
        seconds = 4
        fault = [{ at = 3, do = 'stop', nodes = 'leader' }]
        traffic = { updates_per_s = 2000, batch = 1 }
        machines = { sync_ms = [40.0, 60.0] }";
    let simulation = Simulation::new(Kinds::standard()).scenario(Scenario::from_toml(scenario).unwrap());
    for seed in 0..6 {
        let Report { violations, counters, .. } = simulation.run(seed, Watch::default()).unwrap();
        assert_eq!(violations, []);
        assert_eq!(["handing_over", "pledged", "elected"].map(|name| counters.get(name)), [1; 3], "seed {seed}");
    }
}

#[test]
fn a_leader_outlasts_a_pause_that_its_keepers_notice() {
    for Report { violations, counters, .. } in runs("do = 'pause', nodes = 'leader', for = 0.25") {
        assert_eq!(violations, []);
        assert!(counters.get("leader_missed") > 0 && counters.get("campaign") == 0, "{counters:?}");
    }
}

/// Just large enough for a warm heir, and for the shorter patience.
fn run_large(seconds: u32, faults: &str, stalls: &str, until: Option<f64>) -> Report {
    let scenario = format!(
        "nodes = 64
        zones = 5
        seconds = {seconds}
        fault = [{faults}]
        graph = {{ shape = 'halvard', reactors = 600 }}
        traffic = {{ updates_per_s = 40000, batch = 50 }}
        clients = {{ sinks = 0, visits_per_s = 0.0, pipelined = 1.0, at_leader = 1.0, delay_ms = 1.3 }}
        machines = {{ cores = 1, packet_us = 80, byte_ns = 20 {stalls} }}
        settings = {{ relay_from_nodes = 64, history_s = 4 }}
        [links]
        delay_ms = [1.2, 1.4]
        tcp_start = true
        zone_round_trips_ms = [[10, 30, 60, 100], [20, 50, 90], [40, 70], [30]]"
    );
    let simulation = Simulation::new(Kinds::standard()).scenario(Scenario::from_toml(&scenario).unwrap());
    let report = simulation.run(1, Watch { until, ..Watch::default() }).unwrap();
    assert_eq!(report.violations, []);
    report
}

#[test]
fn hosts_that_stall_for_60_ms_depose_nobody_and_nor_does_a_pause_of_twice_that() {
    let pause = "{ at = 3, do = 'pause', nodes = 'leader', for = 0.12 }";
    let report = run_large(7, pause, ", stall_every_s = 1, stall_ms = [60, 60]", None);
    assert_eq!(["campaign", "elected"].map(|name| report.counters.get(name)), [0, 0]);
}

#[test]
fn a_busy_leader_stays_while_its_machine_answers_but_a_stuck_one_does_not() {
    let run = |seconds| {
        let pause = format!("{{ at = 3, do = 'pause', nodes = 'leader', for = {seconds} }}");
        let report = run_large(6, &pause, ", stall_every_s = 1, stall_ms = [60, 60]", None);
        ["leader_silent", "elected"].map(|name| report.counters.get(name).min(1))
    };
    assert_eq!([0.3, 0.6, 1.2].map(run), [[0, 0], [0, 0], [1, 1]]);
}

#[test]
fn nodes_that_come_back_from_a_cut_do_not_depose_a_busy_leader() {
    let faults = "{ at = 2, do = 'partition', nodes = 'zone e', for = 3 },
        { at = 4.8, do = 'pause', nodes = 'leader', for = 0.6 }";
    assert_eq!(run_large(7, faults, "", None).counters.get("elected"), 0);
}

#[test]
fn an_heir_warms_its_links_before_it_takes_over() {
    let report = run_large(5, "{ at = 4, do = 'stop', nodes = 'leader' }", "", None);
    assert_eq!(["links_warmed", "campaign", "elected"].map(|name| report.counters.get(name)), [1; 3]);
    assert!(report.speed.latency_ms[1] < 200.0, "{:?}", report.speed);
}

#[test]
fn the_lead_stays_in_the_two_sites_that_are_nearest_to_each_other() {
    let destroy = |at| format!("{{ at = {at}, do = 'destroy', nodes = 'leader' }}");
    let report = run_large(8, &format!("{}, {}", destroy(2), destroy(6)), "", Some(7.0));
    let status = &report.statuses[0];
    let leader = status.nodes.iter().find(|node| Some(&node.name) == status.leader.as_ref()).unwrap();
    assert_eq!((&leader.zone[..], report.counters.get("elected")), ("a", 2));
}
