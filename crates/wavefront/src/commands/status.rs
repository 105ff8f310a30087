//! `wavefront status`.

use super::target::Target;
use anyhow::Result;
use std::io::{self, Write};
use std::process::ExitCode;
use wavefront_core::{NodeStatus, Status};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: Target,
    /// Print the node's whole answer as JSON
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let (_, report) = args.target.find()?;
    let mut out = io::stdout().lock();
    let printed =
        if args.json { writeln!(out, "{}", serde_json::to_string(&report)?) } else { print(&mut out, &report.status) };
    match printed {
        // A reader such as `head` may leave early.
        Err(error) if error.kind() != io::ErrorKind::BrokenPipe => Err(error.into()),
        _ => Ok(if report.status.ready { ExitCode::SUCCESS } else { ExitCode::FAILURE }),
    }
}

fn print(out: &mut impl Write, status: &Status) -> io::Result<()> {
    let Status { name, saved_wave, history_wave, can_lose, nodes, .. } = status;
    match (status.ready, &status.waiting_for) {
        (true, _) => writeln!(out, "{name} is ready")?,
        (false, Some(cause)) => writeln!(out, "{name} is not ready, and waits for: {cause}")?,
        (false, None) => writeln!(out, "{name} is not ready")?,
    }
    let up = nodes.iter().filter(|node| node.up).count();
    writeln!(out, "{up} of {} nodes are up, and {can_lose} more can be lost", nodes.len())?;
    writeln!(out, "wave {saved_wave} is saved, and sinks can resume after wave {history_wave}\n")?;

    let mut rows = vec![["NODE", "HTTP", "ZONE", "STATE", "REACTORS"].map(String::from)];
    for node in nodes {
        let state = state(node, status.leader.as_ref());
        rows.push([&node.name, &node.http, &node.zone, state, &node.reactors.to_string()].map(String::from));
    }
    let widths: [usize; 5] =
        std::array::from_fn(|column| rows.iter().map(|row| row[column].chars().count()).max().unwrap_or(0));
    for row in &rows {
        let cells: Vec<_> = row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}")).collect();
        writeln!(out, "{}", cells.join("  ").trim_end())?;
    }
    for reactor in &status.quarantined {
        writeln!(out, "\n{} is quarantined since wave {}: {}", reactor.reactor, reactor.from_wave, reactor.cause)?;
    }
    Ok(())
}

fn state(node: &NodeStatus, leader: Option<&String>) -> &'static str {
    match node {
        NodeStatus { up: false, .. } => "down",
        NodeStatus { draining: true, .. } => "draining",
        _ if leader == Some(&node.name) => "leader",
        NodeStatus { replica: false, .. } => "catching up",
        _ => "up",
    }
}
