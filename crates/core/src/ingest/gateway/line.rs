//! The way to one place that takes writes: batches are bundled, and then wait in a queue.

use super::Asker;
use super::queue::Queue;
use crate::context::Context;
use crate::ingest::lane::Lane;
use crate::protocol::message::Question;
use std::borrow::Cow;
use std::mem::take;

/// Batches that arrive together travel as one question, up to this size.
const QUESTION_BYTES_MAX: usize = 192 << 10;

/// A question is answered whole, so its batches are alike in their epoch and their lane.
pub type Sort = (u64, Lane);

/// `A` is who waits for a batch, and `T` tells one holder of the place from the next.
pub struct Line<A, T> {
    /// Batches of one sort that are not yet a question.
    sort: Sort,
    entries: Vec<u8>,
    askers: Vec<A>,
    pub queue: Queue<T>,
}

impl<A, T> Default for Line<A, T> {
    fn default() -> Self {
        Self { sort: (0, Lane::PROMPT), entries: vec![], askers: vec![], queue: Queue::default() }
    }
}

impl<A, T: Copy + PartialEq> Line<A, T>
where
    Asker: From<Vec<A>>,
{
    pub fn add(&mut self, cx: &Context, asker: A, sort: Sort, entries: Cow<[u8]>) {
        if self.sort != sort || self.entries.len() > QUESTION_BYTES_MAX {
            self.close(cx);
        }
        self.sort = sort;
        match self.entries.is_empty() {
            true => self.entries = entries.into_owned(),
            false => self.entries.extend_from_slice(&entries),
        }
        self.askers.push(asker);
    }

    pub fn bytes_of(&self, lane: Lane) -> usize {
        self.queue.bytes[lane] + if self.sort.1 == lane { self.entries.len() } else { 0 }
    }

    pub fn close(&mut self, cx: &Context) {
        if !self.askers.is_empty() {
            let question = Question::Writes { epoch: self.sort.0, entries: take(&mut self.entries).into() };
            self.queue.push(cx, take(&mut self.askers).into(), self.sort.1, question);
        }
    }
}
