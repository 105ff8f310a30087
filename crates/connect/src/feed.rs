//! Hands out a cluster's waves in order, as fast as a server takes them.

use crate::Connector;
use crate::config::Out;
use crate::retry::{awaiting, patiently};
use anyhow::{Result, anyhow};
use futures_util::FutureExt;
use std::time::{Duration, Instant};
use wavefront_client::{Error, Frame, Sink};
use wavefront_graph::Value;

/// Frames that wait are handed out together, up to about this size.
const RUN_BYTES: usize = 512 << 10;
const ITEM_BYTES: usize = 24;
const COMMIT_EVERY: Duration = Duration::from_secs(1);

pub struct Feed {
    frames: Sink,
    /// Has the cluster keep the history that is still to be delivered.
    bookmark: Sink,
    committed_at: Option<Instant>,
}

/// Where a feed begins.
pub enum Start {
    /// After the last commit, or else with a snapshot.
    Committed,
    After(u64),
    Snapshot,
}

impl Feed {
    pub fn new(Connector { client, config, .. }: &Connector, out: &Out, start: Start) -> Self {
        // Empty frames move the position too, or a quiet feed would pin all history.
        let sink = || client.sink(&out.signals).every_wave();
        let frames = match start {
            Start::Committed => sink().named(&config.identity()),
            Start::After(wave) => sink().after(wave),
            Start::Snapshot => sink(),
        };
        Self { frames, bookmark: sink().named(&config.identity()), committed_at: None }
    }

    /// Calls `deliver` with each run of frames, which is never empty, until that fails.
    pub async fn run(mut self, mut deliver: impl AsyncFnMut(&[Frame]) -> Result<()>) -> Result<()> {
        loop {
            let frames = awaiting("the next wave", self.next()).await.map_err(|error| match error {
                Error::HistoryGone { .. } => anyhow!(
                    "the cluster no longer has the waves that come next: to skip them, run once with --from-snapshot"
                ),
                error => error.into(),
            })?;
            deliver(&frames).await?;
            if self.committed_at.is_none_or(|at| at.elapsed() >= COMMIT_EVERY) {
                patiently(async || self.bookmark.commit(frames[frames.len() - 1].wave).await).await?;
                self.committed_at = Some(Instant::now());
            }
        }
    }

    /// A snapshot comes alone, so that it is committed before anything that builds on it is delivered.
    async fn next(&mut self) -> Result<Vec<Frame>, Error> {
        let mut frames = vec![self.frames.next().await?];
        let mut bytes = size(&frames[0]);
        while bytes < RUN_BYTES && !frames[0].snapshot {
            let Some(frame) = tokio::task::unconstrained(self.frames.next()).now_or_never().transpose()? else { break };
            bytes += size(&frame);
            frames.push(frame);
        }
        Ok(frames)
    }
}

fn size(frame: &Frame) -> usize {
    let size = |(_, value): &(_, Value)| ITEM_BYTES + if let Value::Json(text) = value { text.len() } else { 0 };
    ITEM_BYTES + frame.by_number().iter().map(size).sum::<usize>()
}
