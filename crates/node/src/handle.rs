//! A running node as its servers see it, whatever protocol they speak.

use crate::access::Caller;
use crate::access::censor::Censor;
use crate::key_names::Names;
use crate::mailbox::{Mailbox, Message};
use crate::readers::Readers;
use crate::selecting::Selector;
use crate::serving::in_time;
use futures_util::stream::{self, BoxStream, StreamExt};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::Relaxed};
use std::task::{Context, Poll, ready};
use std::time::Duration;
use tokio::sync::{oneshot, watch};
use wavefront_core::history::{Finding, Inquiry};
use wavefront_core::{
    Apply, BATCH_READINGS_MAX, BATCH_UPDATES_MAX, Batch, Batches, ClusterId, Command, Program, Receipt, Refusal, Reply,
    Request, RequestId, Status, WRITER_NAME_BYTES_MAX, Wave,
};

const HOLDING_EVERY: Duration = Duration::from_millis(100);

/// Sends requests to the node. Each is sent when its method is called, so one thread's requests keep their order.
#[derive(Clone)]
pub struct Handle {
    mailbox: Arc<Mailbox>,
    pub(crate) readers: Arc<Readers>,
    pub(crate) selector: Arc<Selector>,
    pub(crate) names: Arc<Names>,
    program: watch::Sender<Option<Arc<Program>>>,
    /// 0 until the node knows it.
    cluster: Arc<AtomicU64>,
    /// Whether the node hears a leader.
    pub(crate) has_leader: Arc<AtomicBool>,
    /// Whether a new leader is taking over.
    is_holding: watch::Sender<bool>,
    /// Whether the node was drained, and is out of the roster.
    pub(crate) has_left: watch::Sender<bool>,
    /// How many subscriptions are open.
    pub(crate) sinks: Arc<AtomicU32>,
    /// Whose share of the limits its readers use.
    pub(crate) holder: Option<Arc<str>>,
    /// All values that it gives its readers pass this.
    pub(crate) censor: Option<Censor>,
}

impl Handle {
    pub(crate) fn new(mailbox: Arc<Mailbox>, readers: Arc<Readers>) -> Self {
        Self {
            mailbox,
            readers,
            selector: Arc::default(),
            names: Arc::default(),
            program: watch::Sender::default(),
            cluster: Arc::default(),
            has_leader: Arc::default(),
            is_holding: watch::Sender::default(),
            has_left: watch::Sender::default(),
            sinks: Arc::default(),
            holder: None,
            censor: None,
        }
    }

    pub(crate) fn on_behalf_of(&self, caller: &Caller) -> Self {
        Self { holder: caller.sharer().map(Into::into), censor: Censor::of(caller), ..self.clone() }
    }

    pub(crate) fn set_program(&self, program: Arc<Program>) {
        self.program.send_replace(Some(program));
    }

    pub(crate) fn set_holding(&self, is_holding: bool) {
        if *self.is_holding.borrow() != is_holding {
            self.is_holding.send_replace(is_holding);
        }
    }

