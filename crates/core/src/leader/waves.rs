//! Makes waves out of what the nodes ask, and answers once they are saved.

use super::assembly::{Assemble, Assembled};
use super::ledger::{SINKS_MAX, Verdict};
use super::pace::IDLE_WAVE_US;
use super::saver::audience;
use super::{Leader, quarantine};
use crate::cells::outlet::Outlet;
use crate::cells::record::Record;
use crate::cells::shares;
use crate::context::Context;
use crate::job::JobId;
use crate::log::block::{Block, Edict, Parcels};
use crate::program::batch;
use crate::wire::{Answer, Order, Question};
use crate::{Command, Micros, NodeId, Receipt, Refusal, Wave};
use bytes::Bytes;
use std::collections::VecDeque;

/// Questions past this are dropped, and their nodes ask again.
const ASKED_BYTES_MAX: usize = 128 << 20;
const ASKED_MAX: usize = 1 << 18;
/// Batches past a limit in this range wait for the next wave. Large waves make a checkpoint slow, and with it a failover,
/// so they are only for reactors that take long over each.
const WAVE_BYTES: (usize, usize) = (3 << 20, 16 << 20);
const WAVE_BYTES_PER_WORK_US: usize = 128;
/// Shares outlive the checkpoint by this much, for the sake of a twin that is a little slow.
const SHARES_GRACE_MS: u64 = 1000;
const SHARES_GRACE_BYTES: usize = 64 << 20;

#[derive(Default)]
pub struct Desk {
    asked: VecDeque<(NodeId, u64, Question)>,
    pub bytes: usize,
    /// Every answer, a refusal too, waits for a wave that was made after the question. Once that is saved, no later
    /// leader can have known better.
    held: VecDeque<(Wave, NodeId, u64, Vec<Answer>)>,
}

impl Desk {
    pub fn answer_after(&mut self, wave: Wave, node: NodeId, ticket: u64, answers: Vec<Answer>) {
        self.held.push_back((wave, node, ticket, answers));
    }

    pub fn push(&mut self, from: NodeId, ticket: u64, question: Question) {
        if self.bytes < ASKED_BYTES_MAX && self.asked.len() < ASKED_MAX {
            self.bytes += if let Question::Writes { entries, .. } = &question { entries.len() } else { 0 };
            self.asked.push_back((from, ticket, question));
        }
    }
}

/// A wave that is being made.
struct Draft {
    /// For the next batch.
    receipt: Receipt,
    batches: Vec<Bytes>,
    bytes: usize,
    edicts: Vec<Edict>,
}

impl Draft {
    /// Adds a stretch of entries.
    fn take(&mut self, entries: Bytes) {
        self.bytes += entries.len();
        self.batches.extend((!entries.is_empty()).then_some(entries));
    }
}

impl Leader {
    /// When the next wave is to be closed.
    pub(super) fn wave_due_us(&self, cx: &Context) -> Micros {
        let Some(closed_us) = self.pace.closed_us() else { return 0 };
        let wants_checkpoint = self.membership.wants_checkpoint && self.checkpoints.is_idle();
        let is_asked = !self.desk.asked.is_empty()
            || !self.offers.is_empty()
            || self.desk.held.back().is_some_and(|held| held.0 > self.last);
        let has_business = is_asked
            || self.checkpoints.has_chunks()
            || wants_checkpoint
            || self.is_change_due(cx)
            || self.seeding.wants_wave()
            || self.inspector.has_news;
        // A parcel that just misses its wave would wait for a whole one.
        let gap_us = self.pace.gap_us * if self.offers.is_any_missing() { 5 } else { 4 } / 4;
        match cx.settings.fixed_tick_us {
            _ if self.saver.is_full(cx, &self.assembly) || self.changes.is_holding() => Micros::MAX,
            Some(tick_us) => closed_us + tick_us.clamp(1, IDLE_WAVE_US),
            None if has_business => closed_us + gap_us,
            None => closed_us + IDLE_WAVE_US.max(gap_us),
        }
    }

