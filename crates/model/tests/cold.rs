//! Exhaustive searches of the models of cold state. Each string is also a command line for the `wavefront-model` program.

use clap::Parser;
use wavefront_model::catalog::{Catalog, FREEING, KEEPING, SWEEPING};
use wavefront_model::codes::{self, Codes};
use wavefront_model::expiry::{Expiry, OWING};
use wavefront_model::history::{self, History};
use wavefront_model::settling::{self, Settling};
use wavefront_model::stripes::{PROGRESS, SURVIVAL, Stripes, THRIFT, TRUTH};
use wavefront_model::{Report, check};

const AT_THE_EDGE: &str = "only k fragments are left";
const LAZY: &str = "can_lose is whole, though a member lacks its fragment";
const HANDED_OVER: &str = "the last change hands the stripe over";
const WAITED: &str = "a change waits for repair";

fn search(command: &str) -> Report {
    let report = match command.split(' ').next() {
        Some("stripes") => check(Stripes::parse_from(command.split(' ')), 1),
        Some("history") => check(History::parse_from(command.split(' ')), 1),
        Some("codes") => check(Codes::parse_from(command.split(' ')), 1),
        Some("settling") => check(Settling::parse_from(command.split(' ')), 1),
        Some("expiry") => check(Expiry::parse_from(command.split(' ')), 1),
        _ => check(Catalog::parse_from(command.split(' ')), 1),
    };
    println!("{command}: {report}");
    report
}

/// All claims hold within these bounds, so a claim that breaks without a rule is that rule's doing.
fn holds(command: &str, situations: &[&str]) {
    let report = search(command);
    assert_eq!(report.broken, None);
    for situation in situations {
        assert!(report.reached.contains(situation), "never reached: {situation}");
    }
}

fn breaks(claim: &str, command: &str, rules: &[&str]) {
    let only = if [SURVIVAL, history::SURVIVAL].contains(&claim) { " --survival-only" } else { "" };
    for rule in rules {
        assert_eq!(search(&format!("{command} --without {rule}{only}")).broken, Some(claim), "without {rule}");
    }
}

#[test]
fn a_stripe_outlives_one_lost_minority_after_another() {
    let command = "stripes --members 5 -k 2";
    holds(command, &[AT_THE_EDGE, LAZY]);
    breaks(SURVIVAL, command, &["coded-quorum", "replicas", "silence-lacks", "runs", "slots", "sync-first"]);
    breaks(SURVIVAL, command, &["checksums", "catalog-first", "unsaved-stripes"]);
}

#[test]
fn can_lose_rests_on_who_is_called_a_replica() {
    let command = "stripes --members 7 -k 3";
    holds(command, &[AT_THE_EDGE, LAZY]);
    breaks(TRUTH, command, &["replicas"]);
}

#[test]
fn a_reboot_moves_nothing() {
    let command = "stripes --members 3 -k 2";
    holds(command, &[AT_THE_EDGE]);
    breaks(THRIFT, command, &["listing-first"]);
}

#[test]
fn a_join_raises_the_minority_only_with_its_fragments() {
    let command = "stripes --members 4 -k 2 --changes 1:0";
    holds(command, &[HANDED_OVER, WAITED]);
    breaks(SURVIVAL, command, &["handover", "only-gone-excused"]);
}

#[test]
fn a_drain_or_an_eviction_hands_over_first() {
    let command = "stripes --members 4 -k 2 --changes 0:1";
    holds(command, &[HANDED_OVER, WAITED]);
    breaks(SURVIVAL, command, &["handover", "only-gone-excused", "silence-is-no-loss"]);
}

#[test]
fn an_eviction_waits_for_no_member_that_is_given_up() {
    let command = "stripes --members 5 -k 3 --changes 0:1";
    holds(command, &[HANDED_OVER, WAITED]);
    breaks(PROGRESS, command, &["gone-excused", "narrowing"]);
}

#[test]
fn rot_on_a_minority_is_found_before_that_becomes_the_majority() {
    let command = "stripes --members 3 -k 2 --changes 0:1";
    holds(command, &[HANDED_OVER, WAITED]);
    breaks(SURVIVAL, command, &["audit"]);
}

#[test]
fn a_member_is_replaced_and_then_returns() {
    holds("stripes --members 3 -k 2 --changes 1:1,1:0", &[HANDED_OVER, WAITED]);
}

#[test]
fn a_cluster_shrinks_past_its_code_only_with_a_new_one() {
    let command = "stripes --members 4 -k 3,2 --changes 0:1";
    holds(command, &["the stripe is coded again", HANDED_OVER]);
    breaks(SURVIVAL, command, &["width", "old-code"]);
}

#[test]
fn only_garbage_is_deleted_and_all_of_it() {
    let situations =
        ["only history keeps a stripe", "an expired stripe is deleted", "a stripe is under way across a checkpoint"];
    holds("catalog", &situations);
    breaks(
        KEEPING,
        "catalog",
        &["saved", "history", "logged-expiry", "horizon", "pending", "fresh-names", "own-stripes"],
    );
    breaks(SWEEPING, "catalog", &["earlier-terms"]);
    breaks(KEEPING, "catalog", &["written-listed"]);
    breaks(FREEING, "catalog", &["disowning"]);
}

#[test]
fn history_goes_only_by_a_decision_in_the_log() {
    holds("expiry", &["history is deleted", "a commit outlives a lost decision"]);
    breaks(OWING, "expiry", &["saved", "logged"]);
}

#[test]
fn history_outlives_one_replacement_after_another_and_is_stored_once() {
    let command = "history --members 7 -k 2 --losses 7";
    holds(command, &[LAZY]);
    breaks(history::SURVIVAL, command, &["replicas"]);
    breaks(history::TRUTH, command, &["slots"]);
    breaks(history::THRIFT, command, &["same-code"]);
}

#[test]
fn only_fragments_that_fit_together_count() {
    holds("codes", &["can_lose is whole again beside two codes"]);
    breaks(codes::TRUTH, "codes", &["codes", "indexes", "originals"]);
    breaks(codes::CALM, "codes", &["saving"]);
}

#[test]
fn the_state_outlives_changes_that_do_not_write_it_again() {
    let situations = ["a node that lacks the blob votes again", "the members change without a renewal"];
    for command in ["settling -k 2 --targets 012,0123,01234", "settling --members 012 -k 1 --targets 0,013,01234"] {
        holds(command, &situations);
        breaks(settling::SURVIVAL, command, &["readmission", "new-side", "minority"]);
    }
}

#[test]
fn history_is_repaired_lazily_where_it_has_slack() {
    holds("history --members 11 -k 2 --losses 3", &[LAZY]);
}

#[test]
fn an_old_code_is_freed_only_once_the_new_one_is_covered() {
    let command = "history --members 7 -k 3 --drains 2 --losses 3";
    holds(command, &["the old code is freed, and the leavers are gone"]);
    breaks(history::SURVIVAL, command, &["cover-first", "hand-over"]);
}
