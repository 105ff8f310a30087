//! A sink's stream of frames as a server sees it, whatever protocol it speaks.

use crate::access::Grant;
use crate::handle::{Handle, Ticket};
use crate::requests::{Feed, Item, Recipient};
use bytes::Bytes;
use std::ops::Deref;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use tokio::sync::mpsc;
use tokio::time::Instant;
use wavefront_core::{Frame, Refusal, Request, Selection, Start, Wave};

const SINK_NAME_BYTES_MAX: usize = 256;
/// A sink that has caught up rests this long for each sink of the node. Its frames then share a write, and however many
/// sinks there are, they cost the node at most 40,000 writes a second. Timers ignore rests under a millisecond.
const REST_PER_SINK: Duration = Duration::from_micros(25);
const REST_MIN: Duration = Duration::from_millis(1);

/// The name under which the cluster keeps this caller's sink.
pub fn sink_name(caller: &Grant, name: String) -> Result<String, Refusal> {
    let name = caller.own_name(name);
    if name.is_empty() || name.len() > SINK_NAME_BYTES_MAX {
        let cause = format!("a sink's name must have 1 to {SINK_NAME_BYTES_MAX} bytes, not {}", name.len());
        return Err(Refusal::Invalid(cause));
    }
    Ok(name)
}

pub fn start(caller: &Grant, sink: Option<String>, after: Option<Wave>) -> Result<Start, Refusal> {
    Ok(match (sink, after) {
        (Some(sink), at_least) => Start::Named { sink: sink_name(caller, sink)?, at_least },
        (None, Some(wave)) => Start::After(wave),
        (None, None) => Start::Snapshot,
    })
}

impl Handle {
    /// Without `every_wave`, an empty frame comes only as the first, or after a second without any frame.
    pub fn subscribe(&self, signals: Selection, start: Start, every_wave: bool) -> Subscription {
        let (items, receiver) = mpsc::unbounded_channel();
        let unread_bytes = Arc::<AtomicUsize>::default();
        let feed = Feed { items, unread_bytes: unread_bytes.clone(), every_wave, last_time_ms: None };
        let ticket = self.send(Request::Subscribe { signals: signals.clone(), start }, Recipient::Stream(feed));
        self.sinks.fetch_add(1, Relaxed);
        Subscription { woke_at: None, handle: self.clone(), signals, every_wave, ticket, items: receiver, unread_bytes }
    }
}

/// A stream of frames. While its reader is too far behind, the node does no work for it.
pub struct Subscription {
    handle: Handle,
    signals: Selection,
    every_wave: bool,
    ticket: Ticket,
    items: mpsc::UnboundedReceiver<Item>,
    unread_bytes: Arc<AtomicUsize>,
    /// When the present run of frames began.
    woke_at: Option<Instant>,
}

impl Drop for Subscription {
    fn drop(&mut self) {
        self.handle.sinks.fetch_sub(1, Relaxed);
    }
}

impl Subscription {
    /// The next frame, or the refusal that ends the stream. Dropping this future loses nothing.
    pub async fn next(&mut self) -> Result<Arc<SharedFrame>, Refusal> {
        if let Some(woke_at) = self.woke_at.filter(|_| self.items.is_empty()) {
            let rest = REST_PER_SINK * self.handle.sinks.load(Relaxed);
            self.woke_at = None;
            if rest >= REST_MIN {
                // The timer rounds up.
                tokio::time::sleep_until(woke_at + rest - REST_MIN / 2).await;
            }
        }
        loop {
            match self.items.recv().await.ok_or_else(|| self.ticket.unanswered())? {
                Item::Frame(frame) => {
                    self.unread_bytes.fetch_sub(frame.weight_bytes, Relaxed);
                    self.woke_at.get_or_insert_with(Instant::now);
                    return Ok(frame);
                }
                Item::Lagged(wave) => {
                    *self = self.handle.subscribe(self.signals.clone(), Start::After(wave), self.every_wave);
                }
                Item::Refused(refusal) => return Err(refusal),
            }
        }
    }
}

/// A frame with its encodings, each made once for all sinks that get it.
pub struct SharedFrame {
    frame: Arc<Frame>,
    /// The frame's own, taken once for all its sinks.
    pub(crate) weight_bytes: usize,
    pub(crate) server_sent_event: OnceLock<Bytes>,
    pub(crate) protobuf: OnceLock<Bytes>,
}

impl SharedFrame {
    pub(crate) fn new(frame: Arc<Frame>) -> Arc<Self> {
        let weight_bytes = size_of::<Self>() + frame.weight_bytes();
        Arc::new(Self { frame, weight_bytes, server_sent_event: OnceLock::new(), protobuf: OnceLock::new() })
    }
}

impl Deref for SharedFrame {
    type Target = Frame;

    fn deref(&self) -> &Frame {
        &self.frame
    }
}
