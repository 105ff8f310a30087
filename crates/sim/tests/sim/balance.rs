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
