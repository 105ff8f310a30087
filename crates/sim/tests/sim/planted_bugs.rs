//! The checks can fail: each bug planted in the node is found.

use crate::lanes::WITH_LOANS;
use rayon::prelude::*;
use std::ops::{ControlFlow, Range};
use std::path::Path;
use wavefront_core::Bug;
use wavefront_graph::Kinds;
use wavefront_sim::{Promise, Scenario, Simulation, Violation, Watch};

const SEEDS: u64 = 1_000;
const OF_STRIPES: [Bug; 4] =
    [Bug::LackingNodesAreReplicas, Bug::StripesNotHandedOver, Bug::EarlierRunsHold, Bug::UnsavedCatalogSweeps];
const OF_HISTORY: [Bug; 3] = [Bug::OldCodeFreedEarly, Bug::UncoveredHistoryExcused, Bug::CodesNotCompared];
const OF_LOANS: [Bug; 2] = [Bug::MovedBatchCounted, Bug::ReceiptsNotLent];
/// Every seed from here on has stripes.
const WITH_STRIPES: u64 = 800_000_000;

/// A bug that loses or garbles data must be caught doing that, not by some delay or loss of history that it causes on the way.
fn betrays(bug: Bug, violation: &Violation) -> bool {
    let loses_history = violation.message.contains("offers history only");
    match bug {
        Bug::StatesDiffer => violation.message.contains("saved different states"),
        Bug::OwedHistoryDeleted => violation.message.contains("deleted the waves"),
        _ if OF_STRIPES.contains(&bug) => violation.promise == Promise::Durable,
        Bug::OldCodeFreedEarly => loses_history,
        Bug::UncoveredHistoryExcused | Bug::CodesNotCompared => violation.message.contains("history would not outlive"),
        // The audit of the disks ends the run before anything is lost.
        Bug::OldBlobsNotRenewed if violation.message.contains("history would not outlive") => true,
        Bug::NoRepair => violation.promise == Promise::Timely,
        // The log then names a parcel that no disk has, which stops the intake or leaves a hole in the history.
        Bug::BlobOfferedUnsaved if loses_history || violation.message.contains("no write was acknowledged") => true,
        // A state is then on no disk. Nothing wrong is said, but its cell never starts again, or the past is gone.
        Bug::FloorIgnored | Bug::OldBlobsNotRenewed => {
            loses_history || matches!(violation.promise, Promise::Timely | Promise::Recovers)
        }
        _ if loses_history => false,
        _ => matches!(violation.promise, Promise::ExactlyOnce | Promise::GlitchFree | Promise::InOrder),
    }
}

#[test]
fn each_is_found_within_a_thousand_seeds() {
    let is_drawn = |bug: &Bug| {
        !OF_STRIPES.contains(bug)
            && !OF_HISTORY.contains(bug)
            && !OF_LOANS.contains(bug)
            && ![Bug::OwedHistoryDeleted, Bug::NewcomerVotesOnThePast, Bug::NoRetrial].contains(bug)
    };
    find(Bug::ALL.iter().copied().filter(is_drawn), 0..SEEDS, None);
}

/// Writes stop before most disks are full, so drawn seeds seldom press one hard enough.
#[test]
fn so_is_the_deletion_of_owed_history_on_a_disk_that_fills() {
    let mut pressed = scenario("regressions/unreadable-bytes-fill-a-disk.toml");
    // With its own load and sinks, a hundred seeds may never fill a disk while history is owed.
    (pressed.clients.named, pressed.clients.commit_s, pressed.traffic.updates_per_s) = (3, 25.0, 600.0);
    find([Bug::OwedHistoryDeleted], 0..100, Some(pressed));
}

/// It takes two copies that err in the same way, which no seed draws.
#[test]
fn so_is_a_second_pair_that_agrees() {
    find([Bug::NewcomerVotesOnThePast], 0..200, Some(scenario("juries/newcomer-sides-with-the-outvoted.toml")));
}

#[test]
fn so_is_a_value_that_outlives_its_jury() {
    find([Bug::NoRetrial], 0..20, Some(scenario("juries/all-that-agreed-are-cut-off.toml")));
}

#[test]
fn so_is_an_old_code_that_is_freed_early() {
    find([Bug::OldCodeFreedEarly], 0..20, Some(scenario("cases/recut-history-beside-a-lost-minority.toml")));
}

#[test]
fn so_are_fragments_of_two_codes_that_count_together() {
    find([Bug::CodesNotCompared], 0..20, Some(scenario("cases/two-codes-and-replaced-disks.toml")));
}

#[test]
fn so_is_a_replica_that_lacks_what_is_not_covered() {
    find([Bug::UncoveredHistoryExcused], 0..SEEDS, None);
}

fn scenario(name: &str) -> Scenario {
    Scenario::load(&Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios").join(name)).unwrap()
}

#[test]
fn so_is_each_that_puts_stripes_at_risk() {
    find(OF_STRIPES, WITH_STRIPES..WITH_STRIPES + SEEDS, None);
}

#[test]
fn so_is_each_in_the_lending_of_writers() {
    find(OF_LOANS, WITH_LOANS..WITH_LOANS + 100, None);
}

/// Most bugs show within a few seeds, so a search on all cores would play many for nothing.
fn find(bugs: impl IntoIterator<Item = Bug>, seeds: Range<u64>, scenario: Option<Scenario>) {
    let threads = rayon::current_num_threads().div_ceil(5);
    let simulation = || scenario.iter().cloned().fold(Simulation::new(Kinds::standard()), Simulation::scenario);
    let sound = simulation();
    let missed = Vec::from_par_iter(Vec::from_iter(bugs).into_par_iter().filter(|&bug| {
        let buggy = simulation().settings(move |settings| settings.bug = Some(bug));
        let mut found = None;
        let sweep = buggy.sweep(seeds.clone(), threads, |report| {
            // A seed that fails anyway proves nothing about this bug.
            let passes_without_it = || sound.run(report.seed, Watch::default()).unwrap().violations.is_empty();
            let evidence = report.violations.iter().find(|violation| betrays(bug, violation));
            if let Some(violation) = evidence.filter(|_| found.is_none() && passes_without_it()) {
                found = Some((report.seed, violation.clone()));
            }
            if found.is_some() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        });
        sweep.unwrap();
        found.inspect(|(seed, violation)| println!("{bug:?}: seed {seed}, {violation}")).is_none()
    }));
    assert!(missed.is_empty(), "not found: {missed:?}");
}
