//! A program made of the runtime and its author's reactors.

use crate::commands::Cli;
use clap::Parser;
use std::process::ExitCode;

/// The whole `wavefront` command line, with this program's own reactor kinds and graph.
#[derive(Default)]
pub struct App {}

impl App {
    pub fn new() -> Self {
        Self::default()
    }

    /// Runs the command that the process's arguments name.
    pub fn main(self) -> ExitCode {
        Cli::parse().run(&self).unwrap_or_else(|error| {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        })
    }
}
