//! What a large state takes on each disk while nodes are away or return.

use wavefront_graph::{GraphSpec, Kinds};
use wavefront_sim::{Report, Scenario, Simulation, Watch};

/// It has about 1.6 MB from 11 s on, and hardly changes after that.
fn simulation(nodes: usize, more: &str) -> Simulation {
    let graph = r#"{"sources": [{"name": "a", "merge": "sum_by_key"}, {"name": "b", "merge": "sum_by_key"}],
                    "reactors": [{"name": "sum", "kind": "sum", "inputs": ["a", "b"]}]}"#;
    let scenario = format!(
        "nodes = {nodes}
        traffic = {{ updates_per_s = 200, batch = 200, keys = 1000000000000, storm = {{ at = 1, for = 10, times = 80 }} }}
        clients = {{ sinks = 0, visits_per_s = 0 }}
        {more}"
    );
    let simulation = Simulation::new(Kinds::standard()).graph(GraphSpec::from_json(graph).unwrap());
    simulation.scenario(Scenario::from_toml(&scenario).unwrap())
}

fn run(nodes: usize, more: &str, until: Option<f64>) -> Report {
    let report = simulation(nodes, more).run(0, Watch { until, ..Watch::default() }).unwrap();
    assert_eq!(report.violations, [], "{more}");
    report
}

#[test]
fn checkpoints_that_are_cut_short_do_not_fill_the_disks() {
    let kill = |at| {
        format!(r#"{{ at = {at}, on = "checkpoint_started", after = 0.12, do = "kill", nodes = "all", for = 0.1 }}"#)
    };
    let more = format!(
        r#"machines = {{ disk_kb = [5400, 5400], fixed_disks = true, disk_mb_s = 10 }}
        settings = {{ blob_bytes = 100000 }}
        fault = [{{ at = 22, do = "power-loss", nodes = "follower", for = 0.1 }}, {}]"#,
        [22.0, 22.35, 22.7, 23.05, 23.4].map(kill).join(", ")
    );
    simulation(3, &more).check(0..12);
}

/// Of the nine, the leader is among them. A new one renews a small state, since it cannot know how full the disks are.
#[test]
fn a_minority_that_returns_costs_each_disk_one_share_of_the_state_at_most() {
    for (nodes, shares, fault) in [(15, 4, "power-loss"), (9, 2, "power-loss"), (15, 4, "old-copy")] {
        let more = format!(r#"fault = [{{ at = 23, do = "{fault}", nodes = "n1", count = "minority", for = 0.1 }}]"#);
        let [before, after] = [22.9, 29.0].map(|until| run(nodes, &more, Some(until)).statuses);
        assert!(after.iter().all(|status| status.can_lose == nodes / 2));
        let state: u64 = 1_700_000;
        let mut grown: Vec<_> =
            before.iter().zip(&after).map(|(a, b)| b.usage.disk_bytes.saturating_sub(a.usage.disk_bytes)).collect();
        grown.sort_unstable();
        let most = grown[nodes / 2];
        let expected = if nodes == 9 { state / shares / 2..state / shares * 3 / 2 } else { 0..state / shares / 2 };
        assert!(expected.contains(&most), "{grown:?} on {nodes} after {fault}");
    }
}

#[test]
fn history_that_is_being_cut_again_outlasts_a_minority() {
    misses_no_history(include_str!("../../../../scenarios/cases/recut-history-beside-a-lost-minority.toml"));
}

#[test]
fn so_does_history_whose_new_cut_is_interrupted() {
    misses_no_history(include_str!("../../../../scenarios/cases/recut-history-is-interrupted.toml"));
}

fn misses_no_history(scenario: &str) {
    let simulation = Simulation::new(Kinds::standard()).scenario(Scenario::from_toml(scenario).unwrap());
    for seed in 1..5 {
        let report = simulation.run(seed, Watch { until: Some(29.0), ..Watch::default() }).unwrap();
        assert_eq!(report.violations, []);
        assert!(report.counters.get("segment_outdated") > 0);
        assert_eq!(report.counters.get("history_missing"), 0, "seed {seed}");
    }
}

#[test]
fn the_status_tells_when_a_growing_state_will_stop_writes() {
    let graph = r#"{"sources": [{"name": "a", "merge": "sum_by_key"}], "reactors": [{"name": "sum", "kind": "sum", "inputs": ["a"]}]}"#;
    let status_at = |until| {
        let scenario = "nodes = 3
            seconds = 400
            traffic = { updates_per_s = 200, batch = 200, keys = 1000000000000 }
            clients = { sinks = 0, visits_per_s = 0 }
            machines = { disk_kb = [1500, 1500], fixed_disks = true }";
        let simulation = Simulation::new(Kinds::standard()).graph(GraphSpec::from_json(graph).unwrap());
        let simulation = simulation.scenario(Scenario::from_toml(scenario).unwrap());
        let mut report = simulation.run(0, Watch { until: Some(until), ..Watch::default() }).unwrap();
        assert_eq!(report.violations, []);
        (report.statuses.swap_remove(0).days_until_full, report.counters.get("disk_outgrown"))
    };
    assert_eq!(status_at(20.0), (None, 0));
    // It counts whole minutes.
    let least_s = 100.0 + status_at(100.0).0.unwrap() * 86_400.0;
    assert!(least_s > 150.0 && status_at(least_s - 60.0).1 == 0 && status_at(least_s + 60.0).1 > 0, "{least_s} s");
}
