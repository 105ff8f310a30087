//! A sink on server-sent events.

use super::{Session, json};
use crate::bench::sinks::Heard;
use anyhow::{Context, Result, bail};
use http_body_util::BodyExt;
use hyper::body::Incoming;
use serde::Deserialize;
use std::collections::HashMap;
use std::sync::Arc;
use std::time::Instant;
use tokio::time::{sleep_until, timeout_at};
use wavefront_client::logic::{SinkLogic, Subscription};
use wavefront_graph::{Graph, Value};
use wavefront_node::ErrorBody;

pub struct HttpSink {
    session: Arc<Session>,
    logic: SinkLogic,
    /// The open subscription and its round.
    stream: Option<(u32, Incoming)>,
    text: Vec<u8>,
    /// How much of `text` is done with.
    taken: usize,
}

#[derive(Deserialize)]
struct FrameJson {
    wave: u64,
    time_ms: u64,
    values: HashMap<String, serde_json::Value>,
}

pub fn parse_frame(graph: &Graph, json: &[u8]) -> Result<Heard> {
    let FrameJson { wave, time_ms, values } = serde_json::from_slice(json).context("a frame is malformed")?;
    let at = Instant::now();
    let number = |(name, json): (&String, _)| Some((graph.find(name)?, Value::from_json(json)));
    let values = values.iter().map(number).collect::<Option<Vec<_>>>();
    let values = values.context("a frame names a signal that is not in the graph")?;
    Ok(Heard { wave, time_ms, at, hash: Heard::hash(values.iter().map(|(id, value)| (*id, value))) })
}

impl HttpSink {
    pub fn new(session: Arc<Session>, key: u64) -> Self {
        Self { session, logic: SinkLogic::new(key, None), stream: None, text: Vec::new(), taken: 0 }
    }

    pub async fn next(&mut self) -> Result<Heard> {
        let session = self.session.clone();
        loop {
            if let Some(frame) = self.take_frame()? {
                return Ok(frame);
            }
            let deadline = session.instant(self.logic.deadline());
            match &mut self.stream {
                Some((round, body)) => match timeout_at(deadline, body.frame()).await {
                    Ok(Some(Ok(chunk))) => {
                        self.text.drain(..std::mem::take(&mut self.taken));
                        self.text.extend_from_slice(&chunk.into_data().unwrap_or_default());
                        continue;
                    }
                    Ok(_) => self.logic.handle_lost(session.now(), &mut session.routes.lock(), *round),
                    Err(_) => {}
                },
                None => sleep_until(deadline).await,
            }
            (self.stream, self.text, self.taken) = (None, Vec::new(), 0);
            let due = self.logic.poll_subscribe(session.now(), &mut session.routes.lock());
            if let Some(subscription) = due {
                self.open(subscription).await?;
            }
        }
    }

    async fn open(&mut self, Subscription { round, node, after }: Subscription) -> Result<()> {
        let session = &self.session;
        let signals: String = form_urlencoded::byte_serialize(session.plan.patterns.join(",").as_bytes()).collect();
        let after = after.map_or(String::new(), |wave| format!("&after={wave}"));
        let route = format!("subscribe?signals={signals}&empty=true{after}");
        match timeout_at(session.instant(self.logic.deadline()), session.request(node, &route, None)).await {
            Ok(Ok(response)) if response.status().is_success() => self.stream = Some((round, response.into_body())),
            Ok(Ok(response)) if response.status().is_client_error() && response.status() != 429 => {
                bail!(json::<ErrorBody>(response).await?.message)
            }
            Ok(Ok(_)) => self.logic.handle_refused(session.now(), &mut session.routes.lock(), round),
            Ok(Err(_)) => self.logic.handle_lost(session.now(), &mut session.routes.lock(), round),
            Err(_) => {}
        }
        Ok(())
    }

    fn take_frame(&mut self) -> Result<Option<Heard>> {
        let Some((round, _)) = self.stream else { return Ok(None) };
        while let Some(len) = self.text[self.taken..].iter().position(|&byte| byte == b'\n') {
            let line = &self.text[self.taken..][..len];
            self.taken += len + 1;
            let Some(data) = line.strip_prefix(b"data:") else { continue };
            let frame = parse_frame(&self.session.plan.graph, data)?;
            if self.logic.handle_frame(self.session.now(), &mut self.session.routes.lock(), round, frame.wave) {
                return Ok(Some(frame));
            }
        }
        Ok(None)
    }
}
