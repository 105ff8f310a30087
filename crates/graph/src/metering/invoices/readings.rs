//! What an `invoice` reads of its meter and its plan.

use crate::Value;
use crate::metering::QUARTER_HOUR_MS;
use crate::metering::piece::Scalar;
use crate::store::{Sample, Series};
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// Those of one key of a keyed source, or of all keys of a plain one.
pub(crate) struct Readings<'a> {
    pub series: &'a Series,
    pub keys: Vec<u64>,
}

/// When a source has reported.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct Reported {
    /// The first quarter hour that begins with or after any reading.
    pub first_quarter: u64,
    /// That in which the last of its meters was retired.
    pub end_quarter: Option<u64>,
    /// Each of its meters has reported up to here.
    pub until_ms: u64,
}

impl Reported {
    pub const NEVER: Self = Self { first_quarter: u64::MAX / QUARTER_HOUR_MS, end_quarter: None, until_ms: 0 };
}

pub(super) fn plan_in(value: &Value) -> Option<u32> {
    if let Value::Int(plan) = *value { plan.try_into().ok() } else { None }
}

impl Readings<'_> {
    /// It takes from what was `known` the readings that have expired since.
    pub(super) fn reported(&self, known: Reported, no_meter: Option<f64>) -> Reported {
        let of_key = |&key: &u64| {
            let (first, last) = (self.series.since(key, 0).next()?, self.series.newest(key)?);
            let expired = if self.series.whole_from_ms(key) > 0 { known } else { Reported::NEVER };
            let first_quarter = first.time_ms.div_ceil(QUARTER_HOUR_MS).min(expired.first_quarter);
            Some(match no_meter.is_some() && Scalar::of_value(&last.value).map(Scalar::to_float) == no_meter {
                true => {
                    Reported { first_quarter, end_quarter: Some(last.time_ms / QUARTER_HOUR_MS), until_ms: u64::MAX }
                }
                false => Reported { first_quarter, end_quarter: None, until_ms: last.until_ms.unwrap_or(last.time_ms) },
            })
        };
        let together = |one: Reported, other: Reported| Reported {
            first_quarter: one.first_quarter.min(other.first_quarter),
            end_quarter: one.end_quarter.zip(other.end_quarter).map(|(one, other)| one.max(other)),
            until_ms: one.until_ms.min(other.until_ms),
        };
        self.keys.iter().filter_map(of_key).reduce(together).unwrap_or(Reported::NEVER)
    }

    /// The plans that bear on these times, each from its quarter hour on, and the quarter hour from which they are known.
    pub(super) fn plans(&self, times: &Range<u64>) -> (Vec<(u64, Option<u32>)>, u64) {
        let of_key = |&key: &u64| {
            let later = self.series.since(key, times.start).take_while(|sample| sample.time_ms < times.end);
            self.series.before(key, times.start).next().into_iter().chain(later)
        };
        let mut samples = Vec::from_iter(self.keys.iter().flat_map(of_key));
        samples.sort_by_key(|it| (it.time_ms, it.arrival.map(|arrival| (arrival.wave, it.number)), it.key));
        let known_ms = self.keys.iter().map(|&key| self.series.whole_from_ms(key)).fold(self.series.gap_ms(), u64::max);
        let step = |sample: &Sample| (sample.time_ms.div_ceil(QUARTER_HOUR_MS), plan_in(&sample.value));
        (samples.iter().map(step).collect(), known_ms.saturating_sub(1).div_ceil(QUARTER_HOUR_MS))
    }
}
