//! Counts what a storm and an edit cost, so that a slowdown fails without a clock.

use wavefront_graph::Kinds;
use wavefront_sim::{Scenario, Simulation, Watch};

fn simulation(name: &str) -> Simulation {
    let path = std::path::Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios").join(name);
    Simulation::new(Kinds::standard()).scenario(Scenario::load(&path).unwrap())
}

#[test]
fn runners_go_on_through_edits_and_one_that_is_too_early_is_not_held_at_each_try() {
    for seed in 152..155 {
        let run = simulation("regressions/period-rewired-in-an-error.toml").run(seed, Watch::default());
        let counters = run.unwrap().counters;
        assert!(2 * counters.get("runner_went_on") > counters.get("runner_started"), "{counters:?}");
        assert!(counters.get("change_started") < 3 * counters.get("graph_changed"), "{counters:?}");
    }
}

#[test]
fn a_storm_takes_no_more_jobs_packets_or_bytes_than_it_did() {
    let report = simulation("work/storm.toml").run(1, Watch::default()).unwrap();
    assert!(report.violations.is_empty());
    let work = report.speed.work;
    // Each count with what it was when its bound was set.
    let counts = [
        (work.jobs_per_wave, 26.3),
        (work.packets_per_wave, 40.7),
        (work.bytes_sent_per_update, 325.0),
        (work.bytes_saved_per_update, 6.2),
    ];
    assert!(counts.iter().all(|&(count, was)| count > 0.0 && count < 1.2 * was), "{work:?}");
    assert!(work.workers_jobs_per_wave < 1.0, "{work:?}");
}
