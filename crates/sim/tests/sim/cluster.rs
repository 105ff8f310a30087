//! The node keeps its promises: for a fixed set of seeds, in the scripted cases, and wherever it once did not.

use rayon::prelude::*;
use std::path::{Path, PathBuf};
use wavefront_core::rules::JURORS;
use wavefront_graph::Kinds;
use wavefront_sim::{Scenario, Simulation, Sweep, Watch};

fn folder(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios").join(name)
}

fn scenarios_in(name: &str) -> impl Iterator<Item = (PathBuf, Scenario)> {
    let paths = std::fs::read_dir(folder(name)).unwrap().map(|entry| entry.unwrap().path());
    let files = paths.filter(|path| path.extension().is_some_and(|extension| extension == "toml"));
    files.map(|path| (path.clone(), Scenario::load(&path).unwrap()))
}

fn simulation() -> Simulation {
    Simulation::new(Kinds::standard())
}

fn assert_reached(sweep: &Sweep, counters: &[&str]) {
    assert!(sweep.values_checked > 0);
    for counter in counters {
        assert!(sweep.reached.contains_key(*counter), "no seed reached {counter}");
    }
}

#[test]
fn drawn_scenarios() {
    let sweep = simulation().check(0..100);
    assert!(sweep.simulated_s_min >= Some(30.0) && sweep.updates_saved_min > Some(0));
    assert!(sweep.seeds_by_faults.keys().all(|&faults| faults >= 3), "{:?}", sweep.seeds_by_faults);
    assert!(sweep.seeds_by_nodes.len() >= 9, "{:?}", sweep.seeds_by_nodes);
    assert!(sweep.enforcement.percent() >= 90.0, "{:?}", sweep.enforcement);
    assert_reached(&sweep, &["elected", "power_lost_in_append", "old_batch_resent", "ended_with_minority_broken"]);
    assert_reached(&sweep, &["wave_explained", "last_change_explained", "archive_exported"]);
    assert_reached(&sweep, &["time_dated", "log_searched"]);
    assert_reached(&sweep, &["struck_on_graph_changed", "feed_probed", "refused_at_head", "refusal_in_doubt"]);
    assert_reached(&sweep, &["spare_released", "chunks_reused"]);
    assert_reached(&sweep, &["paged_out", "page_read", "page_damaged", "page_fetched"]);
    assert_reached(&sweep, &["stripes_sealed", "stripe_repaired", "stripes_expired", "fragments_deleted"]);
    assert_reached(&sweep, &["keys_scanned"]);
}

/// A later change to the node shifts the timing, so the neighbours of the seed that found the bug are played too.
#[test]
fn regressions() {
    let runs = scenarios_in("regressions").flat_map(|(path, scenario)| {
        let first = scenario.seed.expect("a regression names its seed");
        (first..first + 4).map(move |seed| (path.clone(), scenario.clone(), seed))
    });
    let failures = Vec::from_par_iter(runs.par_bridge().filter_map(|(path, scenario, seed)| {
        let failure = match simulation().scenario(scenario).run(seed, Watch::default()) {
            Ok(report) => report.violations.first()?.to_string(),
            Err(error) => error.to_string(),
        };
        Some(format!("{}, seed {seed}: {failure}", path.display()))
    }));
    assert!(failures.is_empty(), "{failures:#?}");
}

#[test]
fn an_edit_that_must_be_refused_needs_more_than_its_own_wave() {
    for seed in [530_000_991, 530_002_337] {
        simulation().check(seed..seed + 1);
    }
}

#[test]
fn the_large_scenarios_load() {
    assert!(scenarios_in("halvard").count() >= 4);
}

#[test]
fn a_node_with_no_link_to_the_leader_joins_by_a_detour_and_stays() {
    let scenario = Scenario::load(&folder("cases").join("joiner-out-of-reach.toml")).unwrap();
    let sweep = simulation().scenario(scenario).check(0..3);
    assert_eq!(sweep.reached["node_evicted"].times, 3);
    assert_eq!(sweep.reached["node_joined"].times, 3);
}

