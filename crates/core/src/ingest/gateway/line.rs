//! The way to one place that takes writes: batches are bundled, and then wait in a queue.

use super::queue::Queue;
use super::{Askers, BatchPlace, Client};
use crate::context::Context;
use crate::ingest::lane::Lane;
use crate::protocol::message::Question;
use std::borrow::Cow;
use std::mem::take;

/// Batches that arrive together travel as one question, up to this size.
const QUESTION_BYTES_MAX: usize = 192 << 10;

/// A question is answered whole, so its batches are alike in their epoch and their lane.
pub type Sort = (u64, Lane);

/// `T` tells one holder of the place from the next.
pub struct Line<T> {
    /// Batches of one sort that are not yet a question.
    sort: Sort,
    entries: Vec<u8>,
    asker: Option<Askers>,
    pub queue: Queue<T>,
}

impl<T> Default for Line<T> {
    fn default() -> Self {
        Self { sort: (0, Lane::PROMPT), entries: vec![], asker: None, queue: Queue::default() }
    }
}

impl<T: Copy + PartialEq> Line<T> {
    pub fn add_request(&mut self, cx: &Context, client: Client, sort: Sort, entries: Vec<u8>) {
        self.add(cx, matches!(self.asker, Some(Askers::Clients(_))), sort, entries.into());
        match &mut self.asker {
            Some(Askers::Clients(clients)) => clients.push(client),
            asker => *asker = Some(Askers::Clients(vec![client])),
        }
    }

    pub fn add_batch(&mut self, cx: &Context, place: BatchPlace, sort: Sort, entry: &[u8]) {
        self.add(cx, matches!(self.asker, Some(Askers::Batches(_))), sort, entry.into());
        match &mut self.asker {
            Some(Askers::Batches(places)) => places.push(place),
            asker => *asker = Some(Askers::Batches(vec![place])),
        }
    }

    fn add(&mut self, cx: &Context, is_asked_alike: bool, sort: Sort, entries: Cow<[u8]>) {
        if !is_asked_alike || self.sort != sort || self.entries.len() > QUESTION_BYTES_MAX {
            self.close(cx);
        }
        self.sort = sort;
        match self.entries.is_empty() {
            true => self.entries = entries.into_owned(),
            false => self.entries.extend_from_slice(&entries),
        }
    }

    pub fn bytes_of(&self, lane: Lane) -> usize {
        self.queue.bytes[lane] + if self.sort.1 == lane { self.entries.len() } else { 0 }
    }

    pub fn close(&mut self, cx: &Context) {
        if let Some(asker) = self.asker.take() {
            let question = Question::Writes { epoch: self.sort.0, entries: take(&mut self.entries).into() };
            self.queue.push(cx, asker, self.sort.1, question);
        }
    }
}
