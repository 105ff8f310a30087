//! Finds the segments that have rotted or are gone. What they held becomes a gap, which the leader fills.
//!
//! A node first reads what its start has skipped, as fast as it can. Then it goes round all segments slowly, for as
//! long as it runs. A segment goes first if a read of it has met trouble. An audit has it read all as fast as at a start.

use super::budget::Shortage;
use super::{Store, Stored};
use crate::context::job::{JobId, Task};
use crate::context::{Context, DiskFault, DiskOp, DiskRange, DiskRead, Output};
use crate::log::anchor::Seal;
use crate::log::ledger::Ledger;
use crate::protocol::view::Marks;
use crate::store::{GIVEN_UP_US, record};
use crate::types::timeout::{BEHIND, LASTING_US, REVIEW_US};
use crate::types::{Micros, Progress, Wave};
use bytes::Bytes;
use std::collections::{BTreeMap, BTreeSet};

/// What is read at a time, unless a segment has more.
const SCRUBBED_BYTES_MAX: u64 = 16 << 20;
const ROUND_BYTES_PER_US: u64 = 1;

#[derive(Default)]
pub struct Scrub {
    seals: BTreeMap<u64, Seal>,
    /// The checkpoint that was known as each segment began.
    checkpoints: BTreeMap<u64, Wave>,
    skipped: BTreeSet<u64>,
    unaudited: BTreeSet<u64>,
    /// The start found less of these than their summaries say. They may have been deleted.
    pub(super) vanished: BTreeMap<u64, Seal>,
    /// Those that earlier runs noted, each by the newest segment at that time.
    pub(super) shortages: BTreeMap<u64, Shortage>,
    /// Each with when it was last tried.
    suspects: BTreeMap<u64, Micros>,
    /// Since when the device has failed each scrub of these.
    failing: BTreeMap<u64, Micros>,
    /// Or given up for another reason.
    pub(super) damaged: BTreeSet<u64>,
    /// The round goes on at this segment.
    cursor: u64,
    due_us: Micros,
    has_yielded: bool,
    step: ScrubStep,
    /// A checkpoint with this floor needs nothing that has rotted.
    pub wanted_floor: Wave,
    /// A gap up to this wave may come from damage.
    pub(super) doubted_through: Wave,
    /// When it last found any.
    damaged_us: Option<Micros>,
}

#[derive(Default)]
enum ScrubStep {
    #[default]
    Idle,
    /// The seals are those of the time of the read, as the newest segment grows.
    Reading(u64, Vec<Seal>),
    Checking(JobId),
}

/// A job: checks whether each segment is as it was sealed, and notes the codes in those that ask for it.
pub struct CheckSegments(Vec<(u64, Seal, Bytes, bool)>);

pub struct CheckedSegment {
    id: u64,
    is_intact: bool,
    ledger: Ledger,
}

impl Task for CheckSegments {
    type Outcome = Vec<CheckedSegment>;

    fn run(self, _: &Progress, work_ns: &mut u64) -> Self::Outcome {
        *work_ns += self.0.iter().map(|(_, _, bytes, _)| bytes.len() as u64 / 4).sum::<u64>();
        let check = |(id, seal, bytes, is_unnoted): (u64, Seal, Bytes, bool)| {
            let (is_intact, mut ledger) = (seal.is_of(&bytes), Ledger::default());
            if is_intact && is_unnoted {
                record::intact(&bytes, seal.end, None).0.iter().for_each(|record| ledger.note(id, record));
            }
            CheckedSegment { id, is_intact, ledger }
        };
        self.0.into_iter().map(check).collect()
    }
}

impl Scrub {
    pub(super) fn on_begun(&mut self, segment: u64, checkpoint: Wave) {
        self.checkpoints.insert(segment, checkpoint);
    }

    pub(super) fn on_sealed(&mut self, segment: u64, seal: Seal) {
        self.seals.insert(segment, seal);
    }

    pub(super) fn on_skipped(&mut self, segment: u64, seal: Seal) {
        self.on_sealed(segment, seal);
        self.skipped.insert(segment);
    }

