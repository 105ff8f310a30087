//! The nodes' questions other than writes until a wave takes them, and all answers until that wave is saved.

use crate::context::Context;
use crate::context::bus::Route;
use crate::protocol::message::{Answer, LeaderMessage, Message, Question};
use crate::types::{NodeId, Term, Wave};
use std::collections::{BTreeSet, VecDeque};

/// Questions past this are dropped, and their nodes ask again.
const ASKED_MAX: usize = 1 << 18;

#[derive(Default)]
pub struct Questions {
    asked: VecDeque<(NodeId, u64, Question)>,
    /// Every answer, a refusal too, waits for a wave that was made after the question. Once that is saved, no later
    /// leader can have known better.
    held: VecDeque<(Wave, NodeId, u64, Vec<Answer>)>,
}

impl Questions {
    pub fn answer_after(&mut self, wave: Wave, node: NodeId, ticket: u64, answers: Vec<Answer>) {
        self.held.push_back((wave, node, ticket, answers));
    }

    pub fn push(&mut self, from: NodeId, ticket: u64, question: Question) {
        self.asked.extend((self.asked.len() < ASKED_MAX).then_some((from, ticket, question)));
    }

    pub fn iter(&self) -> impl Iterator<Item = &Question> {
        self.asked.iter().map(|(.., question)| question)
    }

    pub fn take(&mut self) -> VecDeque<(NodeId, u64, Question)> {
        std::mem::take(&mut self.asked)
    }

    /// Whether a question or an answer waits for a wave after this one.
    pub fn awaits_wave_after(&self, last: Wave) -> bool {
        !self.asked.is_empty() || self.held.back().is_some_and(|held| held.0 > last)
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
