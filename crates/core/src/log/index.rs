//! Which waves a node has fragments of, and where on its disk.

use super::ties::Ties;
use crate::context::DiskRange;
use crate::protocol::block::TermLineage;
use crate::protocol::cuts::{CutId, Runs, has_all, hold};
use crate::protocol::fragment::Fragment;
use crate::protocol::repair::Stock;
use crate::store::Inventory;
use crate::types::roster::{Slot, widest_k};
use crate::types::{Term, Wave};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

/// Neighbouring records share an entry up to this size, which keeps the index small.
const EXTENT_BYTES: u64 = 128 << 10;

#[derive(Default)]
pub struct Index {
    segments: BTreeMap<u64, Segment>,
    /// Disjoint runs of waves, as first and last.
    held: BTreeMap<Wave, Wave>,
    /// The largest `k` among them.
    pub widest_k: usize,
    standard: Standard,
    tombstones: BTreeMap<u64, BTreeSet<Tombstone>>,
    /// Rises whenever what it holds changes, but for new waves.
    revision: u64,
    /// Rises whenever other extents may count than before.
    pub recounts: u64,
}

/// What was given up of a segment: the waves after `after` in its records before byte `end`. It is stored, in a summary.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Tombstone {
    /// The segment whose blobs those blocks may name.
    cause: u64,
    end: u64,
    after: Wave,
}

impl Tombstone {
    fn covers(&self, extent: &WaveExtent) -> bool {
        extent.offset < self.end && extent.last > self.after
    }
}

/// Which fragments count as held, as far as that is known.
#[derive(Default)]
struct Standard {
    /// Those that need more nodes than this to rebuild their block are of no use.
    k_max: Option<usize>,
    /// Nor are those of a branch that was abandoned.
    lineage: Option<TermLineage>,
    /// Nor those that were cut for another slot.
    slot: Option<Slot>,
}

impl Standard {
    fn count(&self, extent: &WaveExtent, held: &mut BTreeMap<Wave, Wave>, widest_k: &mut usize) {
        if let Some((first, last)) = self.useful_part(extent) {
            hold(held, first, last);
            *widest_k = extent.k.max(*widest_k);
        }
    }

    /// The first is after the last if none of it is.
    fn on_lineage(&self, extent: &WaveExtent) -> (Wave, Wave) {
        let span = self.lineage.as_ref().map_or(Some((0, Wave::MAX)), |lineage| lineage.span(extent.origin));
        span.map_or((1, 0), |(first, last)| (first.max(extent.first), last.min(extent.last)))
    }

    fn useful_part(&self, extent: &WaveExtent) -> Option<(Wave, Wave)> {
        let (first, last) = self.on_lineage(extent);
        let is_own = extent.k == 1 || self.slot.is_none_or(|slot| extent.cut.on_slot(slot).is_some());
        (first <= last && is_own && !extent.is_damaged && self.k_max.is_none_or(|k_max| extent.k <= k_max))
            .then_some((first, last))
    }
}

/// What the index notes of a fragment.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct IndexEntry {
    origin: Term,
    wave: Wave,
    /// How many such fragments rebuild the block and its blobs.
    k: usize,
    cut: CutId,
}

impl IndexEntry {
    /// A blob that the inventory lacks may come later, or lie in a segment that was not read. Summaries keep the entry
    /// as it is, so such a blob counts as coded as widely as so many members can.
    pub fn of(fragment: &Fragment, inventory: &Inventory, (members, positions_since): (usize, Wave)) -> Self {
        // States are coded with 2 at least, from four members on.
        let unknown = || widest_k(members).max(if members < 4 { 1 } else { 2 });
        let k = if fragment.index.is_none() { 1 } else { fragment.code.k.into() };
        let k = match &fragment.blobs {
            Some(keys) => keys.iter().map(|key| inventory.k(key).unwrap_or_else(unknown)).fold(k, usize::max),
            None => k.max(widest_k(fragment.code.n.into())),
        };
        Self { origin: fragment.origin, wave: fragment.wave, k, cut: CutId::of(fragment, positions_since) }
    }