    pub(super) fn forget(&mut self, segment: u64) {
        self.seals.remove(&segment);
        self.checkpoints.remove(&segment);
        self.skipped.remove(&segment);
        self.unaudited.remove(&segment);
        self.suspects.remove(&segment);
        self.failing.remove(&segment);
        self.damaged.remove(&segment);
    }

    /// Whether it has read all that the start skipped.
    pub(super) fn has_read_all(&self) -> bool {
        self.skipped.is_empty()
    }

    pub(super) fn is_damaged(&self, segment: u64) -> bool {
        self.damaged.contains(&segment)
    }

    /// Each with its last wave.
    pub(super) fn given_up(&self) -> impl Iterator<Item = (u64, Wave)> {
        self.damaged.iter().map(|&id| (id, self.seals[&id].last_wave))
    }

    pub(super) fn seal(&self, segment: u64) -> Option<Seal> {
        self.seals.get(&segment).copied()
    }

    pub(super) fn is_trusted(&self, segment: u64) -> bool {
        !self.is_damaged(segment) && !self.suspects.contains_key(&segment) && !self.vanished.contains_key(&segment)
    }

    pub(super) fn checkpoint_at(&self, segment: u64) -> Wave {
        self.checkpoints.get(&segment).copied().unwrap_or(0)
    }

    pub(super) fn suspect(&mut self, cx: &Context, segment: u64) {
        if self.seals.contains_key(&segment) && !self.suspects.contains_key(&segment) {
            self.suspects.insert(segment, 0);
            self.due_us = self.due_us.min(cx.mono_us() + REVIEW_US);
        }
    }

    /// Whether what could not be read is lost, and not only out of reach.
    pub(super) fn is_lost(&self, cx: &Context, segment: u64, fault: DiskFault) -> bool {
        let is_given_up = || self.failing.get(&segment).is_some_and(|&since_us| cx.since(since_us) > GIVEN_UP_US);
        fault == DiskFault::Missing || (fault == DiskFault::Device && is_given_up())
    }

    /// The first segment after this one that began at a checkpoint of this wave or a later one, and that checkpoint.
    /// The blocks that name the segment's blobs come before both.
    pub(super) fn past(&self, id: u64, last_wave: Wave) -> Option<(u64, Wave)> {
        self.checkpoints.range(id + 1..).map(|(&id, &wave)| (id, wave)).find(|&(_, wave)| wave >= last_wave)
    }

    /// The segments to read next.
    fn choose(&mut self, now_us: Micros) -> Vec<u64> {
        let mut bytes = 0;
        let mut fits = |id: &u64| {
            let is_first = bytes == 0;
            bytes += self.seals[id].end;
            is_first || bytes <= SCRUBBED_BYTES_MAX
        };
        if let Some(urgent) = [&self.skipped, &self.unaudited].into_iter().find(|ids| !ids.is_empty()) {
            return urgent.iter().rev().copied().take_while(&mut fits).collect();
        }
        let (chosen, rest_us) = match self.suspects.iter_mut().min_by_key(|(_, tried_us)| **tried_us) {
            Some((&id, tried_us)) => {
                *tried_us = now_us;
                (vec![id], REVIEW_US)
            }
            None => {
                let sound = self.seals.range(self.cursor..).map(|(&id, _)| id).filter(|id| !self.damaged.contains(id));
                let chosen: Vec<u64> = sound.take_while(&mut fits).collect();
                self.cursor = chosen.last().filter(|_| bytes > SCRUBBED_BYTES_MAX).map_or(0, |last| last + 1);
                (chosen, if self.cursor == 0 { LASTING_US } else { 0 })
            }
        };
        let bytes: u64 = chosen.iter().map(|id| self.seals[id].end).sum();
        self.due_us = now_us + rest_us.max(bytes / ROUND_BYTES_PER_US);
        chosen
    }
}

