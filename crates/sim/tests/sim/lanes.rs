//! Alarms go through the leader and wait for no shard, and a writer's batches count once as it changes lanes.

use serde_json::{from_value, json};
use std::path::Path;
use wavefront_graph::Kinds;
use wavefront_sim::{Scenario, Simulation, Sweep, Watch};
use wavefront_workload::{Size, Workload, halvard};

/// Every seed from here on lends writers.
pub const WITH_LOANS: u64 = 600_000_000;

fn scenario(name: &str) -> Scenario {
    Scenario::load(&Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios/lanes").join(name)).unwrap()
}

fn simulation(name: &str) -> Simulation {
    Simulation::new(Kinds::standard()).scenario(scenario(name))
}

fn play(name: &str) -> Sweep {
    simulation(name).check(0..1)
}

fn times(sweep: &Sweep, event: &str) -> u64 {
    sweep.reached.get(event).map_or(0, |it| it.times)
}

#[test]
fn meters_that_send_nothing_wake_no_shard() {
    assert_eq!(times(&play("alarms-behind-shards.toml"), "writer_lent"), 0);
}

#[test]
fn writers_of_bulk_are_lent_and_come_back() {
    let sweep = play("alarms-beside-bulk.toml");
    let [lent, returned] = ["writer_lent", "writer_returned"].map(|event| times(&sweep, event));
    assert!(lent >= 4 && returned == lent, "{lent} and {returned}");
}

#[test]
fn alarms_wait_under_a_second_while_machines_are_lost_beside_a_load() {
    let Workload { mut graph, mut storm, .. } = halvard(Size::default());
    graph.keys.insert("meter".into(), from_value(json!({"expected": 4_000_000, "retain_days": 3})).unwrap());
    let sources = [json!({"name": "tariff"}), json!({"name": "dial", "per": "meter"})];
    graph.sources.extend(sources.map(|it| from_value(it).unwrap()));
    // One cheap reactor stands for the bills, and `key_us` gives it their cost.
    let cost = json!({"name": "cost", "kind": "sum", "per": "meter", "inputs": ["dial", "tariff"]});
    let all = json!({"name": "all/cost", "kind": "group_sum", "inputs": ["cost"]});
    graph.reactors.extend([cost, all].map(|it| from_value(it).unwrap()));
    // So that none of the storm's writers runs out of room for batches in flight.
    storm.streams[0].gateways = 400;
    storm.streams[1].phases[0].rate = 100.0;
    storm.streams.extend((0..16).map(|loader| {
        let phases = json!([{"seconds": 2.0 + f64::from(loader) / 30.0, "rate": 0}, {"seconds": 20, "rate": 3750}]);
        // The oracle is slow with many keys.
        let (keys, values) = (10_000, [0, 1_000_000_000]);
        from_value(json!({"sources": "dial", "keys": keys, "values": values, "batch": 2000, "phases": phases})).unwrap()
    }));
    let sweep = simulation("alarms-beside-churn.toml").graph(graph).traffic(storm).check(1..2);
    assert!(times(&sweep, "writer_lent") > 0 && times(&sweep, "elected") == 1, "{:?}", sweep.reached);
}

#[test]
fn where_many_cells_feed_many_no_node_has_a_packet_for_each_in_each_wave() {
    let report = simulation("many-cells-feed-many.toml").run(1, Watch::default()).unwrap();
    let (speed, missed) = (&report.speed, report.counters.get("frames_missed"));
    assert_eq!(report.violations, []);
    // Without strides they are 34 and 2,490. With two relays for each site too, they are 71 and 1,020.
    let (most, all) = (speed.packets_sent_per_wave, speed.work.packets_per_wave);
    assert!(most < 40.0 && all < 1500.0 && missed == 0, "{most} and {all} packets a wave, {missed} frames missed");
}

#[test]
fn a_shard_with_too_much_hands_writers_to_another() {
    let sweep = play("a-load-grows.toml");
    assert!(times(&sweep, "writer_returned") > 0 && times(&sweep, "awake_shards_changed") >= 2, "{:?}", sweep.reached);
}

#[test]
fn a_leader_on_a_slow_link_lends_small_writers_too() {
    let report = simulation("the-leaders-link-is-full.toml").run(0, Watch::default()).unwrap();
    assert_eq!(report.violations, []);
    assert!(report.counters.get("writer_lent") > 0 && report.counters.get("batch_shed_by_full_writer") == 0);
    assert!(report.speed.latency_ms[2] < 1000.0, "{:?}", report.speed);
}

#[test]
fn a_sudden_storm_costs_no_election_and_no_write_waits_for_long() {
    for seed in 0..3 {
        let report = simulation("sudden-storm.toml").run(seed, Watch::default()).unwrap();
        assert_eq!((&report.violations[..], report.counters.get("elected")), (&[][..], 0), "seed {seed}");
        assert!(report.speed.latency_ms[2] < 2000.0, "seed {seed}: {:?}", report.speed);
    }
}

#[test]
fn four_times_that_storm_is_refused_and_three_quarters_of_its_rate_are_served() {
    let run = |seed, until| {
        let report = simulation("sudden-overload.toml").run(seed, Watch { until, ..Watch::default() }).unwrap();
        assert_eq!((&report.violations[..], report.counters.get("elected")), (&[][..], 0), "seed {seed}");
        assert!(report.counters.get("write_refused_as_overload") > 0);
        report.updates_saved
    };
    let served = run(0, Some(7.0)) - run(0, Some(5.0));
    assert!(served >= 2 * 90_000, "{served}");
    // Its writers must also come back.
    run(1, None);
}

#[test]
fn lent_writers_that_overload_a_cell_are_refused_before_outputs_are_late() {
    let sweep = simulation("lent-writers-overload-a-cell.toml").check(0..2);
    assert!(times(&sweep, "writer_lent") > 0 && times(&sweep, "write_refused_as_overload") > 0, "{:?}", sweep.reached);
}

#[test]
fn a_storm_at_many_gateways_is_lent_without_passing_through_the_leader() {
    let sweep = play("a-storm-begins-at-many-gateways.toml");
    // Without the gateways' shares, the leader sends 3,291 of the 4,004 batches back.
    let [lent, moved] = ["writer_lent", "batch_moved_from_leader"].map(|event| times(&sweep, event));
    assert!(lent >= 120 && moved < 600, "{lent} writers were lent, and {moved} batches moved");
}

#[test]
fn a_primary_among_very_many_refuses_nothing_for_the_time_that_any_blob_takes() {
    let sweep = play("slow-saves-are-no-queue.toml");
    assert_eq!(["write_refused_as_overload", "batch_shed_by_full_writer"].map(|event| times(&sweep, event)), [0; 2]);
}

#[test]
fn lent_writers_outlast_the_raise() {
    let sweep = play("raise-with-shards.toml");
    for event in ["rules_raised", "struck_on_writer_lent", "writer_returned"] {
        assert!(times(&sweep, event) > 0, "{event}");
    }
}

#[test]
fn writers_change_lanes_under_drawn_faults() {
    let sweep = Simulation::new(Kinds::standard()).check(WITH_LOANS..WITH_LOANS + 12);
    for event in ["writer_returned", "batch_moved_from_leader", "batch_moved_from_shard", "old_batch_resent"] {
        assert!(times(&sweep, event) > 0, "no seed reached {event}");
    }
}
