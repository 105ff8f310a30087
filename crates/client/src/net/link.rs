//! One write stream to one node, shared by a pool's writers.

use super::cluster::Stub;
use super::error::Failure;
use crate::logic::{Answer, NodeIndex, Receipt};
use tokio::sync::mpsc;
use tokio::task::AbortHandle;
use wavefront_proto::{self as proto, RefusalCode, WriteRequest, WriteResponse};

/// Several batches share a message up to about this size.
const MESSAGE_BYTES: usize = 256 << 10;
/// Of a batch's numbers.
const HEAD_BYTES_MAX: usize = 40;
/// A node that leaves this many messages unread counts as lost.
const UNSENT_MESSAGES_MAX: usize = 8192;

/// A response, or the end of the stream.
pub struct Event {
    pub node: NodeIndex,
    pub link: u64,
    pub response: Result<WriteResponse, Failure>,
}

pub struct Link {
    pub id: u64,
    messages: mpsc::Sender<WriteRequest>,
    task: AbortHandle,
    draft: Vec<proto::Batch>,
    draft_bytes: usize,
    is_clogged: bool,
    /// For each writer's number, the generation whose name this stream knows.
    introduced: Vec<Option<u32>>,
}

impl Link {
    pub fn open(id: u64, node: NodeIndex, mut stub: Stub, events: mpsc::Sender<Event>) -> Self {
        let (messages, mut unsent) = mpsc::channel(UNSENT_MESSAGES_MAX);
        let task = tokio::spawn(async move {
            let requests = futures_util::stream::poll_fn(move |context| unsent.poll_recv(context));
            let end = match stub.write(requests).await {
                Ok(mut responses) => {
                    while let Ok(Some(response)) = responses.get_mut().message().await {
                        let _ = events.send(Event { node, link: id, response: Ok(response) }).await;
                    }
                    Failure::Lost(String::new())
                }
                Err(status) => status.into(),
            };
            let _ = events.send(Event { node, link: id, response: Err(end) }).await;
        });
        let task = task.abort_handle();
        Self { id, messages, task, draft: Vec::new(), draft_bytes: 0, is_clogged: false, introduced: Vec::new() }
    }

    /// The name to send with this writer's next batch, which is empty if the node knows it.
    pub fn introduce(&mut self, writer: u32, generation: u32, name: &str) -> String {
        if self.introduced.len() <= writer as usize {
            self.introduced.resize(writer as usize + 1, None);
        }
        let is_known = self.introduced[writer as usize].replace(generation) == Some(generation);
        if is_known { String::new() } else { name.into() }
    }

    pub fn add(&mut self, batch: proto::Batch) {
        let bytes = HEAD_BYTES_MAX + batch.writer_name.len() + batch.updates.len();
        if self.draft_bytes + bytes > MESSAGE_BYTES {
            self.flush();
        }
        self.draft_bytes += bytes;
        self.draft.push(batch);
    }

    /// Tells whether the link is still good.
    pub fn flush(&mut self) -> bool {
        self.draft_bytes = 0;
        let batches = std::mem::take(&mut self.draft);
        // A later message may rely on a name in one that was dropped, so none may follow it.
        if !batches.is_empty() && !self.is_clogged {
            self.is_clogged = self.messages.try_send(WriteRequest { batches }).is_err();
        }
        !self.is_clogged
    }
}

impl Drop for Link {
    fn drop(&mut self) {
        self.task.abort();
    }
}

pub fn interpret(answer: proto::Answer) -> Answer {
    let Some(refusal) = answer.refusal else {
        return Answer::Saved(Receipt { wave: answer.wave, time_ms: answer.time_ms, index: answer.index });
    };
    match refusal.code() {
        RefusalCode::Unavailable => Answer::Unavailable,
        RefusalCode::Overloaded => Answer::Overloaded,
        RefusalCode::AlreadySaved => Answer::AlreadySaved,
        RefusalCode::SequenceGap => Answer::SequenceGap { expected: refusal.expected },
        RefusalCode::SequenceReused | RefusalCode::HistoryGone | RefusalCode::Invalid => {
            Answer::Rejected(refusal.message)
        }
    }
}