impl Store {
    pub fn scrub(&mut self, cx: &mut Context, marks: Marks) {
        // A new leader soon learns how much history its predecessors let go of.
        if marks.saved > 0 && (marks.history >= self.state.expired_through || cx.since(cx.started_us) > LASTING_US) {
            for (id, seal) in std::mem::take(&mut self.state.scrub.vanished) {
                if seal.last_wave > marks.kept {
                    self.on_vanished(cx, id, seal);
                }
            }
            self.state.scrub.shortages.clear();
        }
        let Stored { scrub, blob_index, .. } = &mut self.state;
        if !matches!(scrub.step, ScrubStep::Idle) || cx.mono_us() < scrub.due_us {
            return;
        }
        // Those who fetch blobs get every other turn.
        scrub.has_yielded = blob_index.take_was_read() && !scrub.has_yielded;
        let ids = if scrub.has_yielded { vec![] } else { scrub.choose(cx.mono_us()) };
        if !ids.is_empty() {
            let (token, whole) =
                (cx.token(), |&segment| DiskRange { segment, offset: 0, len: scrub.seals[&segment].end });
            cx.output(Output::Disk(DiskOp::Read { token, ranges: ids.iter().map(whole).collect() }));
            scrub.step = ScrubStep::Reading(token, ids.iter().map(|id| scrub.seals[id]).collect());
        }
    }

    /// What an earlier run deleted for lack of room stays with the others, unless the disk has grown.
    fn on_vanished(&mut self, cx: &mut Context, id: u64, seal: Seal) {
        let mut later = self.state.scrub.shortages.range(id..).rev().map(|(_, &it)| it);
        let shortage = later.find(|&it| self.budget.explains(cx, it, seal.last_wave));
        match shortage.filter(|_| self.state.index.segment(id).is_none()) {
            Some(shortage) if self.budget.resume(cx, shortage, seal.last_wave) => {}
            Some(_) => self.state.give_up(id, seal),
            None => self.state.on_rotted(cx, id, seal, "is gone, or its end is"),
        }
    }

    /// Returns whether the read was the scrub's.
    pub(super) fn on_scrub_read(&mut self, cx: &mut Context, read: u64, chunks: &[DiskRead]) -> bool {
        let seals = match &mut self.state.scrub.step {
            ScrubStep::Reading(token, seals) if *token == read => std::mem::take(seals),
            _ => return false,
        };
        let mut contents = vec![];
        for (seal, DiskRead { at, bytes }) in seals.into_iter().zip(chunks) {
            match bytes {
                _ if !self.state.scrub.seals.contains_key(&at.segment) => {}
                Ok(bytes) => contents.push((at.segment, seal, bytes.clone(), !self.state.ledger.has(at.segment))),
                Err(DiskFault::Missing) => contents.push((at.segment, seal, Bytes::new(), false)),
                Err(fault) => self.on_unreadable(cx, at.segment, *fault),
            }
        }
        self.state.scrub.step = ScrubStep::Checking(cx.work(CheckSegments(contents)));
        true
    }

    /// A copy from the others does no harm if the error passes after all.
    fn on_unreadable(&mut self, cx: &mut Context, id: u64, fault: DiskFault) {
        let scrub = &mut self.state.scrub;
        scrub.due_us = scrub.due_us.max(cx.mono_us() + REVIEW_US);
        scrub.suspects.entry(id).or_insert(cx.mono_us());
        if scrub.is_lost(cx, id, fault) {
            scrub.suspects.remove(&id);
        } else if fault == DiskFault::Device && cx.since(*scrub.failing.entry(id).or_insert(cx.mono_us())) > LASTING_US
        {
            self.state.on_damaged(cx, id, "cannot be read");
        }
    }

    pub fn on_scrubbed(&mut self, cx: &mut Context, job: JobId, verdicts: Vec<CheckedSegment>) {
        if !matches!(self.state.scrub.step, ScrubStep::Checking(own) if own == job) {
            return;
        }
        self.state.scrub.step = ScrubStep::Idle;
        for CheckedSegment { id, is_intact, ledger } in verdicts {
            if self.state.scrub.seals.contains_key(&id) {
                self.state.ledger.absorb(ledger);
            }
            let scrub = &mut self.state.scrub;
            scrub.skipped.remove(&id);
            scrub.unaudited.remove(&id);
            scrub.suspects.remove(&id);
            scrub.failing.remove(&id);
            if !is_intact {
                self.state.on_damaged(cx, id, "is damaged");
            }
        }
    }

