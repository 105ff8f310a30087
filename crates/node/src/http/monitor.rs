//! What monitors and load balancers ask: `/healthz`, `/readyz` and `/metrics`.

use super::{ApiError, ApiResult, json_response, to_json};
use crate::access::{Caller, censor};
use crate::{Handle, metrics};
use axum::Extension;
use axum::extract::State;
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use serde_json::json;
use std::time::Duration;
use wavefront_core::{Health, Status};

const STATUS_TIMEOUT: Duration = Duration::from_secs(5);

/// Does not depend on other nodes: restarting this one would not mend them.
pub async fn health(State(handle): State<Handle>) -> ApiResult {
    status(&handle).await?;
    Ok(json_response(b"{}".into()))
}

/// Stricter than the status's `ready`, so that a rolling restart which waits for this never costs two votes at once.
/// It needs no token, so it names no node.
pub async fn readiness(State(handle): State<Handle>) -> ApiResult {
    let status = status(&handle).await?;
    let cluster_id = handle.cluster_id().map(|id| id.to_string());
    Err(unavailable(match status.own() {
        _ if status.health == Health::Stalled => "the cluster's outputs have stalled",
        _ if !status.ready => "this node is not in touch with a leader and a majority",
        Some(me) if me.draining => "this node is leaving the cluster",
        Some(me) if me.disk_failing => "this node's disk is full, failing or frozen",
        Some(me) if me.replica || (me.votes && status.awaits_larger_share) => {
            return Ok(json_response(to_json(&json!({ "cluster_id": cluster_id }))));
        }
        _ => "this node's vote does not count yet, or it is getting its history back",
    }))
}

pub async fn metrics(State(handle): State<Handle>, Extension(caller): Extension<Caller>) -> ApiResult {
    let status = censor::status(status(&handle).await?, &caller);
    Ok(([(CONTENT_TYPE, metrics::CONTENT_TYPE)], metrics::report(&status)).into_response())
}

pub async fn status(handle: &Handle) -> Result<Status, ApiError> {
    let late = |_| unavailable(format!("this node's thread has not answered in {} s", STATUS_TIMEOUT.as_secs()));
    let mut status = tokio::time::timeout(STATUS_TIMEOUT, handle.status()).await.map_err(late)??;
    crate::access::expiry::warn_in(&mut status);
    Ok(status)
}

fn unavailable(cause: impl Into<String>) -> ApiError {
    ApiError::new(StatusCode::SERVICE_UNAVAILABLE, "unavailable", cause)
}
