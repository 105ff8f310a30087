//! The `Write` stream.

use super::{Intake, pack_refusal};
use crate::{Answer, Handle};
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, Stream, StreamExt};
use rustc_hash::FxHashMap;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use tonic::{Status, Streaming};
use wavefront_core::{Batch, Program, Receipt, Refusal};
use wavefront_graph::Update;
use wavefront_proto::{self as proto, WRITERS_PER_STREAM_MAX, WriteRequest, WriteResponse};

/// Past this, the stream is not read until some are answered.
const OPEN_BATCHES_MAX: usize = 1 << 18;
/// Keeps responses small, and lets the thread's other connections have a turn.
const ANSWERS_PER_RESPONSE_MAX: usize = 4096;
const REQUESTS_PER_POLL_MAX: usize = 16;

const _: () = assert!(proto::BATCH_UPDATES_MAX == wavefront_core::BATCH_UPDATES_MAX);

/// Reads requests only while its responses are being read, so a client that does not listen holds nothing else up.
pub struct WriteStream {
    handle: Handle,
    intake: Arc<Intake>,
    /// `None` once the client has sent its last.
    requests: Option<Streaming<WriteRequest>>,
    writers: FxHashMap<u32, String>,
    open: FuturesUnordered<Open>,
    updates: Vec<Update>,
    is_crowded: bool,
}

/// A batch that has not had its answer.
struct Open {
    writer: u32,
    seq: u64,
    tag: u64,
    answer: Result<Answer<Receipt>, Refusal>,
}

impl WriteStream {
    pub fn new(handle: Handle, intake: Arc<Intake>, requests: Streaming<WriteRequest>) -> Self {
        let (writers, open, updates) = Default::default();
        Self { handle, intake, requests: Some(requests), writers, open, updates, is_crowded: false }
    }

    fn read_requests(&mut self, context: &mut Context<'_>) -> Result<(), Status> {
        for _ in 0..REQUESTS_PER_POLL_MAX {
            let Some(requests) = self.requests.as_mut().filter(|_| self.open.len() < OPEN_BATCHES_MAX) else {
                return Ok(());
            };
            match requests.poll_next_unpin(context) {
                Poll::Ready(Some(request)) => self.submit(request?),
                Poll::Ready(None) => self.requests = None,
                Poll::Pending => return Ok(()),
            }
        }
        context.waker().wake_by_ref();
        Ok(())
    }

    fn submit(&mut self, request: WriteRequest) {
        let updates = request.batches.iter().flat_map(|batch| &batch.updates).map(|updates| updates.sources.len());
        self.is_crowded |= self.intake.count(request.batches.len(), updates.sum());
        let program = self.handle.program();
        for proto::Batch { writer, writer_name, seq, tag, updates } in request.batches {
            let batch = self.name_writer(writer, writer_name).and_then(|()| {
                self.encode(program.as_ref().map_err(Refusal::clone)?, writer, seq, &updates.unwrap_or_default())
            });
            self.open.push(Open { writer, seq, tag, answer: batch.map(|batch| self.handle.write(batch)) });
        }
    }

    fn name_writer(&mut self, writer: u32, name: String) -> Result<(), Refusal> {
        if writer >= WRITERS_PER_STREAM_MAX {
            return Err(Refusal::Invalid(format!("a writer's number must be below {WRITERS_PER_STREAM_MAX}")));
        }
        if !name.is_empty() {
            self.writers.remove(&writer);
            Handle::check_batch(&name, 1, 0)?;
            self.writers.insert(writer, name);
        }
        Ok(())
    }

    fn encode(&mut self, program: &Program, writer: u32, seq: u64, packed: &proto::Updates) -> Result<Batch, Refusal> {
        let unnamed = || Refusal::Invalid(format!("writer {writer} has no name on this stream: set `writer_name`"));
        let writer = self.writers.get(&writer).ok_or_else(unnamed)?;
        Handle::check_batch(writer, seq, packed.sources.len())?;
        if packed.graph != program.epoch() && !packed.sources.is_empty() {
            return Err(Refusal::Invalid("the sources' numbers are of another graph: resolve the names again".into()));
        }
        self.updates.clear();
        for update in packed.unpack().map_err(Refusal::Invalid)? {
            let value = program.graph().admit(update.source, update.value);
            self.updates.push(Update { value: value.map_err(|error| Refusal::Invalid(error.to_string()))?, ..update });
        }
        Ok(program.batch(writer, seq, &self.updates))
    }
}

impl Stream for WriteStream {
    type Item = Result<WriteResponse, Status>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        self.read_requests(context)?;
        let mut answers = Vec::new();
        while answers.len() < ANSWERS_PER_RESPONSE_MAX
            && let Poll::Ready(Some(answer)) = self.open.poll_next_unpin(context)
        {
            answers.push(answer);
        }
        if !answers.is_empty() {
            return Poll::Ready(Some(Ok(WriteResponse { answers, is_crowded: std::mem::take(&mut self.is_crowded) })));
        }
        if self.requests.is_none() && self.open.is_empty() { Poll::Ready(None) } else { Poll::Pending }
    }
}

impl Future for Open {
    type Output = proto::Answer;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<proto::Answer> {
        let head = proto::Answer { writer: self.writer, seq: self.seq, tag: self.tag, ..proto::Answer::default() };
        let outcome = match &mut self.answer {
            // A wave answers thousands at once, which tokio's budget would cut into responses of 128.
            Ok(answer) => tokio::task::unconstrained(answer).poll_unpin(context),
            Err(refusal) => Poll::Ready(Err(refusal.clone())),
        };
        outcome.map(|outcome| match outcome {
            Ok(Receipt { wave, time_ms, index }) => proto::Answer { wave, time_ms, index, ..head },
            Err(refusal) => proto::Answer { refusal: Some(Box::new(pack_refusal(&refusal))), ..head },
        })
    }
}
