//! Frees the room of checkpoints that were given up. Their blobs lie after the floor, among blocks that must stay.
//!
//! A *sweep* writes a segment again with those blobs emptied, takes it out of both anchors, and only then deletes it.
//! The empty blobs stay, since blocks may name them, and a repair or an export must find all that a block names.

use super::{Store, Stored};
use crate::context::job::{JobId, Task};
use crate::context::{Context, DiskOp, DiskRange, DiskRead, Output};
use crate::log::anchor::Seal;
use crate::protocol::blob::BlobFragment;
use crate::protocol::fragment::Fragment;
use crate::protocol::view::GivenUp;
use crate::store::record;
use crate::types::timeout::REVIEW_US;
use crate::types::{Micros, Progress, Wave};
use bytes::Bytes;

/// A segment is worth writing again if that frees this part of it.
const FREED_PART_MIN: u64 = 4;

type SweptFragments = (Vec<Fragment>, Vec<BlobFragment>);

#[derive(Default)]
pub(super) struct Sweep {
    step: SweepStep,
    pub segment: u64,
    due_us: Micros,
    given_up: GivenUp,
}

#[derive(Default)]
enum SweepStep {
    #[default]
    Idle,
    Reading(u64, Seal, GivenUp),
    Sifting(JobId),
    Ready(SweptFragments),
    Copying,
    /// Waits for a record whose anchors do not name the segment.
    Leaving,
}

/// A job: gives what is to stay of a segment, if that is as it was sealed.
pub struct Sift(Bytes, Seal, GivenUp);

impl Task for Sift {
    type Outcome = Option<SweptFragments>;

    fn run(self, _: &Progress, work_ns: &mut u64) -> Self::Outcome {
        let Self(bytes, seal, given_up) = self;
        *work_ns += bytes.len() as u64;
        let (records, is_whole) = record::intact(&bytes, seal.end, None);
        let (mut fragments, mut blob_fragments) = SweptFragments::default();
        for record in records {
            fragments.extend(record.fragments);
            let sift = |it: BlobFragment| if given_up.has(it.key) { it.emptied() } else { it };
            blob_fragments.extend(record.blob_fragments.into_iter().map(sift));
        }
        (is_whole && seal.is_of(&bytes)).then_some((fragments, blob_fragments))
    }
}

impl Sweep {
    pub fn is_ready(&self) -> bool {
        matches!(self.step, SweepStep::Ready(_))
    }

    pub fn awaits_anchors(&self) -> bool {
        matches!(self.step, SweepStep::Leaving)
    }

    pub fn start_copy(&mut self) -> SweptFragments {
        let SweepStep::Ready(contents) = std::mem::replace(&mut self.step, SweepStep::Copying) else { unreachable!() };
        contents
    }

    /// The segment has not been touched, unless its copy is synced.
    pub fn on_failed(&mut self) {
        if matches!(self.step, SweepStep::Ready(_) | SweepStep::Copying) {
            self.step = SweepStep::Idle;
        }
    }
}

impl Store {
    /// Each with what that would free. A disk with ample room waits for the floor.
    fn worth_sweeping(&self, given_up: GivenUp) -> Vec<(u64, u64)> {
        let Stored { index, blob_index, scrub, .. } = &self.state;
        if !self.budget.wants_renewal {
            return vec![];
        }
        let is_worthwhile = |&(id, freed): &(u64, u64)| {
            scrub.is_trusted(id)
                && index.segment(id).is_some_and(|it| !it.has_damage() && freed >= it.bytes / FREED_PART_MIN)
        };
        blob_index.bytes_by_segment(given_up).into_iter().filter(is_worthwhile).collect()
    }

    /// What sweeps would free if no checkpoint after the latest were ever saved.
    pub(super) fn unsaved_bytes(&self) -> u64 {
        self.freed_by_sweeps(GivenUp { after: self.checkpoint(), before: Wave::MAX })
    }

    fn freed_by_sweeps(&self, given_up: GivenUp) -> u64 {
        self.worth_sweeping(given_up).iter().map(|(_, freed)| freed).sum()
    }

    /// Gives what is yet to be freed.
    pub(super) fn sweep(&mut self, cx: &mut Context, given_up: GivenUp) -> u64 {
        self.sweep.given_up = given_up;
        self.sweep_next(cx);
        self.freed_by_sweeps(given_up)
    }

    fn sweep_next(&mut self, cx: &mut Context) {
        if !matches!(self.sweep.step, SweepStep::Idle) || cx.mono_us() < self.sweep.due_us {
            return;
        }
        let given_up = self.sweep.given_up;
        let sealed = |(id, freed): (u64, u64)| Some((id, freed, self.state.scrub.seal(id)?));
        let mut segments = self.worth_sweeping(given_up);
        // The newest is ended first.
        let newest = segments.pop_if(|(id, _)| Some(*id) == self.state.index.newest_segment());
        self.owes_summary |= newest.is_some_and(|(id, _)| id == self.state.segment);
        let segments = segments.into_iter().filter_map(sealed);
        let best = segments.min_by_key(|&(_, freed, seal)| seal.end.saturating_sub(freed));
        if let Some((segment, _, seal)) = best.filter(|it| self.has_last_room_for(it.2.end.saturating_sub(it.1))) {
            let (token, ranges) = (cx.token(), vec![DiskRange { segment, offset: 0, len: seal.end }]);
            (self.sweep.step, self.sweep.segment) = (SweepStep::Reading(token, seal, given_up), segment);
            cx.output(Output::Disk(DiskOp::Read { token, ranges }));
        }
    }

    /// Returns whether the read was the sweep's.
    pub(super) fn on_sweep_read(&mut self, cx: &mut Context, read: u64, chunks: &[DiskRead]) -> bool {
        let SweepStep::Reading(token, seal, given_up) = self.sweep.step else { return false };
        if token == read {
            let bytes = chunks.first().and_then(|chunk| chunk.bytes.clone().ok()).unwrap_or_default();
            self.sweep.step = SweepStep::Sifting(cx.work(Sift(bytes, seal, given_up)));
        }
        token == read
    }

    pub fn on_sifted(&mut self, cx: &mut Context, job: JobId, contents: Option<SweptFragments>) {
        let Sweep { step, segment, due_us, .. } = &mut self.sweep;
        if !matches!(step, SweepStep::Sifting(own) if *own == job) {
            return;
        }
        if contents.is_none() {
            *due_us = cx.mono_us() + REVIEW_US;
            self.state.scrub.suspect(cx, *segment);
        }
        let is_sound = self.state.index.segment(*segment).is_some_and(|it| !it.has_damage());
        *step = contents.filter(|_| is_sound).map_or(SweepStep::Idle, SweepStep::Ready);
    }

    /// Call it after each record that is synced.
    pub(super) fn advance_sweep(&mut self, cx: &mut Context) {
        let segment = self.sweep.segment;
        match self.sweep.step {
            SweepStep::Copying => {
                self.state.anchors.release(segment);
                self.state.replaced.extend(self.state.scrub.seal(segment).map(|seal| (segment, seal.last_wave)));
                self.sweep.step = SweepStep::Leaving;
            }
            SweepStep::Leaving => {
                cx.debug("segment_swept", String::new());
                self.delete(cx, segment);
                self.sweep.step = SweepStep::Idle;
                self.sweep_next(cx);
            }
            _ => {}
        }
    }
}
