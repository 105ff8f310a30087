//! What a drain beside absent members adds to the disks.

use wavefront_graph::Kinds;
use wavefront_sim::{Report, Scenario, Simulation, Watch};

/// Twelve nodes have a history from a load. One is drained at second 12, as a zone of four goes away for so long.
fn drain_beside_an_outage(outage_s: f64, more: &str, until: f64) -> Report {
    let scenario = format!(
        "nodes = 12
        zones = 3
        seconds = 60
        graph = {{ reactors = 3 }}
        traffic = {{ updates_per_s = 100, batch = 100, storm = {{ at = 1, for = 5, times = 1000 }} }}
        fault = [{{ at = 12, do = 'drain', nodes = 'n0' }}, {{ at = 12.1, do = 'kill', nodes = 'zone b', for = {outage_s} }}]
        {more}"
    );
    let simulation = Simulation::new(Kinds::standard()).scenario(Scenario::from_toml(&scenario).unwrap());
    let report = simulation.run(0, Watch { until: Some(until), ..Watch::default() }).unwrap();
    assert_eq!(report.violations, []);
    report
}

const AMPLE: &str = "clients = { sinks = 0, visits_per_s = 0 }\nsettings = { segment_bytes = 32768 }";

fn median_bytes(report: &Report) -> u64 {
    let mut bytes = Vec::from_iter(report.statuses.iter().map(|status| status.usage.disk_bytes));
    bytes.sort_unstable();
    bytes[bytes.len() / 2]
}

fn members(report: &Report) -> usize {
    report.statuses.iter().map(|status| status.nodes.len()).max().unwrap()
}

#[test]
fn a_short_outage_has_nothing_coded_anew() {
    let [before, after] = [11.9, 20.0].map(|until| drain_beside_an_outage(2.0, AMPLE, until));
    let bytes = [&before, &after].map(median_bytes);
    assert!(members(&after) == 11 && bytes[1] < bytes[0] * 3 / 2, "{bytes:?}");
}

#[test]
fn a_drain_ends_beside_a_lasting_outage() {
    assert_eq!(members(&drain_beside_an_outage(30.0, AMPLE, 30.0)), 11);
}

#[test]
fn a_narrow_code_is_freed_once_the_members_are_back() {
    let [before, narrowed, after] = [11.9, 29.0, 50.0].map(|until| drain_beside_an_outage(18.0, AMPLE, until));
    let bytes = [&before, &narrowed, &after].map(median_bytes);
    assert!(bytes[1] > 2 * bytes[0] && bytes[2] < bytes[0] * 3 / 2, "{bytes:?}");
}

#[test]
fn without_room_for_a_narrow_code_the_drain_waits() {
    let room_kb = median_bytes(&drain_beside_an_outage(18.0, AMPLE, 11.9)) * 5 / 1000;
    let crowded = format!("{AMPLE}\nmachines = {{ disk_kb = [{room_kb}, {room_kb}], fixed_disks = true }}");
    let [waiting, after] = [29.0, 40.0].map(|until| drain_beside_an_outage(18.0, &crowded, until));
    assert_eq!([&waiting, &after].map(members), [12, 11]);
    assert_eq!(after.counters.get("segment_outdated"), 0);
}
