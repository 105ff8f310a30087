//! Keyed work comes in only as fast as checkpoints save it, so that a cell which has lost all its runners is soon back.

use rayon::prelude::*;
use std::path::Path;
use wavefront_graph::Kinds;
use wavefront_sim::{Detail, Report, Scenario, Simulation, Watch};

fn scenario(name: &str) -> Scenario {
    Scenario::load(&Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios/lanes").join(name)).unwrap()
}

/// Also gives the greatest age of the latest checkpoint while the traffic lasted.
fn run(scenario: Scenario, seed: u64, until: Option<f64>) -> (Report, f64) {
    let (mut log, end_s) = (vec![], scenario.seconds);
    let watch = Watch { log: Some((Detail::Events, &mut log)), until, ..Watch::default() };
    let report = Simulation::new(Kinds::standard()).scenario(scenario).run(seed, watch).unwrap();
    let (mut begun_s, mut latest_s, mut age_s) = (0.0, 0.0, 0.0f64);
    for line in String::from_utf8(log).unwrap().lines() {
        let [at_s, _, event, ..] = Vec::from_iter(line.split_whitespace())[..] else { continue };
        let Some(at_s) = at_s.parse::<f64>().ok().filter(|&at_s| at_s <= end_s) else { continue };
        match event {
            "checkpoint_started:" => begun_s = at_s,
            "checkpoint_saved:" => (age_s, latest_s) = (age_s.max(at_s - latest_s), begun_s),
            _ => {}
        }
    }
    (report, age_s.max(end_s - latest_s))
}

#[test]
fn bills_keep_the_promise_when_two_zones_are_lost_in_a_load() {
    [(0, None), (1, None), (2, Some(4))].into_par_iter().for_each(|(seed, shards)| {
        let mut scenario = scenario("two-zones-lost-in-a-load.toml");
        scenario.settings.ingest_shards = shards;
        let (report, age_s) = run(scenario, seed, (seed > 0).then_some(24.0));
        assert_eq!(report.violations, [], "seed {seed}");
        assert!(age_s <= 10.0 && report.updates_saved > 20_000, "seed {seed}: {age_s} s, {}", report.updates_saved);
    });
}
