//! `GET /v1/explain`, `/v1/set-aside`, `/v1/export` and `/v1/backup`, which also takes a `POST`.

use super::body::read_admins_body;
use super::{ApiResult, names, to_json};
use crate::Handle;
use crate::access::Caller;
use crate::key_names::labelled;
use crate::past::{self, Time, WaveOrTime};
use crate::selecting::Patterns;
use crate::serving::{aside_if, in_time};
use axum::Extension;
use axum::body::Body;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::http::header::{CACHE_CONTROL, CONTENT_TYPE};
use axum::response::IntoResponse;
use futures_util::{StreamExt, stream};
use serde::Deserialize;
use std::sync::Arc;
use std::time::Duration;
use wavefront_core::history::{Cursor, Finding, Inquiry, Page};
use wavefront_core::{Refusal, Wave};
use wavefront_graph::Labels;

/// The hashes of some 500 GB of chunks.
const KNOWN_BYTES_MAX: usize = 256 << 20;
const PAGE_AGAIN: Duration = Duration::from_millis(200);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ExplainQuery {
    signal: String,
    key: Option<String>,
    wave: Option<Wave>,
    through: Option<Wave>,
    at: Option<Time>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ExportQuery {
    after: Option<WaveOrTime>,
    to: Option<WaveOrTime>,
    at: Option<Time>,
}

pub async fn explain(
    State(handle): State<Handle>,
    Extension(caller): Extension<Caller>,
    query: Result<Query<ExplainQuery>, QueryRejection>,
) -> ApiResult {
    let Query(ExplainQuery { signal, key, wave, through, at }) = query?;
    let (program, handle) = (handle.program()?, handle.on_behalf_of(&caller));
    let (patterns, is_past) =
        (crate::selecting::Patterns::new(vec![signal.clone()])?, wave.is_some() || through.is_some() || at.is_some());
    let key = names::numbers(&handle, &patterns, Vec::from_iter(key.as_deref()), is_past).await?.pop();
    let inquiry = match (wave, WaveOrTime::either(through, at)?) {
        (Some(_), Some(_)) => return Err(Refusal::Invalid("give only one of wave, through and at".into()).into()),
        (Some(wave), None) => Inquiry::Explain { signal, key, wave },
        (None, through) => Inquiry::ExplainLast { signal, key, through: past::wave(&handle, through).await? },
    };
    let finding = handle.find(inquiry).await;
    let Finding::Explanation(explanation) = handle.stand_by(&program, finding).await? else {
        unreachable!("the node answers each inquiry in kind")
    };
    let mut explanation = Arc::unwrap_or_clone(explanation);
    if let Some((alarm, signal)) = explanation.alarm.as_mut().zip(program.graph().find(&explanation.signal))
        && !program.graph().is_source(signal)
    {
        alarm.present_params =
            serde_json::from_str(program.graph().params(signal)).ok().filter(|it| *it != alarm.params);
    }
    let print = move |labels: &mut Labels| match program.graph().has_names() {
        true => to_json(&labelled::explanation(program.graph(), &explanation, labels)),
        false => to_json(&explanation),
    };
    names::answer(&handle, true, print).await
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SetAsideQuery {
    signals: Option<String>,
}

pub async fn set_aside(
    State(handle): State<Handle>,
    Extension(caller): Extension<Caller>,
    query: Result<Query<SetAsideQuery>, QueryRejection>,
) -> ApiResult {
    let patterns = Patterns::split(query?.signals.as_deref().unwrap_or("*"))?;
    let mut report = crate::aside::list(&handle, &caller, patterns).await?;
    report.signals.iter_mut().flat_map(|signal| &mut signal.readings).for_each(|it| it.cause = it.cause.split().0);
    let program = handle.program()?;
    let print = move |labels: &mut Labels| match program.graph().has_names() {
        true => to_json(&labelled::set_aside(program.graph(), &report, labels)),
        false => to_json(&report),
    };
    names::answer(&handle.on_behalf_of(&caller), true, print).await
}

pub async fn export(State(handle): State<Handle>, query: Result<Query<ExportQuery>, QueryRejection>) -> ApiResult {
    let Query(ExportQuery { after, to, at }) = query?;
    if at.is_some() && after.or(to).is_some() {
        return Err(Refusal::Invalid("give `at`, or else `after` and `to`".into()).into());
    }
    let (after, to) = match past::wave(&handle, at.map(WaveOrTime::Time)).await? {
        Some(wave) => (Some(wave.saturating_sub(1)), Some(wave)),
        None => (past::wave(&handle, after).await?, past::wave(&handle, to).await?),
    };
    archive(handle, Inquiry::Export { after, to }).await
}

/// A body has the hashes of the chunks that earlier backups have, end to end.
pub async fn backup(State(handle): State<Handle>, body: Body) -> ApiResult {
    let body = read_admins_body(body, KNOWN_BYTES_MAX).await?;
    let known = aside_if(!body.is_empty(), move || match body.as_chunks() {
        (hashes, []) => Ok(hashes.iter().copied().collect()),
        _ => Err(Refusal::Invalid("the body must be hashes of 16 bytes each".into())),
    });
    archive(handle, Inquiry::Backup(Arc::new(known.await?))).await
}

/// A page is asked for only when the client has taken the last. A refusal after the first breaks the connection.
async fn archive(handle: Handle, inquiry: Inquiry) -> ApiResult {
    let first = page(&handle, inquiry).await?;
    let rest = stream::try_unfold((handle, first.next), async |(handle, cursor)| {
        let Some(cursor) = cursor else { return Ok::<_, Refusal>(None) };
        let Page { bytes, next } = in_time(next_page(&handle, cursor)).await?;
        Ok(Some((bytes, (handle, next))))
    });
    let head = [(CONTENT_TYPE, "application/octet-stream"), (CACHE_CONTROL, "no-store")];
    Ok((head, Body::from_stream(stream::iter([Ok(first.bytes)]).chain(rest))).into_response())
}

/// Waits out an election, so that a long export need not start again.
async fn next_page(handle: &Handle, cursor: Box<Cursor>) -> Result<Page, Refusal> {
    loop {
        match page(handle, Inquiry::NextPage(cursor.clone())).await {
            Err(Refusal::Unavailable(_) | Refusal::Overloaded | Refusal::TooManyReaders) => {
                tokio::time::sleep(PAGE_AGAIN).await
            }
            outcome => return outcome,
        }
    }
}

async fn page(handle: &Handle, inquiry: Inquiry) -> Result<Page, Refusal> {
    let Finding::Page(page) = handle.inquire(inquiry).await? else {
        unreachable!("the node answers each inquiry in kind")
    };
    Ok(page)
}
