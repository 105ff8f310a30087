//! `wavefront status`.

use super::target::Target;
use anstream::eprintln;
use anyhow::{Result, bail};
use std::io::{self, Write};
use std::process::ExitCode;
use std::time::{Duration, Instant};
use wavefront_core::{Health, NodeStatus, Status};
use wavefront_node::NodeReport;

/// Up to here, all nodes fit a screen.
const LISTED_MAX: usize = 16;
const ASK_EVERY: Duration = Duration::from_millis(100);
/// What a node has differed in, once it is restarted.
const FORGOTTEN_WITHIN: Duration = Duration::from_secs(3);
const TELL_EVERY: Duration = Duration::from_secs(15);

#[derive(clap::Args)]
pub struct StatusArgs {
    #[command(flatten)]
    target: Target,
    /// Print the node's whole answer as JSON
    #[arg(long)]
    json: bool,
    /// List every node of a large cluster, not only the leader and those that need attention
    #[arg(long)]
    all: bool,
    /// First wait until the cluster has settled, so that the next node may be restarted; fail if a node's program computes otherwise
    #[arg(long)]
    wait: bool,
}

pub fn run(args: StatusArgs) -> Result<ExitCode> {
    let report = if args.wait { once_settled(&args.target)? } else { args.target.find()?.1 };
    let mut out = io::stdout().lock();
    let printed = if args.json {
        writeln!(out, "{}", serde_json::to_string(&report)?)
    } else {
        print(&mut out, &report.status, report.cluster_id.as_deref(), args.all)
    };
    super::print::finish(printed)?;
    Ok(if report.status.ready { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// It has no limit: a node takes as long to catch up as its state and history are large.
fn once_settled(target: &Target) -> Result<NodeReport> {
    let (nodes, mut told, mut sound) = (target.nodes()?, Instant::now(), Instant::now());
    loop {
        let found = crate::operator::find(&nodes);
        match found.iter().find_map(|(_, report)| report.status.differing.first()) {
            Some((node, subject)) if sound.elapsed() > FORGOTTEN_WITHIN => bail!(
                "{node} has another program than its twins, and differs in {subject}. No state is lost so far. Restart no \
                 other node, and start {node} with the old program. To change what a kind does, add the new one under \
                 another name, and edit the graph."
            ),
            Some(_) => {}
            None => sound = Instant::now(),
        }
        let cause = match found {
            Ok((_, report)) if report.status.settled => return Ok(report),
            Ok((_, report)) => {
                report.status.problems.into_iter().next().unwrap_or("Some cells lack a twin that has caught up".into())
            }
            Err(error) => error.to_string(),
        };
        if told.elapsed() > TELL_EVERY {
            eprintln!("still waiting. {cause}");
            told = Instant::now();
        }
        std::thread::sleep(ASK_EVERY);
    }
}

fn print(out: &mut impl Write, status: &Status, cluster_id: Option<&str>, has_all: bool) -> io::Result<()> {
    let Status { name, saved_wave, history_wave, can_lose, reactors, cells, nodes, .. } = status;
    match &status.waiting_for {
        None if status.health == Health::Healthy => writeln!(out, "{name} is ready, and the cluster is healthy")?,
        None => writeln!(out, "{name} is ready, but the cluster is degraded")?,
        Some(cause) => writeln!(out, "{name} is not ready, and waits for: {cause}")?,
    }
    let Some(leader) = &status.leader else {
        writeln!(out, "Without a leader, it cannot tell which nodes are up or how many more can be lost.")?;
        return print_nodes(out, status, nodes.iter().collect());
    };
    let up = nodes.iter().filter(|node| node.up).count();
    let spare = if *can_lose == 0 { "NO".into() } else { can_lose.to_string() };
    writeln!(out, "{up} of {} nodes are up, and {spare} more can be lost", nodes.len() + status.evicted.len())?;
    // The first line has told what it waits for.
    status.problems.iter().skip(usize::from(!status.ready)).try_for_each(|problem| writeln!(out, "! {problem}"))?;
    writeln!(out)?;
    cluster_id.map_or(Ok(()), |id| writeln!(out, "cluster   {id}"))?;
    print_version(out, status)?;
    writeln!(out, "leader    {leader}")?;
    writeln!(out, "waves     {saved_wave} is saved, and sinks can resume after {history_wave}")?;
    if let Some(age_ms) = status.output_age_ms {
        writeln!(out, "outputs   of wave {}, {:.1} s old", status.output_wave, age_ms as f64 / 1e3)?;
    }
    let twins = match status.cells_without_twin {
        0 => "all with a twin".into(),
        alone => format!("{alone} without a twin"),
    };
    writeln!(out, "graph     {} in {}, {twins}", counted(*reactors, "reactor"), counted(*cells, "cell"))?;
    let mb = |bytes: u64| format!("{:.1} MB", bytes as f64 / 1e6);
    if let Some(storage) = status.storage.filter(|storage| storage.stripes > 0) {
        let [hot, cold, owed] = [storage.hot_bytes, storage.cold_bytes, storage.repair_bytes].map(mb);
        writeln!(out, "storage   {hot} hot and {cold} cold, with {owed} of repair owed")?;
    }
    if !status.largest_states.is_empty() {
        let largest: Vec<_> =
            status.largest_states.iter().take(3).map(|it| format!("{} ({})", it.signal, mb(it.bytes))).collect();
        writeln!(out, "state     {} on {name}, most in {}", mb(status.usage.state_bytes), largest.join(", "))?;
        let (all, remote) = (status.usage.page_bytes, status.usage.remote_page_bytes);
        if all > 0 {
            writeln!(out, "pages     {} of that, of which {} is on this node", mb(all), mb(all - remote))?;
        }
    }
    match status.days_until_full {
        Some(0.0) => writeln!(out, "disks     full")?,
        Some(days) if days < 2.0 => writeln!(out, "disks     full in {:.1} hours, if they go on filling", days * 24.0)?,
        Some(days) => writeln!(out, "disks     full in {days:.0} days, if they go on filling")?,
        None => {}
    }

    let is_notable = |node: &&NodeStatus| has_all || nodes.len() <= LISTED_MAX || state(node, status) != "up";
    let listed: Vec<_> = nodes.iter().filter(is_notable).collect();
    let others = nodes.len() - listed.len();
    print_nodes(out, status, listed)?;
    if others > 0 {
        writeln!(out, "and {others} more that are up: --all lists them")?;
    }
    for reactor in &status.quarantined {
        writeln!(out, "\n{} is quarantined since wave {}: {}", reactor.subject(), reactor.from_wave, reactor.cause)?;
    }
    if !status.evicted.is_empty() {
        writeln!(out, "\nStart an evicted node again, or take it off this list with `wavefront dismiss NODE`.")?;
    }
    Ok(())
}

fn print_version(out: &mut impl Write, status: &Status) -> io::Result<()> {
    let Some(version) = status.cluster_version else { return Ok(()) };
    let newest = status.nodes.iter().flat_map(|node| &node.release).map(|release| release.newest);
    let (later, all) = (Vec::from_iter(newest.filter(|&newest| newest > version)), status.nodes.len());
    match later[..] {
        [] => writeln!(out, "version   {version}"),
        [next, ..] if later.len() < all => {
            writeln!(out, "version   {version}, and {} of {all} nodes can go to {next}", later.len())
        }
        [next, ..] => writeln!(out, "version   {version}, and `wavefront upgrade finish` raises it to {next}"),
    }
}

fn print_nodes(out: &mut impl Write, status: &Status, nodes: Vec<&NodeStatus>) -> io::Result<()> {
    if nodes.is_empty() {
        return Ok(());
    }
    let mut rows = vec![["NODE", "STATE", "ZONE", "HTTP", "CELLS", "REACTORS", "RELEASE"].map(String::from)];
    for node in nodes {
        let known = |count: usize| if status.leader.is_some() { count.to_string() } else { "-".into() };
        let (cells, reactors) = (known(node.cells.len()), known(node.reactors));
        let release = node.release.as_ref().map_or("-".into(), ToString::to_string);
        rows.push(
            [&node.name, state(node, status), &node.zone, &node.http, &cells, &reactors, &release].map(String::from),
        );
    }
    for node in &status.evicted {
        rows.push([&node.name, "evicted", &node.zone, "-", "-", "-", "-"].map(String::from));
    }
    let widths: [usize; 7] =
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
        _ if status.leader.is_none() && node.id != status.id => "unknown",
        NodeStatus { up: false, .. } => "down",
        NodeStatus { disk_failing: true, .. } => "disk failing",
        NodeStatus { draining: true, .. } => "draining",
        _ if status.leader.as_ref() == Some(&node.name) => "leader",
        NodeStatus { replica: false, .. } if status.leader.is_some() => "catching up",
        _ => "up",
    }
}
