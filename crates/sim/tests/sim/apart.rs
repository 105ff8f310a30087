//! Slow work makes only its own results late. The scenarios' bounds say how soon the first writer's results must come.

use serde::{Deserialize, Serialize};
use serde_json::json;
use std::path::Path;
use wavefront_graph::{GraphSpec, Kinds, Level, Reactor, Result, View, Wave};
use wavefront_sim::{Scenario, Simulation, Sweep};

fn scenario(name: &str) -> Scenario {
    Scenario::load(&Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios/apart").join(name)).unwrap()
}

/// No cell's work may be taken for a fault.
fn play(name: &str) -> Sweep {
    let scenario = scenario(name);
    let (faults, seed) = (scenario.faults.len(), scenario.seed.unwrap_or(0));
    let sweep = Simulation::new(Kinds::standard()).scenario(scenario).check(seed..seed + 1);
    for event in ["node_slow", "checkpoint_abandoned", "stepped_down"] {
        assert!(faults > 0 || !sweep.reached.contains_key(event), "{event}");
    }
    sweep
}

#[test]
fn an_alarm_notices_neither_a_load_nor_a_repricing_on_one_core() {
    play("one-core.toml");
    play("one-node.toml");
}

#[test]
fn nor_does_it_while_a_node_fails() {
    play("follower-destroyed.toml");
    play("leader-destroyed.toml");
}

#[test]
fn nor_with_ingest_shards() {
    play("shards.toml");
}

#[test]
fn a_flood_is_refused_before_any_receipt_is_late_and_small_batches_get_through() {
    assert!(play("flood.toml").reached.contains_key("write_refused_as_overload"));
}

#[test]
fn so_is_a_flood_of_small_batches_for_a_costly_reactor() {
    for name in ["small-flood.toml", "small-flood-with-shards.toml", "alarm-beside-small-flood.toml"] {
        assert!(play(name).reached.contains_key("write_refused_as_overload"), "{name}");
    }
}

#[test]
fn a_cheap_source_earns_no_credit_for_a_costly_one() {
    play("hot-source.toml");
}

#[test]
fn a_model_that_is_too_frequent_takes_fewer_and_longer_steps() {
    play("too-frequent-steps.toml");
}

#[test]
fn no_node_is_starved_by_very_slow_disks() {
    play("very-slow-disks.toml");
}

#[test]
fn no_writer_is_starved_by_overloaded_shards() {
    play("overload-starves-a-writer.toml");
}

/// Takes 200 ms for each wave in which it runs.
#[derive(Default, Serialize, Deserialize)]
struct Ponders;

impl Reactor for Ponders {
    type Inputs = Level<i64>;
    type Output = i64;
    type Params = ();

    fn cost_ns(_: &(), _: usize) -> u64 {
        200_000_000
    }

    fn react(&mut self, input: View<Self::Inputs>, _: &mut Wave) -> Result<i64> {
        input.value()
    }
}

#[test]
fn a_slow_reactor_gets_long_waves_of_its_own() {
    let graph: GraphSpec = serde_json::from_value(json!({
        "sources": [{"name": "line"}, {"name": "forecast"}],
        "reactors": [
            {"name": "alarm", "kind": "sum", "inputs": ["line"]},
            {"name": "plan", "kind": "ponders", "inputs": ["forecast"]},
        ],
    }))
    .unwrap();
    let stream =
        |source| json!({"sources": source, "values": [1, 1000], "batch": 1, "phases": [{"seconds": 9, "rate": 40}]});
    // The second sink holds the slow reactor to the 2 s.
    for (sink, bounds) in [("alarm", [10, 25]), ("plan", [2000, 2000])] {
        let traffic = json!({"sinks": [sink], "streams": [stream("line"), stream("forecast")]});
        let mut scenario = scenario("one-core.toml");
        scenario.bounds.first_writer_ms = Some(bounds);
        let simulation = Simulation::new(Kinds::standard().kind::<Ponders>("ponders")).scenario(scenario);
        simulation.graph(graph.clone()).traffic(serde_json::from_value(traffic).unwrap()).check(0..2);
    }
}
