//! `wavefront bench`.

use super::target::Access;
use crate::App;
use crate::bench::{self, Churn, Fault, Harm, Options, national};
use crate::local::ClusterFile;
use anstream::{print, println};
use anyhow::{Result, ensure};
use std::path::PathBuf;
use std::process::ExitCode;
use wavefront_graph::Graph;
use wavefront_workload::Traffic;

#[derive(clap::Args)]
pub struct BenchArgs {
    /// The folder of a cluster started by `up`
    #[arg(long, required_unless_present = "attach")]
    dir: Option<PathBuf>,
    /// The client addresses of one or more nodes of any cluster
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',', conflicts_with = "dir")]
    attach: Vec<String>,
    /// The traffic file to play
    #[arg(long, value_name = "FILE", required_unless_present_any = ["part_of", "national"])]
    traffic: Option<PathBuf>,
    /// Play the national load of this file, and beside it any --traffic for as long as that takes
    #[arg(long, value_name = "FILE", conflicts_with_all = ["part_of", "seconds", "fault", "churn", "http"])]
    #[arg(conflicts_with = "crowd_options")]
    national: Option<PathBuf>,
    /// Only send a share of the traffic of the benchmark that listens here
    #[arg(long, value_name = "HOST:PORT")]
    #[arg(conflicts_with_all = ["traffic", "graph", "json", "rate_factor", "seconds", "fault", "churn", "Options"])]
    part_of: Option<String>,
    /// Refuse to run unless the cluster has this graph
    #[arg(long, value_name = "FILE")]
    graph: Option<PathBuf>,
    /// Print the report as one line of JSON
    #[arg(long)]
    json: bool,
    /// Multiply every rate
    #[arg(long, value_name = "FACTOR", default_value_t = 1.0)]
    rate_factor: f64,
    /// Cut the traffic short or repeat it, so that it lasts this long
    #[arg(long)]
    seconds: Option<f64>,
    /// Kill a node this often and start it again, every third one with an empty disk
    #[arg(long, value_name = "SECONDS", conflicts_with_all = ["attach", "fault"])]
    churn: Option<f64>,
    /// Kill or stop the leader, or the busiest other node, at this second, as in kill:leader@10; or kill a minority
    #[arg(long, value_name = "kill|stop:leader|busiest|minority@SECONDS", conflicts_with = "attach")]
    fault: Option<Fault>,
    #[command(flatten)]
    access: Access,
    #[command(flatten)]
    options: Options,
    #[command(flatten)]
    national_options: national::NationalOptions,
}

pub fn run(args: BenchArgs, app: &App) -> Result<ExitCode> {
    ensure!(args.rate_factor > 0.0, "--rate-factor must be above 0");
    let local = args.dir.as_deref().map(ClusterFile::load).transpose()?;
    let nodes = local.as_ref().map_or_else(|| args.access.remote(&args.attach), |file| args.access.local(file))?;
    let local = local.map_or(Vec::new(), |file| file.nodes);
    let traffic = args.traffic.map(|file| Traffic::load(&file)).transpose()?;
    let traffic = traffic.map(|traffic| traffic.with_rate_factor(args.rate_factor));
    let wanted = args.graph.map(|file| Graph::load(&file, app.kinds())).transpose()?;
    if let Some(file) = args.national {
        let options = (args.options, args.national_options);
        let report = national::run(&nodes, national::load(&file)?, traffic, wanted, app.kinds(), options)?;
        return show(&report, args.json, report.problem.is_none());
    }
    let Some(mut traffic) = traffic else {
        let played = bench::take_part(&args.part_of.unwrap_or_default(), &nodes, app.kinds())?;
        let lag = played.map(|played| format!("; the generator's lag was {}", played.lag.spread()));
        println!("sent its share{}", lag.unwrap_or_default());
        return Ok(ExitCode::SUCCESS);
    };
    if let Some(seconds) = args.seconds {
        traffic = traffic.lasting(seconds)?;
    }
    let harm = Harm {
        churn: args.churn.map(|every_s| Churn::new(every_s, local.clone())).transpose()?,
        fault: args.fault.map(|fault| fault.aim(local, traffic.seconds())).transpose()?,
    };
    let report = bench::run(&nodes, &traffic, wanted, app.kinds(), harm, args.options)?;
    show(&report, args.json, report.problem.is_none())
}

fn show(report: &(impl serde::Serialize + std::fmt::Display), as_json: bool, is_right: bool) -> Result<ExitCode> {
    if as_json {
        println!("{}", serde_json::to_string(report)?);
    } else {
        print!("{report}");
    }
    Ok(if is_right { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
