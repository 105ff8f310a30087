//! A sink's stream of frames as a server sees it, whatever protocol it speaks.

use crate::SharedFrame;
use crate::access::Grant;
use crate::budget::Budget;
use crate::handle::{Handle, halted};
use crate::readers::{BACKED_UP_BYTES, Buffer, FrameRecipient, Item, ReaderTicket, Unread};
use crate::selecting::{Patterns, judge_sink, select_or_doubt};
use crate::sieve::Sieve;
use futures_util::future::BoxFuture;
use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use tokio::time::Instant;
use wavefront_core::{Command, Frame, Reading, Refusal, Selection, Start, Wave};

const SINK_NAME_BYTES_MAX: usize = 256;
/// A thread's sinks cost it at most 40,000 writes a second. Past that they rest in turn, and their frames share a write.
const WRITE_COST: Duration = Duration::from_micros(25);

thread_local! {
    static WRITES: Cell<Budget> = Cell::default();
}

/// The name under which the cluster keeps this caller's sink.
pub fn sink_name(caller: &Grant, name: String) -> Result<String, Refusal> {
    let name = caller.own_name(name);
    if name.is_empty() || name.len() > SINK_NAME_BYTES_MAX {
        let cause = format!("a sink's name must have 1 to {SINK_NAME_BYTES_MAX} bytes, not {}", name.len());
        return Err(Refusal::Invalid(cause));
    }
    Ok(name)
}

pub fn commit(caller: &Grant, name: String, wave: Wave) -> Result<Command, Refusal> {
    let holder = caller.sharer().map(|holder| format!("{holder}:"));
    Ok(Command::CommitSink { sink: sink_name(caller, name)?, wave, holder })
}

pub fn start(caller: &Grant, sink: Option<String>, after: Option<Wave>) -> Result<Start, Refusal> {
    Ok(match (sink, after) {
        (Some(sink), at_least) => Start::Named { sink: sink_name(caller, sink)?, at_least },
        (None, Some(wave)) => Start::After(wave),
        (None, None) => Start::Snapshot,
    })
}

impl Handle {
    /// An empty frame comes only as the first, or after `quiet_ms` of wave time without any. With 0, every wave has a frame.
    pub(crate) async fn subscribe(
        &self,
        patterns: Patterns,
        keys: Vec<u64>,
        start: Start,
        quiet_ms: u64,
        sieve: Option<Sieve>,
    ) -> Result<(Sifted, Selection), Refusal> {
        let number = sieve.as_ref().map_or(0, Sieve::number);
        let (subscription, selection) = self.open_stream(patterns, keys, start, quiet_ms, number).await?;
        Ok((Sifted { subscription, sieve: sieve.map(Sieve::for_a_stream), sifting: None }, selection))
    }

    async fn open_stream(
        &self,
        patterns: Patterns,
        keys: Vec<u64>,
        start: Start,
        quiet_ms: u64,
        sieve: u8,
    ) -> Result<(Subscription, Selection), Refusal> {
        let (selection, is_doubted) = select_or_doubt(self, patterns.clone(), start != Start::Snapshot).await?;
        let (selection, (buffer, unread)) = (selection.with_keys(keys.clone()), Buffer::new());
        let recipient = FrameRecipient::Stream(buffer);
        let sink = match &start {
            Start::Named { sink, .. } | Start::Lagged { sink, .. } => Some(sink.clone()),
            Start::Snapshot | Start::After(_) => None,
        };
        let ticket = self.readers.open(
            Reading::Subscribe { signals: selection.clone(), start, quiet_ms, sieve },
            self.holder.clone(),
            recipient,
        );
        self.sinks.fetch_add(1, Relaxed);
        let subscription = Subscription {
            handle: self.clone(),
            patterns,
            keys,
            doubted: is_doubted.then(|| selection.clone()),
            quiet_ms,
            sieve,
            sink,
            silence: Silence::default(),
            ticket,
            unread,
            next: None,
            lagged: None,
            has_written: false,
        };
        Ok((subscription, selection))
    }
}

/// A stream of frames. While its reader is too far behind, the node does no work for it.
pub struct Subscription {
    handle: Handle,
    /// Not a selection, which would keep its graph in memory through all later edits.
    patterns: Patterns,
    keys: Vec<u64>,
    /// Until its first frame has been judged.
    doubted: Option<Selection>,
    quiet_ms: u64,
    sieve: u8,
    sink: Option<String>,
    silence: Silence,
    ticket: ReaderTicket,
    unread: Arc<Unread>,
    /// It has left the queue, and may take a while to unpack.
    next: Option<Arc<SharedFrame>>,
    /// The wave after which it must subscribe again.
    lagged: Option<Wave>,
    /// Whether it has given a frame since it last waited.
    has_written: bool,
}

