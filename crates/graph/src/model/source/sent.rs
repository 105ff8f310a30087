//! Keeps what was last sent for each reading, and has the series show what the [ranking](super::ranking) makes of it.

use super::crowds::Cover;
use super::logbook::{FactIntake, Logbook};
use super::overlaps::rank;
use super::ranking::{is_actual, rank_all};
use crate::storage::store::{Datum, Direction, KeyHead, Place};
use crate::types::change::pair_ends;
use crate::types::quality::Grade;
use crate::{Cause, Result, Table, Value};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ops::Range;

/// A change reaches over so many overlapping intervals in a row, and what it reaches depends on so many further ones.
const REACH: [usize; 2] = [4, 3];
/// A reading whose ranking needs more others waits for the end of the wave's writes, where they are read only once.
const RANKED_MAX: usize = if cfg!(test) { 6 } else { 1024 };

/// What a source knows since version 7 beside its series, by key and time. Most sources have none of it.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Unshown {
    /// The intervals that show another value than was sent for them.
    sent: Table<(u64, u64), Vec<Datum>>,
    /// The spans and revisions of the [gaps](super::gaps).
    pub(super) gaps: Table<(u64, u64), Vec<(u64, u64)>>,
    /// By key, the times from a dial's first estimate to the actual reading after its last.
    pub(super) estimated: Table<u64, (u64, u64)>,
    /// The first key that is yet to be [reviewed](Logbook::review).
    pub(super) unreviewed: Option<u64>,
    /// These two are of the open wave, by key.
    #[serde(skip)]
    unranked: BTreeMap<u64, Unranked>,
    #[serde(skip)]
    pub(super) turned: BTreeMap<u64, super::dials::Turned>,
}

/// Readings of one key that the series does not show yet, each with whether its value is new.
#[derive(Default)]
pub(super) struct Unranked {
    pub times: Cover,
    pub readings: BTreeMap<Place, (Datum, bool)>,
}

impl Unshown {
    pub(super) fn has_open_keys(&self) -> bool {
        !self.unranked.is_empty() || !self.turned.is_empty()
    }

    /// Drops what it has of these places.
    fn forget(&mut self, places: Range<(u64, u64)>) {
        while let Some((place, _)) = self.sent.at_or_after(places.start).filter(|it| it.0 < places.end) {
            self.sent.remove(place);
        }
        while let Some((place, _)) = self.gaps.at_or_after(places.start).filter(|it| it.0 < places.end) {
            self.gaps.remove(place);
        }
    }

    pub(super) fn convert(&mut self, convert: &dyn Fn(&Value) -> Result<Value>) -> Result<()> {
        let converted = |it: Datum| Ok(Datum { value: it.value.as_ref().map(convert).transpose()?, ..it });
        let all = self.sent.iter().map(|(at, all)| Ok((at, all.into_iter().map(converted).collect::<Result<_>>()?)));
        self.sent = all.collect::<Result<_>>()?;
        Ok(())
    }
}

impl Logbook {
    pub(super) fn unshown(&mut self) -> &mut Unshown {
        self.unshown.get_or_insert_default()
    }

    pub(super) fn is_unranked(&self, key: u64) -> bool {
        self.unshown.as_ref().is_some_and(|it| it.unranked.contains_key(&key))
    }

    /// What was last sent for a stored reading. It keeps its count.
    pub(super) fn as_sent(&self, stored: Datum) -> Datum {
        let hidden = self.unshown.as_ref().filter(|_| stored.span_ms > 0 || self.is_unranked(stored.key));
        let hidden =
            hidden.and_then(|it| match it.unranked.get(&stored.key).and_then(|it| it.readings.get(&stored.place())) {
                Some((waiting, _)) => Some(waiting.clone()),
                None => it.sent.get((stored.key, stored.time_ms))?.into_iter().find(|it| it.span_ms == stored.span_ms),
            });
        let (count, sent) = (stored.count, hidden.unwrap_or(stored));
        Datum { count, ..sent.clone() }.with_revision(sent.revision())
    }

