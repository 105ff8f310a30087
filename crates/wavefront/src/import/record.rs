//! What the cluster remembers of one file, from one run to the next. It is stored in notes.

use super::edits::Edition;
use super::entry::RowKind;
use super::progress::{Extent, Progress};
use super::row::Row;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// More are remembered by their times, since a note is small.
pub const OWED_ROWS_MAX: usize = 200;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Record {
    /// By this the sources know its events. It is fixed once there are `holders`.
    pub origin: u64,
    /// Those who have sent events or undated rows of it.
    pub holders: BTreeSet<u64>,
    /// A hash of the flags that chose its meters.
    pub selection: u64,
    /// At its last run.
    pub edition: Edition,
    /// Another file has been imported from its path since then.
    pub was_replaced: bool,
    /// By [`RowKind`].
    pub progress: [Progress; 3],
    /// Events up to this time were imported without their identity, so the sources would not know them again.
    pub unknown_through_ms: Option<u64>,
    pub owed: Owed,
    /// Rows that are saved, and of which no run has yet learnt whether they count.
    pub unchecked: Option<Unchecked>,
    /// No source that it has written to was [born](wavefront_client::SignalInfo::born_in) in a later edit.
    #[serde(skip)]
    pub born_by: u64,
    /// Its last run was of 0.4.0 or earlier, under which no source's birth was recorded.
    #[serde(skip)]
    pub is_untraced: bool,
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(from = "StoredNote", into = "StoredNote")]
pub struct Records(pub Vec<Record>);

/// The notes of 0.4.0 end after the records, and those of 0.5.0 after `born_by`.
#[derive(Serialize, Deserialize)]
struct StoredNote {
    records: Vec<Record>,
    #[serde(deserialize_with = "wavefront_graph::take_if_any")]
    born_by: Vec<u64>,
    #[serde(deserialize_with = "wavefront_graph::take_if_any")]
    untraced: Vec<bool>,
}

impl From<StoredNote> for Records {
    fn from(StoredNote { mut records, born_by, untraced }: StoredNote) -> Self {
        for (place, record) in records.iter_mut().enumerate() {
            record.born_by = born_by.get(place).copied().unwrap_or(0);
            record.is_untraced = untraced.get(place).copied().unwrap_or(born_by.is_empty());
        }
        Self(records)
    }
}

impl From<Records> for StoredNote {
    fn from(Records(records): Records) -> Self {
        let (born_by, untraced) = records.iter().map(|record| (record.born_by, record.is_untraced)).unzip();
        Self { records, born_by, untraced }
    }
}

impl Record {
    pub fn rows(&self, kind: RowKind) -> u64 {
        self.progress[kind as usize].rows()
    }

    /// All that it lacks of these rows are about to be sent.
    pub fn aim_at(&mut self, rows: [Extent; 3]) {
        self.progress.iter_mut().zip(rows).for_each(|(progress, rows)| progress.aim_at(rows));
    }

    pub fn advance(&mut self, rows: [Extent; 3]) {
        self.progress.iter_mut().zip(rows).for_each(|(progress, rows)| progress.advance(rows));
    }

    pub fn final_rows(&self) -> u64 {
        self.rows(RowKind::Event).saturating_add(self.rows(RowKind::Undated))
    }

    /// Without it, some rows could count twice.
    pub fn is_needed(&self) -> bool {
        !self.holders.is_empty()
    }

    /// Whether the next run sends this row again.
    pub fn owes(&self, row: &Row) -> bool {
        let is_repeatable = row.kind == RowKind::Reading || row.at_ms() > self.unknown_through_ms;
        self.owed.rows.contains(&row.hash) || is_repeatable && self.owed.times.contains(row.at_ms())
    }
}

/// Rows that were sent, and may not count.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Owed {
    /// Their hashes.
    rows: BTreeSet<u64>,
    /// Any row of these times.
    pub times: Hull,
}

impl Owed {
    pub fn add(&mut self, row: &Row) {
        match self.rows.len() < OWED_ROWS_MAX {
            true => _ = self.rows.insert(row.hash),
            false => self.times.add(row.at_ms()),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Unchecked {
    /// They were saved in later waves.
    pub after_wave: u64,
    pub times: Hull,
}

/// The first and the last of some times or lines, if there are any.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Hull(Option<(u64, u64)>);

impl Hull {
    #[inline]
    pub fn add(&mut self, point: Option<u64>) {
        *self = self.with(Self(point.zip(point)));
    }

    pub fn first(self) -> Option<u64> {
        self.0.map(|(first, _)| first)
    }

    pub fn as_lines(self) -> String {
        let (first, last) = self.0.unwrap_or_default();
        format!("lines {first} to {last}")
    }

    #[inline]
    pub fn with(self, other: Self) -> Self {
        Self(self.0.into_iter().chain(other.0).reduce(|one, next| (one.0.min(next.0), one.1.max(next.1))))
    }

    pub fn is_empty(self) -> bool {
        self.0.is_none()
    }

    pub fn contains(self, at_ms: Option<u64>) -> bool {
        self.0.zip(at_ms).is_some_and(|((first, last), at_ms)| (first..=last).contains(&at_ms))
    }
}
