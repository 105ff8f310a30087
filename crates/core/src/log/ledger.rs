//! Notes the codes of a node's fragments of the first cut, from the records themselves.
//!
//! Nothing of it is stored. A start reads the newest segments, and the scrub that follows reads all others, so the history of
//! every release is known alike.

mod spans;

use super::index::{FirstExtent, Index};
use crate::protocol::blob::Key;
use crate::protocol::codes::{CodeBook, CodePage, HeldCodes, PAGE_WAVES, page_of};
use crate::protocol::cuts::{Runs, has_all, hold, release_run};
use crate::protocol::erasure::HeldCode;
use crate::protocol::fragment::Fragment;
use crate::store::record::Record;
use crate::types::{Term, Wave};
use spans::WaveSpans;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

/// In a storm, `k` follows the size of each wave.
const KINDS_MAX: usize = 64;

#[derive(Default)]
pub struct Ledger {
    segments: BTreeMap<u64, SegmentCodes>,
    /// Those that a block may yet name, each with whether one has. A blob counts with its narrowest code.
    blobs: BTreeMap<Key, (HeldCode, bool)>,
    /// The blocks of which some blob has not been met, and those blobs.
    waiting: BTreeMap<NotedBlock, Vec<(Key, Option<HeldCode>)>>,
    awaited: BTreeSet<(Key, NotedBlock)>,
    /// The last two that it has heard of.
    checkpoints: [Wave; 2],
    /// The waves of which the book may be out of date.
    changed: Runs,
    /// Some of the latest, so that runs share them.
    kinds: VecDeque<Arc<HeldCodes>>,
    pub book: Arc<CodeBook>,
    /// The waves of the first cut that lack a blob, or whose blobs' names or records are not known.
    pub unknown: Runs,
}

/// Its wave, its origin and its segment.
type NotedBlock = (Wave, Term, u64);

/// `None` until all blobs have been met.
type Noted = Option<Arc<HeldCodes>>;

#[derive(Clone, Default)]
struct SegmentCodes {
    /// For blocks and for blobs.
    by_origin: BTreeMap<Term, [WaveSpans<Noted>; 2]>,
    /// The origin, the first and the last of the waves that it has lately noted in a row.
    stretch: (Term, Wave, Wave),
    /// Whether it has fragments of a cut by slot, and any others.
    has: [bool; 2],
}

impl Ledger {
    pub fn note(&mut self, segment: u64, Record { fragments, blob_fragments, .. }: &Record) {
        self.segments.entry(segment).or_default();
        // A repair brings a block's blobs in its record. They complete no other block, since they may be freed with it.
        let repaired = fragments.iter().filter(|it| it.code.slot_of(it.index).is_some());
        let mut brought =
            BTreeMap::from_iter(repaired.flat_map(|it| it.blobs.iter().flatten()).map(|&key| (key, None)));
        let mut beside = BTreeMap::new();
        for blob in blob_fragments {
            let held = (blob.code, blob.index);
            match brought.get_mut(&blob.key) {
                Some(own) => *own = Some(held),
                None => {
                    beside.insert(blob.key, held);
                    self.on_blob(blob.key, held, false);
                }
            }
        }
        self.segments.entry(segment).or_default().has[1] |= !beside.is_empty();
        for fragment in fragments {
            // Before version 6 a repair cut by position too, so only their sharing a record shows what it brought.
            self.on_block(segment, fragment, |key| brought.get(key).copied().flatten().or(beside.get(key).copied()));
        }
    }

    fn on_block(&mut self, segment: u64, fragment: &Fragment, in_record: impl Fn(&Key) -> Option<HeldCode>) {
        let &Fragment { wave, origin, code, index, .. } = fragment;
        let (codes, block) = (self.segments.entry(segment).or_default(), (wave, origin, segment));
        let is_by_slot = code.slot_of(index).is_some() && code.k == code.n;
        codes.has[usize::from(!is_by_slot)] = true;
        if is_by_slot && code.k > 1 {
            return;
        }
        let (known_origin, first, last) = codes.stretch;
        let goes_on = known_origin == origin && (first..=last + 1).contains(&wave);
        codes.stretch = if goes_on { (origin, first, last.max(wave)) } else { (origin, wave, wave) };
        self.waiting.remove(&block);
        let noted = HeldCodes::of([(code, index)]).map(|it| Some(self.share(it)));
        self.set(block, 0, noted);
        let Some(keys) = &fragment.blobs else { return self.set(block, 1, Some(None)) };
        let mut blobs = vec![];
        for key in keys {
            let known = self.blobs.get_mut(key).map(|(held, is_named)| {
                *is_named = true;
                *held
            });
            blobs.push((*key, in_record(key).or(known)));
        }
        self.settle(block, blobs);
    }

