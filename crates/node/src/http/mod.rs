//! The HTTP API. `docs/http.md` describes it.

mod admin;
mod dashboard;
mod error;
mod frames;
mod gate;
mod graph;
mod history;
mod monitor;
mod routes;
mod server;
mod write;

pub use admin::{NodeReport, check_sink_name};
pub use error::{ErrorBody, status_and_code};
pub use frames::FEW_SIGNALS_MAX;
pub use gate::Gate;
pub use graph::ChangeReport;
pub use routes::Routes;
pub use server::serve;

use crate::Handle;
use crate::access::Role;
use axum::Router;
use axum::body::{Body, HttpBody};
use axum::http::{HeaderValue, StatusCode, header::CONTENT_TYPE};
use axum::response::{IntoResponse, Response};
use axum::routing::{delete, get, post};
use bytes::Bytes;
use error::ApiError;
use http_body_util::{BodyExt, LengthLimitError, Limited};
use serde::{Deserialize, Serialize};
use std::time::Duration;
use wavefront_core::Refusal;

const BODY_BYTES_MAX: usize = 16 << 20;
const BODY_TIMEOUT: Duration = Duration::from_secs(30);
const ANSWER_TIMEOUT: Duration = Duration::from_secs(30);

type ApiResult = Result<Response, ApiError>;

fn router(handle: Handle) -> Router {
    let routes = Routes::default()
        .route("/v1/write", Role::WriteSome, post(write::write))
        .route("/v1/read", Role::ReadSome, get(frames::read))
        .route("/v1/subscribe", Role::ReadSome, get(frames::subscribe))
        .route("/v1/status", Role::AnyToken, get(admin::status))
        .route("/v1/sinks/{name}", Role::ReadSome, delete(admin::drop_sink))
        .route("/v1/sinks/{name}/commit", Role::ReadSome, post(admin::commit_sink))
        .route("/v1/graph", Role::ReadAll, get(graph::show))
        .route("/v1/graph", Role::Admin, post(graph::change))
        .route("/v1/explain", Role::ReadAll, get(history::explain))
        .route("/v1/export", Role::Admin, get(history::export))
        .route("/v1/backup", Role::Admin, get(history::backup))
        .route("/v1/drain", Role::Admin, post(admin::drain))
        .route("/v1/recover", Role::Admin, post(admin::recover))
        .route("/", Role::Public, get(dashboard::assets::page))
        .route("/assets/{file}", Role::Public, get(dashboard::assets::file))
        .route("/healthz", Role::Public, get(monitor::health))
        .route("/readyz", Role::Public, get(monitor::readiness))
        .route("/metrics", Role::AnyToken, get(monitor::metrics))
        .route("/v1/pulse", Role::ReadAll, get(dashboard::overview::pulse))
        .route("/v1/alarms", Role::ReadAll, get(dashboard::overview::alarms))
        .route("/v1/signals", Role::ReadAll, get(dashboard::signals::list))
        .route("/v1/signal", Role::ReadAll, get(dashboard::signals::around));
    crate::grpc::add_routes(routes, handle.clone()).serve(handle)
}

fn to_json(value: &impl Serialize) -> Vec<u8> {
    serde_json::to_vec(value).expect("answers have only strings for keys")
}

fn json_response(json: Vec<u8>) -> Response {
    ([(CONTENT_TYPE, HeaderValue::from_static("application/json"))], Body::from(json)).into_response()
}

async fn read_body(body: Body) -> Result<Bytes, ApiError> {
    read_body_up_to(body, BODY_BYTES_MAX).await
}

async fn read_body_up_to(body: Body, bytes_max: usize) -> Result<Bytes, ApiError> {
    let too_large = || {
        let message = format!("a request's body may have {bytes_max} bytes: send less at a time");
        ApiError::new(StatusCode::PAYLOAD_TOO_LARGE, "too_large", message)
    };
    if body.size_hint().lower() > bytes_max as u64 {
        return Err(too_large());
    }
    match tokio::time::timeout(BODY_TIMEOUT, Limited::new(body, bytes_max).collect()).await {
        Ok(Ok(collected)) => Ok(collected.to_bytes()),
        Ok(Err(error)) if error.is::<LengthLimitError>() => Err(too_large()),
        Ok(Err(error)) => Err(ApiError::malformed(format!("cannot read the request's body: {error}"))),
        Err(_) => {
            let message = format!("the request's body took more than {} s: send it again", BODY_TIMEOUT.as_secs());
            Err(ApiError::new(StatusCode::REQUEST_TIMEOUT, "timeout", message))
        }
    }
}

fn parse_body<'a, T: Deserialize<'a>>(body: &'a [u8]) -> Result<T, ApiError> {
    // Checking the text once spares the parser a check of every string.
    let text = str::from_utf8(body).map_err(|error| ApiError::malformed(format!("the body is not UTF-8: {error}")))?;
    serde_json::from_str(text).map_err(|error| ApiError::malformed(format!("the body is not as expected: {error}")))
}

pub async fn in_time<T>(answer: impl Future<Output = Result<T, Refusal>>) -> Result<T, Refusal> {
    let late = |_| Refusal::Unavailable(format!("the cluster gave no answer in {} s", ANSWER_TIMEOUT.as_secs()));
    tokio::time::timeout(ANSWER_TIMEOUT, answer).await.map_err(late)?
}

/// Does long work on another thread, where it does not hold up this thread's other connections.
pub async fn aside_if<T: Send + 'static>(is_long: bool, work: impl FnOnce() -> T + Send + 'static) -> T {
    if !is_long {
        return work();
    }
    tokio::task::spawn_blocking(work).await.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()))
}
