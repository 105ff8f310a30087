//! Writers: they play the traffic, open loop.

use super::{Call, Clients, Purpose, Response};
use crate::report::Promise;
use crate::time::{Micros, SECOND};
use crate::world::{ClientEnv, Due};
use rand::Rng;
use std::rc::Rc;
use wavefront_client::logic::{self, Answer, BATCHES_IN_FLIGHT_MAX, Ticket, WriterLogic};
use wavefront_core::{Receipt, Refusal, Reply, RequestId};
use wavefront_graph::Update;

/// The promised longest time without any acknowledgement.
const SILENCE_MAX: Micros = 5 * SECOND;

pub(super) struct Writer {
    pub client: usize,
    pub name: Rc<str>,
    pub logic: WriterLogic<Rc<[Update]>>,
    pub pipelined: bool,
    first_unsent: u64,
    last_call: RequestId,
    node: usize,
    /// Since when the writer has had a batch open and no acknowledgement.
    waiting_since: Micros,
}

impl Clients<'_> {
    pub(super) fn add_writers(&mut self, env: &mut ClientEnv) {
        for writer in 0..self.setup.writers {
            let client = self.add_seat(env, writer == 0);
            let pipelined = self.random.random_bool(self.scenario.clients.pipelined);
            let logic = WriterLogic::new(writer as u64, 1, if pipelined { BATCHES_IN_FLIGHT_MAX } else { 1 });
            let name = format!("c{client}").into();
            self.writers.push(Writer {
                client,
                name,
                logic,
                pipelined,
                first_unsent: 1,
                last_call: 0,
                node: 0,
                waiting_since: 0,
            });
            env.ledger.add_writer(client);
        }
        self.plan_batch(env);
    }

    fn plan_batch(&mut self, env: &mut ClientEnv) {
        let [start, end] = self.traffic_span;
        if let Some(at) = self.batches.peek().map(|batch| start + batch.at).filter(|&at| at < end) {
            env.stage.agenda.add(at.max(env.stage.now), Due::Batch);
        }
    }

    pub fn on_batch(&mut self, env: &mut ClientEnv) {
        let batch = self.batches.next().expect("it was planned");
        let (writer, updates) = (&mut self.writers[batch.writer], Rc::<[Update]>::from(batch.updates));
        if writer.logic.unsettled() == 0 {
            writer.waiting_since = env.stage.now;
        }
        match writer.logic.push(updates.clone()) {
            Ok(_) => env.ledger.on_batch(env.stage.now, batch.writer, updates),
            Err(_) => env.stage.counters.add("batch_shed_by_full_writer"),
        }
        self.poll_writer(env, batch.writer);
        self.plan_batch(env);
    }

    pub(super) fn poll_writer(&mut self, env: &mut ClientEnv, writer: usize) {
        let client = self.writers[writer].client;
        while self.writers[writer].logic.poll_settled().is_some() {}
        while let Some(attempt) = self.writers[writer].logic.poll_send(env.stage.now, &mut self.seats[client].routes) {
            let (ticket, updates) = (attempt.ticket, attempt.batch.clone());
            if ticket.seq < self.writers[writer].first_unsent {
                env.stage.counters.add("write_resent");
            }
            self.writers[writer].first_unsent = self.writers[writer].first_unsent.max(ticket.seq + 1);
            if !self.writers[writer].pipelined {
                // As over HTTP, giving up on an attempt closes its connection.
                self.cancel(env, self.writers[writer].last_call);
            }
            let node = self.seats[client].guided_to.unwrap_or(ticket.node);
            self.check_acknowledgements(env, writer);
            self.writers[writer].node = node;
            let call = Call::Write { writer: self.writers[writer].name.clone(), seq: ticket.seq, updates };
            self.writers[writer].last_call = self.call(env, client, node, call, Purpose::Write { writer, ticket });
        }
        if let Some(deadline) = self.writers[writer].logic.deadline() {
            self.set_timer(env, client, deadline);
        }
    }

    pub(super) fn on_write_answered(
        &mut self,
        env: &mut ClientEnv,
        writer: usize,
        ticket: Ticket,
        node: usize,
        response: Response,
    ) {
        let (client, seq) = (self.writers[writer].client, ticket.seq);
        let answer = match response {
            Response::Reply(Reply::Saved(receipt @ Receipt { wave, time_ms, index })) => {
                env.ledger.on_receipt(env.stage, env.health, writer, seq, receipt);
                self.writers[writer].waiting_since = env.stage.now;
                self.acknowledged_at.insert(node, env.stage.now);
                Answer::Saved(logic::Receipt { wave, time_ms, index })
            }
            Response::Reply(Reply::Refused(Refusal::AlreadySaved)) if env.ledger.may_be_forgotten(writer, seq) => {
                Answer::AlreadySaved
            }
            Response::Reply(Reply::Refused(Refusal::Overloaded)) => {
                env.stage.counters.add("write_refused_as_overload");
                // Backpressure may turn one writer away for as long as the node serves others, but never the first.
                if let Some(&at) = self.acknowledged_at.get(&node).filter(|_| writer > 0) {
                    self.writers[writer].waiting_since = self.writers[writer].waiting_since.max(at);
                }
                Answer::Overloaded
            }
            Response::Reply(Reply::Refused(Refusal::SequenceGap { expected })) => {
                env.stage.counters.add("write_found_a_gap");
                Answer::SequenceGap { expected }
            }
            Response::Reply(Reply::Refused(Refusal::OutOfDisk | Refusal::SinkBehind(_))) => Answer::Overloaded,
            Response::Reply(Reply::Refused(Refusal::Unavailable(_))) => Answer::Unavailable,
            Response::Lost => Answer::Lost,
            Response::Working => return self.writers[writer].logic.handle_holding(env.stage.now, ticket.node),
            other => {
                let message = format!("n{node} answered batch {seq} of c{client} with \"{other}\"");
                return env.stage.violate(Promise::ExactlyOnce, message);
            }
        };
        self.writers[writer].logic.handle_answer(env.stage.now, &mut self.seats[client].routes, ticket, answer);
        self.poll_writer(env, writer);
    }

    /// A writer is owed nothing while the node that it last turned to is not.
    pub(super) fn check_acknowledgements(&mut self, env: &mut ClientEnv, index: usize) {
        let (now, writer) = (env.stage.now, &mut self.writers[index]);
        let node = self.seats[writer.client].guided_to.unwrap_or(writer.node);
        let owed_since = env.health.duty.owed_by(node).filter(|_| writer.logic.unsettled() > 0);
        writer.waiting_since = writer.waiting_since.max(owed_since.unwrap_or(now));
        let due = writer.waiting_since + SILENCE_MAX;
        if now > due && env.stage.violations.is_empty() {
            let (name, facts) = (&writer.name, env.health.duty.describe());
            let message = format!("no write was acknowledged by n{node} to {name} for 5 s, though {facts}");
            env.stage.violate(Promise::Timely, message);
        }
    }
}
