//! Receives a request's body, within the limits.

use super::ApiError;
use axum::body::{Body, HttpBody};
use axum::http::StatusCode;
use bytes::Bytes;
use http_body_util::BodyExt;
use std::time::Duration;
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout_at};

const BODY_BYTES_MAX: usize = 16 << 20;
/// A body gets its time anew for each step of this many bytes, so that a slow link is only slow.
const STEP_BYTES: usize = 64 << 10;
const STEP_TIMEOUT: Duration = Duration::from_secs(30);
/// For all bodies that are on their way in. Otherwise each connection could hold a large one.
const ALL_BODIES_BYTES_MAX: usize = 512 << 20;

static ROOM: Semaphore = Semaphore::const_new(ALL_BODIES_BYTES_MAX);

pub async fn read_body(body: Body) -> Result<Bytes, ApiError> {
    collect(body, BODY_BYTES_MAX, &ROOM, STEP_TIMEOUT).await
}

/// It takes no room from other requests, nor they from it.
pub async fn read_admins_body(body: Body, bytes_max: usize) -> Result<Bytes, ApiError> {
    collect(body, bytes_max, &Semaphore::new(Semaphore::MAX_PERMITS), STEP_TIMEOUT).await
}

fn too_slow() -> ApiError {
    let message =
        format!("{STEP_BYTES} bytes of the request's body took over {} s: send it again", STEP_TIMEOUT.as_secs());
    ApiError::new(StatusCode::REQUEST_TIMEOUT, "timeout", message)
}

async fn collect(mut body: Body, bytes_max: usize, room: &Semaphore, step: Duration) -> Result<Bytes, ApiError> {
    let (mut bytes, mut held) = (Vec::new(), room.try_acquire_many(0).expect("it is never closed"));
    let mut deadline = Instant::now() + step;
    while body.size_hint().lower().saturating_add(bytes.len() as u64) <= bytes_max as u64 {
        let Some(frame) = timeout_at(deadline, body.frame()).await.map_err(|_| too_slow())? else {
            return Ok(bytes.into());
        };
        let frame = frame.map_err(|error| ApiError::malformed(format!("cannot read the request's body: {error}")))?;
        let part = frame.into_data().unwrap_or_default();
        held.merge(room.try_acquire_many(part.len() as u32).map_err(|_| {
            crate::metrics::overloaded();
            let message = "this node is receiving too many large requests: send this one again";
            ApiError::new(StatusCode::TOO_MANY_REQUESTS, "overloaded", message)
        })?);
        if bytes.len() % STEP_BYTES + part.len() >= STEP_BYTES {
            deadline = Instant::now() + step;
        }
        bytes.extend_from_slice(&part);
    }
    let message = format!("a request's body may have {bytes_max} bytes: send less at a time");
    Err(ApiError::new(StatusCode::PAYLOAD_TOO_LARGE, "too_large", message))
}

#[cfg(test)]
mod tests {
    use super::*;
    use axum::response::IntoResponse;
    use futures_util::{FutureExt, StreamExt, stream};

    /// Sends this many bytes, and then neither more nor its end.
    fn stalled(len: usize) -> Body {
        Body::from_stream(stream::iter([Ok::<_, std::io::Error>(vec![0; len])]).chain(stream::pending()))
    }

    fn status(body: Body, room: &Semaphore) -> u16 {
        collect(body, BODY_BYTES_MAX, room, STEP_TIMEOUT)
            .now_or_never()
            .unwrap()
            .map_or_else(|error| error.into_response().status().as_u16(), |_| 200)
    }

    #[tokio::test]
    async fn a_body_may_take_long_as_long_as_it_moves() {
        let step = Duration::from_millis(200);
        let slowly = |bytes| {
            let part = move |_| tokio::time::sleep(step / 10).map(move |()| Ok::<_, std::io::Error>(vec![0; bytes]));
            collect(Body::from_stream(stream::iter(0..20).then(part)), BODY_BYTES_MAX, &ROOM, step)
        };
        assert!(slowly(STEP_BYTES).await.is_ok());
        assert_eq!(slowly(STEP_BYTES / 32).await.unwrap_err().into_response().status(), 408);
    }

    #[tokio::test]
    async fn bodies_share_their_room_and_give_it_back() {
        let room = Semaphore::new(100);
        let mut slow = Box::pin(collect(stalled(60), BODY_BYTES_MAX, &room, STEP_TIMEOUT));
        assert!((&mut slow).now_or_never().is_none());
        assert_eq!([40, 41].map(|len| status(vec![0; len].into(), &room)), [200, 429]);
        drop(slow);
        assert_eq!(status(vec![0; 100].into(), &room), 200);
    }

    #[tokio::test]
    async fn a_body_of_unstated_length_is_refused_once_it_is_too_large() {
        assert_eq!(status(stalled(BODY_BYTES_MAX + 1), &ROOM), 413);
    }
}
