//! `GET /v1/read` and `GET /v1/subscribe`.

use super::holds::Holds;
use super::pacing::{Patience, chunks, while_read};
use super::resuming::{self, Resumption};
use super::{ApiError, ApiResult, event_source, frame_json, names, shared_json_response, streamed_json_response};
use crate::access::Caller;
use crate::key_names::{self, Freshness};
use crate::parts::{self, Part, Read};
use crate::past::{self, Time, WaveOrTime};
use crate::selecting::Patterns;
use crate::sieve::Sieve;
use crate::{Handle, SharedFrame};
use axum::Extension;
use axum::body::Body;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::http::HeaderMap;
use axum::http::header::{CACHE_CONTROL, CONTENT_TYPE};
use axum::response::IntoResponse;
use bytes::Bytes;
use futures_util::stream::{self, BoxStream};
use futures_util::{StreamExt, TryStreamExt};
use serde::Deserialize;
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use wavefront_core::{Refusal, Wave};
use wavefront_graph::Labels;

/// How long the answer's head waits for the first frame, so that a refusal can still have its own status.
const FIRST_FRAME_PATIENCE: Duration = Duration::from_secs(5);
/// A sink that does not want every wave still hears something after this much wave time.
const QUIET_MS_MAX: u64 = 1_000;
/// So many frames may wait for their keys' names at once, so that a sink keeps up while those are not cached.
const FRAMES_NAMED_AT_ONCE: usize = 32;
const KEEP_ALIVE: Bytes = Bytes::from_static(b":\n\n");
const HOLDING: Bytes = Bytes::from_static(b":holding\n\n");

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReadQuery {
    signals: String,
    keys: Option<String>,
    only: Option<String>,
    wave: Option<Wave>,
    at: Option<Time>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SubscribeQuery {
    signals: String,
    keys: Option<String>,
    only: Option<String>,
    after: Option<Wave>,
    #[serde(default)]
    empty: bool,
    #[serde(default)]
    parts: bool,
    sink: Option<String>,
}

pub async fn read(
    State(handle): State<Handle>,
    Extension(caller): Extension<Caller>,
    query: Result<Query<ReadQuery>, QueryRejection>,
) -> ApiResult {
    let Query(ReadQuery { signals, keys, only, wave, at }) = query?;
    let (patterns, sieve) = (Patterns::split(&signals)?, parse_only(only)?);
    caller.check_read(patterns.iter())?;
    let wave = past::wave(&handle, WaveOrTime::either(wave, at)?).await?;
    let handle = handle.on_behalf_of(&caller);
    let keys = names::keys(&handle, &patterns, keys.as_deref(), wave.is_some()).await?;
    let (_, read) = parts::read(&handle, patterns, keys, wave).await?;
    let frame = match read.through(sieve).await {
        Read::Whole(frame) => frame,
        Read::InParts(parts) => {
            return Ok(streamed_json_response(frame_json::joined(handle, Freshness::OfARead, parts, ("", ""))));
        }
    };
    Ok(shared_json_response(once(&handle, Freshness::OfARead, frame, |frame| &frame.json, |_, json| json).await?))
}

pub async fn subscribe(
    State(handle): State<Handle>,
    Extension(caller): Extension<Caller>,
    headers: HeaderMap,
    query: Result<Query<SubscribeQuery>, QueryRejection>,
) -> ApiResult {
    let Query(SubscribeQuery { signals, keys, only, after, empty, parts, sink }) = query?;
    let resumed = Resumption::of(&headers)?;
    let start = crate::subscription::start(&caller, sink, resumed.after.or(after))?;
    let (patterns, sieve) = (Patterns::split(&signals)?, parse_only(only)?);
    caller.check_read(patterns.iter())?;
    let quiet_ms = if empty { u64::from(resumed.hides_empty_frames) } else { QUIET_MS_MAX };
    let handle = handle.on_behalf_of(&caller);
    let keys = names::keys(&handle, &patterns, keys.as_deref(), start != wavefront_core::Start::Snapshot).await?;
    let opened = handle.subscribe(patterns, keys, start, quiet_ms, sieve).await?;
    let at_once = if opened.1.program.graph().has_names() { FRAMES_NAMED_AT_ONCE } else { 1 };
    let mut subscription = opened.0.quiet_after(resumed.quiet_after);
    let first = tokio::time::timeout(FIRST_FRAME_PATIENCE, subscription.next()).await.ok().transpose()?;

    let is_event_source = event_source::is_asking(&headers);
    let holds = Holds::if_asked_for(&handle, &headers);
    let frames = stream::unfold((subscription, first), async |(mut subscription, first)| {
        // A refusal ends the stream. The sink learns the cause when it resumes.
        let frame = if let Some(frame) = first { frame } else { subscription.next().await.ok()? };
        Some(((frame, subscription.silence_to_resume()), (subscription, None)))
    });
    // Each frame takes a copy, which must not touch the counts that all sinks share.
    let handle = Arc::new(handle);
    let event_of = move |(frame, quiet_after): (Arc<SharedFrame>, _)| {
        let is_shown = empty || frame.snapshot || !frame.is_empty();
        let handle = handle.clone();
        async move {
            let event = match is_shown {
                true if parts::is_large(&frame) => {
                    let pieces = large_event(Handle::clone(&handle), frame, parts);
                    let pieces = pieces.map_ok(|it| stream::iter(chunks(it).map(Ok::<_, Refusal>))).try_flatten();
                    return Some(while_read(pieces, Patience::WITH_SINKS).right_stream());
                }
                true => event(&handle, frame).await.ok()?,
                false if is_event_source => resuming::progress(&frame, quiet_after),
                false => KEEP_ALIVE,
            };
            Some(stream::iter([Ok(event)]).left_stream())
        }
    };
    let events = frames.map(event_of).buffered(at_once).scan((), |(), event| std::future::ready(event));
    let events = stream::unfold((events.boxed(), holds), async |(mut events, mut holds)| {
        let event = holds.or(events.next()).await.unwrap_or_else(|| Some(stream::iter([Ok(HOLDING)]).left_stream()))?;
        Some((event, (events, holds)))
    });
    let head = [(CONTENT_TYPE, "text/event-stream"), (CACHE_CONTROL, "no-store")];
    Ok((head, Body::from_stream(events.flatten())).into_response())
}

fn parse_only(only: Option<String>) -> Result<Option<Sieve>, ApiError> {
    let sorts: Result<Vec<_>, String> = only.iter().flat_map(|only| only.split(',')).map(str::parse).collect();
    Ok(Sieve::of(&sorts.map_err(ApiError::malformed)?))
}

async fn event(handle: &Handle, frame: Arc<SharedFrame>) -> Result<Bytes, Refusal> {
    let wrap = |wave, json: Vec<u8>| [format!("id: {wave}\ndata: ").as_bytes(), &json, b"\n\n"].concat();
    once(handle, Freshness::OfAStream, frame, |frame| &frame.server_sent_event, wrap).await
}

/// One of the encodings that a frame's readers share.
async fn once(
    handle: &Handle,
    freshness: Freshness,
    frame: Arc<SharedFrame>,
    shared: fn(&SharedFrame) -> &OnceLock<Bytes>,
    wrap: fn(Wave, Vec<u8>) -> Vec<u8>,
) -> Result<Bytes, Refusal> {
    if let Some(bytes) = shared(&frame).get() {
        return Ok(bytes.clone());
    }
    let own = frame.clone();
    let encode = move |labels: &mut Labels| {
        let mut encode = || wrap(own.wave, frame_json::alone(&own, false, labels)).into();
        // A first draft that lacks names must not be shared.
        if own.program.graph().has_names() { encode() } else { shared(&own).get_or_init(encode).clone() }
    };
    let bytes = key_names::print(handle, freshness, frame.is_long(), encode).await?;
    Ok(shared(&frame).get_or_init(|| bytes).clone())
}

/// It is encoded as its reader takes it, as several events or as one.
fn large_event(
    handle: Handle,
    frame: Arc<SharedFrame>,
    is_in_parts: bool,
) -> BoxStream<'static, Result<Bytes, Refusal>> {
    let id = format!("id: {}\ndata: ", frame.wave);
    if !is_in_parts {
        let pieces = frame_json::joined(handle, Freshness::OfAStream, parts::split(frame), (&id, "\n\n"));
        return pieces.map_ok(Bytes::from).boxed();
    }
    let event = move |Part { frame, has_more }| {
        let (head, handle) = (if has_more { "data: ".to_owned() } else { id.clone() }, handle.clone());
        let encode = move |labels: &mut Labels| {
            [head.as_bytes(), &frame_json::alone(&frame, has_more, labels), b"\n\n"].concat().into()
        };
        async move { key_names::print(&handle, Freshness::OfAStream, true, encode).await }
    };
    parts::split(frame).and_then(event).boxed()
}
