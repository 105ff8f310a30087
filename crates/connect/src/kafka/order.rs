//! Tells which partition is next in a round: the one with the earliest timestamp, unless readings speak against that.

use super::overtaking::{OVERTAKEN_MIN, Overtaking};
use super::turns::AT_ONCE;
use std::cmp::Reverse;
use std::collections::BinaryHeap;

/// How often a partition's timestamp is compared with its readings, and how many in a row may lie behind.
const STRETCH: u64 = 1024;

/// A record's time, how many its partition has given, and that partition. So among equal times, the partitions take turns.
type Turn = Reverse<(i64, u64, usize)>;

#[derive(Default)]
pub struct Order {
    turns: BinaryHeap<Turn>,
    reached_ms: i64,
    /// The records in a row that lay before that.
    behind: u64,
    is_suspect: bool,
    is_in_doubt: bool,
}

impl Order {
    pub fn is_empty(&self) -> bool {
        self.turns.is_empty()
    }

    pub fn clear(&mut self) {
        self.turns.clear();
    }

    /// Enters a partition's next record, after it has given so many.
    pub fn enter(&mut self, at: usize, taken: u64, ms: i64, is_time_of_reading: impl FnOnce() -> bool) {
        self.is_suspect |= !self.is_in_doubt && taken.is_multiple_of(STRETCH) && is_time_of_reading();
        self.turns.push(Reverse((ms, taken, at)));
    }

    /// Whether a timestamp has lately been its reading's time. Those may step back ahead, and do harm before that is met.
    pub fn take_suspicion(&mut self) -> bool {
        std::mem::take(&mut self.is_suspect) && self.turns.len() > 1
    }

    pub fn doubt(&mut self) {
        self.is_in_doubt = true;
    }

    /// They step back, and so are not the times at which the records came.
    pub fn doubts_timestamps(&self) -> bool {
        self.is_in_doubt
    }

    pub fn needs_readings(&self) -> bool {
        self.turns.len() > 1 && (self.is_in_doubt || self.turns.peek().is_some_and(|turn| self.is_behind(turn)))
    }

    fn is_behind(&self, &Reverse((ms, ..)): &Turn) -> bool {
        ms < self.reached_ms || ms <= AT_ONCE
    }

    /// Gives the partition, and how many it has given before.
    pub fn next(&mut self, overtaking: &Overtaking) -> (usize, u64) {
        let turn = if self.needs_readings() { self.by_readings(overtaking) } else { self.turns.pop() };
        let turn @ Reverse((ms, taken, at)) = turn.expect("it is not empty");
        self.behind = if self.is_behind(&turn) { self.behind + 1 } else { 0 };
        self.is_in_doubt |= self.behind >= STRETCH;
        self.reached_ms = self.reached_ms.max(ms);
        (at, taken)
    }

    /// The earliest turn that overtakes no readings, or else few, or else any.
    fn by_readings(&mut self, overtaking: &Overtaking) -> Option<Turn> {
        let mut seen = vec![];
        while seen.last().is_none_or(|&(overtaken, _)| overtaken > 0)
            && let Some(turn @ Reverse((.., at))) = self.turns.pop()
        {
            seen.push((overtaking.overtaken_by(at), turn));
        }
        let first_below = |limit| seen.iter().position(|&(overtaken, _)| overtaken < limit);
        let (_, chosen) = seen.remove(first_below(1).or(first_below(OVERTAKEN_MIN)).unwrap_or(0));
        self.turns.extend(seen.into_iter().map(|(_, turn)| turn));
        Some(chosen)
    }
}
