//! `POST /v1/drain`, which answers once the node has left.

use super::admin::{AsOfQuery, done};
use super::{ApiError, ApiResult, parse_body, read_body};
use crate::Handle;
use axum::body::Body;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use serde::Deserialize;
use std::time::Duration;
use tokio::time::{Instant, sleep};
use wavefront_core::{Command, NodeId, Refusal};

const ASK_EVERY: Duration = Duration::from_millis(100);
/// For how long the wait goes on without a leader.
const PATIENCE: Duration = Duration::from_secs(30);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct DrainJson {
    node: String,
    id: Option<String>,
}

pub async fn drain(
    State(handle): State<Handle>,
    query: Result<Query<AsOfQuery>, QueryRejection>,
    body: Body,
) -> ApiResult {
    let (as_of, DrainJson { node, id }) = (query?.as_of, parse_body(&read_body(body).await?)?);
    let parse = |id: String| {
        NodeId::from_hex(&id).ok_or_else(|| ApiError::malformed(format!("{id:?} is not an id from the status")))
    };
    let id = id.map(parse).transpose()?;
    let own = handle.status().await?;
    let is_own = own.name == node && id.is_none_or(|id| id.to_hex() == own.id);
    let leaving = async {
        handle.command_as_of(Command::Drain { node: node.clone(), id }, as_of).await?;
        await_leaving(&handle, &node).await
    };
    tokio::select! {
        outcome = leaving => done(outcome),
        // No leader answers a node that has left.
        () = handle.left(), if is_own => done(Ok(())),
    }
}

/// It has no limit of its own: moving a node's cells and history takes as long as they are large.
async fn await_leaving(handle: &Handle, node: &str) -> Result<(), Refusal> {
    let mut answered = Instant::now();
    loop {
        match handle.command(Command::ConfirmLeft { node: node.into() }).await {
            Err(Refusal::Invalid(_)) => answered = Instant::now(),
            Err(_) if answered.elapsed() < PATIENCE => {}
            outcome => return outcome,
        }
        sleep(ASK_EVERY).await;
    }
}
