//! Two of three runners release a compared cell's waves.

use std::path::Path;
use wavefront_graph::Kinds;
use wavefront_sim::{Detail, Promise, Scenario, Simulation, Watch};

fn scenario(name: &str) -> Scenario {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("../../scenarios/juries/{name}.toml"));
    Scenario::load(&path).unwrap()
}

fn simulation(name: &str) -> Simulation {
    Simulation::new(Kinds::standard()).scenario(scenario(name))
}

#[test]
fn no_sink_waits_for_one_copy_of_three() {
    let longest_ms = |runners| {
        let simulation = simulation("one-fails-after-another").settings(move |it| it.compared_runners = runners);
        let report = simulation.run(0, Watch::default()).unwrap();
        assert_eq!(report.violations, []);
        report.sink_lag_ms_max
    };
    let [two, three] = [2, 3].map(longest_ms);
    assert!(three < 50.0 && two > 200.0, "{three} ms with three, and {two} with two");
}

#[test]
fn a_copy_that_is_outvoted_costs_no_wave() {
    let reached = simulation("one-errs").check(0..6).reached;
    assert_eq!(reached["twins_disagree"].seeds, 6);
    assert!(reached.contains_key("quarantined") && !reached.contains_key("waves_withheld"));
}

#[test]
fn nor_any_state_if_it_has_another_program() {
    let mut scenario = Scenario { seconds: 10.0, ..scenario("one-errs") };
    scenario.graph.rebuilt = scenario.graph.erring[0].node;
    let reached = Simulation::new(Kinds::standard()).scenario(scenario).check(0..6).reached;
    assert_eq!(reached["program_differs"].seeds, 6);
    assert!(!reached.contains_key("quarantined") && !reached.contains_key("waves_withheld"));
}

#[test]
fn nor_does_it_while_its_cell_moves() {
    let reached = simulation("one-errs-in-a-move").check(0..12).reached;
    assert!(reached.contains_key("twins_disagree") && !reached.contains_key("waves_withheld"));
}

#[test]
fn nor_beside_a_pause_or_the_loss_of_one_that_agreed() {
    for name in ["one-errs-beside-a-pause", "one-errs-after-a-pause", "one-errs-and-one-that-agreed-dies"] {
        let reached = simulation(name).check(0..6).reached;
        assert!(reached["quarantined"].seeds == 6 && !reached.contains_key("waves_withheld"), "{name}");
    }
}

/// An open bug: no node is free for a second sound copy.
#[test]
#[should_panic(expected = "waves were withheld")]
fn a_third_node_is_lost_just_after_it_has_outvoted_another() {
    let scenario = Scenario { nodes: 3, ..scenario("one-errs-and-one-that-agreed-dies") };
    let reached = Simulation::new(Kinds::standard()).scenario(scenario).check(0..1).reached;
    assert!(!reached.contains_key("waves_withheld"), "waves were withheld");
}

#[test]
fn a_newcomer_overrules_no_value_that_was_released() {
    assert!(simulation("newcomer-sides-with-the-outvoted").check(0..16).reached.contains_key("waves_withheld"));
}

#[test]
fn a_value_that_was_seen_does_not_change_when_all_who_agreed_on_it_are_lost() {
    let reached = simulation("all-err-after-a-restart").check(0..6).reached;
    assert_eq!([reached["outputs_changed"].seeds, reached["waves_withheld"].seeds], [6, 6]);
}

/// An open bug: no quarantine may reach behind that checkpoint, and no runner gets to start from it.
#[test]
#[should_panic(expected = "the cell stalled")]
fn all_copies_differ_behind_a_checkpoint_that_a_new_leader_has_inherited() {
    let report = simulation("all-err-behind-a-checkpoint").run(0, Watch::default()).unwrap();
    assert!(report.violations.iter().all(|it| it.promise != Promise::Timely), "the cell stalled");
}

/// The oracle excuses only what depends on a reactor whose quarantine withholds the waves.
#[test]
fn one_copy_that_still_gives_what_was_seen_tells_which_reactors_differ() {
    for faulty in [1, 13] {
        let mut scenario = scenario("two-err-after-a-restart");
        let first = scenario.graph.erring[0];
        scenario.graph.erring[..faulty].fill(first);
        let reached = Simulation::new(Kinds::standard()).scenario(scenario).check(0..6).reached;
        assert_eq!(reached["outputs_changed"].seeds, 6);
        assert_eq!([reached["quarantined"].times, reached["waves_withheld"].times], [6 * faulty as u64; 2]);
    }
}

#[test]
fn a_drain_takes_no_last_twin_before_its_member_leaves() {
    assert_eq!(simulation("differs-as-all-others-are-replaced").check(0..16).reached["quarantined"].seeds, 16);
}

#[test]
fn a_hang_beside_two_lost_runners_costs_no_wave_and_no_longer_try() {
    for name in ["hang-beside-two-deaths", "hang-beside-two-pauses"] {
        let reached = simulation(name).check(0..3).reached;
        assert_eq!(reached["quarantined"].seeds, 3, "{name}");
        assert!(!reached.contains_key("waves_withheld") && !reached.contains_key("runner_given_longer"), "{name}");
    }
}

#[test]
fn the_waves_before_a_hang_do_not_wait_for_it_after_a_restart() {
    for seed in 0..4 {
        let mut log = vec![];
        let watch = Watch { log: Some((Detail::Clients, &mut log)), ..Watch::default() };
        assert_eq!(simulation("hang-after-a-restart").run(seed, watch).unwrap().violations, []);
        let log = String::from_utf8(log).unwrap();
        let (_, hang) = log.split_once("reactor_hung: in wave ").unwrap();
        let hung: u64 = hang.split(' ').next().unwrap().parse().unwrap();
        let (before_time_out, _) = log.split_once("reactor_stuck").unwrap();
        let sinks = 1 + scenario("hang-after-a-restart").clients.sinks;
        assert_eq!(before_time_out.matches(&format!("frame: wave {},", hung - 1)).count(), sinks, "seed {seed}");
    }
}

#[test]
fn juries_outlast_moves_edits_and_checkpoints() {
    let reached = simulation("juries-change").check(0..3).reached;
    assert!(reached["graph_changed"].times >= 9 && reached.contains_key("twins_disagree"), "{reached:?}");
}
