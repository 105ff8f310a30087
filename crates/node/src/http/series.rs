//! `GET /v1/series` and `GET /v1/gaps`.

use super::{ApiResult, json_response, streamed_json_response};
use crate::Handle;
use crate::access::Caller;
use crate::series::{self, Asked, Series, Sort};
use crate::serving::aside_if;
use axum::Extension;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use futures_util::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serializer};
use wavefront_graph::{Gap, RowPage, SeriesRow};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SeriesParams {
    signal: String,
    key: Option<u64>,
    from_ms: u64,
    to_ms: u64,
    step_ms: Option<u64>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GapParams {
    signal: String,
    key: Option<u64>,
    from_ms: u64,
    to_ms: u64,
    every_ms: Option<u64>,
}

pub async fn series(
    State(handle): State<Handle>,
    Extension(caller): Extension<Caller>,
    query: Result<Query<SeriesParams>, QueryRejection>,
) -> ApiResult {
    let Query(SeriesParams { signal, key, from_ms, to_ms, step_ms }) = query?;
    answer(handle, caller, Asked { signal, key, times: from_ms..to_ms, sort: Sort::Series { step_ms } }).await
}

pub async fn gaps(
    State(handle): State<Handle>,
    Extension(caller): Extension<Caller>,
    query: Result<Query<GapParams>, QueryRejection>,
) -> ApiResult {
    let Query(GapParams { signal, key, from_ms, to_ms, every_ms }) = query?;
    answer(handle, caller, Asked { signal, key, times: from_ms..to_ms, sort: Sort::Gaps { every_ms } }).await
}

async fn answer(handle: Handle, caller: Caller, asked: Asked) -> ApiResult {
    asked.check(&caller)?;
    let sort = asked.sort;
    let Series { wave, is_by_key, pages } = series::read(&handle.on_behalf_of(&caller), asked).await?;
    let head = format!("{{\"wave\":{wave},{}", if is_by_key { "\"keys\":{" } else { "\"rows\":" });
    let writer = Writer { sort, is_by_key, has_keys: false, forgotten_until_ms: None };
    let pieces = stream::try_unfold(Some((pages, writer)), |state| async move {
        let Some((mut pages, mut writer)) = state else { return Ok(None) };
        let Some(page) = pages.try_next().await? else { return Ok(Some((writer.end(), None))) };
        let (json, writer) = aside_if(series::is_long(&page), move || (writer.add(&page), writer)).await;
        Ok(Some((json, Some((pages, writer)))))
    })
    .boxed();
    let pieces = stream::iter([Ok(head.into())]).chain(pieces.try_filter(|json| std::future::ready(!json.is_empty())));
    Ok(if is_by_key { streamed_json_response(pieces) } else { json_response(pieces.try_concat().await?) })
}

struct Writer {
    sort: Sort,
    is_by_key: bool,
    has_keys: bool,
    forgotten_until_ms: Option<u64>,
}

impl Writer {
    fn add(&mut self, page: &RowPage) -> Vec<u8> {
        let mut json = vec![];
        self.forgotten_until_ms = self.forgotten_until_ms.max(page.forgotten_until_ms);
        for (key, rows) in &page.keys {
            let comma = if std::mem::replace(&mut self.has_keys, true) { "," } else { "" };
            if self.is_by_key {
                json.extend(format!("{comma}\"{key}\":").into_bytes());
            }
            let mut out = serde_json::Serializer::new(&mut json);
            let rows = match self.sort {
                Sort::Series { .. } => out.collect_seq(rows.iter().map(SeriesRow::as_json)),
                Sort::Gaps { .. } => out.collect_seq(rows.iter().filter_map(Gap::of_row).map(|gap| gap.as_json())),
            };
            rows.expect("rows have only strings for keys");
        }
        json
    }

    fn end(self) -> Vec<u8> {
        let rows = match (self.is_by_key, self.has_keys) {
            (true, _) => "}",
            (false, true) => "",
            (false, false) => "[]",
        };
        let forgotten = self.forgotten_until_ms.map(|until_ms| format!(",\"forgotten_until_ms\":{until_ms}"));
        format!("{rows}{}}}", forgotten.unwrap_or_default()).into()
    }
}
