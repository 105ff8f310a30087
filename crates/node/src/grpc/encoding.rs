//! Has long answers encoded where they hold up no other client. Tonic encodes a message when its body is polled.

use crate::serving::{FEW_SIGNALS_MAX, aside_if};
use axum::body::Body;
use futures_util::{FutureExt, stream};
use http_body_util::{BodyExt, StreamBody};
use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::Poll;
use wavefront_proto::Signals;

/// Whether a response's next message is long.
#[derive(Clone, Default)]
pub struct NextIsLong(Arc<AtomicBool>);

impl NextIsLong {
    /// To be awaited just before the message is given to tonic.
    pub async fn announce(&self, is_long: bool) {
        if is_long {
            self.0.store(true, Relaxed);
            tokio::task::yield_now().await;
        }
    }

    pub fn response<T>(self, answer: T) -> tonic::Response<T> {
        let mut response = tonic::Response::new(answer);
        response.extensions_mut().insert(self);
        response
    }
}

/// For a call with one message.
pub fn response<T>(is_long: bool, message: T) -> tonic::Response<T> {
    if is_long { NextIsLong(Arc::new(true.into())).response(message) } else { tonic::Response::new(message) }
}

pub fn are_many(signals: Option<&Signals>) -> bool {
    signals.is_some_and(|signals| signals.signals.len() > FEW_SIGNALS_MAX)
}

pub async fn poll_aside(mut response: axum::response::Response) -> axum::response::Response {
    let Some(NextIsLong(is_long)) = response.extensions_mut().remove() else { return response };
    let next = async |(mut body, is_long): (Body, Arc<AtomicBool>)| loop {
        let here = poll_fn(|context| match is_long.swap(false, Relaxed) {
            true => Poll::Ready(None),
            false => body.frame().poll_unpin(context).map(Some),
        });
        let mut frame = here.await;
        if frame.is_none() {
            (frame, body) = aside_if(true, move || (body.frame().now_or_never(), body)).await;
        }
        if let Some(frame) = frame {
            break Some((frame?, (body, is_long)));
        }
    };
    response.map(|body| Body::new(StreamBody::new(stream::unfold((body, is_long), next))))
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures_util::StreamExt;
    use std::thread;

    #[tokio::test]
    async fn only_long_messages_are_encoded_on_another_thread() {
        let (next, here) = (NextIsLong::default(), thread::current().id());
        let announcer = next.clone();
        let messages = stream::iter([true, false, true, true, false]).then(move |is_long| {
            let announcer = announcer.clone();
            async move { announcer.announce(is_long).await }
        });
        let encoded =
            messages.map(move |()| Ok::<_, axum::Error>(if thread::current().id() == here { "h" } else { "A" }));
        let mut response = axum::response::Response::new(Body::from_stream(encoded));
        response.extensions_mut().insert(next);
        assert_eq!(poll_aside(response).await.collect().await.unwrap().to_bytes(), "AhAAh");
    }
}
