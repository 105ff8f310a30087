//! Every update that a signal has had, as last revised, and which of them count.

use super::estimates::{DialTerms, Rivals, Standing};
use super::time::{Moment, NEVER};
use super::tracks::{Handover, Metering, Track};
use crate::oracle::number::Number;
use crate::oracle::revised::{Revised, Scope, count_early};
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use wavefront_graph::limits::DUE_LEAD_MS;
use wavefront_graph::{Fact, Merge, Value};

/// Updates have this bit of their revision set if they are estimates.
pub const ACTUAL: u64 = 1 << 63;

#[derive(Clone, Debug, PartialEq)]
pub struct Entry {
    pub at: Moment,
    /// 0 unless it is an interval.
    pub length_ms: u64,
    /// `None` if it is withdrawn.
    pub value: Option<Value>,
    /// With the top bit set if it is actual. Of an undated update, its place among the source's.
    pub(super) revision: u64,
    /// The value and the revision that were last sent for it.
    pub(super) sent: (Option<Value>, u64),
    /// These three are of estimates. It shares time with an actual reading, it is ahead of its dial's next, and it is of a dial.
    pub(super) is_displaced: bool,
    pub is_contradicted: bool,
    pub is_provisional: bool,
    /// It is a dial's code for no meter.
    pub is_removal: bool,
    /// The clock at which it became due, or `NEVER`.
    pub due_ms: u64,
    pub counts: bool,
    /// How far the clocks were behind wave time when it began to count.
    skew_ms: i64,
}

/// The updates of one key, in order of time. Those that a cluster lets expire stay here.
#[derive(Clone, Default)]
pub struct Meter {
    pub entries: Revised<Entry>,
    pub tracks: Vec<Track>,
    pub handovers: Vec<Handover>,
    pub longest_ms: u64,
    /// Readings that begin before the first have expired, and none of those lasts beyond the second.
    expired_ms: (u64, u64),
    /// How many due readings have not expired.
    pub(super) remembered: usize,
    /// Of a keyed source, those before this time have.
    pub retained_ms: u64,
    /// The starts, lengths and revisions of the actual withdrawals that have had no actual reading to withdraw.
    gaps: BTreeSet<(u64, u64, u64)>,
    pub has_estimates: bool,
    /// How many undated updates and events it has had.
    nameless: usize,
    /// A cluster may have let go of those before this time.
    dropped_ms: u64,
    /// The time of the last undated update that `remember` others have followed, in a later millisecond too.
    pub(super) unkept_ms: Option<u64>,
    /// What `remembered` was at the end of the last wave.
    checked: usize,
    is_touched: bool,
    has_had_skew: bool,
    /// The latest time at which one was heard that has just ceased to count.
    lost_ms: Option<u64>,
    /// The moment and the length of each that has begun to count in this wave, even if it has ceased to.
    pub begun: Vec<(Moment, u64)>,
}

#[derive(Clone, Default)]
pub struct Updates {
    pub meters: BTreeMap<u64, Meter>,
    /// The keys that this wave has written to.
    pub touched: Vec<u64>,
    /// The end, the key and the start of each that is not due.
    held: BTreeSet<(u64, u64, u64)>,
    pub undated_count: u64,
    pub has_dates: bool,
    /// Whether a reading has begun to count in this wave, and whether any update has.
    pub has_new_reading: bool,
    pub has_new_update: bool,
    /// A cluster may have let go of updates before this time.
    pub kept_from_ms: u64,
    /// A dated update has come after a cluster may have let go of a later one without identity.
    pub has_straggler: bool,
    /// How many it has set aside as too far ahead or forgotten.
    pub set_aside: u64,
    pub has_intervals: bool,
    /// Some reactor has asked for the ages of its meters.
    pub is_watched: bool,
    /// The ways in which registers have read it before the latest edit, or since, if it has keys.
    pub dials: Vec<Metering>,
    /// Whether version 7 ranks its readings, and how they are then read as a dial.
    pub is_ranked: bool,
    dial: Option<DialTerms>,
}

impl Entry {
    fn new(at: Moment, length_ms: u64, (value, revision): (Option<Value>, u64), due_ms: u64) -> Self {
        let (sent, [counts, is_displaced, is_contradicted, is_provisional, is_removal]) =
            ((value.clone(), revision), [false; 5]);
        Self {
            at,
            length_ms,
            value,
            revision,
            sent,
            is_displaced,
            is_contradicted,
            is_provisional,
            is_removal,
            due_ms,
            counts,
            skew_ms: 0,
        }
    }

