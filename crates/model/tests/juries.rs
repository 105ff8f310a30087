//! Exhaustive searches of the model of juries. Each string is also a command line for the `wavefront-model` program.

use clap::Parser;
use wavefront_model::check;
use wavefront_model::juries::{CONSTANCY, Juries, PROOF, RECORD, UNSEEN};

/// All claims hold within these bounds, and `claim` breaks without each of the rules.
fn rests_on(claim: &str, command: &str, rules: &[&str], situation: &str) {
    let search = |command: &str| check(Juries::parse_from(command.split(' ')), 1);
    let report = search(command);
    assert!(report.broken.is_none() && report.reached.contains(&situation), "{command}: {report}");
    for rule in rules {
        assert_eq!(search(&format!("{command} --without {rule}")).broken, Some(claim), "without {rule}");
    }
}

#[test]
fn one_lost_runner_or_one_move_changes_no_value() {
    let rules = ["since", "seniority", "one-ballot", "three-seats"];
    rests_on(CONSTANCY, "juries --changes 2", &rules, "a runner that voted is moved");
}

#[test]
fn a_quarantine_reaches_back_to_no_released_wave() {
    rests_on(UNSEEN, "juries --changes 1 --give-up --version-4", &["seconders"], "a wave is shown to be unseen");
}

#[test]
fn one_runner_that_is_silent_has_no_wave_withheld() {
    rests_on(PROOF, "juries --changes 1 --give-up", &["second-release"], "a wave is shown to be unseen");
}

#[test]
fn a_juror_that_gave_up_keeps_its_seat_until_another_has_released_the_wave() {
    rests_on(CONSTANCY, "juries --runners 4 --changes 1 --give-up", &["released-first"], "a juror is outvoted");
}

const IS_RETRIED: &str = "a second jury's value is logged";

#[test]
fn a_logged_value_outlasts_all_who_agreed_on_it() {
    rests_on(
        RECORD,
        "juries --recorded --runners 2 --nodes 2 --changes 4 --losses 2",
        &["retrial", "precedent"],
        IS_RETRIED,
    );
}

#[test]
#[ignore = "takes minutes"]
fn nor_do_longer_stories() {
    rests_on(CONSTANCY, "juries --changes 2 --give-up", &["released-first"], "a juror is outvoted");
    let is_lost = "a value is lost with both who agreed";
    rests_on(CONSTANCY, "juries --changes 3", &["retirement", "numbers", "fresh-pulls"], "a juror is outvoted");
    rests_on(CONSTANCY, "juries --changes 3 --losses 2", &["saved-juries"], is_lost);
    rests_on(CONSTANCY, "juries --runners 2 --nodes 3 --changes 4 --losses 2", &["processes"], is_lost);
}
