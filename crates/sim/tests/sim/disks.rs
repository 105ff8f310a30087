//! Small, full and frozen disks, and what the status says of them.

use wavefront_core::Status;
use wavefront_graph::Kinds;
use wavefront_sim::{Report, Scenario, Simulation, Watch};

fn run(scenario: &str, seed: u64, until: Option<f64>) -> Report {
    let simulation = Simulation::new(Kinds::standard()).scenario(Scenario::from_toml(scenario).unwrap());
    let report = simulation.run(seed, Watch { until, ..Watch::default() }).unwrap();
    assert_eq!(report.violations, [], "seed {seed}");
    report
}

#[test]
fn history_makes_room_for_writes_and_spares_a_named_sink_that_keeps_up() {
    let scenario = r#"
        seconds = 30
        traffic = { updates_per_s = 2000, batch = 50 }
        clients = { named = 1, commit_s = 1, rewinding = 1 }
        machines = { disk_kb = [300, 400] }
        fault = [{ at = 15, do = "kill", nodes = "leader", for = 2 }]"#;
    for seed in 0..3 {
        let counters = run(scenario, seed, None).counters;
        assert!(counters.get("segment_deleted") > 100, "{counters:?}");
        assert_eq!(["disk_failed", "disk_enlarged", "sink_history_gone"].map(|name| counters.get(name)), [0; 3]);
    }
}

#[test]
fn a_named_sink_outlasts_disks_that_other_programs_keep_full() {
    let scenario = include_str!("../../../../scenarios/cases/other-programs-fill-every-disk.toml");
    for seed in 0..4 {
        let counters = run(scenario, seed, None).counters;
        assert!(counters.get("reserves_in_use") > 0, "{counters:?}");
        assert_eq!(counters.get("sink_history_gone"), 0);
    }
}

#[test]
fn history_ends_before_its_small_waves_would_make_a_start_slow() {
    let scenario = r#"
        nodes = 1
        seconds = 32
        traffic = { updates_per_s = 1, batch = 1 }
        settings = { history_disk_bytes = 2_097_152, fixed_tick_us = 5000 }"#;
    let Status { saved_wave, history_wave, usage, .. } = run(scenario, 0, Some(31.0)).statuses.swap_remove(0);
    assert!(saved_wave > 5000 && usage.disk_bytes < 1 << 20, "{saved_wave} waves, {usage:?}");
    assert!((2048..=4096 + 10).contains(&(saved_wave - history_wave)), "{history_wave} to {saved_wave}");
}

#[test]
fn a_full_or_frozen_disk_is_no_replica_and_is_not_counted_on() {
    let scenario = r#"
        seconds = 30
        fault = [{ at = 3, do = "disk-full", nodes = "n3", for = 4 }, { at = 3, do = "disk-stall", nodes = "n4", for = 4 }]"#;
    let failing = |status: &Status| -> Vec<String> {
        assert!(status.nodes.iter().all(|node| node.replica != node.disk_failing));
        status.nodes.iter().filter(|node| node.disk_failing).map(|node| node.name.clone()).collect()
    };
    for (until, names, can_lose) in [(5.0, &["n3", "n4"][..], 0), (20.0, &[], 2)] {
        let statuses = run(scenario, 0, Some(until)).statuses;
        assert_eq!(statuses.len(), 5);
        for status in statuses {
            assert_eq!(failing(&status), names);
            assert_eq!(status.can_lose, can_lose);
        }
    }
}

#[test]
fn a_node_that_is_emptied_during_anothers_refill_shares_the_rest_of_it() {
    let stretches = |second: &str| {
        let scenario = format!(
            r#"
            seconds = 32
            graph = {{ reactors = 3 }}
            traffic = {{ updates_per_s = 600000, batch = 4000 }}
            clients = {{ sinks = 0, visits_per_s = 0 }}
            links = {{ mbit_s = 1000, delay_ms = [10.0, 20.0] }}
            fault = [{{ at = 22, do = "wipe", nodes = "n3", for = 0.1 }}, {second}]"#
        );
        run(&scenario, 0, None).counters.get("history_backfilled")
    };
    let (alone, both) = (stretches(""), stretches(r#"{ at = 22, do = "wipe", nodes = "n4", for = 0.5 }"#));
    assert!(alone > 10 && 2 * both < 3 * alone, "{both} stretches for two nodes, and {alone} for one");
}
