//! `Resolve`, `Read` and `Subscribe`.

use super::status;
use crate::http::{FEW_SIGNALS_MAX, aside_if, check_sink_name, in_time};
use crate::{Handle, Subscription};
use bytes::Bytes;
use futures_util::stream::{self, BoxStream};
use futures_util::{FutureExt, Stream, StreamExt, TryFutureExt, TryStreamExt};
use prost::Message;
use std::time::{Duration, Instant};
use tokio::time::timeout;
use tonic::Status;
use wavefront_core::{Frame, Refusal, Selection, Start};
use wavefront_proto::{self as proto, SubscribeRequest, SubscribeResponse};

/// How often a sink hears that its first frame is still being worked on.
const WORKING_EVERY: Duration = Duration::from_millis(100);
/// A sink that does not want every wave gets an empty frame, as a sign of life, after this long without any.
const QUIET_MAX: Duration = Duration::from_millis(30);

pub async fn select(handle: &Handle, patterns: Vec<String>) -> Result<Selection, Refusal> {
    if patterns.is_empty() {
        return Err(Refusal::Invalid("give at least one pattern".into()));
    }
    let has_star = patterns.iter().any(|pattern| pattern.contains('*'));
    let (is_long, handle) = (has_star && handle.program()?.graph().len() > FEW_SIGNALS_MAX, handle.clone());
    aside_if(is_long, move || handle.select(&patterns.iter().map(String::as_str).collect::<Vec<_>>())).await
}

pub async fn describe(selection: &Selection) -> proto::Signals {
    let Selection { program, signals, .. } = selection.clone();
    aside_if(signals.len() > FEW_SIGNALS_MAX, move || {
        let graph = program.graph();
        let signals = signals.iter().map(|&id| proto::Signal {
            number: id.0,
            name: graph.name(id).into(),
            r#type: graph.value_type(id).name().into(),
            is_source: graph.is_source(id),
        });
        proto::Signals { graph: program.epoch(), signals: signals.collect() }
    })
    .await
}

pub async fn read(handle: &Handle, request: proto::ReadRequest) -> Result<proto::ReadResponse, Refusal> {
    let selection = select(handle, request.patterns).await?;
    let frame = in_time(handle.read(selection.clone(), request.wave)).await?;
    Ok(proto::ReadResponse { signals: Some(describe(&selection).await), frame: Some(pack(&frame)) })
}

pub fn subscribe(handle: Handle, request: SubscribeRequest) -> BoxStream<'static, Result<SubscribeResponse, Status>> {
    let responses = open(handle, request).try_flatten_stream().map_err(status).boxed();
    stream::unfold((responses, false), async |(mut responses, has_frame)| {
        let response = match has_frame {
            true => responses.next().await?,
            false => {
                timeout(WORKING_EVERY, responses.next()).await.unwrap_or(Some(Ok(SubscribeResponse::default())))?
            }
        };
        let has_frame = has_frame || response.as_ref().is_ok_and(|response| !response.frame.is_empty());
        Some((response, (responses, has_frame)))
    })
    .boxed()
}

async fn open(
    handle: Handle,
    SubscribeRequest { patterns, after, sink, every_wave, known_graph }: SubscribeRequest,
) -> Result<impl Stream<Item = Result<SubscribeResponse, Refusal>>, Refusal> {
    let start = match (sink, after) {
        (Some(sink), at_least) => Start::Named { sink: check_sink_name(sink)?, at_least },
        (None, Some(wave)) => Start::After(wave),
        (None, None) => Start::Snapshot,
    };
    let selection = select(&handle, patterns).await?;
    let subscription = handle.subscribe(selection.clone(), start, true);
    let is_known = known_graph == Some(selection.program.epoch());
    let signals = if is_known { None } else { Some(describe(&selection).await) };
    let frames = stream::try_unfold((subscription, None), move |(subscription, sent_at)| {
        next_frame(subscription, if every_wave { None } else { sent_at }).map(|next| next.map(Some))
    });
    Ok(stream::iter(signals.map(|signals| Ok(SubscribeResponse { signals: Some(signals), frame: Bytes::new() })))
        .chain(frames))
}

/// Skips the empty frames that come soon after `sent_at`.
async fn next_frame(
    mut subscription: Subscription,
    sent_at: Option<Instant>,
) -> Result<(SubscribeResponse, (Subscription, Option<Instant>)), Refusal> {
    loop {
        let frame = subscription.next().await?;
        if !frame.values.is_empty() || sent_at.is_none_or(|at| at.elapsed() >= QUIET_MAX) {
            let encoded = frame.protobuf.get_or_init(|| pack(&frame).encode_to_vec().into());
            let response = SubscribeResponse { signals: None, frame: encoded.clone() };
            return Ok((response, (subscription, Some(Instant::now()))));
        }
    }
}

fn pack(frame: &Frame) -> proto::Frame {
    proto::Frame::pack(frame.wave, frame.time_ms, frame.snapshot, &frame.values)
}
