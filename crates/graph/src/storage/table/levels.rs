//! The stored part of a table: a log-structured merge tree with levelled compaction.
//!
//! Each level is a sorted run of pages, and holds a quarter as many rows as the one below, or an eighth if that is the
//! bottom. So rows that were replaced add a sixth at most. A row hides those of its key
//! further down. A level that is too full merges one page at a time into the next, in proportion to what is written, so
//! no write waits for much. Rows beyond all stored keys go straight to the bottom, so a series that grows at its end has
//! one level.

use super::page::{Buffer, TablePage, TableRows, is_tombstone};
use crate::storage::chunk::chunk_bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::collections::VecDeque;
use std::ops::Range;

/// Of the sizes of two levels, as a power of two.
const RATIO_BITS: usize = 2;
/// Added to that above the bottom.
const BOTTOM_BITS: usize = 1;
/// Of the lower level's pages in one merge.
const MERGED_PAGES_MAX: usize = 8;
/// Pages at the end are joined until they have this many rows, or a quarter of all. Rows that are removed from the front
/// take room until their whole page is.
const JOINED_ROWS: usize = 256;

/// From the bottom up. The last is not empty.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(transparent)]
pub(super) struct TableLevels(Vec<TableLevel>);

#[derive(Clone, Default)]
struct TableLevel {
    pages: VecDeque<TablePage>,
    rows: usize,
    /// The key from which the next merge takes rows, and which no page spans. Merges go round, so each finds its part of
    /// the level at its fullest.
    cursor: u128,
}

/// A row of a page.
#[derive(Clone, Copy)]
pub(super) struct Found<'a> {
    pub key: u128,
    page: &'a TablePage,
    row: usize,
}

impl<'a> Found<'a> {
    #[inline]
    fn new(page: &'a TablePage, row: usize) -> Self {
        Self { key: page.key(row), page, row }
    }

    #[inline]
    pub fn is_tombstone(self) -> bool {
        !self.page.is_all_live && self.read(is_tombstone)
    }

    #[inline]
    pub fn read<T>(self, read: impl FnOnce(&[u8]) -> T) -> T {
        read(self.page.value(self.row, &mut Buffer::default()))
    }
}

impl TableLevel {
    /// The first page that does not end before the key.
    #[inline]
    fn page_of(&self, key: u128) -> usize {
        self.pages.partition_point(|page| page.last < key)
    }

    fn rows_from(&self, key: u128) -> impl Iterator<Item = Found<'_>> {
        let rows = move |page| (TablePage::seek(page, key)..page.rows().end).map(move |row| Found::new(page, row));
        self.pages.range(self.page_of(key)..).flat_map(rows)
    }

    fn at_or_before(&self, key: u128) -> Option<Found<'_>> {
        let page = &self.pages[self.pages.partition_point(|page| page.first <= key).checked_sub(1)?];
        let row = page.seek(key.min(page.last));
        Some(Found::new(page, row - usize::from(page.key(row) > key)))
    }

    /// The pages that have keys between these two.
    fn overlap(&self, first: u128, last: u128) -> Range<usize> {
        self.page_of(first)..self.pages.partition_point(|page| page.first <= last)
    }

    /// Drops the rows of a page before this one.
    #[inline]
    fn trim(&mut self, place: usize, row: usize) {
        let rows = self.pages[place].rows();
        self.rows -= row - rows.start;
        if row < rows.end { self.pages[place].start_at(row) } else { _ = self.pages.remove(place) }
    }

    /// Replaces some pages by their rows and the newer ones, which lie between those pages' neighbours.
    fn rewrite(&mut self, pages: Range<usize>, newer: &TableRows, mut new: Range<usize>, is_bottom: bool) {
        let older: usize = self.pages.range(pages.clone()).map(|page| page.rows().len()).sum();
        let mut merged = TableRows::with_capacity(older + new.len());
        let take_new = |merged: &mut TableRows, row: usize| {
            if !(is_bottom && is_tombstone(newer.value(row))) {
                merged.push(newer.keys[row], newer.value(row));
            }
        };
        for page in self.pages.drain(pages.clone()) {
            for row in page.rows() {
                let (key, mut is_hidden) = (page.key(row), false);
                while new.start < new.end && newer.keys[new.start] <= key {
                    is_hidden = newer.keys[new.start] == key;
                    take_new(&mut merged, new.start);
                    new.start += 1;
                }
                if !is_hidden {
                    merged.copy(key, &page, row);
                }
            }
        }
        new.for_each(|row| take_new(&mut merged, row));
        self.rows = self.rows - older + merged.len();
        for (place, page) in (pages.start..).zip(merged.into_pages(chunk_bytes())) {
            self.pages.insert(place, page);
        }
    }

    fn merge(&mut self, newer: &TableRows, count: usize, is_bottom: bool) {
        let behind = newer.keys[..count].partition_point(|&key| key < self.cursor);
        for new in [0..behind, behind..count].into_iter().filter(|new| !new.is_empty()) {
            let mut pages = self.overlap(newer.keys[new.start], newer.keys[new.end - 1]);
            let has_room = |place: usize| {
                let is_on_this_side = |page: &&TablePage| (page.first < self.cursor) == (new.start < behind);
                self.pages.get(place).filter(is_on_this_side).is_some_and(|page| page.weight() < chunk_bytes() / 4)
            };
            if pages.is_empty() && has_room(pages.start.wrapping_sub(1)) {
                pages.start -= 1;
            } else if pages.is_empty() && has_room(pages.end) {
                pages.end += 1;
            }
            self.rewrite(pages, newer, new, is_bottom);
        }
    }

    /// Joins the last pages when there are about four of a size, so each row is rewritten a few times only.
    fn append(&mut self, newer: &TableRows, new: Range<usize>) {
        let (mut rows, mut bytes, mut start) = (new.len(), 0, self.pages.len());
        for (place, page) in self.pages.iter().enumerate().rev() {
            let (own, later) = (page.rows().len(), rows);
            (rows, bytes) = (rows + own, bytes + page.weight());
            if own > JOINED_ROWS.max(self.rows / 4) / 2 || page.weight() > chunk_bytes() / 4 || bytes > chunk_bytes() {
                break;
            }
            if 3 * own <= later {
                start = place;
            }
        }
        self.rewrite(start..self.pages.len(), newer, new, true);
    }

    /// Merges a page, or a part of it, into the level below. Gives the count of its rows.
    fn merge_into(&mut self, lower: &mut Self, is_bottom: bool) -> usize {
        let place = self.page_of(self.cursor) % self.pages.len();
        let page = &self.pages[place];
        let overlap = lower.overlap(page.first, page.last);
        let beyond = (overlap.len() > MERGED_PAGES_MAX).then(|| lower.pages[overlap.start + MERGED_PAGES_MAX].first);
        let taken = page.rows().start..beyond.map_or(page.rows().end, |key| page.seek(key));
        let mut rows = TableRows::with_capacity(taken.len());
        page.copy_to(taken.clone(), &mut rows);
        lower.merge(&rows, rows.len(), is_bottom);
        self.trim(place, taken.end);
        self.cursor = self.pages.get(place).map_or(0, |next| next.first);
        rows.len()
    }
}

