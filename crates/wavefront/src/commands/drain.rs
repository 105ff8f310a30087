//! `wavefront drain`.

use super::target::Target;
use anyhow::Result;
use std::process::ExitCode;

#[derive(clap::Args)]
pub struct Args {
    /// The node's name, as `status` shows it
    node: String,
    #[command(flatten)]
    target: Target,
}

pub fn run(Args { node, target }: Args) -> Result<ExitCode> {
    let (asked, report) = target.find()?;
    // The node that leaves may stop before it has answered, so ask one that stays.
    let other = report.status.nodes.iter().find(|other| other.up && !other.draining && other.name != node);
    let http = other.filter(|_| report.status.name == node).map_or(&asked.http, |other| &other.http);
    asked.at(http).command("drain", &serde_json::json!({ "node": node }))?;
    println!("{node} is drained: its process ends once it has left the cluster");
    Ok(ExitCode::SUCCESS)
}