    pub(super) fn close_wave(&mut self, cx: &mut Context) {
        let time = self.clock.next(cx);
        let receipt = Receipt { wave: self.last + 1, time_ms: time.time_ms, index: 0 };
        let edicts = Vec::from_iter(time.clocks.map(Edict::Clocks));
        let mut draft = Draft { receipt, batches: vec![], bytes: 0, edicts };
        let bytes_max = (self.pace.work_us as usize * WAVE_BYTES_PER_WORK_US).clamp(WAVE_BYTES.0, WAVE_BYTES.1);
        while let Some((from, ticket, question)) = self.desk.asked.pop_front_if(|_| draft.bytes < bytes_max) {
            let answers = self.answer(cx, &mut draft, question);
            self.desk.answer_after(receipt.wave, from, ticket, answers);
        }
        if let Some(verdict) = self.verdict(cx, receipt.wave) {
            cx.warn("quarantined", format!("{}: {}", verdict.reactor, verdict.cause));
            self.decree(&mut draft, Edict::Quarantine(verdict));
        }
        draft.edicts.extend(self.enrol(cx, receipt.wave));
        let offered = self.offers.take(receipt.wave, self.stamp());
        let bytes = draft.bytes + offered.iter().map(|(_, label)| label.len).sum::<usize>();
        if bytes > 0 {
            self.written_us = cx.mono_us();
        }

        let Receipt { wave, time_ms, .. } = receipt;
        self.checkpoints.count(bytes, self.pace.work_us);
        let is_mending = self.checkpoints.latest.wave < quarantine::last_disagreement(&self.ledger.quarantines);
        if self.is_change_due(cx) {
            self.hold_waves(cx);
        }
        let is_wanted = self.changes.is_holding()
            || self.membership.wants_checkpoint
            || is_mending
            || self.checkpoints.is_due(cx, wave);
        let copies = if self.checkpoints.has_chunks() { audience!(self).copies(cx) } else { 1 };
        let block = Block {
            wave,
            origin: self.term,
            parent: self.lineage.origin(wave - 1).unwrap_or_default(),
            saved: self.saver.saved,
            time_ms,
            checkpoint: is_wanted && self.checkpoints.is_idle(),
            batches: Bytes::new(),
            edicts: draft.edicts,
            chunk: self.checkpoints.next_chunk(wave, self.saver.saved, self.pace.gap_us, draft.bytes, copies),
            parcels: Parcels { batches: offered, states: self.checkpoints.labels(wave), contents: vec![] },
        };
        if block.checkpoint {
            self.checkpoints.start(cx, &block, &self.lineage, &self.ledger, self.membership.roster.version);
        }
        self.pace.on_closed(cx, wave);
        self.publish_roster(cx);
        self.beat(cx, true);
        self.append(cx, block, draft.batches);
    }

    /// Has a block assembled, and then saved and run.
    pub(super) fn append(&mut self, cx: &mut Context, block: Block, batches: Vec<Bytes>) {
        (self.last, self.time_ms) = (block.wave, block.time_ms);
        let mut assemble =
            Assemble { block, batches, saving: None, program: self.program.clone(), shards: self.shards() };
        if self.last > self.saver.saved {
            let (_, code) = audience!(self).for_block(cx, assemble.bytes(), assemble.block_bytes());
            assemble.saving = Some((self.term, code));
        }
        self.assembly.push(cx, assemble);
        self.take_assembled(cx);
    }

    pub fn on_assembled(&mut self, cx: &mut Context, job: JobId, assembled: Box<Assembled>) {
        self.assembly.on_done(job, assembled);
        self.take_assembled(cx);
    }

