//! What an `invoice` reads of its meter and its plan.

use super::sources::Source;
use crate::engine::metering::QUARTER_HOUR_MS;
use crate::engine::metering::tracks::{Doubt, Tracks};
use crate::storage::store::{Datum, Direction, Sample, Series};
use crate::{RuleSet, Value};
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// Those of one key of a keyed source, or of all keys of a plain one.
pub(crate) struct Readings<'a> {
    pub series: &'a Series,
    pub tracks: Option<&'a Tracks>,
    pub keys: Vec<u64>,
}

/// When a source has reported.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct Reported {
    /// The first quarter hour that begins with or after a reading of any meter.
    pub first_quarter: u64,
    /// That in which the last of its meters was retired.
    pub end_quarter: Option<u64>,
    /// Each of its meters has reported up to here.
    pub until_ms: u64,
}

impl Reported {
    pub const NEVER: Self = Self { first_quarter: u64::MAX / QUARTER_HOUR_MS, end_quarter: None, until_ms: 0 };

    fn beside(self, other: Self) -> Self {
        Self {
            first_quarter: self.first_quarter.min(other.first_quarter),
            end_quarter: self.end_quarter.zip(other.end_quarter).map(|(one, other)| one.max(other)),
            until_ms: self.until_ms.min(other.until_ms),
        }
    }

    /// With a source that has taken its place. The supply goes on.
    pub fn then(self, next: Self) -> Self {
        let end_quarter = if next == Self::NEVER { self.end_quarter } else { next.end_quarter };
        Self { first_quarter: self.first_quarter.min(next.first_quarter), end_quarter, ..next }
    }
}

/// Times in which a meter's use is not known, since its `register` has not believed a reading, or a rise crosses a
/// [seam](super::sources::seams).
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct DoubtedUse {
    key: u64,
    /// No reading after this time bears on it.
    settled_ms: u64,
    pub times: Range<u64>,
}

/// Stored, so variants may only be appended.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) enum ReadingPlan {
    /// No line can list it.
    Other,
    Numbered(u32),
    /// None has been sent for that time.
    Missing,
}

impl ReadingPlan {
    pub fn of(value: &Value) -> Self {
        if let Value::Int(plan) = *value { plan.try_into().map_or(Self::Other, Self::Numbered) } else { Self::Other }
    }
}

/// What was known of a source before the open wave. It stands for the readings that have expired since.
pub(super) struct Known<'a> {
    pub reported: Reported,
    pub doubted: &'a [DoubtedUse],
    /// No reading before this time has changed.
    pub changed_ms: u64,
}

