//! One meter's samples, and what a late one does to its increments.
//!
//! The rule's state is marked every few dozen samples. A late sample is followed from the mark before it, with the old
//! and the new state side by side, up to the first mark at which they are equal.

use super::sample::{OldSample, SampleOrigin, Tunings};
use super::{Increment, OldRule};
use crate::past::series::{stamp, time_of};
use crate::types::change::REPORT;
use crate::{Change, Number, RuleSet, Table, Wave};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ops::Range;

/// Samples between two marks.
pub(super) const STRETCH: usize = 48;
/// A source bounds the readings that a meter must keep. Of updates without identity it keeps at least this many, in
/// case a reading is dated before them, and more once it has had a date: as many as a source in a large graph.
const LOOSE_MIN: [usize; 2] = [8, 4000];

/// By meter and stamp: the state after all samples with a lower stamp.
pub(super) type MeterMarks<R> = Table<(u64, u64), R>;
/// A stamp, and then the order of arrival.
pub(super) type SamplePlace = (u64, u32);
pub(super) type Increments<N, R> = Vec<Increment<<R as OldRule<N>>::Increment>>;

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(bound = "")]
pub(in crate::past::standard) struct OldMeter<N: Number, R: OldRule<N>> {
    /// After all samples that are forgotten, the last of which has the stamp `base_stamp`.
    pub(super) base: R,
    pub(super) base_stamp: u64,
    pub(super) samples: Table<SamplePlace, OldSample<N>>,
    /// After all of them.
    pub(super) head: R,
    /// How many have no identity.
    pub(super) loose: usize,
    /// By rule set two, only a reading with identity sets it.
    pub(super) has_had_dates: bool,
    /// The stamp of the last mark, and how many samples have come after it.
    pub(super) tail: (u64, usize),
    /// The stamps of its stay. It goes on from the last samples before that, and counts none of them.
    pub(super) joined_stamp: u64,
    pub(super) left_stamp: Option<u64>,
    /// What the clocks showed when it last left.
    pub(super) left_ms: u64,
    /// That of its changes, which with its number gives its key.
    pub(super) via: u64,
    /// Of the samples that it keeps and whose dates are before their stamps: the last stamp, and the largest difference.
    pub(super) lag: Option<(u64, u64)>,
    /// The eras of its earlier readers, each with the date at which it ended, if their params were others.
    pub(super) earlier: Vec<(u64, u32)>,
}

/// What one wave does to one meter.
#[derive(Default)]
pub(super) struct MeterVisit<N, R: OldRule<N>> {
    /// The increments that it takes back, and those that it makes. Equal ones cancel.
    pub old: Increments<N, R>,
    pub new: Increments<N, R>,
    /// In order of arrival: each place that it wrote, with what was there and what is.
    edits: Vec<(SamplePlace, [Option<OldSample<N>>; 2])>,
    /// The stamp of the meter's last sample or mark before the wave.
    end_stamp: Option<u64>,
    pub is_late: bool,
    pub final_ms: u64,
    pub has_dates: bool,
    /// Whether it has a reading that is no revision, and the latest date of those, or else of the revisions.
    pub heard: (bool, u64),
    /// The meter's last increment, if all samples came in order.
    newest: Option<Increment<R::Increment>>,
}

impl<N: Number, R: OldRule<N>> OldMeter<N, R> {
    /// One that has forgotten all its readings.
    pub fn at(state: R) -> Self {
        Self { base: state.clone(), head: state, ..Self::default() }
    }

