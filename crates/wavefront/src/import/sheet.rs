//! A file's rows in the order of sending, and the updates that they stand for.

use super::entry::{Entry, RowKind, Shelf};
use super::gaps::{FineMeters, Gap};
use super::misread::Misreading;
use super::progress::Extent;
use super::record::Hull;
use super::row::{Row, Standing};
use super::sort::{Cursor, Item, Sorted, Sorter};
use anyhow::Result;
use std::borrow::Borrow;
use std::collections::{BTreeMap, BTreeSet};
use wavefront_client::SignalInfo;
use wavefront_graph::{KeyName, Naming, Quality, SignalId, Update};
use xxhash_rust::xxh3::xxh3_64;

pub struct Sheet<'a> {
    pub(super) rows: Sorted<Row>,
    pub(super) summary: Summary,
    /// The file's first meter, and then those that it may have had before it gained earlier rows at its end.
    pub(super) first_meters: Vec<(SignalId, u64)>,
    pub(super) shelf: Shelf,
    /// Rising.
    pub(super) signals: &'a [SignalInfo],
    /// Those that it has rows for, rising.
    pub(super) sources: Vec<u32>,
    pub(super) selection: Selection,
    pub(super) misreading: Option<Misreading>,
    /// Some of its dates have no time of day.
    pub(super) presumes_midnight: bool,
    /// Those in which its rows do not withdraw every reading that could begin there.
    pub(super) coarse_gaps: Vec<Gap>,
    pub(super) fine_meters: FineMeters,
    pub left_out: LeftOut,
    /// By key space, to be saved before any row.
    pub names: BTreeMap<String, Vec<KeyName>>,
}

/// Which of a file's meters are read.
pub struct Selection {
    pub only: BTreeSet<String>,
    pub ignored_meters: BTreeSet<String>,
}

/// What the file holds besides the rows that are sent.
#[derive(Clone, Copy)]
pub struct LeftOut {
    pub gaps: u64,
    pub unwanted: u64,
    pub titles: u64,
    /// Rows of a reading for which another row stands.
    pub superseded: u64,
    /// The last line, as it is still being written.
    pub is_cut: bool,
}

/// What is known of the rows without reading them.
#[derive(Default)]
pub struct Summary {
    /// These two are by [`RowKind`].
    extents: [Extent; 3],
    times: [Hull; 3],
    /// In the file's order.
    pub first: Option<Entry>,
    pub superseded: u64,
    pub has_keyed: bool,
}

impl Summary {
    #[inline]
    pub fn add(&mut self, row: &Row) {
        self.extents[row.kind as usize].add(row);
        self.times[row.kind as usize].add(row.at_ms());
        if self.first.as_ref().is_none_or(|first| row.place.rows_before < first.place.rows_before) {
            self.first = Some(row.entry);
        }
        self.superseded += u64::from(row.standing != Standing::Stands);
        self.has_keyed |= row.has(Entry::KEYED);
    }
}

impl<'a> Sheet<'a> {
    /// How many rows a first import sends.
    pub fn update_count(&self) -> u64 {
        self.summary.extents.iter().map(|extent| extent.rows).sum::<u64>() - self.summary.superseded
    }

    /// A date alone could be a gas day's, whose volume would count for the day before.
    pub fn check_days(&self, survey: &wavefront_proto::Survey) -> Result<()> {
        let is_shifted = |source: &&u32| self.presumes_midnight && survey.of_shifted_days.binary_search(source).is_ok();
        let Some(&source) = self.sources.iter().find(is_shifted) else { return Ok(()) };
        anyhow::bail!(
            "a date has no time of day, and {:?} counts in periods with a `day_from`: write behind each date \
             when its day begins, as in 2027-01-05 06:00 for a gas day, or 2027-01-05 00:00",
            self.name(SignalId(source))
        )
    }

    /// Those rows' updates, in the order in which they are sent.
    pub fn updates(&self) -> Result<impl Iterator<Item = Result<Update>>> {
        let mut groups = self.groups()?;
        let mut next = move || groups.next()?.map(|group| self.update(standing(group))).transpose();
        Ok(std::iter::from_fn(move || next().transpose()))
    }

