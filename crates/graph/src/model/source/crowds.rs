//! Decides at the end of a wave's writes which readings count, where very many of a key's intervals overlap.
//!
//! One by one, each would look at all the others. Until then, none of those counts that has not counted before.
//! Since version 7 that is done by the [ranking](super::sent).

use super::logbook::{FactIntake, Logbook};
use super::overlaps::{counted, rank};
use crate::storage::store::{Datum, Direction, Place};
use crate::types::change::pair_ends;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

/// A reading that overlaps more intervals begins a crowd.
pub(super) const NEIGHBOURS_MAX: usize = if cfg!(test) { 3 } else { 64 };

/// What one key has had since then.
#[derive(Default)]
pub(crate) struct Crowd {
    times: Cover,
    /// The readings that have a new value.
    news: BTreeSet<Place>,
}

/// The ends of stretches of time that do not touch, by their starts.
#[derive(Default)]
pub(super) struct Cover(BTreeMap<u64, u64>);

impl Cover {
    /// Tells whether it had none of these times.
    pub fn add(&mut self, times: Range<u64>) -> bool {
        let (Range { mut start, mut end }, mut is_free) = (times.clone(), true);
        while let Some((&from_ms, &to_ms)) = self.0.range(..=end).next_back().filter(|&(_, &to_ms)| to_ms >= start) {
            is_free &= to_ms <= times.start || times.end <= from_ms;
            (start, end) = (start.min(from_ms), end.max(to_ms));
            self.0.remove(&from_ms);
        }
        self.0.insert(start, end);
        is_free
    }

    pub fn hull(&self) -> Option<Range<u64>> {
        Some(*self.0.first_key_value()?.0..*self.0.last_key_value()?.1)
    }

    pub fn touches(&self, reading: &Datum) -> bool {
        self.0.range(..reading.end_ms()).next_back().is_some_and(|(_, &to_ms)| to_ms > reading.time_ms)
    }
}

impl Logbook {
    pub fn has_crowds(&self) -> bool {
        self.unusual.as_ref().is_some_and(|it| !it.crowds.is_empty())
            || self.unshown.as_ref().is_some_and(|it| it.has_open_keys())
    }

    pub(super) fn is_crowded(&self, reading: &Datum) -> bool {
        self.unusual.as_ref().is_some_and(|it| it.crowds.contains_key(&reading.key))
            || self.overlapping(reading).nth(NEIGHBOURS_MAX).is_some()
    }

    /// Stores a due reading.
    pub(super) fn add_to_crowd(&mut self, new: Datum, final_ms: u64, intake: &mut FactIntake) {
        let old = self.series.dated.get(new.place());
        let crowd = self.unusual().crowds.entry(new.key).or_default();
        crowd.times.add(new.time_ms..new.end_ms());
        crowd.news.extend(old.as_ref().is_none_or(|old| old.value != new.value).then(|| new.place()));
        let new = Datum { count: (old.as_ref().and_then(counted).is_some() && new.value.is_some()).into(), ..new };
        intake.replace(old.as_ref(), &new, final_ms);
        if old.is_some() { self.series.dated.replace(new) } else { self.insert_reading(new) }
    }

    /// Comes after a wave's writes, and makes the changes that follow. What stops counting comes first.
    pub fn settle_crowds(&mut self, intake: &mut FactIntake) {
        let first_change = intake.changes.len();
        let crowds = self.unusual.as_mut().map(|it| std::mem::take(&mut it.crowds));
        crowds.into_iter().flatten().for_each(|(key, crowd)| self.settle_crowd(key, &crowd, intake));
        intake.changes[first_change..].sort_by_key(|change| (change.key, change.new.is_some()));
        pair_ends(&mut intake.changes[first_change..], intake.rules.rule_set);
        self.rank_the_rest(intake);
        self.settle_dials(intake);
    }

    fn settle_crowd(&mut self, key: u64, Crowd { times, news }: &Crowd, intake: &mut FactIntake) {
        let Some(Range { start: from_ms, end: to_ms }) = times.hull() else { return };
        // Whether a neighbour counts depends on its own neighbours.
        let head = self.series.dated.head(key);
        let around = from_ms.saturating_sub(2 * head.span_ms_max)..=to_ms + head.span_ms_max;
        let all = Vec::from_iter(self.series.dated.range((key, head), around, Direction::Rising));
        let mut judged = Vec::from_iter(judge_all(all).filter(|(_, reading)| times.touches(reading)));
        judged.sort_by_key(|(_, reading)| reading.place());
        for (counts, reading) in judged {
            let old = Some(&reading).filter(|it| it.count > 0 || !news.contains(&it.place()));
            self.set_count(old, &reading, counts, head.horizon_ms(), intake);
        }
    }
}

/// Gives those of one key's readings that have a value, each with whether it counts beside the others.
pub(super) fn judge_all(mut all: Vec<Datum>) -> impl Iterator<Item = (bool, Datum)> {
    let starts = BTreeSet::from_iter(all.iter().filter(|it| it.span_ms > 0).map(|it| it.time_ms));
    all.retain(|reading| reading.value.is_some());
    all.sort_by_key(|reading| Reverse(rank(reading)));
    let mut taken = Cover::default();
    let judge = move |reading: Datum| match reading.span_ms {
        0 => (!starts.contains(&reading.time_ms), reading),
        _ => (taken.add(reading.time_ms..reading.end_ms()), reading),
    };
    all.into_iter().map(judge)
}
