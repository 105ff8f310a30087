//! Hands long answers to a connection bit by bit, so that a slow reader can be told from one that has stopped.

use crate::access::Caller;
use crate::metrics::too_many_readers;
use crate::shares::{LIGHT_BYTES_MAX, MEMORY, Place};
use axum::body::{Body, HttpBody};
use axum::extract::Request;
use axum::http::header::CONTENT_LENGTH;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use axum::{BoxError, Extension};
use bytes::Bytes;
use futures_util::stream::{self, BoxStream};
use futures_util::{Stream, StreamExt, TryStreamExt};
use http_body_util::{BodyStream, StreamBody};
use hyper::body::Frame;
use std::time::Duration;
use tokio::sync::mpsc;
use wavefront_core::Refusal;

const IDLE_MAX: Duration = Duration::from_secs(60);

/// When a reader that takes nothing is given up.
#[derive(Clone, Copy)]
pub struct Patience {
    idle: Duration,
    /// Whether it is then still spared until another reader lacks memory.
    awaits_shortage: bool,
}

impl Patience {
    /// A scan holds memory on other nodes too.
    const WITH_READS: Self = Self { idle: IDLE_MAX, awaits_shortage: false };
    pub const WITH_SINKS: Self = Self { idle: IDLE_MAX, awaits_shortage: true };
}

/// Drops the stream, with all that it holds, if its reader stops. That reader then gets a refusal in place of the rest.
pub fn while_read<T: Send + 'static, E: From<Refusal> + Send + 'static>(
    items: impl Stream<Item = Result<T, E>> + Send + 'static,
    patience: Patience,
) -> BoxStream<'static, Result<T, E>> {
    let ((sender, receiver), mut items) = (mpsc::channel(1), items.boxed());
    let stopped = move || async move {
        tokio::time::sleep(patience.idle).await;
        if patience.awaits_shortage {
            MEMORY.shortage().await;
        }
    };
    tokio::spawn(async move {
        loop {
            let room = tokio::select! { biased; room = sender.reserve() => room.ok()?, () = stopped() => return None };
            let item = tokio::select! { item = items.next() => item, () = sender.closed() => return None };
            let is_end = item.is_none();
            room.send(item);
            if is_end {
                return Some(());
            }
        }
    });
    let next = async |mut receiver: mpsc::Receiver<Option<Result<T, E>>>| {
        let given_up = || Refusal::Unavailable("the reader took nothing for a minute".into());
        Ok::<_, E>(receiver.recv().await.ok_or_else(given_up)?.transpose()?.map(|item| (item, receiver)))
    };
    stream::try_unfold(receiver, next).boxed()
}

/// Each is a copy, so that none keeps the whole in memory.
pub fn chunks(mut bytes: Bytes) -> impl Iterator<Item = Bytes> {
    std::iter::from_fn(move || {
        (!bytes.is_empty()).then(|| Bytes::copy_from_slice(&bytes.split_to(bytes.len().min(LIGHT_BYTES_MAX))))
    })
}

/// A layer for the routes of reads. What an answer has ready counts towards its holder's share of the memory.
pub async fn pace(Extension(caller): Extension<Caller>, request: Request, next: Next) -> Response {
    let (mut response, mut place) = (next.run(request).await, MEMORY.empty_place(caller.sharer()));
    match response.body().size_hint().exact().map(|bytes| bytes as usize) {
        Some(..=LIGHT_BYTES_MAX) => return response,
        Some(bytes) if !place.fit_bytes(bytes) => return super::ApiError::from(too_many_readers()).into_response(),
        Some(bytes) => _ = response.headers_mut().insert(CONTENT_LENGTH, bytes.into()),
        None => {}
    }
    response.map(|body| paced(body, place, Patience::WITH_READS))
}

/// An answer that has begun is not broken off for lack of memory.
fn paced(body: Body, mut place: Place, patience: Patience) -> Body {
    let frames = BodyStream::new(body).enumerate().map(move |(nth, frame)| {
        let (data, trailers) = frame?.into_data().map_or_else(|other| (Bytes::new(), Some(other)), |data| (data, None));
        if !place.fit_bytes(data.len()) && nth == 0 {
            return Err(BoxError::from(too_many_readers()));
        }
        Ok(stream::iter(chunks(data).map(Frame::data).chain(trailers).map(Ok::<_, BoxError>)))
    });
    Body::new(StreamBody::new(while_read(frames.try_flatten(), patience)))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::shares::Pool;
    use http_body_util::BodyExt;

    const BYTES: usize = 20 * LIGHT_BYTES_MAX;

    #[tokio::test]
    async fn a_slow_reader_gets_all_and_one_that_stops_holds_nothing() {
        let (pool, patience) =
            (Pool::new(2 * BYTES), Patience { idle: Duration::from_secs(2), awaits_shortage: false });
        let [mut slow, mut stopped] = [0, 1].map(|_| paced(vec![7; BYTES].into(), pool.empty_place(None), patience));
        let mut bytes = slow.frame().await.unwrap().unwrap().into_data().unwrap().len();
        stopped.frame().await.unwrap().unwrap();
        assert!(pool.take(None).is_none());
        while let Some(frame) = slow.frame().await {
            bytes += frame.unwrap().into_data().unwrap().len();
            tokio::time::sleep(patience.idle / 16).await;
        }
        assert_eq!(bytes, BYTES);
        assert!(pool.empty_place(None).resize(2 * BYTES));
        assert!(stopped.collect().await.is_err());
    }
}
