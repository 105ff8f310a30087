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
    // The node that leaves may stop before it has answered, so ask one that stays, if that is within reach.
    let other = report.status.nodes.iter().find(|other| other.up && !other.draining && other.name != node);
    let other = other.filter(|_| report.status.name == node).map(|other| asked.at(&other.http));
    other
        .filter(|other| other.status().is_ok())
        .unwrap_or(asked)
        .command("drain", &serde_json::json!({ "node": node }))?;
    println!("{node} is drained: its process ends once it has left the cluster");
    Ok(ExitCode::SUCCESS)
}
