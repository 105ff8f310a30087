//! Checks a model at bounds of your choice: `cargo run --release -p wavefront-model -- rosters --restarts 3`.

use std::{num::NonZeroUsize, process::ExitCode};

use clap::{Parser, Subcommand};
use wavefront_model::{
    catalog::Catalog, check, codes::Codes, expiry::Expiry, history::History, juries::Juries, loans::Loans,
    recovery::Recovery, rosters::Rosters, settling::Settling, stripes::Stripes,
};

/// Searches every state of a model for a lost block or page, or a value that changes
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
    Stripes(Stripes),
    Catalog(Catalog),
    Expiry(Expiry),
    History(History),
    Codes(Codes),
    Settling(Settling),
    Juries(Juries),
    Loans(Loans),
}

fn main() -> ExitCode {
    let Command { threads, model } = Command::parse();
    let report = match model {
        Which::Recovery(model) => check(model, threads.get()),
        Which::Rosters(model) => check(model, threads.get()),
        Which::Stripes(model) => check(model, threads.get()),
        Which::Catalog(model) => check(model, threads.get()),
        Which::Expiry(model) => check(model, threads.get()),
        Which::History(model) => check(model, threads.get()),
        Which::Codes(model) => check(model, threads.get()),
        Which::Settling(model) => check(model, threads.get()),
        Which::Juries(model) => check(model, threads.get()),
        Which::Loans(model) => check(model, threads.get()),
    };
    println!("{report}");
    if report.counterexample.is_some() { ExitCode::FAILURE } else { ExitCode::SUCCESS }
}
