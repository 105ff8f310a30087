//! How many simulated seconds one core plays in a second: `cargo bench -p wavefront-sim [-- NAME]`.

use std::ops::ControlFlow;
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

/// What a sweep costs. A change that only saves time leaves the trace as it is.
fn drawn() {
    let started = Instant::now();
    let sweep = Simulation::new(Kinds::standard()).sweep(0..100, 1, |_| ControlFlow::Continue(())).expect("they run");
    let each_ms = started.elapsed().as_secs_f64() * 1e3 / sweep.seeds as f64;
    println!(
        "drawn: {} seeds, {} events, trace {:016x}; {each_ms:.1} ms a seed",
        sweep.seeds, sweep.events, sweep.trace_hash
    );
}

fn main() {
    let cases = [
        ("small", "nodes = 5\nseconds = 600\ngraph.reactors = 100\ntraffic.updates_per_s = 1000".to_string()),
        ("halvard", format!("nodes = 150\nseconds = 20\nlinks.delay_ms = [1, 50]\n{HALVARD}")),
        ("halvard-near", format!("nodes = 150\nseconds = 20\n{HALVARD}")),
        ("thousand", format!("nodes = 1000\nseconds = 10\nlinks.delay_ms = [1, 50]\n{HALVARD}")),
    ];
    let wanted = std::env::args().skip(1).find(|word| !word.starts_with('-'));
    let is_wanted = |name: &str| wanted.as_ref().is_none_or(|wanted| wanted == name);
    if is_wanted("drawn") {
        drawn();
    }
    for (name, text) in cases.into_iter().filter(|(name, _)| is_wanted(name)) {
        let scenario = Scenario::from_toml(&text).expect("the scenario is valid");
        let started = Instant::now();
        let report = Simulation::new(Kinds::standard()).scenario(scenario).run(1, Watch::default()).expect("it runs");
        let took_s = started.elapsed().as_secs_f64();
        assert_eq!(report.violations, [], "{name}");
        println!(
            "{name}: {} nodes, {} updates, {} waves, {} events, trace {}; {:.1} s in {took_s:.2} s = {:.2} simulated seconds a second",
            report.nodes,
            report.updates_saved,
            report.waves_checked,
            report.events,
            report.trace_hash,
            report.simulated_s,
            report.simulated_s / took_s
        );
    }
}
