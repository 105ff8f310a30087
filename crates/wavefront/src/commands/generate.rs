//! `wavefront generate`.

use anstream::println;
use anyhow::{Context, Result, ensure};
use clap::builder::PossibleValuesParser;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::UNIX_EPOCH;
use wavefront_workload::national::National;
use wavefront_workload::{Shape, Size, Workload};

const NATIONAL: &str = "national";

#[derive(clap::Args)]
pub struct GenerateArgs {
    /// The kind of graph; `national` is Halvard's with a country's meters beside it, and also has national.json
    #[arg(value_parser = PossibleValuesParser::new(Shape::ALL.map(Shape::name).into_iter().chain([NATIONAL])))]
    shape: String,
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
    /// Of `national`: wide is 4,000,000 meters for 2 days; deep, slice and full are 40,000, 400,000 and 4,000,000 for 430
    #[arg(long, conflicts_with_all = ["meters", "days"])]
    size: Option<Country>,
    /// Of `national` [default: 2000]
    #[arg(long)]
    meters: Option<u64>,
    /// Of `national`: the length of its history [default: 40]
    #[arg(long)]
    days: Option<u32>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Country {
    Wide,
    Deep,
    Slice,
    Full,
}

impl Country {
    fn meters_and_days(self) -> (u64, u32) {
        match self {
            Self::Wide => (4_000_000, 2),
            Self::Deep => (40_000, 430),
            Self::Slice => (400_000, 430),
            Self::Full => (4_000_000, 430),
        }
    }
}

pub fn run(
    GenerateArgs { shape, dir, scale, load, seconds, seed, size, meters, days }: GenerateArgs,
) -> Result<ExitCode> {
    ensure!(scale > 0.0 && scale <= 1000.0, "--scale must be above 0 and at most 1000");
    ensure!(load > 0.0 && load <= 100_000.0, "--load must be above 0 and at most 100000");
    let is_sized = size.is_some() || meters.is_some() || days.is_some();
    ensure!(shape == NATIONAL || !is_sized, "only the shape {NATIONAL} has --size, --meters and --days");
    let mut workload = Shape::named(&shape).unwrap_or(Shape::Halvard).generate(Size { scale, load, seconds, seed });
    if shape == NATIONAL {
        let (meters, days) = size.map_or((meters.unwrap_or(2000), days.unwrap_or(40)), Country::meters_and_days);
        let now_ms = UNIX_EPOCH.elapsed()?.as_millis() as u64;
        let national = National::ending_at(now_ms, meters, days, seed);
        national.check(now_ms).map_err(anyhow::Error::msg)?;
        national.add_to(&mut workload.graph);
        write(&dir, "national.json", &serde_json::to_vec_pretty(&national)?)?;
    }
    save(&workload, &dir)?;
    let (sources, reactors) = (workload.graph.sources.len(), workload.graph.reactors.len());
    println!("wrote a graph of {sources} sources and {reactors} reactors, and its traffic, to {}", dir.display());
    Ok(ExitCode::SUCCESS)
}

pub fn save(Workload { graph, calm, storm, day }: &Workload, dir: &Path) -> Result<()> {
    write(dir, "graph.json", &serde_json::to_vec(graph)?)?;
    let traffic = [("calm.json", calm), ("storm.json", storm), ("day.json", day)];
    traffic.into_iter().try_for_each(|(name, traffic)| write(dir, name, &serde_json::to_vec_pretty(traffic)?))
}

fn write(dir: &Path, name: &str, bytes: &[u8]) -> Result<()> {
    let written = fs::create_dir_all(dir).and_then(|()| fs::write(dir.join(name), bytes));
    written.with_context(|| format!("cannot write to {}", dir.display()))
}