    fn settle(&mut self, block: NotedBlock, blobs: Vec<(Key, Option<HeldCode>)>) {
        let all: Option<Vec<HeldCode>> = blobs.iter().map(|&(_, held)| held).collect();
        let is_waiting = all.is_none();
        let noted = all.map_or(Some(None), |all| Some(Some(self.share(HeldCodes::of(all)?))));
        self.set(block, 1, noted);
        if is_waiting {
            self.awaited.extend(blobs.iter().filter(|(_, held)| held.is_none()).map(|&(key, _)| (key, block)));
            self.waiting.insert(block, blobs);
        }
    }

    fn share(&mut self, kind: HeldCodes) -> Arc<HeldCodes> {
        self.kinds.iter().find(|known| ***known == kind).cloned().unwrap_or_else(|| {
            self.kinds.truncate(KINDS_MAX - 1);
            self.kinds.push_front(kind.into());
            self.kinds[0].clone()
        })
    }

    /// Takes `None` for whole copies.
    fn set(&mut self, (wave, origin, segment): NotedBlock, part: usize, noted: Option<Noted>) {
        self.on_changed(wave, wave);
        let Some(SegmentCodes { by_origin, stretch, .. }) = self.segments.get_mut(&segment) else { return };
        let spans = &mut by_origin.entry(origin).or_default()[part];
        let Some(noted) = noted else { return spans.clear_if(wave, Option::is_none) };
        // Small blocks are whole, and most name no blobs. A run takes those in, or each would end it.
        let is_in_stretch = |last: Wave| stretch.0 == origin && stretch.1 <= last && wave <= stretch.2;
        let before = spans.before(wave).filter(|&(last, own)| noted.is_some() && *own == noted && is_in_stretch(last));
        spans.set(before.map_or(wave, |(last, _)| last + 1), wave, noted);
    }

    fn on_blob(&mut self, key: Key, held: HeldCode, is_named: bool) {
        let width = |(code, index): HeldCode| (index.map_or(1, |_| code.k), code.k);
        let known = self.blobs.entry(key).or_insert((held, is_named));
        known.0 = if width(held) <= width(known.0) { held } else { known.0 };
        let all = (key, NotedBlock::default())..;
        for (_, block) in Vec::from_iter(self.awaited.range(all).copied().take_while(|it| it.0 == key)) {
            self.awaited.remove(&(key, block));
            let Some(blobs) = self.waiting.get_mut(&block) else { continue };
            blobs.iter_mut().filter(|it| it.0 == key).for_each(|it| it.1 = Some(held));
            if blobs.iter().all(|(_, held)| held.is_some()) {
                self.waiting.remove(&block).into_iter().for_each(|blobs| self.settle(block, blobs));
            }
        }
    }

    /// Takes the ledger of a segment that the start has skipped. Its blobs and blocks may meet those of any other.
    pub fn absorb(&mut self, other: Self) {
        other.changed.into_iter().for_each(|(first, last)| self.on_changed(first, last));
        self.segments.extend(other.segments);
        for (key, (held, is_named)) in other.blobs {
            let is_awaited = self.awaited.range((key, NotedBlock::default())..).next().is_some_and(|it| it.0 == key);
            if !is_named || is_awaited {
                self.on_blob(key, held, is_named);
            }
        }
        for (block, mut blobs) in other.waiting {
            blobs.iter_mut().for_each(|(key, held)| *held = held.or_else(|| Some(self.blobs.get(key)?.0)));
            self.settle(block, blobs);
        }
    }

    /// Call it only once all segments are noted. A block may come after the news of a checkpoint, so it lags by one.
    pub fn on_checkpoint(&mut self, checkpoint: Wave) {
        if checkpoint > self.checkpoints[1] {
            self.checkpoints = [self.checkpoints[1], checkpoint];
            let old = self.checkpoints[0];
            self.blobs = self.blobs.split_off(&Key::first_after(old));
            self.waiting.retain(|&(wave, ..), _| wave > old);
            self.awaited.retain(|&(_, (wave, ..))| wave > old);
        }
    }

