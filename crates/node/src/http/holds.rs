//! Signs of life while a new leader takes over, for clients that would otherwise turn to another node.

use super::{ApiError, ApiResult, json_response, streamed_json_response, to_json};
use crate::Handle;
use axum::http::{HeaderMap, StatusCode};
use axum::response::IntoResponse;
use futures_util::stream::{self, BoxStream};
use futures_util::{FutureExt, StreamExt};
use serde_json::json;
use wavefront_core::Receipt;

pub struct Holds(BoxStream<'static, ()>);

impl Holds {
    pub fn if_asked_for(handle: &Handle, headers: &HeaderMap) -> Self {
        let is_asked = headers.get("wavefront-holds").is_some_and(|value| value == "true");
        Self(if is_asked { handle.holds() } else { stream::empty().boxed() })
    }

    /// `None` when it is time to tell the client to keep waiting.
    pub async fn or<T>(&mut self, work: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            biased;
            done = work => Some(done),
            Some(()) = self.0.next() => None,
        }
    }

    /// A write that is held gets 202 at once, then blank lines, and then its real status and body.
    pub async fn answer(
        mut self,
        write: impl Future<Output = Result<Receipt, ApiError>> + Send + 'static,
    ) -> ApiResult {
        let mut write = write.boxed();
        if let Some(answer) = self.or(&mut write).await {
            return Ok(json_response(to_json(&answer?)));
        }
        let pieces = stream::unfold(Some((self, write)), async |state| {
            let (mut holds, mut write) = state?;
            let held = match holds.or(&mut write).await {
                None => return Some((Ok(b"\n".to_vec()), Some((holds, write)))),
                Some(Ok(receipt)) => json!({"status": StatusCode::OK.as_u16(), "body": receipt}),
                Some(Err(error)) => json!({"status": error.status.as_u16(), "body": error.body}),
            };
            Some((Ok(to_json(&held)), None))
        });
        Ok((StatusCode::ACCEPTED, streamed_json_response(pieces)).into_response())
    }
}
