//! The members repair the history for each other, once it is thin, and no disk gets it twice.

use wavefront_graph::Kinds;
use wavefront_sim::{Report, Scenario, Simulation, Watch};

fn run(scenario: &str, until: Option<f64>) -> Report {
    let simulation = Simulation::new(Kinds::standard()).scenario(Scenario::from_toml(scenario).unwrap());
    let report = simulation.run(0, Watch { until, ..Watch::default() }).unwrap();
    assert_eq!(report.violations, []);
    report
}

/// Gives how many stretches the members have cut, and how many there were. A run ends only once all nodes are replicas.
fn stretches(fault: &str) -> [u64; 2] {
    let scenario = format!(
        "nodes = 17
        seconds = 24
        graph = {{ reactors = 3 }}
        traffic = {{ updates_per_s = 150000, batch = 4000 }}
        clients = {{ sinks = 0, visits_per_s = 0 }}
        links = {{ delay_ms = [10.0, 20.0] }}
        settings = {{ ingest_shards = 2 }}
        fault = [{{ at = 22, do = 'wipe', nodes = 'follower', count = 7, for = 0.1 }}, {fault}]"
    );
    let counters = run(&scenario, None).counters;
    ["history_cut_by_member", "history_backfilled"].map(|name| counters.get(name))
}

#[test]
fn the_leader_cuts_none_of_the_history_itself() {
    let [by_members, all] = stretches("");
    assert!(by_members == all && all > 0, "{by_members} of {all}");
}

#[test]
fn a_refill_outlasts_the_members_that_work_for_it() {
    let fault = "{ at = 22, on = 'history_cut_by_member', do = 'kill', nodes = 'follower', count = 7, for = 1 }";
    assert!(stretches(fault)[0] > 0);
}

/// A history that nothing is added to after 6 s, and a sink that goes back into it again and again.
fn after_a_load(nodes: usize, faults: &str) -> String {
    format!(
        "nodes = {nodes}
        seconds = 60
        graph = {{ reactors = 3 }}
        traffic = {{ updates_per_s = 300, batch = 300, storm = {{ at = 1, for = 5, times = 1000 }} }}
        clients = {{ sinks = 1, named = 0, rewinding = 1, visits_per_s = 0 }}
        settings = {{ ingest_shards = 2, evict_after_s = 2 }}
        fault = [{faults}]"
    )
}

#[test]
fn machines_at_new_addresses_make_no_disk_store_the_history_again() {
    let median_bytes = |fault: &dyn Fn(usize) -> String| {
        let faults = Vec::from_iter((0..8).map(fault)).join(", ");
        let Report { statuses, counters, .. } = run(&after_a_load(16, &faults), Some(59.0));
        let mut bytes = Vec::from_iter(statuses.iter().map(|status| status.usage.disk_bytes));
        bytes.sort_unstable();
        assert!(counters.get("history_backfilled") > 0 && counters.get("history_audited") > 8);
        bytes[bytes.len() / 2]
    };
    let fault =
        |action, turn| format!("{{ at = {}, do = '{action}', nodes = 'n{}', for = 0.5 }}", 8 + 6 * turn, 8 + turn);
    let (replaced, wiped) = (median_bytes(&|turn| fault("replace", turn)), median_bytes(&|turn| fault("wipe", turn)));
    assert!(replaced < wiped + wiped / 4, "{replaced} bytes after replacements, and {wiped} at the same addresses");
}

#[test]
fn a_newcomer_to_a_large_cluster_is_a_replica_without_any_repair() {
    let scenario = include_str!("../../../../scenarios/cases/refill-after-a-replacement.toml");
    let Report { statuses, counters, .. } = run(scenario, Some(13.0));
    assert!(statuses.iter().all(|status| status.nodes.len() == 50 && status.can_lose == 24));
    // Only the waves that were under way as the members changed may have been sent in two codes.
    assert!(counters.get("history_backfilled") <= 4 && counters.get("history_audited") > 0);
}

#[test]
fn only_fragments_that_fit_together_count() {
    let scenario = Scenario::from_toml(include_str!("../../../../scenarios/cases/two-codes-and-replaced-disks.toml"));
    let sweep = Simulation::new(Kinds::standard()).scenario(scenario.unwrap()).check(0..3);
    assert!(sweep.reached["history_audited"].times > 9);
}

#[test]
fn the_repair_after_an_outage_does_not_lower_can_lose() {
    let scenario = include_str!("../../../../scenarios/cases/two-zones-return.toml");
    for (at, nodes) in [(13, 10), (3, 10), (13, 15)] {
        let scenario =
            scenario.replace("at = 13", &format!("at = {at}")).replace("nodes = 10", &format!("nodes = {nodes}"));
        let [healed, repaired] = [at + 5, 24].map(|until| run(&scenario, Some(until.into())));
        let falls = [&healed, &repaired].map(|it| it.counters.get("can_lose_fell"));
        assert!(falls[0] > 0 && falls[0] == falls[1], "{falls:?} on {nodes} after second {at}");
        assert!(repaired.counters.get("history_backfilled") > 0);
        assert!(repaired.statuses.iter().all(|status| status.can_lose == (nodes - 1) / 2));
    }
}
