//! Plays traffic against a cluster in an open loop, and checks what came out.
//!
//! The timed part keeps only each batch's place and each frame's hash. The check makes the batches again from the seed.
//! It follows a short run, so that it takes no core from it, and goes alongside a long one.

mod churn;
mod crowd;
mod fault;
mod grpc;
mod http;
mod judge;
mod load;
pub mod national;
mod pacer;
mod parts;
mod receipts;
mod report;
mod sinks;
mod tally;
mod usage;
mod verify;

use crate::operator::Remote;
use crate::runtime::runtime;
use anyhow::{Context, Result, ensure};
pub use churn::Churn;
use crowd::Crowd;
pub use fault::Fault;
use judge::Judge;
use load::{Lane, Load, Played, Sending};
use parking_lot::{Condvar, Mutex};
pub use parts::take_part;
use parts::{Brief, Part};
use receipts::Receipts;
use report::{Findings, Report};
use sinks::Sinks;
use std::net::SocketAddr;
use std::sync::{Arc, OnceLock, mpsc};
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};
use tally::Tally;
use tokio::runtime::Runtime;
use usage::Usage;
use verify::Verifier;
use wavefront_client::Client;
use wavefront_core::Status;
use wavefront_graph::{Graph, Kinds};
use wavefront_workload::{Schedule, Targets, Traffic};

/// Reading more at once would hold up the node that serves them.
const PAGE_SIGNALS: u32 = 100_000;
/// A longer run is checked as it goes, and reports each minute.
const SHORT_RUN_S_MAX: f64 = 120.0;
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
    /// How many threads send, in each part [default: enough for the rate]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..=256))]
    threads: Option<u32>,
    /// Add this many sinks, the first of which stops reading
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u32).range(..=20_000))]
    subscribers: u32,
    /// Let the first of those sinks read too
    #[arg(long, requires = "subscribers")]
    no_stall: bool,
    #[command(flatten)]
    crowd: crowd::CrowdOptions,
    /// Leave the sending to this many processes that are started with --part-of
    #[arg(long, requires = "listen", conflicts_with = "http", value_parser = clap::value_parser!(u32).range(1..=1000))]
    parts: Option<u32>,
    /// Where to wait for the parts. Anyone who can reach it can pose as one
    #[arg(long, value_name = "IP:PORT", requires = "parts")]
    listen: Option<SocketAddr>,
    /// Also report each second
    #[arg(long)]
    timeline: bool,
    /// Only measure, as on a cluster that has had writes before
    #[arg(long)]
    no_verify: bool,
}

/// What is done to a local cluster's nodes during the run.
pub struct Harm {
    pub fault: Option<fault::Aimed>,
    pub churn: Option<Churn>,
}

/// The cluster under test.
struct Site {
    /// The node that was asked first, with the credentials for all.
    entry: Remote,
    status: Status,
    /// Of the nodes that are up.
    addresses: Vec<String>,
    control: Runtime,
    client: Client,
    graph: Arc<Graph>,
    graph_number: u64,
}

impl Site {
    fn find(nodes: &[Remote], wanted: Option<Graph>, kinds: &Kinds) -> Result<Self> {
        wavefront_node::raise_open_file_limit();
        let (entry, status) = usage::any_ready(nodes)?;
        let addresses: Vec<_> = status.nodes.iter().filter(|node| node.up).map(|node| node.http.clone()).collect();
        let control = runtime()?;
        let client = control.block_on(connect(&entry, &addresses, true))?;
        let (graph, graph_number) = control.block_on(client.graph(kinds))?;
        ensure!(
            wanted.is_none_or(|wanted| wanted.encode_as_written() == graph.encode_as_written()),
            "the cluster runs another graph"
        );
        Ok(Self { entry, status, addresses, control, client, graph: Arc::new(graph), graph_number })
    }
}

/// What all threads of a run know.
struct Plan {
    options: Options,
    load: Arc<Load>,
    graph: Arc<Graph>,
    patterns: Vec<String>,
    seconds: f64,
    /// The leader's place among the load's addresses.
    leader: Option<usize>,
}

impl Plan {
    fn new(site: &Site, traffic: &Traffic, options: Options) -> Result<(Self, Targets)> {
        let targets = Targets::find(traffic, &site.graph)?;
        let schedule = Schedule::aimed(traffic, &targets)?;
        ensure!(schedule.update_count() > 0, "the traffic has no batches");
        let (sending, mut up) = (Sending::new(&options, &schedule), site.status.nodes.iter().filter(|node| node.up));
        let plan = Self {
            load: Arc::new(Load::new(schedule, site.graph_number, sending, site.entry.clone(), site.addresses.clone())),
            leader: up.position(|node| Some(&node.name) == site.status.leader.as_ref()),
            graph: site.graph.clone(),
            patterns: traffic.sinks.clone(),
            seconds: traffic.seconds(),
            options,
        };
        Ok((plan, targets))
    }

