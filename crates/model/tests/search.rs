//! Exhaustive searches. Each string is also a command line for the `wavefront-model` program.

use clap::Parser;
use wavefront_model::{Report, check, recovery::Recovery, rosters::Rosters};

fn search(command: &str) -> Report {
    // Tests run side by side, and one thread finds a shortest counterexample.
    let report = match command.starts_with("recovery") {
        true => check(Recovery::parse_from(command.split(' ')), 1),
        false => check(Rosters::parse_from(command.split(' ')), 1),
    };
    println!("{command}: {report}");
    report
}

fn is_safe(command: &str, situations: &[&str]) {
    let report = search(command);
    assert_eq!(report.counterexample, None);
    for situation in situations {
        assert!(report.reached.contains(situation), "never reached: {situation}");
    }
}

/// The bounds are safe as they stand, so a loss without `rule` is that rule's doing.
fn needs(command: &str, rule: &str) {
    is_safe(command, &[]);
    fails_without(command, rule);
}

fn fails_without(command: &str, rule: &str) {
    assert!(search(&format!("{command} --without {rule}")).counterexample.is_some(), "safe without {rule}");
}

#[test]
fn coded_blocks_survive_restarts_and_a_lost_minority() {
    let command = "recovery --nodes 5 -k 2 --restarts 5";
    let situations = [
        "a saved block is recovered",
        "an unsaved block is replaced",
        "a recovered block is saved by its second leader",
        "a block outlives a minority of its disks",
    ];
    is_safe(command, &situations);
    for rule in ["suspects", "sealing", "coded-quorum"] {
        fails_without(command, rule);
    }
}

#[test]
fn a_block_may_be_sent_in_several_encodings() {
    needs("recovery --nodes 5 -k 1,2,3 --elections 1 --restarts 1", "one-encoding");
}

#[test]
fn an_even_roster_is_safe() {
    is_safe("recovery --nodes 4 -k 1,2 --restarts 1", &["a block outlives a minority of its disks"]);
}

#[test]
fn the_highest_ballot_wins() {
    needs("recovery --nodes 3 -k 1 --elections 3 --restarts 3", "ballots");
}

#[test]
fn recovered_blocks_form_one_chain() {
    needs("recovery --nodes 3 -k 2 --waves 2 --restarts 2", "parents");
}

#[test]
fn a_restarted_node_is_readmitted() {
    let command = "rosters --restarts 2 --changes 2";
    is_safe(command, &["a readmitted node holds a recovered block"]);
    for rule in ["suspects", "returning", "checkpoint"] {
        fails_without(command, rule);
    }
}

#[test]
fn a_late_report_does_no_harm() {
    is_safe("rosters --restarts 1 --changes 3 --stale-reports", &["a readmitted node holds a recovered block"]);
}

#[test]
fn the_whole_cluster_restarts_and_a_wiped_majority_stalls() {
    let command = "rosters --restarts 3 --changes 1 --fates power-cut,wiped";
    is_safe(command, &["a majority is wiped after saving a block"]);
    fails_without(command, "lasting-damage");
}

#[test]
fn rival_candidates_meet_witnesses() {
    let command = "rosters --restarts 2 --elections 2 --changes 0";
    is_safe(command, &["witnesses save a block"]);
    for rule in ["own-promise-first", "probed-runs"] {
        fails_without(command, rule);
    }
}

#[test]
fn members_change_through_a_joint_roster() {
    let command = "rosters --restarts 0 --members 012 --targets 234";
    is_safe(command, &["a joint roster's block is recovered", "new members save a block alone"]);
    for rule in ["joint", "checkpoint"] {
        fails_without(command, rule);
    }
}

#[test]
fn rival_leaders_choose_different_members() {
    needs("rosters --restarts 0 --members 0 --targets 012,01 --elections 2", "joint");
}

#[test]
fn a_newcomer_replaces_a_member_or_that_is_called_off() {
    is_safe(
        "rosters --targets 013 --calm 1 --restarts 1",
        &["new members save a block alone", "a change is called off"],
    );
}

/// The new side, of four, has room for one lost disk, and the old side for two.
#[test]
fn disks_are_lost_during_an_eviction() {
    let command = "rosters --members 01234 --targets 0123 --calm 1 --changes 1 --fates old-image,wiped";
    is_safe(command, &["a joint roster's block is recovered", "a block is recovered beside an escaped copy"]);
}

#[test]
fn anchors_convict_old_copies() {
    let fates = "killed,power-cut,old-copy,old-copy-after-cut,old-image,wiped,replaced";
    let command = format!("rosters --members 0 --targets 012 --fates {fates} --relayed");
    is_safe(&command, &["new members save a block alone", "a block is recovered beside an escaped copy"]);
    for rule in ["memory-anchor", "disk-anchor"] {
        fails_without(&command, rule);
    }
}

#[test]
fn a_run_that_has_only_waited_may_be_forgotten() {
    let command = "rosters --restarts 4 --changes 0 --fates late-volume";
    is_safe(command, &["a block is recovered once most volumes are mounted late"]);
    is_safe("rosters --restarts 3 --elections 2 --changes 0 --old-images 0 --fates late-volume", &[]);
    needs("rosters --restarts 2 --changes 2 --old-images 0 --fates late-volume", "kept-anchor");
}

#[test]
fn invited_founders_may_miss_the_roster() {
    let command = "rosters --founding --restarts 3 --changes 1 --fates power-cut,old-image,replaced";
    is_safe(command, &["a leader is elected though most missed the first roster"]);
    fails_without(command, "invitation");
}

#[test]
fn only_so_many_copies_may_escape_their_anchors() {
    let command = "rosters --members 01234 --changes 0 --old-images 1 --restarts 3";
    is_safe(command, &["a block is recovered beside an escaped copy"]);
    fails_without(command, "few-old-images");
}

#[test]
fn the_inequality_needs_the_fence() {
    let command = "rosters --members 01234 --elections 2 --changes 0 --old-images 1 --fates power-cut,old-image";
    is_safe(command, &["witnesses save a block behind a fence"]);
    fails_without(command, "fence");
}

/// Without the fence, a rival that nobody heard wins with a forgotten promise, and lacks a saved block.
#[test]
fn a_truthful_vouch_needs_the_fence() {
    let command = "rosters --members 01234 --elections 2 --changes 0 --vouching --fates power-cut,old-image";
    is_safe(command, &["witnesses save a block behind a fence"]);
    fails_without(command, "fence");
}

#[test]
fn an_old_and_an_empty_disk_do_not_revive_the_first_roster() {
    let command = "rosters --targets 01234 --calm 2 --fates old-image,wiped";
    is_safe(command, &["new members save a block alone"]);
    for rule in ["ties", "lost-change"] {
        fails_without(command, rule);
    }
}

#[test]
fn forks_never_merge() {
    let command = "rosters --members 0 --targets 012,03 --calm 2 --changes 4 --restarts 1 --fates old-image --strays";
    is_safe(command, &["rosters fork"]);
    fails_without(command, "chain");
}
