//! `wavefront demo`.

mod billing;
mod caretaker;
mod dashboard;

use crate::App;
use crate::local::{Launch, LocalCluster};
use crate::runtime::runtime;
use anyhow::{Context, Result, ensure};
use billing::Billing;
use caretaker::{Caretaker, has_keyboard, keyboard};
use dashboard::Dashboard;
use futures_util::future::try_join_all;
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use std::io::{self, Write};
use std::pin::pin;
use std::process::ExitCode;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;
use tokio::sync::mpsc;
use tokio::time::{Instant, interval, interval_at, sleep_until};
use wavefront_client::{Batch, Client, Options, Sink, Writer};
use wavefront_workload::{Schedule, Size, StreamSchedule, Traffic, halvard};

const SECOND: Duration = Duration::from_secs(1);
const SIGNAL_POLL: Duration = Duration::from_millis(50);
/// The count at the end of a day waits this long if the user has killed a majority.
const CALL_TIMEOUT: Duration = Duration::from_secs(120);
const WATCHED_DAY_S: u32 = 45;
const UNWATCHED_DAY_S: u32 = 15;

#[derive(clap::Args)]
pub struct DemoArgs {
    /// How many node processes to start
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u16).range(1..=200))]
    nodes: u16,
    /// End after one day of this length, whose middle third is a storm [default: on a terminal, run until Ctrl-C;
    /// otherwise 15]
    #[arg(long, value_parser = clap::value_parser!(u32).range(3..=86_400))]
    seconds: Option<u32>,
}

pub fn run(args: DemoArgs, app: &App) -> Result<ExitCode> {
    let is_interrupted = Arc::new(AtomicBool::new(false));
    for signal in [SIGINT, SIGTERM, SIGHUP] {
        signal_hook::flag::register(signal, is_interrupted.clone())?;
    }
    let is_endless = args.seconds.is_none() && has_keyboard();
    let seconds = args.seconds.unwrap_or(if is_endless { WATCHED_DAY_S } else { UNWATCHED_DAY_S });
    let mut workload = halvard(Size { scale: 0.2, seconds, ..Size::default() });
    let (sources, reactors) = (workload.graph.sources.len(), workload.graph.reactors.len());
    say(format!("Starting a small Halvard Grid on {} nodes: {sources} sources, {reactors} reactors.", args.nodes))?;
    billing::add_to(&mut workload.graph)?;
    say(format!("Beside it, a few keyed signals bill {} households.", billing::METERS))?;
    let dir = tempfile::Builder::new().prefix("wavefront-demo-").tempdir().context("cannot make a temporary folder")?;
    super::generate::save(&workload, dir.path())?;

    let days = async {
        let launch = Launch::new(std::env::current_exe()?, dir.path(), args.nodes.into());
        let launch = Launch { graph: Some(dir.path().join("graph.json")), ..launch };
        let caretaker = Caretaker::new(LocalCluster::start(launch)?);
        invite(&caretaker)?;
        Grid::run(caretaker, app, &workload.day, seconds, is_endless).await
    };
    let interruption = async {
        let mut polls = interval(SIGNAL_POLL);
        while !is_interrupted.load(Relaxed) {
            polls.tick().await;
        }
    };
    let outcome = runtime()?.block_on(async {
        tokio::select! {
            outcome = days => outcome,
            () = interruption => Ok(()),
        }
    });
    // Ctrl-C reaches the nodes too, and their end is no failure.
    outcome.or_else(|error| if is_interrupted.load(Relaxed) { Ok(()) } else { Err(error) })?;
    dir.close().context("cannot remove the demo's folder")?;
    // The terminal may be gone.
    let _ = say("\nThe nodes are stopped and their data is removed.".into());
    Ok(ExitCode::SUCCESS)
}

fn invite(caretaker: &Caretaker) -> Result<()> {
    let nodes = caretaker.cluster.nodes();
    let http = &nodes[caretaker.host()].http;
    say(format!("\n    Watch it     http://{http}/"))?;
    if let Some(victim) = caretaker.victims().next().filter(|_| nodes.len() >= 3) {
        let enter = if has_keyboard() { "press Enter, or: " } else { "" };
        say(format!("    Kill a node  {enter}kill -9 {}", nodes[victim].pid))?;
    }
    say(format!("    Read it      curl 'http://{http}/v1/read?signals=grid/*'"))?;
    say("    Stop         Ctrl-C".into())
}