    pub fn end_ms(&self) -> u64 {
        self.at.time_ms + self.length_ms
    }

    /// The wave time from which it ages. One that is dated ahead does so from its arrival.
    pub fn heard_ms(&self) -> u64 {
        let clock_ms = if self.at.is_dated() { self.end_ms().min(self.due_ms) } else { self.due_ms };
        clock_ms.saturating_add_signed(self.skew_ms)
    }

    fn hear_at(&mut self, time_ms: u64) {
        self.skew_ms += time_ms as i64 - self.heard_ms() as i64;
    }

    /// The wave time that is as long ago as its end is by the clocks.
    fn by_clocks_ms(&self, now: Moment) -> u64 {
        self.end_ms().saturating_add_signed(now.skew_ms()).min(now.time_ms)
    }

    pub fn is_estimate(&self) -> bool {
        self.at.is_dated() && self.revision < ACTUAL
    }

    pub fn number(&self) -> Option<Number> {
        Number::of(self.value.as_ref()?)
    }

    fn is_due_interval(&self) -> bool {
        self.length_ms > 0 && self.due_ms != NEVER
    }

    fn overlaps(&self, other: &Self) -> bool {
        self.length_ms > 0 && self.at.time_ms < other.end_ms() && other.at.time_ms < self.end_ms()
    }

    /// A reading without an end stands for the intervals of its time. Of two that overlap, the highest revision counts,
    /// then the shorter, then the later.
    pub fn gives_way_to(&self, other: &Self) -> bool {
        let rank = |it: &Self| (it.revision, Reverse(it.length_ms), it.at);
        let is_beaten = || self.overlaps(other) && other.value.is_some() && rank(other) > rank(self);
        other.length_ms > 0 && if self.length_ms == 0 { other.at == self.at } else { is_beaten() }
    }
}

impl Meter {
    /// The place of the first entry from this time on.
    pub(super) fn place(&self, ms: u64) -> usize {
        count_early(self.entries.items(), |entry| entry.at.time_ms < ms)
    }

    pub(super) fn insert(&mut self, new: Entry) {
        let order = |it: &Entry| (it.at, it.number().map(Number::as_f64), it.length_ms);
        let first = self.place(new.at.time_ms);
        let place = first + self.entries.items()[first..].partition_point(|it| order(it) <= order(&new));
        self.longest_ms = self.longest_ms.max(new.length_ms);
        self.entries.edit_from(place).insert(place, new);
    }

    /// Up to version 6, one without an end revises every reading of its time, and also those that come later.
    fn revise(&mut self, mut new: Entry) {
        let (first, mut is_known, sent) = (self.place(new.at.time_ms), false, new.clone());
        for old in self.entries.edit_from(first)[first..].iter_mut().take_while(|old| old.at == sent.at) {
            if (sent.length_ms == 0 || sent.length_ms == old.length_ms) && sent.revision >= old.revision {
                // In place of a withdrawal it is a new reading, and no revision of an earlier one.
                if old.value.is_none() && sent.value.is_some() && old.due_ms.max(sent.due_ms) != NEVER {
                    old.due_ms = sent.due_ms;
                }
                (old.value, old.revision, old.sent) = (sent.value.clone(), sent.revision, sent.sent.clone());
            } else if old.length_ms == 0 && old.revision > sent.revision {
                (new.value, new.revision, new.sent) = (old.value.clone(), old.revision, old.sent.clone());
            }
            if old.length_ms == sent.length_ms {
                self.remembered += usize::from(old.due_ms == NEVER && sent.due_ms != NEVER);
                (is_known, old.due_ms) = (true, old.due_ms.min(sent.due_ms));
            }
        }
        if !is_known {
            self.remembered += usize::from(new.due_ms != NEVER);
            self.insert(new);
        }
    }

    /// Decides again which count, of all that a change at this time can concern. Tells whether one has begun to.
    fn recount(&mut self, ms: u64, merge: Merge, now: Moment) -> bool {
        let near = |reach_ms: u64| self.place(ms.saturating_sub(reach_ms))..self.place(ms + reach_ms + 1);
        let (concerned, rivals, mut has_begun) = (near(self.longest_ms), near(2 * self.longest_ms), false);
        for place in concerned {
            let (entry, rivals) = (&self.entries.items()[place], &self.entries.items()[rivals.clone()]);
            let gives_way =
                || merge != Merge::Sum && rivals.iter().any(|rival| rival.due_ms != NEVER && entry.gives_way_to(rival));
            let counts = entry.due_ms != NEVER && entry.value.is_some() && !gives_way();
            has_begun |= self.set_counts(place, counts, now);
        }
        has_begun
    }

