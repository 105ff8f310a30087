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
use wavefront_graph::{Edit, GraphSpec};
use wavefront_node::ChangeReport;

/// Outlasts a failover.
const RETRY_FOR: Duration = Duration::from_secs(15);
const RETRY_PAUSE: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
pub struct Args {
    /// The whole graph as it is to be, in JSON or TOML [default: this program's own graph]
    file: Option<PathBuf>,
    #[command(flatten)]
    change: Change,
}

/// What `apply` and `edit` have in common.
#[derive(clap::Args)]
pub struct Change {
    /// Show the plan, and change nothing
    #[arg(long)]
    dry_run: bool,
    /// Signals whose state may be lost, in which * stands for any run of characters
    #[arg(long, value_name = "NAME", value_delimiter = ',')]
    drop_state: Vec<String>,
    #[command(flatten)]
    target: Target,
}

pub fn run(Args { file, change }: Args, app: &App) -> Result<ExitCode> {
    // The nodes check the graph, since this program need not have their kinds. With the text they can name a line.
    let graph: Value = match &file {
        Some(file) => GraphSpec::load(file)?.origin.text().into(),
        None => serde_json::to_value(app.own_graph().context("this program has no graph of its own: name a file")?)?,
    };
    let nodes = change.nodes()?;
    let planned = send(&nodes, &json!({"graph": graph, "dry_run": true}))?;
    print!("{}", planned.plan);
    if !change.dry_run {
        print_wave(&change.send(
            &nodes,
            &planned.edit.context("the node's answer has no edit")?,
            Some(planned.base),
        )?);
    }
    Ok(ExitCode::SUCCESS)
}

impl Change {
    /// Those that were given, and those that they know of.
    pub fn nodes(&self) -> Result<Vec<Remote>> {
        let given = self.target.nodes()?;
        let (first, report) = operator::find(&given)?;
        let advertised = report.status.nodes.iter().map(|it| &it.http);
        Ok(given.iter().map(|it| &it.http).chain(advertised).map(|http| first.at(http)).collect())
    }

    pub fn send(&self, nodes: &[Remote], edit: &Edit, base: Option<u64>) -> Result<ChangeReport> {
        let request = json!({"edit": edit, "base": base, "dry_run": self.dry_run, "drop_state": self.drop_state});
        send(nodes, &request).map_err(|error| {
            anyhow::anyhow!(format!("{error:#}").replace("name them in drop_state", "name them with --drop-state"))
        })
    }
}

pub fn print_wave(report: &ChangeReport) {
    report.wave.into_iter().for_each(|wave| println!("in force from wave {wave}"));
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
