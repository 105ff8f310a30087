//! The command line. Each command is a file with `Args` and a `run`.

mod apply;
mod archive;
mod aside;
#[cfg(feature = "bench")]
mod bench;
mod connect;
mod demo;
mod dismiss;
mod drain;
mod edit;
mod explain;
mod gaps;
mod generate;
mod graph;
mod import;
mod key_names;
mod keys;
mod node;
mod print;
mod read;
mod recover;
mod replay;
mod series;
mod settings;
mod sim;
mod status;
mod target;
mod up;
mod upgrade;
mod watch;
mod write;

use crate::App;
use anyhow::Result;
use clap::{Parser, Subcommand};
use std::process::ExitCode;
use wavefront_graph::guard::with_run_stack;

/// A distributed runtime for glitch-free reactive programs.
#[derive(Parser)]
#[command(name = "wavefront", version)]
pub struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
#[allow(clippy::large_enum_variant, reason = "there is one in a process")]
enum Command {
    /// Watch a storm pass over a small power grid, on a cluster that is removed afterwards
    Demo(demo::DemoArgs),
    /// Run a cluster of processes on this machine, until interrupted
    Up(up::UpArgs),
    /// Run one node
    Node(Box<node::NodeArgs>),
    /// Write updates to sources, and wait until they are saved
    Write(write::WriteArgs),
    /// Print signals' values, now or as they were
    Read(read::ReadArgs),
    /// Print signals' values as they change, until interrupted
    Watch(watch::WatchArgs),
    /// Print a source's readings, a running total's growth over time, or the statements of a close or an invoice
    Series(series::SeriesArgs),
    /// Print the times for which a source's keys have no actual reading
    Gaps(gaps::GapsArgs),
    /// Import readings from a CSV, Parquet or NEM12 file; safe to interrupt and to run again
    Import(import::ImportArgs),
    /// Carry messages and values between a cluster and MQTT, Kafka, PostgreSQL or a webhook, until interrupted
    Connect(connect::ConnectArgs),
    /// Show a plan, and change a running cluster's graph in one wave, keeping its state
    Apply(apply::ApplyArgs),
    /// Add, remove, rewire or retune a few signals of a running cluster's graph, in one wave
    Edit(edit::EditArgs),
    /// List the changes of a running cluster's graph, or take one back
    Graph(graph::GraphArgs),
    /// Make and change a cluster's certificates and tokens
    Keys(keys::KeysArgs),
    /// Show why a signal changed, down to the updates and their writers
    Explain(explain::ExplainArgs),
    /// List the readings that were saved but do not count, each with the cause
    SetAside(aside::AsideArgs),
    /// Run past waves again: check the cluster's outputs, or see what another graph would have done
    Replay(replay::ReplayArgs),
    /// Save past waves in a file, to explain and replay them without the cluster
    Export(archive::ExportArgs),
    /// Save a running cluster's state in a file, from which `up` or `node` can --restore it
    Backup(archive::BackupArgs),
    /// Run a cluster in the deterministic simulator, with faults, and check every promise
    Sim(sim::SimArgs),
    /// Play a traffic file against a cluster, measure the latency and check every output
    #[cfg(feature = "bench")]
    Bench(bench::BenchArgs),
    /// Write a graph and traffic files for benchmarks
    Generate(generate::GenerateArgs),
    /// Show a cluster's nodes and progress; fails if no node is ready, as when outputs stall
    Status(status::StatusArgs),
    /// Move all work off a node, and take it out of the cluster
    Drain(drain::DrainArgs),
    /// Take note of an evicted node, so that the status no longer lists it
    Dismiss(dismiss::DismissArgs),
    /// End an upgrade that was made node by node
    Upgrade(upgrade::UpgradeArgs),
    /// Say why a cluster cannot restart and what is at risk, and let it go on without its missing nodes
    Recover(recover::RecoverArgs),
}

impl Cli {
    pub fn of_process() -> Self {
        let is_write = std::env::args_os().nth(1).is_some_and(|command| command == "write");
        Self::parse_from(std::env::args_os().map(|word| if is_write { write::shielded(word) } else { word }))
    }

    pub fn run(self, app: &App) -> Result<ExitCode> {
        match self.command {
            Command::Demo(args) => demo::run(args, app),
            Command::Up(args) => up::run(args, app),
            Command::Node(args) => node::run(*args, app),
            Command::Write(args) => write::run(args),
            Command::Read(args) => read::run(args),
            Command::Watch(args) => watch::run(args),
            Command::Gaps(args) => gaps::run(args),
            Command::Series(args) => series::run(args),
            Command::Import(args) => import::run(args),
            Command::Connect(args) => connect::run(args, app),
            Command::Apply(args) => apply::run(args, app),
            Command::Edit(args) => edit::run(args),
            Command::Graph(args) => graph::run(args),
            Command::Keys(args) => keys::run(args),
            Command::Explain(args) => with_run_stack(|| explain::run(args, app)),
            Command::SetAside(args) => aside::run(args),
            Command::Replay(args) => with_run_stack(|| replay::run(args, app)),
            Command::Export(args) => archive::export(args),
            Command::Backup(args) => archive::backup(args),
            Command::Sim(args) => sim::run(args, app),
            #[cfg(feature = "bench")]
            Command::Bench(args) => with_run_stack(|| bench::run(args, app)),
            Command::Generate(args) => generate::run(args),
            Command::Status(args) => status::run(args),
            Command::Dismiss(args) => dismiss::run(args),
            Command::Drain(args) => drain::run(args),
            Command::Upgrade(args) => upgrade::run(args),
            Command::Recover(args) => recover::run(args),
        }
    }
}
