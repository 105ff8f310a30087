//! Alarms go through the leader and wait for no shard, and a writer's batches count once as it changes lanes.

use std::path::Path;
use wavefront_graph::Kinds;
use wavefront_sim::{Scenario, Simulation, Sweep};

/// Every seed from here on lends writers.
pub const WITH_LOANS: u64 = 600_000_000;

fn play(name: &str) -> Sweep {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios/lanes").join(name);
    Simulation::new(Kinds::standard()).scenario(Scenario::load(&path).unwrap()).check(0..1)
}

fn times(sweep: &Sweep, event: &str) -> u64 {
    sweep.reached.get(event).map_or(0, |it| it.times)
}

#[test]
fn meters_that_send_nothing_wake_no_shard() {
    assert_eq!(times(&play("alarms-behind-shards.toml"), "writer_lent"), 0);
}

#[test]
fn writers_of_bulk_are_lent_and_come_back() {
    let sweep = play("alarms-beside-bulk.toml");
    let [lent, returned] = ["writer_lent", "writer_returned"].map(|event| times(&sweep, event));
    assert!(lent >= 4 && returned == lent, "{lent} and {returned}");
}

#[test]
fn a_shard_with_too_much_hands_writers_to_another() {
    let sweep = play("a-load-grows.toml");
    assert!(times(&sweep, "writer_returned") > 0 && times(&sweep, "awake_shards_changed") >= 2, "{:?}", sweep.reached);
}

#[test]
fn a_leader_on_a_slow_link_lends_small_writers_too() {
    let sweep = play("the-leaders-link-is-full.toml");
    assert!(times(&sweep, "writer_lent") > 0 && times(&sweep, "batch_shed_by_full_writer") == 0, "{:?}", sweep.reached);
}

#[test]
fn the_raise_takes_the_writers_from_their_hashed_shards() {
    let sweep = play("raise-with-shards.toml");
    for event in ["shards_changed", "struck_on_writer_lent", "writer_returned"] {
        assert!(times(&sweep, event) > 0, "{event}");
    }
}

#[test]
fn writers_change_lanes_under_drawn_faults() {
    let sweep = Simulation::new(Kinds::standard()).check(WITH_LOANS..WITH_LOANS + 12);
    for event in ["writer_returned", "batch_moved_from_leader", "batch_moved_from_shard", "old_batch_resent"] {
        assert!(times(&sweep, event) > 0, "no seed reached {event}");
    }
}
