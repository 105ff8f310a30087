//! A machine's disk.
//!
//! What a finished append wrote stays, unless a fault of the scenario takes the disk. An unfinished append may be cut
//! anywhere, and after a power loss it may also have holes. A deletion is safe only once a later append has finished.

use super::anchors::Anchors;
use super::cold_files::ColdFiles;
use crate::random::Random;
use bytes::Bytes;
use rand::Rng;
use rand::seq::IteratorRandom;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::rc::Rc;
use wavefront_core::{DiskFault, DiskRange, FileOp, Filed, Measure, Piece, StoredFragment};

/// How many old copies a rollback chooses from.
const BACKUPS_MAX: usize = 8;

/// Copies share the segments that have not changed since.
type Segments = BTreeMap<u64, Rc<Vec<u8>>>;

#[derive(Default)]
pub(crate) struct Disk {
    /// Its size in bytes, if that has a limit.
    size: Option<u64>,
    /// What another program has taken of that, and what the node holds as its reserve.
    others: Option<u64>,
    reserve: u64,
    /// What was appended since any leader last saved a checkpoint.
    unreplaced_bytes: u64,
    /// The same since the newest checkpoint began, which does not replace them.
    newest_bytes: u64,
    segments: Segments,
    unfinished: Option<Append>,
    unsynced_deletions: Segments,
    /// The files that someone else has deleted.
    removed: BTreeSet<u64>,
    backups: VecDeque<Backup>,
    /// How often a bit has rotted in a segment that had the piece. The node may find each at another time.
    pub rots: BTreeMap<Piece, usize>,
    pub anchors: Anchors,
    pub(super) cold: ColdFiles,
    unfinished_file_op: Option<FileOp>,
}

struct Backup {
    /// The size of the smallest roster since its time.
    members: usize,
    segments: Segments,
    anchors: Anchors,
    cold: ColdFiles,
}

struct Append {
    segment: u64,
    offset: usize,
    bytes: Bytes,
}

impl Disk {
    pub fn of_size(size: Option<u64>) -> Self {
        Self { size, ..Self::default() }
    }

    /// What the segments and the reserve may take together.
    pub fn room(&self) -> Option<u64> {
        self.size.map(|size| size.saturating_sub(self.others.unwrap_or(0) + self.cold.bytes()))
    }

    fn free(&self) -> Option<u64> {
        self.room().map(|room| room.saturating_sub(self.reserve + self.bytes()))
    }

    pub fn crowd(&mut self, is_crowded: bool) {
        self.others = self.others.or_else(|| self.free()).filter(|_| is_crowded);
    }

    pub fn measure(&mut self) -> Measure {
        let lacking = self.room().map_or(0, Measure::reserve_of).saturating_sub(self.reserve);
        self.reserve += lacking.min(self.free().unwrap_or(0));
        let segments = self.segments.keys().copied().collect();
        Measure { room: self.room().map(|room| room - self.reserve), reserve: self.reserve, segments }
    }

    /// Gives up as much of the reserve as an append of this size needs.
    pub fn release_for(&mut self, bytes: usize) {
        let lacking = self.free().map_or(0, |free| (bytes as u64).saturating_sub(free));
        self.reserve = self.reserve.checked_sub(lacking).unwrap_or(self.reserve);
    }

    /// Fails if the node breaks the rules of [`wavefront_core::DiskOp::Append`].
    pub fn begin_append(&mut self, segment: u64, offset: u64, bytes: Bytes) -> Result<(), String> {
        if self.unfinished.is_some() {
            return Err("it began an append while another was outstanding".into());
        }
        let length = self.segments.get(&segment).map_or(0, |content| content.len());
        if offset > length as u64 && !self.removed.contains(&segment) {
            return Err(format!("it appended at {offset} to segment {segment}, which has {length} bytes"));
        }
        self.unfinished = Some(Append { segment, offset: offset as usize, bytes });
        Ok(())
    }

    /// Whether the unfinished append has no room.
    pub fn overflows(&self) -> bool {
        self.unfinished.as_ref().zip(self.free()).is_some_and(|(append, free)| append.bytes.len() as u64 > free)
    }

    pub fn bytes(&self) -> u64 {
        self.segments.values().map(|content| content.len() as u64).sum()
    }

    /// The promises assume room for the log since the last checkpoint, which no node may delete. So where faults hold
    /// checkpoints up until that takes half of the disk, the operator doubles it. Tells whether that happened.
    pub fn grow_for(&mut self, bytes: usize) -> bool {
        self.unreplaced_bytes += bytes as u64;
        self.newest_bytes += bytes as u64;
        self.size.as_mut().filter(|size| self.unreplaced_bytes > **size / 2).map(|size| *size *= 2).is_some()
    }

