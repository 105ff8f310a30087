//! `wavefront watch`.

use super::print::{self, FrameFormat};
use super::target::Target;
use anyhow::Result;
use futures_util::FutureExt;
use std::process::ExitCode;
use wavefront_client::{AnyKey, Client, Error, Frame, Only, Sink};

#[derive(clap::Args)]
pub struct WatchArgs {
    /// Names of signals, in which * stands for any run of characters
    #[arg(required = true, value_name = "PATTERN", value_delimiter = ',')]
    patterns: Vec<String>,
    /// Go on after this wave, in place of a first snapshot
    #[arg(long, value_name = "WAVE")]
    after: Option<u64>,
    /// Have the cluster keep the position under this name, so that the next run goes on from there
    #[arg(long, value_name = "NAME")]
    sink: Option<String>,
    /// Of keyed signals, follow only these keys: numbers or names
    #[arg(long, value_delimiter = ',')]
    keys: Vec<AnyKey>,
    /// Follow only the signals and keys whose value is true, such as alarms that are on, or is an error
    #[arg(long, value_delimiter = ',', value_name = "true,error")]
    only: Vec<Only>,
    /// End after this many frames
    #[arg(long, value_name = "N")]
    frames: Option<u64>,
    #[command(flatten)]
    format: FrameFormat,
    #[command(flatten)]
    target: Target,
}

/// Often enough for the cluster to let go of old history, and seldom enough not to slow the output.
const COMMIT_EVERY_MS: u64 = 1000;
const FRAMES_NAMED_AT_ONCE: usize = 256;

pub fn run(
    WatchArgs { patterns, after, sink: name, keys, only, frames, format, target }: WatchArgs,
) -> Result<ExitCode> {
    target.with_client(async |client: Client| {
        let mut sink = client.with_keys(client.keys(&patterns, &keys).await?).with_only(only).sink(patterns);
        if let Some(wave) = after {
            sink = sink.after(wave);
        }
        if let Some(name) = &name {
            // Empty frames move the position too, or a quiet sink would pin all history.
            sink = sink.named(name).every_wave();
        }
        let (mut left, mut committed_ms) = (frames.unwrap_or(u64::MAX), 0);
        let mut arrived = Vec::new().into_iter();
        while left > 0 {
            let Some(frame) = arrived.next() else {
                arrived = next_with_names(&client, &mut sink).await?.into_iter();
                continue;
            };
            if frame.snapshot || !frame.is_empty() {
                left -= 1;
                if let Err(error) = format.print(&frame) {
                    return print::finish(Err(error));
                }
            }
            if name.is_some() && (left == 0 || frame.time_ms >= committed_ms + COMMIT_EVERY_MS) {
                committed_ms = frame.time_ms;
                match sink.commit(frame.wave).await {
                    // The watch outlasts an outage, and commits again afterwards.
                    Err(Error::Unreachable(_)) if left > 0 => {}
                    outcome => outcome?,
                }
            }
        }
        Ok(ExitCode::SUCCESS)
    })
}

/// Frames that wait have their names looked up together, or the watch could fall ever further behind.
async fn next_with_names(client: &Client, sink: &mut Sink) -> Result<Vec<Frame>> {
    let mut frames = vec![sink.next().await?];
    if frames[0].iter().all(|(signal, _)| frames[0].naming(signal).is_empty()) {
        return Ok(frames);
    }
    while frames.len() < FRAMES_NAMED_AT_ONCE
        && let Some(frame) = tokio::task::unconstrained(sink.next()).now_or_never()
    {
        frames.push(frame?);
    }
    loop {
        match client.all_with_names(&frames).await {
            Err(Error::Unreachable(_)) => {}
            named => return Ok(named?),
        }
    }
}
