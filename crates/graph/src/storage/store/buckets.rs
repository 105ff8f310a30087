//! The sealed part of a store, in buckets of whole days.
//!
//! A bucket is a stack of sorted runs, the largest below. What is written goes on top, and runs of like
//! size are merged. When the writing moves on, the bucket is merged into one run, and corrections then form a small
//! overlay on it. A busy store has a bucket for each day. A quiet one has many days in each, and so has few chunks.
//!
//! All of this is done by writes, and never by reads or saves, so twins have the same chunks.

use super::datum::{Datum, Place};
use super::neighbours::Neighbours;
use super::packed::DAY_MS;
use super::page::PageLayout;
use super::run::{self, MergedRuns, ScanExtent, SortedRun};
use super::stretch::{self, Stretch, StretchMerge, batch_len_max};
use crate::Prospect;
use itertools::Itertools;
use serde::{Deserialize, Serialize, Serializer};
use std::ops::Range;

/// A merge of more data than this is done in steps, one with each batch, so that no wave waits long.
fn step_len() -> usize {
    64 * batch_len_max()
}

const STEP_PAGES: usize = 4;
/// So many runs of like size are merged.
const FAN_IN: u64 = 4;
/// A bucket is at rest once the others have taken this many times its data since it took any.
const REST_TIMES: u64 = 2;
/// It then keeps so many runs above its first, with less than this part of its data. Each run takes memory.
const OVERLAY_RUNS_MAX: usize = 2;
const OVERLAY_PART: u64 = 4;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Buckets<const DAYS: u64> {
    /// Rising. None is empty, and no two share a day.
    #[serde(serialize_with = "save_sealing")]
    buckets: Vec<Bucket>,
    /// Of all runs, with what is hidden or expired.
    len: u64,
    /// The next bucket to clear of expired data.
    sweep: usize,
    /// How many data it has ever taken.
    taken: u64,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Bucket {
    runs: Vec<SortedRun>,
    merge: Option<Box<LongMerge>>,
    /// The store's count when this last took any. It is 0, and so short in a save, while there is nothing to merge.
    taken: u64,
}

/// Readers go by the old runs until it is done.
#[derive(Clone, Serialize, Deserialize)]
struct LongMerge {
    runs: Range<usize>,
    done: SortedRun,
    next: Place,
}

/// Marks the pages that are likely to stay: those of all but the newest bucket, unless they are about to be merged.
fn save_sealing<S: Serializer>(buckets: &[Bucket], serializer: S) -> Result<S::Ok, S::Error> {
    let is_soon_merged = |age: u64, bucket: &Bucket| age <= REST_TIMES + 1 && bucket.pile() == Some(0);
    let older = (0..).zip(buckets.iter().rev()).skip(1);
    let settled = older.filter(|&(age, bucket)| bucket.merge.is_none() && !is_soon_merged(age, bucket));
    let day_len = buckets.iter().map(Bucket::len).max().unwrap_or(0);
    for run in settled.flat_map(|(_, bucket)| &bucket.runs) {
        let is_whole = OVERLAY_PART * (day_len - run.len) < day_len;
        run.seal(if is_whole { Prospect::Lasting } else { Prospect::Passing });
    }
    buckets.serialize(serializer)
}

#[derive(Clone, Copy)]
pub(super) struct Sealing<'a> {
    /// Gives the time before which a key's data have expired.
    pub first_ms: &'a dyn Fn(u64) -> u64,
    pub layout: PageLayout,
}

impl<const DAYS: u64> Buckets<DAYS> {
    fn day(time_ms: u64) -> u64 {
        time_ms / (DAYS * DAY_MS)
    }

    /// For a store that seals whole days, whose newest is then as likely to stay as any. So it is stored only once.
    pub fn seal_newest(&self) {
        if let [.., before, newest] = &self.buckets[..]
            && let [run] = &newest.runs[..]
            && run.len >= self.full_len()
            && OVERLAY_PART * before.len().saturating_sub(run.len) < before.len()
        {
            run.seal(Prospect::Lasting);
        }
    }