    pub fn contested(self) -> Self {
        Self { cut: CutId::CONTESTED, ..self }
    }
}

/// It is stored, in a summary.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Segment {
    /// What it takes on the disk, readable or not.
    pub bytes: u64,
    has_record: bool,
    last_wave: Wave,
    extents: Vec<WaveExtent>,
    /// It is stored apart. Before version 6 it was not noted.
    #[serde(skip)]
    pub ties: Option<Ties>,
}

impl Segment {
    /// They are stored apart, from version 5 on.
    pub fn cuts(&mut self) -> impl Iterator<Item = &mut CutId> {
        self.extents.iter_mut().map(|extent| &mut extent.cut)
    }

    fn give_up(&mut self, tombstone: &Tombstone) {
        self.extents.iter_mut().for_each(|extent| extent.is_damaged |= tombstone.covers(extent));
    }

    pub fn has_damage(&self) -> bool {
        self.extents.iter().any(|extent| extent.is_damaged)
    }
}

#[derive(Clone, Serialize, Deserialize)]
struct WaveExtent {
    first: Wave,
    last: Wave,
    origin: Term,
    /// The largest among its fragments.
    k: usize,
    /// Of those that are no whole copies.
    #[serde(skip)]
    cut: CutId,
    is_damaged: bool,
    offset: u64,
    end: u64,
}

/// The part that counts of an extent with fragments of the first cut.
pub struct FirstExtent {
    pub segment: u64,
    pub origin: Term,
    pub first: Wave,
    pub last: Wave,
}

pub struct Outdated {
    pub id: u64,
    pub bytes: u64,
    pub k: usize,
    pub last_wave: Wave,
}

impl Index {
    /// Notes a segment that was found on the disk, before its records.
    pub fn add_file(&mut self, segment: u64, bytes: u64) {
        self.segments.entry(segment).or_default().bytes = bytes;
    }

    pub fn segment(&self, id: u64) -> Option<&Segment> {
        self.segments.get(&id)
    }

    /// Notes a segment whose file has so many bytes, in place of its records.
    pub fn add_segment(&mut self, id: u64, bytes: u64, mut segment: Segment) {
        for tombstone in self.tombstones.get(&id).into_iter().flatten() {
            segment.give_up(tombstone);
        }
        segment.extents.iter().for_each(|extent| self.standard.count(extent, &mut self.held, &mut self.widest_k));
        self.segments.insert(id, Segment { bytes, ..segment });
    }

    /// Notes a record with these fragments.
    pub fn add(&mut self, at: DiskRange, mut entries: Vec<IndexEntry>) {
        let (segment, end) = (self.segments.entry(at.segment).or_default(), at.offset + at.len);
        (segment.bytes, segment.has_record) = (segment.bytes.max(end), true);
        entries.sort_unstable();
        // Whole copies fit any cut, and so end no extent.
        let mut cut = entries.iter().find(|entry| entry.k > 1).map(|entry| entry.cut).unwrap_or_default();
        for entry in &mut entries {
            cut = if entry.k > 1 { entry.cut } else { cut };
            entry.cut = cut;
        }
        for run in
            entries.chunk_by(|one, next| (one.origin, one.cut) == (next.origin, next.cut) && next.wave - one.wave <= 1)
        {
            let (first, last, origin) = (run[0].wave, run[run.len() - 1].wave, run[0].origin);
            let k = run.iter().fold(1, |k, entry| entry.k.max(k));
            let mut new =
                WaveExtent { first, last, origin, k, cut: run[0].cut, is_damaged: false, offset: at.offset, end };
            new.is_damaged = self.tombstones.get(&at.segment).into_iter().flatten().any(|it| it.covers(&new));
            self.standard.count(&new, &mut self.held, &mut self.widest_k);
            segment.last_wave = segment.last_wave.max(last);
            match segment.extents.last_mut() {
                Some(extent)
                    if extent.is_damaged == new.is_damaged
                        && (extent.last + 1, extent.origin) == (first, origin)
                        && (extent.cut == new.cut || extent.k.min(k) == 1)
                        && end - extent.offset <= EXTENT_BYTES =>
                {
                    extent.cut = if k > 1 { new.cut } else { extent.cut };
                    (extent.last, extent.k, extent.end) = (last, extent.k.max(k), end);
                }
                _ => segment.extents.push(new),
            }
        }
    }