    /// Starts saving blocks and, unless told to wait for that, running them.
    fn take_assembled(&mut self, cx: &mut Context) {
        while let Some(Assembled { block, pieces, shares }) = self.assembly.pop() {
            if let Some((whole, pieces)) = pieces {
                self.saver.push(cx, audience!(self), whole, pieces);
            }
            self.block_bytes += block.batches.len();
            let ready = (block.wave, shares);
            self.blocks.push_back(Block { chunk: None, ..block });
            self.deal(cx, Some(ready));
        }
    }

    fn deal(&mut self, cx: &Context, mut ready: Option<(Wave, Record)>) {
        let quarantines = self.ledger.quarantines_in_force(self.saver.saved);
        ready.take_if(|(wave, _)| quarantines.iter().any(|quarantine| quarantine.from == *wave));
        let undealt = self.blocks.partition_point(|block| block.wave <= self.shares.last());
        // No runner that has missed a quarantine gets as far as the wave that logs it.
        let fence = self.ledger.pending_rewind(self.saver.saved).map_or(Wave::MAX, |quarantine| quarantine.logged - 1);
        let last = if cx.settings.speculate { fence } else { fence.min(self.saver.saved) };
        for block in self.blocks.range(undealt..).take_while(|block| block.wave <= last) {
            let shares = match ready.take_if(|(wave, _)| *wave == block.wave) {
                Some((_, shares)) => shares,
                None => shares::deal(&self.program, self.checkpoints.latest.intakes.len(), block, quarantines),
            };
            self.shares.push(shares);
        }
    }

    fn answer(&mut self, cx: &Context, draft: &mut Draft, question: Question) -> Vec<Answer> {
        let answer = match question {
            Question::Writes { epoch, entries } => {
                self.desk.bytes -= entries.len();
                return self.admit_all(cx, draft, epoch, &entries);
            }
            Question::Command(Command::ConfirmGraph { id }) if id != self.program.graph_id() => {
                Answer::Refused(Refusal::Unavailable("the graph has changed".into()))
            }
            Question::Command(command) => self
                .command(draft, command)
                .map_or_else(|cause| Answer::Refused(Refusal::Invalid(cause)), |()| Answer::Done),
            Question::Apply(_) => unreachable!("a change does not wait at the desk"),
            Question::Fresh { sink } => Answer::Fresh {
                wave: draft.receipt.wave,
                position: sink.and_then(|sink| self.ledger.sinks.get(&sink).copied()),
            },
            Question::Locate(wave) | Question::Seal(Some(wave)) if wave > self.last => {
                Answer::Refused(Refusal::yet_to_come(wave, self.last))
            }
            Question::Locate(wave) | Question::Seal(Some(wave)) if wave < self.checkpoints.history() => {
                Answer::Refused(Refusal::HistoryGone { oldest: self.checkpoints.history() })
            }
            Question::Locate(wave) => Answer::Located(self.checkpoints.locate(wave).expect("history reaches that far")),
            Question::Seal(wave) => {
                let wave = wave.unwrap_or(draft.receipt.wave);
                self.checkpoints.seal(wave).map_or(Answer::Fresh { wave, position: None }, Answer::Located)
            }
        };
        vec![answer]
    }

    fn admit_all(&mut self, cx: &Context, draft: &mut Draft, epoch: u64, entries: &Bytes) -> Vec<Answer> {
        // Its gateway has yet to hear of the shards, which alone know the writers now.
        if self.shards() > 0 {
            let refusal = |_| Answer::Refused(Refusal::Unavailable("the graph has changed".into()));
            return batch::entries(entries).map(refusal).collect();
        }
        if epoch != self.program.epoch() {
            return batch::entries(entries).map(|entry| self.admit_stranger(cx, draft, epoch, &entry)).collect();
        }
        let (mut answers, mut admitted) = (vec![], 0..0);
        for entry in batch::entries(entries) {
            let (receipt, is_admitted) = match self.ledger.admit(&entry, draft.receipt, self.pace.has_room) {
                Verdict::Refused(refusal) => (Err(refusal), false),
                Verdict::Repeat(receipt) => (Ok(receipt), crate::planted!(cx, RetryAppliedTwice)),
                Verdict::New => (Ok(draft.receipt), true),
            };
            answers.push(receipt.map_or_else(Answer::Refused, Answer::Saved));
            let end = admitted.end + entry.whole.len();
            if is_admitted {
                (admitted.end, draft.receipt.index) = (end, draft.receipt.index + 1);
            } else {
                draft.take(entries.slice(std::mem::replace(&mut admitted, end..end)));
            }
        }
        draft.take(entries.slice(admitted));
        answers
    }

