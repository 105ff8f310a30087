//! Two releases in one cluster, and the raise of its version, under faults.

use rayon::prelude::*;
use std::ops::Range;
use std::vec::IntoIter;
use wavefront_graph::Kinds;
use wavefront_sim::{Report, Scenario, Simulation, Watch};

fn run(scenario: Scenario, seed: u64) -> Report {
    let report = Simulation::new(Kinds::standard()).scenario(scenario).run(seed, Watch::default()).unwrap();
    assert_eq!((&report.violations[..], report.counters.get("raise_lost")), (&[][..], 0), "seed {seed}");
    report
}

/// From the release before, and to a made-up next one.
fn run_both_upgrades(seeds: Range<u64>, scenario: impl Fn(u64) -> Scenario + Sync) -> IntoIter<Report> {
    let runs = seeds.into_par_iter().flat_map(|seed| [(seed, true), (seed, false)]);
    let play = |(seed, begins_at_oldest_version)| run(Scenario { begins_at_oldest_version, ..scenario(seed) }, seed);
    Vec::from_par_iter(runs.map(play)).into_iter()
}

/// Each node is stopped in turn, and comes back with that release.
fn roll(release: &str, nodes: usize, from_s: f64, each_s: f64) -> String {
    let stop = |node| {
        let at = from_s + node as f64 * each_s;
        format!(
            "{{ at = {at}, do = 'install-{release}', nodes = 'n{node}' }}, {{ at = {at}, do = 'stop', nodes = 'n{node}', for = 0.1 }},"
        )
    };
    (0..nodes).map(stop).collect()
}

/// Five nodes are upgraded, and the first raise that can be made meets these faults.
fn raise_under(faults: &str) -> impl Iterator<Item = Report> {
    let scenario = format!(
        "nodes = 5
        seconds = 11
        settings.compare_standard_kinds = true
        clients = {{ named = 1, rewinding = 1, visits_per_s = 8 }}
        fault = [{} {{ at = 3, do = 'finish-upgrade', every = 2.5 }}, {faults}]",
        roll("next", 5, 2.0, 0.6)
    );
    let scenario = Scenario::from_toml(&scenario).unwrap();
    run_both_upgrades(0..3, |_| scenario.clone())
}

#[test]
fn a_raise_is_refused_until_all_can_follow_and_outlasts_a_fault_at_each_of_its_steps() {
    for event in ["change_started", "rules_raised", "version_raised"] {
        for fault in [
            "do = 'kill', nodes = 'trigger'",
            "do = 'partition', nodes = 'trigger'",
            "do = 'power-loss', nodes = 'all'",
        ] {
            for Report { counters, .. } in raise_under(&format!("{{ at = 5, on = '{event}', {fault}, for = 0.7 }}")) {
                let reached = ["raise_refused", "upgrade_finished", &format!("struck_on_{event}")];
                assert!(reached.iter().all(|it| counters.get(it) > 0), "{event}, {fault}: {counters:?}");
            }
        }
    }
}

#[test]
fn nodes_that_go_back_just_as_the_version_is_raised_are_refused() {
    for (event, fault) in [("rules_raised", "do = 'kill', after = 0.02"), ("version_raised", "do = 'wipe'")] {
        let back = format!(
            "{{ at = 5, do = 'install-present', nodes = 'all' }},
            {{ at = 5, on = '{event}', {fault}, nodes = 'follower', count = 2, for = 0.1 }},
            {{ at = 8, do = 'join' }}"
        );
        let refused: u64 = raise_under(&back).map(|it| it.counters.get("old_program_refused")).sum();
        assert!(refused > 6, "{event}: {refused}");
    }
}

fn with_rolls(seed: u64) -> Scenario {
    let mut scenario = Simulation::new(Kinds::standard()).scenario_for(seed);
    let (nodes, fifth_s) = (scenario.nodes, scenario.seconds / 5.0);
    let rolls = ["next", "present", "next"].into_iter().zip([0.3, 1.3, 2.3]);
    let rolls = String::from_iter(rolls.map(|(it, at)| roll(it, nodes, at * fifth_s, fifth_s / nodes as f64)));
    let finish = format!("{{ at = {}, do = 'finish-upgrade', every = 0.5 }}", 3.0 * fifth_s);
    let upgrade = format!("nodes = {nodes}\nseconds = {}\nfault = [{rolls} {finish}]", scenario.seconds);
    scenario.faults.extend(Scenario::from_toml(&upgrade).unwrap().faults);
    scenario
}

/// `SEEDS=a..b` plays others.
#[test]
fn drawn_faults_strike_while_nodes_go_forwards_and_back_and_are_raised() {
    let seeds = std::env::var("SEEDS").unwrap_or("0..12".into());
    let (first, end) = seeds.split_once("..").unwrap();
    let seeds = first.parse().unwrap()..end.parse().unwrap();
    let reports = run_both_upgrades(seeds.clone(), with_rolls);
    let finished = reports.filter(|it| it.counters.get("upgrade_finished") > 0).count() as u64;
    assert!(2 * finished >= seeds.end - seeds.start, "only {finished} were raised");
}