    /// One that goes on from these updates, and counts none of them.
    pub(super) fn joining(recent: &[Change<N>], by: &Tunings<R::Tuning>) -> Self {
        let mut meter = Self::default();
        for change in recent {
            let (stamp, is_dated) = (stamp(change.at_ms, change.final_ms), change.at_ms.is_some());
            let origin = SampleOrigin::Unclaimed { era: by.era_at(time_of(stamp)), has_identity: is_dated };
            let sample = OldSample { origin, value: change.new.unwrap_or_default() };
            meter.head.step(by.step(stamp, sample), &mut |_| {});
            meter.samples.push(stamp, sample);
            meter.has_had_dates |= is_dated;
            meter.loose += usize::from(!is_dated);
            meter.joined_stamp = stamp + 1;
        }
        meter
    }

    /// Its stay ends with its last sample, from which the next reader goes on.
    pub(super) fn leave(&mut self, clock_ms: u64) {
        self.left_ms = clock_ms;
        self.left_stamp = Some(self.samples.last_key().map_or(self.base_stamp, |(last, _)| last) + 1);
    }

    /// Whether it counts a new sample. A source's that needs no other goes to the present readers, whatever its date.
    pub(super) fn owns(&self, stamp: u64, is_alone: bool) -> bool {
        if is_alone && self.via == 0 { self.left_stamp.is_none() } else { stamp >= self.joined_stamp }
    }

    pub(super) fn era_at(&self, at_ms: u64, by: &Tunings<R::Tuning>) -> u32 {
        self.earlier.iter().find(|&&(until_ms, _)| at_ms < until_ms).map_or_else(|| by.era_at(at_ms), |&(_, era)| era)
    }

    /// Whether it has had the reading of a source that this change corrects.
    pub(super) fn has_reading(&self, stamp: u64, old: N) -> bool {
        self.find(stamp, old).is_some()
    }

    pub fn state(&self) -> &R {
        &self.head
    }

    pub(super) fn loose_min(&self) -> usize {
        LOOSE_MIN[usize::from(self.has_had_dates)]
    }

    /// Enters a change among the samples. [`follow`](Self::follow) then finds the increments.
    pub(super) fn take<P>(
        &mut self,
        visit: &mut MeterVisit<N, R>,
        change: Change<N>,
        tunings: &Tunings<R::Tuning>,
        wave: &Wave<P>,
    ) {
        let stamp = stamp(change.at_ms, wave.time_ms());
        let revised = change.old.and_then(|old| self.find(stamp, old));
        let era =
            revised.map_or_else(|| self.era_at(change.at_ms.unwrap_or(u64::MAX), tunings), |(_, it)| it.origin.era());
        let is_alone = || R::alone(tunings.of(era), N::default()).is_some();
        let is_own = revised.map_or_else(|| self.owns(stamp, is_alone()), |(_, it)| it.origin.is_own());
        let behind_ms = change.at_ms.map_or(wave.behind_ms(), |_| 0);
        let origin = SampleOrigin::new(era, behind_ms, change.at_ms.is_some() && change.final_ms != u64::MAX, is_own);
        let origin = match revised {
            Some((_, it)) => origin.after(it.origin),
            None if is_own != (stamp >= self.joined_stamp) => origin.shared(is_own),
            None => origin,
        };
        if origin.has_identity() {
            visit.final_ms = change.final_ms;
        }
        self.has_had_dates |= change.at_ms.is_some();
        if behind_ms > 0 {
            self.lag = Some((stamp, behind_ms.unsigned_abs().max(self.lag.map_or(0, |(_, ms)| ms))));
        }
        let (old, new) = (revised.map(|(_, old)| old), change.new.map(|value| OldSample { origin, value }));
        let place = revised.map_or_else(|| self.samples.next_place(stamp), |(place, _)| place);
        self.edit(visit, place, old, new);
    }

