//! `wavefront read`.

use super::print::{self, FrameFormat};
use super::target::Target;
use anyhow::Result;
use std::process::ExitCode;
use wavefront_client::Client;

#[derive(clap::Args)]
pub struct Args {
    /// Names of signals, in which * stands for any run of characters
    #[arg(required = true, value_name = "PATTERN", value_delimiter = ',')]
    patterns: Vec<String>,
    /// Read the values of this past wave
    #[arg(long)]
    wave: Option<u64>,
    #[command(flatten)]
    format: FrameFormat,
    #[command(flatten)]
    target: Target,
}

pub fn run(Args { patterns, wave, format, target }: Args) -> Result<ExitCode> {
    target.with_client(async |client: Client| {
        let frame = match wave {
            Some(wave) => client.read_at(patterns, wave).await?,
            None => client.read(patterns).await?,
        };
        print::finish(format.print(&frame))
    })
}
