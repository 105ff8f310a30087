//! Checks a model at bounds of your choice: `cargo run --release -p wavefront-model -- rosters --restarts 3`.

use std::{num::NonZeroUsize, process::ExitCode};

use clap::{Parser, Subcommand};
use wavefront_model::{check, recovery::Recovery, rosters::Rosters};

/// Searches every state of a model of the log protocol for a lost block
#[derive(Parser)]
struct Command {
    /// Threads to search with
    #[arg(long, global = true, default_value = "4")]
    threads: NonZeroUsize,
    #[command(subcommand)]
    model: Which,
}

#[derive(Subcommand)]
enum Which {
    Recovery(Recovery),
    Rosters(Rosters),
}

fn main() -> ExitCode {
    let Command { threads, model } = Command::parse();
    let report = match model {
        Which::Recovery(model) => check(model, threads.get()),
        Which::Rosters(model) => check(model, threads.get()),
    };
    println!("{report}");
    if report.counterexample.is_some() { ExitCode::FAILURE } else { ExitCode::SUCCESS }
}
