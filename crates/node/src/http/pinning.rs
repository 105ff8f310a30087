//! Refuses requests that are meant for another cluster. Those that name none are served.

use super::ApiError;
use super::routes::{is_grpc, refuse};
use crate::Handle;
use axum::http::{Request, StatusCode};
use axum::response::{IntoResponse, Response};
use tonic::metadata::MetadataValue;
use wavefront_core::Refusal;
use wavefront_proto::{CLUSTER_KEY, ERROR_KEY, RefusalCode};

/// Comes before any other check, whose refusal the client would take for its own cluster's last word.
pub fn refusal<B>(handle: &Handle, request: &Request<B>) -> Option<Response> {
    let meant = request.headers().get(CLUSTER_KEY)?;
    let Some(own) = handle.cluster_id() else {
        return Some(refuse(request, Refusal::Unavailable("this node has not yet joined a cluster".into())));
    };
    if meant.as_bytes().eq_ignore_ascii_case(own.to_string().as_bytes()) {
        return None;
    }
    let message = format!("this node is not of the cluster {meant:?}: check the address and the cluster's id");
    if !is_grpc(request) {
        return Some(ApiError::new(StatusCode::MISDIRECTED_REQUEST, "other_cluster", message).into_response());
    }
    let mut status = tonic::Status::unavailable(crate::serving::abridged(message));
    status.metadata_mut().insert(ERROR_KEY, MetadataValue::from_static(RefusalCode::OtherCluster.as_str_name()));
    Some(status.into_http())
}
