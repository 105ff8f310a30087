//! Sorted runs of pages, and how several are read as one.

use super::datum::{Datum, Direction, Place};
use super::neighbours::Neighbours;
use super::open_pages::OpenReader;
use super::page::{PageLayout, SealedPage};
use super::page_list::PageList;
use super::stretch::{self, Stretch, StretchMerge};
use crate::Prospect;
use crate::storage::chunk::chunk_bytes;
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// Data in order of key and time.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct SortedRun {
    pages: PageList,
    pub len: u64,
    /// The least and the greatest time.
    pub first_ms: u64,
    pub last_ms: u64,
}

impl SortedRun {
    pub fn new(data: &[Stretch], layout: PageLayout) -> Self {
        let mut run = Self::default();
        run.extend(data, layout);
        run
    }

    /// The data rise, and lie after those that it has.
    pub fn extend(&mut self, data: &[Stretch], layout: PageLayout) {
        let (mut start, mut weight, weight_max) = (0, 0, chunk_bytes());
        for (index, stretch) in data.iter().enumerate() {
            let first_ms = stretch.first.time_ms;
            self.first_ms = if self.len == 0 { first_ms } else { self.first_ms.min(first_ms) };
            (self.last_ms, self.len) = (self.last_ms.max(stretch.last_ms()), self.len + stretch.len() as u64);
            let (each, besides) = SealedPage::weights(stretch, data[..index].last(), layout);
            weight += each * stretch.len() + besides;
            if weight >= weight_max || index + 1 == data.len() {
                self.pages.push(SealedPage::new(&data[start..=index], layout));
                (start, weight) = (index + 1, 0);
            }
        }
    }

    pub fn seal(&self, prospect: Prospect) {
        self.pages.iter().for_each(|page| page.chunk().seal(prospect));
    }

    /// Those that may have data in the extent.
    fn pages_in(&self, &ScanExtent { first, last, .. }: &ScanExtent) -> &[SealedPage] {
        if first.key == last.key && (self.last_ms < first.time_ms || last.time_ms < self.first_ms) {
            return &[];
        }
        let pages = &self.pages[self.pages.partition_point(|page| page.last < (first.key, first.time_ms))..];
        &pages[..pages.partition_point(|page| page.first <= (last.key, last.time_ms))]
    }

    /// The datum of an extent of one place.
    pub fn get(&self, place: &ScanExtent) -> Option<Datum> {
        self.pages_in(place).iter().find_map(|page| {
            let mut reader = page.open();
            let row = reader.count_before(place.first, false);
            (row < reader.len()).then(|| reader.get(row)).filter(|datum| datum.place() == place.first)
        })
    }

    pub fn offer_to(&self, found: &mut Neighbours) {
        let (pages, place) = (self.pages_in(&found.extent), found.place());
        let own = pages.partition_point(|page| page.last < (place.key, place.time_ms));
        for page in &pages[own.saturating_sub(1)..pages.len().min(own + 2)] {
            let mut reader = page.open();
            let rows = reader.rows_of(place.key);
            let row = reader.search(rows.clone(), place, false);
            (row.max(rows.start + 1) - 1..rows.end.min(row + 2)).for_each(|row| found.offer(reader.get(row)));
        }
    }

    /// Where its pages begin, as far as that is after this place.
    pub fn starts_after(&self, place: Place) -> impl Iterator<Item = Place> {
        let pages = &self.pages[self.pages.partition_point(|page| page.first <= (place.key, place.time_ms))..];
        pages.iter().map(|page| Place::first(page.first.0, page.first.1))
    }
}

/// The data of some runs, rising, of which a later one hides an earlier one's at the same place.
pub(super) fn read(runs: &[SortedRun], extent: &ScanExtent) -> Vec<Stretch> {
    read_by(stretch::merge, runs, extent)
}

