//! Which of a key's readings count.
//!
//! An interval gives way to any that overlaps it and ranks higher, even one that gives way itself. So a change reaches
//! only its neighbours, and never runs along a chain into what has expired.

use super::logbook::{Intake, Logbook};
use crate::store::{Datum, Direction, KeyHead};
use crate::{Cause, Value};
use itertools::Itertools;
use std::cmp::Reverse;

impl Logbook {
    /// Stores due readings of one key and time, and makes the changes that follow. What stops counting comes first.
    pub(super) fn recount(&mut self, mut changed: Vec<Datum>, head: KeyHead, intake: &mut Intake) {
        changed.sort_by_key(|reading| reading.span_ms);
        let Some(&Datum { key, time_ms, span_ms, .. }) = changed.last() else { return };
        let reach_ms = if span_ms == 0 { 0 } else { head.span_ms_max.saturating_sub(1) };
        let last_ms = time_ms + span_ms.saturating_sub(1);
        // All that overlap a reading which overlaps these.
        let times = time_ms.saturating_sub(2 * reach_ms)..=last_ms + reach_ms;
        let stored = self.series.dated.range((key, head), times, Direction::Rising);
        let both = stored.merge_join_by(changed, |old, new| old.place().cmp(&new.place()));
        let (olds, mut news): (Vec<_>, Vec<_>) = both.map(|it| (it.clone().left(), it.into_right())).unzip();
        judge(&mut news);
        let first_change = intake.changes.len();
        for (old, new) in olds.into_iter().zip(news) {
            let is_reached = new.time_ms <= last_ms && new.end_ms() > time_ms && (span_ms > 0 || new.span_ms == 0);
            if !is_reached || old.as_ref() == Some(&new) {
                continue;
            }
            let (was, is) = (old.as_ref().and_then(counted), counted(&new));
            let is_news = was.is_some() || old.as_ref().is_none_or(|old| old.value != new.value);
            if is_news && is.is_none() && new.span_ms > 0 && new.value.is_some() {
                self.set_aside(&new, Cause::Overlap, intake);
            }
            intake.change(&new, was, is, head.horizon_ms());
            if old.is_some() { self.series.dated.replace(new) } else { self.series.dated.insert(new) }
        }
        intake.changes[first_change..].sort_by_key(|change| change.new.is_some());
    }
}

fn counted(reading: &Datum) -> Option<Value> {
    reading.value.clone().filter(|_| reading.count > 0)
}

/// Sets the counts of readings in order of time and span.
fn judge(readings: &mut [Datum]) {
    let rank = |reading: &Datum| (reading.tag, Reverse(reading.span_ms), reading.time_ms);
    let competes = |reading: &Datum| reading.span_ms > 0 && reading.value.is_some();
    readings.iter_mut().for_each(|reading| reading.count = reading.value.is_some().into());
    let mut rest = readings;
    while let Some((one, later)) = rest.split_first_mut() {
        let end_ms = one.end_ms();
        for other in later.iter_mut().take_while(|other| other.time_ms < end_ms) {
            if one.span_ms == 0 || (competes(other) && rank(one) < rank(other)) {
                one.count = 0;
            } else if competes(one) && competes(other) {
                other.count = 0;
            }
        }
        rest = later;
    }
}
