//! Drives a [`SinkLogic`] over gRPC.

use super::cluster::{Cluster, Stub};
use super::error::Failure;
use super::frame::Names;
use super::pulse::Pulse;
use super::{Error, Frame};
use crate::logic::{Micros, NodeIndex, SinkLogic, Subscription};
use futures_util::future::{BoxFuture, OptionFuture};
use futures_util::stream::{self, BoxStream};
use futures_util::{FutureExt, StreamExt, TryStreamExt};
use prost::Message;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep, sleep_until};
use tonic::Status;
use wavefront_proto::{CommitSinkRequest, SubscribeRequest, SubscribeResponse};

/// After the program has been busy elsewhere, the connection gets this long to hand over what has arrived.
const GRACE: Duration = Duration::from_millis(2);
/// A node that runs shows a sign of life within 100 ms.
const MUTE: Duration = Duration::from_millis(150);

/// A stream of frames whose waves rise strictly, with none left out, whatever nodes fail meanwhile.
///
/// It starts with a snapshot unless it is told where to resume. A sink that is read slowly delays nobody else.
pub struct Sink {
    cluster: Arc<Cluster>,
    key: u64,
    logic: SinkLogic,
    request: SubscribeRequest,
    names: Option<Arc<Names>>,
    stream: Option<Open>,
    /// The subscription that had the last frame and then fell silent, and its names. It is kept until another has a
    /// frame, since the whole cluster may only be slow, and a new subscription is slower to start.
    former: Option<(Open, Option<Arc<Names>>)>,
    /// The frame in hand. It is here to keep its memory.
    packed: wavefront_proto::Frame,
}

struct Open {
    round: u32,
    node: NodeIndex,
    last_frame_at: Option<Micros>,
    responses: BoxStream<'static, Result<SubscribeResponse, Status>>,
    /// Of the response that is not whole yet.
    pulse: Pulse,
    /// For a node to use instead, until this one has responded.
    search: Option<BoxFuture<'static, NodeIndex>>,
}

enum SinkEvent {
    Response(Option<Result<SubscribeResponse, Status>>),
    Found(NodeIndex),
}

/// Waits for ever if there is no subscription.
async fn next_event(open: Option<&mut Open>) -> SinkEvent {
    let Some(Open { responses, pulse, search, .. }) = open else { return std::future::pending().await };
    let event = tokio::select! {
        biased;
        response = responses.next() => {
            pulse.take();
            SinkEvent::Response(response)
        }
        Some(node) = OptionFuture::from(search.as_mut()) => SinkEvent::Found(node),
    };
    *search = None;
    event
}

impl Sink {
    pub(super) fn new(cluster: Arc<Cluster>, key: u64, patterns: Vec<String>, keys: Vec<u64>, only: Vec<i32>) -> Self {
        let request = SubscribeRequest {
            patterns,
            keys,
            only,
            takes_parts: true,
            takes_holds: true,
            ..SubscribeRequest::default()
        };
        let (names, stream, former, packed) = Default::default();
        Self { cluster, key, logic: SinkLogic::new(key, None), request, names, stream, former, packed }
    }

