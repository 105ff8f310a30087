//! One write stream to one node, shared by a pool's writers.

use super::cluster::Stub;
use super::error::Failure;
use crate::logic::{Answer, Micros, NodeIndex, Receipt};
use std::collections::HashSet;
use tokio::sync::mpsc;
use tokio::task::AbortHandle;
use tonic::metadata::MetadataValue;
use wavefront_proto::{self as proto, ARRIVALS_KEY, RefusalCode, WriteRequest, WriteResponse};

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
    draft: WriteRequest,
    draft_bytes: usize,
    is_clogged: bool,
    /// For each writer's number, the generation whose name this stream knows.
    introduced: Vec<Option<u32>>,
    /// The graphs and numbers of the aliases that it knows.
    pub told: HashSet<(u64, u32)>,
    /// Since when batches have gone out on it with no answer, or none but that its node cannot serve. With it,
    /// the patience of that moment: waiting is no sign that answers have got quicker.
    pub stuck_since: Option<(Micros, Micros)>,
}

impl Link {
    pub fn open(id: u64, node: NodeIndex, mut stub: Stub, events: mpsc::Sender<Event>) -> Self {
        let (messages, mut unsent) = mpsc::channel(UNSENT_MESSAGES_MAX);
        let task = tokio::spawn(async move {
            let requests = futures_util::stream::poll_fn(move |context| unsent.poll_recv(context));
            let mut requests = tonic::Request::new(requests);
            requests.metadata_mut().insert(ARRIVALS_KEY, MetadataValue::from_static("1"));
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
        let (draft, introduced, told) = Default::default();
        Self { id, messages, task, draft, draft_bytes: 0, is_clogged: false, introduced, told, stuck_since: None }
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
        self.make_room(batch.writer_name.len() + batch.updates.len());
        self.draft.batches.push(batch);
    }

    pub fn add_alias(&mut self, alias: proto::Alias) {
        self.make_room(alias.name.len());
        self.draft.aliases.push(alias);
    }

    fn make_room(&mut self, bytes: usize) {
        if self.draft_bytes + HEAD_BYTES_MAX + bytes > MESSAGE_BYTES {
            self.flush();
        }
        self.draft_bytes += HEAD_BYTES_MAX + bytes;
    }

    /// Tells whether the link is still good.
    pub fn flush(&mut self) -> bool {
        let (message, bytes) = (std::mem::take(&mut self.draft), std::mem::take(&mut self.draft_bytes));
        // A later message may rely on a name in one that was dropped, so none may follow it.
        if bytes > 0 && !self.is_clogged {
            self.is_clogged = self.messages.try_send(message).is_err();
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
        RefusalCode::Unavailable | RefusalCode::OtherCluster => Answer::Unavailable,
        RefusalCode::Overloaded => Answer::Overloaded,
        RefusalCode::AlreadySaved => Answer::AlreadySaved,
        RefusalCode::SequenceGap => Answer::SequenceGap { expected: refusal.expected },
        // All from this batch on go again at once, now with aliases.
        RefusalCode::OtherGraph => Answer::SequenceGap { expected: answer.seq },
        RefusalCode::Forbidden => Answer::Forbidden(refusal.message),
        RefusalCode::Invalid => Answer::Unfit(refusal.message),
        RefusalCode::SequenceReused | RefusalCode::HistoryGone | RefusalCode::NameTaken => {
            Answer::Rejected(refusal.message)
        }
    }
}