    /// Gives the samples that are dated from this time on the params of their dates.
    pub(super) fn retune(&mut self, visit: &mut MeterVisit<N, R>, from_ms: u64, by: &Tunings<R::Tuning>) {
        let is_dated = |when: u64| when == stamp(Some(time_of(when)), 0);
        let is_due = |&((when, _), it): &(SamplePlace, OldSample<N>)| {
            is_dated(when) && by.of(it.origin.era()) != by.of(self.era_at(time_of(when), by))
        };
        let due: Vec<_> = self.samples.range((stamp(Some(from_ms), 0), 0)..).filter(is_due).collect();
        for (place, old) in due {
            let era = self.era_at(time_of(place.0), by);
            let origin = SampleOrigin::new(era, 0, old.origin.has_identity(), old.origin.is_own());
            self.edit(visit, place, Some(old), Some(OldSample { origin: origin.after(old.origin), ..old }));
            visit.has_dates = true;
        }
    }

    pub(super) fn edit(
        &mut self,
        visit: &mut MeterVisit<N, R>,
        place: SamplePlace,
        old: Option<OldSample<N>>,
        new: Option<OldSample<N>>,
    ) {
        let end_stamp = self.samples.last_key().map_or(0, |(last, _)| last).max(self.tail.0);
        match new {
            Some(new) => self.samples.insert(place, new),
            None => self.samples.remove(place),
        };
        let is_loose = |sample: Option<OldSample<N>>| usize::from(sample.is_some_and(|it| !it.origin.has_identity()));
        self.loose = self.loose + is_loose(new) - is_loose(old);
        visit.is_late |= place.0 < end_stamp || old.is_some();
        visit.end_stamp.get_or_insert(end_stamp);
        visit.edits.push((place, [old, new]));
    }

    /// The sample that a correction takes back. A `register` may give several one time, and dates the correction of an
    /// increment that had no date.
    fn find(&self, stamp: u64, old: N) -> Option<(SamplePlace, OldSample<N>)> {
        let alike = self.samples.range((stamp, 0)..=(stamp | 1, u32::MAX));
        let found = alike.filter(|(place, it)| place.0 != stamp || it.origin.has_identity());
        let matches = |(_, sample): &(SamplePlace, OldSample<N>)| sample.value.compare(old).is_eq();
        // A reading of a source is told by its time alone.
        found.filter(|it| it.0.0 == stamp || matches(it)).max_by_key(|it| (matches(it), it.0.0 == stamp))
    }

    /// Finds the increments of the samples that a visit has entered.
    pub(super) fn follow(
        &mut self,
        visit: &mut MeterVisit<N, R>,
        id: u64,
        marks: &mut MeterMarks<R>,
        by: &Tunings<R::Tuning>,
    ) {
        let edits = std::mem::take(&mut visit.edits);
        if visit.is_late {
            // For each place, the first edit has what was there before the wave.
            let mut before = BTreeMap::new();
            edits.into_iter().for_each(|(place, [old, _])| _ = before.entry(place).or_insert(old));
            while let Some((&(stamp, _), _)) = before.first_key_value() {
                self.replay(stamp, &mut before, visit, id, marks, by);
            }
            return;
        }
        let mut last_stamp = visit.end_stamp.unwrap_or(0);
        for (stamp, sample) in edits.into_iter().filter_map(|((stamp, _), [_, new])| Some((stamp, new?))) {
            let is_later = stamp > std::mem::replace(&mut last_stamp, stamp);
            if is_later && self.tail.1 >= STRETCH && self.samples.len() > STRETCH {
                self.drop_forgotten_marks(id, marks);
                mark(marks, (id, stamp), &mut self.head);
                self.tail = (stamp, 0);
            }
            by.count(&mut self.head, (stamp, sample), |increment| {
                visit.new.push(increment);
                visit.newest = Some(increment);
            });
            self.tail.1 += 1;
        }
    }