    /// For one key.
    fn touching(&self, extent: &ScanExtent) -> &[Bucket] {
        let buckets = &self.buckets[self.buckets.partition_point(|it| it.last_ms() < extent.first.time_ms)..];
        &buckets[..buckets.partition_point(|it| it.first_ms() <= extent.last.time_ms)]
    }

    /// As [`scan`](Self::scan), rising and bucket by bucket.
    pub fn read(&self, extent: ScanExtent, merge: StretchMerge) -> impl Iterator<Item = Vec<Stretch>> {
        self.touching(&extent).iter().map(move |bucket| run::read_by(merge, &bucket.runs, &extent))
    }

    /// Of all keys, bucket by bucket.
    pub fn read_all(&self) -> impl Iterator<Item = Stretch> {
        self.buckets.iter().flat_map(|bucket| run::read(&bucket.runs, &ScanExtent::from(Place::MIN)))
    }

    /// Of one key. It may have expired data.
    pub fn scan(&self, extent: ScanExtent) -> impl Iterator<Item = Datum> {
        let mut buckets = self.touching(&extent).iter();
        std::iter::from_fn(move || extent.direction.next(&mut buckets))
            .flat_map(move |bucket| MergedRuns::new(&bucket.runs, extent))
    }

    /// The datum of an extent of one place.
    pub fn get(&self, place: &ScanExtent) -> Option<Datum> {
        self.touching(place).first()?.runs.iter().rev().find_map(|run| run.get(place))
    }

    pub fn offer_to(&self, found: &mut Neighbours) {
        let runs = self.touching(&found.extent).iter().flat_map(|bucket| bucket.runs.iter().rev());
        runs.for_each(|run| run.offer_to(found));
    }

    /// Takes rising data, which hide those of the same places.
    pub fn add(&mut self, data: Vec<Stretch>, sealing: Sealing) {
        let (mut data, day) = (stretch::by_day(data, DAYS * DAY_MS), |it: &Stretch| Self::day(it.first.time_ms));
        data.sort_by_key(day);
        // Merging must keep up with the writing, however much comes at once.
        let steps = 1 + FAN_IN as usize * stretch::len_of(&data) / step_len();
        let mut rest = &mut data[..];
        while let Some(first) = rest.first() {
            let (index, last_day) = self.bucket_for(day(first), sealing);
            let (mine, later) = rest.split_at_mut(rest.partition_point(|it| day(it) <= last_day));
            mine.sort_by_key(|it| it.first.key);
            self.taken += stretch::len_of(mine) as u64;
            self.buckets[index].taken = self.taken;
            self.change(index, sealing, |bucket| {
                bucket.runs.push(SortedRun::new(mine, sealing.layout));
                bucket.outgrown()
            });
            rest = later;
        }
        for _ in 0..steps {
            let Some(index) = self.buckets.iter().position(|bucket| bucket.merge.is_some()) else { break };
            self.change(index, sealing, |bucket| {
                bucket.step(sealing);
                bucket.outgrown()
            });
        }
        if self.buckets.iter().all(|bucket| bucket.merge.is_none())
            && let Some((index, first)) = (0..self.buckets.len()).find_map(|index| Some((index, self.untidy(index)?)))
        {
            self.change(index, sealing, |_| Some(first));
        }
    }

    /// A bucket's [pile](Bucket::pile), once data have stopped coming, or it has as many as the finished one before it.
    fn untidy(&self, index: usize) -> Option<usize> {
        let (bucket, before) = (&self.buckets[index], self.buckets[..index].last());
        let is_whole = || before.is_some_and(|before| before.runs.len() == 1 && before.len() == bucket.len());
        bucket.pile().filter(|_| self.taken - bucket.taken >= REST_TIMES * bucket.len() || is_whole())
    }

    /// A bucket with this many data takes no further days.
    fn full_len(&self) -> u64 {
        let batch = batch_len_max() as u64;
        (self.len / 4).clamp(batch.div_ceil(4), 4 * batch)
    }

