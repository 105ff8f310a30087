//! Writers: they play the traffic, open loop.

use super::{Call, Clients, Purpose, Response};
use crate::report::Promise;
use crate::time::{Micros, SECOND};
use crate::world::{Desk, Due};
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
    pipelined: bool,
    last_call: RequestId,
    node: usize,
    /// Since when the writer has had a batch open and no acknowledgement.
    waiting_since: Micros,
}

impl Clients<'_> {
    pub(super) fn add_writers(&mut self, desk: &mut Desk) {
        for writer in 0..self.setup.writers {
            let client = self.add_seat(desk, writer == 0);
            let pipelined = self.random.random_bool(self.scenario.clients.pipelined);
            let logic = WriterLogic::new(writer as u64, 1, if pipelined { BATCHES_IN_FLIGHT_MAX } else { 1 });
            let name = format!("c{client}").into();
            self.writers.push(Writer { client, name, logic, pipelined, last_call: 0, node: 0, waiting_since: 0 });
            desk.ledger.add_writer(client);
        }
        self.plan_batch(desk);
    }

    fn plan_batch(&mut self, desk: &mut Desk) {
        let [start, end] = self.traffic_span;
        if let Some(at) = self.batches.peek().map(|batch| start + batch.at).filter(|&at| at < end) {
            desk.stage.agenda.add(at.max(desk.stage.now), Due::Batch);
        }
    }

    pub fn on_batch(&mut self, desk: &mut Desk) {
        let batch = self.batches.next().expect("it was planned");
        let (writer, updates) = (&mut self.writers[batch.writer], Rc::<[Update]>::from(batch.updates));
        if writer.logic.unsettled() == 0 {
            writer.waiting_since = desk.stage.now;
        }
        match writer.logic.push(updates.clone()) {
            Ok(_) => desk.ledger.on_batch(desk.stage.now, batch.writer, updates),
            Err(_) => desk.stage.counters.add("batch_shed_by_full_writer"),
        }
        self.poll_writer(desk, batch.writer);
        self.plan_batch(desk);
    }

    pub(super) fn poll_writer(&mut self, desk: &mut Desk, writer: usize) {
        let client = self.writers[writer].client;
        while self.writers[writer].logic.poll_settled().is_some() {}
        while let Some(attempt) = self.writers[writer].logic.poll_send(desk.stage.now, &mut self.seats[client].routes) {
            let (ticket, updates) = (attempt.ticket, attempt.batch.clone());
            if !self.writers[writer].pipelined {
                // As over HTTP, giving up on an attempt closes its connection.
                self.cancel(desk, self.writers[writer].last_call);
            }
            let node = self.seats[client].guided_to.unwrap_or(ticket.node);
            self.check_acknowledgements(desk, writer);
            self.writers[writer].node = node;
            let call = Call::Write { writer: self.writers[writer].name.clone(), seq: ticket.seq, updates };
            self.writers[writer].last_call = self.call(desk, client, node, call, Purpose::Write { writer, ticket });
        }
        if let Some(deadline) = self.writers[writer].logic.deadline() {
            self.set_timer(desk, client, deadline);
        }
    }

    pub(super) fn on_write_answered(
        &mut self,
        desk: &mut Desk,
        writer: usize,
        ticket: Ticket,
        node: usize,
        response: Response,
    ) {
        let (client, seq) = (self.writers[writer].client, ticket.seq);
        let answer = match response {
            Response::Reply(Reply::Saved(receipt @ Receipt { wave, time_ms, index })) => {
                desk.ledger.on_receipt(desk.stage, desk.health, writer, seq, receipt);
                self.writers[writer].waiting_since = desk.stage.now;
                self.acknowledged_at.insert(node, desk.stage.now);
                Answer::Saved(logic::Receipt { wave, time_ms, index })
            }
            Response::Reply(Reply::Refused(Refusal::AlreadySaved)) if desk.ledger.may_be_forgotten(writer, seq) => {
                Answer::AlreadySaved
            }
            Response::Reply(Reply::Refused(Refusal::Overloaded)) => {
                desk.stage.counters.add("write_refused_as_overload");
                // Backpressure may turn one writer away for as long as the node serves others, but never the first.
                if let Some(&at) = self.acknowledged_at.get(&node).filter(|_| writer > 0) {
                    self.writers[writer].waiting_since = self.writers[writer].waiting_since.max(at);
                }
                Answer::Overloaded
            }
            Response::Reply(Reply::Refused(Refusal::SequenceGap { expected })) => {
                desk.stage.counters.add("write_found_a_gap");
                Answer::SequenceGap { expected }
            }
            Response::Reply(Reply::Refused(Refusal::OutOfDisk | Refusal::SinkBehind(_))) => Answer::Overloaded,
            Response::Reply(Reply::Refused(Refusal::Unavailable(_))) => Answer::Unavailable,
            Response::Lost => Answer::Lost,
            other => {
                let message = format!("n{node} answered batch {seq} of c{client} with \"{other}\"");
                return desk.stage.violate(Promise::ExactlyOnce, message);
            }
        };
        self.writers[writer].logic.handle_answer(desk.stage.now, &mut self.seats[client].routes, ticket, answer);
        self.poll_writer(desk, writer);
    }

    /// A writer is owed nothing while the node that it last turned to is not.
    pub(super) fn check_acknowledgements(&mut self, desk: &mut Desk, index: usize) {
        let (now, writer) = (desk.stage.now, &mut self.writers[index]);
        let node = self.seats[writer.client].guided_to.unwrap_or(writer.node);
        let owed_since = desk.health.duty.owed_by(node).filter(|_| writer.logic.unsettled() > 0);
        writer.waiting_since = writer.waiting_since.max(owed_since.unwrap_or(now));
        if now > writer.waiting_since + SILENCE_MAX && desk.stage.violations.is_empty() {
            let (name, facts) = (&writer.name, desk.health.duty.describe());
            let message = format!("no write was acknowledged by n{node} to {name} for 5 s, though {facts}");
            desk.stage.violate(Promise::Timely, message);
        }
    }
}
