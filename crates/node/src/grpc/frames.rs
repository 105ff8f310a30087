//! `Resolve`, `Read`, `ReadInParts` and `Subscribe`.

use super::encoding::{self, NextIsLong};
use super::status;
use crate::http::pacing::{Patience, while_read};
use crate::parts::{self, Part, Parts, Read};
use crate::past::{self, Time, WaveOrTime};
use crate::selecting::Patterns;
use crate::serving::{FEW_SIGNALS_MAX, aside_if};
use crate::sieve::Sieve;
use crate::subscription::Sifted;
use crate::{Handle, selecting};
use futures_util::stream::{self, BoxStream};
use futures_util::{Stream, StreamExt, TryFutureExt, TryStreamExt};
use prost::Message;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Poll;
use std::time::Duration;
use tokio::time::timeout;
use tonic::{Response, Status};
use wavefront_core::{Frame, Refusal, Selection, Start};
use wavefront_graph::SignalId;
use wavefront_proto::{self as proto, SubscribeRequest, SubscribeResponse};

/// How often a sink hears that its first frame is still being worked on.
const WORKING_EVERY: Duration = Duration::from_millis(100);
/// A sink that does not want every wave gets an empty frame, as a sign of life, after this much wave time without any.
/// The longer time is for a node with a crowd of sinks.
const QUIET_MS_MAX: (u64, u64) = (30, 100);
const CROWD: u32 = 1_000;

pub async fn describe(selection: &Selection) -> proto::Signals {
    let Selection { program, signals, .. } = selection.clone();
    aside_if(signals.len() > FEW_SIGNALS_MAX, move || {
        let graph = program.graph();
        let signals = signals.iter().map(|&id| (id, graph.naming(id))).map(|(id, naming)| proto::Signal {
            number: id.0,
            name: graph.name(id).into(),
            r#type: graph.value_type(id).name().into(),
            per: graph.per(id).unwrap_or_default().into(),
            is_source: graph.is_source(id),
            is_mapping: (graph.is_source(id) && graph.per(id).is_some()).then(|| graph.is_mapping(id)),
            born_in: graph.born_in(id),
            // An earlier graph is raised before it takes a write, so no writer may go by its rules.
            takes_estimates: graph.is_source(id) && graph.merge(id) != wavefront_graph::Merge::Sum,
            keeps_names: graph.keeps_names(id),
            is_price: graph.is_shared_price(id),
            has_maps_to: graph.maps_to(id).is_some(),
            named_keys: naming.keys.unwrap_or_default(),
            named_values: naming.values.unwrap_or_default(),
            merge: if graph.is_source(id) { proto::Merge::from(graph.merge(id)).into() } else { 0 },
        });
        let version = graph.rule_set().number().into();
        proto::Signals { graph: program.graph_id(), signals: signals.collect(), survey: None, version }
    })
    .await
}

pub async fn survey(selection: &Selection) -> proto::Survey {
    let Selection { program, signals, .. } = selection.clone();
    aside_if(program.graph().len() > FEW_SIGNALS_MAX, move || {
        let graph = program.graph();
        let chosen = |by_source: Vec<bool>| {
            signals.iter().filter(|id| by_source.get(id.index()) == Some(&true)).map(|id| id.0).collect()
        };
        let (under_alarms, counted) = (chosen(graph.sources_under_alarms()), chosen(graph.counted_sources()));
        proto::Survey {
            under_alarms,
            edits: graph.edits(),
            counted,
            of_shifted_days: chosen(graph.sources_of_shifted_days()),
        }
    })
    .await
}

pub async fn read(
    handle: &Handle,
    patterns: Patterns,
    request: proto::ReadRequest,
) -> Result<Response<proto::ReadResponse>, Refusal> {
    let proto::ReadRequest { wave, numbers, known_graph, at_ms, keys, takes_parts, only, .. } = request;
    let sieve = Sieve::of_numbers(&only)?;
    let wave = past::wave(handle, WaveOrTime::either(wave, at_ms.map(Time))?).await?;
    if takes_parts && numbers.is_none() && parts::to_scan(handle, &patterns, &keys, wave).await?.is_some() {
        return Ok(Response::new(proto::ReadResponse { more: true, ..Default::default() }));
    }
    let numbers = numbers.map(|numbers| SignalId(numbers.first)..SignalId(numbers.first.saturating_add(numbers.count)));
    let (selection, frame) = selecting::read(handle, patterns, keys, wave, numbers).await?;
    let frame = if let Some(sieve) = sieve { sieve.sift_shared(frame).await } else { frame };
    let is_known = known_graph == Some(selection.program.graph_id());
    let signals = if is_known { None } else { Some(describe(&selection).await) };
    let is_long = frame.is_long() || encoding::are_many(signals.as_ref());
    let frame = Some(aside_if(is_long, move || pack(&frame)).await);
    Ok(encoding::response(is_long, proto::ReadResponse { signals, frame, more: false }))
}