    /// Finds or makes it, and gives the last day that it may take with this one.
    fn bucket_for(&mut self, day: u64, sealing: Sealing) -> (usize, u64) {
        let first_from = |buckets: &[Bucket]| buckets.partition_point(|it| Self::day(it.last_ms()) < day);
        let after = first_from(&self.buckets);
        let has_room = |index: usize| self.buckets.get(index).is_some_and(|it| it.len() < self.full_len());
        let next_day = self.buckets.get(after).map_or(u64::MAX, |it| Self::day(it.first_ms()));
        if day < next_day && after > 0 && has_room(after - 1) {
            return (after - 1, next_day - 1);
        }
        if next_day <= day || has_room(after) {
            return (after, Self::day(self.buckets[after].last_ms()));
        }
        if !self.buckets.is_empty() {
            self.change(after.saturating_sub(1), sealing, |left| match sealing.layout {
                PageLayout::Plain => (left.runs.len() > 1).then_some(0),
                // A few late data are no reason to write a day again.
                PageLayout::ByDays => left.pile(),
            });
        }
        let index = first_from(&self.buckets);
        self.buckets.reserve_exact(1);
        self.buckets.insert(index, Bucket::default());
        (index, next_day - 1)
    }

    /// Changes a bucket, and then merges its runs from the one that `change` names, if it can.
    fn change(&mut self, index: usize, sealing: Sealing, change: impl FnOnce(&mut Bucket) -> Option<usize>) {
        let full_len = self.full_len();
        let bucket = &mut self.buckets[index];
        self.len -= bucket.len();
        let mut parts = Vec::new();
        if let Some(first) = change(bucket).filter(|&first| first >= bucket.first_free()) {
            if len_of(&bucket.runs[first..]) <= step_len() as u64 {
                let data = unexpired(run::read(&bucket.runs[first..], &ScanExtent::from(Place::MIN)), sealing);
                bucket.runs.truncate(first);
                match first {
                    0 => parts = Self::split(data, full_len, sealing.layout),
                    _ => bucket.runs.extend((!data.is_empty()).then(|| SortedRun::new(&data, sealing.layout))),
                }
            } else if bucket.merge.is_none() {
                let (runs, done) = (first..bucket.runs.len(), SortedRun::default());
                bucket.merge = Some(Box::new(LongMerge { runs, done, next: Place::MIN }));
            }
        }
        bucket.taken = if bucket.runs.len() > 1 { bucket.taken } else { 0 };
        self.len += bucket.len() + parts.iter().map(Bucket::len).sum::<u64>();
        if bucket.runs.is_empty() {
            self.buckets.splice(index..=index, parts);
        }
    }

    /// Into buckets, such that a day which would fill one has its own.
    fn split(mut data: Vec<Stretch>, full_len: u64, layout: PageLayout) -> Vec<Bucket> {
        let (full_len, day) = (full_len as usize, |it: &Stretch| Self::day(it.first.time_ms));
        // Each bucket's count of stretches, and of data.
        let mut sizes = Vec::new();
        if stretch::len_of(&data) < 2 * full_len {
            sizes.extend((!data.is_empty()).then_some((data.len(), 0)));
        } else {
            data = stretch::by_day(data, DAYS * DAY_MS);
            data.sort_by_key(day);
            for of_day in data.chunk_by(|one, next| day(one) == day(next)) {
                match (sizes.last_mut(), stretch::len_of(of_day)) {
                    (Some(last), len) if len.max(last.1) < full_len => *last = (last.0 + of_day.len(), last.1 + len),
                    (_, len) => sizes.push((of_day.len(), len)),
                }
            }
        }
        let mut rest = &mut data[..];
        let bucket = |(count, _)| {
            let data = rest.split_off_mut(..count).expect("the counts add up");
            data.sort_by_key(|it| it.first.key);
            Bucket { runs: vec![SortedRun::new(data, layout)], ..Bucket::default() }
        };
        sizes.into_iter().map(bucket).collect()
    }