impl TableLevels {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    fn newest_first(&self) -> impl Iterator<Item = &TableLevel> {
        self.0.iter().rev()
    }

    pub fn pages(&self) -> impl DoubleEndedIterator<Item = &TablePage> {
        self.0.iter().flat_map(|level| &level.pages)
    }

    pub fn get(&self, key: u128) -> Option<Found<'_>> {
        self.newest_first().find_map(|level| {
            let page = level.pages.get(level.page_of(key))?;
            Some(Found::new(page, page.seek(key))).filter(|found| found.key == key)
        })
    }

    #[inline]
    pub fn first(&self) -> Option<Found<'_>> {
        let page = self.newest_first().filter_map(|level| level.pages.front()).min_by_key(|page| page.first)?;
        Some(Found { key: page.first, page, row: page.rows().start })
    }

    pub fn last_key(&self) -> Option<u128> {
        self.0.iter().filter_map(|level| Some(level.pages.back()?.last)).max()
    }

    pub fn at_or_before(&self, key: u128) -> Option<Found<'_>> {
        self.0.iter().filter_map(|level| level.at_or_before(key)).max_by_key(|found| found.key)
    }

    /// The rows that none hides, rising.
    pub fn rows_from(&self, key: u128) -> impl Iterator<Item = Found<'_>> {
        let mut runs: Vec<_> = self.newest_first().map(|level| level.rows_from(key).peekable()).collect();
        std::iter::from_fn(move || {
            let least = runs.iter_mut().filter_map(|run| run.peek().copied()).min_by_key(|found| found.key)?;
            runs.iter_mut().for_each(|run| _ = run.next_if(|found| found.key == least.key));
            Some(least)
        })
    }

    /// No stored key is less. So this needs no tombstone.
    #[inline]
    pub fn remove_least(&mut self, key: u128) {
        for level in &mut self.0 {
            if let Some(page) = level.pages.front().filter(|page| page.first == key) {
                level.trim(0, page.rows().start + 1);
            }
        }
        self.drop_empty();
    }

    /// `usual_rows` is how many come at a time.
    pub fn store(&mut self, rows: &TableRows, usual_rows: usize) {
        let within = self.last_key().map_or(0, |last| rows.keys.partition_point(|&key| key <= last));
        if self.0.is_empty() {
            self.0 = vec![TableLevel::default()];
        }
        if within < rows.len() {
            self.0[0].append(rows, within..rows.len());
        }
        if within > 0 {
            let height = ((self.0[0].rows >> BOTTOM_BITS) / (2 * usual_rows)).max(1).ilog2() as usize / RATIO_BITS;
            let top = height.max(self.0.len() - 1);
            self.0.resize_with(top + 1, TableLevel::default);
            self.0[top].merge(rows, within, top == 0);
        }
        self.compact(2 * rows.len());
        self.drop_empty();
    }

    /// Each level that is too full passes down about this many rows at most.
    fn compact(&mut self, rows_max: usize) {
        for height in (1..self.0.len()).rev() {
            let (room, mut moved) = (self.0[0].rows >> (height * RATIO_BITS + BOTTOM_BITS), 0);
            let [lower, upper] = self.0.get_disjoint_mut([height - 1, height]).expect("both exist");
            while upper.rows > room && moved < rows_max {
                moved += upper.merge_into(lower, height == 1);
            }
        }
    }

    #[inline]
    fn drop_empty(&mut self) {
        while self.0.pop_if(|level| level.pages.is_empty()).is_some() {}
    }
}

impl Serialize for TableLevel {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        (&self.pages, self.cursor).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for TableLevel {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (pages, cursor) = <(VecDeque<TablePage>, u128)>::deserialize(deserializer)?;
        Ok(Self { rows: pages.iter().map(|page| page.rows().len()).sum(), pages, cursor })
    }
}
