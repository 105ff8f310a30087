//! A row with all that the file's other rows say of it, and the orders in which rows are taken.

use super::entry::{Entry, Place, RowKind};
use super::sort::Item;
use std::ops::Deref;
use zerocopy::{Immutable, IntoBytes, TryFromBytes};

/// A *group* is the rows of one reading, or any other row by itself. Its rows are sent together, in the turn of the first.
#[derive(Clone, Copy, Immutable, IntoBytes, TryFromBytes)]
#[repr(C)]
pub struct Row {
    pub entry: Entry,
    /// That of its group's first row.
    pub first: Place,
    /// Among the file's equal events, or the rows of its reading, or the undated rows. The first is 1.
    pub number: u64,
    /// Of all that the row means, however it is spelled, with its number. Rows that the file gains leave it as it is.
    pub hash: u64,
    /// How many rows of its group follow.
    pub followers: u32,
    pub standing: Standing,
}

#[derive(Clone, Copy, PartialEq, Eq, Immutable, IntoBytes, TryFromBytes)]
#[repr(u32)]
pub enum Standing {
    Stands,
    /// It stood with another value of the same revision, which its source is told of.
    Replaced,
    Stood,
    /// It never changed its reading.
    Idle,
    /// It is an estimate after the withdrawal that stands. Only its source knows whether that has withdrawn an actual reading.
    Follows,
}

impl Deref for Row {
    type Target = Entry;

    #[inline]
    fn deref(&self) -> &Entry {
        &self.entry
    }
}

pub type Turn = [u64; 7];

#[derive(Clone, Copy)]
pub enum Order {
    File,
    Time,
    /// By time, but a row without one keeps its place, since its order is all that it has.
    Undated,
    /// The same by groups. Readings that go in series come at the end of their stretch, meter by meter.
    Sending,
    /// That of a run with `--play` if this one is without, and the other way round.
    OtherSending,
}

impl Order {
    #[inline]
    pub fn turn(self, row: &Row) -> Turn {
        let (own, first, time_ms) = (row.place.rows_before, row.first, row.at_ms().unwrap_or(u64::MAX));
        let is_in_series = match self {
            Self::File => return [own, 0, 0, 0, 0, 0, 0],
            Self::Time => return [row.time_ms, own, 0, 0, 0, 0, 0],
            Self::Undated => return [row.place.undated_before, time_ms, own, 0, 0, 0, 0],
            Self::Sending => row.has(Entry::IN_SERIES),
            Self::OtherSending => row.has(Entry::KEYED) && row.kind == RowKind::Reading && !row.has(Entry::IN_SERIES),
        };
        let [due_ms, source, key, time_ms] = match is_in_series {
            true => [row.stretch_end_ms(), u64::from(row.source), row.key, time_ms],
            false => [time_ms, 0, 0, 0],
        };
        [first.undated_before, due_ms, source, key, time_ms, first.rows_before, own]
    }
}

impl Item for Row {
    type Key = Turn;

    #[inline]
    fn key(&self) -> Turn {
        Order::Sending.turn(self)
    }
}
