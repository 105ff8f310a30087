//! More writes than the disks or the links take are refused, and cost no election.

use std::path::Path;
use wavefront_graph::Kinds;
use wavefront_sim::{Scenario, Simulation};

fn outlasts(case: &str, seed: u64) {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios/cases").join(case);
    let sweep = Simulation::new(Kinds::standard()).scenario(Scenario::load(&path).unwrap()).check(seed..seed + 1);
    assert!(sweep.reached.contains_key("write_refused_as_overload"));
    assert!(!sweep.reached.contains_key("stepped_down"));
}

#[test]
fn a_leader_outlasts_overloaded_disks() {
    outlasts("disks-overloaded.toml", 0);
}

#[test]
fn a_leader_outlasts_disks_of_half_that_speed() {
    outlasts("disks-far-overloaded.toml", 0);
}

#[test]
fn shards_on_slow_links_do_not_jam() {
    outlasts("slow-links-overloaded.toml", 0);
}

#[test]
fn shards_on_slow_links_starve_no_writer() {
    outlasts("slow-links-overloaded.toml", 6);
}
