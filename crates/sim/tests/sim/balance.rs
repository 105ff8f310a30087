//! Cells move by what they are measured to cost.

use serde::{Deserialize, Serialize};
use serde_json::json;
use std::collections::BTreeSet;
use wavefront_core::{Genesis, NodeStatus};
use wavefront_graph::{Graph, GraphSpec, Input, Kinds, Reactor, Result, Value, View, Wave};
use wavefront_sim::{Scenario, Simulation, Watch};

const NODES: usize = 4;
const CHAINS: usize = 32;

#[derive(Default, Serialize, Deserialize)]
struct Heavy;

impl Reactor for Heavy {
    type Inputs = Input<i64>;
    type Output = i64;
    type Params = ();

    fn react(&mut self, input: View<Self::Inputs>, _: &mut Wave) -> Result<i64> {
        input.value()
    }

    fn cost_ns(_: &(), _: usize) -> u64 {
        1_000_000
    }
}

fn kinds() -> Kinds {
    Kinds::standard().kind::<Heavy>("heavy")
}

/// Chains that look alike. A heavy reactor runs only when its meter's value changes.
fn graph() -> GraphSpec {
    let sources: Vec<_> = (0..CHAINS).map(|chain| json!({"name": format!("meter/{chain}")})).collect();
    let chain = |chain| {
        [
            json!({"name": format!("gate/{chain}"), "kind": "sum", "inputs": [format!("meter/{chain}")]}),
            json!({"name": format!("heavy/{chain}"), "kind": "heavy", "inputs": [format!("gate/{chain}")]}),
        ]
    };
    let reactors: Vec<_> = (0..CHAINS).flat_map(chain).collect();
    GraphSpec::from_json(&json!({"sources": sources, "reactors": reactors}).to_string()).unwrap()
}

fn nodes_at(second: f64, busy_meters: BTreeSet<String>) -> Vec<NodeStatus> {
    let scenario = Scenario::from_toml("seconds = 20\nsettings.runners = 1").unwrap();
    let reading = move |meter: &str, number| Some(Value::Int(if busy_meters.contains(meter) { number } else { 0 }));
    let simulation = Simulation::new(kinds()).graph(graph()).scenario(scenario).nodes(NODES).readings(reading);
    let mut report = simulation.run(1, Watch { until: Some(second), ..Watch::default() }).unwrap();
    assert_eq!(report.violations, []);
    report.statuses.swap_remove(0).nodes
}

#[test]
fn busy_cells_that_start_on_one_node_spread_out() {
    let program = Genesis::new(Graph::new(&graph(), &kinds()).unwrap(), NODES).unwrap().program().clone();
    let cell_of = |chain| program.cell_of(program.graph().find(&format!("heavy/{chain}")).unwrap());
    let fullest = nodes_at(15.0, BTreeSet::new()).into_iter().max_by_key(|node| node.cells.len()).unwrap();
    let busy_chains = || (0..CHAINS).filter(|&chain| fullest.cells.contains(&cell_of(chain)));
    let busy_cells: BTreeSet<u32> = busy_chains().map(cell_of).collect();
    assert!(busy_cells.len() >= 2, "{busy_cells:?}");

    for node in nodes_at(15.0, busy_chains().map(|chain| format!("meter/{chain}")).collect()) {
        let share = node.cells.iter().filter(|cell| busy_cells.contains(cell)).count();
        assert!(share <= busy_cells.len().div_ceil(NODES), "{} has {share} of the cells {busy_cells:?}", node.name);
    }
}

#[test]
fn after_a_restart_of_all_large_cells_go_back_to_their_nodes_even_if_those_are_late() {
    let sources = Vec::from_iter((0..10).map(|it| json!({"name": format!("keys/{it}"), "merge": "sum_by_key"})));
    let sum = |it| json!({"name": format!("sum/{it}"), "kind": "sum", "inputs": [format!("keys/{it}")]});
    let graph = json!({"sources": sources, "reactors": Vec::from_iter((0..10).map(sum))}).to_string();
    for action in ["kill", "power-loss"] {
        let scenario = format!(
            r#"nodes = 5
            traffic = {{ updates_per_s = 2000, batch = 200, keys = 1000000000000 }}
            clients = {{ sinks = 0, visits_per_s = 0 }}
            settings = {{ blob_bytes = 4096 }}
            fault = [{{ at = 15, do = "{action}", nodes = "n3,n4", for = 4 }}, {{ at = 15, do = "kill", nodes = "n0,n1,n2", for = 1 }}]"#
        );
        let simulation = Simulation::new(Kinds::standard()).graph(GraphSpec::from_json(&graph).unwrap());
        let simulation = simulation.scenario(Scenario::from_toml(&scenario).unwrap());
        let [before, early, after] = [14.9, 18.9, 22.0].map(|until| {
            let mut report = simulation.run(1, Watch { until: Some(until), ..Watch::default() }).unwrap();
            assert_eq!(report.violations, []);
            let nodes = report.statuses.swap_remove(0).nodes.into_iter();
            Vec::from_iter(nodes.map(|node| BTreeSet::from_iter(node.cells)))
        });
        // A cell whose nodes are both late has to run on another.
        let homeless = before[3].intersection(&before[4]).count();
        let strangers = |now: &[BTreeSet<u32>]| {
            now.iter().zip(&before).map(|(now, was)| now.difference(was).count()).sum::<usize>()
        };
        assert!(before.iter().all(|cells| cells.len() >= 3) && homeless < before[3].len(), "{before:?}");
        assert!(strangers(&early) <= homeless && strangers(&after) <= homeless, "{before:?}, {early:?}, {after:?}");
        assert_eq!(after.iter().flatten().count(), before.iter().flatten().count());
    }
}
