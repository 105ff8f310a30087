//! What the cluster remembers of one file, from one run to the next. It is stored in notes.

use super::Sheet;
use super::draft::RowKind;
use super::edits::Edition;
use super::progress::Progress;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// More are remembered by their times, since a note is small.
const OWED_ROWS_MAX: usize = 200;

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
}

impl Record {
    pub fn rows(&self, kind: RowKind) -> usize {
        self.progress[kind as usize].rows()
    }

    /// These rows are about to be sent.
    pub fn aim_at(&mut self, sheet: &Sheet, rows: &[usize]) {
        for (progress, kind) in self.progress.iter_mut().zip(RowKind::ALL) {
            progress.aim_at(sheet, rows.iter().copied().filter(|&row| sheet.kind(row) == kind));
        }
    }

    pub fn advance(&mut self, sheet: &Sheet, row: usize) {
        self.progress[sheet.kind(row) as usize].advance(sheet, row);
    }

    pub fn final_rows(&self) -> usize {
        self.rows(RowKind::Event) + self.rows(RowKind::Undated)
    }

    /// Without it, some rows could count twice.
    pub fn is_needed(&self) -> bool {
        !self.holders.is_empty()
    }

    /// Whether the next run sends this row again.
    pub fn owes(&self, sheet: &Sheet, row: usize) -> bool {
        let at_ms = sheet.entries[row].at_ms();
        let is_repeatable = sheet.kind(row) == RowKind::Reading || at_ms > self.unknown_through_ms;
        self.owed.rows.contains(&sheet.hash(row)) || is_repeatable && self.owed.times.contains(at_ms)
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
    pub fn add(&mut self, sheet: &Sheet, row: usize) {
        match self.rows.len() < OWED_ROWS_MAX {
            true => _ = self.rows.insert(sheet.hash(row)),
            false => self.times = self.times.with(Hull::of(sheet, [row])),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Unchecked {
    /// They were saved in later waves.
    pub after_wave: u64,
    pub times: Hull,
}

/// The first and the last of some times, if there are any.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Hull(Option<(u64, u64)>);

impl Hull {
    pub fn of(sheet: &Sheet, rows: impl IntoIterator<Item = usize>) -> Self {
        let of_row = |row: usize| Self(sheet.entries[row].at_ms().map(|at_ms| (at_ms, at_ms)));
        rows.into_iter().map(of_row).fold(Self::default(), Self::with)
    }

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