    /// Takes the files that the folder had at a time when no segment after `newest` had a record.
    pub(super) fn on_listed(&mut self, cx: &mut Context, newest: u64, files: &[u64]) {
        let known = self.state.scrub.seals.range(..=newest).map(|(&id, _)| id);
        for id in Vec::from_iter(known.filter(|id| files.binary_search(id).is_err())) {
            self.state.on_damaged(cx, id, "is gone");
        }
    }

    /// Whether it is known to have all that it has synced of the latest checkpoint's blobs, and to know its gaps.
    pub fn is_scrubbed(&self) -> bool {
        let scrub = &self.state.scrub;
        scrub.skipped.is_empty() && scrub.vanished.is_empty() && scrub.wanted_floor <= self.synced.floor
    }

    pub fn begin_audit(&mut self) {
        let scrub = &mut self.state.scrub;
        scrub.unaudited = scrub.seals.keys().copied().filter(|id| !scrub.damaged.contains(id)).collect();
        scrub.due_us = 0;
    }

    /// Whether its gaps tell all the damage from before the last audit began.
    pub fn is_audited(&self) -> bool {
        self.state.scrub.unaudited.is_empty() && self.state.scrub.vanished.is_empty()
    }

    /// Whether the leader's word on this node may be from before it heard of some damage.
    pub fn has_fresh_damage(&self, cx: &Context) -> bool {
        self.state.scrub.damaged_us.is_some_and(|then_us| !cx.is_past(then_us, BEHIND))
    }

    /// A gap up to this wave may be of what the disk once had. Later ones are only of fragments that never came.
    pub fn doubted_through(&self) -> Wave {
        self.state.scrub.doubted_through
    }
}

impl Stored {
    /// A record that was under way when its segment was given up goes with it.
    pub(super) fn on_grown(&mut self, cx: &mut Context, id: u64) {
        if self.scrub.damaged.remove(&id) {
            self.on_damaged(cx, id, "is damaged, and has taken another record");
        }
    }

    fn on_damaged(&mut self, cx: &mut Context, id: u64, how: &str) {
        self.scrub.skipped.remove(&id);
        self.scrub.unaudited.remove(&id);
        if let Some(&seal) = self.scrub.seals.get(&id).filter(|_| self.scrub.damaged.insert(id)) {
            self.on_rotted(cx, id, seal, how);
        }
    }

    fn on_rotted(&mut self, cx: &mut Context, id: u64, seal: Seal, how: &str) {
        cx.warn("history_rotted", format!("segment {id} {how}"));
        self.scrub.damaged_us = Some(cx.mono_us());
        self.give_up(id, seal);
    }

    /// A blob is repaired with the block that names it. That may just have overtaken it, or come at any time until a
    /// later checkpoint.
    fn give_up_namers(&mut self, id: u64, last_wave: Wave) {
        let (first, past) = (self.index.latest_before(id).unwrap_or(id), self.scrub.past(id, last_wave));
        self.index.give_up_with_namers(id, first..=past.map_or(u64::MAX, |(past, _)| past));
        self.index.recount();
    }

    /// Before version 5, a node forgot which blocks had named the blobs of a segment that it had replaced.
    pub(super) fn give_up_forgotten_namers(&mut self) {
        for (id, last_wave) in self.replaced.clone() {
            if self.index.given_up_for(id).next().is_none() {
                self.give_up_namers(id, last_wave);
                self.scrub.doubted_through = self.newest_wave();
            }
        }
    }

    fn give_up(&mut self, id: u64, seal: Seal) {
        self.give_up_namers(id, seal.last_wave);
        if seal.last_wave > self.checkpoint {
            self.inventory.forget_blobs();
            self.ledger.forget_blobs();
        }
        let newest = self.newest_wave();
        self.scrub.doubted_through = newest;
        if seal.last_wave > self.floor {
            self.scrub.wanted_floor = newest + 1;
        }
    }
}
