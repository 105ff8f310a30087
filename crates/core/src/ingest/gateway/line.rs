//! The way to one place that takes writes: batches are bundled, and then wait in a queue.

use super::Asker;
use super::queue::Queue;
use crate::context::Context;
use crate::protocol::message::Question;
use std::borrow::Cow;
use std::mem::take;

/// Batches that arrive together travel as one question, up to this size.
const QUESTION_BYTES_MAX: usize = 192 << 10;

/// `A` is who waits for a batch, and `T` tells one holder of the place from the next.
pub struct Line<A, T> {
    /// Batches of one epoch that are not yet a question.
    epoch: u64,
    entries: Vec<u8>,
    askers: Vec<A>,
    pub queue: Queue<T>,
}

impl<A, T> Default for Line<A, T> {
    fn default() -> Self {
        Self { epoch: 0, entries: vec![], askers: vec![], queue: Queue::default() }
    }
}

impl<A, T: Copy + PartialEq> Line<A, T>
where
    Asker: From<Vec<A>>,
{
    pub fn add(&mut self, cx: &Context, asker: A, epoch: u64, entries: Cow<[u8]>) {
        if self.epoch != epoch || self.entries.len() > QUESTION_BYTES_MAX {
            self.close(cx);
        }
        self.epoch = epoch;
        match self.entries.is_empty() {
            true => self.entries = entries.into_owned(),
            false => self.entries.extend_from_slice(&entries),
        }
        self.askers.push(asker);
    }

    pub fn bytes(&self) -> usize {
        self.queue.bytes + self.entries.len()
    }

    pub fn close(&mut self, cx: &Context) {
        if !self.askers.is_empty() {
            let question = Question::Writes { epoch: self.epoch, entries: take(&mut self.entries).into() };
            self.queue.push(cx, take(&mut self.askers).into(), question);
        }
    }
}
