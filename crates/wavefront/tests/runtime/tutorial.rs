//! The tutorial's code is that of an example, which is compiled, tested and run on a cluster.

use wavefront::sim::{Scenario, Simulation};

const TUTORIAL: &str = include_str!("../../../../docs/tutorial.md");

fn blocks(language: &str) -> Vec<&'static str> {
    TUTORIAL.split("```").skip(1).step_by(2).filter_map(|block| block.strip_prefix(language)).collect()
}

#[test]
fn its_rust_is_the_example() {
    let (_comment, code) = include_str!("../../examples/peak.rs").split_once("\n\n").unwrap();
    assert_eq!(blocks("rust\n").join("\n"), code);
}

#[test]
fn its_scenario_passes() {
    let scenario = Scenario::from_toml(blocks("toml\n")[0]).unwrap();
    Simulation::new(wavefront::Kinds::standard()).scenario(scenario).check(1..2);
}
