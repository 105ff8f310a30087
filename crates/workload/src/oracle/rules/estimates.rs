//! Which readings count since version 7, and with which values, where estimates or readings without an end meet intervals.

use super::readings::{ACTUAL, Entry, Meter};
use super::time::{Moment, NEVER};
use crate::oracle::number::Number;
use std::cmp::Reverse;
use wavefront_graph::{Tracking, Value};

/// What a reading comes to beside the others.
#[derive(Clone, PartialEq)]
pub struct Standing {
    pub value: Option<Value>,
    pub is_actual: bool,
    pub counts: bool,
    pub is_displaced: bool,
}

/// Some readings of one meter in order of time, of which only those take part that pass the test.
pub struct Rivals<'a, F> {
    pub entries: &'a [Entry],
    pub longest_ms: u64,
    /// An estimate that begins before this time stays displaced.
    pub horizon_ms: u64,
    pub takes_part: F,
}

impl<'a, F: Fn(&Entry) -> bool> Rivals<'a, F> {
    /// The others that share some time with it.
    fn beside(&self, entry: &'a Entry) -> impl Iterator<Item = &'a Entry> {
        let end_ms = |it: &Entry| it.at.time_ms + it.length_ms.max(1);
        let first = self.entries.partition_point(|it| it.at.time_ms + self.longest_ms < entry.at.time_ms);
        let near = self.entries[first..].iter().take_while(move |it| it.at.time_ms < end_ms(entry));
        let others = near.filter(move |it| entry.at.time_ms < end_ms(it) && !std::ptr::eq(*it, entry));
        others.filter(|it| it.at.is_dated() && (self.takes_part)(it))
    }

    fn namesakes(&self, entry: &'a Entry) -> impl Iterator<Item = &'a Entry> {
        self.beside(entry).filter(move |it| it.at == entry.at)
    }

    /// The reading without an end that has a higher revision than this interval.
    fn corrector(&self, interval: &'a Entry) -> Option<&'a Entry> {
        self.namesakes(interval).find(|it| it.length_ms == 0 && it.sent.1 > interval.sent.1)
    }

    /// The value and the revision with which it competes.
    fn entered(&self, entry: &'a Entry) -> (Option<&'a Value>, u64) {
        match self.corrector(entry).filter(|_| entry.length_ms > 0).map(|point| point.sent.0.as_ref()) {
            Some(None) => (None, entry.sent.1),
            Some(value) if entry.sent.0.is_none() => (value, 0),
            _ => (entry.sent.0.as_ref(), entry.sent.1),
        }
    }

    /// Whether a reading without an end is one of its own, should no interval of its time count.
    fn is_own(&self, point: &'a Entry) -> bool {
        point.sent.0.is_some() && self.namesakes(point).all(|it| self.entered(it).1 & ACTUAL < point.sent.1 & ACTUAL)
    }

    fn is_displaced(&self, interval: &'a Entry) -> bool {
        let displaces = |other: &'a Entry| match self.entered(other) {
            (Some(_), ACTUAL..) => other.length_ms > 0 || (other.at > interval.at && self.is_own(other)),
            _ => false,
        };
        let stays = interval.is_displaced && interval.at.time_ms < self.horizon_ms;
        matches!(self.entered(interval), (Some(_), ..ACTUAL)) && (stays || self.beside(interval).any(displaces))
    }

    fn wins(&self, interval: &'a Entry) -> bool {
        let is_in = |it: &'a Entry| it.length_ms > 0 && self.entered(it).0.is_some() && !self.is_displaced(it);
        let rank = |it: &'a Entry| (self.entered(it).1, Reverse(it.length_ms), it.at);
        is_in(interval) && !self.beside(interval).any(|other| rank(other) > rank(interval) && is_in(other))
    }

    pub fn standing(&self, entry: &'a Entry) -> Standing {
        let (value, revision) = self.entered(entry);
        if entry.length_ms == 0 {
            let is_alone = self.is_own(entry) && !self.namesakes(entry).any(|it| self.wins(it));
            let covers = |it: &'a Entry| matches!(self.standing(it), Standing { value: Some(_), is_actual: true, .. });
            let is_displaced = is_alone && revision < ACTUAL && self.beside(entry).any(covers);
            return Standing {
                value: value.cloned(),
                is_actual: revision >= ACTUAL,
                counts: is_alone && !is_displaced,
                is_displaced,
            };
        }
        let counts = self.wins(entry);
        let has_had = |point: &Entry, other: &'a Entry| {
            (1..entry.length_ms).contains(&other.length_ms) && other.sent.0.is_none() && other.sent.1 >= point.sent.1
        };
        let point = self.corrector(entry).filter(|point| counts && !self.namesakes(entry).any(|it| has_had(point, it)));
        let (value, revision) = point.map_or((value, revision), |point| (point.sent.0.as_ref(), point.sent.1));
        Standing {
            value: value.cloned(),
            is_actual: revision >= ACTUAL,
            counts,
            is_displaced: self.is_displaced(entry),
        }
    }
}

/// How registers read a source: the greatest rollover and code that any has, and whether any is net.
#[derive(Clone, Copy, PartialEq)]
pub struct DialTerms(Option<i64>, Option<i64>, bool);

impl DialTerms {
    pub fn of(trackings: &[Tracking]) -> Option<Self> {
        trackings.iter().fold(None, |all: Option<Self>, of| {
            let &Tracking::Dial { rollover, is_net, no_meter, .. } = of else { return all };
            let Self(all_rollover, all_no_meter, any_net) = all.unwrap_or(Self(None, None, false));
            Some(Self(all_rollover.max(rollover), all_no_meter.max(no_meter), any_net || is_net))
        })
    }

