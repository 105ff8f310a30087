//! `GET /v1/read` and `GET /v1/subscribe`.

use super::holds::Holds;
use super::pacing::{Patience, chunks, while_read};
use super::resuming::{self, Resumption};
use super::{ApiError, ApiResult, event_source, frame_json, shared_json_response, streamed_json_response};
use crate::access::Caller;
use crate::parts::{self, Part, Read};
use crate::past::{self, Time, WaveOrTime};
use crate::selecting::Patterns;
use crate::serving::aside_if;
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
use std::sync::Arc;
use std::time::Duration;
use wavefront_core::{Refusal, Wave};

/// How long the answer's head waits for the first frame, so that a refusal can still have its own status.
const FIRST_FRAME_PATIENCE: Duration = Duration::from_secs(5);
/// A sink that does not want every wave still hears something after this much wave time.
const QUIET_MS_MAX: u64 = 1_000;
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
    let (_, read) = parts::read(&handle.on_behalf_of(&caller), patterns, parse_keys(keys)?, wave).await?;
    let frame = match read.through(sieve).await {
        Read::Whole(frame) => frame,
        Read::InParts(parts) => return Ok(streamed_json_response(frame_json::joined(parts, "", ""))),
    };
    let is_long = frame.json.get().is_none() && frame.is_long();
    Ok(shared_json_response(
        aside_if(is_long, move || frame.json.get_or_init(|| frame_json::whole(&frame).into()).clone()).await,
    ))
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
    let opened = handle.on_behalf_of(&caller).subscribe(patterns, parse_keys(keys)?, start, quiet_ms, sieve).await?;
    let mut subscription = opened.0.quiet_after(resumed.quiet_after);
    let first = tokio::time::timeout(FIRST_FRAME_PATIENCE, subscription.next()).await.ok().transpose()?;

    let is_event_source = event_source::is_asking(&headers);
    let events = stream::unfold((subscription, first), move |(mut subscription, first)| async move {
        // A refusal ends the stream. The sink learns the cause when it resumes.
        let frame = if let Some(frame) = first { frame } else { subscription.next().await.ok()? };
        let is_shown = empty || frame.snapshot || !frame.is_empty();
        let event = match is_shown {
            true if parts::is_large(&frame) => {
                let pieces =
                    large_event(frame, parts).map_ok(|it| stream::iter(chunks(it).map(Ok::<_, Refusal>))).try_flatten();
                return Some((while_read(pieces, Patience::WITH_SINKS).right_stream(), (subscription, None)));
            }
            true => event(frame).await,
            false if is_event_source => resuming::progress(&frame, subscription.silence_to_resume()),
            false => KEEP_ALIVE,
        };
        Some((stream::iter([Ok(event)]).left_stream(), (subscription, None)))
    });
    let events =
        stream::unfold((events.boxed(), Holds::if_asked_for(&handle, &headers)), async |(mut events, mut holds)| {
            let event =
                holds.or(events.next()).await.unwrap_or_else(|| Some(stream::iter([Ok(HOLDING)]).left_stream()))?;
            Some((event, (events, holds)))
        });
    let head = [(CONTENT_TYPE, "text/event-stream"), (CACHE_CONTROL, "no-store")];
    Ok((head, Body::from_stream(events.flatten())).into_response())
}

fn parse_keys(keys: Option<String>) -> Result<Vec<u64>, ApiError> {
    let malformed = |_| ApiError::malformed("keys must be whole numbers from 0 on, separated by commas");
    keys.iter().flat_map(|keys| keys.split(',')).map(|key| key.parse().map_err(malformed)).collect()
}

fn parse_only(only: Option<String>) -> Result<Option<Sieve>, ApiError> {
    let sorts: Result<Vec<_>, String> = only.iter().flat_map(|only| only.split(',')).map(str::parse).collect();
    Ok(Sieve::of(&sorts.map_err(ApiError::malformed)?))
}

async fn event(frame: Arc<SharedFrame>) -> Bytes {
    if let Some(event) = frame.server_sent_event.get() {
        return event.clone();
    }
    aside_if(frame.is_long(), move || {
        let encode =
            || [format!("id: {}\ndata: ", frame.wave).as_bytes(), &frame_json::whole(&frame), b"\n\n"].concat();
        frame.server_sent_event.get_or_init(|| encode().into()).clone()
    })
    .await
}

/// It is encoded as its reader takes it, as several events or as one.
fn large_event(frame: Arc<SharedFrame>, is_in_parts: bool) -> BoxStream<'static, Result<Bytes, Refusal>> {
    let id = format!("id: {}\ndata: ", frame.wave);
    if !is_in_parts {
        return frame_json::joined(parts::split(frame), &id, "\n\n").map_ok(Bytes::from).boxed();
    }
    let event = move |part: Part| {
        let head = if part.has_more { "data: ".to_owned() } else { id.clone() };
        aside_if(true, move || Ok([head.as_bytes(), &frame_json::part(&part), b"\n\n"].concat().into()))
    };
    parts::split(frame).and_then(event).boxed()
}
