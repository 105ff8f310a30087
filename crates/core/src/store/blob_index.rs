//! The fragments on a node's disk. They share the records, and so the syncs, of its fragments of the log.

use super::record::{self, Record, Secret};
use crate::context::bus::Route;
use crate::context::{Context, DiskOp, DiskRange, Output};
use crate::net::Cargo;
use crate::protocol::blob::{BlobFragment, BlobMessage, Kept, Key};
use crate::protocol::erasure::Code;
use crate::protocol::message::Message;
use crate::protocol::view::GivenUp;
use crate::types::{Invariant, NodeId, Wave, holds};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;

/// Neighbouring records share an entry up to this size, which keeps the index small.
const EXTENT_BYTES: u64 = 256 << 10;
/// Waves this close together share a span.
const NEAR_WAVES: Wave = 8;
const READS_MAX: usize = 256;

#[derive(Default)]
pub struct BlobIndex {
    queue: Vec<BlobFragment>,
    /// For the fragments in the queue, and for those that are being written.
    queued: Vec<OwedKept>,
    appending: Vec<OwedKept>,
    /// Blobs of batches are too many to list.
    extents: Vec<BlobExtent>,
    /// A checkpoint may have gigabytes under one wave, so the blobs of states are listed one by one.
    states: BTreeMap<(Key, DiskRange), BlobLabel>,
    /// What those take, by checkpoint and segment.
    state_bytes: BTreeMap<(Wave, u64), u64>,
    reads: BTreeMap<u64, BlobRead>,
    was_read: bool,
}

/// What it takes to serve a fragment without reading its record.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct BlobLabel {
    code: Code,
    index: Option<u16>,
    checksum: u32,
}

/// The ranges are those of the listed fragments, and then some extents.
struct BlobRead {
    asker: NodeId,
    keys: Vec<Key>,
    listed: Vec<(Key, BlobLabel)>,
}

/// One segment's part of the index. It is stored.
#[derive(Serialize, Deserialize)]
pub struct BlobsOfSegment(Vec<BlobExtent>, Vec<((Key, DiskRange), BlobLabel)>);

#[derive(Clone, Serialize, Deserialize)]
struct BlobExtent {
    at: DiskRange,
    /// They cover each fragment's `until`. New batches and refills lie side by side but are far apart in
    /// waves, so with one span a fetch would read most of the disk.
    spans: Vec<(Wave, Wave)>,
}

impl BlobExtent {
    fn cover(&mut self, until: Wave) {
        let is_near = |(first, last): &&mut (Wave, Wave)| until.clamp(*first, *last).abs_diff(until) <= NEAR_WAVES;
        match self.spans.iter_mut().rfind(is_near) {
            Some((first, last)) => (*first, *last) = (until.min(*first), until.max(*last)),
            None => self.spans.push((until, until)),
        }
    }
}

/// An acknowledgement.
struct OwedKept {
    to: NodeId,
    key: Key,
    code: Code,
    index: Option<u16>,
    lane: usize,
}

impl BlobIndex {
    pub fn is_idle(&self) -> bool {
        self.queue.is_empty()
    }

    pub fn accept(&mut self, to: NodeId, blob_fragment: BlobFragment, lane: usize) {
        let BlobFragment { key, code, index, .. } = blob_fragment;
        self.queued.push(OwedKept { to, key, code, index, lane });
        self.queue.push(blob_fragment);
    }

    /// Nobody waits to hear of these.
    pub fn accept_old(&mut self, blob_fragments: Vec<BlobFragment>) {
        self.queue.extend(blob_fragments);
    }

    pub fn drop_queue(&mut self) {
        (self.queue, self.queued) = (vec![], vec![]);
    }

    pub fn start_append(&mut self) -> Vec<BlobFragment> {
        self.appending = take(&mut self.queued);
        take(&mut self.queue)
    }

    pub fn queued_state_bytes(&self) -> usize {
        self.queue.iter().filter(|it| it.key.is_of_state()).map(|it| it.bytes.len()).sum()
    }

    /// Leaves those of batches in the queue.
    pub fn start_append_of_states(&mut self) -> Vec<BlobFragment> {
        self.appending = self.queued.extract_if(.., |owed| owed.key.is_of_state()).collect();
        self.queue.extract_if(.., |it| it.key.is_of_state()).collect()
    }

