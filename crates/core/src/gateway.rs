//! Takes clients' writes and commands to whoever leads, and brings the answers back. The leader drops repeats, so
//! asking again is always safe.

use crate::context::Context;
use crate::log::block::Term;
use crate::wire::{Answer, Appeal, Message, Question};
use crate::{Batch, Micros, NodeId, Refusal, Reply, RequestId};
use std::collections::{BTreeMap, VecDeque};
use std::mem::take;

const PENDING_BYTES_MAX: usize = 64 << 20;
/// Batches that arrive together travel as one question, up to this size.
const QUESTION_BYTES_MAX: usize = 1 << 20;
const ASK_AGAIN_US: Micros = 1_000_000;
const GIVE_UP_US: Micros = 3_000_000;

#[derive(Default)]
pub struct Gateway {
    /// Batches of one epoch that are not yet a question.
    open: (u64, Vec<u8>, Vec<RequestId>),
    unsent: VecDeque<Pending>,
    /// By ticket.
    sent: BTreeMap<u64, Pending>,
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

pub enum Asker {
    Clients(Vec<RequestId>),
    Watch(u64),
}

impl Gateway {
    pub fn write(&mut self, cx: &mut Context, id: RequestId, batch: Batch) {
        if self.bytes > PENDING_BYTES_MAX {
            return cx.reply(id, Reply::Refused(Refusal::Overloaded));
        }
        if self.open.0 != batch.epoch || self.open.1.len() > QUESTION_BYTES_MAX {
            self.close(cx);
        }
        self.bytes += batch.entry.len();
        self.open.0 = batch.epoch;
        self.open.1.extend_from_slice(&batch.entry);
        self.open.2.push(id);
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
        if let Some(pending) = self.sent.remove(&ticket) {
            self.settle(cx, pending, answers);
        }
    }

    fn settle(&mut self, cx: &mut Context, pending: Pending, answers: impl IntoIterator<Item = Answer>) {
        if let Question::Writes { entries, .. } = &pending.question {
            self.bytes -= entries.len();
        }
        match pending.asker {
            Asker::Watch(watch) => self.for_watches.extend(answers.into_iter().next().map(|answer| (watch, answer))),
            Asker::Clients(ids) => ids.into_iter().zip(answers).for_each(|(id, answer)| {
                cx.reply(
                    id,
                    match answer {
                        Answer::Saved(receipt) => Reply::Saved(receipt),
                        Answer::Refused(refusal) => Reply::Refused(refusal),
                        Answer::Done | Answer::Fresh { .. } | Answer::Located(_) => Reply::Done,
                    },
                );
            }),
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