    /// The [report](REPORT) of a visit that it has followed, but for its key.
    pub(super) fn report(
        &self,
        visit: &MeterVisit<N, R>,
        id: u64,
        marks: &MeterMarks<R>,
        by: &Tunings<R::Tuning>,
    ) -> Change<R::Increment> {
        let newest = visit.newest.unwrap_or_else(|| {
            let ((from, mut state), mut newest) = (self.mark_before(u64::MAX, id, marks), Default::default());
            for ((stamp, _), sample) in self.samples.range((from, 0)..) {
                by.count(&mut state, (stamp, sample), |increment| newest = increment);
            }
            newest
        });
        let (is_new, at_ms) = visit.heard;
        let (old, new) = ((!is_new).then_some(newest.value), (!newest.is_rest).then_some(newest.value));
        Change {
            until_ms: None,
            key: 0,
            at_ms: Some(at_ms),
            old,
            new,
            final_ms: u64::MAX,
            origin: REPORT,
            via: 0,
            is_paired: false,
            grades: Default::default(),
        }
    }

    /// The last state that it keeps up to this stamp, with its own.
    pub(super) fn mark_before(&self, stamp: u64, id: u64, marks: &MeterMarks<R>) -> (u64, R) {
        let mark = marks.at_or_before((id, stamp)).filter(|&(key, _)| key > (id, self.base_stamp));
        mark.map_or_else(|| (self.base_stamp, self.base.clone()), |((_, stamp), state)| (stamp, state))
    }

    fn drop_forgotten_marks(&self, id: u64, marks: &mut MeterMarks<R>) {
        let forgotten: Vec<_> = marks.range((id, 0)..=(id, self.base_stamp)).map(|(key, _)| key).collect();
        forgotten.into_iter().for_each(|key| marks.remove_held(key));
    }

    /// Goes from the mark before this stamp until the edits make no more difference, and takes those that it passes out
    /// of `before`.
    fn replay(
        &mut self,
        stamp: u64,
        before: &mut BTreeMap<SamplePlace, Option<OldSample<N>>>,
        visit: &mut MeterVisit<N, R>,
        id: u64,
        marks: &mut MeterMarks<R>,
        by: &Tunings<R::Tuning>,
    ) {
        let (mut from, mut old) = self.mark_before(stamp, id, marks);
        old.begin_stretch();
        let mut new = old.clone();
        loop {
            let next = (from < self.tail.0).then(|| marks.at_or_after((id, from + 1))).flatten();
            let next = next.filter(|((meter, _), _)| *meter == id).map(|((_, to), end)| (to, end));
            let to = next.as_ref().map_or(u64::MAX, |(to, _)| *to);
            let edits: Vec<_> = before.extract_if(..(to, 0), |_, _| true).collect();
            new = match next.as_ref().filter(|_| edits.is_empty()).and_then(|(_, end)| new.skip(&old, end)) {
                Some(end) => end,
                None => self.redo(from..to, edits, [old, new], visit, (id, marks), by),
            };
            let Some((to, end)) = next else { return self.head = new };
            (from, old) = (to, end);
            if new != old {
                marks.insert((id, to), new.clone());
            }
            [&mut old, &mut new].into_iter().for_each(R::begin_stretch);
            if new == old {
                return;
            }
        }
    }

    /// Steps through the samples between two marks as they were and as they are, and gives the state at their end.
    fn redo(
        &mut self,
        stamps: Range<u64>,
        edits: Vec<(SamplePlace, Option<OldSample<N>>)>,
        [mut old, mut new]: [R; 2],
        visit: &mut MeterVisit<N, R>,
        (id, marks): (u64, &mut MeterMarks<R>),
        by: &Tunings<R::Tuning>,
    ) -> R {
        let samples: Vec<_> = self.samples.range((stamps.start, 0)..(stamps.end, 0)).collect();
        let is_kept = |(place, _): &(SamplePlace, _)| edits.binary_search_by_key(place, |&(edited, _)| edited).is_err();
        let mut were: Vec<_> = samples.iter().copied().filter(is_kept).collect();
        were.extend(edits.iter().filter_map(|&(place, was)| Some((place, was?))));
        were.sort_by_key(|&(place, _)| place);
        for ((stamp, _), sample) in were {
            by.count(&mut old, (stamp, sample), |increment| visit.old.push(increment));
        }
        let mut marked = 0;
        for (count, &((stamp, _), sample)) in samples.iter().enumerate() {
            if count >= marked + STRETCH && count + STRETCH / 2 <= samples.len() && samples[count - 1].0.0 < stamp {
                mark(marks, (id, stamp), &mut new);
                (marked, self.tail.0) = (count, self.tail.0.max(stamp));
            }
            by.count(&mut new, (stamp, sample), |increment| visit.new.push(increment));
        }
        if marked > 0 {
            self.drop_forgotten_marks(id, marks);
        }
        if stamps.end == u64::MAX {
            self.tail.1 = samples.len() - marked;
        }
        new
    }

