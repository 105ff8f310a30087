//! Counts what a storm costs, so that a slowdown fails without a clock.

use wavefront_graph::Kinds;
use wavefront_sim::{Scenario, Simulation, Watch};

#[test]
fn a_storm_takes_no_more_jobs_packets_or_bytes_than_it_did() {
    let path = std::path::Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios/work/storm.toml");
    let simulation = Simulation::new(Kinds::standard()).scenario(Scenario::load(&path).unwrap());
    let report = simulation.run(1, Watch::default()).unwrap();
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
