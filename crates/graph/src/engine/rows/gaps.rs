//! The times for which a key has no actual reading.

use super::SeriesRow;
use crate::Value;
use crate::storage::store::{Direction, KnownBy, Series};
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// Times for which a key has no actual reading.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Gap {
    pub start_ms: u64,
    pub end_ms: u64,
    pub cause: GapCause,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum GapCause {
    /// No reading covers them.
    Missing,
    /// An estimate does.
    Estimated,
    /// Their readings are no longer kept.
    Forgotten,
}

impl GapCause {
    pub fn name(self) -> &'static str {
        match self {
            Self::Missing => "missing",
            Self::Estimated => "estimated",
            Self::Forgotten => "forgotten",
        }
    }
}

impl Gap {
    /// `None` if it is the row of a series.
    #[doc(hidden)]
    pub fn of_row(row: &SeriesRow) -> Option<Self> {
        let (Value::Json(cause), Some((end_ms, _))) = (&row.value, row.statement) else { return None };
        Some(Self { start_ms: row.at_ms, end_ms, cause: serde_json::from_str(cause).ok()? })
    }

    pub(super) fn into_row(self) -> SeriesRow {
        let value = Value::Json(format!("\"{}\"", self.cause.name()).into());
        SeriesRow { at_ms: self.start_ms, value, statement: Some((self.end_ms, 0)), details: None }
    }

    /// The form that clients see: `[start_ms, end_ms, cause]`.
    pub fn as_json(&self) -> impl Serialize + use<> {
        (self.start_ms, self.end_ms, self.cause)
    }
}

/// Those of one cause rise. A reading without an end covers the time to the next, but at most `every_ms`.
pub(super) fn gaps(series: &Series, key: u64, times: Range<u64>, every_ms: Option<u64>) -> Vec<Gap> {
    let (head, mut gaps) = (series.dated.head(key), Vec::<Gap>::new());
    let readings = |times, direction| series.counted(key, times, direction).filter(|it| it.known_by == KnownBy::Span);
    let reach_ms = times.start.saturating_sub(head.span_ms_max);
    let first_ms = readings(0..reach_ms, Direction::Falling).next().map_or(reach_ms, |it| it.time_ms);
    let mut readings = readings(first_ms..u64::MAX, Direction::Rising).peekable();
    let mut add = |Range { start, end }, cause| match gaps.last_mut() {
        _ if start >= end => {}
        Some(last) if last.cause == cause && start <= last.end_ms => last.end_ms = last.end_ms.max(end),
        _ => gaps.push(Gap { start_ms: start, end_ms: end, cause }),
    };
    let mut covered_ms = 0;
    while let Some(reading) = readings.next_if(|it| it.time_ms < times.end) {
        let start_ms = reading.time_ms;
        let ends = [readings.peek().map(|next| next.time_ms), every_ms.map(|ms| start_ms.saturating_add(ms))];
        let end_ms = reading.until_ms().or(ends.into_iter().flatten().min()).unwrap_or(start_ms);
        add(covered_ms..start_ms, GapCause::Missing);
        if !reading.revision().quality.is_actual() {
            add(start_ms..end_ms, GapCause::Estimated);
        }
        covered_ms = covered_ms.max(end_ms);
    }
    add(covered_ms..times.end, GapCause::Missing);

    let expired = series.dated.floor(key).map(|_| series.dated.expired_times(key).unwrap_or(0..head.horizon_ms()));
    let Range { start, end } = expired.unwrap_or_default();
    let cut = |gap: Gap, part: Range<u64>| {
        let [start_ms, end_ms] = [gap.start_ms, gap.end_ms].map(|ms| ms.clamp(part.start, part.end));
        let [start_ms, end_ms] = [start_ms, end_ms].map(|ms| ms.clamp(times.start, times.end));
        (start_ms < end_ms).then_some(Gap { start_ms, end_ms, ..gap })
    };
    let kept = gaps.into_iter().flat_map(|gap| [cut(gap, 0..start), cut(gap, end..u64::MAX)]);
    kept.chain([cut(Gap { start_ms: start, end_ms: end, cause: GapCause::Forgotten }, start..end)]).flatten().collect()
}