    /// Yields at once when a new leader begins to take over, and now and then until it has.
    pub(crate) fn holds(&self) -> BoxStream<'static, ()> {
        let next = async |(mut is_holding, pause): (watch::Receiver<bool>, Duration)| {
            tokio::time::sleep(pause).await;
            is_holding.wait_for(|&is_holding| is_holding).await.ok()?;
            Some(((), (is_holding, HOLDING_EVERY)))
        };
        stream::unfold((self.is_holding.subscribe(), Duration::ZERO), next).fuse().boxed()
    }

    pub(crate) fn set_cluster(&self, cluster: Option<ClusterId>) {
        self.cluster.store(cluster.map_or(0, |cluster| cluster.0), Relaxed);
    }

    /// `None` until the node has joined or founded one.
    pub fn cluster_id(&self) -> Option<ClusterId> {
        Some(self.cluster.load(Relaxed)).filter(|&id| id != 0).map(ClusterId)
    }

    /// The graph in force, with which to resolve names and encode batches.
    pub fn program(&self) -> Result<Arc<Program>, Refusal> {
        let program = self.program.borrow().clone();
        program.ok_or_else(|| Refusal::Unavailable("this node has not yet joined its cluster".into()))
    }

    /// Like [`program`](Self::program), but waits for a change that this node has missed, and fails if it is cut off.
    pub async fn fresh_program(&self) -> Result<Arc<Program>, Refusal> {
        in_time(async {
            loop {
                let (mut later, program) = (self.program.subscribe(), self.program()?);
                match self.confirm(&program).await {
                    Err(Refusal::Outdated { .. }) => later.changed().await.map_err(|_| halted())?,
                    outcome => return outcome.map(|()| program),
                }
            }
        })
        .await
    }

    /// A fresh program to plan an edit on. After an upgrade with a full stop, it waits for the present rules.
    pub async fn editable_program(&self) -> Result<Arc<Program>, Refusal> {
        let (mut later, program) = (self.program.subscribe(), self.fresh_program().await?);
        let is_editable = |program: &Arc<Program>| program.graph().rule_set().is_spoken();
        if is_editable(&program) {
            return Ok(program);
        }
        let raised =
            async { later.wait_for(|it| it.as_ref().is_some_and(is_editable)).await.map(drop).map_err(|_| halted()) };
        in_time(raised).await.map_err(|_| Refusal::Unavailable(wavefront_core::RULES_UNRAISED.into()))?;
        self.fresh_program().await
    }

    /// Calls a request invalid only if the graph that it was judged by is in force. Otherwise it may be sent again.
    pub async fn stand_by<T>(&self, judged_by: &Program, outcome: Result<T, Refusal>) -> Result<T, Refusal> {
        if !matches!(outcome, Err(Refusal::Invalid(_))) {
            return outcome;
        }
        match in_time(self.confirm(judged_by)).await {
            Err(Refusal::Outdated { .. }) => Err(Refusal::Unavailable("the graph has changed".into())),
            confirmed => confirmed.and(outcome),
        }
    }

    async fn confirm(&self, program: &Program) -> Result<(), Refusal> {
        self.command(Command::ConfirmGraph { id: program.edition() }).await
    }

    /// The limits that a server must check before it calls [`Program::batch`].
    pub fn check_batch(writer: &str, seq: u64, updates: usize) -> Result<(), Refusal> {
        Err(Refusal::Invalid(if writer.is_empty() || writer.len() > WRITER_NAME_BYTES_MAX {
            format!("a writer's name must have 1 to {WRITER_NAME_BYTES_MAX} bytes, not {}", writer.len())
        } else if seq == 0 {
            "a writer numbers its batches from seq 1, not 0".into()
        } else if updates > BATCH_UPDATES_MAX {
            format!("a batch may hold {BATCH_UPDATES_MAX} updates, not {updates}: split it")
        } else {
            return Ok(());
        }))
    }

    pub fn check_readings(readings: usize) -> Result<(), Refusal> {
        let refusal = || format!("a batch may hold {BATCH_READINGS_MAX} readings, not {readings}: split it");
        if readings > BATCH_READINGS_MAX { Err(Refusal::Invalid(refusal())) } else { Ok(()) }
    }

    pub fn write(&self, batch: Batch) -> Answer<Receipt> {
        self.ask(Request::Write(batch), |reply| if let Reply::Saved(receipt) = reply { Some(receipt) } else { None })
    }

    /// Gives each batch's outcome in order, unless all are refused.
    pub fn write_many(&self, batches: Batches) -> Answer<Vec<Result<Receipt, Refusal>>> {
        let outcomes = |reply| if let Reply::Written(outcomes) = reply { Some(outcomes) } else { None };
        self.ask(Request::WriteMany(batches), outcomes)
    }

    /// Gives the wave from which the graph is in force, and the dates of the edit that led to it.
    pub fn apply(&self, apply: Apply, holder: Option<String>) -> Answer<(Wave, Option<wavefront_graph::Settlement>)> {
        let outcome =
            |reply| if let Reply::Applied(wave, settlement) = reply { Some((wave, settlement)) } else { None };
        self.ask(Request::Apply(apply, holder), outcome)
    }

    pub(crate) async fn change_log(&self) -> Result<wavefront_core::ChangeLog, Refusal> {
        let log = |reply| if let Reply::ChangeLog(log) = reply { Some(log) } else { None };
        in_time(self.ask(Request::ChangeLog, log)).await
    }

    pub fn raise(&self, version: wavefront_core::Version) -> Answer<()> {
        self.ask(Request::Raise(version), |reply| matches!(reply, Reply::Done).then_some(()))
    }

    pub fn inquire(&self, inquiry: Inquiry) -> Answer<Finding> {
        self.ask(
            Request::Inquire(inquiry),
            |reply| if let Reply::Found(finding) = reply { Some(finding) } else { None },
        )
    }

    /// Within its holder's share, for an inquiry that has one answer.
    pub(crate) async fn find(&self, inquiry: Inquiry) -> Result<Finding, Refusal> {
        let _places = crate::shares::admit(self.holder.as_deref(), inquiry.costs())?;
        in_time(self.inquire(inquiry)).await
    }

    /// Waits for no answer.
    pub(crate) fn tell(&self, inquiry: Inquiry) {
        self.mailbox.send_request(Request::Inquire(inquiry), oneshot::channel().0);
    }

    pub fn command(&self, command: Command) -> Answer<()> {
        self.command_as_of(command, None)
    }

    /// `as_of` is a wave that its client knew to be saved when it sent the command.
    pub fn command_as_of(&self, command: Command, as_of: Option<Wave>) -> Answer<()> {
        let request = match as_of {
            Some(wave) => Request::CommandAsOf(command, wave),
            None => Request::Command(command),
        };
        self.ask(request, |reply| matches!(reply, Reply::Done).then_some(()))
    }

    pub(crate) async fn left(&self) {
        let _ = self.has_left.subscribe().wait_for(|&has_left| has_left).await;
    }

    pub async fn status(&self) -> Result<Status, Refusal> {
        let (asker, status) = oneshot::channel();
        self.mailbox.send(Message::Status(asker));
        status.await.map_err(|_| halted())
    }

    fn ask<T>(&self, request: Request, expected: fn(Reply) -> Option<T>) -> Answer<T> {
        let (asker, reply) = oneshot::channel();
        let ticket = Ticket { id: self.mailbox.send_request(request, asker), mailbox: self.mailbox.clone() };
        Answer { ticket, reply, expected }
    }
}

pub(crate) fn halted() -> Refusal {
    Refusal::Unavailable("this node has stopped".into())
}

/// Cancels its request when dropped.
struct Ticket {
    mailbox: Arc<Mailbox>,
    /// `None` once the request has ended, or if the mailbox had no room for it.
    id: Option<RequestId>,
}

impl Ticket {
    /// Why no reply came.
    fn unanswered(&mut self) -> Refusal {
        if self.id.take().is_some() { halted() } else { crate::metrics::overloaded() }
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        if let Some(id) = self.id {
            self.mailbox.send(Message::Cancel(id));
        }
    }
}

/// The outcome of a request. A write whose answer is dropped may still be saved.
pub struct Answer<T> {
    ticket: Ticket,
    reply: oneshot::Receiver<Reply>,
    expected: fn(Reply) -> Option<T>,
}

impl<T> Future for Answer<T> {
    type Output = Result<T, Refusal>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let reply = ready!(Pin::new(&mut self.reply).poll(context)).map_err(|_| self.ticket.unanswered())?;
        self.ticket.id = None;
        Poll::Ready(match reply {
            Reply::Refused(refusal) => Err(refusal),
            reply => Ok((self.expected)(reply).expect("the node answers each request in kind")),
        })
    }
}
