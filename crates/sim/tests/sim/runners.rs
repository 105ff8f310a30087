//! Cells stay with the runners that they have.

use wavefront_core::Status;
use wavefront_graph::Kinds;
use wavefront_sim::{Scenario, Simulation, Watch};

#[test]
fn a_new_leader_drops_no_live_runner() {
    let scenario = "seconds = 6
        traffic = { updates_per_s = 200 }
        links = { delay_ms = [20.0, 20.0] }
        fault = [{ at = 3, do = 'pause', nodes = 'n1,n2', for = 0.11, every = 0.12 }, { at = 3.4, do = 'kill', nodes = 'n0' }]";
    let simulation = Simulation::new(Kinds::standard()).scenario(Scenario::from_toml(scenario).unwrap());
    let leaders_status = |ms: u32| {
        let report = simulation.run(0, Watch { until: Some(f64::from(ms) / 1e3), ..Watch::default() }).unwrap();
        report.statuses.into_iter().find(|status: &Status| status.leader.as_ref() == Some(&status.name))
    };
    let (before, after) =
        (leaders_status(3_390).unwrap(), (3_500..5_000).step_by(20).find_map(leaders_status).unwrap());
    for (before, after) in before.nodes.iter().zip(&after.nodes).filter(|(node, _)| node.name != "n0") {
        assert!(!before.cells.is_empty() && before.cells.iter().all(|cell| after.cells.contains(cell)), "{after:?}");
    }
}
