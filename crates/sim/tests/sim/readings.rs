//! Readings in any order, on a cluster that fails. The simulator compares every wave with the oracle's.

use wavefront_graph::Kinds;
use wavefront_sim::{Scenario, Simulation, Watch};

#[test]
fn late_early_repeated_and_revised_readings_count_right_through_failover_and_changes() {
    let scenario = r#"
        nodes = 3
        seconds = 80
        graph = { shape = "metering", reactors = 40, changes = [{ at = 6 }, { at = 12 }] }
        traffic = { updates_per_s = 25, batch = 5, dated = 0.9 }
        fault = [
            { at = 3, do = "kill", nodes = "leader", for = 1 },
            { at = 9, do = "wipe", nodes = "busiest", for = 1 },
            { at = 14, do = "power-loss", nodes = "all", for = 1 },
            { at = 65, do = "kill", nodes = "leader", for = 1 },
        ]"#;
    let simulation = Simulation::new(Kinds::standard()).scenario(Scenario::from_toml(scenario).unwrap());
    for seed in 0..8 {
        let report = simulation.run(seed, Watch::default()).unwrap();
        assert!(report.violations.is_empty(), "seed {seed}: {:?}", report.violations);
    }
}