    pub fn rivals<F>(&self, takes_part: F) -> Rivals<'_, F> {
        let entries = &self.entries.items()[self.place(self.expired_ms.0)..];
        Rivals { entries, longest_ms: self.longest_ms, horizon_ms: self.horizon_ms(), takes_part }
    }

    /// The same since version 7, of those in these times. One that begins before the horizon never begins to count.
    fn rank(&mut self, times: std::ops::Range<u64>, dial: Option<DialTerms>, now: Moment) -> bool {
        let (rivals, mut has_begun) = (self.rivals(|it: &Entry| it.due_ms != NEVER), false);
        let concerned =
            (self.place(times.start)..self.place(times.end)).map(|place| (place, &self.entries.items()[place]));
        let concerned = concerned.filter(|(_, it)| it.at.is_dated() && it.due_ms != NEVER && !self.has_expired(it));
        for (place, standing) in Vec::from_iter(concerned.map(|(place, entry)| (place, rivals.standing(entry)))) {
            let (old, Standing { value, is_actual, counts, is_displaced }) = (&self.entries.items()[place], standing);
            if counts && !old.counts && !old.is_contradicted && old.at.time_ms < self.horizon_ms() {
                continue;
            }
            let mut new = Entry { value, revision: if is_actual { ACTUAL } else { 0 }, is_displaced, ..old.clone() };
            new.is_removal = dial.is_some_and(|dial| dial.retires(&new));
            new.is_contradicted &= counts && !is_actual && dial.is_some() && !new.is_removal;
            new.is_provisional = dial.is_some() && !is_actual;
            let counts = counts && !new.is_contradicted;
            if new != *old {
                self.entries.edit_from(place)[place] = new;
            }
            has_begun |= self.set_counts(place, counts, now);
        }
        has_begun
    }

    /// Tells whether it has begun to.
    pub(super) fn set_counts(&mut self, place: usize, counts: bool, now: Moment) -> bool {
        if counts == self.entries.items()[place].counts {
            return false;
        }
        let entry = &mut self.entries.edit_from(place)[place];
        self.lost_ms = self.lost_ms.max((!counts).then(|| entry.heard_ms()));
        (entry.counts, entry.skew_ms) = (counts, now.skew_ms());
        self.begun.extend(counts.then_some((entry.at, entry.length_ms)));
        counts
    }

    /// Follows each decision on what counts.
    fn age(&mut self, now: Moment) {
        self.has_had_skew |= now.skew_ms() != 0;
        self.lost_ms.take().filter(|_| self.has_had_skew).into_iter().for_each(|lost_ms| self.uncover(lost_ms, now));
    }

    /// No reading that has expired lasts beyond it.
    pub(super) fn horizon_ms(&self) -> u64 {
        self.expired_ms.1.max(self.retained_ms)
    }

    fn readings_mut(&mut self) -> impl Iterator<Item = &mut Entry> {
        self.entries.edit_from(0).iter_mut().filter(|it| it.counts && it.at.is_dated())
    }

    /// After a withdrawal, the readings that are left have their age by the clocks, unless that refreshes the meter.
    fn uncover(&mut self, lost_ms: u64, now: Moment) {
        let heard_ms = self.readings_mut().map(|it| it.heard_ms()).fold(lost_ms, u64::max);
        self.readings_mut().for_each(|it| it.hear_at(it.by_clocks_ms(now).min(heard_ms)));
    }

    /// Whether it could change what a reading that has expired counts for.
    fn is_forgotten(&self, new: &Entry, is_ranked: bool) -> bool {
        let ((kept_ms, horizon_ms), entries) = (self.expired_ms, self.entries.items());
        if new.at.time_ms < horizon_ms || kept_ms == horizon_ms {
            return new.at.time_ms < horizon_ms;
        }
        let addressed =
            entries[self.place(new.at.time_ms)..].iter().take_while(|it| new.length_ms == 0 && it.at == new.at);
        // One that is held is judged when it becomes due.
        let addressed = addressed.filter(|it| it.due_ms != NEVER);
        let borderers = &entries[self.place(kept_ms)..self.place(horizon_ms)];
        let may_change = |old: &Entry| old.is_due_interval() && (!is_ranked || old.counts || new.value.is_none());
        addressed.chain([new]).any(|it| borderers.iter().any(|old| may_change(old) && it.overlaps(old)))
    }

    /// In a wave in which it gains a reading, the oldest readings beyond `remember` expire if they are over.
    fn expire(&mut self, remember: usize, clock_ms: u64) {
        let has_gained = self.remembered > self.checked;
        while has_gained && self.remembered > remember {
            let kept = self.entries.items()[self.place(self.expired_ms.0)..].iter();
            let mut due = kept.filter(|it| it.at.is_dated() && it.due_ms != NEVER).peekable();
            let oldest = due.peek().expect("some are remembered").at;
            let expiring = due.take_while(|it| it.at == oldest);
            let end_ms = expiring.clone().map(Entry::end_ms).fold(oldest.time_ms + 1, u64::max);
            if end_ms > clock_ms {
                break;
            }
            (self.expired_ms, self.remembered) =
                ((oldest.time_ms + 1, end_ms.max(self.expired_ms.1)), self.remembered - expiring.count());
        }
        self.checked = self.remembered;
    }

    pub fn has_expired(&self, entry: &Entry) -> bool {
        entry.at.is_dated() && entry.at.time_ms < self.expired_ms.0
    }

    /// The last that counts and that this moment sees.
    #[inline]
    pub fn as_of(&self, moment: Moment, scope: Scope) -> Option<&Entry> {
        let seen = self.entries.runs(scope).map(|run| &run[..count_early(run, |entry| moment.sees(entry.at))]);
        seen.into_iter().flatten().rfind(|entry| entry.counts)
    }

    /// The first that counts and that is not `is_past`.
    pub fn next(&self, scope: Scope, is_past: impl Fn(Moment) -> bool) -> Option<Moment> {
        let later = self.entries.runs(scope).map(|run| &run[count_early(run, |entry| is_past(entry.at))..]);
        later.into_iter().flatten().find(|entry| entry.counts).map(|entry| entry.at)
    }
}

