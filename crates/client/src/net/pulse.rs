//! Notes when bytes of an answer arrive, so that a long message on a slow link is not taken for silence.

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use http_body_util::BodyExt;
use parking_lot::Mutex;
use std::sync::Arc;
use std::task::{Context, Poll};
use tokio::time::Instant;
use tonic::body::Body;
use tonic::codegen::{Service, http};
use tonic::transport::{Channel, Error};

#[derive(Clone, Default)]
pub struct Pulse(Arc<Mutex<Option<Instant>>>);

impl Pulse {
    /// When bytes last arrived, if any have since this was last asked.
    pub fn take(&self) -> Option<Instant> {
        self.0.lock().take()
    }
}

#[derive(Clone)]
pub struct WithPulse(pub Channel, pub Pulse);

impl Service<http::Request<Body>> for WithPulse {
    type Response = http::Response<Body>;
    type Error = Error;
    type Future = BoxFuture<'static, Result<Self::Response, Error>>;

    fn poll_ready(&mut self, context: &mut Context<'_>) -> Poll<Result<(), Error>> {
        self.0.poll_ready(context)
    }

    fn call(&mut self, request: http::Request<Body>) -> Self::Future {
        let (response, pulse) = (self.0.call(request), self.1.clone());
        let note = move |frame| {
            *pulse.0.lock() = Some(Instant::now());
            frame
        };
        async move { Ok(response.await?.map(|body| Body::new(body.map_frame(note)))) }.boxed()
    }
}
