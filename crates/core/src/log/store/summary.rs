//! Lets a node start without reading its old segments.
//!
//! The first record of each segment carries a *summary* of the one before: its part of the indexes, and its seal. A
//! start reads those records, and in full only the segments that an election may need. The rest are then scrubbed.

use super::Stored;
use super::budget::Shortage;
use crate::context::DiskRange;
use crate::log::anchor::Seal;
use crate::log::index::{Segment, Tombstone};
use crate::protocol::blob::Key;
use crate::protocol::cuts::CutId;
use crate::store::blob_index::BlobsOfSegment;
use crate::store::record::{self, Record, ScannedRecord, Secret};
use crate::types::{StartError, Version, Wave};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Serialize, Deserialize)]
struct Summary {
    id: u64,
    seal: Seal,
    blocks: Segment,
    blobs: BlobsOfSegment,
    /// The blobs that the node had missed by then, by the wave that names them.
    missing: BTreeMap<Wave, Vec<Key>>,
    /// It is stored apart, from version 6 on.
    #[serde(skip)]
    recut: BTreeSet<Wave>,
}

fn first_record<E>(
    (segment, file_len): (u64, u64),
    read: &mut impl FnMut(DiskRange) -> Result<Bytes, E>,
) -> Result<Option<(Record, Option<Secret>, Version)>, E> {
    let start = |len: usize| DiskRange { segment, offset: 0, len: file_len.min(len as u64) };
    let Some(len) = record::framed_len(&read(start(record::HEADER_BYTES))?) else { return Ok(None) };
    let bytes = read(start(len))?;
    let Some(Ok(ScannedRecord::Record(_, record))) = record::scan(&bytes, None).next() else { return Ok(None) };
    Ok(Some((record, record::secret_of(&bytes), Version(record::version_of(&bytes)))))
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
            let Some((first, secret, format)) = first_record(file, &mut read)? else { continue };
            if let Ok((mut summary, rest)) = postcard::take_from_bytes::<Summary>(&first.summary) {
                // Format 2 has none of these, and all but the first came with format 5.
                let (replaced, rest) = postcard::take_from_bytes::<BTreeMap<u64, Wave>>(rest).unwrap_or_default();
                let (cuts, rest) = postcard::take_from_bytes::<Vec<CutId>>(rest).unwrap_or_default();
                let (tombstones, rest) = postcard::take_from_bytes::<Vec<(u64, Tombstone)>>(rest).unwrap_or_default();
                let shortage = match format < Version::SIX {
                    true => postcard::from_bytes::<Shortage>(rest).ok(),
                    false => {
                        let shortage;
                        (shortage, summary.blocks.ties, summary.recut) = postcard::from_bytes(rest).unwrap_or_default();
                        shortage
                    }
                };
                self.scrub.shortages.extend(shortage.map(|it| (summary.id, it)));
                for (segment, tombstone) in tombstones {
                    if files.binary_search_by_key(&segment, |&(id, _)| id).is_ok() {
                        self.index.add_tombstone(segment, tombstone);
                    }
                }
                summary.blocks.cuts().zip(cuts).for_each(|(own, cut)| *own = cut);
                summaries.insert(summary.id, summary);
                self.replaced.extend(replaced);
            }
            self.scrub.on_begun(id, first.checkpoint);
            let standing = Record { fragments: vec![], blob_fragments: vec![], summary: Bytes::new(), ..first };
            firsts.insert(id, (standing, secret));
        }
        let checkpoint = firsts.values().map(|(first, _)| first.checkpoint).max().unwrap_or(0);
        // After damage, no summary tells what is missing.
        let mut is_intact = true;
        for &(segment, len) in files {
            let summary = summaries.remove(&segment);
            let is_old = |it: &Summary| {
                it.seal.last_wave <= checkpoint && it.seal.end <= len && !self.anchors.dispute(segment, it.seal)
            };
            let may_skip = is_intact && !self.anchors.end_in(segment);
            match (firsts.remove(&segment).filter(|_| may_skip && summary.as_ref().is_some_and(is_old)), summary) {
                (Some((first, secret)), Some(Summary { seal, blocks, blobs, missing, recut, .. })) => {
                    self.secret = secret;
                    self.take_standing(&first);
                    self.index.add_segment(segment, len, blocks);
                    self.blob_index.add_segment(blobs);
                    self.anchors.on_sealed(segment, seal);
                    self.scrub.on_skipped(segment, seal);
                    (self.inventory.missing, self.inventory.recut) = (missing, recut);
                }
                (_, summary) => {
                    self.load(segment, read(DiskRange { segment, offset: 0, len })?)?;
                    let reaches = |it: &Summary| self.anchors.seal(segment).is_some_and(|seal| seal.end >= it.seal.end);
                    is_intact &= self.damage_through == 0 && summary.as_ref().is_none_or(reaches);
                    // Its end is gone, and the blobs there may be named by any later block.
                    self.scrub.vanished.extend(summary.as_ref().filter(|it| !reaches(it)).map(|it| (segment, it.seal)));
                    // The blobs that its first blocks name may lie in a segment that was not read.
                    if let Some(summary) = summary.filter(|_| is_intact) {
                        (self.inventory.missing, self.inventory.recut) = (summary.missing, summary.recut);
                    }
                }
            }
        }
        summaries.retain(|id, _| !self.replaced.contains_key(id));
        self.scrub.vanished.extend(summaries.into_iter().map(|(id, summary)| (id, summary.seal)));
        self.segment = files.last().map_or(0, |(last, _)| last + 1);
        Ok(())
    }

    /// Of the newest segment with a record, for the first record of the next. The replaced segments, the cuts, the
    /// tombstones, any shortage, the ties and the waves that were cut again follow it.
    pub(super) fn summary(&self, version: Version) -> Bytes {
        let summary = |id| {
            let (blocks, blobs) = (self.index.segment(id)?.clone(), self.blob_index.segment(id));
            let missing = self.inventory.missing.clone();
            Some(Summary { id, seal: self.anchors.seal(id)?, blocks, blobs, missing, recut: BTreeSet::new() })
        };
        let Some(mut summary) = self.index.newest_segment().and_then(summary) else { return Bytes::new() };
        let cuts = Vec::from_iter(summary.blocks.cuts().map(|cut| *cut));
        let ties = summary.blocks.ties.take();
        let bytes = crate::types::encode(&(summary, &self.replaced));
        let tombstones = self.index.lasting_tombstones();
        if version >= Version::SIX {
            return crate::types::encode_onto(&(cuts, tombstones, self.shortage, ties, &self.inventory.recut), bytes)
                .into();
        }
        let has_more =
            self.shortage.is_some() || !tombstones.is_empty() || cuts.iter().any(|&cut| cut != CutId::default());
        if version < Version::FIVE || !has_more {
            return bytes.into();
        }
        let bytes = crate::types::encode_onto(&(cuts, tombstones), bytes);
        self.shortage.iter().fold(bytes, |bytes, it| crate::types::encode_onto(it, bytes)).into()
    }
}
