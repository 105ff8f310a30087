//! What the checks let pass, and what they no longer do. Each known issue of theirs is expected to fail here.

use wavefront_graph::Kinds;
use wavefront_sim::{Scenario, Simulation, Sweep};

fn sweep(scenario: &str, seeds: u64) -> Sweep {
    Simulation::new(Kinds::standard()).scenario(Scenario::from_toml(scenario).unwrap()).check(0..seeds)
}

#[test]
fn a_sink_that_seldom_commits_stops_writes_only_until_it_does() {
    let scenario = "traffic = { updates_per_s = 2000, batch = 50 }
        clients = { named = 1, commit_s = 25 }
        machines = { disk_kb = [300, 400] }";
    assert!(sweep(scenario, 16).reached.contains_key("write_refused_for_a_sink"));
}

fn ends_its_audit_early(shards: usize) -> bool {
    let scenario = format!(
        "seconds = 5
        links.delay_ms = [1, 10]
        clients.delay_ms = 20
        settings.ingest_shards = {shards}
        fault = [{{ at = 4, do = 'destroy', count = 'majority', beyond_minority = true }}]"
    );
    sweep(&scenario, 16).reached.contains_key("audit_ended_early")
}

#[test]
fn every_wave_is_audited_though_most_disks_are_lost() {
    assert!(!ends_its_audit_early(0));
}

#[test]
#[should_panic(expected = "a known issue")]
fn so_it_is_with_ingest_shards() {
    assert!(!ends_its_audit_early(2), "a known issue");
}

#[test]
fn no_sink_is_late_behind_a_reactor_that_is_given_longer() {
    let scenario = "seconds = 8
        graph.hanging_at = [3]
        clients.sinks = 8
        fault = [{ at = 3.5, do = 'kill', nodes = 'all', for = 0.1 }]";
    assert!(!sweep(scenario, 4).reached.contains_key("sink_late_behind_a_hang"));
}

#[test]
fn no_sink_is_late_behind_small_caches() {
    let scenario =
        Scenario::from_toml(include_str!("../../../../scenarios/regressions/pages-after-a-restart.toml")).unwrap();
    let sweep = Simulation::new(Kinds::standard()).scenario(scenario).check(363..383);
    assert!(sweep.reached.contains_key("page_fetched"));
}
