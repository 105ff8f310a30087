//! Takes clients' writes and commands to whoever leads, or to their shards, and brings the answers back. Repeats are
//! dropped there, so asking again is always safe.

mod queue;
mod shards;

use crate::admission::Gate;
use crate::context::Context;
use crate::log::block::Term;
use crate::log::roster::Roster;
use crate::view::Outlook;
use crate::wire::{Answer, Appeal, Message, Question};
use crate::{NodeId, Receipt, Refusal, Reply, RequestId};
use queue::{Pending, Queue};
use shards::Shards;
use std::mem::take;

/// Batches that arrive together travel as one question, up to this size.
const QUESTION_BYTES_MAX: usize = 1 << 20;

#[derive(Default)]
pub struct Gateway {
    /// Batches of one epoch that are not yet a question.
    open: (u64, Vec<u8>, Vec<Client>),
    leader: Queue<Term>,
    shards: Shards,
    pub bytes: usize,
    /// Answers for the node's watches.
    pub for_watches: Vec<(u64, Answer)>,
}

/// A request, and if it is a [`Request::WriteMany`](crate::Request::WriteMany), how many answers are its own.
pub type Client = (RequestId, Option<usize>);

pub enum Asker {
    Clients(Vec<Client>),
    /// For each batch, its request and its place in that.
    Batches(Vec<(RequestId, usize)>),
    Watch(u64),
}

fn outcome(answer: Answer) -> Result<Receipt, Refusal> {
    match answer {
        Answer::Saved(receipt) => Ok(receipt),
        Answer::Refused(refusal) => Err(refusal),
        _ => Err(Refusal::Unavailable("the leader's answer does not fit a write".into())),
    }
}

/// Answers a client with its own of these.
fn reply(cx: &mut Context, (id, count): Client, mut answers: impl Iterator<Item = Answer>) {
    let reply = match count {
        Some(count) => Reply::Written(answers.take(count).map(outcome).collect()),
        None => match answers.next() {
            Some(Answer::Saved(receipt)) => Reply::Saved(receipt),
            Some(Answer::Refused(refusal)) => Reply::Refused(refusal),
            Some(Answer::Applied(wave)) => Reply::Applied(wave),
            Some(_) => Reply::Done,
            None => return,
        },
    };
    cx.reply(id, reply);
}

impl Gateway {
    pub fn write(&mut self, cx: &mut Context, client: Client, epoch: u64, entries: Vec<u8>) {
        let waited_us = if self.shards.is_empty() { self.leader.waiting_us(cx) } else { 0 };
        if !Gate::GATEWAY.admits(cx, self.bytes, waited_us) {
            return cx.reply(client.0, Reply::Refused(Refusal::Overloaded));
        }
        if !self.shards.is_empty() && !entries.is_empty() {
            return self.bytes += self.shards.write(cx, client, epoch, &entries);
        }
        self.bytes += entries.len();
        if self.open.0 != epoch || self.open.1.len() > QUESTION_BYTES_MAX {
            self.close(cx);
        }
        self.open.0 = epoch;
        match self.open.1.is_empty() {
            true => self.open.1 = entries,
            false => self.open.1.extend_from_slice(&entries),
        }
        self.open.2.push(client);
    }

    fn close(&mut self, cx: &Context) {
        if !self.open.2.is_empty() {
            let (epoch, entries, ids) = take(&mut self.open);
            self.ask(cx, Asker::Clients(ids), Question::Writes { epoch, entries: entries.into() });
        }
    }

    pub fn ask(&mut self, cx: &Context, asker: Asker, question: Question) {
        self.leader.push(cx, asker, question);
    }

    pub fn on_outlook(&mut self, cx: &mut Context, outlook: &Outlook) {
        let stranded = self.shards.resize(cx, outlook.shards());
        self.give_up(cx, stranded, "the graph has changed");
    }

    pub fn on_answers(&mut self, cx: &mut Context, ticket: u64, answers: Vec<Answer>) {
        if let Some(pending) = self.leader.remove(ticket).or_else(|| self.shards.remove(ticket)) {
            self.settle(cx, pending, answers);
        }
    }

    pub fn on_working(&mut self, ticket: u64) {
        self.leader.on_working(ticket);
    }

    fn settle(&mut self, cx: &mut Context, pending: Pending, answers: impl IntoIterator<Item = Answer>) {
        if let Question::Writes { entries, .. } = &pending.question {
            self.bytes -= entries.len();
        }
        let mut answers = answers.into_iter();
        match pending.asker {
            Asker::Watch(watch) => self.for_watches.extend(answers.next().map(|answer| (watch, answer))),
            Asker::Clients(clients) => clients.into_iter().for_each(|client| reply(cx, client, &mut answers)),
            Asker::Batches(places) => self.shards.settle(cx, places.into_iter().zip(answers), pending.times_sent),
        }
    }

    fn give_up(&mut self, cx: &mut Context, questions: Vec<Pending>, cause: &str) {
        for pending in questions {
            self.settle(cx, pending, std::iter::repeat(Answer::Refused(Refusal::Unavailable(cause.into()))));
        }
    }

    pub fn on_leader_lost(&mut self) {
        self.leader.ask_again();
    }

    pub fn tick(&mut self, cx: &mut Context) {
        let mut late = self.leader.tick(cx);
        late.extend(self.shards.tick(cx));
        self.give_up(cx, late, "no leader with a majority has answered this node");
    }

    pub fn flush(&mut self, cx: &mut Context, leader: Option<(NodeId, Term)>, cluster: Option<(&Outlook, &Roster)>) {
        self.close(cx);
        self.shards.flush(cx, cluster);
        let Some((leader, term)) = leader else { return };
        self.leader.flush(cx, term, |cx, ticket, pending| {
            let question = pending.question.clone();
            cx.send(leader, Message::ToLeader(term, Appeal::Ask { incarnation: cx.incarnation, ticket, question }));
        });
    }
}