    pub fn retires(self, entry: &Entry) -> bool {
        self.1.is_some_and(|code| entry.number().is_some_and(|it| it.as_f64() == code as f64))
    }

    fn shown(self, entry: &Entry) -> Option<Number> {
        entry.number().filter(|it| self.0.is_none_or(|all| 0.0 <= it.as_f64() && it.as_f64() < all as f64))
    }

    fn is_ahead(self, estimate: Number, actual: Number) -> bool {
        let (lead, half) = ((estimate - actual).as_f64(), self.0.map_or(f64::INFINITY, |all| all as f64 / 2.0));
        !self.2 && ((0.0 < lead && lead < half) || lead < -half)
    }
}

impl Meter {
    /// Lets those of a dial's estimates count that are not ahead of its next actual reading. Tells whether one has begun to.
    pub fn judge_estimates(&mut self, dial: Option<DialTerms>, set_aside: &mut u64, now: Moment) -> bool {
        let (mut actual, mut bound_ms, mut has_begun) = (None, NEVER, false);
        for place in (0..self.entries.items().len()).rev() {
            let entry = &self.entries.items()[place];
            if !entry.at.is_dated() && entry.is_removal != dial.is_some_and(|it| it.retires(entry)) {
                self.entries.edit_from(place)[place].is_removal ^= true;
                continue;
            }
            if !entry.at.is_dated() || !(entry.counts || entry.is_contradicted) || self.has_expired(entry) {
                continue;
            }
            let (shown, retires) = (dial.and_then(|it| it.shown(entry)), dial.is_some_and(|it| it.retires(entry)));
            let read = shown.filter(|it| !entry.is_estimate() && !it.is_zero());
            actual = read.or(actual).filter(|_| !retires);
            let is_ahead = entry.is_estimate()
                && dial.zip(shown).zip(actual).is_some_and(|((dial, shown), actual)| dial.is_ahead(shown, actual));
            bound_ms = if retires || read.is_some() { entry.at.time_ms } else { bound_ms };
            let is_cut_off = self.unkept_ms.is_some_and(|ms| (entry.at.time_ms..bound_ms).contains(&ms));
            let is_final = entry.at.time_ms < self.horizon_ms() || is_cut_off;
            let is_contradicted = if is_final { entry.is_contradicted } else { is_ahead };
            let is_provisional = dial.is_some() && entry.is_estimate();
            *set_aside += u64::from(is_contradicted && !entry.is_contradicted);
            if (is_contradicted, is_provisional, retires)
                != (entry.is_contradicted, entry.is_provisional, entry.is_removal)
            {
                let entry = &mut self.entries.edit_from(place)[place];
                (entry.is_contradicted, entry.is_provisional, entry.is_removal) =
                    (is_contradicted, is_provisional, retires);
                has_begun |= self.set_counts(place, !is_contradicted, now);
            }
        }
        has_begun
    }

