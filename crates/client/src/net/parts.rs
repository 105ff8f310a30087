//! Answers that come as several messages.

use super::client::strings;
use super::cluster::Stub;
use super::error::Failure;
use super::frame::Names;
use super::{Client, Error, Frame};
use futures_util::{Stream, TryStreamExt};
use std::future::ready;
use std::sync::Arc;
use std::time::Duration;
use tonic::{Response, Status, Streaming};
use wavefront_proto::{ReadRequest, ReadResponse, SubscribeResponse};

/// Longer than a node waits for the cells.
const SILENCE_MAX: Duration = Duration::from_secs(40);

/// The messages of a call whose first has come. It cannot move to another node after that.
pub(super) struct Messages<T> {
    pub first: Option<T>,
    rest: Streaming<T>,
}

impl<T> Messages<T> {
    pub async fn begin(
        call: impl Future<Output = Result<Response<Streaming<T>>, Status>>,
    ) -> Result<Response<Self>, Status> {
        let mut rest = call.await?.into_inner();
        let first = rest.message().await?.ok_or_else(|| Status::unavailable("the node sent no message"))?;
        Ok(Response::new(Self { first: Some(first), rest }))
    }

    pub async fn next(&mut self) -> Result<Option<T>, Error> {
        if let Some(first) = self.first.take() {
            return Ok(Some(first));
        }
        let next = tokio::time::timeout(SILENCE_MAX, self.rest.message()).await;
        next.map_err(|_| Error::BrokeOff("the node fell silent".into()))?.map_err(|status| match status.into() {
            Failure::Final(error) => error,
            Failure::Refused(cause) | Failure::Lost(cause) | Failure::OtherCluster(cause) => Error::BrokeOff(cause),
        })
    }
}

/// A snapshot that is handed out as it arrives.
pub struct Parts {
    messages: Messages<ReadResponse>,
    names: Arc<Names>,
}

impl Client {
    /// Like [`read`](Self::read), for more keys than should be held in memory at once.
    pub async fn read_in_parts(&self, patterns: impl IntoIterator<Item: Into<String>>) -> Result<Parts, Error> {
        let request = &ReadRequest {
            patterns: strings(patterns),
            keys: self.keys.clone(),
            only: self.only.clone(),
            ..ReadRequest::default()
        };
        let call = |mut stub: Stub| Messages::begin(async move { stub.read_in_parts(request.clone()).await });
        let mut messages = self.cluster.call_large(call).await?;
        let names = Names::new(messages.first.as_mut().and_then(|first| first.signals.take()).unwrap_or_default());
        Ok(Parts { messages, names })
    }
}

impl Parts {
    /// All parts are of one wave. A signal with `per` may be in several, each time with other keys.
    pub async fn next(&mut self) -> Result<Option<Frame>, Error> {
        Ok(self.messages.next().await?.map(|part| Frame::new(&part.frame.unwrap_or_default(), self.names.clone())))
    }
}

/// Puts all parts into one response.
pub(super) async fn read_whole(mut stub: Stub, request: ReadRequest) -> Result<Response<ReadResponse>, Status> {
    let (mut parts, mut whole) = (stub.read_in_parts(request).await?.into_inner(), ReadResponse::default());
    loop {
        let part = parts.message().await?.ok_or_else(|| Status::unavailable("the node left a part out"))?;
        whole.signals = whole.signals.or(part.signals);
        match (&mut whole.frame, part.frame) {
            (Some(frame), Some(more)) => frame.append(more),
            (frame, first) => *frame = first.or(frame.take()),
        }
        if !part.more {
            return Ok(Response::new(whole));
        }
    }
}

/// Holds each frame back until its last part has come. Encoded messages merge by being joined.
pub(super) fn whole_frames(
    responses: impl Stream<Item = Result<SubscribeResponse, Status>>,
) -> impl Stream<Item = Result<SubscribeResponse, Status>> {
    let (mut signals, mut begun) = (None, Vec::new());
    responses.try_filter_map(move |response| {
        if !response.more && begun.is_empty() {
            return ready(Ok(Some(response)));
        }
        signals = signals.take().or(response.signals);
        begun.extend_from_slice(&response.frame);
        let whole =
            || SubscribeResponse { signals: signals.take(), frame: std::mem::take(&mut begun).into(), more: false };
        ready(Ok((!response.more).then(whole)))
    })
}