    /// Notes that a blob of this recent wave takes `k` nodes to rebuild.
    pub fn raise_k(&mut self, wave: Wave, k: usize) {
        let recent = self.segments.values_mut().filter(|segment| segment.last_wave >= wave);
        let extents = recent.flat_map(|segment| &mut segment.extents);
        let raised = extents.filter(|it| it.k < k && (it.first..=it.last).contains(&wave)).map(|it| it.k = k).count();
        self.revision += raised as u64;
        if raised > 0 && k > self.widest_k {
            self.recount();
        }
    }

    pub fn limit_k(&mut self, k_max: usize) {
        if self.standard.k_max.replace(k_max) != Some(k_max) {
            self.recount();
        }
    }

    pub fn take_slot(&mut self, slot: Slot) {
        if self.standard.slot.replace(slot) != Some(slot) {
            self.recount();
        }
    }

    pub fn revision(&self) -> u64 {
        self.revision
    }

    /// Call it once old waves were added.
    pub fn revise(&mut self) {
        self.revision += 1;
    }

    pub fn follow(&mut self, lineage: &TermLineage) {
        if self.standard.lineage.as_ref() != Some(lineage) {
            self.standard.lineage = Some(lineage.clone());
            self.recount();
        }
    }

    /// Takes a range that [`Self::locate`] gave. It is still read, for what is left. Returns whether that is news.
    pub fn mark_damaged(&mut self, at: DiskRange) -> bool {
        let extents = self.segments.get_mut(&at.segment).into_iter().flat_map(|segment| &mut segment.extents);
        let hit = extents.filter(|extent| extent.offset == at.offset && !extent.is_damaged);
        let is_news = hit.map(|extent| extent.is_damaged = true).count() > 0;
        if is_news {
            self.recount();
        }
        is_news
    }

    /// What these segments have of the waves after this one is a gap from the next [`Self::recount`] on.
    pub fn give_up(&mut self, cause: u64, ids: RangeInclusive<u64>, after: Wave) {
        for (&id, segment) in self.segments.range_mut(ids) {
            let Some(last) = segment.extents.last() else { continue };
            let tombstone = Tombstone { cause, end: last.end, after };
            segment.give_up(&tombstone);
            self.tombstones.entry(id).or_default().insert(tombstone);
        }
    }

    /// Gives up a segment, and the blocks that name its blobs. Where those were not noted, they may be in any of the neighbours.
    pub fn give_up_with_namers(&mut self, cause: u64, neighbours: RangeInclusive<u64>) {
        for id in Vec::from_iter(self.segments.keys().copied()) {
            let is_gone =
                |other| other == cause || (neighbours.contains(&other) && !self.segments.contains_key(&other));
            let Some(ties) = self.segments[&id].ties.as_ref().filter(|_| id != cause) else {
                if neighbours.contains(&id) || id == cause {
                    self.give_up(cause, id..=id, 0);
                }
                continue;
            };
            for (first, end) in ties.on(is_gone, neighbours.contains(&id)) {
                let tombstone = Tombstone { cause, end, after: first.saturating_sub(1) };
                self.segments.entry(id).and_modify(|segment| segment.give_up(&tombstone));
                self.add_tombstone(id, tombstone);
            }
        }
    }

    /// Those of the segment that this record is in, unless it was begun before version 6.
    pub fn ties(&mut self, at: DiskRange) -> Option<&mut Ties> {
        let segment = self.segments.get_mut(&at.segment)?;
        if at.offset == 0 { Some(segment.ties.insert(Ties::default())) } else { segment.ties.as_mut() }
    }

    /// A blob of this wave has come into this segment after its block.
    pub fn on_late_blob(&mut self, segment: u64, wave: Wave, is_last: bool) {
        for (&id, own) in self.segments.iter_mut().filter(|(_, it)| it.last_wave >= wave) {
            own.ties.iter_mut().for_each(|ties| ties.on_late(wave, (id != segment).then_some(segment), is_last));
        }
    }