    /// Goes on after this wave. Store each frame's wave together with its effect, and pass it here after a restart:
    /// then each wave takes effect exactly once.
    pub fn after(mut self, wave: u64) -> Self {
        self.request.quiet_after = Some(wave);
        Self { logic: SinkLogic::new(self.key, Some(wave)), stream: None, former: None, ..self }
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
            let deadline = if self.stream.is_some() { deadline.max(Instant::now() + GRACE) } else { deadline };
            let outcome = tokio::select! {
                biased;
                SinkEvent::Response(outcome) = next_event(self.former.as_mut().map(|(open, _)| open)) => {
                    let former = self.former.take().filter(|_| matches!(outcome, Some(Ok(_))));
                    let Some((open, names)) = former else { continue };
                    self.revive(open, names);
                    outcome
                }
                event = next_event(self.stream.as_mut()) => match event {
                    SinkEvent::Response(outcome) => outcome,
                    SinkEvent::Found(node) => {
                        self.on_found(node);
                        continue;
                    }
                },
                () = sleep_until(deadline) => {
                    self.subscribe_if_due();
                    continue;
                }
            };
            let round = self.stream.as_ref().map_or(0, |open| open.round);
            match outcome {
                Some(Ok(response)) => {
                    if let Some(frame) = self.on_response(round, response) {
                        return Ok(frame);
                    }
                }
                Some(Err(status)) => self.on_end(round, status.into())?,
                None => self.on_end(round, Failure::Lost(String::new()))?,
            }
        }
    }

    /// Tells the cluster that this named sink is done with every wave up to this one.
    pub fn commit(&self, wave: u64) -> impl Future<Output = Result<(), Error>> + Send + use<> {
        let (cluster, name) = (self.cluster.clone(), self.request.sink.clone());
        async move {
            let sink = &name.ok_or_else(|| Error::Invalid("only a named sink can commit".into()))?;
            let request = |as_of| CommitSinkRequest { sink: sink.clone(), wave, as_of };
            cluster.command(wave, |mut stub: Stub, as_of| async move { stub.commit_sink(request(as_of)).await }).await
        }
    }

    fn subscribe_if_due(&mut self) {
        let both = self.stream.iter().chain(self.former.iter().map(|(open, _)| open));
        if let Some(at) = both.filter_map(|open| open.pulse.take()).max() {
            self.logic.handle_arriving(self.cluster.micros(at), &self.cluster.lock().routes);
        }
        let Some(next) = self.logic.poll_subscribe(self.cluster.now(), &mut self.cluster.lock().routes) else { return };
        let cluster = self.cluster.clone();
        let search = sleep(MUTE).then(|()| async move { cluster.find_ready().await });
        self.subscribe(next, self.logic.has_met_silence().then(|| search.boxed()));
    }

    /// The node that was found gets its full time, or a distant client would never wait long enough for any.
    fn on_found(&mut self, node: NodeIndex) {
        let next = self.logic.handle_found(self.cluster.now(), &self.cluster.lock().routes, node);
        next.into_iter().for_each(|next| self.subscribe(next, None));
    }

    fn subscribe(&mut self, next: Subscription, search: Option<BoxFuture<'static, NodeIndex>>) {
        let known_graph = self.names.as_ref().map(|names| names.graph);
        let request = SubscribeRequest { after: next.after, known_graph, ..self.request.clone() };
        let pulse = Pulse::default();
        let mut stub = self.cluster.lock().dial_with(next.node, pulse.clone());
        let opening = async move { stub.subscribe(request).await.map(tonic::Response::into_inner) };
        let responses = super::parts::whole_frames(stream::once(opening).try_flatten()).boxed();
        let silent = self.stream.replace(Open {
            round: next.round,
            node: next.node,
            last_frame_at: None,
            responses,
            pulse,
            search,
        });
        if let Some(silent) = silent.filter(|open| open.last_frame_at.is_some()) {
            self.former = Some((silent, self.names.clone()));
        }
    }

    fn revive(&mut self, open: Open, names: Option<Arc<Names>>) {
        let now = self.cluster.now();
        let silent_us = now - open.last_frame_at.unwrap_or(now);
        let round = self.logic.handle_revived(now, &mut self.cluster.lock().routes, open.node, silent_us);
        (self.stream, self.names) = (Some(Open { round, ..open }), names);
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
        self.packed.clear();
        if self.packed.merge(response.frame).is_err() {
            self.stream = None;
            self.logic.handle_lost(now, &mut self.cluster.lock().routes, round);
            return None;
        }
        if !self.logic.handle_frame(now, &mut self.cluster.lock().routes, round, self.packed.wave) {
            return None;
        }
        self.former = None;
        self.stream.as_mut()?.last_frame_at = Some(now);
        let frame = Frame::new(&self.packed, self.names.clone().unwrap_or_default());
        self.packed.clear();
        if self.request.every_wave || frame.snapshot || !frame.is_empty() {
            self.request.quiet_after = Some(frame.wave);
            return Some(frame);
        }
        self.request.quiet_after.get_or_insert(frame.wave.saturating_sub(1));
        None
    }

    fn on_end(&mut self, round: u32, failure: Failure) -> Result<(), Error> {
        let node = self.stream.take().map(|open| open.node);
        let (now, routes) = (self.cluster.now(), &mut self.cluster.lock().routes);
        match failure {
            Failure::Refused(_) => self.logic.handle_refused(now, routes, round),
            Failure::OtherCluster(cause) if node.is_some_and(|node| routes.handle_other_cluster(now, node)) => {
                self.logic.handle_lost(now, routes, round);
                return Err(Error::OtherCluster(cause));
            }
            Failure::Lost(_) | Failure::OtherCluster(_) => self.logic.handle_lost(now, routes, round),
            Failure::Final(error) => {
                self.logic.handle_dropped(now, round);
                return Err(error);
            }
        }
        Ok(())
    }
}
