//! The batches that wait at the gateway, by writer. They leave only by the admission of the way that they then take.
//!
//! A writer is held while that way has no room, so that a batch which soon fits need not cross the network again. If the
//! way is the leader's, the gateway asks who owns the writer. And a writer that has moved is held until its earlier
//! batches have come back from the old way, so that none overtakes another.

use super::line::Sort;
use super::owners::Way;
use super::{Askers, BatchPlace, Gateway};
use crate::context::Context;
use crate::ingest::admission::{Gate, Size};
use crate::program::batch;
use crate::protocol::message::{Answer, Question};
use crate::types::timeout::TICK_US;
use crate::types::{Micros, Refusal};
use bytes::Bytes;
use indexmap::IndexMap;
use rustc_hash::FxBuildHasher;
use std::collections::VecDeque;
use std::mem::take;

#[derive(Default)]
pub struct Holds {
    writers: IndexMap<Bytes, WriterHold, FxBuildHasher>,
    /// Whether any of them may now go on, or be refused.
    pub is_stale: bool,
    /// Whether the leader is to be asked about any.
    has_unasked: bool,
}

struct WriterHold {
    /// In the order in which they came.
    batches: VecDeque<HeldBatch>,
    /// Its other batches had all been sent by then.
    sent_us: Micros,
    /// The way that it has left, while that may have some of those.
    left: Option<Way>,
    inquiry: OwnerInquiry,
}

#[derive(Clone, Copy, PartialEq)]
enum OwnerInquiry {
    None,
    Due,
    Asked,
    Answered(Micros),
}

pub struct HeldBatch {
    pub place: BatchPlace,
    pub sort: Sort,
    pub entry: Bytes,
    pub since_us: Micros,
}

impl Holds {
    pub fn has(&self, writer: &[u8]) -> bool {
        !self.writers.is_empty() && self.writers.contains_key(writer)
    }

    pub fn is_empty(&self) -> bool {
        self.writers.is_empty()
    }

    fn hold(&mut self, cx: &Context, writer: &[u8]) -> &mut WriterHold {
        let place = self.writers.get_index_of(writer).unwrap_or_else(|| {
            let new =
                WriterHold { batches: VecDeque::new(), sent_us: cx.mono_us(), left: None, inquiry: OwnerInquiry::None };
            self.writers.insert_full(Bytes::copy_from_slice(writer), new).0
        });
        &mut self.writers[place]
    }

    /// The writer's other batches must be in questions.
    pub fn push(&mut self, cx: &Context, writer: &[u8], batch: HeldBatch) {
        let batches = &mut self.hold(cx, writer).batches;
        batches.insert(batches.partition_point(|it| it.place < batch.place), batch);
    }

    pub fn on_left(&mut self, cx: &Context, writer: &[u8], way: Way) {
        self.hold(cx, writer).left.get_or_insert(way);
    }

    pub fn ask_for(&mut self, cx: &Context, writer: &[u8]) {
        (self.hold(cx, writer).inquiry, self.has_unasked) = (OwnerInquiry::Due, true);
    }

    fn next_question(&mut self) -> Option<Question> {
        let (mut writers, mut held_bytes) = (vec![], 0);
        for (writer, hold) in take(&mut self.has_unasked).then_some(&mut self.writers)? {
            if let (OwnerInquiry::Due, Some(first)) = (hold.inquiry, hold.batches.front()) {
                writers.push((writer.clone(), first.entry.len()));
                hold.inquiry = OwnerInquiry::Asked;
            }
            if hold.inquiry != OwnerInquiry::None {
                let lengths = hold.batches.iter().map(|it| it.entry.len());
                held_bytes += lengths.filter(|&bytes| Size::of(bytes) == Size::Small).sum::<usize>();
            }
        }
        (!writers.is_empty()).then_some(Question::Crowd { writers, held_bytes })
    }
}