    /// Stores due readings of one key and time, and makes the changes that follow.
    pub(super) fn rank_anew(&mut self, changed: Vec<Datum>, intake: &mut FactIntake) {
        let Some(key) = changed.first().map(|reading| reading.key) else { return };
        let mut news = Vec::new();
        for reading in changed {
            let old = self.series.dated.get(reading.place()).map(|stored| self.as_sent(stored));
            if old.is_none() {
                self.insert_reading(Datum { count: 0, ..reading.clone() });
            }
            news.push((old.is_none_or(|old| old.value != reading.value), reading));
        }
        let add_to = |unranked: &mut Unranked| {
            for (is_new, reading) in &news {
                unranked.times.add(reading.time_ms..reading.end_ms());
                let was_new = unranked.readings.get(&reading.place()).is_some_and(|it| it.1);
                unranked.readings.insert(reading.place(), (reading.clone(), *is_new || was_new));
            }
        };
        let mut alone = Unranked::default();
        add_to(&mut alone);
        if self.is_unranked(key) || !self.rank_within(key, &alone, RANKED_MAX, intake) {
            add_to(self.unshown().unranked.entry(key).or_default());
        }
    }

    /// Whether a fact is taken depends on which intervals count that overlap both it and expired ones.
    pub(super) fn rank_beside_expired(&mut self, fact: &Datum, head: KeyHead, intake: &mut FactIntake) {
        let last_ms = head.horizon_ms().checked_sub(1).filter(|_| self.is_unranked(fact.key));
        if last_ms.is_some_and(|last_ms| self.reaching(fact.key, last_ms, fact.time_ms).next().is_some())
            && let Some(unranked) = self.unshown().unranked.remove(&fact.key)
        {
            self.rank_within(fact.key, &unranked, usize::MAX, intake);
        }
    }

    /// Comes after a wave's writes.
    pub(super) fn rank_the_rest(&mut self, intake: &mut FactIntake) {
        while let Some((key, unranked)) = self.unshown.as_mut().and_then(|it| it.unranked.pop_first()) {
            self.rank_within(key, &unranked, usize::MAX, intake);
        }
    }

    /// Tells whether it has done so, which it does not if it takes more readings than this. What stops counting comes first.
    pub(super) fn rank_within(&mut self, key: u64, news: &Unranked, len_max: usize, intake: &mut FactIntake) -> bool {
        let Some((reach, stored)) = self.surroundings(key, news, len_max) else { return false };
        let horizon_ms = self.series.dated.head(key).horizon_ms();
        let sent = Vec::from_iter(stored.iter().map(|it| match news.readings.get(&it.place()) {
            Some((reading, _)) => reading.clone(),
            None => self.as_sent(it.clone()),
        }));
        let mut shown = sent.clone();
        // What has displaced or beaten these may have expired.
        let is_beside_expired = |old: &Datum| old.time_ms < horizon_ms;
        for (_, new) in
            stored.iter().zip(&mut shown).filter(|(it, _)| is_beside_expired(it) && it.grade() == Grade::Displaced)
        {
            new.set_grade(Grade::Displaced);
        }
        rank_all(&mut shown);

        let first_change = intake.changes.len();
        for (place, (old, new)) in stored.iter().zip(&shown).enumerate() {
            let is_reached = old.time_ms < reach.end && reach.start < old.end_ms();
            if !is_reached || (is_beside_expired(old) && old.count < new.count) {
                continue;
            }
            let is_new = news.readings.get(&old.place()).is_some_and(|it| it.1);
            let same_time = || shown[place + 1..].iter().take_while(|it| it.time_ms == new.time_ms);
            let corrects_a_loser = || {
                same_time().all(|it| it.count == 0)
                    && same_time().any(|it| it.value.is_some() && it.revision() < new.revision())
            };
            if new.count == 0
                && new.value.is_some()
                && sent[place].value.is_some()
                && (is_new || old.count > 0)
                && (new.span_ms > 0 || new.grade() == Grade::Displaced || (is_new && corrects_a_loser()))
            {
                self.set_aside(new, new.until_ms().map_or(Cause::Overlap, Cause::OverlapUntil), intake);
            }
            self.keep_sent(&sent[place], new);
            self.show(Some(old), new.clone(), horizon_ms.min(old.time_ms), intake);
        }
        intake.changes[first_change..].sort_by_key(|change| change.new.is_some());
        pair_ends(&mut intake.changes[first_change..], intake.rules.rule_set);
        true
    }

