//! What a browser's `EventSource` needs to resume by itself. It is known by asking for `text/event-stream`.

use axum::body::Body;
use axum::extract::Request;
use axum::http::header::{ACCEPT, CACHE_CONTROL, CONTENT_TYPE};
use axum::http::{HeaderMap, StatusCode};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};

const MEDIA_TYPE: &str = "text/event-stream";

pub fn is_asking(headers: &HeaderMap) -> bool {
    headers.get(ACCEPT).is_some_and(|accept| accept == MEDIA_TYPE)
}

/// Any status but 200 closes it for good, so a refusal that will pass is sent as a stream that ends at once.
pub async fn keep_trying(request: Request, next: Next) -> Response {
    let is_asking = is_asking(request.headers());
    let response = next.run(request).await;
    let status = response.status();
    if !is_asking || !matches!(status, StatusCode::SERVICE_UNAVAILABLE | StatusCode::TOO_MANY_REQUESTS) {
        return response;
    }
    let error = axum::body::to_bytes(response.into_body(), usize::MAX).await.unwrap_or_default();
    let stream = [format!("retry: 1000\n: {} ", status.as_u16()).as_bytes(), &error, b"\n\n"].concat();
    ([(CONTENT_TYPE, MEDIA_TYPE), (CACHE_CONTROL, "no-store")], Body::from(stream)).into_response()
}