    /// Dates the traffic, and gives that start in Unix time.
    fn begin_at(&self, start: Instant) -> Result<u64> {
        let start_ms = (SystemTime::now() + (start - Instant::now())).duration_since(UNIX_EPOCH)?.as_millis() as u64;
        self.load.schedule.start_at(start_ms);
        Ok(start_ms)
    }

    fn is_long(&self) -> bool {
        self.seconds > SHORT_RUN_S_MAX
    }

    /// With parts, a run is large and each of its steps may take minutes.
    fn note(&self, step: &str) {
        if self.options.parts.is_some() {
            eprintln!("{step}");
        }
    }

    /// Of the timeline.
    fn period(&self) -> Option<Duration> {
        let seconds = if self.options.timeline { Some(1) } else { self.is_long().then_some(60) };
        seconds.map(Duration::from_secs)
    }
}

pub fn run(
    nodes: &[Remote],
    traffic: &Traffic,
    wanted: Option<Graph>,
    kinds: &Kinds,
    harm: Harm,
    options: Options,
) -> Result<Report> {
    let listener = options.listen.map(parts::listen).transpose()?;
    let site = Site::find(nodes, wanted, kinds)?;
    let (plan, targets) = Plan::new(&site, traffic, options)?;
    let (Site { status, control, client, graph_number, .. }, sending, plan) = (site, plan.load.sending, Arc::new(plan));
    // Unverified, only a wave is needed, and a graph may have millions of keys.
    let client = if plan.options.no_verify && plan.graph.has_keys() { client.with_keys([0]) } else { client };
    let read_page = |first: u32| {
        let read = client.read_numbers(graph_number, first..first + PAGE_SIGNALS);
        control.block_on(read).context("cannot read the signals' values")
    };
    // The last page has the reactors that depend on most, so it shows earlier writes.
    let last_page = (plan.graph.len() as u32).saturating_sub(PAGE_SIGNALS);
    let pages = if plan.options.no_verify { last_page..last_page + 1 } else { 0..plan.graph.len() as u32 };
    let read_at = |wave| control.block_on(client.read_at(&plan.patterns, wave)).ok();
    let verifier =
        (!plan.options.no_verify).then(|| Verifier::new(&plan, &read_page(last_page)?, &read_at)).transpose()?;

    let brief = Brief::Traffic { traffic: serde_json::to_string(traffic)?, targets, graph_number, sending };
    let senders = match listener {
        Some(listener) => Senders::Parts(parts::gather(&listener, sending.parts, &brief)?),
        None if plan.options.http => Senders::Lanes(Lane::on_http(&plan)?),
        None => Senders::Lanes(Lane::on_grpc(&plan.load, 0)?),
    };
    plan.note("the parts are ready; waiting for the sink's snapshot");
    let crowd = Crowd::gather(&plan)?;
    let (sinks, records) = Sinks::start(&plan)?;
    plan.note("playing the traffic");
    let (outboxes, receipts) = (0..sending.parts * sending.threads).map(|_| mpsc::channel()).unzip();
    let before = Usage::measure(&plan.load.entry, &status.nodes, None);
    let start = Instant::now() + if plan.options.parts.is_some() { parts::LEAD } else { LEAD };
    let start_ms = plan.begin_at(start)?;
    let struck_at = OnceLock::new();
    let mut judge = Judge::new(&plan, receipts, records, verifier, Tally::new(&plan, start, &struck_at))?;
    crowd.begin(start, judge.position());
    let mut unread = None;
    let (findings, last) = std::thread::scope(|scope| {
        let following = plan.is_long().then(|| scope.spawn(|| judge.follow()));
        let run = TimedRun { plan: &plan, nodes, status: &status, start, start_ms, struck_at: &struck_at };
        let findings = run.play(senders, outboxes, harm, &before)?;
        crowd.await_reads();
        plan.note("reading the final values");
        let last = match pages.step_by(PAGE_SIGNALS as usize).map(read_page).collect::<Result<Vec<_>>>() {
            Err(_) if control.block_on(client.graph(kinds)).is_ok_and(|(_, number)| number != graph_number) => {
                ensure!(
                    plan.options.no_verify,
                    "the graph was changed during the run, so its outputs cannot be verified: \
                     add --no-verify to measure a change"
                );
                vec![control.block_on(client.read(&plan.patterns))?]
            }
            Err(error) => {
                unread = Some(format!("{error:#}"));
                vec![control.block_on(client.read(&plan.patterns))?]
            }
            Ok(last) => last,
        };
        let last_wave = last.last().map_or(0, |page| page.wave);
        crowd.end(last_wave);
        sinks.finish(last_wave)?;
        following.map(|thread| join(thread.join())).transpose()?;
        anyhow::Ok((findings, last))
    })?;
    plan.note("checking");
    let (tally, truth) = judge.finish(&last)?;
    let (readers, problem) = match truth {
        Ok(truth) => crowd.finish(&truth)?,
        Err(problem) => (Default::default(), Some(problem)),
    };
    let problem = problem.into_iter().chain(unread).reduce(|problem, unread| format!("{problem}: {unread}"));
    Ok(Report::new(&plan, tally, problem, findings, readers))
}

