//! The command line. Each command is a file with `Args` and `run(args, &App) -> Result<ExitCode>`.

use crate::App;
use anyhow::Result;
use clap::{Parser, Subcommand};
use std::process::ExitCode;

/// A distributed runtime for glitch-free reactive programs.
#[derive(Parser)]
#[command(version)]
pub struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {}

impl Cli {
    pub fn run(self, _app: &App) -> Result<ExitCode> {
        match self.command {}
    }
}
