//! The HTTP API. `docs/http.md` describes it.

mod admin;
mod body;
mod dashboard;
mod drain;
mod error;
mod event_source;
mod frame_json;
mod frames;
mod gate;
mod graph;
mod history;
mod holds;
mod lanes;
mod monitor;
mod names;
pub mod pacing;
mod pinning;
mod resuming;
mod routes;
mod series;
mod server;
mod write;
mod write_names;

pub use admin::NodeReport;
pub use error::{ErrorBody, status_and_code};
pub use gate::Gate;
pub use graph::{ChangeList, ChangeReport};
pub use routes::Routes;
pub use server::serve;

use crate::Handle;
use crate::access::Role;
use axum::Router;
use axum::body::Body;
use axum::http::{HeaderValue, header::CONTENT_TYPE};
use axum::middleware::from_fn;
use axum::response::{IntoResponse, Response};
use axum::routing::{delete, get, post};
use body::{read_admins_body, read_body};
use error::ApiError;
use futures_util::Stream;
use serde::{Deserialize, Serialize};
use wavefront_core::Refusal;

type ApiResult = Result<Response, ApiError>;

fn router(handle: Handle) -> Router {
    let routes = Routes::default()
        .route("/v1/write", Role::WriteSome, post(write::write))
        .route_with_query("/v1/read", Role::ReadSome, get(frames::read).route_layer(from_fn(pacing::pace)))
        .route_with_query(
            "/v1/subscribe",
            Role::ReadSome,
            get(frames::subscribe).layer(from_fn(event_source::keep_trying)),
        )
        .route_with_query("/v1/gaps", Role::ReadSome, get(series::gaps).route_layer(from_fn(pacing::pace)))
        .route_with_query("/v1/series", Role::ReadSome, get(series::series).route_layer(from_fn(pacing::pace)))
        .route("/v1/names", Role::WriteSome, post(names::save))
        .route_with_query("/v1/names", Role::ReadSome, get(names::read))
        .route("/v1/status", Role::AnyToken, get(admin::status))
        .route_with_query("/v1/sinks/{name}", Role::ReadSome, delete(admin::drop_sink))
        .route_with_query("/v1/sinks/{name}/commit", Role::ReadSome, post(admin::commit_sink))
        .route("/v1/graph", Role::ReadAll, get(graph::show))
        .route("/v1/graph", Role::Admin, post(graph::change))
        .route("/v1/graph/log", Role::ReadAll, get(graph::log))
        .route_with_query("/v1/explain", Role::ReadAll, get(history::explain))
        .route_with_query("/v1/set-aside", Role::AnyToken, get(history::set_aside))
        .route_with_query("/v1/export", Role::Admin, get(history::export))
        .route("/v1/backup", Role::Admin, get(history::backup).post(history::backup))
        .route_with_query("/v1/drain", Role::Admin, post(drain::drain))
        .route_with_query("/v1/dismiss", Role::Admin, post(admin::dismiss))
        .route("/v1/upgrade", Role::Admin, post(admin::upgrade))
        .route("/v1/recover", Role::Admin, post(admin::recover))
        .route("/", Role::Public, get(dashboard::assets::page))
        .route("/assets/{file}", Role::Public, get(dashboard::assets::file))
        .route("/healthz", Role::Public, get(monitor::health))
        .route("/readyz", Role::Public, get(monitor::readiness))
        .route("/metrics", Role::AnyToken, get(monitor::metrics))
        .route("/v1/pulse", Role::ReadAll, get(dashboard::overview::pulse))
        .route_with_query("/v1/alarms", Role::ReadAll, get(dashboard::overview::alarms))
        .route_with_query("/v1/key", Role::ReadAll, get(dashboard::keys::one))
        .route_with_query("/v1/top", Role::ReadAll, get(dashboard::keys::top))
        .route_with_query("/v1/signals", Role::ReadAll, get(dashboard::signals::list))
        .route_with_query("/v1/signal", Role::ReadAll, get(dashboard::signals::around));
    crate::grpc::add_routes(routes, handle.clone()).serve(handle)
}

fn to_json(value: &impl Serialize) -> Vec<u8> {
    serde_json::to_vec(value).expect("answers have only strings for keys")
}

fn json_response(json: Vec<u8>) -> Response {
    shared_json_response(json.into())
}

fn shared_json_response(json: bytes::Bytes) -> Response {
    ([(CONTENT_TYPE, HeaderValue::from_static("application/json"))], Body::from(json)).into_response()
}

/// A refusal after the first piece breaks the connection, so that no client takes a part for the whole.
fn streamed_json_response(pieces: impl Stream<Item = Result<Vec<u8>, Refusal>> + Send + 'static) -> Response {
    ([(CONTENT_TYPE, HeaderValue::from_static("application/json"))], Body::from_stream(pieces)).into_response()
}

fn parse_body<'a, T: Deserialize<'a>>(body: &'a [u8]) -> Result<T, ApiError> {
    // Checking the text once spares the parser a check of every string.
    let text = str::from_utf8(body).map_err(|error| ApiError::malformed(format!("the body is not UTF-8: {error}")))?;
    serde_json::from_str(text).map_err(|error| ApiError::malformed(format!("the body is not as expected: {error}")))
}
