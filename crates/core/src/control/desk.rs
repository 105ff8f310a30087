//! The nodes' questions until a wave takes them, and the answers until that wave is saved.

use super::turns::Turns;
use crate::context::Context;
use crate::context::bus::Route;
use crate::ingest::admission::Gate;
use crate::ingest::holders::{BytesByHolder, Holder, holder_of};
use crate::protocol::message::{Answer, LeaderMessage, Message, Question};
use crate::types::window::Window;
use crate::types::{Micros, NodeId, Term, Wave};
use std::collections::{BTreeSet, VecDeque};

/// Questions past this are dropped, and their nodes ask again.
const ASKED_BYTES_MAX: usize = 128 << 20;
const ASKED_MAX: usize = 1 << 18;

#[derive(Default)]
pub struct Desk {
    asked: VecDeque<Asked>,
    /// Whether the last wave was full.
    pub has_leftovers: bool,
    pub bytes: usize,
    admitted: BytesByHolder,
    pub turns: Turns,
    /// Every answer, a refusal too, waits for a wave that was made after the question. Once that is saved, no later
    /// leader can have known better.
    held: VecDeque<(Wave, NodeId, u64, Vec<Answer>)>,
}

pub struct Asked {
    pub from: NodeId,
    pub ticket: u64,
    pub question: Question,
    pub holder: Holder,
    pub since_us: Micros,
    /// Counted when it came.
    admitted_bytes: usize,
    /// If not, its new batches are refused. They still wait their turn, since those that were saved before get receipts.
    pub has_room: bool,
}

impl Desk {
    pub fn answer_after(&mut self, wave: Wave, node: NodeId, ticket: u64, answers: Vec<Answer>) {
        self.held.push_back((wave, node, ticket, answers));
    }

    /// `saved` is what has lately been saved.
    pub fn push(&mut self, cx: &mut Context, from: NodeId, ticket: u64, question: Question, saved: &Window) {
        if self.bytes < ASKED_BYTES_MAX && self.asked.len() < ASKED_MAX {
            let (bytes, holder, since_us) = (question.entries().len(), holder_of(question.entries()), cx.mono_us());
            let waited_us = self.asked.front().map_or(0, |oldest| cx.since(oldest.since_us));
            let has_room =
                bytes == 0 || Gate::LEADER.admits_beside(cx, self.admitted.against(holder), waited_us, saved);
            let admitted_bytes = if has_room { bytes } else { 0 };
            self.bytes += bytes;
            self.admitted.add(holder, admitted_bytes);
            self.asked.push_back(Asked { from, ticket, question, holder, since_us, admitted_bytes, has_room });
        }
    }

    /// The place of the next question. Writes that are not taken keep their order.
    fn next(&self, takes_writes: bool) -> Option<usize> {
        self.asked.iter().position(|asked| takes_writes || !matches!(asked.question, Question::Writes { .. }))
    }

    pub fn pop(&mut self, cx: &Context, takes_writes: bool) -> Option<Asked> {
        let asked = loop {
            // Those that stand aside are the oldest.
            if takes_writes && let Some(asked) = self.turns.take_from_aside(cx) {
                break asked;
            }
            let asked = self.asked.remove(self.next(takes_writes)?)?;
            if let Some(asked) = self.turns.take(cx, asked) {
                break asked;
            }
        };
        self.bytes -= asked.question.entries().len();
        self.admitted.remove(asked.holder, asked.admitted_bytes);
        Some(asked)
    }

    pub fn has_questions(&self, cx: &Context, takes_writes: bool) -> bool {
        self.next(takes_writes).is_some() || (takes_writes && self.turns.next(cx).is_some())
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::program::codec::{put_bytes, put_varint};

    fn writes(writer: &str, bytes: usize) -> Question {
        let mut entry = vec![];
        put_bytes(&mut entry, writer.as_bytes());
        put_varint(&mut entry, 1);
        entry.extend([0; 8]);
        put_bytes(&mut entry, &vec![0; bytes]);
        Question::Writes { epoch: 0, entries: entry.into() }
    }

    /// For a minute, in waves of 100 ms, to cells that take 1 MB/s and are that far away. Gives their longest lag, the bytes that they took,
    /// and how often the other holder was refused.
    fn flood(far_us: Micros) -> (Micros, usize, usize) {
        let (cx, mut desk) = (&mut Context::for_tests(), Desk::default());
        let (mut done_us, mut lag_us, mut bytes, mut refused) = (vec![0], 0, 0, 0);
        let mut last_ticket = 0;
        for wave in 1..=600 {
            cx.now.mono_us += 100_000;
            let (now_us, from) = (cx.mono_us(), cx.me);
            (1..=200)
                .for_each(|it| desk.push(cx, from, 200 * wave + it, writes("gateway:w", 30_000), &Window::default()));
            desk.push(cx, from, 0, writes("other:w", 100), &Window::default());
            desk.turns.review(
                cx,
                done_us.partition_point(|&it| it + far_us <= now_us).saturating_sub(1) as Wave,
                false,
            );
            let mut end_us = now_us.max(done_us[wave as usize - 1]);
            while let Some(asked) = desk.pop(cx, true) {
                assert!(asked.ticket == 0 || asked.ticket > std::mem::replace(&mut last_ticket, asked.ticket));
                refused += usize::from(asked.ticket == 0 && !asked.has_room);
                let taken = if asked.has_room { asked.question.entries().len() } else { 0 };
                desk.turns.charge(cx, wave, asked.holder, taken);
                (end_us, bytes) = (end_us + taken as Micros, bytes + taken);
            }
            done_us.push(end_us);
            lag_us = lag_us.max(end_us + far_us - now_us);
        }
        (lag_us, bytes, refused)
    }

    #[test]
    fn a_holders_flood_keeps_the_cells_busy_but_not_behind_and_shuts_nobody_out() {
        for (far_us, bytes_min) in [(0, 40_000_000), (400_000, 20_000_000)] {
            let (lag_us, bytes, refused) = flood(far_us);
            assert!(lag_us < 1_000_000 && bytes > bytes_min && refused == 0, "{far_us}: {lag_us} {bytes} {refused}");
        }
    }
}
