//! Amounts that span many years, as from a meter whose clock was reset. Cutting one into quarter hours would hold up
//! its wave for seconds, so it is booked a month at a time, from its end.

use super::periods::Calendar;
use crate::types::piece::Piece;
use crate::{Error, RuleSet};
use serde::{Deserialize, Serialize};
use std::ops::Range;

const DAY_MS: u64 = 86_400_000;
/// Up to this length a span is booked at once.
const LENGTH_MS_MAX: u64 = 5 * 366 * DAY_MS;
const PART_MS: u64 = 32 * DAY_MS;
/// Between two parts, so that frequent waves do not pile up behind them.
const PAUSE_MS: u64 = 200;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct LongSpans {
    /// What is left of each, with a number for its input.
    left: Vec<(u64, Piece)>,
    /// By wave time.
    due_ms: u64,
}

impl LongSpans {
    pub fn is_long(times: &Range<u64>, rule_set: RuleSet) -> bool {
        times.end.saturating_sub(times.start) > LENGTH_MS_MAX && rule_set >= RuleSet::Five
    }

    pub fn is_empty(&self) -> bool {
        self.left.is_empty()
    }

    pub fn push(&mut self, input: u64, piece: Piece) {
        self.left.push((input, piece));
        self.due_ms = 0;
    }

    /// The parts to book in the wave of this time.
    pub fn take_due(&mut self, time_ms: u64) -> Vec<(u64, Piece)> {
        if self.is_empty() || time_ms < self.due_ms {
            return Vec::new();
        }
        let cut_ms = self.until_ms().saturating_sub(PART_MS);
        let within = |times: Range<u64>| {
            self.left.iter().filter_map(|(input, it)| Some((*input, it.clip(times.clone())?))).collect()
        };
        let [left, due] = [0..cut_ms, cut_ms..u64::MAX].map(within);
        *self = Self { left, due_ms: time_ms + PAUSE_MS };
        due
    }

    pub fn take_all(&mut self) -> impl Iterator<Item = Piece> {
        self.left.drain(..).map(|(_, piece)| piece)
    }

    /// A period that starts before this time may lack some part, and must wait.
    pub fn until_ms(&self) -> u64 {
        self.left.iter().map(|(_, piece)| piece.to_ms).max().unwrap_or(0)
    }

    /// Of the periods that wait, or 0.
    pub fn last_end_ms(&self, calendar: &Calendar) -> u64 {
        self.until_ms().checked_sub(1).and_then(|last_ms| calendar.around(last_ms).ok()).map_or(0, |period| period.end)
    }

    /// When to ask again, by the clocks.
    pub fn wake_ms(&self, clock_ms: u64) -> u64 {
        if self.is_empty() { u64::MAX } else { clock_ms + PAUSE_MS }
    }

    /// What a series shows for a period that waits.
    pub fn error() -> Error {
        Error::new("not known yet, since an amount that spans many years is being booked: ask again in a minute")
    }
}