impl Gateway {
    /// Sends on what has room, refuses what has waited long, and asks about the rest.
    pub(super) fn review_holds(&mut self, cx: &mut Context) {
        if take(&mut self.holds.is_stale) && !self.holds.is_empty() {
            let mut writers = take(&mut self.holds.writers);
            for hold in writers.values_mut() {
                let sent_us = hold.sent_us;
                hold.left.take_if(|way| self.oldest_write_us(*way).is_none_or(|oldest_us| oldest_us > sent_us));
            }
            let mut line = Vec::from_iter(writers.values_mut().filter(|hold| hold.left.is_none()));
            line.sort_by_key(|hold| hold.sent_us);
            while !line.is_empty() {
                line.retain_mut(|hold| self.release_next(cx, hold));
            }
            writers.retain(|writer, hold| hold.left.is_some() || self.keeps_waiting(cx, writer, hold));
            self.holds.writers = writers;
        }
        if let Some(question) = self.holds.next_question() {
            self.ask(cx, Askers::Gateway, question);
        }
    }

    fn oldest_write_us(&self, way: Way) -> Option<Micros> {
        match way {
            Some(shard) => self.shards.oldest_write_us(shard),
            None => self.leader.queue.oldest_write_us(),
        }
    }

    fn release_next(&mut self, cx: &mut Context, hold: &mut WriterHold) -> bool {
        let Some(HeldBatch { place, sort, entry, .. }) = hold.batches.front() else { return false };
        let entry = batch::entries(entry).next().expect("it is one batch");
        let (way, is_announced) = (self.owners.way(entry.writer), matches!(hold.inquiry, OwnerInquiry::Answered(_)));
        let has_room = way.is_some() || self.has_room_for_leader(cx, sort.1, [entry.writer].into_iter());
        let is_admitted = has_room && self.admits(cx, (way, *sort), &entry, is_announced);
        if is_admitted {
            self.send(cx, (way, *sort), *place, &entry);
            hold.batches.pop_front();
            hold.sent_us = cx.mono_us();
        }
        is_admitted
    }

    /// Without a word from the leader, a long wait is no sign of an overload.
    fn keeps_waiting(&mut self, cx: &mut Context, writer: &[u8], hold: &mut WriterHold) -> bool {
        let Some(first) = hold.batches.front() else { return false };
        let is_queued = Gate::GATEWAY.is_queued(cx, cx.since(first.since_us));
        if self.owners.way(writer).is_some() || !self.has_share(cx) {
            hold.inquiry = OwnerInquiry::None;
        } else if match hold.inquiry {
            OwnerInquiry::None => true,
            OwnerInquiry::Due | OwnerInquiry::Asked => return true,
            OwnerInquiry::Answered(at_us) => !is_queued && cx.since(at_us) >= TICK_US,
        } {
            (hold.inquiry, self.holds.has_unasked) = (OwnerInquiry::Due, true);
            return true;
        }
        if is_queued {
            cx.debug("shed_at_gateway", String::new());
            self.refusals.on_refused(cx, writer);
            self.refuse_held(cx, take(&mut hold.batches), &Refusal::Overloaded);
        }
        !is_queued
    }

    fn refuse_held(&mut self, cx: &mut Context, batches: VecDeque<HeldBatch>, refusal: &Refusal) {
        for HeldBatch { place, entry, .. } in batches {
            let answer = Answer::Refused(refusal.clone());
            self.bytes -= entry.len();
            self.turnouts.on_answer(&answer);
            self.requests.settle(cx, place, answer);
        }
    }

    /// Takes the answers to a [`Question::Crowd`]. If that was given up, the next leader is not to get what has piled up.
    pub(super) fn on_owners_told(
        &mut self,
        cx: &mut Context,
        question: &Question,
        mut answers: impl Iterator<Item = Answer>,
    ) {
        for (writer, answer) in question.writers().zip(&mut answers) {
            let hold = self.holds.writers.get_mut(writer).filter(|hold| hold.inquiry == OwnerInquiry::Asked);
            let unsent = hold.map(|hold| {
                hold.inquiry = OwnerInquiry::Answered(cx.mono_us());
                &mut hold.batches
            });
            match answer {
                Answer::Refused(refusal) => {
                    let batches = unsent.map(take).unwrap_or_default();
                    self.refuse_held(cx, batches, &refusal)
                }
                Answer::Moved(owner) if self.owners.way(writer).is_none() => {
                    self.owners.on_told(cx, writer, owner);
                    if self.owners.way(writer).is_some() {
                        self.holds.on_left(cx, writer, None);
                    }
                }
                _ => {}
            }
        }
        if let Some(Answer::Share(bytes)) = answers.next() {
            self.share.on_granted(cx, bytes);
        }
    }
}