impl Readings<'_> {
    pub(super) fn survey(&self, source: &Source, known: &Known, rule_set: RuleSet) -> (Reported, Vec<DoubtedUse>) {
        let mut doubted = Vec::new();
        let of_key = |newest: Sample| match rule_set >= RuleSet::Five {
            true => {
                self.add_doubted(source, known, &newest, &mut doubted);
                self.reported(source, known, &newest)
            }
            false => self.reported_by_version_4(source, known, &newest),
        };
        let all = self.keys.iter().filter_map(|&key| self.series.newest(key)).map(of_key);
        (all.reduce(Reported::beside).unwrap_or(Reported::NEVER), doubted)
    }

    fn reported(&self, source: &Source, known: &Known, newest: &Sample) -> Reported {
        let (series, key, before) = (self.series, newest.key, known.reported);
        let whole_from_ms = series.whole_from_ms(key);
        // An empty socket may go on reporting for years, so neither search passes what is known already.
        let unserved_ms = before.first_quarter.saturating_sub(1) * QUARTER_HOUR_MS;
        let is_first_known =
            known.changed_ms.div_ceil(QUARTER_HOUR_MS) > before.first_quarter && before != Reported::NEVER;
        let later = (!is_first_known).then(|| series.since(key, unserved_ms.min(known.changed_ms)));
        let first = later.into_iter().flatten().find(|it| !source.is_no_meter(it));
        let expired = if is_first_known || unserved_ms + 1 < whole_from_ms { before } else { Reported::NEVER };
        let first_quarter =
            first.iter().map(|it| it.time_ms.div_ceil(QUARTER_HOUR_MS)).fold(expired.first_quarter, u64::min);
        if !source.is_no_meter(newest) {
            let head = series.dated.head(key);
            let expired_ms = if head.horizon_ms() > head.first_ms { before.until_ms.min(head.horizon_ms()) } else { 0 };
            return Reported { first_quarter, end_quarter: None, until_ms: series.reach_ms(newest).max(expired_ms) };
        }
        let known_ms = whole_from_ms.max(if self.keys.len() == 1 { known.changed_ms } else { 0 });
        let mut end_quarter = None;
        for removal in series.before(key, u64::MAX).take_while(|it| source.is_no_meter(it)) {
            end_quarter = Some(removal.time_ms / QUARTER_HOUR_MS);
            if removal.time_ms < known_ms && before.end_quarter.is_some() && before.end_quarter < end_quarter {
                end_quarter = before.end_quarter;
                break;
            }
        }
        Reported { first_quarter, end_quarter, until_ms: u64::MAX }
    }

    fn reported_by_version_4(&self, source: &Source, known: &Known, last: &Sample) -> Reported {
        let first_ms = self.series.since(last.key, 0).next().map_or(last.time_ms, |first| first.time_ms);
        let expired = if self.series.whole_from_ms(last.key) > 0 { known.reported } else { Reported::NEVER };
        let first_quarter = first_ms.div_ceil(QUARTER_HOUR_MS).min(expired.first_quarter);
        match source.is_no_meter(last) {
            true => Reported { first_quarter, end_quarter: Some(last.time_ms / QUARTER_HOUR_MS), until_ms: u64::MAX },
            false => Reported { first_quarter, end_quarter: None, until_ms: last.until_ms.unwrap_or(last.time_ms) },
        }
    }

    /// Whether a dial doubts anything that readings from this time on bear on.
    pub(super) fn has_doubts(&self, source: &Source, newest: &Sample, changed_ms: u64) -> bool {
        let mut doubted = Vec::new();
        self.add_doubted(source, &Known { reported: Reported::NEVER, doubted: &[], changed_ms }, newest, &mut doubted);
        !doubted.is_empty()
    }

    fn add_doubted(&self, source: &Source, known: &Known, newest: &Sample, out: &mut Vec<DoubtedUse>) {
        let (key, from_ms) = (newest.key, known.changed_ms.max(self.series.whole_from_ms(newest.key)));
        out.extend(known.doubted.iter().filter(|it| it.key == key && it.settled_ms < from_ms).cloned());
        for &seam_ms in source.seams.iter().filter(|&&seam_ms| from_ms <= seam_ms) {
            let last = self.series.counted(key, 0..seam_ms + 1, Direction::Falling).next();
            let is_served = |it: &Datum| it.value.as_ref().is_some_and(|value| !source.retires(it.time_ms, value));
            // A later reading in between brings the invoice nothing either.
            let earlier =
                known.doubted.iter().filter(|it| (it.key, it.settled_ms, it.times.end) == (key, seam_ms, seam_ms));
            let starts =
                last.filter(is_served).map(|it| it.time_ms).into_iter().chain(earlier.map(|it| it.times.start));
            let times = starts.min().map(|start_ms| start_ms..seam_ms).filter(|times| !times.is_empty());
            out.extend(times.map(|times| DoubtedUse { key, settled_ms: seam_ms, times }));
        }
        let Some(tracks) = self.tracks else { return };
        for (of, wired) in &source.needed {
            for Doubt { times, settled_ms } in tracks.doubted(*of, self.series, newest, from_ms) {
                let times = times.start.max(wired.start)..times.end.min(wired.end);
                out.extend((!times.is_empty()).then_some(DoubtedUse { key, settled_ms, times }));
            }
        }
    }

    /// The plans that bear on these times, each from its time on, and the quarter hour from which they are known.
    pub(super) fn plans(&self, times: &Range<u64>) -> (Vec<(u64, ReadingPlan)>, u64) {
        let of_key = |&key: &u64| {
            let later = self.series.since(key, times.start).take_while(|sample| sample.time_ms < times.end);
            self.series.before(key, times.start).next().into_iter().chain(later)
        };
        let mut samples = Vec::from_iter(self.keys.iter().flat_map(of_key));
        samples.sort_by_key(|it| (it.time_ms, it.arrival.map(|arrival| (arrival.wave, it.number)), it.key));
        let known_ms = self.keys.iter().map(|&key| self.series.whole_from_ms(key)).fold(self.series.gap_ms(), u64::max);
        let step = |sample: &Sample| (sample.time_ms, ReadingPlan::of(&sample.value));
        (samples.iter().map(step).collect(), known_ms.saturating_sub(1).div_ceil(QUARTER_HOUR_MS))
    }
}
