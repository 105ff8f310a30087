//! Each writer has one batch outstanding, so writers are added as they are needed.

use super::{Session, json};
use crate::bench::load::{BatchId, Sending, Writers};
use crate::bench::{Plan, writer_prefix};
use anyhow::{Context, Result, bail};
use futures_util::future::BoxFuture;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use hyper::body::Bytes;
use parking_lot::Mutex;
use serde::Serialize;
use std::sync::Arc;
use tokio::time::{sleep_until, timeout_at};
use wavefront_client::logic::{Answer, NodeIndex, Outcome, WriterLogic};
use wavefront_client::{Receipt, Retries};
use wavefront_graph::Value;
use wavefront_node::ErrorBody;

/// Each takes a connection.
const WRITERS_MAX: usize = 4096;

pub struct HttpWriters {
    session: Arc<Session>,
    prefix: String,
    retries: Arc<Mutex<Retries>>,
    idle: Vec<Writer>,
    made: usize,
    writers_max: usize,
    sending: FuturesUnordered<BoxFuture<'static, SentBatch>>,
    sent: Vec<SentBatch>,
}

struct Writer {
    name: String,
    logic: WriterLogic<Bytes>,
}

type SentBatch = (Writer, BatchId, Result<Receipt>);

impl HttpWriters {
    pub fn new(plan: Arc<Plan>) -> Self {
        let Sending { writers, spread, .. } = plan.load.sending;
        let (retries, idle, made, sending, sent) = Default::default();
        let (session, writers_max) = (Session::new(plan, spread), writers.min(WRITERS_MAX));
        Self { session, prefix: writer_prefix(), retries, idle, made, writers_max, sending, sent }
    }
}

impl Writers for HttpWriters {
    fn has_room(&self) -> bool {
        !self.idle.is_empty() || self.made < self.writers_max
    }

    fn push(&mut self, id: BatchId) -> Result<()> {
        let mut writer = self.idle.pop().unwrap_or_else(|| {
            self.made += 1;
            Writer { name: format!("{}{:x}", self.prefix, self.made), logic: WriterLogic::new(self.made as u64, 1, 1) }
        });
        let body = encode(&self.session.plan, &writer, id)?;
        writer.logic.push(body).ok().context("the writer is not idle")?;
        let (session, retries) = (self.session.clone(), self.retries.clone());
        self.sending.push(Box::pin(async move {
            let outcome = send(&session, &mut writer.logic, &retries).await;
            (writer, id, outcome)
        }));
        Ok(())
    }

    async fn wait(&mut self) {
        match self.sending.next().await {
            Some(sent) => self.sent.push(sent),
            None => std::future::pending().await,
        }
        self.sent.extend(std::iter::from_fn(|| self.sending.next().now_or_never().flatten()));
    }

    fn turn(&mut self, mut saved: impl FnMut(BatchId, Receipt)) -> Result<()> {
        for (writer, id, outcome) in self.sent.drain(..) {
            saved(id, outcome?);
            self.idle.push(writer);
        }
        Ok(())
    }

    fn retries(&self) -> Retries {
        *self.retries.lock()
    }
}

fn encode(plan: &Plan, writer: &Writer, id: BatchId) -> Result<Bytes> {
    #[derive(Serialize)]
    struct WriteJson<'a> {
        writer: &'a str,
        seq: u64,
        updates: Vec<UpdateJson<'a>>,
    }
    #[derive(Serialize)]
    struct UpdateJson<'a> {
        source: &'a str,
        key: u64,
        #[serde(serialize_with = "as_json")]
        value: Value,
        #[serde(skip_serializing_if = "Option::is_none")]
        at_ms: Option<u64>,
    }
    fn as_json<S: serde::Serializer>(value: &Value, out: S) -> Result<S::Ok, S::Error> {
        value.as_json().serialize(out)
    }

    let updates = plan.load.schedule.streams[id.stream as usize].updates(id.number).map(|update| UpdateJson {
        source: plan.graph.name(update.source),
        key: update.key,
        value: update.written_value(),
        at_ms: update.at_ms,
    });
    let mut body = Vec::with_capacity(64 + 56 * updates.len());
    let write = WriteJson { writer: &writer.name, seq: writer.logic.next_seq(), updates: updates.collect() };
    serde_json::to_writer(&mut body, &write)?;
    Ok(body.into())
}

/// Sends the writer's one batch until it is settled.
async fn send(session: &Session, logic: &mut WriterLogic<Bytes>, retries: &Mutex<Retries>) -> Result<Receipt> {
    let mut is_first = true;
    loop {
        match logic.poll_settled().map(|settled| settled.outcome) {
            Some(Outcome::Saved(receipt)) => return Ok(receipt),
            Some(outcome) => bail!("a batch got no receipt: {outcome:?}"),
            None => {}
        }
        let attempt = logic.poll_send(session.now(), &mut session.routes.lock());
        let attempt = attempt.map(|attempt| (attempt.ticket, attempt.batch.clone()));
        let deadline = session.instant(logic.deadline().context("an open batch has a deadline")?);
        let Some((ticket, body)) = attempt else {
            sleep_until(deadline).await;
            continue;
        };
        if !std::mem::take(&mut is_first) {
            retries.lock().resent += 1;
        }
        if let Ok(answer) = timeout_at(deadline, post(session, ticket.node, body)).await {
            let answer = answer.unwrap_or(Answer::Lost);
            retries.lock().count(&answer);
            logic.handle_answer(session.now(), &mut session.routes.lock(), ticket, answer);
        }
    }
}

async fn post(session: &Session, node: NodeIndex, body: Bytes) -> Result<Answer> {
    let response = session.request(node, "write", Some(body)).await?;
    let status = response.status();
    if status.is_success() {
        let wavefront_core::Receipt { wave, time_ms, index } = json(response).await?;
        return Ok(Answer::Saved(Receipt { wave, time_ms, index }));
    }
    let refusal: ErrorBody = json(response).await?;
    Ok(match (refusal.error.as_str(), refusal.expected) {
        ("overloaded", _) => Answer::Overloaded,
        ("already_saved", _) => Answer::AlreadySaved,
        ("sequence_gap", Some(expected)) => Answer::SequenceGap { expected },
        _ if status.is_server_error() || status == hyper::StatusCode::REQUEST_TIMEOUT => Answer::Unavailable,
        _ => Answer::Rejected(refusal.message),
    })
}