    /// Gives the time before which no increment can change any more.
    pub(super) fn forget(&mut self, final_ms: u64, now_ms: u64, loose_max: usize, by: &Tunings<R::Tuning>) -> u64 {
        // An undated update can still come before a reading that is dated ahead.
        let is_final = |at_ms, loose| at_ms <= now_ms && (at_ms < final_ms || loose > loose_max);
        while self.samples.first_key().is_some_and(|(stamp, _)| is_final(time_of(stamp), self.loose))
            && let Some(((stamp, _), sample)) = self.samples.pop_first()
        {
            self.base.step(by.step(stamp, sample), &mut |_| {});
            self.base_stamp = stamp;
            self.loose -= usize::from(!sample.origin.has_identity());
        }
        self.lag.take_if(|&mut (last, _)| last < self.base_stamp);
        self.final_ms()
    }

    /// As [`forget`](Self::forget) last gave it, unless its stay has ended and can change no more. A source's can while it
    /// has any samples, since a late reading may come among them.
    pub(super) fn open_from_ms(&self) -> Option<u64> {
        let settled = if self.via == 0 { 0 } else { self.loose };
        (self.left_stamp.is_none() || self.samples.len() > settled).then(|| self.final_ms())
    }

    /// Whether it has forgotten samples of its own, and all the time of this stay that has ended.
    pub(super) fn has_outlived(&self, ended: &Self) -> bool {
        self.base_stamp > self.joined_stamp && ended.left_stamp.is_some_and(|left| left <= self.base_stamp)
    }

    fn final_ms(&self) -> u64 {
        let base_ms = time_of(self.base_stamp);
        let lagging_ms = self.lag.map_or(u64::MAX, |(_, ms)| base_ms.saturating_sub(ms));
        self.base.open_ms().unwrap_or(base_ms).min(lagging_ms)
    }
}

pub(super) fn mark<N, R: OldRule<N>>(marks: &mut MeterMarks<R>, key: (u64, u64), state: &mut R) {
    marks.insert(key, state.clone());
    state.begin_stretch();
}

impl<N: Number, R: OldRule<N>> MeterVisit<N, R> {
    /// Adds the differences to the total, and tells the readers. Those of `now_ms` have no date, unless a change had one.
    pub fn pass_on<P>(
        self,
        total: &mut <R::Increment as Number>::Sum,
        now_ms: u64,
        (key, via): (u64, u64),
        final_ms: u64,
        wave: &mut Wave<P>,
    ) {
        let lists = [&self.old[..], &self.new];
        let like = Change {
            until_ms: None,
            key,
            at_ms: None,
            old: None,
            new: None,
            final_ms,
            origin: None,
            is_paired: false,
            grades: Default::default(),
            via,
        };
        for change in Increment::changes(lists, like.clone()) {
            change.clone().amounts().for_each(|amount| amount.add_to(total));
            wave.pass_on(Change { at_ms: change.at_ms.filter(|&at_ms| self.has_dates || at_ms != now_ms), ..change });
        }
        if wave.rule_set() > RuleSet::Two {
            Increment::splits(lists, like).for_each(|split| wave.pass_on(split));
        }
    }
}
