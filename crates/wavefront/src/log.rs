//! A node's log, on standard error.

use anyhow::Result;
use std::fs::File;
use std::os::fd::AsFd;
use std::process::ExitCode;
use std::sync::Arc;
use tracing::level_filters::LevelFilter;
use tracing_subscriber::{filter::Targets, prelude::*};

#[derive(clap::Args)]
#[group(id = "logging")]
pub struct LogArgs {
    /// off, error, warn, info or debug
    #[arg(long, value_name = "LEVEL", env = "WAVEFRONT_LOG", default_value = "info")]
    log: LevelFilter,
    /// The form of the log's lines
    #[arg(long, value_name = "FORMAT", env = "WAVEFRONT_LOG_FORMAT", default_value = "text")]
    log_format: Format,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Format {
    Text,
    Json,
}

impl LogArgs {
    /// Runs a node. In JSON, its failure or panic is a line like any other.
    pub fn capture(&self, node: impl FnOnce() -> Result<()>) -> Result<ExitCode> {
        // Not `io::stderr`, whose lock a stopped reactor may hold.
        let file = Arc::new(File::from(std::io::stderr().as_fd().try_clone_to_owned()?));
        // The libraries' debug lines, some for each request, would drown the node's own.
        let own_detail = Targets::new().with_default(LevelFilter::INFO).with_target("wavefront", LevelFilter::TRACE);
        // The library would report a failed write with `eprintln!`, which fails too, and panics.
        let lines = tracing_subscriber::fmt().with_writer(file).with_target(false).log_internal_errors(false);
        if let Format::Text = self.log_format {
            let _ = lines.with_max_level(self.log).finish().with(own_detail).try_init();
            return node().map(|()| ExitCode::SUCCESS);
        }
        let _ = lines
            .json()
            .flatten_event(true)
            .with_max_level(self.log.max(LevelFilter::ERROR))
            .finish()
            .with(own_detail)
            .try_init();
        std::panic::set_hook(Box::new(|panic| tracing::error!(event = "panicked", "{panic}")));
        let outcome = node().inspect_err(|error| tracing::error!(event = "failed", "{error:#}"));
        Ok(if outcome.is_ok() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
    }
}
