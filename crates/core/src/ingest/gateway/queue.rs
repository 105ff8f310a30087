//! Questions for one place, in order. They are sent again when another node takes that place, or no answer comes.

use super::Askers;
use crate::context::Context;
use crate::ingest::lane::Lane;
use crate::protocol::message::Question;
use crate::types::timeout::{BEHIND, GIVE_UP_US, OVERDUE};
use crate::types::{Micros, NodeId};
use enum_map::EnumMap;
use std::collections::{BTreeMap, VecDeque};
use std::mem::take;

/// `T` tells one holder of the place from the next.
pub struct Queue<T> {
    unsent: VecDeque<Pending>,
    /// By ticket.
    sent: BTreeMap<u64, Pending>,
    /// Those that are being worked on. They hold up no others.
    working: BTreeMap<u64, Pending>,
    asked: Option<T>,
    /// Of all writes.
    pub bytes: EnumMap<Lane, usize>,
}

pub struct Pending {
    pub question: Question,
    pub asker: Askers,
    pub lane: Lane,
    /// One for each time that it was sent.
    tickets: Vec<u64>,
    pub since_us: Micros,
    /// Its lane's bytes once this was in it.
    pub load_bytes: usize,
    sent_us: Micros,
}

/// Which of a question's tickets are looked at.
#[derive(Clone, Copy)]
pub enum Copies {
    Latest,
    Earlier,
    /// A watch's question changes nothing, so any answer to any copy will do.
    EarlierOfWatches,
}

impl Pending {
    pub fn times_sent(&self) -> usize {
        self.tickets.len()
    }
}

impl<T> Default for Queue<T> {
    fn default() -> Self {
        Self {
            unsent: VecDeque::new(),
            sent: BTreeMap::new(),
            working: BTreeMap::new(),
            asked: None,
            bytes: EnumMap::default(),
        }
    }
}

impl<T: Copy + PartialEq> Queue<T> {
    pub fn push(&mut self, cx: &Context, asker: Askers, lane: Lane, question: Question) {
        self.bytes[lane] += question.entries().len();
        let (since_us, load_bytes) = (cx.mono_us(), self.bytes[lane]);
        self.unsent.push_back(Pending { question, asker, lane, tickets: vec![], since_us, load_bytes, sent_us: 0 });
    }

    pub fn is_empty(&self) -> bool {
        self.unsent.is_empty() && self.sent.is_empty()
    }

    /// How long the oldest question that was sent has waited.
    pub fn waiting_us(&self, cx: &Context) -> Micros {
        self.sent.values().next().map_or(0, |oldest| cx.since(oldest.since_us))
    }

    /// When the oldest write came that has no answer.
    pub fn oldest_write_us(&self) -> Option<Micros> {
        self.sent.values().chain(&self.unsent).find(|it| !it.question.entries().is_empty()).map(|it| it.since_us)
    }

    pub fn remove(&mut self, ticket: u64, copies: Copies) -> Option<Pending> {
        let removed = match copies {
            Copies::Latest => self.sent.remove(&ticket).or_else(|| self.working.remove(&ticket)),
            Copies::Earlier | Copies::EarlierOfWatches => {
                let is_meant =
                    |it: &Pending| matches!((copies, &it.asker), (Copies::Earlier, _) | (_, Askers::Watch(_)));
                let mut resent = self.sent.extract_if(ticket.., |_, it| is_meant(it) && it.tickets.contains(&ticket));
                resent.next().map(|(_, pending)| pending)
            }
        };
        removed.inspect(|pending| self.bytes[pending.lane] -= pending.question.entries().len())
    }

    pub fn on_working(&mut self, ticket: u64) {
        self.working.extend(self.sent.remove_entry(&ticket));
    }

    /// Everything goes again, in its first order, so that a writer's batches do not overtake each other.
    pub fn ask_again(&mut self) {
        take(&mut self.sent).into_values().rev().for_each(|pending| self.unsent.push_front(pending));
    }

    pub fn abandon(mut self) -> impl Iterator<Item = Pending> {
        self.ask_again();
        self.unsent.into_iter()
    }

    /// The holder that the questions last went to.
    pub fn asked(&self) -> Option<T> {
        self.asked
    }

    /// Gives the questions that have waited too long. `next_hop` is the node that they are sent to or through.
    pub fn tick(&mut self, cx: &mut Context, next_hop: Option<NodeId>) -> Vec<Pending> {
        let is_light = self.sent.values().all(|pending| matches!(pending.asker, Askers::Watch(_)));
        // Sinks' questions cost little, and they have 2 s in all.
        let patience = if is_light { OVERDUE } else { BEHIND }.plus_load();
        // A copy would only queue behind the first, and fill the link further.
        let is_in_line = |it: &Pending| {
            cx.since(it.since_us) <= GIVE_UP_US && next_hop.is_some_and(|node| cx.bus.net.is_in_line(node, it.sent_us))
        };
        if self.sent.values().next().is_some_and(|oldest| cx.is_past(oldest.sent_us, patience) && !is_in_line(oldest)) {
            cx.debug("asked_again", String::new());
            self.ask_again();
        }
        let now_us = cx.mono_us();
        let overdue = self.working.extract_if(.., |_, pending| pending.sent_us + BEHIND.base_us < now_us);
        // A node that has stood still asks no more for a client that has long gone elsewhere.
        self.unsent.extend(overdue.map(|(_, it)| Pending { since_us: it.sent_us + BEHIND.base_us, ..it }));
        let patience_us = GIVE_UP_US + cx.bus.net.slack.load_us();
        let late = std::iter::from_fn(|| self.unsent.pop_front_if(|pending| pending.since_us + patience_us < now_us));
        late.inspect(|pending| self.bytes[pending.lane] -= pending.question.entries().len()).collect()
    }

    pub fn flush(&mut self, cx: &mut Context, holder: T, mut send: impl FnMut(&mut Context, u64, &Pending)) {
        if self.asked.replace(holder) != Some(holder) {
            self.ask_again();
        }
        for mut pending in self.unsent.drain(..) {
            let ticket = cx.token();
            send(cx, ticket, &pending);
            pending.tickets.push(ticket);
            self.sent.insert(ticket, Pending { sent_us: cx.mono_us(), ..pending });
        }
    }
}