    /// The blobs that a copy's blocks name are no longer at hand, but they are the same.
    pub fn on_copied(&mut self, from: u64, to: u64) {
        if let Some(codes) = self.segments.get(&from).cloned() {
            self.segments.insert(to, codes);
        }
    }

    pub fn has(&self, segment: u64) -> bool {
        self.segments.contains_key(&segment)
    }

    pub fn forget(&mut self, segment: u64) {
        self.segments.remove(&segment);
    }

    /// The disk may have lost any of them.
    pub fn forget_blobs(&mut self) {
        self.blobs.clear();
    }

    /// The segments that hold nothing but cuts by slot.
    pub fn recuts(&self) -> impl Iterator<Item = u64> {
        self.segments.iter().filter(|(_, codes)| codes.has == [true, false]).map(|(&id, _)| id)
    }

    pub fn on_changed(&mut self, first: Wave, last: Wave) {
        if !has_all(&self.changed, first, last) {
            hold(&mut self.changed, first, last);
        }
    }

    pub fn has_changed(&self, through: Wave) -> bool {
        self.changed.range(..=through).next().is_some()
    }

    /// Brings the book and the unknown waves up to date for these waves.
    pub fn revise(&mut self, (first, through): (Wave, Wave), index: &Index) {
        let mut stale = Runs::new();
        for (&from, &last) in self.changed.range(..=through) {
            hold(&mut stale, page_of(from), page_of(last.min(through)) + PAGE_WAVES - 1);
        }
        self.changed = [(through + 1, Wave::MAX)].into();
        for (from, end) in stale {
            self.revise_pages((from, end), (page_of(first), through), index.first_extents());
        }
        release_run(&mut self.unknown, 0, first.saturating_sub(1));
        if self.book.range(..page_of(first)).next().is_some() {
            Arc::make_mut(&mut self.book).retain(|&page, _| page >= page_of(first));
        }
    }

    /// Takes the waves of some pages, those that the book is to have, and the extents that count, oldest first.
    fn revise_pages(
        &mut self,
        (from, end): (Wave, Wave),
        (first, through): (Wave, Wave),
        extents: impl Iterator<Item = FirstExtent>,
    ) {
        let (mut parts, mut known) = ([(); 2].map(|()| WaveSpans::default()), Runs::new());
        release_run(&mut self.unknown, from, end);
        for FirstExtent { segment, origin, first: start, last } in extents {
            let (start, last) = (start.max(from).max(first), last.min(end).min(through));
            if start > last {
                continue;
            }
            hold(&mut self.unknown, start, last);
            let Some(noted) = self.segments.get(&segment).and_then(|it| it.by_origin.get(&origin)) else { continue };
            let mut own = Runs::from([(start, last)]);
            for (noted, part) in noted.iter().zip(&mut parts) {
                noted.within(start, last).for_each(|(first, last, it)| match it {
                    Some(codes) => part.set(first, last, codes),
                    None => release_run(&mut own, first, last),
                });
            }
            own.into_iter().for_each(|(first, last)| hold(&mut known, first, last));
        }
        known.into_iter().for_each(|(first, last)| release_run(&mut self.unknown, first, last));
        let book = Arc::make_mut(&mut self.book);
        let mut old = BTreeMap::from_iter(book.extract_if(from..=end, |_, _| true));
        for (at, page) in pages(&parts) {
            book.insert(at, old.remove(&at).filter(|old| **old == page).unwrap_or_else(|| page.into()));
        }
    }
}

fn pages(parts: &[WaveSpans<&Arc<HeldCodes>>; 2]) -> BTreeMap<Wave, CodePage> {
    let mut pages = BTreeMap::<Wave, CodePage>::new();
    for (part, spans) in parts.iter().enumerate() {
        for (first, last, codes) in spans.within(0, Wave::MAX) {
            for page in (page_of(first)..=last).step_by(PAGE_WAVES as usize) {
                pages.entry(page).or_default()[part].push(first.max(page), last.min(page + PAGE_WAVES - 1), codes);
            }
        }
    }
    pages
}
