//! Which of a key's readings count.
//!
//! An interval gives way to any that overlaps it and ranks higher, even one that gives way itself. So a change reaches
//! only its neighbours, and never runs along a chain into what has expired. Up to version 6 that is all. Later
//! ones have the [ranking](super::ranking).

use super::logbook::{FactIntake, Logbook};
use crate::storage::store::{Datum, Direction};
use crate::types::change::pair_ends;
use crate::{Cause, Change, Reading, RuleSet, Value};
use std::cmp::Reverse;

/// Longer intervals have an index. Else, after one estimate for a year, each late reading would look through a year.
pub(super) const SHORT_SPAN_MS_MAX: u64 = 3_600_000;

impl Logbook {
    /// Adds a reading whose place is free.
    pub(super) fn insert_reading(&mut self, reading: Datum) {
        if let Datum { key, time_ms, span_ms, .. } = reading
            && span_ms > SHORT_SPAN_MS_MAX
        {
            let long_spans = self.unusual().long_spans.get_or_insert_default();
            long_spans.insert(Datum { key, time_ms, span_ms, ..Datum::default() });
        }
        self.series.dated.insert(reading);
    }

    /// The key's kept intervals that share some time with this reading.
    pub(super) fn overlapping(&self, reading: &Datum) -> impl Iterator<Item = Datum> {
        self.reaching(reading.key, reading.end_ms() - 1, reading.time_ms)
    }

    /// Those that begin by `last_ms`, and end after `time_ms`.
    pub(super) fn reaching(&self, key: u64, last_ms: u64, time_ms: u64) -> impl Iterator<Item = Datum> {
        let (store, long_spans) = (&self.series.dated, self.unusual.iter().flat_map(|it| &it.long_spans));
        let (head, times) = (store.head(key), move |span_ms| time_ms.saturating_sub(span_ms)..=last_ms);
        let short = store.range((key, head), times(head.span_ms_max.min(SHORT_SPAN_MS_MAX)), Direction::Rising);
        let long =
            long_spans.flat_map(move |it| it.range((key, it.head(key)), times(head.span_ms_max), Direction::Rising));
        let reaches = move |other: &Datum| other.until_ms() > Some(time_ms);
        let long = long.filter(reaches).filter_map(|it| store.get(it.place()));
        short.filter(reaches).filter(|it| it.span_ms <= SHORT_SPAN_MS_MAX).chain(long)
    }

    /// Stores a due reading that overlaps no other, in place of the `old` one.
    pub(super) fn count_alone(&mut self, old: Option<&Datum>, new: &Datum, final_ms: u64, intake: &mut FactIntake) {
        let new = Datum { count: new.value.is_some().into(), ..new.clone() };
        self.show(old, new, final_ms, intake);
    }

    /// Stores due readings of one key and time, and makes the changes that follow. What stops counting comes first.
    pub(super) fn recount(&mut self, changed: Vec<Datum>, final_ms: u64, intake: &mut FactIntake) {
        if intake.rules.rule_set >= RuleSet::Seven {
            return self.rank_anew(changed, intake);
        }
        let Some(longest) = changed.iter().max_by_key(|reading| reading.span_ms) else { return };
        if intake.rules.rule_set >= RuleSet::Five && self.is_crowded(longest) {
            return changed.into_iter().for_each(|reading| self.add_to_crowd(reading, final_ms, intake));
        }
        let olds: Vec<_> = changed.iter().map(|reading| self.series.dated.get(reading.place())).collect();
        let point = (longest.span_ms > 0).then(|| Datum { span_ms: 0, ..longest.clone() }.place());
        let neighbours =
            point.into_iter().flat_map(|point| self.overlapping(longest).chain(self.series.dated.get(point)));
        let neighbours: Vec<_> = neighbours.filter(|it| changed.iter().all(|new| new.place() != it.place())).collect();
        for (old, new) in olds.iter().zip(changed.clone()) {
            if old.is_some() { self.series.dated.replace(new) } else { self.insert_reading(new) }
        }
        let first_change = intake.changes.len();
        for (old, new) in olds.iter().zip(&changed) {
            self.set_count(old.as_ref(), new, self.counts(new), final_ms, intake);
        }
        for neighbour in &neighbours {
            let is_beaten = changed.iter().any(|new| beats(new, neighbour));
            if is_beaten || olds.iter().flatten().any(|old| beats(old, neighbour)) {
                self.set_count(Some(neighbour), neighbour, !is_beaten && self.counts(neighbour), final_ms, intake);
            }
        }
        intake.changes[first_change..].sort_by_key(|change| change.new.is_some());
        pair_ends(&mut intake.changes[first_change..], intake.rules.rule_set);
    }

    fn counts(&self, reading: &Datum) -> bool {
        reading.value.is_some() && !self.overlapping(reading).any(|other| beats(&other, reading))
    }

    pub(super) fn set_count(
        &mut self,
        old: Option<&Datum>,
        stored: &Datum,
        counts: bool,
        final_ms: u64,
        intake: &mut FactIntake,
    ) {
        let new = Datum { count: counts.into(), ..stored.clone() };
        let is_news = old.is_none_or(|old| old.count > 0 || old.value != new.value);
        if is_news && !counts && new.span_ms > 0 && new.value.is_some() {
            let has_end = intake.rules.rule_set >= RuleSet::Five;
            self.set_aside(
                &new,
                if has_end { Cause::OverlapUntil(new.time_ms + new.span_ms) } else { Cause::Overlap },
                intake,
            );
        }
        intake.replace(old, &new, final_ms);
        if new.count != stored.count {
            self.series.dated.replace(new);
        }
    }
}

impl FactIntake<'_> {
    /// An actual reading that confirms an estimate is a change too, since an `invoice` tells how much was estimated.
    pub(super) fn replace(&mut self, old: Option<&Datum>, new: &Datum, final_ms: u64) {
        let (was, is) = (old.and_then(counted), counted(new));
        if was != is || (is.is_some() && old.is_some_and(|old| old.grade() != new.grade())) {
            let dated = Change::from(Reading { value: Value::Int(0), key: new.key, at_ms: Some(new.time_ms) });
            let grades =
                [old, Some(new)].map(|it| it.filter(|it| it.count > 0 && self.rules.rule_set >= RuleSet::Seven));
            let grades = grades.map(|it| it.map(Datum::grade).unwrap_or_default());
            self.changes.push(Change { until_ms: new.until_ms(), old: was, new: is, final_ms, grades, ..dated });
        }
    }
}

pub(super) fn counted(reading: &Datum) -> Option<Value> {
    reading.value.clone().filter(|_| reading.count > 0)
}

pub(super) fn rank(reading: &Datum) -> impl Ord + use<> {
    (reading.revision(), Reverse(reading.span_ms), reading.time_ms)
}

/// Whether the one keeps the other from counting. A reading without a span gives way to any interval of its time.
fn beats(one: &Datum, other: &Datum) -> bool {
    if other.span_ms == 0 {
        return one.span_ms > 0 && one.time_ms == other.time_ms;
    }
    let overlap = one.until_ms() > Some(other.time_ms) && other.until_ms() > Some(one.time_ms);
    overlap && one.value.is_some() && rank(one) > rank(other)
}