    /// A batch that was not packed for this program. Even if it no longer fits, it may have been saved when it did.
    #[cold]
    fn admit_stranger(&mut self, cx: &Context, draft: &mut Draft, epoch: u64, entry: &batch::Entry) -> Answer {
        let bridge = self.changes.bridge.as_ref().filter(|bridge| bridge.old.epoch() == epoch);
        let refusal = match bridge.map(|bridge| bridge.translate(entry)) {
            Some(Ok(batch)) => return self.admit_all(cx, draft, batch.epoch, &batch.entry.into()).swap_remove(0),
            Some(Err(cause)) => Refusal::Invalid(cause),
            None => batch::stranger_refusal(epoch, self.program.epoch()),
        };
        self.ledger.recall(entry, refusal)
    }

    fn command(&mut self, draft: &mut Draft, command: Command) -> Result<(), String> {
        match command {
            Command::CommitSink { wave, .. } if wave > self.last => {
                return Err(format!("wave {wave} is yet to come: commit a wave that the sink has received"));
            }
            Command::CommitSink { sink, .. }
                if self.ledger.sinks.len() >= SINKS_MAX && !self.ledger.sinks.contains_key(&sink) =>
            {
                return Err(format!("there are {SINKS_MAX} named sinks, which is the limit: drop one"));
            }
            Command::CommitSink { sink, wave } => self.decree(draft, Edict::CommitSink { sink, wave }),
            Command::DropSink { sink } => self.decree(draft, Edict::DropSink { sink }),
            Command::Drain { node } => self.membership.drain(&self.peers, &node, draft.receipt.wave)?,
            Command::ConfirmGraph { .. } | Command::Vouch | Command::Recover { .. } => {}
        }
        Ok(())
    }

    fn decree(&mut self, draft: &mut Draft, edict: Edict) {
        self.ledger.enact(&edict);
        draft.edicts.push(edict);
    }

    /// Everything that waits for waves up to the saved one. `before` was the saved one last time.
    pub(super) fn on_saved(&mut self, cx: &mut Context, before: Wave) {
        let saved = self.saver.saved;
        while let Some((_, node, ticket, answers)) = self.desk.held.pop_front_if(|(wave, ..)| *wave <= saved) {
            self.order(cx, node, Order::Answers { ticket, answers });
        }
        if self.checkpoints.on_saved(cx, saved) {
            let checkpoint = self.checkpoints.latest.wave;
            self.membership.settled = checkpoint;
            self.seeding.forget_before(checkpoint);
            self.review_membership(cx);
            while let Some(block) = self.blocks.pop_front_if(|block| block.wave <= checkpoint) {
                self.block_bytes -= block.batches.len();
            }
        }
        if self.ledger.pending_rewind(before).is_some_and(|quarantine| quarantine.logged <= saved) {
            self.shares = Outlet::new(self.checkpoints.latest.wave, true);
            self.publish(cx);
        }
        self.send_seeds(cx);
        self.deal(cx, None);
        self.shares.trim(
            self.checkpoints.latest.wave,
            SHARES_GRACE_BYTES,
            self.time_ms.saturating_sub(SHARES_GRACE_MS),
        );
        self.must_announce = true;
    }
}
