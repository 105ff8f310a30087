//! Lets a node start without reading its old segments, and checks those afterwards.
//!
//! The first record of each segment carries a *summary* of the one before: its part of the indexes, and its seal. A
//! start reads those records, and in full only the segments that an election may need. The rest are then *scrubbed*.

use super::{Store, Stored};
use crate::context::job::{JobId, Task};
use crate::context::{Context, DiskOp, DiskRange, Output};
use crate::log::anchor::Seal;
use crate::log::index::Segment;
use crate::protocol::blob::Key;
use crate::store::blob_index::BlobsOfSegment;
use crate::store::record::{self, Found, Record};
use crate::types::{Progress, StartError, Wave};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// What is scrubbed on one tick at most, unless a segment has more.
const SCRUBBED_BYTES_MAX: u64 = 16 << 20;

#[derive(Serialize, Deserialize)]
struct Summary {
    id: u64,
    seal: Seal,
    blocks: Segment,
    blobs: BlobsOfSegment,
    /// The blobs that the node had missed by then, by the wave that names them.
    missing: BTreeMap<Wave, Vec<Key>>,
}

#[derive(Default)]
pub struct Scrub {
    unchecked: BTreeMap<u64, Seal>,
    /// The checkpoint that was known as each of the segments at the start began.
    checkpoints: BTreeMap<u64, Wave>,
    step: Step,
    /// A checkpoint with this floor needs nothing that has rotted.
    pub wanted_floor: Wave,
}

#[derive(Default)]
enum Step {
    #[default]
    Idle,
    Reading(u64, Vec<u64>),
    Checking(JobId),
}

/// A job: gives each segment with whether it is as it was sealed.
pub struct CheckSegments(Vec<(u64, Seal, Bytes)>);

impl Task for CheckSegments {
    type Outcome = Vec<(u64, bool)>;

    fn run(self, _: &Progress, work_ns: &mut u64) -> Self::Outcome {
        *work_ns += self.0.iter().map(|(.., bytes)| bytes.len() as u64 / 4).sum::<u64>();
        self.0.into_iter().map(|(id, seal, bytes)| (id, seal.is_of(&bytes))).collect()
    }
}

fn first_record<E>(
    (segment, file_len): (u64, u64),
    read: &mut impl FnMut(DiskRange) -> Result<Bytes, E>,
) -> Result<Option<Record>, E> {
    let start = |len: usize| DiskRange { segment, offset: 0, len: file_len.min(len as u64) };
    let Some(len) = record::framed_len(&read(start(record::HEADER_BYTES))?) else { return Ok(None) };
    let first = record::scan(&read(start(len))?).next();
    Ok(if let Some(Ok(Found::Record(_, record))) = first { Some(record) } else { None })
}

impl Stored {
    /// Takes each segment with the size of its file, in rising order. What `read` gives must be synced.
    pub fn load_all<E: From<StartError>>(
        &mut self,
        files: &[(u64, u64)],
        mut read: impl FnMut(DiskRange) -> Result<Bytes, E>,
    ) -> Result<(), E> {
        let (mut firsts, mut summaries) = (BTreeMap::new(), BTreeMap::new());
        for &file @ (id, _) in files {
            let Some(first) = first_record(file, &mut read)? else { continue };
            summaries.extend(postcard::from_bytes(&first.summary).ok().map(|summary: Summary| (summary.id, summary)));
            self.scrub.checkpoints.insert(id, first.checkpoint);
            firsts.insert(id, Record { fragments: vec![], blob_fragments: vec![], summary: Bytes::new(), ..first });
        }
        let checkpoint = self.scrub.checkpoints.values().copied().max().unwrap_or(0);
        // After damage, no summary tells what is missing.
        let mut is_intact = true;
        for &(segment, len) in files {
            let summary = summaries.remove(&segment);
            let is_old = |it: &Summary| {
                it.seal.last_wave <= checkpoint && it.seal.end <= len && !self.anchors.dispute(segment, it.seal)
            };
            let may_skip = is_intact && !self.anchors.newest_claimed().contains(&Some(segment));
            match (firsts.remove(&segment).filter(|_| may_skip && summary.as_ref().is_some_and(is_old)), summary) {
                (Some(first), Some(Summary { seal, blocks, blobs, missing, .. })) => {
                    self.take_standing(&first);
                    self.index.add_segment(segment, len, blocks);
                    self.blob_index.add_segment(blobs);
                    self.anchors.on_sealed(segment, seal);
                    self.scrub.unchecked.insert(segment, seal);
                    self.inventory.missing = missing;
                }
                (_, summary) => {
                    self.load(segment, read(DiskRange { segment, offset: 0, len })?)?;
                    let reaches = |it: &Summary| self.anchors.seal(segment).is_some_and(|seal| seal.end >= it.seal.end);
                    is_intact &= self.damage_through == 0 && summary.as_ref().is_none_or(reaches);
                    // The blobs that its first blocks name may lie in a segment that was not read.
                    if let Some(summary) = summary.filter(|_| is_intact) {
                        self.inventory.missing = summary.missing;
                    }
                }
            }
        }
        self.segment = files.last().map_or(0, |(last, _)| last + 1);
        Ok(())
    }