/// Since when a reader has been given no values.
#[derive(Clone, Copy, Default)]
struct Silence {
    /// `None` since the start, which the hub knows.
    after: Option<Wave>,
    first_wave: Option<Wave>,
}

impl Silence {
    fn began_after(self) -> Option<Wave> {
        self.after.or(self.first_wave.map(|wave| wave.saturating_sub(1)))
    }
}

impl Drop for Subscription {
    fn drop(&mut self) {
        self.handle.sinks.fetch_sub(1, Relaxed);
    }
}

/// A subscription whose frames pass a sieve, if it has one.
pub struct Sifted {
    subscription: Subscription,
    sieve: Option<Sieve>,
    sifting: Option<BoxFuture<'static, Arc<SharedFrame>>>,
}

impl Sifted {
    /// A reader resumes after its last empty frame, and only it knows since when it has had nothing to commit.
    pub fn quiet_after(mut self, wave: Option<Wave>) -> Self {
        self.subscription.silence.after = wave;
        self
    }

    /// What a named sink is to tell when it resumes.
    pub fn silence_to_resume(&self) -> Option<Wave> {
        self.subscription.silence.began_after().filter(|_| self.subscription.sink.is_some())
    }

    /// As [`Subscription::next`].
    pub async fn next(&mut self) -> Result<Arc<SharedFrame>, Refusal> {
        let frame = match (self.sieve.clone(), &mut self.sifting) {
            (None, _) => self.subscription.next().await?,
            (_, Some(sifting)) => sifting.await,
            (Some(sieve), none) => none.insert(Box::pin(sieve.sift_shared(self.subscription.next().await?))).await,
        };
        self.sifting = None;
        self.subscription.note_given(&frame);
        Ok(frame)
    }
}

impl Subscription {
    /// A named sink commits only frames with values, so the cluster must learn of the others.
    fn note_given(&mut self, frame: &Frame) {
        self.silence.first_wave.get_or_insert(frame.wave);
        if frame.snapshot || !frame.is_empty() {
            self.silence.after = Some(frame.wave);
        } else if self.sink.is_some() && self.quiet_ms > 0 {
            self.ticket.note_empty(self.silence.after, frame.wave);
        }
    }

    /// The next frame, or the refusal that ends the stream. Dropping this future loses nothing.
    pub async fn next(&mut self) -> Result<Arc<SharedFrame>, Refusal> {
        if self.unread.items.lock().is_empty() && std::mem::take(&mut self.has_written) {
            let (now, mut writes) = (Instant::now(), WRITES.get());
            let rest = writes.wait(now);
            writes.spend(now, WRITE_COST);
            WRITES.set(writes);
            if !rest.is_zero() {
                tokio::time::sleep_until(now + rest).await;
            }
        }
        loop {
            if let Some(frame) = self.next.clone() {
                let frame = self.handle.shown(frame).await?;
                if let Some(selection) = &self.doubted {
                    judge_sink(&self.handle, selection, &frame).await?;
                }
                (self.next, self.doubted) = (None, None);
                return Ok(frame);
            }
            if let Some(wave) = self.lagged {
                let (patterns, keys) = (self.patterns.clone(), self.keys.clone());
                let start = self.sink.clone().map_or(Start::After(wave), |sink| Start::Lagged { sink, after: wave });
                let quiet_after = self.silence.began_after();
                *self = self.handle.open_stream(patterns, keys, start, self.quiet_ms, self.sieve).await?.0;
                (self.doubted, self.silence.after) = (None, quiet_after);
            }
            match std::future::poll_fn(|context| self.unread.items.lock().poll_recv(context))
                .await
                .ok_or_else(halted)?
            {
                Item::Frame(frame) => {
                    let unread = self.unread.bytes.fetch_sub(frame.weight_bytes, Relaxed);
                    if unread >= BACKED_UP_BYTES && unread - frame.weight_bytes < BACKED_UP_BYTES {
                        self.ticket.note_drained();
                    }
                    (self.next, self.has_written) = (Some(frame), true);
                }
                Item::Lagged(wave) => self.lagged = Some(wave),
                Item::Refused(refusal) => return Err(refusal),
            }
        }
    }
}
