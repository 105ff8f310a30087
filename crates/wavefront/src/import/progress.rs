//! Which rows of a file are imported, in a few bytes by which they are found again once it has grown.

use super::Sheet;
use super::draft::RowKind;
use serde::{Deserialize, Serialize};

/// Some rows, all of which go into the hash.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent {
    rows: u32,
    newest_ms: u64,
    hash: u64,
}

impl Extent {
    fn of(sheet: &Sheet, rows: &[usize]) -> Self {
        rows.iter().fold(Self::default(), |extent, &row| extent.with(sheet, row))
    }

    fn with(self, sheet: &Sheet, row: usize) -> Self {
        self.and(Self { rows: 1, newest_ms: sheet.entries[row].at_ms().unwrap_or(0), hash: sheet.hash(row) })
    }

    fn and(self, Self { rows, newest_ms, hash }: Self) -> Self {
        Self { rows: self.rows + rows, newest_ms: self.newest_ms.max(newest_ms), hash: self.hash.wrapping_add(hash) }
    }

    /// Parts its own rows from the others. Of those up to its time, they must be the first in the file, by time, or as sent.
    fn split(self, sheet: &Sheet, rows: Vec<usize>) -> Option<(Vec<usize>, Vec<usize>)> {
        let at_ms = |row: usize| sheet.entries[row].at_ms().unwrap_or(0);
        let (mut rows, mut others): (Vec<_>, Vec<_>) = rows.into_iter().partition(|&row| at_ms(row) <= self.newest_ms);
        let orders: [&dyn Fn(usize) -> _; 3] =
            [&|row| (0, 0, row), &|row| (0, at_ms(row), row), &|row| sheet.turn(row)];
        for order in orders {
            rows.sort_by_key(|&row| order(row));
            if Self::of(sheet, rows.get(..self.rows as usize)?) == self {
                others.extend(rows.drain(self.rows as usize..));
                return Some((rows, others));
            }
        }
        None
    }
}

/// How far the rows of one kind are imported.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// The file, as the last run that ended had it.
    done: Extent,
    /// The file, as the last run that began had it. It is finished first, so that late rows move none that were sent.
    aim: Extent,
    /// What that run has sent.
    sent: Extent,
}

/// The rows that are not imported yet.
#[derive(Default)]
pub struct Unsent {
    /// Of a run that was interrupted.
    pub begun: Vec<usize>,
    pub gained: Vec<usize>,
}

impl Progress {
    /// `aim` includes the others.
    pub fn new(sheet: &Sheet, done: &[usize], sent: &[usize], aim: &[usize]) -> Self {
        Self { done: Extent::of(sheet, done), aim: Extent::of(sheet, aim), sent: Extent::of(sheet, sent) }.settled()
    }

    pub fn rows(self) -> usize {
        self.done.rows as usize + self.sent.rows as usize
    }

    /// `None` if the file does not have the imported rows. Those that were not sent may have been edited.
    pub fn unsent(self, sheet: &Sheet, kind: RowKind) -> Option<Unsent> {
        let all = || Vec::from_iter(sheet.rows(kind));
        let (aim, gained) = self.aim.split(sheet, all()).unwrap_or_else(|| (all(), Vec::new()));
        let (_, begun) = self.sent.split(sheet, self.done.split(sheet, aim)?.1)?;
        Some(Unsent { begun, gained })
    }

    pub fn aim_at(&mut self, sheet: &Sheet, rows: impl Iterator<Item = usize>) {
        self.aim = rows.fold(self.imported(), |aim, row| aim.with(sheet, row));
        *self = self.settled();
    }

    pub fn advance(&mut self, sheet: &Sheet, row: usize) {
        *self = Self { sent: self.sent.with(sheet, row), ..*self }.settled();
    }

    fn imported(self) -> Extent {
        self.done.and(self.sent)
    }

    fn settled(self) -> Self {
        if self.imported() == self.aim { Self { done: self.aim, sent: Extent::default(), ..self } } else { self }
    }
}