    /// Of the newest segment with a record, for the first record of the next.
    pub(super) fn summary(&self) -> Bytes {
        let summary = |id| {
            let (blocks, blobs) = (self.index.segment(id)?.clone(), self.blob_index.segment(id));
            Some(Summary { id, seal: self.anchors.seal(id)?, blocks, blobs, missing: self.inventory.missing.clone() })
        };
        self.index.newest_segment().and_then(summary).map_or_else(Bytes::new, |it| crate::types::encode(&it).into())
    }
}

impl Store {
    /// Reads some more of the segments that the start has skipped, the newest first. Those who fetch blobs go before it.
    pub fn scrub(&mut self, cx: &mut Context) {
        let Stored { scrub, index, blob_index, .. } = &mut self.state;
        scrub.unchecked.retain(|&id, _| index.segment(id).is_some());
        if scrub.unchecked.is_empty() || !matches!(scrub.step, Step::Idle) || blob_index.take_was_read() {
            return;
        }
        let (token, mut bytes) = (cx.token(), 0);
        let ranges =
            scrub.unchecked.iter().rev().map(|(&segment, seal)| DiskRange { segment, offset: 0, len: seal.end });
        let fits = |range: &DiskRange| {
            bytes += range.len;
            bytes == range.len || bytes <= SCRUBBED_BYTES_MAX
        };
        let ranges: Vec<DiskRange> = ranges.take_while(fits).collect();
        scrub.step = Step::Reading(token, ranges.iter().map(|range| range.segment).collect());
        cx.output(Output::Disk(DiskOp::Read { token, ranges }));
    }

    pub(super) fn on_scrub_read(&mut self, cx: &mut Context, read: u64, contents: &[Bytes]) {
        let Scrub { step, unchecked, .. } = &mut self.state.scrub;
        if let Step::Reading(token, ids) = step
            && *token == read
        {
            let sealed = |(&id, bytes): (&u64, &Bytes)| Some((id, *unchecked.get(&id)?, bytes.clone()));
            *step = Step::Checking(cx.work(CheckSegments(ids.iter().zip(contents).filter_map(sealed).collect())));
        }
    }

    /// What has rotted becomes a gap, which the leader fills.
    pub fn on_scrubbed(&mut self, cx: &mut Context, job: JobId, verdicts: Vec<(u64, bool)>) {
        let Stored { scrub, index, checkpoint, floor, .. } = &mut self.state;
        if !matches!(scrub.step, Step::Checking(own) if own == job) {
            return;
        }
        scrub.step = Step::Idle;
        for (id, is_intact) in verdicts {
            let is_rotten = |_: &Seal| !is_intact && index.segment(id).is_some();
            let Some(seal) = scrub.unchecked.remove(&id).filter(is_rotten) else { continue };
            cx.warn("history_rotted", format!("segment {id} is damaged"));
            // A blob is repaired with the block that names it. That may just have overtaken it, or come at any time
            // until a later checkpoint.
            let past = scrub.checkpoints.range(id + 1..).find(|(_, checkpoint)| **checkpoint >= seal.last_wave);
            index.mark_segments_damaged(id.saturating_sub(1)..=past.map_or(id, |(&past, _)| past));
            if seal.last_wave >= *floor {
                scrub.wanted_floor = *checkpoint + 1;
            }
        }
    }

    /// Whether it is known to have all that it has synced of the latest checkpoint's blobs, and to know its gaps.
    pub fn is_scrubbed(&self) -> bool {
        self.state.scrub.unchecked.is_empty() && self.state.scrub.wanted_floor <= self.synced.floor
    }
}
