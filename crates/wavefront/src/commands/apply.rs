//! `wavefront apply`.

use super::target::Target;
use crate::App;
use crate::operator::{self, Remote};
use anstream::{print, println};
use anyhow::{Context, Result};
use serde_json::{Value, json};
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::{Duration, Instant};
use wavefront_graph::GraphSpec;
use wavefront_node::ChangeReport;

/// Outlasts a failover.
const RETRY_FOR: Duration = Duration::from_secs(15);
const RETRY_PAUSE: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
pub struct Args {
    /// The whole graph as it is to be, in JSON or TOML [default: this program's own graph]
    file: Option<PathBuf>,
    /// Show the plan, and change nothing
    #[arg(long)]
    dry_run: bool,
    /// Signals whose state may be lost, in which * stands for any run of characters
    #[arg(long, value_name = "NAME", value_delimiter = ',')]
    drop_state: Vec<String>,
    #[command(flatten)]
    target: Target,
}

pub fn run(Args { file, dry_run, drop_state, target }: Args, app: &App) -> Result<ExitCode> {
    // The nodes check the graph, since this program need not have their kinds. With the text they can name a line.
    let graph = match &file {
        Some(file) => GraphSpec::load(file).map(|_| std::fs::read_to_string(file))??.into(),
        None => serde_json::to_value(app.own_graph().context("this program has no graph of its own: name a file")?)?,
    };
    let (nodes, mut request) = (target.nodes()?, json!({"dry_run": true}));
    let (first, report) = operator::find(&nodes)?;
    let nodes: Vec<Remote> = {
        let (given, advertised) = (nodes.iter().map(|it| &it.http), report.status.nodes.iter().map(|it| &it.http));
        given.chain(advertised).map(|http| first.at(http)).collect()
    };
    request["graph"] = graph;
    let planned = send(&nodes, &request)?;
    if planned.plan.is_empty() && planned.id != planned.base {
        println!("reorder signals");
    } else {
        print!("{}", planned.plan);
    }
    if dry_run {
        return Ok(ExitCode::SUCCESS);
    }
    (request["dry_run"], request["base"], request["drop_state"]) =
        (false.into(), planned.base.into(), drop_state.into());
    let applied = send(&nodes, &request).map_err(|error| {
        anyhow::anyhow!(format!("{error:#}").replace("name them in drop_state", "name them with --drop-state"))
    })?;
    println!("in force from wave {}", applied.wave.context("the node's answer names no wave")?);
    Ok(ExitCode::SUCCESS)
}

/// Sending a change again is safe: a graph that is in force is left as it is.
fn send(nodes: &[Remote], request: &Value) -> Result<ChangeReport> {
    let (request, started) = (request.to_string(), Instant::now());
    loop {
        let (node, _) = operator::find(nodes)?;
        let response = node.post("graph", request.as_bytes());
        if response.as_ref().is_ok_and(|response| !response.status().is_server_error()) || started.elapsed() > RETRY_FOR
        {
            return node.answer(response);
        }
        std::thread::sleep(RETRY_PAUSE);
    }
}
