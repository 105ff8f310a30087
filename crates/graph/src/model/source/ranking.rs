//! Which of a key's readings count, and with which values. It depends on what was last sent for each, and on no order.
//!
//! An interval has the rank of its own revision. A reading without an end gives its value to the interval that counts at
//! its time, and changes no rank. An estimate that shares time with an actual reading is *displaced*, and beats nothing.

use super::crowds::Cover;
use super::overlaps::rank;
use crate::storage::store::Datum;
use crate::types::quality::Grade;
use crate::{Quality, Revision};
use std::cmp::Reverse;
use std::collections::BTreeSet;

/// That of a withdrawn interval to which a reading without an end gives a value again. So it counts only where no other does.
pub(super) const REVIVED: Revision = Revision { quality: Quality::Estimated, number: 0 };

/// Takes readings as they were sent, rising, and makes them what they show. One that comes as displaced stays so.
pub(super) fn rank_all(all: &mut [Datum]) {
    all.iter_mut().for_each(|reading| reading.count = 0);
    let mut free_times = BTreeSet::new();
    for (point, intervals) in with_points(all) {
        for interval in intervals.iter_mut().filter(|it| it.revision() < point.revision()) {
            if point.value.is_none() {
                interval.value = None;
            } else if interval.value.is_none() {
                *interval = Datum { value: point.value.clone(), ..interval.clone() }.with_revision(REVIVED);
            }
        }
        free_times.extend((is_free(point, intervals) && is_actual(point)).then_some(point.time_ms));
    }

    let mut actual = Cover::default();
    let mut intervals = Vec::from_iter(all.iter_mut().filter(|it| it.span_ms > 0 && it.value.is_some()));
    intervals.sort_by_key(|interval| Reverse(rank(interval)));
    let mut taken = Cover::default();
    for interval in intervals {
        let times = interval.time_ms..interval.end_ms();
        if is_actual(interval) {
            actual.add(times.clone());
        } else if actual.touches(interval) || free_times.range(times.start + 1..times.end).next().is_some() {
            interval.set_grade(Grade::Displaced);
        }
        interval.count = (interval.grade() != Grade::Displaced && taken.add(times)).into();
    }

    for (point, intervals) in with_points(all).filter(|(point, _)| point.value.is_some()) {
        let Some(place) = intervals.iter().position(|it| it.count > 0) else { continue };
        // Else it was a value for a shorter interval, which has been withdrawn since.
        let is_meant = intervals[..place].iter().all(|it| it.value.is_some() || it.revision() < point.revision());
        let interval = &mut intervals[place];
        if is_meant && interval.revision() < point.revision() {
            interval.value.clone_from(&point.value);
            if is_actual(point) {
                interval.set_grade(Grade::Actual);
                actual.add(interval.time_ms..interval.end_ms());
            }
        }
    }
    for (point, _) in with_points(all).filter(|(point, intervals)| is_free(point, intervals)).filter(is_alone) {
        if !is_actual(point) && actual.touches(point) {
            point.set_grade(Grade::Displaced);
        }
        point.count = (point.grade() != Grade::Displaced).into();
    }
}

pub(super) fn is_actual(reading: &Datum) -> bool {
    reading.grade() == Grade::Actual
}

/// Each reading without an end, with the intervals of its time.
fn with_points(all: &mut [Datum]) -> impl Iterator<Item = (&mut Datum, &mut [Datum])> {
    let by_time = all.chunk_by_mut(|one, next| one.time_ms == next.time_ms);
    by_time.filter_map(<[Datum]>::split_first_mut).filter(|(first, _)| first.span_ms == 0)
}

/// Whether it has a value, and is no mere repeat or correction of one of these intervals, whatever becomes of that.
fn is_free(point: &Datum, intervals: &[Datum]) -> bool {
    point.value.is_some() && intervals.iter().all(|it| it.revision().quality < point.revision().quality)
}

fn is_alone((_, intervals): &(&mut Datum, &mut [Datum])) -> bool {
    intervals.iter().all(|it| it.count == 0)
}