    /// The runs of waves that were given up with this segment.
    pub fn given_up_for(&self, cause: u64) -> impl Iterator<Item = (Wave, Wave)> {
        self.tombstones.iter().flat_map(move |(id, its)| {
            let extents = self.segments.get(id).into_iter().flat_map(|segment| &segment.extents);
            let hit = extents.filter(move |extent| its.iter().any(|it| it.cause == cause && it.covers(extent)));
            hit.map(|it| self.standard.on_lineage(it)).filter(|(first, last)| first <= last)
        })
    }

    /// Those whose cause is gone, each with its segment. A cause that is still on the disk is judged anew after a start.
    pub fn lasting_tombstones(&self) -> Vec<(u64, Tombstone)> {
        let all = self.tombstones.iter().flat_map(|(&id, its)| its.iter().map(move |&it| (id, it)));
        let mut lasting = Vec::from_iter(all.filter(|(_, it)| !self.segments.contains_key(&it.cause)));
        lasting.dedup_by_key(|&mut (id, it)| (id, it.end, it.after));
        lasting
    }

    /// Notes what an earlier run gave up of a segment, before that is added.
    pub fn add_tombstone(&mut self, segment: u64, tombstone: Tombstone) {
        self.tombstones.entry(segment).or_default().insert(tombstone);
    }

    pub fn k_max(&self) -> Option<usize> {
        self.standard.k_max
    }

    /// The segments before the newest that are mostly in too wide a code. It takes where the fragments of states are,
    /// each with its `k`, since those may have segments of their own.
    pub fn outdated(&self, states: impl Iterator<Item = (DiskRange, usize)>) -> Vec<Outdated> {
        let (Some(k_max), Some(newest)) = (self.k_max(), self.newest_segment()) else { return vec![] };
        let blocks = self.segments.iter().flat_map(|(&id, segment)| segment.extents.iter().map(move |it| (id, it)));
        let blocks = blocks.map(|(id, it)| (id, it.end - it.offset, it.k));
        let mut wide = BTreeMap::<u64, (u64, usize)>::new();
        for (id, bytes, k) in blocks.chain(states.map(|(at, k)| (at.segment, at.len, k))).filter(|it| it.2 > k_max) {
            let sum = wide.entry(id).or_default();
            *sum = (sum.0 + bytes, sum.1.max(k));
        }
        let outdated = |(&id, &(wide_bytes, k)): (&u64, &(u64, usize))| {
            let &Segment { bytes, last_wave, .. } = self.segments.get(&id)?;
            (2 * wide_bytes > bytes).then_some(Outdated { id, bytes, k, last_wave })
        };
        wide.range(..newest).filter_map(outdated).collect()
    }

    /// What is no whole copy in the segments that hold a later wave. It takes the states as [`Self::outdated`] does.
    pub fn coded_bytes_after(&self, wave: Wave, states: impl Iterator<Item = (DiskRange, usize)>) -> u64 {
        let mut coded = BTreeMap::<u64, u64>::new();
        states.filter(|&(_, k)| k > 1).for_each(|(at, _)| *coded.entry(at.segment).or_default() += at.len);
        let of = |(id, segment): (&u64, &Segment)| {
            let blocks: u64 = segment.extents.iter().filter(|it| it.k > 1).map(|it| it.end - it.offset).sum();
            segment.bytes.min(blocks + coded.get(id).unwrap_or(&0))
        };
        self.segments.iter().filter(|(_, segment)| segment.last_wave > wave).map(of).sum()
    }

    pub fn recount(&mut self) {
        (self.held, self.widest_k, self.recounts) = (BTreeMap::new(), 0, self.recounts + 1);
        self.revise();
        for extent in self.segments.values().flat_map(|segment| &segment.extents) {
            self.standard.count(extent, &mut self.held, &mut self.widest_k);
        }
    }

