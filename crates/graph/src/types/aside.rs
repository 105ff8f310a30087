//! Readings that could not be counted.

use crate::Value;
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;

/// The readings that one signal has set aside.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SetAside {
    /// Of all time.
    pub count: u64,
    /// The latest, oldest first.
    pub readings: VecDeque<Aside>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Aside {
    pub wave: u64,
    pub key: u64,
    pub at_ms: u64,
    pub value: Value,
    pub cause: Cause,
}

/// Stored, so variants may only be appended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    /// It is dated further ahead of the clocks than its source takes.
    TooFarAhead,
    /// Counting it rightly needs readings or prices that are no longer remembered.
    Forgotten,
    /// It is a file's row, and a correction has replaced its value. Nothing is lost, so it is listed and not counted.
    Corrected,
    /// It may be a repeat as well as news, and nothing tells which.
    Conflict,
    /// Another interval of its key covers some of its time, and counts in its place.
    Overlap,
    /// How version 5 stores an overlap: with the reading's end, by which an import tells it from the one that has won.
    #[doc(hidden)]
    OverlapUntil(u64),
    /// It is a dial's last before its removal, and is implausible. No reading can follow to settle that.
    Doubted,
}

impl Cause {
    /// As users know it, and the end of the reading if that is stored.
    #[doc(hidden)]
    pub fn split(self) -> (Self, Option<u64>) {
        if let Self::OverlapUntil(until_ms) = self { (Self::Overlap, Some(until_ms)) } else { (self, None) }
    }
}

impl SetAside {
    #[doc(hidden)]
    pub const LISTED_MAX: usize = 1000;

    /// The one list of a signal whose parts have these.
    #[doc(hidden)]
    pub fn merged<'a>(lists: impl IntoIterator<Item = &'a Self>) -> Self {
        let (mut count, mut readings) = (0, Vec::new());
        for list in lists {
            count += list.count;
            readings.extend(&list.readings);
        }
        readings.sort_by_key(|reading| reading.wave);
        Self { count, readings: readings.drain(readings.len().saturating_sub(Self::LISTED_MAX)..).cloned().collect() }
    }

    /// The same for a reading that may be found again, unless it is listed.
    pub(crate) fn push_once(&mut self, aside: Aside, room: usize) {
        if !self.readings.iter().any(|it| Aside { wave: aside.wave, ..it.clone() } == aside) {
            self.push(aside, room);
        }
    }

    /// Counts it, and lists it in place of the oldest once there are `room`.
    pub(crate) fn push(&mut self, aside: Aside, room: usize) {
        self.count += 1;
        self.readings.push_back(aside);
        self.readings.drain(..self.readings.len().saturating_sub(room.min(Self::LISTED_MAX)));
    }
}