impl Updates {
    fn touch(&mut self, key: u64) -> &mut Meter {
        let meter = self.meters.entry(key).or_default();
        self.touched.extend((!std::mem::replace(&mut meter.is_touched, true)).then_some(key));
        meter
    }

    /// The first reactor to ask for ages finds those by the clocks. A reading that is not due came before they were set back.
    pub fn watch(&mut self, now: Moment) {
        if std::mem::replace(&mut self.is_watched, true) {
            return;
        }
        for meter in self.meters.values_mut().filter(|it| it.has_had_skew || now.skew_ms() != 0) {
            for it in meter.readings_mut() {
                let is_due = it.end_ms() <= now.date_ms + DUE_LEAD_MS;
                it.hear_at(if is_due { it.by_clocks_ms(now) } else { it.end_ms().min(now.time_ms) });
            }
            meter.has_had_skew = true;
            meter.entries.end_wave();
        }
    }

    pub fn write_undated(&mut self, key: u64, value: Value, now: Moment) {
        (self.undated_count, self.has_new_update) = (self.undated_count + 1, true);
        let (revision, meter) = (self.undated_count, self.touch(key));
        meter.nameless += 1;
        let place = meter.place(now.time_ms + 1);
        let entry =
            Entry { counts: true, skew_ms: now.skew_ms(), ..Entry::new(now, 0, (Some(value), revision), now.date_ms) };
        meter.entries.edit_from(place).insert(place, entry);
    }

    /// Comes before a wave's writes. New rules rank all readings again. Tells whether that concerns any.
    pub fn follow_rules(&mut self, is_ranked: bool, dial: Option<DialTerms>, now: Moment) -> bool {
        let was_ranked = std::mem::replace(&mut self.is_ranked, is_ranked);
        let is_new = std::mem::replace(&mut self.dial, dial) != dial || was_ranked != is_ranked;
        let concerned = self
            .meters
            .iter()
            .take_while(|_| is_new)
            .filter(|(_, it)| it.has_estimates || (!was_ranked && it.longest_ms > 0));
        for key in Vec::from_iter(concerned.map(|(&key, _)| key)) {
            let meter = self.touch(key);
            (!was_ranked).then(|| meter.raise());
            let has_begun = meter.rank(0..NEVER, dial, now);
            self.note_counted(key, has_begun, now);
        }
        !self.touched.is_empty()
    }