    /// Keeps a segment for as long as this wave is needed.
    pub fn keep(&mut self, segment: u64, wave: Wave) {
        self.segments.entry(segment).and_modify(|segment| segment.last_wave = segment.last_wave.max(wave));
    }

    /// Where to read the fragments from `first` on: up to `last`, or until `bytes_max` are reached.
    pub fn locate(&self, first: Wave, last: Wave, bytes_max: u64) -> Vec<DiskRange> {
        let segments = self.segments.iter().filter(|(_, segment)| segment.last_wave >= first);
        let mut found: Vec<(u64, &WaveExtent)> = segments
            .flat_map(|(&id, segment)| segment.extents.iter().map(move |extent| (id, extent)))
            .filter(|(_, extent)| extent.first <= last && extent.last >= first)
            .collect();
        found.sort_by_key(|(_, extent)| extent.first);
        // The asker can use nothing without the first. If that is gone, it would be sent all the rest again and again.
        if found.first().is_some_and(|(_, extent)| extent.first > first) {
            return vec![];
        }
        let mut bytes = 0;
        let within_limit = found.into_iter().take_while(|(_, extent)| {
            let is_needed = bytes < bytes_max || extent.first <= first;
            bytes += extent.end - extent.offset;
            is_needed
        });
        within_limit.map(|(segment, at)| DiskRange { segment, offset: at.offset, len: at.end - at.offset }).collect()
    }

    /// The first run of waves in `first..=last` of which there is no fragment.
    pub fn gap(&self, first: Wave, last: Wave) -> Option<(Wave, Wave)> {
        let start = self.held.range(..=first).next_back().map_or(first, |(_, &end)| first.max(end + 1));
        let end = self.held.range(start..).next().map_or(last, |(&next, _)| last.min(next - 1));
        (start <= end).then_some((start, end))
    }

    /// The oldest first.
    pub fn first_extents(&self) -> impl Iterator<Item = FirstExtent> {
        let all = self.segments.iter().flat_map(|(&id, segment)| segment.extents.iter().map(move |it| (id, it)));
        all.filter(|(_, it)| it.k > 1 && it.cut.is_by_code()).filter_map(|(segment, extent)| {
            let (first, last) = self.standard.useful_part(extent)?;
            Some(FirstExtent { segment, origin: extent.origin, first, last })
        })
    }

    /// The waves that these segments have whole.
    pub fn whole_in(&self, is_meant: impl Fn(u64) -> bool) -> Runs {
        let extents = self.segments.iter().filter(|(id, _)| is_meant(**id)).flat_map(|(_, it)| &it.extents);
        let mut runs = Runs::new();
        let parts = extents.filter(|it| it.k == 1).filter_map(|it| self.standard.useful_part(it));
        parts.for_each(|(first, last)| hold(&mut runs, first, last));
        runs
    }

    /// The runs of waves in one segment, useful or not.
    pub fn waves_in(&self, id: u64) -> impl Iterator<Item = (Wave, Wave)> {
        self.segments.get(&id).into_iter().flat_map(|it| &it.extents).map(|it| (it.first, it.last))
    }

    /// What it holds of these waves, going by the blocks alone. With `tells_codes`, those tell the first cuts apart.
    pub fn stock(&self, from: Wave, through: Wave, tells_codes: bool) -> Stock {
        let older = self.segments.values().filter(|segment| segment.ties.is_none()).map(|segment| segment.last_wave);
        let mut stock = Stock { exact_from: older.max().map_or(0, |last| last + 1), ..Stock::default() };
        for extent in self.segments.values().flat_map(|segment| &segment.extents) {
            let part = self.standard.useful_part(extent).map(|(first, last)| (first.max(from), last.min(through)));
            let Some((first, last)) = part.filter(|(first, last)| first <= last) else { continue };
            let own = if tells_codes && extent.cut.is_by_code() { CutId::FIRST } else { extent.cut };
            if extent.k == 1 {
                hold(&mut stock.whole, first, last);
            } else if let Some(cut) = self.standard.slot.and_then(|slot| own.on_slot(slot)) {
                let (k, runs) = stock.coded.entry(cut).or_default();
                *k = (extent.k as u16).max(*k);
                hold(runs, first, last);
                if own == CutId::CONTESTED {
                    hold(&mut stock.contested, first, last);
                }
            }
        }
        stock
    }

