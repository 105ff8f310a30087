//! `POST` and `GET /v1/names`, and the names in other routes' queries.

use super::{ApiError, ApiResult, json_response, parse_body, read_body, to_json};
use crate::Handle;
use crate::access::Caller;
use crate::key_names::{self, Freshness};
use crate::selecting::{self, Patterns};
use axum::Extension;
use axum::body::Body;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use serde::Deserialize;
use serde_json::json;
use wavefront_core::Refusal;
use wavefront_graph::{AnyKey, Labels};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct SaveJson {
    space: String,
    names: Vec<String>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NamesQuery {
    space: String,
    keys: String,
}

pub async fn save(State(handle): State<Handle>, Extension(caller): Extension<Caller>, body: Body) -> ApiResult {
    let SaveJson { space, names } = parse_body(&read_body(body).await?)?;
    let keys = key_names::save(&handle.on_behalf_of(&caller), &caller, &space, &names).await?;
    Ok(json_response(to_json(&json!({"keys": keys}))))
}

pub async fn read(
    State(handle): State<Handle>,
    Extension(caller): Extension<Caller>,
    query: Result<Query<NamesQuery>, QueryRejection>,
) -> ApiResult {
    let Query(NamesQuery { space, keys }) = query?;
    let keys = keys.split_terminator(',').map(str::parse).collect::<Result<Vec<_>, _>>().map_err(|_| not_numbers())?;
    let names = key_names::read(&handle.on_behalf_of(&caller), &caller, &space, &keys).await?;
    Ok(json_response(to_json(&json!({"names": names}))))
}

fn not_numbers() -> ApiError {
    ApiError::malformed("keys must be whole numbers from 0 on, separated by commas")
}

/// The numbers of a query's `keys`, which it asks of the matching signals. One that `is_past` may mean signals that
/// have since been removed, or have lost their keys.
pub async fn keys(
    handle: &Handle,
    patterns: &Patterns,
    keys: Option<&str>,
    is_past: bool,
) -> Result<Vec<u64>, ApiError> {
    numbers(handle, patterns, Vec::from_iter(keys.iter().flat_map(|keys| keys.split(','))), is_past).await
}

/// The same for its one `key`.
pub async fn key(
    handle: &Handle,
    signals: impl IntoIterator<Item = &str>,
    key: Option<&str>,
) -> Result<Option<u64>, ApiError> {
    let Some(key) = key else { return Ok(None) };
    Ok(numbers(handle, &Patterns::new(signals.into_iter().map(String::from).collect())?, vec![key], false).await?.pop())
}

pub async fn numbers(
    handle: &Handle,
    patterns: &Patterns,
    texts: Vec<&str>,
    is_past: bool,
) -> Result<Vec<u64>, ApiError> {
    if let Ok(numbers) = texts.iter().map(|text| text.parse()).collect() {
        return Ok(numbers);
    }
    let is_past = is_past && handle.program()?.generation() > 0;
    if !is_past && !handle.program()?.graph().has_names() && !handle.fresh_program().await?.graph().has_names() {
        return Err(ApiError::malformed(format!("{}, since no key space has names", not_numbers().body.message)));
    }
    let keys = texts.into_iter().map(str::parse).collect::<Result<Vec<AnyKey>, _>>().map_err(Refusal::Invalid)?;
    let selection = selecting::select(handle, patterns.clone(), is_past).await?;
    Ok(key_names::numbers(handle, &selection.program, selection.signals.iter().copied(), &keys, is_past).await?)
}

/// An answer of one piece, with names for its keys.
pub async fn answer(
    handle: &Handle,
    is_long: bool,
    print: impl Fn(&mut Labels) -> Vec<u8> + Send + 'static,
) -> ApiResult {
    Ok(json_response(key_names::print(handle, Freshness::OfARead, is_long, print).await?))
}
