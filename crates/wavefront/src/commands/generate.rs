//! `wavefront generate`.

use anstream::println;
use anyhow::{Context, Result, ensure};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use std::fs;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use wavefront_workload::{Shape, Size, Workload};

#[derive(clap::Args)]
pub struct Args {
    /// The kind of graph
    #[arg(value_parser = PossibleValuesParser::new(Shape::ALL.map(Shape::name)).try_map(shape))]
    shape: Shape,
    /// The folder for graph.json, calm.json, storm.json and day.json
    dir: PathBuf,
    /// Multiplies the graph's size
    #[arg(long, default_value_t = 1.0)]
    scale: f64,
    /// Multiplies the rate of updates
    #[arg(long, default_value_t = 1.0)]
    load: f64,
    /// How long each traffic file lasts
    #[arg(long, default_value_t = 30)]
    seconds: u32,
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

fn shape(name: String) -> Result<Shape, &'static str> {
    Shape::named(&name).ok_or("no such shape")
}

pub fn run(Args { shape, dir, scale, load, seconds, seed }: Args) -> Result<ExitCode> {
    ensure!(scale > 0.0 && scale <= 1000.0, "--scale must be above 0 and at most 1000");
    ensure!(load > 0.0 && load <= 100_000.0, "--load must be above 0 and at most 100000");
    let workload = shape.generate(Size { scale, load, seconds, seed });
    save(&workload, &dir)?;
    let (sources, reactors) = (workload.graph.sources.len(), workload.graph.reactors.len());
    println!("wrote a graph of {sources} sources and {reactors} reactors, and its traffic, to {}", dir.display());
    Ok(ExitCode::SUCCESS)
}

pub fn save(Workload { graph, calm, storm, day }: &Workload, dir: &Path) -> Result<()> {
    let write = || -> Result<()> {
        fs::create_dir_all(dir)?;
        fs::write(dir.join("graph.json"), serde_json::to_vec(graph)?)?;
        for (name, traffic) in [("calm.json", calm), ("storm.json", storm), ("day.json", day)] {
            fs::write(dir.join(name), serde_json::to_vec_pretty(traffic)?)?;
        }
        Ok(())
    };
    write().with_context(|| format!("cannot write to {}", dir.display()))
}
