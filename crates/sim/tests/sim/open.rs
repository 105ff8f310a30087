//! Scenarios that show an open bug now and then. Any change to the node shifts their timing, so each may also pass.
//! Those in `large` take minutes, and are run by hand.

use rayon::prelude::*;
use std::path::Path;
use wavefront_graph::Kinds;
use wavefront_sim::{Promise, Scenario, Simulation, Watch};

#[test]
fn an_open_scenario_breaks_no_promise_but_the_one_in_its_first_line() {
    let entries = std::fs::read_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios/open")).unwrap();
    entries.map(|entry| entry.unwrap().path()).filter(|path| path.is_file()).par_bridge().for_each(|path| {
        let (text, scenario) = (std::fs::read_to_string(&path).unwrap(), Scenario::load(&path).unwrap());
        let is_named = |promise: Promise| text.lines().next().unwrap().contains(&format!(" {promise}: "));
        let seed = scenario.seed.expect("an open scenario names its seed");
        let report = Simulation::new(Kinds::standard()).scenario(scenario).run(seed, Watch::default()).unwrap();
        println!("{}: {:?}", path.display(), report.violations.first());
        assert!(report.values_checked > 0 || !report.violations.is_empty());
        assert_eq!(report.violations.iter().find(|violation| !is_named(violation.promise)), None, "{path:?}");
    });
}