    /// Whether some fragment of each of these waves is on the disk, useful or not.
    pub fn has_in_any_code(&self, first: Wave, last: Wave) -> bool {
        let mut stored = BTreeMap::new();
        self.segments.values().flat_map(|it| &it.extents).for_each(|it| hold(&mut stored, it.first, it.last));
        has_all(&stored, first, last)
    }

    pub fn bytes(&self) -> u64 {
        self.segments.values().map(|segment| segment.bytes).sum()
    }

    /// Of the segments that hold a later wave.
    pub fn bytes_after(&self, wave: Wave) -> u64 {
        self.segments.values().filter(|segment| segment.last_wave > wave).map(|segment| segment.bytes).sum()
    }

    /// The wave up to which segments must go for the rest to fit in so many bytes.
    pub fn excess_through(&self, bytes_max: u64) -> Wave {
        let mut bytes = self.bytes();
        if bytes <= bytes_max {
            return 0;
        }
        let mut segments: Vec<_> = self.segments.values().map(|segment| (segment.last_wave, segment.bytes)).collect();
        segments.sort_unstable();
        let makes_room = |&(_, freed): &(Wave, u64)| {
            bytes -= freed;
            bytes <= bytes_max
        };
        segments.into_iter().find(makes_room).map_or(0, |(last_wave, _)| last_wave)
    }

    /// Of the segments before this one, that with the latest waves.
    pub fn latest_before(&self, id: u64) -> Option<u64> {
        self.segments.range(..id).max_by_key(|(_, segment)| segment.last_wave).map(|(&id, _)| id)
    }

    /// Whether there are segments, and none is empty or unreadable.
    pub fn has_only_records(&self) -> bool {
        !self.segments.is_empty() && self.segments.values().all(|segment| segment.has_record)
    }

    /// The last wave that anything on the disk is kept for.
    pub fn last_wave(&self) -> Wave {
        self.segments.values().map(|segment| segment.last_wave).max().unwrap_or(0)
    }

    pub fn newest_segment(&self) -> Option<u64> {
        self.segments.iter().rev().find(|(_, segment)| segment.has_record).map(|(&id, _)| id)
    }

    /// The oldest segment before `current` that holds no wave after `wave`, with its last wave.
    pub fn oldest_through(&self, wave: Wave, current: u64) -> Option<(u64, Wave)> {
        let unneeded = self.segments.range(..current).map(|(&id, segment)| (segment.last_wave, id));
        unneeded.filter(|&(last_wave, _)| last_wave <= wave).min().map(|(last_wave, id)| (id, last_wave))
    }

