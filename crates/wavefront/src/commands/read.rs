//! `wavefront read`.

use super::print::{self, FrameFormat};
use super::target::Target;
use anyhow::{Result, bail};
use std::process::ExitCode;
use wavefront_client::{AnyKey, Client, Error, Only};
use wavefront_node::Time;

#[derive(clap::Args)]
pub struct ReadArgs {
    /// Names of signals, in which * stands for any run of characters
    #[arg(required = true, value_name = "PATTERN", value_delimiter = ',')]
    patterns: Vec<String>,
    /// Read the values of this past wave
    #[arg(long)]
    wave: Option<u64>,
    /// Read the values at this time: 2027-01-05T13:02:11Z, "90m ago" or Unix milliseconds
    #[arg(long, value_name = "TIME", conflicts_with = "wave")]
    at: Option<Time>,
    /// Of keyed signals, read only these keys: numbers or names
    #[arg(long, value_delimiter = ',')]
    keys: Vec<AnyKey>,
    /// Read only the signals and keys whose value is true, such as alarms that are on, or is an error
    #[arg(long, value_delimiter = ',', value_name = "true,error")]
    only: Vec<Only>,
    #[command(flatten)]
    format: FrameFormat,
    #[command(flatten)]
    target: Target,
}

pub fn run(ReadArgs { patterns, wave, at, keys, only, format, target }: ReadArgs) -> Result<ExitCode> {
    target.with_client(async |client: Client| {
        let client = client.with_keys(client.keys(&patterns, &keys).await?).with_only(only);
        let frame = match (wave, at) {
            (Some(wave), _) => client.read_at(patterns, wave).await?,
            (_, Some(Time(time_ms))) => match client.read_at_time(patterns, time_ms).await {
                Err(Error::HistoryGone { oldest }) => {
                    bail!("that time is before the history, which begins at wave {oldest}")
                }
                frame => frame?,
            },
            (None, None) => client.read(patterns).await?,
        };
        print::finish(format.print(&client.with_names(&frame).await?))
    })
}
