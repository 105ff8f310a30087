//! In a large cluster, bulk work keeps off the nodes and the syncs that alarms wait for.

use serde::{Deserialize, Serialize};
use serde_json::json;
use std::path::Path;
use wavefront_graph::{Kinds, Level, Reactor, Result, View, Wave};
use wavefront_sim::{Report, Scenario, Simulation, Watch};

fn scenario(name: &str) -> Scenario {
    Scenario::load(&Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios").join(name)).unwrap()
}

fn run(until: Option<f64>, adapt: impl FnOnce(&mut Scenario)) -> Report {
    let mut scenario = scenario("apart/live-nodes.toml");
    adapt(&mut scenario);
    let watch = Watch { until, ..Watch::default() };
    let report = Simulation::new(Kinds::standard()).scenario(scenario).run(1, watch).unwrap();
    assert_eq!(report.violations, []);
    report
}

fn on_and_off(shards: Option<usize>) -> [Report; 2] {
    [64, 65].map(|from| {
        run(None, |Scenario { settings, .. }| (settings.live_path_from_nodes, settings.ingest_shards) = (from, shards))
    })
}

#[test]
fn waves_between_far_sites_are_short() {
    let [on, off] = on_and_off(None).map(|report| report.speed.first_writer_ms[0]);
    assert!(on < 50.0 && on < off - 5.0, "{on} and {off} ms at the median");
}

#[test]
fn an_alarm_has_two_near_nodes_to_itself_and_keepers_run_nothing() {
    // Before it comes the home of the tariff, which rests on no keys either.
    const ALARM: u32 = 1;
    let report = run(Some(2.0), |_| {});
    let nodes = &report.statuses[0].nodes;
    let runners = nodes.iter().filter(|node| node.cells.contains(&ALARM));
    let mut runners = Vec::from_iter(runners.map(|node| (&node.zone[..], &node.cells[..])));
    runners.sort_unstable();
    assert_eq!(runners, [("a", &[0, ALARM][..]), ("b", &[0, ALARM])]);
    assert!(nodes.iter().all(|node| !node.keeper || node.cells.is_empty()));
}

/// Takes 2 ms in each wave.
#[derive(Default, Serialize, Deserialize)]
struct Weighs;

impl Reactor for Weighs {
    type Inputs = Level<i64>;
    type Output = i64;
    type Params = ();

    fn cost_ns(_: &(), _: usize) -> u64 {
        2_000_000
    }

    fn react(&mut self, input: View<Self::Inputs>, _: &mut Wave) -> Result<i64> {
        input.value()
    }
}

/// Three nodes would hold so few reactors, and their declared costs call for eight at the usual gap between waves.
#[test]
fn costly_alarms_of_a_users_kind_get_more_nodes_as_they_are_measured() {
    let alarm = |number| json!({"name": format!("alarm/{number}"), "kind": "weighs", "inputs": ["line"]});
    let graph = json!({"sources": [{"name": "line"}], "reactors": Vec::from_iter((0..8).map(alarm))});
    let stream = json!({"sources": "line", "values": [1, 1000], "batch": 1, "phases": [{"seconds": 6, "rate": 400}]});
    let traffic = json!({"sinks": ["alarm/*"], "streams": [stream]});
    let scenario = Scenario { seconds: 6.0, ..scenario("apart/live-nodes.toml") };
    let simulation = Simulation::new(Kinds::standard().kind::<Weighs>("weighs")).scenario(scenario);
    let simulation =
        simulation.graph(serde_json::from_value(graph).unwrap()).traffic(serde_json::from_value(traffic).unwrap());
    let [first, later] = [1.5, 6.0].map(|until| {
        let report = simulation.run(1, Watch { until: Some(until), ..Watch::default() }).unwrap();
        assert_eq!(report.violations, []);
        report.statuses[0].nodes.iter().filter(|node| !node.cells.is_empty()).count()
    });
    assert!(first >= 8 && (first + 4..=24).contains(&later), "{first} and then {later}");
}

#[test]
fn no_write_waits_600_ms_when_the_leader_is_lost_in_the_storm() {
    Simulation::new(Kinds::standard()).scenario(scenario("cases/leader-lost-in-the-storm.toml")).check(1..2);
}

#[test]
fn blobs_share_the_sync_of_the_next_block() {
    let [on, off] = on_and_off(Some(4)).map(|report| report.speed.work.syncs_per_wave / report.nodes as f64);
    assert!(on < 1.2 && off > 1.5, "{on} and {off} for each node and wave");
}

/// One at a time, the states take 1.3 s, and an edit waits for three checkpoints.
#[test]
fn an_edit_waits_for_no_turns_of_a_checkpoint() {
    let scenario = "nodes = 40
        zones = 5
        seconds = 5
        graph = { shape = 'halvard', reactors = 1800, changes = [{ at = 3.0 }] }
        traffic = { updates_per_s = 1000, batch = 50 }
        clients = { sinks = 0, visits_per_s = 0.0 }
        links.zone_round_trips_ms = [[10, 30, 60, 100], [20, 50, 90], [40, 70], [30]]
        settings = { blob_bytes = 1024, large_state_bytes = 0, history_s = 4, nodes_per_checkpoint_turn = 40 }";
    let simulation = Simulation::new(Kinds::standard()).scenario(Scenario::from_toml(scenario).unwrap());
    let report = simulation.run(1, Watch { until: Some(4.2), ..Watch::default() }).unwrap();
    assert_eq!((&report.violations[..], report.counters.get("graph_changed")), (&[][..], 1));
}

#[test]
fn a_tariff_that_stands_still_costs_the_meters_no_packet_in_each_wave() {
    let graph = json!({
        "keys": {"meter": {"expected": 100_000, "retain_days": 3}},
        "sources": [{"name": "line"}, {"name": "tariff"}, {"name": "use", "per": "meter"}],
        "reactors": [
            {"name": "alarm", "kind": "sum", "inputs": ["line"]},
            {"name": "price", "kind": "sum", "inputs": ["tariff"]},
            {"name": "cost", "kind": "sum", "per": "meter", "inputs": ["use", "price"]},
        ],
    });
    let stream = json!({"sources": "line", "values": [1, 1000], "batch": 1, "phases": [{"seconds": 6, "rate": 400}]});
    let traffic = json!({"sinks": ["alarm"], "streams": [stream]});
    let simulation = Simulation::new(Kinds::standard()).scenario(scenario("lanes/many-cells-feed-many.toml"));
    let simulation = simulation.graph(serde_json::from_value(graph).unwrap());
    let watch = Watch { until: Some(4.0), ..Watch::default() };
    let report = simulation.traffic(serde_json::from_value(traffic).unwrap()).run(1, watch).unwrap();
    assert_eq!(report.violations, []);
    // The log needs two. With the tariff's empty frames in each wave they are 4.6.
    let each = report.speed.work.packets_per_wave / report.nodes as f64;
    assert!(each < 3.3, "{each} packets for each node and wave");
}

#[test]
fn frames_between_keyed_cells_share_their_packets_and_acknowledgements() {
    let simulation = Simulation::new(Kinds::standard()).scenario(scenario("lanes/many-cells-feed-many.toml"));
    let report = simulation.run(1, Watch { until: Some(3.0), ..Watch::default() }).unwrap();
    assert_eq!((&report.violations[..], report.counters.get("frames_missed")), (&[][..], 0));
    // With a relay for each sender, and an acknowledgement for each packet, they are 9.3.
    let each = report.speed.work.packets_per_wave / report.nodes as f64;
    assert!(each < 5.0, "{each} packets for each node and wave");
}