    pub fn forget(&mut self, segment: u64) {
        self.segments.remove(&segment);
        self.tombstones.remove(&segment);
        self.recount();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    fn entry(wave: Wave, k: usize) -> IndexEntry {
        IndexEntry { origin: Term::default(), wave, k, cut: CutId::default() }
    }

    #[test]
    fn fragments_of_an_abandoned_branch_are_missing() {
        let (mut index, mut lineage) = (Index::default(), TermLineage::default());
        index.add(DiskRange { segment: 0, offset: 0, len: 1 }, (1..=5).map(|wave| entry(wave, 1)).collect());
        lineage.extend(1, Term::default());
        lineage.extend(4, Term::default().next(0));
        index.follow(&lineage);
        assert_eq!(index.gap(1, 5), Some((4, 5)));
    }

    #[test]
    fn a_fragment_is_missing_once_too_few_nodes_stay_to_use_it() {
        let (mut index, at) = (Index::default(), |offset| DiskRange { segment: 0, offset, len: 1 });
        index.add(at(0), vec![entry(1, 4), entry(2, 4)]);
        index.limit_k(4);
        assert_eq!(index.gap(1, 2), None);
        index.limit_k(3);
        assert_eq!(index.gap(1, 2), Some((1, 2)));
        index.add(at(1), vec![entry(1, 2)]);
        assert_eq!(index.gap(1, 2), Some((2, 2)));
    }

    #[test]
    fn blobs_that_a_fragment_does_not_name_count_as_coded_for_many() {
        use crate::protocol::block::samples::block;
        use crate::protocol::erasure::Code;
        let whole = Fragment::whole(&block(1, 1, 0), Term::default());
        let k = |blobs| {
            let fragment = Fragment { blobs, ..whole.cut(Code { k: 2, n: 40 }).swap_remove(0) };
            IndexEntry::of(&fragment, &Inventory::default(), (40, 0)).k
        };
        assert_eq!((k(Some(vec![])), k(None)), (2, 13));
    }

    #[test]
    fn a_whole_block_is_no_whole_copy_while_nothing_is_known_of_its_blobs() {
        let blobs = Some(vec![crate::protocol::blob::Key { until: 9, id: 1 }]);
        let whole = Fragment::whole(&crate::protocol::block::samples::block(1, 1, 0), Term::default());
        let k = |members| {
            IndexEntry::of(&Fragment { blobs: blobs.clone(), ..whole.clone() }, &Inventory::default(), (members, 0)).k
        };
        assert_eq!([1, 3, 4, 5, 40].map(k), [1, 1, 2, 2, 13]);
        // It still counts for as long as all stay.
        assert!((4..400).all(|members| k(members) < members - crate::types::rules::minority(members)));
    }

    #[test]
    fn a_fragment_that_came_after_the_members_changed_fits_no_earlier_one() {
        let whole = Fragment::whole(&crate::protocol::block::samples::block(1, 1, 0), Term::default());
        let coded = whole.cut(crate::protocol::erasure::Code { k: 2, n: 5 }).swap_remove(0);
        let [old, new, copy] = [(&coded, 0), (&coded, 9), (&whole, 9)].map(|(fragment, positions_since)| {
            let (mut index, entry) =
                (Index::default(), IndexEntry::of(fragment, &Inventory::default(), (5, positions_since)));
            index.take_slot(0);
            index.add(DiskRange::default(), vec![entry]);
            index.stock(1, 1, false).holds(CutId::FIRST, 1)
        });
        assert_eq!([old, new, copy], [true, false, true]);
    }

    #[test]
    fn a_large_clusters_blobs_are_missing_once_too_few_nodes_stay_for_their_code() {
        use crate::protocol::block::samples::block;
        use crate::protocol::erasure::Code;
        use crate::types::roster::bolder_k;
        let (code, mut index) = (Code { k: 75, n: 300 }, Index::default());
        let fragment =
            Fragment { code, index: Some(0), blobs: None, ..Fragment::whole(&block(1, 1, 0), Term::default()) };
        index.add(
            DiskRange { segment: 0, offset: 0, len: 1 },
            vec![IndexEntry::of(&fragment, &Inventory::default(), (300, 0))],
        );
        index.limit_k(bolder_k(75));
        assert_eq!(index.gap(1, 1), None);
        index.limit_k(bolder_k(75) - 1);
        assert_eq!(index.gap(1, 1), Some((1, 1)));
    }

    proptest! {
        #![proptest_config(crate::types::seeded_cases())]

        #[test]
        fn every_wave_is_either_located_or_in_a_gap(records in prop::collection::vec(prop::collection::vec(1..40u64, 0..6), 0..12)) {
            let mut index = Index::default();
            for (offset, waves) in (0..).zip(&records) {
                index.add(DiskRange { segment: 0, offset, len: 1 }, waves.iter().map(|&wave| entry(wave, 1)).collect());
            }
            for wave in 1..40 {
                let ranges = index.locate(wave, wave, 0);
                for (offset, _) in (0..).zip(&records).filter(|(_, waves)| waves.contains(&wave)) {
                    prop_assert!(ranges.iter().any(|range| (range.offset..range.offset + range.len).contains(&offset)));
                }
                prop_assert_eq!(index.gap(wave, wave).is_none(), records.concat().contains(&wave));
            }
        }
    }
}