    /// They also assume room for three times the node's share of the state. Tells whether it lacked that, and was doubled.
    pub fn grow_for_state(&mut self, share: u64) -> bool {
        self.size.as_mut().filter(|size| **size < 3 * share).map(|size| *size *= 2).is_some()
    }

    pub fn on_checkpoint_started(&mut self) {
        self.newest_bytes = 0;
    }

    pub fn on_checkpoint_saved(&mut self) {
        self.unreplaced_bytes = self.newest_bytes;
    }

    pub fn refuse_append(&mut self) {
        self.anchors.on_failed();
        self.unfinished = None;
    }

    pub fn finish_append(&mut self) {
        if let Some(append) = self.unfinished.take() {
            self.write(&append, &append.bytes);
            self.unsynced_deletions.clear();
            self.anchors.on_synced();
        }
    }

    /// Leaves none, some or all of the unfinished append.
    pub fn abort_append(&mut self, random: &mut Random) {
        let Some(append) = self.unfinished.take() else { return };
        match random.random_range(0..3) {
            0 => {}
            1 => self.write(&append, &append.bytes[..random.random_range(0..=append.bytes.len())]),
            _ => {
                self.write(&append, &append.bytes);
                self.anchors.on_interrupted(random);
            }
        }
    }

    /// Fails if another is outstanding.
    pub fn begin_file_op(&mut self, operation: FileOp) -> Result<(), String> {
        self.unfinished_file_op.replace(operation).map_or(Ok(()), |_| Err("it began two operations on files".into()))
    }

    pub fn finish_file_op(&mut self, fault: Option<DiskFault>, random: &mut Random) -> Filed {
        let operation = self.unfinished_file_op.take().expect("it was begun in this run");
        let is_full =
            matches!(operation, FileOp::Put(_)) && self.free().is_some_and(|free| self.cold.size_of(&operation) > free);
        let operation = if is_full { FileOp::Put(vec![]) } else { operation };
        self.cold.finish(operation, fault.or(is_full.then_some(DiskFault::NoSpace)), random)
    }

    pub fn abort_file_op(&mut self, random: &mut Random) {
        self.unfinished_file_op.take().into_iter().for_each(|operation| self.cold.abort(operation, random));
    }

    pub fn lose_power(&mut self, random: &mut Random) {
        self.abort_file_op(random);
        self.cold.lose_power(random);
        if let Some(append) = self.unfinished.take_if(|_| random.random_ratio(1, 4)) {
            let mut holed = append.bytes.to_vec();
            let start = random.random_range(0..=holed.len());
            let end = random.random_range(start..=holed.len());
            holed[start..end].fill(0);
            self.write(&append, &holed);
        }
        self.abort_append(random);
        self.anchors.lose_power();
        for (segment, content) in std::mem::take(&mut self.unsynced_deletions) {
            if random.random() {
                self.segments.entry(segment).or_insert(content);
            }
        }
    }

    pub fn is_appending(&self) -> bool {
        self.unfinished.is_some()
    }

    fn write(&mut self, append: &Append, bytes: &[u8]) {
        if append.offset > 0 && !self.segments.contains_key(&append.segment) {
            return; // The segment was deleted meanwhile.
        }
        let content = Rc::make_mut(self.segments.entry(append.segment).or_default());
        content.resize(append.offset, 0);
        content.extend_from_slice(bytes);
    }

    pub fn has(&self, range: DiskRange) -> bool {
        self.segments.contains_key(&range.segment)
    }

    pub fn has_lost_open_file(&self) -> bool {
        self.unfinished.as_ref().is_some_and(|append| append.offset > 0 && !self.segments.contains_key(&append.segment))
    }

    /// Deletes one file or more behind the node's back.
    pub fn remove_files(&mut self, random: &mut Random) {
        let (count, share) = (self.segments.len(), random.random());
        let sure = random.random_range(0..count.max(1));
        let ids = self.segments.keys().enumerate().filter(|&(at, _)| at == sure || random.random_bool(share));
        for id in Vec::from_iter(ids.map(|(_, &id)| id)) {
            self.segments.remove(&id);
            self.removed.insert(id);
        }
        self.cold.remove_some(random);
    }

    pub fn read(&self, range: &DiskRange) -> Bytes {
        let rest = self.segments.get(&range.segment).and_then(|content| content.get(range.offset as usize..));
        // Files are written ahead with zeros, and those may have completed a torn record when the node started.
        let padded = |rest: &[u8]| {
            let mut bytes = rest[..rest.len().min(range.len as usize)].to_vec();
            bytes.resize(range.len as usize, 0);
            bytes.into()
        };
        rest.map(padded).unwrap_or_default()
    }

