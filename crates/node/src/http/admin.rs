//! The status, named sinks' positions, and the operator's commands.

use super::{ApiResult, json_response, parse_body, read_body, to_json};
use crate::access::{Caller, censor};
use crate::serving::in_time;
use crate::subscription::{commit, sink_name};
use crate::{Handle, process};
use axum::Extension;
use axum::body::Body;
use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::extract::{Path, Query, State};
use serde::{Deserialize, Serialize};
use wavefront_core::{Command, Refusal, Status, Version, Wave};

/// The answer to `GET /v1/status`.
#[derive(Debug, Serialize, Deserialize)]
pub struct NodeReport {
    #[serde(flatten)]
    pub status: Status,
    /// What clients pin. `None` until the node has joined a cluster.
    pub cluster_id: Option<String>,
    /// CPU time of this node's process since its start.
    pub cpu_s: f64,
    pub resident_bytes: u64,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AsOfQuery {
    pub as_of: Option<Wave>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct CommitJson {
    wave: Wave,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct NodeJson {
    node: String,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct UpgradeJson {
    version: Version,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct RecoverJson {
    nodes: Option<Vec<String>>,
    accept_loss: bool,
}

pub async fn status(State(handle): State<Handle>, Extension(caller): Extension<Caller>) -> ApiResult {
    let status = censor::status(super::monitor::status(&handle).await?, &caller);
    let resident_bytes = process::resident_bytes().unwrap_or(0);
    let cluster_id = handle.cluster_id().map(|id| id.to_string());
    Ok(json_response(to_json(&NodeReport { status, cluster_id, cpu_s: process::cpu_seconds(), resident_bytes })))
}

pub async fn commit_sink(
    State(handle): State<Handle>,
    Extension(caller): Extension<Caller>,
    name: Result<Path<String>, PathRejection>,
    query: Result<Query<AsOfQuery>, QueryRejection>,
    body: Body,
) -> ApiResult {
    let (as_of, CommitJson { wave }) = (query?.as_of, parse_body(&read_body(body).await?)?);
    done(in_time(handle.command_as_of(commit(&caller, name?.0, wave)?, as_of)).await)
}

pub async fn drop_sink(
    State(handle): State<Handle>,
    Extension(caller): Extension<Caller>,
    name: Result<Path<String>, PathRejection>,
    query: Result<Query<AsOfQuery>, QueryRejection>,
) -> ApiResult {
    let (as_of, sink) = (query?.as_of, sink_name(&caller, name?.0)?);
    done(in_time(handle.command_as_of(Command::DropSink { sink }, as_of)).await)
}

pub async fn dismiss(
    State(handle): State<Handle>,
    query: Result<Query<AsOfQuery>, QueryRejection>,
    body: Body,
) -> ApiResult {
    let (as_of, NodeJson { node }) = (query?.as_of, parse_body(&read_body(body).await?)?);
    done(in_time(handle.command_as_of(Command::Dismiss { node }, as_of)).await)
}

/// It has no time limit, since the leader has its own.
pub async fn upgrade(State(handle): State<Handle>, body: Body) -> ApiResult {
    let UpgradeJson { version } = parse_body(&read_body(body).await?)?;
    done(handle.raise(version).await)
}

pub async fn recover(State(handle): State<Handle>, body: Body) -> ApiResult {
    let body = read_body(body).await?;
    let RecoverJson { nodes, accept_loss } = if body.is_empty() { RecoverJson::default() } else { parse_body(&body)? };
    let accepts_loss = accept_loss;
    let command = nodes.map_or(Command::Vouch { accepts_loss }, |nodes| Command::Recover { nodes, accepts_loss });
    done(in_time(handle.command(command)).await)
}

pub fn done(outcome: Result<(), Refusal>) -> ApiResult {
    outcome?;
    Ok(json_response(b"{}".into()))
}
