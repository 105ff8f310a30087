//! The one form of every error.

use super::{json_response, to_json};
use crate::access::Denial;
use crate::key_names::NameError;
use crate::serving::abridged;
use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::http::header::WWW_AUTHENTICATE;
use axum::http::{HeaderValue, StatusCode};
use axum::response::{IntoResponse, Response};
use serde::{Deserialize, Serialize};
use wavefront_core::{Refusal, Wave};

/// The body of an HTTP answer that is not 200.
#[derive(Debug, Serialize, Deserialize)]
pub struct ErrorBody {
    pub error: String,
    pub message: String,
    /// With `sequence_gap`: the writer's next `seq`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub expected: Option<u64>,
    /// With `history_gone`: the oldest wave to resume after.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub oldest: Option<Wave>,
    /// With `outdated`: the wave to send the command as of.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub as_of: Option<Wave>,
}

#[derive(Debug)]
pub struct ApiError {
    pub(super) status: StatusCode,
    pub(super) body: ErrorBody,
}

impl ApiError {
    pub fn new(status: StatusCode, code: &str, message: impl Into<String>) -> Self {
        let message = abridged(message.into());
        Self { status, body: ErrorBody { error: code.into(), message, expected: None, oldest: None, as_of: None } }
    }

    pub fn malformed(message: impl Into<String>) -> Self {
        Self::new(StatusCode::BAD_REQUEST, "malformed", message)
    }

    pub fn not_found(path: &str) -> Self {
        let message = format!("there is no {path}: try /v1/write, /v1/read, /v1/subscribe or /v1/status");
        Self::new(StatusCode::NOT_FOUND, "not_found", message)
    }

    pub fn wrong_method() -> Self {
        let message = "this route does not take that method: see the Allow header";
        Self::new(StatusCode::METHOD_NOT_ALLOWED, "method_not_allowed", message)
    }
}

impl From<Denial> for ApiError {
    fn from(denial: Denial) -> Self {
        match denial {
            Denial::Unauthenticated(cause) => Self::new(StatusCode::UNAUTHORIZED, "unauthenticated", cause),
            Denial::Forbidden(cause) => Self::new(StatusCode::FORBIDDEN, "forbidden", cause),
        }
    }
}

impl From<NameError> for ApiError {
    fn from(error: NameError) -> Self {
        match error {
            NameError::Refused(refusal) => refusal.into(),
            NameError::Denied(denial) => denial.into(),
            NameError::Taken { cause, .. } => Self::new(StatusCode::CONFLICT, "name_taken", cause),
        }
    }
}

pub fn status_and_code(refusal: &Refusal) -> (StatusCode, &'static str) {
    match refusal {
        Refusal::Overloaded
        | Refusal::TooManyReaders
        | Refusal::OutOfMemory
        | Refusal::OutOfDisk
        | Refusal::SinkBehind(_) => (StatusCode::TOO_MANY_REQUESTS, "overloaded"),
        Refusal::AlreadySaved => (StatusCode::CONFLICT, "already_saved"),
        Refusal::SequenceReused => (StatusCode::CONFLICT, "sequence_reused"),
        Refusal::SequenceGap { .. } | Refusal::Noted { .. } => (StatusCode::CONFLICT, "sequence_gap"),
        Refusal::Outdated { .. } => (StatusCode::CONFLICT, "outdated"),
        Refusal::HistoryGone { .. } => (StatusCode::GONE, "history_gone"),
        Refusal::Invalid(_) => (StatusCode::BAD_REQUEST, "invalid"),
        Refusal::Unavailable(_) => (StatusCode::SERVICE_UNAVAILABLE, "unavailable"),
    }
}

impl From<Refusal> for ApiError {
    fn from(refusal: Refusal) -> Self {
        let (status, code) = status_and_code(&refusal);
        let mut error = Self::new(status, code, refusal.to_string());
        match refusal {
            Refusal::SequenceGap { expected } | Refusal::Noted { expected, .. } => error.body.expected = Some(expected),
            Refusal::HistoryGone { oldest } => error.body.oldest = Some(oldest),
            Refusal::Outdated { as_of } => error.body.as_of = Some(as_of),
            _ => {}
        }
        error
    }
}

impl From<QueryRejection> for ApiError {
    fn from(rejection: QueryRejection) -> Self {
        Self::malformed(rejection.body_text())
    }
}

impl From<PathRejection> for ApiError {
    fn from(rejection: PathRejection) -> Self {
        Self::malformed(rejection.body_text())
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let mut response = (self.status, json_response(to_json(&self.body))).into_response();
        if self.status == StatusCode::UNAUTHORIZED {
            response.headers_mut().insert(WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
        }
        response
    }
}