    /// The times that some news can reach, and all readings on which the ranking of those depends, rising.
    fn surroundings(&self, key: u64, news: &Unranked, len_max: usize) -> Option<(Range<u64>, Vec<Datum>)> {
        let (store, mut times) = (&self.series.dated, news.times.hull()?);
        let point_of = |interval: &Datum| store.get(Place::first(key, interval.time_ms));
        let (mut reach, mut all) = (times.clone(), Vec::new());
        for round in 0..=REACH[0] + REACH[1] {
            let within = store.range((key, store.head(key)), times.start..=times.end - 1, Direction::Rising);
            let earlier = times.start.checked_sub(1).map(|last_ms| self.reaching(key, last_ms, times.start));
            all = earlier.into_iter().flatten().chain(within).take(len_max.saturating_add(1)).collect();
            (all.len() <= len_max).then_some(())?;
            let sole = sole_actual(news, &all);
            let is_idle = |it: &Datum| {
                let is_withdrawn = it.value.is_none() && !news.readings.contains_key(&it.place());
                sole.is_some_and(|sole| stays_beaten(it, sole)) || (is_withdrawn && point_of(it).is_none())
            };
            let wider = all.iter().filter(|it| (it.time_ms < times.start || times.end < it.end_ms()) && !is_idle(it));
            let wider = wider.fold(times.clone(), |hull, it| hull.start.min(it.time_ms)..hull.end.max(it.end_ms()));
            if wider == times || round == REACH[0] + REACH[1] {
                break;
            }
            times = wider;
            reach = if round < REACH[0] { times.clone() } else { reach };
        }
        let points = Vec::from_iter(all.iter().filter(|it| it.time_ms < times.start).filter_map(point_of));
        all.extend(points);
        all.sort_by_key(Datum::place);
        all.dedup_by_key(|it| it.place());
        Some((reach, all))
    }

    fn keep_sent(&mut self, sent: &Datum, shown: &Datum) {
        let is_hidden = (&sent.value, sent.revision()) != (&shown.value, shown.revision());
        if sent.span_ms == 0 || !(is_hidden || self.unshown.is_some()) {
            return;
        }
        let (place, sent) = ((sent.key, sent.time_ms), Datum { count: 0, ..sent.clone() });
        let old = self.unshown().sent.get(place).unwrap_or_default();
        let mut new = Vec::from_iter(old.iter().filter(|it| it.span_ms != sent.span_ms).cloned());
        new.extend(is_hidden.then_some(sent));
        new.sort_by_key(|it| it.span_ms);
        if new != old {
            self.forget_expired(place.0);
            _ = if new.is_empty() { self.unshown().sent.remove(place) } else { self.unshown().sent.insert(place, new) };
        }
    }

    /// Drops what it has kept beside the key's readings that have expired.
    pub(super) fn forget_expired(&mut self, key: u64) {
        let first_ms = self.series.dated.head(key).first_ms;
        self.unshown.iter_mut().for_each(|it| it.forget((key, 0)..(key, first_ms)));
    }

    /// The same for all keys.
    pub(super) fn forget_all_expired(&mut self) {
        let mut from = Some(0);
        while let Some(key) = from.zip(self.unshown.as_ref()).and_then(|(from, it)| {
            let firsts = [it.sent.at_or_after((from, 0)).map(|it| it.0), it.gaps.at_or_after((from, 0)).map(|it| it.0)];
            firsts.into_iter().flatten().map(|(key, _)| key).min()
        }) {
            self.forget_expired(key);
            from = key.checked_add(1);
        }
    }
}

/// The news, if that is one actual value which no other reading of its time can revise or withdraw.
fn sole_actual<'a>(news: &'a Unranked, all: &[Datum]) -> Option<&'a Datum> {
    let (sole, _) = news.readings.values().next().filter(|_| news.readings.len() == 1)?;
    let is_alone = all.iter().filter(|it| it.time_ms == sole.time_ms).count() == 1;
    (is_alone && is_actual(sole) && sole.value.is_some()).then_some(sole)
}

/// Such an interval need not be read to its ends. Else, after one estimate for a year, each late reading would read a year.
fn stays_beaten(interval: &Datum, by: &Datum) -> bool {
    let is_outranked = is_actual(interval) && interval.count == 0 && by.span_ms > 0 && rank(by) > rank(interval);
    let overlaps = interval.time_ms < by.end_ms() && by.time_ms < interval.end_ms();
    overlaps && (interval.grade() == Grade::Displaced || is_outranked)
}
