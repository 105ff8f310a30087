//! Drives a [`SinkLogic`] over gRPC.

use super::cluster::{Cluster, Stub};
use super::error::Failure;
use super::frame::Names;
use super::{Error, Frame};
use crate::logic::SinkLogic;
use futures_util::stream::{self, BoxStream};
use futures_util::{StreamExt, TryStreamExt};
use prost::Message;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep_until, timeout_at};
use tonic::Status;
use wavefront_proto::{CommitSinkRequest, SubscribeRequest, SubscribeResponse};

/// After the program has been busy elsewhere, the connection gets this long to hand over what has arrived.
const GRACE: Duration = Duration::from_millis(2);

/// A stream of frames whose waves rise strictly, with none left out, whatever nodes fail meanwhile.
///
/// It starts with a snapshot unless it is told where to resume. A sink that is read slowly delays nobody else.
pub struct Sink {
    cluster: Arc<Cluster>,
    key: u64,
    logic: SinkLogic,
    request: SubscribeRequest,
    names: Option<Arc<Names>>,
    /// The open subscription and its round.
    stream: Option<(u32, BoxStream<'static, Result<SubscribeResponse, Status>>)>,
}

impl Sink {
    pub(super) fn new(cluster: Arc<Cluster>, key: u64, patterns: Vec<String>) -> Self {
        let request = SubscribeRequest { patterns, ..SubscribeRequest::default() };
        Self { cluster, key, logic: SinkLogic::new(key, None), request, names: None, stream: None }
    }

    /// Goes on after this wave. Store each frame's wave together with its effect, and pass it here after a restart:
    /// then each wave takes effect exactly once.
    pub fn after(self, wave: u64) -> Self {
        Self { logic: SinkLogic::new(self.key, Some(wave)), stream: None, ..self }
    }

    /// Has the cluster keep this sink's [committed](Self::commit) position. It never starts from before that.
    pub fn named(mut self, name: &str) -> Self {
        self.request.sink = Some(name.into());
        self
    }

    /// Also delivers the waves in which none of the signals changed.
    pub fn every_wave(mut self) -> Self {
        self.request.every_wave = true;
        self
    }

    /// Waits for the next frame, however long that takes. Dropping this future loses nothing.
    pub async fn next(&mut self) -> Result<Frame, Error> {
        loop {
            let deadline = self.cluster.instant(self.logic.deadline());
            let Some((round, stream)) = &mut self.stream else {
                if Instant::now() < deadline {
                    sleep_until(deadline).await;
                }
                self.subscribe_if_due();
                continue;
            };
            let round = *round;
            match timeout_at(deadline.max(Instant::now() + GRACE), stream.next()).await {
                Ok(Some(Ok(response))) => {
                    if let Some(frame) = self.on_response(round, response) {
                        return Ok(frame);
                    }
                }
                Ok(Some(Err(status))) => self.on_end(round, status.into())?,
                Ok(None) => self.on_end(round, Failure::Lost(String::new()))?,
                Err(_) => self.subscribe_if_due(),
            }
        }
    }

    /// Tells the cluster that this named sink is done with every wave up to this one.
    pub fn commit(&self, wave: u64) -> impl Future<Output = Result<(), Error>> + Send + use<> {
        let (cluster, name) = (self.cluster.clone(), self.request.sink.clone());
        async move {
            let sink = &name.ok_or_else(|| Error::Invalid("only a named sink can commit".into()))?;
            let request = || CommitSinkRequest { sink: sink.clone(), wave };
            cluster.call(|mut stub: Stub| async move { stub.commit_sink(request()).await }).await.map(drop)
        }
    }

    fn subscribe_if_due(&mut self) {
        let mut state = self.cluster.lock();
        let Some(next) = self.logic.poll_subscribe(self.cluster.now(), &mut state.routes) else { return };
        let known_graph = self.names.as_ref().map(|names| names.graph);
        let request = SubscribeRequest { after: next.after, known_graph, ..self.request.clone() };
        let mut stub = state.dial(next.node);
        let opening = async move { stub.subscribe(request).await.map(tonic::Response::into_inner) };
        self.stream = Some((next.round, stream::once(opening).try_flatten().boxed()));
    }

    fn on_response(&mut self, round: u32, response: SubscribeResponse) -> Option<Frame> {
        let now = self.cluster.now();
        if let Some(signals) = response.signals {
            self.names = Some(Names::new(signals));
        }
        if response.frame.is_empty() {
            self.logic.handle_working(now, round);
            return None;
        }
        let Ok(frame) = wavefront_proto::Frame::decode(&response.frame[..]) else {
            self.stream = None;
            self.logic.handle_lost(now, &mut self.cluster.lock().routes, round);
            return None;
        };
        if !self.logic.handle_frame(now, &mut self.cluster.lock().routes, round, frame.wave) {
            return None;
        }
        let frame = Frame::new(&frame, self.names.clone().unwrap_or_default());
        (self.request.every_wave || !frame.is_empty()).then_some(frame)
    }

    fn on_end(&mut self, round: u32, failure: Failure) -> Result<(), Error> {
        self.stream = None;
        let (now, routes) = (self.cluster.now(), &mut self.cluster.lock().routes);
        match failure {
            Failure::Refused(_) => self.logic.handle_refused(now, routes, round),
            Failure::Lost(_) => self.logic.handle_lost(now, routes, round),
            Failure::Final(error) => {
                self.logic.handle_dropped(now, round);
                return Err(error);
            }
        }
        Ok(())
    }
}