    /// Comes after them.
    pub fn judge_estimates(&mut self, now: Moment) {
        for key in if self.dial.is_some() { self.touched.clone() } else { Vec::new() } {
            let meter = self.meters.get_mut(&key).expect("it was touched");
            let has_begun = meter.has_estimates && meter.judge_estimates(self.dial, &mut self.set_aside, now);
            self.note_counted(key, has_begun, now);
        }
    }

    fn note_counted(&mut self, key: u64, has_begun: bool, now: Moment) {
        self.touch(key).age(now);
        self.has_new_reading |= has_begun;
        self.has_new_update |= has_begun;
    }

    pub fn write(&mut self, fact: Fact, merge: Merge, (ahead_ms, remember): (u64, usize), now: Moment) {
        let clock_ms = now.date_ms;
        let Fact { key, at_ms, until_ms, value, revision, .. } = fact;
        let end_ms = until_ms.unwrap_or(at_ms);
        let due_ms = if end_ms <= clock_ms + DUE_LEAD_MS { clock_ms } else { NEVER };
        let mut new = Entry::new(Moment::dated(at_ms), end_ms - at_ms, (value, revision ^ ACTUAL), due_ms);
        let is_forgotten = || self.meters.get(&key).is_some_and(|meter| meter.is_forgotten(&new, self.is_ranked));
        if at_ms > clock_ms + ahead_ms || is_forgotten() {
            self.set_aside += 1;
            return;
        }
        (self.has_dates, self.has_intervals) = (true, self.has_intervals || until_ms.is_some());
        self.held.extend((due_ms == NEVER).then_some((end_ms, key, at_ms)));
        let (is_ranked, meter) = (self.is_ranked, self.touch(key));
        meter.nameless += usize::from(merge == Merge::Sum);
        meter.has_estimates |= new.is_estimate();
        if !is_ranked {
            if merge == Merge::Sum {
                meter.insert(new)
            } else {
                meter.revise(new)
            }
            return self.recount(key, at_ms, merge, remember, now);
        }
        let mut all = Vec::new();
        if meter.is_gap(&new) {
            meter.gaps.insert((at_ms, new.length_ms, revision));
            new = Entry::new(new.at, new.length_ms, (None, revision), due_ms);
        } else if new.value.is_some() && !new.is_estimate() {
            let matches = |&(_, ms, _): &(u64, u64, u64)| ms == new.length_ms || ms == 0 || new.length_ms == 0;
            let due_ms = |length_ms| if at_ms + length_ms <= clock_ms + DUE_LEAD_MS { clock_ms } else { NEVER };
            let gaps = meter.gaps.extract_if((at_ms, 0, 0)..(at_ms + 1, 0, 0), matches);
            all.extend(gaps.map(|(_, ms, revision)| Entry::new(new.at, ms, (None, revision ^ ACTUAL), due_ms(ms))));
        }
        all.push(new);
        all.sort_by_key(|it| Reverse(it.revision));
        for entry in all {
            self.touch(key).keep(entry);
            self.recount(key, at_ms, merge, remember, now);
        }
    }

    /// Takes out the intervals that are held, and gives each as a reading without an end.
    pub fn take_held_intervals(&mut self) -> Vec<Fact> {
        let mut facts = Vec::new();
        for (end_ms, key, at_ms) in Vec::from_iter(self.held.extract_if(.., |&(end_ms, _, at_ms)| end_ms > at_ms)) {
            let meter = self.touch(key);
            let first = meter.place(at_ms);
            let is_held = |it: &mut Entry| it.due_ms == NEVER && (it.at.time_ms, it.end_ms()) == (at_ms, end_ms);
            for Entry { sent: (value, revision), .. } in meter.entries.edit_from(first).extract_if(first.., is_held) {
                facts.push(Fact { key, at_ms, until_ms: None, value, revision: revision ^ ACTUAL, is_replaced: false });
            }
        }
        facts
    }