#[test]
fn a_small_cluster_that_restarts_whole_elects_without_waiting_for_a_leader() {
    for (fault, until) in [("kill", 2.3), ("power-loss", 2.6)] {
        let scenario =
            Scenario::from_toml(&format!("fault = [{{ at = 2, do = '{fault}', nodes = 'all', for = 0.1 }}]"));
        let watch = Watch { until: Some(until), ..Watch::default() };
        assert_eq!(
            simulation().scenario(scenario.unwrap()).run(0, watch).unwrap().counters.get("elected"),
            1,
            "{fault}"
        );
    }
}

#[test]
fn a_node_that_is_wiped_again_before_it_counts_changes_the_roster_about_once_a_second() {
    let scenario = "seconds = 7\nlinks.delay_ms = [10, 12]\nfault = [{ at = 2, do = 'wipe', nodes = 'n4', for = 0.01, every = 0.08 }]";
    let counters =
        simulation().scenario(Scenario::from_toml(scenario).unwrap()).run(0, Watch::default()).unwrap().counters;
    assert!(counters.get("fault_wipe") > 50 && counters.get("roster_changed") < 20, "{counters:?}");
}

/// The last node is back at 6.6 s, and a sync takes up to 450 ms.
#[test]
fn a_restart_on_slow_disks_takes_few_rounds() {
    let scenario = Scenario::load(&folder("cases").join("restart-on-slow-disks.toml")).unwrap();
    let simulation = simulation().scenario(scenario);
    for seed in 0..4 {
        let report = simulation.run(seed, Default::default()).unwrap();
        assert_eq!(report.violations, []);
        assert_eq!(report.counters.get("elected_by_restarted_nodes"), 1);
        assert!(report.counters.get("campaign") < 2 * report.nodes as u64, "{:?}", report.counters);
        assert!(report.simulated_s < 15.0, "seed {seed} took until {} s", report.simulated_s);
    }
}

#[test]
fn a_lossy_node_that_every_quorum_needs_can_be_drained() {
    let simulation = simulation().scenario(Scenario::load(&folder("cases").join("lossy-half-drained.toml")).unwrap());
    for seed in 0..8 {
        let report = simulation.run(seed, Watch { until: Some(30.0), ..Watch::default() }).unwrap();
        assert_eq!(report.violations, []);
        assert!(report.counters.get("node_left") > 0, "seed {seed}");
    }
}

#[test]
fn one_fault_beside_an_unruly_reactor_costs_no_wave_and_a_slow_replay_no_quarantine() {
    for (case, avoided) in
        [("hang-and-partition", "waves_withheld"), ("twins-disagree", "waves_withheld"), ("slow-replay", "quarantined")]
    {
        let scenario = Scenario::load(&folder("cases").join(format!("{case}.toml"))).unwrap();
        assert!(!simulation().scenario(scenario).check(3..9).reached.contains_key(avoided), "{case}");
    }
}

#[test]
fn restarts_beside_a_dead_member_need_no_operator() {
    let cases = [
        ("one-dead-one-restart", "restart_verified"),
        ("two-restart-beside-a-dead-one", "restart_verified"),
        ("power-cut-with-one-dead", "fence_raised"),
    ];
    for (name, counter) in cases {
        let scenario = Scenario::load(&folder("cases").join(format!("{name}.toml"))).unwrap();
        let sweep = simulation().scenario(scenario).check(0..2);
        assert_reached(&sweep, &[counter]);
        assert!(!sweep.reached.contains_key("vouched"), "{name}");
    }
}

#[test]
fn by_default_a_power_cut_that_leaves_a_member_dead_waits_for_the_operator() {
    let mut scenario = Scenario::load(&folder("cases").join("power-cut-with-one-dead.toml")).unwrap();
    scenario.settings.old_images_max = None;
    assert_eq!(simulation().scenario(scenario).check(0..2).reached["operator_vouched"].seeds, 2);
}