    /// Drops the buckets that end before this time, and reads none of them.
    pub fn drop_before(&mut self, time_ms: u64) {
        let count = self.buckets.partition_point(|bucket| bucket.last_ms() < time_ms);
        self.len -= self.buckets.drain(..count).map(|bucket| bucket.len()).sum::<u64>();
    }

    /// A silent key, or a day with more than is kept, holds on to a bucket. This rewrites one if most data are dead.
    pub fn sweep(&mut self, live_len: u64, sealing: Sealing) {
        if self.len > 2 * live_len && self.buckets.iter().all(|bucket| bucket.merge.is_none()) {
            let index = self.sweep % self.buckets.len();
            self.sweep = index + 1;
            self.change(index, sealing, |_| Some(0));
        }
    }

    #[cfg(test)]
    pub fn len(&self) -> u64 {
        let are_apart = |one: &Bucket, next: &Bucket| Self::day(one.last_ms()) < Self::day(next.first_ms());
        assert!(self.buckets.is_sorted_by(are_apart));
        assert_eq!(self.len, self.buckets.iter().map(Bucket::len).sum::<u64>());
        self.len
    }
}

impl Bucket {
    fn len(&self) -> u64 {
        len_of(&self.runs)
    }

    fn first_ms(&self) -> u64 {
        self.runs.iter().map(|run| run.first_ms).min().unwrap_or(0)
    }

    fn last_ms(&self) -> u64 {
        self.runs.iter().map(|run| run.last_ms).max().unwrap_or(0)
    }

    /// The first run above those of a long merge.
    fn first_free(&self) -> usize {
        self.merge.as_ref().map_or(0, |merge| merge.runs.end)
    }

    /// The lowest run that those above it have outgrown. Each run takes room in every save, so a short one bears none.
    fn outgrown(&self) -> Option<usize> {
        let is_outgrown = |&index: &usize| match self.runs[index].len {
            short if short < batch_len_max() as u64 / 4 => index + 1 < self.runs.len(),
            len => (FAN_IN - 1) * len <= len_of(&self.runs[index + 1..]),
        };
        (self.first_free()..self.runs.len()).find(is_outgrown)
    }

    /// The first of the runs that late data have piled up.
    fn pile(&self) -> Option<usize> {
        let overlay = self.runs.get(1..).filter(|overlay| !overlay.is_empty())?;
        match OVERLAY_PART * len_of(overlay) >= self.len() {
            true => Some(0),
            false => (overlay.len() > OVERLAY_RUNS_MAX).then_some(1),
        }
    }

    fn step(&mut self, sealing: Sealing) {
        let Some(mut merge) = self.merge.take() else { return };
        let runs = &self.runs[merge.runs.clone()];
        let end = runs.iter().map(|run| run.starts_after(merge.next)).kmerge().nth(STEP_PAGES);
        let last = end.map_or(Place::MAX, Place::last_before);
        merge.done.extend(
            &unexpired(run::read(runs, &ScanExtent { last, ..ScanExtent::from(merge.next) }), sealing),
            sealing.layout,
        );
        match end {
            Some(end) => self.merge.insert(merge).next = end,
            None => _ = self.runs.splice(merge.runs, Some(merge.done).filter(|run| run.len > 0)),
        }
    }
}

fn len_of(runs: &[SortedRun]) -> u64 {
    runs.iter().map(|run| run.len).sum()
}

/// Of data in order of key.
pub(super) fn unexpired(mut data: Vec<Stretch>, sealing: Sealing) -> Vec<Stretch> {
    let mut last = None;
    data.retain_mut(|stretch| {
        last.take_if(|(key, _)| *key != stretch.first.key);
        let (_, first_ms) = *last.get_or_insert_with(|| (stretch.first.key, (sealing.first_ms)(stretch.first.key)));
        let expired = stretch.count_before_ms(first_ms);
        expired == 0 || stretch.part(expired..stretch.len()).map(|kept| *stretch = kept).is_some()
    });
    data
}