    /// Those that were held become due at their end.
    pub fn release(&mut self, merge: Merge, remember: usize, now: Moment) {
        let clock_ms = now.date_ms;
        let later = self.held.split_off(&(clock_ms + 1, 0, 0));
        for (end_ms, key, at_ms) in std::mem::replace(&mut self.held, later) {
            let (is_ranked, meter) = (self.is_ranked, self.touch(key));
            let mut forgotten = 0;
            for place in (meter.place(at_ms)..meter.place(at_ms + 1)).rev() {
                match &meter.entries.items()[place] {
                    held if held.due_ms != NEVER || held.end_ms() != end_ms => {}
                    held if meter.is_forgotten(held, is_ranked)
                        && (!is_ranked || held.length_ms > 0 || at_ms < meter.horizon_ms()) =>
                    {
                        meter.entries.edit_from(place).remove(place);
                        forgotten += 1;
                    }
                    _ => {
                        meter.entries.edit_from(place)[place].due_ms = clock_ms;
                        meter.remembered += usize::from(merge != Merge::Sum);
                    }
                }
            }
            self.set_aside += forgotten;
            self.recount(key, at_ms, merge, remember, now);
        }
    }

    fn recount(&mut self, key: u64, at_ms: u64, merge: Merge, remember: usize, now: Moment) {
        let (is_ranked, dial, meter) = (self.is_ranked, self.dial, self.touch(key));
        let reach_ms = meter.longest_ms * if meter.has_estimates || !meter.gaps.is_empty() { 4 } else { 2 };
        let has_begun = match is_ranked {
            true => meter.rank(at_ms.saturating_sub(reach_ms)..at_ms + reach_ms + 1, dial, now),
            false => meter.recount(at_ms, merge, now),
        };
        let later = || meter.entries.items()[meter.place(at_ms.saturating_sub(meter.longest_ms))..].iter();
        let is_before_dropped = at_ms.saturating_sub(meter.longest_ms) < meter.dropped_ms;
        let is_straggler = meter.nameless > remember
            && later().filter(|it| merge == Merge::Sum || !it.at.is_dated()).count() > remember;
        // An event that is older than all that are kept counts, but is not kept itself.
        let unkept_ms = (merge == Merge::Sum && at_ms < meter.dropped_ms).then(|| at_ms + meter.longest_ms + 1);
        self.kept_from_ms = self.kept_from_ms.max(unkept_ms.unwrap_or(0));
        self.has_straggler |= is_straggler || is_before_dropped;
        self.note_counted(key, has_begun, now);
    }

    pub fn is_holding(&self) -> bool {
        !self.held.is_empty()
    }

    pub fn end_wave(&mut self, remember: usize, clock_ms: u64) {
        (self.has_new_reading, self.has_new_update) = (false, false);
        for key in self.touched.drain(..) {
            let meter = self.meters.get_mut(&key).expect("it was touched");
            meter.expire(remember, clock_ms);
            let entries = meter.entries.items();
            let dropped = (meter.nameless > remember).then(|| entries[entries.len() - remember - 1].at.time_ms);
            let dropped_ms = dropped.map_or(0, |ms| ms + meter.longest_ms + 1);
            meter.dropped_ms = meter.dropped_ms.max(dropped_ms);
            if meter.nameless > remember && self.undated_count > 0 && self.dial.is_some() {
                let undated = || entries.iter().rev().filter(|it| !it.at.is_dated()).map(|it| it.at.time_ms);
                meter.unkept_ms = undated().skip(remember).find(|&ms| Some(ms) < undated().next());
            }
            self.kept_from_ms = self.kept_from_ms.max(meter.expired_ms.1).max(dropped_ms);
            meter.is_touched = false;
            meter.begun = Vec::new();
            meter.entries.end_wave();
            meter.tracks.iter_mut().for_each(|track| track.amounts.end_wave());
        }
    }

    /// The keys that can have anything in this scope.
    #[inline]
    pub fn each_meter(&self, scope: Scope, mut each: impl FnMut(u64, &Meter)) {
        match scope {
            Scope::News => self.touched.iter().for_each(|key| each(*key, &self.meters[key])),
            _ => self.meters.iter().for_each(|(key, meter)| each(*key, meter)),
        }
    }

    /// What a `last` source shows as of this moment, if it has had an update by then.
    pub fn last(&self, moment: Moment, scope: Scope) -> Option<&Value> {
        let newest = self.meters.iter().filter_map(|(&key, meter)| Some((key, meter.as_of(moment, scope)?)));
        newest.max_by_key(|&(key, it)| (it.at, if it.at.is_dated() { key } else { it.revision }))?.1.value.as_ref()
    }

    /// The same for a `sum_by_key` source, without its `initial`.
    pub fn sum_by_key(&self, moment: Moment, scope: Scope) -> Option<Number> {
        self.meters.values().filter_map(|meter| meter.as_of(moment, scope)?.number()).reduce(|a, b| a + b)
    }
}
