//! How many simulated seconds one core plays in a second: `cargo bench -p wavefront-sim [-- NAME]`.

use std::time::Instant;
use wavefront_graph::Kinds;
use wavefront_sim::{Scenario, Simulation, Watch};

// As in the `wavefront` program.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const HALVARD: &str = r#"
    graph = { shape = "halvard", reactors = 6000 }
    traffic.weather = "calm"
"#;

fn main() {
    let cases = [
        ("small", "nodes = 5\nseconds = 600\ngraph.reactors = 100\ntraffic.updates_per_s = 1000".to_string()),
        ("halvard", format!("nodes = 150\nseconds = 20\nlinks.delay_ms = [1, 50]\n{HALVARD}")),
        ("halvard-near", format!("nodes = 150\nseconds = 20\n{HALVARD}")),
        ("thousand", format!("nodes = 1000\nseconds = 10\nlinks.delay_ms = [1, 50]\n{HALVARD}")),
    ];
    let wanted = std::env::args().skip(1).find(|word| !word.starts_with('-'));
    for (name, text) in cases.into_iter().filter(|(name, _)| wanted.as_ref().is_none_or(|wanted| wanted == name)) {
        let scenario = Scenario::from_toml(&text).expect("the scenario is valid");
        let started = Instant::now();
        let report = Simulation::new(Kinds::standard()).scenario(scenario).run(1, Watch::default()).expect("it runs");
        let took_s = started.elapsed().as_secs_f64();
        assert_eq!(report.violations, [], "{name}");
        println!(
            "{name}: {} nodes, {} updates, {} waves, {} events; {:.1} s in {took_s:.2} s = {:.2} simulated seconds a second",
            report.nodes,
            report.updates_saved,
            report.waves_checked,
            report.events,
            report.simulated_s,
            report.simulated_s / took_s
        );
    }
}
