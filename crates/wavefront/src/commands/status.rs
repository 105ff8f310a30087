//! `wavefront status`.

use super::target::Target;
use anyhow::Result;
use std::io::{self, Write};
use std::process::ExitCode;
use wavefront_core::{NodeStatus, Status};

/// Up to here, all nodes fit a screen.
const LISTED_MAX: usize = 16;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: Target,
    /// Print the node's whole answer as JSON
    #[arg(long)]
    json: bool,
    /// List every node of a large cluster, not only the leader and those that need attention
    #[arg(long)]
    all: bool,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let (_, report) = args.target.find()?;
    let mut out = io::stdout().lock();
    let printed = if args.json {
        writeln!(out, "{}", serde_json::to_string(&report)?)
    } else {
        print(&mut out, &report.status, report.cluster_id.as_deref(), args.all)
    };
    super::print::finish(printed)?;
    Ok(if report.status.ready { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn print(out: &mut impl Write, status: &Status, cluster_id: Option<&str>, has_all: bool) -> io::Result<()> {
    let Status { name, saved_wave, history_wave, can_lose, reactors, cells, nodes, .. } = status;
    match &status.waiting_for {
        None => writeln!(out, "{name} is ready")?,
        Some(cause) => writeln!(out, "{name} is not ready, and waits for: {cause}")?,
    }
    let Some(leader) = &status.leader else {
        writeln!(out, "Without a leader, it cannot tell which nodes are up or how many more can be lost.")?;
        return print_nodes(out, status, nodes.iter().collect());
    };
    let up = nodes.iter().filter(|node| node.up).count();
    let spare = if *can_lose == 0 { "NO".into() } else { can_lose.to_string() };
    writeln!(out, "{up} of {} nodes are up, and {spare} more can be lost\n", nodes.len())?;
    cluster_id.map_or(Ok(()), |id| writeln!(out, "cluster   {id}"))?;
    writeln!(out, "leader    {leader}")?;
    writeln!(out, "waves     {saved_wave} is saved, and sinks can resume after {history_wave}")?;
    let twins = match status.cells_without_twin {
        0 => "all with a twin".into(),
        alone => format!("{alone} without a twin"),
    };
    writeln!(out, "graph     {} in {}, {twins}", counted(*reactors, "reactor"), counted(*cells, "cell"))?;

    let is_notable = |node: &&NodeStatus| has_all || nodes.len() <= LISTED_MAX || state(node, status) != "up";
    let listed: Vec<_> = nodes.iter().filter(is_notable).collect();
    let others = nodes.len() - listed.len();
    print_nodes(out, status, listed)?;
    if others > 0 {
        writeln!(out, "and {others} more that are up: --all lists them")?;
    }
    for reactor in &status.quarantined {
        writeln!(out, "\n{} is quarantined since wave {}: {}", reactor.reactor, reactor.from_wave, reactor.cause)?;
    }
    warnings(status).try_for_each(|warning| writeln!(out, "\n{warning}"))
}

fn warnings(status: &Status) -> impl Iterator<Item = String> {
    let listed = |text: &str, names: Vec<&str>| (!names.is_empty()).then(|| format!("{text}: {}", names.join(", ")));
    let nodes = |test: fn(&NodeStatus) -> bool| status.nodes.iter().filter(|it| test(it)).map(|it| &*it.name).collect();
    let seconds = status.time_ahead_ms.unsigned_abs().div_ceil(1000);
    let time = match status.time_ahead_ms {
        0 => None,
        1.. => {
            Some(format!("Wave time is {seconds} s ahead of the clocks, and runs at half speed until they catch up."))
        }
        _ => Some(format!("Most clocks jumped {seconds} s ahead. Wave time follows if they stay so for a minute.")),
    };
    let sinks = |text, names: &[String]| listed(text, names.iter().map(String::as_str).collect());
    [
        time,
        listed("Wrong clocks", nodes(|node| node.clock_wrong)),
        sinks(
            "The disks are filling, and these sinks will lose their history unless they commit",
            &status.sinks_at_risk,
        ),
        sinks("These sinks have lost their history", &status.sinks_without_history),
    ]
    .into_iter()
    .flatten()
}

fn print_nodes(out: &mut impl Write, status: &Status, nodes: Vec<&NodeStatus>) -> io::Result<()> {
    if nodes.is_empty() {
        return Ok(());
    }
    let mut rows = vec![["NODE", "STATE", "ZONE", "HTTP", "CELLS", "REACTORS"].map(String::from)];
    for node in nodes {
        let known = |count: usize| if status.leader.is_some() { count.to_string() } else { "-".into() };
        let (cells, reactors) = (known(node.cells.len()), known(node.reactors));
        rows.push([&node.name, state(node, status), &node.zone, &node.http, &cells, &reactors].map(String::from));
    }
    let widths: [usize; 6] =
        std::array::from_fn(|column| rows.iter().map(|row| row[column].chars().count()).max().unwrap_or(0));
    writeln!(out)?;
    for row in &rows {
        let columns: Vec<_> = row.iter().zip(widths).map(|(text, width)| format!("{text:width$}")).collect();
        writeln!(out, "{}", columns.join("  ").trim_end())?;
    }
    Ok(())
}

fn counted(count: usize, noun: &str) -> String {
    format!("{count} {noun}{}", if count == 1 { "" } else { "s" })
}

fn state(node: &NodeStatus, status: &Status) -> &'static str {
    match node {
        _ if status.leader.is_none() && node.name != status.name => "unknown",
        NodeStatus { up: false, .. } => "down",
        NodeStatus { disk_failing: true, .. } => "disk failing",
        NodeStatus { draining: true, .. } => "draining",
        _ if status.leader.as_ref() == Some(&node.name) => "leader",
        NodeStatus { replica: false, .. } if status.leader.is_some() => "catching up",
        _ => "up",
    }
}