    pub fn on_failed(&mut self) {
        self.appending.clear();
    }

    pub fn on_synced(&mut self, cx: &mut Context) {
        for OwedKept { to, key, code, index, lane } in take(&mut self.appending) {
            let kept = BlobMessage::Kept(Kept { key, code, index, incarnation: cx.incarnation });
            let route = if cx.spares_live_path() { Route::Haul(Cargo::Receipts(lane)) } else { Route::FanIn(lane) };
            cx.bus.send_by(route, to, Message::Blob(kept));
        }
    }

    /// Indexes a record, and returns the last wave that may rest on it.
    pub fn note(&mut self, at: DiskRange, record: &Record) -> Wave {
        for (&BlobFragment { key, code, index, ref bytes }, before_end) in record.blob_fragments_from_end() {
            if key.is_of_state() {
                let at = DiskRange { offset: at.offset + at.len - before_end, len: bytes.len() as u64, ..at };
                self.note_state(key, at, BlobLabel { code, index, checksum: crc32c::crc32c(bytes) });
            }
        }
        self.note_batches(at, record.blob_fragments.iter().map(|it| it.key).filter(|key| !key.is_of_state()));
        record.blob_fragments.iter().map(|it| it.key.until).max().unwrap_or(0)
    }

    fn note_state(&mut self, key: Key, at: DiskRange, label: BlobLabel) {
        if self.states.insert((key, at), label).is_none() && at.len > 0 {
            *self.state_bytes.entry((key.checkpoint(), at.segment)).or_default() += at.len;
        }
    }

    fn note_batches(&mut self, at: DiskRange, keys: impl Iterator<Item = Key>) {
        keys.for_each(|key| self.extent_for(at).cover(key.until));
    }

    /// For the newest record.
    fn extent_for(&mut self, at: DiskRange) -> &mut BlobExtent {
        let len_from = |start: DiskRange| at.offset + at.len - start.offset;
        match self.extents.last_mut() {
            Some(BlobExtent { at: last, .. })
                if last.segment == at.segment && len_from(*last) <= EXTENT_BYTES.max(last.len) =>
            {
                last.len = len_from(*last)
            }
            _ => self.extents.push(BlobExtent { at, spans: vec![] }),
        }
        self.extents.last_mut().expect("it was found or pushed")
    }

    pub fn segment(&self, id: u64) -> BlobsOfSegment {
        let extents = self.extents.iter().filter(|extent| extent.at.segment == id).cloned().collect();
        BlobsOfSegment(
            extents,
            self.states.iter().filter(|((_, at), _)| at.segment == id).map(|(&at, &label)| (at, label)).collect(),
        )
    }

    /// For one that is newer than all that it has.
    pub fn add_segment(&mut self, BlobsOfSegment(extents, states): BlobsOfSegment) {
        self.extents.extend(extents);
        states.into_iter().for_each(|((key, at), label)| self.note_state(key, at, label));
    }

    /// Where the fragments of states are that are no whole copies, each with its `k`.
    pub fn coded_states(&self) -> impl Iterator<Item = (DiskRange, usize)> {
        self.states.iter().filter(|(_, label)| label.index.is_some()).map(|(&(_, at), label)| (at, label.code.k.into()))
    }

    /// What the blobs of these checkpoints take, in each segment where they take any room.
    pub fn bytes_by_segment(&self, given_up: GivenUp) -> BTreeMap<u64, u64> {
        let later = self.state_bytes.range((given_up.after + 1, 0)..);
        let mut bytes = BTreeMap::new();
        for (&(_, segment), len) in later.take_while(|((checkpoint, _), _)| *checkpoint < given_up.before) {
            *bytes.entry(segment).or_default() += len;
        }
        bytes
    }

    /// Whether anyone has fetched a blob since the last call.
    pub fn take_was_read(&mut self) -> bool {
        take(&mut self.was_read)
    }

    pub fn forget(&mut self, segment: u64) {
        self.extents.retain(|extent| extent.at.segment != segment);
        self.states.retain(|(_, at), _| at.segment != segment);
        self.state_bytes.retain(|&(_, id), _| id != segment);
    }

