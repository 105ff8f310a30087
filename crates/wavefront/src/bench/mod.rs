//! Plays traffic against a cluster in an open loop, and afterwards checks what came out.
//!
//! The timed part keeps only each batch's place and each frame's hash. The check makes the batches again from the seed.

mod fault;
mod grpc;
mod http;
mod load;
mod pacer;
mod report;
mod sinks;
mod usage;
mod verify;

use crate::operator::Remote;
use anyhow::{Context, Result, ensure};
pub use fault::Fault;
use load::Lane;
use report::Report;
use sinks::Sinks;
use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::runtime::Runtime;
use usage::Usage;
use verify::Verifier;
use wavefront_client::Client;
use wavefront_graph::{Graph, Kinds};
use wavefront_workload::{Schedule, Traffic};

/// For the threads to start before the first batch is due.
const LEAD: Duration = Duration::from_millis(50);
/// A cluster that makes no progress for this long fails the run.
const STALL_MAX: Duration = Duration::from_secs(60);

#[derive(clap::Args, Clone)]
pub struct Options {
    /// Write JSON over HTTP and read server-sent events, instead of using gRPC
    #[arg(long)]
    http: bool,
    /// Drop a batch that no writer has room for when it is due
    #[arg(long)]
    shed: bool,
    /// Spread the writers and the sink over all nodes, even at a rate that the leader could take
    #[arg(long)]
    spread: bool,
    /// How many writers share the traffic [default: enough for the rate]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..=250_000))]
    writers: Option<u32>,
    /// How many threads send [default: enough for the rate]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..=256))]
    threads: Option<u32>,
    /// Add this many sinks, the first of which stops reading
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u32).range(..=20_000))]
    subscribers: u32,
    /// Also report each second
    #[arg(long)]
    timeline: bool,
    /// Only measure, as on a cluster that has had writes before
    #[arg(long)]
    no_verify: bool,
}

/// What all threads of a run know.
struct Plan {
    options: Options,
    graph: Arc<Graph>,
    graph_number: u64,
    schedule: Schedule,
    patterns: Vec<String>,
    seconds: f64,
    /// The nodes that are up.
    addresses: Vec<String>,
    leader: Option<usize>,
    /// The node that was asked first, with the credentials for all.
    entry: Remote,
}

pub fn run(
    nodes: &[Remote],
    traffic: &Traffic,
    wanted: Option<Graph>,
    kinds: &Kinds,
    fault: Option<fault::Aimed>,
    options: Options,
) -> Result<Report> {
    wavefront_node::raise_open_file_limit();
    let (entry, status) = usage::any_ready(nodes)?;
    let up = || status.nodes.iter().filter(|node| node.up);
    let addresses: Vec<_> = up().map(|node| node.http.clone()).collect();
    let control = runtime()?;
    let client = control.block_on(connect(&entry, &addresses, true))?;
    let (graph, graph_number) = control.block_on(client.graph(kinds))?;
    ensure!(wanted.is_none_or(|wanted| wanted.encode() == graph.encode()), "the cluster runs another graph");
    let plan = Arc::new(Plan {
        schedule: Schedule::new(traffic, &graph)?,
        leader: up().position(|node| Some(&node.name) == status.leader.as_ref()),
        graph: Arc::new(graph),
        patterns: traffic.sinks.clone(),
        seconds: traffic.seconds(),
        graph_number,
        addresses,
        entry,
        options,
    });
    ensure!(plan.schedule.update_count() > 0, "the traffic has no batches");
    let read_all = || control.block_on(client.read(["*"])).context("cannot read the signals' values");
    let verifier = if plan.options.no_verify { None } else { Some(Verifier::new(&plan, &read_all()?)?) };

    let sinks = Sinks::start(&plan)?;
    let lanes = Lane::prepare(&plan)?;
    let before = Usage::measure(&plan.entry, &status.nodes, None);
    let start = Instant::now() + LEAD;
    let (played, struck) = std::thread::scope(|scope| {
        let striking = fault.map(|fault| scope.spawn(move || fault.strike(nodes, start)));
        (load::play(lanes, start), striking.map(|thread| thread.join().expect("it does not panic")).transpose())
    });
    let (played, struck) = (played?, struck?);
    let after = Usage::measure(&plan.entry, &status.nodes, struck.as_ref().map(|struck| struck.node.as_str()));
    let last = read_all()?;
    let heard = sinks.finish(last.wave)?;

    let mut report = Report::new(&plan, start, &played, &heard, struck.as_ref(), after.since(&before));
    drop(struck);
    if let Some(verifier) = verifier {
        let read_at = |wave| control.block_on(client.read_at(&plan.patterns, wave)).ok();
        report.problem = verifier.check(&played.landed, &heard, &last, read_at).err().map(|error| format!("{error:#}"));
        report.verified = report.problem.is_none();
    }
    Ok(report)
}

/// A runtime for one thread, so that no wake-up crosses threads.
pub fn runtime() -> Result<Runtime> {
    tokio::runtime::Builder::new_current_thread().enable_all().build().context("cannot start a runtime")
}

async fn connect(entry: &Remote, addresses: &[String], spread: bool) -> Result<Client> {
    let options = wavefront_client::Options { spread, call_timeout: STALL_MAX, ..entry.client_options() };
    Ok(Client::connect_with(addresses, options).await?)
}

fn micros_since(start: Instant, at: Instant) -> u64 {
    at.saturating_duration_since(start).as_micros() as u64
}

fn random() -> u64 {
    RandomState::new().hash_one(())
}

/// Keeps writers apart from those of other threads and earlier runs. It is short, since names are saved with batches.
fn writer_prefix() -> String {
    format!("{:08x}", random() as u32)
}
