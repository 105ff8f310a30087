//! In a large cluster, bulk work keeps off the nodes and the syncs that alarms wait for.

use std::path::Path;
use wavefront_graph::Kinds;
use wavefront_sim::{Report, Scenario, Simulation, Watch};

fn run(until: Option<f64>, adapt: impl FnOnce(&mut Scenario)) -> Report {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios/apart/live-nodes.toml");
    let mut scenario = Scenario::load(&path).unwrap();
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

#[test]
fn blobs_share_the_sync_of_the_next_block() {
    let [on, off] = on_and_off(Some(4)).map(|report| report.speed.work.syncs_per_wave / report.nodes as f64);
    assert!(on < 1.2 && off > 1.5, "{on} and {off} for each node and wave");
}