#[test]
fn a_newcomer_beside_a_dead_member_is_never_needed_for_a_majority() {
    let scenario = Scenario::load(&folder("cases").join("joiner-beside-a-dead-member.toml")).unwrap();
    let sweep = simulation().scenario(scenario).check(0..3);
    assert_reached(&sweep, &["node_evicted"]);
    assert!(!sweep.reached.contains_key("stepped_down"));
}

#[test]
fn a_runner_that_replaces_a_twin_does_not_repeat_its_hang() {
    let scenario = Scenario::load(&folder("cases").join("hang-and-lost-twin.toml")).unwrap();
    let sweep = simulation().scenario(scenario).check(0..6);
    assert_eq!((sweep.reached["reactor_hung"].times, sweep.reached["quarantined"].seeds), (6 * JURORS as u64, 6));
    assert!(!sweep.reached.contains_key("waves_withheld"));
}

/// Each case, and the counters that show that it did what its name says.
macro_rules! cases {
    ($($name:ident: $counters:expr,)*) => {$(
        #[test]
        fn $name() {
            let file = format!("{}.toml", stringify!($name).replace('_', "-"));
            let scenario = Scenario::load(&folder("cases").join(file)).unwrap();
            assert_reached(&simulation().scenario(scenario).check(0..3), &$counters);
        }
    )*};
}

cases! {
    all_disks_full: ["disk_failed", "replay"],
    blackout: ["fault_power_loss", "fault_rollback", "majority_back"],
    changes_under_faults: ["change_applied", "change_would_drop_state", "batch_of_removed_source_resent", "replay"],
    destroyed_in_checkpoint: ["disk_lost_on_checkpoint_started"],
    destroyed_in_election: ["disk_lost_on_campaign", "disk_lost_on_elected"],
    destroyed_in_roster_change: ["disk_lost_on_roster_changed"],
    join_addresses_gone: ["operator_gave_addresses"],
    drain_and_join: ["fault_join", "node_drained"],
    drained_far_down_with_shards: ["node_drained", "history_backfilled", "replay"],
    eviction_meets_a_damaged_minority: ["folder_is_old", "elected_by_restarted_nodes", "eviction_called_off"],
    fork_overtakes_the_cluster: ["fork_found", "operator_emptied_folder"],
    grown_from_one_node: ["graph_recut"],
    hang_and_partition: ["reactor_hung", "quarantined", "elected"],
    history_under_faults: ["wave_explained", "last_change_explained", "archive_paged", "gathered_from_all"],
    hopeless_replay: ["withheld_waves_refused"],
    hostile_reactors: ["reactor_hung"],
    leader_clock_jumps: ["fault_clock_jump"],
    majority_destroyed: ["ended_beyond_minority"],
    majority_wiped: ["ended_beyond_minority"],
    minority_destroyed: ["node_evicted", "ended_with_minority_broken"],
    old_founder_runs_alone: ["operator_emptied_folder"],
    old_leader_behind_partition: ["fault_partition"],
    restart_with_a_member_gone: ["operator_vouched"],
    rolling_restart: ["fault_kill", "elected"],
    sick_leader: ["fault_disk_full", "fault_slow"],
    slow_replay: ["runner_given_longer"],
    slow_replay_on_a_minority: ["restart_verified"],
    slow_replay_on_all_and_then_a_minority: ["runner_overran"],
    slow_takeover: ["elected"],
    twins_disagree: ["twins_disagree", "quarantined"],
    zone_outage: ["ended_with_minority_broken"],
}

/// Each change of the members takes two changes of the sides, and each of those writes all state again.
#[test]
fn newcomers_that_get_their_votes_together_join_together() {
    let scenario = r#"
        nodes = 3
        seconds = 5
        traffic = { updates_per_s = 20, batch = 1 }
        links = { delay_ms = [1, 1.5], zone_round_trips_ms = [[90, 90], [90]] }
        fault = [{ at = 2, do = "join", count = 3 }]"#;
    let sweep = simulation().scenario(Scenario::from_toml(scenario).unwrap()).check(0..8);
    assert!(sweep.reached["sides_changed"].times < 8 * 4, "{:?}", sweep.reached["sides_changed"]);
}