    fn ranges_for(&self, keys: &[Key]) -> Vec<DiskRange> {
        let waves: BTreeSet<Wave> = keys.iter().filter(|key| !key.is_of_state()).map(|key| key.until).collect();
        let is_wanted = |&(first, last): &(Wave, Wave)| waves.range(first..=last).next().is_some();
        let extents = self.extents.iter().filter(|extent| !waves.is_empty() && extent.spans.iter().any(is_wanted));
        extents.map(|extent| extent.at).collect()
    }

    pub fn on_fetch(&mut self, cx: &mut Context, asker: NodeId, keys: Vec<Key>) {
        let of = |&key: &Key| self.states.range((key, DiskRange::default())..).take_while(move |it| it.0.0 == key);
        let (mut ranges, listed): (Vec<_>, _) =
            keys.iter().flat_map(of).map(|(&(key, at), &it)| (at, (key, it))).unzip();
        ranges.extend(self.ranges_for(&keys));
        let token = cx.token();
        if ranges.is_empty() {
            cx.send(asker, Message::Blob(BlobMessage::Fetched { keys, blob_fragments: vec![] }));
        } else if self.reads.len() < READS_MAX {
            self.reads.insert(token, BlobRead { asker, keys, listed });
            self.was_read = true;
            cx.output(Output::Disk(DiskOp::Read { token, ranges }));
        }
    }

    /// Without contents there is no answer. Gives the segments that it found damaged.
    pub fn on_read(
        &mut self,
        cx: &mut Context,
        token: u64,
        contents: Option<Vec<(DiskRange, Bytes)>>,
        secret: Option<Secret>,
    ) -> Vec<u64> {
        let Some((BlobRead { asker, mut keys, listed }, contents)) = self.reads.remove(&token).zip(contents) else {
            return vec![];
        };
        keys.sort_unstable();
        let (mut listed, mut blob_fragments, mut damaged) = (listed.into_iter(), vec![], vec![]);
        for (at, bytes) in contents {
            let is_whole = match listed.next() {
                Some((key, BlobLabel { code, index, checksum })) => {
                    let is_whole = crc32c::crc32c(&bytes) == checksum;
                    blob_fragments.extend(is_whole.then_some(BlobFragment { key, code, index, bytes }));
                    is_whole
                }
                None => {
                    let (records, is_whole) = record::intact(&bytes, at.len, secret);
                    let all = records.into_iter().flat_map(|record| record.blob_fragments);
                    blob_fragments
                        .extend(all.filter(|it| !it.key.is_of_state() && keys.binary_search(&it.key).is_ok()));
                    is_whole
                }
            };
            damaged.extend((!is_whole).then_some(at.segment));
        }
        cx.repair.spend(blob_fragments.iter().map(|it| it.bytes.len()).sum());
        cx.send(asker, Message::Blob(BlobMessage::Fetched { keys, blob_fragments }));
        damaged
    }

    pub fn invariant(&self) -> Invariant {
        // No acknowledgement waits for a fragment that will not be written.
        holds!(self.queued.iter().all(|owed| self.queue.iter().any(|fragment| fragment.key == owed.key)));
        holds!(self.extents.is_sorted_by_key(|extent| (extent.at.segment, extent.at.offset)));
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fetch_reads_only_the_record_with_its_blob_fragment_although_old_and_new_ones_are_mixed() {
        let key = |until| Key { until, id: 0 };
        for len in [EXTENT_BYTES, 2 * EXTENT_BYTES] {
            let (mut blob_index, record) =
                (BlobIndex::default(), |number| DiskRange { segment: 0, offset: number * len, len });
            for number in 0..100 {
                let untils = [5000 + 3 * number, 3 * number, 5001 + 3 * number];
                blob_index.note_batches(record(number), untils.map(key).into_iter());
            }
            for until in [120, 5120, 5121] {
                let ranges: Vec<_> =
                    blob_index.ranges_for(&[key(until)]).iter().map(|at| (at.offset, at.len)).collect();
                assert_eq!(ranges, [(40 * len, len)]);
            }
        }
    }
}
