//! What tells the cheap updates of one source from its costly ones.

use wavefront_graph::{IntReadings, Update};

const MINUTE_MS: u64 = 60_000;
/// Each class of age is so many times as old as the one before.
const AGE_RATIO: u64 = 32;

/// Of some updates together.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Manner {
    /// Whether any corrects or withdraws a reading.
    pub is_revised: bool,
    pub is_series: bool,
    pub oldest_ms: Option<u64>,
}

/// Updates of one source and class cost about the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct MannerClass {
    is_revised: bool,
    is_series: bool,
    /// 0 is under a minute.
    age: u8,
}

impl Manner {
    pub fn of(update: &Update) -> Self {
        let is_revised = update.revision > 0 || update.value.is_none();
        Self { is_revised, is_series: update.steps.is_some(), oldest_ms: update.at_ms }
    }

    pub fn of_readings(IntReadings { revision, run, .. }: &IntReadings) -> Self {
        Self { is_revised: *revision > 0, is_series: run.ints.len() > 1, oldest_ms: Some(run.start_ms) }
    }

    #[must_use]
    pub fn with(self, other: Self) -> Self {
        Self {
            is_revised: self.is_revised || other.is_revised,
            is_series: self.is_series || other.is_series,
            oldest_ms: self.oldest_ms.into_iter().chain(other.oldest_ms).min(),
        }
    }

    #[inline]
    pub fn class(self, now_ms: u64) -> MannerClass {
        let minutes = self.oldest_ms.map_or(0, |at_ms| now_ms.saturating_sub(at_ms) / MINUTE_MS);
        let age = minutes.checked_ilog(AGE_RATIO).map_or(0, |log| log as u8 + 1);
        MannerClass { is_revised: self.is_revised, is_series: self.is_series, age }
    }
}

impl MannerClass {
    /// Whether such a price or mapping changes what has been worked out.
    pub fn is_dated_back(self) -> bool {
        self.is_revised || self.age > 0
    }

    /// Whether such readings may each land among others. Old series are mostly history, which comes in order.
    pub fn may_amend(self) -> bool {
        self.is_revised || (self.age > 0 && !self.is_series)
    }
}
