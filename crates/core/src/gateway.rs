//! Takes clients' writes and commands to whoever leads, and brings the answers back. The leader drops repeats, so
//! asking again is always safe.

use crate::context::Context;
use crate::log::block::Term;
use crate::wire::{Answer, Appeal, Message, Question};
use crate::{Micros, NodeId, Receipt, Refusal, Reply, RequestId};
use std::collections::{BTreeMap, VecDeque};
use std::mem::take;

const PENDING_BYTES_MAX: usize = 32 << 20;
/// More than this, with some of it waiting that long, is a queue and not the way to the leader. It would only grow.
const QUEUE_BYTES: usize = 1 << 20;
const QUEUE_US: Micros = 300_000;
/// Batches that arrive together travel as one question, up to this size.
const QUESTION_BYTES_MAX: usize = 1 << 20;
const ASK_AGAIN_US: Micros = 1_000_000;
const GIVE_UP_US: Micros = 3_000_000;

#[derive(Default)]
pub struct Gateway {
    /// Batches of one epoch that are not yet a question.
    open: (u64, Vec<u8>, Vec<Client>),
    unsent: VecDeque<Pending>,
    /// By ticket.
    sent: BTreeMap<u64, Pending>,
    /// Those that the leader is working on. They hold up no others.
    working: BTreeMap<u64, Pending>,
    asked: Option<Term>,
    pub bytes: usize,
    /// Answers for the node's watches.
    pub for_watches: Vec<(u64, Answer)>,
}

struct Pending {
    question: Question,
    asker: Asker,
    since_us: Micros,
    sent_us: Micros,
}

/// A request, and if it is a [`Request::WriteMany`](crate::Request::WriteMany), how many answers are its own.
pub type Client = (RequestId, Option<usize>);

pub enum Asker {
    Clients(Vec<Client>),
    Watch(u64),
}

fn outcome(answer: Answer) -> Result<Receipt, Refusal> {
    match answer {
        Answer::Saved(receipt) => Ok(receipt),
        Answer::Refused(refusal) => Err(refusal),
        _ => Err(Refusal::Unavailable("the leader's answer does not fit a write".into())),
    }
}

impl Gateway {
    pub fn write(&mut self, cx: &mut Context, client: Client, epoch: u64, entries: Vec<u8>) {
        let is_queued = self.sent.values().next().is_some_and(|oldest| cx.since(oldest.since_us) > QUEUE_US);
        if self.bytes > if is_queued { QUEUE_BYTES } else { PENDING_BYTES_MAX } {
            return cx.reply(client.0, Reply::Refused(Refusal::Overloaded));
        }
        if self.open.0 != epoch || self.open.1.len() > QUESTION_BYTES_MAX {
            self.close(cx);
        }
        self.bytes += entries.len();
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
        self.unsent.push_back(Pending { question, asker, since_us: cx.mono_us(), sent_us: 0 });
    }

    pub fn on_answers(&mut self, cx: &mut Context, ticket: u64, answers: Vec<Answer>) {
        if let Some(pending) = self.sent.remove(&ticket).or_else(|| self.working.remove(&ticket)) {
            self.settle(cx, pending, answers);
        }
    }

    pub fn on_working(&mut self, ticket: u64) {
        self.working.extend(self.sent.remove_entry(&ticket));
    }

    fn settle(&mut self, cx: &mut Context, pending: Pending, answers: impl IntoIterator<Item = Answer>) {
        if let Question::Writes { entries, .. } = &pending.question {
            self.bytes -= entries.len();
        }
        let mut answers = answers.into_iter();
        match pending.asker {
            Asker::Watch(watch) => self.for_watches.extend(answers.next().map(|answer| (watch, answer))),
            Asker::Clients(clients) => {
                for (id, count) in clients {
                    let reply = match count {
                        Some(count) => Reply::Written(answers.by_ref().take(count).map(outcome).collect()),
                        None => match answers.next() {
                            Some(Answer::Saved(receipt)) => Reply::Saved(receipt),
                            Some(Answer::Refused(refusal)) => Reply::Refused(refusal),
                            Some(Answer::Applied(wave)) => Reply::Applied(wave),
                            Some(_) => Reply::Done,
                            None => break,
                        },
                    };
                    cx.reply(id, reply);
                }
            }
        }
    }

    /// Everything goes again, in its first order, so that a writer's batches do not overtake each other.
    pub fn ask_again(&mut self) {
        take(&mut self.sent).into_values().rev().for_each(|pending| self.unsent.push_front(pending));
    }

    pub fn tick(&mut self, cx: &mut Context) {
        let is_late = |pending: &Pending| cx.since(pending.sent_us) > ASK_AGAIN_US;
        if self.sent.first_key_value().is_some_and(|(_, oldest)| is_late(oldest)) {
            cx.debug("asked_again", String::new());
            self.ask_again();
        }
        let now_us = cx.mono_us();
        let overdue = self.working.extract_if(.., |_, pending| pending.sent_us + ASK_AGAIN_US < now_us);
        self.unsent.extend(overdue.map(|(_, pending)| Pending { since_us: now_us, ..pending }));
        while let Some(pending) = self.unsent.pop_front_if(|pending| pending.since_us + GIVE_UP_US < now_us) {
            let refusal = Refusal::Unavailable("no leader with a majority has answered this node".into());
            self.settle(cx, pending, std::iter::repeat(Answer::Refused(refusal)));
        }
    }

    pub fn flush(&mut self, cx: &mut Context, leader: Option<(NodeId, Term)>) {
        self.close(cx);
        let Some((leader, term)) = leader else { return };
        if self.asked.replace(term) != Some(term) {
            self.ask_again();
        }
        for pending in self.unsent.drain(..) {
            let (ticket, question) = (cx.token(), pending.question.clone());
            cx.send(leader, Message::ToLeader(term, Appeal::Ask { incarnation: cx.incarnation, ticket, question }));
            self.sent.insert(ticket, Pending { sent_us: cx.mono_us(), ..pending });
        }
    }
}