pub async fn read_in_parts(
    handle: &Handle,
    patterns: Patterns,
    proto::ReadRequest { wave, numbers, known_graph, at_ms, keys, only, .. }: proto::ReadRequest,
) -> Result<BoxStream<'static, Result<proto::ReadResponse, Status>>, Refusal> {
    if numbers.is_some() {
        return Err(Refusal::Invalid("only `Read` takes `numbers`".into()));
    }
    let wave = past::wave(handle, WaveOrTime::either(wave, at_ms.map(Time))?).await?;
    let (selection, read) = parts::read(handle, patterns, keys, wave).await?;
    let is_known = known_graph == Some(selection.program.graph_id());
    let mut signals = if is_known { None } else { Some(describe(&selection).await) };
    let parts = match read.through(Sieve::of_numbers(&only)?).await {
        Read::Whole(frame) => parts::split(frame),
        Read::InParts(parts) => parts,
    };
    let respond = move |Part { frame, has_more }| {
        let signals = signals.take();
        aside_if(true, move || Ok(proto::ReadResponse { signals, frame: Some(pack(&frame)), more: has_more }))
    };
    Ok(parts.and_then(respond).map_err(status).boxed())
}

pub fn subscribe(
    handle: Handle,
    patterns: Patterns,
    start: Start,
    request: SubscribeRequest,
) -> Response<BoxStream<'static, Result<SubscribeResponse, Status>>> {
    let (has_leader, next) = (handle.has_leader.clone(), NextIsLong::default());
    let mut holds = if request.takes_holds { handle.holds() } else { stream::empty().boxed() };
    let responses = open(handle, patterns, start, request).try_flatten_stream().map_err(status).boxed();
    let state = (responses, has_leader, false, next.clone());
    let responses = stream::unfold(state, async |(mut responses, has_leader, has_frame, next)| {
        let response = loop {
            if has_frame {
                break responses.next().await?;
            }
            match timeout(WORKING_EVERY, responses.next()).await {
                Ok(response) => break response?,
                Err(_) if has_leader.load(Relaxed) => break Ok(SubscribeResponse::default()),
                // It may be cut off, and silence sends the client to look for a node that is not.
                Err(_) => {}
            }
        };
        let has_frame = has_frame || response.as_ref().is_ok_and(|response| !response.frame.is_empty());
        next.announce(response.as_ref().is_ok_and(|response| encoding::are_many(response.signals.as_ref()))).await;
        Some((response, (responses, has_leader, has_frame, next)))
    });
    let (mut responses, mut is_in_frame) = (responses.boxed(), false);
    let with_holds = stream::poll_fn(move |context| match responses.poll_next_unpin(context) {
        Poll::Pending if !is_in_frame && holds.poll_next_unpin(context) == Poll::Ready(Some(())) => {
            Poll::Ready(Some(Ok(SubscribeResponse::default())))
        }
        polled => polled.map_ok(|response| {
            is_in_frame = response.more;
            response
        }),
    });
    next.response(with_holds.boxed())
}

async fn open(
    handle: Handle,
    patterns: Patterns,
    start: Start,
    SubscribeRequest { every_wave, known_graph, keys, takes_parts, only, quiet_after, .. }: SubscribeRequest,
) -> Result<impl Stream<Item = Result<SubscribeResponse, Refusal>>, Refusal> {
    let quiet_ms = if handle.sinks.load(Relaxed) < CROWD { QUIET_MS_MAX.0 } else { QUIET_MS_MAX.1 };
    let (subscription, selection) = handle
        .subscribe(patterns, keys, start, if every_wave { 0 } else { quiet_ms }, Sieve::of_numbers(&only)?)
        .await?;
    let is_known = known_graph == Some(selection.program.graph_id());
    let signals = if is_known { None } else { Some(describe(&selection).await) };
    let frames = stream::try_unfold(
        Feed { handle, subscription: subscription.quiet_after(quiet_after), selection, takes_parts, rest: None },
        move |mut feed| async move { feed.next().await.map(|response| Some((response, feed))) },
    );
    Ok(stream::iter(signals.map(|signals| Ok(SubscribeResponse { signals: Some(signals), ..Default::default() })))
        .chain(frames))
}

struct Feed {
    handle: Handle,
    subscription: Sifted,
    /// In the graph whose numbers the client knows.
    selection: Selection,
    takes_parts: bool,
    /// Of a frame that has begun.
    rest: Option<Parts>,
}

impl Feed {
    async fn next(&mut self) -> Result<SubscribeResponse, Refusal> {
        if let Some(rest) = self.rest.take() {
            return self.next_part(rest, None).await;
        }
        let frame = self.subscription.next().await?;
        let mut signals = None;
        if frame.program.graph_id() != self.selection.program.graph_id() {
            self.selection = selecting::moved(&self.handle, &self.selection, &frame.program).await;
            signals = Some(describe(&self.selection).await);
        }
        if self.takes_parts && parts::is_large(&frame) {
            return self.next_part(while_read(parts::split(frame), Patience::WITH_SINKS), signals).await;
        }
        let is_long = frame.protobuf.get().is_none() && frame.is_long();
        let encode = move || frame.protobuf.get_or_init(|| pack(&frame).encode_to_vec().into()).clone();
        Ok(SubscribeResponse { signals, frame: aside_if(is_long, encode).await, more: false })
    }

    async fn next_part(
        &mut self,
        mut parts: Parts,
        signals: Option<proto::Signals>,
    ) -> Result<SubscribeResponse, Refusal> {
        let Part { frame, has_more } = parts.try_next().await?.expect("the part before had more");
        self.rest = has_more.then_some(parts);
        let frame = aside_if(true, move || pack(&frame).encode_to_vec().into()).await;
        Ok(SubscribeResponse { signals, frame, more: has_more })
    }
}

fn pack(frame: &Frame) -> proto::Frame {
    let packed = proto::Frame::pack(frame.wave, frame.time_ms, frame.snapshot, &frame.values);
    proto::Frame { removed: frame.removed.clone(), ..packed }
}
