//! The nodes' questions until a wave takes them, and the answers until that wave is saved.

use crate::context::Context;
use crate::context::bus::Route;
use crate::ingest::admission::Gate;
use crate::protocol::message::{Answer, LeaderMessage, Message, Question};
use crate::types::window::Window;
use crate::types::{Micros, NodeId, Term, Wave};
use std::collections::{BTreeSet, VecDeque};

/// Questions past this are dropped, and their nodes ask again.
const ASKED_BYTES_MAX: usize = 128 << 20;
const ASKED_MAX: usize = 1 << 18;

#[derive(Default)]
pub struct Questions {
    asked: VecDeque<Asked>,
    /// Whether the last wave was full.
    pub has_leftovers: bool,
    pub bytes: usize,
    admitted_bytes: usize,
    /// Every answer, a refusal too, waits for a wave that was made after the question. Once that is saved, no later
    /// leader can have known better.
    held: VecDeque<(Wave, NodeId, u64, Vec<Answer>)>,
}

pub struct Asked {
    pub from: NodeId,
    pub ticket: u64,
    pub question: Question,
    since_us: Micros,
    /// If not, its new batches are refused. They still wait their turn, since those that were saved before get receipts.
    pub has_room: bool,
}

impl Questions {
    pub fn answer_after(&mut self, wave: Wave, node: NodeId, ticket: u64, answers: Vec<Answer>) {
        self.held.push_back((wave, node, ticket, answers));
    }

    /// `saved` is what has lately been saved.
    pub fn push(&mut self, cx: &mut Context, from: NodeId, ticket: u64, question: Question, saved: &Window) {
        if self.bytes < ASKED_BYTES_MAX && self.asked.len() < ASKED_MAX {
            let bytes = if let Question::Writes { entries, .. } = &question { entries.len() } else { 0 };
            let waited_us = self.asked.front().map_or(0, |oldest| cx.since(oldest.since_us));
            let has_room = bytes == 0 || Gate::LEADER.admits_beside(cx, self.admitted_bytes, waited_us, saved);
            (self.bytes, self.admitted_bytes) =
                (self.bytes + bytes, self.admitted_bytes + if has_room { bytes } else { 0 });
            self.asked.push_back(Asked { from, ticket, question, since_us: cx.mono_us(), has_room });
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = &Question> {
        self.asked.iter().map(|asked| &asked.question)
    }

    /// The place of the next question. Writes that are not taken keep their order.
    fn next(&self, takes_writes: bool) -> Option<usize> {
        self.asked.iter().position(|asked| takes_writes || !matches!(asked.question, Question::Writes { .. }))
    }

    pub fn pop(&mut self, takes_writes: bool) -> Option<Asked> {
        let asked = self.asked.remove(self.next(takes_writes)?)?;
        let bytes = if let Question::Writes { entries, .. } = &asked.question { entries.len() } else { 0 };
        (self.bytes, self.admitted_bytes) =
            (self.bytes - bytes, self.admitted_bytes - if asked.has_room { bytes } else { 0 });
        Some(asked)
    }

    pub fn has_any(&self, takes_writes: bool) -> bool {
        self.next(takes_writes).is_some()
    }

    /// Whether an answer waits for a wave after this one.
    pub fn awaits_wave_after(&self, last: Wave) -> bool {
        self.held.back().is_some_and(|held| held.0 > last)
    }

    /// Sends the answers whose waves are saved.
    pub fn release(&mut self, cx: &mut Context, term: Term, saved: Wave) {
        let due = self.held.iter().take_while(|(wave, ..)| *wave <= saved);
        let is_crowd = BTreeSet::from_iter(due.map(|(_, node, ..)| node)).len() > 2 * cx.bus.groups.len();
        let route = if is_crowd { Route::Tree } else { Route::Direct };
        while let Some((_, node, ticket, answers)) = self.held.pop_front_if(|(wave, ..)| *wave <= saved) {
            cx.bus.send_by(route, node, Message::FromLeader(term, LeaderMessage::Answers { ticket, answers }));
        }
    }
}
