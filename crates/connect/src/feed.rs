//! Hands out a cluster's waves in order, as fast as a server takes them.

use crate::Connector;
use crate::aside::Entry;
use crate::config::Out;
use crate::message::Message;
use crate::retry::patiently;
use anyhow::{Result, anyhow};
use futures_util::FutureExt;
use std::time::{Duration, Instant};
use wavefront_client::{Error, Frame, Sink};
use wavefront_graph::Value;

/// Frames that wait are handed out together, up to about this many values and frames.
const RUN_ITEMS: usize = 20_000;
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

/// What became of one signal in one wave.
pub struct Change<'a> {
    pub frame: &'a Frame,
    pub signal: &'a str,
    /// None if a change of the graph removed the signal.
    pub value: Option<&'a Value>,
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
            let frames = self.next().await.map_err(|error| match error {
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
        let mut items = frames[0].iter().len();
        while items < RUN_ITEMS && !frames[0].snapshot {
            let Some(frame) = tokio::task::unconstrained(self.frames.next()).now_or_never().transpose()? else { break };
            items += 1 + frame.iter().len();
            frames.push(frame);
        }
        Ok(frames)
    }
}

pub fn changes(frames: &[Frame]) -> impl Iterator<Item = Change<'_>> {
    frames.iter().flat_map(|frame| {
        let removed = frame.removed.iter().map(move |signal| Change { frame, signal, value: None });
        removed.chain(frame.iter().map(move |(signal, value)| Change { frame, signal, value: Some(value) }))
    })
}

impl Change<'_> {
    /// What a broker gets.
    pub fn json(&self) -> String {
        let (signal, Frame { wave, time_ms, .. }) = (serde_json::Value::from(self.signal), self.frame);
        let rest = self.value.map_or(r#""removed":true"#.into(), |value| format!(r#""value":{value}"#));
        format!(r#"{{"signal":{signal},"wave":{wave},"time_ms":{time_ms},{rest}}}"#)
    }

    /// For a value that the broker can never take.
    pub fn set_aside(&self, connector: &Connector, topic: &str, cause: impl ToString) -> Result<()> {
        let message = Message { topic: topic.into(), payload: self.json().into(), ..Message::default() };
        connector.config.aside_file().append(&[Entry::new(&message, vec![cause.to_string()])])
    }
}
