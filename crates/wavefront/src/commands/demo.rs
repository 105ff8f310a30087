//! `wavefront demo`.

use crate::App;
use crate::bench::runtime;
use crate::local::{Launch, LocalCluster};
use anyhow::{Context, Result, ensure};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use std::io::{self, Write};
use std::process::ExitCode;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;
use tokio::time::{Instant, interval, interval_at, sleep_until};
use wavefront_client::{Batch, Client, Frame};
use wavefront_graph::Value;
use wavefront_workload::{Schedule, Size, StreamSchedule, halvard};

const SECOND: Duration = Duration::from_secs(1);
const SIGNAL_POLL: Duration = Duration::from_millis(50);
/// A storm trips too many alarms to name each.
const ALARMS_NAMED_MAX: usize = 2;
const TOTALS: [&str; 5] = ["grid/readings", "grid/load", "grid/price", "grid/revenue", "grid/tripped"];

#[derive(clap::Args)]
pub struct Args {
    /// How many node processes to start
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u16).range(1..=200))]
    nodes: u16,
    /// How long the day lasts; its middle third is the storm
    #[arg(long, default_value_t = 15, value_parser = clap::value_parser!(u32).range(3..=86_400))]
    seconds: u32,
}

pub fn run(args: Args, app: &App) -> Result<ExitCode> {
    let is_interrupted = Arc::new(AtomicBool::new(false));
    for signal in [SIGINT, SIGTERM, SIGHUP] {
        signal_hook::flag::register(signal, is_interrupted.clone())?;
    }
    let workload = halvard(Size { scale: 0.2, seconds: args.seconds, ..Size::default() });
    let (sources, reactors) = (workload.graph.sources.len(), workload.graph.reactors.len());
    say(format!("Starting a small Halvard Grid on {} nodes: {sources} sources, {reactors} reactors.", args.nodes))?;
    let dir = tempfile::Builder::new().prefix("wavefront-demo-").tempdir().context("cannot make a temporary folder")?;
    super::generate::save(&workload, dir.path())?;
    let launch = Launch::new(std::env::current_exe()?, dir.path(), args.nodes.into());
    let cluster = LocalCluster::start(Launch { graph: Some(dir.path().join("graph.json")), ..launch })?;
    say(format!("Meanwhile, try: curl 'http://{}/v1/read?signals=grid/*'\n", cluster.nodes()[0].http))?;

    let day = async {
        let client = Client::connect(cluster.nodes().iter().map(|node| &node.http)).await?;
        let (graph, graph_number) = client.graph(app.kinds()).await?;
        let schedule = Schedule::new(&workload.day, &graph)?;
        Day { client, graph_number, start: Instant::now(), seconds: args.seconds }.pass(&schedule).await
    };
    let interruption = async {
        let mut polls = interval(SIGNAL_POLL);
        while !is_interrupted.load(Relaxed) {
            polls.tick().await;
        }
    };
    runtime()?.block_on(async {
        tokio::select! {
            outcome = day => outcome,
            () = interruption => Ok(()),
        }
    })?;
    drop(cluster);
    dir.close().context("cannot remove the demo's folder")?;
    say("The nodes are stopped and their data is removed.".into())?;
    Ok(ExitCode::SUCCESS)
}

/// Unlike `println`, this lets a closed output end the demo in good order.
fn say(line: String) -> Result<()> {
    Ok(writeln!(io::stdout(), "{line}")?)
}

struct Day {
    client: Client,
    graph_number: u64,
    start: Instant,
    seconds: u32,
}

impl Day {
    async fn pass(&self, schedule: &Schedule) -> Result<()> {
        let (meters, stress) = (&schedule.streams[0], &schedule.streams[1]);
        let mut board = Board::default();
        tokio::select! {
            played = async { tokio::try_join!(self.play(meters), self.play(stress)) } => played.map(drop)?,
            watched = self.watch(&mut board) => watched?,
        }
        let sent = meters.batch_count() * meters.batch_len() as u64;
        let counted: i64 = self.client.read(["grid/readings"]).await?.get("grid/readings").context("no count")??;
        say(format!("\nThe meters sent {sent} readings, and the grid counted {counted}."))?;
        say(format!("Its load is added up along two paths, which differed in {} waves.", board.glitches))?;
        ensure!(counted as u64 == sent && board.glitches == 0, "the cluster broke a promise");
        Ok(())
    }

    async fn play(&self, stream: &StreamSchedule) -> Result<()> {
        let (mut writer, mut last) = (self.client.writer(), None);
        for number in 0..stream.batch_count() {
            let due = self.start + Duration::from_micros(stream.due_us(number));
            if due > Instant::now() {
                sleep_until(due).await;
            }
            let updates = stream.updates(number);
            last = Some(writer.send(Batch::of_updates(self.graph_number, updates)).await?);
        }
        // A writer's batches are saved in order.
        last.context("the day has no traffic")?.await?;
        Ok(())
    }

    /// Prints a line each second, and returns only with an error.
    async fn watch(&self, board: &mut Board) -> Result<()> {
        say("  time  weather    wave  readings  load MW  price      revenue  tripped  alarms".into())?;
        let mut sink = self.client.sink(["grid/*", "*/alarm"]);
        let (mut ticks, mut second) = (interval_at(self.start + SECOND, SECOND), 0);
        loop {
            tokio::select! {
                frame = sink.next() => board.note(&frame?),
                _ = ticks.tick() => {
                    let weather = if second / (self.seconds / 3) == 1 { "STORM" } else { "calm" };
                    second += 1;
                    say(format!("{second:>4} s  {weather:<7} {}", board.line()))?;
                }
            }
        }
    }
}

/// What the control room knows.
#[derive(Default)]
struct Board {
    wave: u64,
    totals: [i64; TOTALS.len()],
    /// Since the last line.
    raised: Vec<String>,
    cleared: usize,
    glitches: usize,
}

impl Board {
    fn note(&mut self, frame: &Frame) {
        self.wave = frame.wave;
        for (total, name) in self.totals.iter_mut().zip(TOTALS) {
            *total = frame.get(name).and_then(Result::ok).unwrap_or(*total);
        }
        self.glitches += usize::from(frame.value("grid/imbalance").is_some_and(|value| *value != Value::Int(0)));
        for (name, value) in frame.iter() {
            match value {
                Value::Bool(true) => self.raised.push(name.trim_end_matches("/alarm").into()),
                Value::Bool(false) if !frame.snapshot => self.cleared += 1,
                _ => {}
            }
        }
    }

    fn line(&mut self) -> String {
        let (raised, cleared) = (std::mem::take(&mut self.raised), std::mem::take(&mut self.cleared));
        let mut alarms = Vec::new();
        if !raised.is_empty() {
            let more = if raised.len() > ALARMS_NAMED_MAX { ", ..." } else { "" };
            let named = raised[..raised.len().min(ALARMS_NAMED_MAX)].join(", ");
            alarms.push(format!("{} raised ({named}{more})", raised.len()));
        }
        alarms.extend((cleared > 0).then(|| format!("{cleared} cleared")));
        let ([readings, load, price, revenue, tripped], wave) = (self.totals, self.wave);
        let megawatts = load as f64 / 1e6;
        format!("{wave:>7} {readings:>9} {megawatts:>8.1} {price:>6} {revenue:>12} {tripped:>8}  {}", alarms.join(", "))
    }
}