/// Unlike `println`, this lets a closed output end the demo in good order.
fn say(line: String) -> Result<()> {
    Ok(writeln!(io::stdout(), "{line}")?)
}

struct Grid {
    caretaker: Caretaker,
    presses: mpsc::Receiver<()>,
    sink: Sink,
    dashboard: Dashboard,
}

impl Grid {
    async fn run(caretaker: Caretaker, app: &App, day: &Traffic, seconds: u32, is_endless: bool) -> Result<()> {
        let nodes = caretaker.cluster.nodes();
        let options = Options { spread: true, call_timeout: CALL_TIMEOUT, ..Options::default() };
        let client = Client::connect_with(nodes.iter().map(|node| &node.http), options).await?;
        let (graph, graph_number) = client.graph(app.kinds()).await?;
        let schedule = Schedule::new(day, &graph)?;
        let (meters, stress) = (&schedule.streams[0], &schedule.streams[1]);
        // One for each node, so that every node's page has writes to show.
        let mut gateways: Vec<_> = (0..nodes.len()).map(|n| client.named_writer(&format!("gateway-{n}"), 1)).collect();
        let mut weather = [client.named_writer("weather", 1)];
        let mut billing = Billing::open(&client).await?;

        let mut grid = Self {
            caretaker,
            presses: keyboard(),
            sink: client.sink(dashboard::SIGNALS),
            dashboard: Dashboard::default(),
        };
        let mut sent = 0;
        loop {
            let day = async {
                tokio::try_join!(play(meters, &mut gateways, graph_number), play(stress, &mut weather, graph_number))?;
                Ok(client.read(["grid/readings"]).await?.get::<i64>("grid/readings").context("no count")??)
            };
            let counted = grid.watch(day, seconds).await?;
            sent += meters.batch_count() * meters.batch_len() as u64;
            let glitches = grid.dashboard.glitches;
            say(format!("\nThe meters sent {sent} readings, and the grid counted {counted}."))?;
            say(format!("Its load is added up along two paths, which differed in {glitches} waves."))?;
            ensure!(counted as u64 == sent && glitches == 0, "the cluster broke a promise");
            billing.mend_a_bill().await?;
            if !is_endless {
                return Ok(());
            }
            invite(&grid.caretaker)?;
        }
    }

    /// Prints a line each second until the day is over.
    async fn watch<T>(&mut self, day: impl Future<Output = Result<T>>, seconds: u32) -> Result<T> {
        say(format!("\n  time  weather  nodes {}", dashboard::HEADING))?;
        let (mut day, mut ticks, mut second) = (pin!(day), interval_at(Instant::now() + SECOND, SECOND), 0);
        loop {
            tokio::select! {
                outcome = &mut day => return outcome,
                frame = self.sink.next() => self.dashboard.note(&frame?),
                Some(()) = self.presses.recv() => self.caretaker.strike()?,
                _ = ticks.tick() => {
                    self.caretaker.tend()?;
                    let weather = if second / (seconds / 3) == 1 { "STORM" } else { "calm" };
                    second += 1;
                    say(format!("{second:>4} s  {weather:<7} {:>6} {}", self.caretaker.running(), self.dashboard.line()))?;
                }
            }
        }
    }
}

/// Returns once every batch is saved.
async fn play(stream: &StreamSchedule, writers: &mut [Writer], graph_number: u64) -> Result<()> {
    let start = Instant::now();
    // A writer's batches are saved in order, so its last stands for all.
    let mut lasts: Vec<_> = writers.iter().map(|_| None).collect();
    for (number, turn) in (0..stream.batch_count()).zip((0..writers.len()).cycle()) {
        let due = start + Duration::from_micros(stream.due_us(number));
        if due > Instant::now() {
            sleep_until(due).await;
        }
        lasts[turn] = Some(writers[turn].send(Batch::of_updates(graph_number, stream.updates(number))).await?);
    }
    try_join_all(lasts.into_iter().flatten()).await?;
    Ok(())
}