pub(super) fn read_by(merge: StretchMerge, runs: &[SortedRun], extent: &ScanExtent) -> Vec<Stretch> {
    let (mut layers, mut layer, mut has_several) = (Vec::new(), Vec::new(), false);
    for run in runs {
        for page in run.pages_in(extent) {
            let (mut reader, bound) = (page.open(), |place: Place| (place.key, place.time_ms));
            let of_key = (extent.first.key == extent.last.key).then(|| reader.rows_of(extent.first.key));
            let start = match of_key.clone() {
                _ if page.first > bound(extent.first) => 0,
                Some(rows) if extent.first.time_ms < run.first_ms => rows.start,
                Some(rows) => reader.search(rows, extent.first, false),
                None => reader.count_before(extent.first, false),
            };
            let end = match of_key {
                _ if page.last < bound(extent.last) => reader.len(),
                Some(rows) if run.last_ms < extent.last.time_ms => rows.end,
                Some(rows) => reader.search(rows, extent.last, true),
                None => reader.count_before(extent.last, true),
            };
            reader.read(start..end, &mut layer);
        }
        match layers.is_empty() {
            true => std::mem::swap(&mut layers, &mut layer),
            false => {
                layers.append(&mut layer);
                has_several = true;
            }
        }
    }
    if has_several { merge(layers) } else { layers }
}

/// What a scan reads: both places, and all between.
#[derive(Clone, Copy)]
pub(crate) struct ScanExtent {
    pub first: Place,
    pub last: Place,
    pub direction: Direction,
}

impl ScanExtent {
    pub(super) fn from(first: Place) -> Self {
        Self { first, last: Place::MAX, direction: Direction::Rising }
    }
}

struct RunCursor<'a> {
    run: &'a SortedRun,
    pages: std::slice::Iter<'a, SealedPage>,
    page: Option<(OpenReader, Range<u64>)>,
    peeked: Option<(Place, Datum)>,
}

impl<'a> RunCursor<'a> {
    /// `None` if the index tells that the run has nothing there.
    fn new(run: &'a SortedRun, extent: &ScanExtent) -> Option<Self> {
        let pages = run.pages_in(extent);
        (!pages.is_empty()).then(|| Self { run, pages: pages.iter(), page: None, peeked: None })
    }

    #[inline]
    fn peek(&mut self, &ScanExtent { first, last, direction }: &ScanExtent) -> Option<Place> {
        while self.peeked.is_none() {
            if let Some((reader, rows)) = &mut self.page
                && let Some(row) = direction.next(rows)
            {
                let datum = reader.get(row);
                self.peeked = Some((datum.place(), datum)).filter(|(place, _)| (first..=last).contains(place));
                self.page.take_if(|_| self.peeked.is_none());
            } else {
                let mut reader = direction.next(&mut self.pages)?.open();
                let rows = match direction {
                    Direction::Rising => reader.count_before(first, false)..reader.len(),
                    Direction::Falling => 0..reader.count_before(last, true),
                };
                self.page = Some((reader, rows));
            }
        }
        self.peeked.as_ref().map(|(place, _)| *place)
    }
}

/// The data of some runs, of which a later one hides an earlier one's at the same place.
pub(super) struct MergedRuns<'a> {
    /// The latest first.
    cursors: Vec<RunCursor<'a>>,
    extent: ScanExtent,
}

impl<'a> MergedRuns<'a> {
    pub fn new(runs: &'a [SortedRun], extent: ScanExtent) -> Self {
        Self { cursors: runs.iter().rev().filter_map(|run| RunCursor::new(run, &extent)).collect(), extent }
    }
}

impl Iterator for MergedRuns<'_> {
    type Item = Datum;

    fn next(&mut self) -> Option<Datum> {
        let (Self { cursors, extent }, mut best) = (self, None::<Place>);
        let (direction, mut indexes) = (extent.direction, (0..cursors.len()).rev());
        // Runs mostly follow each other in time, so in this order one key's scan opens only the run that it needs.
        while let Some(index) = direction.next(&mut indexes) {
            let cursor = &mut cursors[index];
            let nearest_ms = if direction == Direction::Rising { cursor.run.first_ms } else { cursor.run.last_ms };
            let is_beyond = |best: Place| direction.compare(best.time_ms, nearest_ms).is_lt();
            if !(extent.first.key == extent.last.key && best.is_some_and(is_beyond))
                && let Some(place) = cursor.peek(extent)
                && best.is_none_or(|best| direction.compare(place, best).is_lt())
            {
                best = Some(place);
            }
        }
        let best = best?;
        let there = cursors.iter_mut().filter_map(|cursor| cursor.peeked.take_if(|(place, _)| *place == best));
        there.reduce(|latest, _| latest).map(|(_, datum)| datum)
    }
}
