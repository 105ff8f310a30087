//! Hands out a cluster's waves in order, as fast as a server takes them.

use crate::Connector;
use crate::change::{Change, changes};
use crate::config::Out;
use crate::names::add_names;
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
/// A connector that has found no snapshot begun has offered its own within this time.
const OFFER_TAKES_MAX: Duration = Duration::from_secs(2);

pub struct Feed<'a> {
    connector: &'a Connector,
    out: &'a Out,
    run_bytes: usize,
}

/// Where a feed begins.
pub enum Start {
    /// After the last commit, or else with a snapshot.
    Committed,
    /// The same, where another connector with this name may start too. Both then send the same snapshot.
    Shared,
    After(u64),
    Snapshot,
}

impl<'a> Feed<'a> {
    pub fn new(connector: &'a Connector, out: &'a Out) -> Self {
        Self { connector, out, run_bytes: RUN_BYTES }
    }

    /// For a server that takes its time over each change, since the position is saved only between runs.
    pub fn wave_by_wave(self) -> Self {
        Self { run_bytes: 0, ..self }
    }

    /// Makes the next feed start with a new snapshot.
    pub async fn forget(&self) -> Result<()> {
        self.drop_sink(&self.snapshot_name()).await?;
        self.drop_sink(&self.connector.config.identity()).await
    }

    /// Whether the cluster knows of waves that were delivered under this name.
    pub async fn has_position(&self) -> Result<bool> {
        match awaiting("a wave", self.bookmark().next()).await {
            Err(Error::HistoryGone { .. }) => Ok(true),
            outcome => Ok(!outcome?.snapshot),
        }
    }

    /// A snapshot of the newest wave. Only under a name may a pattern have lost all its signals.
    pub async fn present(&self) -> Result<Frame> {
        next(&mut self.sink().named(&format!("{}/present", self.connector.config.identity()))).await
    }

    /// Calls `deliver` with each run of frames, which is never empty, and its changes, until that fails.
    pub async fn run(
        self,
        start: Start,
        mut deliver: impl AsyncFnMut(&[Frame], Vec<Change>) -> Result<()>,
    ) -> Result<()> {
        let (mut sink, mut frames) = match start {
            Start::Snapshot => (self.sink(), vec![]),
            Start::After(wave) => (self.sink().after(wave), vec![]),
            // A named sink would jump ahead if an earlier feed's commit came late.
            Start::Committed | Start::Shared => {
                let first = self.resume(matches!(start, Start::Shared)).await?;
                (self.sink().after(first.wave), vec![first])
            }
        };
        let (mut previous, mut committed_at) = (None, None::<Instant>);
        loop {
            if frames.is_empty() {
                frames = gather(&mut sink, self.run_bytes).await?;
            }
            deliver(&frames, add_names(&self.connector.client, changes(previous.as_ref(), &frames)?).await?).await?;
            let last = previous.insert(frames.pop().expect("a run is never empty"));
            frames.clear();
            if committed_at.is_none_or(|at| at.elapsed() >= COMMIT_EVERY) {
                // The next feed repeats one wave, so that each new one has a wave before it to be compared with.
                let wave = if last.snapshot { last.wave } else { last.wave - 1 };
                patiently(async || self.bookmark().commit(wave).await).await?;
                if committed_at.is_none() && matches!(start, Start::Committed | Start::Shared) {
                    self.drop_sink(&self.snapshot_name()).await?;
                }
                committed_at = Some(Instant::now());
            }
        }
    }

    /// Consumers may have had some of a snapshot that was never committed. The changes must then follow that one, so
    /// its wave is kept under a name of its own before any of it goes out.
    async fn resume(&self, mut may_have_rivals: bool) -> Result<Frame> {
        let Connector { client, .. } = self.connector;
        loop {
            let first = next(&mut self.bookmark()).await?;
            if !first.snapshot {
                return Ok(first);
            }
            let mut begun = self.sink().named(&self.snapshot_name());
            let after = next(&mut begun).await?;
            if after.snapshot {
                // A named sink takes a misspelt pattern for that of signals that were removed.
                let patterns: Vec<_> = self.out.signals.iter().map(String::as_str).collect();
                patiently(async || client.signals(&patterns).await).await?;
                patiently(async || begun.commit(first.wave).await).await?;
            }
            // The highest offer stands, and none is made once one is seen.
            if std::mem::take(&mut may_have_rivals) {
                tokio::time::sleep(OFFER_TAKES_MAX).await;
            } else if after.snapshot {
                return Ok(first);
            } else {
                return Ok(patiently(async || client.read_at(&self.out.signals, after.wave - 1).await).await?);
            }
        }
    }

    /// Empty frames move the position too, or a quiet feed would pin all history.
    fn sink(&self) -> Sink {
        self.connector.client.sink(&self.out.signals).every_wave()
    }

    /// Has the cluster keep the history that is still to be delivered.
    fn bookmark(&self) -> Sink {
        self.sink().named(&self.connector.config.identity())
    }

    fn snapshot_name(&self) -> String {
        format!("{}/snapshot", self.connector.config.identity())
    }

    async fn drop_sink(&self, name: &str) -> Result<()> {
        Ok(patiently(async || self.connector.client.drop_sink(name).await).await?)
    }
}

async fn next(sink: &mut Sink) -> Result<Frame> {
    awaiting("the next wave", sink.next()).await.map_err(|error| match error {
        Error::HistoryGone { .. } => {
            anyhow!("the cluster no longer has the waves that come next: to skip them, run once with --from-snapshot")
        }
        error => error.into(),
    })
}

/// A snapshot comes alone, so that it is committed before anything that builds on it is delivered.
async fn gather(sink: &mut Sink, run_bytes: usize) -> Result<Vec<Frame>> {
    let mut frames = vec![next(sink).await?];
    let mut bytes = size(&frames[0]);
    while bytes < run_bytes && !frames[0].snapshot {
        let Some(frame) = tokio::task::unconstrained(next(sink)).now_or_never().transpose()? else { break };
        bytes += size(&frame);
        frames.push(frame);
    }
    Ok(frames)
}

fn size(frame: &Frame) -> usize {
    let size = |(_, value): &(_, Value)| ITEM_BYTES + if let Value::Json(text) = value { text.len() } else { 0 };
    ITEM_BYTES + frame.by_number().iter().map(size).sum::<usize>()
}