enum Senders {
    Lanes(Vec<Lane>),
    Parts(Vec<Part>),
}

/// The timed part.
struct TimedRun<'a> {
    plan: &'a Plan,
    nodes: &'a [Remote],
    status: &'a Status,
    start: Instant,
    /// The same in Unix time.
    start_ms: u64,
    struck_at: &'a OnceLock<Instant>,
}

impl TimedRun<'_> {
    fn play(
        self,
        senders: Senders,
        outboxes: Vec<mpsc::Sender<Receipts>>,
        harm: Harm,
        before: &Usage,
    ) -> Result<Findings> {
        let (Self { plan, nodes, status, start, start_ms, struck_at }, ending) = (self, &Ending::default());
        let (entry, listed) = (&plan.load.entry, &status.nodes);
        let clock_error = match &senders {
            Senders::Parts(parts) => parts.iter().map(|part| part.clock_error).max(),
            Senders::Lanes(_) => None,
        };
        std::thread::scope(|scope| {
            let striking = harm.fault.map(|fault| scope.spawn(move || fault.strike(nodes, start, struck_at)));
            let warn = |error: &anyhow::Error| eprintln!("the churn has ended: {error:#}");
            let churning =
                harm.churn.map(|churn| scope.spawn(move || churn.run(plan, start, ending).inspect_err(warn)));
            let watching =
                plan.period().map(|period| scope.spawn(move || usage::watch(entry, listed, start, period, ending)));
            let mut outboxes = outboxes.into_iter();
            let played = match senders {
                Senders::Lanes(lanes) => {
                    let reports = outboxes.map(|outbox| move |receipts| outbox.send(receipts).is_ok());
                    load::play(lanes.into_iter().zip(reports), start)
                }
                Senders::Parts(parts) => {
                    let begin = |part: Part| {
                        let outboxes = outboxes.by_ref().take(plan.load.sending.threads).collect();
                        scope.spawn(move || part.play(start, start_ms, outboxes))
                    };
                    let threads: Vec<_> = parts.into_iter().map(begin).collect();
                    Played::sum(threads.into_iter().map(|thread| join(thread.join())))
                }
            };
            ending.end();
            let struck = striking.map(|thread| join(thread.join())).transpose()?;
            let after = Usage::measure(entry, listed, struck.as_ref().map(|struck| struck.node.as_str()));
            let churned = churning.map(|thread| join(thread.join())).transpose()?;
            let holdings = watching.map(|thread| join(thread.join())).unwrap_or_default();
            Ok(Findings { played: played?, struck, churned, holdings, used: after.since(before), clock_error })
        })
    }
}

/// Tells the threads that go alongside the load when it is over.
#[derive(Default)]
struct Ending(Mutex<bool>, Condvar);

impl Ending {
    fn end(&self) {
        *self.0.lock() = true;
        self.1.notify_all();
    }

    /// Whether that moment came before the end.
    fn sleep_until(&self, at: Instant) -> bool {
        let mut has_ended = self.0.lock();
        self.1.wait_while_until(&mut has_ended, |has_ended| !*has_ended, at);
        !*has_ended
    }
}

/// Passes a thread's panic on.
fn join<T>(outcome: std::thread::Result<T>) -> T {
    outcome.unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

async fn connect(entry: &Remote, addresses: &[String], spread: bool) -> Result<Client> {
    entry.connect(addresses, wavefront_client::Options { spread, call_timeout: STALL_MAX, ..Default::default() }).await
}

fn micros_since(start: Instant, at: Instant) -> u64 {
    at.saturating_duration_since(start).as_micros() as u64
}

/// Keeps writers apart from those of other threads and earlier runs. It is short, since names are saved with batches.
fn writer_prefix() -> String {
    format!("{:08x}", crate::random() as u32)
}