    pub fn delete(&mut self, segment: u64) {
        self.unsynced_deletions.extend(self.segments.remove_entry(&segment));
    }

    /// Each segment with its size.
    pub fn files(&self) -> impl Iterator<Item = (u64, u64)> {
        self.segments.iter().map(|(&segment, content)| (segment, content.len() as u64))
    }

    #[cfg(test)]
    fn segments(&self) -> impl Iterator<Item = (u64, Bytes)> {
        self.segments.iter().map(|(&segment, content)| (segment, Bytes::copy_from_slice(content)))
    }

    pub fn wipe(&mut self) {
        self.reserve = 0;
        self.segments.clear();
        self.cold = ColdFiles::default();
        self.unsynced_deletions.clear();
    }

    pub fn back_up(&mut self, members: usize) {
        if self.backups.len() == BACKUPS_MAX {
            self.backups.pop_front();
        }
        self.backups.iter_mut().for_each(|copy| copy.members = copy.members.min(members.max(1)));
        self.backups.push_back(Backup {
            members,
            segments: self.segments.clone(),
            anchors: self.anchors.clone(),
            cold: self.cold.clone(),
        });
    }

    /// To a copy that fits, or else to the empty disk. `fits` is told the fewest members since the copy's time, and
    /// whether the anchors would miss that it is old. Returns that number of members.
    pub fn roll_back(&mut self, random: &mut Random, with_anchors: bool, fits: impl Fn(usize, bool) -> bool) -> usize {
        let escapes = |copy: &Backup| with_anchors || !self.anchors.are_past(&copy.anchors);
        let copy = self.backups.iter().filter(|copy| fits(copy.members, escapes(copy))).choose(random);
        self.cold = copy.map(|copy| copy.cold.clone()).unwrap_or_default();
        self.segments = copy.map(|copy| copy.segments.clone()).unwrap_or_default();
        self.unsynced_deletions.clear();
        if with_anchors {
            self.anchors.go_back_to(copy.map(|copy| &copy.anchors));
        }
        copy.map_or(0, |copy| copy.members)
    }

    /// Flips a few bits, half of them in the newest segment, whose records matter most.
    pub fn flip_bits(&mut self, random: &mut Random) {
        for _ in 0..random.random_range(1..=6) {
            let from_newest = if random.random() { 0 } else { random.random_range(0..self.segments.len().max(1)) };
            let content = self.segments.values_mut().nth_back(from_newest).filter(|content| !content.is_empty());
            if let Some(content) = content.map(Rc::make_mut) {
                let byte = random.random_range(0..content.len());
                let pieces = BTreeSet::from_iter(StoredFragment::all_in(content).into_iter().map(|it| it.piece));
                pieces.into_iter().for_each(|piece| *self.rots.entry(piece).or_default() += 1);
                content[byte] ^= 1 << random.random_range(0..8);
            }
        }
        self.cold.rot(random);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::random::stream;

    fn disk_with(synced: &'static [u8]) -> Disk {
        let mut disk = Disk::default();
        disk.begin_append(1, 0, Bytes::from_static(synced)).unwrap();
        disk.finish_append();
        disk
    }

    #[test]
    fn a_power_loss_spares_what_was_synced_and_loses_tears_or_keeps_the_rest() {
        let mut tails = BTreeSet::new();
        for seed in 0..200 {
            let mut disk = disk_with(b"old");
            disk.begin_append(1, 3, Bytes::from_static(b"new")).unwrap();
            disk.lose_power(&mut stream(seed, "test", 0));
            let (_, content) = disk.segments().next().unwrap();
            assert_eq!(&content[..3], b"old");
            tails.insert(content[3..].to_vec());
        }
        for tail in [&b""[..], b"ne", b"n\0w", b"new"] {
            assert!(tails.contains(tail), "never left {tail:?}");
        }
    }

    #[test]
    fn a_rollback_restores_the_copy_and_not_later_writes() {
        let mut disk = disk_with(b"old");
        disk.back_up(3);
        disk.begin_append(1, 3, Bytes::from_static(b"new")).unwrap();
        disk.finish_append();
        disk.roll_back(&mut stream(0, "test", 0), false, |_, _| true);
        assert_eq!(disk.segments().collect::<Vec<_>>(), [(1, Bytes::from_static(b"old"))]);
    }

    #[test]
    fn refuses_appends_that_overlap_in_time_or_leave_a_gap() {
        let mut disk = disk_with(b"old");
        assert!(disk.begin_append(1, 4, Bytes::new()).is_err());
        disk.begin_append(1, 3, Bytes::new()).unwrap();
        assert!(disk.begin_append(1, 3, Bytes::new()).is_err());
    }
}