    /// Whether an actual withdrawal has no actual reading to withdraw.
    pub fn is_gap(&self, new: &Entry) -> bool {
        new.value.is_none() && !new.is_estimate() && self.matching(new).all(|it| it.sent.1 < ACTUAL)
    }

    fn matching<'a>(&'a self, new: &'a Entry) -> impl Iterator<Item = &'a Entry> {
        let same_time = self.entries.items()[self.place(new.at.time_ms)..].iter().take_while(|it| it.at == new.at);
        same_time.filter(|it| it.length_ms == new.length_ms || it.length_ms == 0 || new.length_ms == 0)
    }

    /// Keeps what is sent. One without an end also takes the place of intervals with its revision: of the one that counts, if any does.
    pub fn keep(&mut self, new: Entry) {
        let counts = |it: &Entry| it.length_ms > 0 && it.counts;
        let is_stale = self.matching(&new).any(|it| it.length_ms == 0 && it.sent.1 > new.sent.1);
        let picks_one = new.value.is_some() && self.matching(&new).any(counts);
        let (first, mut is_known) = (self.place(new.at.time_ms), false);
        for old in self.entries.edit_from(first)[first..].iter_mut().take_while(|old| old.at == new.at) {
            let is_own = old.length_ms == new.length_ms;
            let is_meant =
                new.length_ms == 0 && old.sent.1 == new.sent.1 && (!picks_one || counts(old) || old.due_ms == NEVER);
            if (is_own && new.sent.1 >= old.sent.1) || (is_meant && !is_stale) {
                old.sent = new.sent.clone();
            }
            // In place of a withdrawal it is a new reading, and no revision of an earlier one.
            let is_addressed = (is_own || new.length_ms == 0) && new.sent.1 >= old.sent.1;
            if is_addressed && old.value.is_none() && new.value.is_some() && old.due_ms.max(new.due_ms) != NEVER {
                old.due_ms = new.due_ms;
            }
            if is_own {
                self.remembered += usize::from(old.due_ms == NEVER && new.due_ms != NEVER);
                (is_known, old.due_ms) = (true, old.due_ms.min(new.due_ms));
            }
            if old.due_ms == NEVER {
                (old.value, old.revision) = old.sent.clone();
            }
        }
        if !is_known {
            self.remembered += usize::from(new.due_ms != NEVER);
            self.insert(new);
        }
    }

    /// Version 6 has overwritten the intervals that lost beside a reading without an end. Nothing is left of them.
    pub fn raise(&mut self) {
        for same_time in self.entries.edit_from(0).chunk_by_mut(|one, next| one.at == next.at) {
            let point = same_time.iter().find(|it| it.length_ms == 0 && it.value.is_some()).map(|it| it.sent.clone());
            let is_copy = |it: &Entry| it.length_ms > 0 && it.due_ms != NEVER && Some(&it.sent) == point.as_ref();
            let shortest_ms = same_time.iter().filter(|it| is_copy(it)).map(|it| it.length_ms).min();
            for entry in same_time.iter_mut().filter(|it| is_copy(it) && !it.counts && Some(it.length_ms) > shortest_ms)
            {
                entry.sent = (None, 0);
            }
        }
    }
}