    /// Whether its revision has the bit of an estimate. Before version 6, that bit is part of the number.
    pub fn is_estimate(&self, update: &Update) -> bool {
        signal(self.signals, update.source).takes_estimates && update.quality() == Quality::Estimated
    }

    pub fn naming_of(&self, update: &Update) -> &Naming {
        &signal(self.signals, update.source).naming
    }

    pub fn source_of(&self, update: &Update) -> &'a str {
        self.name(update.source)
    }

    pub(super) fn groups(&self) -> Result<Groups<'_>> {
        Groups::of(&self.rows)
    }

    pub(super) fn extent(&self, kind: RowKind) -> Extent {
        self.summary.extents[kind as usize]
    }

    pub(super) fn times(&self, kind: RowKind) -> Hull {
        self.summary.times[kind as usize]
    }

    pub(super) fn has(&self, kind: RowKind) -> bool {
        self.extent(kind).rows > 0
    }

    /// Whether it has events or undated rows, which nothing can revise once they have counted.
    pub(super) fn has_final_rows(&self) -> bool {
        self.has(RowKind::Event) || self.has(RowKind::Undated)
    }

    /// Of its meter, time and value, wherever it stands.
    pub(super) fn content_hash(&self, entry: &Entry) -> Result<u64> {
        let update @ Update { key, at_ms, .. } = &self.update(entry)?;
        Ok(xxh3_64(format!("{}\0{key}\0{}\0{at_ms:?}", self.source_of(update), update.written_value()).as_bytes()))
    }

    pub(super) fn name(&self, source: SignalId) -> &'a str {
        &signal(self.signals, source).name
    }

    /// Its source's name and its key.
    pub(super) fn meter(&self, entry: &Entry) -> (&'a str, u64) {
        (self.name(SignalId(entry.source)), entry.key)
    }

    #[inline]
    pub(super) fn update(&self, entry: &Entry) -> Result<Update> {
        let ((source, key), at_ms, until_ms) = (entry.meter(), entry.at_ms(), entry.until_ms());
        let update =
            Update { at_ms, until_ms, revision: entry.revision, ..Update::new(source, key, self.shelf.value(entry)?) };
        Ok(if entry.has(Entry::ESTIMATED) { update.with_quality(Quality::Estimated) } else { update })
    }

    /// As a batch holds it: an event with its number.
    #[inline]
    pub(super) fn sent_update(&self, row: &Row) -> Result<Update> {
        let update = self.update(row)?;
        let revision = if row.kind == RowKind::Event { row.number } else { update.revision };
        Ok(Update { revision, is_replaced: row.standing == Standing::Replaced, ..update })
    }

    /// The lines of the file's first rows of this kind, for a message.
    pub(super) fn lines_of_first(&self, kind: RowKind, count: u64) -> Result<String> {
        let (mut all, mut first, mut left) = (Sorter::default(), Hull::default(), 0..count);
        self.rows.scan(|row| {
            if row.kind == kind {
                all.push([row.line]);
            }
        })?;
        all.finish()?.scan(|&[line]| first.add(left.next().map(|_| line)))?;
        Ok(first.as_lines())
    }
}

pub(super) struct Groups<'a, T: Item = Row> {
    cursor: Cursor<'a, T>,
    group: Vec<Row>,
    /// How many have been given.
    pub count: u64,
}

impl<'a, T: Item + Borrow<Row>> Groups<'a, T> {
    pub fn of(rows: &'a Sorted<T>) -> Result<Self> {
        Ok(Self { cursor: rows.cursor()?, group: Vec::new(), count: 0 })
    }

    #[inline]
    pub fn next(&mut self) -> Result<Option<&[Row]>> {
        self.group.clear();
        while let Some(row) = self.cursor.next()?.map(T::borrow) {
            self.group.push(*row);
            if row.followers == 0 {
                self.count += 1;
                break;
            }
        }
        Ok(self.last())
    }

    #[inline]
    pub fn last(&self) -> Option<&[Row]> {
        Some(&self.group[..]).filter(|group| !group.is_empty())
    }
}

#[inline]
pub(super) fn standing(group: &[Row]) -> &Row {
    group.iter().find(|row| row.standing == Standing::Stands).expect("one row of each group stands")
}

pub(super) fn signal(signals: &[SignalInfo], id: SignalId) -> &SignalInfo {
    &signals[signals.partition_point(|signal| signal.id < id)]
}
