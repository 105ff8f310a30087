//! `GET /v1/series` and `GET /v1/gaps`.

use super::{ApiResult, json_response, names, streamed_json_response};
use crate::Handle;
use crate::access::Caller;
use crate::key_names::{self, Freshness};
use crate::series::{self, Asked, Series, Sort};
use axum::Extension;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use futures_util::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serializer};
use wavefront_graph::{Gap, Labels, Naming, RowPage, SeriesRow};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SeriesParams {
    signal: String,
    key: Option<String>,
    from_ms: u64,
    to_ms: u64,
    step_ms: Option<u64>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GapParams {
    signal: String,
    key: Option<String>,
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
    answer(handle, caller, key, Asked { signal, key: None, times: from_ms..to_ms, sort: Sort::Series { step_ms } })
        .await
}

pub async fn gaps(
    State(handle): State<Handle>,
    Extension(caller): Extension<Caller>,
    query: Result<Query<GapParams>, QueryRejection>,
) -> ApiResult {
    let Query(GapParams { signal, key, from_ms, to_ms, every_ms }) = query?;
    answer(handle, caller, key, Asked { signal, key: None, times: from_ms..to_ms, sort: Sort::Gaps { every_ms } }).await
}

async fn answer(handle: Handle, caller: Caller, key: Option<String>, mut asked: Asked) -> ApiResult {
    asked.check(&caller)?;
    let (handle, sort, signal) = (handle.on_behalf_of(&caller), asked.sort, asked.signal.clone());
    asked.key = names::key(&handle, [signal.as_str()], key.as_deref()).await?;
    let Series { wave, is_by_key, pages } = series::read(&handle, asked).await?;
    let program = handle.program()?;
    let naming = program.graph().find(&signal).map(|id| program.graph().naming(id)).unwrap_or_default();
    let head = format!("{{\"wave\":{wave},{}", if is_by_key { "\"keys\":{" } else { "\"rows\":" });
    let writer = SeriesWriter { sort, naming, is_by_key, has_keys: false, forgotten_until_ms: None };
    let pieces = stream::try_unfold(Some((handle, pages, writer)), |state| async move {
        let Some((handle, mut pages, writer)) = state else { return Ok(None) };
        let Some(page) = pages.try_next().await? else { return Ok(Some((writer.end(), None))) };
        let is_long = series::is_long(&page);
        let add = move |labels: &mut Labels| {
            let mut writer = writer.clone();
            (writer.add(&page, labels), writer)
        };
        let (json, writer) = key_names::print(&handle, Freshness::OfARead, is_long, add).await?;
        Ok(Some((json, Some((handle, pages, writer)))))
    })
    .boxed();
    let pieces = stream::iter([Ok(head.into())]).chain(pieces.try_filter(|json| std::future::ready(!json.is_empty())));
    Ok(if is_by_key { streamed_json_response(pieces) } else { json_response(pieces.try_concat().await?) })
}

#[derive(Clone)]
struct SeriesWriter {
    sort: Sort,
    naming: Naming,
    is_by_key: bool,
    has_keys: bool,
    forgotten_until_ms: Option<u64>,
}

impl SeriesWriter {
    fn add(&mut self, page: &RowPage, labels: &mut Labels) -> Vec<u8> {
        let mut json = vec![];
        self.forgotten_until_ms = self.forgotten_until_ms.max(page.forgotten_until_ms);
        for (key, rows) in &page.keys {
            let comma = if std::mem::replace(&mut self.has_keys, true) { "," } else { "" };
            if self.is_by_key {
                json.extend(comma.bytes());
                labels.put_field(self.naming.keys.as_deref(), *key, &mut json);
            }
            let labelled = |row: &SeriesRow| SeriesRow { value: labels.value(&self.naming, &row.value), ..row.clone() };
            let labelled = self.naming.values.is_some().then(|| Vec::from_iter(rows.iter().map(labelled)));
            let rows = labelled.as_ref().unwrap_or(rows);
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
